//! Moving a store from one engine to another.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Chunk, Position, StoreId};
use futures_util::StreamExt;

use crate::{
    engine::{Batch, Engine, EngineError, LogRange, RECEIPTS},
    record::{Record, RecordStream, Tip},
    state::TrimPoints,
};
use TransferError::{Damaged, Destination, Diverged, Source};

const BATCH_BYTES: usize = 1 << 20;

/// Why a store was not copied whole. What was copied is sound, and another try carries on from
/// there.
#[derive(Debug, Clone, thiserror::Error)]
pub enum TransferError {
    /// The source failed.
    #[error("cannot read the store: {0}")]
    Source(#[source] EngineError),
    /// The destination failed.
    #[error("cannot write the store: {0}")]
    Destination(#[source] EngineError),
    /// A record in the source fails its hash, or is missing.
    #[error("the source is damaged at position {0}")]
    Damaged(Position),
    /// The destination holds something other than the start of the source's log, or ends where that
    /// has been trimmed.
    #[error(
        "the destination already holds a different log for this store, or one too old to continue"
    )]
    Diverged,
}

/// Copies all that an engine holds of a store, checking every record and chunk, and returns where
/// the copy ends.
///
/// Positions and marks stay the same, so devices carry on where they were. Whatever is appended to
/// the source meanwhile is left for another call: stop the source's relays before the last one. No
/// relay may serve the destination until a call has succeeded.
pub async fn transfer(
    store: StoreId,
    source: &dyn Engine,
    destination: &dyn Engine,
) -> Result<Tip, TransferError> {
    let transfer = Transfer {
        store,
        source,
        destination,
    };
    loop {
        let trim_points = transfer.source_trim_points().await?;
        let anchor = source.anchor(store).await.map_err(Source)?;
        let snapshot = source.snapshot(store).await.map_err(Source)?;
        let end = transfer.log().await?;
        transfer.chunks().await?;
        transfer
            .receipts(trim_points.trimmed(Audience::Store))
            .await?;
        // The copy holds all that these trim points need only if nothing was deleted by higher
        // ones.
        if transfer.source_trim_points().await?.version != trim_points.version {
            continue;
        }
        if trim_points.version > 0 {
            let known = destination
                .trim_points(store, 0)
                .await
                .map_err(Destination)?
                .map_or(0, |(version, _)| version);
            destination
                .raise_trim_points(store, known, trim_points.unswept().encode(), anchor)
                .await
                .map_err(Destination)?;
        }
        if let Some(snapshot) = snapshot {
            // Its own position is inside it. The earliest is named, so that it displaces no later
            // one.
            destination
                .keep_snapshot(store, Position::START, snapshot)
                .await
                .map_err(Destination)?;
        }
        return Ok(end);
    }
}

struct Transfer<'a> {
    store: StoreId,
    source: &'a dyn Engine,
    destination: &'a dyn Engine,
}

impl Transfer<'_> {
    async fn source_trim_points(&self) -> Result<TrimPoints, TransferError> {
        Ok(TrimPoints::read(self.source, self.store, 0)
            .await
            .map_err(Source)?
            .unwrap_or_default())
    }

    async fn log(&self) -> Result<Tip, TransferError> {
        let end = self.source.head(self.store).await.map_err(Source)?;
        let mut tip = self
            .destination
            .head(self.store)
            .await
            .map_err(Destination)?;
        self.check_continues(tip, end).await?;
        let mut batches = self.source.follow(self.store, tip.position);
        let (mut batch, mut bytes, mut trimmed) = (Batch::new(), 0, Position::START);
        while tip.position < end.position {
            let next = batches
                .next()
                .await
                .unwrap_or_else(|| Err(EngineError::unavailable("its stream ended")));
            for full_record in next.map_err(Source)? {
                let previous = full_record.record.previous;
                let is_gap = previous.position > tip.position;
                if is_gap && previous.position > trimmed {
                    trimmed = self.source_trim_points().await?.trimmed(Audience::Store);
                }
                let follows = if is_gap {
                    previous.position <= trimmed
                } else {
                    previous == tip
                };
                if !follows || !full_record.is_intact(self.store) {
                    return Err(Damaged(tip.position.next()));
                }
                (tip, bytes) = (full_record.record.tip(), bytes + full_record.bytes());
                batch.push(full_record);
                if bytes >= BATCH_BYTES || tip.position >= end.position {
                    // Importing, even with no gap, keeps a cluster's relays from opening a store
                    // that is half there.
                    self.destination
                        .import(self.store, std::mem::take(&mut batch))
                        .await
                        .map_err(Destination)?;
                    bytes = 0;
                }
                if tip.position >= end.position {
                    break;
                }
            }
        }
        Ok(tip)
    }

    /// Whether the source's log, which reaches `end`, passes through `tip`.
    async fn check_continues(&self, tip: Tip, end: Tip) -> Result<(), TransferError> {
        let Some(after) = tip.position.0.checked_sub(1).map(Position) else {
            return Ok(());
        };
        let there = [LogRange {
            stream: RecordStream::Log,
            after,
            through: end.position.min(tip.position.next()),
        }];
        let passes = |record: &Record| record.tip() == tip || record.previous == tip;
        let continues = tip.position <= end.position
            && self
                .source
                .read(self.store, &there, usize::MAX >> 1)
                .await
                .map_err(Source)?
                .items
                .iter()
                .any(passes);
        if continues { Ok(()) } else { Err(Diverged) }
    }

    /// A damaged chunk is left out, as its readers would be told, and does not keep the rest from
    /// being copied.
    async fn chunks(&self) -> Result<(), TransferError> {
        let copied = self
            .destination
            .uploads(self.store, None)
            .await
            .map_err(Destination)?;
        let copied: BTreeSet<_> = copied
            .iter()
            .map(|upload| (upload.publisher, upload.chunk.hash))
            .collect();
        let uploads = self
            .source
            .uploads(self.store, None)
            .await
            .map_err(Source)?;
        for upload in uploads
            .into_iter()
            .filter(|it| !copied.contains(&(it.publisher, it.chunk.hash)))
        {
            match self
                .source
                .chunk(self.store, upload.publisher, upload.chunk.hash)
                .await
                .map_err(Source)?
            {
                Some(bytes) if Chunk::of(&bytes) == upload.chunk => {
                    self.destination
                        .put_chunk(self.store, upload, bytes)
                        .await
                        .map_err(Destination)?;
                }
                Some(_) => tracing::error!(store = %self.store, "a damaged chunk was not copied"),
                None => {}
            }
        }
        Ok(())
    }

    /// Every device's first entry is a change to the store's roster, and is kept until it is revoked.
    async fn receipts(&self, trimmed: Position) -> Result<(), TransferError> {
        let mut rest = LogRange {
            stream: RecordStream::Roster(Audience::Store),
            after: Position::START,
            through: trimmed,
        };
        while rest.after < rest.through {
            let page = self
                .source
                .read(self.store, &[rest], BATCH_BYTES)
                .await
                .map_err(Source)?;
            rest.after = page.reach(trimmed);
            let mut receipts = Vec::new();
            for device in page
                .items
                .iter()
                .filter(|it| it.entry.stamp.number == 1)
                .map(|it| it.entry.author)
            {
                let filed = self
                    .source
                    .receipts(self.store, device, Position::START, trimmed)
                    .await;
                receipts.extend(
                    filed
                        .map_err(Source)?
                        .into_iter()
                        .map(|receipt| (device, receipt)),
                );
                if receipts.len() >= RECEIPTS as usize {
                    let receipts = std::mem::take(&mut receipts);
                    self.destination
                        .keep_receipts(self.store, &receipts)
                        .await
                        .map_err(Destination)?;
                }
            }
            self.destination
                .keep_receipts(self.store, &receipts)
                .await
                .map_err(Destination)?;
        }
        Ok(())
    }
}
