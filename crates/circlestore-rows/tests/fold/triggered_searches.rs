//! A search gives what its triggers give in SQLite for the present rows, or fails by name.

use fastrand::Rng;
use rusqlite::Connection;

use crate::device::Device;

const TABLES: &str =
    "CREATE TABLE page (id INTEGER PRIMARY KEY, parent INTEGER, body TEXT COLLATE NOCASE);
    CREATE TABLE memo (id INTEGER PRIMARY KEY, parent INTEGER, body TEXT);
    CREATE VIRTUAL TABLE found USING fts5(body);";
const ENTRIES: &str = "SELECT json_array(rowid, body) FROM found ORDER BY rowid";

/// What follows `AFTER INSERT ON page`, and whether some rows make it fail. `$` stands for the index and its columns.
const OF_PAGES: [(&str, bool); 14] = [
    (
        "BEGIN INSERT INTO $ VALUES (last_insert_rowid(), new.body)",
        false,
    ),
    (
        "BEGIN SELECT RAISE(IGNORE) WHERE new.parent = 1; INSERT INTO $ VALUES (new.id, new.body)",
        false,
    ),
    (
        "BEGIN SELECT CASE WHEN new.body = 'oat' THEN RAISE(IGNORE) END; INSERT INTO $ VALUES (new.id, new.body)",
        false,
    ),
    (
        "WHEN new.body = 'oat' BEGIN INSERT INTO $ VALUES (new.id, new.body)",
        false,
    ),
    (
        "WHEN new.parent = '1' OR new.id = '2' BEGIN INSERT INTO $ VALUES (new.id, new.body)",
        false,
    ),
    (
        "BEGIN INSERT INTO $ SELECT new.id, count(*) FROM memo WHERE new.body = body",
        false,
    ),
    (
        "BEGIN INSERT INTO $ SELECT new.id, count(*) FROM memo WHERE body = new.body",
        false,
    ),
    (
        "BEGIN INSERT INTO $ SELECT new.id, (SELECT body FROM page WHERE id = new.parent)",
        false,
    ),
    (
        "BEGIN INSERT INTO $ SELECT new.id, body FROM page WHERE id = new.parent",
        false,
    ),
    (
        "BEGIN INSERT INTO $ SELECT a.id, b.body FROM page a JOIN page b ON b.id = a.parent WHERE a.id = new.id",
        false,
    ),
    (
        "BEGIN INSERT OR REPLACE INTO $ VALUES (new.parent, new.body)",
        false,
    ),
    (
        "BEGIN DELETE FROM found WHERE rowid = new.parent; INSERT INTO $ VALUES (new.parent, new.body)",
        false,
    ),
    (
        "BEGIN INSERT INTO $ VALUES (new.parent, new.body || new.id)",
        true,
    ),
    (
        "BEGIN INSERT INTO $ VALUES (new.id, json_type(new.body))",
        true,
    ),
];
const OF_MEMOS: &str =
    "BEGIN DELETE FROM found WHERE rowid = -new.id; INSERT INTO $ VALUES (-new.id, new.body)";

/// `None` if a trigger fails.
fn in_sqlite(schema: &str, device: &Device) -> Option<Vec<String>> {
    let plain = Connection::open_in_memory().unwrap();
    plain.execute_batch(schema).unwrap();
    for table in ["memo", "page"] {
        for row in device.read(&format!(
            "SELECT concat_ws(',', id, parent, quote(body)) FROM {table} ORDER BY id"
        )) {
            plain
                .execute(&format!("INSERT INTO {table} VALUES ({row})"), [])
                .ok()?;
        }
    }
    let mut select = plain.prepare(ENTRIES).unwrap();
    Some(
        select
            .query_map([], |it| it.get(0))
            .unwrap()
            .flatten()
            .collect(),
    )
}

#[test]
fn an_index_has_the_entries_that_sqlites_triggers_make_of_the_present_rows() {
    for seed in 0..56 {
        let (mut rng, (trigger, may_fail)) = (
            Rng::with_seed(seed),
            OF_PAGES[seed as usize % OF_PAGES.len()],
        );
        let schema = format!(
            "{TABLES} CREATE TRIGGER a AFTER INSERT ON page {trigger}; END; CREATE TRIGGER b AFTER INSERT ON memo {OF_MEMOS}; END;"
        )
        .replace('$', "found (rowid, body)");
        let mut device = Device::new(&schema, &[]);
        for _ in 0..25 {
            let (table, id) = (["page", "page", "memo"][rng.usize(..3)], rng.u8(1..5));
            let (parent, body) = (rng.u8(1..=id), ["oat", "OAT", "1", "[]"][rng.usize(..4)]);
            device.write(&match rng.u8(..3) {
                0 => format!("DELETE FROM {table} WHERE id = {id}"),
                _ => format!("REPLACE INTO {table} VALUES ({id}, {parent}, '{body}')"),
            });
            device.commit();
            match in_sqlite(&schema, &device) {
                Some(expected) => {
                    assert_eq!(device.read(ENTRIES), expected, "seed {seed}: {trigger}")
                }
                None => {
                    assert!(may_fail, "{trigger}");
                    assert_eq!(
                        device.rows.query(ENTRIES, &[]).unwrap_err().name(),
                        "CheckFailed"
                    );
                }
            }
        }
    }
}

#[test]
fn a_row_has_one_entry_however_its_key_has_been_spelled() {
    for (first, second) in [("1", "1.0"), ("0.0", "-0.0")] {
        let mut device = Device::new("CREATE TABLE item (id PRIMARY KEY, about TEXT)", &[]);
        (device
            .rows
            .declare_local("CREATE VIRTUAL TABLE search__item USING fts5(about, content = item)"))
        .unwrap();
        for key in [first, second] {
            device.write("DELETE FROM item");
            device.write(&format!("INSERT INTO item VALUES ({key}, 'rice')"));
            device.commit();
        }
        assert_eq!(
            device.read("SELECT about FROM search__item('rice')"),
            ["rice"]
        );
    }
}

#[test]
fn an_index_that_only_an_update_trigger_feeds_is_searched_once_an_insert_trigger_does_too() {
    for condition in [
        "new.parent",
        "(new.parent AND NOT old.parent)",
        "new.body <> old.body",
        "old.parent = 0 AND new.parent BETWEEN 1 AND 2",
    ] {
        let schema = format!(
            "{TABLES} CREATE TRIGGER a AFTER UPDATE ON page WHEN {condition}
             BEGIN INSERT INTO found (rowid, body) VALUES (new.id, new.body); END"
        );
        let mut device = Device::new(&schema, &[]);
        device.write("INSERT INTO page VALUES (1, 0, 'oat'), (2, 0, 'oat'); UPDATE page SET parent = 1 WHERE id = 1");
        device.commit();
        let refusal = device.rows.query(ENTRIES, &[]).unwrap_err();
        assert_eq!(refusal.name(), "CheckFailed");
        assert!(
            refusal.to_string().contains("AFTER INSERT ON page"),
            "{refusal}"
        );
        device.migrate(
            "CREATE TRIGGER b AFTER INSERT ON page WHEN new.parent
             BEGIN INSERT INTO found (rowid, body) VALUES (new.id, new.body); END",
        );
        device.commit();
        assert_eq!(device.read("SELECT rowid FROM found('oat')"), ["1"]);
    }
}

#[test]
fn a_search_fails_by_name_if_its_triggers_do_what_a_device_cannot_repeat() {
    for body in [
        "INSERT INTO $ SELECT new.id, content FROM circlestore_conflicts",
        "INSERT INTO memo (body) VALUES (new.body); INSERT INTO $ VALUES (last_insert_rowid(), new.body)",
        "INSERT INTO $ VALUES (new.id, new.body); END;
         CREATE TRIGGER b AFTER INSERT ON memo BEGIN UPDATE found SET body = new.body WHERE rowid = new.parent",
    ] {
        let schema = format!("{TABLES} CREATE TRIGGER a AFTER INSERT ON page BEGIN {body}; END");
        let mut device = Device::new(&schema.replace('$', "found (rowid, body)"), &[]);
        device.write("INSERT INTO page VALUES (1, 0, 'oat')");
        device.commit();
        let found = device.rows.query(ENTRIES, &[]);
        assert_eq!(found.unwrap_err().name(), "CheckFailed", "{body}");
    }
}
