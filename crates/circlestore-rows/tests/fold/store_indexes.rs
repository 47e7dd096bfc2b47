//! A large import edits indexes after its rows. They hold what SQLite would have put there, and have
//! room for more.

use circlestore_protocol::Audience;
use circlestore_rows::{ImportMode, ImportStep, Loss};

use crate::{checkpoints::series, device::Device};

/// Each of its indexes is on stored columns.
const PLAIN: &str = "
    CREATE TABLE item (
        id TEXT COLLATE NOCASE, part INTEGER, name TEXT, weight REAL NOT NULL, anything, code TEXT,
        twice AS (weight * 2), PRIMARY KEY (id DESC, part), UNIQUE (name, code)
    ) WITHOUT ROWID;
    CREATE INDEX by_name ON item (name COLLATE NOCASE DESC, weight);
    CREATE INDEX by_anything ON item (anything, id COLLATE BINARY);
    CREATE UNIQUE INDEX by_part ON item (code COLLATE NOCASE DESC, part);";
const OTHER_KINDS: &str = "
    CREATE INDEX by_twice ON item (twice, part, twice);
    CREATE INDEX by_length ON item (length(name));
    CREATE UNIQUE INDEX by_code ON item (code DESC) WHERE weight > 1;";

fn schemas() -> [String; 4] {
    let with_a_rowid = PLAIN.replace(" WITHOUT ROWID", "");
    let of_every_kind = [PLAIN, &with_a_rowid].map(|it| format!("{it}{OTHER_KINDS}"));
    let [without_rowid, with_both] = of_every_kind;
    [PLAIN.into(), without_rowid, with_a_rowid, with_both]
}

fn keeper(schema: &str) -> Device {
    let mut keeper = Device::new(schema, &[]);
    keeper.write(&format!(
        "{} INSERT INTO item SELECT char(65 + i % 2 * 32) || i, i % 3, iif(i % 50, char(65 + i * 7 % 58), NULL),
           i % 9 / 2.0, iif(i % 3, i * 31 % 1000, iif(i % 2, x'00ff', NULL)), iif(i % 70, 'code ' || i, NULL) FROM series",
        series(10_000)
    ));
    keeper
}

fn read<T: rusqlite::types::FromSql>(device: &Device, sql: &str) -> Vec<T> {
    let mut select = device.rows.connection().prepare(sql).unwrap();
    select
        .query_map([], |row| row.get(0))
        .unwrap()
        .map(Result::unwrap)
        .collect()
}

#[test]
fn every_kind_comes_back_whole_and_in_its_order_by_an_install_or_a_later_load() {
    schemas().iter().for_each(|it| comes_back_whole(it));
}

fn comes_back_whole(schema: &str) {
    let mut keeper = keeper(schema);
    let load_plan = keeper.publish(Audience::Store, None);
    let layout =
        "SELECT type || name || sql FROM sqlite_schema WHERE tbl_name = 'item' AND sql NOT NULL";
    let away = Device::new(schema, &[]);
    for (mode, mut device) in [
        (ImportMode::Advance(away.position), away),
        (ImportMode::Install, Device::blank(&[])),
    ] {
        device.load(&load_plan, mode).unwrap();
        assert_eq!(
            read::<String>(&device, layout),
            read::<String>(&keeper, layout)
        );
        assert_eq!(device.integrity(), "ok");
        device.assert_agrees(&keeper, Audience::Store);
        let duplicate = "INSERT INTO item SELECT 'duplicate', 0, name, 0, 0, code FROM item WHERE code = 'code 1'";
        assert_eq!(device.refusal(duplicate), Loss::UniqueTaken.name());
    }
}

#[test]
fn a_few_inserts_all_over_an_index_split_no_page() {
    schemas().iter().for_each(|it| splits_no_page(it));
}

fn splits_no_page(schema: &str) {
    let mut device = Device::blank(&[]);
    device
        .load(
            &keeper(schema).publish(Audience::Store, None),
            ImportMode::Install,
        )
        .unwrap();
    let pages = "SELECT count(*) FROM dbstat WHERE name = 'by_name'";
    let before = read::<i64>(&device, pages);
    device.write(&format!(
        "{} INSERT INTO item SELECT 'new' || i, 0, char(65 + i % 26), i % 9 / 2.0, 0, NULL FROM series",
        series(200)
    ));
    assert_eq!(read::<i64>(&device, pages), before, "{schema}");
}

#[test]
fn an_index_that_is_too_large_to_sort_at_once_comes_back_whole() {
    let mut keeper = Device::new(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, name TEXT UNIQUE)",
        &[],
    );
    // 45 MB of names, which sort the other way round from their rows.
    for start in (0..4500).step_by(100) {
        keeper.write(&format!(
            "{} INSERT INTO item SELECT {start} + i, iif(i % 50, printf('%010000d', 9000 - {start} - i), NULL) FROM series",
            series(100)
        ));
    }
    let mut device = Device::blank(&[]);
    device
        .load(&keeper.publish(Audience::Store, None), ImportMode::Install)
        .unwrap();
    assert_eq!(device.integrity(), "ok");
    device.assert_agrees(&keeper, Audience::Store);
}

#[test]
fn a_delta_checkpoint_that_moves_and_exchanges_entries_leaves_every_index_whole() {
    for schema in schemas() {
        let (mut keeper, mut device) = (keeper(&schema), Device::blank(&[]));
        let full = keeper.publish(Audience::Store, None);
        device.load(&full, ImportMode::Install).unwrap();
        keeper.write(
            "DELETE FROM item WHERE part = 0 AND weight < 2;
             UPDATE item SET name = lower(name), anything = iif(anything > 500, NULL, anything + 0.5) WHERE part = 1",
        );
        // Each row takes the unique value that a row far from it gives up.
        keeper.write("UPDATE item SET code = code || '!' WHERE part = 2");
        keeper.write("UPDATE item SET code = 'code ' || (10000 - substr(rtrim(code, '!'), 6)) WHERE part = 2");
        let delta = keeper.publish(Audience::Store, Some(full.through));
        device
            .load(&delta, ImportMode::Advance(full.through))
            .unwrap();
        assert_eq!(device.integrity(), "ok");
        device.assert_agrees(&keeper, Audience::Store);
        assert_eq!(
            read::<i64>(&device, "SELECT count(*) FROM circlestore__index_edits"),
            [0]
        );
    }
}

#[test]
fn a_checkpoint_that_breaks_a_rule_is_refused_although_its_table_is_written_alone() {
    let schema = |rule: &str| {
        format!("CREATE TABLE item (id INTEGER PRIMARY KEY, name TEXT {rule}, kind UNIQUE)")
    };
    for rule in [
        "UNIQUE",
        "UNIQUE COLLATE NOCASE",
        "CHECK (name <> 'n7')",
        "NOT NULL",
    ] {
        let (mut lax, mut strict) = (
            Device::new(&schema(""), &[]),
            Device::new(&schema(rule), &[]),
        );
        let from = lax.position;
        lax.rows.track(Audience::Store, from).unwrap();
        lax.write(&format!(
            "{} INSERT INTO item SELECT i, iif(i = 9, NULL, 'n' || (i % 2999)), i FROM series",
            series(3000)
        ));
        let delta = lax.publish(Audience::Store, Some(from));
        let mut import = delta.import(ImportMode::Advance(from));
        import.defer_indexes_after(0);
        let mut chunks = |_: &_, run: usize, index: usize| Ok(Some(delta.runs[run][index].clone()));
        let error = loop {
            match import.step(&mut strict.rows, &mut chunks) {
                Ok(step) => assert_ne!(step, ImportStep::Done),
                Err(error) => break error.to_string(),
            }
        };
        assert!(error.contains("breaks a rule"), "{rule}: {error}");
        strict.rows.rollback().unwrap();
        let imposter = "circlestore__imposter_item";
        assert!(
            !strict
                .rows
                .connection()
                .table_exists(None, imposter)
                .unwrap()
        );
        assert_eq!(strict.integrity(), "ok");
    }
}

/// Loads what `write` does as a delta checkpoint, with every index left for later and a commit
/// after each step, as in a staging copy.
fn load_in_steps(keeper: &mut Device, device: &mut Device, write: &str) {
    let from = keeper.position;
    keeper.rows.track(Audience::Store, from).unwrap();
    keeper.write(write);
    let delta = keeper.publish(Audience::Store, Some(from));
    let mut import = delta.import(ImportMode::Advance(from));
    import.defer_indexes_after(0);
    let mut chunks = |_: &_, run: usize, index: usize| Ok(Some(delta.runs[run][index].clone()));
    while import.step(&mut device.rows, &mut chunks).unwrap() != ImportStep::Done {
        device.commit();
        import = postcard::from_bytes(&postcard::to_stdvec(&import).unwrap()).unwrap();
    }
    device.commit();
    device.position = delta.through;
    assert_eq!(device.integrity(), "ok");
    device.assert_agrees(keeper, Audience::Store);
}

#[test]
fn a_row_that_was_deleted_just_before_a_load_brings_it_back_leaves_its_indexes_whole() {
    let schema =
        "CREATE TABLE item (id TEXT PRIMARY KEY, name TEXT); CREATE INDEX by_name ON item (name)";
    let (mut keeper, mut device) = (Device::new(schema, &[]), Device::new(schema, &[]));
    // Undoing an undecided insert does this, and asks for the row to get its rowid again.
    let undone = "INSERT INTO item (rowid, id) VALUES (7, '1000'); DELETE FROM item";
    device.rows.connection().execute_batch(undone).unwrap();
    let rows = "SELECT i, 'word' || i FROM series";
    load_in_steps(
        &mut keeper,
        &mut device,
        &format!("{} INSERT INTO item {rows}", series(20_000)),
    );
}

fn fill(table: &str) -> String {
    let rows = "SELECT i, 'word' || i FROM series";
    format!("{} INSERT INTO {table} (id, name) {rows}", series(1500))
}

#[test]
fn a_table_whose_check_names_the_table_is_loaded() {
    let schema = r#"CREATE TABLE "item" (id INTEGER PRIMARY KEY, name TEXT UNIQUE,
                      CONSTRAINT named CHECK ("item"."name" <> ''))"#;
    let (mut keeper, mut device) = (Device::new(schema, &[]), Device::new(schema, &[]));
    load_in_steps(&mut keeper, &mut device, &fill("item"));
}

#[test]
fn each_kind_of_key_and_of_column_is_loaded_with_its_index() {
    for columns in [
        "id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT)",
        "id INTEGER PRIMARY KEY DESC, name TEXT)",
        "id INTEGER, name TEXT)",
        "id TEXT PRIMARY KEY, name TEXT)",
        "id TEXT CONSTRAINT named PRIMARY KEY DESC ON CONFLICT REPLACE NOT NULL, name TEXT) STRICT",
        "id TEXT, name TEXT, part DEFAULT 1, UNIQUE (id) PRIMARY KEY (part, id COLLATE NOCASE DESC))",
        "id REAL PRIMARY KEY, name TEXT COLLATE RTRIM) WITHOUT ROWID",
        "id NUMERIC UNIQUE, name TEXT, part DEFAULT 1, PRIMARY KEY (part DESC, id)) WITHOUT ROWID",
        "id INT PRIMARY KEY, name ANY, size INT AS (length(name)) STORED) STRICT, WITHOUT ROWID",
        "id INTEGER PRIMARY KEY, name TEXT UNIQUE ON CONFLICT REPLACE, up REFERENCES item (id))",
    ] {
        let schema =
            format!("CREATE TABLE item ({columns}; CREATE INDEX by_name ON item (name, id DESC)");
        let (mut keeper, mut device) = (Device::new(&schema, &[]), Device::new(&schema, &[]));
        load_in_steps(&mut keeper, &mut device, &fill("item"));
        let change = "DELETE FROM item WHERE id % 3 = 0; UPDATE item SET name = name || ' ' WHERE id % 3 = 1";
        load_in_steps(&mut keeper, &mut device, change);
    }
}

#[test]
fn a_search_index_follows_a_load_that_commits_between_its_steps() {
    let schema = "
        CREATE TABLE item (id TEXT PRIMARY KEY, name TEXT, rest TEXT) WITHOUT ROWID;
        CREATE UNIQUE INDEX by_id ON item (id);
        CREATE VIRTUAL TABLE found USING fts5(id UNINDEXED, name);
        CREATE TRIGGER added AFTER INSERT ON item BEGIN INSERT INTO found (id, name) VALUES (new.id, new.name); END;
        CREATE TRIGGER gone AFTER DELETE ON item BEGIN DELETE FROM found WHERE id = old.id; END;";
    let (mut keeper, mut device) = (Device::new(schema, &[]), Device::new(schema, &[]));
    let count = "SELECT count(*) FROM found WHERE found MATCH 'word*'";
    load_in_steps(&mut keeper, &mut device, &fill("item"));
    assert_eq!(read::<i64>(&device, count), [1500]);
    load_in_steps(&mut keeper, &mut device, "DELETE FROM item WHERE id % 3");
    assert_eq!(read::<i64>(&device, count), [500]);
}

#[test]
fn a_checkpoint_that_deletes_its_own_row_under_another_spelling_of_the_key_is_at_fault() {
    let schema = |kind: &str| {
        format!("CREATE TABLE item (id {kind} PRIMARY KEY, name UNIQUE) WITHOUT ROWID")
    };
    let (mut lax, mut strict) = (
        Device::new(&schema(""), &[]),
        Device::new(&schema("INT"), &[]),
    );
    lax.write("INSERT INTO item VALUES ('1', 'text')");
    let from = lax.position;
    lax.rows.track(Audience::Store, from).unwrap();
    lax.write("DELETE FROM item; INSERT INTO item VALUES (1, 'number')");
    let delta = lax.publish(Audience::Store, Some(from));
    let mut import = delta.import(ImportMode::Advance(from));
    import.defer_indexes_after(0);
    let mut chunks = |_: &_, run: usize, index: usize| Ok(Some(delta.runs[run][index].clone()));
    let error = loop {
        match import.step(&mut strict.rows, &mut chunks) {
            Ok(step) => assert_ne!(step, ImportStep::Done),
            Err(error) => break error,
        }
    };
    assert_eq!(error.name(), "BadCheckpoint");
}
