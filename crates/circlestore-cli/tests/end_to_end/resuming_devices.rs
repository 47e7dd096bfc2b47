//! What devices say and do while a store resumes from an old backup.

use std::{fs, thread};

use crate::rig::{Device, Ran, Relay, Site, assert_agree, circlestore, eventually};

const SCHEMA: &str = "
    CREATE TABLE supply (id TEXT PRIMARY KEY, used INTEGER /* merge: sum */);
    CREATE TABLE task (audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL, PRIMARY KEY (audience, id));";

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

fn lose_the_relay(site: &Site, relay: &mut Relay) {
    relay.kill();
    fs::remove_dir_all(&relay.data).unwrap();
    transfer("restore", site, relay);
    relay.start();
}

/// Ada is the admin. Ben manages a circle that has the others in it.
fn with_team(site: &Site, relay: &Relay) -> ([Device; 4], String) {
    let ada = site.store(&relay.url, SCHEMA);
    ada.write("INSERT INTO supply VALUES ('gauze', 0)");
    let [ben, cleo, dan] = ["ben", "cleo", "dan"].map(|name| ada.invite(name));
    ben.sync();
    let team = ben.circle("team", &["cleo", "dan"]);
    sync(&[&ben, &cleo, &dan, &ada]);
    transfer("backup", site, relay);
    ([ada, ben, cleo, dan], team)
}

/// Each task uses one of the supply, so a write that applies twice shows.
fn task(audience: &str, id: &str) -> String {
    format!("INSERT INTO task VALUES ('{audience}', '{id}'); UPDATE supply SET used = used + 1")
}

fn id_of(device: &Device) -> String {
    device.field(&["status"], "device")
}

#[track_caller]
fn assert_says(device: &Device, words: &[&str], text: &str) {
    let ran = Ran::of(&mut device.plain(words));
    let said = ran.stdout + &ran.stderr;
    assert!(said.contains(text), "{said}");
}

#[test]
fn an_admin_is_told_what_waits_and_can_name_the_source() {
    let site = Site::new();
    let mut relay = site.relay();
    let ([ada, ben, cleo, dan], team) = with_team(&site, &relay);
    let (eve, code) = (site.device("eve"), ada.field(&["invite", "eve"], "code"));
    fs::remove_dir_all(site.path("backup")).unwrap();
    transfer("backup", &site, &relay);
    cleo.write(&task("store", "by Cleo"));
    sync(&[&cleo, &ben]);
    let late = dan.write(&task("store", "by Dan"));
    sync(&[&dan, &cleo]);
    lose_the_relay(&site, &mut relay);

    assert_eq!(ben.error(&["sync"]), "RelayRolledBack");
    assert_eq!(ada.error(&["sync"]), "RelayRestored");
    assert_says(&ada, &["restart", "--status"], &id_of(&ben));
    for words in ["status", "doctor"] {
        assert_says(&ada, &[words], "until an admin runs `circlestore restart`");
    }
    assert_eq!(ben.error(&["restart"]), "NotPermitted");
    assert_eq!(eve.error(&["join", &code]), "RelayRestored");
    ada.ok(&["restart", "--from", &id_of(&ben)]);
    ada.run(&["sync", "--timeout", "3"]);
    assert_says(&ada, &["restart", "--status"], "wait for ben's device");

    sync(&[&ben, &ada]);
    assert_eq!(ada.rows("SELECT id FROM task"), ["by Cleo"]);
    assert_eq!(ben.change(&["restart", "--circle", &team]), "applied");
    cleo.sync();
    let voided = "SELECT content ->> 'id' FROM circlestore_voided_rows WHERE table_name = 'task'";
    assert_eq!(cleo.rows(voided), ["by Dan"]);
    assert_says(&cleo, &["restart", "--status"], "by dan's device");

    sync(&[&dan, &cleo, &ben, &ada]);
    assert_eq!(dan.outcome(&late), "applied");
    assert_eq!(ada.rows("SELECT used FROM supply"), ["2"]);
    assert_eq!(cleo.count("circlestore_voided_rows"), 0);
    assert_says(&ada, &["restart", "--status"], "Nothing is waiting.");
    eve.ok(&["join", &code]);
    assert_agree(&[&ben, &cleo, &dan, &eve]);
}

#[test]
fn nothing_is_sealed_for_a_member_whose_removal_is_lost() {
    let site = Site::new();
    let mut relay = site.relay();
    let ([ada, ben, cleo, dan], team) = with_team(&site, &relay);
    assert_eq!(ben.change(&["circle", "remove", &team, "dan"]), "applied");
    cleo.sync();
    lose_the_relay(&site, &mut relay);
    assert_eq!(ada.change(&["restart"]), "applied");
    assert_eq!(ada.change(&["restart", "--end"]), "applied");

    let secret = cleo.write(&task(&team, "about Dan"));
    assert_eq!(cleo.error(&["sync", "--timeout", "5"]), "RelayRestored");
    assert_says(&cleo, &["status"], "this device did not know: dan");
    ben.sync();
    assert_eq!(ben.change(&["circle", "remove", &team, "dan"]), "applied");
    assert_eq!(ben.change(&["restart", "--confirm", &team]), "applied");

    sync(&[&cleo, &dan, &ben]);
    assert_eq!(cleo.outcome(&secret), "applied");
    assert_eq!(ben.rows("SELECT id FROM task"), ["about Dan"]);
    assert!(!dan.has_on_disk("about Dan"));
}

#[test]
fn every_write_applies_once_when_the_log_is_lost_under_load() {
    const EACH: usize = 60;
    let site = Site::new();
    let mut relay = site.relay();
    let ([ada, ben, cleo, dan], team) = with_team(&site, &relay);
    let members = [&ben, &cleo, &dan];
    let mut followers = Vec::from_iter([&ada, &ben, &cleo, &dan].map(Device::follow));

    let written = thread::scope(|scope| {
        let writers = Vec::from_iter(members.iter().enumerate().map(|(writer, device)| {
            let team = &team;
            scope.spawn(move || {
                Vec::from_iter((0..EACH).map(|number| {
                    let audience = if number % 2 == 0 { "store" } else { team };
                    device.write(&task(audience, &format!("{writer} {number}")))
                }))
            })
        }));
        eventually("the first writes arrive", || ada.count("task") >= EACH / 4);
        lose_the_relay(&site, &mut relay);
        ada.ok(&["restart"]);
        followers.pop().unwrap().kill();
        followers.push(dan.follow());
        Vec::from_iter(writers.into_iter().map(|it| it.join().unwrap()))
    });
    ada.ok(&["restart", "--end"]);

    for device in members {
        eventually("every write is back", || {
            device.count("task") == 3 * EACH
                && device.count("circlestore_outbox WHERE state IN ('pending', 'saved')") == 0
                && device.count("circlestore_voided_rows") == 0
        });
    }
    drop(followers);
    sync(&[&ada, &ben, &cleo, &dan]);
    assert_eq!(
        ada.rows("SELECT used FROM supply"),
        [(3 * EACH).to_string()]
    );
    for (device, ids) in members.iter().zip(written) {
        assert!(ids.iter().all(|it| device.outcome(it) == "applied"));
    }
    assert_agree(&members);
}
