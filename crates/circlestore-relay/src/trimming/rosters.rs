//! Deleting the roster changes that a snapshot stands in for.
//!
//! A change goes with its wraps, so it must be older than the oldest epoch that the log still has
//! writes of. A device that has stayed away for so long starts from the snapshot, and gets that
//! epoch's key from a later wrap.

use circlestore_protocol::{Audience, Position, Rosters};

use super::sweep::Doomed;
use crate::{
    Unserved,
    engine::LogRange,
    limits::ReadLane,
    log::StoreLog,
    record::{Record, RecordStream},
    state::TrimPoints,
};

/// Moves each roster's trim point up to what its latest snapshot has forgotten.
pub(super) fn raise_rosters(trim_points: &mut TrimPoints, rosters: &Rosters) {
    let furthest = trim_points.trimmed(Audience::Store);
    let circles = rosters.circles().map(|(circle, _)| circle.into());
    for audience in circles.chain([Audience::Store]) {
        let horizon = rosters.horizon(audience).min(furthest);
        let opening = rosters
            .epochs(audience)
            .and_then(|it| it.opening_before(horizon));
        if let Some(opening) = opening.filter(|it| Some(*it) > rosters.created_at(audience)) {
            let trim_point = trim_points.rosters.entry(audience).or_default();
            trim_point.trimmed = trim_point.trimmed.max(Position(opening.0 - 1));
        }
    }
}

pub(super) async fn sweep_rosters(
    log: &StoreLog,
    trim_points: &TrimPoints,
) -> Result<(), Unserved> {
    let mut doomed = Doomed::new(log);
    let unswept = trim_points
        .rosters
        .iter()
        .filter(|(_, it)| it.swept < it.trimmed);
    for (audience, trim_point) in unswept {
        let mut rest = LogRange {
            stream: RecordStream::Roster(*audience),
            // The enrolments that earlier sweeps left may be of devices that have since been revoked.
            after: audience
                .circle()
                .map_or(Position::START, |_| trim_point.swept),
            through: trim_point.trimmed,
        };
        while rest.after < rest.through {
            let mut page = log.remains(rest, ReadLane::Backlog).await?;
            rest.after = page.reach(rest.through);
            (page.items).retain(|record| !enrols_a_live_holder(log.view().state.rosters(), record));
            for record in page.items {
                doomed.add(record).await?;
            }
        }
    }
    doomed.delete().await
}

/// Such a change has wraps of circles' keys too, and a quiet circle may have had no later epoch.
fn enrols_a_live_holder(rosters: &Rosters, record: &Record) -> bool {
    let keys = record
        .entry
        .roster()
        .and_then(|roster| roster.change.new_keys());
    let holder = keys.and_then(|keys| rosters.store().principal(keys.id()));
    let has_ended_for_good = |at| rosters.store().provisional_at(at).is_none();
    holder.is_some_and(|holder| !holder.span.until.is_some_and(has_ended_for_good))
}
