//! Taking a removal or a revocation back, as far as one circle goes.
//!
//! That is possible until a remaining member opens an epoch. Nothing can have been written to the circle until then,
//! so those who return read only what they could before. They bring the circle's keys themselves.

use super::{CircleRoster, Membership};
use crate::{Denial, DeviceId, Period, Position, Rejection, Role, Rosters, StoreRoster, UserId};

/// A removal that can still be taken back.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OpenRemoval {
    /// Where it is in the log.
    pub position: Position,
    /// The user who made it.
    pub author: UserId,
    /// Those who would return.
    pub users: Vec<UserId>,
}

impl CircleRoster {
    /// The removals that a user could take back now.
    pub fn removals_open_to(&self, store: &StoreRoster, user: UserId) -> Vec<OpenRemoval> {
        let ends = (self.members.iter()).filter_map(|(_, it)| it.periods.last()?.until);
        let ends = std::collections::BTreeSet::from_iter(ends).into_iter();
        (ends.filter_map(|at| self.decide_return(store, user, at, Rosters::NOW).ok())).collect()
    }

    /// A leave is taken back by its user, and an admin's removal of others by an admin who is not among them.
    pub(super) fn decide_return(
        &self,
        store: &StoreRoster,
        actor: UserId,
        removal: Position,
        position: Position,
    ) -> Result<OpenRemoval, Denial> {
        let newest = self.record.epochs.iter().next_back();
        if !store.rules_at(removal).departures_await_shown_keys
            || newest.is_none_or(|it| it.span.from > removal)
        {
            return Err(Rejection::Superseded.into());
        }
        let returning = self.returning(store, removal, position);
        let remover = (returning.first())
            .and_then(|it| self.remover_of(*it, removal))
            .and_then(|it| Some(store.principal(it)?.user))
            .ok_or(Rejection::Superseded)?;
        let may = match self
            .periods(remover)
            .iter()
            .any(|it| it.until == Some(removal))
        {
            true => actor == remover,
            false => {
                store.is_admin_at(remover, removal)
                    && store.is_admin_at(actor, position)
                    && !returning.contains(&actor)
            }
        };
        crate::denial::require(may, Rejection::NotPermitted).map(|()| OpenRemoval {
            position: removal,
            author: remover,
            users: returning,
        })
    }

    /// Where a reinstated user had been revoked, if the circle opened an epoch while she was out. She then has no place in
    /// it, since its members have gone on without her. An admin could otherwise let her read what they have written.
    /// The same goes for a place that was kept for an invite which has since been renewed.
    pub(in crate::roster) fn left_behind_at(
        &self,
        store: &StoreRoster,
        user: UserId,
        position: Position,
    ) -> Option<Position> {
        let period = self.period_at(user, position)?;
        if let Some(renewal) = store.renewal_after(user, period.from) {
            return Some(renewal).filter(|it| *it <= position);
        }
        let absence = self.absence_that_ends(store, user, period)?;
        absence.had_ended_by(position).then_some(absence.from)
    }

    /// A membership period, ended at the revocation if its user has been left behind.
    pub(in crate::roster) fn cut_to_revocation(
        &self,
        store: &StoreRoster,
        user: UserId,
        period: Period,
    ) -> Period {
        let until = (store.renewal_after(user, period.from))
            .or_else(|| Some(self.absence_that_ends(store, user, period)?.from));
        period.within(Period { until, ..period })
    }

    fn absence_that_ends(
        &self,
        store: &StoreRoster,
        user: UserId,
        period: Period,
    ) -> Option<Period> {
        store.absences_of(user).iter().copied().find(|absence| {
            let opened = (absence.until).and_then(|it| self.record.epochs.opening_before(it));
            period.holds(absence.from) && opened > Some(absence.from)
        })
    }

    /// Ends the periods of those who were left behind, before a snapshot can forget the epoch that shows it. Every change
    /// to the circle begins with this.
    pub(super) fn drop_those_left_behind(&mut self, store: &StoreRoster, position: Position) {
        let is_renewed = |user: &UserId| {
            (self.period_at(*user, position))
                .is_some_and(|it| store.is_from_an_ended_invite(*user, it, position))
        };
        let renewed = Vec::from_iter(self.members.keys().copied().filter(is_renewed));
        if !renewed.is_empty() {
            self.close_epoch_after_losses(store, position);
        }
        for &user in &renewed {
            self.members.get_or_default(user).pass = None;
        }
        for user in store.reinstated_users().chain(renewed) {
            if self.left_behind_at(store, user, position).is_some() {
                self.touched.push(user);
                let membership = self.members.get_or_default(user);
                membership.end_managing(position);
                membership.end_read_only(position);
                if let Some(period) = membership.periods.last_mut() {
                    period.until = Some(position);
                }
            }
        }
    }

    /// The device that removed a user at a position.
    pub(in crate::roster) fn remover_of(
        &self,
        user: UserId,
        removal: Position,
    ) -> Option<DeviceId> {
        let mut removals = self.removals(user).iter();
        removals.find(|(_, at)| *at == removal).map(|(it, _)| *it)
    }

    /// The members whom a removal took out, who still have the keys with which they had their places, and whom nobody
    /// has removed again.
    fn returning(&self, store: &StoreRoster, removal: Position, position: Position) -> Vec<UserId> {
        let before = Position(removal.0.saturating_sub(1));
        let may_return = |user: UserId, membership: &Membership| {
            let last = membership.periods.last();
            let Some(last) = last.filter(|it| it.until == Some(removal)) else {
                return false;
            };
            // A device that has come by a paper key needs the word of the members who stayed.
            let needs_confirming = || {
                store.confirmed_at(user, position) > Some(last.from)
                    && self
                        .members(store, position)
                        .any(|it| store.custodian() != Some(it))
            };
            self.has_member(store, user, before)
                && store.has_user(user, position)
                && (store.counting_at(user, Period::starting(last.from), position)).is_some()
                && membership.removals.iter().all(|(_, at)| *at <= removal)
                && !needs_confirming()
        };
        let members = self.members.iter();
        (members.filter_map(|(user, it)| may_return(*user, it).then_some(*user))).collect()
    }

    /// Gives them their places again, in the roles that they had, and returns them.
    pub(super) fn enact_return(
        &mut self,
        store: &StoreRoster,
        author: DeviceId,
        removal: Position,
        position: Position,
    ) -> Vec<UserId> {
        let returning = self.returning(store, removal, position);
        for &user in &returning {
            let role: Role = self.members[&user].role(false, Position(removal.0 - 1));
            self.admit(user, role, author, position);
        }
        returning
    }
}
