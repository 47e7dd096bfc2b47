//! `keep: N days by COLUMN`, which lets a table's older rows be [retired](crate::archive).

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use serde::{Deserialize, Serialize};

use super::{
    ColumnId, LATEST, OnDelete, ReferenceKind, Schema, Table, TableId, draft::DeclaredSchema,
    problem::Problem, report::ProblemReport,
};
use crate::{unix_time, value::Row};

/// For how long a table's rows stay on devices.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keep {
    /// The least age at which a row may be retired.
    pub days: u16,
    /// The column that holds a row's time.
    pub column: ColumnId,
}

impl Table {
    /// `None` if its rows are kept for ever.
    pub(crate) fn keep_at(&self, position: Position) -> Option<Keep> {
        let keep = self.permissions.at(position).keep;
        keep.filter(|_| !self.past.is_dropped_at(position))
    }

    /// The row's time, if that lets it be retired at `instant`. Both are in Unix seconds.
    pub(crate) fn time_if_due(&self, row: &Row, instant: i64, position: Position) -> Option<i64> {
        let keep = self.keep_at(position)?;
        let cutoff = instant.saturating_sub(i64::from(keep.days) * unix_time::DAY);
        unix_time::of(&row[keep.column]).filter(|it| *it < cutoff)
    }
}

impl Schema {
    /// Whether any table has ever had a `keep`. Otherwise there can be no archive.
    pub fn may_have_archives(&self) -> bool {
        let mut history = self.tables.iter().flat_map(|it| it.permissions.keeps());
        history.any(|it| it.is_some())
    }

    /// The tables that have had a `keep`, and those that their deletes cascade into.
    pub(crate) fn reached_by_retiring(&self) -> BTreeSet<TableId> {
        let mut next = Vec::from_iter(
            self.tables
                .iter()
                .filter(|it| it.permissions.keeps().any(Option::is_some)),
        );
        let mut reached = BTreeSet::new();
        while let Some(table) = next.pop() {
            if reached.insert(table.id) {
                next.extend(
                    self.children(table)
                        .filter(|it| it.1.on_delete == OnDelete::Cascade)
                        .map(|it| it.0),
                );
            }
        }
        reached
    }
}

/// Refuses a `keep` that could not work. It needs the references to be resolved.
pub(super) fn check(draft: &DeclaredSchema, report: &mut ProblemReport) {
    for own in &draft.tables {
        let Some(keep) = own.table.keep_at(LATEST) else {
            continue;
        };
        let obstacle = match &own.table.columns[keep.column] {
            column if column.generated => Some("is generated"),
            _ => (!own.table.keeps(keep.column, LATEST)).then_some("is dropped"),
        };
        if let Some(obstacle) = obstacle {
            report.add_in(own.at, &own.table, None, Problem::BadKeepColumn(obstacle));
        }
        // Each table whose rows a retiring in the store reaches, with whether those are still the store's.
        let mut reached = BTreeSet::new();
        let mut due = Vec::from_iter(own.table.holds_store_rows().then_some((&own.table, true)));
        while let Some((table, is_in_the_store)) = due.pop() {
            for id in &table.referenced_by {
                let child = &draft.tables[usize::from(id.child.0)];
                let reference = &child.table.references[id.index];
                let stays = is_in_the_store && child.table.holds_store_rows();
                let is_in_a_circle = match reference.kind {
                    ReferenceKind::SameAudience => !is_in_the_store,
                    ReferenceKind::Crossing | ReferenceKind::ByValue(_) => true,
                };
                let places = [stays.then_some(true), is_in_a_circle.then_some(false)];
                for place in places.into_iter().flatten() {
                    if reference.on_delete != OnDelete::Cascade
                        || !reference.holds_at(LATEST)
                        || !reached.insert((id.child, place))
                    {
                        continue;
                    }
                    due.push((&child.table, place));
                    if !place && (child.table.keep_at(LATEST)).is_none_or(|it| it.days > keep.days)
                    {
                        let problem = Problem::OutlivesItsParent(own.table.name.clone(), keep.days);
                        report.add_in(child.at, &child.table, None, problem);
                    }
                }
            }
        }
    }
}
