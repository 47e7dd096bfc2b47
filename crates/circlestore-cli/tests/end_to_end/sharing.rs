//! A process that has a folder open takes in each commit of another before it next reads or writes.

use circlestore::Options;

use crate::{
    NOTES,
    rig::{Device, Site, assert_agree},
};

fn open(device: &Device) -> circlestore::Device {
    circlestore::Device::open(&device.folder, Options::default()).unwrap()
}

#[test]
fn a_write_is_not_converted_by_a_migration_that_another_process_had_applied() {
    let site = Site::new();
    let relay = site.relay();
    let schema = "CREATE TABLE dose (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
                  amount INTEGER, PRIMARY KEY (circle, id))";
    let ada = site.store(&relay.url, schema);
    let ben = ada.invite("ben");
    let circle = ada.circle("team", &["ben"]);
    ben.sync();
    let app = open(&ben);
    let insert = "INSERT INTO dose VALUES (?, ?, ?)";
    let dose = |id: &str, amount: i64| [circle.as_str().into(), id.into(), amount.into()];
    app.execute(insert, &dose("before", 2)).unwrap();
    let migration = site.file("mg.sql", "UPDATE dose SET amount = amount * 1000");
    ada.change(&["migrate", &migration, "--destroy"]);
    ben.sync();
    app.execute(insert, &dose("after", 500)).unwrap();
    assert_agree(&[&ben, &ada]);
    let amounts = ada.rows("SELECT id, amount FROM dose ORDER BY id");
    assert_eq!(amounts, ["after|500", "before|2000"]);
}

#[test]
fn two_processes_never_make_the_same_key() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(
        &relay.url,
        "CREATE TABLE scan (id INTEGER PRIMARY KEY, code)",
    );
    let app = open(&ada);
    app.execute("DELETE FROM scan", &[]).unwrap();
    // So many keys run ten minutes ahead of the clock.
    let many = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 40000)
                INSERT INTO scan (code) SELECT i FROM n";
    let other = open(&ada);
    let highest = other.transaction(|it| {
        it.execute(many, &[])?;
        let highest = it.execute("SELECT max(id) FROM scan", &[]);
        it.execute("DELETE FROM scan", &[]).and(highest)
    });
    let highest = &highest.unwrap().value.rows[0];
    let insert = "INSERT INTO scan (code) VALUES (0) RETURNING id > ?";
    assert_eq!(
        app.execute(insert, highest).unwrap().value.rows,
        [[1.into()]]
    );
}

#[test]
fn a_first_query_knows_whose_device_it_is() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let user = ada.field(&["status"], "user");
    assert_eq!(ada.rows("SELECT circlestore_user()"), [user]);

    // This handle was opened before the device had a user or a schema.
    let code = ada.field(&["invite", "ben"], "code").parse().unwrap();
    let ben = site.device("ben");
    let app = circlestore::Device::prepare_join(&ben.folder, &code, Options::default()).unwrap();
    let asked = || app.query("SELECT circlestore_user()", &[]);
    let _ = asked();
    ben.sync();
    let user = ben.field(&["status"], "user");
    assert_eq!(asked().unwrap().rows, [[user.into()]]);
}

#[test]
fn a_query_is_judged_by_the_migration_that_another_process_has_applied() {
    let site = Site::new();
    let relay = site.relay();
    let schema = "CREATE TABLE van (id TEXT PRIMARY KEY, label);
        CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, label, PRIMARY KEY (circle, id))";
    let ada = site.store(&relay.url, schema);
    let (app, sql) = (open(&ada), "SELECT (SELECT label FROM van) FROM note");
    app.query(sql, &[]).unwrap();
    let migration = site.file("drop.sql", "ALTER TABLE van DROP COLUMN label");
    ada.change(&["migrate", &migration, "--destroy"]);
    assert_eq!(app.query(sql, &[]).unwrap_err().name(), "SqlNotAllowed");
}

#[test]
fn a_running_follower_moves_to_the_relays_that_another_process_has_set() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let _following = ada.follow();
    relay.stop();
    let moved = crate::rig::Relay::new(relay.data.clone()).started();
    ada.ok(&["relays", &moved.url]);
    let write = ada.write(&crate::item("a"));
    crate::rig::eventually("it is sent", || ada.outcome(&write) == "applied");
}
