//! What a log implies: all that admission and sessions ask about, rebuilt from records alone.

mod catalogue;
mod halts;
mod history;
mod load_plan;
mod resumed;
pub(crate) mod roster_snapshots;
mod trim_points;

use std::collections::{BTreeMap, HashMap, VecDeque};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Chain, Change, Denial, DeviceId, Entry, Hash, Position, Rosters, SequenceProof,
    SnapshotArchive, StoreFormat, StoreId, VerifiedEntry, WriteId, WriteKind,
    message::EntryReceipt,
};
use serde::{Deserialize, Serialize};

use crate::{
    Alarm, checked,
    limits::{Charge, DailyUsage},
    record::{Record, RecordNote, RecordStream, Tip},
};

pub use self::halts::Halts;
pub(crate) use self::{
    catalogue::{AudienceCheckpoints, Catalogue, Extent, Listing},
    history::{Appender, Evidence, LogHistory},
    load_plan::covers,
    trim_points::{CopyMark, Hold, TrimPoint, TrimPoints, reference_history_limit, spoils_nothing},
};

/// How many of a store's latest entries a retry is recognised among, beside each device's last.
const REMEMBERED: usize = 32_768;
const SNAPSHOT: &str = "circlestore 7 relay snapshot";
/// For a state with nothing after it, as in an anchor of version 6.
const BARE_SNAPSHOT: &str = "circlestore 3 relay snapshot";

/// The state of one store after some prefix of its log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct LogState {
    tip: Tip,
    rosters: Rosters,
    archive: SnapshotArchive,
    /// When each roster's latest snapshot, or else its first entry, was saved.
    rosters_started_at: BTreeMap<Audience, u64>,
    highest_horizon: Position,
    chains: BTreeMap<Audience, Chain>,
    last: BTreeMap<DeviceId, EntryReceipt>,
    last_write_sequences: BTreeMap<DeviceId, SequenceProof>,
    catalogue: Catalogue,
    usage: DailyUsage,
    #[serde(skip)]
    recent: RecentReceipts,
    /// A snapshot does not say which of the store's writes were admins', so this starts from the last that anyone could have made.
    #[serde(skip)]
    latest_migration: Position,
    /// A snapshot has it after the rest.
    #[serde(skip)]
    recovery: resumed::Recovery,
}

#[derive(Debug, Clone, Default)]
struct RecentReceipts {
    receipts: HashMap<(DeviceId, WriteId), EntryReceipt>,
    order: VecDeque<(DeviceId, WriteId)>,
}

impl LogState {
    pub fn new(store: StoreId) -> Self {
        let (chains, last, last_write_sequences, catalogue, usage, recent) = Default::default();
        Self {
            tip: Tip::default(),
            rosters: Rosters::new(store),
            archive: SnapshotArchive::default(),
            rosters_started_at: BTreeMap::new(),
            highest_horizon: Position::START,
            chains,
            last,
            last_write_sequences,
            catalogue,
            usage,
            recent,
            latest_migration: Position::START,
            recovery: Default::default(),
        }
    }

    pub fn tip(&self) -> Tip {
        self.tip
    }

    pub fn rosters(&self) -> &Rosters {
        &self.rosters
    }

    pub fn archive(&self) -> &SnapshotArchive {
        &self.archive
    }

    /// In Unix seconds.
    pub fn roster_started_at(&self, audience: Audience) -> Option<u64> {
        self.rosters_started_at.get(&audience).copied()
    }

    /// A reader that is not past this position may meet writes that its rosters cannot check.
    pub fn highest_horizon(&self) -> Position {
        self.highest_horizon
    }

    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    pub fn usage(&self) -> &DailyUsage {
        &self.usage
    }

    /// An audience's chain of writes, once it has had one.
    pub fn chain(&self, audience: Audience) -> Option<&Chain> {
        self.chains.get(&audience)
    }

    /// No migration is later than this. A relay knows one as an admin's write to the store alone that has no summary.
    pub fn latest_migration(&self) -> Position {
        self.latest_migration
    }

    /// See [`Self::latest_migration`].
    pub fn may_be_a_migration(&self, entry: &Entry, position: Position) -> bool {
        let store = self.rosters.store();
        entry.write().is_some_and(|write| {
            write.kind == WriteKind::Changes
                && !write.is_spanning()
                && (write.part(Audience::Store)).is_some_and(|part| part.summary.is_none())
                && (store.acting_user(entry.author, position))
                    .is_ok_and(|user| store.is_admin_at(user, position))
        })
    }

    /// How many devices have joined, less those that the roster has forgotten.
    pub fn devices(&self) -> usize {
        self.last.len()
    }

    /// A device's latest entry.
    pub fn last(&self, device: DeviceId) -> Option<EntryReceipt> {
        self.last.get(&device).copied()
    }

    /// A device's latest write with changes.
    pub fn last_write_sequence(&self, device: DeviceId) -> Option<SequenceProof> {
        self.last_write_sequences.get(&device).copied()
    }

    /// An entry that is in the log, if it is still remembered.
    pub fn receipt(&self, device: DeviceId, id: WriteId) -> Option<EntryReceipt> {
        let last = self.last(device).filter(|last| last.stamp.id == id);
        last.or_else(|| self.recent.receipts.get(&(device, id)).copied())
    }

    /// The position of a stream's latest record.
    pub fn end_of(&self, stream: RecordStream) -> Position {
        let end = match stream {
            RecordStream::Log => Some(self.tip.position),
            RecordStream::Writes(audience) => {
                (self.chain(audience)).map(|it| it.last().max(self.last_abandoned(audience)))
            }
            RecordStream::Roster(audience) => self.rosters.chain(audience).map(Chain::last),
            RecordStream::Author(device) => self.last(device).map(|last| last.position),
        };
        end.unwrap_or_default()
    }

    /// Makes an admitted entry the next record.
    pub fn append(
        &mut self,
        entry: VerifiedEntry,
        saved_at: u64,
        note: RecordNote,
    ) -> Result<Record, Denial> {
        let priors = RecordStream::of(&entry)
            .map(|stream| self.end_of(stream))
            .collect();
        let ends = entry
            .roster()
            .map(|roster| self.rosters.store().codes_ended_by(roster));
        let position = note.position.unwrap_or(self.tip.position.next());
        self.apply(&entry, position, saved_at, Some(&note))?;
        let (store, digest) = (self.rosters.id(), entry.digest());
        let ends = ends.unwrap_or_default();
        let mut record = Record::new(store, self.tip, priors, ends, saved_at, entry.into_entry())
            .with_note(store, note);
        self.recovery.history.follow(&record);
        record.set_mark(self.history().stamp_mark(record.tip().mark()));
        self.finish(&record, digest);
        Ok(record)
    }

    /// Takes the next record from an engine. Its signature was verified before it was admitted.
    pub fn follow(&mut self, record: &Record) -> Result<(), Alarm> {
        let (store, damaged) = (self.rosters.id(), Alarm::Damaged(self.tip.position.next()));
        let position = record.position();
        if record.previous != self.tip || position <= self.tip.position || !record.is_intact(store)
        {
            return Err(damaged);
        }
        let entry = record.entry.clone().trust(
            store,
            self.rosters
                .signer(&record.entry)
                .or(Err(damaged.clone()))?,
        );
        let note = record.note.as_deref();
        (self.apply(&entry, position, record.saved_at, note)).or(Err(damaged))?;
        self.recovery.history.follow(record);
        self.finish(record, entry.digest());
        match self.rosters.store().format() {
            newer if newer > StoreFormat::NEWEST => Err(Alarm::NewerFormat(newer)),
            _ => Ok(()),
        }
    }

    /// The steps that need the record's mark.
    fn finish(&mut self, record: &Record, digest: Hash) {
        (self.catalogue).apply(record, digest, &self.rosters, &self.chains);
        self.tip = record.tip();
        self.follow_recovery(record);
    }

    fn apply(
        &mut self,
        entry: &VerifiedEntry,
        position: Position,
        saved_at: u64,
        note: Option<&RecordNote>,
    ) -> Result<(), Denial> {
        // A change that is returned was paid for on the day that it was made.
        let is_returned = note.is_some_and(|it| it.is_returned);
        let charge = Charge::of(entry, &self.rosters).filter(|_| !is_returned);
        if let Some(state) = note.and_then(|it| it.source_state.as_ref()) {
            self.adopt_source_state(state);
        }
        if self.may_be_a_migration(entry, position) {
            self.latest_migration = position;
        }
        match entry.write() {
            Some(write) => {
                for part in write.parts() {
                    self.chains
                        .entry(part.audience)
                        .or_default()
                        .extend_with_part(entry, part, position);
                }
            }
            None => self.apply_change(entry, position, saved_at)?,
        }
        if let Some(charge) = charge {
            self.usage.add(charge, saved_at);
        }
        let receipt = EntryReceipt {
            stamp: entry.stamp,
            position,
        };
        self.last.insert(entry.author, receipt);
        // After a resume a device may send an earlier write again, to an audience that had lost it.
        let highest = self
            .last_write_sequence(entry.author)
            .map(|it| it.write_sequence);
        let proof = (entry.sequence_proof()).filter(|it| Some(it.write_sequence) >= highest);
        (self.last_write_sequences).extend(proof.map(|proof| (entry.author, proof)));
        self.recent.remember(entry.author, receipt);
        Ok(())
    }

    fn apply_change(
        &mut self,
        entry: &VerifiedEntry,
        position: Position,
        saved_at: u64,
    ) -> Result<(), Denial> {
        let roster = entry.roster().ok_or(Denial::Invalid)?;
        self.archive.apply(&mut self.rosters, entry, position)?;
        let started_at = self
            .rosters_started_at
            .entry(roster.audience)
            .or_insert(saved_at);
        if let Change::Snapshot(snapshot) = &roster.change {
            *started_at = saved_at;
            self.highest_horizon = self.highest_horizon.max(snapshot.terms.horizon);
            self.catalogue
                .forget(roster.audience, snapshot.terms.horizon);
            for device in &snapshot.terms.forgets {
                self.last.remove(device);
                self.last_write_sequences.remove(device);
            }
        }
        Ok(())
    }

    /// Shares the memory of an audience's roster with another state of the same log, if both have had
    /// the same changes to it. Returns whether they have.
    pub fn share_roster(&mut self, other: &Self, audience: Audience) -> bool {
        let other = (&other.archive, &other.rosters);
        self.archive.share(&mut self.rosters, other, audience)
    }

    /// Forgets the checkpoints that these trim points have no use for.
    pub fn prune(&mut self, trim_points: &TrimPoints) {
        self.catalogue.prune(trim_points);
    }

    /// The state's encoding, which checks itself.
    pub fn snapshot(&self) -> Bytes {
        checked::encode(SNAPSHOT, &(self, &self.recovery))
    }

    /// The state in a snapshot of this store, unless that is damaged or in another version's form.
    pub fn restore(store: StoreId, snapshot: &[u8]) -> Option<Self> {
        let bare = || checked::decode(BARE_SNAPSHOT, snapshot).map(|it| (it, Default::default()));
        let (mut state, recovery): (Self, _) = checked::decode(SNAPSHOT, snapshot).or_else(bare)?;
        state.recovery = recovery;
        let chain = state.chain(Audience::Store);
        state.latest_migration = chain.map(Chain::last_without_summary).unwrap_or_default();
        (state.rosters.id() == store).then_some(state)
    }
}

impl RecentReceipts {
    fn remember(&mut self, device: DeviceId, receipt: EntryReceipt) {
        if self.order.len() == REMEMBERED
            && let Some(oldest) = self.order.pop_front()
        {
            self.receipts.remove(&oldest);
        }
        self.order.push_back((device, receipt.stamp.id));
        self.receipts.insert((device, receipt.stamp.id), receipt);
    }
}
