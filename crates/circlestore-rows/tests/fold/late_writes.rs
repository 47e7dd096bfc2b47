//! A write that was made before a migration does what it would have done then, or loses whole.

use circlestore_protocol::{Audience, Position, StoreFormat};
use circlestore_rows::Loss;

use crate::{
    device::{A, Entry},
    replays::{CIRCLE, Member, rebuilt},
};

const SHIFTS: &str = "CREATE TABLE shift (day TEXT PRIMARY KEY, nurse TEXT NOT NULL, remark TEXT);
    CREATE TABLE tally (id TEXT PRIMARY KEY, shifts INTEGER);
    CREATE TABLE agency (name TEXT PRIMARY KEY)";
const WIDER_KEY: &str = "day TEXT, nurse TEXT NOT NULL, PRIMARY KEY (day, nurse)";

fn shifts() -> Member {
    let mut member = Member::new(SHIFTS);
    member.write(
        "INSERT INTO shift VALUES ('sunday', 'ada', NULL); INSERT INTO tally VALUES ('all', 0)",
    );
    member
}

#[test]
fn a_late_insert_goes_through_the_copy_that_gave_its_table_another_key() {
    let mut member = shifts();
    let late = (member.device)
        .make("INSERT INTO shift VALUES ('monday', 'bea', NULL); UPDATE tally SET shifts = 1");
    member.migrate("UPDATE shift SET nurse = nurse || '!'");
    member.migrate(&rebuilt("shift", WIDER_KEY, "day, upper(nurse)"));
    member.migrate(&rebuilt(
        "shift",
        "nurse TEXT, day TEXT, PRIMARY KEY (nurse, day)",
        "nurse, day",
    ));
    assert_eq!(member.fold(&late), None);
    let shifts = member.device.read("SELECT * FROM shift ORDER BY nurse");
    assert_eq!(shifts, ["ADA!|sunday", "BEA!|monday"]);
    assert_eq!(member.device.conflicts(), [""; 0]);
    member.assert_a_newcomer_agrees();
}

#[test]
fn a_late_change_that_cannot_follow_its_rows_to_where_they_were_copied_loses_whole() {
    let insert = "INSERT INTO shift VALUES ('monday', 'bea', NULL)";
    let remark = "UPDATE shift SET remark = 'late'";
    let widened = rebuilt("shift", WIDER_KEY, "day, nurse");
    let numbered = rebuilt("shift", "id INTEGER PRIMARY KEY, day TEXT", "NULL, day");
    let merged = "INSERT INTO agency SELECT DISTINCT nurse FROM shift";
    let moved = "INSERT INTO agency SELECT remark FROM shift WHERE remark NOT NULL";
    for (change, migrations) in [
        ("UPDATE shift SET nurse = 'bea'", &[&*widened][..]),
        ("DELETE FROM shift", &[&widened]),
        (
            "INSERT INTO shift VALUES ('monday', 'bea', 'not copied')",
            &[&widened],
        ),
        (insert, &[&numbered]),
        (insert, &[merged, "DROP TABLE shift"]),
        (remark, &[moved, "ALTER TABLE shift DROP COLUMN remark"]),
    ] {
        let mut member = shifts();
        let late = (member.device).make(&format!("{change}; UPDATE tally SET shifts = 1"));
        migrations.iter().for_each(|ddl| member.migrate(ddl));
        assert_eq!(member.fold(&late), Some(Loss::SchemaChanged), "{change}");
        assert_eq!(member.device.read("SELECT shifts FROM tally"), ["0"]);
        assert_eq!(member.device.conflicts().len(), 2);
    }
}

#[test]
fn a_move_holds_across_a_migration_that_only_adds_values_unless_its_row_has_been_edited() {
    let schema = "CREATE TABLE med (audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL,
        drug TEXT, unit TEXT, PRIMARY KEY (audience, id))";
    let backfill = "UPDATE med SET unit = 'mg' WHERE unit IS NULL;
        ALTER TABLE med ADD label TEXT; UPDATE med SET label = upper(drug)";
    for edit in [None, Some("unit = 'g'"), Some("label = 'other'")] {
        let mut member = Member::new(schema);
        member.write("INSERT INTO med VALUES ($A, 'm', printf('%.100c', 'w'), NULL)");
        let moving =
            (member.device.rows).draft_move("med", &["m".into()], A.into(), Audience::Store);
        let moving = Entry::new(moving.unwrap().parts);
        member.migrate(backfill);
        if let Some(edit) = edit {
            member.write(&format!("UPDATE med SET {edit}"));
            let loss = member.device.show(&moving).0.loss();
            assert_eq!(loss, Some(Loss::ChangedSinceRead));
        } else {
            assert_eq!(member.fold(&moving), None);
            let rows = member
                .device
                .read("SELECT audience, unit, length(label) FROM med");
            assert_eq!(rows, ["store|mg|100"]);
            member.assert_a_newcomer_agrees();
        }
    }
}

const ACCOUNTS: &str = "CREATE TABLE account ( /* merge: upsert */
      id TEXT PRIMARY KEY, dollars INTEGER /* merge: sum */, carer TEXT /* merge: first */);
    CREATE TABLE agency (name TEXT PRIMARY KEY)";

/// The verdict on a write that misses another and then a migration, and what `column` then holds.
fn overtaken(
    first: &str,
    late: &str,
    rival: &str,
    ddl: &str,
    column: &str,
) -> (Option<Loss>, String) {
    let mut member = Member::new(ACCOUNTS);
    let insert = member
        .device
        .make("INSERT INTO account VALUES ('a', 3, NULL)");
    member.write(&format!("INSERT INTO account VALUES ('a', {first}, NULL)"));
    let late = match late {
        "" => insert,
        _ => member.device.make(&format!("UPDATE account SET {late}")),
    };
    member.write(&format!(
        "UPDATE account SET {rival}; INSERT INTO agency VALUES ('ADA')"
    ));
    member.migrate(ddl);
    let loss = member.fold(&late);
    let held = member.device.read(&format!("SELECT {column} FROM account"));
    (loss, held.concat())
}

#[test]
fn a_late_write_to_a_column_with_a_merge_rule_does_not_overwrite_what_a_migration_made_of_it() {
    let lost = |held: &str| (Some(Loss::SchemaChanged), held.to_owned());
    let copy = "ALTER TABLE account ADD cents INTEGER; UPDATE account SET cents = dollars * 100;";
    let moved = format!("{copy} ALTER TABLE account DROP dollars");
    let (add, rival) = ("dollars = dollars + 3", "dollars = 15");
    assert_eq!(overtaken("10", add, rival, &moved, "cents"), lost("1500"));
    assert_eq!(overtaken("10", "", rival, &moved, "cents"), lost("1500"));
    assert_eq!(
        overtaken("10", add, rival, copy, "cents"),
        (None, "1800".into())
    );
    let moved = "ALTER TABLE account ADD nurse TEXT; UPDATE account SET nurse = upper(carer);
        ALTER TABLE account DROP carer";
    let claimed = overtaken("10", "carer = 'ben'", "carer = 'ada'", moved, "nurse");
    assert_eq!(claimed, lost("ADA"));
}

#[test]
fn a_late_claim_loses_to_a_value_that_a_migration_took_from_another_table() {
    let ddl = "UPDATE account SET carer = (SELECT min(name) FROM agency)";
    let claimed = overtaken("10", "carer = 'ben'", "dollars = 1", ddl, "carer");
    assert_eq!(claimed, (Some(Loss::ChangedSinceRead), "ADA".into()));
}

#[test]
fn a_late_write_to_an_empty_sum_is_not_added_to_the_constant_that_a_migration_filled_in() {
    let filled = |first, constant| {
        let ddl = format!("UPDATE account SET dollars = {constant} WHERE dollars IS NULL");
        overtaken(first, "dollars = 3", "carer = 'ada'", &ddl, "dollars")
    };
    assert_eq!(filled("NULL", 10), (Some(Loss::SchemaChanged), "10".into()));
    assert_eq!(filled("NULL", 0), (None, "3".into()));
    assert_eq!(filled("1", 10), (None, "3".into()));
}

#[test]
fn a_migration_cannot_leave_a_merge_rule_behind_by_accident() {
    let plain = "id TEXT PRIMARY KEY, dollars INTEGER, carer TEXT";
    let ruled = "/* merge: upsert */ id TEXT PRIMARY KEY, dollars INTEGER /* merge: sum */, carer TEXT /* merge: first */";
    for values in [
        "id, coalesce(dollars, (SELECT count(*) FROM agency)), carer",
        "lower(id), dollars, carer",
    ] {
        let mut device = Member::new(ACCOUNTS).device;
        let errors = device.try_migrate(&rebuilt("account", plain, values));
        assert!(errors.unwrap_err().to_string().contains("merge rule"));
        device.migrate(&rebuilt("account", ruled, values));
    }
}

#[test]
fn a_late_update_of_a_deleted_row_is_not_converted_from_values_that_are_gone() {
    let mut member = Member::new(&format!(
        "CREATE TABLE dose ({CIRCLE}, id TEXT, pills INTEGER, each INTEGER, PRIMARY KEY (circle, id))"
    ));
    member.write("INSERT INTO dose VALUES ($A, 'd', 1, 50)");
    let late = member.device.make("UPDATE dose SET pills = 2");
    member.write("DELETE FROM dose");
    member.migrate("ALTER TABLE dose ADD mg INTEGER; UPDATE dose SET mg = pills * [each]; ALTER TABLE dose DROP pills");
    member.fold(&late);
    let kept = r#"SchemaChanged|dose|{"id":"d","pills (dropped)":2}"#;
    assert_eq!(member.device.conflicts(), [kept]);
    member.assert_a_newcomer_agrees();
}

#[test]
fn a_key_that_a_migration_makes_is_not_one_that_a_device_has_made_meanwhile() {
    for (format, loss) in [
        (StoreFormat::FIRST, Some(Loss::DuplicateKey)),
        (StoreFormat::NEWEST, None),
    ] {
        let mut member = Member::new("CREATE TABLE supply (id INTEGER PRIMARY KEY, name TEXT)");
        let rows = &mut member.device.rows;
        rows.set_formats(&[(Position::START, format)]).unwrap();
        rows.set_device_number(1);
        member.write("INSERT INTO supply (name) VALUES ('from Ada')");
        let late = (member.device).make("INSERT INTO supply SELECT id + 1, 'from Ben' FROM supply");
        member.migrate("INSERT INTO supply (name) VALUES ('one'), ('two')");
        assert_eq!(member.fold(&late), loss);
        member.assert_a_newcomer_agrees();
    }
}
