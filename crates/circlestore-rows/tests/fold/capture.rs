//! A write is the net effect of its statements.

use circlestore_protocol::{Audience, WriteId};
use circlestore_rows::{Dependencies, Draft};

use crate::device::{A, B, Device, Entry, larkspur};

fn kinds(draft: &Draft) -> Vec<&'static str> {
    draft
        .parts
        .values()
        .flat_map(|part| &part.changes)
        .map(|change| change.kind())
        .collect()
}

#[test]
fn changes_that_cancel_out_or_are_rolled_back_are_not_sent() {
    let (mut device, _) = larkspur(&[]);
    for sql in [
        "UPDATE patient SET name = name",
        "INSERT INTO supply (name) VALUES ('x'); DELETE FROM supply",
        "UPDATE visit SET id = 'w'; UPDATE visit SET id = 'v'",
        "SAVEPOINT s; DELETE FROM visit; UPDATE patient SET id = 'q'; ROLLBACK TO s",
    ] {
        assert_eq!(device.draft(sql).unwrap(), Draft::default(), "{sql}");
    }
}

#[test]
fn a_failed_statement_leaves_nothing_and_the_write_goes_on() {
    let (mut device, _) = larkspur(&[]);
    device.rows.start_capture().unwrap();
    device
        .rows
        .execute("INSERT INTO supply (name) VALUES ('a'), ('b'), ('A')", &[])
        .unwrap_err();
    device
        .rows
        .execute("UPDATE visit SET minutes = 5", &[])
        .unwrap();
    assert_eq!(kinds(&device.rows.finish_capture().unwrap()), ["update"]);
    assert_eq!(device.read("SELECT minutes FROM visit"), ["45"]);
}

#[test]
fn a_parent_that_one_write_inserts_and_deletes_takes_its_children_along() {
    let (mut device, _) = larkspur(&[A]);
    let parent = "INSERT INTO patient (id, mrn, name) VALUES ('q', '2', 'Bo')";
    let children = "INSERT INTO visit (id, patient, starts_at) VALUES ('w', 'q', '10:00');
        INSERT INTO note (circle, visit, body) VALUES ($A, 'w', 'x');
        INSERT INTO task (id, title, patient) VALUES ('t', 'call', 'q')";
    let never_there =
        format!("SAVEPOINT s; {parent}; DELETE FROM patient; ROLLBACK TO s; {children}");
    assert_eq!(device.refusal(&never_there), "ParentMissing");
    device.write(&format!(
        "{parent}; {children}; UPDATE visit SET patient = 'q'; DELETE FROM patient WHERE id = 'q'"
    ));
    let left =
        "SELECT id, patient, (SELECT count(*) FROM visit), (SELECT count(*) FROM note) FROM task";
    assert_eq!(device.read(left), ["t|null|0|0"]);
}

#[test]
fn a_key_change_that_is_taken_back_does_not_stop_a_delete() {
    let (mut device, _) = larkspur(&[]);
    for sql in [
        "SAVEPOINT s; UPDATE visit SET id = 'w'; ROLLBACK TO s; DELETE FROM visit",
        "UPDATE visit SET id = 'w'; UPDATE visit SET id = 'v'; DELETE FROM visit",
    ] {
        assert_eq!(kinds(&device.draft(sql).unwrap()), ["delete"], "{sql}");
    }
    let delete_taken_back =
        "UPDATE visit SET minutes = 1; SAVEPOINT s; DELETE FROM visit; ROLLBACK TO s";
    assert_eq!(
        device.refusal(&format!("{delete_taken_back}; UPDATE visit SET id = 'w'")),
        "KeyIsImmutable"
    );

    device.write("INSERT INTO visit (id, patient, starts_at) VALUES ('x', 'p', '10:00')");
    device.rows.start_capture().unwrap();
    device
        .rows
        .execute("UPDATE visit SET id = 'w'", &[])
        .unwrap_err();
    device.rows.execute("DELETE FROM visit", &[]).unwrap();
    assert_eq!(
        kinds(&device.rows.finish_capture().unwrap()),
        ["delete", "delete"]
    );
}

#[test]
fn replace_is_a_delete_and_an_insert_that_deletes_the_children_by_name() {
    let mut device = Device::new(
        "CREATE TABLE patient (id PRIMARY KEY, mrn UNIQUE, name);
         CREATE TABLE visit (id PRIMARY KEY, patient REFERENCES patient ON DELETE CASCADE)",
        &[],
    );
    device
        .write("INSERT INTO patient VALUES ('p', '1', 'Ada'); INSERT INTO visit VALUES ('v', 'p')");
    let sql = "REPLACE INTO patient (id, mrn, name) VALUES ('p', '1', 'Bo')";
    assert_eq!(
        kinds(&device.draft(sql).unwrap()),
        ["delete", "delete", "insert"]
    );
    device.write(sql);
    assert_eq!(
        device.read("SELECT name, (SELECT count(*) FROM visit) FROM patient"),
        ["Bo|0"]
    );
    let displaces = device
        .draft("REPLACE INTO patient (id, mrn, name) VALUES ('q', '1', 'Cy')")
        .unwrap();
    assert_eq!(kinds(&displaces), ["delete", "insert"]);
}

#[test]
fn audience_rules_fail_on_the_writer_by_name() {
    let (mut device, _) = larkspur(&[A, B]);
    device.write("INSERT INTO task (audience, id, title) VALUES ($A, 't', 'x')");
    for (sql, name) in [
        ("UPDATE patient SET id = 'q'", "KeyIsImmutable"),
        ("UPDATE task SET audience = $B", "KeyIsImmutable"),
        (
            "INSERT INTO task (audience, title) VALUES ('everyone', 'x')",
            "NotAMember",
        ),
        (
            "INSERT INTO note (circle, visit, body) VALUES ('store', 'v', 'x')",
            "NotAMember",
        ),
        (
            "INSERT INTO note (circle, visit, body) VALUES ($A, 'nowhere', 'x')",
            "ParentMissing",
        ),
        ("UPDATE task SET patient = 'nobody'", "ParentMissing"),
    ] {
        assert_eq!(device.refusal(sql), name, "{sql}");
    }
}

#[test]
fn a_reference_by_value_reaches_the_own_circle_or_the_store() {
    let mut device = Device::new(
        "CREATE TABLE list (audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT, PRIMARY KEY (audience, id));
         CREATE TABLE item (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, place TEXT, list TEXT,
           PRIMARY KEY (circle, id), FOREIGN KEY (place, list) REFERENCES list ON DELETE CASCADE)",
        &[A, B],
    );
    device.write("INSERT INTO list VALUES ('store', 'l'), ($A, 'l'), ($B, 'l')");
    device.write("INSERT INTO item VALUES ($A, 'own', $A, 'l'), ($A, 'shared', 'store', 'l')");
    assert_eq!(
        device.refusal("INSERT INTO item VALUES ($A, 'x', $B, 'l')"),
        "ReferenceOutsideAudience"
    );
    device.write("DELETE FROM list WHERE audience = 'store'");
    assert_eq!(device.read("SELECT id FROM item"), ["own"]);
    device.write("DELETE FROM list WHERE audience = $A");
    assert_eq!(
        device.conflicts(),
        [r#"ParentDeleted|item|{"id":"shared","place":"store","list":"l"}"#]
    );
}

#[test]
fn triggers_and_defaults_run_once_on_the_writer() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER);
        CREATE TABLE log (id TEXT PRIMARY KEY DEFAULT (uuid7()), n INTEGER);
        CREATE TRIGGER logged AFTER INSERT ON t BEGIN INSERT INTO log (n) VALUES (new.n); END;";
    let (mut writer, mut reader) = (Device::new(schema, &[]), Device::new(schema, &[]));
    reader.fold(&writer.write("INSERT INTO t (n) VALUES (1), (2), (3)"));
    assert_eq!(
        reader.read("SELECT n FROM log ORDER BY id"),
        ["1", "2", "3"]
    );
    reader.assert_agrees(&writer, Audience::Store);
}

#[test]
fn keys_behind_generated_columns_and_every_kind_of_value_arrive_intact() {
    let schema = "CREATE TABLE t (twice AS (n * 2), n INTEGER, kept AS (n + 1) STORED, free, r REAL, id TEXT, at DATETIME,
        PRIMARY KEY (id, r))";
    let (mut writer, mut reader) = (Device::new(schema, &[]), Device::new(schema, &[]));
    for sql in [
        "INSERT INTO t (n, free, r, id, at) VALUES ('7', -0.0, 1, 2, '2027-01-01'), (1.0, x'00', 9e999, 'a' || char(0), '5'),
           (-9223372036854775808.0, '01900000-0000-7000-8000-00000000000A', -0.0, uuid7(), '1e')",
        "UPDATE t SET n = 3, free = 1.0 WHERE r = 1",
        "UPDATE t SET free = 1 WHERE r = 1",
        "DELETE FROM t WHERE r > 1",
    ] {
        let select = "SELECT *, typeof(free) FROM t ORDER BY r";
        writer.rows.start_capture().unwrap();
        writer.rows.execute(sql, &[]).unwrap();
        let expected = writer.read(select);
        let entry = Entry::new(writer.rows.finish_capture().unwrap().parts);
        assert_eq!((writer.loss(&entry), reader.loss(&entry)), (None, None));
        assert_eq!(reader.read(select), expected);
        reader.assert_agrees(&writer, Audience::Store);
    }
}

#[test]
fn a_part_depends_on_the_undecided_writes_whose_rows_it_edits_or_references() {
    let (mut device, _) = larkspur(&[A]);
    let mut dependencies = Dependencies::default();
    let mut commit = |number, sql| {
        let mut draft = device.draft(sql).unwrap();
        dependencies.fill(&mut draft);
        assert!(device.show(&Entry::new(draft.parts.clone())).0.applied());
        dependencies.note(WriteId([number; 8]), &draft.inserted);
        let after = draft
            .parts
            .values()
            .map(|part| part.after.iter().map(|id| id.0[0]).collect());
        after.collect::<Vec<Vec<u8>>>()
    };
    commit(
        1,
        "INSERT INTO patient (id, mrn, name) VALUES ('q', '2', 'Bo')",
    );
    assert_eq!(
        commit(
            2,
            "INSERT INTO medication (circle, id, patient, drug) VALUES ($A, 'm', 'q', 'x')"
        ),
        [[1]]
    );
    assert_eq!(
        commit(
            3,
            "UPDATE medication SET dosage = '1'; UPDATE visit SET minutes = 1"
        ),
        [vec![], vec![2]]
    );
    assert_eq!(commit(4, "DELETE FROM patient WHERE id = 'q'"), [[1]]);
}

#[test]
fn a_delete_depends_on_the_write_that_took_its_rows_child_to_another_key() {
    let schema = "CREATE TABLE list (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, PRIMARY KEY (circle, id));
        CREATE TABLE item (circle TEXT NOT NULL REFERENCES circlestore_circles, list TEXT, n INTEGER,
            PRIMARY KEY (circle, list, n), FOREIGN KEY (circle, list) REFERENCES list ON DELETE CASCADE)";
    for (first, depends) in [
        ("UPDATE item SET list = 'new'", true),
        ("DELETE FROM item", false),
    ] {
        let mut device = Device::new(schema, &[A, B]);
        device.write("INSERT INTO list VALUES ($A, 'old'), ($A, 'new'), ($B, 'old'); INSERT INTO item VALUES ($A, 'old', 1)");
        let first = device.draft(first);
        let (first, mut dependencies) = (first.unwrap(), Dependencies::default());
        assert!(device.show(&Entry::new(first.parts.clone())).0.applied());
        dependencies.note(WriteId([1; 8]), &first.inserted);
        let delete = device.draft("DELETE FROM list WHERE circle = $A AND id = 'old'");
        let mut delete = delete.unwrap();
        dependencies.fill(&mut delete);
        assert_eq!(delete.parts[&A.into()].after.len(), usize::from(depends));
    }
}

#[test]
fn a_row_is_put_under_another_parent_only_if_the_write_that_took_its_child_applies() {
    let schema = "CREATE TABLE ward (id TEXT PRIMARY KEY);
        CREATE TABLE patient (id TEXT PRIMARY KEY, name TEXT, ward TEXT REFERENCES ward ON DELETE CASCADE);
        CREATE TABLE visit (id TEXT PRIMARY KEY, patient TEXT REFERENCES patient ON DELETE CASCADE)";
    for (change, depends) in [
        ("ward = 'closing' WHERE id = 'double'", true),
        ("ward = NULL, name = 'x' WHERE id = 'double'", false),
        ("ward = 'closing' WHERE id = 'rosa'", false),
    ] {
        let mut device = Device::new(schema, &[]);
        device.write(
            "INSERT INTO ward VALUES ('east'), ('closing'); INSERT INTO visit VALUES ('v', NULL);
             INSERT INTO patient (id, ward) VALUES ('double', 'east'), ('rosa', 'east'); UPDATE visit SET patient = 'double'",
        );
        let first = device.draft("UPDATE visit SET patient = 'rosa'").unwrap();
        assert!(device.show(&Entry::new(first.parts.clone())).0.applied());
        let mut dependencies = Dependencies::default();
        dependencies.note(WriteId([1; 8]), &first.inserted);
        let mut second = (device.draft(&format!("UPDATE patient SET {change}"))).unwrap();
        dependencies.fill(&mut second);
        let after = &second.parts[&Audience::Store].after;
        assert_eq!(after.len(), usize::from(depends), "{change}");
    }
}

#[test]
fn a_dependency_follows_a_reference_to_any_unique_key_under_its_collation() {
    let schema = "CREATE TABLE ward (id TEXT PRIMARY KEY, code TEXT UNIQUE COLLATE NOCASE);
        CREATE TABLE bed (id TEXT PRIMARY KEY, ward TEXT REFERENCES ward (code))";
    let (mut device, mut dependencies, id) = (
        Device::new(schema, &[]),
        Dependencies::default(),
        WriteId([1; 8]),
    );
    let ward = device
        .draft("INSERT INTO ward VALUES ('w', 'north')")
        .unwrap();
    device.show(&Entry::new(ward.parts.clone()));
    dependencies.note(id, &ward.inserted);
    let mut bed = device
        .draft("INSERT INTO bed VALUES ('b', 'NORTH')")
        .unwrap();
    dependencies.fill(&mut bed);
    assert_eq!(bed.parts[&Audience::Store].after, [id]);
    Dependencies::default().fill(&mut bed);
    assert_eq!(bed.parts[&Audience::Store].after, []);
    assert_eq!(
        device.refusal("UPDATE ward SET code = 'south'"),
        "KeyIsImmutable"
    );
}

#[test]
fn a_draft_survives_the_outbox_and_describes_itself() {
    let (mut device, _) = larkspur(&[A]);
    let draft = device.draft("UPDATE visit SET status = 'done'").unwrap();
    assert_eq!(
        circlestore_rows::Draft::decode(&draft.encode()).unwrap(),
        draft
    );
    assert_eq!(
        device.rows.describe(&draft),
        r#"[{"audience":"store","table":"visit","change":"update","content":{"id":"v","status":"done"}}]"#
    );
}
