//! Renames, drops and unique indexes, as the app, an offline writer and a late reader meet them.

use std::collections::BTreeSet;

use circlestore_protocol::Audience;
use circlestore_rows::{ImportMode, Loss, OpenedPart, RowChange, Value, schema::TableId};

use crate::{
    device::{A, Device, Entry},
    late_circles::fold_lagging,
};

const SCHEMA: &str = "
    CREATE TABLE client (id TEXT PRIMARY KEY, name TEXT, phone TEXT NOT NULL /* merge: first */);
    CREATE TABLE invoice (id TEXT PRIMARY KEY, client TEXT REFERENCES client);
    CREATE TABLE note (
      circle TEXT REFERENCES circlestore_circles, id TEXT, slug TEXT,
      mood   TEXT NOT NULL DEFAULT 'calm' CHECK (mood > ''),
      client TEXT REFERENCES client ON DELETE CASCADE,
      PRIMARY KEY (circle, id), UNIQUE (circle, slug)
    );
    CREATE VIEW names AS SELECT name FROM client WHERE id NOT IN (SELECT invoice.id FROM circlestore_conflicts, invoice);
    CREATE TRIGGER named BEFORE INSERT ON client WHEN new.name = '' BEGIN SELECT RAISE(ABORT, 'no name'); END";

fn agency() -> (Device, Entry) {
    let mut device = Device::new(SCHEMA, &[A]);
    let first = device.write(
        "INSERT INTO client VALUES ('c', 'Ada', '1'); INSERT INTO note VALUES ($A, 'n', 's', 'sad', 'c')",
    );
    (device, first)
}

#[test]
fn older_writes_apply_under_new_names_and_views_and_triggers_follow() {
    let (mut device, _) = agency();
    let offline =
        device.make("INSERT INTO client VALUES ('d', 'Bo', '2'); UPDATE note SET client = 'd'");
    device.migrate("ALTER TABLE client RENAME TO person; ALTER TABLE person RENAME name TO called; ALTER TABLE note RENAME client TO about");
    assert_eq!(device.loss(&offline), None);
    assert_eq!(
        device.read("SELECT called FROM note JOIN person ON person.id = about"),
        ["Bo"]
    );
    assert_eq!(device.read("SELECT * FROM names"), ["Ada", "Bo"]);
    assert_eq!(
        device.refusal("INSERT INTO person VALUES ('e', '', '3')"),
        "CheckFailed"
    );
    assert_eq!(device.refusal("DELETE FROM client"), "InvalidSql");
    device.write("DELETE FROM person");
    assert_eq!(
        device.conflicts(),
        [r#"ParentDeleted|note|{"id":"n","slug":"s","mood":"sad","about":"d"}"#]
    );
}

#[test]
fn the_app_neither_sees_nor_fills_a_dropped_column_and_can_use_its_name_again() {
    let (mut device, _) = agency();
    device.migrate(
        "ALTER TABLE client DROP phone; ALTER TABLE note DROP mood; ALTER TABLE note ADD mood INT",
    );
    device.write(
        "INSERT INTO client (id) VALUES ('d'); INSERT INTO note (circle, id, mood) VALUES ($A, 'o', 5)",
    );
    assert_eq!(device.read("SELECT * FROM client"), ["c|Ada", "d|null"]);
    assert_eq!(
        device.read("SELECT mood FROM (SELECT * FROM note)"),
        ["null", "5"]
    );
    assert_eq!(
        device.read("SELECT count(circlestore__dropped_0_2) FROM client"),
        ["0"]
    );
    assert_eq!(
        device.refusal("UPDATE client SET phone = '2'"),
        "InvalidSql"
    );
    let replaced = "REPLACE INTO note (circle, id, slug, client) VALUES ($A, 'n', 's', 'c')";
    assert!(device.draft(replaced).unwrap().parts.is_empty());
    let strict = device.make_strict("UPDATE client SET name = 'Bo' WHERE id = 'c'");
    assert_eq!((device.loss(&strict), device.conflicts()), (None, vec![]));
}

/// Every text in the tables that hold the app's rows.
fn stored_texts(device: &Device) -> BTreeSet<String> {
    let tables = device.rows.schema().unwrap().tables.iter();
    let mut texts = BTreeSet::new();
    for table in tables.map(|table| table.name.clone()) {
        let mut select = device
            .rows
            .connection()
            .prepare(&format!("SELECT * FROM {table}"))
            .unwrap();
        let (width, mut rows) = (select.column_count(), select.query([]).unwrap());
        while let Some(row) = rows.next().unwrap() {
            texts.extend((0..width).filter_map(|index| row.get(index).ok()));
        }
    }
    texts
}

#[test]
fn a_drop_erases_its_values_on_a_device_that_follows_loads_or_joins() {
    let dropping_tables = "DROP VIEW names; DROP TABLE note; DROP TABLE invoice; DROP TABLE client";
    for (ddl, left) in [
        (
            "ALTER TABLE client DROP phone; ALTER TABLE note DROP mood",
            &["Ada", "c", "n", "o", "s"][..],
        ),
        (dropping_tables, &[]),
    ] {
        let (mut member, first) = agency();
        let (left_at, old_full_checkpoint) = (member.position, member.publish(A, None));
        member.rows.track(Audience::Store, left_at).unwrap();
        let second = member.write("INSERT INTO note VALUES ($A, 'o', NULL, 'glad', 'c')");
        member.migrate(ddl);

        let [mut returner, mut replayer, mut loader] =
            [&[A][..], &[], &[]].map(|it| Device::new(SCHEMA, it));
        for device in [&mut returner, &mut replayer, &mut loader] {
            device.fold(&first);
            device
                .load(
                    &member.publish(Audience::Store, Some(left_at)),
                    ImportMode::Advance(left_at),
                )
                .unwrap();
        }
        returner.rows.lag(A, left_at).unwrap();
        fold_lagging(&mut replayer, 1, &first);
        loader
            .load(&old_full_checkpoint, ImportMode::Install)
            .unwrap();
        for device in [&mut returner, &mut replayer, &mut loader] {
            fold_lagging(device, 2, &second);
            device.rows.end_lag(A, device.position).unwrap();
            [Audience::Store, A.into()]
                .iter()
                .for_each(|&audience| device.assert_agrees(&member, audience));
        }
        for device in [&mut member, &mut returner, &mut replayer, &mut loader] {
            assert!(
                stored_texts(device)
                    .iter()
                    .filter(|it| **it != A.to_string())
                    .eq(left),
                "{ddl}"
            );
            assert!(!device.rows.take_erased_tables().is_empty());
        }
    }
}

#[test]
fn a_spanning_write_applies_across_a_drop_and_what_had_no_effect_is_kept() {
    let (mut device, _) = agency();
    let inserts = device.make(
        "UPDATE client SET name = 'Bo', phone = '3'; INSERT INTO invoice VALUES ('i', 'c');
         INSERT INTO note VALUES ($A, 'o', NULL, 'glad', 'c')",
    );
    device.write("UPDATE client SET phone = '2'");
    device.migrate(
        "ALTER TABLE client DROP phone; ALTER TABLE note DROP mood; DROP VIEW names; DROP TABLE invoice",
    );
    assert_eq!(device.loss(&inserts), None);
    assert_eq!(
        device.read("SELECT name, note.id FROM client, note"),
        ["Bo|n", "Bo|o"]
    );
    assert_eq!(
        device.conflicts(),
        [
            r#"ColumnDropped|note|{"id":"o","slug":null,"mood (dropped)":"glad","client":"c"}"#,
            r#"ColumnDropped|client|{"id":"c","name":"Bo","phone (dropped)":"3"}"#,
            r#"TableDropped|invoice (dropped)|{"id":"i","client":"c"}"#,
        ]
    );
}

#[test]
fn a_dropped_reference_neither_holds_back_a_delete_nor_follows_one() {
    for ddl in [
        "DROP VIEW names; DROP TABLE invoice",
        "ALTER TABLE invoice DROP client",
    ] {
        let (mut device, _) = agency();
        device.write("INSERT INTO invoice VALUES ('i', 'c')");
        assert_eq!(device.refusal("DELETE FROM client"), "RowStillReferenced");
        device.migrate(&format!("{ddl}; DROP TABLE note"));
        assert_eq!(
            device
                .rows
                .query("SELECT * FROM circlestore__dropped_2", &[])
                .unwrap_err()
                .name(),
            "SqlNotAllowed"
        );
        let strict = device.make_strict("DELETE FROM client");
        assert_eq!((device.loss(&strict), device.conflicts()), (None, vec![]));
    }
}

#[test]
fn a_late_reader_judges_by_the_rules_and_names_of_the_time() {
    let (mut member, first) = agency();
    let note = |id: &str, slug: &str, mood: Value| RowChange::Insert {
        table: TableId(2),
        values: vec![id.into(), slug.into(), mood, Value::Null],
    };
    let mut log = vec![first];
    for changes in [
        vec![note("o", "s", "calm".into()), note("p", "t", Value::Null)],
        vec![note("o", "t", "".into())],
    ] {
        log.push(Entry::new([(
            A.into(),
            OpenedPart {
                changes,
                ..OpenedPart::default()
            },
        )]));
        assert_eq!(member.loss(log.last().unwrap()), Some(Loss::CheckFailed));
    }
    let checkpoint = member.publish(A, None);
    log.push(member.write("DELETE FROM client"));

    let ddl =
        "ALTER TABLE note RENAME slug TO label; ALTER TABLE note DROP mood; ALTER TABLE note RENAME TO memo;
               DROP TABLE memo; CREATE TABLE note (circle TEXT PRIMARY KEY REFERENCES circlestore_circles)";
    member.migrate(ddl);
    for from in [0, checkpoint.through.0] {
        let mut joiner = Device::new(SCHEMA, &[]);
        log.iter().for_each(|entry| drop(joiner.fold(entry)));
        joiner.migrate(ddl);
        if from > 0 {
            joiner.load(&checkpoint, ImportMode::Install).unwrap();
        }
        (1..)
            .zip(&log)
            .skip(from as usize)
            .for_each(|(position, entry)| fold_lagging(&mut joiner, position, entry));
        joiner.rows.end_lag(A, joiner.position).unwrap();
        joiner.assert_agrees(&member, A);
    }
}

#[test]
fn a_commit_that_gives_a_dropped_tables_row_its_rowid_back_leaves_the_hash_of_records_as_it_was() {
    let (mut member, first) = agency();
    let insert = |id| format!("INSERT INTO note (circle, id) VALUES ($A, '{id}')");
    let delete = "DELETE FROM note WHERE id = 'n'".to_owned();
    let mut log = vec![first];
    log.extend([insert("o"), delete, insert("n")].map(|sql| member.write(&sql)));

    let mut joiner = Device::new(SCHEMA, &[]);
    log.iter().for_each(|entry| drop(joiner.fold(entry)));
    joiner.migrate("DROP TABLE note");
    joiner.rows.set_staging_copy(true).unwrap();
    for (position, entry) in (1..).zip(&log) {
        fold_lagging(&mut joiner, position, entry);
    }
    let before = joiner.rows.hash_of_records(&[]).unwrap();
    joiner.commit();
    assert_eq!(joiner.rows.hash_of_records(&[]).unwrap(), before);
}

#[test]
fn a_unique_index_that_finds_duplicates_changes_nothing_and_a_load_passes_over_them() {
    let ddl =
        "ALTER TABLE client ADD email TEXT; CREATE UNIQUE INDEX one_name ON client (lower(name))";
    let ((mut member, first), mut away) = (agency(), Device::new(SCHEMA, &[A]));
    away.fold(&first);
    let duplicate = member.write("INSERT INTO client VALUES ('d', 'ADA', '2')");
    away.fold(&duplicate);
    let (left_at, definitions) = (away.position, member.read("SELECT sql FROM sqlite_schema"));
    member.rows.track(Audience::Store, left_at).unwrap();
    assert_eq!(member.try_migrate(ddl).unwrap_err().name(), "UniqueTaken");
    assert_eq!(member.read("SELECT sql FROM sqlite_schema"), definitions);

    member.write("UPDATE client SET name = 'Bo' WHERE id = 'd'");
    let offline = member.make("INSERT INTO client VALUES ('e', 'bo', '3')");
    member.migrate(ddl);
    member.migrate("ALTER TABLE client RENAME name TO called");
    away.load(
        &member.publish(Audience::Store, Some(left_at)),
        ImportMode::Advance(left_at),
    )
    .unwrap();
    for device in [&mut member, &mut away] {
        assert_eq!(device.loss(&offline), Some(Loss::UniqueTaken));
        device.migrate("DROP INDEX one_name");
        assert_eq!(device.loss(&offline), None);
    }
    away.assert_agrees(&member, Audience::Store);
}

#[test]
fn a_conflict_is_restored_under_the_names_of_today_and_without_what_has_been_dropped() {
    let (mut device, _) = agency();
    let (offline, delete) = (
        device.make("INSERT INTO client VALUES ('d', 'Bo', '2')"),
        device.write("DELETE FROM client"),
    );
    device.migrate(
        "ALTER TABLE client DROP phone; ALTER TABLE client RENAME TO person; CREATE TABLE client (id TEXT PRIMARY KEY);
         ALTER TABLE person RENAME name TO phone;
         ALTER TABLE note DROP mood; ALTER TABLE note RENAME slug TO label; ALTER TABLE note ADD mood TEXT",
    );
    let restoration = Entry::new(
        device
            .rows
            .resolver()
            .draft_restoration(delete.id, None)
            .unwrap()
            .parts,
    );
    assert_eq!(
        (device.loss(&restoration), device.conflicts()),
        (None, vec![])
    );
    assert_eq!(
        device.read("SELECT phone, label, mood IS NULL FROM person, note"),
        ["Ada|s|1"]
    );
    device.fold(&offline);
    assert_eq!(
        device
            .rows
            .resolver()
            .draft_restoration(offline.id, None)
            .unwrap_err()
            .name(),
        "CannotRestore"
    );
}

#[test]
fn a_column_whose_name_a_circle_table_has_taken_can_be_dropped_and_no_statement_changes_its_meaning()
 {
    let schema = "CREATE TABLE visit (id TEXT PRIMARY KEY, status TEXT); CREATE TABLE word (text);
        CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, PRIMARY KEY (circle, id))";
    let drop = "ALTER TABLE visit DROP status";
    for taking in [
        "ALTER TABLE note ADD status TEXT; UPDATE note SET status = body; ALTER TABLE note DROP body",
        "ALTER TABLE note RENAME body TO status",
    ] {
        let mut earlier = Device::new(schema, &[A]);
        let six = (earlier.position, circlestore_protocol::StoreFormat::SIX);
        earlier.rows.set_formats(&[six]).unwrap();
        earlier.migrate(taking);
        assert!(earlier.try_migrate(drop).is_err());

        let mut device = Device::new(schema, &[A]);
        device.write(
            "INSERT INTO visit VALUES ('v', 'open'); INSERT INTO note VALUES ($A, 'v', 'secret')",
        );
        device.migrate(taking);
        device.migrate(drop);
        device.migrate("ALTER TABLE word ADD remark");
        assert_eq!(device.read("SELECT status FROM note"), ["secret"]);
        assert_eq!(
            device.read("SELECT note.status FROM visit JOIN note USING (id)"),
            ["secret"]
        );
        for meant_the_visits in [
            "SELECT status FROM visit JOIN note USING (id)",
            "SELECT (SELECT status FROM visit) FROM note",
            "SELECT (SELECT status FROM note) FROM visit",
            "SELECT status FROM (SELECT * FROM visit), (SELECT * FROM note)",
            "WITH v AS (SELECT * FROM visit) SELECT status FROM v, note",
            "SELECT t.status FROM visit t, note t",
            "SELECT (SELECT t.status FROM visit t) FROM note t",
            "SELECT (SELECT t.status FROM note t) FROM visit t",
            "SELECT v.status FROM (SELECT * FROM visit, note) v",
            "WITH v AS (SELECT * FROM visit, note) SELECT v.status FROM v",
            "SELECT count(*) FROM visit, note JOIN (SELECT 'secret' AS status) USING (status)",
        ] {
            let sql = format!("INSERT INTO word (text) {meant_the_visits}");
            assert_eq!(device.refusal(&sql), "SqlNotAllowed", "{sql}");
        }
    }
}

#[test]
fn a_column_cannot_give_up_its_name_to_a_circles_inside_a_view() {
    let schema = "CREATE TABLE visit (id TEXT PRIMARY KEY, status TEXT);
        CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, PRIMARY KEY (circle, id));
        CREATE VIEW both_ AS SELECT * FROM visit JOIN note USING (id)";
    let (take, add) = (
        "ALTER TABLE note RENAME body TO status",
        "ALTER TABLE note ADD status TEXT",
    );
    let (drop, fill) = (
        "ALTER TABLE visit DROP status",
        "UPDATE note SET status = body",
    );
    for steps in [
        &[take, drop][..],
        &[take, "ALTER TABLE visit RENAME status TO state"],
        &[
            take,
            "DROP VIEW both_",
            drop,
            &schema[schema.find("CREATE VIEW").unwrap()..],
        ],
        &[add, fill, drop],
        &[add, drop, fill],
    ] {
        let mut device = Device::new(schema, &[A]);
        device.write(
            "INSERT INTO visit VALUES ('v', 'open'); INSERT INTO note VALUES ($A, 'v', 'secret')",
        );
        assert!(
            steps.iter().any(|it| device.try_migrate(it).is_err()),
            "{steps:?}"
        );
    }
}

// Known issue stars-1.
#[test]
#[should_panic(expected = "another value has its place")]
fn a_drop_gives_no_place_in_a_circle_tables_star_to_another_value() {
    let mut device = Device::new(
        "CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id, title, secret, PRIMARY KEY (circle, id))",
        &[A],
    );
    device.write("INSERT INTO note VALUES ($A, 1, 'title', 'secret')");
    _ = device.try_migrate("ALTER TABLE note DROP title");
    let row = device.read("SELECT * FROM note").remove(0);
    assert_ne!(
        row.split('|').nth(2),
        Some("secret"),
        "another value has its place"
    );
}
