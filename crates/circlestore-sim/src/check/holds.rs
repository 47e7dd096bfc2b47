//! A user whose last device is revoked gets no new key by her paper keys, and logs nothing, until she is confirmed.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, Change, CircleChange, CircleId, KeyChange, RosterChange, StoreChange, UserId,
};

use super::{Checker, members::Members};
use crate::violation::{Checked, ensure};

/// Who is on hold, worked out from the log.
#[derive(Clone, Default)]
pub struct ModelHolds {
    /// Where each audience's wait for each user's confirmation began.
    waiting: BTreeMap<(Audience, UserId), u64>,
    ever_held: BTreeSet<UserId>,
    /// Where an admin last confirmed each user.
    pub confirmed_at: BTreeMap<UserId, u64>,
    /// Who has been kept from a key, and not been confirmed since. If she is left alone, she may never get it.
    withheld: BTreeSet<(Audience, UserId)>,
}

impl ModelHolds {
    pub fn has(&self, audience: Audience, user: UserId) -> bool {
        self.waiting.contains_key(&(audience, user))
    }

    /// Whether a user has ever been on hold. Her device may have yet to read that it has ended.
    pub fn has_had(&self, user: UserId) -> bool {
        self.ever_held.contains(&user)
    }

    pub fn since(&self, audience: Audience, user: UserId) -> Option<u64> {
        self.waiting.get(&(audience, user)).copied()
    }

    /// Whether a circle has kept a key from a user whose hold has then ended with nobody to confirm her.
    pub fn has_lapsed(&self, audience: Audience, user: UserId) -> bool {
        self.withheld.contains(&(audience, user)) && !self.has(audience, user)
    }

    /// The store's come first.
    pub fn all(&self) -> Vec<(Audience, UserId)> {
        self.waiting.keys().copied().collect()
    }

    /// Takes the change at `position` by a device of `author`. `members` has taken it, and `had_devices` is from before.
    pub(super) fn follow(
        &mut self,
        members: &Members,
        had_devices: &BTreeSet<UserId>,
        (position, author): (u64, Option<UserId>),
        roster: &RosterChange,
    ) {
        match &roster.change {
            Change::Store(StoreChange::Revoke { .. }) => {
                let has_only_paper = |user: &&UserId| {
                    members.has_user(**user) && !members.devices.values().any(|it| it == *user)
                };
                let mut users = Vec::from_iter(had_devices.iter().filter(has_only_paper).copied());
                users.sort_by_key(|user| Some(*user) == author);
                for user in users {
                    let can_confirm = |it: &UserId| *it != user && !self.has(Audience::Store, *it);
                    let is_custodians_own = Some(user) == author && author == members.custodian;
                    if members.admins.iter().any(can_confirm)
                        && !is_custodians_own
                        && (self.has(Audience::Store, user)
                            || !members.has_something_with_a_rank(user))
                    {
                        self.waiting
                            .entry((Audience::Store, user))
                            .or_insert(position);
                        self.ever_held.insert(user);
                    }
                }
            }
            Change::Store(StoreChange::Confirm(device)) => {
                let user = members
                    .with_first_id(*device)
                    .next()
                    .and_then(|it| members.owner(it));
                self.confirmed_at.extend(user.map(|it| (it, position)));
                self.waiting
                    .retain(|(of, held), _| *of != Audience::Store || Some(*held) != user);
            }
            Change::Circle(CircleChange::Confirm { user, .. }) => {
                self.waiting.remove(&(roster.audience, *user));
                self.withheld.remove(&(roster.audience, *user));
            }
            Change::Key(KeyChange::Open(_))
            | Change::Circle(CircleChange::Create { .. } | CircleChange::Add { .. })
                if roster.audience != Audience::Store =>
            {
                let held = self
                    .waiting
                    .keys()
                    .filter(|(of, _)| [Audience::Store, roster.audience].contains(of));
                self.withheld
                    .extend(held.map(|(_, user)| (roster.audience, *user)));
            }
            _ => {}
        }
        self.waiting.retain(|(_, user), since| {
            members.has_user(*user) && members.keys_changed.get(user) < Some(since)
        });
        let in_store = self
            .waiting
            .iter()
            .filter(|((of, _), _)| *of == Audience::Store);
        let in_store = BTreeMap::from_iter(in_store.map(|((_, user), since)| (*user, *since)));
        for (circle, all) in &members.circles {
            let held = all
                .iter()
                .filter_map(|(user, _)| Some((*user, *in_store.get(user)?)));
            for (user, since) in held {
                self.waiting
                    .entry(((*circle).into(), user))
                    .or_insert(since);
            }
        }
        self.withheld.retain(|(audience, user)| {
            audience
                .circle()
                .is_some_and(|it| members.is_member(it, *user))
        });
        self.waiting.retain(|(audience, user), _| {
            audience.circle().is_none_or(|circle| {
                let is_company =
                    |(it, _): &(UserId, bool)| it != user && Some(*it) != members.custodian;
                members.is_member(circle, *user)
                    && (in_store.contains_key(user)
                        || members.circles[&circle].iter().any(is_company))
            })
        });
    }

    /// Whether `author` may end a user's hold in an audience.
    pub fn may_end(
        &self,
        members: &Members,
        author: UserId,
        audience: Audience,
        user: UserId,
    ) -> bool {
        let has_the_right = match audience.circle() {
            None => members.admins.contains(&author),
            Some(circle) => {
                !self.has(Audience::Store, user)
                    && self.confirmers(members, circle).contains(&author)
            }
        };
        has_the_right
            && author != user
            && self.has(audience, user)
            && !self.has(Audience::Store, author)
    }

    /// The confirmed managers, or else the confirmed members, or else all members.
    pub(super) fn confirmers(&self, members: &Members, circle: CircleId) -> Vec<UserId> {
        let all = Vec::from_iter(members.circles[&circle].iter().map(|(user, _)| *user));
        let mut confirmed = all.clone();
        confirmed.retain(|it| !self.has(circle.into(), *it) && Some(*it) != members.custodian);
        let mut managers = confirmed.clone();
        managers.retain(|it| members.user_manages(*it, circle));
        let choices = [managers, confirmed, all];
        choices
            .into_iter()
            .find(|it| !it.is_empty())
            .unwrap_or_default()
    }

    /// Whether a hold keeps a user from making a change.
    pub(super) fn forbids(&self, members: &Members, author: UserId, roster: &RosterChange) -> bool {
        let is_admin = members.admins.contains(&author);
        let is_open_to_her = match &roster.change {
            Change::Circle(CircleChange::Remove { users, .. }) => is_admin || users[..] == [author],
            Change::Circle(CircleChange::Confirm { user, .. }) => self.has(roster.audience, *user),
            Change::Recovery(_) => is_admin,
            _ => false,
        };
        self.has(Audience::Store, author) || self.has(roster.audience, author) && !is_open_to_her
    }
}

impl Checker {
    /// Whether a device's user was on hold at a position or later: in the store or this audience, or for `None` in any.
    pub(super) fn was_on_hold_since(
        &self,
        phone: usize,
        audience: Option<Audience>,
        position: u64,
    ) -> bool {
        let counts = |of: &Audience| *of == Audience::Store || audience.is_none_or(|it| it == *of);
        if self.members.holds.ever_held.is_empty() {
            return false;
        }
        let watched = &self.watched[phone];
        let user = (self.states_since(0).iter()).find_map(|(_, it)| it.owner(watched.ids[0]));
        (self.states_since(position).iter()).any(|(_, it)| {
            it.holds
                .waiting
                .keys()
                .any(|(of, held)| counts(of) && Some(*held) == user)
        })
    }

    /// Checks that the change which has just been followed wraps no key for anyone who is on hold.
    pub(super) fn check_withheld_keys(&self, position: u64, roster: &RosterChange) -> Checked {
        let Some(last) = self.log.last() else {
            return Ok(());
        };
        let author = self.members.owner(last.record.entry.author);
        for wrap in last.wraps.iter().map(|filed| &filed.wrap) {
            // Her codes and devices pass on to each other the keys that they have.
            let is_own = self.members.owner(wrap.recipient) == author;
            ensure!(
                is_own || !self.members.is_on_hold(wrap.recipient, wrap.audience),
                Secrecy,
                "at {position}, {} is given a key of {}, which has not confirmed it",
                wrap.recipient,
                wrap.audience
            );
        }
        let mut holds = self.members.holds.all().into_iter();
        if roster.change.opening().is_some() && holds.any(|(of, _)| of == roster.audience) {
            self.diary.count("key withheld from a user who is on hold");
        }
        Ok(())
    }
}
