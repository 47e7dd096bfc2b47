//! Whether an audience's writes can still be read with what has come back from the lost log.
//!
//! No reader can check a write at or before a snapshot's horizon, so it loads a checkpoint instead. A
//! relay admits a snapshot only when its trim points stand on such a checkpoint. A returned snapshot
//! was admitted by the trim points of the lost log, and its checkpoint may have been lost too.
//!
//! The store's reference history was pruned by those trim points too, and comes back so in its source's
//! checkpoint. No reader can fold a circle's write from before the start of that history.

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

/// Where the store's reference history starts, if the log alone cannot take a circle's reader that far.
pub(super) fn history_out_of_reach(
    state: &LogState,
    trim_points: &TrimPoints,
    rosters: &Rosters,
    audience: Audience,
) -> Option<Position> {
    let circle = rosters.circle(audience.circle()?)?;
    // Without a source, the history was pruned by this log's own trim points.
    state.source_checkpoint(Audience::Store)?;
    let checkpoints = state.catalogue().audience_checkpoints(Audience::Store)?;
    let mut listings = checkpoints.after(state.cut(Audience::Store)).iter();
    let full = listings.rfind(|it| {
        it.from.is_none() && it.voided_at.is_none() && is_loadable(state, Audience::Store, it)
    })?;
    let start = full.reference_history_after;
    let is_in_reach = circle.is_deserted(rosters.store())
        || leads_to(
            state,
            trim_points,
            audience,
            rosters.horizon(audience),
            start,
        );
    (!is_in_reach).then_some(start)
}

/// Whether the log alone can take a new reader of an audience past a horizon.
pub(super) fn leads_past(
    state: &LogState,
    trim_points: &TrimPoints,
    audience: Audience,
    horizon: Position,
) -> bool {
    leads_to(state, trim_points, audience, horizon, horizon)
}

/// Whether a new reader can get to `target` without folding a write, by the manifests after `horizon`.
fn leads_to(
    state: &LogState,
    trim_points: &TrimPoints,
    audience: Audience,
    horizon: Position,
    target: Position,
) -> bool {
    let checkpoints = state.catalogue().audience_checkpoints(audience);
    let last = state.own_chain(audience).map(|it| it.last());
    let has_earlier_writes =
        last > Some(Position::START) && checkpoints.is_some_and(|it| it.start < target);
    if target <= trim_points.trimmed(audience)
        || (audience != Audience::Store && !has_earlier_writes)
    {
        return true;
    }
    let listings = checkpoints.into_iter().flat_map(|it| &it.listings);
    let stays = |it: &&Listing| {
        horizon < it.position && Some(it.position) <= last && it.voided_at.is_none()
    };
    let may_end = |it: &Listing| target <= it.through.position && is_loadable(state, audience, it);
    let plans = covers(listings.filter(stays), Position::START, may_end);
    plans.iter().next().is_some()
}

/// No reader takes any other checkpoint, so its manifest is only its publisher's word.
fn is_loadable(state: &LogState, audience: Audience, listing: &Listing) -> bool {
    listing.is_confirmed(audience, state.rosters(), Rosters::NOW)
        || state.source_checkpoint(audience) == Some(listing.position)
}
