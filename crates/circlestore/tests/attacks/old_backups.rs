//! A restore of a store whose rosters have snapshots. If the backup is older than they remember, a device must
//! tell an enrolment that it has forgotten from one that it had not read.

use circlestore::{Device, DeviceId, Invitation, SyncStatus, Value};
use circlestore_protocol::{Audience, Intent, SnapshotTerms};
use circlestore_relay::testing::Memory;

use crate::{
    mallory::Mallory,
    restart_gaps::{crowd_out_old_changes, end_restart, let_the_retention_pass, sign_snapshot},
    restarts::{NOTES, TAKE, note, restart, restore, with_team},
    script::force,
    stage::{Stage, column, run},
};

/// An admin who signs snapshots on demand, of one log only.
pub fn hire_signer(stage: &mut Stage) -> Mallory {
    let (ada, signer) = (stage.ada.clone(), Mallory::hired(stage));
    ada.set_admin(signer.device.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    signer
}

/// Returns a signer, and a backup that the log has left far behind.
fn back_up_and_go_on(stage: &mut Stage) -> (Mallory, Memory) {
    let (ada, signer) = (stage.ada.clone(), hire_signer(stage));
    let backup = stage.engine.backup();
    (0..20).for_each(|_| run(&ada, TAKE));
    stage.sync(&[&ada]);
    (signer, backup)
}

pub fn forget(stage: &mut Stage, signer: &mut Mallory, mut forgets: Vec<DeviceId>) {
    let audience = Audience::Store;
    let horizon = signer.rosters(stage).chain(audience).unwrap().last();
    forgets.sort();
    let terms = SnapshotTerms { horizon, forgets };
    let snapshot = signer.change(stage, &Intent::Snapshot { audience, terms });
    force(stage, snapshot.entry);
}

fn standing(stage: &mut Stage, device: &Device) -> Option<SyncStatus> {
    stage.sync_with(device, |_, _| {}).ok()
}

fn revoke_forget_and_restore(is_behind_a_snapshot: bool) {
    let (mut stage, [ada, ben, _], _) = with_team();
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    let mut later_signer = hire_signer(&mut stage);
    let (mut signer, backup) = back_up_and_go_on(&mut stage);
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    ben.revoke(&[], &[dan.id()]).unwrap();
    stage.sync(&[&ben]);
    let invite = signer.rosters(&stage).store().sponsor_of(dan.id()).unwrap();
    forget(&mut stage, &mut signer, vec![invite, dan.id()]);
    crowd_out_old_changes(&mut stage, &ben);
    let_the_retention_pass(&mut stage, &ben);

    restore(&mut stage, &backup);
    restart(&mut stage);
    if is_behind_a_snapshot {
        end_restart(&mut stage);
        sign_snapshot(&mut stage, &mut later_signer, Audience::Store);
    }
    stage.sync(&[&ben]);
    assert_eq!(standing(&mut stage, &dan), Some(SyncStatus::Revoked));
}

#[test]
fn a_forgotten_revocation_is_made_again_although_the_restart_has_given_the_enrolment_back() {
    revoke_forget_and_restore(false);
}

#[test]
fn it_is_also_if_a_snapshot_has_since_taken_the_place_of_the_enrolment() {
    revoke_forget_and_restore(true);
}

/// Ben has read a snapshot, and not the invite that Ada has made since and has now given back.
fn restart_with_an_unread_invite() -> (Stage, Device, Mallory) {
    let (mut stage, [ada, ben, _], _) = with_team();
    let later_signer = hire_signer(&mut stage);
    let (mut signer, backup) = back_up_and_go_on(&mut stage);
    stage.hire("Dan");
    stage.sync(&[&ben]);
    forget(&mut stage, &mut signer, Vec::new());
    stage.sync(&[&ben, &ada]);
    ada.invite("Eve", false, Invitation::WEEK).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    (stage, ben, later_signer)
}

fn assert_can_write(stage: &mut Stage, device: &Device) {
    run(device, TAKE);
    let (standing, current) = (standing(stage, device), Some(SyncStatus::Current));
    assert_eq!(standing, current, "it waits for a revocation");
}

#[test]
fn a_device_waits_for_the_revocation_of_nobody_who_was_given_back_or_has_joined_since() {
    let (mut stage, ben, _) = restart_with_an_unread_invite();
    stage.hire("Fay");
    assert_can_write(&mut stage, &ben);
}

#[test]
fn a_device_gives_back_its_own_join_although_the_backup_has_a_roster_snapshot() {
    let (mut stage, [_, ben, _], circle) = with_team();
    let mut signer = hire_signer(&mut stage);
    sign_snapshot(&mut stage, &mut signer, Audience::Store);
    let backup = stage.engine.backup();
    let phone = stage.link(&ben);
    stage.sync(&[&phone]);
    run(&phone, &note(circle, "dose"));
    stage.sync(&[&phone]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &phone, &ben, &phone, &ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("dose")]);
}

#[test]
fn a_device_waits_for_no_revocation_although_a_snapshot_has_taken_the_place_of_the_invite() {
    let (mut stage, ben, mut signer) = restart_with_an_unread_invite();
    end_restart(&mut stage);
    sign_snapshot(&mut stage, &mut signer, Audience::Store);
    assert_can_write(&mut stage, &ben);
}

fn add_after_the_restart(is_behind_a_snapshot: bool) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let (mut signer, dan) = (Mallory::hired(&mut stage), stage.hire("Dan"));
    let mut later_signer = hire_signer(&mut stage);
    stage.sync(&[&ben]);
    let managers = [&signer.device, &later_signer.device, &cleo].map(|it| it.user().unwrap());
    ben.add_members(circle, &managers, true).unwrap();
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    (0..20).for_each(|_| run(&ben, TAKE));
    ben.rename_circle(circle, "Nights").unwrap();
    stage.sync(&[&ben]);
    let audience = circle.into();
    let terms = SnapshotTerms {
        horizon: signer.rosters(&stage).chain(audience).unwrap().last(),
        forgets: Vec::new(),
    };
    let snapshot = signer.change(&stage, &Intent::Snapshot { audience, terms });
    force(&mut stage, snapshot.entry);
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    cleo.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&cleo]);
    if is_behind_a_snapshot {
        end_restart(&mut stage);
        // A relay sends a circle's snapshot with the store's.
        sign_snapshot(&mut stage, &mut later_signer, Audience::Store);
        sign_snapshot(&mut stage, &mut later_signer, audience);
    }
    stage.sync(&[&ben, &dan, &ada]);
    assert_eq!(column(&dan, NOTES), [Value::from("dose")], "he is out");
}

#[test]
fn a_manager_who_returns_does_not_remove_a_member_who_was_added_after_the_restart() {
    add_after_the_restart(false);
}

#[test]
fn nor_does_she_if_a_snapshot_has_taken_the_place_of_the_add() {
    add_after_the_restart(true);
}
