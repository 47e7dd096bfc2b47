//! Reading blocks: each write is checked as the relay should have checked it, then opened and
//! folded.

use circlestore_protocol::{
    Anchor, Audience, Denial, Epoch, Migration, Position, Rejection, Rosters, SealPurpose,
    VerifiedEntry, Write, WriteKind,
    message::{EntryReceipt, Mark},
};
use circlestore_rows::{Loss, Verdicts};

use super::{batch::ReceiveBatch, circles, inbound::Verified, rosters, sequences, verdicts};
use crate::{
    Event, ItemState, Result, Tampering,
    storage::{Database, Sql, late_writes, outbox, rebase},
    sync::{
        body::PartBody,
        connection::phase::EndReason,
        copies,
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
    let me = batch.identity.id();
    for &(position, entry, _) in writes.iter().filter(|(_, entry, _)| entry.author == me) {
        batch.note_own(EntryReceipt {
            stamp: entry.stamp,
            position,
        })?;
        outbox::correct_saved(batch.database, entry.stamp.id, position)?;
        copies::read_own_proofs(batch, entry.sequence_proof())?;
    }
    for (_, _, write) in &writes {
        copies::read_returned_proof(batch, write)?;
    }
    copies::notice_other_copy(batch);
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
    for (position, entry, write) in writes {
        fold(batch, position, entry, write)?;
        if batch.session.is_over() && !was_over {
            return Ok(());
        }
    }
    batch.database.progress_mut().data = through;
    batch.report_progress(Audience::Store, through.position);

    copies::finish_identity_change(batch)?;
    circles::settle_circles(batch)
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
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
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
    sequences::check_order(batch.database, batch.sync_state, position, entry, write)?;

    let opened = open_ready_parts(batch, position, entry, write)?;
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

    if opened.is_empty()
        && write.has_sequence()
        && copies::is_own_in_block(batch, entry.author, entry.stamp.id)
    {
        return verdicts::await_verdict(
            batch,
            entry.stamp.id,
            position,
            &write.parts().map(|part| part.audience).collect::<Vec<_>>(),
        );
    }
    if let [(Audience::Store, PartBody::Migration(migration))] = &opened[..]
        && may_migrate(batch.sync_state, position, entry, write, migration)
    {
        return migrate(batch, position, entry, write, migration);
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
    decided(batch, position, entry, &verdicts)
}

fn open_ready_parts(
    batch: &mut ReceiveBatch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
) -> Result<OpenedWrite> {
    let mut opened = Vec::new();
    for part in write.parts() {
        let body = match part.audience {
            Audience::Store if super::on_hold::passes_over(batch, position, part.epoch)? => None,
            Audience::Store => {
                let body = batch.sync_state.open(
                    position,
                    entry,
                    part,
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
                circles::open_if_ready(batch, circle, position, entry, part)?
            }
        };
        opened.extend(body.map(|body| (part.audience, body)));
    }
    Ok(opened)
}

fn may_migrate(
    sync_state: &SyncState,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
    migration: &Migration,
) -> bool {
    // Another signer might be known only to the readers whose rosters are further on.
    let store = sync_state.rosters.store();
    // A revoked device counts for nothing, although its user may still be an admin.
    let is_admins = |device| {
        (store.acting_user(device, position)).is_ok_and(|user| store.is_admin_at(user, position))
    };
    // After a restart an admin can also give back, or restate, the migration of one who has since left.
    let is_restated = matches!(write.kind, WriteKind::Restated(_))
        && store
            .principal(migration.author)
            .is_some_and(|it| it.span.from < position);
    let by_admin = (migration.author == entry.actor() || is_restated)
        && (is_admins(entry.author) || is_admins(entry.actor()))
        && migration.is_signed_by_an_admin(&sync_state.rosters);
    // A library that reads only format 5 cannot parse the terms of format 6.
    let is_readable =
        migration.terms.follows().is_none() || store.takes_terms(migration.terms, position);
    by_admin && is_readable && !write.is_spanning() && !write.is_withdrawn()
}

fn migrate(
    batch: &mut ReceiveBatch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
    migration: &Migration,
) -> Result<()> {
    late_writes::prepare_for_migration(batch.database, batch.identity.id(), position)?;
    batch.take_writes_off()?;
    late_writes::note_rows_to_be_met(batch.database, position)?;
    let (terms, rows) = (migration.terms, batch.database.rows_mut());
    let head = || {
        let anchors = rows.originals().anchors();
        anchors.map(|it| it.last().map(Anchor::head).unwrap_or_default())
    };
    let fits = match terms.follows() {
        Some(follows) => follows == head()?,
        None => batch
            .sync_state
            .rosters
            .store()
            .takes_terms(terms, position),
    };
    let is_given_back = matches!(write.kind, WriteKind::Returned(_) | WriteKind::Restated(_));
    let store = batch.sync_state.rosters.store();
    let admin = batch
        .sync_state
        .user_of(migration.author)
        .unwrap_or_default();
    let error = if !fits {
        Some(Loss::SchemaChanged.name())
    } else if terms.destroys() && store.forbids_destroying(admin, position, is_given_back) {
        Some(Rejection::NeedsConsent.name())
    } else {
        let outcome = rows.migrate_under(position, &migration.ddl, terms)?;
        outcome.err().map(|errors| errors.name())
    };
    if let Some(error) = error {
        let malformed = vec![(Audience::Store, PartBody::Malformed)];
        let write = batch.sync_state.for_fold(
            &batch.database.progress().chain,
            position,
            entry,
            write,
            &malformed,
        );
        batch.database.rows_mut().fold(position, &write)?;
        if terms.is_revised() {
            batch
                .database
                .rows()
                .losses()
                .name_lost_migration(position, error)?;
        }
    } else {
        batch.database.rows().originals().keep_original(migration)?;
    }
    conclude(
        batch,
        position,
        entry,
        vec![(Audience::Store, error)],
        error,
    )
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
    let (author, id) = (entry.actor(), entry.first_id());
    let state = if error.is_some() {
        ItemState::Lost
    } else {
        ItemState::Applied
    };
    // With none of its audiences in view, the device knows nothing of the write's outcome.
    if verdicts.is_empty() {
        return Ok(());
    }
    let was_queued = batch.database.outbox().item(id).is_some();
    // A write that is given back after a restart may have left the outbox long ago.
    let is_counted =
        was_queued || (author == batch.identity.id() && entry.sequence_proof().is_none());
    let audiences = Vec::from_iter(verdicts.iter().filter(|_| is_counted).map(|it| it.0));
    batch.events.push(Event::Decided {
        author,
        id,
        position,
        verdicts,
    });
    // A queued write that another device gives back may have parts that are yet to come.
    if entry.sequence_proof().is_none() && was_queued {
        return Ok(());
    }
    if copies::is_own_in_block(batch, author, id) {
        // Another copy's entry for the write may have applied just before this copy withdrew it.
        // One that is withdrawn as it is given back had applied only in the lost log.
        let is_withdrawn = entry
            .write()
            .is_some_and(|it| it.kind == WriteKind::Withdrawn);
        if is_withdrawn && outbox::has_applied(batch.database, id)? {
            return Ok(());
        }
        batch.finish_item(id, state, error)?;
    } else if copies::is_by_a_relative(batch.sync_state, &batch.identity, author) {
        copies::adopt_verdict(batch, id, state, error)?;
    } else {
        return Ok(());
    }
    (audiences.into_iter())
        .try_for_each(|it| super::expected_writes::start_from_state(batch, it, position))
}

/// Starts again from the log's first entry, with no rows. It keeps the outbox.
pub(in crate::sync) fn replay_store(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    rewind_cursors(batch)?;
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
