//! An admin's **senior** paper key outranks every phone, so that a thief with hers cannot take the store.
//!
//! A key is senior once she has had it, as an admin, for a retention, or if she printed it as the only admin, on her only device. Its **rank**
//! is where that began, and the older of two wins. The device that uses it has its rank for a retention, or until it
//! prints the next key, which then has it.
//!
//! Nothing of a lower rank can end or suspend it, or stand its user down. Two admins can, if each has been one for a
//! retention. One alone can give **notice**: her proposal needs no second admin for this once it is a retention old.
//!
//! No verdict depends on a clock. An [entry](StoreChange::Age) says how much of the log is a retention old.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::StoreRoster;
use crate::{
    CodeKind, Denial, DeviceId, Motion, Position, Proposal, Right, Rosters, StoreChange, UserId,
    denial::require,
};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::roster) struct Seniority {
    /// Everything up to here is a retention old.
    aged: Position,
    /// The ranks that have passed from a used key to its device, by first id, or on to the next key.
    inherited: BTreeMap<DeviceId, Position>,
}

impl StoreRoster {
    /// Where a user became an admin, if she is one.
    fn admin_since(&self, user: UserId) -> Option<Position> {
        let mut periods = self.user(user)?.periods_of(Right::Admin);
        periods.find(|it| it.until.is_none()).map(|it| it.from)
    }

    fn is_an_established_admin(&self, user: UserId) -> bool {
        (self.admin_since(user)).is_some_and(|since| since <= self.seniority.aged)
    }

    /// The rank of a senior paper key, or of a device that has used one. A lower position is a higher rank.
    fn rank(&self, id: DeviceId) -> Option<Position> {
        let principal =
            (self.principal(id)).filter(|it| it.is_lasting() && self.was_ever_admin(it.user))?;
        let (user, made) = (principal.user, principal.span.from);
        let appointed = self.admin_since(user)?;
        if !self.rules().paper_keys_outrank_phones || !self.is_in_good_standing(id) {
            return None;
        }
        // One from before she was last appointed has lapsed.
        let inherited = self
            .seniority
            .inherited
            .get(&self.first_id(id))
            .filter(|it| **it >= appointed);
        let was_alone = || {
            // Where she has another device, that could not otherwise end a key which a thief has just printed.
            let maker = principal.maker().map(|it| self.first_id(it));
            let mut devices = self
                .principals_of(user)
                .filter(|(_, it)| it.is_device() && it.span.holds(made));
            appointed < made
                && devices.all(|(id, _)| Some(self.first_id(id)) == maker)
                && (self.admins.iter()).all(|it| *it == user || !self.is_admin_at(*it, made))
        };
        let own = Some(made.max(appointed)).filter(|since| {
            !principal.is_device() && (*since <= self.seniority.aged || was_alone())
        });
        inherited.copied().or(own)
    }

    pub(super) fn has_rank(&self, id: DeviceId) -> bool {
        self.rank(id).is_some()
    }

    /// Whether a user has a senior paper key, or a device that has used one. Nobody need confirm her then.
    pub(in crate::roster) fn has_a_ranked_way_in(&self, user: UserId) -> bool {
        self.principals_of(user).any(|(id, _)| self.has_rank(id))
    }

    /// Whether a device or a paper key has a higher rank than `author`.
    pub(super) fn outranks(&self, id: DeviceId, author: DeviceId) -> bool {
        self.rank(id)
            .is_some_and(|rank| self.rank(author).is_none_or(|own| rank < own))
    }

    /// Whether a change would end, or stand down the user of, something that outranks its author.
    fn reaches_above(&self, author: DeviceId, change: &StoreChange) -> bool {
        let is_above = |id| self.outranks(id, author);
        let loser = match change {
            StoreChange::Revoke { .. } => return self.revoked_by(change).into_iter().any(is_above),
            StoreChange::Invite { invitee, .. } => invitee.replaced(),
            &StoreChange::Grant {
                user,
                right: Right::Admin,
                granted: false,
            } => Some(user),
            StoreChange::Found { .. }
            | StoreChange::Join { .. }
            | StoreChange::Copy { .. }
            | StoreChange::Keeper { .. }
            | StoreChange::Grant { .. }
            | StoreChange::Set(_)
            | StoreChange::Propose(_)
            | StoreChange::Retract(_)
            | StoreChange::Restart(_)
            | StoreChange::Anchor(_)
            | StoreChange::Confirm(_)
            | StoreChange::Reinstate(_)
            | StoreChange::Settle(_)
            | StoreChange::Age(_) => None,
        };
        loser.is_some_and(|user| self.principals_of(user).any(|(id, _)| is_above(id)))
    }

    /// Whether a change must wait for a notice to run out, or for a second established admin.
    pub(in crate::roster) fn is_outranked(&self, author: DeviceId, change: &StoreChange) -> bool {
        let Ok(user) = self.acting_user(author, Rosters::NOW) else {
            return false;
        };
        let clears_it = |it: &Proposal| {
            let are_two = it.user != user
                && [user, it.user]
                    .iter()
                    .all(|it| self.is_an_established_admin(*it));
            Motion::of(change).as_ref() == Some(&it.motion)
                && (are_two || it.position <= self.seniority.aged)
        };
        self.reaches_above(author, change) && !self.consent.proposals().iter().any(clears_it)
    }

    /// Whether a device with a rank shuts out or stands down only admins who are newer than a retention. A thief may
    /// have appointed those, so it needs nobody's consent.
    pub(super) fn overrules_new_admins(
        &self,
        author: DeviceId,
        admin: UserId,
        change: &StoreChange,
    ) -> bool {
        let is_new = |it: &UserId| self.is_admin(*it) && !self.is_an_established_admin(*it);
        let are_all_new = || {
            if let StoreChange::Grant {
                user,
                right: Right::Admin,
                granted: false,
            } = change
            {
                return is_new(user);
            }
            let mut established = self
                .current_admins()
                .filter(|it| *it != admin && !is_new(it));
            let losers = self.others_losing_devices(admin, change);
            matches!(change, StoreChange::Revoke { .. })
                && (losers.iter().all(is_new)
                    || established.next().is_none()
                        && self.custodian.is_none_or(|it| !losers.contains(&it)))
        };
        self.has_rank(author) && are_all_new() && !self.has_needed_two_for_a_retention()
    }

    /// Whether every appointment of the last retention has needed two admins, so that no single phone can have made one.
    fn has_needed_two_for_a_retention(&self) -> bool {
        let required = self.consent.covering_migrations_at(Rosters::NOW);
        let mut established =
            (self.current_admins()).filter(|it| self.is_an_established_admin(*it));
        required.is_some_and(|it| it.from <= self.seniority.aged) && established.nth(1).is_some()
    }

    /// The notices of this device that have run out, and whose changes need nothing more.
    pub fn notices_run_out(&self, device: DeviceId) -> impl Iterator<Item = &Proposal> {
        self.consent.proposals().iter().filter(move |it| {
            it.position <= self.seniority.aged
                && self.first_id(it.device) == self.first_id(device)
                && self.suspended_by(it.position).is_empty()
                && self.reaches_above(device, &it.motion.change())
                && !self.needs_consent(device, &it.motion.change())
        })
    }

    /// Whether it would change anything that all up to `old` is a retention old.
    pub fn has_aged_by(&self, old: Position) -> bool {
        let (mut keys, mut others) = (Vec::new(), Vec::new());
        for admin in self.current_admins() {
            others.extend(self.admin_since(admin));
            let ranks = self.principals_of(admin).filter(|(id, it)| {
                self.is_live_and_lasting(*id)
                    && (!it.is_device() || self.seniority.inherited.contains_key(id))
            });
            keys.extend(ranks.map(|(_, it)| it.span.from));
        }
        others.extend(self.consent.proposals().iter().map(|it| it.position));
        self.rules().paper_keys_outrank_phones
            && !keys.is_empty()
            && (keys.iter().chain(&others)).any(|at| self.seniority.aged < *at && *at <= old)
    }

    pub(super) fn decide_age(&self, through: Position) -> Result<(), Denial> {
        require(self.rules().paper_keys_outrank_phones, Denial::Invalid)?;
        require(self.has_aged_by(through), Denial::Unchanged)
    }

    /// Nothing that is logged later counts as old, whatever the entry says.
    pub(super) fn age(&mut self, through: Position, position: Position) {
        let aged = through.min(position);
        let mut inherited = std::mem::take(&mut self.seniority.inherited);
        inherited.retain(|id, _| {
            self.principal(*id)
                .is_some_and(|it| it.span.from > aged || !it.is_device() && it.span.until.is_none())
        });
        self.seniority = Seniority { aged, inherited };
    }

    /// Comes before a change is enacted. It passes a rank on, and ends the notices that the change settles.
    pub(super) fn follow_ranks(&mut self, author: DeviceId, change: &StoreChange) {
        if !self.rules().paper_keys_outrank_phones {
            return;
        }
        if let StoreChange::Join { invite, .. } = change
            && let Some(rank) = self.rank(*invite)
        {
            // The key has been used, so a notice about it would fall on its device.
            let user = self.principal(*invite).map(|it| it.user);
            let is_about_it = |it: &&Proposal| match &it.motion {
                Motion::Revoke { .. } => self.revoked_by(&it.motion.change()).contains(invite),
                &Motion::Admin {
                    user: named,
                    granted,
                } => !granted && Some(named) == user,
                Motion::Consent(_) | Motion::Keeper(_) | Motion::Reinstate(_) => false,
            };
            let notices = self.consent.proposals().iter().filter(is_about_it);
            let notices = Vec::from_iter(notices.map(|it| it.position));
            self.consent
                .end_proposals(|it| notices.contains(&it.position));
            self.seniority.inherited.remove(invite);
            self.seniority.inherited.insert(author, rank);
        } else if let StoreChange::Invite { keys, invitee, .. } = change
            && invitee.code_kind() == CodeKind::PaperKey
            && !matches!(invitee, crate::Invitee::Custodian { .. })
            && let Some(rank) = self.seniority.inherited.remove(&self.first_id(author))
        {
            self.seniority.inherited.insert(keys.id(), rank);
        } else if let Some(motion) = Motion::of(change).filter(|_| !self.requires_consent()) {
            // Where consent is required, counting the change does this.
            self.consent.end_proposals(|it| it.motion == motion);
        }
    }

    /// Whether changes after the position `known` can have made this roster's ranks of those of `earlier`.
    pub(super) fn keeps_ranks_of(&self, earlier: &Self, known: Position) -> bool {
        let is_known_or_new = |(id, rank): (&DeviceId, &Position)| {
            earlier.seniority.inherited.get(id) == Some(rank)
                || self.principal(*id).is_none_or(|it| it.span.from > known)
        };
        self.seniority.aged >= earlier.seniority.aged
            && self.seniority.inherited.iter().all(is_known_or_new)
    }
}
