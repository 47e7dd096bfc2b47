//! A large migration runs in a staging copy, while the app goes on in the old schema.

use circlestore::{Device, Event, ItemState, Value};

use crate::agency::{Agency, Watch, run, sync};

const FILL: &str =
    "WITH RECURSIVE number (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM number WHERE n < 600)
    INSERT INTO trip SELECT 't' || n, n, 'mi', 'swordfish' FROM number";

/// Ben has more trips than he would migrate in place, and never loads a checkpoint.
fn agency_with_trips() -> (Agency, Device) {
    let agency = Agency::new();
    let ben = agency.hire_with("Ben", |it| it.checkpoints.load = false);
    let create = "CREATE TABLE trip (id TEXT PRIMARY KEY, length INTEGER, unit TEXT, code TEXT)";
    agency.ada.migrate(create).unwrap();
    sync(&agency.ada);
    run(&agency.ada, FILL, &[]);
    agency.assert_agrees(&ben);
    (agency, ben)
}

fn length_of(device: &Device, id: &str) -> Value {
    let found = device.query("SELECT length FROM trip WHERE id = ?", &[id.into()]);
    found.unwrap().rows[0][0].clone()
}

#[test]
fn a_migration_in_the_middle_of_a_backlog_is_switched_in_and_converts_the_queued_writes() {
    let (agency, ben) = agency_with_trips();
    let before = agency.databases("Ben")[0];
    let late = run(&ben, "UPDATE trip SET length = 7 WHERE id = 't1'", &[]);
    agency.admit(0..3);
    let convert = "UPDATE trip SET length = length * 1609, unit = 'm' WHERE unit = 'mi'";
    agency.ada.migrate(convert).unwrap();
    agency.admit(3..6);

    agency.assert_agrees(&ben);
    assert_eq!(agency.databases("Ben"), [before + 1]);
    let outcome = ben.outbox_item(late).unwrap().unwrap().state;
    assert_eq!(outcome, ItemState::Applied);
    assert_eq!(length_of(&agency.ada, "t1"), Value::from(7 * 1609));
}

#[test]
fn a_dropped_value_is_in_no_file_after_the_switch() {
    let (agency, ben) = agency_with_trips();
    let before = agency.databases("Ben")[0];
    (agency.ada.migrate("ALTER TABLE trip DROP COLUMN code")).unwrap();
    sync(&agency.ada);
    agency.assert_agrees(&ben);
    assert_eq!(agency.databases("Ben"), [before + 1]);
    for file in std::fs::read_dir(agency.path_of("Ben")).unwrap() {
        let path = file.unwrap().path();
        let bytes = path.is_file().then(|| std::fs::read(&path).unwrap());
        let is_there = bytes.is_some_and(|it| it.windows(9).any(|it| it == b"swordfish"));
        assert!(!is_there, "{path:?}");
    }
}

#[test]
fn a_large_migration_that_loses_has_the_same_verdict_as_in_place() {
    let (agency, ben) = agency_with_trips();
    let (watch, before) = (Watch::on(&ben), agency.databases("Ben")[0]);
    let unique = "CREATE UNIQUE INDEX one_code ON trip (code)";
    let id = agency.ada.migrate(unique).unwrap();
    sync(&agency.ada);
    agency.assert_agrees(&ben);
    assert_eq!(agency.databases("Ben"), [before + 1]);
    let has_lost = |event: &Event| matches!(event, Event::Decided { id: it, verdicts, .. } if *it == id && verdicts[0].1 == Some("UniqueTaken"));
    assert_eq!(watch.count(has_lost), 1);
}

#[test]
fn a_migration_that_works_on_few_rows_needs_no_copy() {
    let (agency, ben) = agency_with_trips();
    let before = agency.databases("Ben");
    let ddl = "ALTER TABLE trip ADD COLUMN van TEXT; CREATE INDEX by_name ON patient (name, mrn)";
    agency.ada.migrate(ddl).unwrap();
    sync(&agency.ada);
    agency.assert_agrees(&ben);
    assert_eq!(agency.databases("Ben"), before);
}
