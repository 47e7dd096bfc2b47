//! A restore loses the removal of Dan, a manager, or the revocation of his phone. He lets Eve in, and a snapshot by an
//! honest manager hides that. These are the ways in which it can also hide that he was back.

use circlestore::{CircleId, Device, Invitation};
use circlestore_protocol::{Audience, message::ToRelay};

use crate::{
    mallory::Mallory,
    old_backups::{forget, hire_signer},
    restart_after_trimming::{position, trim_past},
    restart_gaps::{end_restart, sign_snapshot},
    restart_old_adds::{forget_removals, with_managers},
    restarts::{NOTES, TAKE, failure, note, restart, restore, with_code, with_team},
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
    add_by_a_revoked_phone(false, 0);
}

#[test]
fn so_she_is_if_the_lost_log_had_forgotten_it_too() {
    add_by_a_revoked_phone(true, 0);
}

// Known issue forgot-9.
#[test]
#[should_panic(expected = "the removed manager reads it")]
fn so_she_is_if_the_restored_log_has_then_grown_before_the_restart() {
    add_by_a_revoked_phone(true, 10);
}

fn add_by_a_revoked_phone(had_lost_log_forgotten: bool, writes_before_the_restart: usize) {
    let (mut stage, mut signer, [ben, _, dan, eve, _], circle) = with_managers();
    let mut earlier_signer = hire_signer(&mut stage);
    let (ada, phone) = (stage.ada.clone(), stage.link(&dan));
    stage.sync(&[&phone, &dan, &ben, &ada]);
    let link = signer.rosters(&stage).store().sponsor_of(phone.id());
    let ended = vec![phone.id(), link.unwrap()];
    let backup = stage.engine.backup();
    dan.revoke(&[], &[phone.id()]).unwrap();
    stage.sync(&[&dan, &ben]);
    if had_lost_log_forgotten {
        forget(&mut stage, &mut earlier_signer, ended.clone());
    }
    for _ in 0..20 {
        run(&ben, TAKE);
        stage.sync(&[&ben]);
    }

    restore(&mut stage, &backup);
    for _ in 0..writes_before_the_restart {
        run(&phone, TAKE);
        stage.sync(&[&phone]);
    }
    restart(&mut stage);
    (phone.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    stage.sync(&[&phone]);
    ada.revoke(&[], &[phone.id()]).unwrap();
    stage.sync(&[&ada]);
    forget(&mut stage, &mut signer, ended);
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

#[test]
fn she_is_put_out_although_both_logs_have_forgotten_him() {
    let_both_logs_forget_him(false);
}

#[test]
fn so_she_is_if_she_came_in_by_way_of_another_manager_who_is_forgotten_too() {
    let_both_logs_forget_him(true);
}

fn let_both_logs_forget_him(has_go_between: bool) {
    let (mut stage, mut signer, [ben, _, dan, eve, fay], circle) = with_managers();
    let (ada, mut later_signer) = (stage.ada.clone(), hire_signer(&mut stage));
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[later_signer.device.user().unwrap()], true)).unwrap();
    stage.sync(&[&ben, &dan, &ada]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);
    forget_removals(&mut stage, &mut signer, circle);
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    let end = length(&stage) + 10;
    write_up_to(&mut stage, end);
    let first = if has_go_between { &fay } else { &eve };
    (dan.add_members(circle, &[first.user().unwrap()], has_go_between)).unwrap();
    dan.leave_circle(circle).unwrap();
    stage.sync(&[&dan]);
    if has_go_between {
        stage.sync(&[&fay]);
        (fay.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
        fay.leave_circle(circle).unwrap();
        stage.sync(&[&fay]);
    }
    sign_the_stores(&mut stage, &mut later_signer);
    forget_removals(&mut stage, &mut later_signer, circle);
    run(&ada, TAKE);
    stage.sync(&[&ada]);
    trim_past(&mut stage, position(&ada));
    assert_out(&mut stage, &ben, circle, &eve);
}

// Known issue forgot-8.
#[test]
#[should_panic(expected = "the removed manager reads it")]
fn a_member_whom_he_has_made_a_manager_cannot_add_him_again() {
    let (mut stage, _, [ben, cleo, dan, ..], circle) = with_managers();
    let (backup, dans) = (stage.engine.backup(), [dan.user().unwrap()]);
    ben.remove_members(circle, &dans).unwrap();
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    (dan.add_members(circle, &[cleo.user().unwrap()], true)).unwrap();
    stage.sync(&[&dan, &ben, &cleo]);
    let _ = cleo.add_members(circle, &dans, false);
    stage.sync(&[&cleo]);
    assert_out(&mut stage, &ben, circle, &dan);
}

/// Dan has added Eve and left, so Gus, an admin outside the circle, is to put her out. The others leave it to her.
fn leave_the_circle_to_a_newcomer(is_her_removal_under_way: bool, has_restart_ended: bool) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let [dan, eve, gus] = ["Dan", "Eve", "Gus"].map(|it| stage.hire(it));
    let dans = [dan.user().unwrap()];
    ada.set_admin(gus.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben]);
    ben.add_members(circle, &dans, true).unwrap();
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben, &dan, &cleo, &gus, &ada]);
    let backup = stage.engine.backup();
    gus.remove_members(circle, &dans).unwrap();
    stage.sync(&[&gus]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    if has_restart_ended {
        end_restart(&mut stage);
    }
    (dan.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    dan.leave_circle(circle).unwrap();
    cleo.leave_circle(circle).unwrap();
    stage.sync(&[&dan, &cleo, &eve, &ben]);
    ben.leave_circle(circle).unwrap();
    if !is_her_removal_under_way {
        stage.sync(&[&ben]);
    }
    let synced = stage.sync_with(&gus, |stage, sent| {
        if sent.iter().any(|it| matches!(it, ToRelay::Submit { .. })) {
            stage.sync(&[&ben]);
        }
    });
    synced.unwrap();
    stage.sync(&[&ben, &eve]);
    let notes = [&ben, &eve].map(|it| column(it, NOTES)).concat();
    assert_eq!(notes, ["dose".into()], "the circle is erased");
}

#[test]
fn a_newcomer_is_not_put_out_of_a_circle_that_has_nobody_else() {
    leave_the_circle_to_a_newcomer(false, true);
}

// Known issue forgot-6.
#[test]
#[should_panic(expected = "the circle is erased")]
fn nor_is_she_if_the_last_of_the_others_leaves_while_her_removal_is_under_way() {
    leave_the_circle_to_a_newcomer(true, true);
}

#[test]
fn nor_is_she_if_that_happens_while_the_restart_is_open() {
    leave_the_circle_to_a_newcomer(true, false);
}

/// The relay waits for Gus, an admin who has read further, and he waits for Ada, who restarts the store.
#[test]
fn the_restarting_admin_puts_a_newcomer_out_without_waiting_for_another_admin() {
    let (mut stage, _, [ben, _, dan, eve, gus], circle) = with_managers();
    let ada = stage.ada.clone();
    ada.set_admin(gus.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &gus]);
    let backup = stage.engine.backup();
    ada.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&ada, &gus]);

    restore(&mut stage, &backup);
    (dan.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    stage.sync(&[&dan]);
    assert_eq!(failure(&mut stage, &gus), "RelayRolledBack");
    ada.restart_store().unwrap();
    for admin in [&ada, &gus, &ada] {
        let _ = stage.sync_with(admin, |_, _| {});
    }
    stage.sync(&[&gus, &ada]);
    assert_out(&mut stage, &ben, circle, &eve);
}

#[test]
fn a_promotion_that_he_had_made_before_his_removal_puts_nobody_out() {
    let (mut stage, _, [ben, cleo, dan, ..], circle) = with_managers();
    let backup = stage.engine.backup();
    (dan.add_members(circle, &[cleo.user().unwrap()], true)).unwrap();
    stage.sync(&[&dan, &ben]);
    ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    assert_out(&mut stage, &ben, circle, &dan);
    stage.sync(&[&cleo]);
    assert_eq!(column(&cleo, NOTES), ["about Dan".into()]);
}

#[test]
fn he_does_not_stay_in_by_promoting_all_the_others() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[dan.user().unwrap()], true)).unwrap();
    stage.sync(&[&ben, &dan, &cleo, &ada]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    end_restart(&mut stage);
    let others = [&ben, &cleo].map(|it| it.user().unwrap());
    dan.add_members(circle, &others, true).unwrap();
    stage.sync(&[&dan]);
    assert_out(&mut stage, &ben, circle, &dan);
}

#[test]
fn two_admins_outside_the_circle_do_not_wait_for_each_other_to_put_her_out() {
    let (mut stage, _, [ben, _, dan, eve, gus], circle) = with_managers();
    let (ada, hal) = (stage.ada.clone(), stage.hire("Hal"));
    for admin in [&gus, &hal] {
        ada.set_admin(admin.user().unwrap(), true).unwrap();
    }
    stage.sync(&[&ada, &gus, &hal]);
    let backup = stage.engine.backup();
    gus.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&gus, &hal]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    (dan.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    for device in [&dan, &gus, &hal, &gus] {
        let _ = stage.sync_with(device, |_, _| {});
    }
    stage.sync(&[&hal, &gus, &ada]);
    assert_out(&mut stage, &ben, circle, &eve);
}

// Known issue forgot-11.
#[test]
#[should_panic(expected = "the circle is erased")]
fn an_admin_who_is_removed_while_she_puts_a_newcomer_out_erases_no_circle() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let [dan, eve, gus] = ["Dan", "Eve", "Gus"].map(|it| stage.hire(it));
    let (dans, guss) = ([dan.user().unwrap()], [gus.user().unwrap()]);
    ada.set_admin(guss[0], true).unwrap();
    stage.sync(&[&ada, &ben]);
    ben.add_members(circle, &dans, true).unwrap();
    ben.add_members(circle, &guss, false).unwrap();
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben, &dan, &cleo, &gus, &ada]);
    let backup = stage.engine.backup();
    gus.remove_members(circle, &dans).unwrap();
    stage.sync(&[&gus]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    end_restart(&mut stage);
    (dan.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    dan.leave_circle(circle).unwrap();
    cleo.leave_circle(circle).unwrap();
    stage.sync(&[&dan, &cleo, &eve, &ben]);
    ben.remove_members(circle, &guss).unwrap();
    ben.leave_circle(circle).unwrap();
    let synced = stage.sync_with(&gus, |stage, sent| {
        if sent.iter().any(|it| matches!(it, ToRelay::Submit { .. })) {
            stage.sync(&[&ben]);
        }
    });
    synced.unwrap();
    stage.sync(&[&ben, &eve]);
    let notes = [&ben, &eve].map(|it| column(it, NOTES)).concat();
    assert_eq!(notes, ["dose".into()], "the circle is erased");
}

/// The backup is recent, and Ben is away for longer than the retention.
#[test]
fn a_phone_that_was_forgotten_before_the_backup_puts_no_newcomer_out() {
    let (mut stage, mut signer, [ben, _, dan, eve, _], circle) = with_managers();
    let mut earlier_signer = hire_signer(&mut stage);
    let (ada, phone) = (stage.ada.clone(), stage.link(&dan));
    stage.sync(&[&phone, &dan, &ben, &ada]);
    let link = signer.rosters(&stage).store().sponsor_of(phone.id());
    dan.revoke(&[], &[phone.id()]).unwrap();
    stage.sync(&[&dan, &ben, &ada, &eve, &dan, &ben]);
    forget(
        &mut stage,
        &mut earlier_signer,
        vec![phone.id(), link.unwrap()],
    );
    stage.sync(&[&ben, &ada, &dan]);
    let backup = stage.engine.backup();
    run(&ben, TAKE);
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    (dan.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    stage.sync(&[&dan]);
    ada.set_admin(dan.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    forget(&mut stage, &mut signer, Vec::new());
    stage.sync(&[&ada]);
    sign_snapshot(&mut stage, &mut signer, circle.into());
    run(&ada, TAKE);
    stage.sync(&[&ada]);
    trim_past(&mut stage, position(&ada));
    stage.sync(&[&ben, &ben]);
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben, &eve]);
    assert_eq!(column(&eve, NOTES), ["dose".into()]);
}

/// Makes each of them an admin and a plain member of Ben's circle.
fn add_admins(stage: &mut Stage, ben: &Device, circle: CircleId, admins: &[&Device]) {
    let ada = stage.ada.clone();
    let users = Vec::from_iter(admins.iter().map(|it| it.user().unwrap()));
    for user in users.iter().filter(|it| **it != ada.user().unwrap()) {
        ada.set_admin(*user, true).unwrap();
    }
    stage.sync(&[&ada, ben]);
    ben.add_members(circle, &users, false).unwrap();
    stage.sync(&[ben, &ada]);
    stage.sync(admins);
}

#[test]
fn three_admins_in_the_circle_do_not_wait_for_each_other_to_put_her_out() {
    for is_added_before_the_restart in [false, true] {
        let (mut stage, _, [ben, _, dan, eve, gus], circle) = with_managers();
        let (ada, hal) = (stage.ada.clone(), stage.hire("Hal"));
        add_admins(&mut stage, &ben, circle, &[&ada, &gus, &hal]);
        let backup = stage.engine.backup();
        gus.remove_members(circle, &[dan.user().unwrap()]).unwrap();
        stage.sync(&[&gus, &hal, &ada, &ben]);

        restore(&mut stage, &backup);
        (dan.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
        if is_added_before_the_restart {
            stage.sync(&[&dan]);
        }
        for device in [&gus, &hal, &ben] {
            assert_eq!(failure(&mut stage, device), "RelayRolledBack");
        }
        ada.restart_store().unwrap();
        for device in [&ada, &dan, &gus, &hal, &ada, &ben] {
            let _ = stage.sync_with(device, |_, _| {});
        }
        stage.sync(&[&hal, &gus, &ada]);
        assert_out(&mut stage, &ben, circle, &eve);
    }
}

#[derive(Clone, Copy)]
enum Remover {
    AdminInside,
    AdminOutside,
    Manager,
}

/// Gus alone has read Dan's removal and Cleo's write. He returns once, while the gate waits for Ben.
fn return_while_a_manager_is_awaited(remover: Remover) -> (Stage, [Device; 3], CircleId) {
    let (mut stage, _, [ben, cleo, dan, eve, gus], circle) = with_managers();
    let (ada, guss) = (stage.ada.clone(), [gus.user().unwrap()]);
    match remover {
        Remover::AdminInside => add_admins(&mut stage, &ben, circle, &[&gus]),
        Remover::AdminOutside => drop(ada.set_admin(guss[0], true).unwrap()),
        Remover::Manager => drop(ben.add_members(circle, &guss, true).unwrap()),
    }
    stage.sync(&[&ada, &ben, &gus]);
    let backup = stage.engine.backup();
    run(&ben, TAKE);
    stage.sync(&[&ben]);
    run(&cleo, "INSERT INTO stock VALUES ('masks', 'Masks', 1)");
    stage.sync(&[&cleo, &gus]);
    gus.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&gus]);

    restore(&mut stage, &backup);
    (dan.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    stage.sync(&[&dan]);
    for device in [&ben, &gus] {
        assert_eq!(failure(&mut stage, device), "RelayRolledBack");
    }
    restart(&mut stage);
    let _ = stage.sync_with(&gus, |_, _| {});
    (stage, [ben, eve, gus], circle)
}

fn let_the_awaited_manager_write(remover: Remover) {
    let (mut stage, [ben, eve, _], circle) = return_while_a_manager_is_awaited(remover);
    assert_out(&mut stage, &ben, circle, &eve);
}

#[test]
fn an_admin_puts_her_out_before_an_awaited_manager_writes() {
    let_the_awaited_manager_write(Remover::AdminInside);
}

#[test]
fn so_does_an_admin_outside_the_circle() {
    let_the_awaited_manager_write(Remover::AdminOutside);
}

// Known issue forgot-12.
#[test]
#[should_panic(expected = "the removed manager reads it")]
fn so_does_another_manager() {
    let_the_awaited_manager_write(Remover::Manager);
}

fn end_the_restart_without_the_awaited_manager(remover: Remover) {
    let (mut stage, [.., gus], _) = return_while_a_manager_is_awaited(remover);
    let ada = stage.ada.clone();
    end_restart(&mut stage);
    stage.sync(&[&gus, &gus, &ada]);
    let masks = column(&ada, "SELECT name FROM stock WHERE id = 'masks'");
    assert_eq!(masks, ["Masks".into()], "the write is lost");
}

#[test]
fn an_admin_who_must_put_her_out_gives_writes_back_while_a_manager_is_awaited() {
    end_the_restart_without_the_awaited_manager(Remover::AdminInside);
}

#[test]
fn an_admin_outside_the_circle_gives_them_back_too() {
    end_the_restart_without_the_awaited_manager(Remover::AdminOutside);
}

// Known issue forgot-12.
#[test]
#[should_panic(expected = "the write is lost")]
fn another_manager_gives_them_back_too() {
    end_the_restart_without_the_awaited_manager(Remover::Manager);
}

/// Ben is the only other member, so the circle would be left to an admin who has probably lost her devices.
#[test]
fn an_admin_for_whom_a_replacement_code_is_out_is_not_held_up_by_a_removal() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let gus = stage.hire("Gus");
    add_admins(&mut stage, &ben, circle, &[&gus]);
    cleo.leave_circle(circle).unwrap();
    stage.sync(&[&cleo, &ben, &gus]);
    let backup = stage.engine.backup();
    gus.remove_members(circle, &[ben.user().unwrap()]).unwrap();
    stage.sync(&[&gus]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    end_restart(&mut stage);
    (ada.invite_replacement(gus.user().unwrap(), Invitation::WEEK)).unwrap();
    stage.sync(&[&ada]);
    assert_out(&mut stage, &gus, circle, &ben);
}

#[test]
fn an_admin_whose_own_add_was_lost_puts_out_the_only_other_member() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let [eve, gus] = ["Eve", "Gus"].map(|it| stage.hire(it));
    ada.set_admin(gus.user().unwrap(), true).unwrap();
    cleo.leave_circle(circle).unwrap();
    stage.sync(&[&ada, &cleo, &ben, &gus]);
    let backup = stage.engine.backup();
    (ben.add_members(circle, &[gus.user().unwrap()], true)).unwrap();
    stage.sync(&[&ben, &gus]);
    gus.remove_members(circle, &[ben.user().unwrap()]).unwrap();
    stage.sync(&[&gus]);

    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben]);
    let _ = ben.add_members(circle, &[eve.user().unwrap()], false);
    stage.sync(&[&ben]);
    assert_out(&mut stage, &gus, circle, &eve);
}
