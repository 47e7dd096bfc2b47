//! What can be done with a block. The data cursor moves only by whole blocks.

use circlestore_protocol::{
    Audience, Epoch, Position, Rosters, VerifiedEntry, Write, message::Mark,
};

use super::{on_hold, own_receipts, rosters, unusual};
use crate::{
    Result,
    sync::{
        audiences::{rereading, transfers},
        batch::Batch,
        copies::new_id,
        inbound::{messages::Verified, verifying},
        revocation::ending,
        scope::Scope,
        session::phase::EndReason,
        signal::Signal,
        state::SyncState,
        writes::folding::BlockFold,
    },
};

/// Checks a block's order, and takes in what it says of the rosters and of this device's entries. Every mode needs that.
pub(in crate::sync) fn check<'a>(
    batch: &mut Batch<'_>,
    (after, through): (Position, Mark),
    entries: &'a [Verified],
) -> Result<Vec<(Position, &'a VerifiedEntry, &'a Write)>> {
    let writes = verifying::writes_between(after, through.position, entries)?;
    rosters::complete_rosters(batch, through)?;
    own_receipts::note_in_block(batch, &writes)?;
    Ok(writes)
}

/// Folds a block's writes, and moves the data cursor to its end. `after_each` comes while the rows are as of that write.
pub(in crate::sync) fn fold(
    batch: &mut Batch<'_>,
    range: (Position, Mark),
    writes: Vec<(Position, &VerifiedEntry, &Write)>,
    mut after_each: impl FnMut(&mut Batch<'_>) -> Result<()>,
) -> Result<()> {
    let was_over = batch.session.is_over();
    let mut block = BlockFold::begin(batch, range, writes)?;
    let mut circumstances = unusual::of_block(batch)?;
    while block.fold_next(batch, &mut *circumstances)? {
        after_each(batch)?;
        if batch.session.is_over() && !was_over {
            return Ok(());
        }
    }
    block.finish(batch)?;
    // The circles are settled under the id that the device has from here on.
    new_id::finish_identity_change(batch)?;
    ending::settle_access(batch)
}

/// Keeps a block on disk, for a store that is being [read again](rereading).
pub(in crate::sync) fn keep(
    batch: &mut Batch<'_>,
    through: Mark,
    writes: &[(Position, &VerifiedEntry, &Write)],
    entries: &[Verified],
) -> Result<()> {
    // A revoked device is sent only part of the log, and has no use for the old rows.
    if batch
        .sync_state
        .is_revoked_by(&batch.identity, Rosters::NOW)
    {
        return rereading::replay_store(batch);
    }
    if has_keys_for(batch, through.position, writes)? {
        rereading::keep_block(batch, through, entries)?;
    }
    Ok(())
}

/// Whether the store's keys for a block are here. If not, the store waits for the first that is missing.
pub(in crate::sync) fn has_keys_for(
    batch: &mut Batch<'_>,
    through: Position,
    writes: &[(Position, &VerifiedEntry, &Write)],
) -> Result<bool> {
    if batch.database.progress().missing.is_none() {
        let needed = if on_hold::is_on_hold(batch) {
            &[]
        } else {
            writes
        };
        batch.database.progress_mut().missing = store_key_missing_for(batch.sync_state, needed)?;
    }
    if batch.database.progress().missing.is_none() {
        return Ok(true);
    }
    batch.signals.push(Signal::KeysChanged(Scope::All));
    ending::purge_if_revoked(batch, through).map(|()| false)
}

/// A device that is revoked in the middle of a load can load no more. It connects again, and is
/// then sent the log up to its revocation, like one that was revoked while it was away.
pub(in crate::sync) fn pass_over(batch: &mut Batch<'_>, through: Position) -> Result<()> {
    let (rosters, device) = (&batch.sync_state.rosters, batch.identity.id());
    // A new device that replays the log can meet a migration long before its own join.
    let through = through.max(rosters.enrolment(device));
    if rosters.access(device, Audience::Store, through).is_none() {
        batch.session.end(EndReason::RevokedWhileLoading);
        // A migration's copy would keep the next session from folding too.
        if (batch.sync_state.staged.as_ref()).is_some_and(|it| it.is_empty()) {
            transfers::abandon_staging(batch)?;
        }
    }
    Ok(())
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
