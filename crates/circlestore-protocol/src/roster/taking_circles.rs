//! An admin may remove and revoke anyone. These rules keep her from using that, alone or by mistake, to take a circle:
//! to cost it its last keys, or to become the manager of one that she may only read.
//!
//! Her device [suspends](Rosters::suspension_for) in place of such a revocation. A relay sees more of the circles, so it
//! checks again [before it logs a change](Rosters::check_before_logging).

use std::collections::BTreeSet;

use super::{CircleRoster, Rosters, snapshot};
use crate::{
    Change, CircleChange, CircleId, DeviceId, Motion, Role, RosterChange, StoreChange, UserId,
};

impl Rosters {
    /// What a device proposes in place of a revocation that its user may not make final, or should not unawares.
    /// `may_destroy` says that she has agreed to erase circles.
    pub(crate) fn suspension_for(
        &self,
        author: DeviceId,
        revocation: &StoreChange,
        may_destroy: bool,
    ) -> Option<Motion> {
        let store = &self.store;
        let motion = Motion::of(revocation).filter(|it| self.can_suspend(author, it))?;
        let admin = store.acting_user(author, Self::NOW).ok()?;
        let lacks_consent = store.binds_to_consent(admin)
            && !self.store.has_consent(admin, revocation)
            && (store.needs_consent(author, revocation)
                || self.takes_a_circle((author, admin), revocation));
        let is_due = lacks_consent
            || store.is_outranked(author, revocation)
            || !may_destroy && self.does_unasked_harm((author, admin), revocation);
        is_due.then_some(motion)
    }

    /// Whether a device would suspend anything by proposing a motion.
    pub fn can_suspend(&self, author: DeviceId, motion: &Motion) -> bool {
        !self.store.would_suspend(author, motion).is_empty()
    }

    /// Whether a removal or a revocation would take a circle, although it says that it must not.
    pub fn would_destroy(&self, author: DeviceId, roster: &RosterChange) -> bool {
        match (&roster.change, self.store.acting_user(author, Self::NOW)) {
            (Change::Store(change), Ok(user)) => {
                snapshot::spares_circles(roster) && self.does_unasked_harm((author, user), change)
            }
            _ => !self.circles_at_stake(author, roster).is_empty(),
        }
    }

    /// The circles that a change would cost a key, if it says that it must not.
    pub(crate) fn circles_at_stake(
        &self,
        author: DeviceId,
        roster: &RosterChange,
    ) -> Vec<CircleId> {
        match &roster.change {
            Change::Store(change) if snapshot::spares_circles(roster) => {
                Vec::from_iter(self.circles_endangered_by(author, &self.store.revoked_by(change)))
            }
            Change::Circle(CircleChange::Remove {
                users,
                destroy: false,
                ..
            }) => Vec::from_iter(roster.audience.circle().filter(|it| {
                (self.circle(*it)).is_some_and(|it| it.relies_on(&self.store, users))
            })),
            Change::Store(_)
            | Change::Circle(_)
            | Change::Key(_)
            | Change::Snapshot(_)
            | Change::Recovery(_) => Vec::new(),
        }
    }

    /// Whether a revocation does what its author must ask for. That another admin has proposed the same lets it make
    /// a suspension final, but not erase a circle: each of them may have been told that hers erases nothing.
    fn does_unasked_harm(
        &self,
        (author, user): (DeviceId, UserId),
        revocation: &StoreChange,
    ) -> bool {
        let ending = self.store.revoked_by(revocation);
        !self.circles_endangered_by(author, &ending).is_empty()
            || self.may_be_a_thiefs(user, &ending)
            || !self.store.has_consent(user, revocation)
                && self.takes_a_circle((author, user), revocation)
    }

    /// Whether a user on whom a circle relies ends a paper key of her own. The device that asks may be a stolen one.
    /// Only another user who is an admin could settle that.
    fn may_be_a_thiefs(&self, user: UserId, ending: &BTreeSet<DeviceId>) -> bool {
        let mut ended = ending.iter().filter_map(|it| self.store.principal(*it));
        ended.any(|it| it.user == user && it.is_lasting() && !it.is_device())
            && self.store.has_confirmed_admin_beside(user)
            && self.relies_on(user)
    }

    /// Whether a change takes a circle without the consent that the store requires.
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
            Change::Store(change) if is_bound => {
                !self.store.has_consent(admin, change)
                    && self.takes_a_circle((author, admin), change)
            }
            Change::Store(_)
            | Change::Circle(_)
            | Change::Key(_)
            | Change::Snapshot(_)
            | Change::Recovery(_) => false,
        }
    }

    /// Whether a revocation, or the use of a replacement code, would take a circle.
    fn takes_a_circle(&self, (author, admin): (DeviceId, UserId), change: &StoreChange) -> bool {
        let store = &self.store;
        let mut users = store.others_ended_by(admin, change);
        let StoreChange::Revoke { .. } = change else {
            return self.takes_a_circle_from(admin, &users);
        };
        let ending = store.revoked_by(change);
        let is_anothers = |id: &&DeviceId| {
            (store.principal(**id)).is_some_and(|it| it.is_lasting() && it.user != admin)
        };
        let others = Vec::from_iter(ending.iter().filter(is_anothers));
        // What she does to herself alone is her own affair.
        if others.is_empty() {
            return false;
        }
        if !store.keeps_a_way_in(admin, &ending) {
            users.push(admin);
        }
        // A suspension is never made final in passing.
        others.iter().any(|it| store.is_suspended(**it, Self::NOW))
            || !self.circles_endangered_by(author, &ending).is_empty()
            || (self.circles_of_any(&users)).any(|it| self.passes_to(admin, it, &users))
    }

    /// Whether an admin would take any circle by putting these users out of the store.
    pub(crate) fn takes_a_circle_from(&self, admin: UserId, users: &[UserId]) -> bool {
        (self.circles_of_any(users)).any(|it| self.is_taken(it, admin, users))
    }

    fn circles_of_any(&self, users: &[UserId]) -> impl Iterator<Item = &CircleRoster> {
        let circles = users.iter().flat_map(|it| self.circles_of(*it, Self::NOW));
        (BTreeSet::from_iter(circles).into_iter()).filter_map(|it| self.circle(it))
    }

    fn is_taken(&self, circle: &CircleRoster, admin: UserId, users: &[UserId]) -> bool {
        circle.relies_on(&self.store, users) || self.passes_to(admin, circle, users)
    }

    /// Whether an admin who may only read a circle would manage it once these users had gone.
    fn passes_to(&self, admin: UserId, circle: &CircleRoster, users: &[UserId]) -> bool {
        let gone = || [users, &Vec::from_iter(self.store.being_replaced())].concat();
        circle.is_read_only(admin, Self::NOW)
            && circle.would_pass_to_reader(&self.store, admin, &gone(), Self::NOW)
    }
}
