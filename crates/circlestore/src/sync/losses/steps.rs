//! The points at which ordinary syncing passes through this folder. In a store that has lost nothing, they only keep records.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, ChangeStamp, Position, StampedChange, VerifiedEntry};

use super::{doubts, following, forgotten_writes, lists, lost_tables, resending, stopped_writes};
use crate::{
    Result,
    storage::{Database, Sql, restart_records, sent_writes, stamped_changes},
    sync::batch::Batch,
};

/// Keeps a roster change that has just been read.
pub(in crate::sync) fn keep_change(
    database: &Database,
    stamps: &BTreeMap<Position, ChangeStamp>,
    position: Position,
    entry: &VerifiedEntry,
) -> Result<()> {
    let Some((&stamp, roster)) = stamps.get(&position).zip(entry.roster()) else {
        return Ok(());
    };
    let change = StampedChange {
        position,
        entry: entry.clone().into_entry(),
        stamp,
    };
    stamped_changes::keep(database, roster.audience, &change)
}

/// Follows a `Welcome`, which has told the retention.
pub(in crate::sync) fn note_welcome(batch: &mut Batch<'_>, head: Position) -> Result<()> {
    following::note_if_recovered(batch, head)?;
    stopped_writes::show(batch, |_| Ok(()))?;
    batch.database.forget(restart_records::TOKEN)?;
    stamped_changes::forget_old(batch.database)?;
    sent_writes::forget_old(batch.database)
}

/// Draws the conclusions from a transaction, before its undecided writes are put back.
pub(in crate::sync) fn conclude(batch: &mut Batch<'_>) -> Result<()> {
    doubts::review(batch)?;
    lost_tables::review(batch)?;
    resending::settle(batch)?;
    // Until the rosters have a resume, they cannot show which places it has dropped.
    let is_resumed = batch
        .sync_state
        .rosters
        .latest_resume(Audience::Store)
        .is_some_and(|it| it.position <= batch.sync_state.recovery.record.followed);
    if is_resumed && !batch.session.are_rosters_incomplete() {
        forgotten_writes::settle(batch)?;
    }
    lists::review(batch)
}

/// Part of a revoked device's end. Only the lists stay, which may be the last copy of some writes.
pub(in crate::sync) fn forget_everything(batch: &mut Batch<'_>) -> Result<()> {
    forgotten_writes::give_up(batch)?;
    resending::give_up(batch)?;
    stamped_changes::forget_all(batch.database)?;
    batch.sync_state.recovery.doubts.clear();
    restart_records::keep_doubts(batch.database, &Vec::new())?;
    (batch.sync_state.recovery).set_waiting(batch.database, Vec::new())
}
