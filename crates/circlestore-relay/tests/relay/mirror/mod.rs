//! The mirror, on storage in memory that fails on cue. The command line's tests use folders and S3.

mod faults;
mod lagging;
mod leaving;
mod refusals;
mod rivals;
mod storage_that_changes;

use std::{path::Path, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{Chunk, DeviceId, Position, StoreId};
use circlestore_relay::{
    Limits,
    engine::{
        Batch, Chunks, Engine, EngineError, FiledReceipt, Trimming, Upload,
        mirror::{Mirrored, Objects, Settings},
    },
    testing::{Faulty, contract},
};
use futures_util::StreamExt;
use tempfile::{TempDir, tempdir};

use crate::world::*;

/// Far longer than anything takes on a busy machine.
const PATIENCE: Duration = Duration::from_secs(120);
/// Claims are smaller than this, and all other batches larger.
const CLAIM_BYTES: u64 = 80;
const PUBLISHER: DeviceId = DeviceId([7; 8]);

/// Packs and copies come after a few writes, and a start waits only briefly.
const BRISK: Settings = Settings {
    lag: Duration::ZERO,
    lease: Duration::from_millis(60),
    patience: PATIENCE,
    batches_in_a_pack: 4,
    least_growth_bytes: 1,
    count_damaged_stores: None,
};

/// The mirror keeps its first copy, and every batch.
const UNCOMPACTED: Settings = Settings {
    batches_in_a_pack: usize::MAX,
    least_growth_bytes: u64::MAX,
    ..BRISK
};

async fn open(folder: &Path, storage: &Faulty, settings: Settings) -> Mirrored {
    let opened = Mirrored::open(folder, storage.place(), settings).await;
    opened.unwrap_or_else(|error| panic!("{error}"))
}

/// A relay with an empty disk.
async fn heal(storage: &Faulty, settings: Settings) -> (TempDir, Mirrored) {
    let folder = tempdir().unwrap();
    let mirrored = open(folder.path(), &storage.another(), settings).await;
    (folder, mirrored)
}

fn copy_of(folder: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    for file in std::fs::read_dir(folder).unwrap().map(Result::unwrap) {
        if file.file_type().unwrap().is_file() {
            std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
        }
    }
    copy
}

/// The names and sizes of a mirror's objects, in order.
async fn objects(storage: &Faulty, folders: &[&str]) -> Vec<(String, u64)> {
    let mut all = Vec::new();
    for folder in folders {
        all.extend(storage.another().list(folder).await.unwrap());
    }
    all.sort();
    all
}

/// Whether the mirror has a copy from after a batch, and has deleted all up to that batch but claims.
async fn is_compacted(storage: &Faulty, through: u64) -> bool {
    let all = objects(storage, &["batches", "packs", "pieces", "copies"]).await;
    let is_early = |name: &str| {
        name.split(['/', '-'])
            .nth(1)
            .unwrap()
            .parse::<u64>()
            .unwrap()
            <= through
    };
    let is_a_claim = |name: &str, bytes| name.starts_with("batches") && bytes < CLAIM_BYTES;
    all.iter()
        .all(|(name, bytes)| !is_early(name) || is_a_claim(name, *bytes))
}

async fn eventually<F: Future<Output = bool>>(what: &str, holds: impl Fn() -> F) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let ended = tokio::time::timeout(PATIENCE, waiting).await;
    ended.unwrap_or_else(|_| panic!("never: {what}"));
}

/// A real store's log: changes of membership with their wraps, then writes, then one more change.
#[derive(Clone)]
struct History {
    store: StoreId,
    records: Batch,
    /// How many records come before the writes.
    founded: usize,
}

impl History {
    fn of(writes: usize) -> Self {
        let (mut world, bob, _, circle) = World::with_circle(Limits::default());
        let store = world[ADA].store();
        let founded = world.engine.full_records(store).len();
        for _ in 0..writes {
            world.write(bob, &[circle.into()]);
        }
        world.circle(bob, &[]);
        let mut records = world.engine.full_records(store);
        records.truncate(founded + writes + 1);
        Self {
            store,
            records,
            founded,
        }
    }

    async fn append(&self, engine: &dyn Engine, index: usize) -> Result<(), EngineError> {
        let record = self.records[index].clone();
        engine.append(self.store, vec![record]).await
    }

    /// Appends one record at a time, until the log has so many.
    async fn extend(&self, engine: &dyn Engine, length: usize) {
        for index in self.length(engine).await..length {
            self.append(engine, index).await.unwrap();
        }
    }

    /// How many records the engine has. They must be the first of this history, with their wraps.
    async fn length(&self, engine: &dyn Engine) -> usize {
        let held = full_records(engine, self.store).await;
        let wraps_that_stay = |index: usize| {
            let ended = |it: &DeviceId| held.iter().any(|later| later.record.ends.contains(it));
            let stay = |records: &Batch| {
                let wraps = records[index].wraps.iter().cloned();
                wraps
                    .filter(|it| !ended(&it.wrap.recipient))
                    .collect::<Vec<_>>()
            };
            (stay(&held), stay(&self.records))
        };
        for (index, found) in held.iter().enumerate() {
            assert_eq!(found.record, self.records[index].record);
            // The engine that the history came from has deleted the wraps of codes that end later.
            let (found, expected) = wraps_that_stay(index);
            assert_eq!(found, expected);
        }
        held.len()
    }
}

async fn full_records(engine: &dyn Engine, store: StoreId) -> Batch {
    let (head, mut all) = (engine.head(store).await.unwrap().position, Batch::new());
    let mut batches = engine.follow(store, Position::START);
    while all
        .last()
        .map_or(Position::START, |it| it.record.position())
        < head
    {
        all.extend(batches.next().await.unwrap().unwrap());
    }
    all
}

fn chunk(number: u64, bytes: usize) -> (Upload, Bytes) {
    let bytes = Bytes::from(number.to_le_bytes().repeat(bytes / 8));
    let upload = Upload {
        publisher: PUBLISHER,
        chunk: Chunk::of(&bytes),
        at_ms: number,
        held_for: 0,
    };
    (upload, bytes)
}

/// All that an engine holds of one store.
#[derive(Debug, PartialEq)]
struct Contents {
    records: Batch,
    chunks: Vec<(Upload, Option<Bytes>)>,
    trim_points: Option<(u64, Bytes)>,
    anchor: Option<Bytes>,
    receipts: Vec<FiledReceipt>,
}

async fn contents(engine: &dyn Engine, store: StoreId) -> Contents {
    let (mut chunks, mut receipts) = (Vec::new(), Vec::new());
    for upload in engine.uploads(store, None).await.unwrap() {
        let bytes = engine.chunk(store, upload.publisher, upload.chunk.hash);
        chunks.push((upload, bytes.await.unwrap()));
    }
    for device in [DeviceId([1; 8]), DeviceId([2; 8])] {
        let filed = engine.receipts(store, device, Position::START, Position(1 << 39));
        receipts.extend(filed.await.unwrap());
    }
    Contents {
        records: full_records(engine, store).await,
        chunks,
        trim_points: engine.trim_points(store, 0).await.unwrap(),
        anchor: engine.anchor(store).await.unwrap(),
        receipts,
    }
}

#[tokio::test]
async fn the_mirrored_engine_keeps_the_contract_and_an_empty_folder_gets_all_of_it_back() {
    let lag = Duration::from_millis(200);
    for settings in [UNCOMPACTED, BRISK, Settings { lag, ..BRISK }] {
        let (folder, storage) = (tempdir().unwrap(), Faulty::in_memory());
        let mirrored = open(folder.path(), &storage, settings).await;
        contract::check(&mirrored).await;
        let mut all = Vec::new();
        for store in (1..32).map(|id| StoreId([id; 16])) {
            all.push((store, contents(&mirrored, store).await));
        }
        mirrored.close().await;

        let (_folder, healed) = heal(&storage, settings).await;
        for (store, expected) in all {
            assert!(contents(&healed, store).await == expected, "{store}");
        }
    }
}

#[tokio::test]
async fn a_relay_that_has_stores_can_be_given_a_mirror() {
    let (world, ..) = World::with_circle(Limits::default());
    let (store, (folder, embedded)) = (
        world[ADA].store(),
        crate::engines::embedded_copy(&world).await,
    );
    let (upload, bytes) = chunk(1, 20 << 20);
    embedded.put_chunk(store, upload, bytes).await.unwrap();
    let snapshot = Bytes::from("derived");
    embedded
        .keep_snapshot(store, world.head(), snapshot.clone())
        .await
        .unwrap();
    let expected = contents(&embedded, store).await;
    embedded.close().await;

    let storage = Faulty::in_memory();
    open(folder.path(), &storage, BRISK).await.stop().await;
    let (_folder, healed) = heal(&storage, BRISK).await;
    assert!(contents(&healed, store).await == expected);
    assert_eq!(healed.snapshot(store).await.unwrap(), Some(snapshot));
}

#[tokio::test]
async fn the_mirror_stays_small_while_the_log_is_trimmed_and_chunks_are_dropped() {
    let (history, folder, storage) = (History::of(200), tempdir().unwrap(), Faulty::in_memory());
    let settings = Settings {
        least_growth_bytes: 200_000,
        ..BRISK
    };
    let (mirrored, store) = (open(folder.path(), &storage, settings).await, history.store);
    history.extend(&mirrored, history.founded + 1).await;
    for index in history.founded + 1..history.records.len() {
        let (upload, bytes) = chunk(index as u64, 100_000);
        history.append(&mirrored, index).await.unwrap();
        mirrored.put_chunk(store, upload, bytes).await.unwrap();
        let before = history.records[index - 1].record.clone();
        mirrored.trim(store, &[before]).await.unwrap();
        mirrored.drop_chunks(store, &[upload]).await.unwrap();
    }
    // 20 MB have gone through it.
    eventually("the mirror is small", || async {
        let all = objects(&storage, &["batches", "packs", "pieces", "copies"]).await;
        all.len() < 20 && all.iter().map(|(_, bytes)| bytes).sum::<u64>() < 700_000
    })
    .await;
    let expected = contents(&mirrored, store).await;
    mirrored.stop().await;
    assert_eq!(expected.records.len(), history.founded + 1);
    assert!(contents(&heal(&storage, settings).await.1, store).await == expected);
}
