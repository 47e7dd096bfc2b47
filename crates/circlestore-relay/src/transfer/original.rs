//! Reading a store that is being copied, while its relays append to it and trim it.

use circlestore_protocol::{Audience, DeviceId, Position, StoreId};
use futures_util::{StreamExt, stream::BoxStream};

use super::{
    BATCH_BYTES,
    TransferError::{self, Damaged, Diverged, Incomplete, Source},
};
use crate::{
    engine::{Batch, Engine, EngineError, FiledReceipt, LogRange, RECEIPTS},
    record::{Record, RecordStream, Tip},
    state::TrimPoints,
};

/// The store that a copy is made of.
#[derive(Clone, Copy)]
pub(crate) struct Original<'a> {
    pub store: StoreId,
    pub engine: &'a dyn Engine,
}

/// Yields a log's records once they have passed their hashes, with no gap that trimming does not explain.
pub(crate) struct LogReader<'a> {
    original: Original<'a>,
    batches: BoxStream<'static, Result<Batch, EngineError>>,
    unchecked: <Batch as IntoIterator>::IntoIter,
    tip: Tip,
    trimmed: Position,
    has_passed_a_gap: bool,
}

/// Yields the receipts of trimmed entries.
pub(crate) struct ReceiptReader<'a> {
    original: Original<'a>,
    /// Every device's first entry is a change to the store's roster, and is kept until it is revoked.
    changes: LogRange,
    devices: Vec<DeviceId>,
}

impl<'a> Original<'a> {
    pub async fn trim_points(self) -> Result<TrimPoints, TransferError> {
        let trim_points = TrimPoints::read(self.engine, self.store, 0).await;
        Some(trim_points.map_err(Source)?.unwrap_or_default())
            .filter(|it| !it.is_partly_copied())
            .ok_or(Incomplete(self.store))
    }

    /// Fails unless the log, which reaches `end`, passes through `tip`.
    pub async fn check_continues(self, tip: Tip, end: Tip) -> Result<(), TransferError> {
        let Some(after) = tip.position.0.checked_sub(1).map(Position) else {
            return Ok(());
        };
        if tip.position > end.position {
            return Err(Diverged);
        }
        let there = [LogRange {
            stream: RecordStream::Log,
            after,
            through: end.position.min(tip.position.next()),
        }];
        let found = self.engine.read(self.store, &there, usize::MAX >> 1).await;
        let passes = |record: &Record| record.tip() == tip || record.previous == tip;
        match found.map_err(Source)?.items.iter().any(passes) {
            true => Ok(()),
            false => Err(Diverged),
        }
    }

    pub fn log_after(self, tip: Tip) -> LogReader<'a> {
        LogReader {
            original: self,
            batches: self.engine.follow(self.store, tip.position),
            unchecked: Default::default(),
            tip,
            trimmed: Position::START,
            has_passed_a_gap: false,
        }
    }

    pub fn receipts(self, trim_points: &TrimPoints) -> ReceiptReader<'a> {
        ReceiptReader {
            original: self,
            changes: LogRange {
                stream: RecordStream::Roster(Audience::Store),
                after: Position::START,
                through: trim_points.trimmed(Audience::Store),
            },
            devices: Vec::new(),
        }
    }
}

impl LogReader<'_> {
    /// Where the last record that it yielded ends.
    pub fn tip(&self) -> Tip {
        self.tip
    }

    pub fn has_passed_a_gap(&self) -> bool {
        self.has_passed_a_gap
    }

    /// The next records up to `end`, which the log has reached, until they take `bytes`.
    pub async fn next(&mut self, end: Tip, bytes: usize) -> Result<Option<Batch>, TransferError> {
        let (mut batch, mut taken) = (Batch::new(), 0);
        while self.tip.position < end.position && taken < bytes {
            let Some(full_record) = self.unchecked.next() else {
                let ended = || Err(EngineError::unavailable("its stream ended"));
                let next = self.batches.next().await.unwrap_or_else(ended);
                self.unchecked = next.map_err(Source)?.into_iter();
                continue;
            };
            let follows = self.may_follow(full_record.record.previous).await?;
            if !follows || !full_record.is_intact(self.original.store) {
                return Err(Damaged(self.tip.position.next()));
            }
            self.tip = full_record.record.tip();
            taken += full_record.bytes();
            batch.push(full_record);
        }
        Ok(Some(batch).filter(|it| !it.is_empty()))
    }

    async fn may_follow(&mut self, previous: Tip) -> Result<bool, TransferError> {
        if previous.position <= self.tip.position {
            return Ok(previous == self.tip);
        }
        self.has_passed_a_gap = true;
        if previous.position > self.trimmed {
            self.trimmed = self.original.trim_points().await?.trimmed(Audience::Store);
        }
        Ok(previous.position <= self.trimmed)
    }
}

impl ReceiptReader<'_> {
    /// Those of whole devices, until there are a few thousand.
    pub async fn next(&mut self) -> Result<Option<Vec<(DeviceId, FiledReceipt)>>, TransferError> {
        let (Original { store, engine }, trimmed) = (self.original, self.changes.through);
        let mut receipts = Vec::new();
        while receipts.len() < RECEIPTS as usize {
            if let Some(device) = self.devices.pop() {
                let filed = engine.receipts(store, device, Position::START, trimmed);
                let filed = filed.await.map_err(Source)?;
                receipts.extend(filed.into_iter().map(|receipt| (device, receipt)));
            } else if self.changes.after < trimmed {
                let page = engine.read(store, &[self.changes], BATCH_BYTES).await;
                let page = page.map_err(Source)?;
                self.changes.after = page.reach(trimmed);
                let firsts = page.items.iter().filter(|it| it.entry.stamp.number == 1);
                self.devices.extend(firsts.map(|it| it.entry.author));
            } else {
                break;
            }
        }
        Ok(Some(receipts).filter(|it| !it.is_empty()))
    }
}
