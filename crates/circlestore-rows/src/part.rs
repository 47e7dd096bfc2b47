//! One audience's share of a write, as it travels.

use std::{borrow::Cow, collections::BTreeSet, ops::Range};

use circlestore_protocol::{Position, UserId, WriteId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Identities, KeptIdentity, Loss, Value,
    key::{Key, ShortHash},
    schema::{ColumnId, TableId},
    value::pack,
};

/// What one write does to one audience. It may come from a dishonest peer: only the fold judges it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedPart {
    /// Net changes, at most one for each row. From format 9 the insert of another row may follow the delete of its key.
    pub changes: Vec<RowChange>,
    /// From format 9, the rows that it means. They travel ahead of the rest, and only if it names any.
    #[serde(skip)]
    pub identities: Identities,
    /// Undecided writes of the same device whose inserted rows this part edits or references. A delete also
    /// names those that have taken children from its row. A restore or an undo names those that have changed what it passes over.
    pub after: Vec<WriteId>,
    /// How far back readers must remember, to know whether those lost. It is sent only if `after`
    /// names any.
    pub losses_seen: LossesSeen,
    /// The loss that readers record if the write is withdrawn. `None` means `AnotherPartLost`.
    pub withdrawn_for: Option<Loss>,
    /// What it asks of the fold beyond its changes.
    pub terms: PartConditions,
    /// Whether no migration may use the integer keys of the store's rows that it deletes. It travels ahead of
    /// the part, and is set by whoever opens that. Every new part says so if it [may delete](Self::may_delete).
    #[serde(skip)]
    pub retires_keys: bool,
}

/// What [`Losses::losses_seen`](crate::Losses::losses_seen) said on the writing device when a part was
/// made.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossesSeen {
    /// Of the store.
    pub store: u64,
    /// Of the part's own circle. It is 0 in the store's part.
    pub circle: u64,
}

/// The conditions on which a part applies. Most parts have none, and spend no byte on them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartConditions {
    /// What its author read, change by change. The list may end early.
    pub reads: Vec<Read>,
    /// Whether it loses unless every row that it updates or removes is just as its author read it.
    pub strict: bool,
    /// What kind of write it belongs to.
    pub purpose: WritePurpose,
    /// Whether it loses if a row that it updates is gone. The store's part of a spanning write has
    /// this if it was sent by a device that was [behind](crate::GuardRules::adapt_to_go_early).
    pub needs_rows: bool,
    /// How many times migrations had rewritten a table when it was made. Readers take its values
    /// through the later rewrites. In a circle's part, a rewrite that makes no difference to writes
    /// counts only once another follows it.
    pub rewrites_seen: u32,
    /// Whether it restates rows after a restart, to which no write rule applies. Whoever opens a part
    /// must take this as a claim, and check it against the entry.
    pub restates: bool,
    /// Set by whoever opens a circle's part that is given back after a restart, and never sent. The part comes
    /// behind deletes in the store that it was logged ahead of, so it does not lose for a missing parent.
    #[serde(skip)]
    pub given_back: Option<crate::ReplacedParents>,
    /// Set like `given_back`, if its giver says that it had applied and that no new write is in its way.
    #[serde(skip)]
    pub undisputed: Option<Undisputed>,
    /// Set like `given_back`, in any audience. A `first` column that one of these writes has set last counts as unchanged.
    /// If there is any, a strict part is judged by values alone.
    #[serde(skip)]
    pub restated_by: Vec<WriteId>,
    /// For a part that corrects a circle. It travels ahead of the part.
    #[serde(skip)]
    pub correction: Option<Correction>,
    /// For a store's part that tells of lost deletes, and has no changes.
    #[serde(skip)]
    pub lost_deletes: Option<Vec<u8>>,
    /// What format 7 has added. It travels after the rest, and only if there is any.
    #[serde(skip)]
    pub additions: Additions,
}

/// The conditions that a part of format 5 or 6 cannot have.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Additions {
    /// For a write that its device has converted across a migration: the values, change by change, from which it has
    /// worked out others. It loses as `SchemaChanged` if a row has others by then. The list may end early.
    pub expected: Vec<Read>,
    /// The indexes, in ascending order, of the changes that only follow from what its author did. If it loses, its
    /// conflicts leave them out, and a retry works them out again.
    pub implied: Vec<u32>,
    /// What its conflicts have in their place. An update may set columns of the primary key here.
    pub meant: Vec<(RowChange, Read)>,
    /// For each row whose key it updates, the indexes of the changes to the old key and to the new one. That row has not
    /// been deleted, so no undo brings it back.
    pub rekeyed: Vec<(u32, u32)>,
    /// From format 8. This and those that follow travel after the rest, and only if there are any.
    #[serde(skip)]
    pub handovers: Handovers,
    /// From format 8, for a restore: the ordinals, in ascending order, of the conflicts that it cannot restore. Readers file
    /// them again as its own.
    #[serde(skip)]
    pub carried_over: Vec<u32>,
    /// From format 8, in ascending order: the writes that it builds on, and that have applied. Those in [`OpenedPart::after`]
    /// count too. In format 8 it also has the writes that its author had seen pass a key to a row which it edits or references.
    #[serde(skip)]
    pub seen: Vec<WriteId>,
    /// From format 8. It travels last, and only if it says anything.
    #[serde(skip)]
    pub after_loss: AfterLoss,
    /// From format 9, in ascending order: the indexes of the changes that a migration's copy of their rows lacks. They apply,
    /// and are kept as conflicts too. It travels after all the rest, and only if there are any.
    #[serde(skip)]
    pub missed_copies: Vec<u32>,
    /// From format 9: the hand-over that it settles. It travels after that, and only if there is one.
    #[serde(skip)]
    pub settles: Option<Box<crate::Settlement>>,
}

// Every part is asked these several times. Comparing with a default would call `memcmp` for each empty list, and
// that is slow for the address that such a list has.
impl PartConditions {
    fn go_beyond_reads(&self) -> bool {
        let Self {
            reads: _,
            strict: false,
            purpose: WritePurpose::Edit,
            needs_rows: false,
            rewrites_seen: 0,
            restates: false,
            given_back: None,
            undisputed: None,
            restated_by,
            correction: None,
            lost_deletes: None,
            additions,
        } = self
        else {
            return true;
        };
        !(restated_by.is_empty() && additions.is_empty())
    }
}

impl Additions {
    fn is_empty(&self) -> bool {
        let Self {
            expected,
            implied,
            meant,
            rekeyed,
            handovers,
            carried_over,
            seen,
            after_loss,
            missed_copies,
            settles,
        } = self;
        expected.is_empty()
            && implied.is_empty()
            && meant.is_empty()
            && rekeyed.is_empty()
            && handovers.is_empty()
            && carried_over.is_empty()
            && seen.is_empty()
            && after_loss.is_empty()
            && missed_copies.is_empty()
            && settles.is_none()
    }
}

impl AfterLoss {
    fn is_empty(&self) -> bool {
        matches!(self, Self { stands_for: None, keeps_missed_deletes: false, copied_files } if copied_files.is_empty())
    }
}

/// What a part says about writes that a restored log or a reset has lost.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AfterLoss {
    /// Set if it restores voided rows, with the writes that their authors might still send. The fold marks its rows.
    pub stands_for: Option<Vec<MissingWrites>>,
    /// Whether a delete that finds no row is kept as a conflict, since that row's insert may yet come back.
    pub keeps_missed_deletes: bool,
    /// The files of its author's that it names, and that an earlier write has named too. If it loses, nobody claims them
    /// for its audience after a restore. The fold does not read this.
    pub copied_files: Vec<circlestore_protocol::file::FileId>,
}

/// The writes by one author that a device has read, and that an audience lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingWrites {
    /// Where she enrolled.
    pub author: Position,
    /// The sequence number of her last write in the audience.
    pub after: u64,
    /// That of the last which the device has read.
    pub through: u64,
}

/// The updates of keys that a part's net changes do not show, because a key names one row before it and another after it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handovers {
    /// Each row that leaves or takes such a key. A key that is handed to itself goes from a deleted row to an inserted one.
    pub rows: Vec<Handover>,
    /// The rows that its author saw reference such a key or a replaced row, and that the part does not change. Any other makes it lose.
    pub(crate) children_seen: Vec<Key>,
}

impl Handovers {
    fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.children_seen.is_empty()
    }

    /// How many children of those keys its author saw and left alone.
    pub fn count_children_seen(&self) -> usize {
        self.children_seen.len()
    }

    /// `None` if there are none.
    pub(crate) fn hash_of_children_seen(&self) -> Option<ShortHash> {
        let children = BTreeSet::from_iter(&self.children_seen);
        (!children.is_empty()).then(|| ShortHash::of(&pack(Vec::new(), &children)))
    }
}

/// One row's old and new primary keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// Its table.
    pub table: TableId,
    /// The key that it leaves.
    pub from: Vec<Value>,
    /// The key that it takes.
    pub to: Vec<Value>,
}

/// What no new write has touched, of all that a lost part writes. Only the order can have changed that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Undisputed {
    /// Its rows. What its author had read is not checked, and a row that has one of its keys should be gone.
    Rows,
    /// Also the other rows of the tables that could be in its way. One that has one of its unique values, or that
    /// references a row which it deletes, should be gone too.
    Tables,
    /// Nothing that its giver knows of. This is for a move, which keeps its rows as conflicts if it loses.
    Nothing,
}

/// What a part that corrects a circle has beside its changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// How much its author knows. A member who had read less leaves these rows alone from then on.
    pub read: ReadThrough,
    pub(crate) refiled: Option<Refiled>,
}

/// How far a device had read the log that it has left.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadThrough {
    /// How many restarts that log had had. Positions can be compared only within one log.
    pub restarts: u32,
    /// The last position.
    pub position: Position,
}

/// Conflicts that the lost log had under one write, to be filed under its id again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Refiled {
    pub(crate) write: WriteId,
    pub(crate) author: UserId,
    /// An insert stands for a row that was set aside, and an update for one that found no row.
    pub(crate) conflicts: Vec<(RowChange, Read)>,
    /// Inserts of the deleted store rows that those need.
    pub(crate) parents: Vec<RowChange>,
}

impl Correction {
    /// Whether its column numbers have 32 bits, like those of a part that [decodes](OpenedPart::decode).
    pub fn fits_everywhere(&self) -> bool {
        self.refiled.iter().all(|it| {
            let changes = it.conflicts.iter().map(|it| &it.0).chain(&it.parents);
            have_narrow_columns(changes, it.conflicts.iter().map(|it| &it.1))
        })
    }
}

fn have_narrow_columns<'a>(
    changes: impl Iterator<Item = &'a RowChange>,
    reads: impl Iterator<Item = &'a Read>,
) -> bool {
    let updates = changes.filter_map(|change| match change {
        RowChange::Update { values, .. } => Some(values),
        RowChange::Insert { .. } | RowChange::Delete { .. } => None,
    });
    (updates.chain(reads).flatten()).all(|(id, _)| u32::try_from(*id).is_ok())
}

/// Why a write was made. Only an edit leaves conflicts when it loses: what the others hold is still
/// where it was.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WritePurpose {
    /// The app's own statements.
    #[default]
    Edit,
    /// It takes away the audience's conflicts at these positions, if they are still there.
    Dismiss(Vec<Position>),
    /// It takes these conflicts away, and loses if they are gone. With none, it brings back store
    /// rows for a circle.
    Restore(Option<Restored>),
    /// It moves rows from one audience to another.
    Move,
    /// From format 6: it fills in the values of rows that an undo or a restore has inserted without them, and
    /// may make those rows larger than an edit can. If it loses, it leaves conflicts as an edit does.
    Refill,
    /// From format 7: it brings back what a write has deleted, and loses if another has done so.
    Undo(Undone),
    /// From format 7: its one update continues a value that a refill has begun, and that no write can carry whole. It
    /// loses unless the value so far is this one, as a [`Read`] would hold it.
    Append(Value),
    /// From format 9: it takes a step in retiring rows, or brings them back.
    Archive(Box<crate::ArchiveStep>),
}

/// The records of [deleted rows](crate::UndoPlanner) that a part uses up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undone {
    /// The position of the write that deleted.
    pub position: Position,
    /// Their ordinals, in ascending order.
    pub named: Vec<Range<u32>>,
    /// As [`Restored::padding`].
    #[serde(with = "serde_bytes")]
    pub padding: Vec<u8>,
}

/// The conflicts that a part restores.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// Their position.
    pub position: Position,
    /// The ordinals, in ascending order, of those whose changes are not in the part. Each reader
    /// takes them from its own conflicts, and they count as coming after the part's changes, in
    /// [`PartConditions::reads`] too.
    pub named: Vec<Range<u32>>,
    /// The positions at which copies of the author's device logged the same write again. Those
    /// conflicts are dismissed, so that nobody restores the write twice.
    pub repeats: Vec<Position>,
    /// Zeros, as many as [`padding_for`](Self::padding_for) says. A relay limits a user by her bytes,
    /// so these make her pay for the rows that she names.
    #[serde(with = "serde_bytes")]
    pub padding: Vec<u8>,
}

impl Restored {
    /// About the least that an insert takes.
    const BYTES_A_ROW: usize = 16;
    /// The most that a write's parts need together, so that a restore of any size fits in one.
    const MOST_PADDING: usize = 1 << 20;

    /// How much padding a part needs that names so many rows, in a write of so many parts.
    pub fn padding_for(named_rows: usize, part_count: usize) -> usize {
        let most = Self::MOST_PADDING / part_count.max(1);
        named_rows.saturating_mul(Self::BYTES_A_ROW).min(most)
    }
}

impl WritePurpose {
    /// Whether a part that loses leaves its changes as conflicts.
    pub fn keeps_what_loses(&self) -> bool {
        matches!(self, Self::Edit | Self::Refill)
    }

    /// What it does with an archive.
    pub fn archive_step(&self) -> Option<&crate::ArchiveStep> {
        match self {
            Self::Archive(step) => Some(step),
            _ => None,
        }
    }

    /// The positions of the conflicts that it takes away.
    pub fn resolved(&self) -> Vec<Position> {
        match self {
            Self::Dismiss(positions) => positions.clone(),
            Self::Restore(Some(restored)) => [self.restored(), &restored.repeats].concat(),
            Self::Restore(None)
            | Self::Edit
            | Self::Move
            | Self::Refill
            | Self::Undo(_)
            | Self::Append(_)
            | Self::Archive(_) => Vec::new(),
        }
    }

    /// Puts other positions in the place of those that [`Self::resolved`] lists, in that order. Any
    /// that are left over name no conflicts afterwards.
    pub fn move_conflicts(&mut self, positions: &[Position]) {
        let places: Vec<_> = match self {
            Self::Dismiss(places) => places.iter_mut().collect(),
            Self::Restore(Some(it)) => [&mut it.position]
                .into_iter()
                .chain(&mut it.repeats)
                .collect(),
            Self::Restore(None)
            | Self::Edit
            | Self::Move
            | Self::Refill
            | Self::Undo(_)
            | Self::Append(_)
            | Self::Archive(_) => Vec::new(),
        };
        for (index, place) in places.into_iter().enumerate() {
            *place = positions.get(index).copied().unwrap_or_default();
        }
    }

    /// Whether each reader is to make the change that this conflict keeps.
    pub(crate) fn names(&self, at: Position, ordinal: u32) -> bool {
        let Self::Restore(Some(Restored {
            position, named, ..
        })) = self
        else {
            return false;
        };
        let range = named.get(named.partition_point(|it| it.end <= ordinal));
        *position == at && range.is_some_and(|it| it.contains(&ordinal))
    }

    /// How many conflicts it names in the place of their changes.
    pub(crate) fn named_rows(&self) -> usize {
        match self {
            Self::Restore(Some(restored)) => count(&restored.named),
            _ => 0,
        }
    }

    /// How many records of deleted rows it names.
    pub(crate) fn undone_rows(&self) -> usize {
        match self {
            Self::Undo(undone) => count(&undone.named),
            _ => 0,
        }
    }

    /// Those of them that must still be there.
    pub(crate) fn restored(&self) -> &[Position] {
        if let Self::Restore(Some(restored)) = self {
            std::slice::from_ref(&restored.position)
        } else {
            &[]
        }
    }
}

fn count(ordinals: &[Range<u32>]) -> usize {
    let lengths = ordinals.iter().map(Range::len);
    // No more can exist, and a `usize` holds this many on every platform.
    lengths.fold(0, usize::saturating_add).min(1 << 30)
}

/// The values that some of a row's columns had on the writing device, long ones as their hashes. A
/// column that is left out counts as NULL, so leaving one out escapes no rule. Only a strict write
/// that was made before a migration has not read the columns that it added: they must still have
/// their defaults.
///
/// In a write that is not strict, a `first` column has its version in the place of its value. A
/// strict write has the row's version under the first column of the primary key.
pub type Read = Vec<(ColumnId, Value)>;

pub(crate) fn value_read(read: &Read, id: ColumnId) -> Option<&Value> {
    read.iter()
        .find(|(column, _)| *column == id)
        .map(|(_, value)| value)
}

/// A value as a [`Read`] holds it.
pub(crate) fn brief(value: &Value) -> Cow<'_, Value> {
    const LONGEST: usize = 40;
    match value.size() {
        0..=LONGEST => Cow::Borrowed(value),
        _ => Cow::Owned(blake3::hash(&pack(Vec::new(), value)).as_bytes()[..].into()),
    }
}

/// The bytes are not a part.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not a part of a write")]
pub struct BadPart;

impl OpenedPart {
    /// Its bytes, to be sealed. They end where nothing but defaults would follow.
    ///
    /// ```
    /// # use circlestore_rows::{OpenedPart, RowChange, schema::TableId};
    /// let key = vec!["01900000-0000-7000-8000-000000000000".into()];
    /// let part = OpenedPart { changes: vec![RowChange::Delete { table: TableId(0), key }], ..OpenedPart::default() };
    /// assert_eq!(part.encode().len(), 21);
    /// assert_eq!(OpenedPart::decode(&part.encode()), Ok(part));
    /// ```
    pub fn encode(&self) -> Vec<u8> {
        let has_earlier = !self.after.is_empty() || self.withdrawn_for.is_some();
        let has_more_than_reads = self.terms.go_beyond_reads();
        let has_terms = has_more_than_reads || !self.terms.reads.is_empty();
        let has_only_reads = has_terms && !has_more_than_reads && !has_earlier;
        let mut bytes = match self.identities.in_short(has_only_reads) {
            Some(bytes) if has_only_reads => {
                return pack(bytes, &(&self.changes, &self.terms.reads));
            }
            Some(bytes) => bytes,
            None if self.identities.is_empty() => Vec::with_capacity(128),
            None => pack(Identities::MARK.to_vec(), &self.identities),
        };
        bytes = pack(bytes, &self.changes);
        if has_terms || has_earlier {
            bytes = pack(bytes, &(&self.after, self.withdrawn_for));
        }
        if !self.after.is_empty() {
            bytes = pack(bytes, &self.losses_seen);
        }
        if has_terms {
            bytes = pack(bytes, &self.terms);
        }
        if self.has_additions() {
            bytes = pack(bytes, &self.terms.additions);
        }
        if self.is_of_format_8() {
            let Additions {
                handovers,
                carried_over,
                seen,
                ..
            } = &self.terms.additions;
            bytes = pack(bytes, &(handovers, carried_over, seen));
        }
        if self.tells_of_a_loss() || self.is_of_format_9() {
            bytes = pack(bytes, &self.terms.additions.after_loss);
        }
        if self.is_of_format_9() {
            bytes = pack(bytes, &self.terms.additions.missed_copies);
        }
        if let Some(settlement) = self.settlement() {
            bytes = pack(bytes, settlement);
        }
        bytes
    }

    /// Stops naming the earlier writes that have applied, so that no loss window bears on it. It has still seen them.
    pub fn strike_out(&mut self, has_applied: impl Fn(WriteId) -> bool) {
        let applied = Vec::from_iter(self.after.extract_if(.., |it| has_applied(*it)));
        let seen = &mut self.terms.additions.seen;
        for write in applied {
            if let Err(place) = seen.binary_search(&write) {
                seen.insert(place, write);
            }
        }
    }

    /// All the writes that it says that its author had [seen](Additions::seen).
    pub(crate) fn writes_seen(&self) -> BTreeSet<WriteId> {
        (self.after.iter().chain(&self.terms.additions.seen).copied()).collect()
    }

    pub(crate) fn is_of_format_8(&self) -> bool {
        let additions = &self.terms.additions;
        self.has_handovers()
            || !additions.carried_over.is_empty()
            || !additions.seen.is_empty()
            || self.tells_of_a_loss()
            || self.is_of_format_9()
    }

    fn is_of_format_9(&self) -> bool {
        self.has_missed_copies() || self.settlement().is_some()
    }

    /// The hand-over that it settles, if any.
    pub fn settlement(&self) -> Option<&crate::Settlement> {
        self.terms.additions.settles.as_deref()
    }

    pub(crate) fn acceptance(&self) -> Option<&crate::Acceptance> {
        self.settlement()?.acceptance()
    }

    pub(crate) fn has_missed_copies(&self) -> bool {
        !self.terms.additions.missed_copies.is_empty()
    }

    pub(crate) fn tells_of_a_loss(&self) -> bool {
        !self.terms.additions.after_loss.is_empty()
    }

    /// How many conflicts a restore has readers handle without carrying them.
    pub(crate) fn conflicts_named(&self) -> usize {
        self.terms.purpose.named_rows() + self.terms.additions.carried_over.len()
    }

    pub(crate) fn has_handovers(&self) -> bool {
        !self.terms.additions.handovers.is_empty()
    }

    pub(crate) fn has_additions(&self) -> bool {
        !self.terms.additions.is_empty()
    }

    /// Parses bytes from a peer. They must be the part's own encoding, with column numbers of 32 bits,
    /// so that machines of every width accept the same.
    pub fn decode(bytes: &[u8]) -> Result<Self, BadPart> {
        let part = Self::parse(bytes)?;
        let Additions {
            expected, meant, ..
        } = &part.terms.additions;
        let overtaken = part.acceptance().into_iter().flat_map(|it| &it.overtaken);
        let changes = (part.changes.iter().chain(overtaken)).chain(meant.iter().map(|it| &it.0));
        let reads = (part.terms.reads.iter().chain(expected)).chain(meant.iter().map(|it| &it.1));
        let fits = have_narrow_columns(changes, reads) && part.identities.are_short();
        match fits && part.encode() == bytes {
            true => Ok(part),
            false => Err(BadPart),
        }
    }

    fn parse(mut bytes: &[u8]) -> Result<Self, BadPart> {
        let (identities, has_only_reads) = match bytes.strip_prefix(Identities::MARK) {
            Some(rest) => {
                bytes = rest;
                (take(&mut bytes)?, false)
            }
            None => Identities::take_short(&mut bytes)?.unwrap_or_default(),
        };
        let mut part = Self {
            identities,
            changes: take(&mut bytes)?,
            ..Self::default()
        };
        if has_only_reads {
            part.terms.reads = take(&mut bytes)?;
        }
        if !bytes.is_empty() {
            (part.after, part.withdrawn_for) = take(&mut bytes)?;
        }
        if !part.after.is_empty() {
            part.losses_seen = take(&mut bytes)?;
        }
        if !bytes.is_empty() {
            part.terms = take(&mut bytes)?;
        }
        if !bytes.is_empty() {
            part.terms.additions = take(&mut bytes)?;
        }
        if !bytes.is_empty() {
            let additions = &mut part.terms.additions;
            (additions.handovers, additions.carried_over, additions.seen) = take(&mut bytes)?;
        }
        if !bytes.is_empty() {
            part.terms.additions.after_loss = take(&mut bytes)?;
        }
        if !bytes.is_empty() {
            part.terms.additions.missed_copies = take(&mut bytes)?;
        }
        if !bytes.is_empty() {
            part.terms.additions.settles = Some(take(&mut bytes)?);
        }
        if bytes.is_empty() {
            Ok(part)
        } else {
            Err(BadPart)
        }
    }

    /// Whether it has changes, or names conflicts whose changes readers are to make.
    pub(crate) fn changes_rows(&self) -> bool {
        !self.changes.is_empty() || !self.terms.purpose.restored().is_empty()
    }

    /// Whether it loses unless some of its rows have [the values that it expects](Additions::expected).
    pub(crate) fn expects_values(&self) -> bool {
        (self.terms.additions.expected.iter()).any(|it| !it.is_empty())
    }

    /// Whether it has a delete, or names conflicts that could hold one.
    pub fn may_delete(&self) -> bool {
        let is_a_delete = |change| matches!(change, &RowChange::Delete { .. });
        self.changes.iter().any(is_a_delete) || self.terms.purpose.named_rows() > 0
    }

    /// Whether it brings back deleted rows or nulled references, for an undo or as the parents that a restore needs.
    pub fn brings_back(&self) -> bool {
        self.terms.purpose == WritePurpose::Restore(None)
            && !self.terms.restates
            && !self.changes.is_empty()
    }

    /// The conflicts that it restores, if it does nothing but name some.
    pub fn only_names(&self) -> Option<&Restored> {
        match &self.terms.purpose {
            WritePurpose::Restore(Some(restored))
                if self.changes.is_empty() && self.terms.reads.is_empty() =>
            {
                Some(restored)
            }
            _ => None,
        }
    }

    /// Has a part that [only names](Self::only_names) conflicts name these instead. If they are none, and
    /// have no position, it has nothing left to do.
    pub fn renumber(&mut self, named: &[Range<u32>]) {
        if let Some(restored) = self.only_names() {
            let is_needed = restored.position != Position::START || !named.is_empty();
            self.terms.purpose = WritePurpose::Restore(is_needed.then(|| Restored {
                named: named.to_vec(),
                ..restored.clone()
            }));
        }
    }

    /// The part as it goes out in a withdrawn write. A move or an acceptance that does not happen
    /// shows its rows to nobody new.
    pub fn withdrawn(&self, withdrawn_for: Option<Loss>) -> Self {
        match self.terms.purpose == WritePurpose::Move || self.acceptance().is_some() {
            true => Self {
                withdrawn_for,
                ..self.emptied()
            },
            false => Self {
                withdrawn_for,
                ..self.clone()
            },
        }
    }

    /// A part in its place that shows nothing, and leaves no conflicts.
    pub fn emptied(&self) -> Self {
        Self {
            withdrawn_for: self.withdrawn_for,
            terms: PartConditions {
                purpose: WritePurpose::Move,
                ..PartConditions::default()
            },
            ..Self::default()
        }
    }

    /// The changes that a correction files as conflicts.
    pub(crate) fn refiled_changes(&self) -> impl Iterator<Item = &RowChange> {
        let refiled = self.terms.correction.iter().flat_map(|it| &it.refiled);
        refiled.flat_map(|it| &it.conflicts).map(|it| &it.0)
    }

    /// Those of its changes that its conflicts keep as they are.
    pub(crate) fn own_changes(&self) -> impl Iterator<Item = (&RowChange, &Read)> {
        let implied = BTreeSet::from_iter(&self.terms.additions.implied);
        let all = (0..).zip(self.changes_and_reads());
        all.filter(move |(index, _)| !implied.contains(index))
            .map(|it| it.1)
    }

    /// What they keep in the place of the others.
    pub(crate) fn meant_changes(&self) -> impl Iterator<Item = (&RowChange, &Read)> {
        self.terms.additions.meant.iter().map(|it| (&it.0, &it.1))
    }

    /// One for each of its changes. It is `None` if the part was queued before format 9.
    pub(crate) fn identities_as_sent(&self) -> impl Iterator<Item = Option<KeptIdentity>> {
        let identities = self.identities.changes.iter().take(self.changes.len());
        identities.map(self.keeping())
    }

    /// The same for its [own](Self::own_changes) changes, and then for the [others](Self::meant_changes).
    pub(crate) fn identities_as_meant(&self) -> impl Iterator<Item = Option<KeptIdentity>> {
        let Additions { implied, meant, .. } = &self.terms.additions;
        let implied = BTreeSet::from_iter(implied);
        let own = (0..).zip(self.identities_as_sent());
        let own = own.filter(move |(index, _)| !implied.contains(index));
        let meant = self.identities.meant.iter().take(meant.len());
        own.map(|it| it.1).chain(meant.map(self.keeping()))
    }

    fn keeping(&self) -> impl Fn(&crate::Identity) -> Option<KeptIdentity> {
        let children_seen = self.terms.additions.handovers.hash_of_children_seen();
        move |identity| {
            (!self.identities.predates_them).then(|| KeptIdentity {
                identity: identity.clone(),
                children_seen,
            })
        }
    }

    /// Each change, with what its author read of its row.
    pub fn changes_and_reads(&self) -> impl Iterator<Item = (&RowChange, &Read)> {
        const NOTHING: &Read = &Vec::new();
        self.changes
            .iter()
            .zip(self.terms.reads.iter().chain(std::iter::repeat(NOTHING)))
    }
}

pub(crate) fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, BadPart> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| BadPart)?;
    *bytes = rest;
    Ok(value)
}

/// The net change to one row. The audience column is never sent: the part implies it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowChange {
    /// A new row.
    Insert {
        /// Its table.
        table: TableId,
        /// Its stored columns, in order. Columns added since the write was made take their
        /// defaults.
        values: Vec<Value>,
    },
    /// New values for some columns of a row.
    Update {
        /// Its table.
        table: TableId,
        /// Its primary key.
        key: Vec<Value>,
        /// The columns that changed, in ascending order.
        values: Vec<(ColumnId, Value)>,
    },
    /// The end of a row. What follows from it is derived by each reader, and never sent.
    Delete {
        /// Its table.
        table: TableId,
        /// Its primary key.
        key: Vec<Value>,
    },
}

impl RowChange {
    /// The row's table.
    pub fn table(&self) -> TableId {
        match *self {
            Self::Insert { table, .. }
            | Self::Update { table, .. }
            | Self::Delete { table, .. } => table,
        }
    }

    /// `insert`, `update` or `delete`.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Insert { .. } => "insert",
            Self::Update { .. } => "update",
            Self::Delete { .. } => "delete",
        }
    }
}
