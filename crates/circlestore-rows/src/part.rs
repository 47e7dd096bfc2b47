//! One audience's share of a write, as it travels.

use circlestore_protocol::{Position, WriteId};
use serde::{Deserialize, Serialize};

use crate::{
    Loss, Value,
    schema::{ColumnId, Table, TableId},
    value::pack,
};

/// What one write does to one audience. It may come from a dishonest peer: only the fold judges it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Net changes, at most one for each row.
    pub changes: Vec<Change>,
    /// Undecided writes of the same device whose inserted rows this part edits or references.
    pub after: Vec<WriteId>,
    /// The loss that readers record if the write is withdrawn. `None` means `AnotherPartLost`.
    pub withdrawn_for: Option<Loss>,
}

/// The bytes are not a part.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not a part of a write")]
pub struct BadPart;

impl Part {
    /// Its bytes, to be sealed.
    ///
    /// ```
    /// # use circlestore_rows::{Change, Part, schema::TableId};
    /// let key = vec!["01900000-0000-7000-8000-000000000000".into()];
    /// let part = Part { changes: vec![Change::Delete { table: TableId(0), key }], ..Part::default() };
    /// assert_eq!(part.encode().len(), 23);
    /// assert_eq!(Part::decode(&part.encode()), Ok(part));
    /// ```
    pub fn encode(&self) -> Vec<u8> {
        pack(Vec::with_capacity(128), self)
    }

    /// Parses bytes from a peer.
    pub fn decode(bytes: &[u8]) -> Result<Self, BadPart> {
        match postcard::take_from_bytes(bytes) {
            Ok((part, [])) => Ok(part),
            _ => Err(BadPart),
        }
    }
}

/// The net change to one row. The audience column is never sent: the part implies it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A new row.
    Insert {
        /// Its table.
        table: TableId,
        /// Its stored columns, in order. Columns added since the write was made take their defaults.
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

impl Change {
    /// The row's table.
    pub fn table(&self) -> TableId {
        match *self {
            Self::Insert { table, .. } | Self::Update { table, .. } | Self::Delete { table, .. } => table,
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

/// A position after every migration, at which a device makes and shows its own writes.
pub(crate) const LATEST: Position = Position(i64::MAX as u64);

impl Table {
    /// The columns that an insert at `position` carries.
    pub(crate) fn sent_columns(&self, position: Position) -> impl Iterator<Item = ColumnId> {
        (0..self.columns.len()).filter(move |&id| {
            let column = &self.columns[id];
            !column.generated && column.since <= position && !self.is_audience_column(id)
        })
    }

    /// The columns by which an update or a delete names its row.
    pub(crate) fn sent_key(&self) -> impl Iterator<Item = ColumnId> {
        self.primary_key.iter().map(|key| key.column).filter(|&id| !self.is_audience_column(id))
    }

    fn is_audience_column(&self, id: ColumnId) -> bool {
        self.audience.is_some_and(|audience| audience.column == id)
    }
}
