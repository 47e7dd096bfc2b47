//! A key that passes to another row takes nothing of the old row along, whoever writes and in whichever order.

use circlestore::Audience;

use crate::{
    backups::outcome,
    lost_predecessors::{CIRCLE, Pair, write},
    stage::column,
};

const DISCHARGE: &str = "DELETE FROM bed WHERE number = 1";
const ZED: &str = "INSERT INTO bed VALUES (1, 'Zed', NULL)";
const ROSA: &str = "INSERT INTO bed VALUES (1, 'Rosa', NULL)";
const NOTE: &str = "UPDATE bed SET note = 'fasting' WHERE number = 1";
const CHILDREN: &str = "SELECT patient FROM bed JOIN (SELECT bed FROM drip UNION ALL SELECT bed FROM chart) ON bed = number";

/// Drips are the store's, and charts the team's.
fn ward(rows: &str) -> Pair {
    let schema = format!(
        "CREATE TABLE bed (number INTEGER PRIMARY KEY, patient TEXT, note TEXT);
         CREATE TABLE drip (drug TEXT PRIMARY KEY, bed INTEGER REFERENCES bed ON DELETE CASCADE);
         CREATE TABLE chart ({CIRCLE}, id TEXT, bed INTEGER REFERENCES bed ON DELETE CASCADE, PRIMARY KEY (circle, id))"
    );
    Pair::new(&schema, &format!("{ROSA}, (2, 'Omar', NULL); {rows}"))
}

#[test]
fn no_late_write_reaches_the_row_that_has_taken_its_key_even_if_it_is_restored() {
    for late in [
        NOTE,
        DISCHARGE,
        "INSERT INTO drip VALUES ('insulin', 1)",
        "INSERT INTO chart VALUES ($, 'c', 1)",
    ] {
        let mut it = ward("");
        let id = write(&it.ben, &late.replace('$', &format!("'{}'", it.team)));
        write(&it.ada, DISCHARGE);
        write(&it.ada, ZED);
        it.sync();
        let kept = it.read("SELECT count(*) FROM circlestore_conflicts");
        assert_eq!(kept == "1", late != DISCHARGE, "{late}");
        assert!(it.ben.restore_conflicts(id, None).is_err(), "{late}");
        assert_eq!(it.read("SELECT * FROM bed WHERE number = 1"), "1 Zed null");
        assert_eq!(it.read(CHILDREN), "");
    }
}

#[test]
fn a_late_edit_reaches_neither_row_of_a_swap() {
    let schema = "CREATE TABLE bed (number INTEGER PRIMARY KEY, patient, note)";
    let mut it = Pair::new(schema, &format!("{ROSA}, (2, 'Omar', NULL)"));
    write(&it.ben, NOTE);
    write(
        &it.ada,
        "UPDATE bed SET number = -number; UPDATE bed SET number = 3 + number",
    );
    it.sync();
    assert_eq!(it.read("SELECT patient FROM bed WHERE note NOT NULL"), "");
    assert_eq!(
        it.read("SELECT error FROM circlestore_conflicts"),
        "RowDeleted"
    );
}

#[test]
fn an_equal_row_under_another_parent_is_another_row() {
    let schema = "CREATE TABLE bed (number INTEGER PRIMARY KEY, patient, note);
        CREATE TABLE round (bed INT PRIMARY KEY REFERENCES bed ON DELETE CASCADE);
        CREATE TABLE drip (drug PRIMARY KEY, round INT REFERENCES round ON DELETE CASCADE)";
    const ROUND: &str = "INSERT INTO round VALUES (1)";
    let mut it = Pair::new(
        schema,
        &format!("{ROSA}; {ROUND}; INSERT INTO drip VALUES ('insulin', 1)"),
    );
    let delete = write(&it.ada, DISCHARGE);
    write(&it.ada, &format!("{ZED}; {ROUND}"));
    it.sync();
    assert_eq!(
        it.ben.undo_delete(delete, None).unwrap_err().name(),
        "NothingToUndo"
    );
}

#[test]
fn a_retry_reaches_no_row_that_has_taken_its_key() {
    let mut it = ward("");
    let chart = format!("INSERT INTO chart VALUES ('{}', 'c', 1)", it.team);
    let (rejected, ben) = (write(&it.ben, &chart), [it.ben.user().unwrap()]);
    it.ada.remove_members(it.team, &ben).unwrap();
    it.sync();
    write(&it.ada, DISCHARGE);
    write(&it.ada, ZED);
    it.ada.add_members(it.team, &ben, false).unwrap();
    it.sync();
    assert_eq!(it.ben.retry(rejected).unwrap_err().name(), "CannotRetry");
}

#[test]
fn a_late_edit_reaches_a_row_that_has_been_undone_and_one_that_was_typed_in_again_only_when_told_to()
 {
    for is_undone in [false, true] {
        let mut it = ward("");
        let late = write(&it.ben, NOTE);
        let delete = write(&it.ada, DISCHARGE);
        it.stage.sync(&[&it.ada]);
        match is_undone {
            true => drop(it.ada.undo_delete(delete, None).unwrap()),
            false => drop(write(&it.ada, ROSA)),
        }
        it.sync();
        if !is_undone {
            assert_eq!(it.read("SELECT note FROM bed WHERE number = 1"), "null");
            it.ben
                .restore_conflicts_with(late, None, circlestore::Onto::PresentRows)
                .unwrap();
            it.sync();
        }
        assert_eq!(it.read("SELECT note FROM bed WHERE number = 1"), "fasting");
    }
}

#[test]
fn a_device_edits_the_rows_to_which_its_own_undecided_writes_have_passed_keys() {
    let mut it = ward("");
    let chart = format!("{NOTE}; INSERT INTO chart VALUES ('{}', 'c', 1)", it.team);
    for _ in 0..2 {
        let writes = [DISCHARGE, ZED, DISCHARGE, ZED, &chart].map(|sql| write(&it.ben, sql));
        it.sync();
        assert_eq!(writes.map(|id| outcome(&it.ben, id)), ["applied"; 5]);
        assert_eq!(
            it.read("SELECT note FROM bed JOIN chart ON bed = number"),
            "fasting"
        );
    }
}

#[test]
fn a_late_member_replays_a_circle_by_the_rows_that_had_the_keys_then() {
    let mut it = ward("");
    for patient in ["Zed", "Ivy", "Max"] {
        let chart = |id: &str| {
            format!(
                "INSERT INTO chart VALUES ('{}', '{id} {patient}', 1)",
                it.team
            )
        };
        let (late, timely) = (chart("before"), chart("of"));
        write(&it.ben, &late);
        write(&it.ada, DISCHARGE);
        write(&it.ada, &ZED.replace("Zed", patient));
        it.sync();
        write(&it.ben, &timely);
        it.sync();
    }
    let cleo = it.stage.hire("Cleo");
    it.ada
        .add_members(it.team, &[cleo.user().unwrap()], false)
        .unwrap();
    it.stage.sync(&[&it.ada, &cleo]);
    assert_eq!(column(&cleo, "SELECT id FROM chart"), ["of Max".into()]);
    assert_eq!(
        cleo.conflicts().unwrap().rows,
        it.ada.conflicts().unwrap().rows
    );
}

#[test]
fn a_restore_leaves_out_the_rows_whose_parents_key_another_has_until_their_own_is_back() {
    let mut it = ward("INSERT INTO chart VALUES ($, 'rosa', 1), ($, 'omar', 2)");
    let delete = write(&it.ada, "DELETE FROM bed");
    write(&it.ada, ZED);
    it.sync();
    let restore = it.ben.restore_conflicts(delete, None).unwrap();
    it.sync();
    assert_eq!(it.read(CHILDREN), "Omar");
    let again = it.ben.restore_conflicts(restore, None);
    assert_eq!(again.unwrap_err().name(), "ParentMissing");

    write(&it.ben, DISCHARGE);
    it.ben.undo_delete(delete, None).unwrap();
    write(&it.ben, NOTE);
    it.ben.restore_conflicts(restore, None).unwrap();
    it.sync();
    assert_eq!(
        it.read("SELECT id, patient FROM chart JOIN bed ON bed = number ORDER BY 1"),
        "omar Omar rosa Rosa"
    );
}

#[test]
fn an_undo_returns_children_to_a_row_that_was_typed_in_again_and_edited_when_told_to() {
    for is_synced in [false, true] {
        let mut it =
            ward("INSERT INTO drip VALUES ('insulin', 1); INSERT INTO chart VALUES ($, 'c', 1)");
        let delete = write(&it.ada, DISCHARGE);
        it.sync();
        write(&it.ada, ROSA);
        write(&it.ada, NOTE);
        if is_synced {
            it.sync();
        }
        assert!(it.ada.undo_delete(delete, None).is_err());
        assert_eq!(
            it.ada
                .undo_delete_with(delete, None, circlestore::Onto::PresentRows)
                .unwrap()
                .left,
            Some(0)
        );
        it.sync();
        assert_eq!(it.read(CHILDREN), "Rosa Rosa");
    }
}

#[test]
fn an_undo_gives_no_child_to_a_row_that_is_undecided_or_unread() {
    for is_own in [false, true] {
        let mut it = ward("INSERT INTO drip VALUES ('insulin', 1)");
        let delete = write(&it.ada, "DELETE FROM drip");
        it.sync();
        for sql in [DISCHARGE, ZED] {
            write(if is_own { &it.ben } else { &it.ada }, sql);
        }
        assert_eq!(it.ben.undo_delete(delete, None).is_err(), is_own);
        it.sync();
        assert_eq!(it.read(CHILDREN), "");
    }
}

#[test]
fn an_undo_gives_no_child_to_another_row_however_its_parent_left() {
    for way in ["deleted", "set aside", "moved", "migrated"] {
        let schema = format!(
            "CREATE TABLE patient (id TEXT PRIMARY KEY);
             CREATE TABLE drug ({CIRCLE}, name TEXT, slot INTEGER, patient TEXT REFERENCES patient ON DELETE CASCADE,
               PRIMARY KEY (circle, name), UNIQUE (circle, slot));
             CREATE TABLE dose ({CIRCLE} PRIMARY KEY, slot INTEGER,
               FOREIGN KEY (circle, slot) REFERENCES drug (circle, slot) ON DELETE CASCADE)"
        );
        let rows = "INSERT INTO patient VALUES ('Rosa'); INSERT INTO drug VALUES ($, 'aspirin', 1, 'Rosa');
            INSERT INTO dose VALUES ($, 1)";
        let mut it = Pair::new(&schema, rows);
        let delete = write(&it.ada, "DELETE FROM dose");
        let hospice = it.stage.circle(&it.ada, &[]);
        match way {
            "deleted" => drop(write(&it.ada, "DELETE FROM drug")),
            "set aside" => drop(write(&it.ada, "DELETE FROM patient")),
            "moved" => drop(
                it.ada
                    .move_row("drug", &["aspirin".into()], it.team.into(), hospice.into())
                    .unwrap(),
            ),
            _ => drop(it.migrate("DELETE FROM drug WHERE slot = 1")),
        }
        write(
            &it.ada,
            &format!(
                "INSERT INTO drug VALUES ('{}', 'warfarin', 1, NULL)",
                it.team
            ),
        );
        it.sync();
        let undo = it.ben.undo_delete(delete, None);
        assert_eq!(undo.map_err(|it| it.name()), Err("NothingToUndo"), "{way}");
    }
}

#[test]
fn an_insert_is_not_merged_into_a_row_whose_key_a_lost_write_was_to_free() {
    let schema = "CREATE TABLE bed ( /* merge: upsert */ number INT PRIMARY KEY, patient, note)";
    let mut it = Pair::new(schema, ROSA);
    write(&it.ben, "UPDATE bed SET number = 2");
    let insert = write(&it.ben, ZED);
    write(&it.ada, NOTE);
    it.sync();
    assert_eq!(outcome(&it.ben, insert), "lost DependsOnLostWrite");
    assert_eq!(it.read("SELECT * FROM bed"), "1 Rosa fasting");
}

#[test]
fn a_restore_puts_no_row_back_in_the_store_that_was_moved_out_of_it() {
    let schema = format!(
        "CREATE TABLE task (audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT, PRIMARY KEY (audience, id));
         CREATE TABLE snooze ({CIRCLE} PRIMARY KEY, home TEXT, task TEXT, FOREIGN KEY (home, task) REFERENCES task ON DELETE CASCADE)"
    );
    let rows =
        "INSERT INTO task VALUES ('store', 't'); INSERT INTO snooze VALUES ($, 'store', 't')";
    let mut it = Pair::new(&schema, rows);
    let private = it.stage.circle(&it.ada, &[]);
    let moved = it
        .ada
        .move_row("task", &["t".into()], Audience::Store, private.into());
    it.sync();
    let restore = it.ben.restore_conflicts(moved.unwrap(), None);
    assert_eq!(restore.unwrap_err().name(), "ParentMissing");
}

#[test]
fn an_undo_sets_no_reference_on_a_row_that_a_move_has_brought_under_that_key() {
    let schema = format!(
        "CREATE TABLE patient (id TEXT PRIMARY KEY);
         CREATE TABLE note ({CIRCLE}, id, body, patient TEXT REFERENCES patient ON DELETE SET NULL, PRIMARY KEY (circle, id))"
    );
    let mut it = Pair::new(
        &schema,
        "INSERT INTO patient VALUES ('Rosa'); INSERT INTO note VALUES ($, 1, 'hers', 'Rosa')",
    );
    let (team, other) = (it.team, it.stage.circle(&it.ada, &[]));
    write(
        &it.ada,
        &format!("INSERT INTO note VALUES ('{other}', 1, 'not hers', NULL)"),
    );
    let delete = write(&it.ada, "DELETE FROM patient");
    let third = it.stage.circle(&it.ada, &[]);
    for (from, to) in [(team, third), (other, team)] {
        it.ada
            .move_row("note", &[1.into()], from.into(), to.into())
            .unwrap();
    }
    it.sync();
    assert_eq!(it.ada.undo_delete(delete, None).unwrap().left, Some(1));
    assert_eq!(it.read("SELECT body FROM note WHERE patient NOT NULL"), "");
}

#[test]
fn the_retry_of_a_write_that_builds_on_another_reaches_no_row_that_has_taken_its_key() {
    for is_passed in [false, true] {
        let mut it = ward("");
        let chart = format!("INSERT INTO chart VALUES ('{}', 'c', NULL)", it.team);
        let earlier = write(&it.ben, &chart);
        let late = write(&it.ben, &format!("UPDATE chart SET bed = 2; {NOTE}"));
        let ben = [it.ben.user().unwrap()];
        it.ada.remove_members(it.team, &ben).unwrap();
        it.sync();
        if is_passed {
            write(&it.ada, DISCHARGE);
            write(&it.ada, ZED);
        }
        it.ada.add_members(it.team, &ben, false).unwrap();
        it.sync();
        it.ben.retry(earlier).unwrap();
        assert_eq!(it.ben.retry(late).is_err(), is_passed);
    }
}

#[test]
fn a_retry_reaches_the_row_that_its_authors_applied_write_has_brought_to_a_key() {
    let schema = format!(
        "CREATE TABLE bed (id INTEGER PRIMARY KEY, who);
         CREATE TABLE chart ({CIRCLE} PRIMARY KEY, bed INTEGER REFERENCES bed ON DELETE CASCADE)"
    );
    let mut it = Pair::new(&schema, "INSERT INTO bed VALUES (1, 'Ivy')");
    write(&it.ada, "DELETE FROM bed");
    it.sync();
    write(&it.ben, "INSERT INTO bed VALUES (1, 'Rosa')");
    let chart = write(
        &it.ben,
        &format!("INSERT INTO chart VALUES ('{}', 1)", it.team),
    );
    let ben = [it.ben.user().unwrap()];
    it.ada.remove_members(it.team, &ben).unwrap();
    it.sync();
    it.ada.add_members(it.team, &ben, false).unwrap();
    it.sync();
    it.ben.retry(chart).unwrap();
    it.sync();
    assert_eq!(
        it.read("SELECT who FROM chart JOIN bed ON bed = id"),
        "Rosa"
    );
}

#[test]
fn a_circles_pending_child_loses_on_its_own_device_too_once_its_parent_is_replaced() {
    let schema = format!(
        "CREATE TABLE bed (id INTEGER PRIMARY KEY, who);
         CREATE TABLE chart ({CIRCLE} PRIMARY KEY, bed INTEGER REFERENCES bed ON DELETE CASCADE)"
    );
    let mut it = Pair::new(&schema, "INSERT INTO bed VALUES (1, 'Rosa')");
    let chart = write(
        &it.ben,
        &format!("INSERT INTO chart VALUES ('{}', 1)", it.team),
    );
    write(&it.ada, "DELETE FROM bed");
    write(&it.ada, "INSERT INTO bed VALUES (1, 'Ruth')");
    it.sync();
    assert_eq!(outcome(&it.ben, chart), "lost ParentMissing");
    assert_eq!(column(&it.ben, "SELECT bed FROM chart"), []);
}

#[test]
fn a_spanning_write_applies_whole_or_loses_whole_if_its_circles_row_is_replaced() {
    let schema = format!(
        "CREATE TABLE visit (id INTEGER PRIMARY KEY, status);
         CREATE TABLE plan ({CIRCLE}, id, body, remark, PRIMARY KEY (circle, id));
         CREATE TABLE dose ({CIRCLE}, id, plan, PRIMARY KEY (circle, id), FOREIGN KEY (circle, plan) REFERENCES plan ON DELETE CASCADE)"
    );
    for late in [
        "UPDATE plan SET remark = 'given'",
        "INSERT INTO dose SELECT circle, uuid7(), id FROM plan",
    ] {
        let rows =
            "INSERT INTO visit VALUES (1, 'open'); INSERT INTO plan VALUES ($, 'p', 'first', NULL)";
        let mut it = Pair::new(&schema, rows);
        let late = write(
            &it.ben,
            &format!("UPDATE visit SET status = 'done'; {late}"),
        );
        write(
            &it.ada,
            &format!(
                "DELETE FROM plan; INSERT INTO plan VALUES ('{}', 'p', 'second', NULL)",
                it.team
            ),
        );
        it.sync();
        let is_done = it.read("SELECT status FROM visit") == "done";
        assert_eq!(outcome(&it.ben, late) == "applied", is_done);
        assert_eq!(
            it.read("SELECT count(remark) + (SELECT count(*) FROM dose) FROM plan"),
            "0"
        );
        assert_eq!(
            it.read("SELECT count(*) FROM circlestore_conflicts WHERE audience <> 'store'"),
            "1"
        );
    }
}

#[test]
fn a_rejected_save_of_a_parent_and_its_unchanged_child_is_retried() {
    let schema = format!(
        "CREATE TABLE plan ({CIRCLE}, id TEXT, body TEXT, PRIMARY KEY (circle, id));
         CREATE TABLE dose ({CIRCLE}, id TEXT, plan TEXT, PRIMARY KEY (circle, id), FOREIGN KEY (circle, plan) REFERENCES plan ON DELETE CASCADE)"
    );
    let mut it = Pair::new(
        &schema,
        "INSERT INTO plan VALUES ($, 'p', 'first'); INSERT INTO dose VALUES ($, 'a', 'p'), ($, 'b', 'p')",
    );
    let save = "REPLACE INTO plan VALUES ($, 'p', 'second'); INSERT INTO dose VALUES ($, 'a', 'p')";
    let save = write(&it.ben, &save.replace('$', &format!("'{}'", it.team)));
    let ben = [it.ben.user().unwrap()];
    it.ada.remove_members(it.team, &ben).unwrap();
    it.sync();
    it.ada.add_members(it.team, &ben, false).unwrap();
    it.sync();
    it.ben.retry(save).unwrap();
    it.sync();
    assert_eq!(
        it.read("SELECT body, dose.id FROM plan JOIN dose"),
        "second a"
    );
}
