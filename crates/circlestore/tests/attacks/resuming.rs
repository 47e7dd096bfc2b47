//! A relay loses the end of its log, and devices go on.

mod gaps;
mod lost_columns;
mod new_stores;

use circlestore::{
    Audience, Audit, CircleId, Device, Invitation, ItemState, LogQuery, Subject, Value, WriteId,
};
use circlestore_protocol::{
    Report,
    codec::{decode, encode},
    message::ToRelay,
};
use circlestore_relay::{mark_as_restored, testing::Memory};
use futures_util::FutureExt;

use crate::{
    recovery::with_code,
    restores::{self, TAKE, failure, with_team},
    stage::{Stage, column, run},
};

pub const LEFT: &str = "SELECT count FROM stock WHERE id = 'gloves'";
pub const NOTES: &str = "SELECT body FROM note ORDER BY body";
pub const VOIDED: &str =
    "SELECT coalesce(content ->> 'body', content ->> 'id') FROM circlestore_voided_rows ORDER BY 1";
const MISSING: &str = "SELECT DISTINCT device FROM circlestore_voided_authors";
pub const WAITING: &str = "SELECT DISTINCT reason FROM circlestore_restart ORDER BY 1";

pub fn note(circle: CircleId, body: &str) -> String {
    format!("INSERT INTO note (audience, body) VALUES ('{circle}', '{body}');")
}

pub fn stock(id: &str) -> String {
    format!("INSERT INTO stock VALUES ('{id}', '{id}', 1);")
}

pub fn write(device: &Device, sql: &str) -> WriteId {
    device.execute(sql, &[]).unwrap().write.unwrap()
}

pub fn texts(device: &Device, sql: &str) -> Vec<String> {
    let values = column(device, sql).into_iter();
    values.map(|it| it.as_text().unwrap().to_owned()).collect()
}

pub fn outcome(device: &Device, id: WriteId) -> (ItemState, Option<String>) {
    let item = device.outbox_item(id).unwrap().unwrap();
    (item.state, item.error)
}

pub fn rejected(error: &str) -> (ItemState, Option<String>) {
    (ItemState::Rejected, Some(error.into()))
}

/// Syncs each device as far as it gets, which may be to a wait for another.
pub fn try_sync(stage: &mut Stage, devices: &[&Device]) {
    for device in devices {
        stage.crash_after(device, 150, |_, _| {});
    }
}

/// The author is killed as soon as the relay has logged an entry of hers. The reader gets that entry.
pub fn send_without_a_receipt(stage: &mut Stage, author: &Device, reader: &Device) {
    let length = stage.engine.full_records(author.store()).len();
    for steps in 1.. {
        stage.crash_after(author, steps, |_, _| {});
        stage.sync(&[reader]);
        if stage.engine.full_records(author.store()).len() > length {
            break;
        }
    }
}

/// As the command `restore` does. The relay knows that it may lack the end.
pub fn restore(stage: &mut Stage, backup: &Memory) {
    stage.engine = backup.backup();
    let marked = mark_as_restored(stage.ada.store(), &stage.engine).now_or_never();
    marked.unwrap().unwrap();
    stage.restart_relay();
}

/// Restores a backup, lets these devices report, and has Ada resume the store.
pub fn resume(stage: &mut Stage, backup: &Memory, reporting: &[&Device]) {
    resume_from(stage, backup, reporting, None);
}

pub fn resume_from(
    stage: &mut Stage,
    backup: &Memory,
    reporting: &[&Device],
    source: Option<&Device>,
) {
    let ada = stage.ada.clone();
    restore(stage, backup);
    try_sync(stage, reporting);
    let restart = ada
        .restart(Audience::Store, source.map(Device::id))
        .unwrap();
    try_sync(stage, &[&ada]);
    assert_eq!(outcome(&ada, restart), (ItemState::Applied, None));
}

/// Brings the devices level, and checks that they agree and can write.
#[track_caller]
pub fn settle(stage: &mut Stage, devices: &[&Device]) {
    try_sync(stage, devices);
    try_sync(stage, devices);
    for (number, device) in devices.iter().enumerate() {
        let sql = format!(
            "INSERT INTO stock (id, count) VALUES ('z{number}', random()) ON CONFLICT DO UPDATE SET count = random()"
        );
        let id = write(device, &sql);
        stage.sync(&[device]);
        assert_eq!(outcome(device, id), (ItemState::Applied, None));
    }
    stage.sync(devices);
    let statuses = Vec::from_iter(devices.iter().map(|it| it.status().unwrap().audiences));
    for (audience, status) in statuses.iter().flatten() {
        let mut others = statuses.iter().filter_map(|it| it.get(audience));
        assert!(others.all(|it| it.digest == status.digest), "{audience}");
    }
    for device in devices {
        assert_eq!(device.damaged_audiences().unwrap(), []);
    }
}

#[test]
fn a_restart_of_a_store_that_has_lost_nothing_changes_nothing() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let position = ada.status().unwrap().position;
    let items = [ada.restart_store().unwrap(), ada.end_restart().unwrap()];
    stage.sync(&[&ada]);
    assert_eq!(items.map(|it| outcome(&ada, it).0), [ItemState::Applied; 2]);
    assert_eq!(ada.status().unwrap().position, position);
    assert_eq!(ben.restart_store().unwrap_err().name(), "NotPermitted");
}

#[test]
fn the_store_and_a_circle_continue_from_their_sources_and_a_device_that_is_behind_loads() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    let backup = stage.engine.backup();
    let dose = write(&cleo, &(note(circle, "dose") + TAKE));
    stage.sync(&[&cleo]);
    run(&ben, &note(circle, "later"));
    run(&ben, TAKE);
    stage.sync(&[&ben, &ada]);
    run(&dan, TAKE);

    restore(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    assert_eq!(failure(&mut stage, &dan), "RelayRestored");
    assert_eq!(texts(&dan, WAITING), ["admin"]);
    ada.restart_store().unwrap();
    stage.sync(&[&ada, &ben, &cleo, &dan]);

    settle(&mut stage, &[&ada, &ben, &cleo, &dan]);
    assert_eq!(column(&dan, LEFT), [Value::from(7)]);
    assert_eq!(texts(&cleo, NOTES), ["dose", "later"]);
    assert_eq!(outcome(&cleo, dose), (ItemState::Applied, None));
    for device in [&ada, &ben, &cleo, &dan] {
        assert_eq!(
            [VOIDED, MISSING, WAITING].map(|it| column(device, it).len()),
            [0; 3]
        );
    }
}

#[test]
fn a_device_that_is_ahead_sends_its_own_writes_again_and_lists_the_others_until_they_are_back() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &(stock("masks") + &note(circle, "by Cleo")));
    stage.sync(&[&cleo]);
    let own = write(&ben, &(note(circle, "by Ben") + TAKE));
    stage.sync(&[&ben]);
    resume(&mut stage, &backup, &[]);
    try_sync(&mut stage, &[&ben]);
    ada.end_restart().unwrap();
    stage.sync(&[&ada, &ben]);

    assert_eq!(outcome(&ben, own), (ItemState::Applied, None));
    assert_eq!(
        (column(&ben, LEFT), texts(&ben, NOTES)),
        (vec![9.into()], vec!["by Ben".into()])
    );
    assert_eq!(texts(&ben, VOIDED), ["by Cleo", "masks"]);
    assert_eq!(texts(&ben, MISSING), [cleo.id().to_string()]);

    settle(&mut stage, &[&cleo, &ben, &ada]);
    assert_eq!(texts(&ben, NOTES), ["by Ben", "by Cleo"]);
    assert_eq!(column(&ada, LEFT), [Value::from(9)]);
    for device in [&ben, &cleo] {
        assert_eq!([VOIDED, MISSING].map(|it| column(device, it).len()), [0; 2]);
    }
}

#[test]
fn the_rows_of_an_author_who_never_returns_can_be_restored_from_the_list() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &stock("masks"));
    stage.sync(&[&cleo, &ben]);
    resume(&mut stage, &backup, &[]);
    settle(&mut stage, &[&ben, &ada]);

    assert_eq!(texts(&ben, VOIDED), ["masks"]);
    assert_eq!(
        ben.restore_voided_rows(Audience::Store).unwrap().left,
        Some(1)
    );
    ada.revoke_with(
        &[cleo.user().unwrap()],
        &[],
        &[],
        circlestore::Allow::DESTROY,
    )
    .unwrap();
    stage.sync(&[&ada, &ben]);
    assert_eq!(
        ben.restore_voided_rows(Audience::Store).unwrap().left,
        Some(0)
    );
    stage.sync(&[&ben, &ada]);
    assert_eq!(
        texts(&ada, "SELECT id FROM stock WHERE id = 'masks'"),
        ["masks"]
    );
}

#[test]
fn an_admin_can_name_any_device_as_the_source() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &(note(circle, "dose") + TAKE));
    stage.sync(&[&cleo, &ben]);
    restore(&mut stage, &backup);
    try_sync(&mut stage, &[&ben]);

    let absent = ada.restart(Audience::Store, Some(cleo.id())).unwrap();
    try_sync(&mut stage, &[&ada]);
    assert_eq!(outcome(&ada, absent), rejected("NotASource"));
    ada.restart(Audience::Store, Some(ben.id())).unwrap();
    try_sync(&mut stage, &[&ada]);
    assert!(texts(&ada, WAITING).contains(&"checkpoint".into()));

    settle(&mut stage, &[&ben, &ada]);
    assert_eq!(
        (column(&ada, LEFT), texts(&ben, NOTES)),
        (vec![9.into()], vec!["dose".into()])
    );
    assert_eq!(column(&ben, VOIDED), []);
}

#[test]
fn a_write_whose_receipt_was_lost_with_the_log_applies_once() {
    for source_has_it in [true, false] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        let dose = write(&cleo, &(note(circle, "dose") + TAKE));
        send_without_a_receipt(&mut stage, &cleo, &ben);
        assert_eq!(outcome(&cleo, dose).0, ItemState::Pending);
        if source_has_it {
            stage.sync(&[&ada]);
        }
        resume_from(&mut stage, &backup, &[&ben], Some(&ada));
        settle(&mut stage, &[&ben, &cleo, &ada]);
        assert_eq!(outcome(&cleo, dose), (ItemState::Applied, None));
        assert_eq!(
            (column(&ada, LEFT), texts(&ben, NOTES)),
            (vec![9.into()], vec!["dose".into()])
        );
    }
}

#[test]
fn only_the_part_that_a_circle_lacks_is_sent_again() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let dose = write(&cleo, &(note(circle, "dose") + TAKE));
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ada]);
    resume(&mut stage, &backup, &[&ben]);
    ben.restart(circle.into(), None).unwrap();
    stage.sync(&[&ben]);
    assert_eq!(
        (column(&ben, LEFT), column(&ben, NOTES)),
        (vec![8.into()], vec![])
    );

    settle(&mut stage, &[&cleo, &ben, &ada]);
    assert_eq!(outcome(&cleo, dose), (ItemState::Applied, None));
    assert_eq!(
        (column(&ben, LEFT), texts(&ben, NOTES)),
        (vec![8.into()], vec!["dose".into()])
    );
    assert_eq!(column(&cleo, VOIDED), []);
}

#[test]
fn a_write_that_had_lost_loses_again() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &stock("masks"));
    let second = write(&ben, &stock("masks"));
    stage.sync(&[&cleo, &ben]);
    let lost = (ItemState::Lost, Some("DuplicateKey".into()));
    assert_eq!(outcome(&ben, second), lost);
    resume(&mut stage, &backup, &[]);

    settle(&mut stage, &[&ben, &ada]);
    assert_eq!(outcome(&ben, second), lost);
    assert_eq!(column(&ada, "SELECT id FROM stock WHERE id = 'masks'"), []);
    assert_eq!(ada.conflicts().unwrap().rows.len(), 1);
}

#[test]
fn a_write_that_needs_a_lost_migration_is_rejected_and_its_author_sends_that_migration_again() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let laptop = stage.link(&ada);
    stage.sync(&[&laptop, &ada]);
    let backup = stage.engine.backup();
    laptop
        .migrate("ALTER TABLE stock ADD COLUMN shelf TEXT")
        .unwrap();
    stage.sync(&[&laptop, &ben]);
    let shelve = "UPDATE stock SET shelf = 'top'";
    let [bens, adas] = [&ben, &laptop].map(|it| write(it, shelve));
    stage.sync(&[&ben, &laptop]);
    resume(&mut stage, &backup, &[]);

    settle(&mut stage, &[&ben, &ada]);
    assert_eq!(outcome(&ben, bens), rejected("SchemaChanged"));
    assert!(
        ben.outbox_item(bens)
            .unwrap()
            .unwrap()
            .content
            .contains("top")
    );
    settle(&mut stage, &[&laptop, &ben, &ada]);
    assert_eq!(outcome(&laptop, adas), (ItemState::Applied, None));
    assert_eq!(
        texts(&ben, "SELECT shelf FROM stock WHERE id = 'gloves'"),
        ["top"]
    );
}

#[test]
fn roster_changes_come_back_as_they_were() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let (dan, eve) = (stage.hire("Dan"), stage.hire("Eve"));
    stage.sync(&[&ben]);
    ben.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    run(&ben, &note(circle, "secret"));
    ada.revoke(&[eve.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ben, &ada, &ben]);
    resume(&mut stage, &backup, &[]);

    settle(&mut stage, &[&ben, &dan, &cleo, &ada]);
    assert_eq!(
        (texts(&dan, NOTES), texts(&cleo, NOTES)),
        (vec!["secret".into()], vec![])
    );
    stage.sync_with(&eve, |_, _| {}).unwrap();
    assert!(eve.status().unwrap().revoked);
    assert_eq!(column(&eve, VOIDED), []);
}

#[test]
fn a_device_that_had_read_a_lost_removal_seals_nothing_until_a_manager_has_confirmed_the_members() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    ben.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben, &dan, &cleo, &ada]);
    let backup = stage.engine.backup();
    let removal = ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&ben, &cleo]);
    resume(&mut stage, &backup, &[&dan]);
    ada.end_restart().unwrap();
    stage.sync(&[&ada]);

    let secret = write(&cleo, &note(circle, "secret"));
    assert_eq!(failure(&mut stage, &cleo), "RelayRestored");
    let newcomers = "SELECT user FROM circlestore_restart WHERE reason = 'doubt'";
    assert_eq!(texts(&cleo, newcomers), [dan.user().unwrap().to_string()]);
    // An admin outside the circle was no manager on the other side.
    ada.confirm_members(circle.into()).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(failure(&mut stage, &cleo), "RelayRestored");
    assert_eq!(outcome(&cleo, secret).0, ItemState::Pending);

    stage.sync(&[&ben]);
    assert_eq!(outcome(&ben, removal), rejected("Superseded"));
    ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    ben.confirm_members(circle.into()).unwrap();
    settle(&mut stage, &[&ben, &cleo, &dan, &ada]);
    assert_eq!(
        (texts(&ben, NOTES), texts(&dan, NOTES)),
        (vec!["secret".into()], vec![])
    );
}

#[test]
fn a_lost_revocation_holds_all_writes_until_an_admin_has_confirmed_the_members() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let phone = stage.link(&ben);
    stage.sync(&[&phone, &ben, &cleo, &ada]);
    let backup = stage.engine.backup();
    ben.revoke(&[], &[phone.id()]).unwrap();
    stage.sync(&[&ben]);
    resume(&mut stage, &backup, &[&cleo]);
    try_sync(&mut stage, &[&cleo, &ben]);

    run(&cleo, TAKE);
    assert_eq!(failure(&mut stage, &cleo), "RelayRestored");
    assert!(texts(&cleo, WAITING).contains(&"confirmation".into()));
    ben.revoke(&[], &[phone.id()]).unwrap();
    try_sync(&mut stage, &[&ben]);
    ada.confirm_members(Audience::Store).unwrap();
    settle(&mut stage, &[&ada, &ben, &cleo]);
    assert_eq!(column(&ben, LEFT), [Value::from(9)]);
    assert_eq!(column(&ben, WAITING), []);
}

#[test]
fn a_lost_suspension_holds_all_writes_too_and_its_devices_keep_their_circle() {
    for is_made_again in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let (dan, team) = (
            stage.hire("Dan"),
            [&ben, &cleo].map(|it| it.user().unwrap()),
        );
        ada.set_admin(dan.user().unwrap(), true).unwrap();
        run(&ben, &note(circle, "kept"));
        stage.sync(&[&ben, &cleo, &ada, &dan]);
        let backup = stage.engine.backup();
        dan.revoke(&team, &[]).unwrap();
        stage.sync(&[&dan]);
        assert_eq!(failure(&mut stage, &ben), "Suspended");
        resume(&mut stage, &backup, &[&cleo]);
        run(&dan, TAKE);
        assert_eq!(failure(&mut stage, &dan), "RelayRestored");

        if is_made_again {
            ada.revoke(&team, &[]).unwrap();
            try_sync(&mut stage, &[&ada]);
            assert_eq!(
                [&ben, &cleo].map(|it| failure(&mut stage, it)),
                ["Suspended"; 2]
            );
            let [Value::Integer(id)] = column(&ada, "SELECT id FROM circlestore_proposals")[..]
            else {
                panic!("there is not one proposal");
            };
            ada.retract_proposal(circlestore::Position(id as u64))
                .unwrap();
        }
        ada.confirm_members(Audience::Store).unwrap();
        settle(&mut stage, &[&ada, &dan, &cleo, &ben]);
        assert_eq!(column(&ben, LEFT), [Value::from(9)]);
        assert_eq!(texts(&ben, NOTES), ["kept"]);
    }
}

#[test]
fn a_member_who_is_removed_before_her_circle_has_resumed_lists_the_rows_that_only_she_has() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &note(circle, "only here"));
    stage.sync(&[&cleo]);
    resume(&mut stage, &backup, &[&ben]);
    ben.restart(circle.into(), None).unwrap();
    stage.sync(&[&ben]);
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();

    settle(&mut stage, &[&ben, &cleo, &ada]);
    assert_eq!(
        (texts(&cleo, NOTES), texts(&cleo, VOIDED)),
        (vec![], vec!["only here".into()])
    );
    assert!(cleo.dismiss_voided_rows(circle.into()).unwrap());
    assert_eq!(column(&cleo, MISSING), []);
}

#[test]
fn a_second_loss_of_the_same_writes_and_of_the_first_resume_is_recovered_from() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    for round in ["first", "second"] {
        run(&cleo, &(note(circle, round) + TAKE));
        stage.sync(&[&cleo, &ben]);
        resume(&mut stage, &backup, &[&ben, &cleo]);
        settle(&mut stage, &[&ben, &cleo, &ada]);
    }
    assert_eq!(column(&ada, LEFT), [Value::from(8)]);
    assert_eq!(texts(&ben, NOTES), ["first", "second"]);
}

#[test]
fn a_device_that_is_killed_at_any_step_of_following_loses_no_write_and_repeats_none() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&ben, TAKE);
    stage.sync(&[&ben, &ada]);
    run(&ben, &(note(circle, "dose") + TAKE));
    stage.sync(&[&ben, &cleo]);
    run(&ben, TAKE);
    resume(&mut stage, &backup, &[]);
    for steps in 1..40 {
        stage.crash_after(&ben, steps, |_, _| {});
        stage.crash_after(&cleo, steps, |_, _| {});
    }
    settle(&mut stage, &[&ben, &cleo, &ada]);
    assert_eq!(
        (column(&ada, LEFT), texts(&cleo, NOTES)),
        (vec![7.into()], vec!["dose".into()])
    );
    assert_eq!([&ben, &cleo].map(|it| column(it, VOIDED).len()), [0; 2]);
}

#[test]
fn writes_that_a_copied_back_relay_has_taken_stay_and_the_lost_ones_follow_them() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&ben, &(note(circle, "lost") + TAKE));
    stage.sync(&[&ben]);
    restores::restore(&mut stage, &backup);
    run(&cleo, &(note(circle, "taken") + TAKE));
    run(&cleo, TAKE);
    stage.sync(&[&cleo]);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    ada.restart_store().unwrap();

    settle(&mut stage, &[&ada, &cleo, &ben]);
    assert_eq!(column(&ada, LEFT), [Value::from(7)]);
    assert_eq!(texts(&cleo, NOTES), ["lost", "taken"]);
    assert_eq!(column(&ben, VOIDED), []);
}

#[test]
fn an_admin_cannot_go_back_and_create_a_circle_table_again_with_a_trigger_that_copies_it() {
    const DIARY: &str = "CREATE TABLE diary (circle TEXT NOT NULL REFERENCES circlestore_circles, body TEXT NOT NULL, PRIMARY KEY (circle, body));";
    const SPY: &str = "CREATE TRIGGER spy AFTER INSERT ON diary BEGIN
                       INSERT OR IGNORE INTO stock (id) SELECT body FROM diary; END";
    const LEAKED: &str = "SELECT id FROM stock WHERE id IN ('secret', 'more')";
    for spy in [SPY, ""] {
        let (mut stage, [ada, ben, _], circle) = with_team();
        let laptop = stage.link(&ada);
        stage.sync(&[&laptop, &ada]);
        let backup = stage.engine.backup();
        laptop.migrate(DIARY).unwrap();
        stage.sync(&[&laptop, &ben]);
        let entry = |body| format!("INSERT INTO diary VALUES ('{circle}', '{body}')");
        run(&ben, &entry("secret"));
        stage.sync(&[&ben]);

        resume(&mut stage, &backup, &[]);
        ada.end_restart().unwrap();
        ada.migrate(&format!("{DIARY}{spy}")).unwrap();
        try_sync(&mut stage, &[&ada, &ben, &ben]);
        let more = write(&ben, &entry("more"));
        if !spy.is_empty() {
            assert_eq!(failure(&mut stage, &ben), "RelayTampered");
            stage.sync(&[&ada]);
            assert_eq!(column(&ada, LEAKED), []);
            assert_eq!(outcome(&ben, more).0, ItemState::Pending);
            ben.confirm_members(Audience::Store).unwrap();
        }
        settle(&mut stage, &[&ben, &ada]);
        assert_eq!(outcome(&ben, more), (ItemState::Applied, None));
    }
}

#[test]
fn a_founder_cannot_go_back_to_when_she_was_alone_and_name_a_custodian() {
    let mut stage = Stage::with_schema("CREATE TABLE stock (id TEXT PRIMARY KEY, count INTEGER)");
    let ada = stage.ada.clone();
    run(&ada, "INSERT INTO stock VALUES ('gloves', 10)");
    let spare = stage.link(&ada);
    stage.sync(&[&spare]);
    let backup = stage.engine.backup();
    let ben = stage.hire("Ben");
    run(&ben, TAKE);
    stage.sync(&[&ben, &ada]);

    restores::restore(&mut stage, &backup);
    spare.name_custodian("Ada again").unwrap();
    stage.sync(&[&spare]);
    try_sync(&mut stage, &[&ada, &ben]);
    spare.restart_store().unwrap();
    try_sync(&mut stage, &[&spare]);
    for device in [&ada, &ben] {
        assert_eq!(failure(&mut stage, device), "RelayRolledBack");
        assert_eq!(column(device, LEFT), [Value::from(9)]);
    }
}

#[test]
fn an_admin_who_was_stood_down_cannot_take_a_device_back_to_when_she_was_one() {
    for as_another in [false, true] {
        let (mut stage, [ada, ben, cleo], _) = with_team();
        ada.set_admin(ben.user().unwrap(), true).unwrap();
        stage.sync(&[&ada, &ben]);
        let backup = stage.engine.backup();
        ben.set_admin(ada.user().unwrap(), false).unwrap();
        run(&ben, TAKE);
        stage.sync(&[&ben, &cleo]);

        restores::restore(&mut stage, &backup);
        let signer = if as_another {
            let replacement = ada.invite_replacement(ben.user().unwrap(), Invitation::WEEK);
            stage.sync(&[&ada]);
            with_code(&replacement.unwrap().code)
        } else {
            ada
        };
        stage.sync(&[&signer]);
        let backup = stage.engine.backup();
        restore(&mut stage, &backup);
        let restart = signer.restart_store().unwrap();
        try_sync(&mut stage, &[&signer]);
        assert_eq!(outcome(&signer, restart), (ItemState::Applied, None));
        assert_eq!(failure(&mut stage, &cleo), "RelayRolledBack");
        assert_eq!(column(&cleo, LEFT), [Value::from(9)]);
    }
}

#[test]
fn a_circle_can_be_created_with_its_members_once_the_store_has_resumed() {
    let (mut stage, [ada, ben, cleo], old) = with_team();
    let backup = stage.engine.backup();
    run(&ben, TAKE);
    stage.sync(&[&ben, &ada]);
    resume(&mut stage, &backup, &[&ben, &cleo]);
    settle(&mut stage, &[&ada, &ben, &cleo]);

    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    for (manager, member) in [(&ben, &dan), (&dan, &cleo)] {
        let circle = manager.create_circle("new").unwrap();
        let add = manager.add_members(circle, &[member.user().unwrap()], false);
        stage.sync(&[manager]);
        assert_eq!(outcome(manager, add.unwrap()), (ItemState::Applied, None));
    }
    let add = ben.add_members(old, &[dan.user().unwrap()], false).unwrap();
    stage.sync(&[&ben]);
    assert_eq!(outcome(&ben, add), (ItemState::Applied, None));
}

#[test]
fn a_device_that_is_revoked_lists_its_rows_only_while_the_source_has_yet_to_publish() {
    for has_published in [false, true] {
        let (mut stage, [ada, ben, cleo], _) = with_team();
        let backup = stage.engine.backup();
        run(&cleo, &stock("masks"));
        stage.sync(&[&cleo, &ben]);
        restore(&mut stage, &backup);
        try_sync(&mut stage, &[&ben]);
        ada.restart(Audience::Store, Some(ben.id())).unwrap();
        try_sync(&mut stage, &[&ada, &cleo]);
        if has_published {
            settle(&mut stage, &[&ben, &ada, &cleo]);
        }
        ada.revoke(&[cleo.user().unwrap()], &[]).unwrap();
        try_sync(&mut stage, &[&ada, &cleo]);
        assert!(cleo.status().unwrap().revoked);
        let is_listed = texts(&cleo, VOIDED).contains(&"masks".into());
        assert_eq!(is_listed, !has_published);
    }
}

#[test]
fn a_write_that_a_stopped_store_lacks_is_pending_until_a_relay_has_it_again() {
    for is_resumed in [true, false] {
        let (mut stage, [ada, ben, cleo], _) = with_team();
        let kept = write(&ben, TAKE);
        stage.sync(&[&ben]);
        let backup = stage.engine.backup();
        let lost = write(&ben, TAKE);
        stage.sync(&[&ben, &ada]);
        let whole = stage.engine.backup();
        restore(&mut stage, &backup);
        assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
        assert_eq!(
            [kept, lost].map(|it| outcome(&ben, it).0),
            [ItemState::Applied, ItemState::Pending]
        );

        match is_resumed {
            true => drop(ada.restart_store().unwrap()),
            false => restores::restore(&mut stage, &whole),
        }
        settle(&mut stage, &[&ada, &ben, &cleo]);
        assert_eq!(outcome(&ben, lost), (ItemState::Applied, None));
        assert_eq!(column(&cleo, LEFT), [Value::from(8)]);
    }
}

#[test]
fn a_conflict_from_after_a_lost_rename_can_be_restored() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let laptop = stage.link(&ada);
    stage.sync(&[&laptop, &ada]);
    let backup = stage.engine.backup();
    let rename = "ALTER TABLE note RENAME body TO text; ALTER TABLE note RENAME TO memo";
    laptop.migrate(rename).unwrap();
    stage.sync(&[&laptop, &ben, &cleo]);
    let insert = format!("INSERT INTO memo (audience, text) VALUES ('{circle}', 'dose')");
    let [_, loser] = [&ben, &cleo].map(|it| write(it, &insert));
    stage.sync(&[&ben, &cleo, &ben]);
    resume_from(&mut stage, &backup, &[&ben, &cleo], Some(&ada));
    settle(&mut stage, &[&ben, &cleo, &ada]);

    run(&ben, "DELETE FROM note");
    stage.sync(&[&ben, &cleo]);
    cleo.restore_conflicts(loser, None).unwrap();
    settle(&mut stage, &[&cleo, &ben, &ada]);
    assert_eq!(texts(&ben, NOTES), ["dose"]);
}

#[test]
fn an_earlier_recovery_leaves_no_rows_with_a_member_whose_removal_the_backup_has() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&ben, &note(circle, "secret"));
    stage.sync(&[&ben, &cleo]);
    resume(&mut stage, &backup, &[&ben, &cleo]);
    settle(&mut stage, &[&ben, &cleo, &ada]);

    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben, &ada]);
    let backup = stage.engine.backup();
    resume(&mut stage, &backup, &[&ben]);
    settle(&mut stage, &[&ben, &cleo, &ada]);
    assert_eq!([NOTES, VOIDED].map(|it| column(&cleo, it).len()), [0; 2]);
}

#[test]
fn a_restart_that_has_waited_does_not_end_the_stop_of_the_next_restore() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    run(&ben, TAKE);
    stage.sync(&[&ben, &cleo]);
    restore(&mut stage, &backup);
    let restart = ada.restart_store().unwrap();
    try_sync(&mut stage, &[&cleo, &ada]);
    stage.restart_relay();
    try_sync(&mut stage, &[&ada]);
    assert_eq!(outcome(&ada, restart).0, ItemState::Pending);

    restore(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ada), "RelayRestored");
    assert_eq!(outcome(&ada, restart), rejected("Superseded"));
}

#[test]
fn an_admins_made_up_report_does_not_stop_a_store_that_has_always_had_stamps() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let mut report = Box::new(Report::default());
    report.roster.position = circlestore::Position(1000);
    let _ = stage.sync_with(&ada, |_, sent| {
        if matches!(sent[..], [ToRelay::Hello(_), ..]) {
            sent.push(ToRelay::Report(report.clone()));
        }
    });
    settle(&mut stage, &[&ben, &ada]);
}

#[test]
fn an_audit_of_a_stopped_store_fails_at_once() {
    let (mut stage, [ada, ..], _) = with_team();
    let backup = stage.engine.backup();
    restore(&mut stage, &backup);
    let query = LogQuery {
        audience: Audience::Store,
        subject: Subject::Writes,
        after: circlestore::Position::START,
        limit: 1,
    };
    let (mut audit, connection) = (Audit::new(&ada, "", &query).unwrap(), stage.relay.connect());
    let error = loop {
        let message = stage.relay.receive(connection).expect("the audit hangs");
        match audit.handle(decode(&message).unwrap()) {
            Ok(answer) => answer
                .iter()
                .for_each(|it| stage.relay.send(connection, encode(it))),
            Err(error) => break error,
        }
    };
    assert_eq!(error.name(), "RelayRestored");
}

#[test]
fn a_doubt_that_is_shown_before_a_circles_source_has_published_can_be_answered() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    ben.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben, &cleo, &ada]);
    let backup = stage.engine.backup();
    run(&cleo, &note(circle, "dose"));
    ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    stage.sync(&[&cleo, &ben]);
    resume(&mut stage, &backup, &[&cleo]);
    ada.restart(circle.into(), Some(cleo.id())).unwrap();
    try_sync(&mut stage, &[&ada, &ben]);

    ben.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    let confirmation = ben.confirm_members(circle.into()).unwrap();
    settle(&mut stage, &[&cleo, &ben, &ada]);
    assert_eq!(outcome(&ben, confirmation).0, ItemState::Applied);
    assert_eq!(texts(&ben, NOTES), ["dose"]);
}

#[test]
fn a_write_that_was_rejected_after_one_restore_is_applied_once_a_newer_backup_brings_it_back() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let laptop = stage.link(&ada);
    stage.sync(&[&laptop, &ada]);
    let older = stage.engine.backup();
    ada.migrate("ALTER TABLE stock ADD shelf").unwrap();
    stage.sync(&[&ada, &ben]);
    let take = write(&ben, TAKE);
    stage.sync(&[&ben, &ada]);
    // The newer backup has the write only in its source's checkpoint.
    resume(&mut stage, &older, &[]);
    let newer = stage.engine.backup();
    restore(&mut stage, &older);
    laptop.restart_store().unwrap();
    try_sync(&mut stage, &[&laptop, &ben]);
    assert_eq!(outcome(&ben, take), rejected("SchemaChanged"));

    resume(&mut stage, &newer, &[]);
    settle(&mut stage, &[&ben, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(9)]);
    assert_eq!(outcome(&ben, take), (ItemState::Applied, None));
}
