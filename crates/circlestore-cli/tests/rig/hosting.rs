//! What an operator of many stores does, which must work alike on an embedded relay and on a cluster.

use serde_json::Value;

use super::{Device, Ran, Site, assert_agree, circlestore, eventually};

const SCHEMA: &str = "CREATE TABLE item (id TEXT PRIMARY KEY DEFAULT (uuid7()), body);";

/// `logs` are the flags that say where the relays at `urls` keep their logs.
pub fn suspend_and_fill_a_store(urls: &str, logs: &[String], mut restart_relays: impl FnMut()) {
    let stores =
        |words: &[&str]| Ran::of(circlestore(&["stores", "--json"]).args(words).args(logs));
    let (site, elsewhere) = (Site::new(), Site::new());
    let (ada, neighbour) = (site.store(urls, SCHEMA), elsewhere.store(urls, SCHEMA));
    let (bo, _cy) = (ada.invite("bo"), ada.invite("cy"));
    let id = &ada.field(&["status"], "store");
    let mut written = 0;
    // Relays take a moment to hear of a restriction, and until then writes are saved.
    let mut write_until = |error: &str, bytes: usize| {
        eventually(error, || {
            let (write, ran) = (write(&ada, bytes), ada.run(&["sync", "--timeout", "100"]));
            written += 1;
            let is_refused = !ran.status.success();
            if is_refused {
                assert_eq!([ran.error(), ada.outcome(&write)], [error, "pending"]);
            }
            is_refused
        });
    };
    let goes_on = || eventually("writes go on", || ada.run(&["sync"]).status.success());

    assert_eq!(stores(&["suspend", id]).ok()["suspended"], true);
    write_until("StoreSuspended", 10);
    restart_relays();
    assert_eq!(ada.error(&["sync", "--timeout", "100"]), "StoreSuspended");
    // A removal passes the writes that wait, devices read, and other stores go on.
    let revocation = ada.field(&["revoke", "cy"], "id");
    eventually("the revocation applies", || {
        assert_eq!(ada.error(&["sync", "--timeout", "100"]), "StoreSuspended");
        ada.outcome(&revocation) == "applied"
    });
    bo.sync();
    assert_eq!(bo.count("item"), ada.count("item") - 1);
    write(&neighbour, 10);
    neighbour.sync();
    stores(&["reinstate", id]).ok();
    goes_on();

    assert_eq!(stores(&["quota", id, "100kB"]).ok()["quota_bytes"], 100_000);
    write_until("StoreFull", 30_000);
    let mut listed = Value::Null;
    eventually("the list shows it", || {
        listed = stores(&["list"]).ok()["stores"].take();
        listed[0]["full"] == true
    });
    assert!(listed[0]["store"] == **id && listed[0]["log_bytes"].as_u64() > Some(30_000));
    assert!(listed[1]["full"] == false && listed[1]["quota_bytes"].is_null());
    stores(&["quota", id, "none"]).ok();
    goes_on();
    assert_agree(&[&ada, &bo]);
    assert_eq!(bo.count("item"), written);

    assert_eq!(
        stores(&["suspend", &"0".repeat(32)]).error(),
        "UnknownStore"
    );
    assert_eq!(stores(&["quota", id, "plenty"]).error(), "BadUsage");
}

fn write(device: &Device, bytes: usize) -> String {
    device.write(&format!(
        "INSERT INTO item (body) VALUES (randomblob({bytes}))"
    ))
}
