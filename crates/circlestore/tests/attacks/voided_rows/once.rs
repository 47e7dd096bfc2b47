//! A lost change is made once, by its author or by one restore, whatever has become of its row in between.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use circlestore::{Allow, Audience, Device, Entropy, ItemState, SystemEntropy};

use super::{ITEMS, LISTED, after_losing, after_losing_all_of, revoke};
use crate::{
    forgetting::Ahead,
    resuming::{outcome, texts, write},
    stage::{Stage, column, run},
};

const BEDS: &str = "SELECT patient || number FROM bed WHERE number > 2 ORDER BY 1";
const MEMOS: &str = "SELECT iif(audience = 'store', 'store', 'circle') FROM memo";
const CONFLICTS: &str = "SELECT error FROM circlestore_conflicts";
const NEW_BED: &str = "INSERT INTO bed VALUES ('m', 3)";
const NEW_MEMO: &str = "INSERT INTO memo VALUES ('store', 'm', 'private')";
const NONE: [&str; 0] = [];

fn restore_all(stage: &mut Stage, device: &Device, audience: Audience) {
    stage.sync(&[device]);
    assert_eq!(device.restore_voided_rows(audience).unwrap().left, Some(0));
    stage.sync(&[device, &stage.ada.clone()]);
}

fn move_memo(device: &Device) -> Audience {
    let circle = texts(device, "SELECT id FROM circlestore_circles")[0].parse();
    let circle = circle.unwrap();
    (device.move_row("memo", &["m".into()], Audience::Store, circle)).unwrap();
    circle
}

#[test]
fn a_restored_row_that_is_moved_into_a_circle_leaves_nothing_in_the_store_when_its_author_returns()
{
    let (mut stage, [ada, ben, cleo], store) = after_losing(false, &[NEW_MEMO]);
    restore_all(&mut stage, &ben, store);
    move_memo(&ada);
    stage.sync(&[&ada, &cleo, &ada]);
    assert_eq!(texts(&ada, MEMOS), ["circle"]);
    assert_eq!(texts(&ada, CONFLICTS), NONE);
}

#[test]
fn a_restored_row_stays_under_its_new_key_or_deleted_by_a_migration() {
    for is_migrated in [false, true] {
        let (mut stage, [ada, ben, cleo], store) = after_losing(false, &[NEW_BED]);
        restore_all(&mut stage, &ben, store);
        if is_migrated {
            (ada.migrate_with("DELETE FROM bed WHERE number = 3", Allow::DESTROY)).unwrap();
        } else {
            run(
                &ada,
                "UPDATE bed SET patient = 'n', number = 4 WHERE number = 3",
            );
        }
        stage.sync(&[&ada, &cleo, &ada]);
        assert_eq!(texts(&ada, BEDS), ["n4"][..usize::from(!is_migrated)]);
    }
}

#[test]
fn a_correction_to_a_restored_row_outlasts_its_authors_upsert_and_update() {
    let lost = [
        "INSERT INTO setting VALUES ('dose', '5')",
        "UPDATE setting SET body = '6'",
    ];
    for count in [1, 2] {
        let (mut stage, [ada, ben, cleo], store) = after_losing(false, &lost[..count]);
        restore_all(&mut stage, &ben, store);
        run(&ada, "UPDATE setting SET body = '2'");
        stage.sync(&[&ada, &cleo, &ada]);
        assert_eq!(texts(&ada, "SELECT body FROM setting"), ["2"]);
    }
}

#[test]
fn a_restored_row_is_not_merged_into_although_a_migration_has_given_it_another_key() {
    const MIGRATION: &str = "CREATE TABLE new ( /* merge: upsert */ id TEXT PRIMARY KEY, body TEXT);
        INSERT INTO new SELECT upper(id), body FROM setting; DROP TABLE setting; ALTER TABLE new RENAME TO setting";
    let lost = ["INSERT INTO setting VALUES ('dose', '5')"];
    let (mut stage, [ada, ben, cleo], store) = after_losing(false, &lost);
    restore_all(&mut stage, &ben, store);
    ada.migrate_with(MIGRATION, Allow::DESTROY).unwrap();
    stage.sync(&[&ada]);
    run(&ada, "UPDATE setting SET body = '2'");
    stage.sync(&[&ada, &cleo, &ada]);
    assert_eq!(texts(&ada, "SELECT id || body FROM setting"), ["DOSE2"]);
    assert_eq!(texts(&ada, CONFLICTS), ["SchemaChanged"]);
}

#[test]
fn a_row_that_was_restored_in_its_last_place_does_not_come_back_in_its_first() {
    let lost = [
        NEW_BED,
        "UPDATE bed SET patient = 'n', number = 4 WHERE number = 3",
    ];
    let (mut stage, [ada, ben, cleo], store) = after_losing(false, &lost);
    restore_all(&mut stage, &ben, store);
    stage.sync(&[&cleo, &ada]);
    assert_eq!(texts(&ada, BEDS), ["n4"]);

    let mut circle = Audience::Store;
    let (mut stage, [ada, ben, cleo], _) = after_losing_all_of(false, |_, [_, _, cleo], _| {
        run(cleo, NEW_MEMO);
        circle = move_memo(cleo);
    });
    restore_all(&mut stage, &ben, circle);
    stage.sync(&[&cleo, &ada]);
    assert_eq!(texts(&ada, MEMOS), ["circle"]);
}

#[test]
fn what_a_restore_has_left_out_or_never_read_still_comes_back_with_its_author() {
    let (mut stage, [ada, ben, cleo], store) =
        after_losing_all_of(false, |stage, [_, ben, cleo], _| {
            run(cleo, NEW_BED);
            run(cleo, "INSERT INTO remark VALUES ('r', circlestore_user())");
            stage.sync(&[cleo, ben]);
        });
    run(&cleo, "UPDATE bed SET number = 4 WHERE number = 3");
    stage.sync(&[&ben]);
    assert_eq!(ben.restore_voided_rows(store).unwrap().left, Some(1));
    stage.sync(&[&ben, &cleo, &ada]);
    assert_eq!(texts(&ada, "SELECT id FROM remark"), ["r"]);
    assert_eq!(texts(&ada, BEDS), ["m4"]);
}

#[test]
fn a_restore_that_waits_offline_gives_way_to_the_author() {
    let (mut stage, [ada, ben, cleo], store) = after_losing(false, &[NEW_MEMO]);
    stage.sync(&[&ben]);
    let restore = ben.restore_voided_rows(store).unwrap().writes[0];
    stage.sync(&[&cleo, &ada]);
    move_memo(&ada);
    stage.sync(&[&ada, &ben, &ada]);
    assert_eq!(texts(&ada, MEMOS), ["circle"]);
    assert_eq!(outcome(&ben, restore).0, ItemState::Lost);
}

#[test]
fn two_devices_restore_one_change_once_although_its_row_gets_its_old_value_back() {
    let changes = [
        ("total = total + 5", "total = total - 5"),
        ("a = 1", "a = 0"),
    ];
    for (is_in_circle, is_offline) in [(false, false), (true, false), (false, true)] {
        for (lost, later) in changes {
            let update = |set| format!("UPDATE item SET {set} WHERE id = 'p'");
            let mut phone = None;
            let (mut stage, [ada, ben, cleo], audience) =
                after_losing_all_of(is_in_circle, |stage, [_, ben, cleo], _| {
                    let phone = phone.insert(stage.link(ben));
                    stage.sync(&[ben, phone, &stage.ada.clone()]);
                    run(cleo, &update(lost));
                    stage.sync(&[cleo, phone]);
                });
            let phone = phone.unwrap();
            revoke(&mut stage, &cleo);
            stage.sync(&[&phone]);
            assert_eq!(texts(&phone, LISTED), ["p update"]);
            if is_offline {
                assert_eq!(phone.restore_voided_rows(audience).unwrap().left, Some(0));
            }
            restore_all(&mut stage, &ben, audience);
            run(&ada, &update(later));
            stage.sync(&[&ada, &phone]);

            let again = phone.restore_voided_rows(audience).unwrap();
            assert_eq!((again.writes, again.left), (vec![], Some(0)));
            stage.sync(&[&phone, &ada]);
            assert_eq!(texts(&ada, ITEMS)[0], "p 0 0 100");
        }
    }
}

/// voided-1.
#[test]
fn a_restored_row_stays_deleted_although_its_author_returns_after_the_retention() {
    const DAY: Duration = Duration::from_secs(24 * 60 * 60);
    let mut insert = None;
    let (mut stage, [ada, ben, cleo], store) = after_losing_all_of(false, |_, [_, _, cleo], _| {
        insert = Some(write(cleo, NEW_BED));
    });
    restore_all(&mut stage, &ben, store);
    stage.relay.set_unix_ms(SystemEntropy.unix_ms());
    let clock = Arc::new(Ahead::default());
    let dan = stage.hire_with("Dan", clock.clone());
    run(&dan, "DELETE FROM bed WHERE number = 3");
    stage.sync(&[&dan]);
    for _ in 0..9 {
        clock.0.fetch_add(DAY.as_millis() as u64, Relaxed);
        stage.relay.advance(DAY);
        stage.sync(&[&dan, &dan]);
    }
    assert_eq!(column(&dan, "SELECT 1 FROM circlestore_deletions"), []);

    stage.sync(&[&cleo, &ben, &ada]);
    assert_eq!(texts(&ada, BEDS), NONE);
    assert_eq!(outcome(&cleo, insert.unwrap()).0, ItemState::Lost);
}
