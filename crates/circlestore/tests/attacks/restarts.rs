//! A relay that is restored from an old backup, and what an admin, a member or a relay could make of it.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use circlestore::{CircleId, Code, Device, Entropy, Invitation, SystemEntropy, Value};
use circlestore_protocol::{
    Audience, Denial, Rejection, ReturnedWrite, WriteKind,
    message::{Refusal, ToDevice, ToRelay},
};
use circlestore_relay::testing::Memory;
use rusqlite::Connection;

use crate::{
    mallory::Mallory,
    stage::{Stage, column, eager, run},
};

const SCHEMA: &str = "
    CREATE TABLE stock (id TEXT PRIMARY KEY, name TEXT UNIQUE, count INTEGER /* merge: sum */);
    CREATE TABLE note (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        body TEXT NOT NULL,
        stock TEXT REFERENCES stock ON DELETE CASCADE,
        PRIMARY KEY (audience, body));";
pub const NOTES: &str = "SELECT body FROM note ORDER BY body";
pub const LEFT: &str = "SELECT count FROM stock WHERE id = 'gloves'";
pub const TAKE: &str = "UPDATE stock SET count = count - 1 WHERE id = 'gloves';";

/// Ben manages a circle with Cleo in it. Ada, the admin, is outside. The store has ten gloves.
pub fn with_team() -> (Stage, [Device; 3], CircleId) {
    let mut stage = Stage::with_schema(SCHEMA);
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    run(&ada, "INSERT INTO stock VALUES ('gloves', 'Gloves', 10)");
    stage.sync(&[&ada, &ben]);
    let circle = stage.circle(&ben, &[&cleo]);
    stage.sync(&[&cleo, &ada]);
    (stage, [ada, ben, cleo], circle)
}

pub fn note(circle: CircleId, body: &str) -> String {
    format!("INSERT INTO note (audience, body) VALUES ('{circle}', '{body}');")
}

pub fn restore(stage: &mut Stage, backup: &Memory) {
    stage.engine = backup.backup();
    stage.restart_relay();
}

pub fn restart(stage: &mut Stage) {
    let ada = stage.ada.clone();
    ada.restart_store().unwrap();
    stage.sync(&[&ada]);
}

pub fn failure(stage: &mut Stage, device: &Device) -> &'static str {
    stage.sync_with(device, |_, _| {}).unwrap_err().name()
}

pub fn with_code(code: &Code) -> Device {
    Device::join_in(
        Connection::open_in_memory().unwrap(),
        Arc::new(SystemEntropy),
        code,
    )
    .unwrap()
}

fn count_in_log(stage: &Stage, is_counted: impl Fn(&WriteKind) -> bool) -> usize {
    let log = stage.engine.full_records(stage.ada.store());
    log.iter()
        .filter_map(|it| it.record.entry.write())
        .filter(|it| is_counted(&it.kind))
        .count()
}

#[test]
fn the_writes_of_a_device_that_never_returns_come_back_once_and_whole() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &(note(circle, "dose") + TAKE));
    stage.sync(&[&cleo, &ben, &ada]);
    run(&ben, TAKE);
    restore(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");

    restart(&mut stage);
    stage.sync(&[&ben, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(8)]);
    assert_eq!(
        (column(&ben, NOTES), column(&ada, NOTES)),
        (vec!["dose".into()], vec![])
    );
    assert_eq!(
        count_in_log(&stage, |it| matches!(it, WriteKind::Restated(_))),
        0
    );
}

#[test]
fn a_device_takes_no_write_on_rows_that_are_older_than_the_backup() {
    let (mut stage, [ada, ben, _], _) = with_team();
    // These fill several pages of the log, so Ben's device stops on its way to the masks.
    for number in 0..8 {
        let name = format!("hex(randomblob(100000)) || {number}");
        run(
            &ada,
            &format!("INSERT INTO stock VALUES ('{number}', {name}, 0)"),
        );
    }
    run(&ada, "INSERT INTO stock VALUES ('masks', 'Masks', 10)");
    stage.sync(&[&ada, &ben]);
    let backup = stage.engine.backup();
    run(&ada, TAKE);
    stage.sync(&[&ada, &ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);

    let masks = "SELECT count FROM stock WHERE id = 'masks'";
    let mut refusals = 0;
    let take_a_mask_if_none_shows = |_: &mut Stage, _: &mut Vec<_>| {
        let seen = ben.query(masks, &[]).map(|it| it.rows.len());
        if !matches!(seen, Ok(1)) {
            assert_eq!(seen.map_err(|it| it.name()), Err("StoreReloading"));
            let taken = ben.execute("UPDATE stock SET count = count - 1 WHERE id = 'masks'", &[]);
            assert_eq!(taken.err().map(|it| it.name()), Some("StoreReloading"));
            refusals += 1;
        }
    };
    stage.sync_with(&ben, take_a_mask_if_none_shows).unwrap();
    assert!(refusals > 0);
    run(&ben, TAKE);
    assert_eq!(column(&ben, LEFT), [Value::from(8)]);
}

/// Ends the device's process as soon as it has left its history for a restored log.
pub fn stop_after_the_rewind(stage: &mut Stage, device: &Device) {
    let has_rewound = (1..100).any(|steps| {
        stage.crash_after(device, steps, |_, _| {});
        device.query(LEFT, &[]).is_err()
    });
    assert!(has_rewound);
}

#[test]
fn another_process_on_the_folder_answers_no_query_while_a_restored_log_is_replayed() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let folder = tempfile::tempdir().unwrap();
    let connect = || Connection::open(folder.path().join("laptop")).unwrap();
    let code = ben.link(Invitation::WEEK).unwrap().code;
    stage.sync(&[&ben]);
    let laptop = Device::join_in(connect(), Arc::new(SystemEntropy), &code).unwrap();
    stage.sync(&[&laptop, &ada]);
    let backup = stage.engine.backup();
    run(&ada, TAKE);
    stage.sync(&[&ada, &laptop]);
    let other = Device::open_in(connect(), Arc::new(SystemEntropy)).unwrap();
    assert_eq!(column(&other, LEFT), [Value::from(9)]);
    restore(&mut stage, &backup);
    restart(&mut stage);

    stop_after_the_rewind(&mut stage, &laptop);
    let seen = other.query(LEFT, &[]).map(|it| it.rows);
    assert_eq!(seen.map_err(|it| it.name()), Err("StoreReloading"));
    stage.sync(&[&laptop]);
    assert_eq!(column(&other, LEFT), [Value::from(9)]);
}

#[test]
fn a_device_can_be_used_again_if_the_log_that_it_was_about_to_replay_is_replaced_by_a_shorter() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let gone = stage.hire("Dan");
    let older = stage.engine.backup();
    (0..40).for_each(|_| drop(gone.execute(TAKE, &[]).unwrap()));
    crate::restart_gaps::crowd_out_context(&mut stage, &gone);
    stage.sync(&[&ada]);
    let newer = stage.engine.backup();
    run(&ada, TAKE);
    stage.sync(&[&ada, &ben]);
    restore(&mut stage, &newer);
    restart(&mut stage);
    stop_after_the_rewind(&mut stage, &ben);

    restore(&mut stage, &older);
    restart(&mut stage);
    stage.sync(&[&ben, &ada, &ben]);
    assert_eq!(column(&ben, LEFT), column(&ada, LEFT));
    run(&ben, TAKE);
}

#[test]
fn a_write_whose_receipt_was_lost_with_the_log_is_not_applied_again_by_its_author() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let write = cleo
        .execute(&(note(circle, "dose") + TAKE), &[])
        .unwrap()
        .write
        .unwrap();
    let mut is_sent = false;
    stage.lie = Box::new(move |message| {
        is_sent |= matches!(message, ToDevice::Saved(_));
        if is_sent {
            *message = ToDevice::Wait;
        }
    });
    let length = stage.engine.full_records(ada.store()).len();
    let _ = stage.sync_with(&cleo, |_, _| {});
    assert!(stage.engine.full_records(ada.store()).len() > length);
    stage.lie = Box::new(|_| {});
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);

    // Ada gives back the store's part, and Cleo the other.
    restart(&mut stage);
    stage.sync(&[&cleo, &ben]);
    assert_eq!(
        (column(&ben, LEFT), column(&ben, NOTES)),
        (vec![9.into()], vec!["dose".into()])
    );
    assert_eq!(
        cleo.outbox_item(write).unwrap().unwrap().state.name(),
        "applied"
    );
}

#[test]
fn a_lost_write_loses_again_and_its_dismissal_finds_it_at_its_new_position() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    let claim = |device: &Device, id| {
        let sql = format!("INSERT INTO stock VALUES ('{id}', 'Masks', 1)");
        device.execute(&sql, &[]).unwrap().write.unwrap()
    };
    let (_, dismissed, _) = (claim(&ada, "a"), claim(&ben, "b"), claim(&cleo, "c"));
    stage.sync(&[&ada, &ben, &cleo, &ada]);
    ada.dismiss_conflicts(dismissed, None).unwrap();
    stage.sync(&[&ada]);
    let conflicts = "SELECT write || author || error || content FROM circlestore_conflicts";
    let before = column(&ada, conflicts);
    restore(&mut stage, &backup);
    restart(&mut stage);
    assert_eq!((before.len(), column(&ada, conflicts)), (1, before));
}

#[test]
fn rows_are_restated_where_a_checkpoint_passed_over_their_writes_and_later_writes_stay() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let (dan, keeper) = (stage.hire("Dan"), stage.link(&ada));
    stage.sync(&[&keeper, &dan, &ada]);
    let backup = stage.engine.backup();
    run(
        &ben,
        &format!("{TAKE} INSERT INTO stock VALUES ('masks', 'Masks', 5)"),
    );
    run(&cleo, TAKE);
    stage.sync(&[&ben, &cleo]);
    let rules = stage.rules;
    stage.rules = circlestore::CheckpointRules {
        keeper: true,
        ..eager()
    };
    stage.sync(&[&keeper]);
    stage.rules = rules;
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    run(&dan, &format!("{TAKE} UPDATE stock SET name = 'Nitrile'"));
    stage.sync(&[&dan]);

    restart(&mut stage);
    assert!(count_in_log(&stage, |it| matches!(it, WriteKind::Restated(_))) > 0);
    stage.sync(&[&ben, &cleo, &keeper, &dan, &ada]);
    let stock = "SELECT name || ' ' || count FROM stock ORDER BY id";
    for device in [&ada, &ben, &dan] {
        assert_eq!(
            column(device, stock),
            ["Nitrile 7", "Masks 5"].map(Value::from)
        );
    }
}

#[test]
fn an_admin_who_uses_an_invite_again_after_a_restore_is_not_let_in_by_the_managers_old_add() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let code = ada.invite("Nina", false, Invitation::WEEK).unwrap().code;
    run(&ben, &note(circle, "secret"));
    stage.sync(&[&ada, &ben]);
    let backup = stage.engine.backup();
    let nina = with_code(&code);
    stage.sync(&[&nina, &ben]);
    ben.add_members(circle, &[nina.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);

    // Ada's device has read none of that, so it does not give the real join back.
    restart(&mut stage);
    let impostor = with_code(&code);
    stage.sync(&[&impostor]);
    let _ = stage.sync_with(&ben, |_, _| {});
    stage.sync(&[&impostor]);
    assert_eq!(column(&impostor, NOTES), []);
    assert_eq!(column(&impostor, "SELECT id FROM circlestore_circles"), []);
}

#[test]
fn an_admin_who_was_removed_in_the_lost_part_reads_nothing_that_was_written_afterwards() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    ben.add_members(circle, &[ada.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben, &ada]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[ada.user().unwrap()]).unwrap();
    run(&ben, &note(circle, "about Ada"));
    stage.sync(&[&ben, &cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);

    // Cleo could not have removed anyone herself.
    stage.sync(&[&cleo]);
    let log = stage.engine.full_records(ada.store());
    let parts = log
        .iter()
        .filter_map(|it| it.record.entry.write()?.part(circle.into()));
    assert_eq!(Vec::from_iter(parts.map(|it| it.epoch.0)), [1]);
    stage.sync(&[&ada]);
    assert_eq!(
        (column(&ada, NOTES), column(&cleo, NOTES)),
        (vec![], vec!["about Ada".into()])
    );
}

#[test]
fn a_revoked_admin_and_a_relay_cannot_restart_the_store_from_before_her_revocation() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben]);
    let backup = stage.engine.backup();
    ben.revoke(&[ada.user().unwrap()], &[]).unwrap();
    run(&ben, TAKE);
    stage.sync(&[&ben, &cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    assert_eq!(failure(&mut stage, &cleo), "RelayRolledBack");
    assert_eq!(column(&cleo, LEFT), [Value::from(9)]);

    // The admin who is left can, and that revokes Ada again.
    ben.restart_store().unwrap();
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&cleo, LEFT), [Value::from(9)]);
    assert_eq!(
        column(&cleo, "SELECT name FROM circlestore_former_users"),
        [Value::from("Ada")]
    );
}

#[test]
fn a_stolen_device_that_links_another_on_the_restored_relay_loses_both() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let stolen = stage.link(&cleo);
    stage.sync(&[&stolen, &cleo, &ada]);
    let backup = stage.engine.backup();
    ada.revoke(&[], &[stolen.id()]).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    let second = stage.link(&stolen);
    stage.sync(&[&second]);
    restart(&mut stage);
    stage.sync(&[&cleo]);
    assert_eq!(
        Vec::from_iter(cleo.devices().unwrap().iter().map(|it| it.id)),
        [cleo.id()]
    );
}

#[test]
fn a_member_cannot_give_back_a_write_that_the_log_has_or_restate_rows() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let mut mallory = Mallory::hired(&mut stage);
    run(&ben, TAKE);
    stage.sync(&[&ben]);
    let log = stage.engine.full_records(ada.store());
    let proof = log
        .last()
        .unwrap()
        .record
        .entry
        .prove_sequence(ada.store())
        .unwrap();
    let mut refusal = |stage: &mut Stage, kind: WriteKind| {
        let mut write = mallory.write(
            stage,
            circlestore::WriteId(rand::random()),
            [(Audience::Store, vec![])].into(),
        );
        if let circlestore_protocol::Body::Write(write) = &mut write.entry.body {
            write.kind = kind;
        }
        mallory.submit(stage, write).unwrap_err()
    };
    let returned = |proof| {
        WriteKind::Returned(
            ReturnedWrite {
                author: ben.id(),
                proof,
                withdrawn: false,
            }
            .into(),
        )
    };
    let not_permitted = Refusal::Denied(Rejection::NotPermitted.into());
    assert_eq!(refusal(&mut stage, returned(proof)), not_permitted);

    restart(&mut stage);
    assert_eq!(
        refusal(&mut stage, returned(proof)),
        Denial::Redundant.into()
    );
    let mut later = proof;
    later.write_sequence += 1;
    assert_eq!(
        refusal(&mut stage, returned(later)),
        Denial::BadSignature.into()
    );
    assert_eq!(
        refusal(&mut stage, WriteKind::Restated(Vec::new())),
        not_permitted
    );
}

#[test]
fn a_pending_write_waits_for_its_authors_place_in_the_circle_to_be_given_back() {
    let (mut stage, [_, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    let circle = stage.circle(&ben, &[&cleo]);
    stage.sync(&[&cleo]);
    run(&cleo, &note(circle, "dose"));
    restore(&mut stage, &backup);
    restart(&mut stage);
    assert_eq!(failure(&mut stage, &cleo), "SyncTimeout");
    stage.sync(&[&ben, &cleo, &ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("dose")]);
}

/// Syncs `device`. Its first write of a certain kind is slow to arrive, and `other` syncs meanwhile.
fn sync_overtaken(
    stage: &mut Stage,
    [device, other]: [&Device; 2],
    is_slow: fn(&WriteKind) -> bool,
) {
    let mut is_overtaken = false;
    let standing = stage.sync_with(device, |stage, messages| {
        let has_slow = messages.iter().any(|message| {
            matches!(message, ToRelay::Submit { submission, .. }
                if submission.entry.write().is_some_and(|it| is_slow(&it.kind)))
        });
        if has_slow && !std::mem::replace(&mut is_overtaken, true) {
            stage.sync(&[other]);
        }
    });
    standing.unwrap();
    assert!(is_overtaken);
}

#[test]
fn a_circle_that_comes_back_while_a_device_gives_back_gets_its_writes_too() {
    let (mut stage, [_, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    let circle = stage.circle(&ben, &[&cleo]);
    stage.sync(&[&cleo]);
    run(&cleo, &note(circle, "saved"));
    run(&cleo, TAKE);
    stage.sync(&[&cleo]);
    run(&cleo, &note(circle, "waiting"));
    restore(&mut stage, &backup);
    restart(&mut stage);

    sync_overtaken(&mut stage, [&cleo, &ben], |it| {
        matches!(it, WriteKind::Returned(_))
    });
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, NOTES), ["saved", "waiting"].map(Value::from));
}

#[test]
fn a_pending_write_waits_for_a_lost_migration_that_it_was_made_after() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let laptop = stage.link(&ada);
    stage.sync(&[&laptop, &ada]);
    let backup = stage.engine.backup();
    laptop
        .migrate("ALTER TABLE stock ADD COLUMN size TEXT")
        .unwrap();
    stage.sync(&[&laptop]);
    crate::restart_gaps::crowd_out_context(&mut stage, &ben);
    stage.sync(&[&cleo]);
    run(&cleo, "UPDATE stock SET size = 'large'");
    restore(&mut stage, &backup);
    restart(&mut stage);

    assert_eq!(failure(&mut stage, &cleo), "SyncTimeout");
    stage.sync(&[&laptop, &cleo, &ada]);
    assert_eq!(
        column(&ada, "SELECT size FROM stock"),
        [Value::from("large")]
    );
}

/// A clock that is ahead by so many days.
#[derive(Default)]
pub struct DaysAhead(pub AtomicU64);

impl Entropy for DaysAhead {
    fn fill(&self, bytes: &mut [u8]) {
        SystemEntropy.fill(bytes);
    }

    fn unix_ms(&self) -> u64 {
        SystemEntropy.unix_ms() + self.0.load(Relaxed) * 24 * 60 * 60 * 1000
    }
}

#[test]
fn a_write_that_is_given_back_while_a_manager_restates_its_circle_counts_once() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    ada.migrate("ALTER TABLE note ADD COLUMN doses INTEGER NOT NULL DEFAULT 0 /* merge: sum */")
        .unwrap();
    let clock = Arc::new(DaysAhead::default());
    let dan = stage.hire_with("Dan", clock.clone());
    let circle = stage.circle(&dan, &[&cleo]);
    run(&dan, &note(circle, "chart"));
    stage.sync(&[&dan, &cleo, &ada]);
    let backup = stage.engine.backup();
    run(&cleo, "UPDATE note SET doses = doses + 1");
    stage.sync(&[&cleo, &dan]);
    // Dan's device forgets the entry, and keeps only its effect.
    clock.0.store(14, Relaxed);
    run(&ada, TAKE);
    stage.sync(&[&ada, &dan]);
    restore(&mut stage, &backup);
    restart(&mut stage);

    sync_overtaken(&mut stage, [&dan, &cleo], |it| {
        matches!(it, WriteKind::Restated(_))
    });
    stage.sync(&[&cleo]);
    for device in [&dan, &cleo] {
        assert_eq!(column(device, "SELECT doses FROM note"), [Value::from(1)]);
    }
}

#[test]
fn a_device_that_returns_after_the_restart_has_ended_gives_back_its_own_writes() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &(note(circle, "dose") + TAKE));
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    ada.end_restart().unwrap();
    stage.sync(&[&ada, &cleo, &ben]);
    assert_eq!(
        (column(&ben, LEFT), column(&ben, NOTES)),
        (vec![9.into()], vec!["dose".into()])
    );
}

#[test]
fn a_device_that_caught_up_by_a_checkpoint_can_undo_a_delete_that_it_passed_over() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    run(
        &ben,
        "INSERT INTO note VALUES ('store', 'ordered', 'gloves')",
    );
    let delete = ben
        .execute("DELETE FROM stock", &[])
        .unwrap()
        .write
        .unwrap();
    stage.sync(&[&ben]);
    stage.rules = circlestore::CheckpointRules {
        keeper: true,
        ..eager()
    };
    stage.sync(&[&ada]);
    stage.rules.keeper = false;
    let has_loaded = std::rc::Rc::new(std::cell::Cell::new(false));
    let noted = has_loaded.clone();
    stage.lie = Box::new(move |it| noted.set(noted.get() || matches!(it, ToDevice::Chunk { .. })));
    stage.sync(&[&cleo]);
    assert!(has_loaded.get());

    assert_eq!(cleo.undo_delete(delete, None).unwrap().left, 0);
    stage.sync(&[&cleo, &ben]);
    assert_eq!(
        (column(&ben, LEFT), column(&ben, NOTES)),
        (vec![10.into()], vec!["ordered".into()])
    );
}

#[test]
fn a_delete_can_be_undone_for_as_long_as_the_relay_says_that_it_keeps_writes() {
    let (mut stage, [_, ben, _], _) = with_team();
    let delete = ben
        .execute("DELETE FROM stock", &[])
        .unwrap()
        .write
        .unwrap();
    stage.sync(&[&ben]);
    assert_eq!(
        column(&ben, "SELECT count(*) FROM circlestore_deletions"),
        [Value::from(1)]
    );
    std::thread::sleep(std::time::Duration::from_millis(2));
    stage.lie = Box::new(|message| {
        if let ToDevice::Welcome { retention_s, .. } = message {
            assert_eq!(std::mem::take(retention_s), 7 * 24 * 60 * 60);
        }
    });
    stage.sync(&[&ben]);
    assert_eq!(
        ben.undo_delete(delete, None).unwrap_err().name(),
        "NothingToUndo"
    );
}

#[test]
fn a_restart_finishes_although_it_gives_back_another_admins_migration() {
    for is_in_a_circle in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        ada.set_admin(ben.user().unwrap(), true).unwrap();
        if is_in_a_circle {
            ben.add_members(circle, &[ada.user().unwrap()], false)
                .unwrap();
        }
        stage.sync(&[&ben, &ada, &ben]);
        let backup = stage.engine.backup();
        ben.migrate("ALTER TABLE stock ADD shelf TEXT").unwrap();
        run(&ben, TAKE);
        stage.sync(&[&ben, &ada, &cleo]);
        restore(&mut stage, &backup);

        ada.restart_store().unwrap();
        stage.sync(&[&ada, &cleo, &ben]);
        assert_eq!(column(&cleo, LEFT), [Value::from(9)]);
    }
}
