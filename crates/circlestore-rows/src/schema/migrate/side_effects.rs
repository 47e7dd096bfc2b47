//! What a migration does with a store table's rows, beyond what that table's
//! [rewrite](super::rewrite) says. A write that was made before the migration must not apply as if
//! that had not happened.

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use serde::{Deserialize, Serialize};
use sqlite3_parser::lexer::sql::TokenType::{
    TK_DOT, TK_FROM, TK_JOIN, TK_SELECT, TK_STAR, TK_STRING,
};

use super::{
    lineage::{Lineage, ValueChange, filled_by, tested_for_null},
    rewrite::Conversion,
    row_statement::{RowStatement, RowVerb},
    succession::output,
};
use crate::schema::{
    ColumnId, Rowid, Schema, Table, TableId,
    parse::{reader::StatementReader, source::SchemaSource, statement::Statement},
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SideEffect {
    pub position: Position,
    /// It is older than the migration, and has no audience column.
    pub table: TableId,
    pub kind: SideEffectKind,
}

impl SideEffect {
    /// Whether it may have put rows of its table into this one.
    pub(crate) fn may_have_filled(&self, table: &crate::schema::Table) -> bool {
        self.position >= table.since
            && matches!(
                self.kind,
                SideEffectKind::Read(_) | SideEffectKind::Copied { .. }
            )
    }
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
    /// A statement that cannot be repeated for one row has made these columns' values out of their earlier
    /// ones. Any assignment to a `sum` counts, since an amount means nothing apart from what it is added to.
    Converted(BTreeSet<ColumnId>),
    /// The rows of a query have taken the place of some of its own.
    Refilled,
    /// A statement that cannot be repeated for one row has given these columns values from elsewhere. An
    /// earlier migration may have made those out of the columns' own.
    Overwritten(BTreeSet<ColumnId>),
    /// A statement that cannot be repeated for one row assigns to these columns. Each such assignment is noted.
    Assigned(Assignment, BTreeSet<ColumnId>),
    /// As [`Self::Read`], by way of a generated column.
    ReadIndirectly(BTreeSet<ColumnId>),
    /// Rows may have been deleted or replaced.
    Emptied,
    /// It has been given the rows of a query.
    Filled,
    /// It has been rebuilt by a copy that may have left rows out.
    Sifted,
    /// It has been renamed, and a view that does not select from it has taken its former name.
    Displaced,
    /// It has been renamed, and its former name is that of a view which may select from another table. This is
    /// noted at every migration after which it holds.
    Accompanied,
    /// In a migration that is [read closely](super::drawing), this counts in the place of `Read` and `ReadIndirectly`.
    DrawnOn(BTreeSet<ColumnId>),
    /// A statement that cannot be repeated for one row has replaced some of the rows' values according to these columns.
    Steered(BTreeSet<ColumnId>),
    /// Values that were [drawn on](Self::DrawnOn) may be in these tables at the end of the migration.
    Carried {
        columns: BTreeSet<ColumnId>,
        into: BTreeSet<TableId>,
    },
    /// In a migration that is read closely, it has been given rows by `VALUES`.
    Seeded,
}

/// What is known of an assignment to a column.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Assignment {
    /// It is shown to change only the NULLs that the column had when the migration began.
    Fill,
    /// It is shown to take nothing from what the column had then.
    Replacement,
    /// Neither is shown.
    Conversion,
}

impl SideEffectKind {
    /// Whether it counts only in a migration that [is revised](circlestore_protocol::MigrationTerms::is_revised).
    pub(crate) fn needs_a_revised_migration(&self) -> bool {
        match self {
            Self::Read(_)
            | Self::Copied { .. }
            | Self::KeyAssigned
            | Self::Converted(_)
            | Self::Refilled => false,
            Self::Overwritten(_)
            | Self::Assigned(..)
            | Self::ReadIndirectly(_)
            | Self::Emptied
            | Self::Filled
            | Self::Sifted
            | Self::Displaced
            | Self::Accompanied
            | Self::DrawnOn(_)
            | Self::Steered(_)
            | Self::Seeded
            | Self::Carried { .. } => true,
        }
    }
}

impl Schema {
    pub(crate) fn side_effects(&self) -> &[SideEffect] {
        &self.side_effects
    }

    /// The position of the last migration that a part is known to have seen, if it has `seen` so many rewrites.
    pub(crate) fn seen_through(&self, seen: u32) -> Position {
        let last_seen = self.rewrites.iter().take(seen as usize).next_back();
        last_seen.map_or(Position::START, |it| it.position)
    }

    /// Those on a table, up to `position`, that may have come after a part which has `seen` so many
    /// rewrites. Each comes with its index.
    pub(crate) fn side_effects_missed(
        &self,
        table: TableId,
        (seen, position): (u32, Position),
    ) -> impl Iterator<Item = (usize, &SideEffect)> {
        let after = self.seen_through(seen);
        let effects = self.side_effects.iter().enumerate();
        effects.filter(move |(_, it)| {
            it.table == table && after < it.position && it.position <= position
        })
    }
}

fn is_constant(value: Statement) -> bool {
    let names_a_column = (0..value.tokens.len()).any(|at| value.is_column(at));
    !names_a_column && value.find(TK_SELECT).is_none() && !value.has_in_table()
}

/// Whether an assignment changes the column only where the row's own value is NULL. A name that has no
/// qualifier is the row's own, since SQLite refuses one that a joined table has too.
fn fills_own_nulls(parts: &RowStatement, value: Statement, table: &Table, id: ColumnId) -> bool {
    let own = parts.alias.as_ref().unwrap_or(&parts.table);
    let starts_with_the_column = |text: Statement| {
        let name = text.skip_schema(0);
        let is_qualified_by = |it: &str| text.name(0).eq_ignore_ascii_case(it);
        (name == 0 || is_qualified_by(own) && !is_qualified_by("excluded"))
            && table.column_named(&text.name(name)) == Some(id)
    };
    let is_tested =
        |it: Statement| tested_for_null(it, table).is_some() && starts_with_the_column(it);
    parts.first_condition().is_some_and(is_tested)
        || filled_by(value, table).is_some() && starts_with_the_column(value.parenthesised())
}

impl StatementReader {
    /// Notes what is read by a statement that does more than any lineage says. Any of its words
    /// counts as a table or a column if there is one of that name.
    pub(super) fn note_reads(&mut self, parts: &RowStatement, target: usize) {
        // A DELETE takes no value elsewhere.
        if parts.verb == RowVerb::Delete {
            return;
        }
        let (position, rest) = (self.draft.position, parts.rest);
        let words =
            [parts.with, rest].map(|text| (0..text.tokens.len()).map(move |at| text.name(at)));
        let words: BTreeSet<_> = words.into_iter().flatten().collect();
        let reads_all = parts.with.find(TK_STAR).or(rest.find(TK_STAR)).is_some();
        let named = words.iter().filter_map(|it| self.draft.position_of(it));
        let updated = (parts.verb == RowVerb::Update).then_some(target);
        for index in named.chain(updated).collect::<BTreeSet<_>>() {
            let Some(lineage) = self.lineage_of(index, position) else {
                continue;
            };
            let table = &self.draft.tables[index].table;
            let columns: Vec<_> = match reads_all {
                true => table.shown_columns().collect(),
                false => words
                    .iter()
                    .filter_map(|it| table.column_named(it))
                    .collect(),
            };
            let reads_a_formula = columns.iter().any(|&id| table.columns[id].generated);
            let inputs = columns.iter().flat_map(|&id| &lineage.flows[id].inputs);
            self.note_side_effect(&lineage, SideEffectKind::Read(inputs.copied().collect()));
            if reads_a_formula {
                let columns = self.draft.tables[index].with_inputs(columns);
                let inputs = columns.iter().flat_map(|&id| &lineage.flows[id].inputs);
                let effect = SideEffectKind::ReadIndirectly(inputs.copied().collect());
                self.note_side_effect(&lineage, effect);
            }
        }
    }

    /// Notes the columns whose conversion, if it were repeated, would start from other values than it did here.
    pub(super) fn note_stale_conversions(&mut self, lineage: &Lineage) {
        let flows = lineage.flows.iter();
        for flow in flows.filter(|it| it.is_stale && it.change == ValueChange::Computed) {
            let effect = SideEffectKind::Assigned(Assignment::Conversion, flow.inputs.clone());
            self.note_side_effect(lineage, effect);
        }
    }

    /// Notes what a statement that cannot be repeated for one row does to the values in its table. Returns the
    /// columns that are [stale](super::lineage::Flow::is_stale) from then on.
    pub(super) fn note_overwrites(&mut self, parts: &RowStatement, target: usize) -> Vec<ColumnId> {
        let Some(lineage) = self.lineage_of(target, self.draft.position) else {
            return Vec::new();
        };
        let mut stale = Vec::new();
        let (table, assigned) = (&self.draft.tables[target].table, parts.assigned());
        let (mut converted, mut assigns_a_key) = (BTreeSet::new(), false);
        let (mut overwritten, mut judged) = (BTreeSet::new(), Vec::new());
        for (name, value) in &assigned {
            let rowid = table.rowid_column().filter(|_| Rowid::is_name(name));
            let Some(id) = table.column_named(name).or(rowid) else {
                continue;
            };
            assigns_a_key |= table.is_key(id);
            let is_a_fill =
                fills_own_nulls(parts, *value, table, id) && self.has_its_first_nulls(&lineage, id);
            for &input in &lineage.flows[id].inputs {
                let assignment = if is_a_fill {
                    Assignment::Fill
                } else if self.draws_on(parts, *value, target, (lineage.source, input)) {
                    Assignment::Conversion
                } else {
                    Assignment::Replacement
                };
                judged.push(SideEffectKind::Assigned(assignment, [input].into()));
            }
            let source = &self.draft.tables[lineage.source].table;
            let flow = &lineage.flows[id];
            if !is_a_fill && !is_constant(*value) {
                overwritten.extend(&flow.inputs);
                // An earlier statement may have left nothing of the column's own values in it.
                overwritten.extend(source.column_named(name));
            }
            if !is_a_fill || flow.inputs.is_empty() {
                stale.push(id);
            }
            // A migration that is not revised has only this weaker test, and its log must keep its verdicts.
            let tested = (parts.first_condition()).and_then(|it| tested_for_null(it, table));
            let only_fills = [tested, filled_by(*value, table)].contains(&Some(id));
            converted.extend(lineage.flows[id].inputs.iter().filter(|&&input| {
                source.columns[input].merge.is_kept_as_amount()
                    || !only_fills && self.draws_on(parts, *value, target, (lineage.source, input))
            }));
        }
        let is_a_fill =
            |it: &SideEffectKind| matches!(it, SideEffectKind::Assigned(Assignment::Fill, _));
        if self.reads_closely && !judged.iter().all(is_a_fill) {
            self.note_steering(parts, target);
        }
        for effect in judged {
            self.note_side_effect(&lineage, effect);
        }
        let overwritten = &overwritten - &converted;
        if !overwritten.is_empty() {
            self.note_side_effect(&lineage, SideEffectKind::Overwritten(overwritten));
        }
        if !converted.is_empty() {
            self.note_side_effect(&lineage, SideEffectKind::Converted(converted));
        }
        if assigns_a_key {
            self.note_side_effect(&lineage, SideEffectKind::KeyAssigned);
        }

        let is_an_insert = parts.verb == RowVerb::Insert;
        let has_a_query = parts.with.find(TK_FROM).or(parts.rest.find(TK_FROM));
        if is_an_insert && has_a_query.is_some() {
            self.note_side_effect(&lineage, SideEffectKind::Filled);
        } else if is_an_insert && self.reads_closely {
            self.note_side_effect(&lineage, SideEffectKind::Seeded);
        }
        // An upsert that leaves the key alone keeps each row in its place, as an UPDATE does.
        let replaces = parts.on_conflict == "REPLACE" || is_an_insert && assigns_a_key;
        if replaces || parts.verb == RowVerb::Delete {
            self.note_side_effect(&lineage, SideEffectKind::Emptied);
        }
        let has = |kind| self.effects_so_far(&lineage).any(|it| *it == kind);
        if has(SideEffectKind::Filled) && has(SideEffectKind::Emptied) {
            self.note_side_effect(&lineage, SideEffectKind::Refilled);
        }
        stale
    }

    /// Those of this migration on the lineage's source.
    fn effects_so_far(&self, lineage: &Lineage) -> impl Iterator<Item = &SideEffectKind> {
        let source = self.draft.tables[lineage.source].table.id;
        let effects = self.draft.side_effects.iter().rev();
        (effects.take_while(|it| it.position == self.draft.position))
            .filter(move |it| it.table == source)
            .map(|it| &it.kind)
    }

    /// Whether no statement of this migration so far can have put NULL in the place of a column's value.
    fn has_its_first_nulls(&self, lineage: &Lineage, id: ColumnId) -> bool {
        let flow = &lineage.flows[id];
        let is_assigned = self.effects_so_far(lineage).any(|it| {
            matches!(it, SideEffectKind::Assigned(assignment, columns)
                if *assignment != Assignment::Fill && !columns.is_disjoint(&flow.inputs))
        });
        flow.change <= ValueChange::FillsNulls && !is_assigned
    }

    /// Whether a value that is assigned in `target` may be made from a column of an older table.
    ///
    /// Aliases, joins and WITH can bring a value from any part of the statement, so no route is traced.
    /// The answer is no only if the value is a constant, or if nothing that the statement reads can hold
    /// the column's values.
    fn draws_on(
        &self,
        parts: &RowStatement,
        value: Statement,
        target: usize,
        (source, column): (usize, ColumnId),
    ) -> bool {
        if is_constant(value) {
            return false;
        }
        let may_hold_it = |index: usize, id: ColumnId| {
            let table = &self.draft.tables[index].table;
            // Nothing is known of where a new table's rows are from, unless it is a copy.
            let Some(lineage) = self.lineage_of(index, self.draft.position) else {
                return true;
            };
            let is_of_source = lineage.source == source;
            let is_made_from_it =
                table.columns[id].generated || lineage.flows[id].inputs.contains(&column);
            let is_own_key = is_of_source && table.is_key(id);
            is_of_source && is_made_from_it || lineage.is_incomplete && !is_own_key
        };

        let texts = parts.texts_read();
        let tokens = || (texts.iter()).flat_map(|&it| (0..it.tokens.len()).map(move |at| (it, at)));
        let names: BTreeSet<_> = tokens()
            .filter(|(text, at)| text.may_name_a_table(*at) || text.is(*at, TK_STRING))
            .map(|(text, at)| text.name(at).to_ascii_lowercase())
            .collect();
        let queried = names.iter().filter_map(|it| self.draft.position_of(it));
        let queried = BTreeSet::from_iter(queried);
        let reads_unnamed_columns = names.contains("natural")
            || texts.iter().any(|it| it.selects_all() || it.has_in_table());
        if reads_unnamed_columns {
            for &index in &queried {
                let mut columns = self.draft.tables[index].table.shown_columns();
                if columns.any(|id| may_hold_it(index, id)) {
                    return true;
                }
            }
        }
        let own = parts.alias.as_ref().unwrap_or(&parts.table);
        let mut words = tokens().filter(|(text, at)| text.is_column(*at));
        words.any(|(text, at)| {
            let is_qualified = at > 1 && text.is(at - 1, TK_DOT);
            let may_be_own = !is_qualified || text.name(at - 2).eq_ignore_ascii_case(own);
            let mut tables = queried.iter().copied().chain(may_be_own.then_some(target));
            tables.any(|index| {
                let id = self.draft.tables[index].table.column_named(&text.name(at));
                id.is_some_and(|id| may_hold_it(index, id))
            })
        })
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
            let mut effects =
                (self.draft.side_effects.iter()).filter(|it| !it.kind.needs_a_revised_migration());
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
            if let (SideEffectKind::Read(columns), true) = (&kind, self.reads_closely) {
                let (columns, into) = (columns.clone(), [into].into());
                self.note_side_effect(&lineage, SideEffectKind::DrawnOn(columns.clone()));
                self.note_side_effect(&lineage, SideEffectKind::Carried { columns, into });
            }
            self.note_side_effect(&lineage, kind);
        }
    }

    /// Notes the tables whose former names have gone to views of other tables. Apps that use such a name may see
    /// copies of its rows, which no write to the table reaches.
    pub(super) fn note_displaced_tables(&mut self) {
        let position = self.draft.position;
        for index in 0..self.draft.tables.len() {
            let table = &self.draft.tables[index].table;
            if table.since == position || table.past.dropped.is_some() {
                continue;
            }
            let is_displaced = table.past.former_names().any(|name| {
                let sources = self.sources_of_view(name);
                let is_new = self.draft.views.iter().any(|view| {
                    view.since == position && sources.contains(&view.name.to_ascii_lowercase())
                });
                is_new && !sources.contains(&table.name.to_ascii_lowercase())
            });
            let is_accompanied = (table.past.former_names())
                .any(|name| self.tables_in_view(name).iter().any(|&it| it != index));
            let displaced = is_displaced.then_some(SideEffectKind::Displaced);
            let accompanied = is_accompanied.then_some(SideEffectKind::Accompanied);
            for kind in displaced.into_iter().chain(accompanied) {
                if let Some(lineage) = self.lineage_of(index, position) {
                    self.note_side_effect(&lineage, kind);
                }
            }
        }
    }

    /// The tables that a view may select from, also by way of other views. Any of its words counts as a table or
    /// a view if there is one of that name. There are none if there is no such view.
    fn tables_in_view(&self, name: &str) -> BTreeSet<usize> {
        let mut unread = Vec::from_iter(&self.draft.views);
        let (mut names, mut tables) = (vec![name.to_owned()], BTreeSet::new());
        while let Some(name) = names.pop() {
            for view in unread.extract_if(.., |it| it.name.eq_ignore_ascii_case(&name)) {
                let source = SchemaSource::new(&view.sql);
                let text = source.whole();
                for word in BTreeSet::from_iter((0..text.tokens.len()).map(|at| text.name(at))) {
                    tables.extend(self.draft.position_of(&word));
                    names.push(word);
                }
            }
        }
        tables
    }

    /// The names, in lower case, of a view and of all that it certainly selects from, also by way of other
    /// views. Those are the names that follow FROM or JOIN. It is empty if there is no such view.
    fn sources_of_view(&self, name: &str) -> BTreeSet<String> {
        let view_named = |name: &str| {
            let mut views = self.draft.views.iter();
            views.find(|it| it.name.eq_ignore_ascii_case(name))
        };
        let mut unread = Vec::from_iter(view_named(name));
        let mut sources = BTreeSet::from_iter(unread.iter().map(|it| it.name.to_ascii_lowercase()));
        while let Some(view) = unread.pop() {
            let source = SchemaSource::new(&view.sql);
            let text = source.whole();
            for at in 1..text.tokens.len() {
                if text.is(at - 1, TK_FROM) || text.is(at - 1, TK_JOIN) {
                    let name = text.name(text.skip_schema(at)).to_ascii_lowercase();
                    unread.extend(view_named(&name).filter(|_| !sources.contains(&name)));
                    sources.insert(name);
                }
            }
        }
        sources
    }

    /// Notes it of the lineage's source.
    pub(super) fn note_side_effect(&mut self, lineage: &Lineage, kind: SideEffectKind) {
        self.note_side_effect_on(lineage.source, kind);
    }

    pub(super) fn note_side_effect_on(&mut self, source: usize, kind: SideEffectKind) {
        let (source, position) = (&self.draft.tables[source], self.draft.position);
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
                (SideEffectKind::Read(known), SideEffectKind::Read(more))
                | (SideEffectKind::ReadIndirectly(known), SideEffectKind::ReadIndirectly(more))
                | (SideEffectKind::DrawnOn(known), SideEffectKind::DrawnOn(more))
                | (SideEffectKind::Steered(known), SideEffectKind::Steered(more))
                | (SideEffectKind::Overwritten(known), SideEffectKind::Overwritten(more))
                | (SideEffectKind::Converted(known), SideEffectKind::Converted(more)) => {
                    return known.extend(more);
                }
                (SideEffectKind::Assigned(one, known), SideEffectKind::Assigned(other, more))
                    if one == other =>
                {
                    return known.extend(more);
                }
                (known, kind) if known == kind => return,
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
