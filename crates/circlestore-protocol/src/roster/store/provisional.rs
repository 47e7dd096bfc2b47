//! A **provisional** revocation is one that can still be taken back.
//!
//! It ends its users and devices at once, like any other. But its author does not have all their circles' keys, and
//! the members who do may have lost their phones. So the devices erase only their rows, and keep their keys until
//! [those members have shown theirs](crate::roster::shown_keys). A later entry **settles** the revocation.
//!
//! Using a replacement code is always such a revocation, since the new device knows nothing of its user's circles. Her old
//! devices can return once the new ones have been revoked in their turn.
//!
//! Reinstating turns it into a suspension that has ended. Each question about a position in between must keep its
//! answer, because a circle's changes of that time may be decided long afterwards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::StoreRoster;
use crate::{
    Change, CodeKind, Denial, DeviceId, Period, Position, Principal, Rejection, RosterChange,
    Rosters, StoreChange, UserId, denial::require, roster::snapshot,
};

/// A revocation that has been neither settled nor taken back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisional {
    /// The user who made it, or who made the replacement code.
    pub author: UserId,
    /// Whether a second admin consented to it. Taking it back then takes two as well.
    pub had_consent: bool,
    /// The devices and paper keys that it ended.
    pub ended: Vec<DeviceId>,
}

/// The provisional revocations, and what remains of those that were taken back.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::roster) struct Provisionals {
    open: BTreeMap<Position, Provisional>,
    /// The periods in which the keys of each reinstated user had been out of the store.
    absences: BTreeMap<UserId, Vec<Period>>,
}

impl StoreRoster {
    /// The revocations that can still be taken back, oldest first.
    pub fn provisional_revocations(&self) -> impl Iterator<Item = (Position, &Provisional)> {
        self.provisionals.open.iter().map(|(at, it)| (*at, it))
    }

    /// The revocation at a position, if it can still be taken back.
    pub fn provisional_at(&self, position: Position) -> Option<&Provisional> {
        self.provisionals.open.get(&position)
    }

    /// Where a device or a paper key was revoked, if that can still be taken back.
    pub fn provisionally_revoked_at(&self, id: DeviceId) -> Option<Position> {
        let principal = self.principal(id).filter(|it| it.is_lasting())?;
        (principal.span.until).filter(|at| self.provisional_at(*at).is_some())
    }

    /// The devices and paper keys that taking a revocation back would restore now. A later revocation of their user
    /// must be taken back first, and the devices that she has had by a replacement code must be revoked.
    pub fn reinstated_by(&self, revocation: Position) -> Vec<DeviceId> {
        let mut ended = Vec::from_iter(self.ended_at(revocation, |until| until == revocation));
        ended.retain(|it| !self.has_live_replacement(*it));
        ended
    }

    /// The same, once all that has been done.
    pub(in crate::roster) fn may_yet_return(
        &self,
        revocation: Position,
    ) -> impl Iterator<Item = DeviceId> {
        self.ended_at(revocation, |until| self.provisional_at(until).is_some())
    }

    fn has_live_replacement(&self, id: DeviceId) -> bool {
        self.principal(id).is_some_and(|it| {
            (self.user(it.user))
                .is_some_and(|user| user.span.until.is_none() && user.span.from > it.span.from)
        })
    }

    /// The provisional revocations of devices that could never return if this one were taken back, because their users
    /// would have their earlier keys again.
    pub(in crate::roster) fn forfeited_by(&self, revocation: Position) -> Vec<Position> {
        let span_of = |id: DeviceId| {
            let principal = self.principal(id)?;
            let span = self.user(principal.user)?.span_at(principal.span.from)?;
            Some((principal.user, span.from))
        };
        let returning = BTreeMap::from_iter(
            self.reinstated_by(revocation)
                .into_iter()
                .filter_map(span_of),
        );
        let is_later = |(user, from)| returning.get(&user).is_some_and(|it| *it < from);
        let all = self.provisional_revocations().map(|(at, _)| at);
        all.filter(|at| (self.may_yet_return(*at).filter_map(span_of)).any(is_later))
            .collect()
    }

    /// It leaves out those of an interlude, those of a user who has since had another device confirmed, and those whose
    /// span has ended where she may not `return_from`.
    fn ended_at(
        &self,
        revocation: Position,
        return_from: impl Fn(Position) -> bool,
    ) -> impl Iterator<Item = DeviceId> {
        let may_return = move |id: &DeviceId| {
            self.principal(*id).is_some_and(|it| {
                let span = (self.user(it.user))
                    .filter(|user| user.interlude_at(it.span.from).is_none())
                    .and_then(|user| user.span_at(it.span.from));
                it.span.until == Some(revocation)
                    && span.is_some_and(|span| span.until.is_none_or(&return_from))
                    && !self.was_confirmed_since(it.user, revocation)
            })
        };
        let ended = self.provisional_at(revocation).map(|it| &it.ended[..]);
        let ended = ended.unwrap_or_default().iter().copied();
        ended.filter(may_return)
    }

    /// Whether a user may take a revocation back, with a second admin's consent if it had that.
    pub fn may_reinstate(&self, user: UserId, revocation: Position) -> Result<(), Rejection> {
        let restored = self.reinstated_by(revocation);
        let is_replaced = |id: &DeviceId| self.has_live_replacement(*id);
        if restored.is_empty() && self.may_yet_return(revocation).any(|id| is_replaced(&id)) {
            return Err(Rejection::KeysChanged);
        }
        let open = (self.provisional_at(revocation))
            .filter(|_| !restored.is_empty())
            .ok_or(Rejection::Superseded)?;
        let is_hers = |id: &DeviceId| self.principal(*id).is_some_and(|it| it.user == user);
        match self.is_admin(user) || open.author == user && restored.iter().all(is_hers) {
            true => Ok(()),
            false => Err(Rejection::NotPermitted),
        }
    }

    /// The span in which a user was in the store at a position.
    pub(in crate::roster) fn span_of(&self, user: UserId, position: Position) -> Option<Period> {
        let span = self.user(user)?.span_at(position)?;
        (!self.was_absent(user, position)).then_some(span)
    }

    /// Whether a revocation that has since been taken back kept a user out of the store at a position.
    pub(in crate::roster) fn was_absent(&self, user: UserId, position: Position) -> bool {
        let span = || self.user(user)?.span_at(position);
        !self.absences_of(user).is_empty()
            && span().is_some_and(|it| self.absence_from(user, it, position).is_some())
    }

    /// The absence of one span's keys that holds a position. That around an interlude is none of the interlude's.
    fn absence_from(&self, user: UserId, span: Period, position: Position) -> Option<Period> {
        let mut absences = self.absences_of(user).iter().copied();
        absences.rfind(|it| it.holds(position) && it.from > span.from)
    }

    /// A user's period in a circle, cut to her span, if the keys that she was let in with were in the store at a position.
    pub(in crate::roster) fn counting_at(
        &self,
        user: UserId,
        period: Period,
        position: Position,
    ) -> Option<Period> {
        let span = self.user(user)?.span_for(period)?;
        Some(period.within(span))
            .filter(|it| it.holds(position) && self.absence_from(user, span, position).is_none())
    }

    /// Whether a user's loss of a device came while the keys that she was let into a circle with were out.
    pub(in crate::roster) fn is_of_an_interlude(
        &self,
        user: UserId,
        period: Period,
        loss: Position,
    ) -> bool {
        let absence = || self.absence_from(user, self.user(user)?.span_for(period)?, loss);
        !self.absences_of(user).is_empty() && absence().is_some_and(|it| it.from < loss)
    }

    /// Whether a period of its user's in a circle is one that a device or a code shares.
    pub(in crate::roster) fn shares(&self, principal: &Principal, period: Period) -> bool {
        let interlude = || self.user(principal.user)?.interlude_at(period.from);
        period.from >= principal.keys_since
            && (self.absences_of(principal.user).is_empty()
                || interlude().is_none_or(|it| it.holds(principal.span.from)))
    }

    /// The periods from a user's revocation until it was taken back.
    pub(in crate::roster) fn absences_of(&self, user: UserId) -> &[Period] {
        self.provisionals
            .absences
            .get(&user)
            .map_or(&[], Vec::as_slice)
    }

    pub(in crate::roster) fn reinstated_users(&self) -> impl Iterator<Item = UserId> {
        self.provisionals.absences.keys().copied()
    }

    pub(super) fn decide_settling(&self, revocation: Position) -> Result<(), Denial> {
        require(self.provisional_at(revocation).is_some(), Denial::Unchanged)
    }

    /// Whether a change keeps what it ends able to return.
    pub(in crate::roster) fn is_provisional(&self, roster: &RosterChange) -> bool {
        let is_replacement = |change| self.replacement_used_by(change).is_some();
        snapshot::is_provisional(roster)
            || self.rules().departures_await_shown_keys
                && matches!(&roster.change, Change::Store(change) if is_replacement(change))
    }

    fn replacement_used_by(&self, change: &StoreChange) -> Option<&Principal> {
        let StoreChange::Join { invite, .. } = change else {
            return None;
        };
        (self.principal(*invite)).filter(|it| it.code_kind() == Some(CodeKind::Replacement))
    }

    /// What a revocation would be kept as. It is asked before that is enacted.
    pub(in crate::roster) fn as_provisional(
        &self,
        author: DeviceId,
        revocation: &StoreChange,
    ) -> Option<Provisional> {
        let (author, had_consent) = match self.replacement_used_by(revocation) {
            Some(code) => {
                let maker = self.maker_of(code)?;
                (
                    maker,
                    self.binds_to_consent(maker) && self.is_protected(code.user),
                )
            }
            None => {
                let author = self.acting_user(author, Rosters::NOW).ok()?;
                (author, self.has_consent(author, revocation))
            }
        };
        let mut ended = Vec::from_iter(self.revoked_by(revocation));
        ended.retain(|it| self.is_live_and_lasting(*it));
        (!ended.is_empty()).then_some(Provisional {
            author,
            had_consent,
            ended,
        })
    }

    pub(in crate::roster) fn keep_provisional(&mut self, position: Position, it: Provisional) {
        self.provisionals.open.insert(position, it);
    }

    pub(super) fn settle(&mut self, revocation: Position) {
        self.provisionals.open.remove(&revocation);
        let reinstating = crate::Motion::Reinstate(revocation);
        self.consent.end_proposals(|it| it.motion == reinstating);
    }

    /// An admin or a keeper who was out of the store must be appointed again, so that the line of signers shows it.
    pub(super) fn reinstate(&mut self, revocation: Position, position: Position) {
        let restored = self.reinstated_by(revocation);
        for (user, absence) in self.reopen_spans(&restored, position) {
            let absences = self.provisionals.absences.entry(user).or_default();
            absences.push(absence);
            let user = self.user_mut(user);
            // A replacement's devices had her rights until they were revoked.
            let ends = user.spans().filter_map(|it| it.until);
            for lost in Vec::from_iter(ends.filter(|it| *it > absence.from).chain([absence.from])) {
                user.regain_rights(lost, position);
            }
        }
        if self.may_yet_return(revocation).next().is_none() {
            self.settle(revocation);
        }
        for &id in &restored {
            self.live += 1;
            if self.principal(id).is_some_and(|it| !it.is_device()) {
                self.unused.insert(id);
            }
            self.lift_hold(id, position);
        }
        // They lack the keys that were made meanwhile, and a paper key cannot ask. The next ones lead back to those.
        self.close_epochs_of_owners(restored, position);
    }

    /// Makes these count as suspended from their revocation until `position`. Returns the users who were out meanwhile.
    fn reopen_spans(&mut self, restored: &[DeviceId], position: Position) -> Vec<(UserId, Period)> {
        let until = Some(position);
        let mut owners = BTreeMap::new();
        for &id in restored {
            if let Some(principal) = self.principals.get_mut(id)
                && let Some(from) = principal.span.until.take()
            {
                owners.insert(principal.user, principal.span.from);
                self.consent.suspend_for(id, Period { from, until });
            }
        }
        let absence = |(user, enrolled)| {
            let from = self.user_mut(user).return_to(enrolled)?;
            Some((user, Period { from, until }))
        };
        owners.into_iter().filter_map(absence).collect()
    }

    /// This roster with the spans reopened that `later` shows to have been reinstated after `known`, if any are.
    pub(super) fn with_reinstatements_of(&self, later: &Self, known: Position) -> Option<Self> {
        let mut reopened: Option<Self> = None;
        for (revocation, _) in self.provisional_revocations() {
            for id in self.may_yet_return(revocation) {
                let end = (later.consent.suspensions.of(id).iter())
                    .find_map(|it| it.until.filter(|_| it.from == revocation));
                if let Some(end) = end.filter(|it| *it > known) {
                    (reopened.get_or_insert_with(|| self.clone())).reopen_spans(&[id], end);
                }
            }
        }
        reopened
    }
}

impl Provisionals {
    /// Whether changes after the position `known` can have made these of `earlier`. A snapshot must not make a
    /// settled revocation provisional again.
    pub(super) fn continue_from(&self, earlier: &Self, known: Position) -> bool {
        let was_open =
            |(at, it): (&Position, &Provisional)| *at > known || earlier.open.get(at) == Some(it);
        let continues = |user: &UserId| {
            let [now, was] =
                [self, earlier].map(|it| it.absences.get(user).map_or(&[][..], |it| it));
            now.strip_prefix(was).is_some_and(|new| {
                (new.iter()).all(|it| it.from > known || earlier.open.contains_key(&it.from))
            })
        };
        self.open.iter().all(was_open)
            && (self.absences.keys().chain(earlier.absences.keys())).all(continues)
    }
}
