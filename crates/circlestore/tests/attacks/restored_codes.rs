//! What a code says of the rosters, once an honest relay has lost that part of its log.

use circlestore::{CircleId, Code, Device, Invitation};
use circlestore_protocol::{Identity, Intent};
use circlestore_relay::testing::Memory;

use crate::{
    false_resumes::{resume_here, steal_a_device_of_adas},
    recovery::with_code,
    restores::{failure, restore, with_team},
    resuming::{NOTES, VOIDED, note, resume, settle},
    second_joins::{enrol_only, join},
    stage::{Stage, column, run},
};

/// Gives the store a former admin's device, so that its codes name it.
fn link_and_revoke(stage: &mut Stage) {
    let ada = stage.ada.clone();
    let laptop = stage.link(&ada);
    stage.sync(&[&laptop, &ada]);
    ada.revoke(&[], &[laptop.id()]).unwrap();
    stage.sync(&[&ada]);
}

fn invite(stage: &mut Stage, admin: &Device) -> Code {
    let code = admin.invite("Nina", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[admin]);
    code
}

/// The log has lost an invite that names the store, and Ada has returned it.
fn with_a_returned_invite() -> (Stage, Code) {
    let (mut stage, [ada, ..], _) = with_team();
    let backup = stage.engine.backup();
    link_and_revoke(&mut stage);
    let code = invite(&mut stage, &ada);
    assert_ne!(code.known, Default::default());
    resume(&mut stage, &backup, &[]);
    (stage, code)
}

/// Limit D of a restore.
#[test]
fn a_lost_invite_has_ended_if_the_restored_log_took_another_change_in_its_place() {
    let (mut stage, [ada, ben, _], _) = with_team();
    link_and_revoke(&mut stage);
    stage.sync(&[&ben]);
    let backup = stage.engine.backup();
    ada.trust_keeper(ben.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    let code = invite(&mut stage, &ada);
    restore(&mut stage, &backup);
    stage.link(&ben);
    resume_here(&mut stage, &ada);
    assert_eq!(failure(&mut stage, &with_code(&code)), "InviteEnded");
    let code = invite(&mut stage, &ada);
    stage.sync(&[&with_code(&code)]);
}

/// The thief logs changes of her own up to the code's place. An earlier try of the join may have been shown a true
/// resume.
#[test]
fn a_revoked_admins_device_cannot_pass_its_history_off_as_a_restored_log() {
    for (resumes, has_tried) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut stage = Stage::new();
        let ada = stage.ada.clone();
        let mut thief = steal_a_device_of_adas(&mut stage);
        let backup = stage.engine.backup();
        ada.revoke(&[], &[thief.device.id()]).unwrap();
        stage.sync(&[&ada]);
        let code = invite(&mut stage, &ada);
        let folder = tempfile::tempdir().unwrap();
        if has_tried {
            resume(&mut stage, &backup, &[]);
            enrol_only(&mut stage, folder.path(), &code);
        }

        restore(&mut stage, &backup);
        if resumes {
            resume_here(&mut stage, &thief.device);
            run(
                &thief.device,
                "INSERT INTO notice VALUES ('a', 'opens an epoch')",
            );
            stage.sync(&[&thief.device]);
        }
        for seed in [[1; 32], [2; 32], [3; 32], code.seed] {
            let listing = Intent::Invite {
                keys: Identity::from_seed(seed).keys(),
                expires: u64::MAX / 4,
                name: format!("Nina {}", seed[0]),
                admin: false,
            };
            thief.make(&mut stage, &listing);
        }
        assert_eq!(
            failure(&mut stage, &join(folder.path(), &code)),
            "RelayTampered"
        );
    }
}

/// Ben's link names his circle. Returns it with a backup from before the circle's last change, and a second manager
/// who has read no further than that.
fn with_a_link_that_names_a_circle() -> (Stage, Code, Memory, [Device; 2], CircleId) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    ben.add_members(circle, &[dan.user().unwrap()], true)
        .unwrap();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben, &dan, &ada]);
    let backup = stage.engine.backup();
    ben.add_members(circle, &[cleo.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben]);
    let code = ben.link(Invitation::WEEK).unwrap().code;
    stage.sync(&[&ben, &ada]);
    (stage, code, backup, [ben, dan], circle)
}

fn restore_and_add_another(stage: &mut Stage, backup: &Memory, manager: &Device, circle: CircleId) {
    let ada = stage.ada.clone();
    resume(stage, backup, &[manager]);
    ada.end_restart().unwrap();
    stage.sync(&[&ada, manager]);
    manager
        .add_members(circle, &[ada.user().unwrap()], false)
        .unwrap();
    stage.sync(&[manager]);
}

#[test]
fn a_lost_link_works_although_one_of_its_circles_has_changed_since_the_resume() {
    let (mut stage, code, backup, [ben, dan], circle) = with_a_link_that_names_a_circle();
    restore_and_add_another(&mut stage, &backup, &dan, circle);
    stage.sync(&[&ben]);
    let laptop = with_code(&code);
    // A returned change has no wraps, so the laptop asks a member for its keys.
    for _ in 0..3 {
        stage.sync_with(&laptop, |_, _| {}).unwrap();
        stage.sync(&[&ben]);
    }
    stage.sync(&[&laptop]);
    assert_eq!(column(&laptop, NOTES), ["dose".into()]);
}

#[test]
fn a_linked_device_holds_no_resumed_log_to_its_link_wherever_it_is_stopped() {
    let (mut stage, code, backup, [ben, dan], circle) = with_a_link_that_names_a_circle();
    let laptop = with_code(&code);
    stage.sync(&[&laptop, &stage.ada.clone()]);
    restore_and_add_another(&mut stage, &backup, &dan, circle);
    (1..20).for_each(|steps| stage.crash_after(&laptop, steps, |_, _| {}));
    settle(&mut stage, &[&ben, &laptop, &dan]);
    assert_eq!(
        (column(&laptop, NOTES), column(&laptop, VOIDED)),
        (vec!["dose".into()], vec![])
    );
}

/// Kills a join at each of its steps, and then runs it again, as the app would.
fn kill_and_finish(mut stage_of: impl FnMut() -> (Stage, Code)) {
    for steps in 1..12 {
        let ((mut stage, code), folder) = (stage_of(), tempfile::tempdir().unwrap());
        stage.crash_after(&join(folder.path(), &code), steps, |_, _| {});
        let outcome = stage.sync_with(&join(folder.path(), &code), |_, _| {});
        assert_eq!(outcome.err().map(|it| it.name()), None, "step {steps}");
    }
}

#[test]
fn a_join_with_an_invite_from_the_lost_log_is_finished_wherever_it_is_killed() {
    kill_and_finish(with_a_returned_invite);
}

#[test]
fn so_is_one_with_a_link_that_names_only_a_circle() {
    kill_and_finish(|| {
        let (mut stage, code, backup, [ben, dan], circle) = with_a_link_that_names_a_circle();
        restore_and_add_another(&mut stage, &backup, &dan, circle);
        stage.sync(&[&ben]);
        (stage, code)
    });
}
