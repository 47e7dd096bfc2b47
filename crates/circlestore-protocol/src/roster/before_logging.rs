//! The rules that a relay applies to a roster change, and that readers do not check again.
//!
//! Each needs rosters that a reader may not have, as they were just before the change. They guard against
//! mistakes, races and a single user, and not against a dishonest relay. Since no reader's verdict depends on
//! them, they can be tightened without a new format.

use super::{PrincipalKind, Rosters, snapshot};
use crate::{
    Change, CircleChange, Denial, DeviceId, Invitee, Position, Rejection, RosterChange,
    StoreChange, UserId, denial::require,
};

impl Rosters {
    /// Whether a change that [may stand](Self::decide) should be logged now.
    ///
    /// One that is given back to a restored log has taken effect before, so it passes the rules against races and
    /// mistakes. The others hold for it too, since its author could pass a new change off as a lost one.
    pub fn check_before_logging(
        &self,
        author: DeviceId,
        roster: &RosterChange,
    ) -> Result<(), Denial> {
        // The other admins would believe that their circles' tables are safe.
        let has_a_gap = self.store.rules().consent_covers_migrations
            && snapshot::requires_consent(&roster.change)
            && !snapshot::covers_migrations(roster);
        require(!has_a_gap, Denial::Invalid)?;
        if roster.returned.is_none() {
            self.check_races(author, roster)?;
        }
        self.store.check_room(&roster.change)?;
        require(
            !self.takes_a_circle_alone(roster.actor(author), roster),
            Rejection::NeedsConsent,
        )?;
        require(
            roster.returned.is_some() || !self.would_destroy(author, roster),
            Rejection::WouldDestroy,
        )
    }

    /// Refuses a change that would do more than its author could know.
    fn check_races(&self, author: DeviceId, roster: &RosterChange) -> Result<(), Denial> {
        if let Change::Store(StoreChange::Join { invite, .. }) = roster.change {
            require(!self.would_erase_by_use(invite), Rejection::WouldDestroy)?;
        }
        if let Some((_, devices)) = roster.change.shuts_out() {
            let is_stale = self.store.has_new_guest(author, devices, roster.store_seen);
            require(!is_stale, Denial::Stale)?;
        }
        if let Change::Store(change @ StoreChange::Revoke { .. }) = &roster.change
            && !snapshot::is_provisional(roster)
        {
            require(
                !self.must_be_provisional(author, change, |_| true),
                Denial::Stale,
            )?;
        }
        require(!self.appoints_behind_a_code(author, roster), Denial::Stale)?;
        require(!self.has_a_pass_with_an_old_key(roster), Denial::Stale)?;
        require(!self.takes_last_keys_unawares(roster), Denial::Stale)
    }

    /// Whether an add has crossed an opening. Whoever enters with its pass would count as having the key of
    /// the add's position, and the last member who really has that could leave.
    fn has_a_pass_with_an_old_key(&self, roster: &RosterChange) -> bool {
        let Change::Circle(CircleChange::Add { passes, .. }) = &roster.change else {
            return false;
        };
        let newest = self.epochs(roster.audience).and_then(|it| it.newest());
        passes.iter().any(|it| Some(it.wrap.epoch) != newest)
    }

    /// Whether a removal takes the last members whom a circle relies on, and its author had not read all
    /// that has made it so. Her device rejects it once it has.
    fn takes_last_keys_unawares(&self, roster: &RosterChange) -> bool {
        let circle = roster.audience.circle().and_then(|it| self.circle(it));
        let (Some(circle), Some(users)) = (circle, carefully_removed(roster)) else {
            return false;
        };
        let has_read_all = roster.seen == circle.record.chain.head()
            && roster.store_seen >= self.store.record.chain.last();
        !has_read_all && circle.relies_on(&self.store, users)
    }

    /// Whether a change must not erase a circle, and only other users' devices would keep that. A log that may
    /// lack its end cannot tell whether those are still there.
    pub fn counts_on_other_members(&self, author: DeviceId, roster: &RosterChange) -> bool {
        let stays = |removed: &[UserId]| {
            self.store.acting_user(author, Self::NOW).is_ok_and(|it| {
                !removed.contains(&it) && self.role(it, roster.audience, Self::NOW).is_some()
            })
        };
        let is_such = match roster.change {
            Change::Store(StoreChange::Join { invite, .. }) => {
                self.safely_replaced(invite).is_some()
            }
            Change::Store(_)
            | Change::Circle(_)
            | Change::Key(_)
            | Change::Snapshot(_)
            | Change::Recovery(_) => carefully_removed(roster).is_some_and(|users| !stays(users)),
        };
        is_such && roster.returned.is_none()
    }

    /// Whether a removal leaves its author the only one of the members that a circle had at `since`. A log that may
    /// lack its end from there cannot tell whether she is still one herself.
    pub fn counts_on_its_author(
        &self,
        author: DeviceId,
        roster: &RosterChange,
        since: Position,
    ) -> bool {
        let circle = roster.audience.circle().and_then(|it| self.circle(it));
        let (Some(circle), Some((author, users))) = (circle, self.new_removal(author, roster))
        else {
            return false;
        };
        let (removed, staying): (Vec<_>, Vec<_>) = (circle.members(&self.store, since))
            .filter(|it| *it != author && circle.has_member(&self.store, *it, Self::NOW))
            .partition(|it| users.contains(it));
        !removed.is_empty() && staying.is_empty()
    }

    /// Whether it names anyone else. Those who stay may all be out too. Someone who is no member counts, since her
    /// add may be among the lost changes, and a removal would supersede that.
    pub fn counts_on_those_who_stay(&self, author: DeviceId, roster: &RosterChange) -> bool {
        (self.new_removal(author, roster))
            .is_some_and(|(author, users)| users.iter().any(|it| *it != author))
    }

    /// The user who makes a new removal, and those whom it names. An admin's that may erase the circle counts on nobody.
    fn new_removal<'a>(
        &self,
        author: DeviceId,
        roster: &'a RosterChange,
    ) -> Option<(UserId, &'a [UserId])> {
        let Change::Circle(CircleChange::Remove { users, destroy, .. }) = &roster.change else {
            return None;
        };
        let author = self.store.acting_user(author, Self::NOW).ok()?;
        let is_exempt = roster.returned.is_some() || (*destroy && self.store.is_admin(author));
        (!is_exempt).then_some((author, users))
    }

    /// Whether a code was made not to erase a circle, and using it now would.
    fn would_erase_by_use(&self, code: DeviceId) -> bool {
        self.safely_replaced(code)
            .is_some_and(|user| self.relies_on(user))
    }

    /// Whose devices a code replaces, if it was made not to erase a circle.
    pub fn safely_replaced(&self, code: DeviceId) -> Option<UserId> {
        if let PrincipalKind::Invite { invitee, .. } = &self.store.principal(code)?.kind
            && let Invitee::SafeReplacement { user } = **invitee
        {
            return Some(user);
        }
        None
    }
}

/// Whom a change takes out of a circle, if it is a removal that must not erase that.
fn carefully_removed(roster: &RosterChange) -> Option<&[UserId]> {
    if let Change::Circle(CircleChange::Remove {
        users,
        destroy: false,
        ..
    }) = &roster.change
    {
        return Some(users);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Audience, Epoch, Identity, Wrap, codec::encode, limits};

    #[test]
    fn a_store_takes_no_more_devices_and_codes_than_one_opening_can_reach() {
        let keys = Identity::from_seed([1; 32]).keys();
        let link = RosterChange {
            audience: Audience::Store,
            seen: Default::default(),
            store_seen: Default::default(),
            first_keys: Vec::new(),
            change: Change::Store(StoreChange::Invite {
                keys,
                expires: 0,
                invitee: Invitee::OwnDevice,
            }),
            returned: None,
        };
        let mut rosters = Rosters::new(keys.store());
        let verdicts = [limits::STORE_PRINCIPALS - 1, limits::STORE_PRINCIPALS].map(|live| {
            rosters.store.live = live;
            rosters.check_before_logging(keys.id(), &link)
        });
        assert_eq!(verdicts, [Ok(()), Err(Rejection::TooManyDevices.into())]);

        let wrap = Wrap {
            audience: Audience::Store,
            epoch: Epoch(u32::MAX),
            recipient: keys.id(),
            bytes: vec![0; Wrap::BYTES].into(),
        };
        let wraps = limits::STORE_PRINCIPALS * encode(&wrap).len();
        assert!(wraps + (64 << 10) <= limits::MESSAGE_BYTES, "{wraps}");
    }
}
