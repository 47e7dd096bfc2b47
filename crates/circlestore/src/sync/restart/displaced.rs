//! The device's writes whose sequence numbers a restored log has given to those of another copy of it.
//!
//! An audience takes each number once. So it is not enough that the log has reached a write's number. Each
//! audience also has the time at which its author's latest write was made, and that tells the copies apart.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, DeviceId, Identity, Part, Position, ReturnedWrite, StoreFormat, VerifiedEntry,
    WriteKind,
};
use circlestore_rows::{Loss, WritePurpose};

use super::{giving, own_writes, writes};
use crate::{
    Result,
    storage::{
        Database, Item, Sql, held_over,
        kept_entries::{KeptWrite, Owed, OwedPlace},
        outbox,
    },
    sync::receive::{batch::ReceiveBatch, sequences},
};

/// The record of when the latest of the device's writes was made that each audience's restated rows hold.
const OWN_RESTATED: &str = "own writes restated";
type OwnRestated = BTreeMap<Audience, u64>;

/// Whether the audience has reached a queued write's number by another copy's write. The latest that it has had
/// under this device's id is then older than the queued one, or is none that this copy has made.
pub(super) fn is_anothers_number(
    batch: &ReceiveBatch<'_>,
    audience: Audience,
    item: &Item,
) -> Result<bool> {
    let database = &*batch.database;
    let latest = latest_write(batch, audience, batch.identity.id())?;
    let queue = database.outbox().items();
    let is_queued = (queue.binary_search_by_key(&latest, |it| database.time_of(it))).is_ok();
    // The log keeps no time of a write that has come back withdrawn.
    Ok(has_all_times(batch)
        && (latest < database.time_of(item)
            || !(is_queued || outbox::times_of_items(database)?.contains(&latest)))
        && !database.kept_entries().has_write(audience, item.id)?
        && super::keeping::loss_of_own(batch, item, database.progress().data.position)?.is_none())
}

/// Follows a part that has been opened, in case it ends a restating.
pub(super) fn note_restated(
    batch: &ReceiveBatch<'_>,
    entry: &VerifiedEntry,
    part: &Part,
) -> Result<()> {
    if let Some(WriteKind::Restated(covered)) = entry.write().map(|it| &it.kind)
        && let Some(own) = covered
            .iter()
            .position(|it| is_own(batch.database, &batch.identity, it.author))
        && let Some(time) = sequences::restated_times(batch.sync_state, entry, part).get(own)
        && batch.sync_state.recovery.latest().is_some()
    {
        let mut restated: OwnRestated = batch.database.get(OWN_RESTATED)?.unwrap_or_default();
        restated.insert(part.audience, *time);
        batch.database.put(OWN_RESTATED, &restated)?;
    }
    Ok(())
}

/// Forgets what has been noted of these audiences.
pub(super) fn forget(database: &Database, is_gone: impl Fn(Audience) -> bool) -> Result<()> {
    let Some(mut restated) = database.get::<OwnRestated>(OWN_RESTATED)? else {
        return Ok(());
    };
    restated.retain(|audience, _| !is_gone(*audience));
    database.put(OWN_RESTATED, &restated)
}

/// Finds the owed writes that have been displaced.
#[derive(Default)]
pub(super) struct Displaced {
    /// When this copy made each of the writes that it still knows of. Read when first needed.
    own_times: Option<BTreeSet<u64>>,
}

impl Displaced {
    /// Gives up an owed write if a part of it has been displaced, and returns whether it has. Its changes are
    /// listed as voided, and its verdict is taken back.
    pub fn set_aside(
        &mut self,
        batch: &mut ReceiveBatch<'_>,
        parts: &[Owed<KeptWrite>],
    ) -> Result<bool> {
        let mut is_displaced = false;
        for part in parts {
            is_displaced |= self.is_displaced(batch, part)?;
        }
        if !is_displaced {
            return Ok(false);
        }
        let (database, id) = (&*batch.database, parts[0].kept.signed.entry.stamp.id);
        for part in parts {
            if !database.kept_entries().has_write(part.audience, id)? {
                list(batch, part)?;
            }
            database.kept_entries().settle_write(part)?;
        }
        tracing::warn!(write = %id, "a copy of this device has used the number of a lost write");
        batch
            .events
            .extend(outbox::doubt_verdict(batch.database, id)?);
        Ok(true)
    }

    fn is_displaced(&mut self, batch: &ReceiveBatch<'_>, part: &Owed<KeptWrite>) -> Result<bool> {
        let (database, entry, audience) =
            (&*batch.database, &part.kept.signed.entry, part.audience);
        let id = entry.stamp.id;
        let write = entry
            .write()
            .filter(|it| !it.is_withdrawn() && part.kept.loss.is_none());
        let Some(write) = write.filter(|_| {
            is_own(batch.database, &batch.identity, entry.author)
                && giving::is_ready(batch.sync_state, audience)
        }) else {
            return Ok(false);
        };
        let author = batch.sync_state.rosters.enrolment(entry.author);
        let logged = database
            .rows()
            .sequences()
            .sequence_numbers(audience, author)?;
        if logged.write < write.write_sequence || database.outbox().item(id).is_some() {
            return Ok(false);
        }
        let (made, latest) = (
            database.time_of_write(id),
            latest_write(batch, audience, entry.author)?,
        );
        let may_be_anothers = match latest < made {
            true => has_all_times(batch),
            false => latest != made && !self.own_times(batch)?.contains(&latest),
        };
        if !may_be_anothers || database.kept_entries().has_write(audience, id)? {
            return Ok(false);
        }
        // The log keeps no time of a write that has come back withdrawn, but it has the record of its loss.
        let folded = Position::START..=database.progress().data.position;
        let loss = (database.rows().losses()).loss_of(audience, entry.author, id, folded)?;
        if loss.is_some() {
            return Ok(false);
        }
        let restated: OwnRestated = database.get(OWN_RESTATED)?.unwrap_or_default();
        // The backup may hold it, behind a checkpoint that the device has loaded since.
        let (log, position) = part.place.in_lost_log();
        Ok(restated.get(&audience).is_none_or(|it| *it < made)
            && (own_writes::is_past_the_backup(database, log, position)?
                || database.kept_entries().has_twin_of(entry)?))
    }

    fn own_times(&mut self, batch: &ReceiveBatch<'_>) -> Result<&BTreeSet<u64>> {
        if let Some(times) = self.own_times.take() {
            return Ok(self.own_times.insert(times));
        }
        let (database, mut after) = (&*batch.database, OwedPlace::START);
        let mut times = outbox::times_of_items(database)?;
        loop {
            let page = database
                .kept_entries()
                .owed_writes(after, writes::AT_ONCE)?;
            let Some(last) = page.last() else {
                return Ok(self.own_times.insert(times));
            };
            after = last.place;
            let entries = page.iter().map(|it| &it.kept.signed.entry);
            let own = entries.filter(|it| is_own(batch.database, &batch.identity, it.author));
            times.extend(own.map(|it| database.time_of_write(it.stamp.id)));
        }
    }
}

/// The device may have noticed the copy, and taken a new id, before it gives anything back.
pub(super) fn is_own(database: &Database, identity: &Identity, id: DeviceId) -> bool {
    id == identity.id() || database.progress().identity.former().contains(&id)
}

/// When the latest write was made that the audience has had under an id.
fn latest_write(batch: &ReceiveBatch<'_>, audience: Audience, id: DeviceId) -> Result<u64> {
    let author = batch.sync_state.rosters.enrolment(id);
    Ok((batch
        .database
        .rows()
        .sequences()
        .latest_write(audience, author)?)
    .time)
}

/// Whether the latest restart's restated rows tell when their writes were made.
fn has_all_times(batch: &ReceiveBatch<'_>) -> bool {
    let rosters = &batch.sync_state.rosters;
    (rosters.restarts().latest())
        .is_some_and(|it| rosters.store().format_at(it.position) >= StoreFormat::SIX)
}

fn list(batch: &ReceiveBatch<'_>, owed: &Owed<KeptWrite>) -> Result<()> {
    let (database, entry) = (&*batch.database, &owed.kept.signed.entry);
    let header = (entry.prove_sequence(batch.sync_state.rosters.id())).map(|proof| ReturnedWrite {
        author: entry.author,
        proof,
        withdrawn: false,
    });
    let part = header.and_then(|it| writes::first_changes(batch, &it, owed.audience, &owed.kept));
    // A move, an undo or a restore copies others' rows.
    let Some(part) = part.filter(|it| it.terms.purpose == WritePurpose::Edit) else {
        return Ok(());
    };
    let (_, position) = owed.place.in_lost_log();
    let changes = (database.rows().loose_rows()).of_former_part(owed.audience, position, &part)?;
    (changes.iter())
        .try_for_each(|it| held_over::keep_change(database, it, Loss::DeviceCopied.name()))
}
