//! Sealing late: an intent becomes an entry only when it is sent, against the rosters and keys of
//! that moment.

use std::collections::BTreeSet;

use chacha20::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::{
    Anchor, Audience, AudienceKey, Body, Chain, Change, CircleChange, CircleId, Denial, DeviceId,
    Entry, Epoch, Guard, Head, Identity, Invitee, KeyChange, Keyring, Motion, MovedWrites, Opening,
    Part, PartSlot, Pass, PassRecord, Position, PublicKeys, Rejection, RequiredWrap, RestartStep,
    Right, Role, RosterChange, Rosters, SealPurpose, Setting, Signature, SnapshotTerms, Stamp,
    Start, StoreChange, StoreFormat, Subject, Submission, Summary, UserId, Wrap, Write, WriteId,
    WriteKind, WritesHash, limits, map_on_all_cores,
};

/// A roster change as its author means it, with no key or epoch in it. The fields are those of
/// [`Change`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Intent {
    Found {
        name: String,
        schema: String,
        start: Start,
    },
    Invite {
        keys: PublicKeys,
        expires: u64,
        name: String,
        admin: bool,
    },
    Link {
        keys: PublicKeys,
        expires: u64,
    },
    Join {
        invite: DeviceId,
        proof: Signature,
    },
    Revoke {
        users: Vec<UserId>,
        devices: Vec<DeviceId>,
    },
    Create {
        name: String,
    },
    Add {
        circle: CircleId,
        users: Vec<UserId>,
        role: Role,
        decided_at: Position,
        /// Those of the users who had yet to join when this was asked for.
        invited: Vec<UserId>,
    },
    Remove {
        circle: CircleId,
        users: Vec<UserId>,
        decided_at: Position,
        destroy: bool,
    },
    Open {
        audience: Audience,
        void: Vec<Epoch>,
    },
    AskKey {
        audience: Audience,
        epoch: Epoch,
    },
    Rewrap {
        audience: Audience,
        epoch: Epoch,
        devices: Vec<DeviceId>,
    },
    Keeper {
        user: UserId,
        trusted: bool,
    },
    Copy {
        original: DeviceId,
        proof: Signature,
        moved: Option<MovedWrites>,
    },
    PaperKey {
        keys: PublicKeys,
    },
    Replace {
        keys: PublicKeys,
        expires: u64,
        user: UserId,
    },
    Custodian {
        keys: PublicKeys,
        name: String,
    },
    Grant {
        user: UserId,
        right: Right,
        granted: bool,
    },
    Set(Setting),
    Propose(Motion),
    Retract(Position),
    Confirm {
        circle: CircleId,
        user: UserId,
        keys_changed: Position,
        decided_at: Position,
    },
    Rename {
        circle: CircleId,
        name: String,
        decided_at: Position,
    },
    Close {
        circle: CircleId,
        closed: bool,
        decided_at: Position,
    },
    Enter {
        circle: CircleId,
        pass: Pass,
    },
    Restart(RestartStep),
    Snapshot {
        audience: Audience,
        terms: SnapshotTerms,
    },
    Anchor(Anchor),
    /// A revocation that also names what [descends](crate::StoreRoster::lineage) from its devices and codes
    /// when it is sent. It only suspends them if it needs consent, or would take a circle.
    /// One that would erase a circle and cannot suspend is denied.
    RevokeLineage {
        users: Vec<UserId>,
        devices: Vec<DeviceId>,
        keep: Vec<DeviceId>,
    },
    /// A proposal's motion, for as long as that proposal is open.
    Consent {
        proposal: Position,
        motion: Motion,
    },
    /// As `Replace`, for a code that must not erase a circle.
    ReplaceSafely {
        keys: PublicKeys,
        expires: u64,
        user: UserId,
    },
    /// Ends the doubt that a lost change has raised.
    ConfirmMembers {
        audience: Audience,
        lost: crate::Hash,
    },
    /// Ends a user's hold in the store.
    ConfirmDevice {
        user: UserId,
        device: DeviceId,
    },
    /// As `RevokeLineage`, but an admin who needs no consent takes circles with it.
    RevokeForGood {
        users: Vec<UserId>,
        devices: Vec<DeviceId>,
        keep: Vec<DeviceId>,
    },
    /// Makes a manager an ordinary member.
    Demote {
        circle: CircleId,
        user: UserId,
        decided_at: Position,
    },
    /// Takes back a provisional revocation in the store, or a removal in a circle.
    Reinstate {
        audience: Audience,
        change: Position,
    },
    Settle(Position),
    Age(Position),
    /// Invites someone again under the id that she has.
    Renew {
        keys: PublicKeys,
        expires: u64,
        user: UserId,
    },
}

impl Intent {
    /// The users and the devices that it names, if it is a revocation.
    pub fn revocation(&self) -> Option<(&[UserId], &[DeviceId])> {
        if let Self::Revoke { users, devices }
        | Self::RevokeLineage { users, devices, .. }
        | Self::RevokeForGood { users, devices, .. }
        | Self::Consent {
            motion: Motion::Revoke { users, devices },
            ..
        } = self
        {
            return Some((users, devices));
        }
        None
    }
}

impl From<Motion> for Intent {
    /// The intent by which a second admin consents.
    fn from(motion: Motion) -> Self {
        match motion {
            Motion::Revoke { users, devices } => Self::Revoke { users, devices },
            Motion::Admin { user, granted } => Self::Grant {
                user,
                right: Right::Admin,
                granted,
            },
            Motion::Consent(threshold) => Self::Set(Setting::Consent(threshold)),
            Motion::Reinstate(change) => Self::Reinstate {
                audience: Audience::Store,
                change,
            },
            Motion::Keeper(user) => Self::Keeper {
                user,
                trusted: true,
            },
        }
    }
}

/// A part before it is sealed.
#[derive(Debug, Clone)]
pub struct UnsealedPart {
    /// As in [`Part`].
    pub audience: Audience,
    /// As in [`Part`].
    pub guard: Option<Guard<Subject>>,
    /// As in [`Part`].
    pub summary: Option<Summary<Subject>>,
    /// As in [`Part`].
    pub other_copies: Option<WritesHash>,
    /// As in [`Part`].
    pub seen: Head,
    /// What to seal.
    pub body: Vec<u8>,
}

impl UnsealedPart {
    /// A part with no guard and no summary, whose author claims to have seen nothing.
    pub fn new(audience: Audience, body: Vec<u8>) -> Self {
        Self {
            audience,
            guard: None,
            summary: None,
            other_copies: None,
            seen: Head::default(),
            body,
        }
    }

    /// Seals it for one write, with the key of this epoch.
    pub fn seal(
        &self,
        write: (DeviceId, WriteId),
        format: StoreFormat,
        epoch: Epoch,
        key: &AudienceKey,
    ) -> Part {
        Part {
            audience: self.audience,
            epoch,
            guard: self.guard.as_ref().map(|guard| guard.tagged(key)),
            summary: self.summary.as_ref().map(|summary| summary.tagged(key)),
            other_copies: self.other_copies,
            seen: self.seen,
            sealed: key.seal_part(write, &format.pad(&self.body)),
        }
    }
}

/// Why an entry cannot be built now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unready {
    /// The audience's newest epoch is closed, this device lacks its key, or that key would not give
    /// a newcomer all the earlier ones. An [`Intent::Open`] cures each.
    #[error("the audience {0} needs a new epoch first")]
    NeedsEpoch(Audience),
    /// The rosters would deny it.
    #[error(transparent)]
    Denied(#[from] Denial),
}

/// Builds one device's entries.
#[derive(Debug, Clone, Copy)]
pub struct Composer<'a> {
    /// The author.
    pub identity: &'a Identity,
    /// The rosters, as current as the author has them.
    pub rosters: &'a Rosters,
    /// The author's keys. A minted key is not added: it counts once the author's own wrap comes
    /// back from the log.
    pub keyring: &'a Keyring,
}

impl Composer<'_> {
    /// Seals and signs a write. `parts` are in the order of their audiences.
    pub fn write(
        &self,
        stamp: Stamp,
        write_sequence: u64,
        withdrawn: bool,
        parts: &[UnsealedPart],
    ) -> Result<Submission, Unready> {
        self.seal(
            stamp,
            write_sequence,
            if withdrawn {
                WriteKind::Withdrawn
            } else {
                WriteKind::Changes
            },
            parts,
        )
    }

    /// Seals and signs a write that is not from the outbox.
    pub fn write_as(
        &self,
        stamp: Stamp,
        kind: WriteKind,
        parts: &[UnsealedPart],
    ) -> Result<Submission, Unready> {
        self.seal(stamp, 0, kind, parts)
    }

    fn seal(
        &self,
        stamp: Stamp,
        write_sequence: u64,
        kind: WriteKind,
        parts: &[UnsealedPart],
    ) -> Result<Submission, Unready> {
        let author = self.identity.id();
        if parts.iter().any(|part| {
            self.rosters
                .access(author, part.audience, Rosters::NOW)
                .is_none()
        }) {
            return Err(Denial::from(Rejection::AccessLost).into());
        }
        parts
            .iter()
            .try_for_each(|it| self.require_confirmed(it.audience))?;
        let is_barred = |part: &UnsealedPart| {
            self.rosters.is_read_only(author, part.audience)
                && !(self.rosters).reader_may_log(author, &kind, part.audience, Rosters::NOW)
        };
        if parts.iter().any(is_barred) {
            return Err(Denial::from(Rejection::NotPermitted).into());
        }
        let is_closed = |part: &UnsealedPart| self.rosters.is_closed(part.audience, Rosters::NOW);
        if matches!(kind, WriteKind::Changes | WriteKind::Withdrawn) && parts.iter().any(is_closed)
        {
            return Err(Denial::from(Rejection::CircleClosed).into());
        }
        let mut audiences = parts.iter().map(|part| part.audience);
        if !kind.is_open_to_read_only()
            && let Some(inherited) =
                audiences.find(|it| self.rosters.is_read_only_heir(author, *it))
        {
            return Err(Unready::NeedsEpoch(inherited));
        }
        let format = self.rosters.store().format();
        let mut slots = Vec::with_capacity(parts.len());
        for part in parts {
            let (epoch, key) = self.open_key(part.audience)?;
            slots.push(PartSlot::Shown(part.seal(
                (author, stamp.id),
                format,
                epoch,
                key,
            )));
        }
        let in_store = parts
            .first()
            .is_some_and(|part| part.audience == Audience::Store);
        Ok(self.sign(
            stamp,
            Body::Write(Write {
                format,
                kind,
                write_sequence,
                in_store,
                slots,
            }),
            Vec::new(),
        ))
    }

    fn require_confirmed(&self, audience: Audience) -> Result<(), Denial> {
        let is_on_hold = (self.rosters).is_on_hold(self.identity.id(), audience, Rosters::NOW);
        crate::denial::require(!is_on_hold, Rejection::Unconfirmed)
    }

    /// Builds, decides and signs a roster change, with its wraps.
    pub fn change(
        &self,
        stamp: Stamp,
        intent: &Intent,
        rng: &mut impl CryptoRng,
    ) -> Result<Submission, Unready> {
        let built = self.build_change(stamp, intent, rng);
        // A device that is on hold can open no epoch, and would wait for one for ever.
        if let Err(Unready::NeedsEpoch(audience)) = built {
            self.require_confirmed(audience)?;
        }
        built
    }

    fn build_change(
        &self,
        stamp: Stamp,
        intent: &Intent,
        rng: &mut impl CryptoRng,
    ) -> Result<Submission, Unready> {
        let author = self.identity.id();
        // A founder may have drawn the store's first key beforehand, to make ids with.
        let drawn = self.keyring.get(Audience::Store, Epoch(0));
        let drawn = drawn.filter(|_| matches!(intent, Intent::Found { .. }));
        let minted = drawn.cloned().unwrap_or_else(|| AudienceKey::generate(rng));
        let (audience, change) = self.word(stamp, intent, &minted, rng)?;
        let mut roster = self.on_current_rosters(author, audience, change);
        if matches!(intent, Intent::RevokeLineage { .. })
            && self.rosters.store().rules().proposals_suspend
        {
            roster.spare_circles();
        }
        if let Change::Store(revocation @ StoreChange::Revoke { .. }) = &roster.change
            && (self.rosters).must_be_provisional(author, revocation, |it| self.has_every_key(it))
        {
            roster.make_provisional();
        }
        roster.close_circles_if_due(self.rosters);
        match self.rosters.decide(author, &roster, Rosters::NOW) {
            // Shown as applied, it would promise a pass that opens nothing.
            Err(Denial::Unchanged) if self.rosters.awaits_another_pass(&roster) => {
                Err(Denial::from(Rejection::Superseded))
            }
            verdict => verdict,
        }?;
        self.rosters.store().check_room(&roster.change)?;
        self.check_erases_nothing(&roster)?;
        // Its changes that have come back after a restart can be ahead of its entries.
        let has_restarted = self.rosters.restarts().latest().is_some();
        let passed = self.rosters.last_number(audience, author);
        let stamp = match has_restarted && stamp.number <= passed {
            true => Stamp {
                number: passed.saturating_add(1),
                ..stamp
            },
            false => stamp,
        };

        let required = self.rosters.required_wraps(author, &roster);
        let makes_code = matches!(roster.change, Change::Store(StoreChange::Invite { .. }));
        let admits = matches!(
            intent,
            Intent::Add { .. } | Intent::Confirm { .. } | Intent::ConfirmDevice { .. }
        );
        if makes_code || admits {
            self.check_back_chains(&required)?;
        }
        let mints = matches!(
            intent,
            Intent::Found { .. } | Intent::Create { .. } | Intent::Open { .. }
        );
        let from_pass = self.key_from_pass(intent);
        let key_of = |it: &RequiredWrap| {
            if mints {
                Some(&minted)
            } else if let Intent::Enter { .. } = intent {
                from_pass.get(it.audience, it.epoch)
            } else {
                self.keyring.get(it.audience, it.epoch)
            }
        };
        let is_vital = |audience| admits || makes_code && audience == Audience::Store;
        if let Some(lacking) = required
            .iter()
            .find(|it| is_vital(it.audience) && key_of(it).is_none())
        {
            return Err(Unready::NeedsEpoch(lacking.audience));
        }
        let wraps = Self::wraps(required, key_of, rng);
        Ok(self.sign(stamp, Body::Roster(roster.into()), wraps))
    }

    fn has_every_key(&self, circle: CircleId) -> bool {
        let mut epochs = self
            .rosters
            .epochs(circle.into())
            .into_iter()
            .flat_map(|it| it.iter());
        epochs
            .all(|it| it.voided_at.is_some() || self.keyring.get(circle.into(), it.epoch).is_some())
    }

    /// Refuses a change that would cost a circle a key against its author's wish.
    fn check_erases_nothing(&self, roster: &RosterChange) -> Result<(), Unready> {
        // The roster forgets whose asks were answered, and this device may have a key that no later one leads back to.
        // An opening sends all that it has to every member, and so may show that the change is harmless.
        let may_be_harmless = |audience: &Audience| {
            let Some(epochs) = self.rosters.epochs(*audience) else {
                return false;
            };
            let ends = self.keyring.loose_ends(*audience, self.rosters).len();
            let was_asked_for = (epochs.iter().next_back()).is_some_and(|it| it.asked.is_some());
            self.rosters.may_fetch(self.identity.id(), *audience)
                && self.require_confirmed(*audience).is_ok()
                && epochs.asks().is_empty()
                && (ends > 1 || ends == 1 && was_asked_for)
        };
        let at_stake = self.rosters.circles_at_stake(self.identity.id(), roster);
        match at_stake.first().map(|it| Audience::from(*it)) {
            None => Ok(()),
            Some(audience) if may_be_harmless(&audience) => Err(Unready::NeedsEpoch(audience)),
            Some(_) => Err(Denial::from(Rejection::WouldDestroy).into()),
        }
    }

    pub(crate) fn on_current_rosters(
        &self,
        actor: DeviceId,
        audience: Audience,
        change: Change,
    ) -> RosterChange {
        let chain = |audience| self.rosters.chain(audience);
        RosterChange {
            audience,
            seen: chain(audience).map(Chain::head).unwrap_or_default(),
            store_seen: chain(Audience::Store).map(Chain::last).unwrap_or_default(),
            first_keys: (self.rosters).first_keys(actor, audience, &change, Rosters::NOW),
            change,
            returned: None,
        }
    }

    /// The circle's keys that a pass opens, for an intent to enter with it.
    fn key_from_pass(&self, intent: &Intent) -> Keyring {
        let mut keyring = Keyring::default();
        if let Intent::Enter { circle, pass } = intent
            && let Ok(user) = self.user()
            && let Some(record) = self
                .rosters
                .circle(*circle)
                .and_then(|it| it.awaited_pass(user))
        {
            keyring.accept(&pass.identity(), self.rosters, &record.wrap);
        }
        keyring
    }

    fn user(&self) -> Result<UserId, Denial> {
        Ok(self
            .rosters
            .store()
            .acting_user(self.identity.id(), Rosters::NOW)?)
    }

    /// The passes for those of an add's users who have yet to join, or had when it was asked for.
    fn passes(
        &self,
        circle: CircleId,
        (users, invited): (&[UserId], &[UserId]),
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<PassRecord>, Unready> {
        let needs_one = |user: &&UserId| invited.contains(user) || self.rosters.is_invited(**user);
        let (audience, mut passes) = (circle.into(), Vec::new());
        for &user in BTreeSet::from_iter(users.iter().filter(needs_one)) {
            // An outsider could open no epoch, and would wait for one for ever. Her add is rejected.
            if self
                .rosters
                .access(self.identity.id(), audience, Rosters::NOW)
                .is_none()
            {
                break;
            }
            let (epoch, key) = self.open_key(audience)?;
            if self.keyring.loose_ends(audience, self.rosters).len() > 1 {
                return Err(Unready::NeedsEpoch(audience));
            }
            let keys = Pass::new(self.identity, user).identity().keys();
            let wrap = key.wrap(audience, epoch, &keys, rng);
            passes.push(PassRecord { user, keys, wrap });
        }
        Ok(passes)
    }

    pub(crate) fn wraps<'k>(
        required: Vec<RequiredWrap>,
        key_of: impl Fn(&RequiredWrap) -> Option<&'k AudienceKey> + Sync,
        rng: &mut impl CryptoRng,
    ) -> Vec<Wrap> {
        // Each has its own randomness, so that the result is the same on any number of threads.
        let seeded = required
            .into_iter()
            .map(|it| (it, ChaCha20Rng::from_rng(rng)))
            .collect();
        map_on_all_cores(seeded, |(required, mut rng)| {
            let RequiredWrap {
                audience,
                epoch,
                recipient,
                keys,
            } = required;
            match key_of(&required) {
                Some(key) => key.wrap(audience, epoch, &keys, &mut rng),
                // One circle's bad key must not keep a new device out of the rest. It will ask for
                // that key.
                None => Wrap {
                    audience,
                    epoch,
                    recipient,
                    bytes: Default::default(),
                },
            }
        })
    }

    /// What to propose when an intent is denied for want of a second admin's consent, unless it is
    /// of a kind that cannot be proposed.
    pub fn motion(
        &self,
        stamp: Stamp,
        intent: &Intent,
        rng: &mut impl CryptoRng,
    ) -> Option<Motion> {
        match self
            .word(stamp, intent, &AudienceKey::generate(rng), rng)
            .ok()?
        {
            (_, Change::Store(change)) => Motion::of(&change),
            (_, Change::Circle(_) | Change::Key(_) | Change::Snapshot(_) | Change::Recovery(_)) => {
                None
            }
        }
    }

    /// A newcomer gets one key of each audience, and must not need anyone's help for the others
    /// that this device has.
    fn check_back_chains(&self, wraps: &[RequiredWrap]) -> Result<(), Unready> {
        let mut audiences = wraps
            .chunk_by(|a, b| a.audience == b.audience)
            .map(|wraps| wraps[0].audience);
        let broken =
            audiences.find(|audience| self.keyring.loose_ends(*audience, self.rosters).len() > 1);
        broken.map_or(Ok(()), |audience| Err(Unready::NeedsEpoch(audience)))
    }

    fn word(
        &self,
        stamp: Stamp,
        intent: &Intent,
        minted: &AudienceKey,
        rng: &mut impl CryptoRng,
    ) -> Result<(Audience, Change), Unready> {
        let store = Audience::Store;
        let code = |keys, expires, invitee| {
            (
                store,
                Change::Store(StoreChange::Invite {
                    keys,
                    expires,
                    invitee,
                }),
            )
        };
        Ok(match intent.clone() {
            Intent::Found {
                name,
                schema,
                start,
            } => {
                let name = minted.seal_name(start.format(), &name, rng);
                let schema = minted.seal(SealPurpose::Schema, schema.as_bytes(), rng);
                let commitment = minted.commitment(store, Epoch(0));
                (
                    store,
                    Change::Store(StoreChange::Found {
                        keys: self.identity.keys(),
                        commitment,
                        name,
                        schema,
                        start,
                    }),
                )
            }
            Intent::Invite {
                keys,
                expires,
                name,
                admin,
            } => {
                let (epoch, key) = self.open_key(store)?;
                let name = key.seal_name(self.rosters.store().format(), &name, rng);
                code(keys, expires, Invitee::NewUser { admin, epoch, name })
            }
            Intent::Renew {
                keys,
                expires,
                user,
            } => code(keys, expires, Invitee::Renewal { user }),
            Intent::Link { keys, expires } => code(keys, expires, Invitee::OwnDevice),
            Intent::PaperKey { keys } => code(keys, u64::MAX, Invitee::PaperKey),
            Intent::Replace {
                keys,
                expires,
                user,
            } => code(keys, expires, Invitee::Replacement { user }),
            Intent::ReplaceSafely {
                keys,
                expires,
                user,
            } => {
                if self.rosters.takes_a_circle_from(self.user()?, &[user]) {
                    return Err(Denial::from(Rejection::WouldDestroy).into());
                }
                match !self.rosters.store().rules().has_safe_replacements {
                    true => code(keys, expires, Invitee::Replacement { user }),
                    false => code(keys, expires, Invitee::SafeReplacement { user }),
                }
            }
            Intent::Custodian { keys, name } => {
                let (epoch, key) = self.open_key(store)?;
                let name = key.seal_name(self.rosters.store().format(), &name, rng);
                code(keys, u64::MAX, Invitee::Custodian { epoch, name })
            }
            Intent::Grant {
                user,
                right,
                granted,
            } => (
                store,
                Change::Store(StoreChange::Grant {
                    user,
                    right,
                    granted,
                }),
            ),
            Intent::ConfirmDevice { device, .. } => {
                (store, Change::Store(StoreChange::Confirm(device)))
            }
            Intent::Set(setting) => (store, Change::Store(StoreChange::Set(setting))),
            Intent::Propose(motion) => (store, Change::Store(StoreChange::Propose(motion))),
            Intent::Anchor(anchor) => (store, Change::Store(StoreChange::Anchor(anchor))),
            Intent::Reinstate { audience, change } => match audience {
                Audience::Store => (store, Change::Store(StoreChange::Reinstate(change))),
                Audience::Circle(_) => (audience, Change::Circle(CircleChange::Reinstate(change))),
            },
            Intent::Settle(revocation) => (store, Change::Store(StoreChange::Settle(revocation))),
            Intent::Age(through) => (store, Change::Store(StoreChange::Age(through))),
            Intent::Retract(proposal) => {
                self.require_open(proposal)?;
                (store, Change::Store(StoreChange::Retract(proposal)))
            }
            Intent::Consent { proposal, motion } => {
                self.require_open(proposal)?;
                (store, Change::Store(motion.change()))
            }
            Intent::RevokeLineage {
                mut users,
                mut devices,
                keep,
            }
            | Intent::RevokeForGood {
                mut users,
                mut devices,
                keep,
            } => {
                let (roster, author) = (self.rosters.store(), self.identity.id());
                // The end of an expired invite names only its code. Naming its holder shows that a person has ended it.
                let codes = devices.iter().filter_map(|it| roster.principal(*it));
                let holders = codes.filter(|it| it.span.until.is_none()).map(|it| it.user);
                users.extend(holders.filter(|it| self.rosters.is_invited(*it)));
                devices.extend(roster.lineage(author, &devices, &keep));
                let revocation = StoreChange::Revoke {
                    users: distinct(users),
                    devices: distinct(devices),
                };
                let may_destroy = matches!(intent, Intent::RevokeForGood { .. });
                let suspension = (self.rosters).suspension_for(author, &revocation, may_destroy);
                (
                    store,
                    Change::Store(suspension.map_or(revocation, StoreChange::Propose)),
                )
            }
            Intent::Confirm {
                circle,
                user,
                keys_changed,
                decided_at,
            } => {
                let recipients = self.rosters.newcomers_digest(circle, &[user], Rosters::NOW);
                (
                    circle.into(),
                    Change::Circle(CircleChange::Confirm {
                        user,
                        keys_changed,
                        decided_at,
                        recipients,
                    }),
                )
            }
            Intent::Rename {
                circle,
                name,
                decided_at,
            } => {
                // An outsider could open no epoch, and would wait for one for ever.
                let access = self
                    .rosters
                    .access(self.identity.id(), circle.into(), Rosters::NOW);
                access.ok_or(Denial::from(Rejection::AccessLost))?;
                let (epoch, key) = self.open_key(circle.into())?;
                let name = self.relabel(circle, &name)?;
                let name = key.seal_name(self.rosters.store().format(), &name, rng);
                (
                    circle.into(),
                    Change::Circle(CircleChange::Rename {
                        epoch,
                        name,
                        decided_at,
                    }),
                )
            }
            Intent::Demote {
                circle,
                user,
                decided_at,
            } => (
                circle.into(),
                Change::Circle(CircleChange::Demote { user, decided_at }),
            ),
            Intent::Close {
                circle,
                closed,
                decided_at,
            } => (
                circle.into(),
                Change::Circle(CircleChange::Close { closed, decided_at }),
            ),
            Intent::Join { invite, proof } => (
                store,
                Change::Store(StoreChange::Join {
                    invite,
                    keys: self.identity.keys(),
                    proof,
                }),
            ),
            Intent::Copy {
                original,
                proof,
                moved,
            } => (
                store,
                Change::Store(StoreChange::Copy {
                    original,
                    keys: self.identity.keys(),
                    proof,
                    moved,
                }),
            ),
            Intent::Revoke { users, devices } => (
                store,
                Change::Store(StoreChange::Revoke {
                    users: distinct(users),
                    devices: distinct(devices),
                }),
            ),
            Intent::Keeper { user, trusted } => {
                (store, Change::Store(StoreChange::Keeper { user, trusted }))
            }
            Intent::Create { name } => {
                let creator = self.rosters.store().first_id(self.identity.id());
                let id = CircleId::created_by(creator, stamp.id);
                let circle = id.into();
                let name = minted.seal_name(self.rosters.store().format(), &name, rng);
                let user = self
                    .rosters
                    .store()
                    .acting_user(self.identity.id(), Rosters::NOW);
                let users = self
                    .rosters
                    .store()
                    .first_members(user.map_err(Denial::from)?, Rosters::NOW);
                let recipients = self.rosters.newcomers_digest(id, &users, Rosters::NOW);
                (
                    circle,
                    Change::Circle(CircleChange::Create {
                        commitment: minted.commitment(circle, Epoch(0)),
                        name,
                        recipients,
                    }),
                )
            }
            Intent::Add {
                circle,
                users,
                role,
                decided_at,
                invited,
            } => {
                let users = distinct(users);
                let passes = self.passes(circle, (&users, &invited), rng)?;
                let let_in = self.rosters.let_in(circle, &users, &passes, Rosters::NOW);
                let recipients = self.rosters.newcomers_digest(circle, &let_in, Rosters::NOW);
                (
                    circle.into(),
                    Change::Circle(CircleChange::Add {
                        users,
                        role,
                        decided_at,
                        recipients,
                        passes,
                    }),
                )
            }
            Intent::Remove {
                circle,
                users,
                decided_at,
                destroy,
            } => (
                circle.into(),
                Change::Circle(CircleChange::Remove {
                    users: distinct(users),
                    decided_at,
                    destroy,
                }),
            ),
            Intent::Enter { circle, pass } => {
                let message = Pass::proof(self.rosters.id(), circle, self.identity.id());
                let proof = pass.identity().sign(message);
                let recipients =
                    self.rosters
                        .newcomers_digest(circle, &[self.user()?], Rosters::NOW);
                (
                    circle.into(),
                    Change::Circle(CircleChange::Enter { proof, recipients }),
                )
            }
            Intent::Restart(RestartStep::Begin)
                if self.rosters.store().format() >= StoreFormat::SIX =>
            {
                (
                    store,
                    Change::Store(StoreChange::Restart(RestartStep::BeginWithMarks)),
                )
            }
            Intent::Restart(step) => (store, Change::Store(StoreChange::Restart(step))),
            Intent::ConfirmMembers { audience, lost } => (
                audience,
                Change::Recovery(crate::RecoveryChange::Confirm { lost }),
            ),
            Intent::Open { audience, void } => (
                audience,
                Change::Key(KeyChange::Open(self.opening(audience, void, minted, rng))),
            ),
            Intent::AskKey { audience, epoch } => (audience, Change::Key(KeyChange::AskKey(epoch))),
            Intent::Rewrap {
                audience,
                epoch,
                devices,
            } => (audience, Change::Key(KeyChange::Rewrap(epoch, devices))),
            Intent::Snapshot { audience, terms } => {
                let mend = |epochs: &_| self.keyring.mend(audience, epochs, rng);
                let snapshot = self.rosters.draft_snapshot(audience, terms, mend)?;
                (audience, Change::Snapshot(snapshot.into()))
            }
        })
    }

    /// A retraction and a consent can cross, and the later must not look as if it had had its effect.
    fn require_open(&self, proposal: Position) -> Result<(), Denial> {
        let mut open = self.rosters.store().consent().proposals().iter();
        crate::denial::require(
            open.any(|it| it.position == proposal),
            Rejection::Superseded,
        )
    }

    fn opening(
        &self,
        audience: Audience,
        void: Vec<Epoch>,
        key: &AudienceKey,
        rng: &mut impl CryptoRng,
    ) -> Opening {
        let epoch = self
            .rosters
            .epochs(audience)
            .map(|epochs| epochs.next())
            .unwrap_or_default();
        let ends = self
            .keyring
            .loose_ends(audience, self.rosters)
            .into_iter()
            .take(limits::BACK_LINKS);
        Opening {
            epoch,
            commitment: key.commitment(audience, epoch),
            back: ends
                .map(|(earlier, held)| {
                    (
                        earlier,
                        key.seal(SealPurpose::BackChain, held.as_bytes(), rng),
                    )
                })
                .collect(),
            recipients: self.rosters.recipients_digest(audience, Rosters::NOW),
            void,
        }
    }

    pub(crate) fn open_key(&self, audience: Audience) -> Result<(Epoch, &AudienceKey), Unready> {
        let epoch = self.rosters.open_epoch(audience, Rosters::NOW);
        let key = epoch.and_then(|epoch| Some((epoch, self.keyring.get(audience, epoch)?)));
        key.ok_or(Unready::NeedsEpoch(audience))
    }

    pub(crate) fn sign(&self, stamp: Stamp, body: Body, wraps: Vec<Wrap>) -> Submission {
        Submission {
            entry: Entry::sign(self.rosters.id(), self.identity, stamp, body),
            wraps,
        }
    }
}

/// An app may name someone twice, and an entry may not.
fn distinct<T: Ord + Copy>(mut items: Vec<T>) -> Vec<T> {
    let mut seen = BTreeSet::new();
    items.retain(|item| seen.insert(*item));
    items
}
