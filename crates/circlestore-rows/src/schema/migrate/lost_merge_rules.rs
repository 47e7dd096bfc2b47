//! Migrations after which values that had a merge rule would go on without one.
//!
//! The tools that write migrations know nothing of merge rules, and only a table or a column that stays the same one
//! inherits them. Only the author's device asks this, so it decides no verdict.

use super::side_effects::SideEffectKind;
use crate::schema::{
    Column, ColumnId, Schema, SchemaErrors, Table, problem::Problem, report::ProblemReport,
    rewrite::mentions,
};

/// In a comment, this says that the migration means to do so.
const ON_PURPOSE: &str = "drops: merge rules";

impl Schema {
    /// Refuses the latest migration, whose text is `ddl`.
    pub(crate) fn check_loses_no_merge_rule(&self, ddl: &str) -> Result<(), SchemaErrors> {
        let (position, mut report) = (self.latest_position(), ProblemReport::default());
        for table in self.tables.iter().filter(|_| !mentions(ddl, ON_PURPOSE)) {
            // A table that was gone before this one came has given it no rows.
            let former = (table.predecessor_in_name(self.tables.iter(), position))
                .filter(|it| it.past.dropped.is_none_or(|it| table.since <= it));
            if former.is_some_and(|it| it.merges_inserts && !table.merges_inserts) {
                report.add_in(0, table, None, Problem::MergeRuleLost);
            }
            let ruled = former
                .iter()
                .flat_map(|it| &it.columns)
                .filter(|it| has_a_rule(it));
            let mut heirs =
                Vec::from_iter(ruled.filter_map(|it| Some((table, table.column_named(&it.name)?))));
            for (id, column) in table.columns.iter().enumerate() {
                let dropped = column.past.dropped.or(table.past.dropped);
                if has_a_rule(column) && dropped == Some(position) {
                    let made = self.columns_made_from(table, id);
                    let is_carried = made
                        .iter()
                        .any(|(table, id)| has_a_rule(&table.columns[*id]));
                    heirs.extend(made.into_iter().filter(|_| !is_carried));
                }
            }
            for (table, id) in heirs {
                let column = &table.columns[id];
                if !has_a_rule(column) && !column.immutable && !column.generated {
                    report.add_in(0, table, Some(id), Problem::MergeRuleLost);
                }
            }
        }
        report.conclude(ddl)
    }

    /// The remaining columns that any migration has filled from this one alone.
    fn columns_made_from<'s>(
        &'s self,
        table: &'s Table,
        id: ColumnId,
    ) -> Vec<(&'s Table, ColumnId)> {
        let rewrites = self.rewrites().iter().filter(|it| it.table == table.id);
        let in_place = rewrites.filter_map(|it| Some((table, it.conversion.as_ref()?)));
        let copies = self.side_effects().iter().filter_map(|it| match &it.kind {
            SideEffectKind::Copied { into, conversion } if it.table == table.id => {
                Some((&self[*into], conversion))
            }
            _ => None,
        });
        let made = in_place.chain(copies).flat_map(|(into, conversion)| {
            let outputs = conversion.outputs.iter().filter(move |it| {
                it.inputs.iter().eq([&id]) || into.id == table.id && it.other_inputs().eq([id])
            });
            outputs.map(move |it| (into, it.column))
        });
        made.filter(|(into, id)| {
            into.past
                .dropped
                .or(into.columns[*id].past.dropped)
                .is_none()
        })
        .collect()
    }
}

fn has_a_rule(column: &Column) -> bool {
    column.merge.name().is_some()
}
