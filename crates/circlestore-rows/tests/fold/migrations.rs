//! Writes and readers on either side of a migration.

use circlestore_protocol::{Audience, Position};
use circlestore_rows::{Loss, schema::Schema};

use crate::{
    device::{A, Device, LARKSPUR, larkspur},
    late_circles::fold_lagging,
};

const MIGRATION: &str = "ALTER TABLE note ADD COLUMN mood TEXT NOT NULL DEFAULT 'calm';
    ALTER TABLE note ADD COLUMN weight REAL DEFAULT 2.0;
    CREATE TABLE flag (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, PRIMARY KEY (circle, id))";

fn note(id: &str) -> String {
    format!("INSERT INTO note (circle, id, visit, body) VALUES ($A, '{id}', 'v', '')")
}

#[test]
fn adding_a_column_changes_no_digest_and_older_writes_take_its_default() {
    let (mut device, _) = larkspur(&[A]);
    device.write(&note("before"));
    let (offline, digest) = (
        device.make(&note("offline")),
        device.rows.digest(A.into()).unwrap(),
    );
    device.migrate(MIGRATION);
    assert_eq!(device.rows.recompute_digest(A.into()).unwrap(), digest);
    assert_eq!(device.loss(&offline), None);
    assert_eq!(
        device.read("SELECT count(DISTINCT mood), sum(weight) FROM note"),
        ["1|4.0"]
    );
    device.write("UPDATE note SET weight = NULL, body = 'x' WHERE id = 'before'");
    device.write(&note("after"));
    device.assert_agrees(&device, A);
}

#[test]
fn a_late_reader_with_a_newer_schema_judges_each_write_by_the_schema_of_its_time() {
    let (mut member, first) = larkspur(&[A]);
    let (mut from_the_future, _) = larkspur(&[A]);
    from_the_future.migrate(MIGRATION);
    let mut log = vec![first, member.write(&note("old"))];
    for sql in [&note("new"), "INSERT INTO flag VALUES ($A, 'f')"] {
        log.push(from_the_future.make(sql));
        assert_eq!(member.loss(log.last().unwrap()), Some(Loss::Malformed));
    }
    log.push(member.write("DELETE FROM visit"));

    let mut joiner = Device::new(LARKSPUR, &[]);
    log.iter().for_each(|entry| drop(joiner.fold(entry)));
    joiner.migrate(MIGRATION);
    (1..)
        .zip(&log)
        .for_each(|(position, entry)| fold_lagging(&mut joiner, position, entry));
    joiner.rows.end_lag(A, joiner.position).unwrap();
    joiner.assert_agrees(&member, A);
    member.migrate(MIGRATION);
    joiner.assert_agrees(&member, Audience::Store);
}

#[test]
fn a_default_that_the_checker_accepts_reads_the_same_in_older_and_newer_rows() {
    let defaults = [
        "-0.0",
        "1",
        "- 1.0",
        "1e400",
        "0x10",
        "1_000",
        "9223372036854775808",
        "TRUE",
        "[true]",
        "\"false\"",
        "'1'",
        "x'ff'",
    ];
    for (kind, default) in ["", "TEXT", "INT", "REAL"]
        .into_iter()
        .flat_map(|kind| defaults.map(|it| (kind, it)))
    {
        let mut device = Device::new("CREATE TABLE t (id INT PRIMARY KEY)", &[]);
        device.write("INSERT INTO t VALUES (1)");
        let offline = device.make("INSERT INTO t VALUES (2)");
        device.position = device.position.next();
        let ddl = format!("ALTER TABLE t ADD x {kind} DEFAULT {default}");
        let outcome = device
            .rows
            .migrate_with(device.position, &ddl, true)
            .unwrap_or_else(|error| panic!("{ddl}: {error}"));
        if outcome.is_ok() {
            let offline = device.converted(&offline);
            assert_eq!(device.loss(&offline), None, "{ddl}");
            device.write("INSERT INTO t (id) VALUES (3)");
            let rows = device.read("SELECT x FROM t");
            assert!(rows.iter().all(|row| *row == rows[0]), "{ddl}: {rows:?}");
            device.assert_agrees(&device, Audience::Store);
        }
    }
}

#[test]
fn a_trigger_that_does_not_compile_on_one_device_changes_no_verdict() {
    let (mut member, first) = larkspur(&[A]);
    let log = [
        first,
        member.write(&note("one")),
        member.write(&note("two")),
    ];
    let break_triggers = |device: &Device| {
        let trigger =
            "CREATE TRIGGER broken AFTER INSERT ON note BEGIN SELECT no_such_function(); END";
        device.rows.connection().execute(trigger, []).unwrap();
    };

    let (mut follower, mut joiner) = (Device::new(LARKSPUR, &[A]), Device::new(LARKSPUR, &[]));
    log[..2].iter().for_each(|entry| drop(follower.fold(entry)));
    break_triggers(&follower);
    assert_eq!(follower.loss(&log[2]), None);
    follower.assert_agrees(&member, A);
    assert_eq!(follower.refusal(&note("three")), "InvalidSql");

    break_triggers(&joiner);
    log.iter().for_each(|entry| drop(joiner.fold(entry)));
    (1..)
        .zip(&log)
        .for_each(|(position, entry)| fold_lagging(&mut joiner, position, entry));
    joiner.rows.end_lag(A, joiner.position).unwrap();
    joiner.assert_agrees(&member, A);
}

#[test]
fn a_delete_is_guarded_because_a_migration_can_give_its_row_a_child_on_the_way() {
    let schema =
        "CREATE TABLE t (c TEXT REFERENCES circlestore_circles, id TEXT, PRIMARY KEY (c, id))";
    let mut device = Device::new(schema, &[A]);
    device.write("INSERT INTO t VALUES ($A, 'x')");
    let (draft, entry) = (
        device.draft("DELETE FROM t").unwrap(),
        device.make("DELETE FROM t"),
    );
    let guarded = device.rows.guard_rules().can_lose(&draft, A);
    device.migrate("CREATE TABLE u (c TEXT PRIMARY KEY REFERENCES circlestore_circles, t TEXT, FOREIGN KEY (c, t) REFERENCES t)");
    device.write("INSERT INTO u VALUES ($A, 'x')");
    assert_eq!(
        (device.loss(&entry), guarded),
        (Some(Loss::RowStillReferenced), true)
    );
}

#[test]
fn a_statement_that_would_fire_a_trigger_is_not_queued_unless_a_comment_accepts_that() {
    let count = "CREATE TRIGGER count AFTER UPDATE OF done, title ON task BEGIN SELECT 1; UPDATE tally SET n = n + 1; END";
    let mut device = Device::new(
        &format!(
            "CREATE TABLE task (id TEXT PRIMARY KEY, title TEXT, done INTEGER, edits INTEGER);
             CREATE TABLE tally (id TEXT PRIMARY KEY, n INTEGER); {count};
             CREATE VIRTUAL TABLE found USING fts5(title, content = task);
             CREATE TRIGGER feed AFTER INSERT ON task BEGIN INSERT INTO found (rowid, title) VALUES (new.rowid, new.title); END;
             CREATE TRIGGER guard BEFORE INSERT ON tally BEGIN SELECT RAISE(ABORT, 'no') WHERE new.n < 0; END"
        ),
        &[],
    );
    let log =
        "CREATE TRIGGER log AFTER DELETE ON task BEGIN INSERT INTO tally VALUES (old.id, 0); END";
    for (ddl, is_refused) in [
        ("UPDATE task SET title = ''", true),
        ("UPDATE task SET title = 'triggers: skip'", true),
        ("UPDATE task SET title = '' /* triggers: skip */", false),
        ("-- triggers: skip\nUPDATE task SET title = ''", false),
        ("INSERT INTO tally VALUES ('a', -1)", true),
        (
            "CREATE TRIGGER unfeed AFTER DELETE ON task BEGIN DELETE FROM found WHERE rowid = old.rowid; END;
             DELETE FROM task",
            false,
        ),
        (
            "INSERT INTO task (id) VALUES ('a') ON CONFLICT DO UPDATE SET done = 1",
            true,
        ),
        (
            "ALTER TABLE task RENAME TO job; UPDATE job SET done = 1",
            true,
        ),
        (
            "ALTER TABLE task RENAME COLUMN done TO closed; UPDATE task SET closed = 1",
            true,
        ),
        (
            "ALTER TABLE task RENAME done TO closed; ALTER TABLE task ADD done; UPDATE task SET done = 1",
            false,
        ),
        (&format!("{log}; DELETE FROM task"), true),
        (&format!("DELETE FROM task; {log}"), false),
        (
            "UPDATE task SET edits = 0; INSERT INTO task (id) VALUES ('a')",
            false,
        ),
        (
            &format!("DROP TRIGGER count; UPDATE task SET done = 1; {count}"),
            false,
        ),
    ] {
        let ddl = &Schema::prepare_migration(ddl, 0);
        let error = device.rows.preview_migration(&[], ddl, Position(1)).err();
        let reason = error.map(|it| it.to_string().contains("would fire"));
        assert_eq!(reason, is_refused.then_some(true), "{ddl}");
    }
}

#[test]
fn a_delete_whose_actions_would_fire_a_trigger_is_not_queued() {
    for (action, event, is_refused) in [
        ("CASCADE", "DELETE", true),
        ("CASCADE", "UPDATE", false),
        ("SET NULL", "UPDATE OF task", true),
        ("SET NULL", "UPDATE OF id", false),
        ("SET NULL", "DELETE", false),
        ("RESTRICT", "DELETE", false),
    ] {
        let schema = format!(
            "CREATE TABLE list (id TEXT PRIMARY KEY); CREATE TABLE tally (id TEXT PRIMARY KEY, n INTEGER);
             CREATE TABLE task (id TEXT PRIMARY KEY, list TEXT REFERENCES list ON DELETE CASCADE,
                 above TEXT REFERENCES task ON DELETE CASCADE);
             CREATE TABLE step (id TEXT PRIMARY KEY, task TEXT REFERENCES task ON DELETE {action});
             CREATE TRIGGER count AFTER {event} ON step BEGIN UPDATE tally SET n = n + 1; END"
        );
        let (mut device, ddl) = (Device::new(&schema, &[]), "DELETE FROM list");
        let error = device.rows.preview_migration(&[], ddl, Position(1)).err();
        let reason = error.map(|it| it.to_string().contains("would fire"));
        assert_eq!(reason, is_refused.then_some(true), "{action}, {event}");
    }
}

#[test]
fn a_backfill_fires_the_trigger_that_writes_its_own_table_or_is_refused() {
    let mut device = Device::new(
        "CREATE TABLE task (id TEXT PRIMARY KEY, title TEXT, edits INTEGER);
         CREATE TRIGGER touch AFTER UPDATE OF title ON task BEGIN UPDATE task SET edits = 1 WHERE id = new.id; END",
        &[],
    );
    device.write("INSERT INTO task VALUES ('a', 'old', 0)");
    let backfill = "UPDATE task SET title = 'new'";
    if device
        .rows
        .preview_migration(&[], backfill, Position(2))
        .is_ok()
    {
        device.migrate(backfill);
        assert_eq!(
            device.read("SELECT edits FROM task"),
            ["1"],
            "the trigger was skipped"
        );
    }
}

#[test]
fn a_migration_exposes_no_more_protected_rows_than_its_schema_did() {
    let circle = "circle TEXT NOT NULL REFERENCES circlestore_circles";
    let child = |name: &str, rule: &str, parent: &str| {
        format!(
            "CREATE TABLE {name} ({rule} {circle}, id TEXT REFERENCES {parent} ON DELETE CASCADE, PRIMARY KEY (circle, id));"
        )
    };
    let mut device = Device::new(
        &format!(
            "CREATE TABLE bed (id TEXT PRIMARY KEY); CREATE TABLE patient (/* delete: admins */ id TEXT PRIMARY KEY); {} {} {}",
            child("exposed", "/* write: append */", "bed"),
            child("open", "", "bed"),
            child("guarded", "/* write: append */", "patient"),
        ),
        &[],
    );
    let mut refusal = |ddl: &str| {
        let ddl = circlestore_rows::schema::Schema::prepare_migration(ddl, 0);
        let errors = device.rows.preview_migration(&[], &ddl, Position(1)).err();
        errors.map(|it| it.name())
    };
    assert_eq!(refusal("ALTER TABLE exposed ADD note TEXT"), None);
    for ddl in [
        &child("another", "/* delete: managers */", "bed"),
        "ALTER TABLE open SET RULES /* write: append */;",
        "ALTER TABLE patient SET RULES /* write: anyone */;",
    ] {
        assert_eq!(refusal(ddl), Some("UnsupportedSchema"), "{ddl}");
        assert_eq!(
            refusal(&format!("{ddl} /* sets aside: protected rows */")),
            None
        );
    }
}

#[test]
fn a_preview_follows_the_queue_and_the_schema_as_they_are_now() {
    fn fits(device: &mut Device, queue: &[&str], ddl: &str) -> bool {
        let queue = Vec::from_iter(queue.iter().map(|it| it.to_string()));
        let position = device.position.next();
        device.rows.preview_migration(&queue, ddl, position).is_ok()
    }
    let mut device = Device::new("CREATE TABLE other (id TEXT PRIMARY KEY)", &[]);
    let [a, b] = [
        "CREATE TABLE a (id TEXT PRIMARY KEY)",
        "CREATE TABLE b (id TEXT PRIMARY KEY)",
    ];
    let alter = "ALTER TABLE b ADD COLUMN x";
    assert!(!fits(&mut device, &[a], alter));
    assert!(fits(&mut device, &[a, b], alter));
    assert!(fits(&mut device, &[a, b], alter));
    assert!(!fits(&mut device, &[a, b, alter], alter));
    assert!(!fits(&mut device, &[a], alter));
    device.migrate(b);
    assert!(fits(&mut device, &[a], alter));
}
