//! Lost writes that only a removed member's device has, and what she could make of handing them over.

use circlestore::{Audience, CircleId, Device, Value, WriteId};
use circlestore_protocol::{
    AudienceKey, Denial, Entry, Rejection, SealPurpose, WriteKind, codec::encode, message::Refusal,
};
use circlestore_rows::{Loss, OpenedPart, RowChange, schema::TableId};

use crate::{
    backups::Ward,
    mallory::Mallory,
    restart_gaps::{VOIDED_NOTES, end_restart},
    restarts::{NOTES, note, restart, restore, with_team},
    restore_gate::restore_by_command,
    stage::{Stage, column, run},
};

const ERRORS: &str = "SELECT error FROM circlestore_voided_rows";

fn remove(stage: &mut Stage, by: &Device, circle: CircleId, member: &Device) {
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
    let body = encode(&(
        seal(&encode(&circle)),
        seal(&encode(&writes)),
        [0u8; 0].as_slice(),
    ));
    let submission = sender.notice(stage, Audience::Store, WriteKind::Handover, body);
    sender.submit(stage, submission).map(drop)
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
    let header = circlestore_protocol::ReturnedWrite {
        author: spanning.author,
        proof: spanning.prove_sequence(ada.store()).unwrap(),
        withdrawn: false,
    };
    let part = (spanning.clone(), removed.key_of(&spanning));
    let body = encode(&(3u8, part, None::<Loss>, Vec::<u64>::new()));
    let kind = WriteKind::Returned(header.into());
    let submission = removed.notice(stage, Audience::Store, kind, body);
    removed.submit(stage, submission).unwrap();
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
