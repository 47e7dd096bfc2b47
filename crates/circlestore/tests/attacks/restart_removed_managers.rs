//! A restore loses the removal of Dan, a manager, or the revocation of his phone. He lets Eve in, and a snapshot by an
//! honest manager hides that. These are the ways in which it can also hide that he was back.

use circlestore::{CircleId, Device, Invitation};
use circlestore_protocol::Audience;

use crate::{
    mallory::Mallory,
    old_backups::forget,
    restart_after_trimming::{position, trim_past},
    restart_gaps::sign_snapshot,
    restart_old_adds::{forget_removals, with_managers},
    restarts::{NOTES, TAKE, note, restart, restore, with_code},
    stage::{Stage, column, run},
};

fn length(stage: &Stage) -> usize {
    stage.engine.full_records(stage.ada.store()).len()
}

fn write_up_to(stage: &mut Stage, end: usize) {
    let ada = stage.ada.clone();
    while length(stage) < end {
        run(&ada, TAKE);
        stage.sync(&[&ada]);
    }
}

/// A relay sends a circle's snapshot with the store's.
fn sign_the_stores(stage: &mut Stage, signer: &mut Mallory) {
    let ada = stage.ada.clone();
    sign_snapshot(stage, signer, Audience::Store);
    stage.sync(&[&ada]);
}

#[track_caller]
fn assert_out(stage: &mut Stage, ben: &Device, circle: CircleId, eve: &Device) {
    stage.sync(&[ben, ben]);
    run(ben, &note(circle, "about Dan"));
    stage.sync(&[ben, eve]);
    assert_eq!(column(ben, NOTES), ["about Dan".into()]);
    assert_eq!(column(eve, NOTES), [], "the removed manager reads it");
}

fn add_and_leave(is_forgotten: bool) {
    let (mut stage, mut signer, [ben, _, dan, eve, _], circle) = with_managers();
    sign_the_stores(&mut stage, &mut signer);
    let (ada, backup) = (stage.ada.clone(), stage.engine.backup());
    for _ in 0..20 {
        run(&ben, TAKE);
        stage.sync(&[&ben]);
    }
    ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);
    let removed = length(&stage);

    restore(&mut stage, &backup);
    restart(&mut stage);
    (dan.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    stage.sync(&[&dan]);
    if !is_forgotten {
        write_up_to(&mut stage, removed - 1);
    }
    dan.leave_circle(circle).unwrap();
    stage.sync(&[&dan]);
    if is_forgotten {
        sign_the_stores(&mut stage, &mut signer);
        forget_removals(&mut stage, &mut signer, circle);
        stage.sync(&[&ada]);
        trim_past(&mut stage, position(&ben));
    } else {
        assert_eq!(length(&stage), removed);
        sign_snapshot(&mut stage, &mut signer, circle.into());
    }
    assert_out(&mut stage, &ben, circle, &eve);
}

#[test]
fn she_is_put_out_although_he_has_left_at_the_very_position_of_his_lost_removal() {
    add_and_leave(false);
}

#[test]
fn so_she_is_if_the_snapshot_has_forgotten_him() {
    add_and_leave(true);
}

#[test]
fn so_she_is_if_the_store_has_forgotten_his_revoked_phone() {
    let (mut stage, mut signer, [ben, _, dan, eve, _], circle) = with_managers();
    let (ada, phone) = (stage.ada.clone(), stage.link(&dan));
    stage.sync(&[&phone, &dan, &ben, &ada]);
    let backup = stage.engine.backup();
    dan.revoke(&[], &[phone.id()]).unwrap();
    stage.sync(&[&dan, &ben]);
    for _ in 0..20 {
        run(&ben, TAKE);
        stage.sync(&[&ben]);
    }

    restore(&mut stage, &backup);
    restart(&mut stage);
    (phone.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    stage.sync(&[&phone]);
    ada.revoke(&[], &[phone.id()]).unwrap();
    stage.sync(&[&ada]);
    let link = signer.rosters(&stage).store().sponsor_of(phone.id());
    forget(&mut stage, &mut signer, vec![phone.id(), link.unwrap()]);
    stage.sync(&[&ada]);
    sign_snapshot(&mut stage, &mut signer, circle.into());
    stage.sync(&[&ada]);
    trim_past(&mut stage, position(&ben));
    assert_out(&mut stage, &ben, circle, &eve);
}

/// Ben has welcomed Eve after a first restore. The second loses Dan's removal again.
#[test]
fn a_snapshot_does_not_hide_that_he_has_confirmed_his_own_keys_for_a_welcome_newcomer() {
    let (mut stage, mut signer, [ben, _, dan, eve, _], circle) = with_managers();
    let (ada, eves) = (stage.ada.clone(), [eve.user().unwrap()]);
    ada.set_admin(dan.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben]);
    let backup = stage.engine.backup();
    run(&ben, TAKE);
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben]);
    ben.add_members(circle, &eves, false).unwrap();
    stage.sync(&[&ben, &ada]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&dan]);
    let code = dan.invite_replacement(eves[0], Invitation::WEEK);
    let his = with_code(&code.unwrap().code);
    stage.sync(&[&dan, &his, &dan]);
    dan.confirm_user(eves[0], None).unwrap();
    stage.sync(&[&dan, &ada]);
    sign_the_stores(&mut stage, &mut signer);
    sign_snapshot(&mut stage, &mut signer, circle.into());
    assert_out(&mut stage, &ben, circle, &his);
}
