//! When a roster is due for a snapshot, and how much that may forget.
//!
//! Readers can check that a snapshot is true, but not that what it forgets is out of use. That
//! depends on the trim points, which only relays know. So a relay proposes the terms, and the
//! sequencer admits none that go further.

use circlestore_protocol::{Audience, Chain, Denial, Position, Rosters, SnapshotTerms};

use super::{LogState, TrimPoints};
use crate::Limits;

/// Whether an audience's roster is due for a snapshot, at a time in Unix seconds.
///
/// A snapshot sends back the changes that are on their way. The pause between two keeps a manager
/// from holding off her own removal in that way.
pub(crate) fn is_due(state: &LogState, audience: Audience, limits: &Limits, now: u64) -> bool {
    let has_paused = |since: u64| since.abs_diff(now) >= limits.roster_snapshot_pause().as_secs();
    state
        .rosters()
        .has_changed_enough(audience, limits.roster_snapshot_changes)
        && state.roster_started_at(audience).is_some_and(has_paused)
}

/// The most that a snapshot may forget now.
pub(crate) fn terms(
    state: &LogState,
    trim_points: &TrimPoints,
    audience: Audience,
) -> SnapshotTerms {
    let horizon = furthest_horizon(state, trim_points, audience);
    SnapshotTerms {
        horizon,
        forgets: forgettable(state, audience, horizon),
    }
}

/// Refuses terms that forget what some reader may yet need.
pub(crate) fn check_terms(
    state: &LogState,
    trim_points: &TrimPoints,
    audience: Audience,
    terms: &SnapshotTerms,
) -> Result<(), Denial> {
    let is_spare = || {
        let spare = forgettable(state, audience, terms.horizon);
        (terms.forgets.iter()).all(|id| spare.binary_search(id).is_ok())
    };
    match terms.horizon <= furthest_horizon(state, trim_points, audience) && is_spare() {
        true => Ok(()),
        false => Err(Denial::Stale),
    }
}

/// No reader is sent a write or a manifest of the audience at or before this position. It is never
/// past the store's trim point, so a device that can still replay never meets it.
fn furthest_horizon(state: &LogState, trim_points: &TrimPoints, audience: Audience) -> Position {
    let checkpoints = state.catalogue().audience_checkpoints(audience);
    let before_writes = checkpoints.map_or(Rosters::NOW, |it| {
        it.start.max(trim_points.trimmed(audience))
    });
    let plan = trim_points
        .audiences
        .get(&audience)
        .into_iter()
        .flat_map(|it| &it.load_plan);
    let before_manifests = plan.map(|manifest| Position(manifest.0 - 1));
    let furthest = before_writes.min(trim_points.trimmed(Audience::Store));
    // This relay's trim points may be older than those by which the last snapshot was admitted.
    (before_manifests.fold(furthest, Position::min)).max(state.rosters().horizon(audience))
}

fn forgettable(
    state: &LogState,
    audience: Audience,
    horizon: Position,
) -> Vec<circlestore_protocol::DeviceId> {
    let last_write = |circle| {
        state
            .chain(Audience::Circle(circle))
            .map_or(Position::START, Chain::last)
    };
    match audience {
        Audience::Store => (state.archive()).forgettable(state.rosters(), horizon, last_write),
        Audience::Circle(_) => Vec::new(),
    }
}
