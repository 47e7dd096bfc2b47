//! Using a resume to get what the lost part of the log had taken away. A relay can stage the restore, and
//! choose how far back it goes.

use circlestore::{Device, Invitation, Value};
use circlestore_protocol::{
    Audience, Identity, Intent, SnapshotTerms, StoreStanding, message::ToDevice,
};

use crate::{
    backups::outcome,
    mallory::Mallory,
    recovery::with_code,
    restored_outboxes::let_the_retention_pass,
    restores::{self, TAKE, failure, sign_snapshot, with_team},
    resuming::{LEFT, NOTES, WAITING, note, restore, resume, settle, texts, try_sync, write},
    script::force,
    stage::{Stage, column, run},
};

/// Stops the store as it is, and has an admin resume all of it.
pub fn resume_here(stage: &mut Stage, admin: &Device) {
    let backup = stage.engine.backup();
    restore(stage, &backup);
    let restart = admin.restart_store().unwrap();
    try_sync(stage, &[admin]);
    assert_eq!(outcome(admin, restart), "applied");
    admin.end_restart().unwrap();
    try_sync(stage, &[admin]);
}

pub fn steal_a_device_of_adas(stage: &mut Stage) -> Mallory {
    let ada = stage.ada.clone();
    Mallory::hired_by(|entropy| {
        let code = ada.link(Invitation::WEEK).unwrap().code;
        let device = Device::join_in(
            rusqlite::Connection::open_in_memory().unwrap(),
            entropy,
            &code,
        )
        .unwrap();
        stage.sync(&[&ada, &device, &ada]);
        device
    })
}

#[track_caller]
fn assert_stays(stage: &mut Stage, device: &Device) {
    assert_eq!(failure(stage, device), "RelayRolledBack");
    assert_eq!(column(device, LEFT), [Value::from(9)]);
}

#[test]
fn a_relay_rolls_no_device_back_to_a_resume_that_it_has_followed_already() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    resume_here(&mut stage, &ada);
    settle(&mut stage, &[&ada, &ben, &cleo]);
    let backup = stage.engine.backup();
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ben]);
    restores::restore(&mut stage, &backup);
    assert_stays(&mut stage, &ben);
    stage.lie = Box::new(|message| {
        if let ToDevice::Standing(standing) = message {
            standing.store = StoreStanding::Resumed;
        }
    });
    assert_stays(&mut stage, &ben);
}

#[test]
fn nor_to_that_of_an_admin_whom_the_device_has_seen_revoked() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let stolen = stage.link(&ada);
    stage.sync(&[&stolen, &ada]);
    let backup = stage.engine.backup();
    ada.revoke(&[], &[stolen.id()]).unwrap();
    run(&ada, TAKE);
    stage.sync(&[&ada, &ben]);
    restores::restore(&mut stage, &backup);
    // The log goes beyond the device's cursor, as if the device were only behind.
    (0..10).for_each(|_| run(&cleo, TAKE));
    stage.sync(&[&cleo]);
    resume_here(&mut stage, &stolen);
    assert_stays(&mut stage, &ben);
}

#[test]
fn a_revoked_admin_cannot_claim_in_a_snapshot_that_another_has_resumed_the_store() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let mut mallory = steal_a_device_of_adas(&mut stage);
    let (backup, stolen) = (stage.engine.backup(), mallory.device.clone());
    ada.revoke(&[], &[stolen.id()]).unwrap();
    run(&ada, TAKE);
    stage.sync(&[&ada, &cleo]);

    restore(&mut stage, &backup);
    let length = stage.engine.full_records(ada.store()).len();
    stolen.restart_store().unwrap();
    try_sync(&mut stage, &[&stolen]);
    let mut forged = stage.engine.full_records(ada.store())[length]
        .record
        .entry
        .clone();
    forged.author = ada.id();
    restores::restore(&mut stage, &backup);
    force(&mut stage, forged);
    sign_snapshot(&mut stage, &mut mallory, Audience::Store);
    let claimed = mallory.rosters(&stage).latest_resume(Audience::Store);
    assert_eq!(claimed.unwrap().author, ada.id());
    assert_stays(&mut stage, &cleo);
}

#[test]
fn a_removed_manager_reads_nothing_more_by_adding_a_friend_to_the_restored_log() {
    for comes_back_by_him in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let (dan, hers) = (stage.hire("Dan"), [cleo.user().unwrap()]);
        ben.add_members(circle, &hers, true).unwrap();
        stage.sync(&[&ben, &cleo]);
        let backup = stage.engine.backup();
        ben.remove_members(circle, &hers).unwrap();
        run(&ben, &note(circle, "about Cleo"));
        stage.sync(&[&ben]);

        restores::restore(&mut stage, &backup);
        resume_here(&mut stage, &ada);
        stage.sync(&[&cleo]);
        cleo.add_members(circle, &[dan.user().unwrap()], true)
            .unwrap();
        stage.sync(&[&cleo, &dan]);
        if comes_back_by_him {
            cleo.leave_circle(circle).unwrap();
            stage.sync(&[&cleo, &dan]);
            dan.add_members(circle, &hers, true).unwrap();
            stage.sync(&[&dan, &cleo]);
        }
        run(&ben, &note(circle, "more about Cleo"));
        try_sync(&mut stage, &[&ben, &cleo, &dan]);
        for accomplice in [&cleo, &dan] {
            accomplice.confirm_members(circle.into()).unwrap();
        }
        try_sync(&mut stage, &[&cleo, &dan, &ben, &cleo, &dan]);
        assert_eq!([&cleo, &dan].map(|it| column(it, NOTES).len()), [0; 2]);
        assert!(texts(&ben, WAITING).contains(&"doubt".into()));
    }
}

#[test]
fn a_stolen_device_reads_nothing_more_by_linking_another_to_the_restored_log() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let stolen = stage.link(&cleo);
    stage.sync(&[&stolen, &ada]);
    let backup = stage.engine.backup();
    ada.revoke(&[], &[stolen.id()]).unwrap();
    stage.sync(&[&ada]);
    restores::restore(&mut stage, &backup);
    let second = stage.link(&stolen);
    stage.sync(&[&second]);

    resume_here(&mut stage, &ada);
    run(&ada, TAKE);
    try_sync(&mut stage, &[&ada, &stolen, &second]);
    for thief in [&stolen, &second] {
        assert_eq!(column(thief, LEFT), [Value::from(10)]);
    }
    ada.revoke(&[], &[stolen.id(), second.id()]).unwrap();
    ada.confirm_members(Audience::Store).unwrap();
    settle(&mut stage, &[&ada, &cleo]);
    assert_eq!(column(&cleo, LEFT), [Value::from(9)]);
    assert_eq!(cleo.devices().unwrap().len(), 1);
}

#[test]
fn a_member_whose_lost_removal_has_been_forgotten_reads_nothing_more() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let mut manager = Mallory::hired(&mut stage);
    stage.sync(&[&ben]);
    ben.add_members(circle, &[manager.device.user().unwrap()], true)
        .unwrap();
    stage.sync(&[&ben]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);

    // The roster forgets her, and Ben's device the entry that removed her.
    let audience = circle.into();
    let terms = SnapshotTerms {
        horizon: manager.rosters(&stage).chain(audience).unwrap().last(),
        forgets: Vec::new(),
    };
    let snapshot = manager.change(&stage, &Intent::Snapshot { audience, terms });
    force(&mut stage, snapshot.entry);
    stage.sync(&[&ben]);
    let_the_retention_pass(&mut stage, &ben);

    restores::restore(&mut stage, &backup);
    resume_here(&mut stage, &ada);
    run(&ben, &note(circle, "about Cleo"));
    try_sync(&mut stage, &[&ben, &ben, &cleo]);
    assert_eq!(column(&cleo, NOTES), []);
    assert!(texts(&ben, WAITING).contains(&"doubt".into()));
}

#[test]
fn a_lost_write_to_a_circle_that_has_since_been_closed_is_kept_and_holds_up_no_other() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let dose = write(&cleo, &note(circle, "dose"));
    stage.sync(&[&cleo]);
    resume(&mut stage, &backup, &[&ben]);
    ada.end_restart().unwrap();
    ben.close_circle(circle).unwrap();
    run(&cleo, TAKE);
    settle(&mut stage, &[&ada, &ben, &cleo]);
    assert_eq!(column(&ben, LEFT), [Value::from(9)]);
    assert_eq!(outcome(&cleo, dose), "rejected CircleClosed");

    ben.reopen_circle(circle).unwrap();
    stage.sync(&[&ben, &cleo]);
    cleo.retry(dose).unwrap();
    stage.sync(&[&cleo, &ben]);
    assert_eq!(texts(&ben, NOTES), ["dose"]);
}

#[test]
fn a_founder_and_a_relay_cannot_show_a_members_new_phone_a_custodian() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let spare = stage.link(&ada);
    stage.sync(&[&spare]);
    let backup = stage.engine.backup();
    let ben = stage.hire("Ben");
    let link = ben.link(Invitation::WEEK).unwrap().code;

    // In a second history she names a custodian, and lists the link's public keys, as a false snapshot could.
    restores::restore(&mut stage, &backup);
    spare.name_custodian("Ada again").unwrap();
    stage.sync(&[&spare]);
    stage.ada = spare;
    let mut accomplice = Mallory::hired(&mut stage);
    let keys = Identity::from_seed(link.seed).keys();
    let expires = u64::MAX / 4;
    accomplice.make(&mut stage, &Intent::Link { keys, expires });
    assert_eq!(failure(&mut stage, &with_code(&link)), "RelayTampered");
}
