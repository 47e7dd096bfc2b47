//! A circle's copy outlasts the loss of a migration whose columns it has not used.

use circlestore::Device;

use crate::{
    restores::with_team,
    resuming::{NOTES, VOIDED, note, resume, settle, texts, try_sync},
    stage::{Stage, column, run},
};

/// The store resumes without a column of `note`. Ben returns afterwards, with a note that is newer than that column.
pub(super) fn late_member_after_losing(column: &str, edits: &[&str]) -> Device {
    let (mut stage, [ada, ben]) = resume_without(&format!("ALTER TABLE note ADD {column}"), edits);
    bring_back(&mut stage, &ada, &ben);
    ben
}

fn resume_without(migration: &str, edits: &[&str]) -> (Stage, [Device; 2]) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let laptop = stage.link(&ada);
    stage.sync(&[&laptop, &ada]);
    let backup = stage.engine.backup();
    laptop.migrate(migration).unwrap();
    stage.sync(&[&laptop, &cleo]);
    run(&cleo, &note(circle, "dose"));
    for edit in edits {
        run(&cleo, edit);
    }
    stage.sync(&[&cleo, &ben]);
    resume(&mut stage, &backup, &[]);
    (stage, [ada, ben])
}

fn bring_back(stage: &mut Stage, ada: &Device, ben: &Device) {
    try_sync(stage, &[ben]);
    ada.end_restart().unwrap();
    settle(stage, &[ben, ada]);
}

#[test]
fn a_circles_copy_outlasts_a_lost_column_that_it_never_used() {
    for column in [
        "extra",
        "extra TEXT NOT NULL DEFAULT 'it''s'",
        "extra INTEGER DEFAULT 0",
        "extra BOOLEAN NOT NULL DEFAULT FALSE",
        "extra INTEGER DEFAULT '0'",
        "extra REAL DEFAULT 0",
        "extra TEXT DEFAULT 7",
    ] {
        let ben = late_member_after_losing(column, &[]);
        assert_eq!(texts(&ben, NOTES), ["dose"], "{column}");
    }
}

#[test]
fn a_value_in_a_lost_column_stays_listed_although_it_collates_like_the_default() {
    let edit = "UPDATE note SET extra = 'NONE'";
    let ben = late_member_after_losing("extra TEXT COLLATE NOCASE DEFAULT 'none'", &[edit]);
    let listed = "SELECT 1 FROM circlestore_voided_rows WHERE instr(content, 'NONE')";
    assert_eq!(column(&ben, listed).len(), 1);
}

#[test]
fn a_value_in_a_lost_column_stays_listed_although_it_is_the_same_number_as_the_default() {
    let ben = late_member_after_losing("extra DEFAULT 0", &["UPDATE note SET extra = 0.0"]);
    let listed = "SELECT 1 FROM circlestore_voided_rows WHERE instr(content, '0.0')";
    assert_eq!(column(&ben, listed).len(), 1);
}

#[test]
fn a_column_that_takes_a_lost_ones_number_gets_none_of_its_values() {
    for is_added_before_ben_returns in [true, false] {
        let (mut stage, [ada, ben]) =
            resume_without("ALTER TABLE note ADD extra TEXT DEFAULT 'lost'", &[]);
        let add = |stage: &mut Stage| {
            ada.migrate("ALTER TABLE note ADD other TEXT DEFAULT 'new'")
                .unwrap();
            try_sync(stage, &[&ada]);
        };
        if is_added_before_ben_returns {
            add(&mut stage);
        }
        bring_back(&mut stage, &ada, &ben);
        if !is_added_before_ben_returns {
            add(&mut stage);
        }
        let tablet = stage.link(&ben);
        settle(&mut stage, &[&ada, &ben, &tablet]);
        for device in [&ben, &tablet] {
            let notes = texts(device, "SELECT body || ' ' || other FROM note");
            assert_eq!(notes, ["dose new"], "{is_added_before_ben_returns}");
        }
    }
}

#[test]
fn a_note_that_follows_any_lost_migration_is_back_or_listed_and_devices_agree() {
    for migration in [
        "CREATE UNIQUE INDEX once ON note (audience, body)",
        "ALTER TABLE note ADD extra; UPDATE note SET extra = body",
        "ALTER TABLE note ADD extra INTEGER NOT NULL DEFAULT 0 /* merge: sum */",
        "ALTER TABLE stock ADD extra",
    ] {
        let (mut stage, [ada, ben]) = resume_without(migration, &[]);
        bring_back(&mut stage, &ada, &ben);
        let tablet = stage.link(&ben);
        settle(&mut stage, &[&ada, &ben, &tablet]);
        assert_eq!(texts(&tablet, NOTES), texts(&ben, NOTES), "{migration}");
        let kept = [NOTES, VOIDED].map(|it| texts(&ben, it)).concat();
        assert!(kept.contains(&"dose".into()), "{migration}");
    }
}
