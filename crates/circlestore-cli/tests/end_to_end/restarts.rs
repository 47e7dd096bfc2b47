//! A relay that is restored from an old backup, and devices that all come back to it.

use std::fs;

use crate::rig::{Device, Ran, Relay, Site, circlestore};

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
fn transfer(command: &str, site: &Site, relay: &Relay) {
    let mut transfer = circlestore(&[command, "--json"]);
    transfer.arg(site.path("backup"));
    Ran::of(transfer.arg("--data").arg(&relay.data)).ok();
}

fn restore_and_restart(site: &Site, relay: &mut Relay, admin: &Device) {
    relay.kill();
    fs::remove_dir_all(&relay.data).unwrap();
    transfer("restore", site, relay);
    relay.start();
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
fn a_handover_outlasts_a_backup_and_a_restore() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let [ben, cleo, dan] = ["ben", "cleo", "dan"].map(|name| ada.invite(name));
    ben.sync();
    let team = ben.circle("team", &["cleo", "dan"]);
    transfer("backup", &site, &relay);

    dan.sync();
    dan.write(&format!(
        "INSERT INTO medication VALUES ('{team}', 'warfarin', NULL)"
    ));
    sync(&[&dan, &cleo, &ada]);
    assert_eq!(ada.change(&["circle", "remove", &team, "cleo"]), "applied");
    restore_and_restart(&site, &mut relay, &ada);
    sync(&[&ada, &cleo]);
    assert!(!cleo.has_on_disk("warfarin"));

    fs::remove_dir_all(site.path("backup")).unwrap();
    transfer("backup", &site, &relay);
    ada.write("INSERT INTO bed VALUES ('b1', 'Rosa')");
    ada.sync();
    restore_and_restart(&site, &mut relay, &ada);
    assert_eq!(ada.change(&["restart", "--end"]), "applied");
    ben.sync();
    let listed = ben.rows("SELECT content ->> 'id' FROM circlestore_voided_rows");
    assert_eq!(listed, ["warfarin"]);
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
