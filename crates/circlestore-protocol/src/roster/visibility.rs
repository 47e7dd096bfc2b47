//! What each device is sent.

use std::collections::BTreeSet;

use super::{Period, Rosters};
use crate::{Audience, CircleId, DeviceId, Position, Right, UserId};

/// The range of a circle's roster that a device lacks and may have.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VisibleRoster {
    /// The circle.
    pub circle: CircleId,
    /// The changes after this position,
    pub after: Position,
    /// up to and including this one.
    pub through: Position,
}

impl Rosters {
    /// The unbroken span around `position` in which a device or code belongs to an audience, if it
    /// does then.
    ///
    /// A device is sent a circle's parts in this span with its blocks, and fetches the earlier
    /// ones.
    pub fn access(
        &self,
        principal: DeviceId,
        audience: Audience,
        position: Position,
    ) -> Option<Period> {
        let principal = self
            .store
            .principal(principal)
            .filter(|principal| principal.span.holds(position))?;
        match audience {
            Audience::Store => Some(principal.span),
            Audience::Circle(circle) => {
                let roster =
                    (self.circle(circle)).filter(|it| !it.is_barred(principal.user, position))?;
                let period = (roster.period_at(principal.user, position))
                    .filter(|period| self.store.shares(principal, *period))?;
                let period = roster.cut_to_revocation(&self.store, principal.user, period);
                period
                    .holds(position)
                    .then(|| period.within(principal.span))
            }
        }
    }

    /// Whether a relay serves an audience's data to a device. One that is suspended still belongs to it.
    pub fn may_fetch(&self, device: DeviceId, audience: Audience) -> bool {
        self.access(device, audience, Self::NOW).is_some()
            && !self.store.is_suspended(device, Self::NOW)
    }

    /// The circles that a user is in at a position.
    pub fn circles_of(&self, user: UserId, position: Position) -> impl Iterator<Item = CircleId> {
        self.ever_in(user)
            .filter(move |circle| self.circles[circle].has_member(&self.store, user, position))
    }

    /// The circles that have let a user in and not removed her, even if she is
    /// [waiting](super::Waiting) or has been revoked.
    pub fn circles_listing(&self, user: UserId) -> impl Iterator<Item = CircleId> {
        self.ever_in(user)
            .filter(move |circle| self.circles[circle].period_at(user, Self::NOW).is_some())
    }

    /// The circles that a user is in at any position from `first` to `last`, as the circles' own
    /// rosters tell it.
    pub fn circles_between(
        &self,
        user: UserId,
        first: Position,
        last: Position,
    ) -> impl Iterator<Item = CircleId> {
        let overlaps = move |period: &Period| {
            period.from <= last && period.until.is_none_or(|until| until > first)
        };
        self.ever_in(user)
            .filter(move |circle| self.circles[circle].periods(user).iter().any(overlaps))
    }

    /// Whether a user is sent the change at `position` of a circle's roster: admins are, and
    /// members, from their own add to their own removal.
    pub fn sees_roster(&self, user: UserId, circle: CircleId, position: Position) -> bool {
        let is_for_her_keys = |period: &Period| {
            self.store.user(user).is_none_or(|it| {
                period.from >= it.keys_since(it.span) && it.interlude_at(period.from).is_none()
            })
        };
        let covers = |period: &Period| {
            is_for_her_keys(period) && (period.holds(position) || period.until == Some(position))
        };
        self.store.is_admin_at(user, position)
            || self
                .circle(circle)
                .is_some_and(|circle| circle.periods(user).iter().any(covers))
    }

    /// The circles' roster changes that bring a device or code from `cursor` to `head`, beside all
    /// of the store's.
    pub fn visible_rosters(
        &self,
        principal: DeviceId,
        cursor: Position,
        head: Position,
    ) -> Vec<VisibleRoster> {
        self.visible_rosters_among(None, principal, cursor, head)
    }

    /// The same, and quicker if it is given all the circles whose rosters have `changed` since `cursor`.
    pub fn visible_rosters_among(
        &self,
        changed: Option<BTreeSet<CircleId>>,
        principal: DeviceId,
        cursor: Position,
        head: Position,
    ) -> Vec<VisibleRoster> {
        // A copy holds the circles of the ids that it had before, and one whose old id was revoked
        // has not been told which of them its user has left.
        let since = self.enrolment(self.store.first_id(principal));
        let Some(principal) = self.store.principal(principal) else {
            return Vec::new();
        };
        let head = principal.span.until.map_or(head, |until| until.min(head));
        let has_news = |visible: &VisibleRoster| {
            self.circles[&visible.circle].record.chain.last() > visible.after
        };
        // A device's first cursor is that of its code. An invite or a replacement code sees no circle
        // as an admin, and a replacement code none at all.
        let is_admin_at = |position| {
            principal.keys_since <= position && self.store.is_admin_at(principal.user, position)
        };
        let is_shared = |period: &Period| self.store.shares(principal, *period);
        let was_member = |circle: CircleId| {
            let period = self.circles[&circle].period_at(principal.user, cursor);
            period.is_some_and(|it| is_shared(&it))
        };
        let as_admin = |circle, through| VisibleRoster {
            circle,
            after: if is_admin_at(cursor) || was_member(circle) {
                cursor
            } else {
                Position::START
            },
            through,
        };
        if is_admin_at(head) {
            let circles = changed.filter(|_| is_admin_at(cursor));
            let circles = circles.unwrap_or_else(|| self.circles.keys().copied().collect());
            let all = circles.into_iter().map(|circle| as_admin(circle, head));
            return all.filter(has_news).collect();
        }
        let log_range = |circle: CircleId| {
            let roster = &self.circles[&circle];
            let latest = roster
                .periods(principal.user)
                .iter()
                .rfind(|period| period.from <= head && is_shared(period))?;
            let through = latest.until.map_or(head, |until| until.min(head));
            let after = if was_member(circle) {
                cursor
            } else {
                Position::START
            };
            let is_due = through > cursor && through >= since;
            is_due.then_some(VisibleRoster {
                circle,
                after,
                through,
            })
        };
        // A device that was away when its user stopped being an admin must still read the changes
        // that it had made as one, since only that ends them in its outbox.
        let user = self.store.user(principal.user);
        let last_as_admin = user
            .and_then(|user| user.last_with(Right::Admin, head))
            .filter(|last| *last > cursor && *last >= since && is_admin_at(*last));
        let Some(last_as_admin) = last_as_admin else {
            let circles = changed.unwrap_or_else(|| self.ever_in(principal.user).collect());
            let own = circles.into_iter().filter_map(log_range);
            return own.filter(has_news).collect();
        };
        let in_either_role = |&circle| {
            let admins = as_admin(circle, last_as_admin);
            log_range(circle).map_or(admins, |own| VisibleRoster {
                circle,
                after: own.after.min(admins.after),
                through: own.through.max(admins.through),
            })
        };
        let all = self.circles.keys().map(in_either_role);
        all.filter(has_news).collect()
    }

    /// How many circles [`Self::visible_rosters`] goes through for a user.
    pub fn circles_in_sight(&self, user: UserId) -> usize {
        match self.store.is_admin(user) {
            true => self.circles.len(),
            false => self.circles_of.get(&user).map_or(0, |it| it.len()),
        }
    }

    pub(super) fn ever_in(&self, user: UserId) -> impl Iterator<Item = CircleId> {
        (self.circles_of.get(&user).into_iter()).flat_map(|circles| circles.iter())
    }
}
