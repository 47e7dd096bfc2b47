//! A schema's FTS tables, as search indexes on each device.

use circlestore_protocol::Audience;
use circlestore_rows::{ImportMode, Value, schema::Schema};

use crate::device::{A, Device, Entry};

const NOTE: &str = "CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT);";
const KEYLESS: &str = "CREATE TABLE note (id INTEGER, body TEXT);";
const TEXT_KEY: &str = "CREATE TABLE note (id TEXT PRIMARY KEY, body TEXT);";
const FTS5_TRIGGERS: &str = "
    CREATE TRIGGER i AFTER INSERT ON note BEGIN INSERT INTO fts (rowid, body) VALUES (new.rowid, new.body); END;
    CREATE TRIGGER d AFTER DELETE ON note BEGIN
      INSERT INTO fts (fts, rowid, body) VALUES ('delete', old.rowid, old.body);
    END;
    CREATE TRIGGER u AFTER UPDATE ON note BEGIN
      INSERT INTO fts (fts, rowid, body) VALUES ('delete', old.rowid, old.body);
      INSERT INTO fts (rowid, body) VALUES (new.rowid, new.body);
    END;";
const FTS4: &str = "
    CREATE VIRTUAL TABLE IF NOT EXISTS `fts` USING FTS4(`body` TEXT NOT NULL, tokenize=porter, content=`note`);
    CREATE TRIGGER d BEFORE DELETE ON `note` BEGIN DELETE FROM `fts` WHERE `docid`=OLD.`rowid`; END;
    CREATE TRIGGER i AFTER INSERT ON `note` BEGIN INSERT INTO `fts`(`docid`, `body`) VALUES (NEW.`rowid`, NEW.`body`); END;";

fn found(device: &mut Device, word: &str) -> Vec<String> {
    device.commit();
    device.read(&format!(
        "SELECT note.id FROM fts JOIN note ON note.rowid = fts.rowid WHERE fts MATCH '{word}' ORDER BY 1"
    ))
}

#[test]
fn every_kind_of_index_follows_other_devices_writes_and_a_load() {
    let declared = |options| format!("CREATE VIRTUAL TABLE fts USING fts5(body{options});");
    let indexes = [
        declared("") + FTS5_TRIGGERS,
        declared(", content='', tokenize = 'porter ascii'") + FTS5_TRIGGERS,
        declared(", content='note', content_rowid='rowid'") + FTS5_TRIGGERS,
        declared(", content=note, tokenize=app_made"),
        declared(", content=shown, content_rowid=n")
            + "CREATE VIEW shown AS SELECT rowid AS n, body FROM note",
        declared(", content=shown, content_rowid=n")
            + "CREATE VIEW shown AS SELECT rowid AS n, body FROM 'note'",
        FTS4.to_owned(),
    ];
    for (table, index) in [NOTE, KEYLESS, TEXT_KEY]
        .iter()
        .flat_map(|it| indexes.iter().map(move |index| (it, index)))
    {
        let schema = format!("{table}{index}");
        let (mut ada, mut ben) = (Device::new(&schema, &[]), Device::new(&schema, &[]));
        ben.fold(
            &ada.write("INSERT INTO note VALUES (3, 'red fox'), (2, 'red hen'), (1, 'old dog')"),
        );
        assert_eq!(found(&mut ben, "red"), ["2", "3"], "{schema}");
        ada.fold(&ben.write(
            "DELETE FROM note WHERE id = 2; UPDATE note SET body = 'red dog' WHERE id = 1;
             INSERT INTO fts (fts) VALUES ('rebuild')",
        ));
        let mut fresh = Device::blank(&[]);
        let checkpoint = ada.publish(Audience::Store, None);
        fresh.load(&checkpoint, ImportMode::Install).unwrap();
        for device in [&mut ada, &mut ben, &mut fresh] {
            assert_eq!(found(device, "red"), ["1", "3"], "{schema}");
            assert_eq!(device.read("SELECT count(*) FROM fts"), ["2"], "{schema}");
        }
    }
}

#[test]
fn a_transaction_finds_its_own_rows_and_a_needless_write_keeps_its_parameters() {
    let mut device = Device::new(&format!("{NOTE}{FTS4}"), &[]);
    device.rows.start_capture().unwrap();
    let sql = "INSERT INTO fts (docid, body) VALUES (?, ?); INSERT INTO note VALUES (1, ?)";
    let values = [9.into(), "ignored".into(), "fox".into()];
    device.rows.execute(sql, &values).unwrap();
    let search =
        "SELECT docid, snippet(fts), offsets(fts) FROM fts WHERE body MATCH 'fox OR ignored'";
    let rows = device.rows.execute(search, &[]).unwrap().rows;
    assert_eq!(
        rows,
        [[Value::Integer(1), "<b>fox</b>".into(), "0 0 0 3".into()]]
    );
    let entry = Entry::new(device.rows.finish_capture().unwrap().parts);
    device.fold(&entry);
    assert_eq!(found(&mut device, "fox"), ["1"]);
}

/// FTS5 compares every entry with the text in its table.
fn assert_level(device: &mut Device) {
    device.commit();
    let check = "INSERT INTO fts (fts, rank) VALUES ('integrity-check', 1)";
    device.rows.connection().execute(check, []).unwrap();
}

#[test]
fn an_index_with_external_content_keeps_no_copy_and_stays_level_through_savepoints() {
    let index = "CREATE VIRTUAL TABLE fts USING fts5(body, content=note);";
    let statements = [
        "REPLACE INTO note (rowid, id, body) VALUES (#, #, 'word# fox')",
        "INSERT OR IGNORE INTO note VALUES (#, 'word#')",
        "UPDATE note SET body = iif(# = 3, NULL, body || ' more#') WHERE id = #",
        "DELETE FROM note WHERE id = #",
        "SAVEPOINT s",
        "ROLLBACK TO s",
    ];
    for table in [NOTE, KEYLESS, TEXT_KEY] {
        let schema = format!("{table}{index}{FTS5_TRIGGERS}");
        let (mut ada, mut ben) = (Device::new(&schema, &[]), Device::new(&schema, &[]));
        assert!(
            ada.read("SELECT * FROM pragma_table_list('fts_content')")
                .is_empty()
        );
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            ada.rows.start_capture().unwrap();
            ada.rows.execute("SAVEPOINT s", &[]).unwrap();
            for _ in 0..6 {
                let sql = rng
                    .choice(statements)
                    .unwrap()
                    .replace('#', &rng.u8(1..6).to_string());
                ada.rows.execute(&sql, &[]).unwrap();
                if rng.bool() {
                    let mut read = |sql| ada.rows.execute(sql, &[]).unwrap().rows;
                    let found = read("SELECT rowid, body FROM fts('more*') ORDER BY 1");
                    assert_eq!(
                        found,
                        read("SELECT rowid, body FROM note WHERE body LIKE '%more%' ORDER BY 1")
                    );
                }
            }
            let entry = Entry::new(ada.rows.finish_capture().unwrap().parts);
            for device in [&mut ada, &mut ben] {
                device.fold(&entry);
                assert_level(device);
            }
        }
    }
}

#[test]
fn an_index_with_external_content_stays_level_when_more_text_changes_than_can_be_kept() {
    let schema =
        format!("{NOTE} CREATE VIRTUAL TABLE fts USING fts5(body, content=note, content_rowid=id)");
    let mut device = Device::new(&schema, &[]);
    for id in 0..20 {
        device.write(&format!(
            "INSERT INTO note VALUES ({id}, 'fox' || printf('%1000000s', ''))"
        ));
    }
    assert_level(&mut device);
    device.write("DELETE FROM note WHERE id > 0");
    assert_level(&mut device);
    assert_eq!(found(&mut device, "fox"), ["0"]);
}

#[test]
fn an_entry_follows_its_triggers_condition_and_the_other_tables_that_it_reads() {
    let mut device = Device::new(
        "CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT, draft INTEGER);
         CREATE TABLE tag (note INTEGER, word TEXT);
         CREATE VIRTUAL TABLE fts USING fts5(body, tags);
         CREATE TRIGGER i AFTER INSERT ON note WHEN NOT new.draft BEGIN
           INSERT INTO fts (rowid, body, tags)
           VALUES (new.id, new.body ->> 'text', (SELECT group_concat(word) FROM tag WHERE note = new.id));
         END",
        &[],
    );
    device.write(r#"INSERT INTO note VALUES (1, '{"text":"fox"}', 0), (2, '{"text":"fox"}', 1), (3, '{fox', 0)"#);
    device.commit();
    let refusal = device.rows.query("SELECT * FROM fts('fox')", &[]);
    assert_eq!(refusal.unwrap_err().name(), "CheckFailed");
    device.write("DELETE FROM note WHERE id = 3");
    assert_eq!(found(&mut device, "fox"), ["1"]);
    device.write("UPDATE note SET draft = 0");
    assert_eq!(found(&mut device, "fox"), ["1", "2"]);
    device.write("INSERT INTO tag VALUES (2, 'red')");
    assert_eq!(found(&mut device, "red"), ["2"]);
}

#[test]
fn what_the_app_writes_to_an_index_that_nothing_feeds_is_synced() {
    let schema = "CREATE VIRTUAL TABLE fts USING fts5(title, body)";
    let (mut ada, mut ben) = (Device::new(schema, &[]), Device::new(schema, &[]));
    ben.fold(&ada.write(
        "INSERT INTO fts VALUES ('a', 'red fox'), ('b', 'red hen'), ('c', 'dog');
         INSERT INTO fts (rowid, title, body) VALUES (7, 'd', 'red cat');
         UPDATE fts SET body = 'red dog' WHERE fts.title = 'c';
         INSERT INTO fts (fts, rowid) VALUES ('delete', 7); INSERT INTO fts (fts) VALUES ('optimize')",
    ));
    ben.commit();
    ada.fold(&ben.write("DELETE FROM fts WHERE rowid IN (SELECT rowid FROM fts('hen'))"));
    ada.commit();
    assert_eq!(
        ada.read("SELECT title FROM fts('red') ORDER BY rowid"),
        ["a", "c"]
    );
}

const PRIVATE: &str = "
    CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, PRIMARY KEY (circle, id));
    CREATE VIRTUAL TABLE fts USING fts5(body);";

#[test]
fn a_circles_text_is_in_no_store_part_and_leaves_the_index_with_its_circle() {
    let mut device = Device::new(&format!("{PRIVATE}{FTS5_TRIGGERS}"), &[A]);
    let entry = device.write("INSERT INTO note VALUES ($A, 'n', 'secret')");
    assert_eq!(entry.parts.len(), 1);
    assert_eq!(found(&mut device, "secret"), ["n"]);
    device.rows.purge(A).unwrap();
    assert!(
        device
            .rows
            .tables_to_scrub(A.into())
            .contains(&"fts".into())
    );
    device.rows.scrub("fts").unwrap();
    device.commit();
    assert_eq!(device.read("SELECT count(*) FROM fts"), ["0"]);
    assert_eq!(
        Schema::check(PRIVATE).unwrap_err().name(),
        "UnsupportedSchema"
    );
}

#[test]
fn a_migration_adds_and_drops_an_index_but_cannot_show_circles_under_a_known_name() {
    let schema = format!("{PRIVATE}{FTS5_TRIGGERS} CREATE VIEW news AS SELECT 'x' AS body;");
    let mut device = Device::new(&schema, &[A]);
    device.write("INSERT INTO note VALUES ($A, 'n', 'secret')");
    for leak in [
        "DROP VIEW news; CREATE VIRTUAL TABLE news USING fts5(body, content=note)",
        "DROP VIEW news; CREATE VIEW news AS SELECT body FROM fts",
        "CREATE TABLE fts_data (id INTEGER PRIMARY KEY)",
    ] {
        assert!(device.try_migrate(leak).is_err(), "{leak}");
    }
    device.migrate(
        "CREATE VIRTUAL TABLE newer USING fts5(body); INSERT INTO newer SELECT body FROM note;
         CREATE TRIGGER n AFTER INSERT ON note BEGIN INSERT INTO newer VALUES (new.body); END;
         DROP TRIGGER i; DROP TRIGGER u; DROP TRIGGER d; DROP TABLE fts",
    );
    device.migrate("ALTER TABLE note RENAME body TO text; CREATE TABLE fts_data (x)");
    device.commit();
    assert_eq!(device.read("SELECT * FROM newer('secret')"), ["secret"]);
}

#[test]
fn an_index_follows_its_table_through_a_rebuild() {
    let index = "CREATE VIRTUAL TABLE fts USING fts5(body, content=note);";
    let mut device = Device::new(&format!("{TEXT_KEY}{index}"), &[]);
    device.write("INSERT INTO note VALUES ('b', 'fox'), ('a', 'hen')");
    device.migrate(
        "CREATE TABLE new_note (body TEXT NOT NULL, id TEXT PRIMARY KEY);
         INSERT INTO new_note SELECT 'red ' || body, id FROM note;
         DROP TABLE note; ALTER TABLE new_note RENAME TO note",
    );
    assert_eq!(found(&mut device, "red fox"), ["b"]);
    let reads_it = "DELETE FROM note WHERE rowid IN (SELECT rowid FROM fts)";
    assert!(device.try_migrate(reads_it).is_err());
}

#[test]
fn a_dumps_shadow_tables_give_way_to_the_index() {
    let dump = "PRAGMA writable_schema=ON;
        INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','fts','fts',0,
          'CREATE VIRTUAL TABLE fts USING fts5(body, tokenize=''porter'')');
        CREATE TABLE IF NOT EXISTS 'fts_data'(id INTEGER PRIMARY KEY, block BLOB);
        INSERT INTO fts_data VALUES(1,X'0102');
        CREATE TABLE IF NOT EXISTS 'fts_content'(id INTEGER PRIMARY KEY, c0);
        INSERT INTO fts_content VALUES(4,'running');
        PRAGMA writable_schema=OFF;";
    let mut device = Device::new(&Schema::split(dump).0, &[]);
    device.rows.start_capture().unwrap();
    device.rows.execute_seeds(dump).unwrap();
    let entry = Entry::new(device.rows.finish_capture().unwrap().parts);
    device.fold(&entry);
    device.commit();
    assert_eq!(device.read("SELECT rowid FROM fts('runs')"), ["4"]);
}

/// A staging copy saves this hash just before each commit, and compares it when its load resumes.
#[test]
fn a_commit_that_updates_a_search_index_leaves_the_hash_of_records_as_it_was() {
    let schema = format!("{TEXT_KEY} CREATE VIRTUAL TABLE fts USING fts5(body); {FTS5_TRIGGERS}");
    let (mut ada, mut ben) = (Device::new(&schema, &[]), Device::new(&schema, &[]));
    ben.commit();
    ben.fold(&ada.write("INSERT INTO note VALUES ('a', 'red fox')"));
    let before = ben.rows.hash_of_records(&[]).unwrap();
    assert_eq!(found(&mut ben, "red").len(), 1);
    assert_eq!(ben.rows.hash_of_records(&[]).unwrap(), before);
}

#[test]
fn a_migration_fills_and_changes_an_index_that_nothing_feeds() {
    let mut device = Device::new(NOTE, &[]);
    device.write("INSERT INTO note VALUES (1, 'red fox'), (2, 'red hen'), (3, 'old dog')");
    device.migrate(
        "CREATE VIRTUAL TABLE fts USING fts4(body); INSERT INTO fts (docid, body) SELECT id, body FROM note;
         INSERT INTO fts (fts) VALUES ('optimize')",
    );
    assert_eq!(found(&mut device, "red"), ["1", "2"]);
    device.migrate(
        "UPDATE fts SET body = 'red dog' WHERE docid = 3; DELETE FROM fts WHERE rowid = 1",
    );
    assert_eq!(found(&mut device, "red"), ["2", "3"]);

    let mut fresh = Device::blank(&[]);
    let checkpoint = device.publish(Audience::Store, None);
    fresh.load(&checkpoint, ImportMode::Install).unwrap();
    fresh.position = device.position;
    for device in [&mut device, &mut fresh] {
        assert_eq!(found(device, "red"), ["2", "3"]);
        device.migrate(
            "CREATE VIRTUAL TABLE new USING fts5(body); INSERT INTO new (rowid, body) SELECT rowid, body FROM fts__rows;
             DROP TABLE fts",
        );
        device.commit();
        assert_eq!(device.read("SELECT rowid FROM new('red')"), ["2", "3"]);
    }
}

#[test]
fn a_migration_that_fills_an_index_before_it_creates_its_triggers_syncs_no_text() {
    let mut device = Device::new(NOTE, &[]);
    device.write("INSERT INTO note VALUES (1, 'red fox')");
    device.migrate(&format!(
        "CREATE VIRTUAL TABLE fts USING fts5(body); INSERT INTO fts (rowid, body) SELECT id, body FROM note; {FTS5_TRIGGERS}"
    ));
    assert_eq!(found(&mut device, "red"), ["1"]);
    let own = device.read("SELECT 1 FROM sqlite_schema WHERE name = 'fts__rows'");
    assert!(own.is_empty());
}

#[test]
fn a_migration_that_is_revised_only_twice_still_loses_for_a_write_to_an_index_that_nothing_feeds() {
    let mut device = Device::new("CREATE VIRTUAL TABLE fts USING fts5(body)", &[]);
    let terms = circlestore_protocol::MigrationTerms::Chained {
        destroy: false,
        follows: Default::default(),
        salt: *b"rev1+r2, no more",
    };
    let outcome = (device.rows).migrate_under(device.position.next(), "DELETE FROM fts", terms);
    assert!(outcome.unwrap().is_err());
}

#[test]
fn a_migration_does_not_copy_an_indexs_rows_as_they_were_before_its_own_write() {
    let mut device = Device::new("CREATE VIRTUAL TABLE fts USING fts5(body)", &[]);
    device.write("INSERT INTO fts (rowid, body) VALUES (1, 'red fox'), (2, 'red hen')");
    let text = |index: &str| {
        format!(
            "DELETE FROM {index} WHERE rowid = 1; CREATE VIRTUAL TABLE new USING fts5(body);
             INSERT INTO new (rowid, body) SELECT rowid, body FROM fts__rows; DROP TABLE fts"
        )
    };
    let refusal = device.try_migrate(&text("fts")).unwrap_err().to_string();
    assert!(refusal.contains("FTS table `fts`"), "{refusal}");
    device.migrate(&text("fts__rows"));
    device.commit();
    assert_eq!(device.read("SELECT rowid FROM new('red')"), ["2"]);
}

#[test]
fn nor_does_it_by_another_spelling_or_through_a_view() {
    let view = "CREATE VIEW texts AS SELECT body FROM fts__rows;";
    let delete = "DELETE FROM fts WHERE rowid = 1;";
    let copy = |from| format!("INSERT INTO kept SELECT body FROM {from};");
    let mut stale = Vec::new();
    for (earlier, ddl) in [
        ("", format!("{delete} {} DROP TABLE fts", copy("main.\"FTS__Rows\""))),
        ("", format!("{delete} {} DROP TABLE fts", copy("'fts__rows'"))),
        ("", format!("WITH one AS (SELECT 1) {delete} {} DROP TABLE fts", copy("fts__rows"))),
        ("", format!("{view} {delete} {} DROP VIEW texts; DROP TABLE fts", copy("texts"))),
        (view, format!("{delete} {} DROP VIEW texts; DROP TABLE fts", copy("texts"))),
        ("", format!("{delete} ALTER TABLE fts RENAME TO old; {} DROP TABLE old; DROP TABLE IF EXISTS fts", copy("old__rows"))),
        (
            "CREATE TABLE cue (id INTEGER PRIMARY KEY);
             CREATE TRIGGER copy AFTER INSERT ON cue BEGIN INSERT INTO kept SELECT body FROM fts__rows; END",
            format!("{delete} INSERT INTO cue VALUES (1); DROP TRIGGER copy; DROP TABLE fts"),
        ),
    ] {
        let schema = "CREATE VIRTUAL TABLE fts USING fts5(body); CREATE TABLE kept (body TEXT PRIMARY KEY)";
        let mut device = Device::new(schema, &[]);
        device.write("INSERT INTO fts (rowid, body) VALUES (1, 'fox'), (2, 'hen')");
        let has_applied = ([earlier, &ddl].iter().filter(|it| !it.is_empty()))
            .all(|it| device.try_migrate(it).is_ok());
        device.commit();
        if has_applied && device.read("SELECT count(*) FROM kept WHERE body = 'fox'") != ["0"] {
            stale.push(ddl);
        }
    }
    assert_eq!(stale, [""; 0]);
}

#[test]
fn a_migration_puts_nothing_of_a_circle_in_an_index_with_rows_of_its_own() {
    let schema = format!(
        "{NOTE} CREATE TABLE chart (
           audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT, body TEXT, PRIMARY KEY (audience, id))"
    );
    let fill =
        "CREATE VIRTUAL TABLE fts USING fts5(body); INSERT INTO fts (body) SELECT body FROM chart;";
    let feed = "AFTER INSERT ON note BEGIN INSERT INTO fts (rowid, body) VALUES (new.rowid, new.body); END";
    for rest in [
        String::new(),
        "DROP TABLE chart".to_owned(),
        format!("CREATE TRIGGER i {feed}"),
        format!(
            "CREATE TRIGGER i {feed}; DROP TRIGGER i; INSERT INTO fts (body) SELECT body FROM chart; DROP TABLE chart"
        ),
    ] {
        let mut devices = [Device::new(&schema, &[A]), Device::new(&schema, &[])];
        let write = devices[0].write("INSERT INTO chart VALUES ($A, 'c', 'secret')");
        devices[1].fold(&write);
        let outcomes = devices.each_mut().map(|device| {
            let has_applied = device.try_migrate(&format!("{fill} {rest}")).is_ok();
            device.commit();
            if has_applied {
                assert_eq!(
                    device.read("SELECT 1 FROM fts('secret')"),
                    [""; 0],
                    "{rest}"
                );
            }
            has_applied
        });
        assert_eq!(outcomes[0], outcomes[1], "{rest}");
        devices[0].assert_agrees(&devices[1], Audience::Store);
    }
}

#[test]
fn a_migration_numbers_an_indexs_entries_alike_on_every_device() {
    let mut first = Device::new(TEXT_KEY, &[]);
    for id in ["z", "a", "m"] {
        first.write(&format!("INSERT INTO note VALUES ('{id}', 'red {id}')"));
    }
    let mut second = Device::blank(&[]);
    let checkpoint = first.publish(Audience::Store, None);
    second.load(&checkpoint, ImportMode::Install).unwrap();
    second.position = first.position;
    let entries = [&mut first, &mut second].map(|device| {
        device.migrate("CREATE VIRTUAL TABLE fts USING fts5(body); INSERT INTO fts (body) SELECT body FROM note");
        device.commit();
        device.read("SELECT rowid, body FROM fts('red') ORDER BY rowid")
    });
    assert_eq!((&entries[0], entries[0].len()), (&entries[1], 3));
    first.assert_agrees(&second, Audience::Store);
}

#[test]
fn an_index_over_a_view_has_each_rowids_first_entry_and_all_that_have_none() {
    let mut device = Device::new(
        "CREATE TABLE page (id INTEGER PRIMARY KEY, number, body);
         CREATE VIEW text AS SELECT number, body FROM page ORDER BY id;
         CREATE VIRTUAL TABLE found USING fts5(body, content = text, content_rowid = number)",
        &[],
    );
    let bodies = "SELECT body FROM found('word') ORDER BY body";
    device.write(
        "INSERT INTO page VALUES (1, 7, 'word a'), (2, 7, 'word b'), (3, '7', 'word c'),
             (4, NULL, 'word d'), (5, NULL, 'word e')",
    );
    device.commit();
    assert_eq!(device.read(bodies), ["word a", "word d", "word e"]);
    device.write("DELETE FROM page WHERE id = 1");
    device.commit();
    assert_eq!(device.read(bodies), ["word b", "word d", "word e"]);
}
