//! An operator's commands for the stores of an embedded relay.

use crate::{
    NOTES,
    rig::{Ran, Relay, Site, circlestore, eventually, hosting},
};

#[test]
fn a_suspended_or_full_stores_writes_stay_pending_until_its_operator_lets_them_in() {
    let site = Site::new();
    let mut relay = site.relay();
    let logs = ["--data".into(), relay.data.display().to_string()];
    hosting::suspend_and_fill_a_store(&relay.url.clone(), &logs, || {
        relay.kill();
        relay.start();
    });
}

#[test]
fn a_wrong_folder_or_damaged_restrictions_are_not_taken_for_none() {
    let site = Site::new();
    let list = |folder| {
        Ran::of(circlestore(&["stores", "list", "--json", "--data"]).arg(site.path(folder)))
    };
    assert_eq!(list("mistyped").error(), "NoLog");

    let mut relay = site.relay();
    site.store(&relay.url, NOTES);
    relay.stop();
    assert_eq!(list("relay").ok()["stores"][0]["suspended"], false);
    site.file("relay/restrictions", "damaged");
    assert_eq!(list("relay").error(), "FolderUnusable");
    assert_eq!(relay.try_start().unwrap_err(), "FolderUnusable");
}

#[test]
fn only_a_suspended_store_is_deleted_and_its_export_can_be_restored() {
    let site = Site::new();
    let mut relay = site.relay();
    let logs = ["--data".into(), relay.data.display().to_string()];
    hosting::delete_a_store(&relay.url.clone(), &logs, |_, restore_it| {
        relay.stop();
        restore_it();
        relay.start();
    });
}

#[test]
fn a_deleted_store_does_not_come_back_from_the_mirror() {
    let site = Site::new();
    let mirror = format!("--mirror={}", site.path("mirror").display());
    let mut relay = Relay::new(site.path("relay")).with(&[&mirror]).started();
    let ada = site.store(&relay.url, NOTES);
    let (id, data) = (&ada.field(&["status"], "store"), relay.data.clone());
    let stores = |words: &[&str]| {
        Ran::of(
            circlestore(&["stores", "--json"])
                .args(words)
                .arg("--data")
                .arg(&data),
        )
        .ok()
    };
    stores(&["suspend", id]);
    stores(&["delete", id, "--yes"]);
    let is_gone = || stores(&["list"])["stores"].as_array().unwrap().is_empty();
    eventually("it is erased", is_gone);
    relay.kill();
    std::fs::remove_dir_all(&data).unwrap();
    relay.start();
    assert!(is_gone());
    assert_eq!(ada.error(&["sync"]), "UnknownStore");
}

#[test]
fn no_write_is_saved_once_the_command_that_suspends_its_store_has_ended() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let id = ada.field(&["status"], "store");
    let stores = |verb| {
        Ran::of(circlestore(&["stores", "--json", verb, &id, "--data"]).arg(&relay.data)).ok()
    };
    for _ in 0..3 {
        ada.write("INSERT INTO item (id) VALUES (random())");
        stores("suspend");
        assert_eq!(ada.error(&["sync"]), "StoreSuspended");
        stores("reinstate");
        eventually("it is saved", || ada.run(&["sync"]).status.success());
    }
}

#[test]
fn a_relay_that_cannot_read_the_restrictions_saves_no_write_until_it_can() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let damaged = site.file("relay/restrictions", "damaged");
    std::thread::sleep(circlestore_relay::engine::Restrictions::LEASE);
    let write = ada.write("INSERT INTO item (id) VALUES ('held')");
    assert!(!ada.run(&["sync", "--timeout=2"]).status.success());
    assert_eq!(ada.outcome(&write), "pending");
    std::fs::remove_file(damaged).unwrap();
    ada.sync();
}

#[test]
fn a_folder_that_has_deleted_a_store_does_not_erase_it_in_the_mirror_that_it_heals_from() {
    let site = Site::new();
    let mut first = site.relay();
    let ada = site.store(&first.url, NOTES);
    let id = &ada.field(&["status"], "store");
    let run = |words: &[&str]| {
        Ran::of((circlestore(&["--json"]).args(words)).current_dir(site.path(""))).ok()
    };
    run(&["stores", "suspend", id, "--data=relay"]);
    run(&["backup", "export", "--store", id, "--data=relay"]);
    run(&["stores", "delete", id, "--yes", "--data=relay"]);
    eventually("it is erased", || {
        !(run(&["stores", "list", "--data=relay"]).to_string()).contains(id)
    });
    first.stop();
    run(&["restore", "export", "--data=second", "--nothing-lost"]);

    let mirror = format!("--mirror={}", site.path("mirror").display());
    for folder in ["second", "relay", "empty"] {
        let mut relay = Relay::new(site.path(folder)).with(&[&mirror]).started();
        ada.ok(&["relays", &relay.url]);
        ada.write("INSERT INTO item (id) VALUES (random())");
        ada.sync();
        relay.kill();
    }
}

#[test]
fn a_sync_fails_until_a_relay_has_taken_its_handover() {
    for is_revoked in [true, false] {
        let site = Site::new();
        let relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        let (id, ben) = (ada.field(&["status"], "store"), ada.invite("ben"));
        let team = ada.circle("team", &["ben"]);
        ben.sync();
        ben.write(&crate::note(&team, "allergic"));
        match is_revoked {
            true => ada.ok(&["revoke", "ben"]),
            false => ada.ok(&["circle", "remove", &team, "ben"]),
        };
        ada.sync();
        let stores = |verb| {
            Ran::of(circlestore(&["stores", "--json", verb, &id, "--data"]).arg(&relay.data)).ok()
        };
        stores("suspend");
        let error = ben.error(&["sync"]);
        // A member's notice of the rejection is refused too.
        assert!(error == "RelayUnreachable" || !is_revoked && error == "StoreSuspended");
        if is_revoked {
            let followed = ben.run(&["sync", "--follow"]);
            assert!(!followed.status.success(), "{followed:#?}");
        }
        stores("reinstate");
        eventually("it is taken", || ben.run(&["sync"]).status.success());
        ada.sync();
        assert_eq!(ada.count("circlestore_handovers"), 1);
    }
}
