//! Putting newer values back, where the store's lost writes have come back in another order.
//!
//! A device can send a write again before anyone has given back an earlier one, which it had not read or has not
//! kept. So each device notes the order of the log that it leaves. Once it has given back what it has, it compares
//! that with the restored log's, and queues what a [`Reorderer`](circlestore_rows::Reorderer) finds.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, DeviceId, Position, Restart, ReturnedWrite, Rosters, WriteId,
};
use circlestore_rows::Draft;

use super::{unreturned::Missing, writes::first_changes};
use crate::{
    Error, Event, ItemState, Result,
    storage::{Database, Sql, kept_entries::KeptWrite, outbox, rebase},
    sync::receive::batch::ReceiveBatch,
};

/// The record of the latest writes that had applied in the store, in the order of the log that the device last left.
pub(super) const FIRST_ORDER: &str = "first order";
/// How many of the latest kept writes a device looks at, in either log.
const MOST_WRITES: usize = 4096;

/// Those writes, and the last position in the restored log at which the device has missed any.
type FirstOrder = (Vec<(DeviceId, WriteId)>, Position);

/// Notes that order. The kept writes must not be owed yet.
pub(super) fn note_rewind(database: &Database, former: &Rosters, restored: &Rosters) -> Result<()> {
    // If the lost part had a restart, its writes may have changed places once already.
    let has_stayed = |it: &Restart| {
        restored
            .restarts()
            .all()
            .iter()
            .any(|other| other.id == it.id)
    };
    if !former.restarts().all().iter().all(has_stayed) {
        return database.forget(FIRST_ORDER);
    }
    let record: FirstOrder = (
        applied_in_order(database, Position::START)?,
        Position::START,
    );
    database.put(FIRST_ORDER, &record)
}

/// Notes that the device lacks some of the store's writes up to `target`. A load has passed over them, or a
/// restating stands for them.
pub(in crate::sync) fn note_gap(database: &Database, target: Position) -> Result<()> {
    match database.get::<FirstOrder>(FIRST_ORDER)? {
        Some((writes, _)) => database.put(FIRST_ORDER, &(writes, target)),
        None => Ok(()),
    }
}

/// Queues the writes that put newer values back. The device must have read to the end of the log.
pub(super) fn queue_writes(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let Some(first_order) = batch.database.get(FIRST_ORDER)? else {
        return Ok(());
    };
    for draft in plan(batch, first_order)? {
        queue(batch, draft)?;
    }
    // Otherwise another device may yet give back one of those writes.
    if Missing::of(batch, Audience::Store)?.is_empty() {
        batch.database.forget(FIRST_ORDER)?;
    }
    Ok(())
}

/// Whether a queued item is one of those writes. The app has not made it, so the outbox does not keep it if it loses.
/// That is common, since every device that has read both orders may send the same.
pub(in crate::sync) fn has_queued(batch: &ReceiveBatch<'_>, id: WriteId) -> Result<bool> {
    let item = batch.database.outbox().item(id);
    let has_rewound = batch.sync_state.recovery.latest().is_some();
    let Some(item) = item.filter(|it| has_rewound && it.task.is_write()) else {
        return Ok(false);
    };
    let draft = outbox::draft_of(batch.database, item)?;
    Ok((draft.parts.get(&Audience::Store)).is_some_and(|it| it.is_a_reordering()))
}

/// It goes by the rows with the pending writes on top, and by the end of the log of which the device has every write.
fn plan(batch: &ReceiveBatch<'_>, (first_order, missed_to): FirstOrder) -> Result<Vec<Draft>> {
    let database = &*batch.database;
    let places: BTreeMap<_, usize> = first_order.into_iter().zip(0..).collect();
    let last_gap = missed_to.max(database.kept_entries().store_forgotten_through()?);
    let present_order = applied_in_order(database, last_gap)?;
    if (present_order.iter().filter_map(|it| places.get(it))).is_sorted() {
        return Ok(Vec::new());
    }
    let mut reorderer = database.rows().reorderer();
    visit_kept(database, last_gap, |kept, has_applied| {
        let entry = &kept.signed.entry;
        let proof = entry.prove_sequence(batch.sync_state.rosters.id());
        let header = proof.map(|proof| ReturnedWrite {
            author: entry.author,
            proof,
            withdrawn: false,
        });
        let place = places.get(&(entry.author, entry.stamp.id)).copied();
        // A value that had been put back shows that the first order was itself a swapped one. That write loses
        // after a second restore, if the two have changed places again.
        if let Some(part) = header.and_then(|it| first_changes(batch, &it, Audience::Store, kept))
            && (has_applied || place.is_some() && part.is_a_reordering())
        {
            reorderer.follow(&part, place);
        }
    })?;
    for item in (database.outbox().items().iter()).filter(|it| it.task.is_write()) {
        if let Some(part) = outbox::draft_of(database, item)?
            .parts
            .get(&Audience::Store)
        {
            reorderer.follow(part, None);
        }
    }
    Ok(reorderer.drafts()?)
}

fn queue(batch: &mut ReceiveBatch<'_>, mut draft: Draft) -> Result<()> {
    let database = &mut *batch.database;
    let id = database.next_id(database.unix_ms(), u64::from_le_bytes(batch.random.bytes()));
    outbox::name_dependencies(database, &mut draft)?;
    database.rows().note_losses_seen(&mut draft)?;
    let bytes: usize = draft.parts.values().map(|it| it.encode().len()).sum();
    if bytes > circlestore_protocol::limits::WRITE_BYTES {
        return Ok(());
    }
    match rebase::push_write(database, batch.identity.id(), id, draft) {
        // The user may not write this row, or the value no longer fits in it.
        Err(Error::Rows(circlestore_rows::Error::Rule(_))) => return Ok(()),
        pushed => pushed?,
    }
    tracing::info!(write = %id, "a newer value is put back, since an older one has come back behind it");
    batch.events.push(Event::Outbox {
        id,
        state: ItemState::Pending,
        error: None,
    });
    Ok(())
}

fn applied_in_order(database: &Database, after: Position) -> Result<Vec<(DeviceId, WriteId)>> {
    let mut order = Vec::new();
    visit_kept(database, after, |kept, has_applied| {
        order.extend(has_applied.then_some((kept.signed.entry.author, kept.signed.entry.stamp.id)));
    })?;
    Ok(order)
}

/// Visits the store's latest kept writes after a position, in the log's order, and says whether each has applied.
fn visit_kept(
    database: &Database,
    after: Position,
    mut visit: impl FnMut(&KeptWrite, bool),
) -> Result<()> {
    let (losses, reached) = (database.rows().losses(), database.progress().data.position);
    // A write whose loss has been pruned would pass for one that has applied.
    let after = after.max(losses.verdicts_start(Audience::Store)?);
    (database.kept_entries()).visit_latest_in_store(after, MOST_WRITES, |kept| {
        let (entry, folded) = (&kept.signed.entry, Position::START..=reached);
        let loss = losses.loss_of(Audience::Store, entry.author, entry.stamp.id, folded)?;
        let is_whole = entry.write().is_some_and(|it| !it.is_withdrawn());
        visit(kept, is_whole && loss.is_none());
        Ok(())
    })
}
