//! Reading the store again from its start, while the app goes on using the rows that it had.
//!
//! The cursors go back to the start, but the rows stay. Checkpoints and blocks are downloaded as for a new device,
//! and are only kept on disk. Once they reach as far as the rows in view, one transaction replaces those rows.
//! So the app never sees an empty store, nor one of its earlier states.

use circlestore_protocol::{
    Audience, Position,
    codec::encode,
    message::{Mark, PositionedEntry},
};

use super::{circles, transfers, unvouched};
use crate::{
    Result,
    storage::{FORMER_ROWS_AT, Sql, WITHHELD, held_over},
    sync::{
        batch::Batch,
        inbound::messages::Verified,
        session::phase::EndReason,
        state::rereading::{BLOCKS, DOWNLOADED, Rereading},
    },
};

/// Where the reference history started when the store was last read again for more of it.
const TRIED_FOR_HISTORY: &str = "read again for history";

/// Takes the cursors back to the log's first entry, and leaves the store's rows in view.
pub(in crate::sync) fn begin(batch: &mut Batch<'_>) -> Result<()> {
    let shown = batch.database.rows_position()?;
    if batch.sync_state.rereading.is_none() {
        batch.take_writes_off()?;
        held_over::keep_strays(batch.database, shown)?;
        held_over::keep(batch.database, Audience::Store, shown)?;
    }
    if shown == Position::START {
        return replay_store(batch);
    }
    rewind_cursors(batch)?;
    batch.database.put(FORMER_ROWS_AT, &shown)?;
    batch.sync_state.rereading = Rereading::load(batch.database)?;
    Ok(())
}

/// The same for a log that lacks some of the rows' writes. They stay in view until it has been read as far as `until`.
pub(in crate::sync) fn begin_until(batch: &mut Batch<'_>, until: Position) -> Result<()> {
    begin_after_reset(batch)?;
    if batch.sync_state.rereading.is_some() {
        batch.database.put(FORMER_ROWS_AT, &until)?;
        batch.sync_state.rereading = Rereading::load(batch.database)?;
    }
    Ok(())
}

/// The same after a reset. The log may no longer have a row, so none may be left out of those that are held over.
pub(in crate::sync) fn begin_after_reset(batch: &mut Batch<'_>) -> Result<()> {
    if batch.sync_state.rereading.is_none() {
        batch.take_writes_off()?;
        batch.database.rows().loose_rows().check_audiences()?;
    }
    begin(batch)
}

/// For a circle that has no checkpoint to start from, and whose writes need more reference history than there is.
/// Only a false horizon prunes that far, and the store's log has the rest. Returns false if that has been tried.
pub(in crate::sync) fn begin_for_history(batch: &mut Batch<'_>, start: Position) -> Result<bool> {
    if batch.database.get(TRIED_FOR_HISTORY)? == Some(start) || batch.database.is_reading_again()? {
        return Ok(false);
    }
    tracing::warn!(
        "a circle needs reference history that has been pruned, so the store is read again"
    );
    batch.database.put(TRIED_FOR_HISTORY, &start)?;
    begin(batch).map(|()| true)
}

/// Ends it, with or without success. The caller sees to the rows.
pub(in crate::sync) fn forget(batch: &mut Batch<'_>) -> Result<()> {
    transfers::drop_blocks(batch)?;
    batch.sync_state.rereading = None;
    batch.database.forget(FORMER_ROWS_AT)
}

/// Ends it on a device that is being erased. Its status keeps the position that the app has seen.
pub(in crate::sync) fn end_for_erasure(batch: &mut Batch<'_>) -> Result<()> {
    transfers::drop_blocks(batch)?;
    batch.sync_state.rereading = None;
    Ok(())
}

pub(in crate::sync) fn keep_block(
    batch: &mut Batch<'_>,
    through: Mark,
    entries: &[Verified],
) -> Result<()> {
    let positioned = |(position, entry): &Verified| PositionedEntry {
        position: *position,
        entry: entry.clone().into_entry(),
    };
    let block = encode(&(through, Vec::from_iter(entries.iter().map(positioned))));
    let row = (BLOCKS, through.position.0.to_be_bytes(), block);
    let insert = "INSERT INTO circlestore__tails VALUES (?, '', ?, ?)";
    batch.database.run(insert, row)?;
    note_downloaded(batch, through)
}

pub(in crate::sync) fn note_downloaded(batch: &mut Batch<'_>, through: Mark) -> Result<()> {
    if let Some(rereading) = &mut batch.sync_state.rereading {
        rereading.downloaded = through;
    }
    batch.report_progress(Audience::Store, through.position);
    batch.database.put(DOWNLOADED, &through)
}

/// Follows an offer of the store. Returns whether it starts from what has been downloaded, and so is of no use:
/// the log has been trimmed past that, and the device must ask again from the start.
pub(in crate::sync) fn is_overtaken(batch: &mut Batch<'_>) -> Result<bool> {
    let has_begun = batch.sync_state.has_begun_rereading();
    if has_begun {
        transfers::drop_transfer(batch, Audience::Store)?;
    }
    Ok(has_begun)
}

/// Starts again from the log's first entry, with no rows. It keeps the outbox.
/// The app gets `StoreReloading` until the device is back where it was. [`begin`] spares it that.
pub(in crate::sync) fn replay_store(batch: &mut Batch<'_>) -> Result<()> {
    let shown = batch.database.rows_position()?;
    batch.database.hide_rows_before(shown)?;
    rewind_cursors(batch)?;
    batch.database.forget(crate::storage::ROWS_DAMAGED)?;
    Ok(batch.database.rows_mut().purge_all()?)
}

/// Takes the circles out of view, and the store's cursors back to the log's first entry.
fn rewind_cursors(batch: &mut Batch<'_>) -> Result<()> {
    batch.take_writes_off()?;
    let circles: Vec<_> = batch.sync_state.held.keys().copied().collect();
    circles
        .into_iter()
        .try_for_each(|circle| circles::reload(batch, circle, None))?;
    transfers::abandon_staging(batch)?;
    forget(batch)?;
    forget_withheld(batch)?;
    unvouched::forget(batch.database)?;
    batch.database.clear(&["_authors"])?;
    transfers::take_transfer(batch, Audience::Store)?;
    let progress = batch.database.progress_mut();
    progress.checkpoint_state = progress.checkpoint_state.emptied();
    progress.unpublished_rows = None;
    (progress.data, progress.chain, progress.missing) = Default::default();
    batch.session.end(EndReason::ReplayingStore);
    Ok(())
}

/// The store's cursors have gone back to the log's start.
fn forget_withheld(batch: &mut Batch<'_>) -> Result<()> {
    batch.sync_state.withheld = None;
    batch.database.forget(WITHHELD)
}
