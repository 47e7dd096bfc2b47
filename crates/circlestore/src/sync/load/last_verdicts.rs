//! Finishing the load of a circle that the user has been removed from, for the verdicts on her last writes there.
//!
//! Only a fold of the circle gives those. So the store waits just before the removal, the circle is loaded that
//! far, and the purge then comes as usual. The wait ends as soon as the load turns out to be impossible.

use circlestore_protocol::{Audience, CircleId, Position, Rosters, message::ToRelay};

use crate::{
    Result,
    sync::{
        Syncer,
        connection::phase::EndReason,
        receive::{batch::ReceiveBatch, circles},
        sync_state::SyncState,
    },
};

/// Returns whether the store must wait before it moves to `target`. If so, the session passes over its blocks.
pub(in crate::sync) fn hold_store(batch: &mut ReceiveBatch<'_>, target: Position) -> Result<bool> {
    let (me, cursor) = (batch.identity.id(), batch.database.progress().data.position);
    let (sync_state, database) = (&*batch.sync_state, &*batch.database);
    // A revoked device is answered no more.
    if sync_state.loading.is_empty()
        || (sync_state.rosters.access(me, Audience::Store, Rosters::NOW)).is_none()
    {
        return Ok(false);
    }
    let mut left = Vec::new();
    for &circle in &sync_state.loading {
        let holds = |position| circles::holds_at(sync_state, &batch.identity, circle, position);
        if holds(cursor)
            && !holds(target)
            && (database.outbox().awaits_verdict_in(circle)
                || !database.awaited().awaited_in(circle)?.is_empty())
        {
            left.push(circle);
        }
    }
    for circle in left {
        // The relay offers a former member no checkpoints, but it still has the writes for her.
        if !has_its_chunks(batch.sync_state, circle) {
            circles::reload(batch, circle, None)?;
        }
        if can_load(batch.sync_state, circle) {
            // A request from before the removal would get an answer from after it.
            if batch.session.fetching.contains(&circle) {
                batch.session.end(EndReason::BlockHeldBack);
            }
            batch.session.last_verdicts.insert(circle);
            batch.session.pass_over_blocks();
        }
    }
    Ok(!batch.session.last_verdicts.is_empty())
}

/// Asks for the writes of the circles that the store waits for, or ends the wait.
pub(in crate::sync) fn poll(syncer: &mut Syncer) -> Result<()> {
    let (session, sync_state) = (&mut syncer.session, &syncer.sync_state);
    if session.last_verdicts.is_empty() || sync_state.staged.is_some() {
        return Ok(());
    }
    let through = (syncer.device.lock()).read(|it| Ok(it.progress().data.position))?;
    (session.last_verdicts).retain(|circle| can_load(sync_state, *circle));
    for &circle in &session.last_verdicts {
        if let Some(after) = sync_state.load_of(circle).map(|load| load.through)
            && session.fetching.insert(circle)
        {
            session.outgoing.push(ToRelay::FetchBetween {
                circle,
                after,
                through,
            });
        }
    }
    if session.last_verdicts.is_empty() {
        session.end(EndReason::BlockHeldBack);
    }
    Ok(())
}

fn has_its_chunks(sync_state: &SyncState, circle: CircleId) -> bool {
    let transfer = sync_state.transfers.get(&circle.into());
    transfer.is_none_or(|it| it.is_downloaded())
}

fn can_load(sync_state: &SyncState, circle: CircleId) -> bool {
    let has_checkpoint = sync_state.transfers.contains_key(&circle.into());
    sync_state.load_of(circle).is_some_and(|load| {
        load.missing.is_none()
            && !sync_state.is_stuck(circle.into())
            && (has_checkpoint || !load.must_survey)
    })
}
