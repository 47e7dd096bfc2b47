//! What tells a row from every other row that has had its key, or will have it.
//!
//! A write names rows by their primary keys, and parents by their referenced values. Both are called keys here. A key can pass
//! to another row while a write is on its way, so each key has a [`Born`], and a change names the one that its author saw.
//! Conflicts, deleted rows and rejected writes keep an [`Identity`] for the same purpose.

use circlestore_protocol::{Position, WriteId};
use serde::{Deserialize, Serialize};

use crate::{
    key::{Key, ShortHash},
    schema::{ColumnId, KeyColumn, Reference, Schema, Table, TableId},
};

/// A reader searches a change's parents for each of its references, so there must be few.
pub(crate) const MOST_NAMED: usize = 256;

/// Which of a key's rows is meant. For a primary key it is the id of the write that inserted the row.
///
/// It is [`Born::FIRST`] where no row can have had the key before, and that takes no room.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Option<[u8; 8]>", into = "Option<[u8; 8]>")]
pub struct Born(pub(crate) i64);

impl Born {
    /// For a key that the library has made, a store's first rows, and the rows from before format 9.
    pub const FIRST: Self = Self(0);

    /// What it is for a row that has gone `from` one key `to` another. Rows that one write has inserted stay apart when
    /// they swap their keys, and a row that comes back to its key, by any route, has its first value again.
    pub(crate) fn moved(self, from: &Key, to: &Key) -> Self {
        Self(self.0 ^ Self::hash(from.as_bytes()).0 ^ Self::hash(to.as_bytes()).0)
    }

    /// What it is for the row's other referenced values. A migration may give one of those to another row of the same write.
    pub(crate) fn for_values_of(self, primary_key: &Key) -> Self {
        Self(self.0 ^ Self::hash(primary_key.as_bytes()).0)
    }

    pub(crate) fn hash(bytes: &[u8]) -> Self {
        Self(i64::from_le_bytes(ShortHash::of(bytes).0))
    }
}

impl From<WriteId> for Born {
    fn from(write: WriteId) -> Self {
        Self(i64::from_le_bytes(write.0))
    }
}

impl From<Born> for WriteId {
    fn from(born: Born) -> Self {
        Self(born.0.to_le_bytes())
    }
}

impl From<Option<[u8; 8]>> for Born {
    fn from(bytes: Option<[u8; 8]>) -> Self {
        Self(bytes.map_or(0, i64::from_le_bytes))
    }
}

impl From<Born> for Option<[u8; 8]> {
    fn from(born: Born) -> Self {
        (born != Born::FIRST).then_some(born.0.to_le_bytes())
    }
}

/// The `Born` of the value in some of a row's columns.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct NamedValue {
    /// The table of the row that has the value as its key.
    pub(crate) table: TableId,
    /// A hash of the columns' numbers. Those outlast a rebuild of the table, which a reference's own number may not.
    pub(crate) columns: u32,
    /// For a parent, the same of its own columns that the reference leads to.
    pub(crate) leads_to: u32,
    pub(crate) born: Born,
}

fn hash_of_columns(columns: impl IntoIterator<Item = ColumnId>) -> u32 {
    (columns.into_iter()).fold(0, |hash: u32, id| {
        hash.wrapping_mul(2053).wrapping_add(id as u32 + 1)
    })
}

/// The row that a change means, and its parents.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity {
    /// An update or a delete reaches only this row, or any row if it names none. An insert gives it to its row, or else the
    /// id of its write.
    pub born: Option<Born>,
    /// For a row that comes back: those of its other referenced values.
    pub(crate) values: Vec<NamedValue>,
    /// A parent that the same write inserts is not among them.
    pub(crate) parents: Vec<NamedValue>,
}

impl Identity {
    pub(crate) const UNNAMED: &Self = &Self {
        born: None,
        values: Vec::new(),
        parents: Vec::new(),
    };

    pub(crate) fn of(born: Born) -> Self {
        Self {
            born: Some(born),
            ..Self::default()
        }
    }

    pub(crate) fn name_value(&mut self, table: &Table, key: &[KeyColumn], born: Born) {
        let (table, columns) = (table.id, hash_of_columns(key.iter().map(|it| it.column)));
        let named = NamedValue {
            table,
            columns,
            leads_to: 0,
            born,
        };
        (self.values).extend((self.values.len() < MOST_NAMED).then_some(named));
    }

    pub(crate) fn name_parent(&mut self, reference: &Reference, born: Born) {
        let named = NamedValue {
            table: reference.parent,
            columns: hash_of_columns(reference.columns.iter().copied()),
            leads_to: hash_of_columns(reference.parent_columns.iter().map(|it| it.column)),
            born,
        };
        (self.parents).extend((self.parents.len() < MOST_NAMED).then_some(named));
    }

    /// What it names for one of the row's own referenced keys.
    pub(crate) fn value(&self, table: &Table, key: &[KeyColumn]) -> Option<Born> {
        let columns = hash_of_columns(key.iter().map(|it| it.column));
        let mut named = self.values.iter();
        (named.find(|it| (it.table, it.columns) == (table.id, columns))).map(|it| it.born)
    }

    /// The parent that it names for one of the table's references.
    ///
    /// A migration may since have pointed those columns at another table, or copied the row to a table with other columns.
    /// What was named then still counts, so that the reference misses its parent sooner than reach any other.
    pub(crate) fn parent(
        &self,
        table: &Table,
        reference: &Reference,
        at: Position,
    ) -> Option<Born> {
        let columns_of = |it: &Reference| hash_of_columns(it.columns.iter().copied());
        let (columns, named) = (columns_of(reference), || self.parents.iter());
        let is_unclaimed = |named: &&NamedValue| {
            let mut rivals = table.references.iter().filter(|it| it.holds_at(at));
            !rivals.any(|it| (it.parent, columns_of(it)) == (named.table, named.columns))
        };
        let is_akin = |it: &&NamedValue| it.table == reference.parent || it.columns == columns;
        (named().find(|it| (it.table, it.columns) == (reference.parent, columns)))
            .or_else(|| named().filter(is_akin).find(is_unclaimed))
            .map(|it| it.born)
    }

    /// Whether it names a parent for this very reference, and not for one that a migration has since pointed elsewhere.
    pub(crate) fn knows(&self, reference: &Reference) -> bool {
        let mut like = Self::default();
        like.name_parent(reference, Born::FIRST);
        let born = Born::FIRST;
        (self.parents.iter()).any(|&it| like.parents == [NamedValue { born, ..it }])
    }

    fn is_short(&self) -> bool {
        self.values.len().max(self.parents.len()) <= MOST_NAMED
    }
}

/// One identity for each of some changes. Neighbours are often alike, so it is kept and sent as runs. It may end early.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentityList(pub(crate) Vec<(u32, Identity)>);

impl IdentityList {
    /// It never ends: the changes beyond the list name nothing.
    pub fn iter(&self) -> impl Iterator<Item = &Identity> {
        let runs = self.0.iter();
        runs.flat_map(|(length, it)| std::iter::repeat_n(it, *length as usize))
            .chain(std::iter::repeat(Identity::UNNAMED))
    }

    pub(crate) fn push(&mut self, identity: Identity) {
        match self.0.last_mut() {
            Some((length, last)) if *last == identity => *length += 1,
            _ => self.0.push((1, identity)),
        }
    }

    /// Leaves out a last run that says nothing.
    pub(crate) fn trim(&mut self) {
        self.0.pop_if(|it| it.1 == *Identity::UNNAMED);
    }
}

impl FromIterator<Identity> for IdentityList {
    fn from_iter<T: IntoIterator<Item = Identity>>(identities: T) -> Self {
        let mut list = Self::default();
        identities.into_iter().for_each(|it| list.push(it));
        list.trim();
        list
    }
}

/// The rows that a part means.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identities {
    /// For its [changes](crate::OpenedPart::changes).
    pub changes: IdentityList,
    /// For what its conflicts [keep in their place](crate::Additions::meant).
    pub meant: IdentityList,
    /// For the old key and the new key of each of its [handovers](crate::Handovers::rows), in turn.
    pub handovers: IdentityList,
    /// For a restore or an undo that goes [onto the present rows](crate::Onto): the hashes of keys, each with a row that it may
    /// reach in the place of the one that its conflicts or records mean.
    pub(crate) present: Vec<(ShortHash, Born)>,
    /// Whether it was queued before format 9, and so names none. It then means only rows from before that format, and those of
    /// the writes that it has [seen](crate::Additions::seen).
    pub predates_them: bool,
}

impl Identities {
    /// What comes before them in a draft, and in a part unless they have a short form. No earlier one starts so, since this is a zero that is
    /// spelt too long.
    pub(crate) const MARK: &[u8] = &[0x80, 0];

    pub(crate) fn is_empty(&self) -> bool {
        self.changes.0.is_empty() && self.are_only_of_changes()
    }

    pub(crate) fn are_only_of_changes(&self) -> bool {
        let Self {
            changes: _,
            meant,
            handovers,
            present,
            predates_them,
        } = self;
        meant.0.is_empty() && handovers.0.is_empty() && present.is_empty() && !predates_them
    }

    pub(crate) fn are_short(&self) -> bool {
        let lists = [&self.changes, &self.meant, &self.handovers].into_iter();
        lists.flat_map(|it| &it.0).all(|it| it.1.is_short())
    }
}

/// What is kept of a change that has had no effect, or of a row that was set aside, so that it can be made again.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeptIdentity {
    pub(crate) identity: Identity,
    /// A hash of the children that its part [left under a replaced row](crate::Handovers::count_children_seen), if it left any.
    pub(crate) children_seen: Option<ShortHash>,
}

impl From<Identity> for KeptIdentity {
    fn from(identity: Identity) -> Self {
        Self {
            identity,
            children_seen: None,
        }
    }
}

impl KeptIdentity {
    /// With no more than a change to this table can need. A dishonest part could otherwise have long lists filed for each change.
    pub(crate) fn within(mut self, schema: &Schema, table: &Table, at: Position) -> Self {
        // A circle that is replayed has a schema with later references too.
        let children = schema.children(table).filter(|it| it.1.since <= at);
        let references = table.references.iter().filter(|it| it.since <= at);
        self.identity.values.truncate(children.count());
        self.identity.parents.truncate(references.count());
        self
    }
}
