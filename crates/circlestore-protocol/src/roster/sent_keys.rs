//! Which of a circle's keys the roster shows to have been sent to a device or a paper key.
//!
//! It errs only towards "not sent": the roster remembers the last device that asked for each key, and no other.

use std::collections::BTreeSet;

use super::{CircleRoster, EpochRecord, Period, Rosters, StoreRoster};
use crate::{DeviceId, Epoch, Position, UserId};

impl CircleRoster {
    /// The epochs whose keys a member's device or paper key was sent, or can reach from those by the back chain.
    pub fn keys_sent_to(&self, store: &StoreRoster, holder: DeviceId) -> BTreeSet<Epoch> {
        let (mut held, mut linked) = (BTreeSet::new(), BTreeSet::new());
        let Some(user) = store.principal(holder).map(|it| it.user) else {
            return held;
        };
        for (record, as_newest) in self.epochs_from_newest() {
            let was_answered = record.asked.is_some_and(|(_, asker)| asker == holder);
            // A copy without history has no links. A relay has them, and checks again.
            let is_linked =
                linked.contains(&record.epoch) || self.lacks_history && !held.is_empty();
            if (is_linked || was_answered || self.was_wrapped(store, (user, holder), as_newest))
                && !self.is_asking(store, user, record.epoch)
            {
                held.insert(record.epoch);
                linked.extend(record.back.iter().map(|(earlier, _)| *earlier));
            }
        }
        held
    }

    /// Whether a member's device has never been sent a key that another, which may sync, surely has.
    pub fn owes_key(&self, store: &StoreRoster, device: DeviceId, epoch: Epoch) -> bool {
        let Ok(user) = store.acting_user(device, Rosters::NOW) else {
            return false;
        };
        let mut epochs = self.epochs_from_newest();
        let can_answer = |(_, id)| {
            store.acting_user(id, Rosters::NOW).is_ok()
                && self.keys_sent_to(store, id).contains(&epoch)
        };
        epochs.any(|(it, as_newest)| {
            it.epoch == epoch && !self.was_wrapped(store, (user, device), as_newest)
        }) && self.holders(store).any(can_answer)
    }

    /// Each epoch, with the period in which it was the newest.
    pub(super) fn epochs_from_newest(&self) -> impl Iterator<Item = (&EpochRecord, Period)> {
        self.record.epochs.iter().rev().scan(None, |next, record| {
            let from = record.span.from;
            let until = next.replace(from);
            Some((record, Period { from, until }))
        })
    }

    /// Whether a live device of hers is waiting for a key. Her other wraps of it may then be bad too.
    fn is_asking(&self, store: &StoreRoster, user: UserId, epoch: Epoch) -> bool {
        let mut askers =
            (self.record.epochs.asks_for(epoch)).filter_map(|(_, it)| store.principal(it));
        askers.any(|it| it.user == user && it.span.until.is_none())
    }

    /// Whether a change in this period had to wrap the newest key for a holder, or for one from which it descends.
    fn was_wrapped(
        &self,
        store: &StoreRoster,
        (user, holder): (UserId, DeviceId),
        period: Period,
    ) -> bool {
        let Some(since) = self.periods(user).last().map(|it| it.from) else {
            return false;
        };
        let opening_or_add = Some(period.from.max(since)).filter(|at| {
            !self.is_on_hold(store, user, *at)
                && !self.came_without_the_key(store, user, period.from)
        });
        let reached_it = |at: Position| {
            let was_there =
                |id: &DeviceId| store.principal(*id).is_some_and(|it| it.span.from <= at);
            let forebear = store.sponsors_since(holder, 0).find(was_there);
            // Before she joined, her invite got the keys.
            !store.is_suspended(forebear.unwrap_or(store.invite_id_at(user, at)), at)
        };
        (opening_or_add.into_iter())
            .chain(self.confirmations_of(store, user))
            .any(|at| period.holds(at) && reached_it(at))
    }

    /// Whether a member was let in after an opening, by a change that need not have had its key.
    fn came_without_the_key(&self, store: &StoreRoster, user: UserId, opened: Position) -> bool {
        let Some((period, earlier)) = self.periods(user).split_last() else {
            return false;
        };
        // A pass carries the key of its time.
        let wait = earlier.last().filter(|it| it.until == Some(period.from));
        let pass_made_at = wait.and_then(|it| self.pass_made_at(user, *it));
        opened < period.from
            && (pass_made_at.is_some_and(|made| made < opened)
                || store.restarts.open_at(period.from).is_some())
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

    /// The members' live devices and paper keys, each with its user.
    pub(super) fn holders<'a>(
        &'a self,
        store: &'a StoreRoster,
    ) -> impl Iterator<Item = (UserId, DeviceId)> + 'a {
        let all = (self.members(store, Rosters::NOW)).flat_map(|user| store.principals_of(user));
        all.filter(|(_, it)| it.is_lasting() && it.span.until.is_none())
            .map(|(id, it)| (it.user, id))
    }
}
