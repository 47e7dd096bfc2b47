//! Lost writes that only someone has who may not write to their circle, and what she could make of giving them back.

use circlestore::{CircleId, Device, Invitation, Value, WriteId};
use circlestore_protocol::{
    Audience, Body, Denial, Entry, Intent, Rejection, ReturnedWrite, WriteKind, message::Refusal,
};
use rusqlite::Connection;

use crate::{
    mallory::Mallory,
    restart_gaps::{VOIDED_NOTES, end_restart},
    restarts::{NOTES, note, restart, restore, with_code, with_team},
    restore_gate::restore_by_command,
    stage::{Stage, column, run},
};

const REFUSED: Result<(), Refusal> =
    Err(Refusal::Denied(Denial::Rejected(Rejection::NotPermitted)));

#[test]
fn a_lost_write_comes_back_to_a_circle_that_has_only_the_custodian_left() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let paper = ada.name_custodian("Vault").unwrap().code;
    let ben = stage.hire("Ben");
    let vault = with_code(&paper);
    let circle = stage.circle(&ben, &[]);
    stage.sync(&[&vault, &ada]);
    let backup = stage.engine.backup();
    run(&ben, &note(circle, "saved"));
    ben.leave_circle(circle).unwrap();
    stage.sync(&[&ben, &vault, &ada]);
    assert_eq!(column(&vault, NOTES), [Value::from("saved")]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &vault]);
    end_restart(&mut stage);
    stage.sync(&[&vault]);
    let (notes, listed) = (column(&vault, NOTES), column(&vault, VOIDED_NOTES));
    assert_eq!(notes.len() + listed.len(), 1, "no device has the note");
    assert_eq!(notes, [Value::from("saved")], "the write has not come back");
}

#[test]
fn the_custodian_gives_back_a_revoked_users_spanning_write_and_a_later_member_reads_it() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let paper = ada.name_custodian("Vault").unwrap().code;
    let (ben, cleo) = (stage.hire("Ben"), stage.hire("Cleo"));
    let vault = with_code(&paper);
    stage.sync(&[&vault, &ada]);
    let backup = stage.engine.backup();
    let circle = stage.circle(&ben, &[]);
    run(&ben, &note(circle, "first"));
    let spanning = note(circle, "second") + "INSERT INTO notice VALUES ('a', 'b')";
    run(&ben, &spanning);
    stage.sync(&[&ben, &vault, &ada]);
    ada.revoke(&[ben.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ada]);
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&vault]);
    end_restart(&mut stage);
    (vault.add_members(circle, &[cleo.user().unwrap()], true)).unwrap();
    stage.sync(&[&vault, &cleo]);
    assert_eq!(column(&cleo, NOTES), ["first", "second"].map(Value::from));
}

#[test]
fn a_later_member_accepts_what_the_custodian_gave_back_while_others_were_waiting_to_get_in() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let paper = ada.name_custodian("Vault").unwrap().code;
    let [ben, cleo, eve] = ["Ben", "Cleo", "Eve"].map(|name| stage.hire(name));
    let vault = with_code(&paper);
    stage.sync(&[&ben]);
    let circle = stage.circle(&ben, &[&cleo]);
    let cleo = cleo.user().unwrap();
    let code = ada.invite_replacement(cleo, Invitation::WEEK).unwrap().code;
    stage.sync(&[&vault, &ada]);
    let new_phone = with_code(&code);
    stage.sync(&[&new_phone, &ben, &ada]);
    let backup = stage.engine.backup();
    run(&ben, &note(circle, "saved"));
    ben.leave_circle(circle).unwrap();
    stage.sync(&[&ben, &vault, &ada]);
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&vault]);
    end_restart(&mut stage);

    // Both read that entry under rosters in which the custodian is no longer alone.
    vault.confirm_user(cleo, None).unwrap();
    stage.sync(&[&vault, &new_phone]);
    (new_phone.add_members(circle, &[eve.user().unwrap()], true)).unwrap();
    stage.sync(&[&new_phone, &eve]);
    for device in [&vault, &new_phone, &eve] {
        assert_eq!(column(device, NOTES), [Value::from("saved")]);
    }
}

/// What the relay says when `giver` passes a write off as a lost one. Her device would not build that entry.
fn give_back(
    stage: &mut Stage,
    giver: &mut Mallory,
    signed: &Entry,
    audience: Audience,
) -> Result<(), Refusal> {
    let header = ReturnedWrite {
        author: signed.author,
        proof: signed.prove_sequence(stage.ada.store()).unwrap(),
        withdrawn: false,
    };
    send(stage, giver, audience, WriteKind::Returned(header.into()))
}

fn send(
    stage: &mut Stage,
    sender: &mut Mallory,
    audience: Audience,
    kind: WriteKind,
) -> Result<(), Refusal> {
    let mut submission = sender.notice(stage, audience, WriteKind::AskFullCheckpoint, vec![]);
    if let Body::Write(write) = &mut submission.entry.body {
        write.write_sequence = u64::from(kind == WriteKind::Changes);
        write.kind = kind;
    }
    sender.submit(stage, submission).map(drop)
}

fn newly_signed(stage: &Stage, author: &mut Mallory, audience: Audience) -> Entry {
    let parts = [(audience, vec![])].into();
    author.write(stage, WriteId(rand::random()), parts).entry
}

#[test]
fn the_custodian_gives_back_only_others_writes_and_only_where_she_could_add_their_authors() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let paper = ada.name_custodian("Vault").unwrap().code;
    let ben = stage.hire("Ben");
    let mut vault = Mallory::hired_by(|entropy| {
        let device = Device::join_in(Connection::open_in_memory().unwrap(), entropy, &paper);
        stage.sync(&[device.as_ref().unwrap()]);
        device.unwrap()
    });
    let mut author = Mallory::hired(&mut stage);
    stage.sync(&[&ben]);
    let circle = stage.circle(&ben, &[&author.device]);
    let (audience, stage) = (Audience::from(circle), &mut stage);
    let open = Intent::Open {
        audience,
        void: Vec::new(),
    };
    let signed = newly_signed(stage, &mut author, audience);
    (ben.remove_members(circle, &[author.device.user().unwrap()])).unwrap();
    run(&ben, &note(circle, "under the next key"));
    stage.sync(&[&ben]);
    restart(stage);
    let beside_ben = give_back(stage, &mut vault, &signed, audience);
    assert_eq!(beside_ben, REFUSED, "she writes for a removed member");

    ben.leave_circle(circle).unwrap();
    stage.sync(&[&ben]);
    vault.make(stage, &open);
    let own = newly_signed(stage, &mut vault, Audience::Store);
    assert_eq!(give_back(stage, &mut vault, &own, audience), REFUSED);
    for kind in [WriteKind::Changes, WriteKind::Restated(Vec::new())] {
        assert_eq!(send(stage, &mut vault, audience, kind), REFUSED);
    }
    let mut forged = own.clone();
    forged.author = author.device.id();
    let outcome = give_back(stage, &mut vault, &forged, audience);
    assert_eq!(outcome, Err(Refusal::Denied(Denial::BadSignature)));

    end_restart(stage);
    assert_eq!(give_back(stage, &mut vault, &signed, audience), REFUSED);
    assert_eq!(give_back(stage, &mut vault, &own, audience), REFUSED);
    restart(stage);
    assert_eq!(give_back(stage, &mut vault, &signed, audience), Ok(()));
}

#[test]
fn a_read_only_member_cannot_shut_out_a_lost_write_or_write_for_a_removed_member() {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    let [mut reader, mut removed] = [(); 2].map(|()| Mallory::hired(&mut stage));
    let (audience, stage) = (Audience::from(circle), &mut stage);
    let users = [&reader, &removed].map(|it| it.device.user().unwrap());
    stage.sync(&[&ben]);
    ben.add_members(circle, &users, false).unwrap();
    stage.sync(&[&ben]);
    let new = newly_signed(stage, &mut removed, audience);
    ben.add_read_only(circle, &users[..1]).unwrap();
    ben.remove_members(circle, &users[1..]).unwrap();
    run(&ben, &note(circle, "older"));
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    run(&cleo, &note(circle, "saved"));
    stage.sync(&[&cleo]);
    let log = stage.engine.full_records(cleo.store());
    let lost = log.last().unwrap().record.entry.clone();
    restore(stage, &backup);
    restart(stage);

    // No relay can see that the sealed body is not Cleo's, and the entry would use up her write's number.
    let outcomes = [lost, new].map(|it| give_back(stage, &mut reader, &it, audience));
    end_restart(stage);
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, NOTES), ["older", "saved"].map(Value::from));
    assert_eq!(outcomes, [REFUSED, REFUSED]);
}

/// Cleo may only read. She alone has read a note from a phone of Ben's that never returns.
fn lose_a_write_that_only_a_reader_has(does_ben_leave: bool) -> (Stage, [Device; 2], CircleId) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    ben.add_read_only(circle, &[cleo.user().unwrap()]).unwrap();
    let gone = stage.link(&ben);
    stage.sync(&[&gone, &ada]);
    let backup = stage.engine.backup();
    run(&gone, &note(circle, "saved"));
    if does_ben_leave {
        gone.leave_circle(circle).unwrap();
    }
    stage.sync(&[&gone, &cleo, &ada]);
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo, &ben]);
    (stage, [ben, cleo], circle)
}

#[test]
fn a_read_only_member_who_inherits_a_circle_gives_its_lost_writes_back() {
    let (_, [_, cleo], _) = lose_a_write_that_only_a_reader_has(true);
    assert_eq!(column(&cleo, NOTES), [Value::from("saved")]);
}

#[test]
fn a_read_only_member_gives_a_lost_write_back_once_she_is_let_write() {
    let (mut stage, [ben, cleo], circle) = lose_a_write_that_only_a_reader_has(false);
    (ben.add_members(circle, &[cleo.user().unwrap()], false)).unwrap();
    stage.sync(&[&ben, &cleo, &ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("saved")]);
}

// Known issue final-2.
#[test]
#[should_panic(expected = "the write has not come back")]
fn a_lost_write_comes_back_although_only_a_read_only_member_has_it() {
    let (mut stage, [ben, cleo], _) = lose_a_write_that_only_a_reader_has(false);
    end_restart(&mut stage);
    stage.sync(&[&cleo, &ben]);
    let (notes, listed) = (column(&ben, NOTES), column(&cleo, VOIDED_NOTES));
    assert_eq!(notes.len() + listed.len(), 1, "no device has the note");
    assert_eq!(notes, [Value::from("saved")], "the write has not come back");
}

/// If she could not inherit the circle, nobody would be left who may give the write back.
#[test]
fn a_revoked_managers_lost_write_comes_back_through_the_admin_who_could_only_read_it() {
    let mut stage = Stage::new();
    let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
    let circle = stage.circle(&ann, &[]);
    ann.add_read_only(circle, &[ada.user().unwrap()]).unwrap();
    stage.sync(&[&ann, &ada]);
    let backup = stage.engine.backup();
    run(&ann, &note(circle, "saved"));
    stage.sync(&[&ann, &ada]);
    ada.revoke(&[ann.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ada]);
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ada]);
    end_restart(&mut stage);
    assert_eq!(column(&ada, NOTES), [Value::from("saved")]);
}
