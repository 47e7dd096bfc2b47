//! A log of unsigned writes, and what an engine says that it holds.

use std::sync::Arc;

use circlestore_cluster::Clustered;
use circlestore_protocol::{
    Audience, Body, DeviceId, Entry, Epoch, Head, Part, PartSlot, Position, Signature, Stamp,
    StoreId, Write, WriteKind,
};
use circlestore_relay::{
    engine::{Batch, Engine, EngineError, LogRange},
    record::{FullRecord, Record, RecordStream, Tip},
};

pub const STORE: StoreId = StoreId([7; 16]);

#[derive(Clone, Default)]
pub struct Log {
    pub tip: Tip,
}

impl Log {
    /// The next write, as a batch.
    pub fn write(&mut self, bytes: usize) -> Batch {
        self.write_to(Audience::Store, bytes)
    }

    pub fn write_to(&mut self, audience: Audience, bytes: usize) -> Batch {
        let sealed = bytes::Bytes::from(vec![7; bytes]);
        let part = Part {
            audience,
            epoch: Epoch(0),
            guard: None,
            summary: None,
            other_copies: None,
            seen: Head::default(),
            sealed,
        };
        let body = Body::Write(Write {
            kind: WriteKind::Changes,
            write_sequence: 1,
            format: Default::default(),
            in_store: audience == Audience::Store,
            slots: vec![PartSlot::Shown(part)],
        });
        let entry = Entry {
            author: DeviceId([1; 8]),
            stamp: Stamp::default(),
            body,
            signature: Signature::default(),
        };
        let record = Record::new(
            STORE,
            self.tip,
            vec![self.tip.position; 2],
            Vec::new(),
            0,
            entry,
        );
        self.tip = record.tip();
        vec![Arc::new(FullRecord {
            record,
            wraps: Vec::new(),
        })]
    }

    pub async fn grow(&mut self, engine: &Clustered, writes: usize) {
        for _ in 0..writes {
            engine.append(STORE, self.write(10)).await.unwrap();
        }
    }

    /// How many of the writes after a position an engine returns.
    pub async fn count_after(&self, engine: &Clustered, after: u64) -> Result<usize, EngineError> {
        let all = LogRange {
            stream: RecordStream::Writes(Audience::Store),
            after: Position(after),
            through: self.tip.position,
        };
        let page = engine.read(STORE, &[all], 1 << 30).await?;
        assert!(
            page.is_last
                && page
                    .items
                    .iter()
                    .zip(after..)
                    .all(|(it, before)| it.previous.position.0 == before)
        );
        Ok(page.items.len())
    }
}
