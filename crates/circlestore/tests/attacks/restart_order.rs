//! After a restore, what comes back in another order than it was first logged in.

use std::{cell::Cell, rc::Rc};

use circlestore::{CheckpointRules, CircleId, Device, Invitation, Value};
use circlestore_protocol::{Entry, Rosters, message::ToDevice};

use crate::{
    restart_gaps::{crowd_out_context, let_the_retention_pass, let_the_retention_pass_at},
    restarts::{LEFT, NOTES, TAKE, note, restart, restore, with_code, with_team},
    script::{Script, force},
    stage::{Stage, column, eager, run},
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

/// Ben makes a write, and Dan, who shares no circle with him, makes one on top of it. The admin has read neither,
/// and Dan returns first. Returns the stock's names and the store's conflicts.
fn return_in_the_other_order([first, second]: [&str; 2], is_busy: bool) -> Vec<Value> {
    let (mut stage, [_, ben, _], _) = with_team();
    let [dan, eve] = ["Dan", "Eve"].map(|name| stage.hire(name));
    let backup = stage.engine.backup();
    run(&ben, first);
    stage.sync(&[&ben]);
    if is_busy {
        crowd_out_context(&mut stage, &eve);
    }
    stage.sync(&[&dan]);
    run(&dan, second);
    stage.sync(&[&dan, &ben]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&dan, &ben]);
    let sql = "SELECT name FROM stock UNION ALL SELECT error FROM circlestore_conflicts";
    column(&ben, sql)
}

const RENAMES: [&str; 2] = [
    "UPDATE stock SET name = 'older'",
    "UPDATE stock SET name = 'newer'",
];

#[test]
fn a_write_to_the_store_stays_behind_one_that_its_author_had_read() {
    let names = return_in_the_other_order(RENAMES, false);
    assert_eq!(names, ["newer".into()]);
    let names = return_in_the_other_order(REPLACE_GLOVES, false);
    assert_eq!(names, ["Other gloves".into()]);
}

#[test]
fn a_write_to_a_busy_store_stays_behind_one_that_its_author_had_read() {
    let names = return_in_the_other_order(RENAMES, true);
    assert_eq!(
        names,
        ["newer".into()],
        "the older name has landed on the newer"
    );
}

// Known issue returns-1.
#[test]
#[should_panic(expected = "the older name has landed on the newer")]
fn a_write_to_a_busy_store_stays_behind_an_earlier_one_although_no_device_has_kept_both() {
    let (mut stage, [_, ben, _], _) = with_team();
    let [dan, eve] = ["Dan", "Eve"].map(|name| stage.hire(name));
    let backup = stage.engine.backup();
    run(&ben, RENAMES[0]);
    stage.sync(&[&ben]);
    crowd_out_context(&mut stage, &eve);
    stage.sync(&[&dan]);
    run(&dan, RENAMES[1]);
    stage.sync(&[&dan]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&dan, &ben, &dan]);
    let message = "the older name has landed on the newer";
    assert_eq!(column(&dan, NAME), ["newer".into()], "{message}");
}

#[test]
fn the_restarting_admins_own_write_stays_behind_one_that_she_had_not_read() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let backup = stage.engine.backup();
    // Ada's write is logged after Ben's, and she hears nothing more from the relay.
    run(&ada, RENAMES[1]);
    let (_, sent) = Script::begin(&stage, &ada, Vec::new());
    run(&ben, RENAMES[0]);
    stage.sync(&[&ben]);
    force(&mut stage, sent[0].clone());
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, "SELECT name FROM stock"), ["newer".into()]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&ada, &ben, &ada, &ben]);
    assert_eq!(
        column(&ben, "SELECT name FROM stock"),
        ["newer".into()],
        "the older name has landed on the newer"
    );
}

const NAME: &str = "SELECT name FROM stock";
const UNAPPLIED: &str = "SELECT error FROM circlestore_outbox WHERE state <> 'applied'
                         UNION ALL SELECT error FROM circlestore_conflicts";

/// The device makes a write and signs it, and hears nothing more from the relay. It is not logged yet.
fn sign(stage: &Stage, device: &Device, sql: &str) -> Entry {
    run(device, sql);
    Script::begin(stage, device, Vec::new()).1.remove(0)
}

/// Ben's write and then Ada's are logged without receipts, and only Cleo and Dan read them. After the restart
/// Ada's is back, and Ben's has come behind it.
fn swap_unanswered([first, second]: [&str; 2]) -> (Stage, [Device; 4]) {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    for sent in [sign(&stage, &ben, first), sign(&stage, &ada, second)] {
        force(&mut stage, sent);
    }
    stage.sync(&[&cleo, &dan]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben]);
    (stage, [ada, ben, cleo, dan])
}

#[test]
fn a_device_that_has_nothing_to_give_back_puts_the_newer_value_back() {
    let (mut stage, [ada, ben, cleo, dan]) = swap_unanswered([
        "UPDATE stock SET name = 'older', count = count - 1",
        "UPDATE stock SET name = 'newer', count = count - 2",
    ]);
    assert_eq!(column(&ben, NAME), ["older".into()]);
    stage.sync(&[&cleo, &dan, &ben, &ada]);
    for device in [&ada, &ben, &cleo, &dan] {
        assert_eq!(column(device, NAME), ["newer".into()]);
        assert_eq!(column(device, LEFT), [7.into()]);
        assert_eq!(column(device, UNAPPLIED), []);
    }
}

#[test]
fn a_value_that_is_put_back_replaces_no_new_write() {
    // The new write gets ahead of each of Cleo's steps in turn.
    for step in 0..24 {
        let (mut stage, [_, ben, cleo, _]) = swap_unanswered(RENAMES);
        run(&ben, "UPDATE stock SET name = 'new'");
        let mut steps = 0;
        let meddle = |stage: &mut Stage, _: &mut Vec<_>| {
            if steps == step {
                stage.sync(&[&ben]);
            }
            steps += 1;
        };
        stage.sync_with(&cleo, meddle).unwrap();
        stage.sync(&[&ben, &cleo]);
        assert_eq!(column(&cleo, NAME), ["new".into()], "at step {step}");
        assert_eq!(column(&cleo, UNAPPLIED), []);
    }
}

#[test]
fn an_older_value_stays_if_a_new_write_has_chosen_it() {
    let (mut stage, [_, ben, cleo, _]) = swap_unanswered(RENAMES);
    run(&ben, "UPDATE stock SET name = 'new'");
    run(&ben, RENAMES[0]);
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&cleo, NAME), ["older".into()]);
}

#[test]
fn a_value_that_is_put_back_replaces_no_pending_write() {
    let (mut stage, [_, ben, cleo, _]) = swap_unanswered(RENAMES);
    run(&cleo, "UPDATE stock SET name = 'pending'");
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, NAME), ["pending".into()]);
}

#[test]
fn an_older_value_stays_if_a_pending_write_has_chosen_it() {
    let (mut stage, [_, ben, cleo, _]) = swap_unanswered(RENAMES);
    assert_eq!(column(&cleo, NAME), ["newer".into()]);
    run(&cleo, RENAMES[0]);
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, NAME), ["older".into()]);
}

#[test]
fn an_older_value_stays_if_a_write_that_is_no_longer_kept_has_chosen_it() {
    // Ben manages Cleo's circle, so he keeps her writes and his own for longer than Dan's.
    let (mut stage, [_, ben, cleo], _) = with_team();
    let (dan, spare) = (stage.hire("Dan"), stage.link(&ben));
    stage.sync(&[&spare, &ben, &cleo, &spare]);
    let backup = stage.engine.backup();
    for sent in [
        sign(&stage, &spare, RENAMES[0]),
        sign(&stage, &cleo, RENAMES[1]),
    ] {
        force(&mut stage, sent);
    }
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo, &spare, &dan]);
    run(&dan, "UPDATE stock SET name = 'new'");
    run(&dan, RENAMES[0]);
    crowd_out_context(&mut stage, &dan);
    stage.sync(&[&ben, &dan]);
    assert_eq!(column(&dan, NAME), ["older".into()]);
}

#[test]
fn an_older_value_stays_if_a_write_that_a_load_has_passed_over_has_chosen_it() {
    // Cleo reads both writes in their new order, and is stopped before she has compared it with the first.
    let (mut stage, [ada, ben, cleo, _]) = (1..)
        .map(|steps| {
            let (mut stage, devices) = swap_unanswered(RENAMES);
            stage.crash_after(&devices[2], steps, |_, _| {});
            assert!(steps < 20, "she never shows the older name");
            (stage, devices)
        })
        .find(|(_, [_, _, cleo, _])| {
            cleo.query(NAME, &[]).is_ok() && column(cleo, NAME) == ["older".into()]
        })
        .unwrap();
    run(&ben, "UPDATE stock SET name = 'new'");
    run(&ben, RENAMES[0]);
    stage.sync(&[&ben]);
    stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    crowd_out_context(&mut stage, &ada);
    let has_loaded = Rc::new(Cell::new(false));
    let seen = has_loaded.clone();
    stage.lie = Box::new(move |it| seen.set(seen.get() || matches!(it, ToDevice::Chunk { .. })));
    stage.sync(&[&cleo]);
    assert!(has_loaded.get());
    assert_eq!(column(&cleo, NAME), ["older".into()]);
}

#[test]
fn a_value_is_put_back_across_a_crash_and_outlasts_a_second_restore() {
    for steps in 1..12 {
        let (mut stage, [ada, ben, cleo, _]) = swap_unanswered([
            "UPDATE stock SET name = 'older', count = count - 1",
            "UPDATE stock SET name = 'newer', count = count - 2",
        ]);
        let backup = stage.engine.backup();
        stage.crash_after(&cleo, steps, |_, _| {});
        stage.sync(&[&cleo, &ben]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&ben, &cleo, &ada, &ben]);
        for device in [&ada, &ben, &cleo] {
            assert_eq!(column(device, NAME), ["newer".into()], "after {steps}");
            assert_eq!(column(device, LEFT), [7.into()]);
            assert_eq!(column(device, UNAPPLIED), []);
        }
    }
}

#[test]
fn two_devices_that_put_a_value_back_at_once_list_no_lost_write() {
    for step in 0..24 {
        let (mut stage, [_, _, cleo, dan]) = swap_unanswered(RENAMES);
        let mut steps = 0;
        let meddle = |stage: &mut Stage, _: &mut Vec<_>| {
            if steps == step {
                stage.sync(&[&dan]);
            }
            steps += 1;
        };
        stage.sync_with(&cleo, meddle).unwrap();
        stage.sync(&[&dan, &cleo, &dan]);
        for device in [&cleo, &dan] {
            assert_eq!(column(device, NAME), ["newer".into()]);
            assert_eq!(column(device, UNAPPLIED), []);
        }
    }
}

#[test]
fn no_value_is_put_back_from_a_write_that_has_lost_this_time() {
    const INSERT: &str = "INSERT INTO stock VALUES ('masks', 'Masks', 1);";
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    let second = format!("{}; {INSERT}", RENAMES[1]);
    for sent in [sign(&stage, &ben, RENAMES[0]), sign(&stage, &ada, &second)] {
        force(&mut stage, sent);
    }
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    run(&dan, INSERT);
    stage.sync(&[&dan]);
    restart(&mut stage);
    stage.sync(&[&ben, &cleo, &ada]);
    let names = column(&ada, "SELECT name FROM stock ORDER BY id");
    assert_eq!(names, ["older", "Masks"].map(Value::from));
}

#[test]
fn no_value_is_put_back_from_a_write_whose_loss_has_been_pruned() {
    let mut stage = Stage::with_schema(
        "PRAGMA circlestore_loss_window = 1; CREATE TABLE stock (id TEXT PRIMARY KEY, name, count)",
    );
    let ada = stage.ada.clone();
    run(&ada, "INSERT INTO stock VALUES ('gloves', 'Gloves', 10)");
    let [ben, cleo, dan, eve] = ["Ben", "Cleo", "Dan", "Eve"].map(|name| stage.hire(name));
    let gus = stage.hire("Gus");
    stage.sync(&[&ben, &cleo, &dan]);
    let backup = stage.engine.backup();
    // Gus's first write never comes back, so Cleo goes on comparing the two orders.
    run(&gus, TAKE);
    crowd_out_context(&mut stage, &gus);
    crowd_out_context(&mut stage, &eve);
    let second = format!("{}; {}", RENAMES[1], insert_masks("later"));
    for sent in [sign(&stage, &ben, RENAMES[0]), sign(&stage, &dan, &second)] {
        force(&mut stage, sent);
    }
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    run(&ada, &insert_masks("new"));
    stage.sync(&[&ada, &eve, &dan, &ben, &cleo]);

    // With a later loss and a full checkpoint, Cleo prunes the record that Dan's write has lost. A relay allows
    // that only once it has trimmed the restart.
    stage.lie = Box::new(|message| {
        if let ToDevice::Offer(offer) = message {
            offer.horizon = Rosters::NOW;
        }
    });
    let lazy = CheckpointRules {
        load: false,
        ..stage.rules
    };
    for round in 0..6 {
        stage.rules = lazy;
        for device in [&ben, &dan] {
            run(device, &format!("INSERT INTO stock (id) VALUES ({round})"));
        }
        stage.sync(&[&ben, &dan]);
        stage.rules = CheckpointRules {
            keeper: true,
            load: false,
            ..eager()
        };
        stage.sync(&[&ada, &ada]);
        stage.rules = lazy;
        stage.sync(&[&cleo]);
    }
    let name = "SELECT name FROM stock WHERE id = 'gloves'";
    assert_eq!(column(&cleo, name), ["older".into()]);
}

#[test]
fn the_device_that_had_read_furthest_has_the_last_word_on_a_value() {
    for is_first in [false, true] {
        let (mut stage, [ada, ben, cleo], _) = with_team();
        let [dan, eve] = ["Dan", "Eve"].map(|name| stage.hire(name));
        stage.sync(&[&ben, &cleo, &dan]);
        let backup = stage.engine.backup();
        let newest = sign(&stage, &ada, "UPDATE stock SET name = 'newest'");
        for sent in [
            sign(&stage, &ben, RENAMES[0]),
            sign(&stage, &eve, RENAMES[1]),
        ] {
            force(&mut stage, sent);
        }
        stage.sync(&[&cleo]);
        force(&mut stage, newest);
        stage.sync(&[&dan]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&eve, &ben]);
        stage.sync(&if is_first {
            [&dan, &cleo]
        } else {
            [&cleo, &dan]
        });
        stage.sync(&[&ben]);
        assert_eq!(column(&ben, NAME), ["newest".into()]);
    }
}

#[test]
fn a_device_that_had_read_less_leaves_an_older_value_that_the_last_write_had_chosen_again() {
    for has_read_all_first in [true, false] {
        let (mut stage, [ada, ben, cleo], _) = with_team();
        let [dan, eve] = ["Dan", "Eve"].map(|name| stage.hire(name));
        stage.sync(&[&ben, &cleo, &dan]);
        let backup = stage.engine.backup();
        let last = sign(&stage, &ada, RENAMES[0]);
        for sent in [
            sign(&stage, &ben, RENAMES[0]),
            sign(&stage, &eve, RENAMES[1]),
        ] {
            force(&mut stage, sent);
        }
        stage.sync(&[&cleo]);
        force(&mut stage, last);
        stage.sync(&[&dan]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&eve, &ben]);
        match has_read_all_first {
            true => stage.sync(&[&dan, &cleo, &dan]),
            false => stage.sync(&[&cleo, &dan]),
        }
        assert_eq!(column(&dan, NAME), ["older".into()]);
    }
}

/// Dan sets the name behind the two writes that will change places. Only Ada's spare device has read that, and it has
/// not kept it. So it restates the rows when it restarts the store again. Cleo has read the first two.
fn restate_a_third_name(name: &str, is_restated_first: bool) -> Vec<Value> {
    restate_it_after(&[], name, is_restated_first)
}

/// The same, where Eve's new writes reach the restored relay ahead of all the lost ones.
fn restate_it_after(news: &[&str], name: &str, is_restated_first: bool) -> Vec<Value> {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let (dan, eve, spare) = (stage.hire("Dan"), stage.hire("Eve"), stage.link(&ada));
    stage.sync(&[&spare, &ada, &spare, &ben, &cleo, &dan]);
    let backup = stage.engine.backup();
    for sent in [
        sign(&stage, &ben, RENAMES[0]),
        sign(&stage, &ada, RENAMES[1]),
    ] {
        force(&mut stage, sent);
    }
    stage.sync(&[&cleo, &dan]);
    run(&dan, &format!("UPDATE stock SET name = '{name}'"));
    stage.sync(&[&dan, &spare]);
    let_the_retention_pass_at(&mut stage, &spare, TAKE);
    restore(&mut stage, &backup);
    news.iter().for_each(|sql| run(&eve, sql));
    stage.sync(&[&eve]);
    restart(&mut stage);
    stage.sync(&[&ben]);
    if !is_restated_first {
        stage.sync(&[&cleo]);
    }
    spare.restart_store().unwrap();
    stage.sync(&[&spare, &cleo, &dan]);
    assert_eq!(column(&dan, LEFT), [9.into()]);
    column(&dan, NAME)
}

#[test]
fn an_older_value_stays_if_a_restated_write_has_chosen_it() {
    assert_eq!(restate_a_third_name("older", true), ["older".into()]);
}

#[test]
fn a_value_that_is_put_back_keeps_no_later_one_from_being_restated() {
    assert_eq!(restate_a_third_name("third", false), ["third".into()]);
}

#[test]
fn an_older_value_is_restated_although_a_newer_one_has_been_put_back() {
    assert_eq!(restate_a_third_name("older", false), ["older".into()]);
}

#[test]
fn a_value_that_is_put_back_keeps_no_new_one_from_being_restated() {
    let names = restate_it_after(&["UPDATE stock SET name = 'new'"], "third", false);
    assert_eq!(names, ["new".into()]);
}

#[test]
fn a_value_that_is_put_back_outlasts_a_restating_by_a_device_that_had_read_less() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let [dan, eve, fay, gus] = ["Dan", "Eve", "Fay", "Gus"].map(|name| stage.hire(name));
    let spare = stage.link(&ada);
    stage.sync(&[&spare, &ada, &spare, &ben, &cleo, &dan, &fay]);
    let backup = stage.engine.backup();
    // Only Gus keeps his first write, and he never returns. So the spare device will restate its rows.
    run(&gus, TAKE);
    crowd_out_context(&mut stage, &gus);
    stage.sync(&[&spare]);
    let_the_retention_pass_at(&mut stage, &spare, TAKE);
    crowd_out_context(&mut stage, &eve);
    let [older, newer] =
        [(&ben, RENAMES[0]), (&dan, RENAMES[1])].map(|(device, sql)| sign(&stage, device, sql));
    let newest = sign(&stage, &fay, "UPDATE stock SET name = 'newest'");
    force(&mut stage, older);
    stage.sync(&[&spare]);
    force(&mut stage, newer);
    force(&mut stage, newest);
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&eve, &fay, &dan, &ben, &cleo]);
    assert_eq!(column(&cleo, NAME), ["newest".into()]);

    spare.restart_store().unwrap();
    stage.sync(&[&spare, &cleo]);
    assert_eq!(column(&cleo, LEFT), [8.into()]);
    assert_eq!(column(&cleo, NAME), ["newest".into()]);
}

/// The two writes change places, and Cleo puts the newer name back. The relay is then restored again, and Dan, who has
/// read only the first log, gives them back in their first order. Ben and Cleo then return, who have read the second.
fn swap_and_swap_back(is_ben_first: bool, has_ben_read_all: bool) -> Vec<Value> {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let (dan, spare) = (stage.hire("Dan"), stage.link(&ada));
    stage.sync(&[&spare, &ada, &spare, &ben, &cleo, &dan]);
    let backup = stage.engine.backup();
    for sent in [
        sign(&stage, &ben, RENAMES[0]),
        sign(&stage, &ada, RENAMES[1]),
    ] {
        force(&mut stage, sent);
    }
    stage.sync(&[&cleo, &dan]);
    run(&dan, TAKE);
    stage.sync(&[&dan]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&cleo, NAME), ["newer".into()]);
    if has_ben_read_all {
        stage.sync(&[&ben]);
    }
    restore(&mut stage, &backup);
    spare.restart_store().unwrap();
    stage.sync(&[&spare, &dan]);
    assert_eq!(column(&dan, NAME), ["newer".into()]);
    if is_ben_first {
        stage.sync(&[&ben]);
    }
    stage.sync(&[&cleo, &ben, &cleo, &dan]);
    column(&dan, NAME)
}

#[test]
fn a_newer_value_stays_if_its_writes_change_places_again_after_a_second_restore() {
    for is_ben_first in [true, false] {
        assert_eq!(swap_and_swap_back(is_ben_first, true), ["newer".into()]);
    }
}

#[test]
fn a_newer_value_stays_although_a_device_had_seen_only_the_older_one_between_two_restores() {
    assert_eq!(swap_and_swap_back(false, false), ["newer".into()]);
}

/// The same, but the second backup has the first restart, and neither write.
fn swap_twice_behind_one_restart(has_ben_read_all: bool) -> Vec<Value> {
    let (mut stage, [_, ben, cleo], _) = with_team();
    let [dan, eve] = ["Dan", "Eve"].map(|name| stage.hire(name));
    stage.sync(&[&ben, &cleo, &dan]);
    let backup = stage.engine.backup();
    for sent in [
        sign(&stage, &ben, RENAMES[0]),
        sign(&stage, &eve, RENAMES[1]),
    ] {
        force(&mut stage, sent);
    }
    stage.sync(&[&cleo, &dan]);
    run(&dan, TAKE);
    stage.sync(&[&dan]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    let backup = stage.engine.backup();
    stage.sync(&[&eve, &ben, &cleo]);
    assert_eq!(column(&cleo, NAME), ["newer".into()]);
    if has_ben_read_all {
        stage.sync(&[&ben]);
    }
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&dan]);
    assert_eq!(column(&dan, NAME), ["newer".into()]);
    stage.sync(&[&cleo, &ben, &cleo, &dan]);
    column(&dan, NAME)
}

#[test]
fn a_newer_value_stays_if_its_writes_change_places_twice_behind_one_restart() {
    assert_eq!(swap_twice_behind_one_restart(true), ["newer".into()]);
}

// Known issue large-4.
#[test]
#[should_panic(expected = "the older name has been put back")]
fn a_newer_value_stays_although_a_device_had_seen_only_the_older_one_behind_that_restart() {
    let message = "the older name has been put back";
    let names = swap_twice_behind_one_restart(false);
    assert_eq!(names, ["newer".into()], "{message}");
}

#[test]
fn an_outsider_puts_back_the_stores_value_and_nothing_of_a_circles() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    run(&ben, &note(circle, "order"));
    run(&ben, "INSERT INTO note VALUES ('store', 'order', NULL)");
    stage.sync(&[&ben, &cleo, &ada]);
    let backup = stage.engine.backup();
    let link = format!("UPDATE note SET stock = 'gloves' WHERE audience = '{circle}'");
    for sent in [
        sign(&stage, &ben, &format!("{}; {link}", RENAMES[0])),
        sign(&stage, &ada, RENAMES[1]),
    ] {
        force(&mut stage, sent);
    }
    stage.sync(&[&dan]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, NAME), ["older".into()]);
    stage.sync(&[&dan, &ben, &cleo]);
    let linked = "SELECT audience FROM note WHERE stock NOT NULL";
    assert_eq!(column(&cleo, NAME), ["newer".into()]);
    assert_eq!(column(&cleo, linked), [circle.to_string().into()]);
    assert_eq!(column(&dan, linked), []);
}

/// Swaps the two renames, each of which fires a trigger. The lost part has this migration behind them.
fn swap_ahead_of_a_migration(ddl: &str) -> Device {
    let mut stage = Stage::with_schema(
        "CREATE TABLE stock (id TEXT PRIMARY KEY, name TEXT, count INTEGER /* merge: sum */);
         CREATE TABLE renaming (id TEXT PRIMARY KEY DEFAULT (uuid7()), name TEXT);
         CREATE TRIGGER renamed AFTER UPDATE OF name ON stock BEGIN
             INSERT INTO renaming (name) VALUES (new.name);
             UPDATE stock SET count = count + 1 WHERE id = new.id;
         END",
    );
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    let spare = stage.link(&ada);
    run(&ada, "INSERT INTO stock VALUES ('gloves', 'Gloves', 10)");
    stage.sync(&[&spare, &ada, &spare, &ben, &cleo]);
    let backup = stage.engine.backup();
    for sent in [
        sign(&stage, &ben, RENAMES[0]),
        sign(&stage, &ada, RENAMES[1]),
    ] {
        force(&mut stage, sent);
    }
    stage.sync(&[&spare]);
    spare.migrate(ddl).unwrap();
    stage.sync(&[&spare, &cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, NAME), ["older".into()]);
    stage.sync(&[&spare, &cleo, &spare, &ben]);
    assert_eq!(column(&ben, UNAPPLIED), []);
    ben
}

#[test]
fn a_value_is_put_back_under_its_columns_new_name_and_fires_no_trigger() {
    let ben = swap_ahead_of_a_migration(
        "ALTER TABLE stock RENAME COLUMN name TO label; ALTER TABLE stock ADD COLUMN unit",
    );
    assert_eq!(column(&ben, "SELECT label FROM stock"), ["newer".into()]);
    assert_eq!(column(&ben, LEFT), [12.into()]);
    assert_eq!(column(&ben, "SELECT count(*) FROM renaming"), [2.into()]);
}

// Known issue last-3.
#[test]
#[should_panic(expected = "the older name has landed on the newer")]
fn a_value_is_put_back_although_a_lost_migration_has_converted_it() {
    let ben = swap_ahead_of_a_migration("UPDATE stock SET name = upper(name) /* triggers: skip */");
    let message = "the older name has landed on the newer";
    assert_eq!(column(&ben, NAME), ["NEWER".into()], "{message}");
}

/// Two devices of Ada's set a price in the lost part, and its writes come back in the other order. Only Ben, who may
/// not write prices, had read both.
fn swap_prices() -> Vec<Value> {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let spare = stage.link(&ada);
    run(&ada, "INSERT INTO price VALUES ('gloves', 0)");
    stage.sync(&[&spare, &ada, &spare, &ben]);
    let backup = stage.engine.backup();
    let writes = [(&spare, 1), (&ada, 2)];
    let set = |cents| format!("UPDATE price SET cents = {cents}");
    for sent in writes.map(|(device, cents)| sign(&stage, device, &set(cents))) {
        force(&mut stage, sent);
    }
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &spare, &ada, &ben]);
    assert_eq!(column(&ben, "SELECT id FROM circlestore_outbox"), []);
    column(&ben, "SELECT cents FROM price")
}

// Known issue last-3.
#[test]
#[should_panic(expected = "the older price has landed on the newer")]
fn a_newer_value_is_put_back_although_only_a_user_who_may_not_write_it_had_read_both() {
    let message = "the older price has landed on the newer";
    assert_eq!(swap_prices(), [2.into()], "{message}");
}

// Known issue last-3.
#[test]
#[should_panic(expected = "the insert that had lost has taken the key")]
fn an_insert_that_had_lost_loses_again_although_its_author_had_no_receipt() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let backup = stage.engine.backup();
    let unanswered = sign(
        &stage,
        &ada,
        "INSERT INTO stock VALUES ('masks', 'later', 1)",
    );
    run(&ben, "INSERT INTO stock VALUES ('masks', 'earlier', 1)");
    stage.sync(&[&ben]);
    force(&mut stage, unanswered);
    stage.sync(&[&ben]);
    let masks = "SELECT name FROM stock WHERE name IN ('earlier', 'later')";
    assert_eq!(column(&ben, masks), ["earlier".into()]);
    assert_eq!(column(&ben, UNAPPLIED), ["DuplicateKey".into()]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&ada, &ben, &ada, &ben]);
    let (names, message) = (
        column(&ben, masks),
        "the insert that had lost has taken the key",
    );
    assert_eq!(names.len(), 1);
    assert_eq!(names, ["earlier".into()], "{message}");
}

const MASKS: &str = "SELECT name FROM stock WHERE id = 'masks'";

fn insert_masks(name: &str) -> String {
    format!("INSERT INTO stock VALUES ('masks', '{name}', 1)")
}

/// Ada reads further than the backup, so that she sends nothing to the restored relay ahead of her restart.
fn pass_the_backup(stage: &mut Stage) {
    let ada = stage.ada.clone();
    run(&ada, "UPDATE stock SET count = 9");
    stage.sync(&[&ada]);
}

/// Ada restarts the store, and stays connected for five seconds, whether or not her outbox is empty by then.
fn restart_briefly(stage: &mut Stage) {
    let ada = stage.ada.clone();
    ada.restart_store().unwrap();
    stage.follow(&ada, 250, |_, _| {});
}

// Known issue last-3.
#[test]
#[should_panic(expected = "the insert that had lost has taken the key")]
fn an_unanswered_insert_that_is_sent_after_the_restart_loses_again() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let backup = stage.engine.backup();
    pass_the_backup(&mut stage);
    let unanswered = sign(&stage, &ada, &insert_masks("later"));
    run(&ben, &insert_masks("earlier"));
    stage.sync(&[&ben]);
    force(&mut stage, unanswered);
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);

    restart_briefly(&mut stage);
    stage.sync(&[&ben, &ada, &ben]);
    let names = column(&ben, MASKS);
    assert_eq!(names.len(), 1);
    let message = "the insert that had lost has taken the key";
    assert_eq!(names, ["earlier".into()], "{message}");
}

/// Ada's write is logged without a receipt, and Ben's long after it. She restarts the store, and he is back within
/// seconds. He has not kept her write, so only she can put it ahead of his. Returns the names and the conflicts.
fn build_on_an_unanswered_write([first, second]: [&str; 2]) -> Vec<Value> {
    let (mut stage, [ada, ben, _], _) = with_team();
    let eve = stage.hire("Eve");
    let backup = stage.engine.backup();
    pass_the_backup(&mut stage);
    let unanswered = sign(&stage, &ada, first);
    force(&mut stage, unanswered);
    crowd_out_context(&mut stage, &eve);
    stage.sync(&[&ben]);
    run(&ben, second);
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);

    restart_briefly(&mut stage);
    stage.sync(&[&ben, &eve, &ada, &ben, &eve, &ada, &ben]);
    let sql = "SELECT name FROM stock UNION ALL SELECT error FROM circlestore_conflicts ORDER BY 1";
    column(&ben, sql)
}

#[test]
fn the_restarting_admins_unanswered_update_stays_ahead_of_one_whose_author_has_not_kept_it() {
    assert_eq!(build_on_an_unanswered_write(RENAMES), ["newer".into()]);
}

#[test]
fn the_restarting_admins_unanswered_insert_stays_ahead_of_an_update_whose_author_has_not_kept_it() {
    let names = build_on_an_unanswered_write([
        &insert_masks("older"),
        "UPDATE stock SET name = 'newer' WHERE id = 'masks'",
    ]);
    assert_eq!(names, ["Gloves".into(), "newer".into()]);
}

#[test]
fn the_restarting_admins_unanswered_insert_keeps_its_key_from_a_write_that_was_made_offline() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    pass_the_backup(&mut stage);
    let unanswered = sign(&stage, &ada, &insert_masks("earlier"));
    force(&mut stage, unanswered);
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    run(&cleo, &insert_masks("later"));

    restart_briefly(&mut stage);
    stage.sync(&[&cleo, &ben, &ada, &ben]);
    assert_eq!(column(&ben, MASKS), ["earlier".into()]);
}

#[test]
fn a_member_who_had_not_read_an_undo_does_not_set_its_rows_aside_again() {
    for has_read_the_delete in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        run(&ben, &note_on_gloves(circle, "order"));
        stage.sync(&[&ben, &ada, &cleo]);
        let delete = ada.execute("DELETE FROM stock", &[]).unwrap();
        stage.sync(&[&ada, &ben]);
        if has_read_the_delete {
            stage.sync(&[&cleo]);
        }
        ben.undo_delete(delete.write.unwrap(), None).unwrap();
        stage.sync(&[&ben, &ada]);
        restore(&mut stage, &backup);

        restart(&mut stage);
        stage.sync(&[&ben, &cleo, &ben]);
        assert_has(&ben, &["order"], &[]);
    }
}

#[test]
fn a_row_is_set_aside_although_restated_rows_hide_that_its_parent_was_replaced() {
    for is_replaced_afterwards in [false, true] {
        let (mut stage, [ada, ben, _], circle) = with_team();
        let backup = stage.engine.backup();
        if is_replaced_afterwards {
            replace_gloves(&mut stage);
            stage.sync(&[&ben]);
        }
        run(&ben, &note_on_gloves(circle, "old"));
        stage.sync(&[&ben]);
        if !is_replaced_afterwards {
            replace_gloves(&mut stage);
        }
        let_the_retention_pass(&mut stage, &ada);
        restore(&mut stage, &backup);

        restart(&mut stage);
        if is_replaced_afterwards {
            replace_gloves(&mut stage);
        }
        stage.sync(&[&ben]);
        assert_has(&ben, &[], &["ParentDeleted old"]);
    }
}

/// In the lost part Ada replaces the gloves, which sets a medicine's intake and another medicine aside. Ben then does
/// `next`. Ada restates the store, so those rows are still there when his write comes back, and Cleo has added one.
fn meet_rows_that_had_been_set_aside(next: impl Fn(&Device, [CircleId; 2])) -> Vec<Value> {
    meet_them_after(&[], next)
}

/// The same, where Cleo makes more writes behind her insert.
fn meet_them_after(news: &[&str], next: impl Fn(&Device, [CircleId; 2])) -> Vec<Value> {
    let mut stage = Stage::with_schema(
        "CREATE TABLE stock (id TEXT PRIMARY KEY, name TEXT, count);
         CREATE TABLE med (aud TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, slot,
             stock TEXT REFERENCES stock ON DELETE CASCADE, PRIMARY KEY (aud, id), UNIQUE (aud, slot));
         CREATE TABLE intake (aud TEXT NOT NULL REFERENCES circlestore_circles, med TEXT,
             stock TEXT REFERENCES stock ON DELETE CASCADE, PRIMARY KEY (aud, med),
             FOREIGN KEY (aud, med) REFERENCES med ON DELETE CASCADE)",
    );
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    run(&ada, "INSERT INTO stock VALUES ('gloves', 'Gloves', 1)");
    stage.sync(&[&ada, &ben]);
    let circles @ [first, _] = [(); 2].map(|()| stage.circle(&ben, &[&cleo]));
    let rows = format!(
        "INSERT INTO med VALUES ('{first}', 'old', 1, 'gloves'), ('{first}', 'kept', 2, NULL);
         INSERT INTO intake VALUES ('{first}', 'kept', 'gloves')"
    );
    run(&ben, &rows);
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    replace_gloves(&mut stage);
    stage.sync(&[&ben]);
    next(&ben, circles);
    stage.sync(&[&ben]);
    let_the_retention_pass(&mut stage, &ada);
    restore(&mut stage, &backup);

    restart(&mut stage);
    run(
        &cleo,
        &format!("INSERT INTO med VALUES ('{first}', 'news', 3, NULL)"),
    );
    news.iter().for_each(|sql| run(&cleo, sql));
    stage.sync(&[&cleo, &ben]);
    let lost = "SELECT error FROM circlestore_outbox WHERE state = 'lost'";
    assert_eq!(column(&ben, lost), [], "a write that had applied has lost");
    column(&ben, "SELECT id FROM med ORDER BY id")
}

#[test]
fn a_lost_write_takes_its_unique_value_again_although_a_new_write_has_reached_its_table() {
    let meds = meet_rows_that_had_been_set_aside(|ben, [first, _]| {
        run(
            ben,
            &format!("INSERT INTO med VALUES ('{first}', 'next', 1, NULL)"),
        )
    });
    assert_eq!(meds, ["kept", "news", "next"].map(Value::from));
}

#[test]
fn a_lost_move_leaves_no_copy_behind_although_a_child_that_had_been_set_aside_is_in_its_way() {
    let meds = meet_rows_that_had_been_set_aside(|ben, [first, second]| {
        (ben.move_row("med", &["kept".into()], first.into(), second.into())).unwrap();
    });
    assert_eq!(meds, ["kept", "news"].map(Value::from));
}

#[test]
fn a_member_learns_of_a_replaced_parent_although_a_checkpoint_takes_her_past_the_restated_rows() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let backup = stage.engine.backup();
    run(&ben, &note_on_gloves(circle, "old"));
    stage.sync(&[&ben]);
    replace_gloves(&mut stage);
    let_the_retention_pass(&mut stage, &ada);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    crowd_out_context(&mut stage, &ada);
    let has_loaded = Rc::new(Cell::new(false));
    let seen = has_loaded.clone();
    stage.lie = Box::new(move |it| seen.set(seen.get() || matches!(it, ToDevice::Chunk { .. })));
    stage.sync(&[&ben]);
    assert!(has_loaded.get());
    assert_has(&ben, &[], &["ParentDeleted old"]);
}

#[test]
fn a_lost_move_keeps_its_row_as_a_conflict_if_a_new_row_has_taken_its_place() {
    let (mut stage, [_, ben, cleo], first) = with_team();
    let second = stage.circle(&ben, &[&cleo]);
    run(&ben, &note_on_gloves(first, "order"));
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    (ben.move_row("note", &["order".into()], first.into(), second.into())).unwrap();
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    run(&cleo, &note(second, "order"));
    stage.sync(&[&cleo, &ben]);
    let kept = "SELECT stock FROM note WHERE stock NOT NULL
                UNION ALL SELECT content ->> 'stock' FROM circlestore_conflicts";
    assert_eq!(column(&ben, kept), ["gloves".into()], "the row is gone");
}

#[test]
fn a_lost_move_that_is_withdrawn_keeps_no_other_row_from_being_corrected() {
    let (mut stage, [ada, ben, cleo], first) = with_team();
    let second = stage.circle(&ben, &[&cleo]);
    run(
        &ben,
        &(note_on_gloves(first, "order") + &note(first, "moved")),
    );
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    run(&ben, "UPDATE note SET stock = NULL");
    (ben.move_row("note", &["moved".into()], first.into(), second.into())).unwrap();
    stage.sync(&[&ben]);
    replace_gloves(&mut stage);
    stage.sync(&[&ben, &ada]);
    restore(&mut stage, &backup);

    restart(&mut stage);
    run(&cleo, &note(second, "moved"));
    stage.sync(&[&cleo, &ben, &cleo]);
    for device in [&ben, &cleo] {
        assert_has(device, &["moved", "moved", "order"], &[]);
    }
}

#[test]
fn a_conflict_that_had_been_restored_is_not_left_behind_when_a_row_is_in_the_restores_way() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let lost = cleo.execute(&note(circle, "order"), &[]).unwrap().write;
    run(&ben, &note_on_gloves(circle, "order"));
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    replace_gloves(&mut stage);
    stage.sync(&[&cleo]);
    cleo.restore_conflicts(lost.unwrap(), None).unwrap();
    stage.sync(&[&cleo]);
    let_the_retention_pass(&mut stage, &ada);
    restore(&mut stage, &backup);

    restart(&mut stage);
    stage.sync(&[&cleo]);
    assert_eq!(column(&cleo, NOTES), ["order".into()]);
    let wanted = ["ParentDeleted order".into()];
    assert_eq!(
        column(&cleo, CONFLICTS),
        wanted,
        "the conflict is left behind"
    );
}

#[test]
fn a_lost_write_takes_its_unique_value_again_although_a_new_write_has_deleted_from_its_table() {
    meet_them_after(&["DELETE FROM med WHERE id = 'news'"], |ben, [first, _]| {
        run(
            ben,
            &format!("INSERT INTO med VALUES ('{first}', 'next', 1, NULL)"),
        )
    });
}

/// The newest write comes back when the row has its value already. A device that had read only the older one restates.
fn restate_behind_a_write_of_no_effect(is_the_older_one_back: bool) {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let [eve, fay, gus] = ["Eve", "Fay", "Gus"].map(|name| stage.hire(name));
    let spare = stage.link(&ada);
    stage.sync(&[&spare, &ada, &spare, &ben, &cleo, &fay]);
    // Fay's write sets the name that the backup has.
    let newest = sign(&stage, &fay, "UPDATE stock SET name = 'newest'");
    run(&ada, "UPDATE stock SET name = 'newest'");
    stage.sync(&[&ada, &spare, &ben, &cleo]);
    let backup = stage.engine.backup();
    if !is_the_older_one_back {
        run(&gus, RENAMES[0]);
    }
    run(&gus, TAKE);
    crowd_out_context(&mut stage, &gus);
    stage.sync(&[&spare]);
    let_the_retention_pass_at(&mut stage, &spare, TAKE);
    crowd_out_context(&mut stage, &eve);
    if is_the_older_one_back {
        let older = sign(&stage, &ben, RENAMES[0]);
        force(&mut stage, older);
    }
    stage.sync(&[&spare]);
    force(&mut stage, newest);
    stage.sync(&[&cleo]);
    assert_eq!(column(&cleo, NAME), ["newest".into()]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&eve, &fay]);
    if is_the_older_one_back {
        stage.sync(&[&ben, &cleo]);
        assert_eq!(column(&cleo, NAME), ["newest".into()]);
    }

    spare.restart_store().unwrap();
    stage.sync(&[&spare, &fay]);
    assert_eq!(column(&fay, LEFT), [8.into()]);
    assert_eq!(column(&fay, NAME), ["newest".into()]);
}

#[test]
fn a_value_that_is_put_back_outlasts_a_restating_although_its_write_had_no_effect() {
    restate_behind_a_write_of_no_effect(true);
}

#[test]
fn a_restating_keeps_the_value_of_a_write_that_came_back_to_no_effect() {
    restate_behind_a_write_of_no_effect(false);
}
