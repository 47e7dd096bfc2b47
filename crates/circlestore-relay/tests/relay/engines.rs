//! The contract, moving a store between engines, and the embedded engine's files.

use std::{fs, path::Path};

use circlestore_protocol::{Position, message::*};
use circlestore_relay::{
    Limits, TransferError,
    engine::{Embedded, Engine, EngineError, Trimming},
    testing::{Memory, contract},
    transfer,
};
use futures_util::StreamExt;
use tempfile::{TempDir, tempdir};

use crate::world::*;

pub async fn embedded_copy(world: &World) -> (TempDir, Embedded) {
    let folder = tempdir().unwrap();
    let embedded = Embedded::open(folder.path()).unwrap();
    transfer(world[ADA].store(), &world.engine, &embedded)
        .await
        .unwrap();
    (folder, embedded)
}

/// What a crash would leave of an open folder.
pub fn crash_image(folder: &Path) -> TempDir {
    let image = tempdir().unwrap();
    for file in [
        "log.sqlite",
        "log.sqlite-wal",
        "chunk_store.sqlite",
        "chunk_store.sqlite-wal",
        "witness",
    ] {
        fs::copy(folder.join(file), image.path().join(file)).unwrap();
    }
    image
}

pub fn halve(file: &Path) {
    let file = fs::File::options().write(true).open(file).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
}

#[tokio::test]
async fn the_engine_in_memory_keeps_the_contract() {
    contract::check(&Memory::default()).await;
}

#[tokio::test]
async fn the_embedded_engine_keeps_the_contract() {
    let folder = tempdir().unwrap();
    contract::check(&Embedded::open(folder.path()).unwrap()).await;
}

#[tokio::test]
async fn simultaneous_puts_of_one_chunk_leave_no_bytes_once_it_is_dropped() {
    use circlestore_protocol::{Chunk, DeviceId, StoreId};
    use circlestore_relay::engine::{Chunks, Upload};

    let (folder, bytes) = (tempdir().unwrap(), bytes::Bytes::from("part of a photo"));
    let (engine, store) = (Embedded::open(folder.path()).unwrap(), StoreId([1; 16]));
    let upload = Upload {
        publisher: DeviceId([7; 8]),
        chunk: Chunk::of(&bytes),
        at_ms: 1,
        held_for: 1,
    };
    let puts = (0..8).map(|_| engine.put_chunk(store, upload, bytes.clone()));
    futures_util::future::try_join_all(puts).await.unwrap();
    engine.drop_chunks(store, &[upload]).await.unwrap();
    let file = rusqlite::Connection::open(folder.path().join("chunk_store.sqlite")).unwrap();
    assert_eq!(
        file.query_one("SELECT count(*) FROM chunks", [], |row| row.get(0)),
        Ok(0)
    );
}

#[tokio::test]
async fn a_store_moves_between_engines_in_steps_and_its_devices_carry_on() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits {
        snapshot_bytes: 1,
        ..Limits::default()
    });
    let (store, (_folder, embedded)) = (world[ADA].store(), embedded_copy(&world).await);
    let position = world.write(bob, &[circle.into()]);
    transfer(store, &world.engine, &embedded).await.unwrap();

    world.engine = Memory::default();
    assert_eq!(
        transfer(store, &embedded, &world.engine)
            .await
            .unwrap()
            .position,
        position
    );
    world.restart();
    assert!(matches!(
        world.reconnect(cy).pop(),
        Some(ToDevice::Welcome { .. })
    ));
    assert_eq!(world[cy].shown(position), [circle.into()]);
    assert_eq!(world.write(cy, &[circle.into()]), position.next());
}

#[tokio::test]
async fn a_store_is_not_moved_onto_another_log() {
    let mut world = World::new();
    let (store, backup) = (world[ADA].store(), world.engine.backup());
    let ada = world[ADA].clone();
    world.write(ADA, &[STORE]);
    let (_folder, embedded) = embedded_copy(&world).await;
    (world.engine, world[ADA]) = (backup, ada);
    world.restart();
    world.reconnect(ADA);
    for _shorter_then_level_then_longer in 0..3 {
        assert!(matches!(
            transfer(store, &world.engine, &embedded).await,
            Err(TransferError::Diverged)
        ));
        world.write(ADA, &[STORE]);
    }
}

#[tokio::test]
async fn a_crash_loses_nothing_and_a_truncated_file_is_refused_by_name() {
    let mut world = World::new();
    let (store, (folder, embedded)) = (world[ADA].store(), embedded_copy(&world).await);
    for _ in 0..20 {
        world.write(ADA, &[STORE]);
        transfer(store, &world.engine, &embedded).await.unwrap();
    }
    let image = crash_image(folder.path());
    assert_eq!(
        Embedded::open(image.path())
            .unwrap()
            .head(store)
            .await
            .unwrap()
            .position,
        Position(21)
    );

    let image = crash_image(folder.path());
    halve(&image.path().join("log.sqlite-wal"));
    for _each_try in 0..2 {
        assert_eq!(
            Embedded::open(image.path()).err().unwrap().name(),
            "LogTruncated"
        );
    }
    embedded.close().await;
    halve(&folder.path().join("log.sqlite"));
    assert_eq!(
        Embedded::open(folder.path()).err().unwrap().name(),
        "LogDamaged"
    );
    fs::remove_file(folder.path().join("log.sqlite")).unwrap();
    assert_eq!(
        Embedded::open(folder.path()).err().unwrap().name(),
        "LogTruncated"
    );
}

#[tokio::test]
#[ignore = "fills the disk that holds the folder SMALL_DISK, such as a tmpfs of 6 MB"]
async fn a_full_disk_is_named_loses_nothing_and_writes_resume_once_there_is_room() {
    // A copy writes before and after its record. Each page of ballast moves the write that fails.
    let mut was_record_kept = std::collections::BTreeSet::new();
    for pages in 0..40 {
        was_record_kept.insert(fill_the_disk_and_resume((3 << 20) + pages * 4096).await);
    }
    assert_eq!(was_record_kept, [false, true].into());
    fill_the_disk_by_imports_and_resume().await;
}

/// An import that fails has stored nothing.
async fn fill_the_disk_by_imports_and_resume() {
    let folder = tempfile::tempdir_in(std::env::var("SMALL_DISK").unwrap()).unwrap();
    let (mut world, ballast) = (World::new(), folder.path().join("ballast"));
    let (store, embedded) = (world[ADA].store(), Embedded::open(folder.path()).unwrap());
    fs::write(&ballast, vec![1; 3 << 20]).unwrap();
    let mut confirmed = transfer(store, &world.engine, &embedded).await.unwrap();
    let (refused, error) = loop {
        world.write(ADA, &[STORE]);
        let mut batches = world.engine.follow(store, confirmed.position);
        let batch = batches.next().await.unwrap().unwrap();
        match embedded.import(store, batch.clone()).await {
            Ok(()) => confirmed = world.engine.head(store).await.unwrap(),
            Err(error) => break (batch, error),
        }
    };
    assert!(matches!(error, EngineError::Full), "{error}");
    assert_eq!(embedded.head(store).await.unwrap(), confirmed);
    assert_eq!(confirmed.position.next(), world.head());
    fs::remove_file(ballast).unwrap();
    embedded.import(store, refused).await.unwrap();
    embedded.close().await;
    let reopened = Embedded::open(folder.path()).unwrap();
    let end = transfer(store, &reopened, &Memory::default()).await;
    assert_eq!(end.unwrap(), world.engine.head(store).await.unwrap());
}

/// Returns whether the copy that found the disk full had already stored its record.
async fn fill_the_disk_and_resume(ballast_bytes: usize) -> bool {
    let folder = tempfile::tempdir_in(std::env::var("SMALL_DISK").unwrap()).unwrap();
    let (mut world, ballast) = (World::new(), folder.path().join("ballast"));
    let (store, embedded) = (world[ADA].store(), Embedded::open(folder.path()).unwrap());
    fs::write(&ballast, vec![1; ballast_bytes]).unwrap();
    let error = loop {
        world.write(ADA, &[STORE]);
        if let Err(error) = transfer(store, &world.engine, &embedded).await {
            break error;
        }
    };
    assert!(
        matches!(error, TransferError::Destination(EngineError::Full)),
        "{error}"
    );
    let kept = embedded.head(store).await.unwrap();
    let was_record_kept = kept == world.engine.head(store).await.unwrap();
    if !was_record_kept {
        assert_eq!(kept.position.next(), world.head());
    }
    fs::remove_file(ballast).unwrap();
    let end = transfer(store, &world.engine, &embedded).await.unwrap();
    assert_eq!(end.position, world.head());
    embedded.close().await;
    assert_eq!(
        transfer(
            store,
            &Embedded::open(folder.path()).unwrap(),
            &Memory::default()
        )
        .await
        .unwrap(),
        end
    );
    was_record_kept
}

#[tokio::test]
async fn a_folder_of_an_earlier_draft_opens_and_is_then_marked_as_this_ones() {
    let folder = tempdir().unwrap();
    Embedded::open(folder.path()).unwrap().close().await;
    let log = || rusqlite::Connection::open(folder.path().join("log.sqlite")).unwrap();
    log().pragma_update(None, "user_version", 6).unwrap();
    Embedded::open(folder.path()).unwrap().close().await;
    let mark = log().pragma_query_value(None, "user_version", |it| it.get(0));
    assert_eq!(mark, Ok(circlestore_relay::engine::MARK));
}

#[tokio::test]
async fn a_folder_of_another_format_is_refused_with_advice_that_fits_it() {
    for (format, advice) in [
        (1, "the version that wrote it"),
        (1000, "upgrade the relay"),
    ] {
        let folder = tempdir().unwrap();
        Embedded::open(folder.path()).unwrap().close().await;
        let log = rusqlite::Connection::open(folder.path().join("log.sqlite")).unwrap();
        log.pragma_update(None, "user_version", format).unwrap();
        let error = Embedded::open(folder.path()).err().unwrap();
        assert!(
            error.name() == "UnknownFormat" && error.to_string().ends_with(advice),
            "{error}"
        );
    }
}
