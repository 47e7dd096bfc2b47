//! A user's keys **change hands** when she comes back by a replacement code, or by a paper key that an admin confirms.
//!
//! An admin could have done either herself. So for a circle's manager the new keys are **unchecked** until a manager of
//! one of her circles has let them in. No removal and no suspension changes that. No reader's verdict depends on it: a
//! manager's own device asks before it sends an add.

use super::{CircleRoster, Rosters, StoreRoster, Waiting};
use crate::{CircleId, Position, Role, UserId};

impl StoreRoster {
    /// Where a user's keys last changed hands, if they ever have.
    pub fn keys_changed_hands(&self, user: UserId) -> Option<Position> {
        (self.user(user)?.keys_changed_hands()).max(self.confirmed_at(user, Rosters::NOW))
    }

    /// Whether they have changed hands since `author` asked for a change at this position, unknown to her.
    pub fn has_new_keys_since(&self, user: UserId, author: UserId, position: Position) -> bool {
        // An admin who has seen the new device may have queued its confirmation ahead of the change.
        let is_known_to_her = self.is_admin(author)
            && (self.confirmed_device(user, Rosters::NOW))
                .is_some_and(|(joined, _)| joined <= position);
        self.keys_changed_hands(user) > Some(position) && !is_known_to_her
    }
}

impl CircleRoster {
    /// Whether it would be waiting for a manager to confirm a user's new keys, had not she herself or an admin who
    /// does not manage it removed her. That ends once a manager or the custodian has removed her too.
    pub fn misses_confirmation(&self, store: &StoreRoster, user: UserId) -> bool {
        let left = self.periods(user).last().and_then(|it| it.until);
        let Some((changed, left)) = store.keys_changed_hands(user).zip(left) else {
            return false;
        };
        let is_from_outside = |&(device, at): &(_, Position)| {
            let remover = store.principal(device).map(|it| it.user);
            at >= left
                && remover.is_some_and(|it| store.is_admin_at(it, at) || it == user && at > changed)
        };
        !self.has_let_in_since(store, user, changed)
            && self.removals(user).iter().any(is_from_outside)
            && !self.has_a_managers_removal(store, user, (left, changed))
    }

    /// Whether a manager or the custodian has removed a user at `first` or later. What she did herself after her keys
    /// `changed` does not count.
    fn has_a_managers_removal(
        &self,
        store: &StoreRoster,
        user: UserId,
        (first, changed): (Position, Position),
    ) -> bool {
        self.removals(user).iter().any(|&(device, at)| {
            let remover = store.principal(device).map(|it| it.user);
            let remover = remover.filter(|it| at >= first && (*it != user || at < changed));
            let role =
                remover.and_then(|it| self.role(store, it, Position(at.0.saturating_sub(1))));
            matches!(role, Some(Role::Manager | Role::Custodian))
        })
    }

    /// Whether another member has added or confirmed a user after a position.
    fn has_let_in_since(&self, store: &StoreRoster, user: UserId, position: Position) -> bool {
        let created = self.record.first_entry.0;
        (self.periods(user).last()).is_some_and(|it| it.from > position.max(created))
            || self.confirmations_of(store, user).any(|at| at > position)
    }
}

impl Rosters {
    /// Whether a user is on hold, or her keys have changed hands and no circle that `manager` runs has let her in since.
    /// Nothing that runs unattended may add such a user to a circle.
    pub fn has_unchecked_keys(&self, manager: UserId, user: UserId) -> bool {
        let is_unchecked = |changed| {
            !(self.circles_run_by(manager, user))
                .any(|it| it.has_let_in_since(&self.store, user, changed))
        };
        self.store.is_on_hold(user, Self::NOW)
            || self
                .store
                .keys_changed_hands(user)
                .is_some_and(is_unchecked)
    }

    /// Whether a manager's add of a user would stand in for a confirmation that one of her circles is owed.
    pub fn must_confirm_before_adding(
        &self,
        manager: UserId,
        circle: CircleId,
        user: UserId,
    ) -> bool {
        let (store, target) = (&self.store, self.circle(circle));
        let Some(changed) = store.keys_changed_hands(user) else {
            return false;
        };
        let waits = |it: &CircleRoster| {
            it.waiting_for(store, user, Self::NOW) == Some(Waiting::KeysChanged)
                || it.is_on_hold(store, user, Self::NOW) && !store.is_on_hold(user, Self::NOW)
        };
        let misses = |it: &CircleRoster| it.misses_confirmation(store, user);
        // Where no circle waits, a manager vouches for the keys by removing her and then adding her.
        let has_vouched =
            target.is_some_and(|it| it.has_a_managers_removal(store, user, (changed, changed)));
        target.is_some_and(misses)
            || self.circles_run_by(manager, user).any(waits)
            || !has_vouched
                && self.has_unchecked_keys(manager, user)
                && self.circles_run_by(manager, user).any(misses)
    }

    /// The circles that `manager` manages, and that remember `user`.
    fn circles_run_by(&self, manager: UserId, user: UserId) -> impl Iterator<Item = &CircleRoster> {
        let circles = self.ever_in(user).filter_map(|it| self.circle(it));
        circles.filter(move |it| it.role(&self.store, manager, Self::NOW) == Some(Role::Manager))
    }
}
