//! Who is in which audience, and the one function that decides a change to that.
//!
//! Rosters keep their history for as long as the log has writes to check by it, so every question
//! takes a position. A device can therefore read the rosters ahead of the writes, and replay a circle
//! without rewinding the store. Older history goes at a [snapshot](crate::Snapshot).
//!
//! Nothing that the store's roster does is copied into the circles: that a revocation removes a
//! member, closes an epoch or promotes a manager is worked out when someone asks. Revoking 2,000
//! users touches no circle.

mod before_logging;
mod circle;
mod consent;
mod contradictions;
mod cost;
mod epochs;
mod handovers;
mod holds;
mod known_circles;
mod last_member;
mod packed;
mod passes;
mod principal;
mod restarts;
mod resumes;
mod rows;
mod sent_keys;
mod shown_keys;
mod snapshot;
mod sorted;
mod store;
mod taking_circles;
mod unchecked_keys;
mod used_codes;
mod user;
mod visibility;
mod vouching;
mod wraps;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use self::sorted::{SortedMap, SortedSet};
pub use self::{
    circle::{CircleRoster, OpenRemoval, Waiting},
    consent::{Consent, Proposal},
    cost::{Cost, Necessity},
    epochs::{EpochRecord, Epochs},
    handovers::Pedigree,
    holds::Claimant,
    known_circles::{ExpectedCircles, KnownCircles},
    principal::{CodeSignature, Endorsement, Origin, Principal, PrincipalKind},
    restarts::{Restart, Restarts},
    resumes::{Confirmation, Resumption},
    rows::{RosterLoader, RowKey},
    snapshot::{Adopted, SnapshotArchive},
    store::{MigrationLink, Provisional, SchemaStanding, StoreRoster},
    user::User,
    visibility::VisibleRoster,
    wraps::RequiredWrap,
};
use crate::{
    Audience, Chain, Change, CircleChange, CircleId, Denial, DeviceId, Entry, Epoch, Extended,
    Hash, KeyChange, Part, Position, PublicKeys, Rejection, Role, RosterChange, StoreId, UserId,
    VerifiedEntry, WriteKind, denial::require,
};

/// The positions at which something held: from one entry, until another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    /// The entry that began it.
    pub from: Position,
    /// The entry that ended it.
    pub until: Option<Position>,
}

impl Period {
    fn starting(from: Position) -> Self {
        Self { from, until: None }
    }

    /// Whether it held once the entry at `position` had been applied.
    pub fn holds(self, position: Position) -> bool {
        self.from <= position && self.until.is_none_or(|until| position < until)
    }

    fn had_ended_by(self, position: Position) -> bool {
        self.until.is_some_and(|until| until <= position)
    }

    /// Whether changes after the position `known` can have made it of `earlier`.
    fn continues(self, earlier: Self, known: Position) -> bool {
        let has_ended_since = earlier.until.is_none() && self.until > Some(known);
        self.from == earlier.from && (self.until == earlier.until || has_ended_since)
    }

    /// The positions that both cover.
    fn within(self, other: Self) -> Self {
        Self {
            from: self.from.max(other.from),
            until: self.until.into_iter().chain(other.until).min(),
        }
    }
}

/// What the store's roster and a circle's have in common.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
struct RosterCore {
    chain: Chain,
    epochs: Epochs,
    /// Each device's latest change, so that no relay can play one twice.
    numbers: SortedMap<DeviceId, LatestChange>,
    /// The length of the chain when a snapshot last forgot those numbers. Every change must have
    /// seen that much, and so cannot be one of the forgotten ones.
    numbered_since: u64,
    /// The position and the signed digest of its first entry.
    first_entry: (Position, Hash),
    snapshot: snapshot::SnapshotMark,
    /// See [`Rosters::horizon`].
    horizon: Position,
    /// It is encoded with the horizon, so that a roster which has none keeps its bytes.
    recoveries: resumes::Recoveries,
    /// It is encoded with `numbered_since`, for the same reason.
    holds: holds::Holds,
}

impl Serialize for RosterCore {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let chains = (&self.chain, &self.epochs, &self.numbers);
        let holds = Some(&self.holds).filter(|it| !it.is_empty());
        let marks = (
            Extended(self.numbered_since, holds),
            self.first_entry,
            self.snapshot,
        );
        (chains, marks, self.extended_horizon()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RosterCore {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let ((chain, epochs, numbers), marks, Extended(horizon, recoveries)) =
            Deserialize::deserialize(deserializer)?;
        let (Extended(numbered_since, holds), first_entry, snapshot) = marks;
        Ok(Self {
            chain,
            epochs,
            numbers,
            numbered_since,
            first_entry,
            snapshot,
            horizon: Position(horizon),
            recoveries: recoveries.unwrap_or_default(),
            holds: holds.unwrap_or_default(),
        })
    }
}

/// What a device's next change to a roster must come after.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct LatestChange {
    number: u64,
    /// The length of the chain with it, which the next must have seen. By a false receipt a relay can have
    /// one change signed under two numbers, and keep the second until the first has been undone. It is 0
    /// before format 6.
    length: u64,
}

type CoreSummary = (
    Chain,
    (Position, Hash),
    snapshot::SnapshotMark,
    Extended<resumes::Recoveries>,
    u64,
);

impl RosterCore {
    /// Counts a change that has been enacted.
    fn note(
        &mut self,
        entry: &VerifiedEntry,
        latest: Option<(DeviceId, u64, bool)>,
        position: Position,
    ) {
        self.chain.extend(entry, position);
        let length = self.chain.head().length;
        if let Some((device, number, must_be_seen)) = latest {
            let length = if must_be_seen { length } else { 0 };
            *self.numbers.get_or_default(device) = LatestChange { number, length };
        }
        if length == 1 {
            self.first_entry = (position, entry.digest());
        }
        if let Some(Change::Snapshot(_)) = entry.roster().map(|roster| &roster.change) {
            self.snapshot = snapshot::SnapshotMark {
                position,
                length,
                entry: entry.digest(),
            };
        }
    }

    /// All that has no rows of its own.
    fn summary(&self) -> CoreSummary {
        (
            self.chain.clone(),
            self.first_entry,
            self.snapshot,
            self.extended_horizon(),
            self.numbered_since,
        )
    }

    fn extended_horizon(&self) -> Extended<resumes::Recoveries> {
        let recoveries = Some(&self.recoveries).filter(|it| !it.is_empty());
        Extended(self.horizon.0, recoveries.cloned())
    }

    fn restore(&mut self, summary: CoreSummary) {
        let recoveries;
        (
            self.chain,
            self.first_entry,
            self.snapshot,
            Extended(self.horizon.0, recoveries),
            self.numbered_since,
        ) = summary;
        self.recoveries = recoveries.unwrap_or_default();
    }

    /// Its share of what a snapshot forgets.
    fn forget(&mut self, horizon: Position, still_needed: &BTreeSet<Epoch>) {
        self.horizon = horizon;
        self.epochs.forget(horizon, still_needed);
    }

    /// Comes just before a snapshot is counted.
    fn forget_numbers(&mut self) {
        self.numbered_since = self.chain.head().length + 1;
        self.numbers = SortedMap::default();
        self.chain.forget_heads();
    }
}

/// The store's roster and those of some circles: all of them on a relay, the visible ones on a
/// device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rosters {
    id: StoreId,
    store: StoreRoster,
    /// A clone shares each one until either changes it.
    circles: BTreeMap<CircleId, Arc<CircleRoster>>,
    /// The circles that remember each user as a member, now or once.
    circles_of: BTreeMap<UserId, SortedSet<CircleId>>,
    /// On a device: how many changes it had seen of each circle whose roster it has let go of.
    owed_changes: BTreeMap<CircleId, u64>,
    /// On a device that has joined by a link: what that said.
    #[serde(skip)]
    expected: ExpectedCircles,
}

impl Rosters {
    /// A position after every entry, for questions about the latest known state.
    pub const NOW: Position = Position(u64::MAX);

    /// The rosters before a store's first entry.
    pub fn new(id: StoreId) -> Self {
        Self {
            id,
            store: StoreRoster::default(),
            circles: BTreeMap::new(),
            circles_of: BTreeMap::new(),
            owed_changes: BTreeMap::new(),
            expected: ExpectedCircles::default(),
        }
    }

    /// The store's id.
    pub fn id(&self) -> StoreId {
        self.id
    }

    /// The store's roster.
    pub fn store(&self) -> &StoreRoster {
        &self.store
    }

    /// A circle's roster.
    pub fn circle(&self, circle: CircleId) -> Option<&CircleRoster> {
        self.circles.get(&circle).map(Arc::as_ref)
    }

    /// Every known circle.
    pub fn circles(&self) -> impl Iterator<Item = (CircleId, &CircleRoster)> {
        self.circles.iter().map(|(id, roster)| (*id, &**roster))
    }

    /// An audience's epochs.
    pub fn epochs(&self, audience: Audience) -> Option<&Epochs> {
        self.record(audience).map(|record| &record.epochs)
    }

    /// The chain of an audience's roster changes.
    pub fn chain(&self, audience: Audience) -> Option<&Chain> {
        self.record(audience).map(|record| &record.chain)
    }

    /// The keys that must have signed an entry.
    pub fn signer(&self, entry: &Entry) -> Result<PublicKeys, Denial> {
        let enrolling = entry
            .roster()
            .filter(|_| entry.actor() == entry.author)
            .and_then(|roster| roster.change.enrolling_keys());
        enrolling
            .or_else(|| Some(self.store.principal(entry.author)?.keys))
            .ok_or(Denial::BadSignature)
    }

    /// Checks an entry's signature.
    pub fn verify(&self, entry: Entry) -> Result<VerifiedEntry, Denial> {
        let signer = self.signer(&entry)?;
        entry.verify(self.id, signer)
    }

    /// The epoch that may seal a part at `position`, unless the newest is closed.
    pub fn open_epoch(&self, audience: Audience, position: Position) -> Option<Epoch> {
        let (epoch, record) = self.epochs(audience)?.newest_at(position)?;
        let lost_a_device =
            |circle| self.circles[&circle].lost_a_device(&self.store, record.span.from, position);
        (record.span.holds(position) && !audience.circle().is_some_and(lost_a_device))
            .then_some(epoch)
    }

    /// Whether a write's author may put this part at `position`: it is a member who may write, and
    /// the epoch is open.
    pub fn check_part(
        &self,
        entry: &VerifiedEntry,
        part: &Part,
        position: Position,
    ) -> Result<(), Denial> {
        require(self.signer(entry)? == *entry.signer(), Denial::BadSignature)?;
        self.check_is_no_restart(entry, position)?;
        let format = self.store.format_at(position);
        let may_name = |named| match format.rules().writes_name_the_stores_format {
            true => named == format,
            false => named <= format,
        };
        require(
            entry.write().is_none_or(|write| may_name(write.format)),
            Denial::Invalid,
        )?;
        require(self.remembers(part.audience, position), Denial::Stale)?;
        let user = self.store.acting_user(entry.author, position)?;
        let is_source =
            |kind| self.publishes_as_source(entry.author, kind, part.audience, position);
        let is_for_keepers = |kind: &WriteKind| {
            matches!(
                kind,
                WriteKind::Pin | WriteKind::Manifest(_) | WriteKind::Vouch(_)
            )
        };
        if entry
            .write()
            .is_some_and(|write| is_for_keepers(&write.kind) && !is_source(&write.kind))
            && part.audience == Audience::Store
        {
            require(
                self.store
                    .user(user)
                    .is_some_and(|user| user.may_keep(position)),
                Rejection::NotPermitted,
            )?;
        }
        require(
            self.access(entry.author, part.audience, position).is_some(),
            Rejection::AccessLost,
        )?;
        require(
            !self.is_on_hold(entry.author, part.audience, position),
            Rejection::Unconfirmed,
        )?;
        let circle = part
            .audience
            .circle()
            .and_then(|circle| self.circle(circle));
        let may_as_a_reader = || {
            (entry.write()).is_some_and(|it| {
                self.reader_may_log(entry.author, &it.kind, part.audience, position)
            })
        };
        require(
            !circle.is_some_and(|it| it.is_read_only(user, position)) || may_as_a_reader(),
            Rejection::NotPermitted,
        )?;
        if let Some(write) = entry.write() {
            self.check_giver(entry.author, &write.kind, part.audience, position)?;
        }
        let is_shut_out = entry
            .write()
            .is_some_and(|write| match write.has_sequence() {
                true => self.is_closed(part.audience, position),
                false => {
                    write.has_changes()
                        && self.is_closed_to_giver(entry.author, part.audience, position)
                }
            });
        require(!is_shut_out, Rejection::CircleClosed)?;
        require(
            self.open_epoch(part.audience, position) == Some(part.epoch),
            Denial::Stale,
        )
    }

    /// Whether a device may log a write of this kind in a circle that it may only read.
    pub(crate) fn reader_may_log(
        &self,
        device: DeviceId,
        kind: &WriteKind,
        audience: Audience,
        position: Position,
    ) -> bool {
        if let WriteKind::Returned(write) = kind {
            return self.gives_back_as_custodian(device, write.author, audience, position);
        }
        kind.is_open_to_read_only() || self.publishes_as_source(device, kind, audience, position)
    }

    /// Whether a user is the custodian, and a circle's only member.
    fn is_lone_custodian(&self, user: UserId, audience: Audience, position: Position) -> bool {
        let circle = audience.circle().and_then(|circle| self.circle(circle));
        self.store.custodian() == Some(user)
            && circle.is_some_and(|circle| circle.members(&self.store, position).eq([user]))
    }

    /// Whether a roster still has the history by which a write at `position` is checked.
    pub fn remembers(&self, audience: Audience, position: Position) -> bool {
        let circle = audience.circle().and_then(|circle| self.circle(circle));
        position > self.horizon(audience) && !circle.is_some_and(CircleRoster::lacks_history)
    }

    /// Whether the device's user is read-only in an audience, after its latest change.
    pub fn is_read_only(&self, device: DeviceId, audience: Audience) -> bool {
        let role = self
            .store
            .principal(device)
            .and_then(|principal| self.role(principal.user, audience, Self::NOW));
        matches!(role, Some(Role::ReadOnly | Role::Custodian))
    }

    /// Whether the device's user has inherited a circle that still records her as read-only. She can
    /// write once any change has confirmed her.
    pub(crate) fn is_read_only_heir(&self, device: DeviceId, audience: Audience) -> bool {
        let circle = audience.circle().and_then(|circle| self.circle(circle));
        let recorded = circle.zip(self.store.principal(device));
        recorded.is_some_and(|(circle, it)| circle.is_read_only(it.user, Self::NOW))
            && !self.is_read_only(device, audience)
    }

    /// Whether an audience is a circle that took no writes at a position.
    pub fn is_closed(&self, audience: Audience, position: Position) -> bool {
        let circle = audience.circle().and_then(|circle| self.circle(circle));
        circle.is_some_and(|circle| circle.is_closed(position))
    }

    /// Whether `author` may make a change at `position`, which is after all of that roster's
    /// changes.
    pub fn decide(
        &self,
        author: DeviceId,
        roster: &RosterChange,
        position: Position,
    ) -> Result<(), Denial> {
        let RosterChange {
            audience, change, ..
        } = roster;
        let author = roster.actor(author);
        require(change.names_each_once(), Denial::Invalid)?;
        self.check_is_confirmed(author, *audience, change, position)?;
        match (audience.circle(), change) {
            (_, Change::Key(change)) => self.decide_keys(author, *audience, change, position),
            (_, Change::Snapshot(snapshot)) => {
                self.decide_snapshot(author, roster, snapshot, position)
            }
            (_, Change::Recovery(change)) => {
                self.decide_recovery(author, *audience, change, position)
            }
            (None, Change::Store(change)) => self.store.decide(self.id, author, change),
            (Some(circle), Change::Circle(change)) => {
                self.decide_in_circle(author, circle, roster, change, position)
            }
            (None, Change::Circle(_)) | (Some(_), Change::Store(_)) => Err(Denial::Invalid),
        }?;
        require(
            self.states_first_keys(author, roster, position),
            Denial::Stale,
        )?;
        require(
            !self
                .store
                .has_outdated(author, change, roster.store_seen, position),
            Denial::Stale,
        )
    }

    fn decide_in_circle(
        &self,
        author: DeviceId,
        circle: CircleId,
        &RosterChange {
            seen, ref returned, ..
        }: &RosterChange,
        change: &CircleChange,
        position: Position,
    ) -> Result<(), Denial> {
        let roster = self.circle(circle).ok_or(Rejection::AccessLost);
        let check_recipients = |users: &[UserId], recipients: &Hash| {
            require(
                *recipients == self.newcomers_digest(circle, users, position)
                    || (returned.is_some()
                        && self.names_earlier_devices((circle, users), recipients, position)),
                Denial::Stale,
            )
        };
        match change {
            CircleChange::Create {
                name, recipients, ..
            } => {
                let user = self.store.acting_user(author, position)?;
                require(roster.is_err() && store::is_name(name), Denial::Invalid)?;
                require(
                    self.store.may_create_circles(user, position),
                    Rejection::NotPermitted,
                )?;
                check_recipients(&self.store.first_members(user, position), recipients)
            }
            CircleChange::Add {
                users,
                recipients,
                passes,
                decided_at,
                ..
            } => {
                roster?.decide(&self.store, author, change, position)?;
                self.check_decided_since_resume(*decided_at, position)?;
                self.check_passes(users, passes, position)?;
                check_recipients(&self.let_in(circle, users, passes, position), recipients)
            }
            CircleChange::Enter { proof, recipients } => check_recipients(
                &[self.check_entering(author, circle, *proof, position)?],
                recipients,
            ),
            CircleChange::Confirm {
                user,
                recipients,
                decided_at,
                ..
            } => {
                roster?.decide(&self.store, author, change, position)?;
                self.check_decided_since_resume(*decided_at, position)?;
                check_recipients(&[*user], recipients)
            }
            CircleChange::Rename { epoch, .. } => {
                roster?.decide(&self.store, author, change, position)?;
                require(
                    self.open_epoch(circle.into(), position) == Some(*epoch),
                    Denial::Stale,
                )
            }
            CircleChange::Close { .. }
            | CircleChange::Demote { .. }
            | CircleChange::Reinstate(_) => roster?.decide(&self.store, author, change, position),
            CircleChange::Remove { users, .. } => {
                roster?.decide(&self.store, author, change, position)?;
                roster?.check_someone_remains(&self.store, seen, change, position)?;
                roster?.check_consent_to_destroy(&self.store, author, users, position)
            }
        }
    }

    /// Everything that [`Self::apply`] checks, changing nothing.
    pub fn check_change(&self, entry: &VerifiedEntry, position: Position) -> Result<(), Denial> {
        let roster = entry.roster().ok_or(Denial::Invalid)?;
        require(self.signer(entry)? == *entry.signer(), Denial::BadSignature)?;
        self.check_is_no_restart(entry, position)?;
        if let Change::Circle(CircleChange::Create { .. }) = roster.change {
            require(
                roster.audience
                    == CircleId::created_by(self.store.first_id(entry.actor()), entry.first_id())
                        .into(),
                Denial::Invalid,
            )?;
        }
        let first = RosterCore::default();
        let record = self.record(roster.audience).unwrap_or(&first);
        let mut must_have_seen = record.numbered_since;
        if let Some((device, number, _)) = self.numbered_as(entry, position)
            && let Some(latest) = record.numbers.get(&device)
        {
            require(latest.number < number, Denial::OutOfOrder)?;
            // An opening may follow a revocation at once, and its epoch can open only once. A change
            // that is given back is signed anew by whoever has it. An invite's keys are new only once.
            let is_invite = self.store.rules_at(position).invites_go_together
                && matches!(
                    roster.change,
                    Change::Store(crate::StoreChange::Invite {
                        invitee: crate::Invitee::NewUser { admin: false, .. }
                            | crate::Invitee::Renewal { .. },
                        ..
                    })
                );
            if roster.change.opening().is_none() && roster.returned.is_none() && !is_invite {
                must_have_seen = must_have_seen.max(latest.length);
            }
        }
        self.check_restart(entry, roster, position)?;
        require(record.chain.last() < position, Denial::OutOfOrder)?;
        self.decide(entry.author, roster, position)?;
        if let Some(sponsor) = roster.change.sponsor() {
            let code = self.store.principal(sponsor).ok_or(Denial::Invalid)?;
            require(
                entry.is_vouched_for(self.id, &code.keys),
                Denial::BadSignature,
            )?;
        }
        // A device that gives back its own enrolment cannot read this log yet. Its first form has been held to
        // the snapshot instead.
        let enrols_again = roster.returned.is_some()
            && (roster.change.enrolling_keys()).is_some_and(|it| it.id() == entry.author)
            && self.store.format_at(position) >= crate::StoreFormat::SIX;
        // This also takes the place of the sequence numbers that a snapshot has forgotten.
        require(
            enrols_again || roster.seen.length >= must_have_seen,
            Denial::Stale,
        )?;
        record.chain.check_seen(roster.seen)?;
        require(
            roster.change.resume().is_none() || roster.seen == record.chain.head(),
            Denial::Stale,
        )?;
        self.check_expected_change(roster.audience, entry, position)
    }

    /// Decides a roster change and, if it may stand at `position`, applies it.
    pub fn apply(&mut self, entry: &VerifiedEntry, position: Position) -> Result<(), Denial> {
        self.apply_to_rows(entry, position).map(drop)
    }

    /// As [`Self::apply`], and returns the keys of the [rows](Self::row) that must be stored again.
    pub fn apply_to_rows(
        &mut self,
        entry: &VerifiedEntry,
        position: Position,
    ) -> Result<Vec<RowKey>, Denial> {
        self.check_change(entry, position)?;
        let roster = entry.roster().ok_or(Denial::Invalid)?;
        let mut rows = self.rows_about_to_change(entry.actor(), roster);
        let number = self.numbered_as(entry, position);
        let is_snapshot = matches!(roster.change, Change::Snapshot(_));
        let before = is_snapshot.then(|| self.rows_of(roster.audience));
        (self.enact(entry.actor(), roster, position)).note(entry, number, position);
        if let Change::Store(crate::StoreChange::Restart(step)) = roster.change {
            self.store.restarts.enact(entry, step, position);
        }
        self.store.keep_endorsement(entry, roster);
        if let Some(before) = before {
            rows.extend(self.rows_changed(roster.audience, before));
        }
        rows.extend(self.take_touched_rows(roster.audience));
        rows.extend(self.row_of_holds_changed_at(roster.audience, position));
        self.store.users.repack_if_due();
        self.store.principals.repack_if_due();
        if is_snapshot {
            self.release_decoded();
        }
        Ok(rows)
    }

    /// Lets go of the users and devices that have been decoded, if they are many. They are decoded
    /// again when they are next asked for.
    ///
    /// Every snapshot does this. A device is short of memory, and does it after each change. A relay
    /// does not, since a member could then make it decode them all again and again.
    pub fn release_decoded(&mut self) {
        self.store.users.release_decoded();
        self.store.principals.release_decoded();
    }

    /// The rosters as they will be if a change that is about to be sent is admitted, for building
    /// the next one.
    pub fn assuming(&self, author: DeviceId, roster: &RosterChange) -> Result<Self, Denial> {
        self.decide(author, roster, Self::NOW)?;
        let mut assumed = self.clone();
        assumed.enact(roster.actor(author), roster, Self::NOW);
        assumed.take_touched_rows(roster.audience);
        Ok(assumed)
    }

    /// A user's role in an audience, after its latest change.
    pub fn role(&self, user: UserId, audience: Audience, position: Position) -> Option<Role> {
        match audience {
            Audience::Store if self.store.was_absent(user, position) => None,
            Audience::Store => self.store.user(user)?.role(position),
            Audience::Circle(circle) => self.circle(circle)?.role(&self.store, user, position),
        }
    }

    fn enact(
        &mut self,
        author: DeviceId,
        roster: &RosterChange,
        position: Position,
    ) -> &mut RosterCore {
        let change = &roster.change;
        if let Change::Snapshot(snapshot) = change {
            self.enact_snapshot(roster.audience, snapshot, position);
        }
        if let Change::Recovery(change) = change {
            self.enact_recovery(author, roster.audience, change, position);
        }
        let circle = roster.audience.circle().and_then(|it| self.circle(it));
        let lacks_history = circle.is_some_and(CircleRoster::lacks_history);
        let record = match roster.audience {
            Audience::Store => {
                if let Change::Store(change) = change {
                    let provisional = (self.store.is_provisional(roster))
                        .then(|| self.store.as_provisional(author, change));
                    self.store.enact(author, change, position);
                    if let Some(revocation) = provisional.flatten() {
                        self.store.keep_provisional(position, revocation);
                    }
                }
                if snapshot::closes_circles(roster)
                    && let Ok(user) = self.store.acting_user(author, position)
                {
                    self.store.close_circles_of(user, position);
                }
                if snapshot::covers_migrations(roster) {
                    self.store.consent.cover_migrations(position);
                }
                self.store.require_consent_if_due(position);
                &mut self.store.record
            }
            Audience::Circle(id) => {
                let circle = Arc::make_mut(self.circles.entry(id).or_default());
                circle.begin_change(&self.store, author, position);
                if let Change::Circle(change) = change {
                    for user in circle.enact(&self.store, author, change, position) {
                        self.circles_of.entry(user).or_default().insert(id);
                    }
                }
                &mut circle.record
            }
        };
        if let Change::Key(change) = change {
            record.epochs.enact(author, change, position);
            if lacks_history && matches!(change, KeyChange::Open(_)) {
                record.epochs.forget_newest_links();
            }
        }
        record
    }

    fn record(&self, audience: Audience) -> Option<&RosterCore> {
        match audience {
            Audience::Store => Some(&self.store.record),
            Audience::Circle(circle) => self.circle(circle).map(|circle| &circle.record),
        }
    }

    fn record_mut(&mut self, audience: Audience) -> Option<&mut RosterCore> {
        match audience {
            Audience::Store => Some(&mut self.store.record),
            Audience::Circle(id) => Some(&mut Arc::make_mut(self.circles.get_mut(&id)?).record),
        }
    }

    /// The entry that enrolled a device, and no other. [`Position::START`] for a stranger.
    pub fn enrolment(&self, device: DeviceId) -> Position {
        self.store()
            .principal(device)
            .map_or(Position::START, |principal| principal.span.from)
    }
}
