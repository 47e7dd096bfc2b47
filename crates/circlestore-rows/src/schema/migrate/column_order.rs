//! A table with circles' rows keeps the order of its columns.
//!
//! An app may read the result of `SELECT *` by position, and publish what it finds. An admin who could move another
//! column to that place would have it publish a circle's secret.

use crate::schema::{
    ColumnId, Schema, SchemaErrors, Table, problem::Problem, report::ProblemReport,
};

impl Schema {
    /// Refuses the latest migration if it moves a column of such a table, other than by dropping one before it.
    pub(crate) fn check_column_order(&self, before: &Self, ddl: &str) -> Result<(), SchemaErrors> {
        let mut report = ProblemReport::default();
        for old in before.tables.iter().filter(|it| it.audience.is_some()) {
            let new = &self[old.id];
            if let (None, Some(id)) = (new.past.dropped, first_moved(old, new)) {
                let column = format!("{}.{}", old.name, old.columns[id].name);
                report.add(0, Problem::MovesColumnInCircles(column));
            }
        }
        report.conclude(ddl)
    }
}

/// The first of `old`'s columns that is in a later place in `new`, or ahead of one that it followed.
fn first_moved(old: &Table, new: &Table) -> Option<ColumnId> {
    let mut previous = None;
    for (was_at, id) in old.shown_columns().enumerate() {
        let Some(is_at) = new.shown_columns().position(|it| it == id) else {
            continue;
        };
        if is_at > was_at || previous > Some(is_at) {
            return Some(id);
        }
        previous = Some(is_at);
    }
    None
}
