//! The kinds of record in a run, in the order in which they come.

use serde::{Deserialize, Serialize};

use super::block::Shape;
use crate::{
    Value,
    schema::{Collation, KeyColumn, LATEST, Table, TableId},
};

/// The order of the variants is part of the format.
///
/// All but `Table`, `Versions` and `Numbers` are histories, which are only appended to. Their
/// records, and those of `Numbers`, begin with a position and an ordinal, and those are their key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Section {
    /// One record, which makes a run a full checkpoint. Its position and its hash say where the
    /// reference history starts, and then a position, a length and a hash say where the chain of
    /// lost parts does.
    FullCheckpoint,
    /// The definitions of the first schema or of a migration, and the latter as its author signed
    /// it.
    Schema,
    /// The other columns of `circlestore_conflicts`.
    Conflicts,
    /// Conflicts that a write resolved. Their position stands in the place of the ordinal.
    Resolved,
    /// The length of the audience's chain of writes, a device, a write and a loss.
    Lost,
    /// An author's number, by how much its sequence number is lower, and its writes. Its position
    /// is where the author enrolled. A circle's may end with [a further one](crate::PublishedNumbers::spanned).
    Numbers,
    /// The body of a page.
    ReferenceHistory,
    /// [Records of deleted rows](crate::state::deletions::carrying). Unlike the other histories, these can change.
    Deletions,
    /// A table, the key of one of its rows, and that row's version.
    Versions,
    /// A row's stored columns without the audience, as many as the table had when the row was read.
    Table(TableId),
}

#[derive(Clone)]
pub(super) struct SectionRecord {
    pub(super) shape: Shape,
    /// The positions at which its key was born, until the merge takes them.
    pub(super) births: Vec<i64>,
    pub(super) values: Vec<Value>,
    /// What it says of its key's [`Born`](super::borns), until the merge takes that.
    pub(super) born: Option<Value>,
}

impl Section {
    pub(super) fn next(self) -> Self {
        match self {
            Self::FullCheckpoint => Self::Schema,
            Self::Schema => Self::Conflicts,
            Self::Conflicts => Self::Resolved,
            Self::Resolved => Self::Lost,
            Self::Lost => Self::Numbers,
            Self::Numbers => Self::ReferenceHistory,
            Self::ReferenceHistory => Self::Deletions,
            Self::Deletions => Self::Versions,
            Self::Versions => Self::Table(TableId(0)),
            Self::Table(id) => Self::Table(TableId(id.0 + 1)),
        }
    }
}

/// Where the key is among the values of a history's record, or of a version's.
pub(super) fn history_key() -> Vec<KeyColumn> {
    [0, 1]
        .map(|column| KeyColumn {
            column,
            collation: Collation::Binary,
        })
        .into()
}

/// Where the key is among the values of a table's record.
pub(super) fn table_key(table: &Table) -> Vec<KeyColumn> {
    let index = |key: KeyColumn| {
        table
            .sent_columns(LATEST)
            .take_while(|&id| id != key.column)
            .count()
    };
    table
        .sort_columns()
        .map(|key| KeyColumn {
            column: index(key),
            ..key
        })
        .collect()
}
