//! Where the rows of each table come from, while one migration is being read.
//!
//! Columns are known here by their ids in their own table, so renames and drops on the way change
//! nothing.

use std::collections::{BTreeMap, BTreeSet};

use sqlite3_parser::lexer::sql::TokenType::*;

use super::{clock, rewrite::Stage};
use crate::schema::{
    Affinity, Column, ColumnId, Rowid, Table,
    check::{limits, weight::Linear},
    draft::{DeclaredSchema, DeclaredView, DraftTable, Trigger},
    parse::{source::SchemaSource, statement::Statement},
    problem::Problem,
    quote,
    scratch::Scratch,
};

/// What the reader remembers until the end of a migration. Tables are known by their indexes.
#[derive(Default)]
pub(in crate::schema) struct MigrationSoFar {
    pub(super) time: Option<u64>,
    /// Whether `PRAGMA legacy_alter_table` is on.
    pub(super) keeps_old_names: bool,
    pub(super) lineages: BTreeMap<usize, Lineage>,
    /// The tables that a statement has written to.
    pub(super) written: BTreeSet<usize>,
    /// For each table that has been given the rows of a query, how many storage steps there were after the first.
    pub(super) filled: BTreeMap<usize, usize>,
    /// The tables whose rowids have been made the same on every device.
    pub(super) sorted: BTreeSet<usize>,
    pub(super) temporary: BTreeSet<usize>,
    pub(super) transfers: super::drawing::Transfers,
    /// The views and triggers that the migration found.
    pub(super) views: Vec<DeclaredView>,
    pub(super) triggers: Vec<Trigger>,
}

impl MigrationSoFar {
    pub fn on_top_of(draft: &DeclaredSchema) -> Self {
        Self {
            views: draft.views.clone(),
            triggers: draft.triggers.clone(),
            ..Self::default()
        }
    }
}

/// How a table's rows follow, each by itself, from those that an older table had when the migration
/// began.
#[derive(Clone)]
pub(super) struct Lineage {
    pub source: usize,
    pub stages: Vec<Stage>,
    /// For each of the table's columns.
    pub flows: Vec<Flow>,
    /// The columns of the source that decide which rows are kept, if some may not be.
    pub filter_inputs: Option<BTreeSet<ColumnId>>,
    /// Whether statements have done more to the table than the stages say.
    pub is_incomplete: bool,
    /// The generated columns whose values the last stage gives, each with what those are made from.
    formulas: BTreeMap<ColumnId, Flow>,
}

/// Where one column's values come from.
#[derive(Clone, Default)]
pub(super) struct Flow {
    /// Columns of the source.
    pub inputs: BTreeSet<ColumnId>,
    pub change: ValueChange,
    /// Whether the stages miss an assignment to it, or to what it is made from, that `inputs` does not show.
    pub is_stale: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ValueChange {
    /// They are those of the one input, or else the column's default.
    #[default]
    None,
    /// They are those of the one input, with a constant for NULL.
    FillsNulls,
    Computed,
    /// They depend on more than the row, and the stages give NULL for them.
    Unknown,
}

/// An expression over one row of a table.
#[derive(Clone)]
pub(super) struct Expression {
    pub sql: String,
    pub flow: Flow,
    /// The column, if the expression is nothing else or only fills its NULLs.
    pub column: Option<ColumnId>,
}

impl Expression {
    /// One that reads no column.
    pub fn constant(sql: String) -> Self {
        let flow = Flow {
            inputs: BTreeSet::new(),
            change: ValueChange::Computed,
            is_stale: false,
        };
        Self {
            sql,
            flow,
            column: None,
        }
    }

    pub fn unknown() -> Self {
        let mut unknown = Self::constant("NULL".into());
        unknown.flow.change = ValueChange::Unknown;
        unknown
    }

    pub fn is_known(&self) -> bool {
        self.flow.change != ValueChange::Unknown
    }
}

impl Lineage {
    /// That of an older table which no statement has touched. Only its first `width` columns are
    /// older than the migration.
    pub fn untouched(source: usize, width: usize) -> Self {
        let flow = |id| Flow {
            inputs: [id].into(),
            ..Flow::default()
        };
        Self {
            source,
            stages: Vec::new(),
            flows: (0..width).map(flow).collect(),
            filter_inputs: None,
            is_incomplete: false,
            formulas: BTreeMap::new(),
        }
    }

    /// Follows the columns that have been added to the table meanwhile.
    pub fn widen(&mut self, table: &Table) {
        let width = self.flows.len();
        if width < table.columns.len() {
            let mut stage = stage_over(&table.columns[..width], &table.name);
            // The default of an added column is a literal.
            let added = table.columns[width..].iter();
            let defaults = added.map(|it| default_of(it, None).unwrap_or_else(|_| "NULL".into()));
            stage.values.extend(defaults);
            self.stages.push(stage);
            self.flows.resize(table.columns.len(), Flow::default());
        }
    }

    /// Follows the columns that have been given other affinities since they were filled.
    pub fn follow_affinities(&mut self, source: &Table, table: &Table) {
        for (flow, column) in self.flows.iter_mut().zip(&table.columns) {
            if flow
                .inputs
                .iter()
                .any(|&id| converts(source.columns[id].affinity, column.affinity))
            {
                flow.change = flow.change.max(ValueChange::Computed);
            }
        }
    }

    /// Adds a last stage, which gives each value the affinity of its column.
    pub fn close(&mut self, table: &Table) {
        self.widen(table);
        self.stages.push(stage_over(&table.columns, &table.name));
    }

    /// The table's own column, as it is.
    pub fn column(&self, table: &Table, id: ColumnId) -> Expression {
        Expression {
            sql: quote(&table.columns[id].name),
            flow: self.flows[id].clone(),
            column: Some(id),
        }
    }

    /// Adds stages that compute the generated columns which a statement names, so that it can read them.
    pub fn compute_formulas(
        &mut self,
        scratch: &Scratch,
        draft: &DraftTable,
        texts: &[Statement],
    ) -> Result<(), Problem> {
        let table = &draft.table;
        let mut wanted = draft.with_inputs(texts.iter().flat_map(|&it| columns_in(it, table)));
        wanted.retain(|&id| table.columns[id].generated);
        // One formula may read another, and then waits for the next stage.
        while !wanted.is_empty() {
            let (mut stage, mut known) = (stage_over(&table.columns, &table.name), Vec::new());
            for &id in &wanted {
                let formula = SchemaSource::new(&draft.formula_of(id).join(" "));
                let read = self.read(scratch, (table, &table.name), &[formula.whole()], None)?;
                for value in read.into_iter().filter(Expression::is_known) {
                    stage.values[id] = value.sql;
                    known.push((
                        id,
                        Flow {
                            change: ValueChange::Computed,
                            ..value.flow
                        },
                    ));
                }
            }
            if known.is_empty() || self.stages.len() > limits::STAGES {
                break;
            }
            self.stages.push(stage);
            self.formulas.extend(known);
            wanted.retain(|id| !self.formulas.contains_key(id));
        }
        Ok(())
    }

    fn flow(&self, id: ColumnId) -> &Flow {
        self.formulas.get(&id).unwrap_or(&self.flows[id])
    }

    /// Reads expressions over a row of the table, which the statement calls `alias`.
    pub fn read(
        &self,
        scratch: &Scratch,
        (table, alias): (&Table, &str),
        texts: &[Statement],
        time: Option<u64>,
    ) -> Result<Vec<Expression>, Problem> {
        let pinned = texts.iter().map(|text| clock::pinned(*text, time));
        let pinned: Vec<_> = pinned.collect::<Result<_, _>>()?;
        let sql: Vec<_> = pinned.iter().map(String::as_str).collect();
        let compiles = stage_over(&table.columns, alias).can_evaluate(scratch, &sql);
        let mut read = Vec::new();
        for ((&text, sql), compiles) in texts.iter().zip(pinned).zip(compiles) {
            let named: Vec<_> = columns_in(text, table).collect();
            let is_unknown = |&id: &ColumnId| {
                table.columns[id].generated && !self.formulas.contains_key(&id)
                    || self.flow(id).change == ValueChange::Unknown
            };
            // A subquery or an IN can name another table, and so can only those.
            let reads_a_table =
                text.find(TK_SELECT).or(text.find(TK_VALUES)).is_some() || text.has_in_table();
            // In double quotes, a stage would take it for a string.
            let reads_a_rowid = (0..text.tokens.len()).any(|index| {
                let name = text.name(index);
                text.is_column(index)
                    && Rowid::is_name(&name)
                    && table.column_named(&name).is_none()
            });
            if !compiles
                || !is_light(text)
                || reads_a_table
                || reads_a_rowid
                || named.iter().any(is_unknown)
            {
                read.push(Expression::unknown());
                continue;
            }
            let (column, change) = match named[..] {
                [id] if is_a_name(text) => (Some(id), self.flow(id).change),
                [id] if filled_by(text, table).is_some() => {
                    (Some(id), self.flow(id).change.max(ValueChange::FillsNulls))
                }
                _ => (None, ValueChange::Computed),
            };
            let inputs = named.iter().flat_map(|&id| &self.flow(id).inputs);
            let inputs = inputs.copied().collect();
            let is_stale = named.iter().any(|&id| self.flow(id).is_stale);
            read.push(Expression {
                sql,
                flow: Flow {
                    inputs,
                    change,
                    is_stale,
                },
                column,
            });
        }
        Ok(read)
    }

    /// Adds a stage that makes a row of `to` from one of `from`.
    pub fn push(
        &mut self,
        (from, alias): (&Table, &str),
        to: &Table,
        values: Vec<Expression>,
        filter: Option<Expression>,
    ) {
        let mut stage = stage_over(&from.columns, alias);
        (stage.values, self.flows) = (Vec::new(), Vec::new());
        self.formulas.clear();
        for (
            Expression {
                sql,
                mut flow,
                column,
            },
            to,
        ) in values.into_iter().zip(&to.columns)
        {
            if column.is_some_and(|id| converts(from.columns[id].affinity, to.affinity)) {
                flow.change = flow.change.max(ValueChange::Computed);
            }
            stage.values.push(sql);
            self.flows.push(flow);
        }
        if let Some(filter) = filter {
            let inputs = self.filter_inputs.get_or_insert_default();
            inputs.extend(filter.flow.inputs);
            stage.filter = Some(filter.sql);
        }
        self.stages.push(stage);
    }
}

/// Whether its expressions are little enough work to be run on every row with no other limit.
pub(super) fn is_light(text: Statement) -> bool {
    Linear::work_of(text).is_within(limits::ROW_WORK)
}

/// A stage that changes nothing.
fn stage_over(columns: &[Column], alias: &str) -> Stage {
    let definition = |column: &Column| {
        let (name, collation) = (quote(&column.name), column.collation.sql());
        format!("{name} {} COLLATE {collation}", column.affinity.sql())
    };
    Stage {
        alias: alias.to_owned(),
        columns: columns.iter().map(definition).collect(),
        values: columns.iter().map(|it| quote(&it.name)).collect(),
        filter: None,
    }
}

/// Whether a value can change by being stored under another affinity.
fn converts(from: Affinity, to: Affinity) -> bool {
    to != Affinity::Blob && !from.stores_like(to)
}

/// A column's default, as an expression that gives the same on every device.
pub(super) fn default_of(column: &Column, time: Option<u64>) -> Result<String, Problem> {
    let source = SchemaSource::new(column.default.as_deref().unwrap_or("NULL"));
    let text = source.whole();
    let is_boolean = ["true", "false"].contains(&&*text.text().to_ascii_lowercase());
    if text.tokens.len() == 1 && text.is_column(0) && !is_boolean && !text.is(0, TK_CTIME_KW) {
        // SQLite takes a name for a string here.
        return Ok(match text.is(0, TK_BLOB) {
            true => text.text().to_owned(),
            false => format!("'{}'", text.name(0).replace('\'', "''")),
        });
    }
    clock::pinned(text, time)
}

/// Every word that could mean one of the table's columns counts as that column.
fn columns_in(text: Statement, table: &Table) -> impl Iterator<Item = ColumnId> {
    let words = (0..text.tokens.len()).filter(move |&index| text.is_column(index));
    words.filter_map(move |index| table.column_named(&text.name(index)))
}

/// Whether it is `column` or `table.column`.
fn is_a_name(text: Statement) -> bool {
    // These are values even if a column is called the same.
    text.tokens.len() == text.skip_schema(0) + 1 && !matches!(text.kind(0), TK_CTIME_KW | TK_BLOB)
}

/// The column, if the expression is `coalesce(column, …)`.
pub(super) fn filled_by(text: Statement, table: &Table) -> Option<ColumnId> {
    let (name, arguments) = (text.name(0).to_ascii_lowercase(), text.parenthesised());
    let first = arguments.items()[0];
    let fills_nulls = ["coalesce", "ifnull"].contains(&&*name)
        && arguments.tokens.len() + 3 == text.tokens.len()
        && is_a_name(first);
    columns_in(first, table).next().filter(|_| fills_nulls)
}

/// The column, if the condition is `column IS NULL`.
pub(super) fn tested_for_null(text: Statement, table: &Table) -> Option<ColumnId> {
    let name = text.skip_schema(0);
    let is_test =
        text.tokens.len() == name + 3 && text.is(name + 1, TK_IS) && text.is(name + 2, TK_NULL);
    columns_in(text, table).next().filter(|_| is_test)
}
