//! Whether a change would cost a circle the last copy of one of its keys. Its rows are then gone for good.
//!
//! A change that ends anyone who **may** have a key must leave someone to whom the roster shows that it
//! [was sent](CircleRoster::keys_sent_to). That she still has it is [shown afterwards](super::shown_keys).
//!
//! No reader's verdict depends on that, since an admin outside the circle sees less of it than a relay does. The
//! author's device checks it before it sends a change, and a relay before it logs one.

use std::collections::BTreeSet;

use super::{CircleRoster, EpochRecord, Period, Rosters, StoreRoster};
use crate::{
    CircleChange, CircleId, Denial, DeviceId, Head, Position, Rejection, Role, UserId,
    denial::require,
};

impl StoreRoster {
    /// Tells whether a device or a paper key can be expected to keep its keys. One that is suspended, or whose user
    /// has a replacement code out, has probably been lost.
    ///
    /// A paper key gives no sign of life until it is used, so nobody would notice its loss. Only the custodian's counts,
    /// since keeping it is all that she is for.
    fn is_dependable(&self) -> impl Fn(UserId, DeviceId) -> bool {
        let replaced = self.being_replaced();
        move |user, id| {
            let is_device = self.principal(id).is_some_and(|it| it.is_device());
            let is_at_hand = is_device || self.custodian() == Some(user);
            is_at_hand && !replaced.contains(&user) && !self.is_suspended(id, Rosters::NOW)
        }
    }

    fn has_a_live_copy(&self, device: DeviceId) -> bool {
        self.siblings(device).into_iter().any(|it| {
            self.is_live_and_lasting(it)
                && self.first_id(it) == self.first_id(device)
                && self.own_ancestors(it).any(|it| it == device)
        })
    }
}

impl CircleRoster {
    /// Whether these users may have a key that no other member can be expected to keep.
    pub fn relies_on(&self, store: &StoreRoster, users: &[UserId]) -> bool {
        let users = BTreeSet::from_iter(users);
        self.loses_a_key(
            store,
            |user, _| users.contains(&user),
            store.is_dependable(),
        )
    }

    /// Whether a holder that `ends` may have a key which no other that `counts` surely has.
    fn loses_a_key(
        &self,
        store: &StoreRoster,
        ends: impl Fn(UserId, DeviceId) -> bool,
        counts: impl Fn(UserId, DeviceId) -> bool,
    ) -> bool {
        let mut at_risk = Vec::from_iter(self.epochs_from_newest());
        at_risk.retain(|(it, _)| it.voided_at.is_none());
        // The first who stays nearly always has every key. A mass revocation asks this of thousands of circles, while
        // every write waits, so the other members are not looked up.
        let staying = self.holders(store).filter(|&(user, id)| !ends(user, id));
        for (_, keeper) in staying.filter(|&(user, id)| counts(user, id)) {
            let kept = self.keys_sent_to(store, keeper);
            at_risk.retain(|(it, _)| !kept.contains(&it.epoch));
            if at_risk.is_empty() {
                return false;
            }
        }
        let mut ending = self.holders(store).filter(|&(user, id)| ends(user, id));
        ending.any(|holder| at_risk.iter().any(|key| self.may_have(holder, *key)))
    }

    /// False only if a holder is asking for the key, or came in after its time and nobody has asked since.
    fn may_have(
        &self,
        (user, id): (UserId, DeviceId),
        (record, as_newest): (&EpochRecord, Period),
    ) -> bool {
        let epochs = &self.record.epochs;
        let came_later =
            (self.periods(user).last()).is_some_and(|it| as_newest.had_ended_by(it.from));
        let mut links = epochs.iter().flat_map(|it| &it.back);
        !epochs.asks().contains(&(record.epoch, id))
            && (!came_later || record.asked.is_some() || links.any(|(it, _)| *it == record.epoch))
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

impl Rosters {
    /// Whether some known circle [relies on](CircleRoster::relies_on) this user alone.
    pub fn relies_on(&self, user: UserId) -> bool {
        (self.circles_of(user, Self::NOW))
            .any(|it| self.circles[&it].relies_on(&self.store, &[user]))
    }

    /// The known circles that rely for a key on the devices and paper keys which `author` would revoke.
    pub fn circles_endangered_by(
        &self,
        author: impl Into<Option<DeviceId>>,
        ending: &BTreeSet<DeviceId>,
    ) -> BTreeSet<CircleId> {
        let author = author.into();
        // A restored phone takes a new id. Its former one stays enrolled, although no device may have it.
        let may_be_gone = |id| Some(id) != author && self.store.has_a_live_copy(id);
        let is_dependable = self.store.is_dependable();
        self.circles_losing_a_key(ending, |user, id| {
            is_dependable(user, id) && !may_be_gone(id)
        })
    }

    /// The endangered circles in which not even a device that has probably been lost is known to have that key.
    pub fn circles_erased_by(&self, ending: &BTreeSet<DeviceId>) -> BTreeSet<CircleId> {
        self.circles_losing_a_key(ending, |_, _| true)
    }

    fn circles_losing_a_key(
        &self,
        ending: &BTreeSet<DeviceId>,
        counts: impl Fn(UserId, DeviceId) -> bool,
    ) -> BTreeSet<CircleId> {
        let holders = ending.iter().filter_map(|it| self.store.principal(*it));
        let owners = BTreeSet::from_iter(holders.filter(|it| it.is_lasting()).map(|it| it.user));
        let circles = owners
            .into_iter()
            .flat_map(|it| self.circles_of(it, Self::NOW));
        let mut circles = BTreeSet::from_iter(circles);
        circles.retain(|it| {
            self.circles[it].loses_a_key(&self.store, |_, id| ending.contains(&id), &counts)
        });
        circles
    }
}
