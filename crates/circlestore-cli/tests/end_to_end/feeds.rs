//! The change feed, as `feed` prints it. `tests/cluster/feeds.rs` copies it into PostgreSQL.

use std::{io::Read, process::Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    NOTES, item, many_items, note,
    rig::{Device, Site, circlestore, copy_folder},
};

const CARE: &str = "
    CREATE TABLE patient (id TEXT PRIMARY KEY, mrn TEXT UNIQUE, doses INTEGER NOT NULL DEFAULT 0 /* merge: sum */);
    CREATE TABLE visit (
      circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, patient TEXT REFERENCES patient ON DELETE CASCADE,
      PRIMARY KEY (circle, id))";

fn batches(device: &Device) -> Vec<Value> {
    serde_json::from_value(device.ok(&["feed", "payroll"])["batches"].take()).unwrap()
}

fn cursor(batch: Option<&Value>) -> &str {
    batch.unwrap()["cursor"].as_str().unwrap()
}

/// Reads the batches, and acknowledges them.
fn take(device: &Device) -> Vec<Value> {
    let batches = batches(device);
    let rest = device.ok(&["feed", "payroll", "--ack", cursor(batches.last())]);
    assert_eq!(rest, json!({ "batches": [] }));
    batches
}

/// Each batch's kind, and each of its changes with its row's id: `write, insert p1`.
fn told(batches: &[Value]) -> Vec<String> {
    let tell = |batch: &Value| {
        let changes = batch["changes"].as_array().unwrap().iter().map(|it| {
            let row = if it["after"].is_null() {
                "before"
            } else {
                "after"
            };
            format!(", {} {}", it["change"], it[row]["id"])
        });
        (batch["kind"].to_string() + &String::from_iter(changes)).replace('"', "")
    };
    batches.iter().map(tell).collect()
}

#[test]
fn each_confirmed_write_comes_once_with_its_cascades_and_merged_values() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, CARE);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    ada.write("INSERT INTO patient VALUES ('p1', 'A', 10)");
    ada.sync();
    ben.sync();
    ben.write("INSERT INTO patient VALUES ('loses', 'B', 0)");
    let add = ben.write("UPDATE patient SET doses = doses + 1 WHERE id = 'p1'");
    assert_eq!(told(&take(&ben)), ["schema", "replace, insert p1"]);
    assert_eq!(ben.count("patient"), 2, "his own writes are still shown");

    ada.write(&format!(
        "UPDATE patient SET mrn = 'B', doses = doses + 5; INSERT INTO visit VALUES ('{team}', 'v1', 'p1')"
    ));
    ada.sync();
    ben.sync();
    ada.sync();
    ada.write("DELETE FROM patient");
    ada.sync();
    ben.sync();
    assert_eq!(
        batches(&ben),
        batches(&ben),
        "they stay until they are acknowledged"
    );
    let batches = take(&ben);
    assert_eq!(
        told(&batches),
        [
            "write, update p1, insert v1",
            "write, update p1",
            "write, delete p1, delete v1"
        ]
    );
    assert_eq!(batches[1]["write"], add);
    assert_eq!(
        batches[1]["changes"][0],
        json!({
            "audience": "store", "table": "patient", "change": "update",
            "before": { "id": "p1", "mrn": "B", "doses": 15 },
            "after": { "id": "p1", "mrn": "B", "doses": 16 },
        })
    );
    assert_eq!(
        ben.rows("SELECT name, bytes FROM circlestore_feeds"),
        ["payroll|0"]
    );
}

#[test]
fn lost_access_and_dropped_columns_leave_nothing_in_the_record() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    ben.sync();
    take(&ben);
    ada.write("INSERT INTO item VALUES ('i1', 'c1', 'a dropped value')");
    ada.write(&note(&team, "a private note"));
    ada.sync();
    ben.sync();
    let seen = batches(&ben);
    assert_eq!(
        told(&seen),
        ["write, insert i1", "write, insert a private note"]
    );

    ada.change(&["circle", "remove", "team", "ben"]);
    let drop = site.file("drop.sql", "ALTER TABLE item DROP COLUMN body");
    assert_eq!(ada.change(&["migrate", &drop]), "applied");
    ben.sync();
    let left = batches(&ben);
    assert_eq!(told(&left), ["write, insert i1", "schema", "hidden"]);
    assert_eq!(
        left[0]["changes"][0]["after"],
        json!({ "id": "i1", "code": "c1" })
    );
    assert_eq!(left[2]["audience"], team);
    assert!(!ben.has_on_disk("a private note") && !ben.has_on_disk("a dropped value"));
    ben.ok(&["feed", "payroll", "--ack", cursor(seen.last())]);
    assert_eq!(told(&take(&ben)), ["schema", "hidden"]);

    ada.change(&["circle", "add", "team", "ben"]);
    ben.sync();
    assert_eq!(told(&take(&ben)), ["replace, insert a private note"]);
}

#[test]
fn beyond_its_bound_a_consumer_starts_again_with_every_row() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.ok(&["feed", "payroll", "--bound", "10000"]);
    take(&ada);
    ada.write(&many_items("many", 600, 1000));
    ada.sync();
    let again = take(&ada);
    let shapes = again.iter().map(|it| json!([it["kind"], it["partial"]]));
    assert_eq!(
        Value::from_iter(shapes),
        json!([
            ["schema", null],
            ["replace", true],
            ["continued", true],
            ["continued", false]
        ])
    );
    let rows = again
        .iter()
        .map(|it| it["changes"].as_array().unwrap().len());
    assert_eq!(rows.sum::<usize>(), 600);
    ada.write(&item("next"));
    ada.sync();
    assert_eq!(told(&take(&ada)), ["write, insert next"]);
}

#[test]
fn a_device_with_a_consumer_replays_what_others_would_load() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    take(&ben);
    ada.write(&many_items("many", 3000, 150));
    for _ in 0..5 {
        ada.write("UPDATE item SET body = randomblob(150)");
    }
    ada.sync();
    ada.spawn(&["keeper"]).await_text(r#""event":"published""#);
    ben.sync();
    let kinds = Vec::from_iter(take(&ben).iter().map(|it| it["kind"].clone()));
    assert_eq!(kinds, ["write"; 6]);
}

#[test]
fn a_follower_ends_once_it_has_said_that_its_device_is_revoked() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let mut following = ben.spawn(&["feed", "payroll", "--follow"]);
    following.await_text("\"replace\"");
    ada.write(&item("a secret item"));
    ada.sync();
    following.await_text("a secret item");
    assert_eq!(ada.change(&["revoke", "ben"]), "applied");
    let ended = following.wait();
    assert!(
        ended.status.success() && ended.stdout.contains("\"hidden\""),
        "{ended:?}"
    );
    assert_eq!(told(&batches(&ben)), ["schema", "hidden"]);
}

#[test]
fn a_cursor_that_this_consumer_never_gave_acknowledges_nothing() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let others = ben.ok(&["feed", "billing"]);
    let first = take(&ben);
    copy_folder(&ben.folder, &site.path("backup"));
    ada.write(&item("i1"));
    ada.sync();
    ben.sync();
    let later = batches(&ben);
    for wrong in ["", "7", cursor(others["batches"].get(1))] {
        assert_eq!(
            ben.error(&["feed", "payroll", "--ack", wrong]),
            "UnknownCursor"
        );
    }
    assert_eq!(
        ben.error(&["feed", "payroll", "--ack", cursor(first.first())]),
        "UnknownCursor",
        "the batch after it will not come again"
    );
    ben.ok(&["feed", "payroll", "--ack", cursor(first.last())]);
    assert_eq!(batches(&ben), later);

    copy_folder(&site.path("backup"), &ben.folder);
    assert_eq!(
        ben.error(&["feed", "payroll", "--ack", cursor(later.last())]),
        "UnknownCursor"
    );
    assert_eq!(
        ben.error(&["feed", "payrol", "--ack", cursor(first.last())]),
        "UnknownCursor"
    );
    assert_eq!(ben.error(&["feed", ""]), "BadName");
    assert_eq!(
        ben.error(&["feed", "copy", "--postgres", "mysql://"]),
        "BadUsage"
    );
    let nowhere = format!("host={} user=nobody", site.path("missing").display());
    assert_eq!(
        ben.error(&["feed", "copy", "--postgres", &nowhere]),
        "PostgresUnreachable"
    );
    assert_eq!(ben.ok(&["feed", "billing", "--drop"])["dropped"], true);
    assert_eq!(ben.rows("SELECT name FROM circlestore_feeds"), ["payroll"]);
}

#[test]
fn a_follower_prints_what_another_process_syncs() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    ben.encrypt();
    // It has the folder open before there is any consumer.
    let _syncing = ben.follow();
    let mut following = ben.spawn(&["feed", "payroll", "--follow"]);
    following.await_text("\"replace\"");
    for id in ["first", "second"] {
        ada.write(&item(id));
        ada.sync();
        following.await_text(id);
    }
    let lines = following.stop(Signal::INT).stdout;
    let printed = Vec::from_iter(lines.lines().map(|it| serde_json::from_str(it).unwrap()));
    assert_eq!(
        told(&printed),
        [
            "schema",
            "replace",
            "write, insert first",
            "write, insert second"
        ]
    );
}

#[test]
fn past_its_bound_a_consumer_knows_only_the_cursors_that_it_gave() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    ben.ok(&["feed", "payroll", "--bound", "10000"]);
    let given = batches(&ben);
    copy_folder(&ben.folder, &site.path("backup"));
    ada.write(&note(&ada.circle("team", &["ben"]), "private"));
    ada.sync();
    ben.sync();
    let forgotten = batches(&ben);
    ada.change(&["circle", "remove", "team", "ben"]);
    for round in 0..10 {
        ada.write(&many_items(&format!("round {round}"), 20, 1000));
    }
    ada.sync();
    copy_folder(&site.path("backup"), &ben.folder);
    ben.sync();
    let ack = |batches: &[Value]| ben.run(&["feed", "payroll", "--ack", cursor(batches.last())]);
    assert_eq!(ack(&forgotten).error(), "UnknownCursor");
    assert_eq!(ack(&given).ok()["batches"][0]["kind"], "schema");
}

#[test]
fn a_failure_after_the_first_page_is_part_of_the_one_json_value() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    for name in ["a", "b", "c"] {
        ada.write(&many_items(name, 600, 1000));
    }
    ada.sync();
    let mut command = circlestore(&["feed", "payroll", "--json", "-C"]);
    let mut feed = command
        .arg(&ada.folder)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    // The pipe is too small for a page, so the command is still printing its first.
    let mut printed = vec![0];
    feed.stdout
        .as_mut()
        .unwrap()
        .read_exact(&mut printed)
        .unwrap();
    ada.ok(&["feed", "payroll", "--drop"]);
    let ended = feed.wait_with_output().unwrap();
    printed.extend(ended.stdout);
    let reply: Value = serde_json::from_slice(&printed).unwrap();
    assert_eq!(reply["error"], "UnknownCursor");
    assert_eq!(ended.status.code(), Some(1));
}

#[test]
fn a_rebuild_with_another_key_erases_only_the_values_that_it_leaves_out() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(
        &relay.url,
        "CREATE TABLE shift (id TEXT PRIMARY KEY, hours INTEGER, remark TEXT)",
    );
    let migrate = |sql: &str| {
        assert_eq!(
            ada.change(&["migrate", "--destroy", &site.file("next.sql", sql)]),
            "applied"
        )
    };
    take(&ada);
    ada.write("INSERT INTO shift VALUES ('mon', 8, 'private')");
    ada.sync();
    migrate(
        "CREATE TABLE new (a TEXT NOT NULL REFERENCES circlestore_audiences, day TEXT, hours INTEGER, PRIMARY KEY (a, day));
         INSERT INTO new SELECT 'store', id, hours FROM shift; DROP TABLE shift; ALTER TABLE new RENAME TO shift",
    );
    let after = || batches(&ada)[0]["changes"][0]["after"].clone();
    assert_eq!(after(), json!({ "id": "mon", "hours": 8 }));
    migrate("ALTER TABLE shift DROP COLUMN hours");
    assert_eq!(after(), json!({ "id": "mon" }));
    migrate(
        "DROP TABLE shift; CREATE TABLE shift (a TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT, PRIMARY KEY (a, id))",
    );
    let unread = batches(&ada);
    assert_eq!(told(&unread), ["write", "schema", "schema", "schema"]);
    assert_eq!(unread[0]["changes"], json!([]));
}

#[test]
fn an_unread_write_outlasts_a_rebuild_that_drops_its_key() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(
        &relay.url,
        "CREATE TABLE shift (id TEXT PRIMARY KEY, day TEXT)",
    );
    take(&ada);
    ada.write("INSERT INTO shift VALUES ('a', 'mon')");
    let rebuild = "CREATE TABLE new (day TEXT PRIMARY KEY); INSERT INTO new SELECT day FROM shift;
                   DROP TABLE shift; ALTER TABLE new RENAME TO shift";
    ada.change(&["migrate", &site.file("next.sql", rebuild)]);
    assert_eq!(
        batches(&ada)[0]["kind"],
        "write",
        "the write is in no batch"
    );
    let write = &batches(&ada)[0];
    assert_eq!(
        (&write["erased"], &write["changes"]),
        (&json!(true), &json!([]))
    );
}
