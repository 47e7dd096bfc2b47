//! A delete, and its undo, take back no later write and leave out no row without need.

use circlestore_protocol::message::ToRelay;

use crate::{
    backups::outcome,
    lost_predecessors::{CIRCLE, Pair, write},
};

const TROLLEYS: &str = "CREATE TABLE ward (id TEXT PRIMARY KEY);
    CREATE TABLE trolley (id PRIMARY KEY, ward REFERENCES ward ON DELETE SET NULL, spare REFERENCES ward ON DELETE SET NULL)";
const A_TROLLEY: &str =
    "INSERT INTO ward VALUES ('east'), ('west'); INSERT INTO trolley VALUES (1, 'east', 'west')";

#[test]
fn an_undo_sets_no_reference_that_a_later_write_has_set_to_null_again() {
    for (later, ward) in [
        ("UPDATE trolley SET ward = NULL", "null west"),
        ("UPDATE trolley SET ward = 'west'", "null west"),
        // This is how an ORM makes the same delete.
        (
            "UPDATE trolley SET ward = NULL; DELETE FROM ward WHERE id = 'east'",
            "east west",
        ),
    ] {
        let mut it = Pair::new(TROLLEYS, A_TROLLEY);
        let delete = write(&it.ada, "DELETE FROM ward");
        write(&it.ben, later);
        it.sync();
        it.ben.undo_delete(delete, None).unwrap();
        it.sync();
        assert_eq!(it.read("SELECT ward, spare FROM trolley"), ward, "{later}");
    }
}

#[test]
fn an_action_that_is_sent_reaches_no_child_that_has_another_parent_by_then() {
    for (site, action) in [("REFERENCES site", "SET NULL"), ("", "SET DEFAULT")] {
        let schema = format!(
            "CREATE TABLE site (id PRIMARY KEY); CREATE TABLE ward (site, id, name, PRIMARY KEY (site, id));
             CREATE TABLE bed (id PRIMARY KEY, site DEFAULT 1 {site}, ward DEFAULT 'hall',
               FOREIGN KEY (site, ward) REFERENCES ward ON DELETE {action})"
        );
        let mut it = Pair::new(
            &schema,
            "INSERT INTO site VALUES (1); INSERT INTO ward VALUES (1, 'east', 'E'), (1, 'west', 'W'), (1, 'hall', 'H');
             INSERT INTO bed VALUES (1, 1, 'east')",
        );
        write(&it.ada, "UPDATE bed SET ward = 'west'");
        write(&it.ben, "DELETE FROM ward WHERE id = 'east'");
        it.sync();
        assert_eq!(it.read("SELECT ward FROM bed"), "west", "{action}");
        let uncontested = write(&it.ben, "DELETE FROM ward WHERE id = 'west'");
        it.sync();
        assert_eq!(outcome(&it.ben, uncontested), "applied");
    }
}

#[test]
fn a_queued_undo_loses_if_a_migration_takes_some_of_what_it_names() {
    let mut it = Pair::new(TROLLEYS, A_TROLLEY);
    let delete = write(&it.ada, "DELETE FROM ward");
    it.sync();
    let undo = it.ben.undo_delete(delete, None).unwrap();
    it.migrate(
        "ALTER TABLE trolley ADD other TEXT REFERENCES ward ON DELETE SET NULL; UPDATE trolley SET other = spare;
         ALTER TABLE trolley DROP spare",
    );
    it.sync();
    assert_eq!(outcome(&it.ben, undo.writes[1]), "lost SchemaChanged");
    assert_eq!(it.ada.undo_delete(delete, None).unwrap().left, Some(1));
    assert_eq!(it.read("SELECT ward FROM trolley"), "east");
}

#[test]
fn any_writer_sets_again_what_a_delete_in_the_store_has_nulled_in_an_append_only_row() {
    let schema = format!(
        "CREATE TABLE patient (id PRIMARY KEY);
         CREATE TABLE dose ( /* write: append */ {CIRCLE} PRIMARY KEY, patient REFERENCES patient ON DELETE SET NULL)"
    );
    let mut it = Pair::new(
        &schema,
        "INSERT INTO patient VALUES (7); INSERT INTO dose VALUES ($, 7)",
    );
    let delete = write(&it.ada, "DELETE FROM patient");
    it.sync();
    assert_eq!(it.ben.undo_delete(delete, None).unwrap().left, Some(0));
    it.sync();
    assert_eq!(it.read("SELECT patient FROM dose"), "7");
}

#[test]
fn a_deleted_row_of_a_dropped_table_stays_listed_only_if_a_copy_remains() {
    for (end, is_listed) in [("DROP TABLE scratch", false), ("", true)] {
        let schema = "CREATE TABLE home (id PRIMARY KEY); CREATE TABLE door (id PRIMARY KEY, code)";
        let mut it = Pair::new(schema, "INSERT INTO door VALUES (1, 'swordfish')");
        write(&it.ada, "DELETE FROM door");
        let outcome = it.migrate(&format!(
            "CREATE TABLE scratch (id PRIMARY KEY, code); INSERT INTO scratch SELECT id, code FROM door JOIN home USING (id);
             DROP TABLE door; {end}"
        ));
        assert_eq!(outcome, "applied");
        assert_eq!(
            it.read("SELECT content FROM circlestore_deletions")
                .contains("swordfish"),
            is_listed
        );
    }
}

#[test]
fn a_row_that_is_too_large_to_convert_follows_a_copy_that_leaves_its_long_values_alone() {
    let mut it = Pair::new(
        "CREATE TABLE scan (id TEXT PRIMARY KEY, a, b, c)",
        "INSERT INTO scan (id) VALUES ('x')",
    );
    for column in ["a", "b", "c"] {
        write(
            &it.ada,
            &format!("UPDATE scan SET {column} = zeroblob(1500000)"),
        );
    }
    let delete = write(&it.ada, "DELETE FROM scan");
    it.migrate(
        "CREATE TABLE next (ref TEXT PRIMARY KEY, a, b, c); INSERT INTO next SELECT 's-' || id, a, b, c FROM scan;
         DROP TABLE scan; ALTER TABLE next RENAME TO scan",
    );
    assert_eq!(it.ada.undo_delete(delete, None).unwrap().left, Some(0));
    assert_eq!(it.read("SELECT ref, length(c) FROM scan"), "s-x 1500000");
}

#[test]
fn a_row_that_cannot_come_back_keeps_no_other_out_and_stays_listed() {
    let schema = format!(
        "CREATE TABLE visit (id PRIMARY KEY); CREATE TABLE drug ({CIRCLE}, id, name, PRIMARY KEY (circle, id));
         CREATE TABLE dose ({CIRCLE}, id, visit REFERENCES visit ON DELETE CASCADE, drug, PRIMARY KEY (circle, id),
           FOREIGN KEY (circle, drug) REFERENCES drug ON DELETE CASCADE)"
    );
    for undoes in [true, false] {
        let mut it = Pair::new(
            &schema,
            "INSERT INTO visit VALUES (1); INSERT INTO drug VALUES ($, 1, ''); INSERT INTO dose VALUES ($, 'a', 1, NULL), ($, 'b', 1, 1)",
        );
        let delete = write(&it.ada, "DELETE FROM visit");
        let on_purpose = write(&it.ada, "DELETE FROM drug");
        it.sync();
        match undoes {
            true => assert_eq!(it.ben.undo_delete(delete, None).unwrap().left, Some(1)),
            false => drop(it.ben.restore_conflicts(delete, None).unwrap()),
        }
        it.sync();
        assert_eq!(it.read("SELECT id FROM dose"), "a");
        it.ada.undo_delete(on_purpose, None).unwrap();
        let rest = it
            .read("SELECT write FROM circlestore_conflicts")
            .parse()
            .unwrap();
        it.ada.restore_conflicts(rest, None).unwrap();
        it.sync();
        assert_eq!(it.read("SELECT id FROM dose"), "a b");
    }
}

#[test]
fn a_move_that_another_write_overtakes_in_the_store_goes_out_without_its_rows() {
    overtake_a_move(|ada, _| _ = write(ada, "INSERT INTO task VALUES ('store', 1, 'gloves')"));
}

#[test]
fn so_does_a_move_that_an_undo_overtakes() {
    overtake_a_move(|ada, delete| drop(ada.undo_delete(delete, None).unwrap()));
}

/// `take_its_key` is given the write that has deleted the store's row with that key.
fn overtake_a_move(take_its_key: impl Fn(&circlestore::Device, circlestore::WriteId)) {
    let schema = "CREATE TABLE task (audience TEXT NOT NULL REFERENCES circlestore_audiences, id, title, PRIMARY KEY (audience, id))";
    let mut it = Pair::new(
        schema,
        "INSERT INTO task VALUES ($, 1, 'private'), ('store', 1, 'masks')",
    );
    let delete = write(&it.ada, "DELETE FROM task WHERE audience = 'store'");
    it.sync();
    let moved = it
        .ben
        .move_row(
            "task",
            &[1.into()],
            it.team.into(),
            circlestore::Audience::Store,
        )
        .unwrap();
    let (mut rival, mut submissions) = (Some(it.ada.clone()), 0);
    let overtake = |stage: &mut crate::stage::Stage, messages: &mut Vec<ToRelay>| {
        submissions += messages
            .iter()
            .filter(|it| matches!(it, ToRelay::Submit { .. }))
            .count();
        if let Some(ada) = rival.take_if(|_| submissions > 0) {
            take_its_key(&ada, delete);
            stage.sync(&[&ada]);
        }
    };
    it.stage.sync_with(&it.ben, overtake).unwrap();
    assert_eq!(outcome(&it.ben, moved), "lost DuplicateKey");
    // The relay refuses the first, and the second is withdrawn.
    assert_eq!(submissions, 2);
}

#[test]
fn a_reference_still_counts_as_left_once_a_migration_has_given_its_rows_key_to_another() {
    let mut it = Pair::new(TROLLEYS, &format!("{A_TROLLEY}, (2, 'west', NULL)"));
    let delete = write(&it.ada, "DELETE FROM ward WHERE id = 'east'");
    assert_eq!(it.migrate("UPDATE trolley SET id = id - 1"), "applied");
    write(&it.ada, "UPDATE trolley SET ward = NULL");
    it.sync();
    assert_eq!(it.ada.undo_delete(delete, None).unwrap().left, Some(1));
}

#[test]
fn no_child_returns_to_a_row_that_has_taken_a_deleted_parents_key() {
    let schema = format!(
        "CREATE TABLE bed (id PRIMARY KEY, patient); CREATE TABLE drip (id PRIMARY KEY, bed REFERENCES bed);
         CREATE TABLE note ({CIRCLE} PRIMARY KEY, bed REFERENCES bed ON DELETE CASCADE)"
    );
    let mut it = Pair::new(
        &schema,
        "INSERT INTO bed VALUES (1, 'Rosa'); INSERT INTO drip VALUES (1, 1); INSERT INTO note VALUES ($, 1)",
    );
    let [of_child, of_parent] =
        ["drip", "bed"].map(|table| write(&it.ada, &format!("DELETE FROM {table}")));
    write(&it.ada, "INSERT INTO bed VALUES (1, 'Omar')");
    it.sync();
    assert_eq!(
        it.ada.undo_delete(of_child, None).unwrap_err().name(),
        "NothingToUndo"
    );
    assert_eq!(
        it.ada.undo_delete(of_parent, None).unwrap_err().name(),
        "NothingToUndo"
    );
}

#[test]
fn a_delete_is_undone_after_a_migration_has_read_a_generated_column_or_has_deleted_and_converted() {
    for (migration, dose) in [
        (
            "CREATE TABLE total (id INTEGER PRIMARY KEY, mg); INSERT INTO total SELECT 1, sum(mg) FROM dose",
            "5",
        ),
        (
            "DELETE FROM dose WHERE grams = 7; UPDATE dose SET grams = grams * 2",
            "10",
        ),
    ] {
        let schema =
            "CREATE TABLE dose (id INTEGER PRIMARY KEY, grams INTEGER, mg AS (grams * 1000))";
        let mut it = Pair::new(schema, "INSERT INTO dose VALUES (1, 5), (2, 7)");
        let delete = write(&it.ada, "DELETE FROM dose WHERE id = 1");
        assert_eq!(it.migrate(migration), "applied");
        assert_eq!(it.ada.undo_delete(delete, None).unwrap().left, Some(0));
        it.sync();
        assert_eq!(it.read("SELECT grams FROM dose WHERE id = 1"), dose);
    }
}

#[test]
fn a_restore_keeps_a_lost_value_whose_column_has_been_dropped() {
    for lost in [
        "INSERT INTO patient VALUES ('Rosa', 2, 'penicillin')",
        "UPDATE patient SET allergy = 'penicillin'",
    ] {
        let schema = "CREATE TABLE patient (id PRIMARY KEY, bed, allergy); CREATE TABLE form (id PRIMARY KEY)";
        let mut it = Pair::new(schema, "INSERT INTO patient VALUES ('Omar', 1, NULL)");
        let lost = write(&it.ben, &format!("{lost}; INSERT INTO form VALUES (1)"));
        write(&it.ada, "INSERT INTO form VALUES (1)");
        it.sync();
        write(&it.ada, "DELETE FROM form");
        it.migrate("ALTER TABLE patient DROP allergy");
        it.ada.restore_conflicts(lost, None).unwrap();
        it.sync();
        let kept = "SELECT error FROM circlestore_conflicts WHERE content LIKE '%penicillin%'";
        assert_eq!(
            (it.read(kept), it.read("SELECT * FROM form")),
            ("ColumnDropped".into(), "1".into())
        );
    }
}
