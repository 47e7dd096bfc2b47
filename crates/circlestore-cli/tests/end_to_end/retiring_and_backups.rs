//! An archive is as durable as a saved write: a relay that goes back to a backup gets it from any reader.

use serde_json::{Value, json};

use crate::{
    resuming::{restore, transfer},
    rig::{Device, Relay, Site, assert_agree, eventually},
};

const SCHEMA: &str = "
CREATE TABLE shift (id INTEGER PRIMARY KEY, day TEXT, photo BLOB) /* keep: 40 days by day */;
CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER, day TEXT,
  PRIMARY KEY (circle, id)) /* keep: 40 days by day */;";
/// Its archive has three chunks.
const OLD_SHIFT: &str = "INSERT INTO shift VALUES (1, '2020-01-01', randomblob(600000))";
const ALL: &str = "SELECT length(photo) FROM shift UNION ALL SELECT id FROM note";

fn archived(device: &Device) -> Value {
    device.ok(&["archive", "sql", "--arrays", ALL])["rows"].take()
}

/// Whether the relay serves each archive's file, as seen by a device that has none of them.
fn assert_relay_has_the_files(site: &Site, reader: &Device) {
    let files = reader.rows("SELECT file FROM circlestore_archives");
    assert!(!files.is_empty());
    for (number, file) in files.iter().enumerate() {
        reader.ok(&["file", "evict", file]);
        let out = site.path(&format!("archive-{number}"));
        reader.ok(&["file", "get", file, "--out", out.to_str().unwrap()]);
    }
}

/// Restores the backup, and resumes with these devices alone. The first is an admin's.
fn resume_with(site: &Site, relay: &mut Relay, survivors: &[&Device]) {
    restore(site, relay);
    for device in survivors {
        assert_eq!(device.error(&["sync"]), "RelayRolledBack");
    }
    survivors[0].ok(&["restart"]);
    survivors[0].run(&["sync"]);
    survivors[0].run(&["restart", "--end"]);
    eventually("every audience has resumed", || {
        let failures = survivors
            .iter()
            .filter(|it| it.run(&["sync"]).json().get("error").is_some());
        failures.count() == 0
    });
}

#[test]
fn a_plain_reader_gives_a_restored_relay_the_archives_of_devices_that_are_gone() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
    let team = ada.circle("team", &["ben", "cleo"]);
    let spare = ada.link("spare");
    ada.write(&format!(
        "{OLD_SHIFT}; INSERT INTO note VALUES ('{team}', 7, '2020-01-01')"
    ));
    assert_agree(&[&ada, &ben, &cleo, &spare]);
    transfer("backup", &site, &relay);

    ada.ok(&["retire"]);
    assert_agree(&[&ben, &ada, &cleo, &spare]);
    assert_eq!((spare.count("shift"), spare.count("note")), (0, 0));
    resume_with(&site, &mut relay, &[&spare, &cleo]);

    assert_relay_has_the_files(&site, &cleo);
    assert_eq!(archived(&cleo), json!([[600_000], [7]]));
}

#[test]
fn a_device_that_gets_an_archive_with_the_sources_rows_makes_sure_that_the_relay_has_it() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let spare = ada.link("spare");
    transfer("backup", &site, &relay);
    ada.write(OLD_SHIFT);
    ada.ok(&["retire"]);
    spare.sync();
    resume_with(&site, &mut relay, &[&spare]);

    // The log has none of those writes now, so a newcomer loads the source's checkpoint. The source could have been lost by then.
    let newcomer = spare.link("newcomer");
    newcomer.sync();
    assert_eq!(newcomer.ok(&["file", "list"])["files"][0]["state"], "saved");
    assert_relay_has_the_files(&site, &newcomer);
}

#[test]
fn readers_forget_their_copies_after_the_retention_and_then_ask_a_relay() {
    let site = Site::new();
    let relay = Relay::new(site.path("relay"))
        .with(&["--retention", "1s"])
        .started();
    let ada = site.store(&relay.url, SCHEMA);
    let ben = ada.invite("ben");
    ada.write(OLD_SHIFT);
    ada.ok(&["retire"]);
    eventually("no copy is left", || {
        ada.sync();
        ben.sync();
        ben.count("circlestore__store_deletions WHERE change = 'copy'") == 0
    });
    assert_eq!(archived(&ben), json!([[600_000]]));
}

#[test]
fn an_offer_whose_file_no_relay_has_counts_as_waiting() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let kim = ada.invite("kim");
    assert_eq!(ada.change(&["admin", "add", "kim"]), "applied");
    ada.write(OLD_SHIFT);
    assert_agree(&[&ada, &kim]);
    // The offer fits this budget, and its file does not.
    relay.stop();
    let mut relay = relay
        .with(&["--user-write-bytes-per-day", "20000"])
        .started();
    assert_eq!(kim.error(&["retire"]), "OverBudget");
    assert_eq!(ada.ok(&["retire"]), json!({ "retired": 0, "waiting": 1 }));

    relay.stop();
    relay.flags.clear();
    relay.start();
    assert_agree(&[&kim, &ada]);
    ada.ok(&["retire"]);
    assert_eq!(
        (ada.count("shift"), archived(&ada)),
        (0, json!([[600_000]]))
    );
}
