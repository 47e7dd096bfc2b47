//! What a block's writes mean for the outbox, if this device or a [copy](copies) of it has made them.

use circlestore_protocol::{
    Audience, Position, VerifiedEntry, Write, WriteKind,
    message::{EntryReceipt, ListedWrite},
};

use super::{batch::ReceiveBatch, expected_writes, verdicts};
use crate::{
    ItemState, Result,
    storage::outbox,
    sync::copies::{self, listed_writes},
};

/// Takes the device's own writes for saved, even if the block cannot be folded yet.
pub(super) fn note_in_block(
    batch: &mut ReceiveBatch<'_>,
    writes: &[(Position, &VerifiedEntry, &Write)],
) -> Result<()> {
    let me = batch.identity.id();
    for &(position, entry, _) in writes.iter().filter(|(_, entry, _)| entry.author == me) {
        batch.note_own(EntryReceipt {
            stamp: entry.stamp,
            position,
        })?;
        outbox::correct_saved(batch.database, entry.stamp.id, position)?;
        copies::read_own_proofs(batch, entry.sequence_proof())?;
    }
    for (_, _, write) in writes {
        copies::read_returned_proof(batch, write)?;
    }
    copies::notice_other_copy(batch);
    list_in_hidden_circles(batch, writes)
}

/// No later greeting lists a block's writes, and a circle that is out of view will get them from a load.
fn list_in_hidden_circles(
    batch: &ReceiveBatch<'_>,
    writes: &[(Position, &VerifiedEntry, &Write)],
) -> Result<()> {
    if batch.sync_state.loading.is_empty() {
        return Ok(());
    }
    for author in batch.sync_state.rosters.store().ids_of(batch.identity.id()) {
        let its = writes
            .iter()
            .filter(|it| it.1.author == author && it.2.excludes_other_copies());
        let listed = its.map(|(_, entry, write)| ListedWrite {
            id: entry.stamp.id,
            number: entry.stamp.number,
            audiences: (write.parts().map(|it| it.audience))
                .filter(|it| listed_writes::is_hidden(batch, *it))
                .collect(),
        });
        let listed = Vec::from_iter(listed.filter(|it| !it.audiences.is_empty()));
        if !listed.is_empty() {
            listed_writes::note(batch, author, &listed)?;
        }
    }
    Ok(())
}

/// Follows a write of which no audience is in view. Returns whether it is the device's own, and so waits for its verdict.
pub(super) fn await_unseen(
    batch: &mut ReceiveBatch<'_>,
    position: Position,
    entry: &VerifiedEntry,
    write: &Write,
) -> Result<bool> {
    let is_own =
        write.has_sequence() && copies::is_own_in_block(batch, entry.author, entry.stamp.id);
    if is_own {
        let audiences = Vec::from_iter(write.parts().map(|part| part.audience));
        verdicts::await_verdict(batch, entry.stamp.id, position, &audiences)?;
    }
    Ok(is_own)
}

/// Whether a write was made under any of this device's ids.
pub(super) fn is_by_this_device(batch: &ReceiveBatch<'_>, entry: &VerifiedEntry) -> bool {
    copies::is_own_in_block(batch, entry.actor(), entry.first_id())
        || copies::is_by_a_relative(batch.sync_state, &batch.identity, entry.actor())
}

/// Ends the item of [such a write](is_by_this_device), which has been decided in these audiences.
pub(super) fn conclude(
    batch: &mut ReceiveBatch<'_>,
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
    } else {
        copies::adopt_verdict(batch, id, state, error)?;
    }
    (audiences.into_iter().filter(|_| is_counted))
        .try_for_each(|it| expected_writes::start_from_state(batch, it, position))
}
