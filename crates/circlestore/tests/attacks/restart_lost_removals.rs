//! An add and the removal behind it are lost, and only the add comes back. The restored log has passed the removal's
//! position before the restart, and a snapshot has forgotten another's. So it looks as if she had been added again.
//!
//! The last tests have other ways in which a restored log can seem to excuse a removal.

use circlestore::{Device, Invitation};
use circlestore_protocol::{Audience, Intent, Position, SnapshotTerms};

use crate::{
    old_backups::hire_signer,
    restart_after_trimming::trim_past,
    restart_gaps::{crowd_out_old_changes, end_restart, let_the_retention_pass, sign_snapshot},
    restarts::{NOTES, TAKE, note, restart, restore, with_code, with_team},
    restore_gate::restore_by_command,
    script::force,
    stage::{Stage, column, run},
};

#[derive(Clone, Copy, PartialEq)]
enum Add {
    ResentBeforeTheRestart,
    /// After the restart. Both logs have another's add at one later position, by chance.
    ResentAfterIt,
}

fn length(stage: &Stage) -> usize {
    stage.engine.full_records(stage.ada.store()).len()
}

pub fn send_without_hearing_back(stage: &mut Stage, device: &Device) {
    let before = length(stage);
    assert!((1..100).any(|steps| {
        stage.crash_after(device, steps, |_, _| {});
        length(stage) > before
    }));
}

fn write_up_to(stage: &mut Stage, end: usize) {
    let ada = stage.ada.clone();
    while length(stage) < end {
        run(&ada, TAKE);
        stage.sync(&[&ada]);
    }
}

fn lose_a_removal(add: Add, by_command: bool) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let mut signer = hire_signer(&mut stage);
    let [dan, gus, eve, fay] = ["Dan", "Gus", "Eve", "Fay"].map(|it| stage.hire(it));
    let user = |device: &Device| [device.user().unwrap()];
    stage.sync(&[&ben]);
    let managers = [&signer.device, &dan, &gus].map(|it| it.user().unwrap());
    ben.add_members(circle, &managers, true).unwrap();
    stage.sync(&[&ben, &dan, &gus, &ada]);
    let backup = stage.engine.backup();

    dan.add_members(circle, &user(&eve), false).unwrap();
    send_without_hearing_back(&mut stage, &dan);
    stage.sync(&[&ben]);
    let before_fay = length(&stage);
    ben.add_members(circle, &user(&fay), false).unwrap();
    ben.remove_members(circle, &user(&eve)).unwrap();
    stage.sync(&[&ben]);
    let removed = length(&stage);

    match by_command {
        true => restore_by_command(&mut stage, &backup),
        false => restore(&mut stage, &backup),
    }
    stage.sync(&[&signer.device, &ada]);
    if add == Add::ResentAfterIt {
        write_up_to(&mut stage, before_fay);
        gus.add_members(circle, &user(&fay), false).unwrap();
        stage.sync(&[&gus]);
    }
    write_up_to(&mut stage, removed);
    if add == Add::ResentBeforeTheRestart {
        stage.sync(&[&dan]);
    }
    restart(&mut stage);
    stage.sync(&[&dan]);
    end_restart(&mut stage);
    stage.sync(&[&gus]);
    gus.remove_members(circle, &user(&cleo)).unwrap();
    stage.sync(&[&gus]);
    gus.rename_circle(circle, "Nights").unwrap();
    stage.sync(&[&gus, &ada]);
    // A relay sends a circle's snapshot with the store's.
    sign_snapshot(&mut stage, &mut signer, Audience::Store);
    stage.sync(&[&ada]);
    let audience = circle.into();
    let terms = SnapshotTerms {
        horizon: signer.rosters(&stage).chain(audience).unwrap().last(),
        forgets: Vec::new(),
    };
    let snapshot = signer.change(&stage, &Intent::Snapshot { audience, terms });
    force(&mut stage, snapshot.entry);
    stage.sync(&[&ada]);

    trim_past(&mut stage, Position(removed as u64));
    stage.sync(&[&ben, &dan, &ben]);
    run(&ben, &note(circle, "about Eve"));
    stage.sync(&[&ben, &eve, &gus]);
    assert_eq!(column(&gus, NOTES), ["about Eve".into()]);
    assert_eq!(column(&eve, NOTES), [], "the removed member reads it");
}

#[test]
fn a_removal_holds_although_the_add_was_sent_again_before_the_restart() {
    lose_a_removal(Add::ResentBeforeTheRestart, false);
}

#[test]
fn so_it_does_on_a_relay_that_the_command_has_restored() {
    lose_a_removal(Add::ResentBeforeTheRestart, true);
}

#[test]
fn it_holds_although_both_logs_have_a_later_add_at_one_position() {
    lose_a_removal(Add::ResentAfterIt, true);
}

#[test]
fn a_removed_manager_does_not_come_back_by_adding_his_own_invite_again() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    ada.set_admin(dan.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &dan, &ben]);
    let code = dan.invite("Eve", false, Invitation::WEEK).unwrap().code;
    (ben.add_members(circle, &[dan.user().unwrap()], true)).unwrap();
    stage.sync(&[&dan, &ben]);
    let invited = [ben.find_user("Eve").unwrap()];
    ben.add_members(circle, &invited, false).unwrap();
    stage.sync(&[&ben, &dan, &ada]);
    let backup = stage.engine.backup();
    // From here on, whoever has Dan's invite needs a pass.
    ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&dan]);
    dan.remove_members(circle, &invited).unwrap();
    stage.sync(&[&dan]);
    dan.add_members(circle, &invited, false).unwrap();
    let eve = with_code(&code);
    stage.sync(&[&dan, &eve, &ben, &ben]);
    run(&ben, &note(circle, "about Dan"));
    stage.sync(&[&ben, &eve, &cleo]);
    assert_eq!(column(&cleo, NOTES), ["about Dan".into()]);
    assert_eq!(column(&eve, NOTES), [], "the removed manager reads it");
}

fn forget_a_removal(is_add_back_first: bool) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let mut signer = hire_signer(&mut stage);
    let [dan, eve] = ["Dan", "Eve"].map(|it| stage.hire(it));
    stage.sync(&[&ben]);
    let managers = [&signer.device, &dan].map(|it| it.user().unwrap());
    ben.add_members(circle, &managers, true).unwrap();
    stage.sync(&[&ben, &dan, &ada]);
    let backup = stage.engine.backup();

    (dan.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    send_without_hearing_back(&mut stage, &dan);
    (0..20).for_each(|_| run(&ben, TAKE));
    stage.sync(&[&ben]);
    ben.remove_members(circle, &[eve.user().unwrap()]).unwrap();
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
    crowd_out_old_changes(&mut stage, &ben);
    let_the_retention_pass(&mut stage, &ben);

    restore(&mut stage, &backup);
    restart(&mut stage);
    if !is_add_back_first {
        stage.sync(&[&ben]);
    }
    stage.sync(&[&dan, &ben, &ben]);
    run(&ben, &note(circle, "about Eve"));
    stage.sync(&[&ben, &eve, &cleo]);
    assert_eq!(column(&cleo, NOTES), ["about Eve".into()]);
    assert_eq!(column(&eve, NOTES), [], "the removed member reads it");
}

#[test]
fn a_forgotten_removal_holds_although_the_add_is_sent_again_after_the_restart() {
    forget_a_removal(true);
}

#[test]
fn so_it_does_if_the_add_is_sent_again_after_the_remover_has_returned() {
    forget_a_removal(false);
}

#[derive(Clone, Copy, PartialEq)]
enum Lost {
    /// Dan is a manager, and adds Eve.
    Removal,
    /// He then leaves.
    RemovalAndHeLeaves,
    /// He adds a manager and leaves. She adds Eve and leaves too.
    RemovalAndHeHandsOver,
    /// That of the device with which he adds Eve.
    Revocation,
    /// That of a plain member. Dan adds Eve.
    AnothersRemoval,
    /// Dan's phone is revoked before the backup. He adds Eve.
    Nothing,
}

/// Eve is added after a restore, and a manager who has not read the lost part signs a snapshot. Returns whether she
/// reads what Ben, who has read it, writes next.
fn add_behind_a_snapshot(lost: Lost) -> bool {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let mut signer = hire_signer(&mut stage);
    let [mut dan, eve, fay] = ["Dan", "Eve", "Fay"].map(|it| stage.hire(it));
    let user = |device: &Device| [device.user().unwrap()];
    let phone = stage.link(&dan);
    stage.sync(&[&phone, &ben]);
    let managers = [user(&signer.device), user(&dan)].concat();
    ben.add_members(circle, &managers, true).unwrap();
    stage.sync(&[&ben, &dan, &phone, &ada]);
    // A relay sends a circle's snapshot with the store's.
    sign_snapshot(&mut stage, &mut signer, Audience::Store);
    stage.sync(&[&ada]);
    if lost == Lost::Nothing {
        dan.revoke(&[], &[phone.id()]).unwrap();
        stage.sync(&[&dan]);
    }
    let backup = stage.engine.backup();
    match lost {
        Lost::Nothing => run(&ben, TAKE),
        Lost::Revocation => _ = dan.revoke(&[], &[phone.id()]).unwrap(),
        Lost::AnothersRemoval => _ = ben.remove_members(circle, &user(&cleo)).unwrap(),
        _ => _ = ben.remove_members(circle, &user(&dan)).unwrap(),
    }
    stage.sync(&[&dan, &ben]);

    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    if lost == Lost::RemovalAndHeHandsOver {
        dan.add_members(circle, &user(&fay), true).unwrap();
        dan.leave_circle(circle).unwrap();
        stage.sync(&[&dan, &fay]);
        dan = fay;
    } else if lost == Lost::Revocation {
        dan = phone;
    }
    dan.add_members(circle, &user(&eve), false).unwrap();
    if matches!(lost, Lost::RemovalAndHeLeaves | Lost::RemovalAndHeHandsOver) {
        dan.leave_circle(circle).unwrap();
    }
    stage.sync(&[&dan, &ada]);
    sign_snapshot(&mut stage, &mut signer, circle.into());
    stage.sync(&[&ada, &ben, &ben]);
    run(&ben, &note(circle, "about Dan"));
    stage.sync(&[&ben, &eve]);
    assert_eq!(column(&ben, NOTES), ["about Dan".into()]);
    !column(&eve, NOTES).is_empty()
}

#[test]
fn someone_whom_a_removed_manager_has_added_is_put_out_although_a_snapshot_hides_the_add() {
    assert!(!add_behind_a_snapshot(Lost::Removal));
    assert!(!add_behind_a_snapshot(Lost::RemovalAndHeLeaves));
    assert!(!add_behind_a_snapshot(Lost::RemovalAndHeHandsOver));
}

#[test]
fn so_is_someone_whom_a_managers_revoked_phone_has_added() {
    assert!(!add_behind_a_snapshot(Lost::Revocation));
}

#[test]
fn she_stays_in_if_nobody_who_was_out_could_have_added_her() {
    assert!(add_behind_a_snapshot(Lost::AnothersRemoval));
    assert!(add_behind_a_snapshot(Lost::Nothing));
}
