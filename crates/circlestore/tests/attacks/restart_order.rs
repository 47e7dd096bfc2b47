//! After a restore, what comes back in another order than it was first logged in.

use circlestore::{CircleId, Device, Invitation, Value};

use crate::{
    restarts::{NOTES, note, restart, restore, with_code, with_team},
    stage::{Stage, column, run},
};

const CONFLICTS: &str =
    "SELECT error || ' ' || (content ->> 'body') FROM circlestore_conflicts ORDER BY 1";
const REPLACE_GLOVES: [&str; 2] = [
    "DELETE FROM stock",
    "INSERT INTO stock VALUES ('gloves', 'Other gloves', 1)",
];

fn note_on_gloves(circle: CircleId, body: &str) -> String {
    format!("INSERT INTO note VALUES ('{circle}', '{body}', 'gloves');")
}

/// Ada, who is outside the circle, replaces the gloves with another row of the same key.
fn replace_gloves(stage: &mut Stage) {
    let ada = stage.ada.clone();
    stage.sync(&[&ada]);
    for sql in REPLACE_GLOVES {
        run(&ada, sql);
    }
    stage.sync(&[&ada]);
}

fn assert_has(device: &Device, notes: &[&str], conflicts: &[&str]) {
    let values = |texts: &[&str]| Vec::from_iter(texts.iter().map(|it| Value::from(*it)));
    assert_eq!(
        (column(device, NOTES), column(device, CONFLICTS)),
        (values(notes), values(conflicts)),
        "the circle is not as it was"
    );
}

#[test]
fn a_circles_write_applies_again_although_a_later_delete_of_its_parent_came_back_first() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let sql = note_on_gloves(circle, "order") + &note(circle, "round done");
    let write = ben.execute(&sql, &[]).unwrap().write.unwrap();
    stage.sync(&[&ben, &ada]);
    run(&ada, "DELETE FROM stock");
    stage.sync(&[&ada, &ben]);
    assert_has(&ben, &["round done"], &["ParentDeleted order"]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&ben, &cleo]);
    for device in [&ben, &cleo] {
        assert_has(device, &["round done"], &["ParentDeleted order"]);
    }
    let item = ben.outbox_item(write).unwrap().unwrap();
    assert_eq!(item.state.name(), "applied");
}

#[test]
fn a_circles_row_does_not_come_back_under_a_later_parent_with_the_same_key() {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&ben, &note_on_gloves(circle, "old"));
    stage.sync(&[&ben]);
    replace_gloves(&mut stage);
    stage.sync(&[&ben]);
    run(&ben, &note_on_gloves(circle, "new"));
    stage.sync(&[&ben]);
    assert_has(&ben, &["new"], &["ParentDeleted old"]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&ben, &cleo]);
    // Dan replays the circle behind the store.
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    ben.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben, &dan]);
    for device in [&ben, &cleo, &dan] {
        assert_has(device, &["new"], &["ParentDeleted old"]);
    }
}

#[test]
fn a_circles_row_is_set_aside_although_its_giver_had_not_read_that_its_parent_was_replaced() {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &note_on_gloves(circle, "old"));
    stage.sync(&[&cleo]);
    replace_gloves(&mut stage);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&cleo, &ben]);
    for device in [&ben, &cleo] {
        assert_has(device, &[], &["ParentDeleted old"]);
    }
}

#[test]
fn a_row_that_was_written_under_the_later_parent_stays_when_an_earlier_one_comes_back() {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &note_on_gloves(circle, "old"));
    stage.sync(&[&cleo]);
    replace_gloves(&mut stage);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&ben]);
    run(&ben, &note_on_gloves(circle, "new"));
    stage.sync(&[&ben, &cleo, &ben]);
    for device in [&ben, &cleo] {
        assert_has(device, &["new"], &["ParentDeleted old"]);
    }
}

#[test]
fn a_circles_row_that_had_left_its_parent_survives_a_delete_that_comes_back_first() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    run(&ben, &note_on_gloves(circle, "order"));
    stage.sync(&[&ben]);
    let backup = stage.engine.backup();
    run(&ben, "UPDATE note SET stock = NULL");
    stage.sync(&[&ben, &ada]);
    run(&ada, "DELETE FROM stock");
    stage.sync(&[&ada, &ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("order")]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&ben]);
    assert_has(&ben, &["order"], &[]);
}

#[test]
fn an_add_by_a_manager_who_had_entered_by_a_pass_comes_back() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ada, &ben]);
    let backup = stage.engine.backup();
    let code = ada.invite("Eve", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada, &ben]);
    let user = ben.find_user("Eve").unwrap();
    ben.add_members(circle, &[user], true).unwrap();
    stage.sync(&[&ben]);
    let eve = with_code(&code);
    stage.sync(&[&eve]);
    eve.enter_with(&ben.pass_for(user)).unwrap();
    stage.sync(&[&eve]);
    eve.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&eve, &dan]);
    run(&dan, &note(circle, "dose"));
    stage.sync(&[&dan, &ben, &eve, &ada]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&ben, &eve, &dan, &ben]);
    for device in [&ben, &eve, &dan] {
        assert_eq!(column(device, NOTES), [Value::from("dose")]);
    }
}

/// After the backup Ben notes something on the gloves, Ada deletes them, and Ben undoes that.
fn undo_and_restart(notes_in_the_backup: &[&str], has_ada_read_it: bool) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    for body in notes_in_the_backup {
        run(&ben, &note_on_gloves(circle, body));
    }
    stage.sync(&[&ben]);
    let backup = stage.engine.backup();
    run(&ben, &note_on_gloves(circle, "after"));
    stage.sync(&[&ben, &ada]);
    let delete = ada.execute("DELETE FROM stock", &[]).unwrap();
    stage.sync(&[&ada, &ben]);
    ben.undo_delete(delete.write.unwrap(), None).unwrap();
    stage.sync(&[&ben, &cleo]);
    if has_ada_read_it {
        stage.sync(&[&ada]);
    }
    let notes = [&["after"], notes_in_the_backup].concat();
    assert_has(&ben, &notes, &[]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&ben, &cleo, &ben]);
    for device in [&ben, &cleo] {
        assert_has(device, &notes, &[]);
    }
    let lost = "SELECT error FROM circlestore_outbox WHERE state = 'lost'";
    assert_eq!(column(&ben, lost), []);
}

#[test]
fn an_undo_that_had_applied_still_holds_after_a_restart() {
    undo_and_restart(&[], true);
}

#[test]
fn an_undo_of_older_and_newer_rows_still_holds_after_a_restart() {
    undo_and_restart(&["before"], true);
}

#[test]
fn an_undo_that_the_admin_had_not_read_still_holds_after_a_restart() {
    undo_and_restart(&["before"], false);
}

#[test]
fn an_undo_that_comes_back_leaves_out_a_row_that_its_circle_had_deleted() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    run(
        &ben,
        &(note_on_gloves(circle, "cancelled") + &note_on_gloves(circle, "order")),
    );
    stage.sync(&[&ben]);
    let backup = stage.engine.backup();
    run(&ben, "DELETE FROM note WHERE body = 'cancelled'");
    stage.sync(&[&ben, &ada]);
    let delete = ada.execute("DELETE FROM stock", &[]).unwrap();
    stage.sync(&[&ada, &ben]);
    ben.undo_delete(delete.write.unwrap(), None).unwrap();
    stage.sync(&[&ben, &cleo, &ada]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&ben, &cleo, &ben]);
    for device in [&ben, &cleo] {
        assert_has(device, &["order"], &[]);
    }
}

// Known issue returns-1.
#[test]
#[should_panic(expected = "the older name has landed on the newer")]
fn a_write_to_the_store_stays_behind_one_that_its_author_had_read() {
    let (mut stage, [_, ben, _], _) = with_team();
    let dan = stage.hire("Dan");
    let backup = stage.engine.backup();
    run(&ben, "UPDATE stock SET name = 'older'");
    stage.sync(&[&ben, &dan]);
    run(&dan, "UPDATE stock SET name = 'newer'");
    stage.sync(&[&dan, &ben]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&dan, &ben]);
    let name = column(&ben, "SELECT name FROM stock");
    assert_eq!(
        name,
        ["newer".into()],
        "the older name has landed on the newer"
    );
}
