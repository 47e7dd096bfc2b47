//! `last_insert_rowid()`, `changes()` and `total_changes()` against plain SQLite.

use circlestore_rows::{ResultSet, Value};
use rusqlite::Connection;

use crate::device::{Device, Entry};

const TABLES: &str = "
    CREATE TABLE patient (id INTEGER PRIMARY KEY, n INTEGER CHECK (n < 90));
    CREATE TABLE dose (n INTEGER, twice AS (n * 2), id INTEGER PRIMARY KEY);
    CREATE TABLE bare (id INTEGER PRIMARY KEY, n INTEGER) WITHOUT ROWID;
    CREATE TABLE other (id INTEGER PRIMARY KEY);
    CREATE TABLE seen (at INTEGER PRIMARY KEY, what TEXT) WITHOUT ROWID;
    CREATE VIEW form AS SELECT id, n FROM patient;
    CREATE TRIGGER fill INSTEAD OF INSERT ON form BEGIN REPLACE INTO patient VALUES (new.id, new.n); END;";

/// Each `SEE` records the three values as a trigger has them at that point.
const TRIGGERS: &str = "
    CREATE TRIGGER admit AFTER INSERT ON patient WHEN new.n % 2 BEGIN
      SEE; DELETE FROM dose WHERE id = new.id + 100; SEE; INSERT INTO dose (id, n) VALUES (new.id + 100, new.n); SEE;
    END;
    CREATE TRIGGER give BEFORE INSERT ON dose WHEN new.n % 3 = 0 BEGIN
      SEE; UPDATE bare SET n = n + 1 WHERE id < new.n; SEE; SELECT RAISE(IGNORE) WHERE new.n % 9 = 0;
    END;
    CREATE TRIGGER discharge AFTER DELETE ON patient BEGIN SEE; END;";

const LOCAL: &str = "CREATE TABLE local__draft (id INTEGER PRIMARY KEY, n);
                     CREATE TABLE local__named (id TEXT PRIMARY KEY, n);
                     CREATE TABLE local__bare (id INTEGER PRIMARY KEY, n) WITHOUT ROWID";

const THREE: &str = "last_insert_rowid() || ' ' || changes() || ' ' || total_changes()";

/// Each `#` becomes a small number and each `@` a larger one, which sometimes breaks the CHECK.
const STATEMENTS: &[&str] = &[
    "INSERT INTO patient VALUES (#, @)",
    "INSERT INTO patient VALUES ('#', @), (#, @), (#, @)",
    "INSERT OR IGNORE INTO patient VALUES (#, @), (#, @)",
    "INSERT OR FAIL INTO patient VALUES (#, @), (#, @), (#, @)",
    "INSERT OR ROLLBACK INTO bare VALUES (@, 0), (@, 0)",
    "REPLACE INTO patient VALUES (#, @)",
    "INSERT INTO patient VALUES (#, @) ON CONFLICT DO UPDATE SET n = changes() % 90",
    "INSERT INTO form VALUES (#, @)",
    "REPLACE INTO dose (id, n) VALUES (#, last_insert_rowid()), (#, last_insert_rowid()) RETURNING n, THREE",
    "INSERT OR IGNORE INTO dose (id, n) SELECT id, changes() FROM patient WHERE id < #",
    "REPLACE INTO bare VALUES (#, total_changes())",
    "UPDATE patient SET n = @ WHERE id < #",
    "UPDATE patient SET n = n WHERE 0",
    "DELETE FROM patient WHERE id > # + #",
    "DELETE FROM dose WHERE id = #",
    "DELETE FROM bare",
    "INSERT INTO local__draft (n) VALUES (THREE), (THREE) RETURNING *",
    "REPLACE INTO local__named VALUES ('#', 0)",
    "REPLACE INTO local__bare VALUES (#, 0)",
    "DELETE FROM local__draft WHERE id % 3 = # % 3",
    "SAVEPOINT a",
    "ROLLBACK TO a",
    "RELEASE a",
    "SELECT count(*) FROM patient",
    "INSERT INTO nowhere VALUES (1)",
];

fn statement(rng: &mut fastrand::Rng) -> String {
    let template = rng.choice(STATEMENTS).unwrap().replace("THREE", THREE);
    let fill = |letter| match letter {
        '#' => rng.u8(1..20).to_string(),
        '@' => rng.u8(..100).to_string(),
        _ => String::from(letter),
    };
    template.chars().map(fill).collect()
}

fn plain_rows(plain: &Connection, sql: &str) -> Option<Vec<Vec<Value>>> {
    let mut statement = plain.prepare(sql).ok()?;
    let width = statement.column_count();
    let value = |row: &rusqlite::Row<'_>, at| match row.get_unwrap(at) {
        rusqlite::types::Value::Integer(integer) => Value::Integer(integer),
        rusqlite::types::Value::Text(text) => Value::Text(text),
        _ => Value::Null,
    };
    let rows = statement
        .query_map([], |row| Ok((0..width).map(|at| value(row, at)).collect()))
        .unwrap();
    rows.collect::<Result<_, _>>().ok()
}

fn compare_with_plain_sqlite(schema: &str, seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (mut device, mut colleague) = (Device::new(schema, &[]), Device::new(schema, &[]));
    device.rows.declare_local(LOCAL).unwrap();
    device.commit();
    let plain = Connection::open_in_memory().unwrap();
    plain.execute_batch(&format!("{schema}; {LOCAL}")).unwrap();
    let assert_same = |device: &Device, after: &str| {
        for sql in [
            &format!("SELECT {THREE}"),
            "SELECT * FROM seen",
            "SELECT * FROM dose",
        ] {
            let ours = device.rows.query(sql, &[]).unwrap().rows;
            assert_eq!(
                Some(ours),
                plain_rows(&plain, sql),
                "seed {seed}: {sql} after {after}"
            );
        }
    };
    for round in 0..20 {
        device.rows.start_capture().unwrap();
        plain.execute_batch("BEGIN").unwrap();
        for _ in 0..rng.u8(1..8) {
            let sql = statement(&mut rng);
            let ours = device.rows.execute(&sql, &[]).ok();
            assert_eq!(
                ours.as_ref().map(|it| &it.rows),
                plain_rows(&plain, &sql).as_ref(),
                "seed {seed}: {sql}"
            );
            if let Some(rowid) = ours.and_then(|it| it.last_insert_rowid) {
                assert_eq!(rowid, plain.last_insert_rowid(), "seed {seed}: {sql}");
            }
            assert_same(&device, &sql);
            if plain.is_autocommit() {
                break;
            }
        }
        if plain.is_autocommit() || rng.u8(..4) == 0 {
            plain
                .execute_batch(if plain.is_autocommit() {
                    ""
                } else {
                    "ROLLBACK"
                })
                .unwrap();
            device.rows.rollback().unwrap();
            device.rows.begin().unwrap();
        } else {
            plain.execute_batch("COMMIT").unwrap();
            let entry = Entry::new(device.rows.finish_capture().unwrap().parts);
            assert!(entry.parts.is_empty() || device.loss(&entry).is_none());
        }
        // Somebody else's write, which plain SQLite never hears of.
        let theirs = colleague.write(&format!(
            "INSERT INTO other VALUES ({round}), ({round} + 1000)"
        ));
        assert_eq!(device.loss(&theirs), None);
        device.commit();
        assert_same(&device, "a colleague's write");
    }
}

#[test]
fn the_counters_are_those_of_plain_sqlite_across_failures_rollbacks_and_other_devices_writes() {
    (0..40).for_each(|seed| compare_with_plain_sqlite(TABLES, seed));
}

#[test]
fn the_counters_are_those_of_plain_sqlite_inside_triggers() {
    let see = format!("INSERT INTO seen SELECT coalesce(max(at), 0) + 1, {THREE} FROM seen");
    let schema = format!("{TABLES} {}", TRIGGERS.replace("SEE", &see));
    (0..40).for_each(|seed| compare_with_plain_sqlite(&schema, seed));
}

fn execute(device: &mut Device, sql: &str) -> ResultSet {
    device.rows.start_capture().unwrap();
    device.rows.execute(sql, &[]).unwrap()
}

#[test]
fn a_drug_is_filed_under_the_patient_who_was_given_a_new_key() {
    let mut device = Device::new(
        "CREATE TABLE patient (id INTEGER PRIMARY KEY, name TEXT);
         CREATE TABLE drug (id INTEGER PRIMARY KEY, patient INTEGER REFERENCES patient, name TEXT)",
        &[],
    );
    device.write(
        "INSERT INTO patient VALUES (1, 'Walter');
         INSERT INTO patient (name) VALUES ('Rosa');
         INSERT INTO drug (patient, name) VALUES (last_insert_rowid(), 'Warfarin');
         INSERT INTO patient VALUES (NULL, 'June')",
    );
    device.write("INSERT INTO drug (patient, name) VALUES (last_insert_rowid(), 'Metformin')");
    let filed =
        "SELECT patient.name, drug.name FROM drug JOIN patient ON patient.id = patient ORDER BY 1";
    assert_eq!(device.read(filed), ["June|Metformin", "Rosa|Warfarin"]);

    let inserted = execute(
        &mut device,
        "INSERT INTO patient (name) VALUES ('Omar') RETURNING id",
    );
    assert_eq!(
        inserted.rows,
        [[Value::Integer(inserted.last_insert_rowid.unwrap())]]
    );
    assert_eq!(
        execute(&mut device, "INSERT OR IGNORE INTO patient VALUES (1, '')").last_insert_rowid,
        None
    );
}

#[test]
fn an_insert_into_a_table_without_rowid_leaves_the_last_rowid_as_plain_sqlite_does() {
    let schema = "CREATE TABLE a (id INTEGER PRIMARY KEY);
                  CREATE TABLE b (id TEXT PRIMARY KEY) WITHOUT ROWID";
    let sql = "INSERT INTO a VALUES (7); INSERT INTO b VALUES ('x'); SELECT last_insert_rowid()";
    let result = execute(&mut Device::new(schema, &[]), sql);
    assert_eq!(
        (result.rows, result.last_insert_rowid),
        (vec![vec![Value::Integer(7)]], Some(7))
    );
}

#[test]
fn a_row_with_a_uuid_key_has_a_rowid_of_its_own() {
    let schema = "CREATE TABLE a (id INTEGER PRIMARY KEY);
                  CREATE TABLE b (id TEXT PRIMARY KEY DEFAULT (uuid7()))";
    let sql = "INSERT INTO a VALUES (7); INSERT INTO b VALUES ('x');
               SELECT id FROM b WHERE rowid = last_insert_rowid()";
    let result = execute(&mut Device::new(schema, &[]), sql);
    assert_eq!(
        (result.rows, result.last_insert_rowid),
        (vec![vec!["x".into()]], None)
    );
}
