//! How writes end that meet a restored log: whole, as they had ended before, and under a true name.

use circlestore::{CircleId, Device, Value, WriteId};
use circlestore_protocol::{
    Audience, Entry, ReturnedWrite, WriteKind, codec::encode, message::ToRelay,
};

use crate::{
    mallory::Mallory,
    restart_gaps::{let_the_retention_pass, send_without_a_receipt, sign_snapshot},
    restarts::{LEFT, NOTES, TAKE, failure, note, restart, restore, with_team},
    restore_gate::restore_by_command,
    script::{Script, force},
    stage::{Stage, column, run},
};

fn write(device: &Device, sql: &str) -> WriteId {
    device.execute(sql, &[]).unwrap().write.unwrap()
}

fn state(device: &Device, write: WriteId) -> &'static str {
    device.outbox_item(write).unwrap().unwrap().state.name()
}

#[test]
fn a_removed_members_write_that_the_lost_log_cannot_have_had_is_rejected() {
    for has_read_further in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        if has_read_further {
            run(&ben, TAKE);
            stage.sync(&[&ben, &cleo]);
        }
        // Her device sends the first of these to the restored log.
        let writes = [TAKE, &note(circle, "unsent")].map(|it| write(&cleo, it));
        ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
        stage.sync(&[&ben, &ada]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&ben, &cleo]);
        assert_eq!(writes.map(|it| state(&cleo, it)), ["applied", "rejected"]);
    }
}

#[test]
fn a_revoked_devices_write_is_unknown_only_if_the_lost_log_may_have_had_it() {
    for has_read_further in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        if has_read_further {
            (0..9).for_each(|_| run(&ben, TAKE));
            stage.sync(&[&ben, &cleo]);
        }
        let sent = write(&cleo, &note(circle, "sent"));
        send_without_a_receipt(&mut stage, &cleo);
        let unsent = write(&cleo, &note(circle, "unsent"));
        ada.revoke(&[cleo.user().unwrap()], &[]).unwrap();
        stage.sync(&[&ada, &ben]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&ben]);
        let _ = stage.sync_with(&cleo, |_, _| {});
        assert_eq!(column(&ben, NOTES), [Value::from("sent")]);
        let states = [sent, unsent].map(|it| state(&cleo, it));
        assert_eq!(states, ["unknown", "rejected"]);
    }
}

#[test]
fn a_write_at_the_gate_does_not_get_between_the_parts_of_one_that_a_manager_gives_back() {
    // Ben's device stops at each of these steps, and Cleo's then tries again.
    for steps in 1..24 {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        run(&ben, &(note(circle, "taken") + TAKE));
        stage.sync(&[&ben, &ada]);
        let new = write(&cleo, &note(circle, "taken"));
        restore_by_command(&mut stage, &backup);
        assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
        restart(&mut stage);
        stage.crash_after(&ben, steps, |_, _| {});
        let _ = stage.sync_with(&cleo, |_, _| {});
        stage.sync(&[&ben, &cleo, &ada]);
        assert_eq!(column(&ada, LEFT), [Value::from(9)]);
        assert_eq!(state(&cleo, new), "lost", "half has applied");
    }
}

#[test]
fn two_managers_with_writes_to_give_back_do_not_wait_for_each_other() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[dan.user().unwrap()], true)).unwrap();
    stage.sync(&[&ben, &dan, &cleo, &ada]);
    let backup = stage.engine.backup();
    run(&ben, &(note(circle, "dose") + TAKE));
    stage.sync(&[&ben, &dan]);
    restore_by_command(&mut stage, &backup);
    for manager in [&ben, &dan] {
        assert_eq!(failure(&mut stage, manager), "RelayRolledBack");
    }
    restart(&mut stage);
    assert_eq!(failure(&mut stage, &ben), "RelayRestored");
    stage.sync(&[&dan, &ben, &cleo]);
    assert_eq!(column(&cleo, NOTES), [Value::from("dose")]);
}

/// Her device is told the same here as in the next test, up to its verdict.
#[test]
fn a_removed_members_write_that_never_reached_the_relay_is_rejected() {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    let sent = write(&cleo, &note(circle, "sent"));
    let _ = stage.sync_with(&cleo, |_, messages| {
        messages.retain(|it| !matches!(it, ToRelay::Submit { .. }));
    });
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben, &cleo]);
    assert_eq!(state(&cleo, sent), "rejected");
}

/// Cleo's device sends a write and hears nothing more. If it `has_arrived`, Dan reads it before the relay's folder is
/// copied back. She is then removed or revoked. Neither her device nor the relay has any trace of the difference.
fn end_an_unanswered_write(has_arrived: bool, is_revoked: bool) -> (Stage, [Device; 3], WriteId) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[dan.user().unwrap()], true)).unwrap();
    stage.sync(&[&ben, &dan, &ada, &cleo, &ben]);
    let backup = stage.engine.backup();
    let sent = write(&cleo, &note(circle, "sent"));
    let (_, mut entries) = Script::begin(&stage, &cleo, Vec::new());
    if has_arrived {
        force(&mut stage, entries.remove(0));
        stage.sync(&[&dan]);
        assert_eq!(column(&dan, NOTES), [Value::from("sent")]);
    }
    restore(&mut stage, &backup);
    let her = [cleo.user().unwrap()];
    match is_revoked {
        true => ada.revoke(&her, &[]).map(drop).unwrap(),
        false => ben.remove_members(circle, &her).map(drop).unwrap(),
    }
    stage.sync(&[&ada, &ben]);
    let _ = stage.sync_with(&cleo, |_, _| {});
    (stage, [ben, cleo, dan], sent)
}

#[test]
fn an_unanswered_write_ends_alike_whether_or_not_a_lost_log_had_it() {
    for is_revoked in [false, true] {
        for has_arrived in [false, true] {
            let (mut stage, [ben, cleo, dan], sent) =
                end_an_unanswered_write(has_arrived, is_revoked);
            assert_eq!(state(&cleo, sent), "rejected");
            restart(&mut stage);
            stage.sync(&[&dan, &ben]);
            assert_eq!(column(&ben, NOTES).len(), usize::from(has_arrived));
        }
    }
}

// Known issue halves-5.
#[test]
#[should_panic(expected = "a rejected write has applied")]
fn a_write_is_not_called_rejected_for_a_removal_that_is_made_before_the_restart() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[dan.user().unwrap()], false)).unwrap();
    stage.sync(&[&ben, &dan, &ada, &cleo, &ben]);
    let backup = stage.engine.backup();
    let sent = write(&cleo, &note(circle, "sent"));
    send_without_a_receipt(&mut stage, &cleo);
    stage.sync(&[&dan]);
    restore(&mut stage, &backup);
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben, &cleo]);
    restart(&mut stage);
    stage.sync(&[&dan, &ben, &cleo]);
    assert_eq!(column(&ben, NOTES), [Value::from("sent")]);
    assert_eq!(
        state(&cleo, sent),
        "unknown",
        "a rejected write has applied"
    );
}

#[test]
fn a_manager_does_not_restate_a_write_that_its_author_has_sent_again_and_that_has_lost() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[dan.user().unwrap()], false)).unwrap();
    stage.sync(&[&ben, &dan, &cleo, &ada]);
    let backup = stage.engine.backup();
    let both = write(&cleo, &(note(circle, "dose") + &note(circle, "taken")));
    send_without_a_receipt(&mut stage, &cleo);
    // Ben will have to restate the circle, since he no longer has this write.
    run(&ben, &note(circle, "old"));
    stage.sync(&[&ben]);
    let_the_retention_pass(&mut stage, &ben);
    restore(&mut stage, &backup);
    restart(&mut stage);
    run(&dan, &note(circle, "taken"));
    stage.sync(&[&dan, &cleo, &ben, &cleo]);
    assert_eq!(state(&cleo, both), "lost");
    let notes = ["old", "taken"].map(Value::from);
    assert_eq!(
        column(&cleo, NOTES),
        notes,
        "half of a lost write is in the rows"
    );
}

/// Cleo's write inserts the notes `dose` and `taken`, and Ben makes a `later` one. After a restore she sends hers again,
/// it loses to Dan's `taken`, and Ben restates the circle. Returns her device.
fn restate_after_a_loss(later: &str) -> Device {
    let (mut stage, [ben, cleo], _) = lose_when_sent_again(later);
    stage.sync(&[&ben, &cleo]);
    cleo
}

/// As above, up to Ben's return. Returns his device too.
fn lose_when_sent_again(later: &str) -> (Stage, [Device; 2], CircleId) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    ada.migrate(REPLIES).unwrap();
    stage.sync(&[&ada, &ben]);
    (ben.add_members(circle, &[dan.user().unwrap()], false)).unwrap();
    stage.sync(&[&ben, &dan, &cleo, &ada]);
    // Whatever else her device has to send must not take the place of that write.
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ben, &dan, &ada, &cleo]);
    let backup = stage.engine.backup();
    let both = write(&cleo, &(note(circle, "dose") + &note(circle, "taken")));
    send_without_a_receipt(&mut stage, &cleo);
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, NOTES), ["dose", "taken"].map(Value::from));
    // Ben will have to restate the circle, since he no longer has this write.
    run(&ben, &(note(circle, "old") + later));
    stage.sync(&[&ben]);
    let_the_retention_pass(&mut stage, &ben);
    restore(&mut stage, &backup);
    restart(&mut stage);
    run(&dan, &note(circle, "taken"));
    stage.sync(&[&dan, &cleo]);
    assert_eq!(state(&cleo, both), "lost");
    (stage, [ben, cleo], circle)
}

#[test]
fn a_row_that_is_entered_again_after_its_write_has_lost_outlasts_a_second_restore() {
    let (mut stage, [ben, cleo], circle) = lose_when_sent_again("");
    run(&cleo, &note(circle, "dose"));
    stage.sync(&[&cleo]);
    let backup = stage.engine.backup();
    run(&cleo, TAKE);
    stage.sync(&[&cleo]);
    // Ben reads all that, but has restated nothing when the relay is restored again.
    stage.crash_after(&ben, 100, |_, messages| {
        messages.retain(|it| !matches!(it, ToRelay::Submit { .. }));
    });
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &cleo]);
    let all = ["dose", "old", "taken"].map(Value::from);
    assert_eq!(column(&cleo, NOTES), all, "a saved write is lost");
}

const REPLIES: &str = "
    CREATE TABLE reply (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        note TEXT NOT NULL,
        PRIMARY KEY (audience, note),
        FOREIGN KEY (audience, note) REFERENCES note ON DELETE CASCADE)";

#[test]
fn a_row_that_a_restating_leaves_out_is_in_the_conflicts() {
    let cleo = restate_after_a_loss("");
    assert_eq!(column(&cleo, NOTES), ["old", "taken"].map(Value::from));
    let kept = "SELECT count(*) FROM circlestore_conflicts WHERE content LIKE '%dose%'";
    assert_eq!(column(&cleo, kept), [Value::from(1)]);
}

const REPLY: &str = "INSERT INTO reply SELECT audience, body FROM note WHERE body = 'dose'";

#[test]
fn a_restating_keeps_what_others_had_built_on_a_write_that_has_now_lost() {
    let replies = column(&restate_after_a_loss(REPLY), "SELECT note FROM reply");
    assert_eq!(replies, [Value::from("dose")]);
}

// Known issue halves-4.
#[test]
#[should_panic(expected = "half of a lost write is in the rows")]
fn a_manager_does_not_restate_half_of_a_lost_write_that_another_had_built_on() {
    assert_eq!(
        column(&restate_after_a_loss(REPLY), NOTES),
        ["old", "taken"].map(Value::from),
        "half of a lost write is in the rows"
    );
}

#[test]
fn a_member_whose_removal_was_given_back_behind_a_snapshot_can_be_added_again() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let (her, mut signer) = ([cleo.user().unwrap()], Mallory::hired(&mut stage));
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[signer.device.user().unwrap()], true)).unwrap();
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben, &cleo, &ada, &signer.device]);
    let backup = stage.engine.backup();
    // The removal comes back ahead of these, at an earlier position than it had.
    (0..20).for_each(|_| run(&ben, TAKE));
    ben.remove_members(circle, &her).unwrap();
    stage.sync(&[&ben, &cleo, &ada]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &signer.device]);
    sign_snapshot(&mut stage, &mut signer, circle.into());
    stage.sync(&[&ben, &cleo]);
    ben.add_members(circle, &her, false).unwrap();
    stage.sync(&[&ben, &cleo, &ben, &cleo]);
    let notes = column(&cleo, NOTES);
    assert_eq!(notes, [Value::from("dose")], "she has removed herself");
}

const SHIFTS: &str = "
    CREATE TABLE shift (id TEXT PRIMARY KEY, carer TEXT /* merge: first */, notes TEXT)";
const CARER: &str = "SELECT carer FROM shift";
const ERRORS: &str = "SELECT error FROM circlestore_conflicts";

/// The relay has lost a shift, which Ada will restate, and Ben's claim of it, which she has not read.
fn with_a_lost_claim() -> (Stage, [Device; 3]) {
    let mut stage = Stage::with_schema(SHIFTS);
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    let backup = stage.engine.backup();
    run(&ada, "INSERT INTO shift (id) VALUES ('monday')");
    for _ in 0..2 {
        run(&ada, "UPDATE shift SET notes = hex(randomblob(300000))");
    }
    stage.sync(&[&ada, &ben]);
    for carer in ["'Ben'", "NULL", "'Ben'"] {
        run(&ben, &format!("UPDATE shift SET carer = {carer}"));
    }
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    (stage, [ada, ben, cleo])
}

#[test]
fn claims_of_a_restated_row_come_back_in_their_order() {
    let (mut stage, [ada, ben, cleo]) = with_a_lost_claim();
    stage.sync(&[&ben, &ada, &cleo]);
    for device in [&ada, &ben, &cleo] {
        assert_eq!(column(device, ERRORS), []);
        assert_eq!(column(device, CARER), [Value::from("Ben")]);
    }
}

#[test]
fn a_lost_claim_of_a_restated_row_does_not_beat_a_new_one() {
    // The new one is in the log before Ben's device is back, or gets there just ahead of what that sends.
    for steps_before in 0..12 {
        let (mut stage, [ada, ben, cleo]) = with_a_lost_claim();
        stage.sync(&[&cleo]);
        let new = write(&cleo, "UPDATE shift SET carer = 'Cleo'");
        let mut steps = 0;
        let meddle = |stage: &mut Stage, _: &mut Vec<_>| {
            steps += 1;
            if steps == 1 + 3 * steps_before {
                stage.sync(&[&cleo]);
            }
        };
        stage.sync_with(&ben, meddle).unwrap();
        stage.sync(&[&cleo, &ada]);
        let has_won = state(&cleo, new) == "applied";
        let carer = if has_won { "Cleo" } else { "Ben" };
        assert_eq!(column(&ada, CARER), [Value::from(carer)]);
    }
}

#[test]
fn a_strict_write_that_had_applied_still_does_after_its_row_has_been_restated() {
    let mut stage = Stage::with_schema(SHIFTS);
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let backup = stage.engine.backup();
    run(&ada, "INSERT INTO shift (id) VALUES ('monday')");
    for _ in 0..2 {
        run(&ada, "UPDATE shift SET notes = hex(randomblob(300000))");
    }
    stage.sync(&[&ada, &ben]);
    for notes in ["first", "second"] {
        let edit = format!("UPDATE shift SET notes = '{notes}'");
        ben.transaction(|it| it.strict().and_then(|()| it.execute(&edit, &[])))
            .unwrap();
    }
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &ada]);
    assert_eq!(column(&ada, ERRORS), [], "the strict write has lost");
}

#[test]
fn a_circles_restating_does_not_loosen_a_strict_write_to_the_store() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    ada.migrate(SHIFTS).unwrap();
    stage.sync(&[&ada]);
    run(&ada, "INSERT INTO shift (id) VALUES ('monday')");
    stage.sync(&[&ada, &ben, &cleo]);
    let backup = stage.engine.backup();
    run(&ben, &note(circle, "old"));
    stage.sync(&[&ben]);
    let_the_retention_pass(&mut stage, &ben);
    stage.sync(&[&cleo]);
    let edit = "UPDATE shift SET notes = 'strict'";
    cleo.transaction(|it| it.strict().and_then(|()| it.execute(edit, &[])))
        .unwrap();
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    for notes in ["'new'", "NULL"] {
        run(&ada, &format!("UPDATE shift SET notes = {notes}"));
    }
    stage.sync(&[&ada, &ben, &cleo, &ada]);
    assert_eq!(column(&ada, ERRORS), [Value::from("ChangedSinceRead")]);
}

// Known issue watch-1.
#[test]
#[should_panic(expected = "the claim has lost")]
fn a_claim_that_had_applied_still_does_after_a_lost_claim_and_its_release() {
    let mut stage = Stage::with_schema(SHIFTS);
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    run(&ada, "INSERT INTO shift (id) VALUES ('monday')");
    stage.sync(&[&ada, &ben]);
    let backup = stage.engine.backup();
    for carer in ["'Ada'", "NULL"] {
        run(&ada, &format!("UPDATE shift SET carer = {carer}"));
    }
    stage.sync(&[&ada]);
    for _ in 0..2 {
        run(&ada, "UPDATE shift SET notes = hex(randomblob(300000))");
    }
    stage.sync(&[&ada, &ben]);
    run(&ben, "UPDATE shift SET carer = 'Ben'");
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &ada]);
    assert_eq!(column(&ada, ERRORS), [], "the claim has lost");
}

/// Ada's claim of a row that only she may write is lost. After the restart she makes a new one, and Mallory
/// gives the lost one back in the body that `lie` makes of it and of the new one's id. Returns who has the row then.
fn give_back_over_a_new_claim(
    is_in_a_circle: bool,
    lie: impl Fn((&Entry, [u8; 32]), WriteId) -> Vec<u8>,
) -> Vec<Value> {
    let mut stage = Stage::with_schema(match is_in_a_circle {
        false => "CREATE TABLE shift ( /* write: admins */ id TEXT PRIMARY KEY, carer TEXT /* merge: first */)",
        true => "CREATE TABLE shift ( /* write: author(owner) */ audience TEXT NOT NULL REFERENCES circlestore_circles,
                     owner TEXT NOT NULL REFERENCES circlestore_users, carer TEXT /* merge: first */,
                     PRIMARY KEY (audience, owner))",
    });
    let (ada, mut mallory) = (stage.ada.clone(), Mallory::hired(&mut stage));
    let (spare, mut audience) = (stage.link(&ada), Audience::Store);
    let mut insert = "INSERT INTO shift (id) VALUES ('monday')".to_owned();
    if is_in_a_circle {
        stage.sync(&[&spare, &ada]);
        audience = stage.circle(&ada, &[&mallory.device]).into();
        let owner = ada.user().unwrap();
        insert = format!("INSERT INTO shift VALUES ('{audience}', '{owner}', NULL)");
    }
    run(&ada, &insert);
    stage.sync(&[&spare, &ada, &spare]);
    let backup = stage.engine.backup();
    let lost = write(&spare, "UPDATE shift SET carer = 'lost'");
    stage.sync(&[&spare]);
    let log = stage.engine.full_records(ada.store());
    let mut entries = log.iter().map(|it| &it.record.entry);
    let lost = entries.find(|it| it.stamp.id == lost).unwrap().clone();
    restore(&mut stage, &backup);
    restart(&mut stage);
    let new = write(&ada, "UPDATE shift SET carer = 'new'");
    stage.sync(&[&ada]);

    mallory.rosters(&stage);
    let header = ReturnedWrite {
        author: lost.author,
        proof: lost.prove_sequence(ada.store()).unwrap(),
        withdrawn: false,
    };
    let body = lie((&lost, mallory.key_of(&lost)), new);
    let kind = WriteKind::Returned(header.into());
    let given = mallory.notice(&stage, audience, kind, body);
    mallory.submit(&mut stage, given).unwrap();
    stage.sync(&[&ada]);
    column(&ada, CARER)
}

#[test]
fn a_member_cannot_pass_a_new_claim_off_as_a_restating() {
    let carers = give_back_over_a_new_claim(false, |(lost, key), new| {
        // A `Returned` body with no loss and nothing to resolve, inside a `ReturnedToRestated`.
        let returned = encode(&(3u8, lost, key, 0u8, 0u8));
        encode(&(11u8, vec![new, new.with_restating_mark()], returned))
    });
    assert_eq!(
        carers,
        ["new".into()],
        "a member has undone an admin's claim"
    );
}

// Known issue eleven-2.
#[test]
#[should_panic(expected = "a member has undone an admin's claim")]
fn a_member_cannot_call_a_lost_claim_undisputed_that_a_new_one_has_beaten() {
    let carers = give_back_over_a_new_claim(true, |(lost, key), _| {
        let replaced = circlestore_rows::ReplacedParents::default();
        // A `ReturnedUndisputed` that renumbers nothing, and says that no new write has touched its rows.
        encode(&(6u8, lost, key, 0u8, 0u8, replaced, 0u8, 0u8))
    });
    assert_eq!(
        carers,
        ["new".into()],
        "a member has undone an admin's claim"
    );
}
