//! What a block's writes mean for the outbox, if this device or a copy of it has made them.

use circlestore_protocol::{Audience, Position, VerifiedEntry, Write, WriteKind};

use crate::{
    ItemState, Result,
    storage::outbox,
    sync::{
        batch::Batch,
        outcomes::{expected_writes, items, own_ids, verdicts},
    },
};

/// Follows a write of which no audience is in view. Returns whether it is the device's own, and so waits for its verdict.
pub(super) fn await_unseen(
    batch: &mut Batch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
) -> Result<bool> {
    let is_own =
        write.has_sequence() && own_ids::is_own_in_block(batch, entry.author, entry.stamp.id);
    if is_own {
        let audiences = Vec::from_iter(write.parts().map(|part| part.audience));
        verdicts::await_verdict(batch, entry.stamp.id, position, &audiences)?;
    }
    Ok(is_own)
}

/// Whether a write was made under any of this device's ids.
pub(super) fn is_by_this_device(batch: &Batch<'_>, entry: &VerifiedEntry) -> bool {
    own_ids::is_own_in_block(batch, entry.actor(), entry.first_id())
        || own_ids::is_by_a_relative(batch.sync_state, &batch.identity, entry.actor())
}

/// Ends the item of [such a write](is_by_this_device), which has been decided in these audiences.
pub(super) fn conclude(
    batch: &mut Batch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    audiences: Vec<Audience>,
    error: Option<&'static str>,
) -> Result<()> {
    let (author, id) = (entry.actor(), entry.first_id());
    let state = if error.is_some() {
        ItemState::Lost
    } else {
        ItemState::Applied
    };
    let was_queued = batch.database.outbox().item(id).is_some();
    // A write that is given back after a restart may have left the outbox long ago.
    let is_counted =
        was_queued || (author == batch.identity.id() && entry.sequence_proof().is_none());
    // A queued write that another device gives back may have parts that are yet to come.
    if entry.sequence_proof().is_none() && was_queued {
        return Ok(());
    }
    if own_ids::is_own_in_block(batch, author, id) {
        // Another copy's entry for the write may have applied just before this copy withdrew it.
        // One that is withdrawn as it is given back had applied only in the lost log.
        let is_withdrawn = entry
            .write()
            .is_some_and(|it| it.kind == WriteKind::Withdrawn);
        if is_withdrawn && outbox::has_applied(batch.database, id)? {
            return Ok(());
        }
        items::finish(batch, id, state, error)?;
    } else {
        verdicts::adopt_verdict(batch, id, state, error)?;
    }
    (audiences.into_iter().filter(|_| is_counted))
        .try_for_each(|it| expected_writes::start_from_state(batch, it, position))
}
