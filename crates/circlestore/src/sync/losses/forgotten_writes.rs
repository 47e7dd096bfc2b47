//! Taking back the verdict on an applied write that the log has lost, and that the device cannot send again.
//!
//! A device forgets the rows of its own writes after the retention, and when it must erase what they hold. Its outbox
//! still shows them, and knows their [places](Places). A resumed log has a part only if it has kept that place.

use circlestore_protocol::{Audience, Position, Rosters};

use crate::{
    Error, ItemState, OutboxItem, Result,
    storage::{Sql, outbox, places::Places, questioned, sent_writes},
    sync::{batch::Batch, outcomes::items, state::questions::Forgotten},
};

/// Notes the applied writes that have a part which `may_be_lost`, unless they are kept. The log has other entries
/// after `shared`.
pub(super) fn question(
    batch: &mut Batch<'_>,
    shared: Position,
    may_be_lost: impl Fn(Audience, Position) -> bool,
) -> Result<()> {
    let forgotten = &mut batch.sync_state.recovery.record.forgotten.0;
    for (seq, parts) in Places(batch.database.connection()).of_each_write()? {
        if parts
            .iter()
            .any(|(audience, at)| may_be_lost(*audience, *at))
            && let Some(id) = sent_writes::applied_and_forgotten(batch.database, seq)?
        {
            let parts = parts.into_iter().map(|(it, at)| (it, Some(at))).collect();
            forgotten.entry(seq).or_insert(Forgotten { id, parts });
            (batch.events).extend(questioned::hide_verdict(batch.database, id)?);
        }
    }
    for place in forgotten.values_mut().flat_map(|it| it.parts.values_mut()) {
        place.take_if(|at| *at > shared);
    }
    batch.sync_state.recovery.save(batch.database)
}

/// Settles those whose audiences have resumed.
pub(super) fn settle(batch: &mut Batch<'_>) -> Result<()> {
    let before = std::mem::take(&mut batch.sync_state.recovery.record.forgotten.0);
    let mut has_settled_any = false;
    for (seq, write) in before {
        if settle_one(batch, seq, &write)? {
            has_settled_any = true;
        } else {
            (batch.sync_state.recovery.record.forgotten.0).insert(seq, write);
        }
    }
    match has_settled_any {
        true => batch.sync_state.recovery.save(batch.database),
        false => Ok(()),
    }
}

/// Returns false if that has to wait.
fn settle_one(batch: &mut Batch<'_>, seq: i64, write: &Forgotten) -> Result<bool> {
    let (rosters, me) = (&batch.sync_state.rosters, batch.identity.id());
    let (mut missing, mut has_left) = (0, false);
    for (&audience, place) in &write.parts {
        if place.is_none_or(|at| rosters.has_dropped(audience, at)) {
            missing += 1;
        } else if rosters.access(me, audience, Rosters::NOW).is_none() {
            has_left = true;
        } else if rosters.awaits_resume(audience) {
            return Ok(false);
        }
    }
    if missing > 0 {
        // `rejected` would tell the app that it may make the whole write again.
        let (state, error) = match missing == write.parts.len() {
            true => (ItemState::Rejected, Error::RelayRolledBack.name()),
            false => (ItemState::Lost, OutboxItem::INCOMPLETE),
        };
        Places(batch.database.connection()).forget_parts(seq, |_| true)?;
        items::finish(batch, write.id, state, Some(error))?;
    } else if has_left {
        // The user is never shown that circle's resume.
        outbox::withdraw_verdict(batch.database, write.id)?;
    }
    (batch.events).extend(questioned::show_verdict(batch.database, write.id)?);
    Ok(true)
}

/// A revoked device is shown no more resumes.
pub(super) fn give_up(batch: &mut Batch<'_>) -> Result<()> {
    for write in std::mem::take(&mut batch.sync_state.recovery.record.forgotten.0).into_values() {
        outbox::withdraw_verdict(batch.database, write.id)?;
        (batch.events).extend(questioned::show_verdict(batch.database, write.id)?);
    }
    Ok(())
}
