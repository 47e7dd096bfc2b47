//! Whoever closes an epoch opens the next. She sends both entries together, so that nobody's writes wait.
//!
//! She cannot if she leaves a circle, or revokes a member of circles that she is not in. The next writer then does.

use rand_core::CryptoRng;

use crate::{
    Audience, Change, CircleChange, Composer, Entry, Intent, Right, Rosters, StoreChange,
    Submission, WriteId, message::ToRelay,
};

/// Below this many devices, writers who race to open a circle waste less than a round trip would cost each.
const DEVICES_WORTH_A_RESERVATION: usize = 256;

impl Composer<'_> {
    /// The opening that follows an entry of this author's, if that leaves its audience's epoch closed and she may open it.
    pub fn opening_behind(
        &self,
        entry: &Entry,
        new_id: impl FnOnce() -> WriteId,
        rng: &mut impl CryptoRng,
    ) -> Option<Submission> {
        let roster = entry.roster().filter(|it| may_close_an_epoch(&it.change))?;
        let (audience, void) = (roster.audience, Vec::new());
        let rosters = &self.rosters.assuming(entry.author, roster).ok()?;
        if rosters.open_epoch(audience, Rosters::NOW).is_some() {
            return None;
        }
        let (composer, stamp) = (
            Composer { rosters, ..*self },
            entry.stamp.followed_by(new_id()),
        );
        composer
            .change(stamp, &Intent::Open { audience, void }, rng)
            .ok()
    }

    /// The request for the right to open an audience's epoch, if many writers may be about to, and that is costly.
    pub fn ask_before_opening(&self, audience: Audience) -> Option<ToRelay> {
        if self.rosters.open_epoch(audience, Rosters::NOW).is_some() {
            return None;
        }
        let Some(circle) = audience.circle() else {
            return Some(ToRelay::AskReservation);
        };
        let devices = self.rosters.recipients(audience, Rosters::NOW).len();
        (devices >= DEVICES_WORTH_A_RESERVATION).then_some(ToRelay::AskCircleReservation(circle))
    }
}

/// Finding out for certain takes a copy of the rosters.
fn may_close_an_epoch(change: &Change) -> bool {
    matches!(
        change,
        Change::Circle(CircleChange::Remove { .. })
            | Change::Store(
                StoreChange::Grant {
                    right: Right::Admin,
                    ..
                } | StoreChange::Set(_)
                    | StoreChange::Revoke { .. }
                    | StoreChange::Propose(_)
                    | StoreChange::Retract(_)
                    | StoreChange::Reinstate(_)
            )
    )
}
