//! What a migration does with a store table's rows, beyond what that table's
//! [rewrite](super::rewrite) says. A write that was made before the migration must not apply as if
//! that had not happened.

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use serde::{Deserialize, Serialize};
use sqlite3_parser::lexer::sql::TokenType::{TK_LP, TK_SET, TK_STAR};

use super::{
    lineage::Lineage,
    rewrite::Conversion,
    row_statement::{RowStatement, RowVerb},
    succession::output,
};
use crate::schema::{ColumnId, Schema, TableId, parse::reader::StatementReader};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SideEffect {
    pub position: Position,
    /// It is older than the migration, and has no audience column.
    pub table: TableId,
    pub kind: SideEffectKind,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SideEffectKind {
    /// A statement that cannot be repeated for one row may have taken these columns' values elsewhere.
    Read(BTreeSet<ColumnId>),
    /// The table was dropped, and each of its rows by itself became one of a table with another key.
    Copied {
        into: TableId,
        /// Its outputs are all the stored columns of that table.
        conversion: Conversion,
    },
    /// A statement assigns to a column of the primary key.
    KeyAssigned,
}

impl Schema {
    pub(crate) fn side_effects(&self) -> &[SideEffect] {
        &self.side_effects
    }

    /// Those on a table, up to `position`, that may have come after a part which has `seen` so many
    /// rewrites. Each comes with its index.
    pub(crate) fn side_effects_missed(
        &self,
        table: TableId,
        (seen, position): (u32, Position),
    ) -> impl Iterator<Item = (usize, &SideEffect)> {
        let last_seen = self.rewrites.iter().take(seen as usize).next_back();
        let after = last_seen.map_or(Position::START, |it| it.position);
        let effects = self.side_effects.iter().enumerate();
        effects.filter(move |(_, it)| {
            it.table == table && after < it.position && it.position <= position
        })
    }
}

impl StatementReader {
    /// Notes the side effects of a statement that does more than any lineage says. Any of its words
    /// counts as a table or a column if there is one of that name.
    pub(super) fn note_side_effects(&mut self, parts: &RowStatement, target: usize) {
        if parts.verb == RowVerb::Delete {
            return;
        }
        let (position, rest) = (self.draft.position, parts.rest);
        let words =
            [parts.with, rest].map(|text| (0..text.tokens.len()).map(move |at| text.name(at)));
        let words: BTreeSet<_> = words.into_iter().flatten().collect();
        let has_a_star = parts.with.find(TK_STAR).or(rest.find(TK_STAR)).is_some();
        let named = words.iter().filter_map(|it| self.draft.position_of(it));
        let updated = (parts.verb == RowVerb::Update).then_some(target);
        for index in named.chain(updated).collect::<BTreeSet<_>>() {
            let Some(lineage) = self.lineage_of(index, position) else {
                continue;
            };
            let table = &self.draft.tables[index].table;
            let columns: Vec<_> = match has_a_star {
                true => table.shown_columns().collect(),
                false => words
                    .iter()
                    .filter_map(|it| table.column_named(it))
                    .collect(),
            };
            let inputs = columns.iter().flat_map(|&id| &lineage.flows[id].inputs);
            self.note_side_effect(&lineage, SideEffectKind::Read(inputs.copied().collect()));
        }
        let table = &self.draft.tables[target].table;
        let is_key = |name: String| table.column_named(&name).is_some_and(|id| table.is_key(id));
        let mut assignments = rest.outermost(TK_SET).flat_map(|at| rest.after(at).items());
        let assigns_a_key = assignments.any(|it| match it.is(0, TK_LP) {
            true => it
                .parenthesised()
                .items()
                .iter()
                .any(|it| is_key(it.name(0))),
            false => is_key(it.name(0)),
        });
        if let Some(lineage) = self.lineage_of(target, position).filter(|_| assigns_a_key) {
            self.note_side_effect(&lineage, SideEffectKind::KeyAssigned);
        }
    }

    /// The new tables that remain and were filled from older ones, apart from the `successors`. Each is
    /// known by its serial number, which outlasts the end of the migration.
    pub(super) fn remaining_copies(&self, successors: &[usize]) -> Vec<(usize, Lineage)> {
        let position = self.draft.position;
        let copy = |&index: &usize| {
            let draft = &self.draft.tables[index];
            let remains = draft.table.since == position && draft.table.past.dropped.is_none();
            let lineage = self.lineage_of(index, position).filter(|_| remains)?;
            (!successors.contains(&index)).then_some((draft.serial, lineage))
        };
        self.migration.lineages.keys().filter_map(copy).collect()
    }

    /// Notes the side effects of those copies, once every table has its id.
    pub(super) fn note_copies(&mut self, copies: &[(usize, Lineage)]) {
        let position = self.draft.position;
        for (serial, lineage) in copies {
            let Some(copy) = self.draft.tables.iter().find(|it| it.serial == *serial) else {
                continue;
            };
            let (source, mut lineage) = (&self.draft.tables[lineage.source].table, lineage.clone());
            lineage.close(&copy.table);
            let stored = lineage.flows.iter().enumerate();
            let stored = stored.filter(|(id, _)| !copy.table.columns[*id].generated);
            let outputs: Vec<_> = stored.map(|(id, flow)| output(id, id, flow)).collect();
            let conversion = Conversion {
                stages: std::mem::take(&mut lineage.stages),
                inputs: outputs.iter().flat_map(|it| &it.inputs).copied().collect(),
                outputs,
            };
            let mut effects = self.draft.side_effects.iter();
            let is_all_that_became_of_it = source.past.dropped == Some(position)
                && !lineage.is_incomplete
                && copies
                    .iter()
                    .filter(|it| it.1.source == lineage.source)
                    .count()
                    == 1
                && !effects.any(|it| it.position == position && it.table == source.id);
            let into = copy.table.id;
            let kind = match is_all_that_became_of_it && conversion.check(&self.scratch).is_ok() {
                true => SideEffectKind::Copied { into, conversion },
                false => SideEffectKind::Read(conversion.inputs),
            };
            self.note_side_effect(&lineage, kind);
        }
    }

    /// Notes it of the lineage's source.
    fn note_side_effect(&mut self, lineage: &Lineage, kind: SideEffectKind) {
        let (source, position) = (&self.draft.tables[lineage.source], self.draft.position);
        if source.is_in_circles() {
            return;
        }
        let (table, effects) = (source.table.id, &mut self.draft.side_effects);
        let own = effects
            .iter_mut()
            .rev()
            .take_while(|it| it.position == position);
        for known in own.filter(|it| it.table == table) {
            match (&mut known.kind, &kind) {
                (SideEffectKind::Read(known), SideEffectKind::Read(more)) => {
                    return known.extend(more);
                }
                (SideEffectKind::KeyAssigned, SideEffectKind::KeyAssigned) => return,
                _ => {}
            }
        }
        effects.push(SideEffect {
            position,
            table,
            kind,
        });
    }
}
