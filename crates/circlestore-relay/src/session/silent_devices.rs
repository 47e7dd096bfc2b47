//! Refusing a removal or a revocation that would leave a circle's keys only on devices that may have been lost.
//!
//! A device is **silent** if, for a whole retention, it has logged nothing and has had no session on this relay. One
//! that only reads, and elsewhere, passes for silent too. A revocation then suspends instead, which shuts out just as
//! soon. A removal needs `destroy`.

use std::{cell::RefCell, collections::BTreeSet};

use circlestore_protocol::{DeviceId, Position, Rejection, RosterChange};

use super::forgetting::saved_by;
use crate::{log::StoreLog, sequencer::Holding};

pub(super) async fn objection(
    log: &StoreLog,
    author: DeviceId,
    roster: &RosterChange,
) -> Option<Rejection> {
    let judge = |is_old: &dyn Fn(Position) -> bool| {
        let state = &log.view().state;
        // A paper key logs nothing, so the entry that made it is its last sign of life.
        let made_at = |id| Some(state.rosters().store().principal(id)?.span.from);
        let last_entry = |id| {
            let own = state.last(id).map(|it| it.position);
            own.or_else(|| made_at(id)).unwrap_or(Position::START)
        };
        (state.rosters()).objection_without(author, roster, |id| {
            !log.context().has_heard_from(log.id(), id) && is_old(last_entry(id))
        })
    };
    // An entry's age takes a read of the engine, so this first finds the entries whose age matters.
    let asked = RefCell::new(BTreeSet::new());
    judge(&|position| {
        asked.borrow_mut().insert(position);
        true
    })?;
    let positions = Vec::from_iter(asked.into_inner());
    let context = log.context();
    let (now_s, retention_s) = (
        context.host().unix_ms() / 1000,
        u64::from(context.limits().retention_s()),
    );
    let (mut old, mut recent) = (0, positions.len());
    while old < recent {
        let middle = old.midpoint(recent);
        let saved = (context.host()).within(Holding::WITHIN, saved_by(log, positions[middle]));
        match saved.await {
            Some(Ok(Some(at))) if at + retention_s < now_s => old = middle + 1,
            Some(Ok(_)) => recent = middle,
            // A revocation must not wait for the engine.
            Some(Err(_)) | None => old = recent,
        }
    }
    judge(&|position| positions[..old].binary_search(&position).is_ok())
}
