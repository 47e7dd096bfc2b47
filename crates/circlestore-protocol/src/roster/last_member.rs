//! A circle with no member is gone for good: nobody holds its keys, and nobody can be added to it.
//!
//! A user whose last device was revoked is no longer a member, so she does not keep a circle alive.
//! Nor does a member who is still waiting for a key, or has a replacement code out. No verdict depends on that, since an admin outside
//! the circle may see less of it than a relay does: her device checks it before it sends a removal.

use std::collections::BTreeSet;

use super::{CircleRoster, Period, Rosters, StoreRoster};
use crate::{
    CircleChange, CircleId, Denial, DeviceId, Head, Position, Rejection, Role, UserId,
    denial::require,
};

impl CircleRoster {
    /// Whether a member has yet to be sent some of the circle's keys, as far as the roster shows.
    pub fn awaits_keys(&self, store: &StoreRoster, user: UserId) -> bool {
        self.is_known_to_lack_keys(store, user) || self.may_have_come_without_keys(store, user)
    }

    fn is_known_to_lack_keys(&self, store: &StoreRoster, user: UserId) -> bool {
        let (epochs, periods) = (&self.record.epochs, self.periods(user));
        let Some(since) = periods.last().map(|it| it.from) else {
            return false;
        };
        let mut asks = epochs.asks().iter().filter_map(|(epoch, device)| {
            Some((*epoch, store.acting_user(*device, Rosters::NOW).ok()?))
        });
        // Whoever let her in lacked that key too, and so opened an epoch that does not lead back.
        let came_after_a_break = |asked| {
            (epochs.iter()).any(|it| it.epoch > asked && it.back.is_empty() && it.span.from < since)
        };
        // A pass carries the key of its time. Her device asks for a later one once she has entered.
        let has_yet_to_ask = |before: &Period| {
            let newest = epochs.iter().next_back();
            before.until == Some(since)
                && (newest.zip(self.pass_made_at(user, *before))).is_some_and(|(it, made)| {
                    made < it.span.from && it.span.from < since && it.asked.is_none()
                })
        };
        asks.any(|(epoch, asker)| asker == user || came_after_a_break(epoch))
            || periods.iter().any(has_yet_to_ask)
            || self.has_missed_a_key_while_suspended(store, user, since)
            || self.has_withheld_a_key(store, user)
    }

    /// Whether a member was shut out by a suspension when the newest key was due to her, and has yet to ask for it.
    fn has_missed_a_key_while_suspended(
        &self,
        store: &StoreRoster,
        user: UserId,
        since: Position,
    ) -> bool {
        let Some(newest) = self.record.epochs.iter().next_back() else {
            return false;
        };
        let due = newest.span.from.max(since);
        let hers = store.user(user).map_or(&[][..], |it| &it.principals);
        let was_there = |id: &&DeviceId| {
            (store.principal(**id)).is_some_and(|it| it.is_lasting() && it.span.holds(due))
        };
        hers.iter().any(|id| store.is_suspended(*id, due))
            && (store.is_on_hold(user, due)
                || (hers.iter().filter(was_there)).all(|id| store.is_suspended(*id, due)))
            && !newest.asked.is_some_and(|(_, asker)| hers.contains(&asker))
    }

    /// Whether a member was let in during a restart, after the latest epoch had begun.
    /// The entry may have been given back by an admin, who has no key to pass on.
    pub fn may_have_come_without_keys(&self, store: &StoreRoster, user: UserId) -> bool {
        let newest = self.record.epochs.iter().next_back();
        self.periods(user).last().is_some_and(|period| {
            store.restarts.open_at(period.from).is_some()
                && newest.is_some_and(|it| it.span.from < period.from)
        })
    }

    /// The members at a position who are not waiting for a key.
    fn key_holders(&self, store: &StoreRoster, position: Position) -> Vec<UserId> {
        let members = self.members(store, position);
        members.filter(|it| !self.awaits_keys(store, *it)).collect()
    }

    /// Whether these users are the last members who have all the circle's keys.
    pub(super) fn has_keys_only_with(&self, store: &StoreRoster, users: &[UserId]) -> bool {
        let holders = self.key_holders(store, Rosters::NOW);
        !holders.is_empty() && holders.iter().all(|it| users.contains(it))
    }

    /// Whether these users are the last members who have all the circle's keys and can be expected to keep
    /// them. Someone who is suspended, or for whom a replacement code is out, has probably lost her devices.
    /// So she counts only where all do.
    pub fn relies_on(&self, store: &StoreRoster, users: &[UserId]) -> bool {
        are_all_among(store, self.key_holders(store, Rosters::NOW), users)
    }

    /// Where consent is required, refuses to let an admin empty a circle that she does not manage.
    ///
    /// The roster keeps no history of that setting. So a reader whose store's roster is already past
    /// the removal does not check it, and relies on the relay and on those who read it in its turn.
    pub(super) fn check_consent_to_destroy(
        &self,
        store: &StoreRoster,
        author: DeviceId,
        users: &[UserId],
        position: Position,
    ) -> Result<(), Denial> {
        let actor = store.acting_user(author, position)?;
        let is_bound = store.record.chain.last() < position
            && store.rules().consent_covers_circles_and_keepers
            && store.binds_to_consent(actor)
            && users != [actor]
            && self.role(store, actor, position) != Some(Role::Manager);
        let (named, mut members) = (
            BTreeSet::from_iter(users),
            self.members(store, position).peekable(),
        );
        let empties = members.peek().is_some() && members.all(|it| named.contains(&it));
        require(!(is_bound && empties), Rejection::NeedsConsent)
    }

    /// Refuses a removal that takes the last member, unless its author asked for that.
    pub(super) fn check_someone_remains(
        &self,
        store: &StoreRoster,
        seen: Head,
        change: &CircleChange,
        position: Position,
    ) -> Result<(), Denial> {
        let CircleChange::Remove {
            users,
            decided_at,
            destroy: false,
        } = change
        else {
            return Ok(());
        };
        let named: BTreeSet<_> = users.iter().collect();
        let (leaving, remaining): (Vec<_>, Vec<_>) = self
            .members(store, position)
            .partition(|user| named.contains(user));
        if leaving.is_empty() {
            return Ok(());
        }
        require(!remaining.is_empty(), Rejection::WouldDestroy)?;

        // If all who remain came later, the author may have shown this removal as rejected before
        // they did. A copy from an old connection must then stay out of the log. One that is still
        // wanted is built again on today's roster.
        let was_there = |user: &UserId| {
            self.period_at(*user, position)
                .is_some_and(|period| period.from <= *decided_at)
        };
        require(
            remaining.iter().any(was_there) || seen == self.record.chain.head(),
            Denial::Stale,
        )
    }
}

/// Whether there are holders of keys, and all that count are among `users`.
fn are_all_among(store: &StoreRoster, mut holders: Vec<UserId>, users: &[UserId]) -> bool {
    let replaced = &store.being_replaced() | &store.suspended_users();
    if holders.iter().any(|it| !replaced.contains(it)) {
        holders.retain(|it| !replaced.contains(it));
    }
    !holders.is_empty() && holders.iter().all(|it| users.contains(it))
}

impl Rosters {
    /// Whether some known circle [relies on](CircleRoster::relies_on) this user alone.
    pub fn relies_on(&self, user: UserId) -> bool {
        (self.circles_of(user, Self::NOW))
            .any(|it| self.circles[&it].relies_on(&self.store, &[user]))
    }

    /// The known circles that lost their last member with the keys at `position`, where these users or their
    /// devices were revoked.
    pub fn circles_emptied_at(
        &self,
        users: impl IntoIterator<Item = UserId>,
        position: Position,
    ) -> BTreeSet<CircleId> {
        let before = Position(position.0.saturating_sub(1));
        let mut circles: BTreeSet<_> = users
            .into_iter()
            .flat_map(|user| self.circles_of(user, before))
            .collect();
        let is_emptied = |roster: &CircleRoster| {
            let has_holder = |at| !roster.key_holders(self.store(), at).is_empty();
            roster.members(self.store(), position).next().is_none()
                || has_holder(before) && !has_holder(position)
        };
        circles.retain(|circle| self.circle(*circle).is_some_and(is_emptied));
        circles
    }
}
