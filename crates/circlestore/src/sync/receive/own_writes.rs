//! Checking that a state which this device did not fold itself has all its saved writes.
//!
//! Such a state lists only the writes that lost, so one that a relay dropped would pass for
//! applied. But it also says how many each author has made, and to change that takes both its
//! publisher and the relay.

use circlestore_protocol::{Audience, Position, WriteId, message::Budget};

use super::batch::ReceiveBatch;
use crate::{
    Result, Tampering,
    storage::{OwnWrites, Sql, outbox},
};

/// Shows the app why its outbox waits, after the entry with this id was refused.
pub(in crate::sync) fn note_over_budget(
    batch: &mut ReceiveBatch<'_>,
    refused: WriteId,
    budget: Budget,
) -> Result<()> {
    let outbox = batch.database.outbox();
    let waiting = match budget {
        Budget::AskBytes => None,
        Budget::ClosingWraps => outbox
            .item(refused)
            .inspect(|_| batch.session.sender.pipeline.wait_with_revocation(refused)),
        // What was refused may be the opening of an epoch that the next item needs.
        Budget::RosterBytes | Budget::Wraps | Budget::WriteBytes => outbox
            .item(refused)
            .or_else(|| outbox.items().iter().find(|item| item.saved.is_none())),
    };
    if let Some(item) = waiting {
        batch
            .events
            .extend(outbox::mark_over_budget(batch.database.connection(), item)?);
    }
    Ok(())
}

/// Counts an item that is about to leave the outbox, if it is a write that a relay has called
/// saved.
pub(in crate::sync) fn count_own_write(batch: &mut ReceiveBatch<'_>, id: WriteId) {
    let outbox = batch.database.outbox();
    let item = outbox.item(id);
    let Some((position, audiences)) =
        item.and_then(|item| Some((item.saved?, item.task.written())))
    else {
        return;
    };
    for audience in audiences {
        if let Some((checkpoint_state, _)) = batch.checkpoint_state(audience) {
            // Writes leave the outbox in the log's order, so the latest position covers them
            // all. Keeping the highest would let one false position put off every later check.
            checkpoint_state.own = OwnWrites {
                count: checkpoint_state.own.count + 1,
                through: position,
            };
        }
    }
}

/// The audience's rows have come to `reached`, and no write that is saved by then is left in
/// the outbox.
pub(in crate::sync) fn check_own_writes(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
    reached: Position,
) -> Result<()> {
    let author = batch.sync_state.rosters.enrolment(batch.identity.id());
    let numbers = batch
        .database
        .rows()
        .sequences()
        .sequence_numbers(audience, author)?;
    match batch
        .checkpoint_state(audience)
        .filter(|(checkpoint_state, _)| checkpoint_state.own.through <= reached)
    {
        Some((checkpoint_state, _)) if !numbers.accounts_for(checkpoint_state.own.count) => {
            return Err(Tampering::Dropped(audience).into());
        }
        Some((checkpoint_state, _)) => {
            checkpoint_state.own = OwnWrites {
                count: numbers.write_count,
                through: reached,
            }
        }
        None => {}
    }
    Ok(())
}
