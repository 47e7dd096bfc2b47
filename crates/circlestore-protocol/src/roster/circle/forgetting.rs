//! What a circle's roster forgets at a snapshot, and the tags by which a snapshot names its members.

use std::collections::BTreeSet;

use super::{CircleRoster, Membership};
use crate::{
    Audience, Fingerprint, MemberTag, Period, Position, Rosters, StoreRoster, UserId,
    roster::snapshot::NO_KEYS,
};

impl CircleRoster {
    /// Whether this copy has only the circle's present state, as that of an admin who is not in it.
    /// It then checks no write, and lets pass the changes that only history could refuse.
    pub fn lacks_history(&self) -> bool {
        self.lacks_history
    }

    /// The tags of everyone whom it lists at a position, in order.
    pub(in crate::roster) fn tags(
        &self,
        store: &StoreRoster,
        audience: Audience,
        position: Position,
    ) -> Vec<MemberTag> {
        let users = self.members.keys();
        let tags = users.filter_map(|user| self.tag_of(store, audience, *user, position));
        BTreeSet::from_iter(tags.chain(self.pass_tags(audience)))
            .into_iter()
            .collect()
    }

    pub(in crate::roster) fn pass_tags(
        &self,
        audience: Audience,
    ) -> impl Iterator<Item = MemberTag> {
        (self.members.keys()).filter_map(move |user| self.pass_tag(audience, *user))
    }

    pub(in crate::roster) fn pass_tag(
        &self,
        audience: Audience,
        user: UserId,
    ) -> Option<MemberTag> {
        let pass = self.members.get(&user)?.pass.as_ref()?;
        Some(MemberTag::of_pass(audience, user, &pass.keys))
    }

    pub(in crate::roster) fn tag_of(
        &self,
        store: &StoreRoster,
        audience: Audience,
        user: UserId,
        position: Position,
    ) -> Option<MemberTag> {
        let since = self.period_at(user, position)?.from;
        let first_keys = self.first_keys_of(store, user, position);
        Some(MemberTag::new(audience, user, first_keys, since))
    }

    /// Since when a user has been recorded as a manager without a break, with the same place and keys.
    pub(in crate::roster) fn managing_since(
        &self,
        user: UserId,
        position: Position,
    ) -> Option<Position> {
        let mut spans = self.members.get(&user)?.managing.iter();
        let span = spans.find(|it| it.holds(position))?;
        Some(span.from.max(self.period_at(user, position)?.from))
    }

    /// The keys with which a user has her place.
    pub(in crate::roster) fn first_keys_of(
        &self,
        store: &StoreRoster,
        user: UserId,
        position: Position,
    ) -> Option<Fingerprint> {
        let period = self.period_at(user, position)?;
        // The store's roster may be further on, and know of her joining since.
        let first_keys = store.user(user).and_then(|user| {
            let start = period.from.max(user.first_joined());
            user.first_keys_at(start).filter(|_| start <= position)
        });
        (self.is_barred(user, position) || store.is_from_an_ended_invite(user, period, position))
            .then_some(NO_KEYS)
            .or(first_keys)
            .or_else(|| store.renewal_keys(user, position))
    }

    /// Forgets what had ended by `horizon`, for a snapshot at `position`.
    pub(in crate::roster) fn forget(
        &mut self,
        store: &StoreRoster,
        horizon: Position,
        position: Position,
    ) {
        // An add must not stand in for the confirmation of someone who was removed with her old keys.
        let awaits_confirming = |user: UserId, membership: &Membership| {
            let span = store.user(user).and_then(|it| {
                store
                    .span_of(user, position)
                    .filter(|span| span.from > it.first_joined())
            });
            let confirmed = (store.confirmed_at(user, position)).filter(|_| {
                store
                    .rules_at(position)
                    .holds_outlast_suspensions_and_snapshots
            });
            let changed = span.map(|it| it.from).max(confirmed);
            (membership.periods.last()).is_some_and(|last| Some(last.from) < changed)
        };
        let mut latest = self.forgotten_removal;
        self.members.retain(|user, membership| {
            if !awaits_confirming(*user, membership) {
                latest = latest.max(membership.forget(horizon));
            }
            *membership != Membership::default()
        });
        if !self.lacks_history {
            self.forgotten_removal = latest;
        }
        self.forget_closings(horizon);
        self.record
            .holds
            .retain(|user| self.members.get(user).is_some());
        let name = self.name.iter().map(|(epoch, _)| *epoch).collect();
        self.record.forget(horizon, &name);
    }

    /// Keeps only what is needed to list the members, and to follow the changes to come.
    pub(in crate::roster) fn forget_all_history(&mut self) {
        // A removal since the newest opening may yet be taken back.
        let opened = self.record.epochs.opening_before(Rosters::NOW);
        self.members.retain(|_, membership| {
            let may_return = (membership.periods.last()).is_some_and(|it| it.until > opened);
            membership.forget(opened.filter(|_| may_return).unwrap_or(Rosters::NOW));
            *membership != Membership::default()
        });
        self.forget_closings(Rosters::NOW);
        self.record.epochs.forget(Rosters::NOW, &BTreeSet::new());
        self.lacks_history = true;
    }

    /// The last one stays, since a write that was made before it is rejected for it.
    fn forget_closings(&mut self, horizon: Position) {
        let last = self.closed.pop();
        self.closed.retain(|period| !period.had_ended_by(horizon));
        self.closed.extend(last);
    }
}

impl Membership {
    /// Returns the position of the latest removal or end of a period that it has forgotten.
    fn forget(&mut self, horizon: Position) -> Position {
        let ends = self.periods.iter().filter_map(|period| period.until);
        let removals = self.removals.iter().map(|(_, at)| *at);
        let latest = ends.chain(removals).filter(|at| *at <= horizon).max();
        self.periods.retain(|period| !period.had_ended_by(horizon));
        for periods in [&mut self.managing, &mut self.read_only] {
            periods.retain(|period: &Period| !period.had_ended_by(horizon));
            periods.shrink_to_fit();
        }
        self.removals.retain(|(_, at)| *at > horizon);
        self.removals.shrink_to_fit();
        let periods = &self.periods;
        self.barred
            .retain(|at| periods.iter().any(|it| it.from == *at || it.holds(*at)));
        latest.unwrap_or_default()
    }
}
