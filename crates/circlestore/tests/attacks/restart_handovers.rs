//! Lost writes that only a removed member's device has, and what she could make of handing them over.

use circlestore::{
    Audience, Audit, CheckpointRules, CircleId, Device, Invitation, LogQuery, Position, Subject,
    Value, WriteId,
};
use circlestore_protocol::{
    AudienceKey, Body, Denial, Entry, Epoch, PartSlot, Rejection, ReturnedWrite, Rosters,
    SealPurpose, Sealed, WriteKind,
    codec::{decode, encode},
    limits,
    message::{Refusal, ToRelay},
};
use circlestore_relay::testing::Memory;
use circlestore_rows::{Loss, OpenedPart, RowChange, schema::TableId};

use crate::{
    backups::Ward,
    mallory::Mallory,
    restart_gaps::{VOIDED_NOTES, end_restart},
    restarts::{LEFT, NOTES, TAKE, note, restart, restore, with_code, with_team},
    restore_gate::restore_by_command,
    restored_copies::forget_kept_writes,
    stage::{Stage, column, eager, run},
};

const ERRORS: &str = "SELECT error FROM circlestore_voided_rows";

pub fn remove(stage: &mut Stage, by: &Device, circle: CircleId, member: &Device) {
    stage.sync(&[by]);
    (by.remove_members(circle, &[member.user().unwrap()])).unwrap();
    stage.sync(&[by]);
}

fn count_handovers(stage: &Stage) -> usize {
    let log = stage.engine.full_records(stage.ada.store());
    let writes = log.iter().filter_map(|it| it.record.entry.write());
    writes.filter(|it| it.kind == WriteKind::Handover).count()
}

/// Only Cleo has read a note from a phone of Ben's. She is removed, and the store is restarted.
fn lose_a_note(is_removal_lost: bool) -> (Stage, [Device; 3], CircleId) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let phone = stage.link(&ben);
    run(&ben, &note(circle, "in the backup"));
    stage.sync(&[&ben, &phone]);
    let backup = stage.engine.backup();
    run(&phone, &note(circle, "saved"));
    stage.sync(&[&phone, &cleo]);
    if is_removal_lost {
        remove(&mut stage, &ada, circle, &cleo);
    }
    restore(&mut stage, &backup);
    restart(&mut stage);
    if !is_removal_lost {
        remove(&mut stage, &ada, circle, &cleo);
    }
    (stage, [ben, cleo, phone], circle)
}

#[test]
fn another_users_lost_write_is_kept_although_only_a_removed_member_has_it() {
    for (is_removal_lost, is_she_late) in [(true, false), (false, false), (true, true)] {
        let (mut stage, [ben, cleo, _], circle) = lose_a_note(is_removal_lost);
        let ada = stage.ada.clone();
        if !is_she_late {
            stage.sync(&[&cleo, &ben]);
            assert_eq!(column(&ben, VOIDED_NOTES), []);
        }
        end_restart(&mut stage);
        stage.sync(&[&cleo, &ben, &ada]);
        let listed = column(&ben, VOIDED_NOTES);
        assert_eq!(listed, [Value::from("saved")], "no device has the note");
        assert_eq!(column(&ben, ERRORS), [Value::from("AccessLost")]);
        for outsider in [&cleo, &ada] {
            assert_eq!([NOTES, ERRORS].map(|it| column(outsider, it)), [[], []]);
        }
        assert!(ben.dismiss_voided_rows(circle.into()).unwrap());
        stage.sync(&[&cleo, &ben]);
        assert_eq!(column(&ben, ERRORS), []);
        // The two notes are under different keys.
        assert!(count_handovers(&stage) <= 2, "one is sent twice");
    }
}

#[test]
fn a_write_that_was_handed_over_is_not_listed_if_it_comes_back() {
    let (mut stage, [ben, cleo, phone], _) = lose_a_note(true);
    stage.sync(&[&cleo, &ben, &phone]);
    end_restart(&mut stage);
    stage.sync(&[&ben, &phone]);
    let notes = ["in the backup", "saved"].map(Value::from);
    assert_eq!(column(&ben, NOTES), notes);
    assert_eq!([&ben, &phone].map(|it| column(it, ERRORS)), [[], []]);
}

#[test]
fn a_member_who_is_removed_in_turn_keeps_nothing_that_was_handed_over() {
    let (mut stage, [ben, cleo, _], circle) = lose_a_note(true);
    let (ada, dan) = (stage.ada.clone(), stage.hire("Dan"));
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[dan.user().unwrap()], true)).unwrap();
    stage.sync(&[&ben, &dan, &cleo, &ben, &dan]);
    remove(&mut stage, &ada, circle, &ben);
    end_restart(&mut stage);
    stage.sync(&[&ben, &dan]);
    assert_eq!(column(&ben, ERRORS), []);
    assert_eq!(column(&dan, VOIDED_NOTES), [Value::from("saved")]);
}

#[test]
fn large_writes_under_several_keys_are_handed_over_in_order() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let (phone, dan) = (stage.link(&ben), stage.hire("Dan"));
    stage.sync(&[&phone]);
    (phone.add_members(circle, &[dan.user().unwrap()], false)).unwrap();
    stage.sync(&[&phone]);
    let backup = stage.engine.backup();
    let large = |name| note(circle, &format!("{name}{}", " ".repeat(150_000)));
    run(&phone, &large("a"));
    run(&phone, &large("b"));
    remove(&mut stage, &phone, circle, &dan);
    run(&phone, &note(circle, "c"));
    stage.sync(&[&phone, &cleo]);
    remove(&mut stage, &ada, circle, &cleo);
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo, &ben, &dan]);
    end_restart(&mut stage);
    stage.sync(&[&ben, &dan]);
    let listed = "SELECT trim(content ->> 'body') FROM circlestore_voided_rows";
    assert_eq!(column(&ben, listed), ["a", "b", "c"].map(Value::from));
    assert_eq!(column(&dan, ERRORS), []);
}

#[test]
fn a_row_that_a_removed_member_had_moved_out_of_the_store_is_kept() {
    let (mut ward, ben) = Ward::new(false);
    let (ada, cleo) = (ward.stage.ada.clone(), ward.stage.hire("Cleo"));
    let stage = &mut ward.stage;
    stage.sync(&[&ben]);
    let circle = stage.circle(&ben, &[&cleo]);
    run(&ben, "UPDATE stock SET taken = 7");
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    (cleo.move_row("stock", &["masks".into()], Audience::Store, circle.into())).unwrap();
    stage.sync(&[&cleo]);
    remove(stage, &ada, circle, &cleo);
    restore_by_command(stage, &backup);
    restart(stage);
    stage.sync(&[&cleo, &ben]);
    end_restart(stage);
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, "SELECT taken FROM stock"), []);
    let listed = "SELECT content ->> 'taken' FROM circlestore_voided_rows";
    assert_eq!(column(&ben, listed), [Value::from(7)], "the row is gone");
    assert_eq!(column(&cleo, listed), []);
}

#[test]
fn no_key_is_wrapped_for_a_member_whose_lost_removal_is_not_back_or_for_a_newcomer() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let phone = stage.link(&ben);
    let [dan, eve] = ["Dan", "Eve"].map(|name| stage.hire(name));
    stage.sync(&[&phone]);
    (phone.add_members(circle, &[dan.user().unwrap()], true)).unwrap();
    stage.sync(&[&phone, &dan, &ada]);
    let backup = stage.engine.backup();
    remove(&mut stage, &phone, circle, &dan);
    run(&phone, &note(circle, "about Dan"));
    stage.sync(&[&phone, &cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    (dan.add_members(circle, &[eve.user().unwrap()], false)).unwrap();
    remove(&mut stage, &dan, circle, &cleo);
    stage.sync(&[&cleo, &cleo]);
    end_restart(&mut stage);
    stage.sync(&[&cleo, &dan, &eve, &ben]);
    assert_eq!([&dan, &eve].map(|it| column(it, ERRORS)), [[], []]);
    assert_eq!(column(&ben, VOIDED_NOTES), [Value::from("about Dan")]);
}

// Known issue keys-7.
#[test]
#[should_panic(expected = "the row is gone")]
fn a_row_that_a_removed_member_had_moved_between_circles_is_kept() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    let home = stage.circle(&dan, &[&cleo]);
    run(&dan, &note(home, "moved"));
    stage.sync(&[&dan, &cleo]);
    let backup = stage.engine.backup();
    (cleo.move_row("note", &["moved".into()], home.into(), circle.into())).unwrap();
    stage.sync(&[&cleo, &dan]);
    remove(&mut stage, &ada, circle, &cleo);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&dan, &cleo, &ben]);
    end_restart(&mut stage);
    stage.sync(&[&dan, &cleo, &ben]);
    let copies = [&dan, &cleo, &ben].map(|it| [NOTES, VOIDED_NOTES].map(|sql| column(it, sql)));
    assert_ne!(copies.concat().concat(), [], "the row is gone");
}

/// A write that deletes a note of this name.
fn signed(stage: &Stage, author: &mut Mallory, audiences: &[Audience], body: &str) -> Entry {
    let changes = vec![RowChange::Delete {
        table: TableId(1),
        key: vec![body.into()],
    }];
    let part = OpenedPart {
        changes,
        ..OpenedPart::default()
    };
    let body = [&[0], &part.encode()[..]].concat();
    let parts = audiences.iter().map(|it| (*it, body.clone())).collect();
    author.write(stage, WriteId(rand::random()), parts).entry
}

fn hand_over(
    stage: &mut Stage,
    sender: &mut Mallory,
    (circle, key): (Audience, [u8; 32]),
    entries: &[Entry],
) -> Result<(), Refusal> {
    let key = AudienceKey::from_slice(&key).unwrap();
    let seal = |plain: &[u8]| key.seal(SealPurpose::Handover, plain, &mut rand::rng());
    let writes = Vec::from_iter(entries.iter().map(|it| (it, None::<Loss>)));
    let rosters = sender.rosters(stage);
    let members = (rosters.store().principals())
        .filter(|(id, it)| it.is_device() && rosters.runs(*id, circle, Rosters::NOW));
    let wrap = |keys| key.wrap(Audience::Store, Epoch(u32::MAX), keys, &mut rand::rng());
    let wraps = Vec::from_iter(members.map(|(_, it)| wrap(&it.keys).bytes));
    let body = encode(&(seal(&encode(&circle)), seal(&encode(&writes)), wraps));
    let submission = sender.notice(stage, Audience::Store, WriteKind::Handover, body);
    sender.submit(stage, submission).map(drop)
}

fn give_back_store_part(stage: &mut Stage, author: &mut Mallory, spanning: &Entry) {
    let header = ReturnedWrite {
        author: spanning.author,
        proof: spanning.prove_sequence(stage.ada.store()).unwrap(),
        withdrawn: false,
    };
    let part = (spanning.clone(), author.key_of(spanning));
    let body = encode(&(3u8, part, None::<Loss>, Vec::<u64>::new()));
    let kind = WriteKind::Returned(header.into());
    let submission = author.notice(stage, Audience::Store, kind, body);
    author.submit(stage, submission).unwrap();
}

#[test]
fn a_handover_shows_no_write_that_its_author_could_not_make() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let mut all = [(); 4].map(|()| Mallory::hired(&mut stage));
    let users = all.each_ref().map(|it| it.device.user().unwrap());
    let (audience, stage) = (Audience::from(circle), &mut stage);
    stage.sync(&[&ben]);
    ben.add_members(circle, &users, false).unwrap();
    stage.sync(&[&ben]);
    let mut entries = Vec::from_iter((all.iter_mut()).map(|it| signed(stage, it, &[audience], "")));
    let [removed, _, _, member] = &mut all;
    let key = (audience, removed.key_of(&entries[0]));
    let spanning = signed(stage, removed, &[Audience::Store, audience], "");
    entries[3] = signed(stage, member, &[audience], "");
    let genuine = entries[3].clone();
    // She signs in a member's name.
    removed.sign(&mut entries[3]);
    entries[3].author = genuine.author;
    entries.push(spanning.clone());
    ben.remove_members(circle, &users[..1]).unwrap();
    ben.add_read_only(circle, &users[1..2]).unwrap();
    ada.revoke(&users[2..3], &[]).unwrap();
    stage.sync(&[&ben, &ada]);
    let refused = Err(Refusal::Denied(Denial::Rejected(Rejection::NotPermitted)));
    assert_eq!(hand_over(stage, removed, key, &entries), refused);

    restart(stage);
    // She gives back the store's part herself, as if an admin had read it.
    give_back_store_part(stage, removed, &spanning);
    hand_over(stage, removed, key, &entries).unwrap();
    end_restart(stage);
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, ERRORS), []);

    for _ in 0..2 {
        hand_over(stage, removed, key, std::slice::from_ref(&genuine)).unwrap();
        stage.sync(&[&ben]);
        assert_eq!(column(&ben, ERRORS), [Value::from("AccessLost")]);
    }
}

/// After one restart, Mallory signs a write to the store and to a circle that she is not in, under a key of her own.
/// She gives its store part back herself. A restore loses that, so Ada gives it back. Returns what Ben then lists.
fn forge_before_a_second_restart(was_a_member: bool) -> Vec<Value> {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let [mut mallory, mut sender] = [(); 2].map(|()| Mallory::hired(&mut stage));
    let stage = &mut stage;
    restart(stage);
    end_restart(stage);
    stage.sync(&[&ben]);
    if was_a_member {
        (ben.add_members(circle, &[mallory.device.user().unwrap()], false)).unwrap();
        remove(stage, &ben, circle, &mallory.device);
    }
    let backup = stage.engine.backup();
    let mut entry = signed(stage, &mut mallory, &[Audience::Store], "forged");
    let (body, id) = (mallory.open(&entry), (entry.author, entry.stamp.id));
    let Body::Write(write) = &mut entry.body else {
        panic!("it is a write");
    };
    let (mut part, key) = (write.parts().next().unwrap().clone(), [7; 32]);
    part.audience = circle.into();
    part.sealed = (AudienceKey::from_slice(&key).unwrap()).seal_part(id, &write.format.pad(&body));
    write.slots.push(PartSlot::Shown(part));
    mallory.sign(&mut entry);
    give_back_store_part(stage, &mut mallory, &entry);
    stage.sync(&[&ada]);
    restore_by_command(stage, &backup);
    restart(stage);
    end_restart(stage);
    hand_over(stage, &mut sender, (circle.into(), key), &[entry]).unwrap();
    stage.sync(&[&ben]);
    column(&ben, VOIDED_NOTES)
}

#[test]
fn an_admins_witness_does_not_list_the_write_of_a_user_who_was_never_in_the_circle() {
    assert_eq!(forge_before_a_second_restart(false), []);
}

// Known issue lastcopy-1.
#[test]
#[should_panic(expected = "her new write is listed")]
fn nor_one_that_a_former_member_has_signed_since_her_removal() {
    let listed = forge_before_a_second_restart(true);
    assert_eq!(listed, [], "her new write is listed");
}

#[test]
fn malformed_handovers_stop_nobody() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let (mut mallory, stage) = (Mallory::hired(&mut stage), &mut stage);
    restart(stage);
    end_restart(stage);
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[mallory.device.user().unwrap()], false)).unwrap();
    stage.sync(&[&ben]);
    let audience = Audience::from(circle);
    let genuine = signed(stage, &mut mallory, &[audience], "genuine");
    let key = AudienceKey::from_slice(&mallory.key_of(&genuine)).unwrap();
    let seal = |plain: &[u8]| key.seal(SealPurpose::Handover, plain, &mut rand::rng());
    let (label, endless) = (seal(&encode(&audience)), encode(&u64::MAX));
    let (no_wraps, many_wraps) = (Vec::<Vec<u8>>::new(), vec![vec![1u8; 80]; 10_000]);
    let bodies = [
        Vec::new(),
        vec![0xff; 1 << 20],
        [encode(&(&label, &label)), endless.clone()].concat(),
        encode(&(&label, seal(&endless), &no_wraps)),
        encode(&(seal(&[0; 100_000]), &label, &no_wraps)),
        encode(&(seal(&[]), &label, &many_wraps)),
    ];
    for body in bodies {
        let submission = mallory.notice(stage, Audience::Store, WriteKind::Handover, body);
        mallory.submit(stage, submission).unwrap();
    }
    let log = stage.engine.full_records(ada.store());
    let mut entries = Vec::from_iter(log.iter().take(12).map(|it| it.record.entry.clone()));
    let mut unreadable = signed(stage, &mut mallory, &[audience], "");
    mallory.reseal(&mut unreadable, |body| body.truncate(2));
    mallory.sign(&mut unreadable);
    entries.extend([unreadable, genuine]);
    for audience in [Audience::Store, CircleId::default().into(), audience] {
        hand_over(stage, &mut mallory, (audience, *key.as_bytes()), &entries).unwrap();
    }
    run(&ben, &note(circle, "later"));
    stage.sync(&[&ben, &ada]);
    assert_eq!(column(&ben, VOIDED_NOTES), [Value::from("genuine")]);
    assert_eq!(column(&ada, ERRORS), []);
}

#[test]
fn a_flood_of_writes_leaves_no_record_that_grows_with_it() {
    let (mut ward, ben) = Ward::new(false);
    let (mut mallory, stage) = (Mallory::hired(&mut ward.stage), &mut ward.stage);
    restart(stage);
    end_restart(stage);
    stage.sync(&[&ben]);
    let circle = stage.circle(&ben, &[&mallory.device]);
    let write = |_| signed(stage, &mut mallory, &[circle.into()], "");
    let entries = Vec::from_iter((0..1000).map(write));
    let key = (circle.into(), mallory.key_of(&entries[0]));
    hand_over(stage, &mut mallory, key, &entries).unwrap();
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, ERRORS).len(), entries.len());
    ward.open("ben", |connection| {
        let largest = "SELECT max(length(value)) FROM circlestore__meta";
        let largest: i64 = connection.query_row(largest, [], |row| row.get(0)).unwrap();
        assert!(
            largest < 10_000,
            "each step of a sync reads {largest} bytes"
        );
    });
}

#[test]
fn a_removed_members_files_have_no_row_and_no_key_and_a_crash_at_any_step_loses_nothing() {
    for steps in 5..12 {
        let (mut stage, [ada, ben, _], circle) = with_team();
        let (folder, phone) = (tempfile::TempDir::new().unwrap(), stage.link(&ben));
        let code = ada.invite("Dan", false, Invitation::WEEK).unwrap().code;
        stage.sync(&[&ada]);
        let mut dan = Mallory::hired_by(|entropy| {
            let connection = rusqlite::Connection::open(folder.path().join("dan")).unwrap();
            Device::join_in(connection, entropy, &code).unwrap()
        });
        let device = dan.device.clone();
        stage.sync(&[&device, &ben]);
        (ben.add_members(circle, &[device.user().unwrap()], false)).unwrap();
        stage.sync(&[&ben, &phone]);
        let backup = stage.engine.backup();
        run(&phone, &note(circle, "a diagnosis"));
        stage.sync(&[&phone, &device]);
        let entry = signed(&stage, &mut dan, &[circle.into()], "");
        let key = dan.key_of(&entry);
        let traces = || {
            let files = std::fs::read_dir(folder.path()).unwrap();
            let files = Vec::from_iter(files.map(|it| std::fs::read(it.unwrap().path()).unwrap()));
            let has = |file: &Vec<u8>, it: &[u8]| file.windows(it.len()).any(|bytes| bytes == it);
            [&b"a diagnosis"[..], &key].map(|it| files.iter().any(|file| has(file, it)))
        };
        assert_eq!(traces(), [true; 2]);
        remove(&mut stage, &ada, circle, &device);
        restore_by_command(&mut stage, &backup);
        restart(&mut stage);
        // What it sends in its last step never arrives.
        let mut turns = 0;
        stage.crash_after(&device, steps, |_, messages| {
            turns += 1;
            messages.retain(|_| turns < 2 * steps);
        });
        stage.sync(&[&device]);
        assert_eq!(traces(), [false; 2], "after {steps} steps");
        assert_eq!(count_handovers(&stage), 1);
        stage.sync(&[&ben]);
        end_restart(&mut stage);
        stage.sync(&[&ben]);
        assert_eq!(column(&ben, VOIDED_NOTES), [Value::from("a diagnosis")]);
    }
}

#[test]
fn the_largest_write_is_handed_over_and_holds_up_no_outbox() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let phone = stage.link(&ben);
    stage.sync(&[&phone]);
    let backup = stage.engine.backup();
    run(
        &phone,
        &note(circle, &"x".repeat(limits::WRITE_BYTES - 200)),
    );
    stage.sync(&[&phone, &cleo]);
    remove(&mut stage, &ada, circle, &cleo);
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    end_restart(&mut stage);
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, LEFT), [Value::from(9)]);
    assert_eq!(column(&ben, ERRORS).len(), 1);
}

#[test]
fn a_write_that_was_handed_over_is_listed_once_after_a_second_restore() {
    for is_handover_lost in [false, true] {
        for is_listed_before in [false, true] {
            let (mut stage, [ben, cleo, _], _) = lose_a_note(true);
            let mut backup = stage.engine.backup();
            stage.sync(&[&cleo, &ben]);
            if !is_handover_lost {
                backup = stage.engine.backup();
            }
            if is_listed_before {
                end_restart(&mut stage);
            }
            run(&ben, TAKE);
            stage.sync(&[&ben, &cleo]);
            restore_by_command(&mut stage, &backup);
            restart(&mut stage);
            stage.sync(&[&ben, &cleo]);
            end_restart(&mut stage);
            stage.sync(&[&ben, &cleo]);
            assert_eq!(column(&ben, VOIDED_NOTES), [Value::from("saved")]);
        }
    }
}

const MASKS: &str = "SELECT taken FROM stock WHERE id = 'masks'";
const LISTED_MASKS: &str =
    "SELECT content ->> 'taken' FROM circlestore_voided_rows WHERE content ->> 'id' = 'masks'";

/// After a backup, Cleo has moved a row from the store to Ben's circle. Nobody else has read that yet.
struct LostMove {
    stage: Stage,
    backup: Memory,
    circle: CircleId,
    write: WriteId,
}

impl LostMove {
    /// With Ada, Ben, Cleo, and Dan, who is not in the circle.
    fn new(is_cleo_an_admin: bool) -> (Self, [Device; 4]) {
        let mut stage = Stage::with_schema(crate::backups::SCHEMA);
        let (ada, ben, dan) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Dan"));
        let code = ada.invite("Cleo", is_cleo_an_admin, Invitation::WEEK);
        let cleo = with_code(&code.unwrap().code);
        stage.sync(&[&ada, &cleo, &ben]);
        let circle = stage.circle(&ben, &[&cleo]);
        run(&ben, "UPDATE stock SET taken = 7");
        stage.sync(&[&ben, &cleo, &ada, &dan]);
        let backup = stage.engine.backup();
        let moved = cleo.move_row("stock", &["masks".into()], Audience::Store, circle.into());
        let write = moved.unwrap();
        stage.sync(&[&cleo]);
        let lost = Self {
            stage,
            backup,
            circle,
            write,
        };
        (lost, [ada, ben, cleo, dan])
    }

    /// Restores and restarts the store, and removes these members. The devices then return in this order.
    fn restart(&mut self, removed: &[&Device], returning: &[&Device]) {
        let (ada, stage) = (self.stage.ada.clone(), &mut self.stage);
        restore_by_command(stage, &self.backup);
        restart(stage);
        for member in removed {
            remove(stage, &ada, self.circle, member);
        }
        stage.sync(returning);
        end_restart(stage);
        stage.sync(returning);
    }
}

#[test]
fn a_moved_row_is_kept_although_no_admin_had_read_the_move() {
    for is_admin in [false, true] {
        let (mut lost, [_, ben, cleo, _]) = LostMove::new(is_admin);
        lost.restart(&[&cleo], &[&cleo, &ben]);
        assert_eq!(column(&cleo, MASKS), column(&ben, MASKS));
        let item = cleo.outbox_item(lost.write).unwrap().unwrap();
        let is_in_the_store = !column(&cleo, MASKS).is_empty();
        let outcome = if is_in_the_store { "lost" } else { "applied" };
        assert_eq!(item.state.name(), outcome);
        let copies = [column(&ben, MASKS), column(&cleo, LISTED_MASKS)].concat();
        assert_eq!(
            copies,
            [Value::from(7)],
            "the row is gone, or is there twice"
        );
    }
}

// Known issue keys-7. The row is only in her list.
#[test]
#[should_panic(expected = "no member has the row")]
fn a_member_has_a_moved_row_although_only_its_removed_mover_had_read_the_move() {
    let (mut lost, [_, ben, cleo, _]) = LostMove::new(false);
    lost.restart(&[&cleo], &[&cleo, &ben]);
    let rows = column(&ben, MASKS);
    assert_eq!(rows, [Value::from(7)], "no member has the row");
}

// Known issue lastcopy-8. Her device cannot tell this from the case above.
#[test]
#[should_panic(expected = "she keeps a row of the circle")]
fn a_removed_member_keeps_no_moved_row_that_a_member_gives_back_after_her() {
    let (mut lost, [_, ben, cleo, _]) = LostMove::new(false);
    lost.stage.sync(&[&ben]);
    lost.restart(&[&cleo], &[&cleo, &ben]);
    assert_eq!(column(&ben, MASKS), [Value::from(7)]);
    let listed = column(&cleo, LISTED_MASKS);
    assert_eq!(listed, [], "she keeps a row of the circle");
}

#[test]
fn a_moved_row_is_kept_although_an_outsider_has_taken_it_out_of_the_store_again() {
    for is_restated in [false, true] {
        let (mut lost, [ada, ben, cleo, dan]) = LostMove::new(false);
        let outsider = if is_restated { &ada } else { &dan };
        lost.stage.sync(&[outsider]);
        if is_restated {
            forget_kept_writes(&mut lost.stage, &ada);
        }
        lost.restart(&[&cleo], &[outsider, &cleo, &ben]);
        let listed = column(&cleo, LISTED_MASKS);
        assert_eq!(listed, [Value::from(7)], "the row is gone");
    }
}

#[test]
fn a_removed_members_move_comes_back_whole_if_a_member_has_it() {
    for (is_restated, is_admin) in [(false, false), (false, true), (true, false)] {
        for is_ben_first in [false, true] {
            let (mut lost, [_, ben, cleo, dan]) = LostMove::new(is_admin);
            lost.stage.sync(&[&ben]);
            run(&ben, "UPDATE stock SET taken = taken + 100");
            lost.stage.sync(&[&ben]);
            if is_restated {
                forget_kept_writes(&mut lost.stage, &ben);
            }
            let first = if is_ben_first { &ben } else { &cleo };
            lost.restart(&[&cleo], &[first, &cleo, &ben, &dan]);
            for outsider in [&dan, &cleo] {
                assert_eq!(column(outsider, MASKS), [], "the row is in the store again");
            }
            assert_eq!(column(&ben, MASKS), [Value::from(107)]);
            let item = cleo.outbox_item(lost.write).unwrap().unwrap();
            assert_eq!(item.state.name(), "applied");
            // Unless she has seen the move come back whole, she has what the store had shown, and not Ben's edit.
            let kept = (is_restated || !is_ben_first).then_some(Value::from(7));
            assert_eq!(column(&cleo, LISTED_MASKS), Vec::from_iter(kept));
        }
    }
}

#[test]
fn a_removed_member_lists_no_moved_row_that_a_manager_has_given_back_before_removing_her() {
    for is_admin in [false, true] {
        let (mut lost, [_, ben, cleo, _]) = LostMove::new(is_admin);
        let stage = &mut lost.stage;
        stage.sync(&[&ben]);
        restore_by_command(stage, &lost.backup);
        restart(stage);
        remove(stage, &ben, lost.circle, &cleo);
        stage.sync(&[&cleo, &ben]);
        end_restart(stage);
        stage.sync(&[&cleo, &ben]);
        assert_eq!(column(&ben, MASKS), [Value::from(7)]);
        assert_eq!([MASKS, ERRORS].map(|it| column(&cleo, it)), [[], []]);
        let item = cleo.outbox_item(lost.write).unwrap().unwrap();
        assert_eq!(item.state.name(), "applied");
    }
}

#[test]
fn a_moved_row_is_kept_although_a_second_restore_loses_the_move_that_had_come_back() {
    let (mut lost, [_, ben, cleo, _]) = LostMove::new(false);
    lost.stage.sync(&[&ben]);
    restore_by_command(&mut lost.stage, &lost.backup);
    restart(&mut lost.stage);
    lost.stage.sync(&[&ben, &cleo]);
    lost.restart(&[&cleo], &[&cleo]);
    assert_eq!(column(&cleo, LISTED_MASKS), [Value::from(7)]);
}

#[test]
fn a_removed_member_lists_no_moved_row_if_no_restore_has_lost_the_move() {
    for how in ["no restart", "only a restart", "a later backup"] {
        let (mut lost, [ada, _, cleo, _]) = LostMove::new(false);
        let stage = &mut lost.stage;
        if how == "a later backup" {
            let backup = stage.engine.backup();
            run(&cleo, "INSERT INTO stock (id) VALUES ('gloves')");
            stage.sync(&[&cleo]);
            restore_by_command(stage, &backup);
        }
        if how != "no restart" {
            restart(stage);
        }
        remove(stage, &ada, lost.circle, &cleo);
        stage.sync(&[&cleo, &cleo]);
        let kept = [MASKS, ERRORS].map(|it| column(&cleo, it));
        assert_eq!(kept, [[], []], "{how}");
    }
}

#[test]
fn a_removed_member_lists_no_row_of_the_circle_that_she_had_failed_to_move_through_the_store() {
    let (mut lost, [_, ben, cleo, _]) = LostMove::new(false);
    let (stage, circle) = (&mut lost.stage, Audience::from(lost.circle));
    stage.sync(&[&ben]);
    run(&ben, "UPDATE stock SET taken = 50");
    stage.sync(&[&ben, &cleo]);
    lost.backup = stage.engine.backup();
    for (from, to) in [(circle, Audience::Store), (Audience::Store, circle)] {
        cleo.move_row("stock", &["masks".into()], from, to).unwrap();
    }
    run(&ben, "UPDATE stock SET taken = 60");
    stage.sync(&[&ben, &cleo]);
    lost.restart(&[&cleo], &[&cleo, &ben]);
    assert_eq!(column(&ben, MASKS), [Value::from(60)]);
    assert_eq!([MASKS, ERRORS].map(|it| column(&cleo, it)), [[], []]);
}

#[test]
fn a_removed_member_lists_no_row_that_has_stayed_in_the_store_or_that_came_from_the_circle() {
    let (mut lost, [ada, ben, cleo, _]) = LostMove::new(false);
    let (stage, circle) = (&mut lost.stage, lost.circle);
    run(
        &ben,
        &format!("INSERT INTO stock VALUES ('{circle}', 'gloves', 1)"),
    );
    stage.sync(&[&ben, &cleo]);
    (cleo.move_row("stock", &["gloves".into()], circle.into(), Audience::Store)).unwrap();
    stage.sync(&[&cleo]);
    restore_by_command(stage, &lost.backup);
    restart(stage);
    // Her move loses to this.
    run(&ada, "UPDATE stock SET taken = 8");
    remove(stage, &ada, circle, &cleo);
    stage.sync(&[&cleo, &cleo]);
    assert_eq!(column(&cleo, MASKS), [Value::from(8)]);
    assert_eq!(column(&cleo, ERRORS), []);
}

#[test]
fn a_removed_member_lists_no_row_of_the_circle_that_refers_to_one_that_she_had_moved() {
    let schema = format!(
        "CREATE TABLE dose (
            circle TEXT NOT NULL REFERENCES circlestore_circles,
            id TEXT NOT NULL, stock_audience TEXT NOT NULL, stock TEXT NOT NULL, drug TEXT,
            PRIMARY KEY (circle, id),
            FOREIGN KEY (stock_audience, stock) REFERENCES stock ON DELETE CASCADE);
        {}",
        crate::backups::SCHEMA
    );
    let mut stage = Stage::with_schema(&schema);
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    stage.sync(&[&ben]);
    let circle = stage.circle(&ben, &[&cleo]);
    let dose = format!("INSERT INTO dose VALUES ('{circle}', 'his', 'store', 'masks', 'warfarin')");
    run(&ben, &dose);
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    (cleo.move_row("stock", &["masks".into()], Audience::Store, circle.into())).unwrap();
    stage.sync(&[&cleo]);
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    remove(&mut stage, &ada, circle, &cleo);
    stage.sync(&[&cleo, &cleo]);
    let listed = "SELECT content ->> 'id' FROM circlestore_voided_rows";
    assert_eq!(column(&cleo, listed), [Value::from("masks")]);
}

#[test]
fn an_admins_witness_keeps_a_moved_row_although_its_mover_never_returns() {
    let (mut lost, [ada, ben, cleo, dan]) = LostMove::new(false);
    let (stage, circle) = (&mut lost.stage, lost.circle);
    (ben.add_members(circle, &[dan.user().unwrap()], false)).unwrap();
    run(&ben, "INSERT INTO stock (id, taken) VALUES ('gloves', 3)");
    stage.sync(&[&ben, &cleo, &dan]);
    lost.backup = stage.engine.backup();
    (dan.move_row("stock", &["gloves".into()], Audience::Store, circle.into())).unwrap();
    stage.sync(&[&dan, &cleo, &ada]);
    lost.restart(&[&cleo, &dan], &[&cleo, &ben]);
    let listed = "SELECT content ->> 'taken' FROM circlestore_voided_rows";
    assert_eq!(column(&ben, listed), [Value::from(3)], "the row is gone");
}

#[test]
fn checkpoints_and_audits_go_past_a_handover() {
    let (mut stage, [ben, cleo, _], _) = lose_a_note(true);
    let ada = stage.ada.clone();
    stage.sync(&[&cleo, &ben]);
    end_restart(&mut stage);
    assert_ne!(count_handovers(&stage), 0);
    let query = LogQuery {
        audience: Audience::Store,
        subject: Subject::Writes,
        after: Position::START,
        limit: 100,
    };
    let mut audit = Audit::new(&ada, "", &query).unwrap();
    let connection = stage.relay.connect();
    while !audit.is_done() {
        let frame = stage.relay.receive(connection).expect("the relay answers");
        if let Some(next) = audit.handle(decode(&frame).unwrap()).unwrap() {
            stage.relay.send(connection, encode(&next));
        }
    }
    assert!(audit.finish().unwrap().is_proven_whole);

    stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    run(&ada, TAKE);
    stage.sync(&[&ada, &ben, &cleo, &ada, &ben]);
    let dan = stage.hire("Dan");
    assert_eq!(column(&dan, LEFT), [Value::from(9)]);
}

#[test]
fn a_sync_does_not_end_while_a_handover_waits_for_the_stores_next_key() {
    for is_another_first in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let (phone, [dan, eve]) = (stage.link(&ben), ["Dan", "Eve"].map(|it| stage.hire(it)));
        stage.sync(&[&phone, &ada]);
        let backup = stage.engine.backup();
        run(&phone, &note(circle, "saved"));
        stage.sync(&[&phone, &cleo]);
        // It comes back without the epoch that followed it.
        ada.revoke(&[eve.user().unwrap()], &[]).unwrap();
        remove(&mut stage, &ada, circle, &cleo);
        restore_by_command(&mut stage, &backup);
        restart(&mut stage);
        if is_another_first {
            // His turn to open the epoch has to run out.
            run(&dan, TAKE);
            let mut has_asked = false;
            stage.crash_after(&dan, 20, |_, messages| {
                messages.retain(|_| !has_asked);
                has_asked |= messages
                    .iter()
                    .any(|it| matches!(it, ToRelay::AskReservation));
            });
            assert!(has_asked);
        }
        stage.sync(&[&cleo]);
        end_restart(&mut stage);
        stage.sync(&[&ben]);
        let listed = column(&ben, VOIDED_NOTES);
        assert_eq!(listed, [Value::from("saved")], "no device shows the note");
    }
}

#[test]
fn a_device_that_is_revoked_while_its_handover_waits_for_a_turn_ends_and_erases() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let eve = stage.hire("Eve");
    let backup = stage.engine.backup();
    run(&ben, &note(circle, "saved"));
    stage.sync(&[&ben, &cleo]);
    ada.revoke(&[eve.user().unwrap()], &[]).unwrap();
    remove(&mut stage, &ada, circle, &cleo);
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    let mut has_asked = false;
    let ended = stage.sync_with(&cleo, |stage, messages| {
        if (messages.iter()).any(|it| matches!(it, ToRelay::AskReservation)) && !has_asked {
            has_asked = true;
            ada.revoke(&[cleo.user().unwrap()], &[]).unwrap();
            stage.sync(&[&ada]);
        }
    });
    assert!(has_asked);
    assert_eq!(ended.unwrap(), circlestore::SyncStatus::Revoked);
    assert_eq!(count_handovers(&stage), 0);
    let left = cleo.query("SELECT * FROM stock", &[]);
    assert!(left.is_err() || column(&cleo, "SELECT id FROM stock").is_empty());
}

#[test]
fn a_key_is_wrapped_only_for_devices_that_were_in_the_circle_and_still_are() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let (phone, tablet) = (stage.link(&ben), stage.link(&ben));
    let [mut outsider, removed, removed_later, revoked] =
        [(); 4].map(|()| Mallory::hired(&mut stage));
    let users = [&removed, &removed_later, &revoked].map(|it| it.device.user().unwrap());
    let stage = &mut stage;
    stage.sync(&[&ben]);
    ben.add_members(circle, &users, false).unwrap();
    stage.sync(&[&ben, &phone, &tablet]);
    let backup = stage.engine.backup();
    remove(stage, &phone, circle, &removed.device);
    run(&phone, &note(circle, "saved"));
    stage.sync(&[&phone, &cleo]);
    // Cleo reads none of these before the restore.
    remove(stage, &ada, circle, &removed_later.device);
    ada.revoke(&users[2..], &[tablet.id()]).unwrap();
    remove(stage, &ada, circle, &cleo);
    restore_by_command(stage, &backup);
    restart(stage);
    stage.sync(&[&cleo]);
    let log = stage.engine.full_records(ada.store());
    let entries = log.iter().map(|it| &it.record.entry);
    let is_handover = |it: &&Entry| it.write().is_some_and(|it| it.kind == WriteKind::Handover);
    let handover = entries.rev().find(is_handover).unwrap();
    outsider.rosters(stage);
    let (_, _, wraps): (Sealed, Sealed, Vec<Vec<u8>>) = decode(&outsider.open(handover)).unwrap();
    assert_eq!(wraps.len(), [&ben, &phone].len());
    end_restart(stage);
    stage.sync(&[&ben, &removed.device, &removed_later.device]);
    assert_eq!(column(&ben, VOIDED_NOTES), [Value::from("saved")]);
    for out in [&ada, &removed.device, &removed_later.device] {
        assert_eq!(column(out, ERRORS), []);
    }
}
