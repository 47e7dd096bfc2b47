//! The state behind a second admin's consent: the setting, the open proposals, and how many users
//! each admin has revoked on her own.
//!
//! No verdict may depend on a clock, so "at once" cannot mean "within a day". An admin's count runs
//! until another admin consents to one of her revocations. Splitting a large revocation into small
//! ones therefore gains her nothing, even with a relay's help.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Period, store::Suspensions};
use crate::{DeviceId, Motion, Position, UserId};

/// A change that one admin has asked another to consent to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// Where it is in the log, which is also its id.
    pub position: Position,
    /// The admin who asked.
    pub user: UserId,
    /// The device that she asked on. The proposal ends if that is revoked, unless it has suspended anyone.
    pub device: DeviceId,
    /// What she asked for.
    pub motion: Motion,
}

/// The setting. The first two variants are encoded as an `Option` is, which format 5 has here.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Requirement {
    /// Nobody has chosen, or it was turned off under the rules of format 5.
    #[default]
    Off,
    Above(u32),
    /// With the periods in which it has covered migrations. A reader may fold those long afterwards.
    WithHistory(Option<u32>, Vec<Period>),
}

/// What a store requires of its admins, and what is waiting for a second one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent {
    requirement: Requirement,
    proposals: Vec<Proposal>,
    revoked_alone: BTreeMap<UserId, usize>,
    /// Whether the change in hand has altered any of this. It is false between changes.
    #[serde(skip)]
    is_touched: bool,
    /// It is encoded apart, so that a roster of an earlier format keeps its bytes.
    #[serde(skip)]
    pub(super) suspensions: Suspensions,
}

impl Consent {
    /// The [threshold](Self::threshold) of a store that requires consent by default. No admin can reach it.
    pub const NO_NUMBER: u32 = u32::MAX;

    /// Whether the store goes by the default, and has had no two admins under it yet.
    pub(super) fn is_undecided(&self) -> bool {
        self.requirement == Requirement::Off
    }

    /// Records that the admins want none, so that a second admin does not turn it on.
    pub(super) fn decline(&mut self) {
        if self.is_undecided() {
            self.requirement = Requirement::WithHistory(None, Vec::new());
            self.is_touched = true;
        }
    }

    /// How many users an admin may revoke between consents, if the store requires consent at all.
    pub fn threshold(&self) -> Option<u32> {
        match self.requirement {
            Requirement::Off => None,
            Requirement::Above(threshold) => Some(threshold),
            Requirement::WithHistory(threshold, _) => threshold,
        }
    }

    /// The period around a position in which readers hold migrations to it.
    pub(super) fn covering_migrations_at(&self, position: Position) -> Option<Period> {
        let Requirement::WithHistory(_, periods) = &self.requirement else {
            return None;
        };
        periods.iter().copied().rfind(|it| it.holds(position))
    }

    /// The open proposals, oldest first.
    pub fn proposals(&self) -> &[Proposal] {
        &self.proposals
    }

    /// Whether an admin may revoke so many more users on her own.
    pub(super) fn has_room(&self, admin: UserId, users: usize) -> bool {
        let used = self.revoked_alone.get(&admin).copied().unwrap_or(0);
        users == 0
            || self
                .threshold()
                .is_none_or(|threshold| used + users <= threshold as usize)
    }

    /// The admin, other than this one, who has proposed a motion.
    pub(super) fn seconder(&self, admin: UserId, motion: &Motion) -> Option<UserId> {
        let mut same = self.proposals.iter().filter(|it| it.motion == *motion);
        same.find(|it| it.user != admin).map(|it| it.user)
    }

    pub(super) fn proposals_of(&self, admin: UserId) -> impl Iterator<Item = &Proposal> {
        self.proposals.iter().filter(move |it| it.user == admin)
    }

    pub(super) fn set_threshold(&mut self, threshold: Option<u32>, position: Position) {
        // Changing only the number keeps the counts, since one admin may lower it by herself.
        if threshold.is_none() {
            self.revoked_alone.clear();
            self.end_proposals(|_| true);
        }
        if let Requirement::WithHistory(setting, periods) = &mut self.requirement {
            *setting = threshold;
            if let Some(last) = periods.last_mut().filter(|_| threshold.is_none()) {
                last.until.get_or_insert(position);
            }
        } else {
            self.requirement = threshold.map_or(Requirement::Off, Requirement::Above);
        }
        self.is_touched = true;
    }

    /// From here on it covers migrations too, for as long as it is required.
    pub(super) fn cover_migrations(&mut self, position: Position) {
        let threshold = self.threshold();
        let mut periods = match std::mem::take(&mut self.requirement) {
            Requirement::WithHistory(_, periods) => periods,
            Requirement::Off | Requirement::Above(_) => Vec::new(),
        };
        if periods.last().is_none_or(|it| it.until.is_some()) {
            periods.push(Period::starting(position));
        }
        self.requirement = Requirement::WithHistory(threshold, periods);
    }

    pub(super) fn propose(&mut self, proposal: Proposal) {
        self.proposals.push(proposal);
        self.is_touched = true;
    }

    pub(super) fn suspend_for(&mut self, device: DeviceId, period: Period) {
        self.suspensions.add(device, period);
        self.is_touched = true;
    }

    /// Ends a proposal, with its suspensions.
    pub(super) fn retract(&mut self, proposal: Position, position: Position) {
        for device in Vec::from_iter(self.suspensions.held_by(proposal)) {
            self.suspensions.end(device, |it| it == proposal, position);
        }
        self.end_proposals(|it| it.position == proposal);
    }

    /// Ends the proposals of a device that has been revoked, and those that had only it left to suspend.
    pub(super) fn follow_revocation(&mut self, device: DeviceId, position: Position) {
        let against_it = self.suspensions.end(device, |_| true, position);
        self.is_touched |= !against_it.is_empty();
        self.end_proposals(|it| it.device == device || against_it.contains(&it.position));
    }

    /// Goes with a snapshot that forgets a device.
    pub(super) fn forget(&mut self, device: DeviceId) {
        self.is_touched |= self.suspensions.forget(device);
    }

    /// It spares those that keep anyone suspended. A stolen phone must not come back because its proposer has gone.
    pub(super) fn end_proposals(&mut self, has_ended: impl Fn(&Proposal) -> bool) {
        let before = self.proposals.len();
        let suspends = |it: &Proposal| self.suspensions.held_by(it.position).next().is_some();
        self.proposals.retain(|it| !has_ended(it) || suspends(it));
        self.is_touched |= self.proposals.len() < before;
    }

    /// Notes that an admin is making a change that takes devices from so many other users.
    pub(super) fn count(&mut self, admin: UserId, motion: Option<&Motion>, users: usize) {
        if self.threshold().is_none() {
            return;
        }
        match motion.and_then(|motion| self.seconder(admin, motion)) {
            Some(proposer) if users > 0 => drop(self.revoked_alone.remove(&proposer)),
            None if users > 0 => *self.revoked_alone.entry(admin).or_default() += users,
            Some(_) | None => {}
        }
        self.is_touched |= users > 0;
        self.end_proposals(|proposal| Some(&proposal.motion) == motion);
    }

    /// Whether it has changed since the last call.
    pub(super) fn take_touched(&mut self) -> bool {
        std::mem::take(&mut self.is_touched)
    }
}
