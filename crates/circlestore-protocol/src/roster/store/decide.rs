//! Whether a change to the store's roster may stand.

use std::collections::BTreeSet;

use super::{StoreRoster, is_name};
use crate::{
    Change, CircleChange, Denial, DeviceId, Epoch, Invitee, KeyChange, Motion, Period, Position,
    PublicKeys, Rejection, Right, Rosters, Setting, Start, StoreChange, StoreId, UserId,
    denial::require, limits,
};

impl StoreRoster {
    /// Whether a change that was built after `seen` could have been refused between then and
    /// `position` for a reason that has since gone.
    ///
    /// Its author may then have shown it as rejected, so a copy from an old connection must stay
    /// out of the log. One that is still wanted is built again.
    pub(in crate::roster) fn has_outdated(
        &self,
        author: DeviceId,
        change: &Change,
        seen: Position,
        position: Position,
    ) -> bool {
        let has_gained = |user: &UserId| {
            self.user(*user)
                .is_some_and(|user| user.has_gained_since(seen, position))
        };
        let has_author_gained = || {
            self.principal(author)
                .is_some_and(|it| has_gained(&it.user))
        };
        match change {
            Change::Store(
                StoreChange::Found { .. }
                | StoreChange::Join { .. }
                | StoreChange::Copy { .. }
                | StoreChange::Settle(_)
                | StoreChange::Age(_),
            )
            | Change::Key(KeyChange::AskKey(_) | KeyChange::Rewrap(..))
            | Change::Snapshot(_)
            | Change::Recovery(_) => false,
            // A reset may have taken back the migration that its author had applied.
            Change::Store(StoreChange::Anchor(_)) => {
                (self.record.epochs.iter()).any(|it| it.voided_at > Some(seen))
            }
            Change::Key(KeyChange::Open(opening)) => {
                !opening.void.is_empty() && has_author_gained()
            }
            Change::Store(
                StoreChange::Keeper { user, .. }
                | StoreChange::Grant {
                    user,
                    granted: true,
                    ..
                }
                | StoreChange::Propose(
                    Motion::Keeper(user)
                    | Motion::Admin {
                        user,
                        granted: true,
                    },
                ),
            ) => has_author_gained() || has_gained(user),
            Change::Circle(CircleChange::Create { .. }) => {
                let mut lifted = self
                    .creators_limited
                    .iter()
                    .filter_map(|period| period.until);
                has_author_gained() || lifted.any(|at| seen < at && at < position)
            }
            Change::Store(StoreChange::Revoke { devices, .. }) => {
                has_author_gained()
                    || self.rules().revocations_see_descendants
                        && self.has_new_descendant(devices, seen)
            }
            Change::Store(StoreChange::Propose(Motion::Revoke { devices, .. })) => {
                has_author_gained()
                    || self.rules().proposals_suspend && self.has_new_descendant(devices, seen)
            }
            Change::Store(StoreChange::Invite {
                invitee: Invitee::Renewal { user },
                ..
            }) => {
                let latest = self.invite_at(*user, position);
                has_author_gained() || latest.is_some_and(|it| it.span.until > Some(seen))
            }
            Change::Store(
                StoreChange::Invite { .. }
                | StoreChange::Grant { granted: false, .. }
                | StoreChange::Set(_)
                | StoreChange::Propose(_)
                | StoreChange::Confirm(_)
                | StoreChange::Retract(_)
                | StoreChange::Reinstate(_)
                | StoreChange::Restart(_),
            )
            | Change::Circle(
                CircleChange::Add { .. }
                | CircleChange::Remove { .. }
                | CircleChange::Confirm { .. }
                | CircleChange::Rename { .. }
                | CircleChange::Demote { .. }
                | CircleChange::Reinstate(_)
                | CircleChange::Close { .. }
                | CircleChange::Enter { .. },
            ) => has_author_gained(),
        }
    }

    pub(in crate::roster) fn decide(
        &self,
        store: StoreId,
        author: DeviceId,
        change: &StoreChange,
    ) -> Result<(), Denial> {
        self.check_right(store, author, change)?;
        let Ok(admin) = self.acting_user(author, Rosters::NOW) else {
            return Ok(());
        };
        let is_seconded = || {
            Motion::of(change).is_some_and(|motion| self.consent.seconder(admin, &motion).is_some())
        };
        require(
            (!self.needs_consent(author, change) || is_seconded())
                && !self.is_outranked(author, change),
            Rejection::NeedsConsent,
        )
    }

    /// Refuses a code or a copy for which the store has no room. Readers do not check this, since older logs
    /// had no such limit.
    pub(crate) fn check_room(&self, change: &Change) -> Result<(), Denial> {
        let grows = matches!(
            change,
            Change::Store(StoreChange::Invite { .. } | StoreChange::Copy { .. })
        );
        require(
            !grows || self.live < limits::STORE_PRINCIPALS,
            Rejection::TooManyDevices,
        )
    }

    /// Decides a change as a store that requires no consent would.
    fn check_right(
        &self,
        store: StoreId,
        author: DeviceId,
        change: &StoreChange,
    ) -> Result<(), Denial> {
        let acting_user = || self.acting_user(author, Rosters::NOW);
        let acting_admin = || {
            let user = acting_user()?;
            require(self.is_admin(user), Rejection::NotPermitted).map(|()| user)
        };
        let is_new = |keys: &PublicKeys| self.principal(keys.id()).is_none();
        let present = |user: &UserId| {
            self.user(*user)
                .filter(|user| user.span.until.is_none())
                .ok_or(Rejection::UnknownUser)
        };
        match change {
            StoreChange::Found {
                keys, name, start, ..
            } => {
                require(
                    *start == Start::new(start.format(), start.has_rows())
                        || matches!(start, Start::WithoutConsent { format, .. } if format.rules().consent_is_the_default),
                    Denial::Invalid,
                )?;
                let is_founder = keys.store() == store && keys.id() == author;
                require(
                    self.principals.is_empty() && is_founder && is_name(name),
                    Denial::Invalid,
                )
            }
            StoreChange::Invite { keys, invitee, .. } => {
                let user = acting_user()?;
                require(is_new(keys), Denial::Invalid)?;
                self.check_invitee(user, invitee)
            }
            StoreChange::Join { invite, keys, .. } => {
                require(
                    self.unused.contains(invite) && !self.is_suspended(*invite, Rosters::NOW),
                    Rejection::InviteEnded,
                )?;
                require(keys.id() == author && is_new(keys), Denial::Invalid)
            }
            StoreChange::Copy { original, keys, .. } => {
                let user = self.acting_user(*original, Rosters::NOW)?;
                require(keys.id() == author && is_new(keys), Denial::Invalid)?;
                require(
                    self.live_principals(user) < limits::USER_PRINCIPALS,
                    Rejection::TooManyDevices,
                )
            }
            StoreChange::Revoke { users, devices } => {
                self.decide_revocation(acting_user()?, users, devices)
            }
            StoreChange::Keeper { user, trusted } => {
                acting_admin()?;
                require(
                    present(user)?.is_keeper(Rosters::NOW) != *trusted,
                    Denial::Unchanged,
                )
            }
            StoreChange::Grant {
                user,
                right: Right::Listed,
                granted: true,
            } if self.marks_invite_of(*user) => {
                acting_admin()?;
                require(!self.invite_marks(*user).is_listed, Denial::Unchanged)
            }
            StoreChange::Grant {
                user,
                right,
                granted,
            } => {
                require(
                    *right != Right::Listed || self.rules().listings_are_logged,
                    Denial::Invalid,
                )?;
                acting_admin()?;
                require(
                    present(user)?.has(*right, Rosters::NOW) != *granted,
                    Denial::Unchanged,
                )?;
                require(self.custodian != Some(*user), Rejection::NotPermitted)?;
                require(
                    *right != Right::Admin || *granted || self.has_confirmed_admin_beside(*user),
                    Rejection::LastAdmin,
                )
            }
            StoreChange::Set(setting) => {
                match matches!(setting, Setting::Format(it) if it.rules().any_user_raises) {
                    true => self.acting_user(author, Rosters::NOW)?,
                    false => acting_admin()?,
                };
                let is_so = match setting {
                    Setting::LimitCreators(limited) => {
                        self.limits_creators(Rosters::NOW) == *limited
                            && !self.awaits_a_choice_of_creators(Rosters::NOW)
                    }
                    // Where it dates from format 5, the same number makes it cover migrations.
                    Setting::Consent(threshold) => {
                        self.consent.threshold() == *threshold
                            && (threshold.is_none()
                                || !self.rules().consent_covers_migrations
                                || self.consent.covering_migrations_at(Rosters::NOW).is_some())
                            && !(self.rules().consent_is_the_default && self.consent.is_undecided())
                    }
                    Setting::Format(format) => *format <= self.format(),
                };
                require(!is_so, Denial::Unchanged)
            }
            StoreChange::Propose(motion) => {
                let (admin, change) = (acting_user()?, motion.change());
                let suspended = self.would_suspend(author, motion);
                require(
                    self.is_admin(admin) || !suspended.is_empty(),
                    Rejection::NotPermitted,
                )?;
                require(
                    Motion::of(&change).as_ref() == Some(motion),
                    Denial::Invalid,
                )?;
                self.check_right(store, author, &change)?;
                let own = || self.consent.proposals_of(admin);
                // A stolen phone waits for no limit.
                if suspended
                    .iter()
                    .any(|it| !self.is_suspended(*it, Rosters::NOW))
                {
                    return Ok(());
                }
                // Only a relay can tell whether a revocation would cost a circle.
                let may_take_a_circle = self.rules().consent_covers_circles_and_keepers
                    && self.binds_to_consent(admin)
                    && !self.others_ended_by(admin, &change).is_empty();
                require(
                    self.needs_consent(author, &change)
                        || self.is_outranked(author, &change)
                        || may_take_a_circle
                        || !suspended.is_empty(),
                    Denial::Stale,
                )?;
                // The other device's may be a directory's, which its next run can take back.
                let stands_alone = self.rules().each_device_suspends && !suspended.is_empty();
                let mut same = own().filter(|it| it.motion == *motion);
                let is_new = same
                    .all(|it| stands_alone && self.first_id(it.device) != self.first_id(author));
                require(is_new, Denial::Unchanged)?;
                require(own().count() < limits::PROPOSALS, Rejection::NeedsConsent)
            }
            StoreChange::Reinstate(revocation) => {
                Ok(self.may_reinstate(acting_user()?, *revocation)?)
            }
            StoreChange::Settle(revocation) => {
                acting_user()?;
                self.decide_settling(*revocation)
            }
            StoreChange::Age(through) => {
                acting_user()?;
                self.decide_age(*through)
            }
            StoreChange::Anchor(anchor) => self.decide_anchor(store, author, anchor),
            StoreChange::Confirm(device) => {
                acting_admin()?;
                self.decide_confirmation(*device)
            }
            StoreChange::Restart(step) => {
                acting_admin()?;
                self.restarts.decide(*step, self.format())
            }
            // If any admin could end a proposal, the one whom it would remove would always do so.
            // But any may reinstate, or a suspension would be as final as a revocation.
            StoreChange::Retract(position) => {
                let user = acting_user()?;
                let proposal = self
                    .consent
                    .proposals()
                    .iter()
                    .find(|it| it.position == *position);
                let proposer = proposal.ok_or(Denial::Unchanged)?.user;
                match self.suspended_by(*position).is_empty() {
                    true => require(proposer == user, Rejection::NotPermitted),
                    false => acting_admin().map(drop),
                }
            }
        }
    }

    fn check_invitee(&self, maker: UserId, invitee: &Invitee) -> Result<(), Denial> {
        let check_name = |epoch: &Epoch, name| {
            require(is_name(name), Denial::Invalid)?;
            let epoch = self.record.epochs.get(*epoch);
            require(
                epoch.is_some_and(|it| it.span.until.is_none()),
                Denial::Stale,
            )
        };
        match invitee {
            Invitee::OwnDevice | Invitee::PaperKey => require(
                self.live_principals(maker) < limits::USER_PRINCIPALS,
                Rejection::TooManyDevices,
            ),
            Invitee::NewUser { epoch, name, .. } => {
                require(self.is_admin(maker), Rejection::NotPermitted)?;
                check_name(epoch, name)
            }
            Invitee::Renewal { user } => {
                require(self.is_admin(maker), Rejection::NotPermitted)?;
                self.decide_renewal(*user)
            }
            // New circles are wrapped for the custodian unasked, so her keys are never an admin's
            // to choose again.
            Invitee::SafeReplacement { .. } if !self.rules().has_safe_replacements => {
                Err(Denial::Invalid)
            }
            Invitee::Replacement { user } | Invitee::SafeReplacement { user } => {
                require(
                    self.is_admin(maker) && *user != maker && self.custodian != Some(*user),
                    Rejection::NotPermitted,
                )?;
                require(self.user(*user).is_some(), Rejection::UnknownUser)
            }
            // Everyone else must be able to see, before she joins, who will read her circles.
            Invitee::Custodian { epoch, name } => {
                require(
                    self.is_admin(maker) && self.principals().all(|(_, it)| it.user == maker),
                    Rejection::NotPermitted,
                )?;
                check_name(epoch, name)
            }
        }
    }

    fn decide_revocation(
        &self,
        author: UserId,
        users: &[UserId],
        devices: &[DeviceId],
    ) -> Result<(), Denial> {
        let owner = |id: DeviceId| self.principal(id).map(|principal| principal.user);
        let named = users
            .iter()
            .map(|user| self.user(*user).map(|_| *user).or(owner(DeviceId(user.0))))
            .chain(devices.iter().map(|id| owner(*id)));
        for user in named {
            require(
                user.ok_or(Rejection::UnknownUser)? == author || self.is_admin(author),
                Rejection::NotPermitted,
            )?;
        }
        let ending = self.ended_by(users, devices);
        require(!ending.is_empty(), Denial::Unchanged)?;
        // An admin who is on hold needs another to confirm her.
        let mut admins = self
            .current_admins()
            .filter(|it| !self.is_on_hold(*it, Rosters::NOW));
        require(
            admins.any(|admin| self.keeps_a_way_in(admin, &ending)),
            Rejection::LastAdmin,
        )
    }

    pub(in crate::roster) fn current_admins(&self) -> impl Iterator<Item = UserId> {
        self.admins
            .iter()
            .copied()
            .filter(|user| self.is_admin(*user))
    }

    fn has_admin_beside(&self, user: UserId) -> bool {
        self.current_admins().any(|admin| admin != user)
    }

    /// Whether revoking any one device of this user takes consent.
    pub(super) fn is_protected(&self, user: UserId) -> bool {
        self.is_admin(user) || self.custodian == Some(user)
    }

    pub(super) fn requires_consent(&self) -> bool {
        self.consent.threshold().is_some()
    }

    /// Whether the store requires consent, and has another admin who could give it to this user.
    pub fn binds_to_consent(&self, admin: UserId) -> bool {
        self.requires_consent() && self.has_admin_beside(admin)
    }

    /// Whether another admin has proposed a change, in a store that would need her to.
    pub(in crate::roster) fn has_consent(&self, admin: UserId, change: &StoreChange) -> bool {
        let is_seconded = |it: Motion| self.consent.seconder(admin, &it).is_some();
        self.binds_to_consent(admin) && Motion::of(change).is_some_and(is_seconded)
    }

    /// Whether an admin's migration at `position` loses if it may erase data in circles, because consent is
    /// required and there is another admin.
    ///
    /// After a restart, roster changes come back ahead of the writes that they had followed. So a migration
    /// that `is_given_back` loses only if all that has held since the restart began.
    pub fn forbids_destroying(
        &self,
        admin: UserId,
        position: Position,
        is_given_back: bool,
    ) -> bool {
        let restarts = self.restarts.all().iter().rev();
        let unfinished = (restarts.filter(|it| is_given_back && it.position < position))
            .take_while(|it| it.until.is_none_or(|until| position < until));
        let since = unfinished.last().map_or(position, |it| it.position);
        let lasts = |period: Period| period.holds(since) && period.holds(position);
        let mut others =
            (self.admins.iter().filter(|it| **it != admin)).filter_map(|it| self.user(*it));
        self.consent
            .covering_migrations_at(position)
            .is_some_and(lasts)
            && others.any(|it| it.periods_of(Right::Admin).any(lasts))
    }

    /// Whether an admin's valid change needs another's consent. The only admin needs none.
    pub(in crate::roster) fn needs_consent(&self, author: DeviceId, change: &StoreChange) -> bool {
        let admin = self.acting_user(author, Rosters::NOW).ok();
        let is_bound = |it: &UserId| {
            self.binds_to_consent(*it) && !self.overrules_new_admins(author, *it, change)
        };
        let Some(admin) = admin.filter(is_bound) else {
            return false;
        };
        match change {
            // Whoever makes a code can use it herself, so no consent lets a code make an admin.
            StoreChange::Invite {
                invitee: Invitee::NewUser { admin: true, .. },
                ..
            } => true,
            StoreChange::Invite { .. } | StoreChange::Revoke { .. } => {
                let losers = self.others_losing_devices(admin, change);
                losers.iter().any(|it| self.is_protected(*it))
                    || !self.consent.has_room(admin, losers.len())
            }
            StoreChange::Grant {
                user,
                right: Right::Admin,
                ..
            } => *user != admin,
            StoreChange::Set(Setting::Consent(threshold)) => {
                threshold.is_none() || *threshold > self.consent.threshold()
            }
            StoreChange::Reinstate(it) => self.provisional_at(*it).is_some_and(|it| it.had_consent),
            StoreChange::Keeper { trusted, .. } => {
                *trusted && self.rules().consent_covers_circles_and_keepers
            }
            StoreChange::Found { .. }
            | StoreChange::Join { .. }
            | StoreChange::Copy { .. }
            | StoreChange::Grant {
                right: Right::CreateCircles | Right::Listed,
                ..
            }
            | StoreChange::Set(Setting::LimitCreators(_) | Setting::Format(_))
            | StoreChange::Propose(_)
            | StoreChange::Confirm(_)
            | StoreChange::Retract(_)
            | StoreChange::Anchor(_)
            | StoreChange::Settle(_)
            | StoreChange::Age(_)
            | StoreChange::Restart(_) => false,
        }
    }

    /// The users beside its author from whom a change takes any device or paper key, or lets a
    /// replacement code take them.
    pub(super) fn others_losing_devices(
        &self,
        author: UserId,
        change: &StoreChange,
    ) -> BTreeSet<UserId> {
        if let StoreChange::Invite { invitee, .. } = change {
            let replaced = invitee.replaced().into_iter();
            return (replaced.filter(|user| self.has_user(*user, Rosters::NOW))).collect();
        }
        let revoked = self
            .revoked_by(change)
            .into_iter()
            .filter_map(|id| self.principal(id));
        revoked
            .filter(|it| it.is_lasting() && it.user != author)
            .map(|it| it.user)
            .collect()
    }

    /// Those of [`Self::others_losing_devices`] who would have nothing left.
    pub(in crate::roster) fn others_ended_by(
        &self,
        author: UserId,
        change: &StoreChange,
    ) -> Vec<UserId> {
        let mut losers = Vec::from_iter(self.others_losing_devices(author, change));
        if let StoreChange::Revoke { users, devices } = change {
            let ending = self.ended_by(users, devices);
            losers.retain(|it| !self.keeps_a_way_in(*it, &ending));
        } else if let StoreChange::Confirm(_) = change {
            // She keeps the device that is confirmed.
            losers.clear();
        }
        losers
    }

    /// How many devices and unused codes of her own a user has.
    pub fn live_principals(&self, user: UserId) -> usize {
        let principals = self
            .user(user)
            .into_iter()
            .flat_map(|user| &user.principals);
        principals
            .filter(|id| {
                self.principal(**id)
                    .is_some_and(|it| it.span.until.is_none())
            })
            .count()
    }
}
