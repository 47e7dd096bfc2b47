//! What a recovery without a mirror still gets wrong. Each test is an expected failure, and `journal/bugs/` has its id.

use circlestore::{Allow, ItemState, Value};

use crate::{
    recovery::with_code,
    restores::{self, TAKE, with_team},
    resuming::{LEFT, NOTES, note, outcome, restore, resume, settle, texts, try_sync, write},
    stage::{column, run},
};

/// K4, K5, L3 and L5.
#[test]
#[should_panic(expected = "the removed member reads on")]
fn a_relay_on_a_snapshot_of_its_disk_serves_no_member_whose_removal_it_has_lost() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let snapshot = stage.engine.backup();
    ada.revoke(&[cleo.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ada]);
    restores::restore(&mut stage, &snapshot);
    run(&ben, &note(circle, "secret"));
    try_sync(&mut stage, &[&ben, &cleo]);
    assert!(
        texts(&cleo, NOTES).is_empty(),
        "the removed member reads on"
    );
}

/// K6 and L1.
#[test]
#[should_panic(expected = "it is only listed")]
fn a_write_comes_back_by_itself_from_a_reader_who_returns_after_the_restart() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ben]);
    resume(&mut stage, &backup, &[]);
    settle(&mut stage, &[&ben, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(9)], "it is only listed");
}

/// K7 and L2.
#[test]
#[should_panic(expected = "the copy is given up")]
fn a_circles_copy_outlasts_a_lost_column_that_it_has_used() {
    let ben =
        super::lost_columns::late_member_after_losing("extra", &["UPDATE note SET extra = 1"]);
    assert_eq!(texts(&ben, NOTES), ["dose"], "the copy is given up");
}

/// K8 and L12.
#[test]
#[should_panic(expected = "only the store has its part")]
fn a_write_is_in_all_its_audiences_or_none_although_no_member_returns_in_time() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &(note(circle, "dose") + TAKE));
    stage.sync(&[&cleo, &ada]);
    resume(&mut stage, &backup, &[&ben]);
    ben.restart(circle.into(), None).unwrap();
    settle(&mut stage, &[&ben, &ada]);
    let is_in_the_store = column(&ben, LEFT) == [Value::from(9)];
    let is_in_the_circle = texts(&ben, NOTES) == ["dose"];
    assert_eq!(
        is_in_the_store, is_in_the_circle,
        "only the store has its part"
    );
}

/// K9 and L13.
#[test]
#[should_panic(expected = "the removal is dropped")]
fn a_removal_comes_back_from_a_device_that_returns_after_the_restart() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let removal = ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);
    resume(&mut stage, &backup, &[&cleo]);
    try_sync(&mut stage, &[&ben, &cleo, &ada, &ben]);
    assert_eq!(
        outcome(&ben, removal).0,
        ItemState::Applied,
        "the removal is dropped"
    );
}

/// K10.
#[test]
#[should_panic(expected = "the link is dropped")]
fn a_change_comes_back_that_is_reported_after_an_admin_has_joined_by_her_paper_key() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let paper_key = ada.paper_key().unwrap().code;
    stage.sync(&[&ada]);
    let backup = stage.engine.backup();
    let phone = stage.link(&ben);
    stage.sync(&[&phone, &ben]);
    restore(&mut stage, &backup);
    let laptop = with_code(&paper_key);
    try_sync(&mut stage, &[&laptop, &ben]);
    laptop.restart_store_with(Allow::DESTROY).unwrap();
    try_sync(&mut stage, &[&laptop, &ben]);
    let take = write(&phone, TAKE);
    try_sync(&mut stage, &[&phone]);
    assert_eq!(
        outcome(&phone, take).0,
        ItemState::Applied,
        "the link is dropped"
    );
}
