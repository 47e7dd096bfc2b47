//! Bounds how many reads a relay's sessions have at the engine at once.
//!
//! An engine that is sent thousands answers all of them late, and looks as if it had failed. Each
//! kind of read waits in a lane of its own, so that thousands of devices that return together hold
//! up no device that stayed.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{engine::EngineError, host::Host};

/// In each lane but the backlog's.
const READS_AT_ONCE: usize = 4;
/// A queue in which no read has been answered for this long is stuck, and not just long.
const STUCK_AFTER: Duration = Duration::from_secs(1);
const BACKLOG_LASTS: Duration = Duration::from_secs(1);

/// Who is waiting for a read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadLane {
    /// A device that is level with the log or has woken to send a write, or many devices at once.
    Urgent,
    /// A device that needs its rosters, keys and receipts, and can send nothing until it has them.
    Greeting,
    /// A device that is loading a checkpoint.
    Chunks,
    /// A device that is reading the writes that it has missed, or the relay's own upkeep.
    Backlog,
}

/// What a greeting waits for before it has its store. In a cluster these need different engines.
#[derive(Debug, Clone, Copy)]
pub(crate) enum StoreStep {
    /// The store's history, since it is not open.
    Opening,
    /// Only the end of its log.
    CatchingUp,
}

pub(crate) struct ReadQueue {
    /// The free places of each [`ReadLane`], in that order.
    lanes: [Semaphore; 4],
    answered_at: Mutex<Option<Duration>>,
    backlog_until: Mutex<Duration>,
    /// When a greeting last got past each [`StoreStep`], in that order.
    passed_at: Mutex<[Option<Duration>; 2]>,
}

/// The right to make one read from the engine now.
pub(crate) struct ReadTurn<'a> {
    queue: &'a ReadQueue,
    _place: Option<SemaphorePermit<'a>>,
}

impl ReadQueue {
    pub fn new(backlog_reads: usize) -> Self {
        Self {
            lanes: [
                READS_AT_ONCE,
                READS_AT_ONCE,
                READS_AT_ONCE,
                backlog_reads.max(1),
            ]
            .map(Semaphore::new),
            answered_at: Mutex::default(),
            backlog_until: Mutex::default(),
            passed_at: Mutex::default(),
        }
    }

    pub async fn turn(&self, lane: ReadLane) -> ReadTurn<'_> {
        ReadTurn {
            queue: self,
            _place: self.lanes[lane as usize].acquire().await.ok(),
        }
    }

    /// Whether many sessions have lately wanted pages that they missed. Once they share their reads
    /// the lane empties, so being asked again soon keeps the answer the same.
    pub fn has_backlog(&self, now: Duration) -> bool {
        let mut until = self.backlog_until.lock();
        let has_backlog =
            now < *until || self.lanes[ReadLane::Backlog as usize].available_permits() <= 1;
        if has_backlog {
            *until = now + BACKLOG_LASTS;
        }
        has_backlog
    }

    /// Whether a device that waits for a read does better to stay than to try another relay.
    pub fn is_moving(&self, now: Duration) -> bool {
        self.answered_at
            .lock()
            .is_some_and(|at| now < at + STUCK_AFTER)
    }

    pub fn note_passed(&self, step: StoreStep, now: Duration) {
        self.passed_at.lock()[step as usize] = Some(now);
    }

    /// Whether any greeting has got past this step after that time.
    pub fn has_passed_since(&self, step: StoreStep, since: Duration) -> bool {
        self.passed_at.lock()[step as usize].is_some_and(|at| at > since)
    }
}

impl ReadTurn<'_> {
    pub async fn read<T>(
        self,
        host: &dyn Host,
        read: impl Future<Output = Result<T, EngineError>>,
    ) -> Result<T, EngineError> {
        let answer = read.await?;
        *self.queue.answered_at.lock() = Some(host.now());
        Ok(answer)
    }
}
