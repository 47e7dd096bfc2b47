//! Keeping entries as they are read, so that they can be given back.

use circlestore_protocol::{
    Audience, Body, Change, CircleChange, CircleId, Entry, FirstSigned, Head, Invitee, Part,
    PartSlot, Position, Role, Stamp, StoreChange, StoreFormat, UserId, VerifiedEntry, Write,
    WriteId, WriteKind,
};
use circlestore_rows::Loss;

use super::{displaced, giving, handover, own_writes, reordering, unreturned, waiting};
use crate::{
    Result,
    storage::{
        Item, Task,
        kept_entries::{KeptChange, KeptWrite, SignedPart},
        outbox, spare_wraps, traces,
    },
    sync::{
        body::{PartBody, ReturnedPart},
        load::loader,
        receive::{batch::ReceiveBatch, sequences},
    },
};

/// Follows the opening of a part, before it is counted and folded.
pub(in crate::sync) fn note_write(
    batch: &ReceiveBatch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    part: &Part,
    body: &PartBody,
) -> Result<()> {
    let (sync_state, database, audience) = (&*batch.sync_state, &*batch.database, part.audience);
    let Some(write) = entry.write() else {
        return Ok(());
    };
    match body.changes().and_then(|it| it.terms.correction.as_ref()) {
        None => waiting::note_write(batch, position, entry, audience)?,
        Some(correction) => {
            if audience != Audience::Store
                && sync_state.recovery.has_former_rows(audience)
                && unreturned::Missing::of(batch, audience)?.is_empty()
            {
                let restart = sync_state.rosters.restarts().latest();
                let is_from_the_backup = restart.is_some_and(|it| position < it.position);
                (database.rows().former_circle(audience))
                    .note_level(correction.read, is_from_the_backup)?;
            }
        }
    }
    displaced::note_restated(batch, entry, part)?;
    if audience == Audience::Store && matches!(write.kind, WriteKind::Restated(_)) {
        reordering::note_gap(database, position)?;
    }
    if let Some(changes) = body.changes() {
        super::new_undos::note_write(batch, position, write, (audience, changes))?;
    }
    let Some(proof) = write
        .returned()
        .map(|it| it.proof)
        .or(entry.sequence_proof())
    else {
        return Ok(());
    };
    let user = database.progress().user;
    let may_keep = user
        .and_then(|it| sync_state.rosters.store().user(it))
        .is_some_and(|it| it.may_keep(position));
    let author = sync_state.user_of(entry.actor());
    let is_kept = may_keep
        || write.parts().any(|it| it.audience != Audience::Store)
        || author == user
        || is_kept_for_a_circle(batch, author, position);
    let (rows, author) = (database.rows(), sync_state.rosters.enrolment(entry.actor()));
    let previous = rows.sequences().sequence_numbers(audience, author)?.write;
    let key = sync_state.keyring.get(audience, part.epoch);
    let returned = key.filter(|_| write.returned().is_some());
    let returned = returned.and_then(|key| ReturnedPart::decode(&entry.open(part, key)?));
    if sync_state.recovery.has_former_rows(audience) {
        let numbers = (previous, proof.write_sequence);
        let time = sequences::made_at(database, sync_state, entry).time;
        let has_number = (rows.former_state()).expect_write(
            (audience, position),
            (entry.actor(), proof.id),
            numbers,
            time,
        )?;
        // An older copy of a device can give a new write the number of a lost one. No correction must undo it.
        let (rewinds, kept) = (sync_state.recovery.rewinds(), database.kept_entries());
        let former = rows.former_circle(audience);
        if has_number && write.returned().is_none() && former.is_known()? {
            if kept.had_not_read(rewinds, (audience, position), proof.id)? {
                former.outdate()?;
            } else if super::own_writes::is_past_the_backup(database, rewinds, position)? {
                former.note_sent_again(proof.id)?;
            }
        }
        let header = write.returned().filter(|it| has_number == it.withdrawn);
        let first = (returned.as_ref().zip(header)).and_then(|(it, header)| {
            it.open_as_written(sync_state.rosters.id(), audience, header, write.format)
        });
        if let Some(PartBody::Changes(first)) = first {
            match has_number {
                true => former.leave_moved(proof.id, &first)?,
                false => former.leave_resolved(&first.terms.purpose.resolved(), position)?,
            }
        }
    } else if returned.as_ref().is_some_and(|it| it.undisputed.is_some()) {
        super::correcting::note_left_to_another(database, &sync_state.rosters, audience)?;
    }
    let signed = key.and_then(|key| match write.returned() {
        Some(_) => Some(returned?.signed),
        None => Some(SignedPart {
            entry: entry.showing(|it| it == audience),
            key: *key.as_bytes(),
        }),
    });
    // What a dishonest member has put in the place of another's write must not pass for it later.
    let Some(signed) =
        signed.filter(|it| it.entry.prove_sequence(sync_state.rosters.id()) == Some(proof))
    else {
        return Ok(());
    };
    if audience == Audience::Store && write.returned().is_some() {
        handover::note_given_back(batch, (position, entry.author), &signed.entry)?;
        let is_own = sync_state.user_of(entry.actor()) == user;
        if is_own && write.is_spanning() && sync_state.recovery.latest().is_some() {
            own_writes::note_back_whole(database, proof.id, entry.author)?;
        }
    }
    let resolved = body
        .changes()
        .map(|it| it.terms.purpose.resolved())
        .unwrap_or_default();
    let resolves = resolved
        .into_iter()
        .map(|at| Ok((at, rows.write_with_conflicts_at(audience, at)?)));
    let resolves = resolves.collect::<Result<_>>()?;
    let kept = KeptWrite {
        signed,
        previous,
        resolves,
        loss: None,
    };
    let (entries, now) = (database.kept_entries(), database.unix_ms());
    match is_kept {
        true => entries.keep_write(audience, position, now, &kept),
        false => entries.keep_context(position, now, &kept),
    }
}

/// Whether this device keeps another user's write to the store alone, because its own user manages a circle of
/// hers. A member's spanning write can come back only behind all her earlier writes to the store.
fn is_kept_for_a_circle(
    batch: &ReceiveBatch<'_>,
    author: Option<UserId>,
    position: Position,
) -> bool {
    let rosters = &batch.sync_state.rosters;
    (batch.database.progress().user.zip(author)).is_some_and(|(user, author)| {
        let mut circles = rosters.circles_of(author, position);
        circles.any(|it| rosters.role(user, it.into(), position) == Some(Role::Manager))
    })
}

/// Keeps a saved write of this device that it will not read from the log, since a load has passed over it
/// or its circles are out of view. `loaded_to` is how far the rows have been loaded, if they have.
pub(in crate::sync) fn note_own_unread(
    batch: &ReceiveBatch<'_>,
    id: WriteId,
    position: Position,
    loaded_to: Option<Position>,
) -> Result<()> {
    let database = &*batch.database;
    let Some(item) = database
        .outbox()
        .item(id)
        .filter(|_| !batch.session.began_revoked())
    else {
        return Ok(());
    };
    let loss = loss_of_own(batch, item, loaded_to.unwrap_or_default())?;
    for (audience, signed) in sign_again(batch, item, loss)? {
        let kept = KeptWrite {
            signed,
            previous: 0,
            resolves: Vec::new(),
            loss: None,
        };
        database
            .kept_entries()
            .keep_write(audience, position, database.unix_ms(), &kept)?;
    }
    Ok(())
}

/// Why a queued write has lost in the rows that the device has up to `reached`, if it has.
pub(super) fn loss_of_own(
    batch: &ReceiveBatch<'_>,
    item: &Item,
    reached: Position,
) -> Result<Option<Loss>> {
    let (losses, mut found) = (batch.database.rows().losses(), Vec::new());
    for audience in item.task.written() {
        found.extend(losses.loss_of(
            audience,
            batch.identity.id(),
            item.id,
            Position::START..=reached,
        )?);
    }
    Ok(found
        .into_iter()
        .min_by_key(|it| *it == Loss::AnotherPartLost))
}

/// A queued write's parts under a new signature, for each audience that this device has a key of. Its
/// stamp follows no entry, so it can enter a log only inside a write that gives it back.
pub(super) fn sign_again(
    batch: &ReceiveBatch<'_>,
    item: &Item,
    loss: Option<Loss>,
) -> Result<Vec<(Audience, SignedPart)>> {
    let (store, identity) = (batch.sync_state.rosters.id(), &*batch.identity);
    let (mut bodies, mut is_withdrawn) = (Vec::new(), loss.is_some());
    // The first format has no padding, and the write that carries this one has its own.
    let mut format = StoreFormat::FIRST;
    match &item.task {
        Task::Write(write) => {
            is_withdrawn |= write.is_doomed();
            let parts = outbox::draft_of(batch.database, item)?.parts;
            // But it cannot say that a part retires keys.
            if parts
                .get(&Audience::Store)
                .is_some_and(|it| it.may_delete())
            {
                format = batch.sync_state.rosters.store().format();
            }
            for (audience, part) in parts {
                let part = if is_withdrawn {
                    part.withdrawn(loss.or(part.withdrawn_for))
                } else {
                    part
                };
                bodies.push((audience, PartBody::of_changes((audience, &part), format)));
            }
        }
        Task::Migrate(queued) => {
            let migration = queued.sign(&batch.sync_state.rosters, identity);
            bodies.push((Audience::Store, PartBody::of_migration(&migration)));
        }
        Task::Change(_) | Task::Code(_) => {}
    }
    let (mut slots, mut keys) = (Vec::new(), Vec::new());
    for (audience, body) in bodies {
        if let Some((epoch, key)) = batch.sync_state.keyring.latest(audience) {
            let sealed = key.seal_part((identity.id(), item.id), &format.pad(&body));
            slots.push(PartSlot::Shown(Part {
                audience,
                epoch,
                guard: None,
                summary: None,
                other_copies: None,
                seen: Head::default(),
                sealed,
            }));
            keys.push((audience, *key.as_bytes()));
        }
    }
    let write = Write {
        format,
        kind: if is_withdrawn {
            WriteKind::Withdrawn
        } else {
            WriteKind::Changes
        },
        write_sequence: item.write_sequence.unwrap_or(0),
        in_store: keys.first().is_some_and(|it| it.0 == Audience::Store),
        slots,
    };
    let entry = Entry::sign(
        store,
        identity,
        Stamp {
            id: item.id,
            ..Stamp::default()
        },
        Body::Write(write),
    );
    let part = |(audience, key)| {
        (
            audience,
            SignedPart {
                entry: entry.showing(|it| it == audience),
                key,
            },
        )
    };
    Ok(keys.into_iter().map(part).collect())
}

pub(in crate::sync) fn note_change(
    batch: &ReceiveBatch<'_>,
    position: Position,
    entry: &Entry,
) -> Result<()> {
    let roster = entry.roster().filter(|it| it.change.can_be_returned());
    let Some((roster, first)) = roster.zip(FirstSigned::of(entry)) else {
        return Ok(());
    };
    let name = match &roster.change {
        Change::Store(StoreChange::Invite {
            invitee: Invitee::NewUser { epoch, name, .. },
            ..
        })
        | Change::Circle(CircleChange::Rename { epoch, name, .. }) => Some((*epoch, name.clone())),
        Change::Store(_)
        | Change::Circle(_)
        | Change::Key(_)
        | Change::Snapshot(_)
        | Change::Recovery(_) => None,
    };
    let (database, kept) = (&*batch.database, KeptChange { first, name });
    database
        .kept_entries()
        .keep_change(roster.audience, position, database.unix_ms(), &kept)
}

/// Follows a snapshot that has taken the place of some of a roster's changes.
pub(in crate::sync) fn note_snapshot(batch: &ReceiveBatch<'_>, audience: Audience) -> Result<()> {
    let database = &*batch.database;
    let (now, retention_ms) = (database.unix_ms(), database.rows().retention_ms()?);
    (database.kept_entries()).forget_old_changes(audience, now, retention_ms)
}

/// Forgets what has been kept, or owed, for longer than the retention.
pub(in crate::sync) fn forget_old(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let (now, retention_ms) = (
        batch.database.unix_ms(),
        batch.database.rows().retention_ms()?,
    );
    let (rosters, me) = (&batch.sync_state.rosters, batch.identity.id());
    let restates = |audience| rosters.runs(me, audience, circlestore_protocol::Rosters::NOW);
    (batch.database.kept_entries()).forget_old(now, retention_ms, &restates)?;
    let user = batch
        .database
        .progress()
        .user
        .and_then(|it| batch.sync_state.rosters.store().user(it));
    if !user.is_some_and(|it| it.is_keeper(circlestore_protocol::Rosters::NOW)) {
        batch.database.kept_entries().forget_excess(&restates)?;
    }
    let rewind = batch.sync_state.recovery.latest().filter(|it| it.has_given);
    if rewind.is_some_and(|it| it.absent.removals(rosters, me).is_empty())
        && has_rewind_expired(batch)?
        && rewind.is_some_and(|it| !it.has_another_circle_table(batch.database))
    {
        giving::purge_circles_left(batch, false)?;
        for audience in batch.sync_state.recovery.with_former_rows() {
            // A staging copy would bring them back.
            loader::abandon_staging(batch)?;
            unreturned::give_up(batch, audience)?;
        }
        for audience in batch.database.kept_entries().former_audiences()? {
            if let Some(circle) = audience
                .circle()
                .filter(|it| !batch.sync_state.held.contains_key(it))
            {
                batch.database.directory().hide_circle(circle)?;
            }
        }
        batch.sync_state.recovery.forget_rewind(batch.database)?;
        batch.unsaved.has_strays = true;
    }
    Ok(())
}

/// Whether the device last rewound longer ago than the retention.
pub(super) fn has_rewind_expired(batch: &ReceiveBatch<'_>) -> Result<bool> {
    let since = batch
        .sync_state
        .recovery
        .latest()
        .map_or(0, |it| it.unix_ms);
    let age = batch.database.unix_ms().saturating_sub(since).cast_signed();
    Ok(age > batch.database.rows().retention_ms()?)
}

/// Part of a purge. If the lost log had let the user in again, that part waits for as long as the add can come back.
/// `is_listed` says that all the circle's rows have been listed as voided.
pub(in crate::sync) fn forget_circle(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
    is_listed: bool,
) -> Result<()> {
    super::forgotten_members::forget_circle(batch.database, circle)?;
    let is_open = (batch
        .sync_state
        .rosters
        .restarts()
        .open_at(circlestore_protocol::Rosters::NOW))
    .is_some();
    if let Some(user) = batch.database.progress().user
        && is_open
        && !has_rewind_expired(batch)?
        && super::changes::lacks_an_add(batch, circle.into(), user)?
    {
        return Ok(());
    }
    if !is_listed {
        own_writes::list(batch, circle.into())?;
    }
    handover::seal_owed(batch, circle.into())?;
    handover::forget_received(batch, |it| it == circle.into())?;
    batch.database.kept_entries().forget_circle(circle.into())?;
    displaced::forget(batch.database, |it| it == circle.into())?;
    waiting::forget(batch.database, |it| it == circle.into())?;
    batch
        .sync_state
        .recovery
        .forget_former_rows(batch.database, circle.into())
}

/// Part of a revoked device's end.
pub(in crate::sync) fn forget_everything(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    batch.sync_state.recovery.forget_rewind(batch.database)?;
    super::forgotten::clear(batch.database)?;
    handover::forget_all(batch)?;
    super::forgotten_members::clear(batch.database)?;
    spare_wraps::forget_all(batch.database)?;
    let tables = batch.database.kept_entries().forget_all()?;
    traces::owe_scrubbing(batch.database, tables)
}
