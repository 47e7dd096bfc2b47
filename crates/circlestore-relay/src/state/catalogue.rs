//! Each audience's manifests and pins, as part of the log's state.
//!
//! Records only ever add to it. Only the trim points, which all relays share, take anything away,
//! so a relay with older trim points lists more, and never less, than the one that deletes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use circlestore_protocol::{
    Audience, AuthorSequences, Chain, Change, Denial, DeviceId, Hash, Manifest, Position, Rosters,
    SequenceNumbers, SourceState, StoreChange, UserId, Vouch, WriteKind, message::Mark,
};
use serde::{Deserialize, Serialize};

use super::TrimPoints;
use crate::record::Record;

/// How much of a relay's memory one device's manifests may take. A keeper's are good for a delta
/// checkpoint every few seconds.
const STORE_ROOM: usize = 32 << 20;
const CIRCLES_ROOM: usize = 4 << 20;
/// And the circles' manifests of all the devices that one user has ever had.
const USER_CIRCLES_ROOM: usize = 4 * CIRCLES_ROOM;

/// How much has been written to an audience.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub writes: u64,
    pub sealed_bytes: u64,
}

/// What an audience's writes add up to, beside their chain.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Totals {
    extent: Extent,
    numbers: AuthorSequences,
}

/// One manifest, without what only its readers need.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub position: Position,
    pub publisher: DeviceId,
    /// The publisher's user.
    pub user: UserId,
    /// The manifest's signed digest, which a vouch must repeat.
    pub entry: Hash,
    /// The position of another user's vouch.
    pub vouch: Option<Position>,
    pub from: Option<Position>,
    pub through: Mark,
    /// The digest of the audience's chain at the pin.
    pub chain: Hash,
    /// The digest of its authors' numbers there.
    pub numbers: Hash,
    pub extent: Extent,
    pub reference_history_after: Position,
    pub entry_bytes: u64,
    pub chunk_bytes: u64,
    /// Sorted and distinct.
    pub chunks: Arc<[Hash]>,
    /// The position of a reset that gave up an epoch which it may contain.
    pub voided_at: Option<Position>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct AudienceCheckpoints {
    /// The position before the audience's first write.
    pub start: Position,
    pub extent: Extent,
    /// In order of `through`.
    pub listings: Vec<Listing>,
    numbers: AuthorSequences,
    /// The pins that no manifest has used yet.
    pins: BTreeMap<DeviceId, Pin>,
    /// Whether someone has asked for a full checkpoint since the latest manifest. Thousands of
    /// loaders may fail at once.
    is_full_checkpoint_asked: bool,
}

/// The audience at a publisher's latest pin. The fields are those of [`Listing`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Pin {
    through: Mark,
    extent: Extent,
    chain: Hash,
    numbers: Hash,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Catalogue {
    by_audience: BTreeMap<Audience, AudienceCheckpoints>,
    /// The weight of each device's listings, for the store and for circles.
    weights: BTreeMap<(DeviceId, bool), usize>,
    /// The latest record that listed, vouched for or voided a manifest.
    latest: Position,
    first_rows: FirstRows,
}

/// The rows that a store started with, which no write holds.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
enum FirstRows {
    #[default]
    None,
    /// Only the founder has them, and she invites nobody until she has published them.
    Awaited,
    /// They are in the store's first checkpoint.
    Published { pin: Position, manifest: Position },
}

impl Catalogue {
    /// An audience's list of checkpoints, once it has had a write.
    pub fn audience_checkpoints(&self, audience: Audience) -> Option<&AudienceCheckpoints> {
        self.by_audience.get(&audience)
    }

    pub fn by_audience(&self) -> impl DoubleEndedIterator<Item = (Audience, &AudienceCheckpoints)> {
        self.by_audience
            .iter()
            .map(|(audience, audience_checkpoints)| (*audience, audience_checkpoints))
    }

    /// The positions of the pin and the manifest of the checkpoint that holds the rows with which the
    /// store started.
    pub fn first_rows(&self, audience: Audience) -> Option<(Position, Position)> {
        match (audience, self.first_rows) {
            (Audience::Store, FirstRows::Published { pin, manifest }) => Some((pin, manifest)),
            _ => None,
        }
    }

    /// The chunks that some listing names, of every publisher or of one.
    pub fn named(&self, publisher: Option<DeviceId>) -> BTreeSet<(DeviceId, Hash)> {
        let listings = self
            .by_audience
            .values()
            .flat_map(|audience_checkpoints| &audience_checkpoints.listings);
        let listings =
            listings.filter(|listing| publisher.is_none_or(|it| it == listing.publisher));
        listings
            .flat_map(|listing| listing.chunks.iter().map(|hash| (listing.publisher, *hash)))
            .collect()
    }

    /// Whether the user whose devices these are may list another manifest of a circle.
    pub fn has_room_for(&self, devices: &[DeviceId]) -> bool {
        devices
            .iter()
            .filter_map(|device| self.weights.get(&(*device, false)))
            .sum::<usize>()
            < USER_CIRCLES_ROOM
    }

    /// What an audience has had from the device that enrolled at `author`.
    pub fn numbers(&self, audience: Audience, author: Position) -> SequenceNumbers {
        let checkpoints = self.audience_checkpoints(audience);
        checkpoints
            .map(|it| it.numbers.of(author))
            .unwrap_or_default()
    }

    /// Whether a write of this kind may come next in an audience.
    pub fn check(
        &self,
        rosters: &Rosters,
        author: DeviceId,
        audience: Audience,
        kind: &WriteKind,
    ) -> Result<(), Denial> {
        let audience_checkpoints = || self.audience_checkpoints(audience);
        match kind {
            WriteKind::Changes | WriteKind::Withdrawn | WriteKind::Pin => Ok(()),
            WriteKind::Returned(_) | WriteKind::Restated(_) | WriteKind::Handover => {
                Err(Denial::Invalid)
            }
            WriteKind::Manifest(manifest) => {
                let is_store = audience == Audience::Store;
                let taken = self
                    .weights
                    .get(&(author, is_store))
                    .copied()
                    .unwrap_or_default();
                let fits = audience_checkpoints().is_some_and(|audience_checkpoints| {
                    audience_checkpoints.pin_of(author, manifest).is_some()
                }) && taken + weight(manifest.chunks().count())
                    <= if is_store { STORE_ROOM } else { CIRCLES_ROOM };
                if fits { Ok(()) } else { Err(Denial::Stale) }
            }
            WriteKind::Vouch(vouch) => {
                // A device cannot know which manifests have been pruned here. Its vouch for one is
                // admitted and ignored, so that it reads the vouch back and does not send it again
                // on every connection.
                let listing = audience_checkpoints()
                    .and_then(|it| it.listings.iter().rfind(|it| it.position == vouch.manifest));
                listing.map_or(Ok(()), |listing| {
                    listing.check_vouch(user_of(author, rosters), vouch)
                })
            }
            WriteKind::AskFullCheckpoint
                if audience_checkpoints().is_some_and(|audience_checkpoints| {
                    audience_checkpoints.is_full_checkpoint_asked
                }) =>
            {
                Err(Denial::Redundant)
            }
            WriteKind::AskFullCheckpoint | WriteKind::Forget(_) | WriteKind::RejectionNotice => {
                Ok(())
            }
        }
    }

    /// Takes the next record, whose entry has this signed digest, with rosters and chains that
    /// include it.
    pub fn apply(
        &mut self,
        record: &Record,
        digest: Hash,
        rosters: &Rosters,
        chains: &BTreeMap<Audience, Chain>,
    ) {
        let Some(write) = record.entry.write() else {
            let change = record.entry.roster().map(|roster| &roster.change);
            if let Some(Change::Store(StoreChange::Found { start, .. })) = change
                && start.has_rows()
            {
                self.first_rows = FirstRows::Awaited;
            }
            return self.void(record, rosters);
        };
        let (author, position) = (record.entry.author, record.position());
        for part in write.parts() {
            let first = || AudienceCheckpoints {
                start: record.previous.position,
                ..AudienceCheckpoints::default()
            };
            let audience_checkpoints = self.by_audience.entry(part.audience).or_insert_with(first);
            audience_checkpoints.extent.writes += 1;
            audience_checkpoints.extent.sealed_bytes += part.sealed.len() as u64;
            audience_checkpoints.numbers.note(
                rosters.enrolment(author),
                SequenceNumbers::of(&record.entry),
            );
            match &write.kind {
                WriteKind::Changes
                | WriteKind::Withdrawn
                | WriteKind::RejectionNotice
                | WriteKind::Forget(_)
                | WriteKind::Handover => {}
                WriteKind::Returned(_) | WriteKind::Restated(_) => {
                    for (author, given) in SequenceNumbers::authors_given_back(&write.kind) {
                        audience_checkpoints
                            .numbers
                            .take_back(rosters.enrolment(author), given);
                    }
                }
                WriteKind::Pin => {
                    let chain = chains
                        .get(&part.audience)
                        .map(Chain::digest)
                        .unwrap_or_default();
                    let (through, numbers) =
                        (record.tip().mark(), audience_checkpoints.numbers.digest());
                    audience_checkpoints.pins.insert(
                        author,
                        Pin {
                            through,
                            extent: audience_checkpoints.extent,
                            chain,
                            numbers,
                        },
                    );
                }
                WriteKind::Manifest(manifest) => {
                    let key = (author, part.audience == Audience::Store);
                    let weight = audience_checkpoints.list(
                        record,
                        digest,
                        user_of(author, rosters),
                        manifest,
                    );
                    if let (FirstRows::Awaited, Audience::Store, None, Some(_)) =
                        (self.first_rows, part.audience, manifest.from, weight)
                    {
                        self.first_rows = FirstRows::Published {
                            pin: manifest.through,
                            manifest: position,
                        };
                    }
                    *self.weights.entry(key).or_default() += weight.unwrap_or_default();
                    audience_checkpoints.is_full_checkpoint_asked = false;
                    self.latest = position;
                }
                WriteKind::Vouch(vouch) => {
                    if let Some(listing) = audience_checkpoints
                        .listings
                        .iter_mut()
                        .rfind(|it| it.position == vouch.manifest)
                        && listing.check_vouch(user_of(author, rosters), vouch).is_ok()
                    {
                        listing.vouch = Some(position);
                        self.latest = position;
                    }
                }
                WriteKind::AskFullCheckpoint => {
                    audience_checkpoints.is_full_checkpoint_asked = true
                }
            }
        }
    }

    /// Continues an audience from a source's state, just after position `end`. Returns what it had.
    pub(super) fn adopt(&mut self, state: &SourceState, end: Position) -> Totals {
        let first = || AudienceCheckpoints {
            start: end,
            ..AudienceCheckpoints::default()
        };
        let checkpoints = self.by_audience.entry(state.audience).or_insert_with(first);
        let extent = checkpoints.extent;
        checkpoints.extent.writes = state.chain.head().length;
        checkpoints.pins.clear();
        let numbers = std::mem::replace(&mut checkpoints.numbers, state.numbers.clone());
        Totals { extent, numbers }
    }

    /// Takes an audience back to its write at `last`, once its source has been replaced.
    pub(super) fn revert(&mut self, audience: Audience, totals: Totals, last: Position) {
        if let Some(checkpoints) = self.by_audience.get_mut(&audience) {
            checkpoints.extent = totals.extent;
            checkpoints.numbers = totals.numbers;
            checkpoints.pins.clear();
            checkpoints.listings.retain(|it| it.position <= last);
        }
    }

    /// Forgets what these trim points, and so all later ones, have no use for.
    pub fn prune(&mut self, trim_points: &TrimPoints) {
        self.weights.clear();
        for (audience, audience_checkpoints) in &mut self.by_audience {
            let trim_point = trim_points.through(*audience);
            audience_checkpoints
                .pins
                .retain(|_, pin| pin.through.position >= trim_point);
            audience_checkpoints
                .listings
                .retain(|listing| trim_points.needs(*audience, listing));
            for listing in &audience_checkpoints.listings {
                let key = (listing.publisher, *audience == Audience::Store);
                *self.weights.entry(key).or_default() += weight(listing.chunks.len());
            }
        }
    }

    /// Forgets the manifests that no reader can check after a roster's snapshot. The sequencer's trim
    /// points had no use for them, but this relay's may be older.
    pub fn forget(&mut self, audience: Audience, horizon: Position) {
        if let Some(audience_checkpoints) = self.by_audience.get_mut(&audience) {
            (audience_checkpoints.listings).retain(|listing| listing.position > horizon);
        }
    }

    /// A manifest from after an epoch began is sealed with its key, or rests on writes that were.
    fn void(&mut self, record: &Record, rosters: &Rosters) {
        let reset = record
            .entry
            .roster()
            .and_then(|it| Some((it.audience, rosters.resets_since(it)?)));
        let Some((audience, earliest)) = reset else {
            return;
        };
        // The store's writes that are given up may have cascaded into any circle.
        let is_hit = |(it, _): &(&Audience, _)| audience == Audience::Store || **it == audience;
        for (_, audience_checkpoints) in self.by_audience.iter_mut().filter(is_hit) {
            audience_checkpoints.pins.clear();
            for listing in audience_checkpoints
                .listings
                .iter_mut()
                .filter(|listing| listing.position > earliest)
            {
                if listing.voided_at.is_none() {
                    listing.voided_at = Some(record.position());
                    self.latest = record.position();
                }
            }
        }
    }
}

impl AudienceCheckpoints {
    /// The listings that lead past a position.
    pub fn after(&self, position: Position) -> &[Listing] {
        &self.listings[self
            .listings
            .partition_point(|listing| listing.through.position <= position)..]
    }

    /// The extent after so many writes. Its bytes are exact at a listing, and in proportion between
    /// two.
    pub fn extent_at(&self, writes: u64) -> Extent {
        let writes = writes.min(self.extent.writes);
        let (before, after) = self.listings.split_at(
            self.listings
                .partition_point(|it| it.extent.writes <= writes),
        );
        let low = before
            .last()
            .map(|listing| listing.extent)
            .unwrap_or_default();
        let high = after.first().map_or(self.extent, |listing| listing.extent);
        let each = (high.sealed_bytes - low.sealed_bytes).checked_div(high.writes - low.writes);
        Extent {
            writes,
            sealed_bytes: low.sealed_bytes + each.unwrap_or_default() * (writes - low.writes),
        }
    }

    fn pin_of(&self, author: DeviceId, manifest: &Manifest) -> Option<Pin> {
        let pin = self.pins.get(&author).copied();
        pin.filter(|pin| {
            pin.through.position == manifest.through && pin.extent.writes == manifest.length
        })
    }

    /// Returns the listing's weight. A manifest whose pin has since been pruned is of no use, and
    /// is not listed.
    fn list(
        &mut self,
        record: &Record,
        entry: Hash,
        user: UserId,
        manifest: &Manifest,
    ) -> Option<usize> {
        let Pin {
            through,
            extent,
            chain,
            numbers,
        } = self.pin_of(record.entry.author, manifest)?;
        // A pin has one manifest, so no two listings lead to the same position.
        self.pins.remove(&record.entry.author);
        let chunks: BTreeSet<_> = manifest.chunks().map(|chunk| chunk.hash).collect();
        let (place, weight) = (
            self.listings.len() - self.after(through.position).len(),
            weight(chunks.len()),
        );
        let listing = Listing {
            position: record.position(),
            publisher: record.entry.author,
            user,
            entry,
            vouch: None,
            from: manifest.from,
            through,
            chain,
            numbers,
            extent,
            reference_history_after: manifest.reference_history_after,
            entry_bytes: record.bytes() as u64,
            chunk_bytes: manifest.bytes(),
            chunks: chunks.into_iter().collect(),
            voided_at: None,
        };
        self.listings.insert(place, listing);
        Some(weight)
    }
}

impl Listing {
    /// Whether a reader who has the log up to `until` may load it: it has a vouch by then, or needs
    /// none.
    pub fn is_confirmed(&self, audience: Audience, rosters: &Rosters, until: Position) -> bool {
        self.vouch.is_some_and(|vouch| vouch <= until) || !self.needs_vouch(audience, rosters)
    }

    pub fn needs_vouch(&self, audience: Audience, rosters: &Rosters) -> bool {
        rosters.needs_vouch(audience, self.user, self.through.position, Rosters::NOW)
    }

    fn check_vouch(&self, voucher: UserId, vouch: &Vouch) -> Result<(), Denial> {
        if voucher == self.user || vouch.entry != self.entry {
            Err(Denial::Invalid)
        } else if self.vouch.is_some() {
            Err(Denial::Redundant)
        } else {
            Ok(())
        }
    }
}

/// The rosters know the author of every write that they have let pass.
fn user_of(author: DeviceId, rosters: &Rosters) -> UserId {
    rosters
        .store()
        .principal(author)
        .map(|principal| principal.user)
        .unwrap_or_default()
}

fn weight(chunks: usize) -> usize {
    256 + 32 * chunks
}
