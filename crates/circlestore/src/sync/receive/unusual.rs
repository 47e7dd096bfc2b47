//! The [`Circumstances`] of a fold on a device that is on hold, or whose relay has lost writes.

use circlestore_protocol::{Audience, Epoch, Position, VerifiedEntry};
use circlestore_rows::{FoldInput, Verdicts};

use super::on_hold;
use crate::{
    Result,
    storage::{Database, lost_changes},
    sync::{
        batch::Batch,
        losses::{lists, returning_writes},
        state::SyncState,
        writes::circumstances::{Circumstances, Ordinary},
    },
};

/// Chooses the circumstances of a block. No write can change them.
pub(super) fn of_block(batch: &Batch<'_>) -> Result<Box<dyn Circumstances>> {
    let compare_after = lost_changes::bound(batch.database, Audience::Store)?;
    Ok(match compare_after.is_some() || is_held_back(batch) {
        true => Box::new(Unusual { compare_after }),
        false => of_tail(batch.sync_state),
    })
}

/// Whether [`of_block`] would choose the ordinary ones.
pub(in crate::sync) fn is_ordinary(batch: &Batch<'_>) -> Result<bool> {
    Ok(
        lost_changes::bound(batch.database, Audience::Store)?.is_none()
            && !is_held_back(batch)
            && !batch.sync_state.recovery.awaits_writes(),
    )
}

fn is_held_back(batch: &Batch<'_>) -> bool {
    batch.sync_state.withheld.is_some() || on_hold::is_on_hold(batch)
}

/// Chooses them for a page of a circle's writes, which a hold does not concern.
pub(in crate::sync) fn of_tail(sync_state: &SyncState) -> Box<dyn Circumstances> {
    match sync_state.recovery.awaits_writes() {
        true => Box::new(Unusual {
            compare_after: None,
        }),
        false => Box::new(Ordinary),
    }
}

struct Unusual {
    /// Where the store's listed rows are to be compared with those in view.
    compare_after: Option<Position>,
}

impl Circumstances for Unusual {
    fn before_write(&mut self, batch: &mut Batch<'_>, position: Position) -> Result<()> {
        if self.compare_after.take_if(|it| position > *it).is_some() {
            batch.take_writes_off()?;
            lost_changes::compare(batch.database, Audience::Store, Position(position.0 - 1))?;
        }
        Ok(())
    }

    fn passes_over(&self, batch: &mut Batch<'_>, position: Position, epoch: Epoch) -> Result<bool> {
        on_hold::passes_over(batch, position, epoch)
    }

    fn decides_writes(&self, batch: &Batch<'_>) -> bool {
        batch.sync_state.withheld.is_none()
    }

    fn may_be_queued_again(
        &self,
        database: &Database,
        sync_state: &SyncState,
        entry: &VerifiedEntry,
    ) -> Result<bool> {
        returning_writes::may_be_queued_again(database, sync_state, entry)
    }

    fn note_numbers(
        &self,
        database: &Database,
        sync_state: &SyncState,
        audience: Audience,
        author: Position,
    ) -> Result<()> {
        lists::note_write(database, sync_state, audience, author)
    }

    fn note_verdicts(
        &self,
        batch: &Batch<'_>,
        entry: (Position, &VerifiedEntry),
        folded: (&FoldInput<'_>, &Verdicts),
    ) -> Result<()> {
        returning_writes::note_verdicts(batch.database, batch.sync_state, entry, folded)
    }
}
