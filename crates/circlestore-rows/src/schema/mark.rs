//! A short name for a schema's history up to one migration.
//!
//! A circle's writes and checkpoints name tables and columns by number. On a device that has been given other
//! migrations, those numbers could stand for a table whose trigger copies it to the store. So they can carry
//! the mark of the migrations that gave the numbers, and a device that lacks those takes no row from them.

use circlestore_protocol::{Hash, Position, codec::digest};
use serde::{Deserialize, Serialize};

use super::{Schema, Table};
use crate::{OpenedPart, RowChange};

/// Stands for a first schema and the migrations up to one of them, with their positions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaMark([u8; 16]);

impl Schema {
    /// How many migrations it took to give a part's tables all their columns, and to drop whatever has been dropped.
    pub fn migrations_behind(&self, part: &OpenedPart) -> usize {
        let tables = (part.changes.iter().chain(part.refiled_changes())).map(RowChange::table);
        let tables = tables.filter_map(|id| self.tables.get(usize::from(id.0)));
        self.migrations_shaping(tables, super::LATEST)
    }

    /// The same for every table that can hold circles' rows, as they were at a position.
    pub fn migrations_behind_circles(&self, position: Position) -> usize {
        let tables = self.tables.iter().filter(|it| it.audience.is_some());
        self.migrations_shaping(tables, position)
    }

    /// Whether a table that can hold circles' rows, or a column of one, was added in this range of the log.
    pub fn adds_to_circles_between(&self, after: Position, through: Position) -> bool {
        let tables = self.tables.iter().filter(|it| it.audience.is_some());
        (tables.flat_map(|it| &it.columns)).any(|it| after < it.since && it.since <= through)
    }

    /// The mark of its first so many migrations, unless that is none.
    pub fn mark(&self, migrations: usize) -> Option<SchemaMark> {
        Some(self.marks().nth(migrations.checked_sub(1)?)?.1)
    }

    /// Whether its migrations before a position begin with those that a mark stands for.
    pub fn has_mark(&self, mark: SchemaMark, position: Position) -> bool {
        let mut earlier = self.marks().take_while(|(at, _)| *at < position);
        earlier.any(|(_, it)| it == mark)
    }

    fn migrations_shaping<'a>(
        &self,
        tables: impl Iterator<Item = &'a Table>,
        position: Position,
    ) -> usize {
        let added = tables.flat_map(|table| table.columns.iter().map(|it| it.since));
        // A device that lacks such a migration could still have a trigger that it has dropped.
        let has_a_drop = |text: &str| {
            text.as_bytes()
                .windows(4)
                .any(|it| it.eq_ignore_ascii_case(b"drop"))
        };
        let mut earlier = self.history.iter().rev().filter(|it| it.0 <= position);
        let dropped = earlier.find(|it| has_a_drop(&it.1)).map(|it| it.0);
        let latest = added
            .filter(|it| *it <= position)
            .max()
            .max(dropped)
            .unwrap_or_default();
        self.migrations().take_while(|it| it.0 <= latest).count()
    }

    fn marks(&self) -> impl Iterator<Item = (Position, SchemaMark)> {
        let step = |hash: &mut Hash, (position, text): &(Position, String)| {
            *hash = digest("schema mark", &(*hash, position, text));
            Some((*position, SchemaMark(std::array::from_fn(|it| hash.0[it]))))
        };
        self.history.iter().scan(Hash::default(), step).skip(1)
    }
}
