//! Migrations that lead to a sound schema, and yet would spoil what the earlier one has left behind.
//!
//! A store in format 5 may have applied such a migration. So these are no rules of the checker, which
//! also reads the migrations that have applied.

use std::collections::BTreeMap;

use circlestore_protocol::Position;

use crate::schema::{
    Column, KeyColumn, Reference, ReferenceId, ReferenceKind, Schema, SchemaErrors, Table,
    check::limits, problem::Problem, report::ProblemReport,
};

impl Schema {
    /// Refuses the latest migration, whose text is `ddl` and which was made on top of `before`.
    pub(crate) fn check_continuity(&self, before: &Self, ddl: &str) -> Result<(), SchemaErrors> {
        let mut report = ProblemReport::default();
        for old in before.tables.iter().filter(|it| it.past.dropped.is_none()) {
            let new = &self[old.id];
            self.check_merge_rules_are_carried(old, &mut report);
            if new.past.dropped.is_some() {
                continue;
            }
            // A dropped column keeps its number, and a conversion takes a value for each number.
            if new.columns.len() > old.columns.len().max(limits::COLUMNS as usize) {
                let limit = format!(
                    "{} columns in a table, with those that it has had",
                    limits::COLUMNS
                );
                report.add_in(0, new, None, Problem::TooLarge(limit));
            }
        }
        report.conclude(ddl)
    }

    /// The tools that write migrations know nothing of merge rules, and only a table or a column that
    /// stays the same one inherits them.
    fn check_merge_rules_are_carried(&self, old: &Table, report: &mut ProblemReport) {
        let position = self.latest_position();
        let kept = Some(&self[old.id]).filter(|it| it.past.dropped.is_none());
        let Some(new) = kept.or_else(|| self.table_named(&old.name)) else {
            return;
        };
        if old.merges_inserts && !new.merges_inserts && new.since == position {
            report.add_in(0, new, None, Problem::MergeRuleLeftBehind);
        }
        for column in old.columns.iter().filter(|it| it.merge.name().is_some()) {
            let lacks_it = |it: &Column| {
                is_new_at(it, position)
                    && it.merge.name().is_none()
                    && !it.immutable
                    && !it.generated
            };
            let namesake = new.column_named(&column.name);
            if let Some(id) = namesake.filter(|&id| lacks_it(&new.columns[id])) {
                report.add_in(0, new, Some(id), Problem::MergeRuleLeftBehind);
            }
        }
    }
}

fn is_new_at(column: &Column, position: Position) -> bool {
    column.since == position && column.past.dropped.is_none()
}

/// A circle that is replayed asks the reference history whether a value of the store's existed. That
/// follows a value as one row gains and loses it, and tells a number from its text.
impl Schema {
    /// Of the references that circles' rows have had to the store under `before`, one for each key that
    /// the latest migration has made ambiguous.
    pub(crate) fn references_to_ended_keys(&self, before: &Self) -> Vec<ReferenceId> {
        let mut ended = BTreeMap::new();
        for (id, reference) in self.references_from_circles(before) {
            let key = &reference.parent_columns;
            if is_unique(&before[reference.parent], key) && !is_unique(&self[reference.parent], key)
            {
                ended.entry((reference.parent, key)).or_insert(id);
            }
        }
        ended.into_values().collect()
    }

    /// Those that `before` has or has had, to tables that remain.
    fn references_from_circles<'a>(
        &self,
        before: &'a Self,
    ) -> impl Iterator<Item = (ReferenceId, &'a Reference)> {
        let children = before.tables.iter().filter(|it| it.audience.is_some());
        children
            .flat_map(Table::references_with_ids)
            .filter(|(_, it)| {
                it.kind != ReferenceKind::SameAudience && self[it.parent].past.dropped.is_none()
            })
    }
}

fn is_unique(table: &Table, key: &[KeyColumn]) -> bool {
    let uniques = table.uniques.iter().filter(|it| it.plain);
    let mut keys = uniques.map(|it| &it.columns).chain([&table.primary_key]);
    keys.any(|columns| columns.iter().all(|it| key.contains(it)))
}
