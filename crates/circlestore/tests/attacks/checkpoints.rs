//! A member who publishes checkpoints that state the true digest, which is all that witnesses
//! check.

use circlestore::{CheckpointRules, CircleId, Device, SyncStatus};
use circlestore_protocol::{
    Body, Chain, Hash, Manifest, UserId, Write, WriteKind, codec::encode, message::ToRelay,
};

use crate::{
    mallory::Mallory,
    stage::{Stage, column, eager, run},
};

fn add_notes(device: &Device, circle: CircleId, count: usize) {
    let numbers =
        format!("WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})");
    run(
        device,
        &format!("{numbers} INSERT INTO note (audience) SELECT '{circle}' FROM n"),
    );
}

/// Mallory's device publishes what is due, and she alters each manifest on its way out.
fn publish(stage: &mut Stage, mallory: &Mallory, alter: impl Fn(&mut Manifest)) {
    publish_with(stage, mallory, alter, |_| {});
}

fn publish_with(
    stage: &mut Stage,
    mallory: &Mallory,
    alter: impl Fn(&mut Manifest),
    alter_sealed: impl Fn(&mut Vec<u8>),
) {
    let quiet = std::mem::replace(&mut stage.rules, eager());
    let meddle = |_: &mut Stage, messages: &mut Vec<ToRelay>| {
        for message in messages {
            if let ToRelay::Submit { submission, .. } = message
                && let Body::Write(Write {
                    kind: WriteKind::Manifest(manifest),
                    ..
                }) = &mut submission.entry.body
            {
                alter(manifest);
                mallory.reseal(&mut submission.entry, &alter_sealed);
                mallory.sign(&mut submission.entry);
            }
        }
    };
    assert_eq!(
        stage.sync_with(&mallory.device, meddle).unwrap(),
        SyncStatus::Current
    );
    stage.rules = quiet;
    // Ada finds the digest true, and vouches.
    stage.sync(&[&stage.ada.clone()]);
}

fn assert_a_newcomer_loads(stage: &mut Stage, circle: CircleId, notes: i64) -> Device {
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    ada.add_members(circle, &[ben.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ada, &ben]);
    assert_eq!(column(&ben, "SELECT count(*) FROM note"), [notes.into()]);
    ben
}

fn circle_with_mallory() -> (Stage, Mallory, CircleId) {
    let mut stage = Stage::new();
    let (mut mallory, ada) = (Mallory::hired(&mut stage), stage.ada.clone());
    let circle = stage.circle(&ada, &[&mallory.device]);
    add_notes(&ada, circle, 1000);
    stage.sync(&[&ada, &mallory.device]);
    mallory.rosters(&stage);
    (stage, mallory, circle)
}

/// An admin's migration takes out the secret notes. A relay counts the writes between two full checkpoints.
#[test]
fn the_time_of_a_circles_next_full_checkpoint_does_not_count_the_rows_that_a_migration_has_left() {
    let writes_until_the_next = |secret: u32| {
        let mut stage = Stage::new();
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        let circle = stage.circle(&ben, &[]);
        for id in 0..30 {
            run(
                &ben,
                &format!("INSERT INTO note VALUES ('{circle}', {id}, {id} < {secret})"),
            );
        }
        stage.sync(&[&ben]);
        let ddl = "DELETE FROM note WHERE body = '1'";
        ada.migrate_with(ddl, circlestore::Allow::DESTROY).unwrap();
        stage.sync(&[&ada, &ben]);
        assert_eq!(
            column(&ben, "SELECT id FROM note").len() as u32,
            30 - secret
        );
        stage.rules = circlestore::CheckpointRules {
            delta_weight: 1000,
            ..eager()
        };
        let manifests = |stage: &Stage| {
            let records = stage.engine.full_records(ada.store());
            let writes = records.iter().filter_map(|it| it.record.entry.write());
            writes.filter(|it| it.manifest().is_some()).count()
        };
        let write = "UPDATE note SET body = hex(randomblob(4)) WHERE id = '29'";
        (0..100).position(|_| {
            run(&ben, write);
            stage.sync(&[&ben]);
            manifests(&stage) > 1
        })
    };
    assert_eq!(
        writes_until_the_next(1).unwrap(),
        writes_until_the_next(7).unwrap()
    );
}

#[test]
fn a_full_checkpoint_with_no_runs_does_not_keep_a_newcomer_loading_for_ever() {
    let (mut stage, mallory, circle) = circle_with_mallory();
    publish(&mut stage, &mallory, |manifest| manifest.runs.clear());
    assert_a_newcomer_loads(&mut stage, circle, 1000);
}

#[test]
fn a_full_checkpoint_that_names_a_chunk_twice_does_not_keep_a_newcomer_loading_for_ever() {
    let (mut stage, mallory, circle) = circle_with_mallory();
    add_notes(&mallory.device, circle, 9000);
    publish(&mut stage, &mallory, |manifest| {
        let first = manifest.runs[0][0];
        manifest.runs[0].push(first);
    });
    assert_a_newcomer_loads(&mut stage, circle, 10_000);
}

#[test]
fn more_empty_deltas_than_a_loader_can_refuse_do_not_keep_it_loading_for_ever() {
    let (mut stage, mallory, circle) = circle_with_mallory();
    publish(&mut stage, &mallory, |_| {});
    let full_checkpoint = stage.engine.full_records(stage.ada.store()).len() as u64 - 2;
    for _ in 0..70 {
        add_notes(&mallory.device, circle, 1);
        publish(&mut stage, &mallory, |manifest| {
            manifest.runs.iter_mut().for_each(Vec::clear);
            manifest.from = Some(circlestore::Position(full_checkpoint));
            manifest.reference_history_after = Default::default();
        });
    }
    assert_a_newcomer_loads(&mut stage, circle, 1070);
}

#[test]
fn a_false_schedule_stops_neither_its_loaders_sync_nor_its_checkpoints() {
    for (weight, reach) in [1000, u64::MAX]
        .into_iter()
        .flat_map(|it| [0, 9, 1000, u64::MAX].map(|reach| (it, reach)))
    {
        let (mut stage, mallory, circle) = circle_with_mallory();
        let lie = |body: &mut Vec<u8>| {
            let (start, _) =
                postcard::take_from_bytes::<(u8, [u8; 32], Hash, Chain, u64)>(body).unwrap();
            let (full_checkpoint, by) = (Some(((reach, 0u64), u64::MAX)), None::<UserId>);
            *body = encode(&(
                start,
                weight,
                full_checkpoint,
                by,
                false,
                [(reach, 0u64); 4],
                reach,
            ));
        };
        publish_with(&mut stage, &mallory, |_| {}, lie);
        let ben = assert_a_newcomer_loads(&mut stage, circle, 1000);

        stage.rules = eager();
        let before = stage.engine.full_records(ben.store()).len();
        for _ in 0..3 {
            add_notes(&ben, circle, 1);
            stage.sync(&[&ben]);
        }
        let later = stage.engine.full_records(ben.store()).split_off(before);
        let has_published = later.iter().any(|it| {
            it.record
                .entry
                .write()
                .is_some_and(|it| it.manifest().is_some())
        });
        assert!(has_published, "weight {weight}, reach {reach}");
    }
}

#[test]
fn a_late_delete_spares_a_migrations_new_row_also_on_a_device_that_loaded_past_the_first_delete() {
    let mut stage = Stage::with_schema(
        "CREATE TABLE supply (id INTEGER PRIMARY KEY, name TEXT);
         INSERT INTO supply (name) VALUES ('gloves')",
    );
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    stage.sync(&[&ada, &ben]);
    run(&ben, "DELETE FROM supply");
    run(&ada, "DELETE FROM supply");
    stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    stage.sync(&[&ada, &ada, &ada]);
    let cleo = stage.hire("Cleo");

    ada.migrate("INSERT INTO supply (name) VALUES ('masks')")
        .unwrap();
    stage.sync(&[&ada, &ben, &ada, &cleo]);
    for device in [&ada, &ben, &cleo] {
        let rows = column(device, "SELECT id || name FROM supply");
        assert_eq!(rows, ["2masks".into()]);
    }
}

/// What such a circle holds back is the reference history (admitted-l).
#[test]
fn the_stores_log_is_trimmed_although_a_circles_members_have_all_stopped_syncing() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let circle = stage.circle(&ben, &[]);
    run(
        &ben,
        &format!("INSERT INTO note VALUES ('{circle}', 'dose', '5 mg')"),
    );
    stage.sync(&[&ben]);
    let limits = circlestore_relay::Limits {
        retention: std::time::Duration::from_secs(600),
        ..Default::default()
    };
    stage.relay = circlestore_relay::testing::Stepped::new(stage.engine.clone(), limits, 1);
    stage.rules = circlestore::CheckpointRules {
        keeper: true,
        ..eager()
    };
    for round in 0..12 {
        run(
            &ada,
            &format!("DELETE FROM notice; INSERT INTO notice VALUES ({round}, NULL)"),
        );
        stage.sync(&[&ada]);
        (0..60).for_each(|_| stage.relay.advance(std::time::Duration::from_secs(30)));
        let log = stage.engine.full_records(ada.store());
        let writes = log.iter().filter_map(|it| it.record.entry.write());
        let kept =
            writes.filter(|it| it.has_changes() && it.part(circlestore::Audience::Store).is_some());
        assert_eq!(kept.count(), 0);
    }
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, "SELECT body FROM note"), ["5 mg".into()]);
}
