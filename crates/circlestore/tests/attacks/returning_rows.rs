//! A circle's rows after an undo in the store, on devices that have writes of their own waiting.

use circlestore::{Device, WriteId};

use crate::{
    backups::outcome,
    lost_predecessors::{CIRCLE, Pair, write},
    stage::{column, eager},
};

const CHARTS: &str = "SELECT count(*) FROM chart";

/// Ada and Ben are in the circle. Cleo is not, and has deleted the bed.
fn after_an_outsiders_delete(is_checkpointed: bool) -> (Pair, Device, WriteId) {
    let schema = format!(
        "CREATE TABLE bed (number INTEGER PRIMARY KEY);
         CREATE TABLE chart ({CIRCLE}, id TEXT, body TEXT, bed INTEGER REFERENCES bed ON DELETE CASCADE, PRIMARY KEY (circle, id))"
    );
    let mut it = Pair::new(
        &schema,
        "INSERT INTO bed VALUES (1); INSERT INTO chart VALUES ($, 'day', '', 1), ($, 'night', '', 1)",
    );
    if is_checkpointed {
        it.stage.rules = eager();
    }
    let cleo = it.stage.hire("Cleo");
    let delete = write(&cleo, "DELETE FROM bed");
    it.stage.sync(&[&cleo]);
    it.sync();
    assert_eq!(it.read(CHARTS), "0");
    (it, cleo, delete)
}

#[test]
fn an_outsiders_undo_reaches_members_and_those_who_join_later() {
    for is_checkpointed in [false, true] {
        let (mut it, cleo, delete) = after_an_outsiders_delete(is_checkpointed);
        cleo.undo_delete(delete, None).unwrap();
        it.stage.sync(&[&cleo]);
        (it.ada.add_members(it.team, &[cleo.user().unwrap()], false)).unwrap();
        it.sync();
        it.stage.sync(&[&cleo]);
        assert_eq!(it.read(CHARTS), "2");
        assert_eq!(column(&cleo, CHARTS), [2.into()]);
        assert!(cleo.conflicts().unwrap().rows.is_empty());
    }
}

#[test]
fn a_members_undo_is_one_write_and_she_can_edit_the_rows_at_once() {
    let (mut it, _, delete) = after_an_outsiders_delete(false);
    let undone = it.ben.undo_delete(delete, None).unwrap();
    assert_eq!((undone.writes.len(), undone.left), (1, Some(0)));
    let edit = write(&it.ben, "UPDATE chart SET body = 'seen' WHERE id = 'day'");
    it.sync();
    assert_eq!(
        [undone.writes[0], edit].map(|id| outcome(&it.ben, id)),
        ["applied"; 2]
    );
    assert_eq!(
        it.read("SELECT count(*) FROM chart WHERE body = 'seen'"),
        "1"
    );
}

#[test]
fn a_waiting_write_or_dismissal_does_not_keep_its_device_from_the_others_rows() {
    for dismisses in [false, true] {
        let (mut it, cleo, delete) = after_an_outsiders_delete(false);
        match dismisses {
            true => it.ben.dismiss_conflicts(delete, None).unwrap(),
            false => write(
                &it.ben,
                &format!(
                    "INSERT INTO chart (circle, id) VALUES ('{}', 'day')",
                    it.team
                ),
            ),
        };
        cleo.undo_delete(delete, None).unwrap();
        it.stage.sync(&[&cleo]);
        it.sync();
        assert_eq!(it.read("SELECT count(*) FROM chart WHERE bed = 1"), "2");
    }
}

#[test]
fn a_member_undoes_again_for_a_row_whose_key_was_taken() {
    let (mut it, _, delete) = after_an_outsiders_delete(false);
    write(
        &it.ben,
        &format!(
            "INSERT INTO chart (circle, id) VALUES ('{}', 'day')",
            it.team
        ),
    );
    let undone = it.ben.undo_delete(delete, None).unwrap();
    assert_eq!((undone.writes.len(), undone.left), (1, Some(1)));
    it.sync();
    write(&it.ben, "UPDATE chart SET id = 'other' WHERE id = 'day'");
    assert_eq!(it.ben.undo_delete(delete, None).unwrap().left, Some(0));
    it.sync();
    assert_eq!(it.read("SELECT count(*) FROM chart WHERE bed = 1"), "2");
}
