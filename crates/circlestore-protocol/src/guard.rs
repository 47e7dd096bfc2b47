//! Guards, and the summaries that a relay checks them against.
//!
//! A spanning write must not lose in a circle alone. Its guard names the writes that could make it
//! do so, and the relay admits it only if the log has had none of those since its author looked.
//! The relay cannot read writes, so each part carries a [`Summary`] of its changes in the clear.
//! Readers compare the summary with the changes, and a part whose summary is false loses.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{Audience, AudienceKey, Epoch, Part, Position, limits};

/// How many tags a chain of writes remembers.
const WINDOW: usize = 128;

/// Something that a part takes or removes, before it is made a [`Tag`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub enum Subject {
    /// The primary key of a row that a circle's part inserts.
    PrimaryKey(Vec<u8>),
    /// Another unique value of such a row.
    UniqueValue(Vec<u8>),
    /// A table that the store's part deletes from.
    Table(u16),
    /// In format 6: that the store's part brings back deleted rows or nulled references.
    Undo,
    /// A table with an audience column, in which the store's part may take a key or a unique value.
    Claims(u16),
}

/// A [`Subject`] as a relay sees it. Equal subjects have equal tags within an epoch. Different ones
/// may too, which only makes a guard fail without need.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tag(pub u32);

impl Tag {
    /// That of [`Subject::Undo`]. No table has it.
    pub const UNDO: Self = Self((1 << 16) + 1);

    /// The tags of these subjects, in order and each once.
    pub fn of_all(subjects: &[Subject], key: &AudienceKey) -> Vec<Self> {
        let tag = |subject: &Subject| match subject {
            // Nearly every write to a circle has one of these, so it is short.
            Subject::PrimaryKey(_) => Self(key.short_hash(subject) >> 16),
            Subject::UniqueValue(_) => Self(key.short_hash(subject) >> 4),
            Subject::Table(table) => Self::of_table(*table),
            Subject::Undo => Self::UNDO,
            Subject::Claims(table) => Self::of_claims(*table),
        };
        let mut tags: Vec<_> = subjects.iter().map(tag).collect();
        tags.sort_unstable();
        tags.dedup();
        tags
    }

    /// A table's tag needs no key, so that it outlasts the store's epochs.
    pub fn of_table(table: u16) -> Self {
        Self(table.into())
    }

    /// That of [`Subject::Claims`].
    pub fn of_claims(table: u16) -> Self {
        Self((2 << 16) + u32::from(table))
    }
}

/// All that a part does which could harm a guarded write. A part without one may do anything.
///
/// A circle's part has one if it only inserts rows, and updates columns that no rule reads. It lists
/// the keys of those rows. The store's part lists the tables that it deletes from, and may say that it is an undo's.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary<T = Tag> {
    /// The last migration that changed which keys circles' tables have. Two summaries can be compared
    /// only if this is the same. For the store it is always the log's start.
    pub keys_since: Position,
    /// What the part takes or removes.
    pub tags: Vec<T>,
}

impl Summary<Subject> {
    /// The summary as it is sent with a part that `key` seals.
    pub fn tagged(&self, key: &AudienceKey) -> Summary {
        Summary {
            keys_since: self.keys_since,
            tags: Tag::of_all(&self.tags, key),
        }
    }
}

/// The condition on which a relay admits a spanning write. Outsiders never see that of a circle's
/// part. The store's part has the same one in every spanning write, which lists no tags and so fails on
/// a migration.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard<T = Tag> {
    /// The last write to the part's audience that the author had folded.
    pub after: Position,
    /// The guard fails on a later write that has one of these tags, or has no summary that can be
    /// compared with the guarded part's. If there is no list, it fails on any later write.
    pub tags: Option<Vec<T>>,
    /// Set by an author who may be far behind the store or has earlier writes that are undecided, and
    /// by one whose write has no store part that could carry its own guard.
    pub store: Option<StoreGuard>,
}

/// The part of a [`Guard`] that keeps the store's deletes from taking the rows which a circle's part
/// depends on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreGuard {
    /// The last write to the store that the author had folded.
    pub after: Position,
    /// It fails on a later write that deletes from one of these tables, or has no summary, as a
    /// migration has not.
    pub tables: Vec<Tag>,
}

impl StoreGuard {
    /// No table has this tag.
    const OF_A_CURRENT_AUTHOR: Tag = Tag(1 << 16);

    /// One that names no table, by an author who is current.
    pub fn against_migrations(after: Position) -> Self {
        Self::of_a_current_author(after, Vec::new())
    }

    /// The tags of the tables that it names.
    pub fn named_tables(&self) -> impl Iterator<Item = Tag> {
        (self.tables.iter().copied()).filter(|it| *it != Self::OF_A_CURRENT_AUTHOR)
    }

    /// One by an author who is current. It says so if the list has room.
    pub fn of_a_current_author(after: Position, mut tables: Vec<Tag>) -> Self {
        if tables.len() < limits::TAGS {
            tables.push(Self::OF_A_CURRENT_AUTHOR);
            tables.sort_unstable();
        }
        Self { after, tables }
    }
}

impl<T> Guard<T> {
    /// Whether its author says that it is current, and so can try again at once.
    pub fn is_prompt(&self) -> bool {
        (self.store.as_ref()).is_none_or(|it| it.tables.contains(&StoreGuard::OF_A_CURRENT_AUTHOR))
    }

    /// A guard that fails on any write to the circle after this position.
    pub fn against_any_write(after: Position) -> Self {
        Self {
            after,
            tags: None,
            store: None,
        }
    }
}

impl Guard<Subject> {
    /// The guard as it is sent with a part that `key` seals.
    pub fn tagged(&self, key: &AudienceKey) -> Guard {
        Guard {
            after: self.after,
            tags: self.tags.as_ref().map(|tags| Tag::of_all(tags, key)),
            store: self.store.clone(),
        }
    }
}

/// What tags were made with. Only those of one basis can be compared.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Basis {
    epoch: Epoch,
    keys_since: Position,
}

impl Basis {
    fn of(part: &Part) -> Option<Self> {
        let summary = part.summary.as_ref()?;
        Some(match part.audience {
            Audience::Store => Self::default(),
            Audience::Circle(_) => Self {
                epoch: part.epoch,
                keys_since: summary.keys_since,
            },
        })
    }
}

/// What the summaries of an audience's latest writes add up to.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecentSummaries {
    /// The last write with changes.
    last: Position,
    /// The last write that had no summary, or one of another basis than `basis`.
    barrier: Position,
    basis: Basis,
    /// The tags since the barrier, oldest first, each with the last write that had it.
    tags: VecDeque<(Tag, Position)>,
    /// The last write whose tag has left the window.
    forgotten: Position,
}

impl RecentSummaries {
    pub fn add(&mut self, part: &Part, position: Position) {
        match Basis::of(part) {
            None => self.start_after(position),
            Some(basis) if basis != self.basis => {
                self.start_after(self.last);
                self.basis = basis;
            }
            Some(_) => {}
        }
        self.last = position;
        for &tag in part.summary.iter().flat_map(|summary| &summary.tags) {
            self.tags.retain(|(known, _)| *known != tag);
            if self.tags.len() >= WINDOW
                && let Some((_, oldest)) = self.tags.pop_front()
            {
                self.forgotten = oldest;
            }
            self.tags.push_back((tag, position));
        }
    }

    fn start_after(&mut self, barrier: Position) {
        self.barrier = barrier;
        self.tags.clear();
    }

    /// Whether the writes after `after` are known to include one that a guard with these tags, on
    /// this part, must fail on.
    pub fn threaten_part(&self, part: &Part, after: Position, tags: &[Tag]) -> bool {
        let is_comparable = Basis::of(part) == Some(self.basis);
        self.last > after && (!is_comparable || self.threaten(after, tags))
    }

    /// The same, for tags that are known to be of this basis.
    pub fn threaten(&self, after: Position, tags: &[Tag]) -> bool {
        let later = self.tags.iter().rev();
        let mut later = later.take_while(|(_, position)| *position > after);
        self.barrier > after || later.any(|(tag, _)| tags.contains(tag))
    }

    pub fn barrier(&self) -> Position {
        self.barrier
    }

    pub fn has_forgotten_since(&self, after: Position) -> bool {
        self.forgotten > after
    }
}
