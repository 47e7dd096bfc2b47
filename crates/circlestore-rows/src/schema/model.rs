//! What the fold needs to know about a checked schema.

use circlestore_protocol::{Audience, Position};
use serde::{Deserialize, Serialize};

use super::{MergeRule, Past, write_rules::PermissionHistory};
use crate::{Value, value::Row};

/// A table's number on the wire: its index in [`Schema::tables`](super::Schema::tables). Never
/// reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u16);

/// A column's number on the wire: its index in [`Table::columns`].
pub type ColumnId = usize;

/// One of the app's tables.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Its number on the wire.
    pub id: TableId,
    /// SQLite's name for it, unquoted. Until it is dropped, that is the app's too.
    pub name: String,
    /// The migration that created it, or [`Position::START`].
    pub since: Position,
    /// Its renames and its drop.
    pub past: Past,
    /// Every column in the order of their first declarations, generated and dropped ones included. A
    /// hidden key follows those that the table was created with.
    pub columns: Vec<Column>,
    /// Never empty, and never holds a NULL.
    pub primary_key: Vec<KeyColumn>,
    /// The column that says who may read a row. Without one, every row is the store's.
    pub audience: Option<AudienceColumn>,
    /// Every UNIQUE constraint and unique index, apart from the primary key.
    pub uniques: Vec<Unique>,
    /// References to the app's tables, in declared order. The audience column's own is not among
    /// them.
    pub references: Vec<Reference>,
    /// The references whose parent is this table, sorted.
    pub referenced_by: Vec<ReferenceId>,
    /// Whether it is `STRICT`.
    pub strict: bool,
    /// What its rowid is.
    pub rowid: Rowid,
    /// The column that a CHECK holds to one number, as in `CHECK (id = 1)`.
    pub fixed_column: Option<ColumnId>,
    /// Who may write it. See [`Table::rules`].
    pub(crate) permissions: PermissionHistory,
    /// Whether an insert of a key that exists is merged into that row, instead of losing.
    pub merges_inserts: bool,
    /// From where its rows have versions: since it asked for them, or got its first `first` column.
    pub versioned_since: Option<Position>,
    /// Whether it has an audience column, and a rebuild has moved or removed some of its columns.
    pub is_rearranged: bool,
}

/// The name of the hidden key of a table that holds only the store's rows. It is SQLite's rowid.
pub const ROWID: &str = "_rowid_";
/// The name of the hidden key of a table with an audience column. Two circles may hold the same
/// number, so it has to be an ordinary column.
pub const HIDDEN_KEY: &str = "circlestore__key";

/// What a table's rowid is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rowid {
    /// Its `INTEGER PRIMARY KEY`.
    Key,
    /// Its hidden key, the column [`ROWID`].
    Hidden,
    /// A number beside its key, which each device chooses for itself and no write carries.
    Local,
    /// The app declared it `WITHOUT ROWID`.
    Without,
}

impl Rowid {
    /// Whether SQLite takes this name for the rowid, where no column has it.
    pub(crate) fn is_name(name: &str) -> bool {
        let names = ["rowid", "oid", ROWID];
        names.iter().any(|it| it.eq_ignore_ascii_case(name))
    }
}

impl Table {
    /// The column with this name, in any ASCII case.
    pub fn column_named(&self, name: &str) -> Option<ColumnId> {
        self.columns
            .iter()
            .position(|column| column.name.eq_ignore_ascii_case(name))
    }

    /// The column that the library added because the table declares no primary key.
    pub fn hidden_key(&self) -> Option<ColumnId> {
        let column = self.primary_key.last()?.column;
        (self.rowid == Rowid::Hidden || self.columns[column].name == HIDDEN_KEY).then_some(column)
    }

    /// The column that is SQLite's rowid, and the table's whole key.
    pub fn rowid_column(&self) -> Option<ColumnId> {
        match self.rowid {
            Rowid::Key | Rowid::Hidden => Some(self.primary_key[0].column),
            Rowid::Local | Rowid::Without => None,
        }
    }

    /// Whether the library numbers its rows. A table whose key is fixed has one row at most, and
    /// counts on SQLite to give it the number 1.
    pub(crate) fn is_numbered(&self) -> bool {
        self.rowid == Rowid::Key && self.rowid_column() != self.fixed_column
            || self.hidden_key().is_some()
    }

    /// SQLite's `cid` for a column. There is none for a hidden key that is the rowid, or for a column
    /// that a rebuild has left out.
    pub(crate) fn place_of(&self, column: ColumnId) -> Option<usize> {
        let hidden = self.hidden_key().filter(|_| self.rowid == Rowid::Hidden);
        let place = self.columns[column].place?;
        match hidden.and_then(|id| self.columns[id].place) {
            Some(hidden) if place == hidden => None,
            Some(hidden) if place > hidden => Some(place - 1),
            _ => Some(place),
        }
    }

    /// The names of the columns that an app's INSERT fills if it lists none.
    pub(crate) fn unlisted_insert_columns(&self) -> Vec<String> {
        let columns = self.shown_columns().map(|id| &self.columns[id]);
        let stored = columns.filter(|it| !it.generated);
        stored.map(|it| it.name.clone()).collect()
    }

    /// The columns that SQLite's table has, in its order.
    pub fn columns_in_order(&self) -> impl Iterator<Item = ColumnId> + Clone + use<> {
        let places = self.columns.iter().enumerate();
        let mut places: Vec<_> = places
            .filter_map(|(id, it)| Some((it.place?, id)))
            .collect();
        places.sort_unstable();
        places.into_iter().map(|(_, id)| id)
    }

    /// Those of them that the app sees: all but the dropped ones and a hidden key.
    pub fn shown_columns(&self) -> impl Iterator<Item = ColumnId> + Clone {
        self.columns_in_order()
            .filter(|&id| self.columns[id].past.dropped.is_none() && Some(id) != self.hidden_key())
    }

    /// Whether the column is part of the primary key.
    pub fn is_key(&self, column: ColumnId) -> bool {
        self.primary_key.iter().any(|key| key.column == column)
    }

    /// Whether the column is the one that says who may read a row.
    pub fn is_audience_column(&self, column: ColumnId) -> bool {
        self.audience
            .is_some_and(|audience| audience.column == column)
    }

    /// Its references, each with its id.
    pub fn references_with_ids(&self) -> impl Iterator<Item = (ReferenceId, &Reference)> {
        self.references.iter().enumerate().map(|(index, it)| {
            (
                ReferenceId {
                    child: self.id,
                    index,
                },
                it,
            )
        })
    }

    /// A column of a key, as ORDER BY or an index writes it.
    pub(crate) fn key_term(&self, key: KeyColumn) -> String {
        format!(
            "{} COLLATE {}",
            super::quote(&self.columns[key.column].name),
            key.collation.sql()
        )
    }

    /// Whether some of its rows can be the store's.
    pub fn holds_store_rows(&self) -> bool {
        self.audience.is_none_or(|audience| audience.allows_store)
    }

    /// `None` if the audience column holds something that this table's rows cannot belong to.
    pub(crate) fn audience_of(&self, row: &Row) -> Option<Audience> {
        let Some(audience) = self.audience else {
            return Some(Audience::Store);
        };
        row[audience.column]
            .as_text()?
            .parse()
            .ok()
            .filter(|&audience| self.can_hold(audience))
    }

    pub(crate) fn can_hold(&self, audience: Audience) -> bool {
        match audience {
            Audience::Store => self.holds_store_rows(),
            Audience::Circle(_) => self.audience.is_some(),
        }
    }

    /// The columns by which one audience's rows are sorted: the primary key without the audience
    /// column.
    pub(crate) fn sort_columns(&self) -> impl Iterator<Item = KeyColumn> + Clone {
        self.primary_key
            .iter()
            .copied()
            .filter(|key| !self.is_audience_column(key.column))
    }

    /// The columns that an insert at `position` carries. Dropped ones keep their places.
    pub(crate) fn sent_columns(&self, position: Position) -> impl Iterator<Item = ColumnId> {
        (0..self.columns.len()).filter(move |&id| {
            let column = &self.columns[id];
            !column.generated && column.since <= position && !self.is_audience_column(id)
        })
    }

    /// The columns outside the primary key that a row stores at `position`.
    pub(crate) fn changeable_columns(&self, position: Position) -> impl Iterator<Item = ColumnId> {
        self.sent_columns(position)
            .filter(move |&id| !self.is_key(id) && self.keeps(id, position))
    }

    /// The columns by which an update or a delete names its row.
    pub(crate) fn sent_key(&self) -> impl Iterator<Item = ColumnId> {
        self.primary_key
            .iter()
            .map(|key| key.column)
            .filter(|&id| !self.is_audience_column(id))
    }

    /// Where a [`Read`](crate::Read) has the row's version: under a column of the key, which is
    /// never read.
    pub(crate) fn version_column(&self) -> ColumnId {
        self.primary_key[0].column
    }
}

/// One column of a table.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// SQLite's name for it, unquoted. Until it is dropped, that is the app's too.
    pub name: String,
    /// The migration that added it, or its table's.
    pub since: Position,
    /// Its renames and its drop.
    pub past: Past,
    /// Its place among the columns that SQLite's table has, of which a hidden key is one. There is none
    /// once the table has been rebuilt without it.
    pub place: Option<usize>,
    /// What it holds in rows from before it was added, once a rebuild has settled that. Until then
    /// its default says.
    pub(crate) earlier_value: Option<Value>,
    /// How SQLite converts what is stored in it.
    pub affinity: Affinity,
    /// How its text compares, unless a key says otherwise.
    pub collation: Collation,
    /// Whether it refuses NULL, as every key column does.
    pub not_null: bool,
    /// Its default, as an SQL expression. It is a constant if ALTER TABLE added the column.
    pub default: Option<String>,
    /// Whether SQLite computes it. Such a column is never sent, and is in no primary key or
    /// reference.
    pub generated: bool,
    /// Whether it is in the primary key or is referenced, and so may not be updated.
    pub immutable: bool,
    /// Whether the success of an update to it can depend on anything but the new value: it is read
    /// by a CHECK, a unique key, a generated column, a reference, or an index whose expression can
    /// fail.
    pub constrained: bool,
    /// What becomes of an update to it that meets one which its author had not seen.
    pub merge: MergeRule,
}

impl Column {
    /// Whether SQLite's table has it, and does not compute it.
    pub fn is_stored(&self) -> bool {
        self.place.is_some() && !self.generated
    }
}

/// SQLite's type affinities.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Affinity {
    /// Stores what it is given.
    Blob,
    /// Turns numbers into text.
    Text,
    /// Turns text that reads as a number into one, and whole reals into integers.
    Numeric,
    /// Stores as `Numeric` does.
    Integer,
    /// Turns numbers, and text that reads as one, into reals.
    Real,
}

impl Affinity {
    /// Whether the two convert every value alike.
    pub(crate) fn stores_like(self, other: Self) -> bool {
        let is_numeric = |it| matches!(it, Self::Numeric | Self::Integer);
        self == other || is_numeric(self) && is_numeric(other)
    }

    /// A type that has it.
    pub fn sql(self) -> &'static str {
        match self {
            Self::Blob => "BLOB",
            Self::Text => "TEXT",
            Self::Numeric => "NUMERIC",
            Self::Integer => "INT",
            Self::Real => "REAL",
        }
    }
}

/// The collations that every SQLite has.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Collation {
    /// Byte by byte.
    #[default]
    Binary,
    /// Ignoring ASCII case.
    NoCase,
    /// Ignoring trailing spaces.
    RTrim,
}

impl Collation {
    /// Its name after `COLLATE`.
    pub fn sql(self) -> &'static str {
        match self {
            Self::Binary => "BINARY",
            Self::NoCase => "NOCASE",
            Self::RTrim => "RTRIM",
        }
    }
}

/// A column of a key, and how the key compares it, which may differ from the column's own
/// collation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyColumn {
    /// The column.
    pub column: ColumnId,
    /// How the key compares it.
    pub collation: Collation,
}

/// The column that holds a row's audience, as text. It is part of every key of its table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AudienceColumn {
    /// The column.
    pub column: ColumnId,
    /// Whether it references `circlestore_audiences`, not `circlestore_circles`, and so may hold
    /// `'store'`.
    pub allows_store: bool,
}

/// A UNIQUE constraint or a unique index.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unique {
    /// Its terms that are plain columns. A row with a NULL in any of them claims nothing.
    pub columns: Vec<KeyColumn>,
    /// Whether `columns` is all there is to it: it has no expression and no WHERE.
    pub plain: bool,
    /// Every stored column on which it depends, through expressions and generated columns too.
    pub inputs: Vec<ColumnId>,
}

/// Names one reference: `tables[child].references[index]`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReferenceId {
    /// The table that declares it.
    pub child: TableId,
    /// Its index in that table's `references`.
    pub index: usize,
}

/// A foreign key. A row with a NULL in any of its columns references nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    /// The child's columns, pairwise with `parent_columns`. Each pair stores values alike.
    pub columns: Vec<ColumnId>,
    /// The referenced table.
    pub parent: TableId,
    /// The parent's primary key or one of its plain uniques, in that key's order. Children are
    /// matched under these collations, and an index on the child serves that.
    pub parent_columns: Vec<KeyColumn>,
    /// What a parent's delete does to its children.
    pub on_delete: OnDelete,
    /// Whether it is `ON DELETE SET DEFAULT`. Defaults run only on the writer, which sends the
    /// children's changes. To the fold it is [`OnDelete::Restrict`].
    pub sets_default: bool,
    /// What a change of the parent's primary key does to its children. It runs only on the writer.
    pub on_update: OnUpdate,
    /// Where the parent of a row is.
    pub kind: ReferenceKind,
    /// The migration that declared it.
    pub since: Position,
    /// The migration that dropped it, or its table or its column.
    pub dropped: Option<Position>,
}

impl Reference {
    /// What the row references, or `None` if a NULL means that it references nothing.
    pub(crate) fn values(&self, row: &Row) -> Option<Vec<Value>> {
        self.columns
            .iter()
            .map(|&id| Some(&row[id]).filter(|value| !value.is_null()).cloned())
            .collect()
    }

    /// Where the parent of this row of `audience` is. `None` if it is outside what the row may
    /// reference.
    pub(crate) fn parent_audience(&self, row: &Row, audience: Audience) -> Option<Audience> {
        match self.kind {
            ReferenceKind::SameAudience => Some(audience),
            ReferenceKind::Crossing => Some(Audience::Store),
            ReferenceKind::ByValue(column) => {
                let named: Audience = row[column].as_text()?.parse().ok()?;
                (named == audience || named == Audience::Store).then_some(named)
            }
        }
    }
}

/// What a parent's delete does to its children.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnDelete {
    /// RESTRICT or NO ACTION: the delete loses if a child remains.
    Restrict,
    /// The children are deleted.
    Cascade,
    /// All the reference's columns are nulled. None of them is immutable.
    SetNull,
}

/// What a change of a parent's primary key does to its children.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnUpdate {
    /// RESTRICT or NO ACTION: the write fails if a child still has the old key at its commit.
    Restrict,
    /// The children take the new key.
    Cascade,
    /// All the reference's columns are nulled.
    SetNull,
    /// They take their defaults.
    SetDefault,
}

/// The audience in which a row's parent is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReferenceKind {
    /// The row's own: neither table has an audience column, or the reference pairs the two.
    SameAudience,
    /// The store: only the child has an audience column.
    Crossing,
    /// The one that this column of the child names. Any but the row's own or the store is
    /// `ReferenceOutsideAudience`.
    ByValue(ColumnId),
}
