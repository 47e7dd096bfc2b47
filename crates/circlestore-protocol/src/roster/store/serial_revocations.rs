//! What keeps a user from closing the store's epoch once for each of her devices.
//!
//! No revocation of a device may wait for a budget, since a thief can spend that. So once it is spent, a relay takes one
//! only if it leaves her a few devices and codes that are not suspended. Her device first suspends the **surplus**, all
//! in one change. Those are then shut out already, and their own revocations can wait.

use std::collections::BTreeSet;

use super::StoreRoster;
use crate::{DeviceId, Principal, Rosters, UserId};

/// More than nearly anyone has in use.
const FEW: usize = 6;

/// What becomes of a revocation or a suspension whose user has spent her budget for closing the store's epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PastTheBudget {
    /// It is admitted.
    Passes,
    /// It is admitted as soon as her [surplus](StoreRoster::surplus) is shut out.
    FollowsTheSurplus,
    /// It shuts out no device or paper key, so it waits for the budget.
    Waits,
}

impl StoreRoster {
    /// For a change by `user` that shuts out these users and devices.
    pub fn past_the_budget(
        &self,
        user: UserId,
        (users, devices): (&[UserId], &[DeviceId]),
    ) -> PastTheBudget {
        let named = self.ended_by(users, devices);
        let (ending, staying): (Vec<_>, Vec<_>) =
            (self.in_use(user)).partition(|(id, _)| named.contains(id));
        let is_urgent = ending.iter().any(|(_, it)| it.is_lasting());
        match (staying.len() <= FEW, is_urgent) {
            (true, true) => PastTheBudget::Passes,
            // A surplus may be all links.
            (true, false) if staying.len() + ending.len() > FEW => PastTheBudget::Passes,
            (false, true) => PastTheBudget::FollowsTheSurplus,
            (_, false) => PastTheBudget::Waits,
        }
    }

    /// What `author` must shut out before such a change passes. Codes go before devices, and the newest first.
    pub fn surplus(&self, author: DeviceId, names: (&[UserId], &[DeviceId])) -> Vec<DeviceId> {
        let user = self.acting_user(author, Rosters::NOW).ok();
        let Some(user) =
            user.filter(|it| self.past_the_budget(*it, names) == PastTheBudget::FollowsTheSurplus)
        else {
            return Vec::new();
        };
        let named = self.ended_by(names.0, names.1);
        let mut all = Vec::from_iter(self.in_use(user));
        // The change must still have a device to shut out, or it would wait.
        let target = (all.iter()).find(|(id, it)| named.contains(id) && it.is_lasting());
        let needed = [Some(author), target.map(|(id, _)| *id)];
        all.sort_by_key(|(id, it)| {
            let is_spare = !needed.contains(&Some(*id));
            (
                is_spare,
                named.contains(id),
                !it.is_lasting(),
                !it.is_device(),
                it.span.from,
            )
        });
        let surplus = BTreeSet::from_iter(all.into_iter().skip(FEW).map(|(id, _)| id));
        Vec::from_iter(surplus)
    }

    /// A user's devices and codes that get each new key.
    fn in_use(&self, user: UserId) -> impl Iterator<Item = (DeviceId, &Principal)> {
        (self.principals_of(user))
            .filter(|(id, it)| it.span.until.is_none() && !self.is_suspended(*id, Rosters::NOW))
    }
}
