//! Restoring what a relay has lost takes back nothing, and applies nothing twice.

use circlestore::{Allow, Audience, Device, Value};

use crate::{
    resuming::{resume, texts, try_sync},
    stage::{Stage, column, run},
};

const SCHEMA: &str = "
    CREATE TABLE item (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        id TEXT NOT NULL, a, b, total INTEGER /* merge: sum */,
        PRIMARY KEY (audience, id));";
const ITEMS: &str = "SELECT concat_ws(' ', id, a, b, total) FROM item ORDER BY id";
const LISTED: &str = "SELECT concat_ws(' ', content ->> 'id', change, obstacle) FROM circlestore_voided_rows ORDER BY 1";

/// Cleo makes the `lost` writes, which only Ben reads. Ada then resumes the store and the circle without them.
fn after_losing(is_in_circle: bool, lost: &[&str]) -> (Stage, [Device; 3], Audience) {
    let mut stage = Stage::with_schema(SCHEMA);
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    let circle = stage.circle(&ada, &[&ben, &cleo]);
    let audience = if is_in_circle {
        circle.into()
    } else {
        Audience::Store
    };
    for id in ["p", "q", "r", "s", "t"] {
        run(
            &ada,
            &format!("INSERT INTO item VALUES ('{audience}', '{id}', 0, 0, 100)"),
        );
    }
    stage.sync(&[&ada, &ben, &cleo]);
    let backup = stage.engine.backup();
    for sql in lost {
        run(&cleo, &sql.replace('$', &format!("'{audience}'")));
    }
    stage.sync(&[&cleo, &ben]);
    resume(&mut stage, &backup, &[]);
    ada.end_restart().unwrap();
    stage.sync(&[&ada]);
    (stage, [ada, ben, cleo], audience)
}

#[test]
fn only_what_the_lost_writes_changed_is_restored_and_later_changes_stand() {
    for is_in_circle in [false, true] {
        let lost = [
            "UPDATE item SET a = 1 WHERE id IN ('p', 'q')",
            "DELETE FROM item WHERE id = 'r'",
        ];
        let (mut stage, [ada, ben, cleo], audience) = after_losing(is_in_circle, &lost);
        run(
            &ada,
            "UPDATE item SET b = 2 WHERE id IN ('p', 's'); UPDATE item SET a = 2 WHERE id = 'q'",
        );
        run(&ada, "DELETE FROM item WHERE id = 't'");
        run(
            &ada,
            &format!("INSERT INTO item VALUES ('{audience}', 'u', 0, 0, 0)"),
        );
        stage.sync(&[&ada, &ben]);
        assert_eq!(texts(&ben, LISTED), ["p update", "q update", "r delete"]);

        assert_eq!(ben.restore_voided_rows(audience).unwrap().writes, []);
        (ada.revoke_with(&[cleo.user().unwrap()], &[], &[], Allow::DESTROY)).unwrap();
        stage.sync(&[&ada, &ben]);
        assert_eq!(ben.restore_voided_rows(audience).unwrap().left, 1);
        stage.sync(&[&ben, &ada]);
        assert_eq!(
            texts(&ada, ITEMS),
            ["p 1 2 100", "q 2 0 100", "s 0 2 100", "u 0 0 0"]
        );
        assert_eq!(texts(&ben, LISTED), ["q update ChangedSinceRead"]);
    }
}

#[test]
fn a_lost_sum_counts_once_whether_or_not_its_author_returns() {
    for returns in [true, false] {
        let take = "UPDATE item SET total = total - 10 WHERE id = 'p'";
        let (mut stage, [ada, ben, cleo], audience) = after_losing(false, &[take]);
        stage.sync(&[&ben]);
        assert_eq!(ben.restore_voided_rows(audience).unwrap().writes, []);
        assert_eq!(texts(&ben, LISTED), ["p update AuthorMayReturn"]);
        if !returns {
            (ada.revoke_with(&[cleo.user().unwrap()], &[], &[], Allow::DESTROY)).unwrap();
        }
        try_sync(&mut stage, &[&ada, &cleo, &ben]);
        assert_eq!(ben.restore_voided_rows(audience).unwrap().left, 0);
        stage.sync(&[&ben, &ada]);
        assert_eq!(texts(&ada, ITEMS)[0], "p 0 0 90");
    }
}

#[test]
fn a_lost_row_that_is_larger_than_a_write_is_restored() {
    let lost = [
        "INSERT INTO item VALUES ($, 'scan', randomblob(1500000), NULL, 0)",
        "UPDATE item SET b = randomblob(1500000) WHERE id = 'scan'",
    ];
    let (mut stage, [ada, ben, cleo], audience) = after_losing(false, &lost);
    (ada.revoke_with(&[cleo.user().unwrap()], &[], &[], Allow::DESTROY)).unwrap();
    stage.sync(&[&ada, &ben]);
    assert_eq!(ben.restore_voided_rows(audience).unwrap().left, 0);
    stage.sync(&[&ben, &ada]);
    let length = "SELECT length(a) + length(b) FROM item WHERE id = 'scan'";
    assert_eq!(column(&ada, length), [Value::from(3_000_000)]);
}

#[test]
fn a_revoked_device_lists_only_those_rows_of_a_circle_that_the_lost_writes_touched() {
    let lost = [
        "UPDATE item SET a = 1 WHERE id = 'p'",
        "DELETE FROM item WHERE id = 'r'",
    ];
    let (mut stage, [ada, ben, _], _) = after_losing(true, &lost);
    (ada.revoke_with(&[ben.user().unwrap()], &[], &[], Allow::DESTROY)).unwrap();
    try_sync(&mut stage, &[&ada, &ben]);
    assert!(ben.status().unwrap().revoked);
    assert_eq!(texts(&ben, LISTED), ["p", "r delete"]);
}

#[test]
fn a_lost_sum_stays_listed_and_whole_although_another_write_gives_the_same_value() {
    let take = "UPDATE item SET total = total - 1 WHERE id = 'p';";
    let lost = format!("{take} DELETE FROM item WHERE id = 'q'");
    let (mut stage, [ada, ben, cleo], audience) = after_losing(false, &[&lost]);
    run(&ada, take);
    stage.sync(&[&ada, &ben, &ben]);
    assert_eq!(ben.restore_voided_rows(audience).unwrap().writes, []);
    assert_eq!(
        texts(&ben, LISTED),
        ["p update ChangedSinceRead", "q delete AuthorMayReturn"]
    );
    stage.sync(&[&cleo, &ada]);
    assert_eq!(texts(&ada, ITEMS)[..2], ["p 0 0 98", "r 0 0 100"]);
}
