//! The end of [reading the store again](crate::sync::audiences::rereading): one transaction replaces the rows in view by what has been downloaded.

use circlestore_protocol::{
    Audience, Position,
    codec::decode,
    message::{Mark, PositionedEntry},
};

use super::{
    arrival, failures,
    size::SizeRule,
    work::{Load, Place, Step},
};
use crate::{
    Error, Event, Result,
    storage::{ROWS_DAMAGED, Sql},
    sync::{
        audiences::rereading, batch::Batch, inbound::verifying, receive::blocks, replica::Replica,
        session::phase::EndReason, state::rereading::BLOCKS,
    },
};

/// Where the store stood when it was last read again for a damaged value.
const TRIED_FOR_DAMAGE: &str = "read again for damage";

/// Goes on from a load plan to the blocks after it, and replaces the rows once enough is on disk.
pub(in crate::sync) fn poll(replica: &mut Replica, size_rule: SizeRule) -> Result<()> {
    let Some(rereading) = replica.sync_state.rereading else {
        return Ok(());
    };
    if replica.session.are_rosters_incomplete() {
        return Ok(());
    }
    if rereading.downloaded.position >= rereading.shown {
        return replace_rows(replica, size_rule, rereading.shown);
    }
    match replica.sync_state.transfers.get(&Audience::Store) {
        Some(it) if !rereading.has_begun() && it.is_downloaded() && it.gaps.are_filled() => {
            let through = it.through;
            replica.session.end(EndReason::ReplayingStore);
            replica.transact(|batch| rereading::note_downloaded(batch, through))
        }
        Some(_) | None => Ok(()),
    }
}

fn replace_rows(replica: &mut Replica, size_rule: SizeRule, shown: Position) -> Result<()> {
    let mut importing = None;
    replica.device.lock().set_loading(true)?;
    let outcome = replica.transact(|batch| {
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
                match load.step(batch, Place::InPlace, size_rule)? {
                    Step::More => {}
                    Step::Waiting | Step::Tidying => {
                        return Err(circlestore_rows::Error::Damaged("download").into());
                    }
                    Step::Done => break,
                }
            }
            arrival::arrive(batch, load.into_outcome())?;
        }
        fold_blocks(batch, shown)?;
        batch.sync_state.rereading = rereading;
        rereading::forget(batch)
    });
    replica.device.lock().set_loading(false)?;
    replica.session.end(EndReason::StoreLoaded);
    match outcome {
        Ok(()) => Ok(()),
        // The next try does not run the migration, which then loses.
        Err(Error::Rows(circlestore_rows::Error::MigrationAbandoned)) => replica.recover(),
        Err(error) => failures::blame(replica, &[Audience::Store].into(), importing, error),
    }
}

/// The blocks after `shown` are sent again, and are folded as usual.
fn fold_blocks(batch: &mut Batch<'_>, shown: Position) -> Result<()> {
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
        let writes = verifying::writes_between(after, through.position, &entries)?;
        if blocks::has_keys_for(batch, through.position, &writes)? {
            // No publication is under way, so no signal has to be routed between two writes.
            blocks::fold(batch, (after, through), writes, |_| Ok(()))?;
        }
    }
}

/// For a fold that has failed with this `error` on a stored value which cannot be read. The log has the value as it was.
/// If that has been tried at this position, the damage is elsewhere, and the error stands.
pub(in crate::sync) fn begin_for_damage(replica: &mut Replica, error: Error) -> Result<()> {
    // A founder's first rows are nowhere else until she has published them.
    if replica.session.owes_first_rows() {
        return Err(error);
    }
    replica.recover()?;
    replica.transact(|batch| {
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
        rereading::begin(batch)
    })
}
