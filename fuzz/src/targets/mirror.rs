//! A mirror with damaged batches, under a relay with an empty disk: it heals or gives an error, and never panics.

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{Chunk, Position, message::EntryReceipt};
use circlestore_relay::{
    engine::{
        Chunks, Engine, EntryKind, FiledReceipt, Trimming, Upload,
        mirror::{MirrorError, Mirrored, Objects, Settings, forging},
    },
    testing::Faulty,
};
use futures_util::StreamExt;

use crate::{frames, history::HISTORY};

/// No batch is packed or copied away, and a start waits only briefly for the relay before.
const SETTINGS: Settings = Settings {
    lag: Duration::ZERO,
    lease: Duration::from_millis(60),
    patience: Duration::from_secs(120),
    batches_in_a_pack: usize::MAX,
    least_growth_bytes: u64::MAX,
    count_damaged_stores: None,
};

/// The objects of a mirror whose relay has started and stopped.
static EMPTY: LazyLock<Vec<(String, Bytes)>> = LazyLock::new(|| {
    let storage = Faulty::in_memory();
    block_on(async {
        with_a_relay(&storage, async |_| {}).await.unwrap();
        let (mut names, mut objects) = (vec!["floor".to_owned()], Vec::new());
        for folder in ["copies", "pieces", "batches"] {
            names.extend(
                storage
                    .list(folder)
                    .await
                    .unwrap()
                    .into_iter()
                    .map(|it| it.0),
            );
        }
        for name in names {
            let found = storage.get(&name).await.unwrap();
            objects.extend(found.map(|bytes| (name, bytes)));
        }
        objects
    })
});

/// Each frame is a batch. It gets its number and its hashes anew, so that what it says is looked at.
pub fn run(input: &[u8]) {
    let _ = heal(input);
}

/// A real store's log, and one of every other edit.
pub fn seeds() -> Vec<Vec<u8>> {
    let (storage, store) = (empty_mirror(), HISTORY.store);
    let log = HISTORY.latest.full_records(store);
    let batches = block_on(async {
        let before = forging::batches(&storage.place()).await.unwrap().len();
        with_a_relay(&storage, edit).await.unwrap();
        (forging::batches(&storage.place()).await.unwrap()).split_off(before)
    });
    let seed = frames::join(&batches);
    assert_eq!(
        heal(&seed).unwrap(),
        log.last().map(|it| it.record.position())
    );
    vec![seed]
}

async fn edit(engine: &Mirrored) {
    let (store, publisher) = (HISTORY.store, HISTORY.ben.id());
    let log = HISTORY.latest.full_records(store);
    for records in log.chunks(log.len().div_ceil(4)) {
        engine.append(store, records.to_vec()).await.unwrap();
    }
    let bytes = Bytes::from_static(b"sealed");
    let upload = Upload {
        publisher,
        chunk: Chunk::of(&bytes),
        at_ms: 1,
        held_for: 0,
    };
    engine
        .put_chunk(store, upload, bytes.clone())
        .await
        .unwrap();
    engine
        .hold_chunks(store, publisher, &[upload.chunk], 1)
        .await
        .unwrap();
    engine.drop_chunks(store, &[upload]).await.unwrap();
    engine
        .raise_trim_points(store, 0, bytes.clone(), Some(bytes))
        .await
        .unwrap();
    let write = log.iter().find(|it| it.record.entry.write().is_some());
    let record = write.unwrap().record.clone();
    let receipt = EntryReceipt {
        stamp: record.entry.stamp,
        position: record.position(),
    };
    engine
        .keep_receipts(
            store,
            &[(
                publisher,
                FiledReceipt {
                    receipt,
                    kind: EntryKind::Unsequenced,
                },
            )],
        )
        .await
        .unwrap();
    engine.trim(store, &[record]).await.unwrap();
    engine
        .drop_wraps(store, Position(1), &[publisher])
        .await
        .unwrap();
}

/// Reads each kind of thing back from a healed folder, and returns where its log ends.
fn heal(input: &[u8]) -> Result<Option<Position>, MirrorError> {
    let (storage, store, device) = (empty_mirror(), HISTORY.store, HISTORY.ben.id());
    block_on(async {
        forging::append(&storage.place(), &Vec::from_iter(frames::split(input))).await?;
        with_a_relay(&storage, async |engine| {
            let end = engine.head(store).await.ok()?.position;
            if end > Position::START {
                engine.follow(store, Position::START).next().await;
            }
            let _ = engine
                .wraps(store, device, Position::START, end, 1 << 20)
                .await;
            let _ = engine.receipts(store, device, Position::START, end).await;
            let _ = engine.uploads(store, None).await;
            let _ = engine.trim_points(store, 0).await;
            Some(end)
        })
        .await
    })
}

fn empty_mirror() -> Faulty {
    let (storage, objects) = (Faulty::in_memory(), &*EMPTY);
    block_on(async {
        for (name, bytes) in objects {
            storage.replace(name, bytes.clone()).await.unwrap();
        }
    });
    storage
}

async fn with_a_relay<T>(
    storage: &Faulty,
    work: impl AsyncFnOnce(&Mirrored) -> T,
) -> Result<T, MirrorError> {
    let folder = tempfile::tempdir().unwrap();
    let engine = Mirrored::open(folder.path(), storage.place(), SETTINGS).await?;
    let outcome = work(&engine).await;
    engine.close().await;
    Ok(outcome)
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build();
    runtime.unwrap().block_on(work)
}
