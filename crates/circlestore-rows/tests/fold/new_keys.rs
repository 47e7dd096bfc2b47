//! The keys that the library makes, hidden keys, and `rowid`.

use std::{collections::BTreeSet, sync::Arc};

use circlestore_protocol::{Audience, Position, StoreFormat};
use circlestore_rows::{
    Entropy, Loss, OpenedPart, RowChange, Rows, Value,
    schema::{Schema, TableId},
};
use rusqlite::Connection;

use crate::device::{A, B, Device, Entry};

const NOTE: &str = "CREATE TABLE note (id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT UNIQUE)";
const NOW: u64 = 1_800_000_000_000;

struct StoppedClock(u64);

impl Entropy for StoppedClock {
    fn fill(&self, bytes: &mut [u8]) {
        bytes.fill(0);
    }

    fn unix_ms(&self) -> u64 {
        self.0
    }
}

fn reopened(device: &mut Device, connection: Connection, number: u16, unix_ms: u64) {
    device.rows.commit().unwrap();
    device.rows = Rows::open(connection, Arc::new(StoppedClock(unix_ms))).unwrap();
    device.rows.set_device_number(number);
    device.rows.begin().unwrap();
}

fn device_at(number: u16, unix_ms: u64) -> Device {
    let mut device = Device::new("", &[]);
    let connection = Connection::open_in_memory().unwrap();
    reopened(&mut device, connection, number, unix_ms);
    device.rows.install(NOTE).unwrap();
    device
}

fn ids(device: &Device) -> Vec<i64> {
    let ids = device.read("SELECT id FROM note");
    ids.iter().map(|id| id.parse().unwrap()).collect()
}

#[test]
fn offline_devices_make_different_keys_whatever_their_clocks_say() {
    let bulk = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 2000)
                INSERT INTO note (body) SELECT NULL FROM n";
    let mut all = BTreeSet::new();
    for (number, unix_ms) in (0..).zip([NOW, NOW, NOW + 1000, 0, 0, u64::MAX, u64::MAX]) {
        let mut device = device_at(number, unix_ms);
        device.write(bulk);
        all.extend(ids(&device));
    }
    assert_eq!(all.len(), 7 * 2000);
    assert!(all.iter().all(|id| (1..1 << 53).contains(id)));
}

#[test]
fn keys_rise_with_time_and_above_every_key_that_the_device_has_seen() {
    let (mut early, mut late) = (device_at(9, NOW), device_at(1, NOW + 100));
    let second = late.write("INSERT INTO note (body) VALUES ('b')");
    early.write("INSERT INTO note (body) VALUES ('a')");
    early.fold(&second);
    early.write("INSERT INTO note (body) VALUES ('c'), ('d')");
    early.write("INSERT INTO note VALUES (9007199254740991, 'chosen'), (NULL, 'e')");
    assert_eq!(
        early.read("SELECT body FROM note ORDER BY id"),
        ["a", "b", "c", "d", "e", "chosen"]
    );
}

#[test]
fn a_deleted_rows_key_is_not_used_again_after_a_restart_with_an_earlier_clock() {
    let open = || Connection::open("file:new_keys?mode=memory&cache=shared").unwrap();
    let mut device = Device::on(open(), NOTE, &[]);
    device.write("INSERT INTO note DEFAULT VALUES");
    let first = ids(&device)[0];
    device.write("DELETE FROM note");
    reopened(&mut device, open(), 0, 0);
    device.write("INSERT INTO note DEFAULT VALUES");
    assert!(ids(&device)[0] > first);
}

#[test]
fn a_null_key_gets_a_new_one_under_every_conflict_clause_and_in_every_form() {
    let mut device = device_at(5, NOW);
    let verbs = [
        "",
        "OR IGNORE",
        "OR ABORT",
        "OR FAIL",
        "OR ROLLBACK",
        "OR REPLACE",
    ];
    let forms = [
        "note VALUES (NULL, NULL)",
        "main.\"NOTE\" AS n (body, [id]) VALUES (NULL, nullif(1, 1)) RETURNING id",
        "note (rowid) VALUES (NULL) ON CONFLICT DO NOTHING",
        "note(body)VALUES(NULL)",
        "note SELECT NULL, NULL WHERE true ON CONFLICT (body) DO UPDATE SET body = 1",
        "note (id) WITH x AS (SELECT NULL) SELECT x.* FROM x JOIN x AS y ON 1",
        "note DEFAULT VALUES -- a comment",
    ];
    for verb in verbs {
        for form in forms {
            device.write(&format!("INSERT {verb} INTO {form}"));
        }
    }
    let ids = ids(&device);
    assert_eq!(ids.len(), verbs.len() * forms.len());
    assert!(ids.iter().all(|id| id % 65_536 == 5), "{ids:?}");
}

#[test]
fn the_only_row_of_a_table_whose_check_fixes_its_key_is_number_one() {
    let schema = "CREATE TABLE settings (id INTEGER PRIMARY KEY CHECK (id = 1), theme TEXT)";
    let mut device = Device::new(schema, &[]);
    device.write("INSERT INTO settings (theme) VALUES ('dark')");
    assert_eq!(device.read("SELECT * FROM settings"), ["1|dark"]);
}

#[test]
fn a_key_that_is_no_integer_loses_on_every_reader() {
    let changes = vec![RowChange::Insert {
        table: TableId(0),
        values: vec!["one".into(), Value::Null],
    }];
    let part = OpenedPart {
        changes,
        ..OpenedPart::default()
    };
    let entry = Entry::new([(Audience::Store, part)]);
    assert_eq!(Device::new(NOTE, &[]).loss(&entry), Some(Loss::Malformed));
}

#[test]
fn a_table_with_no_key_keeps_equal_rows_apart_by_a_rowid_that_every_device_shares() {
    let schema = "CREATE TABLE log (what TEXT, seen INTEGER DEFAULT 0);
                  CREATE TABLE audit (entry INTEGER);
                  CREATE TRIGGER noted AFTER INSERT ON log BEGIN
                    UPDATE log SET seen = 1 WHERE rowid = new.rowid;
                    INSERT INTO audit VALUES (new.rowid);
                  END";
    let (mut ada, mut ben) = (Device::new(schema, &[]), Device::new(schema, &[]));
    ada.rows.set_device_number(1);
    ben.rows.set_device_number(2);
    let hers = ada.make("INSERT INTO log VALUES ('a', 0), ('a', 0)");
    let his = ben.make("INSERT INTO log (what) VALUES ('a')");
    for device in [&mut ada, &mut ben] {
        assert_eq!([device.loss(&hers), device.loss(&his)], [None, None]);
        device.migrate("ALTER TABLE log ADD COLUMN later INTEGER");
    }
    ben.fold(&ada.write(
        "DELETE FROM log WHERE rowid = (SELECT min(rowid) FROM log);
         UPDATE log SET later = 7 WHERE oid = (SELECT max(_rowid_) FROM log)",
    ));
    assert_eq!(ben.read("SELECT * FROM log"), ["a|1|null", "a|1|7"]);
    let audited = "SELECT count(*) FROM audit JOIN log ON log.rowid = entry";
    assert_eq!(ben.read(audited), ["2"]);
    ada.assert_agrees(&ben, Audience::Store);
    assert_eq!(
        ada.refusal("UPDATE log SET rowid = rowid + 1"),
        "KeyIsImmutable"
    );
}

#[test]
fn two_circles_may_hold_the_same_hidden_key() {
    let schema = "CREATE TABLE log (circle TEXT NOT NULL REFERENCES circlestore_circles, what)";
    let mut both = Device::new(schema, &[A, B]);
    for (circle, name) in [(A, "$A"), (B, "$B")] {
        let mut member = Device::new(schema, &[circle]);
        member.rows.set_device_number(1);
        let entry = member.write(&format!("INSERT INTO log VALUES ({name}, 1), ({name}, 1)"));
        assert_eq!(both.loss(&entry), None);
    }
    assert_eq!(
        both.read("SELECT DISTINCT circlestore__key, 1 FROM log")
            .len(),
        2
    );
    assert_eq!(both.read("SELECT * FROM log LIMIT 1"), [format!("{A}|1")]);
    assert_eq!(both.read("SELECT count(DISTINCT rowid) FROM log"), ["4"]);
}

#[test]
fn an_insert_gets_no_list_of_columns_that_a_migration_has_rearranged_in_circles() {
    let circle = "circle TEXT NOT NULL REFERENCES circlestore_circles";
    let mut device = Device::new(&format!("CREATE TABLE log ({circle}, a, b)"), &[A]);
    device.migrate_in_format_6(&format!(
        "CREATE TABLE new_log ({circle}, b, a); INSERT INTO new_log SELECT circle, b, a FROM log;
         DROP TABLE log; ALTER TABLE new_log RENAME TO log"
    ));
    assert_eq!(
        device.refusal("INSERT INTO log VALUES ($A, 1, 2)"),
        "SqlNotAllowed"
    );
    device.write("INSERT INTO log (circle, a) VALUES ($A, 1)");
}

#[test]
fn a_row_with_a_key_of_its_own_keeps_the_rowid_that_the_app_saw() {
    let schema = "CREATE TABLE tag (name TEXT PRIMARY KEY, n)";
    let (mut ada, mut ben) = (Device::new(schema, &[]), Device::new(schema, &[]));
    let all = "SELECT rowid - (1 << 46), name FROM tag ORDER BY rowid";
    let hers = Entry::new(
        ada.draft("INSERT INTO tag (name) VALUES ('z'), ('m')")
            .unwrap()
            .parts,
    );
    let (_, undo) = ada.show(&hers);
    ada.commit();
    assert_eq!(ada.read(all), ["1|z", "2|m"]);

    ada.rows.shown().undo(&undo).unwrap();
    ada.fold(&ben.write("INSERT INTO tag (name) VALUES ('a')"));
    ada.fold(&hers);
    ada.commit();
    assert_eq!(ada.read(all)[..2], ["1|z", "2|m"]);

    ada.write("REPLACE INTO tag VALUES ('z', 1)");
    ada.commit();
    let last = "SELECT name FROM tag WHERE rowid = last_insert_rowid()";
    assert_eq!(ada.read(last), ["z"]);
}

#[test]
fn a_file_of_migrations_makes_the_store_that_they_leave() {
    let file = Schema::flatten(
        "CREATE TABLE user (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);
         CREATE TABLE post (author INTEGER REFERENCES user ON DELETE CASCADE);
         INSERT INTO user (name) VALUES ('it''s'); INSERT INTO post VALUES (1);
         CREATE VIRTUAL TABLE tip USING fts5(body); INSERT INTO tip VALUES ('rest');
         PRAGMA foreign_keys=OFF;
         CREATE TABLE new_user (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT NOT NULL);
         INSERT INTO new_user SELECT * FROM user; DROP TABLE user; ALTER TABLE new_user RENAME TO user;
         ALTER TABLE user ADD COLUMN loud AS (upper(name));",
    );
    let mut device = Device::new(&Schema::split(&file).0, &[]);
    device.rows.start_capture().unwrap();
    device.rows.execute_seeds(&file).unwrap();
    let entry = Entry::new(device.rows.finish_capture().unwrap().parts);
    assert_eq!(device.loss(&entry), None);
    device.commit();
    let all = "SELECT loud, body FROM post JOIN user ON id = author, tip('rest')";
    assert_eq!(device.read(all), ["IT'S|rest"]);
}

#[test]
fn seed_rows_are_numbered_from_one_and_fire_only_the_triggers_above_them() {
    let file = "PRAGMA foreign_keys=OFF; PRAGMA user_version = 3; BEGIN TRANSACTION;
                CREATE TABLE role (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);
                INSERT INTO role (name) VALUES ('admin');
                CREATE TABLE log (what);
                CREATE TABLE sqlite_sequence(name,seq);
                DELETE FROM sqlite_sequence; INSERT INTO sqlite_sequence VALUES('role',1);
                ANALYZE sqlite_schema; INSERT INTO sqlite_stat1 VALUES('role',NULL,'1');
                CREATE TRIGGER t AFTER INSERT ON role BEGIN INSERT INTO log VALUES (new.id); END;
                INSERT INTO role (name) VALUES ('guest');
                COMMIT;";
    let mut device = Device::new(file, &[]);
    device.rows.start_capture().unwrap();
    device.rows.execute_seeds(file).unwrap();
    assert_eq!(device.read("SELECT * FROM role"), ["1|admin", "2|guest"]);
    assert_eq!(device.read("SELECT * FROM log"), ["2"]);
}

#[test]
fn an_insert_can_select_all_columns_of_a_circle_table_that_has_no_key() {
    let mut device = Device::new(
        "CREATE TABLE log (circle TEXT REFERENCES circlestore_circles, line TEXT);
         CREATE TABLE archive (circle TEXT REFERENCES circlestore_circles, line TEXT);
         CREATE TABLE numbered (id INTEGER PRIMARY KEY, circle TEXT, line TEXT)",
        &[crate::device::A],
    );
    device.write("INSERT INTO log VALUES ($A, 'one')");
    device.write(
        "INSERT INTO archive SELECT * FROM log;
         INSERT INTO archive (circle, line) SELECT l.* FROM (SELECT 1), main.log AS l WHERE l.line = 'one';
         INSERT INTO archive SELECT * FROM (SELECT * FROM log) UNION ALL SELECT * FROM log JOIN log b USING (circle, line);
         INSERT INTO numbered (circle, line) SELECT * FROM log;
         WITH log AS (SELECT $A, 'one') INSERT INTO archive SELECT * FROM log;
         INSERT INTO log SELECT * FROM log",
    );
    assert_eq!(
        device.read("SELECT line, count(*) FROM archive GROUP BY line"),
        ["one|5"]
    );
    assert_eq!(device.read("SELECT count(*) FROM log, numbered"), ["2"]);
}

/// Two copies of one device, whose clocks agree.
fn two_copies(format: StoreFormat, schema: &str) -> [Device; 2] {
    [(); 2].map(|()| {
        let mut device = Device::new("", &[]);
        reopened(&mut device, Connection::open_in_memory().unwrap(), 7, NOW);
        device.rows.install(schema).unwrap();
        let formats = [(Position::START, format)];
        device.rows.set_formats(&formats).unwrap();
        device
    })
}

/// Two copies of one device insert into a table that merges inserts. Returns the second's loss, and the
/// rows.
fn insert_on_two_copies(format: StoreFormat, key: &str) -> (Option<Loss>, Vec<String>) {
    let schema = "CREATE TABLE note ( /* merge: upsert */ id INTEGER PRIMARY KEY, body TEXT)";
    let [mut original, mut copy] = two_copies(format, schema);
    // A chosen key comes first, so that the mark must be on the right change.
    let insert = |body| format!("INSERT INTO note VALUES (1, NULL), ({key}, '{body}')");
    original.write(&insert("first"));
    let loss = original.loss(&copy.make(&insert("second")));
    (loss, original.read("SELECT body FROM note WHERE id > 1"))
}

#[test]
fn an_insert_whose_key_the_library_made_is_not_merged_into_a_copys_row() {
    let kept = (Some(Loss::DuplicateKey), vec!["first".into()]);
    let merged = (None, vec!["second".into()]);
    assert_eq!(insert_on_two_copies(StoreFormat::SIX, "NULL"), kept);
    assert_eq!(insert_on_two_copies(StoreFormat::SIX, "2"), merged);
    // A log of format 5 replays to the rows that it has always had.
    assert_eq!(insert_on_two_copies(StoreFormat::FIRST, "NULL"), merged);
}

#[test]
fn nor_is_it_if_the_table_has_come_to_merge_inserts_since() {
    let schema = "CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT)";
    let [mut original, mut copy] = two_copies(StoreFormat::SIX, schema);
    original.write("INSERT INTO note (body) VALUES ('first')");
    let late = copy.make("INSERT INTO note (body) VALUES ('second')");
    original.migrate(
        "CREATE TABLE new ( /* merge: upsert */ id INTEGER PRIMARY KEY, body TEXT);
         INSERT INTO new SELECT * FROM note; DROP TABLE note; ALTER TABLE new RENAME TO note",
    );
    assert_eq!(original.loss(&late), Some(Loss::DuplicateKey));
    assert_eq!(original.read("SELECT body FROM note"), ["first"]);
}
