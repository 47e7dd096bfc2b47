//! A user whose last device is revoked, and who still has a paper key, is **on hold** until she is confirmed.
//!
//! The log cannot show whether she printed that key, or a thief who had her phone. So she keeps her places and the keys
//! from before the revocation, but gets no new key and may log nothing. An admin ends the hold in the store, by the
//! safety number of the device that has used the paper key. A manager then ends it in each circle that she shares.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{CircleRoster, Period, Rosters, StoreRoster, Waiting};
use crate::{
    Audience, Change, CircleChange, CircleId, Denial, DeviceId, Position, PublicKeys, Rejection,
    Role, UserId, codec::digest, denial::require,
};

/// One time that a user was on hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Hold {
    /// From the revocation until the confirmation.
    span: Period,
    /// Where the confirmed device joined, and its keys. Only the store's roster has this.
    confirmed: Option<(Position, PublicKeys)>,
}

/// Each user's holds in one audience, in order. A circle lists one only once it has ended there, since a
/// revocation touches no circle.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Holds(BTreeMap<UserId, Vec<Hold>>);

impl Holds {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn of(&self, user: UserId) -> &[Hold] {
        self.0.get(&user).map_or(&[], Vec::as_slice)
    }

    fn push(&mut self, user: UserId, span: Period) {
        let confirmed = None;
        self.0
            .entry(user)
            .or_default()
            .push(Hold { span, confirmed });
    }

    /// Whether the entry at `position` began or ended one.
    pub(super) fn changed_at(&self, position: Position) -> bool {
        let mut latest = self.0.values().filter_map(|it| it.last());
        latest.any(|it| it.span.until.unwrap_or(it.span.from) == position)
    }

    /// Whether changes after the position `known` can have made these of `earlier`.
    pub(super) fn continue_from(&self, earlier: &Self, known: Position) -> bool {
        earlier.0.iter().all(|(user, old)| {
            let continues = |(now, was): (&Hold, &Hold)| {
                now.span.continues(was.span, known) && (was.span.until.is_none() || now == was)
            };
            self.of(*user).len() >= old.len() && self.of(*user).iter().zip(old).all(continues)
        })
    }

    /// Forgets the users whom a circle no longer remembers.
    pub(super) fn retain(&mut self, is_remembered: impl Fn(&UserId) -> bool) {
        self.0.retain(|user, _| is_remembered(user));
    }
}

impl StoreRoster {
    /// Her latest hold at a position, even if a confirmation has ended it. One that a reinstatement has lifted does not
    /// hide the one before. One from before a replacement code concerns other keys.
    fn latest_hold(&self, user: UserId, position: Position) -> Option<&Hold> {
        let is_lifted = |it: &Hold| {
            let end = it
                .span
                .until
                .filter(|at| it.confirmed.is_none() && *at <= position);
            end.is_some_and(|at| self.rules_at(at).holds_outlast_suspensions_and_snapshots)
        };
        let is_of_a_past_interlude = |it: &Hold| {
            let interlude = self
                .user(user)
                .and_then(|user| user.interlude_at(it.span.from));
            interlude.is_some_and(|it| !it.holds(position))
        };
        let holds = self.record.holds.of(user);
        let hold = holds.iter().rfind(|it| {
            it.span.from <= position && !is_lifted(it) && !is_of_a_past_interlude(it)
        })?;
        (self.span_of(user, position)?.from <= hold.span.from).then_some(hold)
    }

    /// Whether a user was waiting for an admin's confirmation at a position.
    pub fn is_on_hold(&self, user: UserId, position: Position) -> bool {
        (self.latest_hold(user, position)).is_some_and(|it| it.span.holds(position))
    }

    /// Whether an admin has confirmed a device of hers after a position, and so ended all her others.
    pub(super) fn was_confirmed_since(&self, user: UserId, position: Position) -> bool {
        let mut holds = self.record.holds.of(user).iter();
        holds.any(|it| it.confirmed.is_some() && it.span.until > Some(position))
    }

    /// Where her latest hold ended.
    pub(super) fn hold_ended_at(&self, user: UserId) -> Option<Position> {
        self.record.holds.of(user).last()?.span.until
    }

    /// Where the device joined that an admin confirmed to end her latest hold, and its keys.
    pub(super) fn confirmed_device(
        &self,
        user: UserId,
        position: Position,
    ) -> Option<(Position, PublicKeys)> {
        let hold = self.latest_hold(user, position)?;
        hold.confirmed.filter(|_| hold.span.had_ended_by(position))
    }

    /// Where an admin had ended her latest hold at a position, by confirming a device.
    pub(super) fn confirmed_at(&self, user: UserId, position: Position) -> Option<Position> {
        self.confirmed_device(user, position)?;
        self.latest_hold(user, position)?.span.until
    }

    /// How many wraps opening the store's next epoch takes: one for each device and unused code that is neither on hold
    /// nor suspended.
    pub fn opening_size(&self) -> usize {
        let users = self.record.holds.0.keys();
        let held = users.filter(|it| self.is_on_hold(**it, Rosters::NOW));
        let left_out: usize = held.map(|it| self.live_principals(*it)).sum();
        let suspended = self
            .suspended()
            .filter(|it| it.is_for_another() || !self.is_on_hold(it.user, Rosters::NOW));
        self.live.saturating_sub(left_out + suspended.count())
    }

    /// The [first ids](Self::first_id) of a user's live devices. A device and its copies are confirmed together.
    fn first_ids_of(&self, user: UserId) -> BTreeSet<DeviceId> {
        let principals = self.user(user).into_iter().flat_map(|it| &it.principals);
        let devices = principals.filter(|it| self.acting_user(**it, Rosters::NOW).is_ok());
        devices.map(|it| self.first_id(*it)).collect()
    }

    /// Whether another user is an admin who is neither on hold nor suspended, and so could confirm this one.
    pub(super) fn has_confirmed_admin_beside(&self, user: UserId) -> bool {
        (self.current_admins()).any(|it| {
            it != user
                && !self.is_on_hold(it, Rosters::NOW)
                && self.keeps_a_way_in(it, &BTreeSet::new())
        })
    }

    /// Puts on hold those whom `author`'s revocation of these devices and codes has left with only paper keys.
    pub(super) fn begin_holds(
        &mut self,
        author: UserId,
        revoked: &BTreeSet<DeviceId>,
        position: Position,
    ) {
        if !self.rules().paper_keys_need_confirming {
            return;
        }
        let devices = revoked.iter().filter_map(|it| self.principal(*it));
        let mut others = BTreeSet::from_iter(devices.filter(|it| it.is_device()).map(|it| it.user));
        // The author comes last, so that of admins who are all revoked at once, she is the one who is not held.
        let own = others.take(&author);
        for user in others.into_iter().chain(own) {
            let has_only_paper =
                self.has_user(user, position) && self.first_ids_of(user).is_empty();
            // The custodian is meant to have only a paper key, which must go on getting every circle's keys.
            let has_put_it_away = user == author && self.custodian == Some(user);
            if has_only_paper
                && self.has_confirmed_admin_beside(user)
                && !has_put_it_away
                && !self.has_a_ranked_way_in(user)
                && !self.is_on_hold(user, position)
            {
                self.record.holds.push(user, Period::starting(position));
            }
        }
    }

    /// Whether an admin may confirm the device with this first id.
    pub(super) fn decide_confirmation(&self, device: DeviceId) -> Result<(), Denial> {
        let user = self.principal(device).ok_or(Rejection::UnknownUser)?.user;
        require(
            self.first_ids_of(user).contains(&device),
            Rejection::UnknownUser,
        )?;
        require(self.is_on_hold(user, Rosters::NOW), Denial::Unchanged)
    }

    /// What confirming a device ends: all else that its user has, since any of that may be a thief's.
    pub(super) fn rivals_of(&self, device: DeviceId) -> BTreeSet<DeviceId> {
        let user = self.principal(device).and_then(|it| self.user(it.user));
        let all = user.into_iter().flat_map(|it| &it.principals).copied();
        all.filter(|it| self.is_live_and_lasting(*it) && self.first_id(*it) != device)
            .collect()
    }

    /// Ends a hold that began while this device was suspended, if it has now been reinstated. Nobody need confirm her.
    pub(super) fn lift_hold(&mut self, device: DeviceId, position: Position) {
        let Ok(user) = self.acting_user(device, position) else {
            return;
        };
        let is_its_cause =
            |it: &Hold| it.span.until.is_none() && self.is_suspended(device, it.span.from);
        if self.latest_hold(user, position).is_some_and(is_its_cause)
            && let Some(hold) = (self.record.holds.0.get_mut(&user)).and_then(|it| it.last_mut())
        {
            hold.span.until = Some(position);
        }
    }

    /// Ends the hold of this device's user.
    pub(super) fn end_hold(&mut self, device: DeviceId, position: Position) {
        let device = self.principal(device);
        if let Some((user, confirmed)) = device.map(|it| (it.user, (it.span.from, it.keys)))
            && let Some(hold) = (self.record.holds.0.get_mut(&user)).and_then(|it| it.last_mut())
        {
            hold.span.until = Some(position);
            hold.confirmed = Some(confirmed);
        }
    }
}

impl CircleRoster {
    /// Where the hold began that the store has ended for a member, and that this circle has no record of ending.
    fn unsettled_hold(&self, store: &StoreRoster, user: UserId, at: Position) -> Option<Position> {
        let Period { from, until } = (store.latest_hold(user, at))
            .filter(|it| it.confirmed.is_some())?
            .span;
        let confirmed = until.filter(|it| *it <= at)?;
        let ends_it = |it: &Hold| it.span.from == from && it.span.had_ended_by(at);
        let is_unsettled = self.period_at(user, at)?.from < confirmed
            && self.has_member(store, user, at)
            && !self.record.holds.of(user).iter().any(ends_it);
        is_unsettled.then_some(from)
    }

    /// Whether a user was on hold in the store at a position, or was waiting for this circle's confirmation.
    /// A circle that has only her and the custodian waits for none.
    pub fn is_on_hold(&self, store: &StoreRoster, user: UserId, position: Position) -> bool {
        let is_company = |it| it != user && store.custodian() != Some(it);
        store.is_on_hold(user, position)
            || self.unsettled_hold(store, user, position).is_some()
                && self.members(store, position).any(is_company)
    }

    /// Where another member has ended a hold of hers, and so sent her the newest key.
    pub(super) fn confirmations_of(
        &self,
        store: &StoreRoster,
        user: UserId,
    ) -> impl Iterator<Item = Position> {
        let ends = (self.record.holds.of(user).iter()).filter_map(|it| it.span.until);
        ends.filter(move |at| self.is_on_hold(store, user, Position(at.0.saturating_sub(1))))
    }

    /// Whether a member may end another's hold. That takes a manager. While every manager is on hold too, another
    /// member stands in, and where all members are, they confirm each other.
    pub fn may_end_holds(&self, store: &StoreRoster, member: UserId, position: Position) -> bool {
        let rank = |&(user, role): &(UserId, Role)| match role {
            _ if self.is_on_hold(store, user, position) => 0,
            Role::Custodian => 0,
            Role::Manager => 2,
            Role::Member | Role::ReadOnly | Role::Admin => 1,
        };
        let roles = self.roles(store, position);
        let own = roles.iter().find(|(user, _)| *user == member).map(rank);
        own.is_some() && own == roles.iter().map(rank).max()
    }

    /// Whether `actor` may end the hold of `user`, for the device that joined at `joined`.
    pub(super) fn decide_end_of_hold(
        &self,
        store: &StoreRoster,
        actor: UserId,
        (user, joined): (UserId, Position),
        position: Position,
    ) -> Result<(), Denial> {
        require(
            self.has_member(store, user, position),
            Rejection::Superseded,
        )?;
        require(
            actor != user && self.may_end_holds(store, actor, position),
            Rejection::NotPermitted,
        )?;
        let confirmed = store.confirmed_device(user, position);
        require(
            confirmed.ok_or(Rejection::Unconfirmed)?.0 == joined,
            Rejection::KeysChanged,
        )?;
        require(self.is_on_hold(store, user, position), Denial::Unchanged)
    }

    /// Whether a confirmation of this user is about a hold, and not about a replacement code.
    pub(super) fn has_held(&self, store: &StoreRoster, user: UserId, position: Position) -> bool {
        store.latest_hold(user, position).is_some()
            && self.waiting_for(store, user, position) != Some(Waiting::KeysChanged)
    }

    /// Records the end of a member's hold, if the store has ended it.
    pub(super) fn end_hold(&mut self, store: &StoreRoster, user: UserId, position: Position) {
        if let Some(from) = self.unsettled_hold(store, user, position) {
            let until = Some(position);
            self.record.holds.push(user, Period { from, until });
        }
    }

    /// Records that a member who is alone needs no confirmation, so that she needs none from someone whom she
    /// adds. Every change to the circle begins with this.
    pub(super) fn settle_holds(&mut self, store: &StoreRoster, position: Position) {
        for &user in store.record.holds.0.keys() {
            if self.members.get(&user).is_some() && !self.is_on_hold(store, user, position) {
                self.end_hold(store, user, position);
            }
        }
    }
}

/// A device for whose keys a user can be confirmed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Claimant {
    /// Its [first id](StoreRoster::first_id).
    pub device: DeviceId,
    /// Where it joined.
    pub joined: Position,
    /// 24 digits that stand for its keys. They are the same on every device, so its user can read them out.
    pub safety_number: String,
}

impl Rosters {
    /// Whether the user of a device or a code was on hold in an audience at a position.
    pub fn is_on_hold(&self, device: DeviceId, audience: Audience, position: Position) -> bool {
        !self.store.record.holds.is_empty()
            && (self.store.principal(device))
                // A replacement code is no key of hers.
                .filter(|it| !it.is_for_another())
                .is_some_and(|it| self.is_user_on_hold(it.user, audience.circle(), position))
    }

    fn is_user_on_hold(&self, user: UserId, circle: Option<CircleId>, position: Position) -> bool {
        match circle.and_then(|it| self.circle(it)) {
            Some(circle) => circle.is_on_hold(&self.store, user, position),
            None => self.store.is_on_hold(user, position),
        }
    }

    /// Refuses a change by a device that is on hold. In a circle that has yet to confirm her, a user may still
    /// leave, do what an admin does from outside, and perhaps [confirm another](CircleRoster::may_end_holds).
    pub(super) fn check_is_confirmed(
        &self,
        author: DeviceId,
        audience: Audience,
        change: &Change,
        position: Position,
    ) -> Result<(), Denial> {
        let user = self.store.acting_user(author, position).ok();
        let Some(user) = user.filter(|_| self.is_on_hold(author, audience, position)) else {
            return Ok(());
        };
        let is_admin = self.store.is_admin_at(user, position);
        let is_open_to_her = match change {
            Change::Circle(CircleChange::Remove { users, .. }) => is_admin || users[..] == [user],
            Change::Circle(CircleChange::Confirm { user: other, .. }) => (audience.circle())
                .and_then(|it| self.circle(it))
                .is_some_and(|it| it.has_held(&self.store, *other, position)),
            Change::Recovery(_) => is_admin,
            Change::Store(_) | Change::Circle(_) | Change::Key(_) | Change::Snapshot(_) => false,
        };
        require(
            is_open_to_her && !self.store.is_on_hold(user, position),
            Rejection::Unconfirmed,
        )
    }

    /// The devices for which a user can be confirmed, in the order in which they joined.
    ///
    /// While she is on hold in the store, that is each one that has used a paper key of hers. Afterwards it is the
    /// one that an admin has confirmed. Without a hold it is the one that used her latest replacement code, if any has.
    pub fn claimants(&self, user: UserId) -> Vec<Claimant> {
        let store = &self.store;
        let mut devices = if store.is_on_hold(user, Self::NOW) {
            let devices = store.first_ids_of(user).into_iter();
            let devices = devices.filter_map(|it| store.principal(it));
            devices.map(|it| (it.span.from, it.keys)).collect()
        } else {
            let confirmed = store.confirmed_device(user, Self::NOW);
            Vec::from_iter(confirmed.or_else(|| store.replacement_keys(user)))
        };
        devices.sort_by_key(|(joined, _)| *joined);
        let claimant = |(joined, keys): (Position, PublicKeys)| {
            let hash = digest("safety number", &(self.id, user, keys));
            let (words, _) = hash.0.as_chunks();
            let group = |word: &[u8; 4]| format!("{:04}", u32::from_be_bytes(*word) % 10_000);
            Claimant {
                device: keys.id(),
                joined,
                safety_number: Vec::from_iter(words[..6].iter().map(group)).join("-"),
            }
        };
        devices.into_iter().map(claimant).collect()
    }

    /// The safety number that the device `viewer` shows for a user. A claimant always shows its own, so that
    /// nobody reads out a thief's. Any other device shows the latest claimant's.
    pub fn safety_number(&self, user: UserId, viewer: DeviceId) -> Option<String> {
        let viewer = self.store.first_id(viewer);
        let shown = (self.claimants(user).into_iter()).max_by_key(|it| it.device == viewer);
        shown.map(|it| it.safety_number)
    }
}
