//! The bound on a row's size splits neither a spanning write nor a circle's readers.

use circlestore_protocol::{Audience, MigrationTerms, Position, StoreFormat};
use circlestore_rows::{ImportMode, Loss, RowChange, WritePurpose};

use crate::{
    device::{A, BEN, Device, Entry},
    late_circles::fold_lagging,
};

const SCHEMA: &str = "
    CREATE TABLE patient (id INTEGER PRIMARY KEY);
    CREATE TABLE form (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER,
        patient INTEGER REFERENCES patient ON DELETE CASCADE, a, b, c, d, e, f, PRIMARY KEY (circle, id))";
const FIRST_ROWS: &str =
    "INSERT INTO patient VALUES (1); INSERT INTO form (circle, id, patient) VALUES ($A, 1, 1)";

fn fill(column: char, bytes: usize) -> String {
    format!("UPDATE form SET {column} = zeroblob({bytes})")
}

/// A form of 8,000,000 bytes, which is 388,608 short of the bound, and the log that made it.
fn nearly_full(schema: &str) -> (Device, Vec<Entry>) {
    let mut device = Device::new(schema, &[A]);
    let mut log = vec![device.write(FIRST_ROWS)];
    log.extend(('a'..='d').map(|column| device.write(&fill(column, 2_000_000))));
    (device, log)
}

#[test]
fn a_spanning_write_that_the_bound_could_stop_in_its_circle_is_guarded_against_every_write() {
    let upsert = SCHEMA.replace("f, PRIMARY", "f /* merge: upsert */, PRIMARY");
    let mut losses = 0;
    for bytes in [100, 100_000, 300_000] {
        let insert = format!(
            "INSERT INTO form (circle, id, patient, f) VALUES ($A, 1, 1, zeroblob({bytes}))"
        );
        for (schema, change) in [(SCHEMA, fill('f', bytes)), (&upsert, insert)] {
            let (mut device, log) = nearly_full(schema);
            let mut author = Device::new(schema, &[A]);
            let mut first = log[0].clone();
            first
                .parts
                .truncate(if change.starts_with("INSERT") { 1 } else { 2 });
            author.fold(&first);
            let draft = author
                .draft(&format!("INSERT INTO patient VALUES (2); {change}"))
                .unwrap();
            let guard = author.rows.guard_rules().guard(&draft, A, Position::START);
            let is_guarded = guard.is_some_and(|it| it.tags.is_none());
            assert_eq!(is_guarded, bytes == 300_000 || schema == upsert, "{change}");

            device.write(&fill('e', 388_550));
            let loss = device.loss(&Entry::new(draft.parts));
            assert!(is_guarded || loss.is_none(), "{change} loses alone");
            losses += usize::from(loss.is_some());
        }
    }
    assert_eq!(losses, 1);
}

#[test]
fn a_column_that_is_added_later_does_not_count_towards_the_bound_when_a_circle_is_replayed() {
    let (mut member, mut log) = nearly_full(SCHEMA);
    log.push(member.write(&fill('e', 388_550)));
    let mut joiner = Device::new(SCHEMA, &[]);
    log.iter().for_each(|entry| drop(joiner.fold(entry)));
    let ddl = format!(
        "ALTER TABLE form ADD COLUMN g TEXT DEFAULT '{}'",
        "x".repeat(100)
    );
    member.migrate(&ddl);
    joiner.migrate(&ddl);
    for (position, entry) in (1..).zip(&log) {
        fold_lagging(&mut joiner, position, entry);
    }
    joiner.rows.end_lag(A, joiner.position).unwrap();
    assert_eq!(joiner.read("SELECT length(e) FROM form"), ["388550"]);
    joiner.assert_agrees(&member, A);
}

#[test]
fn a_row_beyond_the_bound_that_was_set_aside_can_be_restored() {
    let mut device = Device::new(SCHEMA, &[A]);
    let formats = [
        (Position::START, StoreFormat::FIRST),
        (Position(7), StoreFormat::SIX),
    ];
    device.rows.set_formats(&formats[..1]).unwrap();
    device.write(FIRST_ROWS);
    for column in 'a'..='e' {
        device.write_unchecked(&fill(column, 2_000_000));
    }
    device.rows.set_formats(&formats).unwrap();
    let delete = device.write("DELETE FROM patient");
    let restore = device.rows.resolver().draft_restoration(delete.id, None);
    assert_eq!(device.loss(&Entry::new(restore.unwrap().parts)), None);
    assert_eq!(device.read("SELECT length(e) FROM form"), ["2000000"]);
    assert_eq!(
        device.refusal(&fill('f', 2_000_000)),
        Loss::CheckFailed.name()
    );
}

/// A patient and a form of 10 MB each from before format 6, and a small patient.
fn with_rows_beyond_the_bound() -> Device {
    let schema = SCHEMA.replace("PRIMARY KEY);", "PRIMARY KEY, a, b, c, d, e);");
    let mut device = Device::new(&schema, &[A]);
    let mut formats = vec![(Position::START, StoreFormat::FIRST)];
    device.rows.set_formats(&formats).unwrap();
    device.write(&FIRST_ROWS.replace("patient VALUES (1)", "patient (id) VALUES (1), (2)"));
    for column in 'a'..='e' {
        let sql = format!("UPDATE form SET {column} = hex(zeroblob(1000000))");
        device.write_unchecked(&sql);
        device.write_unchecked(&(sql.replace("form", "patient") + " WHERE id = 1"));
    }
    formats.push((device.position, StoreFormat::SIX));
    device.rows.set_formats(&formats).unwrap();
    device
}

#[test]
fn a_deleted_row_beyond_the_bound_comes_back_by_an_undo_or_a_restore() {
    let sizes = "SELECT length(a) + length(b) + length(c) + length(d) + length(e) FROM";
    let sizes = format!("{sizes} patient WHERE id = 1 UNION ALL {sizes} form");
    for (table, is_undone) in [("patient", true), ("form", true), ("patient", false)] {
        let mut device = with_rows_beyond_the_bound();
        let six = device.position;
        let delete = device.write(&format!("DELETE FROM {table}"));
        // A store is raised before anything more is written to it.
        let formats = [
            (Position::START, StoreFormat::FIRST),
            (six, StoreFormat::SIX),
            (device.position.next(), StoreFormat::SEVEN),
        ];
        device.rows.set_formats(&formats).unwrap();
        if is_undone {
            device.undo(&delete, BEN);
            assert_eq!(device.read("SELECT id FROM patient"), ["1", "2"]);
        } else {
            let steps = device.rows.restore_planner().plan_parents(delete.id, None);
            for step in steps.unwrap() {
                let draft = device.rows.restore_planner().draft_step(step).unwrap();
                assert_eq!(device.loss(&Entry::new(draft.parts)), None);
            }
            let restore = device.rows.resolver().draft_restoration(delete.id, None);
            assert_eq!(device.loss(&Entry::new(restore.unwrap().parts)), None);
        }
        assert_eq!(device.read(&sizes), ["10000000"; 2]);
    }
}

/// Runs a migration whose mark is from before migrations had a bound on rows.
fn migrate_unbounded(device: &mut Device, ddl: &str) {
    let terms = MigrationTerms::Chained {
        destroy: true,
        follows: Default::default(),
        salt: *b"rev1+r3, no more",
    };
    device.position = device.position.next();
    let outcome = device.rows.migrate_under(device.position, ddl, terms);
    outcome.unwrap().unwrap();
}

/// A patient with 1.6 MB of control characters, and a small one.
fn with_two_patients() -> Device {
    let mut device = Device::new(
        "CREATE TABLE patient (id INTEGER PRIMARY KEY, a, b, c, d, e, f)",
        &[],
    );
    let text = "replace(hex(zeroblob(800000)), '0', char(1))";
    device.write(&format!(
        "INSERT INTO patient (id, a) VALUES (1, {text}), (2, 'x')"
    ));
    device
}

/// Undoes the delete of both, after an unbounded migration has enlarged them by this assignment.
fn patients_back_after(assignment: &str) -> (Vec<String>, usize) {
    let mut device = with_two_patients();
    migrate_unbounded(&mut device, &format!("UPDATE patient SET {assignment}"));
    let delete = device.write("DELETE FROM patient");
    let (_, left) = device.undo(&delete, BEN);
    (device.read("SELECT id FROM patient"), left)
}

#[test]
fn a_row_that_no_write_could_carry_comes_back() {
    for assignment in ["a = a || a", "b = a, c = a, d = a, e = a, f = a"] {
        assert_eq!(
            patients_back_after(assignment),
            (vec!["1".into(), "2".into()], 0)
        );
    }
}

/// A rebuild of the patients that gives `a` this value.
fn rebuild_with(value: &str) -> String {
    format!(
        "CREATE TABLE new (id INTEGER PRIMARY KEY, a, b, c, d, e, f, g);
         INSERT INTO new (id, a) SELECT id, {value} FROM patient;
         DROP TABLE patient; ALTER TABLE new RENAME TO patient"
    )
}

#[test]
fn a_migration_loses_if_it_makes_a_store_row_that_no_undo_could_bring_back() {
    for ddl in [
        "UPDATE patient SET a = a || a",
        "UPDATE patient SET b = a, c = a, d = a, e = a, f = a",
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, a); INSERT INTO copy SELECT id, hex(a) FROM patient",
        &rebuild_with("a || a"),
    ] {
        let mut device = with_two_patients();
        let error = device.try_migrate(ddl).expect_err(ddl).to_string();
        assert!(error.contains("no write can carry"), "{error}");
        let delete = device.write("DELETE FROM patient");
        assert_eq!(device.undo(&delete, BEN).1, 0);
        let lengths = device.read("SELECT length(a) FROM patient");
        assert_eq!(lengths, ["1600000", "1"]);
    }
}

#[test]
fn the_longest_value_that_a_migration_can_make_comes_back() {
    let grow = |by| format!("UPDATE patient SET a = a || substr(a, 1, {by})");
    let (mut device, most) = (with_two_patients(), (2 << 20) - (4 << 10));
    assert!(device.try_migrate(&grow(most - 1_599_999)).is_err());
    device.migrate(&grow(most - 1_600_000));
    // What it only has on the way does not count.
    device.migrate("UPDATE patient SET b = a || a; UPDATE patient SET b = length(b)");
    let delete = device.write("DELETE FROM patient");
    assert_eq!(device.undo(&delete, BEN).1, 0);
    let length = device.read("SELECT max(length(a)) FROM patient");
    assert_eq!(length, [most.to_string()]);
}

#[test]
fn a_row_that_is_too_large_already_stops_no_later_migration_of_its_table() {
    let mut device = with_two_patients();
    migrate_unbounded(&mut device, "UPDATE patient SET a = a || a");
    device.migrate("UPDATE patient SET b = 1");
    device.migrate(&rebuild_with("upper(a)"));
    device.migrate("UPDATE patient SET b = a; ALTER TABLE patient DROP COLUMN a");
    // Nor does it let another row grow as large.
    let ddl = "UPDATE patient SET c = substr(b, 1, 3000000), b = NULL; INSERT INTO patient (id, c) SELECT 3, c FROM patient WHERE id = 1";
    let error = device.try_migrate(ddl).unwrap_err().to_string();
    assert!(error.contains("no write can carry"), "{error}");
}

#[test]
fn a_deleted_row_with_a_value_larger_than_a_write_comes_back() {
    assert_eq!(patients_back_after("a = a || a").1, 0, "it stays deleted");
}

#[test]
fn a_circles_row_whose_value_a_migration_has_doubled_comes_back() {
    let mut device = Device::new(SCHEMA, &[A]);
    device.write(FIRST_ROWS);
    device.write("UPDATE form SET a = hex(zeroblob(800000))");
    device.migrate("UPDATE form SET a = a || a");
    let delete = device.write("DELETE FROM form");
    assert_eq!(device.undo(&delete, BEN).1, 0, "it stays deleted");
}

/// An update of a form to so many of one character, as a dishonest device could send it.
fn overwriting(column: char, (character, count): (&str, usize), purpose: WritePurpose) -> Entry {
    let mut author = Device::new(SCHEMA, &[A]);
    author.write(FIRST_ROWS);
    let mut entry = author.make(&fill(column, 1));
    let part = entry.parts[0].1.as_mut().unwrap();
    (part.terms.purpose, part.identities) = (purpose, Default::default());
    if let RowChange::Update { values, .. } = &mut part.changes[0] {
        values[0].1 = character.repeat(count).into();
    }
    entry
}

#[test]
fn a_refill_opens_no_way_to_a_row_whose_json_is_too_long_for_a_checkpoint() {
    let mut device = Device::new(SCHEMA, &[A]);
    device.write(FIRST_ROWS);
    let mut loss =
        |character, purpose| device.loss(&overwriting('a', (character, 9 << 20), purpose));
    assert_eq!(loss("\u{1}", WritePurpose::Refill), Some(Loss::CheckFailed));
    assert_eq!(loss("x", WritePurpose::Refill), None);
    assert_eq!(loss("\u{1}", WritePurpose::Edit), Some(Loss::CheckFailed));
}

#[test]
fn in_format_5_a_refill_counts_as_a_part_that_does_not_parse() {
    let refill = overwriting('a', ("x", 1), WritePurpose::Refill);
    let mut unparsed = refill.clone();
    unparsed.parts[0].1 = None;
    let first_rows = Device::new(SCHEMA, &[A]).make(FIRST_ROWS);
    let [one, other] = [refill, unparsed].map(|entry| {
        let mut device = Device::new(SCHEMA, &[A]);
        let formats = [(Position::START, StoreFormat::FIRST)];
        device.rows.set_formats(&formats).unwrap();
        device.fold(&first_rows);
        assert_eq!(device.loss(&entry), Some(Loss::Malformed));
        device
    });
    one.assert_agrees(&other, A);
}

/// Each of these characters takes six bytes in JSON, and SQLite holds 10^9.
#[test]
#[ignore = "it needs 4 GB of memory"]
fn in_format_5_a_row_whose_text_no_conflict_can_hold_does_not_stop_its_circle() {
    let schema = SCHEMA.replace("PRIMARY KEY);", "PRIMARY KEY, notes);");
    for sql in ["UPDATE form SET a = 1", "UPDATE patient SET notes = 1"] {
        let mut device = Device::new(&schema, &[A]);
        device
            .rows
            .set_formats(&[(Position::START, StoreFormat::FIRST)])
            .unwrap();
        device.write("INSERT INTO patient (id) VALUES (1); INSERT INTO form (circle, id, patient, b) VALUES ($A, 1, 1, 'kept')");
        let delete = device.make("DELETE FROM patient");
        let mut grow = device.make(sql);
        if let RowChange::Update { values, .. } = &mut grow.parts[0].1.as_mut().unwrap().changes[0]
        {
            values[0].1 = "\u{1}".repeat(170_000_000).into();
        }
        assert_eq!(device.loss(&grow), None);
        assert_eq!(device.loss(&delete), None);
        assert_eq!(
            device.read("SELECT content ->> 'b' FROM circlestore_conflicts"),
            ["kept"]
        );
    }
}

#[test]
fn a_deleted_row_that_is_too_long_for_a_checkpoint_does_not_stop_checkpoints() {
    let schema = "CREATE TABLE patient (id INTEGER PRIMARY KEY, a, b, c, d, e, f, g, h)";
    let (mut device, mut joiner) = (Device::new(schema, &[]), Device::new(schema, &[]));
    let text = "printf('%.*c', 1900000, char(1))";
    device.write(&format!(
        "INSERT INTO patient (id, a) VALUES (1, {text}), (2, 'x')"
    ));
    for ddl in [
        "UPDATE patient SET a = a || a",
        "UPDATE patient SET a = a || a",
        "UPDATE patient SET b = a, c = a, d = a, e = a, f = a, g = a, h = a",
    ] {
        migrate_unbounded(&mut device, ddl);
    }
    let delete = device.write("DELETE FROM patient");
    let checkpoint = device.publish(Audience::Store, None);
    joiner.load(&checkpoint, ImportMode::Install).unwrap();
    assert_eq!(joiner.undo(&delete, BEN).1, 1);
    assert_eq!(joiner.read("SELECT id FROM patient"), ["2"]);
}

/// A patient with a value that only just fits in a write.
fn with_a_nearly_full_write() -> Device {
    let mut device = with_two_patients();
    device.write("UPDATE patient SET a = zeroblob((2 << 20) - 1000) WHERE id = 1");
    device
}

#[test]
fn a_value_that_a_member_has_written_stops_no_migration_that_only_moves_it() {
    for (ddl, table, column) in [
        (
            "ALTER TABLE patient ADD COLUMN g BLOB; UPDATE patient SET g = a; ALTER TABLE patient DROP COLUMN a",
            "patient",
            "g",
        ),
        (
            "CREATE TABLE scan (name TEXT PRIMARY KEY, body);
             INSERT INTO scan SELECT 'scan of patient ' || id, a FROM patient; DROP TABLE patient",
            "scan",
            "body",
        ),
        ("UPDATE patient SET id = id + 10", "patient", "a"),
    ] {
        let mut device = with_a_nearly_full_write();
        device.try_migrate(ddl).expect(ddl);
        let delete = device.write(&format!("DELETE FROM {table}"));
        assert_eq!(device.undo(&delete, BEN).1, 0, "{ddl}");
        let length = device.read(&format!("SELECT max(length({column})) FROM {table}"));
        assert_eq!(length, ["2096152"]);
    }
}

#[test]
fn a_migration_cannot_lengthen_a_value_that_only_just_fits_in_a_write() {
    let ddl = "UPDATE patient SET a = hex(a)";
    let error = with_a_nearly_full_write().try_migrate(ddl).expect_err(ddl);
    assert!(error.to_string().contains("no write can carry"), "{error}");
}

#[test]
fn a_table_that_a_migration_drops_again_may_have_had_longer_values() {
    with_two_patients().migrate(
        "CREATE TABLE scratch (id INTEGER PRIMARY KEY, a); INSERT INTO scratch SELECT id, a || a FROM patient;
         DROP TABLE scratch",
    );
}

/// The circle's value is the longest of all, and only its member has it. The store's longest is in another table.
#[test]
fn a_migrations_bound_is_the_same_for_a_member_an_outsider_and_a_device_that_has_loaded() {
    let schema = format!("{SCHEMA}; CREATE TABLE scan (id INTEGER PRIMARY KEY, body)");
    let (mut member, mut outsider) = (Device::new(&schema, &[A]), Device::new(&schema, &[]));
    let (longest, mut joiner) = ((2 << 20) - 2000, Device::new(&schema, &[]));
    for sql in [
        FIRST_ROWS,
        &fill('a', longest + 1000),
        &format!("INSERT INTO scan VALUES (1, zeroblob({longest}))"),
        &format!("INSERT INTO scan VALUES (2, zeroblob({longest} + 500))"),
        "DELETE FROM scan WHERE id = 2",
    ] {
        assert_eq!(outsider.loss(&member.write(sql)), None);
    }
    let checkpoint = member.publish(Audience::Store, None);
    joiner.load(&checkpoint, ImportMode::Install).unwrap();
    joiner.position = member.position;
    let add = |bytes| {
        format!(
            "ALTER TABLE patient ADD COLUMN photo; UPDATE patient SET photo = zeroblob({bytes})"
        )
    };
    for device in [&mut member, &mut outsider, &mut joiner] {
        let error = device.try_migrate(&add(longest + 1)).unwrap_err();
        assert!(error.to_string().contains("no write can carry"), "{error}");
        device.migrate(&add(longest));
    }
    member.assert_agrees(&outsider, Audience::Store);
    member.assert_agrees(&joiner, Audience::Store);
}

#[test]
fn a_migration_can_measure_the_widest_table_and_one_with_odd_names() {
    let columns = Vec::from_iter((0..500).map(|it| format!("c{it}")));
    let (all, key) = (columns.join(", "), columns[..250].join(", "));
    let mut device = Device::new(
        &format!(
            r#"CREATE TABLE wide ({all}, PRIMARY KEY ({key}));
               CREATE TABLE "a ""b" (id REAL PRIMARY KEY, "max(" TEXT, twice AS (id * 2), gone)"#
        ),
        &[],
    );
    device.write(r#"INSERT INTO "a ""b" (id) VALUES (0.1)"#);
    device.migrate(r#"ALTER TABLE "a ""b" DROP COLUMN gone"#);
    device.migrate(r#"UPDATE "a ""b" SET "max(" = twice"#);
}

/// A delete that has been forgotten, of a parent whose value a migration has made 3.2 MB long. Also that value.
fn with_a_long_parent_forgotten(half: &str, whole: &str) -> (Device, Entry, Vec<String>) {
    let mut device = Device::new(&SCHEMA.replace("KEY);", "KEY, a);"), &[A]);
    device.write(&format!("INSERT INTO patient VALUES (1, {half}); INSERT INTO form (circle, id, patient) VALUES ($A, 1, 1)"));
    migrate_unbounded(&mut device, &format!("UPDATE patient SET a = {whole}"));
    let value = device.read("SELECT a FROM patient");
    let delete = device.write("DELETE FROM patient");
    device.forget_all();
    (device, delete, value)
}

/// Folds at most so many of the writes that go ahead of the restore, and returns them.
fn bring_back_parents(device: &mut Device, delete: &Entry, most: usize) -> Vec<Entry> {
    let steps = device.rows.restore_planner().plan_parents(delete.id, None);
    let fold = |step| {
        let parts = device
            .rows
            .restore_planner()
            .draft_step(step)
            .unwrap()
            .parts;
        assert!(
            parts[&Audience::Store].encode().len() <= circlestore_protocol::limits::WRITE_BYTES
        );
        let entry = Entry::new(parts);
        assert_eq!(device.loss(&entry), None);
        entry
    };
    steps.unwrap().into_iter().take(most).map(fold).collect()
}

#[test]
fn after_the_retention_a_restore_brings_back_a_parent_with_a_value_larger_than_a_write() {
    let text = ("replace(hex(zeroblob(270000)), '0', '€')", "a || a");
    let blob = ("zeroblob(1600000)", "CAST(a || a AS BLOB)");
    for ((half, whole), first_try) in [(text, 0), (blob, 2), (text, 3)] {
        let (mut device, delete, value) = with_a_long_parent_forgotten(half, whole);
        bring_back_parents(&mut device, &delete, first_try);
        bring_back_parents(&mut device, &delete, usize::MAX);
        let restore = device.rows.resolver().draft_restoration(delete.id, None);
        assert_eq!(device.loss(&Entry::new(restore.unwrap().parts)), None);
        assert!(device.read("SELECT a FROM patient") == value);
        assert_eq!(device.read("SELECT patient FROM form"), ["1"]);
    }
}

#[test]
fn a_restore_that_was_cut_off_after_its_inserts_fills_in_only_what_nobody_has_edited() {
    let mut device = Device::new(
        "CREATE TABLE scan (id INT PRIMARY KEY, pair INT REFERENCES scan ON DELETE CASCADE, front BLOB NOT NULL, back /* merge: first */);
         CREATE TABLE finding (circle TEXT PRIMARY KEY REFERENCES circlestore_circles, scan INT REFERENCES scan ON DELETE CASCADE)",
        &[A],
    );
    device.write("INSERT INTO scan VALUES (1, NULL, zeroblob(1500000), NULL)");
    device.write("UPDATE scan SET back = hex(zeroblob(700000))");
    device.write("INSERT INTO scan VALUES (2, 1, zeroblob(1500000), NULL)");
    device.write("UPDATE scan SET pair = 2 WHERE id = 1; INSERT INTO finding VALUES ($A, 2)");
    let delete = device.write("DELETE FROM scan WHERE id = 1");
    device.forget_all();
    let steps = device.rows.restore_planner().plan_parents(delete.id, None);
    let mut steps = steps.unwrap().into_iter();
    while device.read("SELECT id FROM scan").len() < 2 {
        let draft = device
            .rows
            .restore_planner()
            .draft_step(steps.next().unwrap());
        assert_eq!(device.loss(&Entry::new(draft.unwrap().parts)), None);
    }
    assert!(steps.next().is_some(), "the restore is not cut off");
    device.write(
        "UPDATE scan SET back = 'edited' WHERE id = 1; UPDATE scan SET front = x'00' WHERE id = 2",
    );

    assert_eq!(crate::undeleting::restore(&mut device, &delete), Ok(()));
    let scans = "SELECT pair, length(front), ifnull(substr(back, 1, 9), '') FROM scan ORDER BY id";
    assert_eq!(device.read(scans), ["2|1500000|edited", "1|1|"]);
    assert_eq!(device.read("SELECT scan FROM finding"), ["2"]);
}

#[test]
fn a_piece_of_a_long_value_is_appended_only_to_the_pieces_before_it() {
    let (mut device, delete, _) = with_a_long_parent_forgotten("hex(zeroblob(800000))", "a || a");
    let append = bring_back_parents(&mut device, &delete, 3).remove(2);
    assert_eq!(device.loss(&append), Some(Loss::ChangedSinceRead));
    device.write("UPDATE patient SET a = '00'");
    assert_eq!(device.loss(&append), Some(Loss::ChangedSinceRead));
    assert!(bring_back_parents(&mut device, &delete, usize::MAX).is_empty());
}

// Known issue K72.
#[test]
#[should_panic(expected = "the parent cannot come back")]
fn after_the_retention_a_long_value_comes_back_although_a_check_takes_it_only_whole() {
    let mut device = Device::new(
        &SCHEMA.replace("KEY);", "KEY, a CHECK (a ISNULL OR json_valid(a)));"),
        &[A],
    );
    device.write("INSERT INTO patient VALUES (1, json_quote(hex(zeroblob(800000)))); INSERT INTO form (circle, id, patient) VALUES ($A, 1, 1)");
    migrate_unbounded(
        &mut device,
        "UPDATE patient SET a = '[' || a || ',' || a || ']'",
    );
    let delete = device.write("DELETE FROM patient");
    device.forget_all();
    let steps = device.rows.restore_planner().plan_parents(delete.id, None);
    for step in steps.expect("the parent cannot come back") {
        let draft = device.rows.restore_planner().draft_step(step).unwrap();
        assert_eq!(
            device.loss(&Entry::new(draft.parts)),
            None,
            "the parent cannot come back"
        );
    }
}
