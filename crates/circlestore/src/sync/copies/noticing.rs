//! Noticing that another copy of this device has written.

use circlestore_protocol::{Identity, Rosters, SequenceProof, Write};

use crate::{
    Result, Tampering,
    storage::{Lane, identity},
    sync::batch::Batch,
};

/// Takes note of writes that are said to bear this device's signature.
pub(in crate::sync) fn read_own_proofs(
    batch: &mut Batch<'_>,
    proofs: impl IntoIterator<Item = SequenceProof>,
) -> Result<()> {
    let seen = &mut batch.session.own_signatures;
    for proof in proofs {
        seen.latest = seen.latest.max(Some(proof.write_sequence));
        if seen
            .foreign
            .is_some_and(|earlier| earlier.write_sequence <= proof.write_sequence)
        {
            continue;
        }
        if identity::is_by_another_copy(batch.database, &proof)? {
            if !proof.is_signed_by(batch.sync_state.rosters.id(), &batch.identity.keys()) {
                return Err(Tampering::Nonsense.into());
            }
            seen.foreign = Some(proof);
        } else if batch.database.outbox().index_of(proof.id).is_some() {
            seen.queued = Some(proof);
        }
    }
    Ok(())
}

/// Takes note of a write that has been given back after a restore, if another copy of this device had made it.
/// A relay shows no proof of such a write, which is in the log under its giver's name.
pub(in crate::sync) fn read_returned_proof(batch: &mut Batch<'_>, write: &Write) -> Result<()> {
    let me = batch.identity.id();
    if let Some(own) = write.returned().filter(|it| it.author == me)
        && identity::is_by_another_copy(batch.database, &own.proof)?
    {
        read_own_proofs(batch, [own.proof])?;
    }
    Ok(())
}

/// Starts to become a new device, if another copy has been noticed.
pub(in crate::sync) fn notice_other_copy(batch: &mut Batch<'_>) {
    if batch.session.own_signatures.has_shown_another_copy() {
        begin_change(batch);
    }
}

/// The same after a lost log. A source's rows may then be all that shows another copy's use of a queued write's number.
pub(in crate::sync) fn notice_taken_numbers(batch: &mut Batch<'_>) -> Result<()> {
    let author = batch.sync_state.rosters.enrolment(batch.identity.id());
    let mut is_copied = batch.session.own_signatures.has_shown_another_copy();
    for item in batch.database.outbox().pending(Lane::Writes, 0) {
        for audience in item.task.written() {
            let reached = batch
                .database
                .rows()
                .sequences()
                .sequence_numbers(audience, author)?;
            is_copied |= item.write_sequence <= Some(reached.write);
        }
    }
    if is_copied {
        begin_change(batch);
    }
    Ok(())
}

fn begin_change(batch: &mut Batch<'_>) {
    // The writes that a log has lost must first be back in the queue, to go along. A revoked id cannot enrol another.
    if !batch.sync_state.recovery.has_questions()
        && batch.database.progress().identity.successor().is_none()
        && !batch.database.progress().revoked
        && !batch
            .sync_state
            .is_revoked_by(&batch.identity, Rosters::NOW)
    {
        let new = Identity::generate(&mut batch.random);
        tracing::warn!(device = %batch.identity.id(), new = %new.id(), "this device is a copy, and takes a new id");
        identity::begin_identity_change(batch.database, &new);
        batch.session.stop_signing();
    }
}
