//! What a code says of the rosters, once an honest relay has lost that part of its log.

use circlestore::{CircleId, Code, Device, Invitation};
use circlestore_protocol::{Identity, Intent, RestartStep};
use circlestore_relay::testing::Memory;

use crate::{
    mallory::Mallory,
    restarts::{
        NOTES, failure, note, restart, restore, stop_after_the_rewind, with_code, with_team,
    },
    second_joins::{enrol_only, join},
    stage::{Stage, column, run},
};

/// Gives the store a former admin, so that its codes name it.
fn appoint_and_stand_down(stage: &mut Stage, device: &Device) {
    let ada = stage.ada.clone();
    for is_admin in [true, false] {
        ada.set_admin(device.user().unwrap(), is_admin).unwrap();
        stage.sync(&[&ada, device, &ada]);
    }
}

fn invite(stage: &mut Stage, admin: &Device) -> Code {
    let code = admin.invite("Nina", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[admin]);
    code
}

#[test]
fn a_code_that_names_the_store_works_once_a_restart_has_brought_it_back() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    appoint_and_stand_down(&mut stage, &cleo);
    let code = invite(&mut stage, &ada);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &with_code(&code)]);
}

fn with_an_invite_that_a_restored_log_contradicts() -> (Stage, Code) {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    appoint_and_stand_down(&mut stage, &cleo);
    let backup = stage.engine.backup();
    ada.trust_keeper(ben.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    let code = invite(&mut stage, &ada);
    restore(&mut stage, &backup);
    let laptop = stage.link(&ben);
    stage.sync(&[&laptop]);
    restart(&mut stage);
    (stage, code)
}

#[test]
fn so_it_does_if_the_restored_log_took_other_changes_before_the_restart() {
    let (mut stage, code) = with_an_invite_that_a_restored_log_contradicts();
    stage.sync(&[&with_code(&code)]);
}

/// She logs changes of her own up to the code's place, and perhaps a restart. An earlier try of the join may have been
/// shown a true restart.
#[test]
fn a_former_admin_cannot_pass_her_history_off_as_a_restored_log() {
    let cases = [(false, "RelayTampered"), (true, "InviteEnded")];
    for ((restarts, error), has_tried) in cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut stage = Stage::new();
        let (ada, mut former) = (stage.ada.clone(), Mallory::hired(&mut stage));
        let user = former.device.user().unwrap();
        ada.set_admin(user, true).unwrap();
        stage.sync(&[&ada]);
        let backup = stage.engine.backup();
        ada.set_admin(user, false).unwrap();
        stage.sync(&[&ada]);
        let later_backup = stage.engine.backup();
        if has_tried {
            ada.trust_keeper(user, true).unwrap();
            stage.sync(&[&ada]);
        }
        let code = invite(&mut stage, &ada);
        let folder = tempfile::tempdir().unwrap();
        if has_tried {
            restore(&mut stage, &later_backup);
            stage.link(&former.device);
            restart(&mut stage);
            enrol_only(&mut stage, folder.path(), &code);
        }

        restore(&mut stage, &backup);
        for seed in [[1; 32], [2; 32], [3; 32], code.seed] {
            let listing = Intent::Invite {
                keys: Identity::from_seed(seed).keys(),
                expires: u64::MAX / 4,
                name: format!("Nina {}", seed[0]),
                admin: false,
            };
            former.make(&mut stage, &listing);
        }
        if restarts {
            former.make(&mut stage, &Intent::Restart(RestartStep::Begin));
        }
        assert_eq!(failure(&mut stage, &join(folder.path(), &code)), error);
    }
}

#[test]
fn an_invite_names_the_store_once_an_admins_invite_has_been_cancelled() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let laptop = stage.link(&ada);
    let cancelled = ada.invite("Mallory", true, Invitation::WEEK).unwrap().code;
    stage.sync(&[&laptop, &ada]);
    assert_eq!(invite(&mut stage, &ada).known, Default::default());
    ada.revoke(&[], &[cancelled.id()]).unwrap();
    stage.sync(&[&ada]);
    let code = ada.invite("Omar", false, Invitation::WEEK).unwrap().code;
    assert_ne!(code.known, Default::default());
    stage.sync(&[&ada, &with_code(&code)]);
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
    restore(stage, backup);
    let ada = stage.ada.user().unwrap();
    manager.add_members(circle, &[ada], false).unwrap();
    stage.sync(&[manager]);
    restart(stage);
}

#[test]
fn a_link_works_although_one_of_its_circles_took_another_change_before_the_restart() {
    let (mut stage, code, backup, [ben, dan], circle) = with_a_link_that_names_a_circle();
    restore_and_add_another(&mut stage, &backup, &dan, circle);
    stage.sync(&[&ben]);
    let laptop = with_code(&code);
    stage.sync(&[&laptop]);
    assert_eq!(column(&laptop, NOTES), ["dose".into()]);
}

#[test]
fn a_linked_device_holds_no_restored_log_to_its_link_if_it_is_stopped_as_it_starts_to_read_that() {
    let (mut stage, code, backup, [ben, dan], circle) = with_a_link_that_names_a_circle();
    let laptop = with_code(&code);
    stage.sync(&[&laptop, &stage.ada.clone()]);
    restore_and_add_another(&mut stage, &backup, &dan, circle);
    stage.sync(&[&ben]);

    stop_after_the_rewind(&mut stage, &laptop);
    stage.sync(&[&laptop]);
    assert_eq!(column(&laptop, NOTES), ["dose".into()]);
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
    kill_and_finish(with_an_invite_that_a_restored_log_contradicts);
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
