//! Who needs a [`Pass`] to enter a circle, and whether she has shown it.
//!
//! Someone who is added before she joins gets in by her invite alone only while its maker is a member,
//! who has the key anyway. Otherwise her place is barred until she enters with the pass.

use super::{CircleRoster, Period, Rosters, StoreRoster};
use crate::{
    Change, CircleChange, CircleId, Denial, DeviceId, Pass, PassRecord, Position, Rejection,
    RosterChange, Signature, UserId, Wrap, denial::require,
};

impl CircleRoster {
    /// The pass that a user must show to enter, if her place is barred.
    pub fn awaited_pass(&self, user: UserId) -> Option<&PassRecord> {
        let pass = self.members.get(&user)?.pass.as_deref();
        pass.filter(|_| self.is_barred(user, Rosters::NOW))
    }

    /// Whether a user's place at a position is one that makes her no member.
    pub(super) fn is_barred(&self, user: UserId, position: Position) -> bool {
        let barred = self.members.get(&user).map_or(&[][..], |it| &it.barred);
        !barred.is_empty()
            && (self.period_at(user, position)).is_some_and(|it| barred.contains(&it.from))
    }

    /// Where a user's latest pass in a period was made, if she had to show it.
    pub(super) fn pass_made_at(&self, user: UserId, period: Period) -> Option<Position> {
        let positions = self.members.get(&user)?.barred.iter().copied();
        let latest = positions.filter(|at| period.holds(*at)).max();
        latest.filter(|_| self.is_barred(user, period.from))
    }

    fn has_maker_of_invite(&self, store: &StoreRoster, user: UserId, position: Position) -> bool {
        let maker = store
            .invite_at(user, position)
            .and_then(|code| store.maker_of(code));
        maker.is_some_and(|maker| self.has_member(store, maker, position))
    }

    /// A place that was kept for an earlier invite is still listed until the circle's next change, and is none.
    fn has_place(&self, store: &StoreRoster, user: UserId, position: Position) -> bool {
        (self.period_at(user, position))
            .is_some_and(|it| !store.is_from_an_ended_invite(user, it, position))
    }

    /// Those to whom an add gives a new place that is barred. This is asked before the add is applied,
    /// so an inviter who comes in with the same add does not count.
    pub(super) fn barred_by_add(
        &self,
        store: &StoreRoster,
        passes: &[PassRecord],
        position: Position,
    ) -> Vec<UserId> {
        let is_barred = |user: &UserId| {
            !self.has_place(store, *user, position)
                && !self.has_maker_of_invite(store, *user, position)
        };
        passes.iter().map(|it| it.user).filter(is_barred).collect()
    }

    /// Follows an add, with its passes and what [`Self::barred_by_add`] gave.
    pub(super) fn note_passes(
        &mut self,
        store: &StoreRoster,
        passes: &[PassRecord],
        barred: &[UserId],
        position: Position,
    ) {
        for pass in passes {
            let is_a_later_one = store.rules_at(position).later_passes_are_recorded
                && (self.period_at(pass.user, position)).is_some_and(|it| it.from < position);
            let membership = self.members.get_or_default(pass.user);
            membership.pass = Some(pass.clone().into());
            if is_a_later_one {
                membership.note_later_pass(position);
            }
        }
        for user in barred {
            self.members.get_or_default(*user).barred.push(position);
        }
    }

    /// Whether an add after the horizon may have had a pass for a user. Whoever reads such an add
    /// must know who made her invite. A removal drops the pass, so any period that has ended counts.
    pub(super) fn remembers_a_pass_of(&self, user: UserId) -> bool {
        self.members.get(&user).is_some_and(|membership| {
            let mut periods = self.periods(user).iter();
            periods.any(|it| {
                it.from > self.record.horizon && (membership.pass.is_some() || it.until.is_some())
            })
        })
    }

    /// Follows a removal. A member who leaves must not come back with an invite that she made.
    pub(super) fn bar_invites_of_outsiders(&mut self, store: &StoreRoster, position: Position) {
        let is_exposed = |user: &UserId| {
            store.is_invited(*user, position)
                && !self.is_barred(*user, position)
                && !self.has_maker_of_invite(store, *user, position)
        };
        let with_passes = self.members.iter().filter(|(_, it)| it.pass.is_some());
        let exposed: Vec<_> = with_passes
            .map(|(user, _)| *user)
            .filter(is_exposed)
            .collect();
        for user in exposed {
            let from = self.period_at(user, position).map(|it| it.from);
            self.members.get_or_default(user).barred.extend(from);
            self.touched.push(user);
        }
    }
}

impl Rosters {
    /// Whether a user holds an unused invite, and so cannot be added without a pass.
    pub fn is_invited(&self, user: UserId) -> bool {
        self.store.is_invited(user, Self::NOW)
    }

    /// Whether it is an add, and its circle awaits another pass than the one that it has for some user.
    pub(crate) fn awaits_another_pass(&self, roster: &RosterChange) -> bool {
        let circle = roster.audience.circle().and_then(|it| self.circle(it));
        let (Some(circle), Change::Circle(CircleChange::Add { passes, .. })) =
            (circle, &roster.change)
        else {
            return false;
        };
        (passes.iter()).any(|pass| {
            circle
                .awaited_pass(pass.user)
                .is_some_and(|it| it.keys != pass.keys)
                && circle.has_place(&self.store, pass.user, Self::NOW)
        })
    }

    /// Those of an add's users who get the circle's key with it.
    pub(crate) fn let_in(
        &self,
        circle: CircleId,
        users: &[UserId],
        passes: &[PassRecord],
        position: Position,
    ) -> Vec<UserId> {
        let Some(roster) = self.circle(circle) else {
            return users.to_vec();
        };
        let barred = roster.barred_by_add(&self.store, passes, position);
        let will_be_barred = |user: UserId| {
            roster.is_barred(user, position) && roster.has_place(&self.store, user, position)
                || barred.contains(&user)
        };
        users
            .iter()
            .copied()
            .filter(|it| !will_be_barred(*it))
            .filter(|it| !roster.is_on_hold(&self.store, *it, position))
            .collect()
    }

    pub(super) fn check_passes(
        &self,
        users: &[UserId],
        passes: &[PassRecord],
        position: Position,
    ) -> Result<(), Denial> {
        let is_sound =
            |it: &PassRecord| users.contains(&it.user) && it.wrap.bytes.len() <= Wrap::BYTES;
        let is_in_order = passes.is_sorted_by(|a, b| a.user < b.user);
        require(is_in_order && passes.iter().all(is_sound), Denial::Invalid)?;
        let mut invited = users
            .iter()
            .filter(|it| self.store.is_invited(**it, position));
        let has_pass = |user: &UserId| passes.binary_search_by_key(user, |it| it.user).is_ok();
        require(invited.all(has_pass), Denial::Stale)
    }

    /// Decides whether a device's user may enter, and returns her.
    pub(super) fn check_entering(
        &self,
        author: DeviceId,
        circle: CircleId,
        proof: Signature,
        position: Position,
    ) -> Result<UserId, Denial> {
        let user = self.store.acting_user(author, position)?;
        let roster = self.circle(circle).ok_or(Rejection::AccessLost)?;
        require(
            !roster.has_member(&self.store, user, position),
            Denial::Unchanged,
        )?;
        let pass = (roster.awaited_pass(user))
            .filter(|_| roster.has_place(&self.store, user, position))
            .ok_or(Rejection::AccessLost)?;
        let is_shown = pass
            .keys
            .signed(Pass::proof(self.id, circle, author), proof);
        require(is_shown, Rejection::NotPermitted).map(|()| user)
    }
}
