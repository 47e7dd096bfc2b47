//! Bounds what a table's rules, indexes and defaults cost each reader for each row.
//!
//! A migration applies them to every stored row, and the fold to every written one. Readers hold
//! different circles, so this cannot be measured on rows. It goes by the text.

use std::collections::{BTreeMap, BTreeSet};

use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    limits::{CONSTANT_WORK, ROW_STORAGE, ROW_WORK},
    weight::{Linear, Weight},
};
use crate::schema::{
    draft::{Alteration, DeclaredSchema, DraftTable},
    parse::{source::SchemaSource, statement::Statement},
    problem::Problem,
    report::ProblemReport,
};

/// Checks the tables, views and triggers that the text being read has touched. The expansion of
/// generated columns must have been limited already.
pub(super) fn check(draft: &DeclaredSchema, report: &mut ProblemReport) {
    let steps = draft
        .storage
        .iter()
        .filter(|it| it.position == draft.position);
    let touched: BTreeSet<_> = steps.map(|it| it.table).collect();
    let tables = draft.tables.iter().chain(&draft.gone);
    for table in tables.filter(|it| touched.contains(&it.serial)) {
        let texts = TableTexts::of(draft, table);
        let work = Linear::fit(|bytes| texts.weight(bytes).work);
        let stored = Linear::fit(|bytes| texts.weight(bytes).size);
        if !work.is_within(ROW_WORK) || !stored.is_within(ROW_STORAGE) {
            let what = "the checks, generated columns, indexes and defaults of each of its rows";
            report.add_in(table.at, &table.table, None, Problem::TooMuchWork(what));
        }
    }
    let views = draft.views.iter().map(|it| (it.since, it.at, &it.sql));
    let triggers = draft.triggers.iter().map(|it| (it.since, it.at, &it.sql));
    for (_, at, sql) in views.chain(triggers).filter(|it| it.0 == draft.position) {
        if Weight::with_columns_of(0, SchemaSource::new(sql).whole()).work > CONSTANT_WORK {
            report.add(
                at,
                Problem::TooMuchWork("the values that a view or a trigger makes"),
            );
        }
    }
}

/// The definitions of one of SQLite's tables.
struct TableTexts<'d> {
    table: &'d DraftTable,
    /// Its columns and constraints, each with whether ALTER TABLE added it.
    items: Vec<(SchemaSource, bool)>,
    /// The indexes that it has, and those that the text being read builds and drops again.
    indexes: Vec<SchemaSource>,
}

impl<'d> TableTexts<'d> {
    fn of(draft: &'d DeclaredSchema, table: &'d DraftTable) -> Self {
        let mut items: Vec<_> = table
            .items
            .iter()
            .map(|it| (SchemaSource::new(it), false))
            .collect();
        let (mut older, mut indexes) = (BTreeMap::new(), Vec::from_iter(&table.unique_constraints));
        for step in draft.storage.iter().filter(|it| it.table == table.serial) {
            if let Alteration::AddColumn(definition) = &step.alteration {
                items.push((SchemaSource::new(definition), true));
            } else if let Alteration::CreateIndex {
                name, definition, ..
            } = &step.alteration
            {
                match step.position == draft.position {
                    true => indexes.push(definition),
                    false => drop(older.insert(name.to_ascii_lowercase(), definition)),
                }
            } else if let Alteration::DropIndex(name) = &step.alteration {
                older.remove(&name.to_ascii_lowercase());
            }
        }
        let indexes = indexes.into_iter().chain(older.into_values());
        let indexes = indexes.map(|it| SchemaSource::new(it)).collect();
        Self {
            table,
            items,
            indexes,
        }
    }

    /// For a row whose columns each have so many bytes. The size is what is stored beside those.
    fn weight(&self, bytes: u64) -> Weight {
        let formula = |(item, _): &'_ (SchemaSource, bool)| {
            let text = item.whole();
            let start = text.outermost(TK_AS).next()?;
            Some((text.name(0).to_ascii_lowercase(), start))
        };
        let formulas = self.items.iter().filter_map(|it| {
            let (name, start) = formula(it)?;
            Some((name, it.0.whole().after(start).parenthesised()))
        });
        let formulas: BTreeMap<_, _> = formulas.collect();
        let generated: Vec<_> = formulas
            .values()
            .map(|it| expanded(*it, &formulas, bytes))
            .collect();

        // Texts have the names of their time, so any that a generated column has had stands for the
        // heaviest of them.
        let heaviest = generated
            .iter()
            .fold(Weight::value(bytes), |most, it| Weight {
                work: most.work.max(it.work),
                ..most.or(*it)
            });
        let columns = self.table.table.columns.iter().filter(|it| it.generated);
        let names = columns.flat_map(|it| {
            it.past
                .former_names()
                .map(str::to_owned)
                .chain([it.name.clone()])
        });
        let names: BTreeSet<_> = names
            .map(|it| it.to_ascii_lowercase())
            .chain(formulas.keys().cloned())
            .collect();
        let column = |name: &str| match names.contains(name) {
            true => heaviest,
            false => Weight::value(bytes),
        };

        let unstored = |weight| Weight { size: 0, ..weight };
        let mut weights = generated;
        for (item, is_added) in &self.items {
            let text = item.whole();
            let checks = text
                .outermost(TK_CHECK)
                .map(|at| text.after(at).parenthesised());
            weights.extend(checks.map(|it| unstored(Weight::of(it, &column))));
            for default in text.outermost(TK_DEFAULT).map(|at| text.after(at)) {
                let value = match default.is(0, TK_LP) {
                    true => Weight::with_columns_of(0, default.parenthesised()),
                    false => Weight::value(default.name(0).len() as u64),
                };
                // Readers give an added column's default to rows. Any other travels in the write.
                weights.push(if *is_added { value } else { unstored(value) });
            }
        }
        for index in self.indexes.iter().map(SchemaSource::whole) {
            let terms = index.parenthesised();
            let stored = terms.items().into_iter().map(|it| Weight::of(it, &column));
            // Even an index of a constant has an entry for each row.
            weights.extend(stored.map(|it| it.or(Weight::value(bytes))));
            weights.push(unstored(Weight::of(
                index.after(terms.tokens.len() + 1),
                &column,
            )));
        }
        // Each reference may need an index of the library's.
        let referencing = self.table.foreign_keys.iter().flat_map(|it| &it.columns);
        weights.extend(referencing.map(|_| Weight::value(bytes)));
        weights.into_iter().fold(Weight::default(), Weight::and)
    }
}

fn expanded(formula: Statement, formulas: &BTreeMap<String, Statement>, bytes: u64) -> Weight {
    Weight::of(formula, &|name| match formulas.get(name) {
        Some(formula) => expanded(*formula, formulas, bytes),
        None => Weight::value(bytes),
    })
}
