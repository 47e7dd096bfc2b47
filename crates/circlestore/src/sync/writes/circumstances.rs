//! All that can make the fold of a write unusual on one device.
//!
//! The caller chooses once for a block or a page, so that an ordinary write is asked nothing.

use circlestore_protocol::{Audience, Epoch, Position, VerifiedEntry};
use circlestore_rows::{FoldInput, Verdicts};

use crate::{
    Result,
    storage::Database,
    sync::{batch::Batch, state::SyncState},
};

/// The points at which a fold can be turned aside. At each, the default does nothing.
pub(in crate::sync) trait Circumstances {
    /// The rows are as they were just before `position`.
    fn before_write(&mut self, _batch: &mut Batch<'_>, _position: Position) -> Result<()> {
        Ok(())
    }

    /// Whether the store's part at `position`, which is sealed in `epoch`, is left out.
    fn passes_over(
        &self,
        _batch: &mut Batch<'_>,
        _position: Position,
        _epoch: Epoch,
    ) -> Result<bool> {
        Ok(false)
    }

    /// Whether the parts that have been counted are folded too.
    fn decides_writes(&self, _batch: &Batch<'_>) -> bool {
        true
    }

    /// Whether a write that is not in the outbox may yet go back into it.
    fn may_be_queued_again(
        &self,
        _database: &Database,
        _sync_state: &SyncState,
        _entry: &VerifiedEntry,
    ) -> Result<bool> {
        Ok(false)
    }

    /// Comes both before and after a write is added to its author's numbers in an audience.
    fn note_numbers(
        &self,
        _database: &Database,
        _sync_state: &SyncState,
        _audience: Audience,
        _author: Position,
    ) -> Result<()> {
        Ok(())
    }

    /// Follows the fold of a write.
    fn note_verdicts(
        &self,
        _batch: &Batch<'_>,
        _entry: (Position, &VerifiedEntry),
        _folded: (&FoldInput<'_>, &Verdicts),
    ) -> Result<()> {
        Ok(())
    }
}

/// The circumstances of nearly every write.
pub(in crate::sync) struct Ordinary;

impl Circumstances for Ordinary {}
