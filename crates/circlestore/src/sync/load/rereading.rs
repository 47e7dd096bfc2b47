//! Reading the store again from its start, while the app goes on using the rows that it had.
//!
//! The cursors go back to the start, but the rows stay. Checkpoints and blocks are downloaded as for a new device,
//! and are only kept on disk. Once they reach as far as the rows in view, one transaction replaces those rows.
//! So the app never sees an empty store, nor one of its earlier states.

use circlestore_protocol::{
    Audience, Position,
    codec::{decode, encode},
    message::{Mark, PositionedEntry},
};

use super::{
    arrival, loader, transfer,
    work::{Load, Place, Step},
};
use crate::{
    Error, Event, Result,
    storage::{Database, FORMER_ROWS_AT, ROWS_DAMAGED, Sql, held_over},
    sync::{
        Syncer,
        connection::phase::EndReason,
        receive::{batch::ReceiveBatch, inbound::Verified, writes},
    },
};

const DOWNLOADED: &str = "store downloaded again";
/// Where the reference history started when the store was last read again for more of it.
const TRIED_FOR_HISTORY: &str = "read again for history";
/// Where the store stood when it was last read again for a damaged value.
const TRIED_FOR_DAMAGE: &str = "read again for damage";
/// Stands for the audience in the table of tails. The blocks are apart from the downloads of the store's load plan.
const BLOCKS: &str = "blocks";

/// How far a device has come with reading the store again.
#[derive(Clone, Copy)]
pub(in crate::sync) struct Rereading {
    /// Where the rows in view stand.
    shown: Position,
    /// The end of the last block on disk, or else of a load plan that is all there.
    pub downloaded: Mark,
}

impl Rereading {
    pub fn load(database: &Database) -> Result<Option<Self>> {
        let shown = database.get(FORMER_ROWS_AT)?;
        let Some(shown) = shown.filter(|_| !database.progress().revoked) else {
            return Ok(None);
        };
        let downloaded = database.get(DOWNLOADED)?.unwrap_or_default();
        Ok(Some(Self { shown, downloaded }))
    }

    /// Whether only blocks can add to what has been downloaded.
    pub fn has_begun(self) -> bool {
        self.downloaded.position > Position::START
    }
}

/// Takes the cursors back to the log's first entry, and leaves the store's rows in view.
pub(in crate::sync) fn begin(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let shown = batch.database.rows_position()?;
    if batch.sync_state.rereading.is_none() {
        batch.take_writes_off()?;
        held_over::keep_strays(batch.database, shown)?;
        held_over::keep(batch.database, Audience::Store, shown)?;
    }
    if shown == Position::START {
        return writes::replay_store(batch);
    }
    writes::rewind_cursors(batch)?;
    batch.database.put(FORMER_ROWS_AT, &shown)?;
    batch.sync_state.rereading = Rereading::load(batch.database)?;
    Ok(())
}

/// The same for a log that lacks some of the rows' writes. They stay in view until it has been read as far as `until`.
pub(in crate::sync) fn begin_until(batch: &mut ReceiveBatch<'_>, until: Position) -> Result<()> {
    begin_after_reset(batch)?;
    if batch.sync_state.rereading.is_some() {
        batch.database.put(FORMER_ROWS_AT, &until)?;
        batch.sync_state.rereading = Rereading::load(batch.database)?;
    }
    Ok(())
}

/// The same after a reset. The log may no longer have a row, so none may be left out of those that are held over.
pub(in crate::sync) fn begin_after_reset(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    if batch.sync_state.rereading.is_none() {
        batch.take_writes_off()?;
        batch.database.rows().loose_rows().check_audiences()?;
    }
    begin(batch)
}

/// For a circle that has no checkpoint to start from, and whose writes need more reference history than there is.
/// Only a false horizon prunes that far, and the store's log has the rest. Returns false if that has been tried.
pub(in crate::sync) fn begin_for_history(
    batch: &mut ReceiveBatch<'_>,
    start: Position,
) -> Result<bool> {
    if batch.database.get(TRIED_FOR_HISTORY)? == Some(start) || batch.database.is_reading_again()? {
        return Ok(false);
    }
    tracing::warn!(
        "a circle needs reference history that has been pruned, so the store is read again"
    );
    batch.database.put(TRIED_FOR_HISTORY, &start)?;
    begin(batch).map(|()| true)
}

/// For a fold that has failed with this `error` on a stored value which cannot be read. The log has the value as it was.
/// If that has been tried at this position, the damage is elsewhere, and the error stands.
pub(in crate::sync) fn begin_for_damage(syncer: &mut Syncer, error: Error) -> Result<()> {
    // A founder's first rows are nowhere else until she has published them.
    if syncer.session.owes_first_rows() {
        return Err(error);
    }
    syncer.recover()?;
    syncer.transact(|batch| {
        let (database, at) = (&batch.database, batch.database.rows_position()?);
        if database.get(TRIED_FOR_DAMAGE)? == Some(at) || database.is_reading_again()? {
            return Err(error);
        }
        tracing::warn!(
            ?error,
            "a stored value is damaged, so the store is read again"
        );
        database.put(TRIED_FOR_DAMAGE, &at)?;
        let damage = Error::from(circlestore_rows::Error::Damaged("row of the store"));
        batch.events.push(Event::Trouble(damage.into()));
        begin(batch)
    })
}

/// Ends it, with or without success. The caller sees to the rows.
pub(in crate::sync) fn forget(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    drop_blocks(batch)?;
    batch.sync_state.rereading = None;
    batch.database.forget(FORMER_ROWS_AT)
}

/// Ends it on a device that is being erased. Its status keeps the position that the app has seen.
pub(in crate::sync) fn end_for_erasure(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    drop_blocks(batch)?;
    batch.sync_state.rereading = None;
    Ok(())
}

/// Drops the blocks on disk, since what they were to follow is gone.
pub(in crate::sync) fn drop_blocks(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    if let Some(rereading) = &mut batch.sync_state.rereading {
        if rereading.has_begun() {
            batch.session.end(EndReason::ReplayingStore);
        }
        rereading.downloaded = Mark::default();
        let delete = "DELETE FROM circlestore__tails WHERE audience = ?";
        batch.database.run(delete, [BLOCKS])?;
        batch.database.forget(DOWNLOADED)?;
    }
    Ok(())
}

pub(in crate::sync) fn keep_block(
    batch: &mut ReceiveBatch<'_>,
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

fn note_downloaded(batch: &mut ReceiveBatch<'_>, through: Mark) -> Result<()> {
    if let Some(rereading) = &mut batch.sync_state.rereading {
        rereading.downloaded = through;
    }
    batch.report_progress(Audience::Store, through.position);
    batch.database.put(DOWNLOADED, &through)
}

/// Goes on from a load plan to the blocks after it, and replaces the rows once enough is on disk.
pub(in crate::sync) fn poll(syncer: &mut Syncer) -> Result<()> {
    let Some(rereading) = syncer.sync_state.rereading else {
        return Ok(());
    };
    if syncer.session.are_rosters_incomplete() {
        return Ok(());
    }
    if rereading.downloaded.position >= rereading.shown {
        return replace_rows(syncer, rereading.shown);
    }
    match syncer.sync_state.transfers.get(&Audience::Store) {
        Some(it) if !rereading.has_begun() && it.is_downloaded() && it.gaps.are_filled() => {
            let through = it.through;
            syncer.session.end(EndReason::ReplayingStore);
            syncer.transact(|batch| note_downloaded(batch, through))
        }
        Some(_) | None => Ok(()),
    }
}

fn replace_rows(syncer: &mut Syncer, shown: Position) -> Result<()> {
    let mut importing = None;
    syncer.device.lock().set_loading(true)?;
    let outcome = syncer.transact(|batch| {
        batch.take_writes_off()?;
        batch.database.rows_mut().purge_all()?;
        batch.database.forget(ROWS_DAMAGED)?;
        // A key that only a later block needs must not hold up those on disk. That block is sent again.
        batch.database.progress_mut().missing = None;
        let rereading = batch.sync_state.rereading.take();
        if let Some(transfer) = batch.sync_state.transfers.get(&Audience::Store) {
            let mut load = Load::of_store(batch.sync_state, transfer, Position::START);
            (batch.database.rows_mut()).begin_install(transfer.through.position)?;
            loop {
                importing = load.importing();
                match load.step(batch, Place::InPlace)? {
                    Step::More => {}
                    Step::Waiting => {
                        return Err(circlestore_rows::Error::Damaged("download").into());
                    }
                    Step::Done => break,
                }
            }
            arrival::arrive(batch, load.into_outcome())?;
        }
        fold_blocks(batch, shown)?;
        batch.sync_state.rereading = rereading;
        forget(batch)
    });
    syncer.device.lock().set_loading(false)?;
    syncer.session.end(EndReason::StoreLoaded);
    match outcome {
        Ok(()) => Ok(()),
        // The next try does not run the migration, which then loses.
        Err(Error::Rows(circlestore_rows::Error::MigrationAbandoned)) => syncer.recover(),
        Err(error) => loader::blame(syncer, &[Audience::Store].into(), importing, error),
    }
}

/// The blocks after `shown` are sent again, and are folded as usual.
fn fold_blocks(batch: &mut ReceiveBatch<'_>, shown: Position) -> Result<()> {
    let sql = "SELECT page FROM circlestore__tails
               WHERE audience = ? AND circle = '' AND last > ? ORDER BY last LIMIT 1";
    loop {
        let progress = batch.database.progress();
        let after = progress.data.position;
        if after >= shown {
            return Ok(());
        }
        if progress.missing.is_some() {
            return batch.database.hide_rows_before(shown);
        }
        let mut blocks = (batch.database).select(sql, (BLOCKS, after.0.to_be_bytes()), |row| {
            Ok(decode(row.get_ref(0)?.as_blob()?))
        })?;
        let block = blocks.pop();
        let (through, entries): (Mark, Vec<PositionedEntry>) =
            block.ok_or(circlestore_rows::Error::Damaged("download"))??;
        // The signatures were checked before the block was kept.
        let trust = |PositionedEntry { position, entry }| {
            Ok((position, batch.sync_state.trusting(position, entry)?))
        };
        let entries = (entries.into_iter().map(trust)).collect::<Result<Vec<_>>>()?;
        let writes = writes::writes_between(after, through.position, &entries)?;
        if writes::has_keys_for(batch, through.position, &writes)? {
            writes::fold_block(batch, after, through, writes)?;
        }
    }
}

/// Follows an offer of the store. Returns whether it starts from what has been downloaded, and so is of no use:
/// the log has been trimmed past that, and the device must ask again from the start.
pub(super) fn is_overtaken(batch: &mut ReceiveBatch<'_>) -> Result<bool> {
    let has_begun = batch.sync_state.has_begun_rereading();
    if has_begun {
        transfer::drop_transfer(batch, Audience::Store)?;
    }
    Ok(has_begun)
}
