//! Folding a block: each write is checked as the relay should have checked it, then opened and folded.

use circlestore_protocol::{
    Audience, CircleId, Denial, DeviceId, Epoch, Part, Position, SealPurpose, VerifiedEntry, Write,
    message::Mark,
};
use circlestore_rows::Verdicts;

use super::{
    circumstances::{Circumstances, Ordinary},
    migrations, own_entries,
    sequences::{self, LiveOrder},
    unsealing, witness,
};
use crate::{
    Event, Result, Tampering,
    storage::{Database, file_store, rebase},
    sync::{
        audiences::{circles, missing_keys},
        batch::Batch,
        body::{OpenedWrite, PartBody},
        signal::Signal,
        state::SyncState,
    },
};

/// The fold of one block, a write at a time.
pub(in crate::sync) struct BlockFold<'a> {
    writes: std::vec::IntoIter<(Position, &'a VerifiedEntry, &'a Write)>,
    unsealed: std::vec::IntoIter<Vec<PartBody>>,
    order: LiveOrder,
    through: Mark,
}

impl<'a> BlockFold<'a> {
    /// The store's keys for these writes must be here.
    pub fn begin(
        batch: &mut Batch<'_>,
        (after, through): (Position, Mark),
        writes: Vec<(Position, &'a VerifiedEntry, &'a Write)>,
    ) -> Result<Self> {
        if after == Position::START {
            install_first_schema(batch)?;
        }
        Ok(Self {
            unsealed: unsealing::unseal_ahead(batch.sync_state, &writes).into_iter(),
            writes: writes.into_iter(),
            order: LiveOrder::default(),
            through,
        })
    }

    /// Returns false if there is no write left.
    pub fn fold_next(
        &mut self,
        batch: &mut Batch<'_>,
        circumstances: &mut dyn Circumstances,
    ) -> Result<bool> {
        let Some((position, entry, write)) = self.writes.next() else {
            return Ok(false);
        };
        circumstances.before_write(batch, position)?;
        let unsealed = self.unsealed.next().unwrap_or_default();
        fold(
            batch,
            circumstances,
            &mut self.order,
            position,
            entry,
            write,
            unsealed,
        )?;
        Ok(true)
    }

    /// Moves the data cursor to the block's end.
    pub fn finish(self, batch: &mut Batch<'_>) -> Result<()> {
        self.order.save(batch.database)?;
        batch.database.progress_mut().data = self.through;
        batch.report_progress(Audience::Store, self.through.position);
        Ok(())
    }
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
fn install_first_schema(batch: &mut Batch<'_>) -> Result<()> {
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
    batch: &mut Batch<'_>,
    circumstances: &dyn Circumstances,
    order: &mut LiveOrder,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
    unsealed: Vec<PartBody>,
) -> Result<()> {
    if write.in_store != write.part(Audience::Store).is_some() {
        return Err(Tampering::Entry(position, Denial::Invalid).into());
    }
    if counts_for_nothing(batch.sync_state, position, write) {
        return Ok(());
    }
    order.check(batch.database, batch.sync_state, position, entry, write)?;

    let opened = open_ready_parts(batch, circumstances, position, entry, write, unsealed)?;
    if !circumstances.decides_writes(batch) {
        return Ok(());
    }
    batch.signals.extend(
        opened
            .iter()
            .map(|(audience, _)| *audience)
            .map(Signal::CheckpointMayBeDue),
    );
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
    circumstances.note_verdicts(batch, (position, entry), (&write, &verdicts))?;
    note_file_references(batch, (entry.author, position), &opened, &verdicts)?;
    decided(batch, position, entry, &verdicts)
}

/// The steps of a source that was replaced stay in the log, and count for nothing.
pub(in crate::sync) fn counts_for_nothing(
    sync_state: &SyncState,
    position: Position,
    write: &Write,
) -> bool {
    (write.parts()).all(|it| sync_state.rosters.has_dropped(it.audience, position))
        && !write.has_changes()
}

/// Opens and counts a part in a staging copy, which the database in use has checked and put in its chain.
pub(in crate::sync) fn open_again(
    batch: &Batch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    part: &Part,
) -> Result<PartBody> {
    let (database, sync_state) = (&*batch.database, &*batch.sync_state);
    sequences::count_write(database, sync_state, &Ordinary, part, position, entry)?;
    let unsealed = (part, sync_state.unseal(entry, part));
    Ok(sync_state.interpret(position, entry, unsealed, database.rows().schema()))
}

fn open_ready_parts(
    batch: &mut Batch<'_>,
    circumstances: &dyn Circumstances,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
    unsealed: Vec<PartBody>,
) -> Result<OpenedWrite> {
    let (mut opened, mut unsealed) = (Vec::new(), unsealed.into_iter());
    for part in write.parts() {
        let body = (unsealed.next()).unwrap_or_else(|| batch.sync_state.unseal(entry, part));
        let body = match part.audience {
            Audience::Store if circumstances.passes_over(batch, position, part.epoch)? => None,
            Audience::Store => {
                let body = batch.sync_state.check_unsealed(
                    position,
                    entry,
                    (part, body),
                    &batch.database.progress().chain,
                    batch.database.rows().schema(),
                )?;

                sequences::count_write(
                    batch.database,
                    batch.sync_state,
                    circumstances,
                    part,
                    position,
                    entry,
                )?;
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
                open_if_ready(batch, circumstances, circle, position, entry, (part, body))?
            }
        };
        opened.extend(body.map(|body| (part.audience, body)));
    }
    Ok(opened)
}

fn decided(
    batch: &mut Batch<'_>,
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
    batch: &mut Batch<'_>,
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

/// Opens a part from a block, unless its circle is not in view. A loading circle gets it from
/// its replay.
fn open_if_ready(
    batch: &mut Batch<'_>,
    circumstances: &dyn Circumstances,
    circle: CircleId,
    position: Position,
    entry: &VerifiedEntry,
    (part, unsealed): (&Part, PartBody),
) -> Result<Option<PartBody>> {
    if batch.sync_state.loading.contains(&circle)
        || !batch.sync_state.holds_at(&batch.identity, circle, position)
    {
        // A full checkpoint can be loaded as soon as it is published if it needs no vouch, and
        // otherwise once it has one.
        let may_open_a_route = entry.write().is_some_and(|write| {
            write.vouch().is_some() || write.manifest().is_some_and(|it| it.from.is_none())
        });
        if may_open_a_route && batch.sync_state.can_decide(part.audience, part.epoch) {
            missing_keys::look_past_missing_key(batch, part.audience)?;
        }
        return Ok(None);
    }
    let body = open_in_circle(
        batch,
        circumstances,
        circle,
        position,
        entry,
        (part, unsealed),
    )?;
    if body.is_none() {
        // The data cursor moves only at the end of the block.
        circles::reload_from(batch, circle, Position(position.0 - 1), Some(part.epoch))?;
    }
    Ok(body)
}

/// Checks a part that has been unsealed, and returns its body if its key is here.
pub(in crate::sync) fn open_in_circle(
    batch: &mut Batch<'_>,
    circumstances: &dyn Circumstances,
    circle: CircleId,
    position: Position,
    entry: &VerifiedEntry,
    (part, unsealed): (&Part, PartBody),
) -> Result<Option<PartBody>> {
    let body = batch.sync_state.check_unsealed(
        position,
        entry,
        (part, unsealed),
        &batch.sync_state.held[&circle].chain,
        batch.database.rows().schema(),
    )?;
    if !batch.sync_state.can_decide(part.audience, part.epoch) {
        return Ok(None);
    }

    sequences::count_write(
        batch.database,
        batch.sync_state,
        circumstances,
        part,
        position,
        entry,
    )?;
    if let Some((checkpoint_state, chain)) = batch.checkpoint_state(part.audience) {
        chain.extend_with_part(entry, part, position);
        checkpoint_state.schedule.weigh(entry, part);
    }
    Ok(Some(body))
}

/// Notes who has written the references in a write that has just been folded.
fn note_file_references(
    batch: &Batch<'_>,
    (author, position): (DeviceId, Position),
    parts: &[(Audience, PartBody)],
    verdicts: &circlestore_rows::Verdicts,
) -> Result<()> {
    // A load may change only the synced rows of its copy.
    if batch.database.rows().is_staging_copy() {
        return Ok(());
    }
    let writer = || {
        Some((
            batch.sync_state.rosters.store().principal(author)?.user,
            position,
        ))
    };
    parts.iter().try_for_each(|(audience, body)| match body {
        PartBody::Changes(part) => {
            let has_lost = matches!(verdicts.get(*audience), Some(Err(_)));
            file_store::reclaims::note_writer(batch.database, (*audience, part), has_lost, writer)
        }
        _ => Ok(()),
    })
}
