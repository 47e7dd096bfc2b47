//! Whether an audience's writes can still be read once a roster snapshot has been returned.
//!
//! No reader can check a write at or before a snapshot's horizon, so it loads a checkpoint instead. A
//! relay admits a snapshot only when its trim points stand on such a checkpoint. A returned snapshot
//! was admitted by the trim points of the lost log, and its checkpoint may have been lost too.

use circlestore_protocol::{Audience, Position, Rosters};

use crate::state::{Listing, LogState, TrimPoints, covers};

/// The position that an audience's source must have reached, if readers cannot do without a source.
pub(super) fn least_cut(
    state: &LogState,
    trim_points: &TrimPoints,
    rosters: &Rosters,
    audience: Audience,
) -> Option<Position> {
    let horizon = match audience.circle() {
        Some(circle) if rosters.circle(circle)?.is_deserted(rosters.store()) => return None,
        Some(_) => rosters.horizon(audience),
        // The store's blocks carry the circles' writes too.
        None => (rosters.circles())
            .map(|(circle, _)| rosters.horizon(circle.into()))
            .fold(rosters.horizon(audience), Position::max),
    };
    (!leads_past(state, trim_points, audience, horizon)).then_some(horizon)
}

/// Whether the log alone can take a new reader of an audience past a horizon.
pub(super) fn leads_past(
    state: &LogState,
    trim_points: &TrimPoints,
    audience: Audience,
    horizon: Position,
) -> bool {
    let checkpoints = state.catalogue().audience_checkpoints(audience);
    let last = state.own_chain(audience).map(|it| it.last());
    let has_earlier_writes =
        last > Some(Position::START) && checkpoints.is_some_and(|it| it.start < horizon);
    if horizon <= trim_points.trimmed(audience)
        || (audience != Audience::Store && !has_earlier_writes)
    {
        return true;
    }
    let listings = checkpoints.into_iter().flat_map(|it| &it.listings);
    let stays = |it: &&Listing| {
        horizon < it.position && Some(it.position) <= last && it.voided_at.is_none()
    };
    let may_end = |it: &Listing| {
        horizon <= it.through.position
            && (it.is_confirmed(audience, state.rosters(), Rosters::NOW)
                || state.source_checkpoint(audience) == Some(it.position))
    };
    let plans = covers(listings.filter(stays), Position::START, may_end);
    plans.iter().next().is_some()
}
