//! Finishing the load of a circle that the user has been removed from, for the verdicts on her last writes there.
//!
//! Only a fold of the circle gives those. So the store waits just before the removal, the circle is loaded that
//! far, and the purge then comes as usual. The wait ends as soon as the load turns out to be impossible, or has
//! stood still for too long: a verdict is not worth a store that stays behind, nor a purge that never comes.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId, Position, Rosters, message::ToRelay};

use crate::{
    Result,
    storage::Sql,
    sync::{
        audiences::circles, batch::Batch, replica::Replica, session::phase::EndReason,
        signal::Signal, state::SyncState,
    },
};

/// The [`Standstill`], and in how many sessions the store has waited at it.
const WAITS: &str = "waits for last verdicts";
const MOST_WAITS: u8 = 16;
/// Within one session. A busy relay may keep a device waiting for minutes.
const LONGEST_STANDSTILL_MS: u64 = 300_000;

/// The store's cursor, and how far the circles that it waits for have been fetched.
type Standstill = (Position, Vec<Position>);

/// The circles that the store waits for, in one session.
#[derive(Default)]
pub(in crate::sync) struct LastVerdicts {
    circles: BTreeSet<CircleId>,
    /// Where the wait stands, and when it ends unless it gets further.
    standstill: Option<(Standstill, u64)>,
}

impl LastVerdicts {
    pub fn wait_for(&mut self, circles: BTreeSet<CircleId>) {
        self.circles.extend(circles);
    }

    pub fn waits_for(&self, circle: CircleId) -> bool {
        self.circles.contains(&circle)
    }

    pub fn is_waiting(&self) -> bool {
        !self.circles.is_empty()
    }

    /// Asks for the writes of the circles that the store waits for, or ends the wait.
    pub fn poll(&mut self, replica: &mut Replica, now_ms: u64) -> Result<()> {
        let (session, sync_state) = (&mut replica.session, &replica.sync_state);
        if self.circles.is_empty() || sync_state.staged.is_some() {
            return Ok(());
        }
        let through = (replica.device.lock()).read(|it| Ok(it.progress().data.position))?;
        (self.circles).retain(|circle| can_load(sync_state, *circle));
        if self.circles.is_empty() {
            session.end(EndReason::BlockHeldBack);
            return Ok(());
        }
        let at = standstill(sync_state, &self.circles, through);
        let earlier = self.standstill.take().filter(|it| it.0 == at);
        let ends_at = earlier.map_or(now_ms + LONGEST_STANDSTILL_MS, |it| it.1);
        if now_ms >= ends_at {
            tracing::warn!("the store waits no longer for a circle's last verdicts");
            session.end(EndReason::BlockHeldBack);
            return replica.transact(|batch| batch.database.put(WAITS, &(at, MOST_WAITS)));
        }
        self.standstill = Some((at, ends_at));
        session.wake_by(ends_at);
        for &circle in &self.circles {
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
        Ok(())
    }
}

fn standstill(
    sync_state: &SyncState,
    circles: &BTreeSet<CircleId>,
    cursor: Position,
) -> Standstill {
    let loads = circles.iter().filter_map(|it| sync_state.load_of(*it));
    (cursor, loads.map(|it| it.through).collect())
}

/// Returns whether the store must wait before it moves to `target`.
pub(in crate::sync) fn hold_store(batch: &mut Batch<'_>, target: Position) -> Result<bool> {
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
        let holds = |position| sync_state.holds_at(&batch.identity, circle, position);
        if holds(cursor)
            && !holds(target)
            && (database.outbox().awaits_verdict_in(circle)
                || !database.awaited().awaited_in(circle)?.is_empty())
        {
            left.push(circle);
        }
    }
    let mut loadable = BTreeSet::new();
    for circle in left {
        // The relay offers a former member no checkpoints, but it still has the writes for her.
        if !has_its_chunks(batch.sync_state, circle) {
            circles::reload(batch, circle, None)?;
        }
        if can_load(batch.sync_state, circle) {
            loadable.insert(circle);
        }
    }
    if !loadable.is_empty() && count_wait(batch, standstill(batch.sync_state, &loadable, cursor))? {
        // A request from before the removal would get an answer from after it.
        if !batch.session.fetching.is_disjoint(&loadable) {
            batch.session.end(EndReason::BlockHeldBack);
        }
        batch.signals.push(Signal::LastVerdictsAwaited(loadable));
        return Ok(true);
    }
    Ok(false)
}

/// Returns false if too many sessions have begun to wait at this very point, and have got no further.
fn count_wait(batch: &Batch<'_>, at: Standstill) -> Result<bool> {
    let earlier: Option<(Standstill, u8)> = batch.database.get(WAITS)?;
    let waits = earlier.filter(|it| it.0 == at).map_or(0, |it| it.1);
    if waits < MOST_WAITS {
        batch.database.put(WAITS, &(at, waits + 1))?;
    }
    Ok(waits < MOST_WAITS)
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
