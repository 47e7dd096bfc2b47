//! Following a table's rows through migrations, for audits and the change feed. No verdict depends on it.
//!
//! A rebuild that keeps the primary key keeps the table. One with another key drops it, and the new table
//! that has its rows is its **heir**.

use circlestore_protocol::Position;

use super::{ColumnId, Schema, SideEffect, SideEffectKind, Table};

impl Schema {
    fn effects_on(&self, table: &Table) -> impl Iterator<Item = &SideEffect> {
        self.side_effects().iter().filter(|it| it.table == table.id)
    }

    fn heir_of(&self, table: &Table) -> Option<&Table> {
        let dropped = table.past.dropped?;
        let namesake = (self.tables.iter()).find(|it| it.has_taken_the_name_of(table, dropped));
        self.effects_on(table).find_map(|effect| match effect.kind {
            SideEffectKind::Copied { into, .. } => self.table(into),
            _ => namesake.filter(|it| effect.may_have_filled(it)),
        })
    }

    /// The dropped tables that had this one's rows or its name.
    pub(crate) fn predecessors_of<'a>(
        &'a self,
        table: &'a Table,
    ) -> impl Iterator<Item = &'a Table> {
        self.tables.iter().filter(move |old| {
            let heirs = std::iter::successors(self.heir_of(old), |it| self.heir_of(it));
            let had_its_name = |at: Position| {
                old.since < at
                    && old
                        .name_at(Position(at.0 - 1))
                        .eq_ignore_ascii_case(&table.name)
            };
            let is_a_stand_in = self.rewrites().iter().any(|it| it.former == Some(old.id));
            heirs.take(self.tables.len()).any(|it| it.id == table.id)
                || !is_a_stand_in && old.past.dropped.is_some_and(had_its_name)
        })
    }

    /// Whether the column is still there, or the table's heir has a plain copy of it, or a column of that name
    /// that was filled from it.
    pub(crate) fn keeps_values_of(&self, table: &Table, id: ColumnId) -> bool {
        if table.past.dropped.is_none() {
            return table.columns[id].past.dropped.is_none();
        }
        let was_read = self.effects_on(table).any(|effect| match &effect.kind {
            SideEffectKind::Copied { conversion, .. } => {
                conversion.outputs.iter().any(|it| it.inputs.contains(&id))
            }
            SideEffectKind::Read(columns) => columns.contains(&id),
            _ => false,
        });
        let heir = self.heir_of(table).filter(|_| was_read);
        let column = heir.and_then(|it| {
            it.column_named(&it.column_in_place_of(table, &table.columns[id])?.name)
        });
        let renamed = || {
            self.effects_on(table).find_map(|effect| {
                let SideEffectKind::Copied { conversion, .. } = &effect.kind else {
                    return None;
                };
                let mut outputs = conversion.outputs.iter();
                let copy = outputs.find(|it| it.only_fills && it.inputs.contains(&id));
                copy.map(|it| it.column)
            })
        };
        heir.zip(column.or_else(renamed))
            .is_some_and(|(heir, id)| self.keeps_values_of(heir, id))
    }

    /// Whether the migration at `position` has created or dropped the table, or may have changed its rows.
    pub(crate) fn may_have_written(&self, table: &Table, position: Position) -> bool {
        let changes_values = |it: &super::Column| {
            it.past.dropped == Some(position) || it.since == position && it.default.is_some()
        };
        // A delete in any of these can reach the table by `ON DELETE` actions.
        let (mut sources, mut next) = (vec![table.id], 0);
        while let Some(&child) = sources.get(next) {
            for reference in &self[child].references {
                let acts =
                    reference.on_delete != super::OnDelete::Restrict || reference.sets_default;
                if acts && !sources.contains(&reference.parent) {
                    sources.push(reference.parent);
                }
            }
            next += 1;
        }
        [Some(table.since), table.past.dropped].contains(&Some(position))
            || table.columns.iter().any(changes_values)
            || table.since < position
                && (self.rewrites_at(position))
                    .any(|it| sources.contains(&it.table) && it.may_change_rows)
    }

    /// Whether a migration may have given one of its rows another key.
    pub(crate) fn may_have_changed_keys(&self, table: &Table) -> bool {
        let moves_keys = |it: &SideEffect| {
            matches!(
                it.kind,
                SideEffectKind::KeyAssigned | SideEffectKind::Refilled
            )
        };
        let rewrites = self.rewrites().iter().filter(|it| it.table == table.id);
        let mut outputs = rewrites
            .flat_map(|it| &it.conversion)
            .flat_map(|it| &it.outputs);
        let in_its_key = table
            .references
            .iter()
            .filter(|it| it.columns.iter().any(|&id| table.is_key(id)));
        let mut sources = in_its_key.map(|it| &self[it.parent]).chain([table]);
        self.predecessors_of(table).next().is_some()
            || sources.any(|it| self.effects_on(it).any(moves_keys))
            || outputs.any(|it| table.is_key(it.column))
    }
}
