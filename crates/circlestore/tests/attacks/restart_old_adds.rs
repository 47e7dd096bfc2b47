//! An add from the lost part reaches the restored log only after the member's remover has returned. It comes with
//! the circle's key, so it must not apply at all.

use circlestore::{CircleId, Device};
use circlestore_protocol::{Audience, Intent, SnapshotTerms};

use crate::{
    backups::outcome,
    mallory::Mallory,
    old_backups::hire_signer,
    restart_after_trimming::{position, trim_past},
    restart_gaps::{crowd_out_old_changes, let_the_retention_pass, sign_snapshot},
    restart_lost_removals::send_without_hearing_back,
    restarts::{NOTES, TAKE, note, restart, restore, with_team},
    script::force,
    stage::{Stage, column, run},
};

#[derive(Clone, Copy, PartialEq)]
enum Add {
    SentAgain,
    GivenBack,
    /// It had waited in Dan's outbox, while Ben added her himself.
    NeverSent,
}

pub fn forget_removals(stage: &mut Stage, signer: &mut Mallory, circle: CircleId) {
    let (audience, rosters) = (circle.into(), signer.rosters(stage));
    let roster = rosters.circle(circle).unwrap();
    let ends = (roster.former_members()).map(|it| roster.periods(it).last().unwrap().until);
    let terms = SnapshotTerms {
        horizon: ends.max().flatten().unwrap(),
        forgets: Vec::new(),
    };
    let snapshot = signer.change(stage, &Intent::Snapshot { audience, terms });
    force(stage, snapshot.entry);
}

/// A relay serves a log whose roster has forgotten something only once it has been trimmed that far.
fn restart_and_trim(stage: &mut Stage) {
    let ada = stage.ada.clone();
    restart(stage);
    run(&ada, TAKE);
    stage.sync(&[&ada]);
    trim_past(stage, position(&ada));
}

/// Ben's circle, with Cleo, and with Dan and a signer as managers. Eve and Fay are not in it.
pub fn with_managers() -> (Stage, Mallory, [Device; 5], CircleId) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let signer = hire_signer(&mut stage);
    let [dan, eve, fay] = ["Dan", "Eve", "Fay"].map(|it| stage.hire(it));
    stage.sync(&[&ben]);
    let managers = [&signer.device, &dan].map(|it| it.user().unwrap());
    ben.add_members(circle, &managers, true).unwrap();
    stage.sync(&[&ben, &dan, &ada]);
    (stage, signer, [ben, cleo, dan, eve, fay], circle)
}

/// Dan decides on the add at a position that the restored log does not reach. Eve syncs before Ben can react to it.
fn lose_a_removal(add: Add, is_forgotten: bool, has_dan_rewound_first: bool) {
    let (mut stage, mut signer, [ben, cleo, dan, eve, fay], circle) = with_managers();
    let gus = stage.hire("Gus");
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[gus.user().unwrap()], false)).unwrap();
    stage.sync(&[&ben, &dan]);
    let backup = stage.engine.backup();
    (0..60).for_each(|_| run(&ben, "UPDATE stock SET name = name || '.'"));
    // This is the last change that Dan reads. It also stands before his add when he gives that back.
    ben.remove_members(circle, &[gus.user().unwrap()]).unwrap();
    stage.sync(&[&ben, &dan]);
    let eves = [eve.user().unwrap()];
    dan.add_members(circle, &eves, false).unwrap();
    match add {
        Add::SentAgain => send_without_hearing_back(&mut stage, &dan),
        Add::GivenBack => stage.sync(&[&dan]),
        Add::NeverSent => drop(ben.add_members(circle, &eves, false).unwrap()),
    }
    stage.sync(&[&ben]);
    ben.remove_members(circle, &eves).unwrap();
    ben.rename_circle(circle, "Nights").unwrap();
    stage.sync(&[&ben]);
    if is_forgotten {
        forget_removals(&mut stage, &mut signer, circle);
        stage.sync(&[&ben]);
        crowd_out_old_changes(&mut stage, &ben);
        let_the_retention_pass(&mut stage, &ben);
    }

    restore(&mut stage, &backup);
    restart(&mut stage);
    if has_dan_rewound_first {
        let is_rewound = |it: &Device| it.query("SELECT 1 FROM stock", &[]).is_err();
        assert!((1..100).any(|steps| {
            stage.crash_after(&dan, steps, |_, _| {});
            is_rewound(&dan)
        }));
    }
    run(&ben, &note(circle, "about Eve"));
    stage.sync(&[&ben, &ben, &dan, &eve, &cleo]);
    assert_eq!(column(&cleo, NOTES), ["about Eve".into()]);
    assert_eq!(column(&eve, NOTES), [], "the removed member reads it");

    // Somebody who has never been in is added at the first try.
    (dan.add_members(circle, &[fay.user().unwrap()], false)).unwrap();
    stage.sync(&[&dan, &ben, &fay]);
    assert_eq!(column(&fay, NOTES), ["about Eve".into()]);
}

#[test]
fn an_add_that_is_sent_again_gives_no_key_to_a_member_whose_removal_was_forgotten() {
    lose_a_removal(Add::SentAgain, true, false);
}

#[test]
fn nor_does_it_if_its_author_had_rewound_before_the_remover() {
    lose_a_removal(Add::SentAgain, true, true);
}

#[test]
fn nor_does_an_add_that_is_given_back() {
    lose_a_removal(Add::GivenBack, true, false);
}

#[test]
fn an_add_that_was_never_sent_does_not_pass_for_having_seen_a_removal_that_is_given_back() {
    lose_a_removal(Add::NeverSent, false, false);
}

#[test]
fn nor_one_that_is_given_back_after_its_author_has_rewound() {
    lose_a_removal(Add::NeverSent, false, true);
}

#[test]
fn a_removal_that_the_backup_has_does_not_count_as_lost_because_both_logs_have_forgotten_it() {
    let (mut stage, mut signer, [ben, cleo, dan, ..], circle) = with_managers();
    let cleos = [cleo.user().unwrap()];
    ben.remove_members(circle, &cleos).unwrap();
    run(&ben, &note(circle, "dose"));
    let ada = stage.ada.clone();
    stage.sync(&[&ben, &dan, &ada]);
    // A relay sends a circle's snapshot with the store's.
    sign_snapshot(&mut stage, &mut signer, Audience::Store);
    stage.sync(&[&ada]);
    forget_removals(&mut stage, &mut signer, circle);
    let backup = stage.engine.backup();
    ben.rename_circle(circle, "Nights").unwrap();
    run(&ben, TAKE);
    stage.sync(&[&ben, &dan]);
    let add = dan.add_members(circle, &cleos, false).unwrap();

    restore(&mut stage, &backup);
    restart_and_trim(&mut stage);
    stage.sync(&[&ben, &dan, &ben, &cleo]);
    assert_eq!(outcome(&dan, add), "applied");
    assert_eq!(column(&cleo, NOTES), ["dose".into()]);
}

#[test]
fn a_returning_manager_tells_a_newcomer_from_a_member_whom_the_roster_has_forgotten() {
    let (mut stage, mut signer, [ben, cleo, dan, _, fay], circle) = with_managers();
    let backup = stage.engine.backup();
    (0..20).for_each(|_| run(&ben, TAKE));
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);
    forget_removals(&mut stage, &mut signer, circle);
    stage.sync(&[&ben]);
    crowd_out_old_changes(&mut stage, &ben);
    let_the_retention_pass(&mut stage, &ben);

    restore(&mut stage, &backup);
    restart(&mut stage);
    (dan.add_members(circle, &[fay.user().unwrap()], false)).unwrap();
    stage.sync(&[&dan, &ben]);
    run(&ben, &note(circle, "about Cleo"));
    stage.sync(&[&ben, &cleo, &fay]);
    assert_eq!(column(&cleo, NOTES), [], "the removed member reads it");
    assert_eq!(column(&fay, NOTES), ["about Cleo".into()]);
}

/// The restored log has forgotten a later position than Ben's had, and has opened an epoch with the same number.
#[test]
fn a_forgotten_removal_holds_although_the_restored_log_has_forgotten_further() {
    let (mut stage, mut signer, [ben, cleo, dan, eve, _], circle) = with_managers();
    let (ada, mut later_signer) = (stage.ada.clone(), hire_signer(&mut stage));
    stage.sync(&[&ben]);
    let manager = [later_signer.device.user().unwrap()];
    ben.add_members(circle, &manager, true).unwrap();
    stage.sync(&[&ben, &dan, &ada]);
    let (backup, eves) = (stage.engine.backup(), [eve.user().unwrap()]);
    dan.add_members(circle, &eves, false).unwrap();
    send_without_hearing_back(&mut stage, &dan);
    stage.sync(&[&ben]);
    ben.remove_members(circle, &eves).unwrap();
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben]);
    forget_removals(&mut stage, &mut signer, circle);
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    (0..20).for_each(|_| run(&ada, TAKE));
    stage.sync(&[&ada, &dan]);
    dan.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    run(&dan, &note(circle, "dose"));
    stage.sync(&[&dan, &ada]);
    sign_snapshot(&mut stage, &mut later_signer, Audience::Store);
    stage.sync(&[&ada]);
    forget_removals(&mut stage, &mut later_signer, circle);
    restart_and_trim(&mut stage);
    stage.sync(&[&ben]);
    run(&ben, &note(circle, "about Eve"));
    stage.sync(&[&ben, &eve, &dan]);
    assert!(column(&dan, NOTES).contains(&"about Eve".into()));
    assert_eq!(column(&eve, NOTES), [], "the removed member reads it");
}

#[test]
fn a_forgotten_removal_holds_although_only_a_plain_member_who_had_read_it_has_returned() {
    let (mut stage, mut signer, [ben, cleo, dan, eve, _], circle) = with_managers();
    let (backup, eves) = (stage.engine.backup(), [eve.user().unwrap()]);
    dan.add_members(circle, &eves, false).unwrap();
    send_without_hearing_back(&mut stage, &dan);
    stage.sync(&[&ben]);
    ben.remove_members(circle, &eves).unwrap();
    stage.sync(&[&ben, &cleo]);
    forget_removals(&mut stage, &mut signer, circle);
    stage.sync(&[&cleo]);
    crowd_out_old_changes(&mut stage, &cleo);
    let_the_retention_pass(&mut stage, &cleo);

    restore(&mut stage, &backup);
    restart(&mut stage);
    run(&cleo, &note(circle, "about Eve"));
    let _ = stage.sync_with(&cleo, |_, _| {});
    stage.sync(&[&dan, &eve]);
    assert_eq!(column(&eve, NOTES), [], "the removed member reads it");
}

// Known issue ops-3.
#[test]
#[should_panic(expected = "she is out")]
fn a_device_that_has_started_from_a_snapshot_does_not_remove_a_newcomer() {
    let (mut stage, mut signer, [ben, cleo, dan, _, fay], circle) = with_managers();
    let (ada, backup) = (stage.ada.clone(), stage.engine.backup());
    (0..20).for_each(|_| run(&ada, TAKE));
    stage.sync(&[&ada]);
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben, &ada]);
    sign_snapshot(&mut stage, &mut signer, Audience::Store);
    stage.sync(&[&ada]);
    forget_removals(&mut stage, &mut signer, circle);
    stage.sync(&[&ben, &ada]);
    // A new device starts from the snapshots.
    trim_past(&mut stage, position(&dan).next());
    stage.sync(&[&ben]);
    let phone = stage.link(&ben);
    stage.sync(&[&phone, &ada]);

    restore(&mut stage, &backup);
    (dan.add_members(circle, &[fay.user().unwrap()], false)).unwrap();
    stage.sync(&[&dan]);
    restart(&mut stage);
    stage.sync(&[&phone, &dan]);
    run(&dan, &note(circle, "welcome"));
    stage.sync(&[&dan, &fay]);
    assert_eq!(column(&fay, NOTES), ["welcome".into()], "she is out");
}
