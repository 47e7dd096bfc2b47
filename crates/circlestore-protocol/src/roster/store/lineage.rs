//! The devices and paper keys that descend from a device or a code.
//!
//! Whoever holds a device can link more, print paper keys and copy it, and whoever holds a code can
//! use it. A revocation that left those out would shut nobody out.

use std::collections::BTreeSet;

use super::StoreRoster;
use crate::{CodeKind, DeviceId, Motion, Position, Principal, Rosters, StoreChange, UserId};

impl StoreRoster {
    /// The devices of its own user through which a device or a code came in, the nearest first.
    pub(crate) fn own_ancestors(&self, id: DeviceId) -> impl Iterator<Item = DeviceId> {
        let parent = move |id: &DeviceId| {
            let child = self.principal(*id)?;
            let parent = child.maker().or_else(|| self.linked_by(*id))?;
            let it = self.principal(parent)?;
            (it.user == child.user && it.span.from < child.span.from).then_some(parent)
        };
        std::iter::successors(parent(&id), parent)
    }

    /// A device or a code, and those of its user's that have signed for it in turn. It ends with the first code
    /// whose maker had seen fewer than `length` of the store's changes.
    pub(in crate::roster) fn sponsors_since(
        &self,
        id: DeviceId,
        length: u64,
    ) -> impl Iterator<Item = DeviceId> {
        std::iter::successors(Some(id), move |id| {
            let principal = self.principal(*id).filter(|it| !it.is_for_another())?;
            let sponsor = principal.sponsor()?;
            let is_older = self.principal(sponsor)?.span.from < principal.span.from;
            (is_older && principal.made_after().is_none_or(|it| it >= length)).then_some(sponsor)
        })
    }

    /// What a revocation by `author` must name beside `named`, in order to end all that descends from them.
    ///
    /// It spares those in `keep`, those that outrank the author, the author, and the devices through which the author came in, each with
    /// its own descendants. It also spares the paper keys that a named device made, if their user would
    /// have nothing else left: that is what she printed them for.
    pub fn lineage(
        &self,
        author: DeviceId,
        named: &[DeviceId],
        keep: &[DeviceId],
    ) -> Vec<DeviceId> {
        let mut spared = BTreeSet::from_iter(keep.iter().copied());
        let line = std::iter::successors(Some(author), |device| self.linked_by(*device));
        // Each came in after the one before it, unless a snapshot is false.
        spared.extend(line.take(self.siblings(author).len()));
        let admins = self.current_admins().flat_map(|it| self.principals_of(it));
        spared.extend(
            admins
                .map(|(id, _)| id)
                .filter(|it| self.outranks(*it, author)),
        );
        let roots = Vec::from_iter(named.iter().copied().filter(|it| *it != author));
        let found = self.descendants(&roots, &spared);
        let named = BTreeSet::from_iter(named);
        let remains = |id: &DeviceId| {
            self.is_live_and_lasting(*id) && !named.contains(id) && !found.contains(id)
        };
        let is_last_way_in = |it: &Principal| {
            let mut others = self.user(it.user).into_iter().flat_map(|it| &it.principals);
            it.maker().is_some_and(|maker| named.contains(&maker)) && !others.any(remains)
        };
        let ends =
            |id: &DeviceId| !named.contains(id) && !self.principal(*id).is_some_and(is_last_way_in);
        let own = Vec::from_iter(found.iter().copied().filter(ends));
        let mut guests = self.guests(author, &roots, &spared);
        guests.retain(|id| !named.contains(id) && !found.contains(id));
        let all = [&own[..], &Vec::from_iter(guests)].concat();
        // A thief must not be able to make his own revocation wait for a second admin, by inviting many.
        let needs_consent = |more: &[DeviceId]| {
            let (users, devices) = (Vec::new(), [&roots, more].concat());
            self.needs_consent(author, &StoreChange::Revoke { users, devices })
        };
        if all.len() > own.len() && needs_consent(&all) && !needs_consent(&own) {
            return own;
        }
        all
    }

    /// The live devices and paper keys of other users that came in through these codes, if `author` is an
    /// admin. Whoever used a code that is being cancelled had no right to invite anyone.
    ///
    /// A named device has no guests. It has mostly been its user's, and she has invited her colleagues with it.
    fn guests(
        &self,
        author: DeviceId,
        named: &[DeviceId],
        spared: &BTreeSet<DeviceId>,
    ) -> BTreeSet<DeviceId> {
        let may_have_invited = |id: &DeviceId| {
            self.principal(*id).is_some_and(|it| {
                !it.is_device() && it.span.until.is_some() && self.was_ever_admin(it.user)
            })
        };
        let mut codes = Vec::from_iter(named.iter().copied().filter(may_have_invited));
        let is_admin = (self.acting_user(author, Rosters::NOW)).is_ok_and(|it| self.is_admin(it));
        if codes.is_empty() || !is_admin {
            return BTreeSet::new();
        }
        let mut invites = Vec::from_iter(self.principals().filter(|(_, it)| it.is_for_another()));
        let mut makers = self.all_descendants(&codes, spared);
        let mut guests = BTreeSet::new();
        while !makers.is_empty() {
            let is_theirs =
                |(_, it): &mut (_, &Principal)| it.maker().is_some_and(|it| makers.contains(&it));
            codes = invites
                .extract_if(.., is_theirs)
                .map(|(id, _)| id)
                .collect();
            makers = self.all_descendants(&codes, spared);
            guests.extend(makers.iter().filter(|it| self.is_live_and_lasting(**it)));
        }
        guests
    }

    /// As [`Self::has_new_descendant`], for guests.
    pub(in crate::roster) fn has_new_guest(
        &self,
        author: DeviceId,
        named: &[DeviceId],
        seen: Position,
    ) -> bool {
        let is_new = |id: &DeviceId| self.principal(*id).is_some_and(|it| it.span.from > seen);
        self.guests(author, named, &BTreeSet::new())
            .iter()
            .any(is_new)
    }

    /// The devices that whoever is named in a revocation can have used. That includes those which have ended already: a
    /// thief can link one, use it, and sign it out.
    pub fn devices_at_hand_to(&self, users: &[UserId], devices: &[DeviceId]) -> Vec<DeviceId> {
        let mut all = BTreeSet::from_iter(devices.iter().copied());
        let siblings = devices
            .iter()
            .filter_map(|it| self.user(self.principal(*it)?.user));
        let siblings = siblings.flat_map(|it| &it.principals).copied();
        let spared = siblings.filter(|it| self.is_live_and_lasting(*it) && !all.contains(it));
        all.extend(self.all_descendants(devices, &spared.collect()));
        all.extend(
            users
                .iter()
                .flat_map(|it| self.principals_of(*it))
                .map(|(id, _)| id),
        );
        all.retain(|it| self.principal(*it).is_some_and(Principal::is_device));
        Vec::from_iter(all)
    }

    /// The users whose present keys came by an invite or a replacement code from one of these devices, the latest first.
    /// A snapshot may have forgotten codes that were used before its horizon.
    pub fn users_let_in_by(&self, makers: &[DeviceId]) -> Vec<UserId> {
        let mut owners = makers.iter().filter_map(|it| self.principal(*it));
        if !owners.any(|it| self.was_ever_admin(it.user)) {
            return Vec::new();
        }
        let makers = BTreeSet::from_iter(makers);
        let came_by = |(_, code): (_, &Principal)| {
            code.maker()
                .filter(|it| code.is_for_another() && makers.contains(it))?;
            let span = self.user(code.user)?.span;
            (span.until.is_none() && code.span.until == Some(span.from))
                .then_some((span.from, code.user))
        };
        let users = BTreeSet::from_iter(self.principals().filter_map(came_by));
        users.into_iter().rev().map(|(_, user)| user).collect()
    }

    /// The live paper keys that these devices have made.
    pub fn paper_keys_made_by(&self, makers: &[DeviceId]) -> Vec<DeviceId> {
        let is_theirs =
            |it: &Principal| it.is_lasting() && it.maker().is_some_and(|it| makers.contains(&it));
        let keys = self.unused_invites().filter(|(_, it)| is_theirs(it));
        keys.map(|(id, _)| id).collect()
    }

    /// Whether one of these has gained a descendant after `seen`. The author of a revocation that was
    /// built there cannot have decided about it.
    pub(super) fn has_new_descendant(&self, named: &[DeviceId], seen: Position) -> bool {
        let is_new = |id: &DeviceId| self.principal(*id).is_some_and(|it| it.span.from > seen);
        self.descendants(named, &BTreeSet::new()).iter().any(is_new)
    }

    /// What has descended from a revocation's devices since it was proposed. Its proposer chose what to spare only
    /// among the devices and paper keys of that time.
    pub(super) fn descendants_since_proposal(
        &self,
        users: &[UserId],
        devices: &[DeviceId],
    ) -> BTreeSet<DeviceId> {
        let proposals = self.consent.proposals();
        if proposals.is_empty() || !self.rules().consents_take_later_descendants {
            return BTreeSet::new();
        }
        let motion = Motion::of(&StoreChange::Revoke {
            users: users.to_vec(),
            devices: devices.to_vec(),
        });
        let Some(proposal) = proposals
            .iter()
            .find(|it| Some(&it.motion) == motion.as_ref())
        else {
            return BTreeSet::new();
        };
        let named = BTreeSet::from_iter(devices);
        let owners = devices
            .iter()
            .filter_map(|it| Some(self.principal(*it)?.user));
        let theirs = BTreeSet::from_iter(owners)
            .into_iter()
            .flat_map(|it| self.principals_of(it));
        let spared = theirs.filter(|(id, it)| {
            it.is_lasting() && it.span.holds(proposal.position) && !named.contains(id)
        });
        self.descendants(devices, &spared.map(|(id, _)| id).collect())
    }

    /// The live devices and paper keys that descend from `roots`, other than through one that is spared.
    fn descendants(&self, roots: &[DeviceId], spared: &BTreeSet<DeviceId>) -> BTreeSet<DeviceId> {
        let mut found = self.all_descendants(roots, spared);
        found.retain(|id| self.is_live_and_lasting(*id));
        found
    }

    /// As [`Self::descendants`], with the other codes and those that have ended. It stays within each user.
    fn all_descendants(
        &self,
        roots: &[DeviceId],
        spared: &BTreeSet<DeviceId>,
    ) -> BTreeSet<DeviceId> {
        // A device begins where its code ends. A replacement also ends all its user's other codes there.
        let end_of = |it: &Principal| {
            let kind = it.code_kind()?;
            Some((it.span.until?, kind == CodeKind::Replacement))
        };
        let known = || roots.iter().filter_map(|id| self.principal(*id));
        let mut code_ends = BTreeSet::from_iter(known().filter_map(end_of));
        let (mut reached, mut found) = (BTreeSet::from_iter(roots), BTreeSet::new());
        let users = BTreeSet::from_iter(known().map(|it| it.user));
        let users = users.into_iter().filter_map(|user| self.user(user));
        // They are listed in the order in which they came in, so each follows its parent.
        for id in users.flat_map(|user| &user.principals) {
            let Some(it) = self.principal(*id).filter(|_| !spared.contains(id)) else {
                continue;
            };
            let descends = match it.maker().or(it.origin.as_ref().map(|it| it.original)) {
                Some(parent) => reached.contains(&parent),
                None => code_ends.contains(&(it.span.from, it.keys_since == it.span.from)),
            };
            if descends {
                reached.insert(id);
                code_ends.extend(end_of(it));
                found.insert(*id);
            }
        }
        found
    }
}
