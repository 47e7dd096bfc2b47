//! Learning that an entry of this device's is in the log, from a receipt or from a block.

use circlestore_protocol::{
    Audience, Position, SequenceProof, VerifiedEntry, Write,
    message::{EntryReceipt, ListedWrite},
};

use crate::{
    Result,
    storage::outbox,
    sync::{
        audiences::rejecting,
        batch::Batch,
        copies::noticing,
        outcomes::{expected_writes, listed_writes},
        signal::Signal,
    },
};

/// Takes in the receipts that a relay has sent apart from any block.
pub(in crate::sync) fn read(batch: &mut Batch<'_>, receipts: Vec<EntryReceipt>) -> Result<()> {
    for receipt in receipts {
        if !rejecting::is_early_notice(batch, &receipt) {
            note(batch, receipt)?;
        }
    }
    Ok(())
}

/// Takes in the signatures that a relay says this device has made.
pub(in crate::sync) fn read_proofs(
    batch: &mut Batch<'_>,
    proofs: Vec<SequenceProof>,
) -> Result<()> {
    noticing::read_own_proofs(batch, proofs)?;
    // In a greeting, the receipts and proofs that are yet to come may change what is in doubt.
    if batch.session.receipts.has_ended_listing() {
        noticing::notice_other_copy(batch);
    }
    Ok(())
}

/// Notes that one of this device's entries is in the log.
pub(super) fn note(batch: &mut Batch<'_>, receipt: EntryReceipt) -> Result<()> {
    if receipt.stamp.number > batch.database.progress().last.number
        || batch.sync_state.recovery.has_questions()
    {
        rejecting::heed_notice(batch, receipt.stamp.id)?;
        if let Some(saved) = outbox::mark_saved(batch.database, receipt.stamp.id, receipt.position)?
        {
            batch.events.push(saved);
            batch.signals.push(Signal::ItemSaved);
            expected_writes::start_after_restart(batch, receipt.stamp.id)?;
        }
    }
    let (receipts, last) = (
        &mut batch.session.receipts,
        &mut batch.database.progress_mut().last,
    );
    receipts.note(receipt, last);
    batch.signals.push(Signal::EntrySaved {
        receipt,
        last: *last,
        has_gap: receipts.has_gap(),
    });
    // An admin who never read her first resume signs the next with the same number, and the log can have both.
    let last = &mut batch.database.progress_mut().last;
    let mut resumes = batch.sync_state.rosters.resumes(Audience::Store).iter();
    if receipt.stamp.number == last.number
        && (resumes.rfind(|it| it.author == batch.identity.id()))
            .is_some_and(|it| it.position == receipt.position)
    {
        *last = receipt.stamp;
    }
    Ok(())
}

/// Takes the device's own writes for saved, even if the block cannot be folded yet.
pub(super) fn note_in_block(
    batch: &mut Batch<'_>,
    writes: &[(Position, &VerifiedEntry, &Write)],
) -> Result<()> {
    let me = batch.identity.id();
    for &(position, entry, _) in writes.iter().filter(|(_, entry, _)| entry.author == me) {
        note(
            batch,
            EntryReceipt {
                stamp: entry.stamp,
                position,
            },
        )?;
        outbox::correct_saved(batch.database, entry.stamp.id, position)?;
        noticing::read_own_proofs(batch, entry.sequence_proof())?;
    }
    for (_, _, write) in writes {
        noticing::read_returned_proof(batch, write)?;
    }
    noticing::notice_other_copy(batch);
    list_in_hidden_circles(batch, writes)
}

/// No later greeting lists a block's writes, and a circle that is out of view will get them from a load.
fn list_in_hidden_circles(
    batch: &Batch<'_>,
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
