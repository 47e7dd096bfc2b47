//! What an engine holds: entries linked by hashes, so that a relay can check whatever it reads
//! back.

use circlestore_protocol::{
    Audience, DeviceId, Entry, Extended, Position, SourceState, StoreId, Term, Wrap,
    codec::{decode, digest},
    message::{EntryReceipt, Mark, PositionedEntry},
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeTuple};

/// What a record and a wrap take in memory beside their encodings, with their places in the
/// indexes.
pub(crate) const RECORD_WEIGHT: usize = 560;

/// A hash of a store's whole log up to one record. It catches damage and mix-ups; signatures catch
/// forgery.
///
/// Its first half is the link of the record's [`Mark`], which the sequencer replaces by a stamp. The
/// second half changes with it, so that the exclusive or of the two is still that of the hash's halves.
pub type LogHash = [u8; 16];

/// The end of a log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// The last record's position.
    pub position: Position,
    /// Its link: all zeros for an empty log.
    pub link: LogHash,
}

impl Tip {
    /// What a device keeps of it.
    pub fn mark(self) -> Mark {
        Mark {
            position: self.position,
            link: prefix(&self.link),
        }
    }
}

/// Some of a log's records, which an engine can find without reading the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RecordStream {
    /// Every record.
    Log,
    /// The writes with a part in an audience.
    Writes(Audience),
    /// The changes to an audience's roster.
    Roster(Audience),
    /// One device's entries.
    Author(DeviceId),
}

impl RecordStream {
    /// The streams that an entry is in, other than [`Self::Log`].
    pub fn of(entry: &Entry) -> impl Iterator<Item = Self> {
        let parts = entry.write().into_iter().flat_map(|write| write.parts());
        let roster = entry.roster().map(|roster| Self::Roster(roster.audience));
        parts
            .map(|part| Self::Writes(part.audience))
            .chain(roster)
            .chain([Self::Author(entry.author)])
    }
}

/// The key of a log's stamps. No device is ever sent it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampSecret(pub [u8; 32]);

impl std::fmt::Debug for StampSecret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("StampSecret")
    }
}

/// What a record tells relays beside its entry. Few records have one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordNote {
    /// Its position, if it comes after records that have been lost. It is then a roster change that a
    /// device has returned, or the store's resume.
    pub position: Option<Position>,
    /// Which of those two it is.
    pub is_returned: bool,
    /// They replace the log's terms from the first of these on.
    pub terms: Vec<Term>,
    /// In the first record that has a stamp.
    pub secret: Option<StampSecret>,
    /// With a source's first pin: the audience's state at the cut.
    pub source_state: Option<SourceState>,
}

/// An admitted entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    /// The log that it was appended to. An engine appends it to no other.
    pub previous: Tip,
    /// For each of [`RecordStream::of`] the entry, that stream's previous position, so that a gap
    /// in an index shows.
    pub priors: Vec<Position>,
    /// The codes that it ends. An engine deletes their wraps.
    pub ends: Vec<DeviceId>,
    /// When it was admitted, in seconds since 1970, by its sequencer's clock. Audits and daily
    /// budgets read it.
    pub saved_at: u64,
    /// It is encoded with `saved_at`, so that a record which has none keeps the bytes of version 6.
    pub note: Option<Box<RecordNote>>,
    /// The entry, with no part hidden.
    pub entry: Entry,
    /// The hash of the store's id and all of the above.
    pub link: LogHash,
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.fields(), self.link).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (previous, priors, ends, Extended(saved_at, note), entry, link) =
            Deserialize::deserialize(deserializer)?;
        Ok(Self {
            previous,
            priors,
            ends,
            saved_at,
            note,
            entry,
            link,
        })
    }
}

impl Record {
    /// The record that follows `previous`.
    pub fn new(
        store: StoreId,
        previous: Tip,
        priors: Vec<Position>,
        ends: Vec<DeviceId>,
        saved_at: u64,
        entry: Entry,
    ) -> Self {
        let mut record = Self {
            previous,
            priors,
            ends,
            saved_at,
            note: None,
            entry,
            link: LogHash::default(),
        };
        record.link = record.hash(store);
        record
    }

    /// The same record with a note.
    pub fn with_note(mut self, store: StoreId, note: RecordNote) -> Self {
        if note != RecordNote::default() {
            self.note = Some(note.into());
            self.link = self.hash(store);
        }
        self
    }

    /// Gives its mark another link, and keeps it intact.
    pub(crate) fn set_mark(&mut self, mark: Mark) {
        let (first, second) = self.link.split_at_mut(mark.link.len());
        for ((old, check), new) in first.iter_mut().zip(second).zip(mark.link) {
            *check ^= std::mem::replace(old, new) ^ new;
        }
    }

    /// Its place in the log.
    pub fn position(&self) -> Position {
        let noted = self.note.as_ref().and_then(|note| note.position);
        noted.unwrap_or(self.previous.position.next())
    }

    /// The log that ends with it.
    pub fn tip(&self) -> Tip {
        Tip {
            position: self.position(),
            link: self.link,
        }
    }

    /// Whether it is as the sequencer made it.
    pub fn is_intact(&self, store: StoreId) -> bool {
        let folded = |link: LogHash| {
            let link = u128::from_le_bytes(link);
            (link ^ (link >> 64)) as u64
        };
        folded(self.link) == folded(self.hash(store))
    }

    /// Whether `bytes` are a record from before format 5 was declared stable. Such a log has the same number,
    /// and other entries. Its records have the right hash, unlike damaged ones, and yet do not decode.
    pub fn predates_stable_format(store: StoreId, bytes: &[u8]) -> bool {
        let Some((fields, link)) = bytes.split_last_chunk() else {
            return false;
        };
        let hash: LogHash = prefix(&digest("record", &(store, Encoded(fields))).0);
        hash == *link && !decode::<Self>(bytes).is_ok_and(|it| it.is_intact(store))
    }

    /// Each stream that it is in, with the position before it in that stream.
    pub fn streams(&self) -> impl Iterator<Item = (RecordStream, Position)> {
        RecordStream::of(&self.entry)
            .zip(self.priors.iter().copied())
            .chain([(RecordStream::Log, self.previous.position)])
    }

    /// The length of its encoding.
    pub fn bytes(&self) -> usize {
        encoded_len(self)
    }

    pub(crate) fn receipt(&self) -> EntryReceipt {
        EntryReceipt {
            stamp: self.entry.stamp,
            position: self.position(),
        }
    }

    pub(crate) fn showing(&self, reads: impl Fn(Audience) -> bool) -> PositionedEntry {
        PositionedEntry {
            position: self.position(),
            entry: self.entry.showing(reads),
        }
    }

    /// The circles in which it has a part, if it is a write.
    pub(crate) fn circles_written(&self) -> impl Iterator<Item = circlestore_protocol::CircleId> {
        let parts = self.entry.write().into_iter().flat_map(|it| it.parts());
        parts.filter_map(|part| part.audience.circle())
    }

    fn hash(&self, store: StoreId) -> LogHash {
        prefix(&digest("record", &(store, self.fields())).0)
    }

    /// All that comes before the link.
    fn fields(&self) -> impl Serialize {
        let saved_at = Extended(self.saved_at, self.note.as_ref());
        (
            self.previous,
            &self.priors,
            &self.ends,
            saved_at,
            &self.entry,
        )
    }
}

/// Bytes that are an encoding already, and so take no length.
struct Encoded<'a>(&'a [u8]);

impl Serialize for Encoded<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        (self.0.iter()).try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

/// A wrap, filed under its recipient. It is outside the log's hash, since an engine may delete it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FiledWrap {
    /// The position of the change that it came with.
    pub position: Position,
    /// The wrap.
    pub wrap: Wrap,
    check: [u8; 8],
}

impl FiledWrap {
    /// Files a wrap that came with the change at `position`.
    pub fn new(position: Position, wrap: Wrap) -> Self {
        Self {
            check: Self::hash(position, &wrap),
            position,
            wrap,
        }
    }

    /// Whether it is as the sequencer made it.
    pub fn is_intact(&self) -> bool {
        self.check == Self::hash(self.position, &self.wrap)
    }

    /// The length of its encoding.
    pub fn bytes(&self) -> usize {
        encoded_len(self)
    }

    fn hash(position: Position, wrap: &Wrap) -> [u8; 8] {
        prefix(&digest("filed wrap", &(position, wrap)).0)
    }
}

/// A record with its wraps: what is appended, and what followers are told.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FullRecord {
    /// The record.
    pub record: Record,
    /// Its wraps, in the order of their recipients.
    pub wraps: Vec<FiledWrap>,
}

impl FullRecord {
    /// Whether it is as the sequencer made it.
    pub fn is_intact(&self, store: StoreId) -> bool {
        self.record.is_intact(store) && self.wraps.iter().all(FiledWrap::is_intact)
    }

    /// The length of its encoding.
    pub fn bytes(&self) -> usize {
        encoded_len(self)
    }

    /// Its wraps for one device or code.
    pub fn wraps_for(&self, recipient: DeviceId) -> impl Iterator<Item = &FiledWrap> {
        let first = self
            .wraps
            .partition_point(|filed| filed.wrap.recipient < recipient);
        self.wraps[first..]
            .iter()
            .take_while(move |filed| filed.wrap.recipient == recipient)
    }
}

pub(crate) fn encoded_len(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("every sequence has a known length")
}

pub(crate) fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    std::array::from_fn(|index| bytes[index])
}
