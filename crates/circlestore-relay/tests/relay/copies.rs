//! Backups, restores and moves that meet damage, an interruption or a running relay.

use std::{fs, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{message::*, *};
use circlestore_relay::{
    Limits, TransferError,
    engine::{Embedded, Engine, Trimming},
    record::Tip,
    testing::{Memory, Stepped},
    transfer,
};
use futures_util::FutureExt;
use tempfile::tempdir;
use tokio::task::unconstrained;

use crate::{
    engines::{crash_image, embedded_copy, halve},
    publishing::*,
    world::*,
};

fn copy(store: StoreId, from: &Memory, to: &Memory) -> Result<Tip, TransferError> {
    transfer(store, from, to).now_or_never().unwrap()
}

/// The store's rows are in this checkpoint and nowhere else.
fn trimmed_world() -> (World, StoreId, Published) {
    let mut world = World::with(eager());
    let covered = world.write(ADA, &[STORE]);
    let checkpoint = world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    assert!(!world.has(covered));
    let store = world[ADA].store();
    (world, store, checkpoint)
}

/// Starts a copy, and abandons it when it first reads a chunk.
fn copy_until_the_chunks(store: StoreId, from: &Memory, to: &Memory) {
    let head = |engine: &Memory| engine.head(store).now_or_never().unwrap().unwrap();
    for reads in 0.. {
        from.allow_reads(reads);
        let outcome = transfer(store, from, to).now_or_never();
        if outcome.is_some() || head(to) == head(from) {
            return from.allow_reads(usize::MAX);
        }
    }
}

#[test]
fn a_copy_that_lacks_the_only_chunk_with_some_rows_fails_by_name() {
    for damaged in [None, Some(Bytes::from_static(b"rot"))] {
        let (world, store, checkpoint) = trimmed_world();
        world.engine.damage_chunks(store, |_, _| damaged.clone());
        let (backup, restored) = (Memory::default(), Memory::default());
        for (from, to) in [
            (&world.engine, &backup),
            (&world.engine, &backup),
            (&backup, &restored),
        ] {
            let outcome = copy(store, from, to);
            assert!(
                matches!(outcome, Err(TransferError::LostChunk(_, at)) if at == checkpoint.position),
                "{outcome:?}"
            );
        }
    }
}

#[test]
fn a_chunk_that_has_rotted_in_a_backup_is_copied_again() {
    let ((mut world, store, checkpoint), backup) = (trimmed_world(), Memory::default());
    copy(store, &world.engine, &backup).unwrap();
    backup.damage_chunks(store, |_, _| Some(Bytes::from_static(b"rot")));
    copy(store, &world.engine, &backup).unwrap();
    world.engine = backup;
    world.restart();
    world.reconnect(ADA);
    assert!(world.get(ADA, STORE, checkpoint.chunk).is_some());
}

#[test]
fn a_backup_does_not_take_trim_points_that_stand_on_a_lost_chunk() {
    let (mut world, backup) = (World::with(eager()), Memory::default());
    let store = world[ADA].store();
    let chunk = world.put(ADA, random_bytes(10)).unwrap();
    world.write(ADA, &[STORE]);
    let checkpoint = world.full_checkpoint(ADA, STORE);
    let incomplete = world.engine.backup();
    incomplete.damage_chunks(store, |it, bytes| {
        (it.chunk == chunk).then(|| bytes.clone())
    });
    copy(store, &incomplete, &backup).unwrap();
    world.outlive_retention();
    world.engine.damage_chunks(store, |_, _| None);
    let outcome = copy(store, &world.engine, &backup);
    assert!(matches!(outcome, Err(TransferError::LostChunk(_, at)) if at == checkpoint.position));
    copy(store, &backup, &Memory::default()).unwrap();
}

#[test]
fn a_backup_can_be_restored_after_an_update_that_was_interrupted() {
    for is_trimmed_past_its_end in [false, true] {
        let (mut world, backup) = (World::with(eager()), Memory::default());
        // The backup ends in a roster change, which the relay keeps when it trims.
        world.user();
        let store = world[ADA].store();
        let end = copy(store, &world.engine, &backup).unwrap();
        world.write(ADA, &[STORE]);
        world.full_checkpoint(ADA, STORE);
        if is_trimmed_past_its_end {
            world.outlive_retention();
        }
        copy_until_the_chunks(store, &world.engine, &backup);
        assert!(copy(store, &backup, &Memory::default()).unwrap().position >= end.position);
    }
}

#[test]
fn a_relay_leaves_a_store_alone_until_its_restore_has_finished() {
    let ((mut world, store, checkpoint), restored) = (trimmed_world(), Memory::default());
    let backup = std::mem::replace(&mut world.engine, restored.clone());
    world.restart();
    copy_until_the_chunks(store, &backup, &restored);
    world.outlive_retention();
    assert_eq!(world.reconnect(ADA).pop(), bye(CloseReason::Unavailable));
    assert!(world.relay.hub().alarms().is_empty());
    let outcome = copy(store, &restored, &Memory::default());
    assert!(matches!(outcome, Err(TransferError::Incomplete(_))));

    copy(store, &backup, &restored).unwrap();
    world.reconnect(ADA);
    assert_eq!(positions(&world.survey(ADA, STORE)), [checkpoint.position]);
}

#[test]
fn an_early_copy_is_not_trimmed_until_the_store_has_moved_and_been_written_to() {
    let ((mut world, store, first), cluster) = (trimmed_world(), Memory::default());
    let covered = world.write(ADA, &[STORE]);
    world.full_checkpoint(ADA, STORE);
    let mut relay = Stepped::new(cluster.clone(), eager(), 3);
    copy(store, &world.engine, &cluster).unwrap();
    relay.advance(Duration::from_millis(2 * RETENTION_MS));
    copy(store, &world.engine, &cluster).unwrap();
    drop(relay);

    world.engine = cluster;
    world.restart();
    world.reconnect(ADA);
    assert!(world.has(covered) && world.has(first.position) && world.has_chunk(first.chunk));
    world.write(ADA, &[STORE]);
    world.outlive_retention();
    assert!(!world.has(covered));
}

#[test]
fn a_copy_does_not_lower_the_trim_points_of_its_destination() {
    let (mut world, store, _) = trimmed_world();
    world.full_checkpoint(ADA, STORE);
    let earlier = world.engine.backup();
    world.outlive_retention();
    let outcome = copy(store, &earlier, &world.engine);
    assert!(matches!(outcome, Err(TransferError::Diverged)));
}

#[tokio::test]
async fn a_folder_whose_chunk_store_is_missing_old_or_shortened_is_neither_served_nor_backed_up() {
    let (world, ..) = unconstrained(async { trimmed_world() }).await;
    let (folder, _embedded) = embedded_copy(&world).await;
    for lost in [
        &["chunk_store.sqlite", "chunk_store.sqlite-wal"][..],
        &["chunk_store.sqlite-wal"],
        &[],
    ] {
        let image = crash_image(folder.path());
        halve(&image.path().join("chunk_store.sqlite-wal"));
        lost.iter()
            .for_each(|file| fs::remove_file(image.path().join(file)).unwrap());
        for _each_try in 0..2 {
            assert_eq!(
                Embedded::open(image.path()).err().unwrap().name(),
                "LogTruncated"
            );
        }
        let refusal = Embedded::open_copy(image.path(), tempdir().unwrap().path()).err();
        assert_eq!(refusal.unwrap().name(), "LogTruncated");
    }
}

#[tokio::test]
async fn deleting_the_witness_accepts_the_loss_of_what_a_snapshot_has_seen() {
    let mut world = World::with(Limits {
        snapshot_bytes: 1,
        ..Limits::default()
    });
    let (store, (folder, embedded)) = (world[ADA].store(), embedded_copy(&world).await);
    let older = crash_image(folder.path());
    unconstrained(async { world.writes(ADA, &[STORE], 50) }).await;
    transfer(store, &world.engine, &embedded).await.unwrap();
    let snapshot = embedded.snapshot(store).await.unwrap().unwrap();
    fs::create_dir(older.path().join("snapshots")).unwrap();
    fs::write(older.path().join(format!("snapshots/{store}")), snapshot).unwrap();
    fs::remove_file(older.path().join("witness")).unwrap();
    assert_eq!(
        Embedded::open(older.path())
            .unwrap()
            .snapshot(store)
            .await
            .unwrap(),
        None
    );
}

#[tokio::test]
async fn a_log_that_loses_its_write_ahead_log_still_reaches_its_anchor() {
    let (world, store, _) = unconstrained(async { trimmed_world() }).await;
    let (folder, _embedded) = embedded_copy(&world).await;
    let image = crash_image(folder.path());
    for lost in ["log.sqlite-wal", "witness"] {
        fs::remove_file(image.path().join(lost)).unwrap();
    }
    let survivor = Embedded::open(image.path()).unwrap();
    assert!(survivor.anchor(store).await.unwrap().is_some());
    assert_eq!(survivor.head(store).await.unwrap().position, world.head());
}

/// Only as far as the anchor is a log sure to survive. Here a circle's trim point moves and the store's stays.
#[tokio::test]
async fn the_anchor_moves_past_each_checkpoint_that_a_trim_point_comes_to_stand_on() {
    let (mut world, ..) = unconstrained(async { trimmed_world() }).await;
    let (store, engine) = (world[ADA].store(), world.engine.clone());
    let first_anchor = engine.anchor(store).await.unwrap();
    unconstrained(async {
        let circle = world.circle(ADA, &[]).into();
        world.write(ADA, &[circle]);
        world.full_checkpoint(ADA, circle);
        world.outlive_retention();
    })
    .await;
    assert_ne!(engine.anchor(store).await.unwrap(), first_anchor);
}
