//! Retiring: a delete whose rows go to an archive, in place of the records for an undo.
//!
//! An **archive** is a file with some of one audience's rows. It takes three steps, which readers judge without a clock or the file:
//!
//! 1. An [offer](ArchiveStep::Offer) names the file, and has a hash of its rows. It changes no row.
//! 2. A device fetches the file from a relay, and compares it with its own rows. It gives every reader a [copy](ArchiveStep::Copy).
//! 3. It [retires](ArchiveStep::Retire) the rows. That loses unless the copy is whole, and what it removes has the offer's hash.
//!    Wherever trimming would need a vouch, it must be another user's.
//!
//! | where | what |
//! | --- | --- |
//! | `schema/keep.rs` | which rows are due |
//! | `fold/archiving.rs` | the verdicts |
//! | `state/deletions/archives.rs` | the list of archives, and circles' rows that have yet to get into one |
//! | `state/deletions/archive_copies.rs` | the copies |
//! | `capture/archives/` | choosing rows, and writing and reading the files |

use circlestore_protocol::{Position, WriteId};
use serde::{Deserialize, Serialize};

use crate::{
    Identity, Value,
    schema::{ColumnId, TableId},
    value::pack,
};

/// What a part does with an archive. An archive's id is that of the write which has offered it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveStep {
    /// It lists a file whose rows are still in their tables.
    Offer(Offer),
    /// It takes an offer off the list.
    Withdraw(WriteId),
    /// Its changes delete an offer's rows.
    Retire {
        /// The offer.
        archive: WriteId,
        /// As in the offer. Naming it claims it for the audience, whatever the offer's author has claimed.
        file: String,
        /// As in the offer.
        rows: u32,
        /// The positions and ordinals, in ascending order, of the archive's rows that had already gone with a parent in the store.
        records: Vec<(Position, u32)>,
    },
    /// It brings an archive's rows back, and takes that off the list.
    Restore {
        /// The archive.
        archive: WriteId,
        /// How many migrations its author had seen. It loses if another has come.
        migrations: u32,
        /// All that the archive holds. Readers convert it.
        rows: Vec<ArchivedRow>,
    },
    /// It gives every reader one chunk of an offer's file, to keep for the retention.
    Copy {
        /// The offer.
        archive: WriteId,
        /// The chunk's, from 1 on. The file's index follows from the others.
        number: u32,
        /// As a relay has it.
        #[serde(with = "serde_bytes")]
        sealed: Vec<u8>,
    },
}

/// What an archive's author says of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The file's reference.
    pub file: String,
    /// How many rows it has.
    pub rows: u32,
    /// The least and the greatest of their times, in Unix seconds.
    pub times: (i64, i64),
    /// The time from which each table's cutoff follows.
    pub instant: i64,
    /// How many migrations its schema has had.
    pub(crate) migrations: u32,
    /// Those that it has rows of, in ascending order.
    pub(crate) tables: Vec<TableId>,
    pub(crate) hash: ArchiveHash,
}

/// One row in an archive.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedRow {
    pub(crate) table: TableId,
    /// Whether it is only a row's key, and the former values of references that were nulled.
    pub(crate) is_nulled: bool,
    /// By ascending column, without the NULLs.
    pub(crate) values: Vec<(u32, Value)>,
    /// It is in no hash: any insert may name its row and its parents, and looking them up would double a reader's work.
    pub(crate) identity: Option<Identity>,
}

impl ArchivedRow {
    pub(crate) fn new(
        table: TableId,
        is_nulled: bool,
        values: impl IntoIterator<Item = (ColumnId, Value)>,
    ) -> Self {
        let values = values.into_iter().filter(|it| !it.1.is_null());
        let mut values = Vec::from_iter(values.map(|(id, value)| (id as u32, value)));
        values.sort_by_key(|it| it.0);
        Self {
            table,
            is_nulled,
            values,
            identity: None,
        }
    }

    pub(crate) fn value(&self, id: ColumnId) -> &Value {
        let place = self.values.binary_search_by_key(&id, |it| it.0 as usize);
        place.map_or(&Value::Null, |it| &self.values[it].1)
    }

    pub(crate) fn hash(&self) -> [u8; 32] {
        let content = (self.table, self.is_nulled, &self.values);
        blake3::hash(&pack(Vec::with_capacity(256), &content)).into()
    }
}

/// Stands for an archive's rows, in any order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ArchiveHash([u8; 32]);

impl FromIterator<[u8; 32]> for ArchiveHash {
    fn from_iter<I: IntoIterator<Item = [u8; 32]>>(rows: I) -> Self {
        let mut rows = Vec::from_iter(rows);
        rows.sort_unstable();
        Self(blake3::derive_key(
            "circlestore 2027-01 rows of an archive",
            rows.as_flattened(),
        ))
    }
}

impl ArchiveStep {
    /// The reference of the file that it claims for its audience.
    pub fn file(&self) -> Option<&str> {
        match self {
            Self::Offer(Offer { file, .. }) | Self::Retire { file, .. } => Some(file),
            Self::Withdraw(_) | Self::Restore { .. } | Self::Copy { .. } => None,
        }
    }

    /// It for a person, as a JSON object.
    pub(crate) fn describe(&self) -> String {
        match self {
            Self::Offer(offer) => format!(r#"{{"step":"offer","rows":{}}}"#, offer.rows),
            Self::Withdraw(id) => format!(r#"{{"step":"withdraw","id":"{id}"}}"#),
            Self::Retire { archive, rows, .. } => {
                format!(r#"{{"step":"retire","id":"{archive}","rows":{rows}}}"#)
            }
            Self::Copy { archive, .. } => format!(r#"{{"step":"copy","id":"{archive}"}}"#),
            Self::Restore { archive, .. } => format!(r#"{{"step":"restore","id":"{archive}"}}"#),
        }
    }
}
