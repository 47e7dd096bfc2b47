//! A device's folder is put back from a backup.

use circlestore_relay::engine::RECEIPTS;

use crate::rig::{Relay, Site, assert_agree, copy_folder, eventually, metric};

const SCHEMA: &str = "
    CREATE TABLE stock (id TEXT PRIMARY KEY, taken INTEGER /* merge: sum */, padding);
    INSERT INTO stock VALUES ('masks', 0, NULL);";

fn take(masks: u64) -> String {
    format!("UPDATE stock SET taken = taken + {masks}, padding = randomblob(2000)")
}

#[test]
fn a_backup_from_before_the_retention_and_the_receipts_becomes_a_new_device() {
    let site = Site::new();
    let mut relay = Relay::new(site.path("relay"))
        .with(&["--retention", "1s"])
        .started();
    let ada = site.store(&relay.url, SCHEMA);
    let ben = ada.invite("ben");
    let original = ben.status()["device"].clone();
    let pending = ben.write(&take(1_000_000));
    copy_folder(&ben.folder, &site.path("backup"));

    let keeper = ada.spawn(&["keeper"]);
    let (device, mut made) = (
        circlestore::Device::open(&ben.folder, Default::default()).unwrap(),
        0,
    );
    // Until so much has been trimmed that the pending write's receipt has gone too.
    eventually("the relay trims", || {
        for _ in 0..if made == 0 { RECEIPTS } else { 200 } {
            device.execute(&take(1), &[]).unwrap();
            made += 1;
        }
        device.sync(None).unwrap();
        metric(relay.address, "trimmed_entries_total") > RECEIPTS + 200
    });
    drop((device, keeper));
    // Until it restarts, a relay may still serve trimmed entries from its memory.
    relay.kill();
    relay.start();

    copy_folder(&site.path("backup"), &ben.folder);
    let new = ben.write(&take(10_000_000));
    let copied = ben.ok(&["sync", "--timeout", "100"])["copied"].clone();
    assert_eq!(
        (&copied["original"], &copied["device"]),
        (&original, &ben.status()["device"])
    );
    assert_eq!(
        [ben.outcome(&pending), ben.outcome(&new)],
        ["unknown DeviceCopied", "applied"]
    );
    assert_agree(&[&ada, &ben]);
    assert_eq!(
        ada.rows("SELECT taken FROM stock"),
        [(11_000_000 + made).to_string()]
    );
}
