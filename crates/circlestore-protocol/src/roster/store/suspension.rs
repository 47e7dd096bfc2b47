//! A **suspension** is a proposed revocation that shuts its devices out at once, and can be undone.
//!
//! A suspended device logs nothing, a suspended code enrols nobody, and neither gets a new key.
//! Its user keeps her places and roles, so no circle
//! is emptied or passes to an heir. The revocation itself makes it final, and retracting the proposal **reinstates** her.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::StoreRoster;
use crate::{Consent, DeviceId, Motion, Period, Position, Principal, Right, Rosters, UserId};

/// The periods in which each device or code was suspended. Each begins at its proposal, and they may overlap.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::roster) struct Suspensions(BTreeMap<DeviceId, Vec<Period>>);

impl Suspensions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, device: DeviceId) -> &[Period] {
        self.0.get(&device).map_or(&[], Vec::as_slice)
    }

    /// Those whom a proposal still holds.
    pub fn held_by(&self, proposal: Position) -> impl Iterator<Item = DeviceId> {
        let is_held = move |periods: &[Period]| periods.contains(&Period::starting(proposal));
        (self.0.iter()).filter_map(move |(id, periods)| is_held(periods).then_some(*id))
    }

    pub fn add(&mut self, device: DeviceId, period: Period) {
        self.0.entry(device).or_default().push(period);
    }

    /// Ends a device's open periods that began at such proposals, and returns those proposals.
    pub fn end(
        &mut self,
        device: DeviceId,
        is_such: impl Fn(Position) -> bool,
        position: Position,
    ) -> Vec<Position> {
        let mut proposals = Vec::new();
        for period in self.0.get_mut(&device).into_iter().flatten() {
            if period.until.is_none() && is_such(period.from) {
                period.until = Some(position);
                proposals.push(period.from);
            }
        }
        proposals
    }

    /// Returns whether it knew the device.
    pub fn forget(&mut self, device: DeviceId) -> bool {
        self.0.remove(&device).is_some()
    }

    /// Whether changes after the position `known` can have made these of `earlier`, for one device.
    pub fn continue_from(&self, earlier: &Self, device: DeviceId, known: Position) -> bool {
        let (now, was) = (self.of(device), earlier.of(device));
        now.split_at_checked(was.len()).is_some_and(|(old, new)| {
            old.iter()
                .zip(was)
                .all(|(now, was)| now.continues(*was, known))
                && new.iter().all(|it| it.from > known)
        })
    }
}

impl StoreRoster {
    /// Whether a device or a code was suspended at a position.
    pub fn is_suspended(&self, device: DeviceId, position: Position) -> bool {
        (self.consent.suspensions.of(device).iter()).any(|it| it.holds(position))
    }

    /// Where a device was suspended, if it still is.
    pub fn suspended_at(&self, device: DeviceId) -> Option<Position> {
        let mut periods = self.consent.suspensions.of(device).iter();
        periods.find(|it| it.until.is_none()).map(|it| it.from)
    }

    /// Where a device's latest suspension began, even if that has ended.
    pub fn last_suspended_at(&self, device: DeviceId) -> Option<Position> {
        (self.consent.suspensions.of(device).iter().map(|it| it.from)).max()
    }

    /// Each position at which a device or a code was suspended or reinstated.
    pub(in crate::roster) fn suspension_changes(
        &self,
        device: DeviceId,
    ) -> impl Iterator<Item = Position> {
        (self.consent.suspensions.of(device).iter())
            .flat_map(|it| it.until.into_iter().chain([it.from]))
    }

    /// The devices and codes that a proposal keeps suspended.
    pub fn suspended_by(&self, proposal: Position) -> Vec<DeviceId> {
        self.consent.suspensions.held_by(proposal).collect()
    }

    /// The devices and codes that are suspended now.
    pub(in crate::roster) fn suspended(&self) -> impl Iterator<Item = &Principal> {
        let known = self.consent.suspensions.0.keys().copied();
        (known.filter(|it| self.is_suspended(*it, Rosters::NOW)))
            .filter_map(|it| self.principal(it))
    }

    /// The users who have nothing left but suspended devices and paper keys.
    pub fn suspended_users(&self) -> BTreeSet<UserId> {
        let owners = self.suspended().map(|it| it.user);
        owners
            .filter(|it| !self.keeps_a_way_in(*it, &BTreeSet::new()))
            .collect()
    }

    /// Whether a user has a device or a paper key that is neither suspended nor among `ending`.
    pub(in crate::roster) fn keeps_a_way_in(
        &self,
        user: UserId,
        ending: &BTreeSet<DeviceId>,
    ) -> bool {
        let mut principals = self.user(user).into_iter().flat_map(|it| &it.principals);
        principals.any(|id| {
            self.is_live_and_lasting(*id)
                && !ending.contains(id)
                && !self.is_suspended(*id, Rosters::NOW)
        })
    }

    /// What an admin would suspend by proposing a motion. Any other user suspends only what is her own.
    ///
    /// Where the admins have set a number, she suspends only within it, and never another admin or the custodian.
    /// Elsewhere she may also name single devices of theirs, since those can be stolen like any other.
    pub(in crate::roster) fn would_suspend(
        &self,
        author: DeviceId,
        motion: &Motion,
    ) -> BTreeSet<DeviceId> {
        let (Motion::Revoke { users, devices }, Ok(admin)) =
            (motion, self.acting_user(author, Rosters::NOW))
        else {
            return BTreeSet::new();
        };
        let is_own = |id: &DeviceId| self.principal(*id).is_some_and(|it| it.user == admin);
        let is_all_her_own = || {
            self.rules().users_suspend_their_own
                && users.iter().all(|it| *it == admin)
                && devices.iter().all(is_own)
        };
        let may = self.rules().proposals_suspend
            && (self.is_admin(admin) || is_all_her_own())
            && self.ends_a_device(users, devices);
        // A thief can set a number too.
        let is_for_stolen_devices = (self.consent.threshold() == Some(Consent::NO_NUMBER)
            || self.has_rank(author))
            && !users.iter().any(|it| self.is_protected(*it));
        let mut named = self.ended_by(users, devices);
        named.retain(|it| !self.outranks(*it, author));
        if !may || !named.iter().any(|it| self.is_live_and_lasting(*it)) {
            BTreeSet::new()
        } else if !self.needs_consent(author, &motion.change()) {
            named
        } else if is_for_stolen_devices {
            let mut suspended = self.suspension_among_admins(admin, named);
            suspended.retain(|it| !self.outranks(*it, author));
            suspended
        } else {
            BTreeSet::new()
        }
    }

    /// Limits a suspension so that the other admins can answer it, since its author's own phone may be the stolen one.
    ///
    /// She suspends one of them at a time, and no [early paper key](Self::is_early_paper_key).
    fn suspension_among_admins(
        &self,
        admin: UserId,
        mut named: BTreeSet<DeviceId>,
    ) -> BTreeSet<DeviceId> {
        named.retain(|it| !self.is_early_paper_key(*it));
        let earlier =
            (self.consent.proposals_of(admin)).flat_map(|it| self.suspended_by(it.position));
        let all = (earlier.chain(named.iter().copied())).filter_map(|it| self.principal(it));
        let owners = all.filter(|it| it.is_lasting()).map(|it| it.user);
        let others = BTreeSet::from_iter(owners.filter(|it| *it != admin && self.is_admin(*it)));
        if others.len() > 1 || !named.iter().any(|it| self.is_live_and_lasting(*it)) {
            return BTreeSet::new();
        }
        // An early key keeps its user off hold. So her later paper keys, which may be a thief's, go with her last device.
        if let Some(other) = others
            .first()
            .filter(|it| self.has_early_paper_key(**it) || self.has_a_ranked_way_in(**it))
        {
            let (devices, papers): (Vec<_>, Vec<_>) = (self.principals_of(*other))
                .filter(|(id, _)| self.is_live_and_lasting(*id) && !self.is_early_paper_key(*id))
                .partition(|(_, it)| it.is_device());
            let is_out = |id| named.contains(id) || self.is_suspended(*id, Rosters::NOW);
            if devices.iter().all(|(id, _)| is_out(id)) {
                named.extend(papers.iter().map(|(id, _)| id));
            }
        }
        named
    }

    /// Whether it is a paper key that an admin had before she came to need another's consent. No thief can have printed
    /// it since, and the other admins took her on with it.
    fn is_early_paper_key(&self, id: DeviceId) -> bool {
        self.is_live_and_lasting(id) && self.was_early_paper_key(id, Rosters::NOW)
    }

    pub(in crate::roster) fn was_early_paper_key(&self, id: DeviceId, position: Position) -> bool {
        let bound_since = |user| {
            let appointment =
                (self.user(user)?.periods_of(Right::Admin)).find(|it| it.holds(position))?;
            let consent = self.consent.covering_migrations_at(position)?;
            Some(appointment.from.max(consent.from))
        };
        (self.principal(id)).is_some_and(|it| {
            it.is_lasting() && !it.is_device() && Some(it.span.from) < bound_since(it.user)
        })
    }

    fn has_early_paper_key(&self, user: UserId) -> bool {
        (self.principals_of(user))
            .any(|(id, _)| self.is_early_paper_key(id) && !self.is_suspended(id, Rosters::NOW))
    }

    /// Whether suspensions have kept a user from having any device from `first` to `last`.
    pub(in crate::roster) fn was_shut_out(
        &self,
        user: UserId,
        first: Position,
        last: Position,
    ) -> bool {
        let lasts = |it: &Period| it.holds(first) && it.holds(last);
        let mut devices = (self.principals_of(user))
            .filter(|(_, it)| {
                it.is_device() && it.span.from <= last && !it.span.had_ended_by(first)
            })
            .map(|(id, _)| self.consent.suspensions.of(id))
            .peekable();
        devices.peek().is_some() && devices.all(|periods| periods.iter().any(lasts))
    }

    /// Suspends what an admin's proposal at `position` does.
    pub(super) fn suspend(
        &mut self,
        (author, admin): (DeviceId, UserId),
        motion: &Motion,
        position: Position,
    ) {
        let devices = self.would_suspend(author, motion);
        if devices.is_empty() {
            return;
        }
        let losers = self.others_losing_devices(admin, &motion.change()).len();
        self.consent.count(admin, None, losers);
        for &device in &devices {
            self.consent.suspend_for(device, Period::starting(position));
        }
        self.hold_spared_paper_keys(admin, &devices, position);
        self.close_epochs_of_owners(devices, position);
    }

    /// Ends a proposal, and reinstates whom it has suspended.
    pub(super) fn retract(&mut self, admin: UserId, proposal: Position, position: Position) {
        let devices = self.suspended_by(proposal);
        self.consent.retract(proposal, position);
        for &device in &devices {
            self.lift_hold(device, position);
        }
        let siblings = devices.iter().flat_map(|it| self.siblings(*it));
        let still_out = siblings
            .filter(|it| self.is_suspended(*it, position))
            .collect();
        self.hold_spared_paper_keys(admin, &still_out, position);
        // They lack the keys that were made meanwhile, and a paper key cannot ask. The next ones lead back to those.
        self.close_epochs_of_owners(devices, position);
    }

    /// A paper key that works while its user's devices are suspended may be the thief's, just as after a revocation.
    fn hold_spared_paper_keys(
        &mut self,
        admin: UserId,
        suspended: &BTreeSet<DeviceId>,
        position: Position,
    ) {
        let leaves_a_way_in = |id: &&DeviceId| {
            self.principal(**id).is_some_and(|it| {
                self.keeps_a_way_in(it.user, &BTreeSet::new()) && !self.has_early_paper_key(it.user)
            })
        };
        self.begin_holds(
            admin,
            &suspended.iter().filter(leaves_a_way_in).copied().collect(),
            position,
        );
    }

    pub(super) fn close_epochs_of_owners(
        &mut self,
        devices: impl IntoIterator<Item = DeviceId>,
        position: Position,
    ) {
        let owners = (devices.into_iter())
            .filter_map(|it| self.principal(it))
            .filter(|it| !it.is_for_another())
            .map(|it| it.user);
        for user in BTreeSet::from_iter(owners) {
            self.close_epochs_of(user, position);
        }
    }
}
