//! The end of a migration, where a copy of a dropped table becomes that table.
//!
//! Writes, versions, conflicts, digests and the reference history know a table and its columns by
//! number. So a **successor**, which is a new table that got its rows and their keys from a dropped
//! one, takes over the dropped table's numbers. Whatever the copy leaves as it was then needs no
//! change anywhere, and a write that was made before the migration still means what it meant.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Position;
use sqlite3_parser::{ast::RefAct, lexer::sql::TokenType::TK_ID};

use super::{
    lineage::{Flow, Lineage, ValueChange},
    rewrite::{Conversion, Converter, Output, Rewrite},
    side_effects::SideEffectKind,
};
use crate::{
    Value,
    schema::{
        Column, ColumnId, DROPPED_PREFIX, KeyColumn, Past, Table, TableId,
        check::limits,
        draft::{Alteration, DeclaredSchema, DraftTable, ForeignKey, FormulaToken},
        new_keys,
        parse::{reader::StatementReader, source::SchemaSource},
        problem::Problem,
        quote,
    },
};

/// A dropped table and its successor, by their indexes.
struct Succession {
    old: usize,
    new: usize,
    lineage: Lineage,
    /// The id that each of the successor's columns is to have.
    ids: Vec<ColumnId>,
}

impl StatementReader {
    /// Ends what lasts as long as a migration's statements do, and finds the parents that they meant.
    pub(in crate::schema) fn end_statements(&mut self, position: Position) {
        if let Err(refusal) = self.keep_old_names(false) {
            self.report.add(0, refusal.problem);
        }
        for index in std::mem::take(&mut self.migration.temporary) {
            let DraftTable { at, table, .. } = &self.draft.tables[index];
            if table.past.dropped.is_none() {
                self.read_instead(*at, &format!("DROP TABLE {}", quote(&table.name)), position);
            }
        }
        // A child may be rebuilt before its parent. Its columns' types are for the parent that follows.
        let mut namesakes = BTreeMap::new();
        for DraftTable { table, .. } in &self.draft.tables {
            let name = name_left_by(table, position);
            if table.past.dropped == Some(position) && self.draft.position_of(&name).is_some() {
                namesakes.insert(table.name.clone(), name);
            }
        }
        let remaining = self
            .draft
            .tables
            .iter_mut()
            .filter(|it| it.table.past.dropped.is_none());
        for key in remaining.flat_map(|it| &mut it.foreign_keys) {
            if let Some(name) = namesakes.get(&key.parent).filter(|_| key.since == position) {
                key.parent.clone_from(name);
            }
        }
    }

    pub(in crate::schema) fn finish_migration(&mut self, position: Position) {
        let successions = self.successions(position);
        if !successions.is_empty() {
            self.keep_unchanged_views_and_triggers(position);
        }
        self.check_new_tables(&successions, position);
        self.note_displaced_tables();
        self.name_used_keys(&successions, position);
        self.check_rules_are_carried(position, |old| successions.iter().any(|it| it.old == old));
        let repointed = self.draft.repoint_references(&successions, position);

        let copies = self.remaining_copies(&Vec::from_iter(successions.iter().map(|it| it.new)));
        let transfers = self.trace_transfers();
        if self.reads_closely {
            self.leave_references_to_namesakes(&successions, position);
        }

        // Until the last step, a rewrite knows its tables by their indexes now.
        let mut rewrites = Vec::new();
        for &index in self.migration.written.clone().union(&repointed) {
            let table = &self.draft.tables[index].table;
            let is_passing = table.since == position && table.past.dropped.is_some();
            if !is_passing
                && !successions
                    .iter()
                    .any(|it| it.old == index || it.new == index)
            {
                rewrites.push(self.rewrite_in_place(index, position));
            }
        }
        for succession in successions {
            rewrites.push(self.succeed(succession, position));
        }
        self.draft.remove_passing_tables(rewrites, position);
        self.note_copies(&copies);
        self.note_transfers(transfers);
        if self.reads_closely {
            self.check_no_rule_is_left_behind(position);
        }
        let own = self
            .draft
            .rewrites
            .iter()
            .filter(|it| it.position == position);
        for conversion in own.flat_map(|it| &it.conversion) {
            if let Err(refusal) = conversion.check(&self.scratch) {
                self.report.add(0, refusal.problem);
            }
        }
        let conversions = self.draft.rewrites.iter().flat_map(|it| &it.conversion);
        let columns = conversions
            .flat_map(|it| &it.stages)
            .map(|it| it.columns.len());
        let what = "columns in the tables of statements that convert rows";
        if let Err(problem) = limits::at_most(limits::STAGE_COLUMNS, columns.sum(), what) {
            self.report.add(0, problem);
        }
    }

    /// References go to a table that takes a dropped one's name without being its successor. So must SQLite's list of them.
    fn leave_references_to_namesakes(&mut self, successions: &[Succession], position: Position) {
        for index in 0..self.draft.tables.len() {
            let table = &self.draft.tables[index].table;
            let name = name_left_by(table, position);
            if table.since < position
                && table.past.dropped == Some(position)
                && !successions.iter().any(|it| it.old == index)
                && self.draft.position_of(&name).is_some()
            {
                let replaced = self.draft.tables[index].clone();
                self.draft
                    .leave_references_alone(&replaced, &name, position);
            }
        }
    }

    /// Says whose [used keys](new_keys::USED_KEY) each statement follows: those of its own table, or those of
    /// the older one whose rebuild that table is a part of. A table that takes a dropped one's name without being
    /// its successor follows that one's too, once it has been filled.
    fn name_used_keys(&mut self, successions: &[Succession], position: Position) {
        if !self.rules.is_some_and(|it| it.is_revised_thrice) {
            return;
        }
        let tables = &self.draft.tables;
        let older_table = |serial: usize, step: usize| {
            let index = tables.iter().position(|it| it.serial == serial)?;
            let (table, lineage) = (&tables[index].table, self.migration.lineages.get(&index));
            if table.since < position {
                return Some(table.id);
            }
            let passed_on = lineage.filter(|_| table.past.dropped.is_some());
            let is_its = |it: &&Succession| {
                it.new == index || passed_on.is_some_and(|lineage| lineage.source == it.old)
            };
            if let Some(succession) = successions.iter().find(is_its) {
                return Some(tables[succession.old].table.id);
            }
            let is_filled = *self.migration.filled.get(&index)? <= step;
            let mut all = tables.iter().map(|it| &it.table);
            Some(
                all.find(|it| is_filled && table.has_taken_the_name_of(it, position))?
                    .id,
            )
        };
        // The table whose name an earlier migration's copy takes now.
        let replaced_by = |id: TableId| {
            let mut all = tables.iter().map(|it| &it.table);
            let copy = all.clone().find(|it| it.id == id)?;
            let old = all.find(|it| copy.has_taken_the_name_of(it, position))?;
            let mut effects = self.draft.side_effects.iter();
            effects
                .any(|it| it.table == old.id && it.may_have_filled(copy))
                .then_some(old.id)
        };
        let steps = self.draft.storage.iter_mut().enumerate();
        for (number, step) in steps.filter(|(_, it)| it.position == position) {
            if let Alteration::Rows { sql, .. } = &mut step.alteration
                && let Some(table) = older_table(step.table, number)
            {
                let mut used = new_keys::used_key_of(table);
                if let Some(old) = replaced_by(table) {
                    used = format!("max({used}, {})", new_keys::used_key_of(old));
                }
                *sql = sql.replace(new_keys::USED_KEY, &used);
            }
        }
    }

    /// A rebuild drops a table's triggers, and often its views. Those that are made again word for
    /// word count as the same ones, and so keep their order.
    fn keep_unchanged_views_and_triggers(&mut self, position: Position) {
        let (views, triggers) = (&self.migration.views, &self.migration.triggers);
        for view in &mut self.draft.views {
            let same = views.iter().find(|it| says_the_same(&it.sql, &view.sql));
            view.since = same.map_or(view.since, |it| it.since);
        }
        for trigger in self
            .draft
            .triggers
            .iter_mut()
            .filter(|it| it.since == position)
        {
            let same = triggers
                .iter()
                .find(|it| says_the_same(&it.sql, &trigger.sql));
            trigger.since = same.map_or(position, |it| it.since);
        }
        self.draft.triggers.sort_by_cached_key(|trigger| {
            let mut earlier = triggers.iter();
            let place = earlier.position(|it| it.name.eq_ignore_ascii_case(&trigger.name));
            place
                .filter(|_| trigger.since < position)
                .unwrap_or(usize::MAX)
        });
    }

    fn successions(&self, position: Position) -> Vec<Succession> {
        let tables = &self.draft.tables;
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for (&new, lineage) in &self.migration.lineages {
            let (from, to) = (&tables[lineage.source], &tables[new]);
            if from.table.past.dropped == Some(position)
                && to.table.past.dropped.is_none()
                && let Some(lineage) = self.lineage_of(new, position)
                && let ids = column_ids(from, to, &lineage.flows, position)
                && keeps_key_and_audience(from, to, &lineage.flows, &ids)
            {
                let old = lineage.source;
                let succession = Succession {
                    old,
                    new,
                    lineage,
                    ids,
                };
                candidates.entry(old).or_default().push(succession);
            }
        }
        let choose = |(old, mut all): (usize, Vec<Succession>)| {
            let name = tables[old].table.name_at(Position(position.0 - 1));
            let namesake = self.draft.position_of(&name);
            // If another table has taken its name, that is the one which apps will use.
            all.retain(|it| namesake.is_none_or(|namesake| namesake == it.new));
            all.pop().filter(|_| all.is_empty())
        };
        candidates.into_iter().filter_map(choose).collect()
    }

    /// Refuses the new tables that remain, and may not.
    fn check_new_tables(&mut self, successions: &[Succession], position: Position) {
        let tables = self.draft.tables.iter().enumerate();
        let remaining =
            tables.filter(|(_, it)| it.table.since == position && it.table.past.dropped.is_none());
        for (index, draft) in remaining {
            let lineage = self.migration.lineages.get(&index);
            let source = lineage.map(|it| &self.draft.tables[it.source]);
            if let Some(source) = source.filter(|it| it.is_in_circles())
                && !successions.iter().any(|it| it.new == index)
            {
                let source = source.table.name_at(Position(position.0 - 1)).into();
                let problem = Problem::CopiesCircles(source);
                self.report.add_in(draft.at, &draft.table, None, problem);
            }
        }
    }

    /// For a table that stays where it is, or is new.
    fn rewrite_in_place(&mut self, index: usize, position: Position) -> Rewrite {
        let table = &self.draft.tables[index].table;
        let mut rewrite = Rewrite {
            position,
            table: table.id,
            is_rebuilt: false,
            former: None,
            may_change_rows: self.migration.written.contains(&index),
            destroys: false,
            conversion: None,
        };
        let is_lasting = table.since < position && table.past.dropped.is_none();
        if let Some(mut lineage) = self.lineage_of(index, position).filter(|_| is_lasting) {
            lineage.close(table);
            let flows = lineage.flows.iter().enumerate();
            let outputs = flows.filter(|(_, flow)| flow.change != ValueChange::None);
            let outputs = outputs.map(|(id, flow)| output(id, id, flow)).collect();
            self.convert(&mut rewrite, lineage, outputs);
        }
        rewrite
    }

    /// Puts the successor in the old table's place, and the old table in the successor's.
    fn succeed(&mut self, succession: Succession, position: Position) -> Rewrite {
        let Succession {
            old,
            new,
            mut lineage,
            ids,
        } = succession;
        lineage.close(&self.draft.tables[new].table);
        if lineage.is_incomplete {
            self.note_side_effect(&lineage, SideEffectKind::Sifted);
        }
        let (mut former, mut draft) = (
            self.draft.tables[old].clone(),
            self.draft.tables[new].clone(),
        );
        let is_kept = |index: usize| {
            let flow = &lineage.flows[index];
            draft.table.columns[index].generated
                || flow.change == ValueChange::None && flow.inputs.contains(&ids[index])
        };
        let changed = (0..ids.len()).filter(|&index| !is_kept(index));
        let mut outputs: Vec<_> = changed
            .map(|index| output(ids[index], index, &lineage.flows[index]))
            .collect();
        draft.renumber(&ids);
        let mut clauses = draft.conflict_clauses.iter();
        if former.is_in_circles() && !clauses.all(|it| former.conflict_clauses.contains(it)) {
            self.report
                .add_in(draft.at, &draft.table, None, Problem::AddsConflictClause);
        }
        let mut moved_keys = std::mem::take(&mut former.foreign_keys);
        self.draft
            .merge_references(&mut moved_keys, &former, &draft, position);
        draft.foreign_keys = moved_keys;
        for (id, problem) in draft.take_over(&former, &ids, position) {
            self.report
                .add_in(draft.at, &draft.table, Some(id), problem);
        }
        let is_constant =
            |it: &Output| draft.table.columns[it.column].since == position && it.inputs.is_empty();
        let constants: Vec<_> = outputs
            .iter()
            .filter(|it| is_constant(it))
            .cloned()
            .collect();
        for (output, value) in constants.iter().zip(values_of(&lineage, &constants)) {
            draft.table.columns[output.column].earlier_value = Some(value);
            outputs.retain(|it| it != output);
        }
        let lost_a_column = (former.table.columns.iter().zip(&draft.table.columns))
            .any(|(old, new)| old.since < position && old.place.is_some() && new.place.is_none());
        let mut rewrite = Rewrite {
            position,
            table: draft.table.id,
            is_rebuilt: true,
            former: former.is_in_circles().then_some(TableId(new as u16)),
            may_change_rows: lost_a_column || lineage.is_incomplete,
            destroys: false,
            conversion: None,
        };
        former.retire(position);
        self.draft
            .leave_references_alone(&former, &draft.table.name, position);
        (self.draft.tables[old], self.draft.tables[new]) = (draft, former);
        self.convert(&mut rewrite, lineage, outputs);
        rewrite
    }

    /// Gives the rewrite its conversion, if it needs one.
    fn convert(&mut self, rewrite: &mut Rewrite, lineage: Lineage, outputs: Vec<Output>) {
        let draft = &mut self.draft.tables[usize::from(rewrite.table.0)];
        rewrite.destroys = lineage.filter_inputs.is_some();
        for output in &outputs {
            let is_new = draft.table.columns[output.column].since == rewrite.position;
            let reads_others = output.other_inputs().next().is_some();
            rewrite.destroys |= !is_new && !output.only_fills;
            if is_new && reads_others {
                draft.computed.insert(output.column);
            } else if reads_others && draft.is_in_circles() {
                let column = Some(output.column);
                self.report
                    .add_in(draft.at, &draft.table, column, Problem::MixesColumns);
            }
        }
        if !outputs.is_empty() || lineage.filter_inputs.is_some() {
            let read = outputs.iter().flat_map(|it| &it.inputs);
            rewrite.may_change_rows = true;
            rewrite.conversion = Some(Conversion {
                inputs: read
                    .chain(lineage.filter_inputs.iter().flatten())
                    .copied()
                    .collect(),
                stages: lineage.stages,
                outputs,
            });
        }
    }
}

/// The name by which others know a table that the migration at `position` has dropped.
pub(super) fn name_left_by(table: &Table, position: Position) -> String {
    match table
        .past
        .former_names()
        .last()
        .filter(|_| table.since == position)
    {
        Some(last) => last.to_owned(),
        None => table.name_at(Position(position.0 - 1)).into_owned(),
    }
}

pub(super) fn output(column: ColumnId, index: usize, flow: &Flow) -> Output {
    Output {
        column,
        index,
        inputs: flow.inputs.clone(),
        only_fills: flow.change <= ValueChange::FillsNulls,
    }
}

/// The values of outputs that read no column. There are none if an expression fails.
fn values_of(lineage: &Lineage, outputs: &[Output]) -> Vec<Value> {
    let conversion = Conversion {
        stages: lineage.stages.clone(),
        inputs: BTreeSet::new(),
        outputs: outputs.to_vec(),
    };
    let convert = || Converter::new(&conversion)?.convert(&conversion, &Vec::new());
    let converted = (!outputs.is_empty()).then(convert).and_then(Result::ok);
    converted.map(|it| it.values).unwrap_or_default()
}

/// Whether two definitions differ only in spaces, and in how their names are quoted. A word in double
/// quotes may be a string, so it must keep its capitals.
fn says_the_same(one: &str, other: &str) -> bool {
    let (one, other) = (SchemaSource::new(one), SchemaSource::new(other));
    let (one, other) = (one.whole(), other.whole());
    let is_same = |index| {
        let [ours, theirs] = [one, other].map(|it| it.slice(index..index + 1).text());
        let is_name = one.is(index, TK_ID) || one.is_column(index);
        let is_same_name = || match ours.starts_with('"') || theirs.starts_with('"') {
            true => one.name(index) == other.name(index),
            false => one.name(index).eq_ignore_ascii_case(&other.name(index)),
        };
        one.kind(index) == other.kind(index) && (ours == theirs || is_name && is_same_name())
    };
    one.tokens.len() == other.tokens.len() && (0..one.tokens.len()).all(is_same)
}

/// A column is the old one of its name if it is made from that one. Failing that, it is the old one
/// that it is a copy of. Any other is new.
fn column_ids(
    old: &DraftTable,
    new: &DraftTable,
    flows: &[Flow],
    position: Position,
) -> Vec<ColumnId> {
    let is_live = |column: &Column| column.past.dropped.is_none() && column.since < position;
    let sources = |draft: &DraftTable, id| {
        let ids = draft.with_inputs([id]).into_iter();
        let names = ids.map(|id| draft.table.columns[id].name.to_ascii_lowercase());
        names.collect::<BTreeSet<_>>()
    };
    let namesake = |(index, column): (usize, &Column)| {
        let id = old.table.column_named(&column.name)?;
        let is_same = match (old.table.columns[id].generated, column.generated) {
            // An older trigger may publish the length of a circle's text, but not the text.
            (true, true) if old.is_in_circles() => old.formula_of(id) == new.formula_of(index),
            (true, true) => sources(old, id) == sources(new, index),
            (false, false) => flows[index].inputs.contains(&id),
            _ => false,
        };
        (is_same && is_live(&old.table.columns[id])).then_some(id)
    };
    let mut ids: Vec<_> = new.table.columns.iter().enumerate().map(namesake).collect();
    let mut unused = old.table.columns.len()..;
    for (index, flow) in flows.iter().enumerate() {
        let is_free = |id: &ColumnId| is_live(&old.table.columns[*id]) && !ids.contains(&Some(*id));
        let is_a_copy = flow.change <= ValueChange::FillsNulls
            && new.table.columns[index].past.dropped.is_none();
        let original = flow
            .inputs
            .first()
            .copied()
            .filter(|id| is_a_copy && is_free(id));
        ids[index] = ids[index].or(original).or_else(|| unused.next());
    }
    ids.into_iter().flatten().collect()
}

fn keeps_key_and_audience(
    old: &DraftTable,
    new: &DraftTable,
    flows: &[Flow],
    ids: &[ColumnId],
) -> bool {
    // A key has no NULL to fill.
    let same =
        |index: usize| (flows[index].change <= ValueChange::FillsNulls).then_some(ids[index]);
    let key = new.table.primary_key.iter().map(|key| {
        let column = same(key.column)?;
        Some(KeyColumn { column, ..*key })
    });
    let audience = |draft: &DraftTable, id: &dyn Fn(usize) -> Option<ColumnId>| {
        let key = draft.audience_keys.first()?;
        Some((key.parent.to_ascii_lowercase(), id(*key.columns.first()?)))
    };
    key.collect::<Option<Vec<_>>>().as_ref() == Some(&old.table.primary_key)
        && audience(old, &Some) == audience(new, &same)
}

impl DraftTable {
    /// Changes the ids by which its keys, indexes and rules know its columns.
    fn renumber(&mut self, ids: &[ColumnId]) {
        let renumber =
            |set: &mut BTreeSet<ColumnId>| *set = set.iter().map(|&id| ids[id]).collect();
        self.table.permissions.renumber(ids);
        for index in &mut self.indexes {
            renumber(&mut index.inputs);
            renumber(&mut index.needs);
        }
        for rule in &mut self.rules {
            renumber(&mut rule.inputs);
            renumber(&mut rule.needs);
            for token in &mut rule.formula {
                if let FormulaToken::Column(id) = token {
                    *id = ids[*id];
                }
            }
        }
        for clause in &mut self.conflict_clauses {
            renumber(&mut clause.columns);
        }
        let terms = self
            .indexes
            .iter_mut()
            .flat_map(|it| it.terms.iter_mut().flatten());
        let keys = terms
            .chain(&mut self.table.primary_key)
            .map(|key| &mut key.column);
        let references = self.foreign_keys.iter_mut().chain(&mut self.audience_keys);
        let noted = self.notes.iter_mut().flat_map(|(_, column)| column);
        (noted.chain(&mut self.table.fixed_column)).for_each(|id| *id = ids[*id]);
        let generated = self.rules.iter_mut().flat_map(|rule| &mut rule.generates);
        (keys
            .chain(references.flat_map(|key| &mut key.columns))
            .chain(generated))
        .for_each(|id| *id = ids[*id]);
    }

    /// Takes the identity and the past of the table that it replaces, and of that table's columns.
    /// The tools that write such migrations know nothing of the rules in comments, so those stay too.
    fn take_over(
        &mut self,
        former: &Self,
        ids: &[ColumnId],
        position: Position,
    ) -> Vec<(ColumnId, Problem)> {
        let old = &former.table;
        let (mut columns, mut problems) = (old.columns.clone(), Vec::new());
        let mut declared: BTreeMap<_, _> = ids
            .iter()
            .copied()
            .zip(self.table.columns.clone())
            .collect();
        for (id, column) in columns.iter_mut().enumerate() {
            let earlier_value = Some(old.earlier_value(id)).filter(|_| column.since < position);
            column.earlier_value = Some(earlier_value.unwrap_or_default());
            let Some(new) = declared.remove(&id) else {
                column.place = None;
                if column.past.dropped.is_none() {
                    let hidden = format!("{DROPPED_PREFIX}{}_{id}", former.serial);
                    column.past.rename(&mut column.name, hidden, position);
                    column.past.dropped = Some(position);
                }
                if column.since == position {
                    column.past = Past::dropped_at(position);
                }
                continue;
            };
            if new.merge.name().is_some() && new.merge != column.merge {
                let obstacle = "writes that were made under its earlier rule are still to come";
                problems.push((id, Problem::BadMergeRule(obstacle)));
            }
            if new.name != column.name {
                column
                    .past
                    .rename(&mut column.name, new.name.clone(), position);
            }
            column.past.dropped = new.past.dropped;
            *column = Column {
                since: column.since,
                past: column.past.clone(),
                merge: column.merge,
                earlier_value: column.earlier_value.take(),
                ..new
            };
        }
        self.computed.clone_from(&former.computed);
        for (id, mut column) in declared {
            self.computed.extend(column.generated.then_some(id));
            (column.past, column.earlier_value) = (column.past.without_names(), Some(Value::Null));
            columns.push(column);
        }

        let before = Position(position.0 - 1);
        let (mut name, mut past) = (old.name_at(before).into_owned(), old.past.until(before));
        if name != self.table.name {
            past.rename(&mut name, self.table.name.clone(), position);
        }
        let older = |id: &ColumnId| old.columns[*id].since < position;
        let is_listed = |id: &ColumnId| older(id) && old.hidden_key() != Some(*id);
        let order: Vec<_> = old.columns_in_order().filter(is_listed).collect();
        let new = &self.table;
        self.table = Table {
            name,
            past,
            columns,
            primary_key: new.primary_key.clone(),
            strict: new.strict,
            rowid: new.rowid,
            fixed_column: new.fixed_column,
            permissions: self.permissions_after(old, position),
            merges_inserts: old.merges_inserts || new.merges_inserts,
            versioned_since: old.versioned_since.or(new.versioned_since),
            is_rearranged: former.is_in_circles()
                && (old.is_rearranged || !ids.starts_with(&order)),
            ..old.clone()
        };
        problems
    }

    /// Makes it the record of an earlier definition. To a write, it is a table that one migration
    /// both created and dropped.
    fn retire(&mut self, position: Position) {
        (self.table.since, self.table.is_rearranged) = (position, false);
        for column in &mut self.table.columns {
            column.past = Past::default();
            column.place = column.place.filter(|_| column.since < position);
        }
    }
}

impl DeclaredSchema {
    /// A reference to a table that has been dropped goes to its successor, or else to the table that
    /// has taken its name. Returns the tables whose rows must then be checked again.
    fn repoint_references(
        &mut self,
        successions: &[Succession],
        position: Position,
    ) -> BTreeSet<usize> {
        let (found, mut repointed) = (self.tables.clone(), BTreeSet::new());
        for (child, draft) in self.tables.iter_mut().enumerate() {
            if draft.table.past.dropped.is_some() && !successions.iter().any(|it| it.old == child) {
                continue;
            }
            let mut begun = Vec::new();
            for key in &mut draft.foreign_keys {
                let named = |name: &str| {
                    found
                        .iter()
                        .position(|it| it.table.name.eq_ignore_ascii_case(name))
                };
                let is_dropped = |&index: &usize| found[index].table.past.dropped == Some(position);
                let Some(parent) = named(&key.parent)
                    .filter(is_dropped)
                    .filter(|_| key.holds_in(&draft.table))
                else {
                    continue;
                };
                let old = &found[parent].table;
                if let Some(succession) = successions.iter().find(|it| it.old == parent) {
                    let new = &found[succession.new].table;
                    key.parent.clone_from(&new.name);
                    for name in key
                        .parent_columns
                        .iter_mut()
                        .flatten()
                        .filter(|_| key.since < position)
                    {
                        let id = old.column_named(name);
                        let index = succession.ids.iter().position(|&it| Some(it) == id);
                        index.inspect(|&index| name.clone_from(&new.columns[index].name));
                    }
                } else if let Some(namesake) = named(&name_left_by(old, position)) {
                    let new = ForeignKey {
                        parent: found[namesake].table.name.clone(),
                        since: position,
                        ..key.clone()
                    };
                    if key.since == position {
                        *key = new;
                    } else {
                        key.ended = Some(position);
                        begun.push(new);
                        repointed.insert(child);
                    }
                }
            }
            draft.foreign_keys.extend(begun);
        }
        repointed
    }

    /// Ends the old table's references that its successor does not declare again, and adds the
    /// successor's new ones. None changes its place in the list, by which the reference history knows it.
    fn merge_references(
        &self,
        keys: &mut Vec<ForeignKey>,
        old: &DraftTable,
        new: &DraftTable,
        position: Position,
    ) {
        keys.retain(|key| key.since < position);
        let mut declared = new.foreign_keys.clone();
        for key in keys.iter_mut().filter(|key| key.holds_in(&old.table)) {
            match declared
                .iter()
                .position(|it| self.meaning(it) == self.meaning(key))
            {
                Some(index) => {
                    let again = declared.remove(index);
                    (key.at, key.on_delete) = (again.at, again.on_delete);
                    key.on_update = again.on_update;
                }
                None => key.ended = Some(position),
            }
        }
        keys.extend(declared);
    }

    fn meaning(&self, key: &ForeignKey) -> (String, BTreeSet<(ColumnId, String)>, RefAct) {
        let primary_key = || {
            let parent = &self.tables[self.position_of(&key.parent)?].table;
            let names = parent
                .primary_key
                .iter()
                .map(|it| &parent.columns[it.column].name);
            Some(names.cloned().collect())
        };
        let names: Vec<String> = key
            .parent_columns
            .clone()
            .or_else(primary_key)
            .unwrap_or_default();
        let pairs = key
            .columns
            .iter()
            .copied()
            .zip(names.iter().map(|it| it.to_ascii_lowercase()));
        let action = match key.on_delete {
            RefAct::Restrict => RefAct::NoAction,
            other => other,
        };
        (key.parent.to_ascii_lowercase(), pairs.collect(), action)
    }

    /// SQLite would have other tables' definitions follow a replaced table to its new names. They must
    /// follow it no further than to the name that its successor ends with.
    fn leave_references_alone(&mut self, replaced: &DraftTable, name: &str, position: Position) {
        let steps = self.storage.iter_mut().rev();
        for step in steps.filter(|it| (it.table, it.position) == (replaced.serial, position)) {
            if let Alteration::Rename(to) = &step.alteration {
                if to.eq_ignore_ascii_case(name) {
                    break;
                }
                step.alteration = Alteration::RenameAlone(to.clone());
            }
        }
    }

    /// Really drops the tables that nothing will need again: those that lasted only for a part of the
    /// migration, and the replaced ones that held only the store's rows.
    fn remove_passing_tables(&mut self, mut rewrites: Vec<Rewrite>, position: Position) {
        let formers: BTreeSet<_> = rewrites.iter().filter_map(|it| it.former).collect();
        let mut ids = Vec::new();
        for (index, mut draft) in std::mem::take(&mut self.tables).into_iter().enumerate() {
            let id = TableId(self.tables.len() as u16);
            ids.push(id);
            let is_passing = draft.table.since == position && draft.table.past.dropped.is_some();
            if is_passing && !formers.contains(&TableId(index as u16)) {
                self.drop_for_good(&draft);
                self.gone.push(draft);
            } else {
                draft.table.id = id;
                self.tables.push(draft);
            }
        }
        for rewrite in &mut rewrites {
            for id in [&mut rewrite.table].into_iter().chain(&mut rewrite.former) {
                *id = ids[usize::from(id.0)];
            }
        }
        rewrites.sort_by_key(|it| it.table);
        self.rewrites.extend(rewrites);
    }

    /// Its last step was to take it out of the app's sight.
    fn drop_for_good(&mut self, draft: &DraftTable) {
        let mut steps = self.storage.iter_mut();
        if let Some(last) = steps.rfind(|it| it.table == draft.serial) {
            last.alteration = Alteration::Drop;
        }
    }
}
