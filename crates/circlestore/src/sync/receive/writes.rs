//! Reading blocks: each write is checked as the relay should have checked it, then opened and
//! folded.
//!
//! This is the way of an ordinary write. The other cases leave it for `own_entries`, `migrations` and `repeats`.

use circlestore_protocol::{
    Audience, Denial, Epoch, Position, Rosters, SealPurpose, VerifiedEntry, Write, message::Mark,
};
use circlestore_rows::Verdicts;

use super::{
    batch::ReceiveBatch,
    circles,
    inbound::Verified,
    migrations, own_entries, rosters,
    sequences::{self, LiveOrder},
    unsealing::unseal_ahead,
};
use crate::{
    Event, Result, Tampering,
    storage::{Database, Sql, lost_changes, rebase},
    sync::{
        body::PartBody,
        connection::phase::EndReason,
        load::{last_verdicts, loader, rereading, transfer},
        publish::{unvouched, witness},
        revocation,
        sync_state::SyncState,
    },
};

/// A write's parts that this device folds.
pub(in crate::sync) type OpenedWrite = Vec<(Audience, PartBody)>;

/// The writes of a block or a page, which must be in order and inside its range.
pub(in crate::sync) fn writes_between(
    after: Position,
    through: Position,
    entries: &[Verified],
) -> Result<Vec<(Position, &VerifiedEntry, &Write)>, Tampering> {
    let mut reached = after;
    let check = |(position, entry): &'_ Verified| {
        let in_order = reached < *position && *position <= through;
        reached = *position;
        in_order && entry.write().is_some()
    };
    if through > Position::HIGHEST || !entries.iter().all(check) {
        return Err(Tampering::Disorder(after));
    }
    Ok(entries
        .iter()
        .filter_map(|(position, entry)| Some((*position, entry, entry.write()?)))
        .collect())
}

pub(in crate::sync) fn read_block(
    batch: &mut ReceiveBatch<'_>,
    after: Position,
    through: Mark,
    entries: &[Verified],
) -> Result<()> {
    let writes = writes_between(after, through.position, entries)?;
    rosters::complete_rosters(batch, through)?;
    own_entries::note_in_block(batch, &writes)?;
    if batch.session.passes_over_for_a_load() {
        pass_over(batch, through.position);
        return Ok(());
    }
    if batch.sync_state.rereading.is_some() {
        // A revoked device is sent only part of the log, and has no use for the old rows.
        if revocation::is_revoked_by(batch.sync_state, &batch.identity, Rosters::NOW) {
            return replay_store(batch);
        }
        if has_keys_for(batch, through.position, &writes)? {
            rereading::keep_block(batch, through, entries)?;
        }
    } else if !last_verdicts::hold_store(batch, through.position)?
        && !loader::hold_block_for_purge(batch, through.position)?
        && has_keys_for(batch, through.position, &writes)?
    {
        fold_block(batch, after, through, writes)?;
    }
    Ok(())
}

/// Whether the store's keys for a block are here. If not, the store waits for the first that is missing.
pub(in crate::sync) fn has_keys_for(
    batch: &mut ReceiveBatch<'_>,
    through: Position,
    writes: &[(Position, &VerifiedEntry, &Write)],
) -> Result<bool> {
    if batch.database.progress().missing.is_none() {
        let needed = if super::on_hold::is_on_hold(batch) {
            &[]
        } else {
            writes
        };
        batch.database.progress_mut().missing = store_key_missing_for(batch.sync_state, needed)?;
    }
    if batch.database.progress().missing.is_none() {
        return Ok(true);
    }
    batch.session.sender.review_keys();
    revocation::purge_if_revoked(batch, through).map(|()| false)
}

/// Folds a block's writes, and moves the data cursor to its end.
pub(in crate::sync) fn fold_block(
    batch: &mut ReceiveBatch<'_>,
    after: Position,
    through: Mark,
    writes: Vec<(Position, &VerifiedEntry, &Write)>,
) -> Result<()> {
    let was_over = batch.session.is_over();
    if after == Position::START {
        install_first_schema(batch)?;
    }
    let mut order = LiveOrder::default();
    let unsealed = unseal_ahead(batch.sync_state, &writes);
    let mut bound = lost_changes::bound(batch.database, Audience::Store)?;
    for ((position, entry, write), unsealed) in writes.into_iter().zip(unsealed) {
        if bound.take_if(|it| position > *it).is_some() {
            batch.take_writes_off()?;
            lost_changes::compare(batch.database, Audience::Store, Position(position.0 - 1))?;
        }
        fold(batch, &mut order, position, entry, write, unsealed)?;
        if batch.session.is_over() && !was_over {
            return Ok(());
        }
    }
    order.save(batch.database)?;
    batch.move_data_cursor(through)
}

/// A device that is revoked in the middle of a load can load no more. It connects again, and is
/// then sent the log up to its revocation, like one that was revoked while it was away.
fn pass_over(batch: &mut ReceiveBatch<'_>, through: Position) {
    if batch
        .sync_state
        .rosters
        .access(batch.identity.id(), Audience::Store, through)
        .is_none()
    {
        batch.session.end(EndReason::RevokedWhileLoading);
    }
}

/// The data cursor moves by whole blocks, so one that needs a missing key waits whole.
fn store_key_missing_for(
    sync_state: &SyncState,
    writes: &[(Position, &VerifiedEntry, &Write)],
) -> Result<Option<Epoch>> {
    if sync_state.keyring.get(Audience::Store, Epoch(0)).is_none() {
        return Ok(Some(Epoch(0)));
    }
    for &(position, entry, write) in writes {
        let part = write.part(Audience::Store);
        if let Some(part) = part.filter(|part| !sync_state.can_decide(Audience::Store, part.epoch))
        {
            sync_state.check_part(position, entry, part)?;
            return Ok(Some(part.epoch));
        }
    }
    Ok(None)
}

/// What the founder signed, if its key is here.
pub(in crate::sync) fn first_schema(
    database: &Database,
    sync_state: &SyncState,
) -> Result<Option<String>> {
    let first = database.keys().first_schema()?.ok_or(Tampering::Nonsense)?;
    Ok(sync_state.keyring.text(
        Audience::Store,
        Epoch(0),
        SealPurpose::Schema,
        &first.sealed,
    ))
}

/// Sets up the state that the log's first write meets.
fn install_first_schema(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    if batch.database.progress().unpublished_rows.is_some() {
        return Ok(());
    }
    // A replay would lack the rows that the store started with, and reach other verdicts.
    if batch
        .database
        .keys()
        .first_schema()?
        .is_some_and(|it| it.has_rows)
    {
        return Err(Tampering::FirstRowsWithheld.into());
    }
    let ddl = first_schema(batch.database, batch.sync_state)?.ok_or(Tampering::Nonsense)?;
    batch.take_writes_off()?;
    Ok(batch.database.rows_mut().install(&ddl)?)
}

fn fold(
    batch: &mut ReceiveBatch<'_>,
    order: &mut LiveOrder,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
    unsealed: Vec<PartBody>,
) -> Result<()> {
    if write.in_store != write.part(Audience::Store).is_some() {
        return Err(Tampering::Entry(position, Denial::Invalid).into());
    }
    // The steps of a source that was replaced stay in the log, and count for nothing.
    if write
        .parts()
        .all(|it| batch.sync_state.rosters.has_dropped(it.audience, position))
        && !write.has_changes()
    {
        return Ok(());
    }
    order.check(batch.database, batch.sync_state, position, entry, write)?;

    let opened = open_ready_parts(batch, position, entry, write, unsealed)?;
    if batch.sync_state.withheld.is_some() {
        return Ok(());
    }
    batch
        .session
        .publisher
        .consider(opened.iter().map(|(audience, _)| *audience));
    if !write.has_changes() {
        return opened.iter().try_for_each(|(audience, body)| {
            witness::witness(batch, position, entry, write, *audience, body)
        });
    }

    if opened.is_empty() && own_entries::await_unseen(batch, position, entry, write)? {
        return Ok(());
    }
    if let [(Audience::Store, PartBody::Migration(migration, read))] = &opened[..]
        && migrations::may_migrate(batch.sync_state, position, entry, write, migration)
    {
        let error = migrations::migrate(batch, position, entry, write, migration, read.as_ref())?;
        return conclude(
            batch,
            position,
            entry,
            vec![(Audience::Store, error)],
            error,
        );
    }
    let write = batch.sync_state.for_fold(
        &batch.database.progress().chain,
        position,
        entry,
        write,
        &opened,
    );
    let is_own = entry.author == batch.identity.id() && entry.sequence_proof().is_some();
    let verdicts = rebase::fold(batch.database, position, &write, is_own)?;
    super::repeats::note_verdicts(
        batch.database,
        batch.sync_state,
        (position, entry),
        (&write, &verdicts),
    )?;
    crate::sync::files::note_write(batch, (entry.author, position), &opened, &verdicts)?;
    decided(batch, position, entry, &verdicts)
}

fn open_ready_parts(
    batch: &mut ReceiveBatch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
    unsealed: Vec<PartBody>,
) -> Result<OpenedWrite> {
    let (mut opened, mut unsealed) = (Vec::new(), unsealed.into_iter());
    for part in write.parts() {
        let body = (unsealed.next()).unwrap_or_else(|| batch.sync_state.unseal(entry, part));
        let body = match part.audience {
            Audience::Store if super::on_hold::passes_over(batch, position, part.epoch)? => None,
            Audience::Store => {
                let body = batch.sync_state.check_unsealed(
                    position,
                    entry,
                    (part, body),
                    &batch.database.progress().chain,
                    batch.database.rows().schema(),
                )?;

                sequences::count_write(batch.database, batch.sync_state, part, position, entry)?;
                batch
                    .database
                    .progress_mut()
                    .chain
                    .extend_with_part(entry, part, position);
                batch
                    .database
                    .progress_mut()
                    .checkpoint_state
                    .schedule
                    .weigh(entry, part);
                Some(body)
            }
            Audience::Circle(circle) => {
                circles::open_if_ready(batch, circle, position, entry, (part, body))?
            }
        };
        opened.extend(body.map(|body| (part.audience, body)));
    }
    Ok(opened)
}

pub(in crate::sync) fn decided(
    batch: &mut ReceiveBatch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    verdicts: &Verdicts,
) -> Result<()> {
    let by_name = verdicts
        .iter()
        .map(|(audience, verdict)| (audience, verdict.err().map(|loss| loss.name())));
    conclude(
        batch,
        position,
        entry,
        by_name.collect(),
        verdicts.loss().map(|loss| loss.name()),
    )
}

fn conclude(
    batch: &mut ReceiveBatch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    verdicts: Vec<(Audience, Option<&'static str>)>,
    error: Option<&'static str>,
) -> Result<()> {
    // With none of its audiences in view, the device knows nothing of the write's outcome.
    if verdicts.is_empty() {
        return Ok(());
    }
    let own = own_entries::is_by_this_device(batch, entry)
        .then(|| Vec::from_iter(verdicts.iter().map(|(audience, _)| *audience)));
    batch.events.push(Event::Decided {
        author: entry.actor(),
        id: entry.first_id(),
        position,
        verdicts,
    });
    own.map_or(Ok(()), |audiences| {
        own_entries::conclude(batch, position, entry, audiences, error)
    })
}

/// Starts again from the log's first entry, with no rows. It keeps the outbox.
/// The app gets `StoreReloading` until the device is back where it was. [`rereading`] spares it that.
pub(in crate::sync) fn replay_store(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let shown = batch.database.rows_position()?;
    batch.database.hide_rows_before(shown)?;
    rewind_cursors(batch)?;
    batch.database.forget(crate::storage::ROWS_DAMAGED)?;
    Ok(batch.database.rows_mut().purge_all()?)
}

/// Takes the circles out of view, and the store's cursors back to the log's first entry.
pub(in crate::sync) fn rewind_cursors(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    batch.take_writes_off()?;
    let circles: Vec<_> = batch.sync_state.held.keys().copied().collect();
    circles
        .into_iter()
        .try_for_each(|circle| circles::reload(batch, circle, None))?;
    loader::abandon_staging(batch)?;
    rereading::forget(batch)?;
    super::on_hold::forget(batch)?;
    unvouched::forget(batch.database)?;
    batch.database.clear(&["_authors"])?;
    transfer::take_transfer(batch, Audience::Store)?;
    let progress = batch.database.progress_mut();
    progress.checkpoint_state = progress.checkpoint_state.emptied();
    progress.unpublished_rows = None;
    (progress.data, progress.chain, progress.missing) = Default::default();
    batch.session.end(EndReason::ReplayingStore);
    Ok(())
}
