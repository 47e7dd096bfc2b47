//! Which admins' paper keys are senior, worked out from the log. It never asks the real rosters.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{CodeKind, DeviceId, Invitee, Right, StoreChange, UserId};

use super::members::Members;

#[derive(Clone, Default)]
pub struct ModelRanks {
    /// Whether the store's format has them.
    pub apply: bool,
    /// Everything up to here is a retention old.
    pub aged: u64,
    /// Where each paper key was printed, and whether its user was then the only admin, with one device.
    printed: BTreeMap<DeviceId, (u64, bool)>,
    /// The ranks that have been passed on, and where a device's runs out.
    inherited: BTreeMap<DeviceId, (u64, u64)>,
    /// The latest change before which anything had a rank.
    pub last_held: u64,
}

impl Members {
    fn rank(&self, id: DeviceId) -> Option<u64> {
        let (ranks, user) = (&self.ranks, self.owner(id)?);
        let appointed = self.admin_since(user)?;
        let is_held = self.holds.has(circlestore::Audience::Store, user);
        if !ranks.apply || is_held || self.consent.is_suspended(id) {
            return None;
        }
        let inherited = (ranks.inherited.get(&self.first_id_of(id)))
            .filter(|(rank, lapses)| *rank >= appointed && *lapses > ranks.aged);
        let own = ranks.printed.get(&id).and_then(|&(at, was_alone)| {
            let since = at.max(appointed);
            (since <= ranks.aged || was_alone && at > appointed).then_some(since)
        });
        inherited.map(|it| it.0).or(own)
    }

    fn first_id_of(&self, id: DeviceId) -> DeviceId {
        let originals = std::iter::successors(Some(id), |it| self.originals.get(it).copied());
        originals.last().unwrap_or(id)
    }

    pub fn has_rank(&self, id: DeviceId) -> bool {
        self.rank(id).is_some()
    }

    pub fn has_something_with_a_rank(&self, user: UserId) -> bool {
        self.lasting()
            .any(|(id, owner)| owner == user && self.has_rank(id))
    }

    /// Whether anything has had a rank since a position.
    pub fn has_had_a_rank_since(&self, position: u64) -> bool {
        self.ranks.last_held > position || self.lasting().any(|(id, _)| self.has_rank(id))
    }

    pub fn outranks(&self, id: DeviceId, author: DeviceId) -> bool {
        self.rank(id)
            .is_some_and(|it| it < self.rank(author).unwrap_or(u64::MAX))
    }

    pub fn is_established(&self, user: UserId) -> bool {
        self.admin_since(user)
            .is_some_and(|it| it <= self.ranks.aged)
    }

    /// Whether a change takes the power of something that outranks its author, with neither notice nor two established admins.
    pub fn is_outranked(&self, author: DeviceId, change: &StoreChange) -> bool {
        let reached: BTreeSet<_> = match change {
            StoreChange::Revoke { users, devices } => self.ended_by(
                users,
                &[&devices[..], &self.consent.line_of(change)].concat(),
            ),
            StoreChange::Grant {
                user,
                right: Right::Admin,
                granted: false,
            }
            | StoreChange::Invite {
                invitee: Invitee::Replacement { user } | Invitee::SafeReplacement { user },
                ..
            } => self.ended_by(&[*user], &[]),
            _ => BTreeSet::new(),
        };
        let user = self.devices[&author];
        let is_cleared = self.consent.proposals_of(change).any(|it| {
            it.position <= self.ranks.aged
                || it.user != user && self.is_established(user) && self.is_established(it.user)
        });
        !is_cleared && reached.iter().any(|it| self.outranks(*it, author))
    }

    /// Comes before a change to the store is taken.
    pub(super) fn follow_ranks(&mut self, position: u64, author: DeviceId, change: &StoreChange) {
        match change {
            StoreChange::Age(through) => self.ranks.aged = through.0,
            StoreChange::Invite {
                keys,
                invitee: Invitee::PaperKey,
                ..
            } => {
                let is_alone = self.admins.iter().eq([&self.devices[&author]]);
                let first_id = self.first_id_of(author);
                let mut hers = self
                    .devices
                    .iter()
                    .filter(|(_, it)| **it == self.devices[&author]);
                let is_alone = is_alone && hers.all(|(id, _)| self.first_id_of(*id) == first_id);
                let ranks = &mut self.ranks;
                ranks.printed.insert(keys.id(), (position, is_alone));
                if let Some((rank, _)) = ranks
                    .inherited
                    .remove(&first_id)
                    .filter(|it| it.1 > ranks.aged)
                {
                    ranks.inherited.insert(keys.id(), (rank, u64::MAX));
                }
            }
            StoreChange::Join { invite, .. } => {
                let is_paper = self.unused(CodeKind::PaperKey).any(|it| it.0 == *invite);
                let Some(rank) = self.rank(*invite).filter(|_| is_paper) else {
                    return;
                };
                self.ranks.inherited.insert(author, (rank, position));
                let (before, user) = (self.clone(), self.owner(*invite));
                self.consent.proposals.retain(|it| {
                    let is_about_it = match &it.motion.change() {
                        change @ StoreChange::Revoke { users, devices } => {
                            let line = before.consent.line_of(change);
                            before
                                .ended_by(users, &[&devices[..], &line].concat())
                                .contains(invite)
                        }
                        StoreChange::Grant {
                            user: named,
                            granted,
                            ..
                        } => !granted && Some(*named) == user,
                        _ => false,
                    };
                    !is_about_it || !it.suspended.is_empty()
                });
            }
            _ => {}
        }
    }
}
