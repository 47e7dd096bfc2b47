//! Measures how fast an embedded relay takes, serves and trims checkpoints, and how long a write
//! waits meanwhile.
//!
//! ```sh
//! cargo run --release -p circlestore-relay --example checkpoints
//! ```

#[path = "../tests/relay/device.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod device;
#[path = "../tests/relay/wire.rs"]
mod wire;

use std::time::Duration;

use circlestore_protocol::{message::*, *};
use circlestore_relay::{Config, Limits, Relay};
use device::Device;
use futures_util::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};
use wire::Wire;

const STORE: Audience = Audience::Store;
const WRITES: usize = 200_000;
const CHUNKS: usize = 100;
const CHUNK_BYTES: usize = 1 << 20;
const RETENTION: Duration = Duration::from_secs(15);

#[tokio::main(worker_threads = 8)]
async fn main() {
    let folder = tempfile::tempdir().unwrap();
    let limits = Limits {
        retention: RETENTION,
        device_sessions: 64,
        ..Limits::default()
    };
    let relay = Relay::start(Config {
        limits,
        ..Config::new(folder.path(), "127.0.0.1:0".parse().unwrap())
    });
    let relay = relay.await.unwrap();
    let (device, found) = Device::founder();
    Wire::connect(relay.local_addr())
        .await
        .enrol(&device, found)
        .await;
    let mut writer = Session::open(&relay, device).await;
    writer.fill().await;
    writer
        .beside("idle", 0.0, "", sleep(Duration::from_secs(2)))
        .await;

    let megabytes = (CHUNKS * CHUNK_BYTES) as f64 / 1e6;
    let upload = tokio::spawn(Session::open(&relay, writer.bare()).await.upload());
    let chunks = writer
        .beside("upload", megabytes, "MB", upload)
        .await
        .unwrap();
    writer.publish(chunks.clone()).await;
    for (name, readers) in [
        ("first download", 1),
        ("download again", 1),
        ("8 downloads", 8),
    ] {
        let sessions = join_all((0..readers).map(|_| Session::open(&relay, writer.bare()))).await;
        let downloads = sessions
            .into_iter()
            .map(|session| tokio::spawn(session.download(chunks.clone())));
        writer
            .beside(
                name,
                megabytes * readers as f64,
                "MB",
                try_join_all(downloads),
            )
            .await
            .unwrap();
    }
    trimmed(&relay, 1).await;
    writer
        .beside(
            "trimming",
            WRITES as f64,
            "entries",
            trimmed(&relay, WRITES),
        )
        .await;
}

async fn trimmed(relay: &Relay, entries: usize) {
    let count = |line: &str| {
        line.strip_prefix("circlestore_trimmed_entries_total ")?
            .parse::<usize>()
            .ok()
    };
    while relay.hub().metrics().lines().find_map(count) < Some(entries) {
        sleep(Duration::from_millis(10)).await;
    }
}

struct Session {
    wire: Wire,
    device: Device,
}

impl Session {
    async fn open(relay: &Relay, mut device: Device) -> Self {
        Self {
            wire: Wire::connect(relay.local_addr())
                .await
                .greet(&mut device)
                .await,
            device,
        }
    }

    fn bare(&mut self) -> Device {
        self.device.writes.clear();
        self.device.clone()
    }

    async fn save(&mut self, submission: Submission) -> EntryReceipt {
        let answer = self.wire.submit(&mut self.device, submission).await;
        let Some(ToDevice::Saved(receipt)) = answer else {
            panic!("{answer:?}")
        };
        receipt
    }

    async fn fill(&mut self) {
        for _ in 0..WRITES / 250 {
            for _ in 0..250 {
                let submission = self.device.try_write(&[STORE], None, 100).unwrap();
                self.wire
                    .send(&ToRelay::Submit {
                        folded: None,
                        attempt: 0,
                        queued: false,
                        submission,
                    })
                    .await;
            }
            for _ in 0..250 {
                self.wire.answer(&mut self.device).await;
            }
        }
    }

    /// Writes once every few milliseconds until `work` is done, and prints its rate and the writes'
    /// waits.
    async fn beside<T>(
        &mut self,
        name: &str,
        amount: f64,
        unit: &str,
        work: impl Future<Output = T>,
    ) -> T {
        let (started, mut waits, mut work) = (Instant::now(), Vec::new(), std::pin::pin!(work));
        let outcome = loop {
            let (write, sent) = (self.device.write(&[STORE]), Instant::now());
            self.save(write).await;
            waits.push(sent.elapsed());
            if let Ok(outcome) = tokio::time::timeout(Duration::from_millis(2), &mut work).await {
                break outcome;
            }
        };
        waits.sort();
        let [p50, p99, most] =
            [0.5, 0.99, 1.0].map(|share| waits[((waits.len() - 1) as f64 * share) as usize]);
        let rate = amount / started.elapsed().as_secs_f64();
        println!(
            "{name}: {rate:.0} {unit}/s; {} writes saved in p50 {p50:.1?}, p99 {p99:.1?}, longest {most:.1?}",
            waits.len()
        );
        outcome
    }

    async fn upload(mut self) -> Vec<Chunk> {
        let (mut chunks, mut bytes) = (Vec::new(), vec![0; CHUNK_BYTES]);
        for _ in 0..CHUNKS {
            rand::fill(&mut bytes[..]);
            chunks.push(Chunk::of(&bytes));
            self.wire
                .send(&ToRelay::PutChunk(bytes.clone().into()))
                .await;
        }
        for _ in 0..CHUNKS {
            assert!(matches!(
                self.wire.answer(&mut self.device).await,
                Some(ToDevice::ChunkKept { kept: true, .. })
            ));
        }
        chunks
    }

    async fn publish(&mut self, chunks: Vec<Chunk>) {
        let pin = self.device.write_as(WriteKind::Pin, STORE);
        let EntryReceipt {
            position: through,
            stamp,
        } = self.save(pin).await;
        let (length, runs) = (stamp.number - 1, vec![chunks]);
        let manifest = Manifest {
            from: None,
            through,
            length,
            level: 0,
            reference_history_after: Position::START,
            runs,
        };
        let manifest = self
            .device
            .write_as(WriteKind::Manifest(manifest.into()), STORE);
        self.save(manifest).await;
    }

    async fn download(mut self, chunks: Vec<Chunk>) {
        for chunk in &chunks {
            self.wire
                .send(&ToRelay::GetChunk {
                    audience: STORE,
                    hash: chunk.hash,
                })
                .await;
        }
        for _ in chunks {
            // The readers share their threads with the relay and the writer.
            tokio::task::yield_now().await;
            assert!(matches!(
                self.wire.answer(&mut self.device).await,
                Some(ToDevice::Chunk { bytes: Some(_), .. })
            ));
        }
    }
}
