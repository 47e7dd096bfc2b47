//! Old files are noticed, and keys and audits work after a recovery.

use std::{fs, path::Path};

use crate::{
    resuming::{restore, restore_and_restart, transfer},
    rig::{Site, assert_agree},
};

const SCHEMA: &str = "CREATE TABLE bed (id TEXT PRIMARY KEY)";
const BEDS: &str = "SELECT id FROM bed";

fn copy_files(from: &Path, to: &Path, is_wanted: impl Fn(&str) -> bool) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if file.path().is_file() && is_wanted(file.file_name().to_str().unwrap()) {
            fs::copy(file.path(), to.join(file.file_name())).unwrap();
        }
    }
}

#[test]
fn older_files_that_are_put_back_over_a_relays_folder_stop_its_stores_and_a_crash_does_not() {
    for is_whole in [true, false] {
        let site = Site::new();
        let mut relay = site.relay();
        let ada = site.store(&relay.url, SCHEMA);
        let ben = ada.invite("ben");
        relay.kill();
        copy_files(&relay.data, &site.path("copy"), |_| true);
        relay.start();
        ada.write("INSERT INTO bed VALUES ('b1')");
        ada.sync();

        relay.kill();
        copy_files(&site.path("copy"), &relay.data, |it| {
            is_whole || !it.starts_with("origin")
        });
        relay.start();
        assert_eq!(ben.error(&["sync"]), "RelayRestored");
    }
}

#[test]
fn a_paper_key_that_was_made_after_the_backup_opens_the_store() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    ada.write("INSERT INTO bed VALUES ('b1')");
    ada.sync();
    transfer("backup", &site, &relay);
    let paper_key = ada.field(&["paper-key"], "code");
    ada.sync();
    restore_and_restart(&site, &mut relay, &ada);

    let laptop = site.device("laptop");
    laptop.ok(&["join", &paper_key, "--expect", "paper"]);
    assert_eq!(laptop.rows(BEDS), ["b1"]);
}

#[test]
fn an_audit_tells_of_the_writes_that_a_restore_has_lost_and_lists_the_others() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    for bed in ["kept", "lost"] {
        transfer("backup", &site, &relay);
        ada.write(&format!("INSERT INTO bed VALUES ('{bed}')"));
        ada.sync();
    }
    let end = ada.status()["position"].clone();
    restore_and_restart(&site, &mut relay, &ada);

    let log = ada.ok(&["log"]);
    assert_eq!(log["entries"].as_array().unwrap().len(), 1);
    assert_eq!(
        (&log["lost_through"], &log["proven_whole"]),
        (&end, &false.into())
    );
}

#[test]
fn an_admin_who_joins_a_stopped_store_by_her_paper_key_costs_it_no_write() {
    for has_lost_a_join in [false, true] {
        let site = Site::new();
        let mut relay = site.relay();
        let ada = site.store(&relay.url, SCHEMA);
        let (ben, paper_key) = (ada.invite("ben"), ada.field(&["paper-key"], "code"));
        transfer("backup", &site, &relay);
        if has_lost_a_join {
            ada.invite("cleo");
            assert_eq!(ada.change(&["revoke", "cleo"]), "applied");
        }
        ada.write("INSERT INTO bed VALUES ('b1')");
        ada.sync();
        ben.sync();

        restore(&site, &mut relay);
        assert_eq!(ben.error(&["sync"]), "RelayRolledBack");
        let laptop = site.device("laptop");
        laptop.run(&["join", &paper_key, "--expect", "paper"]);
        laptop.ok(&["restart", "--from", &ben.field(&["status"], "device")]);
        laptop.run(&["sync", "--timeout", "5"]);
        assert_agree(&[&ben, &laptop]);
        assert_eq!(laptop.rows(BEDS), ["b1"]);
    }
}

#[test]
fn a_suspension_that_the_backup_has_puts_nobody_in_doubt() {
    let site = Site::new();
    let relay = crate::rig::Relay::new(site.path("relay"));
    let mut relay = relay.with(&["--retention", "7s"]).started();
    let ada = site.store(&relay.url, SCHEMA);
    let cleo = ada.invite("cleo");
    cleo.circle("own", &[]);
    ada.sync();
    ada.ok(&["revoke", "cleo"]);
    ada.sync();
    assert_eq!(cleo.error(&["sync"]), "Suspended");
    // So many changes make a device that stays connected sign a snapshot.
    for _ in 0..20 {
        ada.ok(&["invite", "carer"]);
    }
    ada.run(&["sync", "--follow", "--timeout", "3"]);
    ada.sync();
    transfer("backup", &site, &relay);
    ada.write("INSERT INTO bed VALUES ('b1')");
    ada.sync();
    restore_and_restart(&site, &mut relay, &ada);

    let proposals = ada.ok(&["consent", "list"]);
    let proposal = proposals["proposals"][0]["id"].to_string();
    assert_eq!(ada.change(&["reinstate", &proposal]), "applied");
    cleo.sync();
    assert_eq!(cleo.count("circlestore_restart WHERE reason = 'doubt'"), 0);
}

#[test]
fn a_relay_for_real_users_needs_a_mirror_unless_that_is_waived() {
    let site = Site::new();
    let start = |flags: &[&str]| {
        crate::rig::Relay::new(site.path("relay"))
            .with(flags)
            .try_start()
    };
    for flag in ["--name=relay.example", "--allow-create=nobody"] {
        assert_eq!(start(&[flag]), Err("BadUsage".into()));
        assert_eq!(start(&[flag, "--no-mirror"]), Ok(()));
    }
    assert_eq!(start(&["--name=localhost,127.0.0.1:443,[::1]"]), Ok(()));
    let mixed = start(&["--name=localhost,10.0.0.7"]);
    assert_eq!(mixed, Err("BadUsage".into()));
}
