//! Restoring what a relay has lost takes back nothing, and applies nothing twice.

use circlestore::{Allow, Audience, CheckpointRules, Device, ItemState, Value};

use crate::{
    resuming::{outcome, resume, texts, try_sync, write},
    stage::{Stage, column, eager, run},
};

mod once;

const SCHEMA: &str = "
    CREATE TABLE item (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        id TEXT NOT NULL, a, b, total INTEGER /* merge: sum */,
        PRIMARY KEY (audience, id));
    CREATE TABLE bed (patient TEXT PRIMARY KEY, number INTEGER UNIQUE);
    CREATE TABLE setting ( /* merge: upsert */ id TEXT PRIMARY KEY, body TEXT);
    CREATE TABLE memo (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        id TEXT NOT NULL, body TEXT, PRIMARY KEY (audience, id));
    CREATE TABLE remark ( /* write: author(author) */ id TEXT PRIMARY KEY, author TEXT NOT NULL REFERENCES circlestore_users);";
const ITEMS: &str = "SELECT concat_ws(' ', id, a, b, total) FROM item ORDER BY id";
const LISTED: &str = "SELECT concat_ws(' ', content ->> 'id', change, obstacle) FROM circlestore_voided_rows ORDER BY 1";

/// Cleo makes the `lost` writes, which only Ben reads. Ada then resumes the store and the circle without them.
fn after_losing(is_in_circle: bool, lost: &[&str]) -> (Stage, [Device; 3], Audience) {
    after_losing_all_of(is_in_circle, |_, [_, _, cleo], audience| {
        run_each(cleo, audience, lost);
    })
}

/// `$` stands for the audience.
fn run_each(device: &Device, audience: Audience, writes: &[&str]) {
    for sql in writes {
        run(device, &sql.replace('$', &format!("'{audience}'")));
    }
}

fn revoke(stage: &mut Stage, device: &Device) {
    let ada = stage.ada.clone();
    (ada.revoke_with(&[device.user().unwrap()], &[], &[], Allow::DESTROY)).unwrap();
    stage.sync(&[&ada]);
}

/// The same for whatever Ada's laptop, Ben and Cleo do. The laptop is then revoked.
fn after_losing_all_of(
    is_in_circle: bool,
    lost: impl FnOnce(&mut Stage, [&Device; 3], Audience),
) -> (Stage, [Device; 3], Audience) {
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
    run(&ada, "INSERT INTO bed VALUES ('a', 1), ('z', 2)");
    let laptop = stage.link(&ada);
    stage.sync(&[&laptop, &ada, &ben, &cleo]);
    let backup = stage.engine.backup();
    lost(&mut stage, [&laptop, &ben, &cleo], audience);
    stage.sync(&[&cleo, &ben]);
    resume(&mut stage, &backup, &[]);
    ada.end_restart().unwrap();
    stage.sync(&[&ada]);
    ada.revoke(&[], &[laptop.id()]).unwrap();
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
        assert_eq!(ben.restore_voided_rows(audience).unwrap().left, Some(1));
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
        assert_eq!(ben.restore_voided_rows(audience).unwrap().left, Some(0));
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
    assert_eq!(ben.restore_voided_rows(audience).unwrap().left, Some(0));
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

#[test]
fn a_restored_row_that_is_then_deleted_stays_deleted_when_its_author_returns() {
    for is_in_circle in [false, true] {
        let lost = ["INSERT INTO item VALUES ($, 'new', 1, 1, 0)"];
        let mut insert = None;
        let (mut stage, [ada, ben, cleo], audience) =
            after_losing_all_of(is_in_circle, |_, [_, _, cleo], audience| {
                insert = Some(write(cleo, "INSERT INTO bed VALUES ('new', 3)"));
                run_each(cleo, audience, &lost[..usize::from(is_in_circle)]);
            });
        stage.sync(&[&ben]);
        assert_eq!(
            ben.restore_voided_rows(Audience::Store).unwrap().left,
            Some(0)
        );
        // A row with a sum waits for its author, so Ben types that one in.
        run_each(&ben, audience, &lost);
        stage.sync(&[&ben, &ada]);
        run(&ada, "DELETE FROM bed WHERE patient = 'new'");
        run(&ada, "DELETE FROM item WHERE id = 'new'");
        stage.sync(&[&ada, &cleo, &ada]);

        let new = "SELECT id FROM item WHERE id = 'new' UNION ALL SELECT patient FROM bed WHERE number = 3";
        assert_eq!(column(&ada, new), []);
        let lost = (ItemState::Lost, Some("DuplicateKey".into()));
        assert_eq!(outcome(&cleo, insert.unwrap()), lost);
    }
}

#[test]
fn a_lost_insert_still_follows_the_lost_delete_that_had_freed_its_key() {
    let (mut stage, [ada, ben, cleo], _) =
        after_losing_all_of(false, |stage, [_, ben, cleo], _| {
            run(ben, "DELETE FROM bed WHERE patient = 'a'");
            stage.sync(&[ben, cleo]);
            run(cleo, "INSERT INTO bed VALUES ('a', 7)");
        });
    stage.sync(&[&ben, &cleo, &ada]);
    let number = "SELECT number FROM bed WHERE patient = 'a'";
    assert_eq!(column(&ada, number), [Value::from(7)]);
}

#[test]
fn a_list_is_restored_although_later_checkpoints_were_published_before_its_device_returned() {
    for is_in_circle in [false, true] {
        let lost = ["UPDATE item SET a = 1 WHERE id = 'p'"];
        let (mut stage, [ada, ben, cleo], audience) = after_losing(is_in_circle, &lost);
        revoke(&mut stage, &cleo);
        let dan = stage.hire("Dan");
        ada.set_admin(dan.user().unwrap(), true).unwrap();
        if let Some(circle) = audience.circle() {
            (ada.add_members(circle, &[dan.user().unwrap()], true)).unwrap();
        }
        stage.sync(&[&ada, &dan]);
        stage.rules = CheckpointRules {
            keeper: true,
            ..eager()
        };
        for b in ["randomblob(500000)"; 8].into_iter().chain(["2"]) {
            run(&ada, &format!("UPDATE item SET b = {b} WHERE id = 'q'"));
            stage.sync(&[&ada]);
        }
        for device in [&ada, &dan, &ada, &dan] {
            stage.follow(device, 100, |_, _| {});
        }
        stage.rules = CheckpointRules::default();

        stage.sync(&[&ben]);
        assert_eq!(texts(&ben, LISTED), ["p update"]);
        assert_eq!(ben.restore_voided_rows(audience).unwrap().left, Some(0));
        stage.sync(&[&ben, &ada]);
        assert_eq!(texts(&ada, ITEMS)[..2], ["p 1 0 100", "q 0 2 100"]);
    }
}

fn after_losing_a_migration(
    is_in_circle: bool,
    migration: &str,
    lost: &[&str],
) -> (Stage, [Device; 2], Audience) {
    let (mut stage, [ada, ben, cleo], audience) =
        after_losing_all_of(is_in_circle, |stage, [laptop, _, cleo], audience| {
            laptop.migrate_with(migration, Allow::DESTROY).unwrap();
            stage.sync(&[laptop, cleo]);
            run_each(cleo, audience, lost);
        });
    revoke(&mut stage, &cleo);
    stage.sync(&[&ben]);
    (stage, [ada, ben], audience)
}

#[test]
fn after_a_lost_migration_only_the_rows_that_need_it_wait_until_it_is_made_again() {
    const MIGRATION: &str = "ALTER TABLE item RENAME a TO first; ALTER TABLE item ADD c DEFAULT 5;
                             ALTER TABLE item RENAME TO thing";
    for is_in_circle in [false, true] {
        let lost = [
            "UPDATE thing SET first = 1 WHERE id = 'p'",
            "UPDATE thing SET c = 6 WHERE id = 'q'",
            "DELETE FROM thing WHERE id = 'r'",
            "INSERT INTO thing VALUES ($, 'u', 3, 3, 3, 7)",
        ];
        let (mut stage, [ada, ben], audience) =
            after_losing_a_migration(is_in_circle, MIGRATION, &lost);
        assert_eq!(ben.restore_voided_rows(audience).unwrap().left, Some(2));
        assert_eq!(
            texts(&ben, LISTED),
            ["q update SchemaChanged", "u insert SchemaChanged"]
        );

        stage.sync(&[&ben, &ada]);
        ada.migrate_with(MIGRATION, Allow::DESTROY).unwrap();
        stage.sync(&[&ada, &ben]);
        assert_eq!(ben.restore_voided_rows(audience).unwrap().left, Some(0));
        stage.sync(&[&ben, &ada]);
        assert_eq!(
            texts(&ada, "SELECT id || first || c FROM thing ORDER BY id"),
            ["p15", "q06", "s05", "t05", "u37"]
        );
    }
}

#[test]
fn values_that_a_lost_migration_had_converted_are_not_converted_twice() {
    const MIGRATION: &str = "UPDATE item SET a = a + 1000";
    for is_in_circle in [false, true] {
        let lost = ["UPDATE item SET a = 1005 WHERE id = 'p'"];
        let (mut stage, [ada, ben], audience) =
            after_losing_a_migration(is_in_circle, MIGRATION, &lost);
        assert_eq!(ben.restore_voided_rows(audience).unwrap().writes, []);

        ada.migrate_with(MIGRATION, Allow::DESTROY).unwrap();
        stage.sync(&[&ada, &ben]);
        assert_eq!(ben.restore_voided_rows(audience).unwrap().left, Some(0));
        stage.sync(&[&ben, &ada]);
        assert_eq!(texts(&ada, ITEMS)[..2], ["p 1005 0 100", "q 1000 0 100"]);
    }
}

#[test]
fn rows_that_a_lost_migration_had_given_other_keys_are_not_taken_for_deleted() {
    const MIGRATION: &str = "CREATE TABLE new (patient TEXT PRIMARY KEY, number INTEGER UNIQUE);
        INSERT INTO new SELECT upper(patient), number FROM bed; DROP TABLE bed; ALTER TABLE new RENAME TO bed";
    let (mut stage, [ada, ben], audience) = after_losing_a_migration(false, MIGRATION, &[]);
    assert_eq!(ben.restore_voided_rows(audience).unwrap().writes, []);
    ada.migrate_with(MIGRATION, Allow::DESTROY).unwrap();
    stage.sync(&[&ada, &ben]);
    let restored = ben.restore_voided_rows(audience).unwrap();
    assert_eq!((restored.writes, restored.left), (vec![], Some(0)));
}

#[test]
fn what_is_still_missing_of_a_sum_is_restored_after_another_author_has_returned() {
    for is_in_circle in [false, true] {
        let (mut stage, [ada, ben, cleo], audience) =
            after_losing_all_of(is_in_circle, |_, [_, ben, cleo], _| {
                run(ben, "UPDATE item SET total = total - 1 WHERE id < 'r'");
                run(cleo, "UPDATE item SET total = total - 10 WHERE id = 'p'");
            });
        revoke(&mut stage, &cleo);
        stage.sync(&[&ben]);
        assert_eq!(texts(&ben, LISTED), ["p update"]);
        assert_eq!(ben.restore_voided_rows(audience).unwrap().left, Some(0));
        stage.sync(&[&ben, &ada]);
        assert_eq!(texts(&ada, ITEMS)[..2], ["p 0 0 89", "q 0 0 99"]);
    }
}

#[test]
fn two_rows_that_had_swapped_a_unique_value_come_back_although_another_cannot() {
    let lost = [
        "UPDATE bed SET number = number + 10",
        "UPDATE bed SET number = 13 - number",
        "INSERT INTO bed VALUES ('m', 3)",
    ];
    let (mut stage, [ada, ben, cleo], audience) = after_losing(false, &lost);
    run(&ada, "INSERT INTO bed VALUES ('n', 3)");
    revoke(&mut stage, &cleo);
    stage.sync(&[&ben]);
    assert_eq!(ben.restore_voided_rows(audience).unwrap().left, Some(1));
    stage.sync(&[&ben, &ada]);
    let beds = "SELECT patient || number FROM bed ORDER BY 1";
    assert_eq!(texts(&ada, beds), ["a2", "n3", "z1"]);
}

#[test]
fn a_revoked_device_lists_only_the_touched_rows_of_the_store_or_of_a_circle_with_checkpoints() {
    for is_in_circle in [false, true] {
        let (mut stage, [_, ben, _], _) =
            after_losing_all_of(is_in_circle, |stage, [_, ben, cleo], _| {
                run(cleo, "UPDATE item SET a = 1 WHERE id = 'p'");
                run(cleo, "DELETE FROM item WHERE id = 'r'");
                stage.rules = eager();
                for device in [cleo, ben] {
                    stage.follow(device, 100, |_, _| {});
                }
                stage.rules = CheckpointRules::default();
            });
        revoke(&mut stage, &ben);
        try_sync(&mut stage, &[&ben]);
        assert!(ben.status().unwrap().revoked);
        assert_eq!(texts(&ben, LISTED), ["p", "r delete"]);
    }
}

#[test]
fn a_revoked_device_that_is_far_ahead_of_the_source_keeps_each_lost_row_and_no_other() {
    for is_in_circle in [false, true] {
        let lost = [
            "UPDATE item SET a = 1 WHERE id = 'p'",
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 33000)
             INSERT INTO memo SELECT $, i, NULL FROM n",
        ];
        let (mut stage, [_, _, cleo], _) = after_losing(is_in_circle, &lost);
        revoke(&mut stage, &cleo);
        try_sync(&mut stage, &[&cleo]);
        assert!(cleo.status().unwrap().revoked);
        let listed = texts(&cleo, LISTED);
        assert_eq!((listed.len(), listed.last()), (33_001, Some(&"p".into())));
    }
}

#[test]
fn a_device_that_is_revoked_before_it_has_compared_its_list_keeps_no_untouched_row() {
    let (mut stage, [_, ben, _], _) =
        after_losing(false, &["UPDATE item SET a = 1 WHERE id = 'p'"]);
    // It follows the resume, which lists all its rows, and is cut off before it has read the store again.
    let has_listed_all = (1..50).any(|steps| {
        stage.crash_after(&ben, steps, |_, _| {});
        texts(&ben, LISTED).len() > 1
    });
    assert!(has_listed_all);
    revoke(&mut stage, &ben);
    try_sync(&mut stage, &[&ben]);
    assert!(ben.status().unwrap().revoked);
    assert_eq!(texts(&ben, LISTED), ["p"]);
}

#[test]
fn rows_that_need_a_lost_migration_are_restored_although_others_ran_before_it_was_made_again() {
    const LOST: &str = "ALTER TABLE item ADD c";
    for (other, restored) in [
        ("CREATE INDEX by_body ON setting (body)", true),
        ("UPDATE bed SET number = number + 10", true),
        ("ALTER TABLE item ADD d DEFAULT 1", true),
        ("UPDATE item SET a = a + 1000", false),
        ("ALTER TABLE item RENAME a TO x", false),
    ] {
        for is_in_circle in [false, true] {
            let lost = ["INSERT INTO item VALUES ($, 'u', 1, 2, 3, 4)"];
            let (mut stage, [ada, ben], audience) =
                after_losing_a_migration(is_in_circle, LOST, &lost);
            for migration in [other, LOST] {
                ada.migrate_with(migration, Allow::DESTROY).unwrap();
                stage.sync(&[&ada, &ben]);
            }
            let left = ben.restore_voided_rows(audience).unwrap().left;
            assert_eq!(left, Some(usize::from(!restored)), "{other}");
            stage.sync(&[&ben, &ada]);
            let row = texts(&ada, "SELECT b || total || c FROM item WHERE id = 'u'");
            assert_eq!(row, ["234"][..usize::from(restored)], "{other}");
        }
    }
}

#[test]
fn a_delete_that_is_sent_before_its_rows_lost_insert_is_kept_as_a_conflict() {
    for (is_in_circle, was_saved) in [(false, true), (true, true), (false, false)] {
        const DELETE: &str = "DELETE FROM item WHERE id IN ('p', 'new')";
        let mut delete = None;
        let (mut stage, [ada, ben, cleo], _) =
            after_losing_all_of(is_in_circle, |stage, [_, ben, cleo], audience| {
                run_each(
                    cleo,
                    audience,
                    &["INSERT INTO item VALUES ($, 'new', 1, 1, 0)"],
                );
                stage.sync(&[cleo, ben]);
                delete = was_saved.then(|| write(ben, DELETE));
            });
        let delete = delete.unwrap_or_else(|| write(&ben, DELETE));
        stage.sync(&[&ben, &cleo, &ada]);
        let conflicts =
            "SELECT concat_ws(' ', content ->> 'id', change, error) FROM circlestore_conflicts";
        assert_eq!(texts(&ada, conflicts), ["new delete RowDeleted"]);

        ada.restore_conflicts(delete, None).unwrap();
        stage.sync(&[&ada, &ben]);
        assert_eq!(
            texts(&ben, "SELECT id FROM item ORDER BY 1"),
            ["q", "r", "s", "t"]
        );
    }
}
