//! Moving a store from one engine to another.

mod original;
mod reading_back;

use std::collections::BTreeSet;

use bytes::Bytes;
use circlestore_protocol::{Audience, Chunk, DeviceId, Hash, Position, StoreId};

pub use self::reading_back::{check_checkpoints, is_partly_copied, is_within_a_copy, read_back};
pub(crate) use self::{
    original::{LogReader, Original},
    reading_back::first_damage,
};
use crate::{
    Alarm, Unserved,
    engine::{Engine, EngineError, Upload},
    log::{replay, usable_state},
    record::Tip,
    state::{CopyMark, Halts, LogState, TrimPoints},
};
use TransferError::{Damaged, Destination, Diverged, LostChunk, Source};

const BATCH_BYTES: usize = 1 << 20;
const CONFLICTS_IN_A_ROW: usize = 8;

/// Why a store was not copied whole. An earlier complete copy is as usable as it was, and another try
/// carries on from where this one ended.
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
    /// What an earlier call copied has been damaged since.
    #[error("the earlier copy is damaged ({0}); make a new one in an empty folder")]
    DamagedCopy(String),
    /// The destination holds something other than the start of the source's log, ends where that
    /// has been trimmed, or has itself been trimmed further.
    #[error(
        "the destination already holds a different log for this store, or one too old to continue"
    )]
    Diverged,
    /// The source is itself a copy, and was never finished.
    #[error(
        "the source has only part of the store {0}; run again the backup, restore or move that made it"
    )]
    Incomplete(StoreId),
    /// Its operator has deleted it, in the source or in the destination.
    #[error(
        "the store {0} has been deleted; to restore it where it was, first run `circlestore stores reinstate`"
    )]
    Deleted(StoreId),
    /// The checkpoint whose manifest is at this position has rows that are not in the log, and a chunk of
    /// it is missing or damaged.
    #[error(
        "the store {0} is not whole: a chunk of its checkpoint at position {1} is missing or damaged, and the log lacks those rows; keep any older backup"
    )]
    LostChunk(StoreId, Position),
}

impl TransferError {
    fn is_a_conflict(&self) -> bool {
        matches!(self, Destination(EngineError::Conflict))
    }
}

/// Copies all that an engine holds of a store, checking every record and chunk, and returns where
/// the copy ends.
///
/// Positions and marks stay the same, so devices carry on where they were. Whatever is appended to
/// the source meanwhile is left for another call: stop the source's relays before the last one.
///
/// The destination's relays may run. They do not open the store until a call has finished, and do not
/// trim it until something has been appended there, or [`end_copying`] is called.
pub async fn transfer(
    store: StoreId,
    source: &dyn Engine,
    destination: &dyn Engine,
) -> Result<Tip, TransferError> {
    copy(store, source, destination, Ending::Served).await
}

/// Does all of [`transfer`] but its last step, so the destination's relays serve no store that they did not before.
pub async fn prepare_transfer(
    store: StoreId,
    source: &dyn Engine,
    destination: &dyn Engine,
) -> Result<Tip, TransferError> {
    copy(store, source, destination, Ending::Unfinished).await
}

/// As [`transfer`], from a backup that may lack the end of the log.
///
/// The store is then stopped: its relays take nothing until an admin has resumed it.
pub async fn restore(
    store: StoreId,
    backup: &dyn Engine,
    destination: &dyn Engine,
) -> Result<Tip, TransferError> {
    copy(store, backup, destination, Ending::Stopped).await
}

/// Stops a store as [`restore`] does, because its engine may have lost the end of its log. No relay
/// may be running.
pub async fn mark_as_restored(store: StoreId, engine: &dyn Engine) -> Result<(), TransferError> {
    let mark = || async {
        let (mut trim_points, state) = read_state(store, engine).await?;
        trim_points.halts.stop(&state);
        engine
            .raise_trim_points(store, trim_points.version, trim_points.encode(), None)
            .await
            .map_err(Destination)
    };
    redo_on_conflict(mark, TransferError::is_a_conflict).await
}

/// Says that nothing more will be copied from a store's original, so that its relays trim it though it has not grown.
pub async fn end_copying(store: StoreId, engine: &dyn Engine) -> Result<(), EngineError> {
    let end = |present: TrimPoints| {
        let mark = present.copy_mark()?;
        Some(present.with_copy_mark(CopyMark {
            through: Position::START,
            ..mark
        }))
    };
    change_trim_points(store, engine, end).await
}

/// Stores what `change` makes of the trim points, unless it returns nothing.
async fn change_trim_points(
    store: StoreId,
    engine: &dyn Engine,
    change: impl Fn(TrimPoints) -> Option<TrimPoints>,
) -> Result<(), EngineError> {
    let swap = || async {
        let present = TrimPoints::read(engine, store, 0).await?;
        match change(present.unwrap_or_default()) {
            Some(it) => {
                engine
                    .raise_trim_points(store, it.version, it.encode(), None)
                    .await
            }
            None => Ok(()),
        }
    };
    redo_on_conflict(swap, |it| matches!(it, EngineError::Conflict)).await
}

/// Repeats a step that reads the trim points and changes them. It can conflict though nobody else is at work: in a
/// cluster, the last change of a command that was killed may show only once it has been conflicted with.
async fn redo_on_conflict<T, E, F: Future<Output = Result<T, E>>>(
    step: impl Fn() -> F,
    is_a_conflict: fn(&E) -> bool,
) -> Result<T, E> {
    for _ in 1..CONFLICTS_IN_A_ROW {
        match step().await {
            Err(error) if is_a_conflict(&error) => {}
            outcome => return outcome,
        }
    }
    step().await
}

/// Gives a store the chunks, later records and halts that it has lost, and that a copy of it has. It keeps its own trim
/// points, which may be newer than the copy's. No relay may be running.
pub async fn fill_from_copy(
    store: StoreId,
    copy: &dyn Engine,
    engine: &dyn Engine,
) -> Result<(), TransferError> {
    let transfer = Transfer {
        store,
        source: copy,
        destination: engine,
    };
    let end = copy.head(store).await.map_err(Source)?;
    let tip = engine.head(store).await.map_err(Destination)?;
    transfer.chunks().await?;
    if end.position > tip.position {
        transfer.original().check_continues(tip, end).await?;
        transfer.log(tip, end, true).await?;
    }
    let halts = transfer.original().trim_points().await?.halts;
    add_halts(store, &halts, engine).await.map_err(Destination)
}

pub(crate) async fn add_halts(
    store: StoreId,
    halts: &Halts,
    engine: &dyn Engine,
) -> Result<(), EngineError> {
    let add = |mut present: TrimPoints| {
        let is_news = !present.halts.includes(halts);
        present.halts.merge(halts);
        is_news.then_some(present)
    };
    change_trim_points(store, engine, add).await
}

pub(crate) async fn read_state(
    store: StoreId,
    engine: &dyn Engine,
) -> Result<(TrimPoints, LogState), TransferError> {
    let transfer = Transfer {
        store,
        source: engine,
        destination: engine,
    };
    let trim_points = transfer.original().trim_points().await?;
    let anchor = engine.anchor(store).await.map_err(Source)?;
    let snapshot = engine.snapshot(store).await.map_err(Source)?;
    let state = transfer
        .open_copy(&trim_points, [&snapshot, &anchor])
        .await?;
    Ok((trim_points, state))
}

/// The state in which a copy leaves its store.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Served,
    Stopped,
    Unfinished,
}

async fn copy(
    store: StoreId,
    source: &dyn Engine,
    destination: &dyn Engine,
    ending: Ending,
) -> Result<Tip, TransferError> {
    let transfer = Transfer {
        store,
        source,
        destination,
    };
    let restrictions = [
        source.restrictions().await.map_err(Source)?,
        destination.restrictions().await.map_err(Destination)?,
    ];
    if restrictions.iter().any(|it| it.of(store).is_deleted) {
        return Err(TransferError::Deleted(store));
    }
    loop {
        let trim_points = transfer.original().trim_points().await?;
        let anchor = source.anchor(store).await.map_err(Source)?;
        let snapshot = source.snapshot(store).await.map_err(Source)?;
        let end = source.head(store).await.map_err(Source)?;
        let begin = || transfer.begin(&trim_points, end);
        let (tip, was_complete, present) =
            redo_on_conflict(begin, TransferError::is_a_conflict).await?;
        // Chunks go first, so that a copy which is cut short has no record without those that it names.
        transfer.chunks().await?;
        transfer.log(tip, end, was_complete).await?;
        transfer.receipts(&trim_points).await?;
        // The copy holds all that these trim points need only if nothing was deleted by higher
        // ones.
        if transfer.original().trim_points().await?.version != trim_points.version {
            continue;
        }
        let state = transfer
            .open_copy(&trim_points, [&snapshot, &anchor])
            .await?;
        let outcome = match transfer.first_lost_checkpoint(&state, &trim_points).await? {
            // An earlier copy is better off with the trim points that it has.
            Some(manifest) if was_complete => return Err(LostChunk(store, manifest)),
            Some(manifest) => Err(LostChunk(store, manifest)),
            None => Ok(end),
        };
        if ending == Ending::Unfinished {
            return outcome;
        }
        let mut finished = trim_points.unswept().with_copy_mark(CopyMark {
            is_complete: true,
            through: end.position,
        });
        (finished.halts).replace(&present.halts, &state);
        if ending == Ending::Stopped {
            finished.halts.stop(&state);
        }
        destination
            .raise_trim_points(store, present.version, finished.encode(), anchor)
            .await
            .map_err(Destination)?;
        if !finished.halts.is_empty() {
            let raised = destination.raise_halt_count(store, finished.halts.count());
            raised.await.map_err(Destination)?;
        }
        if let Some(snapshot) = snapshot {
            // Its own position is inside it. The earliest is named, so that it displaces no later
            // one.
            destination
                .keep_snapshot(store, Position::START, snapshot)
                .await
                .map_err(Destination)?;
        }
        return outcome;
    }
}

struct Transfer<'a> {
    store: StoreId,
    source: &'a dyn Engine,
    destination: &'a dyn Engine,
}

impl Transfer<'_> {
    fn original(&self) -> Original<'_> {
        Original {
            store: self.store,
            engine: self.source,
        }
    }

    /// Checks that the destination can be continued up to `end`, and makes its relays leave it alone.
    /// Returns where it ends, whether it is a complete copy, and the version of its trim points.
    async fn begin(
        &self,
        wanted: &TrimPoints,
        end: Tip,
    ) -> Result<(Tip, bool, TrimPoints), TransferError> {
        let Self {
            store, destination, ..
        } = *self;
        let present = TrimPoints::read(destination, store, 0).await;
        let present = present.map_err(Destination)?.unwrap_or_default();
        let tip = destination.head(store).await.map_err(Destination)?;
        self.original().check_continues(tip, end).await?;
        let is_complete = tip.position > Position::START && !present.is_partly_copied();
        // Only the last step would explain new gaps, so a failure before it would spoil a good copy.
        let is_overtaken = is_complete && wanted.trimmed(Audience::Store) > tip.position;
        // Lower trim points would offer checkpoints that have been deleted here.
        let is_trimmed_further =
            (present.audiences.keys()).any(|it| present.through(*it) > wanted.through(*it));
        if is_overtaken || is_trimmed_further {
            return Err(Diverged);
        }
        let mut marked = present.with_copy_mark(CopyMark {
            is_complete,
            through: end.position,
        });
        destination
            .raise_trim_points(store, marked.version, marked.encode(), None)
            .await
            .map_err(Destination)?;
        marked.version += 1;
        Ok((tip, is_complete, marked))
    }

    async fn log(&self, tip: Tip, end: Tip, is_complete: bool) -> Result<(), TransferError> {
        let mut log = self.original().log_after(tip);
        while let Some(batch) = log.next(end, BATCH_BYTES).await? {
            // The source has been trimmed past this copy since it began.
            if log.has_passed_a_gap() && is_complete {
                return Err(Diverged);
            }
            let imported = self.destination.import(self.store, batch).await;
            imported.map_err(Destination)?;
        }
        Ok(())
    }

    /// A damaged or missing chunk is left out, as its readers would be told, and does not keep the rest from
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
        let mut left_out = BTreeSet::new();
        for upload in uploads
            .into_iter()
            .filter(|it| !copied.contains(&(it.publisher, it.chunk.hash)))
        {
            if !self.copy_chunk(upload).await? {
                left_out.insert((upload.publisher, upload.chunk.hash));
            }
        }
        self.report(&left_out).await
    }

    /// Logs what the copy lacks, but for the chunks that the source has dropped since they were listed.
    async fn report(&self, left_out: &BTreeSet<(DeviceId, Hash)>) -> Result<(), TransferError> {
        if left_out.is_empty() {
            return Ok(());
        }
        let store = self.store;
        let mut lost = self.source.uploads(store, None).await.map_err(Source)?;
        lost.retain(|it| left_out.contains(&(it.publisher, it.chunk.hash)));
        lost.dedup_by_key(|it| it.file().unwrap_or(it.publisher));
        for upload in lost {
            match upload.file() {
                Some(file) => {
                    tracing::error!(%store, %file, "the copy lacks part of a file, which is damaged or missing in the source")
                }
                None => {
                    tracing::error!(%store, publisher = %upload.publisher, "a damaged chunk was not copied")
                }
            }
        }
        Ok(())
    }

    /// Returns whether the source had it, undamaged.
    async fn copy_chunk(&self, upload: Upload) -> Result<bool, TransferError> {
        let Self {
            store,
            source,
            destination,
        } = *self;
        let read = source.sound_chunk(store, upload.publisher, upload.chunk.hash);
        match read.await.map_err(Source)? {
            Some(bytes) if bytes.len() == upload.chunk.bytes as usize => {
                let put = destination.put_chunk(store, upload, bytes).await;
                put.map(|()| true).map_err(Destination)
            }
            Some(_) | None => Ok(false),
        }
    }

    /// The state that a relay will find in the copy, from the first of these snapshots that serves.
    async fn open_copy(
        &self,
        trim_points: &TrimPoints,
        snapshots: [&Option<Bytes>; 2],
    ) -> Result<LogState, TransferError> {
        let mut state = (snapshots.into_iter().flatten())
            .find_map(|bytes| usable_state(self.store, bytes, trim_points))
            .unwrap_or_else(|| LogState::new(self.store));
        replay(self.destination, &mut state)
            .await
            .map_err(|error| match error {
                Unserved::Stopped(Alarm::Damaged(at)) => Damaged(at),
                Unserved::Stopped(Alarm::RolledBack { head, .. }) => Damaged(head.next()),
                Unserved::Engine(error) => Destination(error),
                other => Destination(EngineError::unavailable(other)),
            })?;
        state.prune(trim_points);
        Ok(state)
    }

    /// Reads back the checkpoints that hold rows which no write in the log does. Returns the position
    /// of a manifest, if neither engine has all its chunks.
    async fn first_lost_checkpoint(
        &self,
        state: &LogState,
        trim_points: &TrimPoints,
    ) -> Result<Option<Position>, TransferError> {
        let mut lost = None;
        for (audience, checkpoints) in state.catalogue().by_audience() {
            let first_rows = state
                .catalogue()
                .first_rows(audience)
                .map(|(_, manifest)| manifest);
            for listing in &checkpoints.listings {
                let position = listing.position;
                let is_only_copy =
                    [first_rows, state.source_checkpoint(audience)].contains(&Some(position));
                if trim_points.stands_on(audience, position) || is_only_copy {
                    for hash in listing.chunks.iter() {
                        if !self.make_sure_of(listing.publisher, *hash).await? {
                            lost.get_or_insert(position);
                        }
                    }
                }
            }
        }
        Ok(lost)
    }

    /// Whether the destination has a chunk undamaged, after copying it again if need be.
    async fn make_sure_of(&self, publisher: DeviceId, hash: Hash) -> Result<bool, TransferError> {
        let kept = self.destination.chunk(self.store, publisher, hash).await;
        if kept
            .map_err(Destination)?
            .is_some_and(|bytes| Chunk::of(&bytes).hash == hash)
        {
            return Ok(true);
        }
        let uploads = self.source.uploads(self.store, Some(publisher)).await;
        match uploads
            .map_err(Source)?
            .into_iter()
            .find(|it| it.chunk.hash == hash)
        {
            Some(upload) => self.copy_chunk(upload).await,
            None => Ok(false),
        }
    }

    async fn receipts(&self, trim_points: &TrimPoints) -> Result<(), TransferError> {
        let mut receipts = self.original().receipts(trim_points);
        while let Some(some) = receipts.next().await? {
            let kept = self.destination.keep_receipts(self.store, &some).await;
            kept.map_err(Destination)?;
        }
        Ok(())
    }
}
