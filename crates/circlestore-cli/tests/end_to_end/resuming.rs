//! A relay that is restored from an old backup, and devices that all come back to it.

use std::fs;

use crate::rig::{Device, Ran, Relay, Site, assert_agree, circlestore};

const SCHEMA: &str = "
    CREATE TABLE bed (id TEXT PRIMARY KEY, patient TEXT);
    CREATE TABLE medication (
        circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, bed TEXT REFERENCES bed ON DELETE CASCADE,
        PRIMARY KEY (circle, id));";

fn sync(devices: &[&Device]) {
    for device in devices {
        device.sync();
    }
}

/// Runs `backup` or `restore` between the relay's folder and the site's one backup.
pub fn transfer(command: &str, site: &Site, relay: &Relay) {
    let mut transfer = circlestore(&[command, "--json"]);
    transfer.arg(site.path("backup"));
    Ran::of(transfer.arg("--data").arg(&relay.data)).ok();
}

pub fn restore(site: &Site, relay: &mut Relay) {
    relay.kill();
    fs::remove_dir_all(&relay.data).unwrap();
    transfer("restore", site, relay);
    relay.start();
}

pub fn restore_and_restart(site: &Site, relay: &mut Relay, admin: &Device) {
    restore(site, relay);
    assert_eq!(admin.error(&["sync"]), "RelayRolledBack");
    assert_eq!(admin.change(&["restart"]), "applied");
}

#[test]
fn a_circles_row_that_a_delete_took_does_not_come_back_under_a_later_parent() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    ada.write("INSERT INTO bed VALUES ('b1', 'Rosa')");
    let ben = ada.invite("ben");
    let team = ben.circle("team", &[]);
    transfer("backup", &site, &relay);

    ben.write(&format!(
        "INSERT INTO medication VALUES ('{team}', 'warfarin', 'b1')"
    ));
    sync(&[&ben, &ada]);
    ada.write("DELETE FROM bed");
    ada.write("INSERT INTO bed VALUES ('b1', 'Tom')");
    sync(&[&ada, &ben]);
    assert_eq!(ben.count("medication"), 0);

    restore_and_restart(&site, &mut relay, &ada);
    sync(&[&ben, &ada, &ben]);
    assert_eq!(ben.rows("SELECT patient FROM bed"), ["Tom"]);
    assert_eq!(
        ben.count("medication"),
        0,
        "the medication has come back under another patient"
    );
}

#[test]
fn an_add_by_a_manager_who_entered_by_a_pass_in_the_lost_part_comes_back() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let (_dan, ben) = (ada.invite("dan"), ada.invite("ben"));
    let team = ben.circle("team", &[]);
    transfer("backup", &site, &relay);

    let code = ada.field(&["invite", "cleo"], "code");
    ben.sync();
    ben.change(&["circle", "add", "team", "cleo", "--manager"]);
    let pass = ben.field(&["circle", "pass", "cleo"], "pass");
    let cleo = site.device("cleo");
    cleo.ok(&["join", &code, "--pass", &pass]);
    assert_eq!(cleo.change(&["circle", "add", "team", "dan"]), "applied");
    sync(&[&ben, &ada]);
    let members = format!("circlestore_members WHERE audience = '{team}'");
    assert_eq!(ben.count(&members), 3);

    restore_and_restart(&site, &mut relay, &ada);
    sync(&[&cleo, &ben, &ada, &cleo, &ben]);
    assert_eq!(ben.count(&members), 3, "the add has not come back");
}

#[test]
fn a_relay_that_is_killed_at_each_step_of_a_recovery_carries_on() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let [ben, cleo] = ["ben", "cleo"].map(|name| ada.invite(name));
    ben.sync();
    let team = ben.circle("team", &["cleo"]);
    cleo.sync();
    transfer("backup", &site, &relay);
    ada.write("INSERT INTO bed VALUES ('b1', 'Rosa')");
    ben.write(&format!(
        "INSERT INTO medication VALUES ('{team}', 'warfarin', NULL)"
    ));
    sync(&[&ada, &ben, &ada]);

    restore(&site, &mut relay);
    ada.ok(&["restart"]);
    for device in [&ben, &ada, &cleo, &ben, &cleo, &ben, &cleo] {
        device.run(&["sync"]);
        relay.kill();
        relay.start();
    }
    // Each new relay has forgotten the reports, so these two must reach the same one.
    for device in [&cleo, &ben] {
        device.run(&["sync"]);
    }
    cleo.write("INSERT INTO bed VALUES ('b2', 'Tom')");
    assert_agree(&[&cleo, &ada, &ben]);
    assert_eq!((cleo.count("bed"), cleo.count("medication")), (2, 1));
}

#[test]
fn an_admin_who_has_lost_her_device_too_resumes_the_store_with_her_paper_key() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let (ben, paper_key) = (ada.invite("ben"), ada.field(&["paper-key"], "code"));
    transfer("backup", &site, &relay);
    ben.write("INSERT INTO bed VALUES ('b1', 'Rosa')");
    ben.sync();

    restore(&site, &mut relay);
    assert_eq!(ben.error(&["sync"]), "RelayRolledBack");
    let laptop = site.device("laptop");
    laptop.ok(&["join", &paper_key, "--expect", "paper"]);
    assert_eq!(laptop.change(&["restart"]), "applied");
    assert_agree(&[&ben, &laptop]);
    assert_eq!(laptop.rows("SELECT patient FROM bed"), ["Rosa"]);
}

#[test]
fn a_store_that_has_resumed_can_be_backed_up_and_joined() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    transfer("backup", &site, &relay);
    ada.write("INSERT INTO bed VALUES ('b1', 'Rosa')");
    ada.sync();
    restore_and_restart(&site, &mut relay, &ada);
    ada.sync();

    // The earlier backup is brought up to date across the positions that were skipped.
    transfer("backup", &site, &relay);
    restore(&site, &mut relay);
    assert_eq!(ada.change(&["restart"]), "applied");
    assert_eq!(ada.invite("ben").rows("SELECT patient FROM bed"), ["Rosa"]);
}

#[test]
fn a_store_that_is_newer_than_the_backup_comes_back_only_with_the_operators_token() {
    let site = Site::new();
    let token = site.file("token", "sesame");
    let mut relay = Relay::new(site.path("relay"))
        .with(&["--create-token-file", &token, "--no-mirror"])
        .started();
    let ([ada, zoe], schema) = (
        ["ada", "zoe"].map(|it| site.device(it)),
        site.file("schema.sql", SCHEMA),
    );
    let init = [
        "init", "--relay", &relay.url, "--schema", &schema, "--user", "admin", "--token", "sesame",
    ];
    ada.ok(&init);
    transfer("backup", &site, &relay);
    zoe.ok(&init);
    zoe.write("INSERT INTO bed VALUES ('b1', 'Rosa')");
    zoe.sync();

    restore(&site, &mut relay);
    zoe.ok(&["restart"]);
    assert_eq!(zoe.error(&["sync"]), "MayNotCreate");
    zoe.ok(&["restart", "--status", "--token", "sesame"]);
    zoe.sync();
    relay.kill();
    relay.start();
    assert_eq!(zoe.invite("yan").rows("SELECT patient FROM bed"), ["Rosa"]);

    transfer("backup", &site, &relay);
    restore(&site, &mut relay);
    assert_eq!(zoe.change(&["restart"]), "applied");
}
