//! Whether the members who remain in a circle have shown that they have its keys.
//!
//! Nothing from before a removal or a revocation can show that, since a phone may have been lost a minute earlier.
//! An opening from after it does, for each key that it leads back to. Until there is one, those who have gone keep their
//! keys, and the change can be taken back. A circle that has no member left waits for one retention instead.
//!
//! Only a relay has all that this takes. `old` is its word that everything up to there is older than the retention.

use std::collections::BTreeSet;

use super::{CircleRoster, Rosters, StoreRoster};
use crate::{
    Audience, Change, CircleChange, CircleId, Denial, DeviceId, Epoch, Position, Rejection,
    RosterChange, StoreChange, UserId, denial::require,
};

impl CircleRoster {
    /// The epochs from before a position that no later opening leads back to.
    fn keys_not_shown_since(&self, position: Position) -> Vec<Epoch> {
        let (mut linked, mut hidden) = (BTreeSet::new(), Vec::new());
        for record in self.record.epochs.iter().rev() {
            if record.span.from > position || linked.contains(&record.epoch) {
                linked.extend(record.back.iter().map(|(earlier, _)| *earlier));
            } else if record.voided_at.is_none() {
                hidden.push(record.epoch);
            }
        }
        hidden
    }

    /// The epochs whose keys someone who has gone is keeping, until a member opens an epoch that leads back to them.
    pub fn keys_to_show(&self, store: &StoreRoster) -> Vec<Epoch> {
        let departure = |user: UserId| {
            let losses = store.user(user).into_iter().flat_map(|it| &it.losses);
            let mut revocations = losses.copied().filter(|at| {
                store.provisional_at(*at).is_some() && self.period_at(user, *at).is_some()
            });
            revocations
                .next_back()
                .max(self.unsure_removal(store, user))
        };
        let latest = self.named().filter_map(departure).max();
        latest.map_or(Vec::new(), |it| self.keys_not_shown_since(it))
    }

    /// Where a former member was removed, unless its author stayed and had every key.
    fn unsure_removal(&self, store: &StoreRoster, user: UserId) -> Option<Position> {
        let removal = (self.periods(user).last()?.until).or(self.left_behind_at(
            store,
            user,
            Rosters::NOW,
        ))?;
        let is_sure = |remover| {
            let stayed = |it: &crate::Principal| self.has_member(store, it.user, removal);
            store.principal(remover).is_some_and(stayed) && self.has_sent_every_key(store, remover)
        };
        (store.rules_at(removal).departures_await_shown_keys
            && !self.remover_of(user, removal).is_some_and(is_sure))
        .then_some(removal)
    }

    fn has_sent_every_key(&self, store: &StoreRoster, device: DeviceId) -> bool {
        let sent = self.keys_sent_to(store, device);
        (self.record.epochs.iter()).all(|it| it.voided_at.is_some() || sent.contains(&it.epoch))
    }

    /// Whether the devices of a former member must keep its keys, as far as this copy of the roster goes.
    pub fn awaits_keys_without(&self, store: &StoreRoster, user: UserId, old: Position) -> bool {
        (self.unsure_removal(store, user)).is_some_and(|at| self.awaits_keys_since(store, at, old))
    }

    fn awaits_keys_since(&self, store: &StoreRoster, position: Position, old: Position) -> bool {
        !self.keys_not_shown_since(position).is_empty() && !self.is_given_up(store, old)
    }

    /// Whether it has been [deserted](Self::is_deserted) for a retention, so that nobody can return to it.
    pub fn is_given_up(&self, store: &StoreRoster, old: Position) -> bool {
        let ends = (self.all_periods())
            .filter_map(|(user, period)| store.user(user)?.cut_to_span(period)?.until);
        let may_be_taken_back =
            |end: Position| end > old && store.rules_at(end).departures_await_shown_keys;
        self.is_deserted(store) && !ends.max().is_some_and(may_be_taken_back)
    }
}

impl Rosters {
    /// Whether a revocation must be [provisional](crate::Provisional). Its author shows a circle's keys by making it,
    /// if she stays and `has_keys`.
    pub(crate) fn must_be_provisional(
        &self,
        author: DeviceId,
        revocation: &StoreChange,
        has_keys: impl Fn(CircleId) -> bool,
    ) -> bool {
        let store = &self.store;
        let provisional = (store.rules().departures_await_shown_keys)
            .then(|| store.as_provisional(author, revocation));
        let Some(provisional) = provisional.flatten() else {
            return false;
        };
        let is_shown = |id: CircleId| {
            let circle = &self.circles[&id];
            !provisional.ended.contains(&author)
                && circle.has_member(store, provisional.author, Self::NOW)
                && circle.has_sent_every_key(store, author)
                && has_keys(id)
        };
        let circles = BTreeSet::from_iter(self.circles_of_holders(&provisional.ended, Self::NOW));
        !circles.into_iter().all(is_shown) || self.may_be_by_a_thief(&provisional)
    }

    /// The circles that the users of these devices and paper keys were in at a position, each user's once.
    fn circles_of_holders(
        &self,
        holders: &[DeviceId],
        position: Position,
    ) -> impl Iterator<Item = CircleId> {
        let owners = holders.iter().filter_map(|it| self.store.principal(*it));
        let mut seen = BTreeSet::new();
        owners
            .filter(move |it| seen.insert(it.user))
            .flat_map(move |it| self.circles_of(it.user, position))
    }

    /// Whether a user on whom a circle relies has ended her own paper key. The phone that stays may be a thief's, so
    /// it shows nothing.
    fn may_be_by_a_thief(&self, revocation: &crate::Provisional) -> bool {
        let mut ended = revocation
            .ended
            .iter()
            .filter_map(|it| self.store.principal(*it));
        ended.any(|it| it.user == revocation.author && !it.is_device())
            && self.relies_on(revocation.author)
    }

    /// Whether the devices of the provisional revocation at a position must still keep their keys.
    pub fn awaits_keys(&self, revocation: Position, old: Position) -> bool {
        // A relay asks this for each of thousands of devices that one revocation has ended, so it stops at the first proof.
        self.store.provisional_at(revocation).is_some_and(|it| {
            let before = Position(revocation.0.saturating_sub(1));
            let mut circles = self.circles_of_holders(&it.ended, before);
            let awaits = |id| self.circles[&id].awaits_keys_since(&self.store, revocation, old);
            self.store.may_yet_return(revocation).next().is_some()
                && (circles.any(awaits) || revocation > old && self.may_be_by_a_thief(it))
        })
    }

    /// The audiences that a device has lost and whose keys it must keep. The store stands for all of a revoked one's.
    pub fn keys_to_keep(&self, device: DeviceId, old: Position) -> Vec<Audience> {
        let Some(principal) = self.store.principal(device) else {
            return Vec::new();
        };
        let user = principal.user;
        if let Some(revocation) = principal.span.until {
            return Vec::from_iter(self.awaits_keys(revocation, old).then_some(Audience::Store));
        }
        let awaits = |id: &CircleId| self.circles[id].awaits_keys_without(&self.store, user, old);
        self.ever_in(user)
            .filter(awaits)
            .map(Audience::from)
            .collect()
    }

    /// Whether taking a revocation back would put another user's device in a circle that has opened an epoch without it.
    /// A circle leaves behind only whole users. She herself may do it, since she could link a device anyway.
    fn would_return_to_later_keys(&self, author: DeviceId, revocation: Position) -> bool {
        let store = &self.store;
        let user_of = |id| store.principal(id).map(|it| it.user);
        let owners = BTreeSet::from_iter(
            store
                .reinstated_by(revocation)
                .into_iter()
                .filter_map(user_of),
        );
        // The opening in her own circle may be a thief's, who has ended her paper key.
        let suspect = (store.provisional_at(revocation))
            .filter(|it| self.may_be_by_a_thief(it))
            .map(|it| it.author);
        let mut others = owners.into_iter().filter(|it| Some(*it) != user_of(author));
        others.any(|user| {
            self.circles_of(user, Self::NOW).any(|id| {
                let circle = &self.circles[&id];
                circle.record.epochs.opening_before(Self::NOW) > Some(revocation)
                    && !(suspect == Some(user) && circle.relies_on(store, &[user]))
            })
        })
    }

    /// Refuses to settle a revocation too early, or to take a change back once devices may have erased their keys.
    pub fn check_against_age(
        &self,
        author: DeviceId,
        roster: &RosterChange,
        old: Position,
    ) -> Result<(), Denial> {
        let circle = roster.audience.circle().and_then(|it| self.circle(it));
        match roster.change {
            _ if roster.returned.is_some() => Ok(()),
            Change::Store(StoreChange::Settle(at)) => {
                require(!self.awaits_keys(at, old), Denial::Stale)
            }
            Change::Store(StoreChange::Reinstate(at)) => {
                require(
                    self.awaits_keys(at, old) && !self.would_return_to_later_keys(author, at),
                    Rejection::Superseded,
                )?;
                let mut forfeited = self.store.forfeited_by(at).into_iter();
                require(
                    !forfeited.any(|it| self.awaits_keys(it, old)),
                    Rejection::WouldDestroy,
                )
            }
            Change::Circle(CircleChange::Reinstate(_)) => require(
                !circle.is_some_and(|it| it.is_given_up(&self.store, old)),
                Rejection::Superseded,
            ),
            Change::Store(_)
            | Change::Circle(_)
            | Change::Key(_)
            | Change::Snapshot(_)
            | Change::Recovery(_) => Ok(()),
        }
    }
}
