//! What a consumer of the change feed is given.

use std::{fmt, str::FromStr, sync::Arc};

use circlestore_protocol::{Audience, Position, UserId, WriteId};
use serde::{Deserialize, Serialize};

use super::FeedTable;
use crate::{Error, Value};

/// Some batches, in order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FeedPage {
    /// Empty only if the consumer has had everything.
    pub batches: Vec<FeedBatch>,
    /// Whether it was cut short, so that another may follow at once.
    pub more: bool,
    /// The circles that are loading, whose parts these writes therefore lack. Each will be replaced or hidden.
    pub loading: Vec<Audience>,
}

/// One step of a consumer's copy.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FeedBatch {
    /// Acknowledges it and all before it.
    pub cursor: FeedCursor,
    /// What it is.
    pub kind: FeedKind,
    /// The write's or the migration's place in the log. For other kinds, how far the device had read.
    pub position: Position,
    /// Every table of a new schema. It is empty for other kinds.
    pub tables: Vec<Arc<FeedTable>>,
    /// To be applied in order.
    pub changes: Vec<FeedChange>,
    /// Whether a later migration's drop has erased some of its changes, or all.
    pub has_erased_changes: bool,
}

impl FeedBatch {
    /// The audiences whose rows it replaces, hides or changes. One may be given several times.
    pub fn audiences(&self) -> impl Iterator<Item = Audience> {
        let changed = self.changes.chunk_by(|a, b| a.audience == b.audience);
        self.kind
            .audience()
            .into_iter()
            .chain(changed.map(|it| it[0].audience))
    }
}

/// What a batch is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedKind {
    /// All that one write has changed.
    Write {
        /// Its id among its device's writes.
        id: WriteId,
        /// Who made it.
        author: UserId,
    },
    /// A new schema, and the rows that its migration has changed.
    Schema,
    /// These rows take the place of all that the audience had.
    Replace {
        /// Whose they are.
        audience: Audience,
        /// Whether the next batch has more of them.
        is_partial: bool,
    },
    /// More rows of a replacement.
    Continued {
        /// Whose they are.
        audience: Audience,
        /// Whether the next batch has more of them.
        is_partial: bool,
    },
    /// The device has lost access. Nobody has deleted the audience's rows.
    Hidden(Audience),
}

impl FeedKind {
    /// The same word in every language.
    pub fn name(self) -> &'static str {
        match self {
            Self::Write { .. } => "write",
            Self::Schema => "schema",
            Self::Replace { .. } => "replace",
            Self::Continued { .. } => "continued",
            Self::Hidden(_) => "hidden",
        }
    }

    /// The audience that is replaced or hidden.
    pub fn audience(self) -> Option<Audience> {
        match self {
            Self::Replace { audience, .. }
            | Self::Continued { audience, .. }
            | Self::Hidden(audience) => Some(audience),
            Self::Write { .. } | Self::Schema => None,
        }
    }

    /// A write's id and author.
    pub fn write(self) -> Option<(WriteId, UserId)> {
        match self {
            Self::Write { id, author } => Some((id, author)),
            _ => None,
        }
    }

    /// Whether it leaves a replacement unfinished.
    pub fn is_partial(self) -> bool {
        match self {
            Self::Replace { is_partial, .. } | Self::Continued { is_partial, .. } => is_partial,
            _ => false,
        }
    }
}

/// One row before and after. Each has a value for each of the table's columns.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FeedChange {
    /// Whose row it is.
    pub audience: Audience,
    /// As the latest `schema` batch gave it, less any column that has been dropped since.
    pub table: Arc<FeedTable>,
    /// `None` for an insert.
    pub before: Option<Vec<Value>>,
    /// `None` for a delete.
    pub after: Option<Vec<Value>>,
    /// Whether it is a delete whose row has gone to an archive.
    pub is_retired: bool,
}

impl FeedChange {
    /// `insert`, `update`, `delete` or `retired`.
    pub fn name(&self) -> &'static str {
        match (&self.before, &self.after) {
            (None, _) => "insert",
            (Some(_), Some(_)) => "update",
            (Some(_), None) if self.is_retired => "retired",
            (Some(_), None) => "delete",
        }
    }
}

/// A place in one consumer's feed. Store it as its text.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    /// Drawn when the consumer is created.
    pub(super) consumer: u32,
    pub(super) number: i64,
    /// A hash of what has led here. A folder that is restored from a backup uses numbers again.
    pub(super) check: u32,
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:08x}-{}-{:08x}",
            self.consumer, self.number, self.check
        )
    }
}

impl FromStr for FeedCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let mut fields = text.splitn(3, '-');
            Some(Self {
                consumer: u32::from_str_radix(fields.next()?, 16).ok()?,
                number: fields.next()?.parse().ok()?,
                check: u32::from_str_radix(fields.next()?, 16).ok()?,
            })
        };
        parse().ok_or(Error::UnknownCursor)
    }
}
