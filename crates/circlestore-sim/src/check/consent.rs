//! What one admin may not do alone, worked out from the log. It never asks the real rosters.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, DeviceId, Invitee, Motion, Right, Setting, StoreChange, UserId,
};

use super::members::Members;

#[derive(Clone)]
pub struct ModelProposal {
    pub position: u64,
    pub device: DeviceId,
    pub user: UserId,
    pub motion: Motion,
    /// The devices and codes that it keeps suspended. While there are any, only a retraction ends it.
    pub suspended: BTreeSet<DeviceId>,
    /// What it would have revoked, and all that has come in through those since.
    line: BTreeSet<DeviceId>,
}

#[derive(Clone, Default)]
pub struct ModelConsent {
    pub above: Option<u32>,
    /// The position of the latest change to `above`.
    changed_at: u64,
    /// Whether it has been set in format 6 since it was last off. Readers then hold migrations to it.
    pub covers_migrations: bool,
    /// Where that last became so.
    covers_since: u64,
    pub proposals: Vec<ModelProposal>,
    /// The audiences that have kept a key from a suspended device.
    pub withheld: BTreeSet<Audience>,
    /// How many users each admin has taken devices from since another last consented to that.
    spent: BTreeMap<UserId, usize>,
}

impl ModelConsent {
    /// Whether a change needs no consent, or has it.
    pub fn allows(&self, members: &Members, device: DeviceId, change: &StoreChange) -> bool {
        !self.is_needed(members, device, change)
            || self.proposer(members.devices[&device], change).is_some()
    }

    /// The open proposals of a change.
    pub fn proposals_of(&self, change: &StoreChange) -> impl Iterator<Item = &ModelProposal> {
        self.proposals
            .iter()
            .filter(move |it| is_same(&it.motion, change))
    }

    fn is_needed(&self, members: &Members, device: DeviceId, change: &StoreChange) -> bool {
        let author = members.devices[&device];
        let Some(above) = self.above.filter(|_| members.admins.len() > 1) else {
            return false;
        };
        let losers = members.others_losing_devices(author, change);
        let is_new = |it: &UserId| members.admins.contains(it) && !members.is_established(*it);
        let is_against_new_admins = match change {
            StoreChange::Grant {
                user,
                right: Right::Admin,
                granted: false,
            } => is_new(user),
            StoreChange::Revoke { .. } => {
                losers.iter().all(is_new)
                    || members.admins.iter().all(|it| *it == author || is_new(it))
                        && losers.iter().all(|it| members.custodian != Some(*it))
            }
            _ => false,
        };
        let established = members.admins.iter().filter(|it| !is_new(it));
        let were_appointed_by_two = self.covers_migrations
            && self.covers_since <= members.ranks.aged
            && established.count() > 1;
        if is_against_new_admins && members.has_rank(device) && !were_appointed_by_two {
            return false;
        }
        let spent = self.spent.get(&author).unwrap_or(&0);
        losers
            .iter()
            .any(|user| members.admins.contains(user) || members.custodian == Some(*user))
            || !losers.is_empty() && spent + losers.len() > above as usize
            || matches!(change, StoreChange::Grant { user, right: Right::Admin, .. } if *user != author)
            || matches!(
                change,
                StoreChange::Invite {
                    invitee: Invitee::NewUser { admin: true, .. },
                    ..
                }
            )
            || matches!(change, StoreChange::Keeper { trusted: true, .. } if !members.is_format_five)
            || matches!(change, StoreChange::Set(Setting::Consent(new)) if new.is_none_or(|new| new > above))
    }

    /// Whether consent is required, or has been since a position.
    pub fn required_since(&self, position: u64) -> bool {
        self.above.is_some() || self.changed_at > position
    }

    fn proposer(&self, author: UserId, change: &StoreChange) -> Option<UserId> {
        let others = self.proposals.iter().filter(|it| it.user != author);
        others
            .filter(|it| is_same(&it.motion, change))
            .map(|it| it.user)
            .next()
    }

    /// Takes a change that costs so many other users a device.
    pub fn note(&mut self, author: UserId, change: &StoreChange, losers: usize) {
        if self.above.is_some() && losers > 0 {
            match self.proposer(author, change) {
                Some(proposer) => drop(self.spent.remove(&proposer)),
                None => *self.spent.entry(author).or_default() += losers,
            }
        }
        self.proposals
            .retain(|it| !is_same(&it.motion, change) || !it.suspended.is_empty());
    }

    pub fn require(&mut self, above: Option<u32>, position: u64) {
        if above.is_none() {
            self.proposals.retain(|it| !it.suspended.is_empty());
            self.spent.clear();
            self.covers_migrations = false;
        }
        if !self.covers_migrations {
            self.covers_since = position;
        }
        self.above = above;
        self.changed_at = position;
    }

    pub fn is_suspended(&self, device: DeviceId) -> bool {
        self.proposals
            .iter()
            .any(|it| it.suspended.contains(&device))
    }

    /// An admin suspends whom she proposes to revoke within her number.
    pub fn propose(&mut self, members: &Members, position: u64, device: DeviceId, motion: &Motion) {
        let (user, mut suspended) = (members.devices[&device], BTreeSet::new());
        if let Motion::Revoke { users, devices } = motion
            && !self.is_needed(members, device, &motion.change())
        {
            suspended = members.ended_by(users, devices);
            suspended.retain(|it| !members.outranks(*it, device));
            if !members.lasting().any(|(id, _)| suspended.contains(&id)) {
                suspended.clear();
            } else if self.above.is_some() {
                *self.spent.entry(user).or_default() +=
                    members.others_losing_devices(user, &motion.change()).len();
            }
        }
        self.proposals.push(ModelProposal {
            position,
            device,
            user,
            motion: motion.clone(),
            suspended,
            line: match motion {
                Motion::Revoke { devices, .. } => members.ended_by(&[], devices),
                _ => BTreeSet::new(),
            },
        });
    }

    /// Takes a device or a code that another of the same user has brought in.
    pub fn note_descendant(&mut self, parent: DeviceId, child: DeviceId) {
        let lines = self.proposals.iter_mut().map(|it| &mut it.line);
        lines
            .filter(|it| it.contains(&parent))
            .for_each(|it| _ = it.insert(child));
    }

    /// What a change ends because it has been proposed.
    pub fn line_of(&self, change: &StoreChange) -> Vec<DeviceId> {
        let first = self.proposals.iter().find(|it| is_same(&it.motion, change));
        first.into_iter().flat_map(|it| &it.line).copied().collect()
    }
}

fn is_same(motion: &Motion, change: &StoreChange) -> bool {
    fn have_same_items<T: PartialEq>(a: &[T], b: &[T]) -> bool {
        a.len() == b.len() && a.iter().all(|item| b.contains(item))
    }
    match motion {
        Motion::Revoke { users, devices } => {
            matches!(change, StoreChange::Revoke { users: named, devices: named_devices } if have_same_items(users, named) && have_same_items(devices, named_devices))
        }
        &Motion::Admin { user, granted } => {
            *change
                == StoreChange::Grant {
                    user,
                    right: Right::Admin,
                    granted,
                }
        }
        &Motion::Keeper(user) => {
            *change
                == StoreChange::Keeper {
                    user,
                    trusted: true,
                }
        }
        Motion::Reinstate(revocation) => *change == StoreChange::Reinstate(*revocation),
        Motion::Consent(above) => *change == StoreChange::Set(Setting::Consent(*above)),
    }
}
