//! Where logs are kept.
//!
//! An engine knows no rule of admission, and is not believed: a relay checks every record that it
//! reads back. Every engine passes `testing::contract::check`.

mod chunks;
mod embedded;
mod erasing;
pub mod mirror;
mod page;
mod receipts;
mod restrictions;
mod trimming;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_protocol::{DeviceId, Position, Sighting, StoreId};
use futures_util::stream::BoxStream;

pub(crate) use self::embedded::Provenance;
pub use self::{
    chunks::{Chunks, Upload},
    embedded::{Embedded, OpenError, OperatedFolder, is_a_url},
    page::{LogRange, Page},
    receipts::{EntryKind, FiledReceipt, RECEIPTS},
    restrictions::{Restriction, Restrictions, StoreSize},
    trimming::Trimming,
};
use crate::record::{FiledWrap, FullRecord, Record, Tip};

/// The newest version of all that an engine keeps. Each engine marks its data with a version.
pub const FORMAT: i64 = 9;

/// The oldest that an engine reads, and converts.
pub const OLDEST_FORMAT: i64 = 5;

/// What stands for [`FORMAT`] in a folder, in etcd and in the archive. Marks only rise, and an earlier relay refuses a
/// higher one than its own.
pub const MARK: i64 = FORMAT * 100;

/// The format that a mark stands for, if this version reads it. Format 6 had several marks.
pub fn format_marked(mark: i64) -> Option<i64> {
    match mark {
        OLDEST_FORMAT => Some(OLDEST_FORMAT),
        6 | 600..=603 => Some(6),
        700 => Some(7),
        800 => Some(8),
        MARK => Some(FORMAT),
        _ => None,
    }
}

/// Whether this version reads data with such a mark.
pub fn is_readable(mark: i64) -> bool {
    format_marked(mark).is_some()
}

/// The most of a snapshot or an anchor that an engine puts in one row. They grow with the rosters,
/// and neither SQLite nor PostgreSQL takes a value of over a gigabyte.
pub const PIECE_BYTES: usize = 4 << 20;

/// Splits a snapshot or an anchor into numbered pieces. An empty one has an empty piece.
pub fn pieces(whole: &[u8]) -> impl Iterator<Item = (i32, &[u8])> + Send {
    let empty = whole.is_empty().then_some(whole);
    (0..).zip(whole.chunks(PIECE_BYTES).chain(empty))
}

/// Consecutive records of one log.
pub type Batch = Vec<Arc<FullRecord>>;

/// What an engine's own library said.
pub type Cause = Arc<dyn std::error::Error + Send + Sync>;

/// Why an engine did not do what it was asked.
#[derive(Debug, Clone, thiserror::Error)]
pub enum EngineError {
    /// The log does not end where an append expected, or the trim points have another version.
    /// Nothing was changed.
    #[error("the log has moved on: another relay is its sequencer")]
    Conflict,
    /// There is no room. Nothing that was acknowledged is lost.
    #[error("the disk is full; free some space, and writes will resume")]
    Full,
    /// It could not be reached, or did not answer in time. An append may still take effect.
    #[error("the log engine is unavailable: {0}")]
    Unavailable(Cause),
    /// What it holds does not decode. The store stops.
    #[error("the log is damaged; restore it from a backup: {0}")]
    Corrupt(Cause),
}

impl EngineError {
    /// Wraps a failure that may pass.
    pub fn unavailable(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Self {
        Self::Unavailable(cause.into().into())
    }

    /// Wraps evidence of damage.
    pub fn corrupt(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Self {
        Self::Corrupt(cause.into().into())
    }
}

/// A log's new records, from an engine that may itself check that none is missing.
pub struct Following {
    /// As from [`Engine::follow`].
    pub batches: BoxStream<'static, Result<Batch, EngineError>>,
    /// True while the engine knows that the stream, which is being polled, lacks nothing but the last moment's appends.
    pub is_level: tokio::sync::watch::Receiver<bool>,
}

/// The durable logs of many stores.
///
/// No method shows a record that is not durable. Once any method has shown a position, or `append`
/// has returned for it, every later call sees everything up to it that has not been trimmed. Each
/// call ends in bounded time, and may be dropped midway.
#[async_trait]
pub trait Engine: Chunks + Trimming {
    /// The stores with at least one record, in order.
    async fn stores(&self) -> Result<Vec<StoreId>, EngineError>;

    /// What the operator has decided. An engine that has no operator, as in a test, restricts nothing.
    async fn restrictions(&self) -> Result<Restrictions, EngineError> {
        Ok(Restrictions::default())
    }

    /// What a store takes, with all that was appended before this call. It is asked only of a store that
    /// has a quota.
    async fn size(&self, _store: StoreId) -> Result<StoreSize, EngineError> {
        Err(EngineError::unavailable("it has no quotas"))
    }

    /// Erases all of a store that has been deleted, however damaged it is. The store is listed until the last step, so
    /// a call that was cut short can be made again.
    async fn forget(&self, _store: StoreId) -> Result<(), EngineError> {
        Err(EngineError::unavailable("it deletes no store"))
    }

    /// The end of a log, at or after every append that returned before this call. An unknown
    /// store's log is empty.
    async fn head(&self, store: StoreId) -> Result<Tip, EngineError>;

    /// Appends all of a batch or none, on condition that the log ends at its first record's
    /// `previous`, and returns once it is durable. The batch is never empty, and only its last full
    /// record can take it over a megabyte.
    ///
    /// A few appends to one log may be under way at once, and may take effect in any order.
    async fn append(&self, store: StoreId, batch: Batch) -> Result<(), EngineError>;

    /// As [`Self::append`], on the further condition that the store's [count of halts](Self::halt_count) is at
    /// most `known_halts`.
    async fn append_unless_halted(
        &self,
        store: StoreId,
        batch: Batch,
        _known_halts: u64,
    ) -> Result<(), EngineError> {
        self.append(store, batch).await
    }

    /// How many stops and holds a sequencer must know of to append. They take no position in the log, so they
    /// are counted beside its end. An engine that only one relay can use need not count them.
    async fn halt_count(&self, _store: StoreId) -> Result<u64, EngineError> {
        Ok(0)
    }

    /// Raises that count to at least `count`. The trim points must have those halts already.
    async fn raise_halt_count(&self, _store: StoreId, _count: u64) -> Result<(), EngineError> {
        Ok(())
    }

    /// How many appends to one log are worth having under way at once.
    fn appends_at_once(&self) -> usize {
        4
    }

    /// Every record after `after`, in order, then each new one as it becomes durable, in batches of
    /// bounded size.
    ///
    /// Wraps that were dropped, or whose code has ended, may be missing. After an error, or if it
    /// falls silent while [`Self::head`] moves, the caller drops the stream and follows again.
    fn follow(
        &self,
        store: StoreId,
        after: Position,
    ) -> BoxStream<'static, Result<Batch, EngineError>>;

    /// As [`Self::follow`]. An engine for which [`Self::head`] is costly can check all its streams at once,
    /// and so spare the follower of each quiet log from asking.
    fn follow_checked(&self, store: StoreId, after: Position) -> Following {
        Following {
            batches: self.follow(store, after),
            is_level: tokio::sync::watch::channel(false).1,
        }
    }

    /// The records that are in any of the ranges, once each, in order, until they reach
    /// `page_bytes`.
    ///
    /// No stream is named twice, and no range goes past the head.
    async fn read(
        &self,
        store: StoreId,
        log_ranges: &[LogRange],
        page_bytes: usize,
    ) -> Result<Page<Record>, EngineError>;

    /// A recipient's wraps after `after` and up to `through`, in the order in which they were
    /// appended, until they reach `page_bytes`. A page never ends between two wraps of one
    /// position.
    async fn wraps(
        &self,
        store: StoreId,
        recipient: DeviceId,
        after: Position,
        through: Position,
        page_bytes: usize,
    ) -> Result<Page<FiledWrap>, EngineError>;

    /// Whether it has a place for sightings. If not, a relay keeps them only in memory.
    fn keeps_sightings(&self) -> bool {
        false
    }

    /// Keeps each, unless it has a later one of that device. They need not be durable.
    async fn keep_sightings(&self, _store: StoreId, _: Vec<Sighting>) -> Result<(), EngineError> {
        Ok(())
    }

    /// The sightings that have been kept.
    async fn sightings(&self, _store: StoreId) -> Result<Vec<Sighting>, EngineError> {
        Ok(Vec::new())
    }

    /// The latest snapshot that was kept.
    async fn snapshot(&self, store: StoreId) -> Result<Option<Bytes>, EngineError>;

    /// Keeps what a relay derived from the log up to `at`: tens of megabytes for a large store. It
    /// checks itself, and losing it only slows the next start.
    async fn keep_snapshot(
        &self,
        store: StoreId,
        at: Position,
        snapshot: Bytes,
    ) -> Result<(), EngineError>;
}
