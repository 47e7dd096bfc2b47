//! What a change that has been decided does to the store's roster.

use super::StoreRoster;
use crate::{
    Change, CodeKind, CodeSignature, DeviceId, Endorsement, Entry, Epoch, Invitee, Motion,
    Position, PublicKeys, Right, RosterChange, Setting, Start, StoreChange, StoreFormat, UserId,
    roster::{Consent, Origin, Period, Principal, PrincipalKind, Proposal, Rosters, User},
};

impl StoreRoster {
    pub(in crate::roster) fn enact(
        &mut self,
        author: DeviceId,
        change: &StoreChange,
        position: Position,
    ) {
        let actor = self.acting_user(author, Rosters::NOW);
        // Counting the change ends its proposal, on which this depends.
        let revoked = self.revoked_by(change);
        self.follow_ranks(author, change);
        if let Ok(actor) = actor
            && self.requires_consent()
        {
            let losers = self.others_losing_devices(actor, change).len();
            self.consent
                .count(actor, Motion::of(change).as_ref(), losers);
        }
        if let StoreChange::Revoke { users, .. } = change {
            for &user in users {
                if self.marks_invite_of(user) {
                    self.mark_invite(user).is_revoked = true;
                }
            }
        }
        for &principal in &revoked {
            self.revoke(principal, position);
        }
        let actor = || actor.expect("the decision found the author");
        match change {
            StoreChange::Found {
                keys,
                name,
                commitment,
                start,
                ..
            } => {
                if start.format() > StoreFormat::FIRST {
                    self.formats.push((Position::START, start.format()));
                }
                if start.format().rules().creators_start_limited {
                    // From the start, so that nobody counts as having lost the right at the first entry.
                    self.creators_limited
                        .push(Period::starting(Position::START));
                }
                if let Start::WithoutConsent { .. } = start {
                    self.consent.decline();
                }
                self.record.epochs.open(*commitment, Vec::new(), position);
                let user = UserId::enrolled_by(author);
                self.users
                    .insert(user, User::new((Epoch(0), name.clone()), keys, position));
                self.grant(user, Right::Admin, position);
                self.enrol_principal(*keys, user, PrincipalKind::Device, position);
            }
            StoreChange::Invite {
                keys,
                expires,
                invitee,
            } => {
                let user = match invitee {
                    Invitee::OwnDevice | Invitee::PaperKey => actor(),
                    Invitee::NewUser { .. } => UserId::enrolled_by(keys.id()),
                    Invitee::Replacement { user } | Invitee::SafeReplacement { user } => *user,
                    Invitee::Renewal { user } => {
                        let marks = self.mark_invite(*user);
                        marks.is_revoked = false;
                        marks.renewals.push(keys.id());
                        *user
                    }
                    Invitee::Custodian { epoch, name } => {
                        let user = *self.custodian.insert(UserId::enrolled_by(keys.id()));
                        self.users
                            .insert(user, User::new((*epoch, name.clone()), keys, position));
                        user
                    }
                };
                let kind = PrincipalKind::Invite {
                    maker: author,
                    expires: *expires,
                    invitee: invitee.clone().into(),
                };
                self.enrol_principal(*keys, user, kind, position);
                self.unused.insert(keys.id());
            }
            StoreChange::Join { invite, keys, .. } => {
                let Principal { user, kind, .. } = self.end_principal(*invite, position).clone();
                if let PrincipalKind::Invite { invitee, .. } = kind {
                    self.admit(user, *invitee, keys, position);
                }
                self.enrol_principal(*keys, user, PrincipalKind::Device, position);
            }
            StoreChange::Copy {
                original,
                keys,
                moved,
                ..
            } => {
                let user = self
                    .principal(*original)
                    .expect("the decision found the original")
                    .user;
                let origin = Origin {
                    original: *original,
                    first_id: self.first_id(*original),
                    moved: *moved,
                };
                self.enrol_principal(*keys, user, PrincipalKind::Device, position);
                self.principals
                    .get_mut(author)
                    .expect("it has just been enrolled")
                    .origin = Some(origin.into());
            }
            StoreChange::Revoke { .. } => self.begin_holds(actor(), &revoked, position),
            StoreChange::Confirm(device) => self.end_hold(*device, position),
            StoreChange::Restart(_) => {}
            StoreChange::Keeper { user, trusted } => {
                self.keepers.insert(*user);
                self.user_mut(*user).keeper.push((position, *trusted));
            }
            StoreChange::Grant {
                user,
                right: Right::Listed,
                granted: true,
            } if self.marks_invite_of(*user) => self.mark_invite(*user).is_listed = true,
            StoreChange::Grant {
                user,
                right,
                granted: true,
            } => self.grant(*user, *right, position),
            StoreChange::Grant {
                user,
                right,
                granted: false,
            } => self.take_away(*user, *right, position),
            StoreChange::Set(Setting::LimitCreators(true)) => {
                self.creators_limited.push(Period::starting(position))
            }
            StoreChange::Set(Setting::LimitCreators(false)) => {
                // In a store that has never had the limit, an empty period records the choice.
                if self.creators_limited.is_empty() {
                    self.creators_limited.push(Period::starting(position));
                }
                if let Some(period) = self.creators_limited.last_mut() {
                    period.until = Some(position);
                }
            }
            StoreChange::Set(Setting::Consent(threshold)) => {
                self.consent.set_threshold(*threshold, position);
                if threshold.is_none() && self.rules().consent_is_the_default {
                    self.consent.decline();
                }
            }
            StoreChange::Set(Setting::Format(format)) => self.formats.push((position, *format)),
            StoreChange::Propose(motion) => {
                self.suspend((author, actor()), motion, position);
                self.consent.propose(Proposal {
                    position,
                    user: actor(),
                    device: author,
                    motion: motion.clone(),
                });
            }
            StoreChange::Anchor(anchor) => self.enact_anchor(author, anchor, position),
            StoreChange::Reinstate(revocation) => self.reinstate(*revocation, position),
            StoreChange::Settle(revocation) => self.settle(*revocation),
            StoreChange::Age(through) => self.age(*through, position),
            StoreChange::Retract(proposal) => self.retract(actor(), *proposal, position),
        }
    }

    /// Follows every change to the store, since an appointment, a join and a raise can each bring this about.
    pub(in crate::roster) fn require_consent_if_due(&mut self, position: Position) {
        if self.rules().consent_is_the_default
            && self.consent.is_undecided()
            && self.current_admins().nth(1).is_some()
        {
            self.consent
                .set_threshold(Some(Consent::NO_NUMBER), position);
            self.consent.cover_migrations(position);
        }
    }

    /// Keeps the signature by which a change that has just been enacted brought in new keys.
    pub(in crate::roster) fn keep_endorsement(&mut self, entry: &Entry, roster: &RosterChange) {
        let Change::Store(change) = &roster.change else {
            return;
        };
        let (keys, endorsement) = if let StoreChange::Invite { keys, .. } = change {
            let first = roster.returned.as_ref().map(|it| it.entry(roster.audience));
            let Some(made) = CodeSignature::of(first.as_ref().unwrap_or(entry), first.is_some())
            else {
                return;
            };
            (keys, Endorsement::Made(made.into()))
        } else if let StoreChange::Copy { keys, proof, .. } = change {
            (keys, Endorsement::Copied((*proof).into()))
        } else if let StoreChange::Join {
            invite,
            keys,
            proof,
        } = change
            && let Some(code) = self.principal(*invite)
        {
            match code.code_kind() {
                Some(CodeKind::Invite) => (keys, Endorsement::Invited((code.keys, *proof).into())),
                // Any admin can make one for anybody, so its signature proves nothing.
                Some(CodeKind::Replacement) => return,
                _ => (keys, Endorsement::Joined(*invite, (*proof).into())),
            }
        } else {
            return;
        };
        if let Some(principal) = self.principals.get_mut(keys.id()) {
            principal.endorsement = Some(endorsement);
        }
    }

    /// Makes a user of whoever has used a code.
    fn admit(&mut self, user: UserId, invitee: Invitee, keys: &PublicKeys, position: Position) {
        match invitee {
            Invitee::NewUser { admin, epoch, name } => {
                self.users
                    .insert(user, User::new((epoch, name), keys, position));
                if admin {
                    self.grant(user, Right::Admin, position);
                }
            }
            Invitee::Renewal { .. } => {
                let (epoch, name) = self
                    .name_of(user)
                    .expect("a renewal follows a first invite");
                let new = User::new((epoch, name.clone()), keys, position);
                self.users.insert(user, new);
            }
            Invitee::Replacement { .. } | Invitee::SafeReplacement { .. } => {
                self.user_mut(user).come_back(keys, position);
                // Whoever proposed her as an admin or a keeper meant the holder of her old keys.
                self.consent
                    .end_proposals(|it| it.motion.appointee() == Some(user));
            }
            Invitee::OwnDevice | Invitee::PaperKey | Invitee::Custodian { .. } => {}
        }
    }

    fn grant(&mut self, user: UserId, right: Right, position: Position) {
        self.user_mut(user).grant(right, position);
        if right == Right::Admin {
            self.admins.insert(user);
        }
    }

    fn take_away(&mut self, user: UserId, right: Right, position: Position) {
        self.user_mut(user).take_away(right, position);
        if right == Right::Admin {
            self.consent.end_proposals(|it| it.user == user);
            // A spanning write that is on its way may need her right for one part alone. Closing
            // her epochs sends it back to be judged again, so that it cannot apply in part.
            self.close_epochs_of(user, position);
        }
    }

    pub(super) fn user_mut(&mut self, user: UserId) -> &mut User {
        self.users
            .get_mut(user)
            .expect("the decision found the user")
    }

    fn enrol_principal(
        &mut self,
        keys: PublicKeys,
        user: UserId,
        kind: PrincipalKind,
        position: Position,
    ) {
        let mut principal = Principal {
            keys,
            user,
            span: Period::starting(position),
            kind,
            origin: None,
            keys_since: Position::START,
            ordinal: self.devices_enrolled,
            endorsement: None,
        };
        self.devices_enrolled = self
            .devices_enrolled
            .wrapping_add(principal.is_device().into());
        if principal.code_kind() == Some(CodeKind::Replacement) {
            principal.keys_since = Rosters::NOW;
            self.replacement_codes.note(keys.id());
        } else if let Some(user) = self.users.get_mut(user) {
            principal.keys_since = user.keys_since(user.span);
            user.principals.push(keys.id());
        }
        self.live += 1;
        self.principals.insert(keys.id(), principal);
    }

    fn end_principal(&mut self, id: DeviceId, position: Position) -> &Principal {
        self.unused.remove(&id);
        self.live = self.live.saturating_sub(1);
        let principal = self
            .principals
            .get_mut(id)
            .expect("the decision found the holder");
        principal.span.until = Some(position);
        principal
    }

    fn revoke(&mut self, id: DeviceId, position: Position) {
        let principal = self.end_principal(id, position);
        let (user, is_for_another) = (principal.user, principal.is_for_another());
        self.consent.follow_revocation(id, position);
        if is_for_another {
            self.record.epochs.close(position);
            self.last_loss = position;
            return;
        }
        self.close_epochs_of(user, position);
        let principals = self.user(user).map_or(&[][..], |user| &user.principals);
        if !principals.iter().any(|id| self.is_live_and_lasting(*id)) {
            self.user_mut(user).leave(position);
            if self.rules().leaving_ends_keeping {
                self.user_mut(user).stop_keeping(position);
            }
        }
    }

    /// Closes the store's epoch, and lets each of the user's circles find that its own has closed.
    pub(super) fn close_epochs_of(&mut self, user: UserId, position: Position) {
        self.record.epochs.close(position);
        self.close_circles_of(user, position);
    }

    pub(in crate::roster) fn close_circles_of(&mut self, user: UserId, position: Position) {
        self.last_loss = position;
        self.user_mut(user).losses.push(position);
    }
}
