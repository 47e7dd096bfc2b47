//! Who has a circle, and who is in the store, once a restored log has got its lost changes back.

use std::{cell::RefCell, rc::Rc};

use circlestore::{Allow, CircleId, Device, Invitation, SyncStatus, UserId, Value, WriteId};
use circlestore_protocol::{
    Audience, Denial, Identity, Intent, Keyring, Rejection, RestartStep, Right, Rosters,
    SnapshotTerms, Submission,
    message::{Refusal, ToDevice, ToRelay},
};
use circlestore_relay::testing::Memory;

use crate::{
    mallory::Mallory,
    restarts::{failure, restart, restore, with_code},
    restore_gate::restore_by_command,
    script::force,
    stage::{Stage, column, run},
};

const NOTES: &str = "SELECT body FROM note ORDER BY body";
const VOIDED: &str = "SELECT content ->> 'body' FROM circlestore_voided_rows ORDER BY 1";

fn user(device: &Device) -> [UserId; 1] {
    [device.user().unwrap()]
}

fn error_of(device: &Device, item: WriteId) -> Option<String> {
    device.outbox_item(item).unwrap().unwrap().error
}

fn try_sync(stage: &mut Stage, devices: &[&Device]) {
    for device in devices {
        let _ = stage.sync_with(device, |_, _| {});
    }
}

/// Ann has a circle with a note. Bea is in it, or only in the store. Ada, the admin, is outside.
fn with_a_circle(has_bea: bool) -> (Stage, [Device; 3], CircleId) {
    let mut stage = Stage::new();
    let (ada, ann, bea) = (stage.ada.clone(), stage.hire("Ann"), stage.hire("Bea"));
    let circle = stage.circle(&ann, Vec::from_iter(has_bea.then_some(&bea)).as_slice());
    let note = format!("INSERT INTO note VALUES ('{circle}', 'n', 'warfarin')");
    run(&ann, &note);
    stage.sync(&[&ann, &bea, &ada]);
    (stage, [ada, ann, bea], circle)
}

#[test]
fn a_circle_outlasts_a_restore_that_loses_its_handover_to_a_member_who_had_not_synced() {
    let ends = ["leaves", "is removed", "is replaced", "loses her phone"];
    for (end, lost_epochs) in ends.into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        let (mut stage, [ada, ann, bea], circle) = with_a_circle(false);
        let backup = stage.engine.backup();
        for _ in 0..lost_epochs {
            ann.reset(circle.into()).unwrap();
        }
        ann.add_members(circle, &user(&bea), true).unwrap();
        stage.sync(&[&ann, &ada]);
        match end {
            "leaves" => _ = ann.leave_circle(circle).unwrap(),
            "is removed" => _ = ada.remove_members(circle, &user(&ann)).unwrap(),
            "is replaced" => {
                let made = ada.invite_replacement(user(&ann)[0], Invitation::WEEK);
                stage.sync(&[&ada, &with_code(&made.unwrap().code)]);
            }
            _ => {}
        }
        try_sync(&mut stage, &[&ada, &ann, &ada]);
        restore_by_command(&mut stage, &backup);
        restart(&mut stage);
        try_sync(&mut stage, &[&bea]);
        let notes = column(&bea, NOTES);
        assert_eq!(notes, ["warfarin".into()], "Ann {end}, {lost_epochs}");
    }
}

#[test]
fn a_handover_that_has_come_back_outlasts_a_second_restore() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(false);
    let backup = stage.engine.backup();
    ann.reset(circle.into()).unwrap();
    ann.add_members(circle, &user(&bea), true).unwrap();
    ann.leave_circle(circle).unwrap();
    stage.sync(&[&ann, &ada]);
    for _ in 0..2 {
        restore_by_command(&mut stage, &backup);
        restart(&mut stage);
    }
    stage.sync(&[&bea]);
    assert_eq!(column(&bea, NOTES), ["warfarin".into()]);
}

#[test]
fn an_admins_removal_waits_until_a_restored_log_shows_whether_another_member_is_still_there() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    let cy = stage.hire("Cy");
    ada.set_admin(user(&cy)[0], true).unwrap();
    stage.sync(&[&ada, &cy]);
    let backup = stage.engine.backup();
    let made = ada.invite_replacement(user(&ann)[0], Invitation::WEEK);
    stage.sync(&[&ada, &with_code(&made.unwrap().code), &ada]);
    restore_by_command(&mut stage, &backup);

    let item = cy.remove_members(circle, &user(&bea)).unwrap();
    try_sync(&mut stage, &[&cy]);
    restart(&mut stage);
    stage.sync(&[&cy, &bea]);
    assert_eq!(error_of(&cy, item).as_deref(), Some("WouldDestroy"));
    assert_eq!(column(&bea, NOTES), ["warfarin".into()]);
}

#[test]
fn a_removal_that_waits_for_the_gate_holds_up_none_that_need_not() {
    for is_a_revocation in [true, false] {
        let (mut stage, [ada, _, bea], circle) = with_a_circle(true);
        let backup = stage.engine.backup();
        restore_by_command(&mut stage, &backup);
        ada.remove_members(circle, &user(&bea)).unwrap();
        assert_eq!(failure(&mut stage, &ada), "RelayRestored");
        match is_a_revocation {
            true => ada.revoke(&user(&bea), &[]).unwrap(),
            false => (ada.remove_members_with(circle, &user(&bea), Allow::DESTROY)).unwrap(),
        };
        try_sync(&mut stage, &[&ada, &bea]);
        assert_eq!(column(&bea, NOTES), []);
    }
}

#[test]
fn a_removal_by_an_ambiguous_name_neither_passes_the_gate_nor_holds_up_a_revocation() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    let by_name = ada.noting_names();
    let meant = by_name.find_user("Bea").unwrap();
    stage.hire("Bea");
    let backup = stage.engine.backup();
    restore_by_command(&mut stage, &backup);
    try_sync(&mut stage, &[&ada]);
    ada.remove_members(circle, &user(&bea)).unwrap();
    by_name.revoke(&[meant], &[]).unwrap();
    ada.revoke(&user(&ann), &[]).unwrap();
    try_sync(&mut stage, &[&ada, &ann, &bea]);
    assert_eq!(column(&ann, NOTES), []);
    assert_eq!(column(&bea, NOTES), ["warfarin".into()]);
}

#[test]
fn a_lost_removal_is_not_made_again_if_it_would_now_take_a_circles_last_member() {
    for has_left in [true, false] {
        let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
        ann.add_members(circle, &user(&bea), true).unwrap();
        stage.sync(&[&ann, &bea]);
        let backup = stage.engine.backup();
        let remover = if has_left { &ann } else { &ada };
        remover.remove_members(circle, &user(&ann)).unwrap();
        stage.sync(&[remover, &ada, &ann]);
        restore(&mut stage, &backup);

        bea.leave_circle(circle).unwrap();
        stage.sync(&[&bea]);
        restart(&mut stage);
        stage.sync(&[&ann, &ada, &ann]);
        assert_eq!(column(&ann, NOTES), ["warfarin".into()]);
    }
}

#[test]
fn a_device_that_had_read_further_erases_itself_whoever_ends_it_on_the_restored_log() {
    for is_replaced in [true, false] {
        let (mut stage, [ada, ann, _], _) = with_a_circle(true);
        let other = stage.link(&ann);
        stage.sync(&[&other, &ada]);
        let backup = stage.engine.backup();
        run(&ann, "INSERT INTO notice VALUES ('lost', '1')");
        stage.sync(&[&ann]);
        restore(&mut stage, &backup);

        if is_replaced {
            let made = ada.invite_replacement(user(&ann)[0], Invitation::WEEK);
            stage.sync(&[&ada, &with_code(&made.unwrap().code)]);
        } else {
            other.revoke(&[], &[ann.id()]).unwrap();
            stage.sync(&[&other]);
        }
        restart(&mut stage);
        let outcome = stage.sync_with(&ann, |_, _| {}).map_err(|it| it.name());
        assert_ne!(outcome, Err("RelayRolledBack"));
        assert_eq!(column(&ann, NOTES), []);
    }
}

#[test]
fn a_code_that_a_restore_has_brought_back_erases_no_device_that_knows_better() {
    for is_cancelled in [true, false] {
        let (mut stage, [ada, ann, _], _) = with_a_circle(true);
        let made = ada.invite_replacement(user(&ann)[0], Invitation::WEEK);
        let code = made.unwrap().code;
        stage.sync(&[&ada]);
        let backup = stage.engine.backup();
        if is_cancelled {
            ada.revoke(&[], &[code.id()]).unwrap();
        } else {
            stage.circle(&ann, &[]);
        }
        stage.sync(&[&ada, &ann]);
        restore(&mut stage, &backup);

        stage.sync(&[&with_code(&code)]);
        assert_eq!(failure(&mut stage, &ann), "RelayRolledBack");
        assert_eq!(column(&ann, NOTES), ["warfarin".into()]);
    }
}

/// Ann's roster has forgotten a link that she cancelled. A relay goes back to when that was good, and can
/// also log it late enough to pass for a new one. Ann may have become an admin since.
#[test]
fn a_cancelled_link_erases_no_device_that_has_forgotten_it() {
    let kept = [(0, false), (20, false), (0, true)].map(|(delay, is_promoted)| {
        let mut stage = Stage::new();
        let [mut admin, mut owner] = [(); 2].map(|()| Mallory::hired(&mut stage));
        let (ada, ann) = (stage.ada.clone(), owner.device.clone());
        ada.set_admin(user(&admin.device)[0], true).unwrap();
        stage.sync(&[&ada, &ann]);
        let circle = stage.circle(&ann, &[]);
        let note = format!("INSERT INTO note VALUES ('{circle}', 'n', 'warfarin')");
        run(&ann, &note);
        stage.sync(&[&ann, &ada]);
        let backup = stage.engine.backup();
        let code = ann.link(Invitation::WEEK).unwrap().code;
        stage.sync(&[&ann]);
        let logged = stage.engine.full_records(ann.store()).pop().unwrap();
        let link = Submission {
            entry: logged.record.entry.clone(),
            wraps: logged.wraps.iter().map(|it| it.wrap.clone()).collect(),
        };
        ann.revoke(&[], &[code.id()]).unwrap();
        stage.sync(&[&ann]);
        let audience = Audience::Store;
        let terms = SnapshotTerms {
            horizon: admin.rosters(&stage).chain(audience).unwrap().last(),
            forgets: vec![code.id()],
        };
        let snapshot = admin.change(&stage, &Intent::Snapshot { audience, terms });
        force(&mut stage, snapshot.entry);
        if is_promoted {
            let grant = Intent::Grant {
                user: user(&ann)[0],
                right: Right::Admin,
                granted: true,
            };
            let grant = admin.change(&stage, &grant);
            force(&mut stage, grant.entry);
        }
        stage.sync(&[&ann]);

        restore(&mut stage, &backup);
        for id in 0..delay {
            run(&ada, &format!("INSERT INTO notice VALUES ('{id}', '{id}')"));
            stage.sync(&[&ada]);
        }
        owner.submit(&mut stage, link).unwrap();
        let thief = with_code(&code);
        stage.sync(&[&thief]);
        thief.revoke(&[], &[ann.id()]).unwrap();
        stage.sync(&[&thief]);
        restart(&mut stage);
        try_sync(&mut stage, &[&ann]);
        column(&ann, NOTES).len()
    });
    assert_eq!(kept, [1, 1, 1]);
}

#[test]
fn a_device_that_had_read_further_erases_itself_for_one_that_was_linked_since_the_restore() {
    let (mut stage, [ada, ann, _], _) = with_a_circle(true);
    let other = stage.link(&ann);
    stage.sync(&[&other, &ada]);
    let backup = stage.engine.backup();
    run(&ann, "INSERT INTO notice VALUES ('lost', '1')");
    stage.sync(&[&ann]);
    restore(&mut stage, &backup);

    let newest = stage.link(&other);
    stage.sync(&[&newest]);
    newest.revoke(&[], &[ann.id()]).unwrap();
    stage.sync(&[&newest]);
    restart(&mut stage);
    try_sync(&mut stage, &[&ann]);
    assert_eq!(column(&ann, NOTES), []);
}

#[test]
fn an_admin_is_sent_no_spare_wrap_that_a_code_opens() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(false);
    let sent = Rc::new(RefCell::new(Vec::new()));
    let noted = sent.clone();
    stage.lie = Box::new(move |message| {
        if let ToDevice::Rosters { wraps, .. } = message {
            (noted.borrow_mut()).extend(wraps.iter().filter(|it| it.is_spare()).cloned());
        }
    });
    let link = bea.link(Invitation::WEEK).unwrap().code;
    let paper_key = bea.paper_key().unwrap().code;
    stage.sync(&[&bea, &ann]);
    ann.add_members(circle, &user(&bea), false).unwrap();
    stage.sync(&[&ann, &ada]);
    let made = ada.invite_replacement(user(&bea)[0], Invitation::WEEK);
    let replacement = made.unwrap().code;
    stage.sync(&[&ada, &with_code(&replacement)]);
    let second = stage.link(&ada);
    stage.sync(&[&second, &ada]);

    let sent = sent.take();
    assert_eq!(
        Vec::from_iter(sent.iter().map(|it| it.recipient)),
        [bea.id()]
    );
    let mut reader = Mallory::hired(&mut stage);
    let rosters = reader.rosters(&stage);
    for code in [link, paper_key, replacement] {
        let identity = Identity::from_seed(code.seed);
        let gained = Keyring::default().accept(&identity, rosters, &sent[0]);
        assert_eq!(gained, []);
    }
}

/// In the lost part Bea removes Ann, and then writes. On the restored log Ann removes Bea.
fn with_crossed_removals(
    restore: fn(&mut Stage, &Memory),
    allow: Allow,
) -> (Stage, [Device; 3], CircleId) {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    ann.add_members(circle, &user(&bea), true).unwrap();
    stage.sync(&[&ann, &bea]);
    let backup = stage.engine.backup();
    bea.remove_members(circle, &user(&ann)).unwrap();
    let note = format!("INSERT INTO note VALUES ('{circle}', 'm', 'about Ann')");
    run(&bea, &note);
    stage.sync(&[&bea, &ada]);
    restore(&mut stage, &backup);
    (ann.remove_members_with(circle, &user(&bea), allow)).unwrap();
    try_sync(&mut stage, &[&ann]);
    restart(&mut stage);
    (stage, [ada, ann, bea], circle)
}

#[test]
fn a_member_whose_lost_removal_is_not_made_again_reads_nothing_that_followed_it() {
    let restores = [restore, restore_by_command];
    for (restore, has_seen_her_own) in restores.map(|it| [(it, true), (it, false)]).concat() {
        let (mut stage, [ada, ann, bea], circle) = with_crossed_removals(restore, Allow::default());
        if has_seen_her_own {
            try_sync(&mut stage, &[&bea]);
        }
        ann.add_members(circle, &user(&bea), false).unwrap();
        try_sync(&mut stage, &[&ann, &bea]);
        let note = format!("INSERT INTO note VALUES ('{circle}', 'l', 'later')");
        let _ = bea.execute(&note, &[]);
        try_sync(&mut stage, &[&bea, &ann, &ada, &bea, &ann]);
        let notes = column(&ann, NOTES);
        assert!(notes.iter().all(|it| *it == "warfarin".into()), "{notes:?}");
    }
}

#[test]
fn a_lost_removal_holds_although_its_user_has_since_removed_everyone_else() {
    for allow in [Allow::default(), Allow::DESTROY] {
        let (mut stage, [ada, ann, bea], _) = with_crossed_removals(restore_by_command, allow);
        try_sync(&mut stage, &[&bea, &ada, &ann]);
        assert_eq!(column(&ann, NOTES), [], "the removed member has the circle");
        assert_eq!(
            column(&bea, NOTES),
            ["about Ann", "warfarin"].map(Value::from)
        );
    }
}

#[test]
fn a_revoked_phone_does_not_erase_a_circle_by_removing_the_others_on_a_restored_relay() {
    for removed in 1..=2 {
        let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
        let backup = stage.engine.backup();
        ada.revoke(&user(&ann), &[]).unwrap();
        stage.sync(&[&ada]);
        restore_by_command(&mut stage, &backup);
        let users = [user(&bea), user(&ann)].concat();
        (ann.remove_members_with(circle, &users[..removed], Allow::DESTROY)).unwrap();
        try_sync(&mut stage, &[&ann, &bea]);
        restart(&mut stage);
        try_sync(&mut stage, &[&ann, &bea]);
        assert_eq!(column(&bea, NOTES), ["warfarin".into()]);
    }
}

#[test]
fn a_leave_waits_beyond_the_restart_for_an_admin_who_is_known_to_have_read_further() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    let cy = stage.hire("Cy");
    ada.set_admin(user(&cy)[0], true).unwrap();
    stage.sync(&[&ada, &cy, &ann]);
    let backup = stage.engine.backup();
    let made = cy.invite_replacement(user(&bea)[0], Invitation::WEEK);
    stage.sync(&[&cy, &with_code(&made.unwrap().code), &cy]);
    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &cy), "RelayRolledBack");
    restart(&mut stage);

    let item = ann.leave_circle(circle).unwrap();
    try_sync(&mut stage, &[&ann, &cy, &ann, &cy, &ann]);
    assert_eq!(error_of(&ann, item).as_deref(), Some("WouldDestroy"));
    assert_eq!(column(&ann, NOTES), ["warfarin".into()]);
}

#[test]
fn a_managers_removal_of_the_last_other_member_applies_once_the_gate_opens() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    let backup = stage.engine.backup();
    restore_by_command(&mut stage, &backup);
    ann.remove_members(circle, &user(&bea)).unwrap();
    assert_eq!(failure(&mut stage, &ann), "RelayRestored");
    stage.sync(&[&ada, &ann, &bea]);
    assert_eq!([NOTES, VOIDED].map(|it| column(&bea, it)), [[], []]);
}

#[test]
fn a_member_whom_a_removed_manager_takes_out_on_a_copied_back_relay_keeps_the_lost_rows() {
    let (mut stage, [ada, ann, bea], _) = with_crossed_removals(restore, Allow::default());
    try_sync(&mut stage, &[&bea, &ada, &ann, &bea]);
    assert_eq!(column(&bea, NOTES), []);
    assert_eq!(
        column(&bea, VOIDED),
        ["about Ann", "warfarin"].map(Value::from)
    );
}

// Known issue heirs-1.
#[test]
#[should_panic(expected = "the removed member has the circle")]
fn a_lost_removal_holds_although_its_user_has_removed_everyone_else_on_a_copied_back_relay() {
    let (mut stage, [ada, ann, bea], _) = with_crossed_removals(restore, Allow::default());
    try_sync(&mut stage, &[&bea, &ada, &ann]);
    assert_eq!(column(&ann, NOTES), [], "the removed member has the circle");
}

/// The lost part has replaced Ann's devices. On the copied-back relay a second admin removes Bea. Returns all the
/// notes that are left anywhere, those in view and those voided, if Bea does `meanwhile` before the restart.
fn notes_after_a_lost_replacement_and_a_removal(
    is_in_the_lost_part: impl Fn(&mut Stage, &Device, CircleId),
    meanwhile: impl Fn(&mut Stage, &Device),
) -> [Vec<Value>; 2] {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    let cy = stage.hire("Cy");
    ada.set_admin(user(&cy)[0], true).unwrap();
    stage.sync(&[&ada, &cy]);
    let backup = stage.engine.backup();
    let made = ada.invite_replacement(user(&ann)[0], Invitation::WEEK);
    let replacement = with_code(&made.unwrap().code);
    stage.sync(&[&ada, &replacement, &ada]);
    is_in_the_lost_part(&mut stage, &bea, circle);
    restore(&mut stage, &backup);

    cy.remove_members(circle, &user(&bea)).unwrap();
    stage.sync(&[&cy]);
    meanwhile(&mut stage, &bea);
    restart(&mut stage);
    try_sync(&mut stage, &[&cy, &ann, &bea, &replacement]);
    assert_eq!(column(&ann, VOIDED), []);
    [NOTES, VOIDED].map(|sql| {
        [&ann, &bea, &replacement]
            .map(|it| column(it, sql))
            .concat()
    })
}

#[test]
fn a_circles_rows_outlast_a_lost_replacement_and_a_removal_on_a_relay_that_was_copied_back() {
    let notes = notes_after_a_lost_replacement_and_a_removal(|_, _, _| {}, |_, _| {});
    assert_eq!(notes.concat(), ["warfarin".into()]);

    let write = |stage: &mut Stage, bea: &Device, circle| {
        run(
            bea,
            &format!("INSERT INTO note VALUES ('{circle}', 'm', 'insulin')"),
        );
        stage.sync(&[bea]);
    };
    let notes = notes_after_a_lost_replacement_and_a_removal(write, |stage, bea| {
        assert_eq!(failure(stage, bea), "RelayRolledBack");
    });
    assert_eq!(notes.concat(), ["insulin", "warfarin"].map(Value::from));
}

// Known issue heirs-1.
#[test]
#[should_panic(expected = "nobody reads the circle")]
fn a_circle_outlasts_a_lost_replacement_and_a_removal_on_a_relay_that_was_copied_back() {
    let [in_view, _] = notes_after_a_lost_replacement_and_a_removal(|_, _, _| {}, |_, _| {});
    assert_eq!(in_view, ["warfarin".into()], "nobody reads the circle");
}

// Known issue heirs-1.
#[test]
#[should_panic(expected = "no device has the rows")]
fn a_circles_rows_outlast_a_removal_that_its_user_reads_before_a_copied_back_relay_is_restarted() {
    let notes =
        notes_after_a_lost_replacement_and_a_removal(|_, _, _| {}, |stage, bea| stage.sync(&[bea]));
    assert_eq!(
        notes.concat(),
        ["warfarin".into()],
        "no device has the rows"
    );
}

#[test]
fn a_device_keeps_the_last_copy_of_a_circle_that_is_too_large_to_purge_in_place() {
    let (mut stage, [ada, ann, _], circle) = with_a_circle(false);
    let many = format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
         INSERT INTO note SELECT '{circle}', i, 'dose' FROM n"
    );
    run(&ann, &many);
    let code = ada.invite("Cy", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada]);
    // Only a device with a folder makes staging copies.
    let folder = tempfile::tempdir().unwrap();
    let relays = vec!["ws://127.0.0.1:1".into()];
    let code = circlestore::Code { relays, ..code };
    let laptop = Device::prepare_join(folder.path(), &code, Default::default()).unwrap();
    stage.sync(&[&laptop, &ann]);
    ann.add_members(circle, &user(&laptop), false).unwrap();
    stage.sync(&[&ann, &laptop, &ada]);
    let backup = stage.engine.backup();
    ada.revoke(&user(&ann), &[]).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    ann.remove_members(circle, &user(&laptop)).unwrap();
    stage.sync(&[&ann]);
    restart(&mut stage);

    stage.rules.in_place_rows = 0;
    stage.sync(&[&laptop]);
    assert_eq!(
        [NOTES, VOIDED].map(|it| column(&laptop, it).len()),
        [0, 2001]
    );
}

#[test]
fn a_removed_member_keeps_nothing_of_a_circle_that_no_restart_has_emptied() {
    for end in [
        "stays",
        "is revoked before",
        "is revoked after",
        "is removed",
    ] {
        let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
        ada.set_admin(user(&bea)[0], true).unwrap();
        ada.remove_members(circle, &user(&bea)).unwrap();
        if end == "is revoked before" {
            ada.revoke(&user(&ann), &[]).unwrap();
        }
        restart(&mut stage);
        if end == "is removed" {
            (ada.remove_members_with(circle, &user(&ann), Allow::DESTROY)).unwrap();
        }
        ada.end_restart().unwrap();
        if end == "is revoked after" {
            ada.revoke(&user(&ann), &[]).unwrap();
        }
        stage.sync(&[&ada, &bea]);
        let kept = [NOTES, VOIDED].map(|it| column(&bea, it));
        assert_eq!(kept, [[], []], "Ann {end}");
    }
}

/// Makes `admin` a second admin, of a store that requires consent.
fn require_consent(stage: &mut Stage, admin: &Device) {
    let ada = stage.ada.clone();
    ada.set_admin(user(admin)[0], true).unwrap();
    ada.require_consent(Some(5)).unwrap();
    stage.sync(&[&ada, admin]);
}

#[test]
fn an_admin_cannot_empty_a_circle_alone_by_passing_her_change_off_as_a_lost_one() {
    let (mut stage, [_, ann, bea], circle) = with_a_circle(true);
    let mut mallory = Mallory::hired(&mut stage);
    require_consent(&mut stage, &mallory.device);
    let removal = Intent::Remove {
        circle,
        users: user(&ann).into(),
        decided_at: mallory.rosters(&stage).chain(circle.into()).unwrap().last(),
        destroy: true,
    };
    mallory.make(&mut stage, &removal);
    mallory.make(&mut stage, &Intent::Restart(RestartStep::Begin));
    let (users, devices) = (user(&bea).into(), Vec::new());
    let unsent = mallory.change(&stage, &Intent::Revoke { users, devices });
    let submission = mallory.give_back(&stage, &unsent.entry);
    let refusal = Refusal::Denied(Denial::Rejected(Rejection::NeedsConsent));
    assert_eq!(mallory.submit(&mut stage, submission), Err(refusal));
    let rosters = mallory.rosters(&stage);
    assert!(
        rosters
            .access(bea.id(), circle.into(), Rosters::NOW)
            .is_some()
    );
}

#[test]
fn where_consent_is_required_a_lost_handover_still_comes_back_whole() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(false);
    let cy = stage.hire("Cy");
    require_consent(&mut stage, &cy);
    let backup = stage.engine.backup();
    ann.add_members(circle, &user(&bea), true).unwrap();
    stage.sync(&[&ann, &ada]);
    ada.remove_members(circle, &user(&ann)).unwrap();
    stage.sync(&[&ada]);
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ann, &bea]);
    assert_eq!(column(&ann, NOTES), []);
    assert_eq!(column(&bea, NOTES), ["warfarin".into()]);
}

/// Ada has removed Dan from the circle. In the lost part she revokes Bea. On the restored log Bea links a device,
/// and Ann leaves her alone in the circle.
#[test]
fn a_lost_revocation_that_has_come_to_need_consent_is_proposed() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    let (cy, dan) = (stage.hire("Cy"), stage.hire("Dan"));
    require_consent(&mut stage, &cy);
    ann.add_members(circle, &user(&dan), false).unwrap();
    stage.sync(&[&ann, &ada]);
    ada.remove_members(circle, &user(&dan)).unwrap();
    stage.sync(&[&ada]);
    let backup = stage.engine.backup();
    ada.revoke(&[], &[bea.id()]).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    stage.sync(&[&bea]);
    let linked = stage.link(&bea);
    ann.leave_circle(circle).unwrap();
    stage.sync(&[&linked, &ann]);

    ada.restart_store().unwrap();
    let mut submitted = 0;
    stage.follow(&ada, 2000, |_, sent| {
        let is_entry = |it: &&ToRelay| matches!(it, ToRelay::Submit { .. });
        submitted += sent.iter().filter(is_entry).count();
    });
    assert!(submitted < 10, "{submitted} entries");
    stage.sync(&[&cy]);
    let proposals = column(&cy, "SELECT id FROM circlestore_proposals");
    let [circlestore::Value::Integer(id)] = proposals[..] else {
        panic!("{proposals:?}");
    };
    (cy.consent_to(circlestore::Position(id.cast_unsigned()))).unwrap();
    try_sync(&mut stage, &[&cy]);
    run(&ada, "INSERT INTO notice VALUES ('back', '1')");
    stage.sync(&[&ada]);
    assert!(!matches!(
        stage.sync_with(&linked, |_, _| {}),
        Ok(SyncStatus::Current)
    ));
}

#[test]
fn a_restart_does_not_wait_for_a_removal_that_would_now_hand_a_circle_to_its_read_only_admin() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    ann.add_read_only(circle, &user(&ada)).unwrap();
    stage.sync(&[&ann, &bea, &ada]);
    let backup = stage.engine.backup();
    ada.remove_members(circle, &user(&ann)).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    bea.leave_circle(circle).unwrap();
    stage.sync(&[&bea]);
    restart(&mut stage);
    run(&ada, "INSERT INTO notice VALUES ('back', '1')");
    stage.sync(&[&ada, &ann]);

    // Ann is put out as soon as someone else can inherit the circle.
    ann.add_members(circle, &user(&bea), false).unwrap();
    stage.sync(&[&ann]);
    try_sync(&mut stage, &[&ada, &ann]);
    assert_eq!(column(&ann, NOTES), []);
}

#[test]
fn a_read_only_admin_gives_nothing_back_to_a_manager_whom_she_may_not_remove_again() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    ann.add_read_only(circle, &user(&ada)).unwrap();
    stage.sync(&[&ann, &bea, &ada]);
    let backup = stage.engine.backup();
    ada.remove_members(circle, &user(&ann)).unwrap();
    stage.sync(&[&ada, &bea]);
    let note = format!("INSERT INTO note VALUES ('{circle}', 'm', 'about Ann')");
    run(&bea, &note);
    stage.sync(&[&bea, &ada]);
    restore(&mut stage, &backup);
    ann.remove_members(circle, &user(&bea)).unwrap();
    stage.sync(&[&ann]);
    restart(&mut stage);
    try_sync(&mut stage, &[&ann, &ada, &bea, &ann, &ada, &ann]);
    assert!(!column(&ann, NOTES).contains(&"about Ann".into()));
    ada.end_restart().unwrap();
    try_sync(&mut stage, &[&ada, &ann, &bea, &ada]);
    assert!(!column(&ann, NOTES).contains(&"about Ann".into()));
}

#[test]
fn the_restarting_admins_leave_waits_for_an_admin_who_is_known_to_have_read_further() {
    leave_while_an_admin_is_awaited(|_, _| {});
}

#[test]
fn a_leave_waits_for_that_admin_until_she_has_given_her_changes_back() {
    leave_while_an_admin_is_awaited(|stage, cy| {
        let ada = stage.ada.clone();
        crate::restore_gate::overtake(stage, cy, |stage| stage.crash_after(&ada, 100, |_, _| {}));
    });
}

/// Only Cy, a second admin, has read that Bea's devices were replaced. Ada restarts the store, and leaves their circle.
fn leave_while_an_admin_is_awaited(meanwhile: impl Fn(&mut Stage, &Device)) {
    let mut stage = Stage::new();
    let (ada, bea, cy) = (stage.ada.clone(), stage.hire("Bea"), stage.hire("Cy"));
    let circle = stage.circle(&ada, &[&bea]);
    run(
        &ada,
        &format!("INSERT INTO note VALUES ('{circle}', 'n', 'warfarin')"),
    );
    ada.set_admin(user(&cy)[0], true).unwrap();
    stage.sync(&[&ada, &cy, &bea]);
    let backup = stage.engine.backup();
    let made = cy.invite_replacement(user(&bea)[0], Invitation::WEEK);
    stage.sync(&[&cy, &with_code(&made.unwrap().code), &cy]);
    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &cy), "RelayRolledBack");
    restart(&mut stage);

    let item = ada.leave_circle(circle).unwrap();
    meanwhile(&mut stage, &cy);
    try_sync(&mut stage, &[&ada, &cy, &ada, &cy, &ada]);
    assert_eq!(column(&ada, NOTES), ["warfarin".into()]);
    assert_eq!(error_of(&ada, item).as_deref(), Some("WouldDestroy"));
}

#[test]
fn a_revoked_phone_does_not_erase_a_circle_by_leaving_it_another_revoked_member() {
    remove_the_last_true_member(restore_by_command);
}

#[test]
fn a_revoked_phone_does_not_erase_a_circle_by_removing_a_member_whose_add_is_lost() {
    for has_add_come_back in [false, true] {
        let mut stage = Stage::new();
        let (ada, ann, bea) = (stage.ada.clone(), stage.hire("Ann"), stage.hire("Bea"));
        let circle = stage.circle(&ann, &[]);
        let stolen = stage.link(&ann);
        stage.sync(&[&stolen, &ada]);
        let backup = stage.engine.backup();
        stage.sync(&[&ann]);
        ann.add_members(circle, &user(&bea), false).unwrap();
        stage.sync(&[&ann, &bea]);
        let note = format!("INSERT INTO note VALUES ('{circle}', 'n', 'warfarin')");
        run(&bea, &note);
        stage.sync(&[&bea, &ada]);
        ada.revoke(&user(&ann), &[]).unwrap();
        stage.sync(&[&ada, &bea]);

        restore_by_command(&mut stage, &backup);
        ada.restart_store().unwrap();
        let mut has_tried = false;
        crate::restore_gate::overtake(&mut stage, &ada, |stage| {
            let log = stage.engine.full_records(ada.store());
            let last = log.last().unwrap().record.entry.roster();
            let is_back = last.is_some_and(|it| it.returned.is_some());
            if is_back == has_add_come_back && !std::mem::replace(&mut has_tried, true) {
                stage.crash_after(&stolen, 100, |_, _| {});
                stolen.remove_members(circle, &user(&bea)).unwrap();
                stage.crash_after(&stolen, 100, |_, _| {});
            }
        });
        assert!(has_tried);
        try_sync(&mut stage, &[&bea, &ada, &bea]);
        assert_eq!(column(&bea, NOTES), ["warfarin".into()]);
    }
}

// Known issue retry-3.
#[test]
#[should_panic(expected = "no device has the rows")]
fn a_revoked_phone_does_not_erase_a_circle_on_a_relay_that_was_copied_back() {
    remove_the_last_true_member(restore);
}

/// The lost part has revoked Ann and Cy. On the restored relay Ann removes Bea, who must keep the rows.
fn remove_the_last_true_member(restore: fn(&mut Stage, &Memory)) {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    let cy = stage.hire("Cy");
    stage.sync(&[&ann]);
    ann.add_members(circle, &user(&cy), false).unwrap();
    stage.sync(&[&ann, &cy, &bea]);
    let backup = stage.engine.backup();
    ada.revoke(&[user(&ann), user(&cy)].concat(), &[]).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    ann.remove_members(circle, &user(&bea)).unwrap();
    try_sync(&mut stage, &[&ann, &bea]);
    restart(&mut stage);
    try_sync(&mut stage, &[&ann, &bea, &cy]);
    let kept = [NOTES, VOIDED].map(|it| column(&bea, it)).concat();
    assert_eq!(kept, ["warfarin".into()], "no device has the rows");
}

#[test]
fn a_member_whose_removal_waits_at_the_gate_reads_nothing_that_its_author_writes_next() {
    let (mut stage, [ada, ann, bea], circle) = with_a_circle(true);
    let cy = stage.hire("Cy");
    stage.sync(&[&ann]);
    ann.add_members(circle, &user(&cy), false).unwrap();
    stage.sync(&[&ann, &cy, &bea]);
    let backup = stage.engine.backup();
    restore_by_command(&mut stage, &backup);
    ann.remove_members(circle, &user(&bea)).unwrap();
    run(
        &ann,
        &format!("INSERT INTO note VALUES ('{circle}', 'm', 'about Bea')"),
    );
    assert_eq!(failure(&mut stage, &ann), "RelayRestored");
    stage.sync(&[&ada, &bea]);
    assert_eq!(column(&bea, NOTES), ["warfarin".into()]);
    stage.sync(&[&ann, &bea, &cy]);
    assert_eq!([NOTES, VOIDED].map(|it| column(&bea, it)), [[], []]);
    assert_eq!(column(&cy, NOTES).len(), 2);
}
