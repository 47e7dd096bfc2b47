//! A migration spoils neither the rows that it does not name, nor those that conflicts keep.

use circlestore_protocol::{Audience, Position, StoreFormat, WriteId};
use circlestore_rows::Onto;
use circlestore_rows::{ImportMode, Loss};

use crate::{
    device::{BEN, Device, Entry},
    replays::{CIRCLE, Member, rebuilt},
};

impl Member {
    /// Restores a write's conflicts, or says by which name that fails.
    fn restore(&mut self, write: WriteId) -> Result<(), &'static str> {
        self.restore_onto(write, Onto::SameRows)
    }

    fn restore_onto(&mut self, write: WriteId, onto: Onto) -> Result<(), &'static str> {
        let draft = self
            .device
            .rows
            .resolver()
            .onto(onto)
            .draft_restoration(write, None);
        let entry = Entry::new(draft.map_err(|it| it.name())?.parts);
        self.fold(&entry).map_or(Ok(()), |loss| Err(loss.name()))
    }
}

const MOVE_COLUMNS: &str =
    "ALTER TABLE patient ADD name TEXT; UPDATE patient SET name = given || ' ' || family;
    ALTER TABLE patient DROP given;
    ALTER TABLE med ADD mg REAL; UPDATE med SET mg = grams * 1000; ALTER TABLE med DROP grams;";

fn patients() -> Member {
    let mut member = Member::new(&format!(
        "CREATE TABLE patient (id TEXT PRIMARY KEY, given TEXT, family TEXT, mrn TEXT UNIQUE);
         CREATE TABLE med ({CIRCLE}, patient TEXT REFERENCES patient ON DELETE CASCADE, grams REAL,
           PRIMARY KEY (circle, patient))"
    ));
    member.write("INSERT INTO patient VALUES ('p', 'Rosa', 'Diaz', NULL); INSERT INTO med VALUES ($A, 'p', 0.5)");
    member
}

#[test]
fn a_restore_converts_the_values_of_a_column_that_has_been_moved() {
    let mut member = patients();
    let delete = member.write("DELETE FROM patient");
    member.migrate(MOVE_COLUMNS);
    assert_eq!(member.restore(delete.id), Ok(()));
    let rows = member.device.read("SELECT name, mg FROM patient, med");
    assert_eq!(rows, ["Rosa Diaz|500.0"]);
    member.assert_a_newcomer_agrees();
}

#[test]
fn a_retried_update_is_converted_only_if_that_sets_no_other_column() {
    for (migration, outcome, name) in [
        ("UPDATE patient SET given = upper(given)", Ok(()), "ROSE"),
        (MOVE_COLUMNS, Err("CannotRestore"), "Rosa Diaz"),
    ] {
        let mut member = patients();
        let lost = (member.device).make("UPDATE patient SET given = 'Rose', mrn = '1'");
        member.write("INSERT INTO patient (id, mrn) VALUES ('q', '1')");
        assert_eq!(member.fold(&lost), Some(Loss::UniqueTaken));
        member.write("DELETE FROM patient WHERE id = 'q'");
        member.migrate(migration);
        assert_eq!(member.restore(lost.id), outcome);
        assert!(member.device.read("SELECT * FROM patient")[0].contains(name));
    }
}

#[test]
fn rows_that_were_set_aside_come_back_once_a_parent_that_cannot_be_converted_is_there() {
    let body = "CREATE TABLE body (patient TEXT PRIMARY KEY REFERENCES patient ON DELETE CASCADE, family TEXT);";
    for migration in [
        format!(
            "{body} INSERT INTO body SELECT id, family FROM patient; ALTER TABLE patient DROP family"
        ),
        format!("{body} UPDATE patient SET given = given || (SELECT count(*) FROM body)"),
        "UPDATE patient SET given = upper(given) || json(family)".to_owned(),
    ] {
        let mut member = patients();
        let delete = member.write("DELETE FROM patient");
        member.migrate(&migration);
        assert_eq!(
            member.restore(delete.id),
            Err("CannotRestore"),
            "{migration}"
        );
        member.write("INSERT INTO patient (id, given) VALUES ('p', 'typed in')");
        assert_eq!(member.restore(delete.id), Err("ParentMissing"));
        assert_eq!(
            member.restore_onto(delete.id, Onto::PresentRows),
            Ok(()),
            "{migration}"
        );
        let rows = member.device.read("SELECT given, grams FROM patient, med");
        assert_eq!(rows, ["typed in|0.5"]);
        member.assert_a_newcomer_agrees();
    }
}

#[test]
fn a_restore_that_has_missed_a_migration_is_converted_or_leaves_the_conflicts() {
    let moved =
        "CREATE TABLE body AS SELECT id, family FROM patient; ALTER TABLE patient DROP family";
    for (migration, loss, conflicts) in [
        (MOVE_COLUMNS, None, 0),
        (moved, Some(Loss::SchemaChanged), 1),
    ] {
        let mut member = patients();
        let delete = member.write("DELETE FROM patient");
        let draft = (member.device.rows.resolver()).draft_restoration(delete.id, None);
        let restore = Entry::new(draft.unwrap().parts);
        member.migrate(migration);
        assert_eq!(member.fold(&restore), loss);
        assert_eq!(member.device.conflicts().len(), conflicts);
        if loss.is_none() {
            let rows = member.device.read("SELECT name, mg FROM patient, med");
            assert_eq!(rows, ["Rosa Diaz|500.0"]);
        }
    }
}

const SUPPLIES: &str = "CREATE TABLE supply (id TEXT PRIMARY KEY, qty INTEGER /* merge: sum */);
    CREATE TABLE batch (id TEXT PRIMARY KEY, supply TEXT REFERENCES supply ON DELETE CASCADE ON UPDATE CASCADE)";
const STOCK: &str =
    "INSERT INTO supply VALUES ('guaze', 10); INSERT INTO batch VALUES ('old', 'guaze')";
const RESTOCK: &str =
    "UPDATE supply SET qty = qty + 100; INSERT INTO batch VALUES ('new', 'guaze')";
const RESPELL: &str = "UPDATE supply SET id = 'gauze' WHERE id = 'guaze'";

#[test]
fn a_retried_update_of_a_key_takes_along_what_others_have_written() {
    let mut member = Member::new(SUPPLIES);
    member.write(STOCK);
    let lost = member.device.make(RESPELL);
    member.write(RESTOCK);
    assert_eq!(member.fold(&lost), Some(Loss::ChangedSinceRead));
    let kept = r#"ChangedSinceRead|supply|{"id":{"from":"guaze","to":"gauze"}}"#;
    assert_eq!(member.device.conflicts(), [kept]);
    assert_eq!(member.restore(lost.id), Ok(()));
    let sql = "SELECT batch.id, supply.* FROM batch JOIN supply ON supply = supply.id ORDER BY 1";
    assert_eq!(member.device.read(sql), ["new|gauze|110", "old|gauze|110"]);
}

#[test]
fn a_retried_update_of_a_key_fails_for_a_new_child_that_cannot_follow() {
    let mut member = Member::new(&SUPPLIES.replace("ON UPDATE CASCADE", ""));
    member.write("INSERT INTO supply VALUES ('guaze', 10)");
    let lost = member.device.make(RESPELL);
    member.write(RESTOCK);
    assert_eq!(member.fold(&lost), Some(Loss::ChangedSinceRead));
    assert_eq!(member.restore(lost.id), Err("RowStillReferenced"));
}

#[test]
fn a_key_update_that_was_queued_in_format_6_applies_or_is_kept_and_not_retried() {
    for (rival, loss) in [(None, None), (Some(RESTOCK), Some(Loss::ChangedSinceRead))] {
        let mut member = Member::new(SUPPLIES);
        member.device.raise_after_the_next_entry();
        member.write(STOCK);
        let stored = circlestore_protocol::codec::encode(&member.device.draft(RESPELL).unwrap());
        let queued = Entry::new(circlestore_rows::Draft::decode(&stored).unwrap().parts);
        rival.map(|sql| member.write(sql));
        assert_eq!(member.fold(&queued), loss);
        let refusal = loss.map_or("NoSuchConflict", |_| "CannotRestore");
        assert_eq!(member.restore(queued.id), Err(refusal));
    }
}

#[test]
fn a_key_update_that_lost_in_format_6_is_retried_only_if_its_row_is_as_it_was() {
    let taken = "INSERT INTO supply VALUES ('gauze', 1)";
    for (since, outcome) in [(None, Ok(())), (Some(RESTOCK), Err("CannotRestore"))] {
        let mut member = Member::new(SUPPLIES);
        let formats = [
            (Position::START, StoreFormat::SIX),
            (Position(4), StoreFormat::NEWEST),
        ];
        member.device.rows.set_formats(&formats).unwrap();
        member.write(STOCK);
        let mut lost = member.device.make(RESPELL);
        lost.parts[0].1.as_mut().unwrap().terms.additions = Default::default();
        member.write(taken);
        assert_eq!(member.fold(&lost), Some(Loss::DuplicateKey));
        member.write("DELETE FROM supply WHERE id = 'gauze'");
        since.map(|sql| member.write(sql));
        assert_eq!(member.restore(lost.id), outcome);
    }
}

#[test]
fn a_deleted_row_is_converted_before_a_drop_erases_what_its_new_column_is_made_from() {
    let mut member = patients();
    member.write("DELETE FROM med");
    let delete = member.write("DELETE FROM patient");
    member.migrate(MOVE_COLUMNS);
    assert_eq!(member.device.undo(&delete, BEN), (1, 0));
    assert_eq!(
        member.device.read("SELECT name FROM patient"),
        ["Rosa Diaz"]
    );
}

#[test]
fn a_conflict_whose_values_could_not_be_converted_is_kept_and_not_restored() {
    for withdrawn in [false, true] {
        let mut member = Member::new(
            "CREATE TABLE account (id TEXT PRIMARY KEY, balance INTEGER /* merge: sum */);
             CREATE TABLE payment (id TEXT PRIMARY KEY, amount INTEGER)",
        );
        member.write("INSERT INTO account VALUES ('a', 10)");
        let late = "UPDATE account SET balance = balance + 5; INSERT INTO payment VALUES ('p', 5)";
        let late = Entry {
            withdrawn,
            ..member.device.make(late)
        };
        member.migrate(
            "UPDATE account SET balance = balance * 100; UPDATE payment SET amount = amount * 100",
        );
        assert!(member.fold(&late).is_some());
        assert_eq!(member.restore(late.id), Err("CannotRestore"));
        assert_eq!(member.device.conflicts().len(), 2);
    }
}

#[test]
fn a_row_that_a_migration_took_away_unconverted_is_not_restored_as_if_it_were_converted() {
    for ddl in [
        "UPDATE med SET grams = json(grams || 'x')",
        "DELETE FROM patient; UPDATE patient SET given = upper(given)",
    ] {
        let mut member = patients();
        member.migrate(ddl);
        let migration = WriteId(2_u64.to_be_bytes());
        assert_eq!(member.restore(migration), Err("CannotRestore"), "{ddl}");
    }
}

const PATIENT: &str = "id TEXT PRIMARY KEY, mrn TEXT UNIQUE";
const REFERENCE: &str = "REFERENCES patient (mrn) ON UPDATE CASCADE ON DELETE SET NULL";

fn child(in_circles: bool) -> String {
    match in_circles {
        true => {
            format!("{CIRCLE}, id TEXT NOT NULL, mrn TEXT {REFERENCE}, PRIMARY KEY (circle, id)")
        }
        false => format!("circle TEXT, id TEXT PRIMARY KEY, mrn TEXT {REFERENCE}"),
    }
}

fn referenced(in_circles: bool) -> Member {
    let child = child(in_circles);
    let mut member = Member::new(&format!(
        "CREATE TABLE patient ({PATIENT}); CREATE TABLE note ({child})"
    ));
    member.write(
        "INSERT INTO patient VALUES ('p', 'a'), ('q', 'b'); INSERT INTO note VALUES ($A, 'n', 'a')",
    );
    member
}

#[test]
fn a_migration_changes_a_referenced_value_only_together_with_the_references_to_it() {
    let swap =
        "UPDATE patient SET mrn = mrn || '!'; UPDATE patient SET mrn = iif(mrn = 'a!', 'b', 'a')";
    let upper = "UPDATE patient SET mrn = upper(mrn)";
    for in_circles in [false, true] {
        for ddl in [upper, swap] {
            let errors = referenced(in_circles).device.try_migrate(ddl);
            assert_eq!(errors.unwrap_err().name(), "RowStillReferenced", "{ddl}");
        }
        let mut member = referenced(in_circles);
        member.migrate(&format!("{upper}; UPDATE note SET mrn = upper(mrn)"));
        assert_eq!(member.device.read("SELECT mrn FROM note"), ["A"]);
        member.assert_a_newcomer_agrees();
    }
}

#[test]
fn a_circles_row_that_misses_the_new_value_of_its_parent_is_set_aside_and_not_nulled() {
    let mut member = referenced(true);
    member.migrate("UPDATE patient SET mrn = upper(mrn); UPDATE note SET mrn = trim(mrn)");
    let kept = r#"ParentMissing|note|{"id":"n","mrn":"a"}"#;
    assert_eq!(member.device.conflicts(), [kept]);
    member.assert_a_newcomer_agrees();
}

const LOGINS: &str = "CREATE TABLE login (email TEXT PRIMARY KEY, name TEXT /* merge: first */)";

#[test]
fn a_migration_updates_a_key_that_nothing_references_and_late_changes_then_lose() {
    let swap = "UPDATE login SET email = email || '!'; UPDATE login SET email = iif(email = 'a!', 'b', 'a')";
    for (ddl, expected) in [
        ("UPDATE login SET email = upper(email)", ["A|Ada", "B|Ben"]),
        (
            "UPDATE login SET email = 'c' WHERE email = 'a'",
            ["b|Ben", "c|Ada"],
        ),
        (swap, ["a|Ben", "b|Ada"]),
    ] {
        let mut member = Member::new(LOGINS);
        member.write("INSERT INTO login VALUES ('a', 'Ada'), ('b', 'Ben')");
        let late = [
            "DELETE FROM login WHERE email = 'a'",
            "UPDATE login SET name = 'Ann' WHERE email = 'a'",
            "INSERT INTO login VALUES ('d', 'Dan')",
        ]
        .map(|sql| member.device.make(sql));
        member.migrate(ddl);
        for write in &late {
            let loss = member.fold(write);
            assert_eq!(loss, Some(circlestore_rows::Loss::SchemaChanged), "{ddl}");
        }
        assert_eq!(
            member.device.read("SELECT * FROM login ORDER BY 1"),
            expected
        );
        member.write("UPDATE login SET name = 'Cleo'");
        member.assert_a_newcomer_agrees();
    }
}

#[test]
fn a_migration_that_is_revised_only_twice_still_loses_for_any_update_of_a_key() {
    let mut device = Member::new(LOGINS).device;
    device.write("INSERT INTO login VALUES ('a', 'Ada')");
    let terms = circlestore_protocol::MigrationTerms::Chained {
        destroy: false,
        follows: Default::default(),
        salt: *b"rev1+r2, no more",
    };
    let ddl = "UPDATE login SET email = 'b'";
    let outcome = (device.rows).migrate_under(device.position.next(), ddl, terms);
    assert!(outcome.unwrap().is_err());
}

#[test]
fn a_migration_loses_if_it_changes_the_primary_key_of_a_row_that_can_be_referenced() {
    let mut member = Member::new(&format!(
        "{LOGINS}; CREATE TABLE session (id TEXT PRIMARY KEY, login TEXT REFERENCES login ON DELETE SET NULL)"
    ));
    member.write("INSERT INTO login VALUES ('rosa@example.org', 'Rosa')");
    member.migrate("UPDATE login SET email = lower(email)");
    for ddl in [
        "UPDATE login SET email = upper(email)",
        "UPDATE login SET (name, email) = (SELECT 'Rosa', 'new')",
        "INSERT INTO login SELECT * FROM login WHERE 1 ON CONFLICT DO UPDATE SET email = 'new'",
    ] {
        let errors = member.device.try_migrate(ddl).unwrap_err();
        assert!(errors.to_string().contains("primary key"), "{errors}");
    }
    member
        .device
        .migrate("UPDATE login SET name = (SELECT 1 WHERE email = 'x')");
}

/// A circle with a note on the patient 1, and one that lost since there was no patient 3.
fn numbered_patients() -> Member {
    let child = child(true).replace("SET NULL", "CASCADE");
    let mut member = Member::new(&format!(
        "CREATE TABLE patient ({PATIENT}); CREATE TABLE note ({child})"
    ));
    member.write("INSERT INTO patient VALUES ('p', '1'), ('q', '2'), ('r', '3'), ('s', 'x')");
    member.write("INSERT INTO note VALUES ($A, 'n', '1'), ($A, 'o', '2'), ($A, 'u', 'x')");
    let orphan = member
        .device
        .make("INSERT INTO note VALUES ($A, 'late', '3')");
    member.write("DELETE FROM patient WHERE id = 'r'");
    assert_eq!(member.fold(&orphan), Some(Loss::ParentMissing));
    member
}

fn retyping() -> String {
    let retyped = |it: &str| {
        it.replace("mrn TEXT", "mrn INTEGER")
            .replace("SET NULL", "CASCADE")
    };
    rebuilt("note", &retyped(&child(true)), "*") + &rebuilt("patient", &retyped(PATIENT), "*")
}

fn unlinking() -> String {
    rebuilt("note", &child(true).replace(REFERENCE, ""), "*")
}

fn without_unique(values: &str) -> String {
    rebuilt("patient", &PATIENT.replace(" UNIQUE", ""), values)
}

#[test]
fn a_replay_finds_the_parents_of_their_time_after_a_referenced_column_has_changed_its_type() {
    let mut member = numbered_patients();
    member.migrate(&retyping());
    assert_eq!(member.device.read("SELECT count(*) FROM note"), ["3"]);
    member.write("DELETE FROM patient WHERE id = 'p'; INSERT INTO patient VALUES ('r', 3)");
    member.assert_a_newcomer_agrees();
}

#[test]
fn a_replay_finds_the_parents_of_their_time_after_a_once_referenced_column_has_stopped_being_unique()
 {
    for values in ["*", "id, iif(mrn = '2', '1', mrn)"] {
        let mut member = numbered_patients();
        member.migrate(&unlinking());
        member.migrate(&without_unique(values));
        member.write("INSERT INTO patient VALUES ('twin', '1'), ('r', '3'), ('v', '3')");
        member.write("DELETE FROM patient WHERE id IN ('r', 's')");
        member.assert_a_newcomer_agrees();
    }
}

#[test]
fn a_unique_column_of_a_circles_table_can_be_shifted() {
    let mut member = Member::new(&format!(
        "CREATE TABLE step ({CIRCLE}, id TEXT NOT NULL, place INTEGER, PRIMARY KEY (circle, id), UNIQUE (circle, place))"
    ));
    member.write("INSERT INTO step VALUES ($A, 'a', 1), ($A, 'b', 2), ($A, 'c', 3)");
    member.migrate("UPDATE step SET place = -place; UPDATE step SET place = 1 - place");
    let places = "SELECT place FROM step ORDER BY id";
    assert_eq!(member.device.read(places), ["2", "3", "4"]);
    member.migrate("UPDATE step SET place = max(place, 3)");
    assert_eq!(member.device.read(places), ["3", "4"]);
    assert_eq!(member.device.conflicts().len(), 1);
    member.assert_a_newcomer_agrees();
}

#[test]
fn a_table_cannot_come_to_have_had_too_many_columns_and_one_that_has_still_loads() {
    let columns = |year| {
        (0..300)
            .map(|it| format!(", a{year}_{it}"))
            .collect::<String>()
    };
    let mut device = Device::new(
        &format!("CREATE TABLE survey (id TEXT PRIMARY KEY {})", columns(1)),
        &[],
    );
    device.write("INSERT INTO survey (id) VALUES ('rosa')");
    let ddl = rebuilt(
        "survey",
        &format!("id TEXT PRIMARY KEY {}", columns(2)),
        "id",
    );
    let ddl = ddl.replace("INTO fresh", "INTO fresh (id)");
    assert!(device.try_migrate(&ddl).is_err());
    let formats = [(Position::START, StoreFormat::FIRST)];
    device.rows.set_formats(&formats).unwrap();
    device.migrate(&ddl);
    let mut loader = Device::blank(&[]);
    let full = device.publish(Audience::Store, None);
    loader.load(&full, ImportMode::Install).unwrap();
    loader.assert_agrees(&device, Audience::Store);
}
