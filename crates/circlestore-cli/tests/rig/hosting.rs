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
    restart_relays();
    assert_eq!(ada.error(&["sync", "--timeout", "100"]), "StoreFull");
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

/// The store is then restored from its export. `when_erased` is given its id, and what restores it.
pub fn delete_a_store(urls: &str, logs: &[String], when_erased: impl FnOnce(&str, &dyn Fn())) {
    let run = |words: &[&str]| Ran::of(circlestore(words).arg("--json").args(logs));
    let (site, elsewhere) = (Site::new(), Site::new());
    let (neighbour, ada) = (elsewhere.store(urls, SCHEMA), site.store(urls, SCHEMA));
    let (id, export) = (&ada.field(&["status"], "store"), site.path("export"));
    let export = export.to_str().unwrap();
    let keeper = ada.spawn(&["keeper"]);
    eventually("it has a checkpoint", || {
        write(&ada, 500_000);
        run(&["stores", "list"]).ok()["stores"][0]["checkpoint_bytes"] != 0
    });
    drop(keeper);
    ada.sync();
    let rows = ada.count("item");
    assert_eq!(run(&["stores", "delete", id, "--yes"]).error(), "BadUsage");
    run(&["stores", "suspend", id]).ok();
    assert_eq!(run(&["stores", "delete", id]).error(), "BadUsage");
    run(&["backup", export, "--store", id]).ok();

    assert_eq!(
        run(&["stores", "delete", id, "--yes"]).ok()["deleted"],
        true
    );
    eventually("only the neighbour is left", || {
        run(&["stores", "list"]).ok()["stores"]
            .as_array()
            .unwrap()
            .len()
            == 1
    });
    eventually("no relay knows it", || {
        ada.run(&["sync"]).json()["error"] == "UnknownStore"
    });
    assert_eq!(ada.count("item"), rows);
    when_erased(id, &|| {
        assert_eq!(run(&["restore", export]).error(), "StoreDeleted");
        run(&["stores", "reinstate", id]).ok();
        run(&["restore", export, "--nothing-lost"]).ok();
    });
    write(&neighbour, 10);
    neighbour.sync();
    write(&ada, 10);
    eventually("it is served again", || ada.run(&["sync"]).status.success());
}

fn write(device: &Device, bytes: usize) -> String {
    device.write(&format!(
        "INSERT INTO item (body) VALUES (randomblob({bytes}))"
    ))
}
