//! Writes and deletes that cross from the store into circles.

use circlestore_protocol::{Audience, Position, Subject, Tag, WriteId};
use circlestore_rows::{Draft, Loss, Undo, schema::TrueSummary};

use crate::device::{A, B, Device, Entry, LARKSPUR, larkspur};

const ADD_NOTE: &str =
    "INSERT INTO note (circle, id, visit, body, written_at) VALUES ($A, 'n', 'v', 'well', '')";
const NOTE: &str = r#"note|{"id":"n","visit":"v","body":"well","written_at":""}"#;

#[test]
fn outsider_delete_sets_aside_hidden_children() {
    let (mut insider, first) = larkspur(&[A]);
    let mut outsider = Device::new(LARKSPUR, &[]);
    outsider.fold(&first);
    outsider.fold(&insider.write(ADD_NOTE));
    let delete = outsider.write("DELETE FROM patient");
    assert_eq!(delete.parts, insider.make("DELETE FROM patient").parts);
    insider.fold(&delete);
    assert_eq!(insider.conflicts(), [format!("ParentDeleted|{NOTE}")]);
    assert_eq!(
        insider.read("SELECT write FROM circlestore_conflicts"),
        [delete.id.to_string()]
    );
    assert!(outsider.conflicts().is_empty());
    insider.assert_agrees(&outsider, Audience::Store);
}

#[test]
fn an_orphan_is_set_aside_in_a_spanning_write_and_loses_in_any_other() {
    let (mut device, _) = larkspur(&[A]);
    let alone = device.make(ADD_NOTE);
    let spanning = device.make(&format!("UPDATE patient SET name = 'Bo'; {ADD_NOTE}"));
    device.write("DELETE FROM visit");
    assert_eq!(device.show(&spanning).0.loss(), Some(Loss::ParentMissing));
    assert_eq!(
        (device.loss(&alone), device.loss(&spanning)),
        (Some(Loss::ParentMissing), None)
    );
    assert_eq!(
        device.conflicts(),
        [
            format!("ParentMissing|{NOTE}"),
            format!("ParentDeleted|{NOTE}")
        ]
    );
}

#[test]
fn circle_parts_lose_with_the_store_part() {
    let (mut device, _) = larkspur(&[A]);
    let spanning = device.make(&format!(
        "INSERT INTO supply (name) VALUES ('x'); {ADD_NOTE}"
    ));
    device.write("INSERT INTO supply (name) VALUES ('x')");
    let verdicts = device.fold(&spanning);
    assert_eq!(verdicts.get(A.into()), Some(Err(Loss::AnotherPartLost)));
    assert_eq!(verdicts.loss(), Some(Loss::UniqueTaken));
}

#[test]
fn a_tentative_write_shows_all_its_parts_or_none() {
    let (mut device, _) = larkspur(&[A]);
    let spanning = device.make(&format!("UPDATE visit SET status = 'done'; {ADD_NOTE}"));
    device.write(ADD_NOTE);
    let (verdicts, undo) = device.show(&spanning);
    assert_eq!(
        (verdicts.loss(), undo),
        (Some(Loss::DuplicateKey), Undo::default())
    );
    assert_eq!(
        verdicts.get(Audience::Store),
        Some(Err(Loss::AnotherPartLost))
    );
    assert_eq!(device.read("SELECT status FROM visit"), ["planned"]);
}

#[test]
fn a_withdrawn_write_loses_everywhere_for_the_reason_its_writer_gives() {
    let (mut device, _) = larkspur(&[A]);
    let mut entry = device.make(&format!("UPDATE visit SET status = 'done'; {ADD_NOTE}"));
    entry.withdrawn = true;
    entry.parts[1].1.as_mut().unwrap().withdrawn_for = Some(Loss::UniqueTaken);
    assert_eq!(device.loss(&entry), Some(Loss::UniqueTaken));
    assert_eq!(
        device.read("SELECT error FROM circlestore_conflicts WHERE audience = 'store'"),
        ["AnotherPartLost"]
    );
    assert_eq!(device.read("SELECT status FROM visit"), ["planned"]);
}

#[test]
fn a_tentative_delete_reaches_circles_and_its_undo_brings_them_back() {
    let (mut device, _) = larkspur(&[A, B]);
    device.write(&format!(
        "{ADD_NOTE}; INSERT INTO task (audience, title, patient) VALUES ($B, 'call', 'p')"
    ));
    let delete = device.make("DELETE FROM patient");
    let undo = postcard::to_stdvec(&device.show(&delete).1).unwrap();
    let state = "SELECT patient, (SELECT count(*) FROM note) FROM task";
    assert_eq!(device.read(state), ["null|0"]);
    assert!(device.conflicts().is_empty());
    device
        .rows
        .shown()
        .undo(&postcard::from_bytes(&undo).unwrap())
        .unwrap();
    assert_eq!(device.read(state), ["p|1"]);
}

#[test]
fn only_parts_that_another_circle_write_could_beat_can_lose() {
    let (mut device, _) = larkspur(&[A]);
    device.write(&format!(
        "{ADD_NOTE}; INSERT INTO medication VALUES ($A, 'm', 'p', 'aspirin', NULL)"
    ));
    for (sql, can_lose) in [
        ("INSERT INTO note (circle, visit, body) VALUES ($A, 'v', 'x')", false),
        ("UPDATE note SET body = 'better'", false), ("UPDATE medication SET dosage = '5 mg'", true),
        ("DELETE FROM note", true),
        ("INSERT INTO note (circle, id, visit, body) VALUES ($A, 'chosen', 'v', 'x')", true),
        ("INSERT INTO task (audience, id, title) VALUES ($A, '01900000-0000-7000-8000-000000000000', 'x')", true),
        ("INSERT INTO medication (circle, patient, drug) VALUES ($A, 'p', 'insulin')", true),
        ("INSERT INTO dose (circle, medication, due_at) VALUES ($A, 'm', uuid7())", true),
        ("UPDATE medication SET drug = 'insulin'", true),
        ("DELETE FROM medication", true),
        (
            "INSERT INTO medication (circle, patient, drug) VALUES ($A, 'p', uuid7());
             INSERT INTO dose (circle, medication, due_at) SELECT $A, id, '8' FROM medication WHERE id <> 'm'",
            false,
        ),
    ] {
        let mut draft = device.draft(sql).unwrap();
        assert_eq!(device.rows.guard_rules().can_lose(&draft, A), can_lose, "{sql}");
        draft.parts.get_mut(&A.into()).unwrap().after.push(WriteId([1; 8]));
        assert!(device.rows.guard_rules().can_lose(&draft, A));
    }
}

const CLOCK_IN: &str = "UPDATE visit SET status = 'done' WHERE id = 'v';";
const NEW_NOTE: &str = "INSERT INTO note (circle, visit, body) VALUES ($A, 'v', 'x');";

fn goes_early_with_no_guard(device: &Device, draft: &mut Draft) -> bool {
    let rules = device.rows.guard_rules();
    let guards = rules.adapt_to_go_early(draft, |_| Position::START);
    guards.is_some_and(|guards| guards.is_empty())
}

#[test]
fn a_write_goes_early_unguarded_only_if_its_store_part_loses_with_each_parent_of_its_circle_rows() {
    let (mut device, _) = larkspur(&[A]);
    device.write(&format!(
        "{ADD_NOTE}; INSERT INTO visit (id, patient, starts_at) VALUES ('w', 'p', '10:00');
         INSERT INTO patient (id, mrn, name) VALUES ('q', '2', 'Ben')"
    ));
    let on_visit = |id: &str| NEW_NOTE.replace("'v'", id);
    for (statements, goes_early) in [
        (&[CLOCK_IN, NEW_NOTE][..], true),
        (&[CLOCK_IN, "UPDATE note SET body = 'better'"], true),
        (
            &[
                CLOCK_IN,
                "INSERT INTO task (audience, title, patient) VALUES ($A, 'x', 'q')",
            ],
            true,
        ),
        (
            &[
                "INSERT INTO visit (id, patient, starts_at) VALUES ('new', 'p', '11');",
                &on_visit("'new'"),
            ],
            true,
        ),
        (&[CLOCK_IN, &on_visit("'w'")], false),
        (&[CLOCK_IN, NEW_NOTE, &on_visit("'w'")], false),
        // The visit may have been given to that patient since.
        (
            &[CLOCK_IN, NEW_NOTE, "DELETE FROM patient WHERE id = 'q'"],
            false,
        ),
        (&[CLOCK_IN, "DELETE FROM note"], false),
    ] {
        let mut draft = device.draft(&statements.concat()).unwrap();
        let original = draft.clone();
        let rules = device.rows.guard_rules();
        let guards = rules.adapt_to_go_early(&mut draft, |_| Position::START);
        assert!(guards.is_some() || draft == original);
        let is_unguarded = guards.is_some_and(|guards| guards.is_empty());
        assert_eq!(is_unguarded, goes_early, "{statements:?}");
    }
}

const PRESCRIBE: &str =
    "INSERT INTO medication (circle, id, patient, drug) VALUES ($A, 'm', 'p', 'aspirin');";
const GIVE_DOSE: &str = "INSERT INTO dose (circle, medication, due_at) VALUES ($A, 'm', '8:00');";

#[test]
fn a_guard_from_behind_names_the_keys_that_others_could_take_and_the_tables_above_its_rows() {
    let (mut device, _) = larkspur(&[A]);
    device.write(&format!(
        "{PRESCRIBE} {ADD_NOTE}; INSERT INTO visit (id, patient, starts_at) VALUES ('w', 'p', '10:00')"
    ));
    for (sql, keys, tables) in [
        (GIVE_DOSE, Some(1), &["patient"][..]),
        (&ADD_NOTE.replace("'n'", "'chosen'"), Some(1), &[]),
        (
            &NEW_NOTE.replace("'v'", "'w'"),
            Some(0),
            &["patient", "visit"],
        ),
        ("DELETE FROM note", None, &["patient", "visit"]),
        ("UPDATE medication SET drug = 'other'", None, &["patient"]),
    ] {
        let mut draft = device.draft(&[CLOCK_IN, sql].concat()).unwrap();
        let (rules, schema) = (device.rows.guard_rules(), device.rows.schema().unwrap());
        let guards = rules.adapt_to_go_early(&mut draft, |_| Position::START);
        let guard = &guards.unwrap()[&A.into()];
        let tag = |name: &&str| Tag::of_table(schema.table_named(name).unwrap().id.0);
        assert_eq!(guard.tags.as_ref().map(Vec::len), keys, "{sql}");
        let tables: Vec<_> = tables.iter().map(tag).collect();
        assert_eq!(guard.store.as_ref().unwrap().tables, tables, "{sql}");
    }
}

#[test]
fn inserts_that_would_collide_have_a_subject_in_common() {
    let mut device = Device::new(
        "CREATE TABLE t (
           circle TEXT REFERENCES circlestore_circles, id TEXT DEFAULT (uuid7()),
           name TEXT COLLATE NOCASE, n, code TEXT, is_open INT, note TEXT,
           PRIMARY KEY (circle, id), UNIQUE (circle, name), UNIQUE (circle, n));
         CREATE UNIQUE INDEX open_codes ON t (circle, code) WHERE is_open;",
        &[A],
    );
    let mut subjects = |columns: &str, values: &str| -> Vec<Subject> {
        let sql = format!("INSERT INTO t (circle, {columns}) VALUES ($A, {values})");
        let draft = device.draft(&sql).unwrap();
        let schema = device.rows.schema().unwrap();
        let summary = schema.summarise(A.into(), &draft.parts[&A.into()]);
        summary.unwrap().tags
    };
    for (columns, one, other, collide) in [
        ("id", "'k'", "'k'", true),
        ("name", "'Ada'", "'ADA'", true),
        ("n", "1", "1.0", true),
        ("code, is_open", "'c', 1", "'c', 2", true),
        ("name", "'Ada'", "'Ben'", false),
        ("name", "NULL", "NULL", false),
        ("note", "'x'", "'x'", false),
    ] {
        let (one, other) = (subjects(columns, one), subjects(columns, other));
        assert_eq!(
            one.iter().any(|it| other.contains(it)),
            collide,
            "{columns}"
        );
    }
}

#[test]
fn a_summary_is_judged_by_the_keys_that_it_names_whatever_migrations_have_followed() {
    let (mut device, _) = larkspur(&[A]);
    let part = device.draft(NEW_NOTE).unwrap().parts[&A.into()].clone();
    let first = device.rows.schema().unwrap();
    let summary = first.summarise(A.into(), &part).unwrap();
    let ddl = "CREATE UNIQUE INDEX one_note ON note (circle, visit)";
    let (later, _) = first.migrate(ddl, Position(50)).unwrap();
    for schema in [first, &later] {
        let at = |position, named| {
            schema.true_summary(
                (A.into(), Position(position)),
                &part,
                named,
                circlestore_protocol::Rules::NEWEST,
            )
        };
        assert_eq!(at(10, Position::START), TrueSummary::Is(summary.clone()));
        assert_eq!(at(10, Position(50)), TrueSummary::Unknown);
    }
    assert_ne!(later.summarise(A.into(), &part), Some(summary));
}

#[test]
fn an_outsider_cannot_tell_which_rows_an_early_writes_circle_part_references() {
    let (mut device, _) = larkspur(&[A]);
    device.write("INSERT INTO visit (id, patient, starts_at) VALUES ('w', 'p', '10:00')");
    let circle_parts = [
        NEW_NOTE,
        &NEW_NOTE.replace("'v'", "'w'"),
        "INSERT INTO task (audience, title) VALUES ($A, 'x')",
    ];
    let store_parts = circle_parts.map(|sql| {
        let sql = format!("UPDATE visit SET status = 'done'; {sql}");
        let mut draft = device.draft(&sql).unwrap();
        assert!(goes_early_with_no_guard(&device, &mut draft));
        draft.parts[&Audience::Store].encode()
    });
    assert!(store_parts.iter().all(|it| *it == store_parts[0]));
}

#[test]
fn an_early_write_whose_visit_is_gone_loses_for_insiders_and_outsiders_alike() {
    let (mut insider, first) = larkspur(&[A]);
    let mut outsider = Device::new(LARKSPUR, &[]);
    outsider.fold(&first);
    let mut draft = insider.draft(&[CLOCK_IN, NEW_NOTE].concat()).unwrap();
    assert!(goes_early_with_no_guard(&insider, &mut draft));
    let early = Entry::new(draft.parts);
    insider.fold(&outsider.write("DELETE FROM visit"));
    assert_eq!(outsider.loss(&early), Some(Loss::ParentMissing));
    assert_eq!(
        insider.fold(&early).get(A.into()),
        Some(Err(Loss::AnotherPartLost))
    );
    insider.assert_agrees(&outsider, Audience::Store);
    let kept = insider.read("SELECT table_name FROM circlestore_conflicts ORDER BY 1");
    assert_eq!(kept, ["note", "visit"]);
}
