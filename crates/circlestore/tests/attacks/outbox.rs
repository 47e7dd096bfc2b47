//! An outbox sends every item once and in order, and is never stuck behind an honest relay.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use circlestore::{
    Audience, CircleId, Device, Invitation, ItemState, Milestone, UserId, Value, WriteId,
};
use circlestore_protocol::message::{ToDevice, ToRelay};

use crate::{
    backups::{Ward, outcome, take},
    mallory::Mallory,
    script::{Script, force},
    stage::{Stage, column, run},
};

/// The device's writes are saved, and it is cut off before it reads any of them.
fn save_without_reading(stage: &mut Stage, device: &Device) {
    let (mut script, mut sent) = Script::begin(stage, device, Vec::new());
    while !sent.is_empty() {
        let entry = sent.remove(0);
        force(stage, entry.clone());
        script.head = script.head.next();
        sent.extend(script.save(entry.stamp));
    }
    let waiting = "SELECT DISTINCT state FROM circlestore_outbox WHERE state <> 'applied'";
    assert_eq!(column(device, waiting), ["saved".into()]);
}

#[test]
fn writes_that_follow_a_dismissal_are_sent_on_the_same_connection() {
    let (mut ward, ben) = Ward::new(false);
    let other_process = ward.open("ben", |_| {});
    let first = take(&ben, 1);
    let mut later = Vec::new();
    let dismiss_and_write = |_: &mut Stage, _: &mut Vec<ToRelay>| {
        if later.is_empty() && outcome(&ben, first) == "applied" {
            assert!(other_process.dismiss(first).unwrap());
            later = vec![take(&ben, 10), take(&ben, 100)];
        }
    };
    ward.stage.follow(&ben, 100, dismiss_and_write);
    let outcomes: Vec<_> = later.iter().map(|id| outcome(&ben, *id)).collect();
    assert_eq!(outcomes, ["applied"; 2]);
    assert_eq!(ward.taken(&[&ben]), 111);
}

#[test]
fn a_device_syncs_although_the_relay_has_forgotten_the_receipts_of_its_undecided_writes() {
    let (mut ward, ben) = Ward::new(false);
    let writes = [1, 10, 100].map(|masks| take(&ben, masks));
    save_without_reading(&mut ward.stage, &ben);
    ward.forget_receipts();
    take(&ben, 1000);
    assert_eq!(ward.taken(&[&ben]), 1111);
    assert_eq!(writes.map(|id| outcome(&ben, id)), ["applied"; 3]);
}

#[test]
fn a_relay_that_has_lost_a_devices_latest_saved_write_is_still_caught() {
    let (mut ward, ben) = Ward::new(false);
    let [_, latest] = [1, 10].map(|masks| take(&ben, masks));
    save_without_reading(&mut ward.stage, &ben);
    ward.stage.lie = Box::new(move |message| {
        if let ToDevice::Own(receipts) = message {
            receipts.retain(|it| it.stamp.id != latest);
        }
    });
    let error = ward.stage.sync_with(&ben, |_, _| {}).unwrap_err();
    assert_eq!(error.name(), "RelayRolledBack");
}

/// A relay of version 5 sends a former admin nothing of other people's circles.
#[test]
fn a_former_admin_who_was_never_sent_her_own_change_goes_on_syncing() {
    let (mut ward, ben) = Ward::new(true);
    let ada = ward.stage.ada.clone();
    let cleo = ward.stage.hire("Cleo");
    let team = ward.stage.circle(&ada, &[&cleo]);
    ward.stage.sync(&[&ben]);
    let removal = ben.remove_members(team, &[cleo.user().unwrap()]).unwrap();
    save_without_reading(&mut ward.stage, &ben);
    ward.stage.sync(&[&ada]);
    ada.set_admin(ben.user().unwrap(), false).unwrap();
    ward.stage.sync(&[&ada]);
    ward.stage.lie = Box::new(move |message| {
        if let ToDevice::Rosters { entries, .. } = message {
            entries.retain(|it| {
                it.entry
                    .roster()
                    .is_some_and(|it| it.audience != team.into())
            });
        }
    });
    take(&ben, 1);
    ward.stage.sync(&[&ben]);
    ward.stage.lie = Box::new(|_| {});
    assert_eq!(ward.taken(&[&ben]), 1);
    assert_eq!(outcome(&ben, removal), "saved NoVerdict");
}

#[test]
fn a_backup_of_a_copy_shows_the_verdict_that_the_copy_got_and_sends_nothing() {
    let (mut ward, ben) = Ward::new(false);
    let new = ward.copy("ben", "new");
    take(&ben, 1);
    run(&ben, "INSERT INTO stock (id) VALUES ('gloves')");
    ward.stage.sync(&[&ben]);
    let applies = take(&new, 10);
    let loses = new.execute("INSERT INTO stock (id) VALUES ('gloves')", &[]);
    let loses = loses.unwrap().write.unwrap();
    let backup = ward.copy("new", "backup");
    ward.stage.sync(&[&new]);
    run(&backup, "UPDATE stock SET taken = 5 WHERE id = 'gloves'");
    assert_eq!(ward.taken(&[&backup]), 11);
    assert_eq!(
        [applies, loses].map(|id| outcome(&backup, id)),
        ["applied", "lost DuplicateKey"]
    );
    assert_eq!(
        column(
            &backup,
            "SELECT error FROM circlestore_conflicts ORDER BY position"
        ),
        ["DuplicateKey", "DependsOnLostWrite"].map(Value::from)
    );
}

#[test]
fn a_write_that_another_copy_may_have_sent_is_shown_as_unknown_and_nobody_can_restore_it() {
    let (mut ward, ben) = Ward::new(false);
    let pending = take(&ben, 1);
    let restored = ward.copy("ben", "restored");
    (0..3).for_each(|_| _ = take(&ben, 10));
    ward.stage.sync(&[&ben]);
    ward.forget_receipts();
    assert_eq!(ward.taken(&[&restored]), 31);
    for device in [&restored, &ward.stage.ada] {
        let refusal = device.restore_conflicts(pending, None).unwrap_err();
        assert_eq!(refusal.name(), "CannotRestore");
    }
    assert_eq!(outcome(&restored, pending), "unknown DeviceCopied");
    restored.dismiss_conflicts(pending, None).unwrap();
    assert_eq!(ward.taken(&[&restored]), 31);
}

/// Ben's item is rejected while he lacks a right. He gets it back, and restores a backup.
fn reject_and_restore(
    make: impl Fn(&Device, &str) -> WriteId,
    set_right: impl Fn(&Device, CircleId, UserId, bool),
    expected: &str,
) {
    let (mut ward, ben) = Ward::new(true);
    let (ada, user) = (ward.stage.ada.clone(), ben.user().unwrap());
    let team = ward.stage.circle(&ada, &[&ben]);
    ward.stage.sync(&[&ben]);
    let item = make(&ben, &team.to_string());
    let backup = ward.copy("ben", "backup");
    for (has_right, device) in [(false, &ben), (true, &backup)] {
        set_right(&ada, team, user, has_right);
        ward.stage.sync(&[&ada, device]);
        assert_eq!(outcome(device, item), expected);
    }
    let again = make(&backup, &team.to_string());
    ward.stage.sync(&[&backup]);
    assert_eq!(outcome(&backup, again), "applied");
}

fn insert(device: &Device, circle: &str) -> WriteId {
    let sql = "INSERT INTO stock VALUES (?, 'dose', 1)";
    let committed = device.execute(sql, &[circle.into()]).unwrap();
    committed.write.unwrap()
}

#[test]
fn a_backup_does_not_send_a_write_that_was_rejected_while_its_circle_was_closed() {
    let set_open = |ada: &Device, team, _, is_open| match is_open {
        true => _ = ada.reopen_circle(team).unwrap(),
        false => _ = ada.close_circle(team).unwrap(),
    };
    reject_and_restore(insert, set_open, "rejected CircleClosed");
}

#[test]
fn a_backup_does_not_send_a_write_that_was_rejected_while_its_author_was_read_only() {
    let set_writer = |ada: &Device, team, ben, may_write| match may_write {
        true => _ = ada.add_members(team, &[ben], false).unwrap(),
        false => _ = ada.add_read_only(team, &[ben]).unwrap(),
    };
    reject_and_restore(insert, set_writer, "rejected NotPermitted");
}

#[test]
fn a_backup_does_not_send_a_migration_that_was_rejected_while_its_author_was_no_admin() {
    let migrate = |ben: &Device, _: &str| ben.migrate("ALTER TABLE stock ADD shelf TEXT").unwrap();
    let set_admin = |ada: &Device, _, ben, is_admin| _ = ada.set_admin(ben, is_admin).unwrap();
    reject_and_restore(migrate, set_admin, "rejected NotPermitted");
}

#[test]
fn a_backup_does_not_send_a_write_to_a_circle_whose_creation_was_rejected() {
    let insert_in_own =
        |ben: &Device, _: &str| insert(ben, &ben.create_circle("Own").unwrap().to_string());
    let let_create = |ada: &Device, _, ben, may_create: bool| {
        ada.set_admin(ben, false).unwrap();
        ada.limit_circle_creators(!may_create).unwrap();
    };
    reject_and_restore(insert_in_own, let_create, "rejected AccessLost");
}

#[test]
fn a_backup_does_not_send_a_change_of_members_that_was_rejected() {
    let invite = |ben: &Device, _: &str| ben.invite("Cleo", false, Invitation::WEEK).unwrap().id;
    let set_admin = |ada: &Device, _, ben, is_admin| _ = ada.set_admin(ben, is_admin).unwrap();
    reject_and_restore(invite, set_admin, "rejected NotPermitted");
}

#[test]
fn a_backup_does_not_send_a_change_whose_author_got_the_right_only_after_its_rejection() {
    for loads_past_the_notice in [false, true] {
        let (mut ward, ben) = Ward::new(false);
        let ada = ward.stage.ada.clone();
        let laptop = ward.stage.link(&ben);
        ward.stage.sync(&[&laptop, &ben]);
        let grant = ben.set_admin(ben.user().unwrap(), true).unwrap();
        let backup = ward.copy("ben", "backup");
        ward.stage.sync(&[&ben]);
        assert_eq!(outcome(&ben, grant), "rejected NotPermitted");
        ada.set_admin(ben.user().unwrap(), true).unwrap();
        ward.stage.sync(&[&ada]);
        if loads_past_the_notice {
            ward.forget_receipts_witnessed_by(&[&laptop]);
        }
        ward.stage.sync(&[&backup]);
        assert_eq!(outcome(&backup, grant), "rejected NotPermitted");
    }
}

#[test]
fn a_change_that_a_copy_under_another_id_may_still_send_is_not_shown_as_rejected() {
    let (mut ward, ben) = Ward::new(false);
    let restored = ward.copy("ben", "restored");
    take(&ben, 1);
    ward.stage.sync(&[&ben]);
    let grant = restored.set_admin(ben.user().unwrap(), true).unwrap();
    ward.stage.sync(&[&restored]);
    assert_eq!(outcome(&restored, grant), "unknown DeviceCopied");
}

#[test]
fn a_relay_that_has_seen_one_notice_cannot_have_another_item_rejected() {
    let (mut ward, ben) = Ward::new(false);
    let grant = ben.set_admin(ben.user().unwrap(), true).unwrap();
    ward.stage.sync(&[&ben]);
    let log = ward.stage.engine.full_records(ben.store());
    let (notice, write) = (log.last().unwrap().record.entry.stamp.id, take(&ben, 1));
    let forged = WriteId(std::array::from_fn(|at| {
        write.0[at] ^ grant.0[at] ^ notice.0[at]
    }));
    ward.stage.lie = Box::new(move |message| {
        if let ToDevice::Saved(receipt) = message {
            receipt.stamp.id = forged;
        }
    });
    let _ = ward.stage.sync_with(&ben, |_, _| {
        assert_ne!(outcome(&ben, write), "rejected NotPermitted");
    });
}

#[test]
fn a_write_applies_that_is_made_as_soon_as_its_device_has_read_the_reopening_of_its_circle() {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let team = ward.stage.circle(&ada, &[&ben]);
    ada.close_circle(team).unwrap();
    ward.stage.sync(&[&ada, &ben]);
    ada.reopen_circle(team).unwrap();
    ward.stage.sync(&[&ada]);
    // The link breaks between the rosters and the welcome.
    let mut has_rosters = false;
    ward.stage.lie = Box::new(move |message| match message {
        ToDevice::Rosters { .. } => has_rosters = true,
        _ if has_rosters => *message = ToDevice::Own(Vec::new()),
        _ => {}
    });
    ward.stage.follow(&ben, 10, |_, _| {});
    ward.stage.lie = Box::new(|_| {});
    let write = insert(&ben, &team.to_string());
    ward.stage.sync(&[&ben]);
    assert_eq!(outcome(&ben, write), "applied");
}

/// How many rows SQLite changes while a removed member's queue is rejected.
fn cost_of_rejecting(count: usize, each: &str) -> u64 {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let team = ward.stage.circle(&ada, &[&ben]);
    ward.stage.sync(&[&ben]);
    insert(&ben, &team.to_string());
    for number in 0..count {
        let sql = each.replace('$', &number.to_string());
        for write in sql.replace('@', &format!("'{team}'")).split(';') {
            run(&ben, write);
        }
    }
    ada.remove_members(team, &[ben.user().unwrap()]).unwrap();
    ward.stage.sync(&[&ada]);
    let changes = Arc::new(AtomicU64::new(0));
    let counted = changes.clone();
    let count = move |_, _: &str, _: &str, _| _ = counted.fetch_add(1, Relaxed);
    let ben = ward.open("ben", |it| it.update_hook(Some(count)).unwrap());
    ward.stage.sync(&[&ben]);
    assert_eq!(ben.status().unwrap().pending, 0);
    changes.load(Relaxed)
}

#[test]
fn rejecting_a_queue_four_times_as_long_changes_four_times_as_many_rows() {
    for each in [
        "INSERT INTO stock VALUES (@, '$', 0)",
        "UPDATE stock SET taken = taken + 1 WHERE id = 'dose'",
        "INSERT INTO stock VALUES (@, '$', 0); INSERT INTO stock VALUES ('store', '$', 0)",
    ] {
        let [short, long] = [25, 100].map(|count| cost_of_rejecting(count, each));
        assert!(
            0 < short && long <= short * 9 / 2,
            "{each}: {short}, then {long}"
        );
    }
}

#[test]
fn a_wait_for_an_item_to_be_saved_fails_if_it_is_given_up_as_unknown() {
    let (mut ward, ben) = Ward::new(true);
    let laptop = ward.stage.link(&ben);
    ward.stage.sync(&[&laptop, &ben]);
    let migration = ben.migrate("ALTER TABLE stock ADD shelf TEXT").unwrap();
    let restored = ward.copy("ben", "restored");
    (0..3).for_each(|_| _ = take(&ben, 10));
    ward.stage.sync(&[&ben]);
    ward.forget_receipts_witnessed_by(&[&laptop]);
    ward.stage.sync(&[&restored]);
    let wait = |milestone| restored.wait_for(migration, milestone, Some(Duration::ZERO));
    assert_eq!(wait(Milestone::Verdict).unwrap().state, ItemState::Unknown);
    assert_eq!(wait(Milestone::Saved).unwrap_err().name(), "DeviceCopied");
}

#[test]
fn a_backup_does_not_send_a_move_that_was_rejected_for_an_ambiguous_name() {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let team = ward.stage.circle(&ben, &[]);
    insert(&ben, "store");
    ward.stage.sync(&[&ben]);
    let by_name = ben.noting_names();
    let to = by_name.find_audience("Team").unwrap();
    let item = by_name.move_row("stock", &["dose".into()], Audience::Store, to);
    let sql = "INSERT INTO stock VALUES (?, 'later', 1)";
    let later = ben.execute(sql, &[team.to_string().into()]).unwrap();
    let backup = ward.copy("ben", "backup");
    let namesake = ward.stage.circle(&ada, &[&ben]);
    // The original is lost before it sends its next write.
    let (item, later) = (item.unwrap(), later.write.unwrap());
    ward.stage.follow(&ben, 100, |_, sent| {
        sent.retain(|it| !matches!(it, ToRelay::Submit { submission, .. } if submission.entry.stamp.id == later))
    });
    assert_eq!(outcome(&ben, item), "rejected AmbiguousName");

    ada.rename_circle(namesake, "Nights").unwrap();
    ward.stage.sync(&[&ada, &backup]);
    assert_eq!(outcome(&backup, item), "rejected AmbiguousName");
    assert_eq!(outcome(&backup, later), "applied");
}

#[test]
fn a_delete_loses_with_the_write_that_had_moved_its_rows_descendants_out_of_its_way() {
    for delete in [
        "DELETE FROM patient WHERE id = 'twin'",
        "DELETE FROM ward WHERE id = 'old'",
    ] {
        let mut stage = Stage::with_schema(
            "CREATE TABLE ward (id TEXT PRIMARY KEY);
             CREATE TABLE patient (id TEXT PRIMARY KEY, ward TEXT REFERENCES ward ON DELETE CASCADE);
             CREATE TABLE visit (id TEXT PRIMARY KEY, patient TEXT REFERENCES patient ON DELETE CASCADE)",
        );
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        run(&ada, "INSERT INTO ward VALUES ('old'); INSERT INTO patient VALUES ('twin', 'old'), ('rosa', NULL);
             INSERT INTO visit VALUES ('a', 'twin'), ('b', 'twin')");
        stage.sync(&[&ada, &ben]);

        let claim = "INSERT INTO ward VALUES ('new')";
        run(&ada, claim);
        run(
            &ben,
            &format!("UPDATE visit SET patient = 'rosa' WHERE id = 'a'; {claim}"),
        );
        run(&ben, "UPDATE visit SET patient = 'rosa' WHERE id = 'b'");
        run(&ben, delete);
        stage.sync(&[&ada, &ben]);
        let parents = column(&ben, "SELECT patient FROM visit ORDER BY id");
        assert_eq!(parents, ["twin".into(), "rosa".into()], "{delete}");
    }
}

#[test]
fn a_notice_whose_receipt_is_lost_rejects_its_run_of_writes_on_every_copy_and_no_other_write() {
    let (mut ward, ben) = Ward::new(false);
    let (ada, user) = (ward.stage.ada.clone(), ben.user().unwrap());
    let team = ward.stage.circle(&ada, &[&ben]);
    ward.stage.sync(&[&ben]);
    let stock = |id: &str| {
        let sql = format!("INSERT INTO stock VALUES ('{team}', '{id}', 1)");
        ben.execute(&sql, &[]).unwrap().write.unwrap()
    };
    let (first, in_the_store, second) = (stock("a"), take(&ben, 1), stock("b"));
    let backup = ward.copy("ben", "backup");
    let third = stock("c");
    ada.add_read_only(team, &[user]).unwrap();
    ward.stage.sync(&[&ada]);

    // The link breaks as soon as the notice has been sent.
    let mut notice = Vec::new();
    ward.stage.follow(&ben, 20, |_, sent| {
        notice.extend(sent.extract_if(.., |it| matches!(it, ToRelay::Submit { .. })));
    });
    let Some(ToRelay::Submit { submission, .. }) = notice.into_iter().next() else {
        panic!("no notice was sent")
    };
    force(&mut ward.stage, submission.entry);
    assert_eq!(outcome(&ben, first), "pending");
    ada.add_members(team, &[user], false).unwrap();

    assert_eq!(ward.taken(&[&ada, &backup, &ben]), 1);
    for device in [&ben, &backup] {
        let outcomes = [first, in_the_store, second].map(|id| outcome(device, id));
        let rejected = "rejected NotPermitted";
        assert_eq!(outcomes, [rejected, "applied", rejected]);
    }
    assert_eq!(outcome(&ben, third), "rejected NotPermitted");
}

#[test]
fn a_revoked_device_rejects_a_code_that_was_queued_behind_a_gap_in_its_receipts() {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    let team = ward.stage.circle(&ben, &[&ada]);
    take(&ben, 1);
    take(&ben, 10);
    let (_, sent) = Script::begin(&ward.stage, &ben, Vec::new());
    (sent.into_iter()).for_each(|entry| force(&mut ward.stage, entry));
    let code = ben.link(Invitation::WEEK).unwrap().id;
    // A removal goes ahead of the writes, but the gap has room only for the first write.
    let removal = ben.remove_members(team, &[ada.user().unwrap()]).unwrap();
    ada.revoke(&[ben.user().unwrap()], &[]).unwrap();
    ward.stage.sync(&[&ada]);
    ward.forget_receipts();
    ward.stage.sync_with(&ben, |_, _| {}).unwrap();
    let outcomes = [code, removal].map(|id| outcome(&ben, id));
    assert_eq!(outcomes, ["rejected AccessLost"; 2]);
}

#[test]
fn a_backup_gets_the_verdict_on_a_write_that_follows_one_whose_receipt_is_forgotten() {
    let (mut ward, _) = Ward::new(false);
    // It has not synced since it was opened, so it has signed neither write.
    let ben = ward.open("ben", |_| {});
    let writes = [1, 10].map(|masks| take(&ben, masks));
    let backup = ward.copy("ben", "backup");
    ward.stage.sync(&[&ben]);
    ward.forget_receipts();
    assert_eq!(ward.taken(&[&backup]), 11);
    let outcomes = writes.map(|id| outcome(&backup, id));
    assert_eq!(outcomes, ["unknown DeviceCopied", "applied"]);
}

#[test]
fn so_does_a_device_that_first_finishes_a_load_from_before_those_writes() {
    let (mut ward, ben) = Ward::new(false);
    ward.forget_receipts();
    // Ben is offered a checkpoint, sends his writes, and hears no more.
    let writes = [1, 10].map(|masks| take(&ben, masks));
    ward.stage.crash_after(&ben, 2, |_, _| {});
    ward.forget_receipts();
    assert_eq!(ward.taken(&[&ben]), 11);
    let outcomes = writes.map(|id| outcome(&ben, id));
    assert_eq!(outcomes, ["unknown DeviceCopied", "applied"]);
}

#[test]
fn so_does_a_backup_whose_original_had_rejected_one_of_the_earlier_writes() {
    let (mut ward, ben) = Ward::new(false);
    let (ada, user) = (ward.stage.ada.clone(), ben.user().unwrap());
    let team = ward.stage.circle(&ada, &[&ben]);
    ward.stage.sync(&[&ben]);
    let ben = ward.open("ben", |_| {});
    take(&ben, 1);
    run(
        &ben,
        &format!("INSERT INTO stock VALUES ('{team}', 'a', 1), ('store', 'b', 1)"),
    );
    let last = take(&ben, 10);
    let backup = ward.copy("ben", "backup");
    ada.remove_members(team, &[user]).unwrap();
    ward.stage.sync(&[&ada, &ben]);
    ward.forget_receipts();
    assert_eq!(ward.taken(&[&backup]), 11);
    assert_eq!(outcome(&backup, last), "applied");
}

/// The original logs so many spanning writes, and then rejects one. It rejects so many `more` after
/// that, each behind one that it logs. Returns how the backup ends a later write.
fn outcome_behind_a_rejection(logged: usize, more: usize) -> String {
    let (mut ward, ben) = Ward::new(false);
    let (ada, user) = (ward.stage.ada.clone(), ben.user().unwrap());
    let [kept, left] = [(); 2].map(|()| ward.stage.circle(&ada, &[&ben]));
    ward.stage.sync(&[&ben]);
    let ben = ward.open("ben", |_| {});
    take(&ben, 1);
    let circles = [vec![kept; logged], vec![left], [kept, left].repeat(more)].concat();
    for (id, circle) in circles.into_iter().enumerate() {
        let sql = format!("INSERT INTO stock VALUES ('{circle}', {id}, 1), ('store', {id}, 1)");
        run(&ben, &sql);
    }
    let last = take(&ben, 10);
    let backup = ward.copy("ben", "backup");
    ada.remove_members(left, &[user]).unwrap();
    ward.stage.sync(&[&ada, &ben]);
    ward.forget_receipts();
    assert_eq!(ward.taken(&[&backup]), 11);
    outcome(&backup, last)
}

#[test]
fn so_it_does_if_that_was_the_last_of_eight() {
    assert_eq!(outcome_behind_a_rejection(7, 0), "applied");
}

#[test]
fn so_it_does_if_that_was_the_last_of_nine() {
    assert_eq!(outcome_behind_a_rejection(8, 0), "applied");
}

#[test]
fn so_it_does_if_many_rejected_writes_lie_among_the_logged_ones() {
    assert_eq!(outcome_behind_a_rejection(12, 12), "applied");
}

#[test]
fn a_backup_still_sends_an_old_removal_if_one_of_its_users_has_been_in_all_along() {
    let (mut ward, ben) = Ward::new(false);
    let (ada, cleo) = (ward.stage.ada.clone(), ward.stage.hire("Cleo"));
    let mut signer = Mallory::hired(&mut ward.stage);
    ward.stage.sync(&[&ben]);
    let team = ward.stage.circle(&ben, &[&ada, &cleo]);
    (ben.add_members(team, &[signer.device.user().unwrap()], true)).unwrap();
    ward.stage.sync(&[&ben]);
    let ben = ward.open("ben", |_| {});
    ben.rename_circle(team, "Nights").unwrap();
    [1, 10].into_iter().for_each(|it| _ = take(&ben, it));
    let backup = ward.copy("ben", "backup");
    let users = [&ada, &cleo].map(|it| it.user().unwrap());
    let removal = backup.remove_members(team, &users).unwrap();
    ward.stage.sync(&[&ben, &ada]);
    ada.leave_circle(team).unwrap();
    ward.stage.sync(&[&ada]);
    crate::restores::sign_snapshot(&mut ward.stage, &mut signer, team.into());
    ward.forget_receipts();
    ward.let_a_year_pass();
    assert_eq!(ward.taken(&[&backup, &cleo]), 11);
    assert_eq!(outcome(&backup, removal), "applied");
    let circles = "SELECT id FROM circlestore_audiences WHERE id != 'store'";
    assert_eq!(column(&cleo, circles), []);
}
