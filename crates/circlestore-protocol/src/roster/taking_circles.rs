//! An admin may remove and revoke anyone. These rules keep her from using that, alone or by mistake, to take a circle:
//! to cost it its last keys, or to become the manager of one that she may only read.
//!
//! Her device [suspends](Rosters::suspension_for) in place of such a revocation. A relay sees more of the circles, so it
//! checks again [before it logs a change](Rosters::check_before_logging).

use std::collections::BTreeSet;

use super::{CircleRoster, Rosters, snapshot};
use crate::{Change, CircleChange, DeviceId, Motion, Role, RosterChange, StoreChange, UserId};

impl Rosters {
    /// What a device proposes in place of a revocation that its user may not make final, or should not unawares.
    pub(crate) fn suspension_for(
        &self,
        author: DeviceId,
        revocation: &StoreChange,
    ) -> Option<Motion> {
        let (store, motion) = (&self.store, Motion::of(revocation)?);
        let admin = store.acting_user(author, Self::NOW).ok()?;
        let is_due = self.can_suspend(author, &motion)
            && !self.has_consent(admin, revocation)
            && (store.needs_consent(admin, revocation) || self.takes_a_circle(admin, revocation));
        is_due.then_some(motion)
    }

    /// Whether a device would suspend anything by proposing a motion.
    pub fn can_suspend(&self, author: DeviceId, motion: &Motion) -> bool {
        (self.store.acting_user(author, Self::NOW))
            .is_ok_and(|it| !self.store.would_suspend(it, motion).is_empty())
    }

    /// Whether a change takes a circle without the consent that the store requires. Where it requires none, only a
    /// revocation that says that it must not take one counts.
    pub(super) fn takes_a_circle_alone(&self, author: DeviceId, roster: &RosterChange) -> bool {
        let store = &self.store;
        let Some(admin) =
            (store.acting_user(author, Self::NOW).ok()).filter(|it| store.is_admin(*it))
        else {
            return false;
        };
        let is_bound =
            store.rules().consent_covers_circles_and_keepers && store.binds_to_consent(admin);
        match &roster.change {
            Change::Circle(CircleChange::Remove { users, .. })
                if is_bound && users[..] != [admin] =>
            {
                let circle = roster.audience.circle().and_then(|it| self.circle(it));
                circle.is_some_and(|it| {
                    it.role(store, admin, Self::NOW) != Some(Role::Manager)
                        && self.is_taken(it, admin, users)
                })
            }
            Change::Store(change) if is_bound || snapshot::spares_circles(roster) => {
                !self.has_consent(admin, change) && self.takes_a_circle(admin, change)
            }
            Change::Store(_)
            | Change::Circle(_)
            | Change::Key(_)
            | Change::Snapshot(_)
            | Change::Recovery(_) => false,
        }
    }

    fn has_consent(&self, admin: UserId, change: &StoreChange) -> bool {
        let is_seconded = |it: Motion| self.store.consent.seconder(admin, &it).is_some();
        self.store.binds_to_consent(admin) && Motion::of(change).is_some_and(is_seconded)
    }

    /// Whether a revocation, or the use of a replacement code, would take a circle.
    fn takes_a_circle(&self, admin: UserId, change: &StoreChange) -> bool {
        let store = &self.store;
        let mut users = store.others_ended_by(admin, change);
        if let StoreChange::Revoke { .. } = change {
            let ending = store.revoked_by(change);
            // Nobody knows which of a circle's suspended devices still exist, so any may be the last.
            let may_be_the_last = |id: &DeviceId| {
                store.is_suspended(*id, Self::NOW)
                    && (store.principal(*id)).is_some_and(|it| it.is_lasting() && it.user != admin)
            };
            if ending.iter().any(may_be_the_last) {
                return true;
            }
            // What she does to herself alone is her own affair.
            if !users.is_empty() && !store.keeps_a_way_in(admin, &ending) {
                users.push(admin);
            }
        }
        self.takes_a_circle_from(admin, &users)
    }

    /// Whether an admin would take any circle by putting these users out of the store.
    pub(crate) fn takes_a_circle_from(&self, admin: UserId, users: &[UserId]) -> bool {
        let circles = users.iter().flat_map(|it| self.circles_of(*it, Self::NOW));
        (BTreeSet::from_iter(circles).iter())
            .any(|it| self.is_taken(&self.circles[it], admin, users))
    }

    fn is_taken(&self, circle: &CircleRoster, admin: UserId, users: &[UserId]) -> bool {
        let store = &self.store;
        let gone = || [users, &Vec::from_iter(store.being_replaced())].concat();
        circle.relies_on(store, users)
            || circle.is_read_only(admin, Self::NOW)
                && circle.would_pass_to_reader(store, admin, &gone(), Self::NOW)
    }
}
