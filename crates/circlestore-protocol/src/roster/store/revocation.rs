//! Which devices and codes a change would end.

use std::collections::BTreeSet;

use super::StoreRoster;
use crate::{
    Change, CodeKind, DeviceId, Principal, Right, RosterChange, Setting, StoreChange, UserId,
};

impl StoreRoster {
    /// Whether a revocation names a live device or paper key, or the user of one. One that only
    /// cancels other codes does not. It takes time in proportion to the names and their devices.
    pub fn ends_a_device(&self, users: &[UserId], devices: &[DeviceId]) -> bool {
        let of_users = users.iter().filter_map(|user| self.user(*user));
        let mut named = of_users.flat_map(|user| &user.principals).chain(devices);
        named.any(|id| self.is_live_and_lasting(*id))
    }

    /// The codes that a change would end for good, whose wraps a relay then deletes.
    pub fn codes_ended_by(&self, roster: &RosterChange) -> Vec<DeviceId> {
        let Change::Store(change) = &roster.change else {
            return Vec::new();
        };
        if let StoreChange::Settle(revocation) = change {
            let ended = self
                .provisional_at(*revocation)
                .into_iter()
                .flat_map(|it| &it.ended);
            let is_code = |id: &DeviceId| self.principal(*id).is_some_and(|it| !it.is_device());
            return ended.copied().filter(is_code).collect();
        }
        let mut ended = self.revoked_by(change);
        ended.retain(|it| !(self.is_provisional(roster) && self.is_live_and_lasting(*it)));
        ended.extend(roster.change.sponsor());
        ended.intersection(&self.unused).copied().collect()
    }

    /// The devices and codes that a change would revoke. The change need not be valid.
    pub fn revoked_by(&self, change: &StoreChange) -> BTreeSet<DeviceId> {
        let codes = |ends: &dyn Fn(&Principal) -> bool| {
            let ending = self.unused_invites().filter(|(_, code)| ends(code));
            ending.map(|(id, _)| id).collect()
        };
        let is_replacement = |code: &Principal| code.code_kind() == Some(CodeKind::Replacement);
        match change {
            StoreChange::Revoke { users, devices } => self.ended_by(users, devices),
            StoreChange::Confirm(device) => self.rivals_of(*device),
            StoreChange::Join { invite, .. } => {
                let replaced = self.principal(*invite).filter(|code| is_replacement(code));
                let mut ended = replaced
                    .map(|code| self.ended_by(&[code.user], &[]))
                    .unwrap_or_default();
                ended.remove(invite);
                ended
            }
            // Whoever made a replacement code for her would otherwise hold a second admin's vote.
            StoreChange::Grant {
                user,
                right: Right::Admin,
                granted: true,
            } => codes(&|code| is_replacement(code) && code.user == *user),
            // She could otherwise keep an invite, and come back with it as another admin.
            StoreChange::Grant {
                user,
                right: Right::Admin,
                granted: false,
            } => codes(&|code| code.is_for_another() && self.maker_of(code) == Some(*user)),
            // These were made while one admin could replace another.
            StoreChange::Set(Setting::Consent(Some(_))) if !self.requires_consent() => {
                codes(&is_replacement)
            }
            StoreChange::Found { .. }
            | StoreChange::Invite { .. }
            | StoreChange::Keeper { .. }
            | StoreChange::Copy { .. }
            | StoreChange::Grant {
                right: Right::CreateCircles | Right::Listed,
                ..
            }
            | StoreChange::Set(_)
            | StoreChange::Propose(_)
            | StoreChange::Retract(_)
            | StoreChange::Anchor(_)
            | StoreChange::Reinstate(_)
            | StoreChange::Settle(_)
            | StoreChange::Age(_)
            | StoreChange::Restart(_) => BTreeSet::new(),
        }
    }

    /// The live holders that a revocation ends: those it names, the named users', and the codes
    /// other than paper keys that any of them made.
    pub(super) fn ended_by(&self, users: &[UserId], devices: &[DeviceId]) -> BTreeSet<DeviceId> {
        let mut named = devices.to_vec();
        named.extend(self.descendants_since_proposal(users, devices));
        for user in users {
            named.push(DeviceId(user.0));
            named.extend(
                self.user(*user)
                    .into_iter()
                    .flat_map(|user| &user.principals),
            );
        }
        let mut ending = BTreeSet::from_iter(named);
        // Only an admin makes codes for others, and only a whole user's end takes the replacement
        // codes for her. Any other code is found without going through all that are unused.
        let owners: BTreeSet<_> = (ending.iter())
            .take_while(|_| users.is_empty())
            .filter_map(|id| Some(self.principal(*id)?.user))
            .collect();
        let users: BTreeSet<_> = users.iter().collect();
        let candidates: Vec<_> =
            match !users.is_empty() || owners.iter().any(|user| self.is_admin(*user)) {
                true => self.unused.iter().collect(),
                false => owners
                    .iter()
                    .filter_map(|user| self.user(*user))
                    .flat_map(|user| &user.principals)
                    .collect(),
            };
        for &id in candidates {
            let ends = |code: &Principal| {
                users.contains(&code.user)
                    || !code.is_lasting()
                        && code.maker().is_some_and(|maker| ending.contains(&maker))
            };
            if self.principal(id).is_some_and(ends) {
                ending.insert(id);
            }
        }
        ending.retain(|id| {
            self.principal(*id)
                .is_some_and(|principal| principal.span.until.is_none())
        });
        ending
    }

    /// Whether it is a device or a paper key that has not ended. It may be suspended.
    pub fn is_live_and_lasting(&self, id: DeviceId) -> bool {
        self.principal(id)
            .is_some_and(|it| it.is_lasting() && it.span.until.is_none())
    }
}
