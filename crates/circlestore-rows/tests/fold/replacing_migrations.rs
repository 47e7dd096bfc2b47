//! A migration gives no row's children to another row that it puts under the same key.

use crate::device::{A, Device};

const WARD: &str = "(id INTEGER PRIMARY KEY, code TEXT UNIQUE, name TEXT)";

/// Ward 1 has a child, in a circle or in the store, by its primary key or by its code.
fn with_a_child(is_in_a_circle: bool, reference: &str) -> Device {
    let (circle, value) = match is_in_a_circle {
        true => (
            "circle TEXT NOT NULL REFERENCES circlestore_circles,",
            "$A,",
        ),
        false => ("", ""),
    };
    let key = if is_in_a_circle { "circle, id" } else { "id" };
    let schema = format!(
        "CREATE TABLE ward {WARD}; CREATE TABLE chart ({circle} id TEXT, ward {reference}, PRIMARY KEY ({key}))"
    );
    let mut device = Device::new(&schema, &[A]);
    device.write(&format!(
        "INSERT INTO ward VALUES (1, '1', 'East'), (0, '0', 'North'); INSERT INTO chart VALUES ({value} 'c', 1)"
    ));
    device
}

/// A rebuild of `ward` that inserts what follows into the copy.
fn rebuild(rows: &str) -> String {
    format!(
        "CREATE TABLE copy {WARD}; INSERT INTO copy {rows}; DROP TABLE ward; ALTER TABLE copy RENAME TO ward"
    )
}

const BY_KEY: &str = "INTEGER REFERENCES ward ON DELETE CASCADE";
const BY_CODE: &str = "TEXT REFERENCES ward (code) ON DELETE SET NULL";
const PARENT: &str = "SELECT name FROM chart JOIN ward ON ward.code = chart.ward";

#[test]
fn a_migration_that_replaces_a_parent_loses_however_it_is_spelt() {
    let again = format!(
        "DROP TABLE ward; CREATE TABLE ward {WARD}; INSERT INTO ward VALUES (1, '1', 'West')"
    );
    for (reference, sql) in [
        (BY_KEY, "REPLACE INTO ward VALUES (1, '1', 'West')"),
        (
            BY_KEY,
            "DELETE FROM ward; INSERT INTO ward VALUES (1, '1', 'West')",
        ),
        (
            BY_KEY,
            "DELETE FROM ward; INSERT INTO ward SELECT 1, '1', 'West'",
        ),
        (BY_KEY, &again),
        (BY_CODE, &again),
        (BY_KEY, &rebuild("SELECT id + 1, code, name FROM ward")),
        (
            BY_KEY,
            &rebuild("SELECT row_number() OVER (ORDER BY id), code, name FROM ward"),
        ),
        (BY_CODE, &rebuild("VALUES (7, '1', 'West')")),
        (
            BY_KEY,
            &rebuild("SELECT * FROM ward WHERE id <> 1; INSERT INTO copy VALUES (1, '1', 'West')"),
        ),
        (
            BY_KEY,
            &rebuild(
                "SELECT * FROM ward WHERE id <> 1; INSERT INTO copy SELECT max(id) + 1, '1', 'West' FROM copy",
            ),
        ),
        (
            BY_KEY,
            &rebuild(
                "SELECT * FROM ward WHERE id = (SELECT min(id) FROM ward); INSERT INTO copy VALUES (1, '1', 'West')",
            ),
        ),
        (BY_CODE, "REPLACE INTO ward VALUES (1, '1', 'West')"),
        (BY_CODE, "REPLACE INTO ward VALUES (2, '1', 'West')"),
        (
            BY_CODE,
            "DELETE FROM ward; INSERT INTO ward VALUES (2, '1', 'West')",
        ),
    ] {
        for is_in_a_circle in [true, false] {
            let mut device = with_a_child(is_in_a_circle, reference);
            let refusal = device.try_migrate(sql).expect_err(sql);
            assert_eq!(refusal.name(), "CannotReplace", "{sql}: {refusal}");
            assert_eq!(device.read(PARENT), ["East"]);
        }
    }
}

#[test]
fn a_migration_may_still_edit_a_parent_or_seed_it_again_as_it_was() {
    let again = format!(
        "DROP TABLE ward; CREATE TABLE ward {WARD}; INSERT INTO ward VALUES (1, '1', 'East')"
    );
    let merging = format!(
        "CREATE TABLE copy /* merge: upsert */ {WARD}; INSERT INTO copy SELECT * FROM ward; DROP TABLE ward;
         ALTER TABLE copy RENAME TO ward; REPLACE INTO ward VALUES (1, '1', 'West')"
    );
    for (sql, name) in [
        (
            "INSERT INTO ward VALUES (1, '1', 'West') ON CONFLICT DO UPDATE SET name = 'West'",
            "West",
        ),
        (&merging, "West"),
        (
            "DELETE FROM ward; INSERT INTO ward VALUES (1, '1', 'East'), (2, '2', 'West')",
            "East",
        ),
        (
            "UPDATE ward SET name = 'West'; DELETE FROM ward WHERE id = 3; INSERT INTO ward VALUES (3, '3', '')",
            "West",
        ),
        (&again, "East"),
        (
            &rebuild(
                "SELECT id, code, upper(name) FROM ward; INSERT INTO copy VALUES (2, '2', '')",
            ),
            "EAST",
        ),
        (
            &rebuild(
                "SELECT ward.id, ward.code, ward.name FROM ward JOIN ward AS other ON other.id = 0",
            ),
            "East",
        ),
        (
            &rebuild("SELECT id + 0, code, upper(name) FROM ward"),
            "EAST",
        ),
        (
            &(rebuild("SELECT id + 1, id + 1, name FROM ward")
                + "; UPDATE chart SET ward = ward + 1"),
            "East",
        ),
    ] {
        let mut device = with_a_child(true, BY_KEY);
        device.migrate(sql);
        assert_eq!(device.read(PARENT), [name], "{sql}");
    }
}
