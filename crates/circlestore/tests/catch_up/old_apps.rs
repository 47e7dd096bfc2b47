//! An app that names its schema goes on in it after a migration, and its writes are converted.

use std::sync::{Arc, Mutex};

use circlestore::{Audience, Device, ItemState, Options, Value, WriteId};

use crate::agency::{Agency, eventually, options, run, sync};

const CREATE: &str = "PRAGMA user_version = 7;
    CREATE TABLE trip (id TEXT PRIMARY KEY, miles INTEGER, van TEXT UNIQUE); INSERT INTO trip VALUES ('first', 1, NULL)";
const TO_METRES: &str = "PRAGMA user_version = 8;
    UPDATE trip SET miles = miles * 1609; ALTER TABLE trip RENAME COLUMN miles TO metres";

fn open(agency: &Agency, schema: u32) -> Device {
    let options = Options {
        schema: Some(schema),
        ..options(false)
    };
    Device::open(&agency.path_of("Ben"), options).unwrap()
}

fn migrate(agency: &Agency, ddl: &str) {
    agency.ada.migrate(ddl).unwrap();
    sync(&agency.ada);
}

fn agency_and_app() -> (Agency, Device) {
    let agency = Agency::new();
    migrate(&agency, CREATE);
    drop(agency.hire("Ben"));
    let ben = open(&agency, 7);
    (agency, ben)
}

fn sync_outdated(device: &Device) {
    assert_eq!(device.sync(None).unwrap_err().name(), "UpdateNeeded");
}

fn values(device: &Device, sql: &str) -> Vec<Value> {
    device.query(sql, &[]).unwrap().rows.concat()
}

fn state(device: &Device, id: WriteId) -> ItemState {
    device.outbox_item(id).unwrap().unwrap().state
}

#[test]
fn miles_stay_miles_in_the_app_and_arrive_as_metres() {
    let (agency, ben) = agency_and_app();
    migrate(&agency, TO_METRES);
    let offline = run(
        &ben,
        "INSERT INTO trip (id, miles) VALUES ('offline', 7)",
        &[],
    );
    sync_outdated(&ben);
    let later = run(
        &ben,
        "INSERT INTO trip (id, miles) VALUES ('later', 6)",
        &[],
    );
    let mut open_one = ben.begin_deferred().unwrap();
    let raise = "UPDATE trip SET miles = miles + 1 WHERE id = 'later'";
    open_one.execute(raise, &[]).unwrap();
    let raised = open_one.commit(None).unwrap().unwrap();
    sync_outdated(&ben);
    sync(&agency.ada);

    for write in [offline, later, raised] {
        assert_eq!(state(&ben, write), ItemState::Applied);
    }
    let metres = "SELECT metres FROM trip ORDER BY id";
    let expected = [1609, 7 * 1609, 7 * 1609].map(Value::from);
    assert_eq!(values(&agency.ada, metres), expected);
    assert_eq!(
        values(&ben, "SELECT miles FROM trip ORDER BY id"),
        [1, 7, 7].map(Value::from)
    );
    assert_eq!(values(&ben, "PRAGMA user_version"), [7.into()]);
    let store = &ben.status().unwrap().audiences[&Audience::Store];
    assert_eq!(store.error.as_deref(), Some("UpdateNeeded"));

    drop(ben);
    let updated = open(&agency, 8);
    assert_eq!(values(&updated, metres), expected);
    assert_eq!(values(&updated, "PRAGMA user_version"), [8.into()]);
    agency.assert_agrees(&updated);
    assert_eq!(agency.databases("Ben").len(), 1);
}

#[test]
fn a_migration_that_only_adds_holds_no_app_back() {
    let (agency, ben) = agency_and_app();
    migrate(
        &agency,
        "PRAGMA user_version = 8; ALTER TABLE trip ADD COLUMN driver TEXT",
    );
    run(&agency.ada, "UPDATE trip SET miles = 2", &[]);
    sync(&agency.ada);
    sync(&ben);
    assert_eq!(values(&ben, "SELECT miles FROM trip"), [2.into()]);
}

#[test]
fn a_write_that_loses_leaves_the_old_apps_rows_and_its_live_queries_hear_of_that() {
    let (agency, ben) = agency_and_app();
    let seen = Arc::new(Mutex::new(Vec::new()));
    let _watch = ben.watch("SELECT sum(miles) FROM trip", &[], {
        let seen = seen.clone();
        move |rows| seen.lock().unwrap().extend(rows.unwrap().rows.concat())
    });
    migrate(&agency, TO_METRES);
    run(&agency.ada, "UPDATE trip SET van = 'blue'", &[]);
    sync(&agency.ada);
    sync_outdated(&ben);
    let write = run(&ben, "INSERT INTO trip VALUES ('second', 5, 'blue')", &[]);
    eventually(|| seen.lock().unwrap().len() == 2);
    sync_outdated(&ben);

    assert_eq!(state(&ben, write), ItemState::Lost);
    eventually(|| *seen.lock().unwrap() == [1, 6, 1].map(Value::from));
    let errors = values(&ben, "SELECT error FROM circlestore_conflicts");
    assert_eq!(errors, ["UniqueTaken".into()]);
}

#[test]
fn local_tables_that_the_old_app_has_changed_reach_the_new_one() {
    let (agency, ben) = agency_and_app();
    let tables = "CREATE TABLE local__kept (body); CREATE TABLE local__gone (body)";
    ben.declare_local(tables).unwrap();
    migrate(&agency, TO_METRES);
    sync_outdated(&ben);
    let change = "DROP TABLE local__gone; CREATE TABLE local__new (body)";
    ben.declare_local(change).unwrap();
    for body in ["one", "two"] {
        let insert = "INSERT INTO local__kept VALUES (?); INSERT INTO local__new VALUES (?)";
        ben.execute(insert, &[body.into(), body.into()]).unwrap();
    }
    drop(ben);

    let updated = open(&agency, 8);
    let both = "SELECT body FROM local__kept UNION ALL SELECT body FROM local__new";
    assert_eq!(
        values(&updated, both),
        ["one", "two", "one", "two"].map(Value::from)
    );
    assert!(updated.query("SELECT * FROM local__gone", &[]).is_err());
}

#[test]
fn an_old_app_on_a_device_that_has_migrated_already_is_refused_by_name() {
    let (agency, ben) = agency_and_app();
    migrate(
        &agency,
        "PRAGMA user_version = 8; UPDATE trip SET miles = miles * 1609",
    );
    drop(ben);
    sync(&open(&agency, 8));
    let old = open(&agency, 7);
    for sql in ["SELECT miles FROM trip", "UPDATE trip SET miles = 7"] {
        assert_eq!(old.execute(sql, &[]).unwrap_err().name(), "UpdateNeeded");
    }
    assert_eq!(
        values(&old, "SELECT count(*) FROM circlestore_outbox"),
        [0.into()]
    );
}

#[test]
fn a_conversion_that_states_no_number_takes_the_next_and_misleads_no_app() {
    let (agency, ben) = agency_and_app();
    migrate(&agency, "UPDATE trip SET miles = miles * 1609");
    assert_eq!(values(&agency.ada, "PRAGMA user_version"), [8.into()]);
    sync_outdated(&ben);
    run(&ben, "UPDATE trip SET miles = miles + 1", &[]);
    sync_outdated(&ben);
    sync(&agency.ada);
    assert_eq!(values(&agency.ada, "SELECT miles FROM trip"), [3218.into()]);

    let taken = agency
        .ada
        .migrate("UPDATE trip SET miles = miles * 100; PRAGMA user_version = 8");
    assert_eq!(taken.unwrap_err().name(), "UnsupportedSchema");
    for ddl in [
        "UPDATE trip SET miles = miles * 100",
        "CREATE INDEX by_miles ON trip (miles)",
        "BEGIN; ALTER TABLE trip RENAME miles TO length; COMMIT",
    ] {
        agency.ada.migrate(ddl).unwrap();
    }
    sync(&agency.ada);
    assert_eq!(values(&agency.ada, "PRAGMA user_version"), [10.into()]);
}

#[test]
fn the_number_of_the_first_schema_rises_too() {
    let agency = Agency::with_pragma("PRAGMA user_version = 3;");
    migrate(&agency, "CREATE TABLE trip (id TEXT PRIMARY KEY, van TEXT)");
    assert_eq!(values(&agency.ada, "PRAGMA user_version"), [3.into()]);
    migrate(&agency, "ALTER TABLE trip DROP COLUMN van");
    assert_eq!(values(&agency.ada, "PRAGMA user_version"), [4.into()]);
}

#[test]
fn the_feed_archives_and_exports_give_an_old_app_no_converted_value() {
    let (agency, ben) = agency_and_app();
    let read = ben.feed("payroll", Default::default()).unwrap().batches;
    ben.ack_feed("payroll", read.last().unwrap().cursor)
        .unwrap();
    migrate(
        &agency,
        "PRAGMA user_version = 8; UPDATE trip SET miles = miles * 1609",
    );
    sync_outdated(&ben);
    let file = agency.path_of("export.db");
    let always = circlestore::TimeRange::between(None, None).unwrap();
    let failures = [
        ben.feed("payroll", Default::default()).err(),
        ben.feed("new", Default::default()).err(),
        (ben.start_archive_query("SELECT miles FROM trip", &[], None, always)).err(),
        ben.export(&file).err(),
    ];
    assert_eq!(
        failures.map(|it| it.map(|it| it.name())),
        [Some("UpdateNeeded"); 4]
    );
    assert!(!file.exists());

    drop(ben);
    let waiting = open(&agency, 8)
        .feed("payroll", Default::default())
        .unwrap();
    assert!(format!("{:?}", waiting.batches).contains("1609"));
}

#[test]
fn a_transaction_that_is_killed_between_its_two_commits_is_kept_whole_whatever_is_queued_next() {
    let (agency, ben) = agency_and_app();
    ben.declare_local("CREATE TABLE local__sent (trip)")
        .unwrap();
    migrate(&agency, TO_METRES);
    sync_outdated(&ben);
    drop(ben);
    let folder = agency.path_of("Ben");
    let in_use = folder.join(format!("circlestore.db.{}", agency.databases("Ben")[1]));
    let before = std::fs::read(&in_use).unwrap();
    let both = "INSERT INTO trip (id, miles) VALUES ('killed', 2); INSERT INTO local__sent VALUES ('killed')";
    run(&open(&agency, 7), both, &[]);
    std::fs::write(&in_use, before).unwrap();

    let other = Device::open(&folder, options(false)).unwrap();
    other.link(circlestore::Invitation::WEEK).unwrap();
    drop(other);
    let ben = open(&agency, 7);
    sync_outdated(&ben);
    sync(&agency.ada);
    assert_eq!(values(&ben, "SELECT * FROM local__sent"), ["killed".into()]);
    let sent = "SELECT metres FROM trip WHERE id = 'killed'";
    assert_eq!(values(&agency.ada, sent), [3218.into()]);
}

#[test]
fn damage_to_the_old_copy_costs_only_that_copy() {
    let (agency, ben) = agency_and_app();
    migrate(&agency, TO_METRES);
    sync_outdated(&ben);
    run(&ben, "UPDATE trip SET miles = 2", &[]);
    drop(ben);
    let old_copy = agency.path_of("Ben").join("circlestore.db");
    let mut bytes = std::fs::read(&old_copy).unwrap();
    bytes[8192..].fill(0);
    std::fs::write(&old_copy, bytes).unwrap();
    let _ = std::fs::remove_file(old_copy.with_extension("db-wal"));

    sync_outdated(&open(&agency, 7));
    assert_eq!(agency.databases("Ben").len(), 1);
    sync(&agency.ada);
    assert_eq!(
        values(&agency.ada, "SELECT metres FROM trip"),
        [3218.into()]
    );
}

#[test]
fn a_revocation_takes_the_old_copy_too() {
    let (agency, ben) = agency_and_app();
    migrate(&agency, TO_METRES);
    sync_outdated(&ben);
    assert_eq!(agency.databases("Ben").len(), 2);
    agency.ada.revoke(&[ben.user().unwrap()], &[]).unwrap();
    sync(&agency.ada);
    let _ = ben.sync(None);
    assert!(ben.status().unwrap().revoked);
    assert_eq!(agency.databases("Ben").len(), 1);
}

#[test]
fn the_first_schema_may_state_its_number() {
    let agency = Agency::with_pragma("PRAGMA user_version = 3;");
    let ben = agency.hire("Ben");
    for device in [&agency.ada, &ben] {
        assert_eq!(values(device, "pragma USER_VERSION;"), [3.into()]);
    }
}
