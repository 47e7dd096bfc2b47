//! Ending the circles' epochs whose keys were wrapped for a code, once that has been used.
//!
//! The code's text may be left in a message or a drawer, and a relay can keep those wraps. So the new device opens an
//! epoch in each of its user's circles. With very many circles that would take longer than the rest of its install.
//! Its join then only closes them, as a revocation would, and each circle's next writer opens one.

use super::{CircleRoster, Rosters, StoreRoster};
use crate::DeviceId;

/// The most epochs that a new device opens by itself.
const MOST_OPENINGS: usize = 128;

impl Rosters {
    /// Whether a join with this code should close its circles' epochs.
    pub(crate) fn should_close_at_join(&self, code: DeviceId) -> bool {
        let (store, Some(user)) = (&self.store, self.store.principal(code).map(|it| it.user))
        else {
            return false;
        };
        let circles = (self.circles_listing(user))
            .filter(|it| self.access(code, (*it).into(), Self::NOW).is_some());
        let circles = Vec::from_iter(circles.filter_map(|it| self.circle(it)));
        // If she then lost her devices, nobody could give the holder of the pass the later keys.
        let relies_on_a_pass = |it: &&CircleRoster| {
            it.has_a_pass_out(store)
                && (it.members(store, Self::NOW))
                    .all(|it| it == user || store.custodian() == Some(it))
        };
        store.rules().joins_close_circles
            && circles.len() > MOST_OPENINGS
            && !circles.iter().any(relies_on_a_pass)
    }
}

impl CircleRoster {
    /// Whether someone can still enter with a pass, which carries only the key of its time.
    pub fn has_a_pass_out(&self, store: &StoreRoster) -> bool {
        // Someone whose invite has ended, or who has been revoked, stays listed and can never use hers.
        let may_enter = |user| self.waiting_for(store, user, Rosters::NOW).is_some();
        (self.listed(Rosters::NOW)).any(|user| self.awaited_pass(user).is_some() && may_enter(user))
    }
}
