//! What each migration has made a write's numbers and values mean.
//!
//! A write names tables and columns by number. If a restore loses a migration and another takes its place,
//! the numbers in a write that was made after the lost one mean something else, or nothing.

use circlestore_protocol::{Hash, Position};
use serde::{Deserialize, Serialize};

use super::clock;
use crate::{
    OpenedPart, RowChange,
    schema::{ColumnId, Schema, TableId},
};

/// What one migration has changed for the writes that are made after it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MigrationMeaning {
    /// The hash of its statements, without their time.
    statements: Hash,
    /// Each table that it created or gave columns, with the first of those, and with how many values an
    /// insert had until then.
    widened: Vec<(TableId, ColumnId, usize)>,
    /// Each table whose values it converted, with the index of that rewrite.
    converted: Vec<(TableId, u32)>,
}

impl MigrationMeaning {
    /// How many migrations both lists begin with.
    pub fn shared(former: &[Self], present: &[Self]) -> usize {
        let pairs = former.iter().zip(present);
        (pairs.take_while(|(was, is)| was.statements == is.statements)).count()
    }

    /// The former migrations that are not back, and the present ones that are in their place.
    pub fn since_parting<'a>(former: &'a [Self], present: &'a [Self]) -> Vec<&'a Self> {
        match Self::shared(former, present) {
            at if at == former.len() => Vec::new(),
            at => former[at..].iter().chain(&present[at..]).collect(),
        }
    }

    /// Whether a part names what the migration has made, or says that its values need no converting by it.
    pub fn matters_to(&self, part: &OpenedPart) -> bool {
        let names_what_is_new = |change: &RowChange| {
            let widened = self.widened.iter().find(|it| it.0 == change.table());
            widened.is_some_and(|&(_, first, width)| match change {
                RowChange::Insert { values, .. } => values.len() > width,
                RowChange::Update { values, .. } => values.iter().any(|(id, _)| *id >= first),
                RowChange::Delete { .. } => first == 0,
            })
        };
        let counts_as_converted = |change: &RowChange| {
            let mut converted = self.converted.iter();
            !matches!(change, RowChange::Delete { .. })
                && converted.any(|it| it.0 == change.table() && it.1 < part.terms.rewrites_seen)
        };
        (part.changes.iter()).any(|it| names_what_is_new(it) || counts_as_converted(it))
    }
}

impl Schema {
    /// For each migration, oldest first: its position, if it has changed what a write to a circle can mean.
    pub fn migrations_of_circles(&self) -> Vec<Option<Position>> {
        let reaches_circles = |meaning: &MigrationMeaning| {
            let widened = meaning.widened.iter().map(|it| it.0);
            let mut tables = widened.chain(meaning.converted.iter().map(|it| it.0));
            tables.any(|it| self[it].audience.is_some())
        };
        (self.migrations().zip(self.migration_meanings()))
            .map(|((position, _), meaning)| reaches_circles(&meaning).then_some(position))
            .collect()
    }

    /// One for each migration, oldest first.
    pub fn migration_meanings(&self) -> Vec<MigrationMeaning> {
        let meaning = |(position, ddl): (Position, &str)| {
            let widened = self.tables.iter().filter_map(|table| {
                let first = table.columns.iter().position(|it| it.since == position)?;
                let width = table.sent_columns(Position(position.0 - 1)).count();
                Some((table.id, first, width))
            });
            let converted = (self.rewrites.iter().zip(0..))
                .filter(|(it, _)| it.position == position && it.conversion.is_some());
            MigrationMeaning {
                statements: Hash(blake3::hash(clock::undated(ddl).as_bytes()).into()),
                widened: widened.collect(),
                converted: converted.map(|(it, index)| (it.table, index)).collect(),
            }
        };
        self.migrations().map(meaning).collect()
    }
}
