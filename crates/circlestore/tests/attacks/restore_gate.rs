//! What a restored relay takes before it knows what it has lost.

use circlestore::{Allow, CircleId, Device, Invitation, SyncStatus, Value};
use circlestore_protocol::{
    Position,
    message::{ToDevice, ToRelay},
};
use circlestore_relay::testing::Memory;
use futures_util::FutureExt;

use crate::{
    restarts::{LEFT, NOTES, TAKE, failure, note, restart, restore, with_code, with_team},
    stage::{Stage, column, run},
};

const HOUR: std::time::Duration = std::time::Duration::from_secs(3600);

/// As the command does it. [`restore`] only copies the relay's folder back.
pub fn restore_by_command(stage: &mut Stage, backup: &Memory) {
    stage.engine = Memory::default();
    let restored = circlestore_relay::restore(stage.ada.store(), backup, &stage.engine);
    restored.now_or_never().unwrap().unwrap();
    stage.restart_relay();
}

fn claim_to_have_read_further(stage: &mut Stage, device: &Device) {
    let lied = stage.sync_with(device, |_, sent| {
        for message in sent {
            if let ToRelay::Hello(hello) = message {
                hello.roster.position = Position(1000);
            }
        }
    });
    assert_eq!(lied.unwrap_err().name(), "RelayRolledBack");
}

/// The team, and Dan in its circle. After the backup Ben removes Cleo, which Dan does not hear of. He has
/// queued a note about her.
pub fn with_a_lost_removal() -> (Stage, [Device; 4], CircleId, Memory) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    ben.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben, &dan, &ada, &cleo]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);
    run(&dan, &note(circle, "about Cleo"));
    (stage, [ada, ben, cleo, dan], circle, backup)
}

#[test]
fn a_write_waits_by_name_until_the_restart_has_brought_a_removal_back() {
    let (mut stage, [ada, ben, cleo, dan], _, backup) = with_a_lost_removal();
    stage.sync(&[&ada]);
    restore_by_command(&mut stage, &backup);
    run(&cleo, TAKE);
    assert_eq!(failure(&mut stage, &cleo), "RelayRestored");

    // Dan connects between the restart's first entry and the removal.
    ada.restart_store().unwrap();
    let mut submitted = 0;
    let write_meanwhile = |stage: &mut Stage, sent: &mut Vec<ToRelay>| {
        if sent.iter().any(|it| matches!(it, ToRelay::Submit { .. })) {
            submitted += 1;
            if submitted == 2 {
                assert_eq!(failure(stage, &dan), "RelayRestored");
            }
        }
    };
    stage.sync_with(&ada, write_meanwhile).unwrap();
    assert!(submitted > 2);
    stage.sync(&[&dan, &cleo, &ben]);
    assert_eq!(column(&cleo, NOTES), []);
    assert_eq!(column(&ben, NOTES), [Value::from("about Cleo")]);
}

#[test]
fn an_admin_who_had_not_read_a_removal_does_not_open_its_circle_by_connecting() {
    let (mut stage, [ada, ben, cleo, dan], _, backup) = with_a_lost_removal();
    restore_by_command(&mut stage, &backup);
    run(&cleo, TAKE);
    stage.sync(&[&ada, &cleo]);
    assert_eq!(failure(&mut stage, &dan), "RelayRestored");
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    stage.restart_relay();
    assert_eq!(failure(&mut stage, &dan), "RelayRestored");
}

#[test]
fn a_circle_waits_beyond_the_restart_for_a_manager_who_is_known_to_have_read_further() {
    let (mut stage, [_, ben, cleo, dan], _, backup) = with_a_lost_removal();
    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    restart(&mut stage);
    run(&cleo, TAKE);
    stage.sync(&[&cleo]);
    assert_eq!(failure(&mut stage, &dan), "RelayRestored");
    stage.sync(&[&ben, &dan, &cleo, &ben]);
    assert_eq!(column(&cleo, NOTES), []);
    assert_eq!(column(&ben, NOTES), [Value::from("about Cleo")]);
}

/// Syncs a device that had read further, and runs `meanwhile` before each of its entries reaches the relay.
pub fn overtake(stage: &mut Stage, device: &Device, mut meanwhile: impl FnMut(&mut Stage)) {
    let synced = stage.sync_with(device, |stage, sent| {
        if sent.iter().any(|it| matches!(it, ToRelay::Submit { .. })) {
            meanwhile(stage);
        }
    });
    synced.unwrap();
}

#[test]
fn a_circle_waits_for_that_manager_until_she_has_given_her_removal_back() {
    let (mut stage, [_, ben, cleo, dan], _, backup) = with_a_lost_removal();
    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    restart(&mut stage);
    overtake(&mut stage, &ben, |stage| {
        for device in [&dan, &cleo] {
            stage.crash_after(device, 100, |_, _| {});
        }
        assert_eq!(column(&cleo, NOTES), [], "the removed member reads it");
    });
    stage.sync(&[&dan, &ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("about Cleo")]);
}

#[test]
fn two_awaited_managers_do_not_wait_for_each_other_with_a_lost_name() {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    (ben.add_members(circle, &[cleo.user().unwrap()], true)).unwrap();
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    ben.rename_circle(circle, "Ward").unwrap();
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben, &cleo]);
    restore_by_command(&mut stage, &backup);
    for device in [&ben, &cleo] {
        assert_eq!(failure(&mut stage, device), "RelayRolledBack");
    }
    restart(&mut stage);
    assert_eq!(failure(&mut stage, &ben), "RelayRestored");
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("dose")]);
}

#[test]
fn a_manager_who_had_not_read_further_after_all_ends_the_wait_for_her() {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    claim_to_have_read_further(&mut stage, &ben);
    restart(&mut stage);
    run(&cleo, &note(circle, "dose"));
    assert_eq!(failure(&mut stage, &cleo), "RelayRestored");
    stage.sync(&[&ben, &cleo]);
}

#[test]
fn the_restarting_admins_own_new_write_waits_for_that_manager_too() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    ben.add_members(circle, &[ada.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben, &ada, &cleo]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);
    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    run(&ada, &note(circle, "about Cleo"));
    ada.restart_store().unwrap();
    assert_eq!(failure(&mut stage, &ada), "RelayRestored");
    stage.sync(&[&cleo, &ben, &ada, &cleo]);
    assert_eq!(column(&cleo, NOTES), []);
}

#[test]
fn the_end_of_the_restart_or_another_restart_ends_the_wait_for_a_manager() {
    for step in [Device::end_restart, Device::restart_store] {
        let (mut stage, [ada, ben, _, dan], _, backup) = with_a_lost_removal();
        restore_by_command(&mut stage, &backup);
        assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
        restart(&mut stage);
        step(&ada).unwrap();
        stage.sync(&[&ada, &dan]);
    }
}

#[test]
fn a_removed_manager_does_not_open_her_circle_by_removing_the_one_who_knows() {
    for has_an_admins_help in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        ben.add_members(circle, &[cleo.user().unwrap()], true)
            .unwrap();
        stage.sync(&[&ben, &cleo, &ada]);
        let backup = stage.engine.backup();
        restore_by_command(&mut stage, &backup);
        let user = [ben.user().unwrap()];
        // Her own removal waits. This one passes the gate.
        match has_an_admins_help {
            true => ada.remove_members_with(circle, &user, Allow::DESTROY),
            false => cleo.remove_members(circle, &user),
        }
        .unwrap();
        stage.sync(&[&ada]);
        run(&cleo, &note(circle, "dose"));
        assert_eq!(failure(&mut stage, &cleo), "RelayRestored");
        let log = stage.engine.full_records(ada.store());
        let last = &log.last().unwrap().record.entry;
        assert!(last.write().is_none());
    }
}

#[test]
fn nor_does_she_if_he_is_the_only_other_member() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    ben.add_members(circle, &[cleo.user().unwrap()], true)
        .unwrap();
    stage.sync(&[&ben, &cleo, &ada]);
    let backup = stage.engine.backup();
    restore_by_command(&mut stage, &backup);
    cleo.remove_members(circle, &[ben.user().unwrap()]).unwrap();
    stage.sync(&[&ada]);
    let _ = stage.sync_with(&cleo, |_, _| {});
    run(&cleo, &note(circle, "dose"));
    assert_eq!(failure(&mut stage, &cleo), "RelayRestored");
}

#[test]
fn after_a_restore_that_lost_nothing_writes_go_on_once_the_admins_and_managers_have_connected() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    restore_by_command(&mut stage, &backup);
    run(&cleo, &(note(circle, "dose") + TAKE));
    for awaited in [&ben, &ada] {
        assert_eq!(failure(&mut stage, &cleo), "RelayRestored");
        stage.sync(&[awaited]);
    }
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("dose")]);
}

#[test]
fn a_restart_passes_the_admins_own_waiting_items_and_ends_the_wait_for_a_lost_device() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let lost = stage.link(&ada);
    stage.sync(&[&lost]);
    let backup = stage.engine.backup();
    restore_by_command(&mut stage, &backup);
    ada.invite("Dan", false, Invitation::WEEK).unwrap();
    assert_eq!(failure(&mut stage, &ada), "RelayRestored");
    run(&ada, TAKE);
    restart(&mut stage);
    run(&cleo, &note(circle, "dose"));
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, LEFT), [Value::from(9)]);
    assert_eq!(column(&ben, NOTES), [Value::from("dose")]);
}

#[test]
fn once_any_member_has_shown_that_entries_are_lost_only_a_restart_lets_writes_in() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let stolen = stage.link(&cleo);
    stage.sync(&[&stolen, &cleo]);
    let backup = stage.engine.backup();
    cleo.revoke(&[], &[stolen.id()]).unwrap();
    stage.sync(&[&cleo]);
    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &cleo), "RelayRolledBack");
    run(&ben, TAKE);
    stage.sync(&[&ada]);
    assert_eq!(failure(&mut stage, &ben), "RelayRestored");
    restart(&mut stage);
    stage.sync(&[&cleo, &ben]);
}

#[test]
fn a_folder_that_is_copied_back_takes_no_write_once_an_admin_has_shown_that_it_is_old() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    for _restore in 0..2 {
        let backup = stage.engine.backup();
        run(&ada, TAKE);
        stage.sync(&[&ada]);
        restore(&mut stage, &backup);
        assert_eq!(failure(&mut stage, &ada), "RelayRolledBack");
        run(&cleo, TAKE);
        assert_eq!(failure(&mut stage, &cleo), "RelayRestored");
        restart(&mut stage);
        stage.sync(&[&cleo, &ada]);
    }
    assert_eq!(column(&cleo, LEFT), [Value::from(6)]);
}

#[test]
fn a_false_claim_to_have_read_further_holds_up_only_what_its_user_manages() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    claim_to_have_read_further(&mut stage, &cleo);
    run(&ben, &(note(circle, "dose") + TAKE));
    stage.sync(&[&ben]);
    claim_to_have_read_further(&mut stage, &ben);
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(8)]);
}

#[test]
fn a_device_of_version_5_is_only_told_to_wait() {
    let mut stage = Stage::in_format(
        circlestore_protocol::StoreFormat::FIRST,
        crate::stage::SCHEMA,
    );
    let ben = stage.hire("Ben");
    let backup = stage.engine.backup();
    restore_by_command(&mut stage, &backup);
    stage.lie = Box::new(|message| {
        if let ToDevice::Challenge { version, .. } = message {
            *version = 5;
        }
    });
    run(&ben, "INSERT INTO notice VALUES ('a', 'b')");
    assert_eq!(failure(&mut stage, &ben), "SyncTimeout");
}

#[test]
fn the_end_of_a_restart_passes_the_admins_own_write_that_waits_for_a_lost_manager() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    ben.add_members(circle, &[ada.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben, &ada, &cleo]);
    let backup = stage.engine.backup();
    run(&ben, TAKE);
    stage.sync(&[&ben]);
    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    restart(&mut stage);
    run(&ada, &note(circle, "dose"));
    ada.end_restart().unwrap();
    stage.sync(&[&ada, &cleo]);
    assert_eq!(column(&cleo, NOTES), [Value::from("dose")]);
}

#[test]
fn a_revocation_passes_a_write_that_waits_at_the_gate() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let lost = stage.link(&ada);
    stage.sync(&[&lost]);
    let backup = stage.engine.backup();
    restore_by_command(&mut stage, &backup);
    run(&ada, TAKE);
    ada.revoke(&[cleo.user().unwrap()], &[]).unwrap();
    assert_eq!(failure(&mut stage, &ada), "RelayRestored");
    stage.sync(&[&ben]);
    let former = "SELECT name FROM circlestore_former_users";
    assert_eq!(column(&ben, former), [Value::from("Cleo")]);
}

#[test]
fn an_end_that_was_queued_for_an_earlier_restart_does_not_end_the_next() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    restart(&mut stage);
    let backup = stage.engine.backup();
    run(&cleo, &(note(circle, "dose") + TAKE));
    stage.sync(&[&cleo, &ben, &ada]);
    ada.end_restart().unwrap();
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("dose")]);
}

#[test]
fn another_managers_false_claim_does_not_open_a_circle_that_waits_beyond_the_restart() {
    let (mut stage, [_, ben, cleo, dan], _, backup) = with_a_lost_removal();
    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    restart(&mut stage);
    stage.circle(&cleo, &[]);
    claim_to_have_read_further(&mut stage, &cleo);
    assert_eq!(failure(&mut stage, &dan), "RelayRestored");
}

#[test]
fn an_old_copy_of_an_admins_or_a_managers_device_does_not_close_the_gate_for_good() {
    for is_admin in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let device = if is_admin { &ada } else { &ben };
        let backup = stage.engine.backup();
        run(&ada, TAKE);
        stage.sync(&[&ada, &ben]);
        restore_by_command(&mut stage, &backup);
        restart(&mut stage);
        run(device, TAKE);
        ada.end_restart().unwrap();
        stage.sync(&[&ben, &ada]);

        // The copy greets from the lost log, is told of the restart, and greets again.
        claim_to_have_read_further(&mut stage, device);
        stage.sync(&[device]);
        run(&cleo, &(note(circle, "dose") + TAKE));
        stage.sync(&[&cleo]);
    }
}

#[test]
fn the_gate_stays_closed_while_the_admin_who_had_closed_it_restarts_the_store_a_second_time() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    restart(&mut stage);
    stage.sync(&[&cleo]);
    let backup = stage.engine.backup();
    ada.revoke(&[ben.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ada), "RelayRolledBack");
    run(&cleo, TAKE);
    ada.restart_store().unwrap();
    let mut submitted = 0;
    let write_meanwhile = |stage: &mut Stage, sent: &mut Vec<ToRelay>| {
        if sent.iter().any(|it| matches!(it, ToRelay::Submit { .. })) {
            submitted += 1;
            if submitted == 2 {
                assert_eq!(failure(stage, &cleo), "RelayRestored");
            }
        }
    };
    stage.sync_with(&ada, write_meanwhile).unwrap();
    assert!(submitted > 2);
    stage.sync(&[&cleo]);
}

#[test]
fn an_admins_backup_from_before_the_restart_does_not_close_the_gate_again() {
    let (mut ward, ben) = crate::backups::Ward::new(true);
    let cleo = ward.stage.hire("Cleo");
    let ada = ward.stage.ada.clone();
    ward.stage.sync(&[&ada, &ben]);
    let backup = ward.stage.engine.backup();
    crate::backups::take(&ben, 1);
    ward.stage.sync(&[&ben, &ada]);
    let bens_backup = ward.copy("ben", "backup");

    restore_by_command(&mut ward.stage, &backup);
    assert_eq!(failure(&mut ward.stage, &ada), "RelayRolledBack");
    restart(&mut ward.stage);
    crate::backups::take(&ben, 2);
    ward.stage.sync(&[&ben, &cleo, &bens_backup]);

    crate::backups::take(&cleo, 4);
    let synced = ward.stage.sync_with(&cleo, |_, _| {});
    let error = synced.err().map(|it| it.name());
    assert_ne!(error, Some("RelayRestored"), "the gate has closed again");
    assert_eq!(ward.taken(&[&cleo, &bens_backup]), 7);
}

/// Cleo has made a link, which has since expired. It was used in the lost part.
fn with_a_lost_join(has_ada_read_it: bool) -> (Stage, [Device; 4]) {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let code = cleo.link(HOUR).unwrap().code;
    stage.sync(&[&cleo, &ben]);
    let backup = stage.engine.backup();
    let linked = with_code(&code);
    stage.sync(&[&linked, if has_ada_read_it { &ada } else { &ben }]);
    run(&linked, TAKE);
    stage.sync(&[&linked]);
    restore_by_command(&mut stage, &backup);
    stage.relay.advance(2 * HOUR);
    (stage, [ada, ben, cleo, linked])
}

#[test]
fn a_lost_join_comes_back_although_its_code_has_expired_and_its_maker_connects_first() {
    let (mut stage, [ada, _, cleo, linked]) = with_a_lost_join(true);
    let _ = stage.sync_with(&cleo, |_, _| {});
    restart(&mut stage);
    stage.sync(&[&linked, &cleo, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(9)]);
}

#[test]
fn the_cancelling_of_an_expired_code_holds_up_no_revocation_and_no_restart() {
    for is_queued in [false, true] {
        let (mut stage, [ada, ben, cleo], _) = with_team();
        let code = ada.invite("Dan", false, HOUR).unwrap().code;
        stage.sync(&[&ada]);
        let backup = stage.engine.backup();
        restore_by_command(&mut stage, &backup);
        stage.relay.advance(2 * HOUR);
        // A claim by any member keeps the gate closed until a restart.
        claim_to_have_read_further(&mut stage, &ben);
        if is_queued {
            ada.revoke(&[], &[code.id()]).unwrap();
        }
        assert_eq!(failure(&mut stage, &ada), "RelayRestored");
        ada.revoke(&[], &[cleo.id()]).unwrap();
        assert_eq!(failure(&mut stage, &ada), "RelayRestored");
        let standing = stage.sync_with(&cleo, |_, _| {}).unwrap();
        assert_eq!(standing, SyncStatus::Revoked);
        restart(&mut stage);
        assert_eq!(column(&ada, "SELECT id FROM circlestore_codes"), []);
    }
}

// Known issue keys-3.
#[test]
#[should_panic(expected = "RelayRolledBack")]
fn a_lost_join_whose_code_has_expired_comes_back_although_the_restarting_admin_had_not_read_it() {
    let (mut stage, [_, ben, cleo, linked]) = with_a_lost_join(false);
    restart(&mut stage);
    stage.sync(&[&cleo, &ben, &linked]);
}

/// Ada has invited Dan, and Cleo has made a link. Both codes have expired. Only Ben, a second admin, has read
/// Dan's lost join. He has said so, and Ada has restarted the store.
fn with_an_awaited_admin() -> (Stage, [Device; 4]) {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    let code = ada.invite("Dan", false, HOUR).unwrap().code;
    cleo.link(HOUR).unwrap();
    stage.sync(&[&ada, &cleo, &ben, &ada]);
    let backup = stage.engine.backup();
    let dan = with_code(&code);
    stage.sync(&[&dan, &ben, &cleo]);
    for device in [&dan, &cleo] {
        run(device, TAKE);
        stage.sync(&[device]);
    }
    restore_by_command(&mut stage, &backup);
    stage.relay.advance(2 * HOUR);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    ada.restart_store().unwrap();
    let _ = stage.sync_with(&ada, |_, _| {});
    (stage, [ada, ben, cleo, dan])
}

#[test]
fn the_restarting_admin_cancels_no_code_whose_use_an_awaited_admin_may_have_read() {
    let (mut stage, [ada, ben, cleo, dan]) = with_an_awaited_admin();
    stage.sync(&[&ben, &dan, &cleo, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(8)]);
}

#[test]
fn no_code_is_cancelled_between_an_awaited_admins_greeting_and_her_lost_join() {
    let (mut stage, [ada, ben, cleo, dan]) = with_an_awaited_admin();
    overtake(&mut stage, &ben, |stage| {
        stage.crash_after(&ada, 100, |_, _| {})
    });
    stage.sync(&[&dan, &cleo, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(8)]);
}

#[test]
fn a_restart_that_must_cancel_an_expired_code_again_does_not_wait_for_an_admin_who_waits_for_it() {
    let (mut stage, [ada, ben, _], _) = with_team();
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    let code = ada.invite("Dan", false, HOUR).unwrap().code;
    stage.sync(&[&ada, &ben]);
    let backup = stage.engine.backup();
    ada.revoke(&[], &[code.id()]).unwrap();
    stage.sync(&[&ada]);
    crate::restart_gaps::crowd_out_old_changes(&mut stage, &ada);
    crate::restart_gaps::let_the_retention_pass(&mut stage, &ada);
    stage.sync(&[&ben]);
    restore_by_command(&mut stage, &backup);
    stage.relay.advance(2 * HOUR);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    restart(&mut stage);
}

#[test]
fn an_expired_code_holds_up_no_write_while_an_admin_is_awaited() {
    let (mut stage, [ada, _, cleo, _]) = with_an_awaited_admin();
    for device in [&cleo, &ada] {
        run(device, TAKE);
        let _ = stage.sync_with(device, |_, _| {});
    }
    let unsent = "SELECT seq FROM circlestore_outbox WHERE state = 'pending'";
    assert_eq!([&cleo, &ada].map(|it| column(it, unsent)), [[], []]);

    // The end of the restart passes the cancelling, and ends the wait.
    ada.end_restart().unwrap();
    stage.sync(&[&ada, &cleo, &ada]);
    assert_eq!(column(&ada, "SELECT id FROM circlestore_codes"), []);
}
