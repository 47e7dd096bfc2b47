//! How long an empty relay takes to serve a large store.

use std::{
    collections::HashMap,
    path::Path,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use circlestore_protocol::{
    Chunk, Entry, Position, StoreId, WriteId, codec::decode, message::ToRelay,
};
use circlestore_relay::{
    Relay,
    engine::{
        Chunks, Embedded, Engine, Upload,
        mirror::{Mirrored, Settings},
    },
    record::{FullRecord, Record, RecordStream, Tip},
    sequencer::Alone,
    testing::Memory,
    transfer,
};

use crate::{config, distant, fleet::Fleet};

/// About a pack's worth. A commit rewrites a page of the index for each device, so small ones would take long.
const WRITES_IN_AN_APPEND: u64 = 20_000;
const CHUNK_BYTES: usize = 4 << 20;
/// With 7 million writes, the checkpoints take 600 MB.
const WRITES_FOR_EACH_CHUNK: u64 = 49_000;
/// The mirror is left as slow to read as it gets: its next full copy and its next pack are almost due.
const UNPACKED_BATCHES: u64 = 1000;

fn without_new_copies() -> Settings {
    Settings {
        least_growth_bytes: u64::MAX,
        ..Settings::default()
    }
}

/// Extends a log with the devices' writes. A relay does not check the signatures in its own log, so each
/// device's are copies of two, with new stamps.
struct Writer {
    store: StoreId,
    tip: Tip,
    priors: HashMap<RecordStream, Position>,
    samples: Vec<Entry>,
    bytes: u64,
}

impl Writer {
    fn note(&mut self, record: &Record) {
        self.tip = record.tip();
        let streams = RecordStream::of(&record.entry);
        self.priors
            .extend(streams.map(|stream| (stream, record.position())));
    }

    fn next(&mut self) -> Arc<FullRecord> {
        let index = rand::random_range(..self.samples.len());
        let stamp = self.samples[index | 1]
            .stamp
            .followed_by(WriteId(rand::random()));
        self.samples[index | 1].stamp = stamp;
        let entry = Entry {
            stamp,
            ..self.samples[index].clone()
        };
        let prior = |stream| self.priors.get(&stream).copied().unwrap_or_default();
        let priors = RecordStream::of(&entry).map(prior).collect();
        let record = Record::new(self.store, self.tip, priors, Vec::new(), 0, entry);
        self.note(&record);
        self.bytes += record.bytes() as u64;
        Arc::new(FullRecord {
            record,
            wraps: Vec::new(),
        })
    }

    async fn append(&mut self, engine: &dyn Engine, writes: u64) {
        let batch = (0..writes).map(|_| self.next()).collect();
        engine.append(self.store, batch).await.unwrap();
    }
}

pub async fn fill(data: &Path, place: &str, devices: usize, writes: u64) {
    let (memory, embedded) = (Memory::default(), Embedded::open(data).unwrap());
    let began = Instant::now();
    let (fleet, mut members) = Fleet::build(memory.clone(), devices);
    println!(
        "{devices} devices have joined after {:.0?}",
        began.elapsed()
    );
    let store = fleet.rosters.id();
    transfer(store, &memory, &embedded).await.unwrap();
    let (tip, priors, mut samples) = <(Tip, HashMap<_, _>, Vec<_>)>::default();
    for member in &mut members {
        for id in 0..2 {
            if let Ok(ToRelay::Submit { submission, .. }) = decode(&fleet.write(member, id)) {
                samples.push(submission.entry);
            }
        }
    }
    let mut writer = Writer {
        store,
        tip,
        priors,
        samples,
        bytes: 0,
    };
    (memory.full_records(store).iter()).for_each(|it| writer.note(&it.record));

    // A relay follows the log, so that the folder has the snapshot that it would have in use.
    let relay = Relay::start_with(config(data), Arc::new(embedded.clone()), Arc::new(Alone));
    let relay = relay.await.unwrap();
    let open_store = relay.hub().local_sequencer(store).await.unwrap();
    for _ in 0..writes / WRITES_IN_AN_APPEND {
        writer.append(&embedded, WRITES_IN_AN_APPEND).await;
    }
    for _ in 0..writes / WRITES_FOR_EACH_CHUNK {
        let mut bytes = vec![0; CHUNK_BYTES];
        rand::fill(&mut bytes[..]);
        let upload = Upload {
            publisher: fleet.admin.0.id(),
            chunk: Chunk::of(&bytes),
            at_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
            held_for: 0,
        };
        embedded
            .put_chunk(store, upload, Bytes::from(bytes))
            .await
            .unwrap();
    }
    drop((
        relay.hub().local_sequencer(store).await.unwrap(),
        open_store,
    ));
    tokio::time::sleep(Duration::from_secs(1)).await;
    relay.shutdown().await;
    embedded.close().await;
    println!("the folder is filled after {:.0?}", began.elapsed());

    let (place, began) = (distant(place, data, 0), Instant::now());
    let mirrored = Mirrored::open(data, place.clone(), without_new_copies())
        .await
        .unwrap();
    let pieces = place.objects().list("pieces").await.unwrap();
    let copy_bytes: u64 = pieces.iter().map(|(_, bytes)| bytes).sum();
    println!(
        "a full copy of {} MB took {:.1?}",
        copy_bytes / 1_000_000,
        began.elapsed()
    );
    let (copied, before) = (writer.tip.position, writer.bytes);
    while writer.bytes - before < copy_bytes / 8 {
        writer.append(&mirrored, WRITES_IN_AN_APPEND).await;
    }
    for _ in 0..UNPACKED_BATCHES {
        writer.append(&mirrored, 1).await;
    }
    println!(
        "it has {copied} entries, and batches have {}",
        writer.tip.position.0 - copied.0
    );
    mirrored.stop().await;
}

pub async fn heal(original: &Path, place: &str, delay_ms: u64) {
    let original_engine = Embedded::open_existing(original).unwrap();
    let store = original_engine.stores().await.unwrap()[0];
    let (tip, chunks) = (
        original_engine.head(store).await,
        original_engine.uploads(store, None).await,
    );
    let data = tempfile::tempdir_in(original.parent().unwrap()).unwrap();

    let (place, began) = (distant(place, data.path(), delay_ms), Instant::now());
    let mirrored = Mirrored::open(data.path(), place, without_new_copies())
        .await
        .unwrap();
    let healed = began.elapsed();
    let relay = Relay::start_mirrored(config(data.path()), mirrored.clone())
        .await
        .unwrap();
    // This is what a device's greeting waits for.
    relay.hub().local_sequencer(store).await.unwrap();
    let serving = began.elapsed();
    assert_eq!(mirrored.head(store).await.unwrap(), tip.unwrap());
    assert_eq!(
        mirrored.uploads(store, None).await.unwrap(),
        chunks.unwrap()
    );
    println!("healed after {healed:.1?}, serving after {serving:.1?}");
    // As a crash would, so that the next run waits for the lease too.
    mirrored.stop().await;
}
