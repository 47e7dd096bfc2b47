//! What a resume of the store would give up, of all that devices have reported.
//!
//! A write is safe if its audience's source has it, or if its author has reported that she will send it again.
//! A device whose copy has any other write would lose it.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, DeviceId, Position, Resume, Rosters};

use super::{Continuation, RecoveryDesk, reports::AudienceClaim, sources::Candidates};
use crate::state::LogState;

impl RecoveryDesk {
    /// For each audience that would lose writes if the store resumed so, a device that has some: the `asker`,
    /// or else the one with most.
    pub(super) fn losses(
        &self,
        state: &LogState,
        asker: DeviceId,
        continuation: &Continuation<'_>,
        resume: Resume,
    ) -> Vec<(Audience, DeviceId)> {
        let (terms, rosters) = (&*continuation.terms, &*continuation.rosters);
        let loser = |audience| {
            let kept = match audience {
                Audience::Store => resume,
                Audience::Circle(_) => {
                    Candidates::new(self, state, (terms, rosters), audience).most_within(resume.cut)
                }
            };
            let copies = || {
                let claims = self.reports.about(audience);
                (claims.filter(|(device, _)| !is_shut_out(rosters, *device, audience)))
                    .filter(|(_, claim)| !has_other_history(state, claim))
                    .filter_map(|(device, claim)| Some((device, claim.copy.as_ref()?)))
            };
            // An author whose place in the audience does not come back can send nothing there.
            let authors = copies()
                .filter(|(device, _)| rosters.access(*device, audience, Rosters::NOW).is_some());
            let own = authors.flat_map(|(_, copy)| &copy.own).copied();
            let sent_again = BTreeSet::from_iter(own.filter(|it| *it > kept.cut));
            let sent_again = Vec::from_iter(sent_again);
            let safe_through = |last: Position| {
                (kept.head.length)
                    .saturating_add(sent_again.partition_point(|it| *it <= last) as u64)
            };
            // What an earlier resume has dropped was given up then.
            let losers = copies().filter(|(_, copy)| {
                copy.last > kept.cut
                    && copy.head.length > safe_through(copy.last)
                    && !rosters.has_dropped(audience, copy.last)
            });
            let (device, _) =
                losers.max_by_key(|(device, copy)| (*device == asker, copy.head.length))?;
            Some((audience, device))
        };
        self.reports.audiences().filter_map(loser).collect()
    }

    /// The device that has read furthest in a history which the log has left. No resume can continue that.
    pub(super) fn furthest_in_another_history(&self, state: &LogState) -> Option<DeviceId> {
        let claims = self.reports.about(Audience::Store);
        (claims.filter(|(_, claim)| has_other_history(state, claim)))
            .max_by_key(|(_, claim)| claim.followed.through)
            .map(|(device, _)| device)
    }
}

/// Whether the log has other entries at some position that a device has read.
fn has_other_history(state: &LogState, claim: &AudienceClaim) -> bool {
    let tip = state.tip().position;
    let both = (claim.followed.through).min(state.history().intact_for(tip).unwrap_or(tip));
    claim.followed.shared_with(state.history().terms()) < both
}

/// Whether a device is known to have lost its place. One that the rosters lack may have joined in the lost part.
fn is_shut_out(rosters: &Rosters, device: DeviceId, audience: Audience) -> bool {
    let Some(principal) = rosters.store().principal(device) else {
        return false;
    };
    let circle = audience.circle().and_then(|it| rosters.circle(it));
    let was_in = circle.is_some_and(|it| !it.periods(principal.user).is_empty());
    rosters.store().acting_user(device, Rosters::NOW).is_err()
        || (was_in && rosters.access(device, audience, Rosters::NOW).is_none())
}
