//! When a change may be rejected as `KeysChanged`: it would trust keys of a user's that its author
//! has not vouched for.
//!
//! A device judges by its rosters, which may be anywhere from where it made the change to the head
//! of the log. So each reason is kept with the position at which it last held.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, CircleId, DeviceId, UserId};
use circlestore_protocol::{Change, CircleChange};

use super::{
    Checker,
    goals::Goal,
    members::{Members, STILL},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Waiter {
    /// It has kept the user's place, or an admin from outside has removed her.
    Circle(CircleId),
    /// It can confirm her in some circle that has kept her place.
    Manager(DeviceId),
    /// It manages a circle from which she was removed without its word, and none that has let her in since.
    BypassedManager(DeviceId),
}

/// Who has been waiting to confirm whose new keys, and until where.
#[derive(Default)]
pub(super) struct UnconfirmedKeys(BTreeMap<(Waiter, UserId), u64>);

impl Members {
    /// Where a user last came back by a replacement code, or was confirmed after a hold.
    pub(super) fn changed_hands(&self, user: UserId) -> Option<u64> {
        (self.keys_changed.get(&user))
            .max(self.holds.confirmed_at.get(&user))
            .copied()
    }
}

impl UnconfirmedKeys {
    /// Call it after each roster change.
    pub fn follow(&mut self, position: u64, members: &Members) {
        let has_new_keys = |(_, user): &&(CircleId, UserId)| members.changed_hands(*user).is_some();
        let mut waiting = BTreeSet::new();
        let held = members.holds.all().into_iter();
        let held = held.filter(|(_, user)| !members.holds.has(Audience::Store, *user));
        let held = Vec::from_iter(held.filter_map(|(of, user)| Some((of.circle()?, user))));
        let managers = |circle| {
            (members.devices.keys().copied()).filter(move |it| members.manages(*it, circle))
        };
        for &(circle, user) in members.absent.keys().chain(&held).filter(has_new_keys) {
            waiting.insert((Waiter::Circle(circle), user));
            waiting.extend(managers(circle).map(|it| (Waiter::Manager(it), user)));
        }
        for &(circle, user) in members.removed_from_outside.iter().filter(has_new_keys) {
            // A circle's first member may have created it.
            let has_let_her_in = |manager: DeviceId| {
                (members.circles.iter()).any(|(other, all)| {
                    members.manages(manager, *other)
                        && all.iter().skip(1).any(|it| it.0 == user)
                        && !members.holds.has((*other).into(), user)
                })
            };
            waiting.insert((Waiter::Circle(circle), user));
            let bypassed = managers(circle).filter(|it| !has_let_her_in(*it));
            waiting.extend(bypassed.map(|it| (Waiter::BypassedManager(it), user)));
        }
        for until in self.0.values_mut().filter(|until| **until == STILL) {
            *until = position;
        }
        self.0.extend(waiting.into_iter().map(|it| (it, STILL)));
    }

    /// Whether there is a reason to reject a change that `author` made at `made_at`.
    pub fn explain(
        &self,
        members: &Members,
        author: DeviceId,
        goal: &Goal,
        made_at: u64,
        has_vouched: impl Fn(CircleId, UserId, u64) -> bool,
    ) -> bool {
        goal.trusted_users().iter().any(|&user| {
            let Some(changed) = members.changed_hands(user) else {
                return false;
            };
            let &Goal::Added { circle, .. } = goal else {
                return changed > made_at;
            };
            let has_waited = |waiter| self.0.get(&(waiter, user)) > Some(&made_at);
            // Someone who has left a circle goes by its roster as it was then. Her add must be
            // rejected in any case, and the user's new keys are a true reason too.
            let has_old_roster = !members.reads(author, circle.into())
                || members.lost_since(author, circle.into(), made_at);
            changed > made_at
                || has_waited(Waiter::Circle(circle))
                || has_waited(Waiter::Manager(author))
                || has_waited(Waiter::BypassedManager(author))
                    && !has_vouched(circle, user, changed)
                || has_old_roster && members.ever_listed.contains(&(circle, user))
        })
    }
}

impl Checker {
    /// Whether a device had removed a user from a circle that it manages, after `changed` and by `made_at`, and the
    /// circle still remembers that.
    pub(super) fn has_vouched(
        &self,
        device: DeviceId,
        (circle, user): (CircleId, UserId),
        (changed, made_at): (u64, u64),
    ) -> bool {
        let since = changed.max(self.latest_snapshot(circle.into()).1);
        self.entries().any(|(at, entry)| {
            let removes_her = |it: &circlestore_protocol::RosterChange| {
                it.audience == circle.into()
                    && matches!(&it.change, Change::Circle(CircleChange::Remove { users, .. }) if users.contains(&user))
            };
            since < at
                && at <= made_at
                && entry.author == device
                && entry.roster().is_some_and(removes_her)
                && self.states_since(at)[0].1.manages(device, circle)
        })
    }

    /// Whether an add names someone with new keys whom an admin removed before the circle's horizon. The
    /// roster may have forgotten that the admin then managed the circle.
    pub(super) fn may_pass_for_removed_from_outside(&self, goal: &Goal) -> bool {
        let &Goal::Added { circle, .. } = goal else {
            return false;
        };
        let (_, horizon) = self.latest_snapshot(circle.into());
        goal.trusted_users().iter().any(|user| {
            let removed = self.members.removed_by_an_admin.get(&(circle, *user));
            self.members.changed_hands(*user).is_some() && removed.is_some_and(|at| *at <= horizon)
        })
    }

    /// Whether an add was made before a confirmation that its circle has forgotten. That ended a membership
    /// period, which the roster can then no longer tell from a removal.
    pub(super) fn follows_a_forgotten_confirmation(&self, goal: &Goal, made_at: u64) -> bool {
        let &Goal::Added { circle, .. } = goal else {
            return false;
        };
        let (_, horizon) = self.latest_snapshot(circle.into());
        let forgotten = self
            .entries()
            .filter(|(at, _)| made_at < *at && *at <= horizon);
        forgotten.filter_map(|(_, entry)| entry.roster()).any(|it| {
            it.audience == circle.into()
                && matches!(it.change, Change::Circle(CircleChange::Confirm { .. }))
        })
    }
}
