//! Histories that once went wrong after a restore. Each test names its pages in `journal/bugs/`.

use std::time::Duration;

use circlestore::{CircleId, Device, Value};

use crate::{
    backups::outcome,
    false_resumes::resume_here,
    restored_outboxes::let_the_retention_pass,
    restores::{self, TAKE, with_team},
    resuming::{
        LEFT, NOTES, VOIDED, note, restore, resume, send_without_a_receipt, settle, stock, texts,
        try_sync, write,
    },
    stage::{Stage, column, run},
};

const NAME: &str = "SELECT name FROM stock WHERE id = 'gloves'";

fn rename(name: &str) -> String {
    format!("UPDATE stock SET name = '{name}' WHERE id = 'gloves';")
}

fn add(stage: &mut Stage, manager: &Device, circle: CircleId, member: &Device) {
    stage.sync(&[manager]);
    (manager.add_members(circle, &[member.user().unwrap()], false)).unwrap();
    stage.sync(&[manager, member]);
}

/// ops-3 and rewind-5.
#[test]
fn a_device_that_returns_with_a_lost_removal_puts_nobody_out() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let (dan, laptop) = (stage.hire("Dan"), stage.link(&ben));
    stage.sync(&[&laptop, &ada]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);
    let_the_retention_pass(&mut stage, &ben);
    restores::restore(&mut stage, &backup);
    resume_here(&mut stage, &ada);
    add(&mut stage, &laptop, circle, &dan);

    try_sync(&mut stage, &[&ben, &ben, &laptop]);
    let members =
        format!("SELECT name FROM circlestore_members WHERE audience = '{circle}' ORDER BY 1");
    assert_eq!(texts(&laptop, &members), ["Ben", "Cleo", "Dan"]);
}

/// keys-3 and check-8.
#[test]
fn a_lost_join_and_a_lost_add_come_back_although_the_code_has_expired_and_no_admin_had_read_them() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    let backup = stage.engine.backup();
    add(&mut stage, &ben, circle, &dan);
    let phone = stage.link(&dan);
    stage.sync(&[&phone]);
    run(&phone, &note(circle, "dose"));
    stage.sync(&[&phone, &ben]);

    restore(&mut stage, &backup);
    stage.relay.advance(Duration::from_secs(9 * 86_400));
    try_sync(&mut stage, &[&phone, &ben]);
    ada.restart_store().unwrap();
    settle(&mut stage, &[&ada, &ben, &phone, &dan, &cleo]);
    assert_eq!([&dan, &phone].map(|it| texts(it, NOTES)), [["dose"]; 2]);
}

/// review-7, which is limit D.
#[test]
fn a_device_whose_lost_join_nobody_has_kept_keeps_its_rows() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let backup = stage.engine.backup();
    let phone = stage.link(&ben);
    stage.sync(&[&phone]);
    run(&phone, TAKE);
    stage.sync(&[&phone]);
    resume(&mut stage, &backup, &[]);
    settle(&mut stage, &[&ada, &ben]);
    assert_eq!(restores::failure(&mut stage, &phone), "RelayRolledBack");
    assert_eq!(column(&phone, LEFT), [Value::from(9)]);
}

/// sim-7, watch-1 and halves-4.
#[test]
fn the_sources_rows_come_back_as_they_were_although_their_authors_never_return() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&ben, &stock("masks"));
    let lost = write(&cleo, &(stock("masks") + &note(circle, "of a lost write")));
    for name in ["Mittens", "Gloves", "Claimed"] {
        run(&cleo, &(rename(name) + &note(circle, name)));
    }
    stage.sync(&[&ben, &cleo, &ben, &ada]);
    assert_eq!(outcome(&cleo, lost), "lost DuplicateKey");
    let conflicts = ben.conflicts().unwrap().rows;
    resume(&mut stage, &backup, &[&ben]);
    settle(&mut stage, &[&ben, &ada]);

    let laptop = stage.link(&ben);
    stage.sync(&[&laptop]);
    assert_eq!(texts(&laptop, NAME), ["Claimed"]);
    assert_eq!(texts(&laptop, NOTES), ["Claimed", "Gloves", "Mittens"]);
    assert_eq!(laptop.conflicts().unwrap().rows, conflicts);
}

/// large-4 and restart-7.
#[test]
fn a_second_restore_from_a_backup_that_holds_the_first_resume_puts_no_older_value_back() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &(rename("older") + &stock("masks")));
    run(
        &cleo,
        &format!("INSERT INTO note VALUES ('{circle}', 'child', 'masks')"),
    );
    stage.sync(&[&cleo]);
    resume(&mut stage, &backup, &[&ben]);
    settle(&mut stage, &[&ben, &cleo, &ada]);
    let backup = stage.engine.backup();
    run(&ben, &rename("newer"));
    stage.sync(&[&ben, &ada]);
    resume(&mut stage, &backup, &[&ben]);

    settle(&mut stage, &[&ben, &cleo, &ada]);
    assert_eq!(
        [NAME, NOTES].map(|it| texts(&cleo, it)),
        [["newer"], ["child"]]
    );
    assert!(cleo.conflicts().unwrap().rows.is_empty());
}

/// watch-2, which is limit B.
#[test]
fn a_circles_part_that_loses_when_it_is_sent_again_is_kept_as_a_conflict() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let dose = write(&cleo, &(note(circle, "dose") + TAKE));
    stage.sync(&[&cleo, &ada]);
    resume(&mut stage, &backup, &[&ben]);
    ben.restart(circle.into(), None).unwrap();
    run(&ben, &note(circle, "dose"));

    settle(&mut stage, &[&ben, &cleo, &ada]);
    assert_eq!(outcome(&cleo, dose), "unknown WriteIncomplete");
    assert_eq!(column(&ben, LEFT), [Value::from(9)]);
    assert_eq!(ben.conflicts().unwrap().rows.len(), 1);
}

/// halves-5.
#[test]
fn a_write_with_no_receipt_is_not_called_rejected_if_a_source_may_have_it() {
    for is_revoked in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        let dose = write(&cleo, &note(circle, "dose"));
        send_without_a_receipt(&mut stage, &cleo, &ben);
        stage.sync(&[&ben, &ada]);
        resume(&mut stage, &backup, &[&ben]);
        settle(&mut stage, &[&ben, &ada]);
        let hers = [cleo.user().unwrap()];
        match is_revoked {
            true => ada.revoke(&hers, &[]).unwrap(),
            false => ben.remove_members(circle, &hers).unwrap(),
        };

        stage.sync(&[&ada, &ben]);
        stage.sync_with(&cleo, |_, _| {}).unwrap();
        assert_eq!(cleo.status().unwrap().revoked, is_revoked);
        assert_eq!(texts(&ben, NOTES), ["dose"]);
        assert_eq!(outcome(&cleo, dose), "unknown DeviceCopied", "{is_revoked}");
    }
}

/// lastcopy-8.
#[test]
fn a_removed_member_lists_nothing_that_the_circles_source_has() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &(note(circle, "dose") + TAKE));
    stage.sync(&[&cleo, &ben, &ada]);
    resume(&mut stage, &backup, &[&ben]);
    settle(&mut stage, &[&ben, &ada]);
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();

    settle(&mut stage, &[&ben, &cleo, &ada]);
    assert_eq!([NOTES, VOIDED].map(|it| column(&cleo, it).len()), [0; 2]);
}
