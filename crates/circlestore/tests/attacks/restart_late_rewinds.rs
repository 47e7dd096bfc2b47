//! A device that had read a removal in the lost log returns after the admin has given that back.

use circlestore::{CircleId, Device, Value};
use circlestore_protocol::message::ToDevice;

use crate::{
    restart_gaps::end_restart,
    restarts::{NOTES, TAKE, note, restart, restore, with_team},
    stage::{Stage, column, run},
};

/// Ben adds Cleo, who must then stay in.
fn add_again(stage: &mut Stage, [ada, ben, cleo]: &[Device; 3], circle: CircleId) {
    stage.sync(&[ben]);
    let users = [cleo.user().unwrap()];
    ben.add_members(circle, &users, false).unwrap();
    run(ben, &note(circle, "welcome"));
    stage.sync(&[ben, ada, ben, cleo]);
    assert_eq!(column(cleo, NOTES), [Value::from("welcome")]);
}

#[test]
fn a_member_whose_removal_has_been_given_back_can_be_added_again() {
    let (mut stage, team, circle) = with_team();
    let [ada, ben, cleo] = &team;
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[ben, ada]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    add_again(&mut stage, &team, circle);
}

#[test]
fn she_can_also_after_a_second_restore_that_has_her_removal_at_a_lower_position() {
    let (mut stage, team, circle) = with_team();
    let [ada, ben, cleo] = &team;
    let older = stage.engine.backup();
    (0..20).for_each(|_| run(ada, TAKE));
    stage.sync(&[ada]);
    let newer = stage.engine.backup();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[ben, ada]);
    for backup in [newer, older] {
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[ben, ada]);
    }
    add_again(&mut stage, &team, circle);
}

#[test]
fn an_earlier_removal_that_has_been_given_back_does_not_stand_for_a_later_one() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let (backup, users) = (stage.engine.backup(), [cleo.user().unwrap()]);
    ben.remove_members(circle, &users).unwrap();
    stage.sync(&[&ben]);
    ben.add_members(circle, &users, false).unwrap();
    stage.sync(&[&ben, &ada]);
    ben.remove_members(circle, &users).unwrap();
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    end_restart(&mut stage);
    run(&ben, &note(circle, "about Cleo"));
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&cleo, NOTES), []);
}

/// Cleo's connection ends between a lost add and the welcome, so her cursor stays within the backup.
fn cut_short_and_restore() -> (Stage, [Device; 3]) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&cleo]);
    let backup = stage.engine.backup();
    ben.add_members(circle, &[ada.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben, &ada]);
    let mut is_cut = false;
    stage.lie = Box::new(move |message| {
        is_cut |= matches!(message, ToDevice::Welcome { .. });
        if is_cut {
            *message = ToDevice::Wait;
        }
    });
    stage.crash_after(&cleo, 10, |_, _| {});
    stage.lie = Box::new(|_| {});
    restore(&mut stage, &backup);
    (stage, [ben, cleo, dan])
}

#[test]
fn a_device_that_has_a_lost_change_beyond_its_cursor_follows_the_restart() {
    let (mut stage, [ben, cleo, _]) = cut_short_and_restore();
    restart(&mut stage);
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ben]);
}

#[test]
fn it_also_follows_a_restart_that_the_restored_log_has_beyond_that_change() {
    let (mut stage, [ben, cleo, dan]) = cut_short_and_restore();
    // A folder that was only copied back takes writes.
    run(&dan, TAKE);
    stage.sync(&[&dan]);
    restart(&mut stage);
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ben]);
}

#[test]
fn it_also_does_if_it_has_synced_with_that_log_before_the_restart() {
    let (mut stage, [ben, cleo, dan]) = cut_short_and_restore();
    run(&dan, TAKE);
    stage.sync(&[&dan]);
    drop(stage.sync_with(&cleo, |_, _| {}));
    restart(&mut stage);
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ben]);
    run(&ben, TAKE);
    stage.sync(&[&ben, &cleo]);
}
