//! Reads a table's primary key, UNIQUE constraints and indexes.

use std::collections::BTreeSet;

use sqlite3_parser::ast::{Expr, Literal, SortedColumn};

use super::{
    expression::{bare, column_name},
    statement::unquote,
    table::{TableReader, collation_named},
};
use crate::schema::{
    ColumnId, KeyColumn, Table,
    check::nulling::Outcomes,
    draft::{DraftIndex, IndexOrigin},
    problem::Problem,
};

impl TableReader<'_> {
    pub fn add_primary_key(&mut self, at: usize, terms: Vec<&Expr>) {
        let index = self.read_index(at, IndexOrigin::PrimaryKey, true, terms, None);
        if index.inputs.len() < index.terms.len() {
            self.refuse(at, None, Problem::RepeatedKeyColumn);
        }
        self.draft.table.primary_key = index.columns().collect();
        for key in index.columns() {
            let column = &mut self.draft.table.columns[key.column];
            (column.not_null, column.immutable) = (true, true);
        }
        self.draft.indexes.push(index);
    }

    pub fn add_key(&mut self, at: usize, origin: IndexOrigin, terms: Vec<&Expr>) {
        let index = self.read_index(at, origin, true, terms, None);
        self.draft.indexes.push(index);
    }

    pub fn add_index(
        &mut self,
        at: usize,
        origin: IndexOrigin,
        unique: bool,
        terms: &[SortedColumn],
        filter: Option<&Expr>,
    ) {
        let index = self.read_index(
            at,
            origin,
            unique,
            terms.iter().map(|term| &term.expr).collect(),
            filter,
        );
        // Every reader has the store's rows, and so finds the same duplicates among them.
        let could_fail_unseen = index.fallible || unique && self.draft.is_in_circles();
        if could_fail_unseen && self.draft.table.since < self.position {
            self.refuse(at, None, Problem::IndexCouldFail);
        }
        self.draft.indexes.push(index);
    }

    fn read_index(
        &mut self,
        at: usize,
        origin: IndexOrigin,
        unique: bool,
        written: Vec<&Expr>,
        filter: Option<&Expr>,
    ) -> DraftIndex {
        let terms: Vec<_> = written
            .iter()
            .map(|term| key_column(&self.draft.table, term))
            .collect();
        let expressions = written
            .iter()
            .zip(&terms)
            .filter(|(_, term)| term.is_none())
            .map(|(expr, _)| *expr);
        let facts = self.examine(at, expressions.chain(filter));

        // A row with a NULL term, or outside the filter, claims nothing.
        let could_collide = |column: ColumnId| {
            let nulled = |expr| Outcomes::when_null(&self.draft.table.columns[column].name, expr);
            !written.iter().any(|term| nulled(term).is_null())
                && filter.is_none_or(|expr| nulled(expr).can_be_true())
        };
        let needs = facts
            .inputs
            .iter()
            .copied()
            .filter(|&column| facts.fallible || unique && could_collide(column));
        let needs: BTreeSet<_> = needs.collect();
        let inputs = terms
            .iter()
            .flatten()
            .map(|key| key.column)
            .chain(facts.inputs)
            .collect();
        DraftIndex {
            at,
            origin,
            unique,
            terms,
            partial: filter.is_some(),
            fallible: facts.fallible,
            inputs,
            needs,
        }
    }
}

/// The column, unless the term is an expression.
fn key_column(table: &Table, term: &Expr) -> Option<KeyColumn> {
    let (mut term, mut collations) = (bare(term), Vec::new());
    while let Expr::Collate(inner, name) = term {
        collations.push(collation_named(name));
        term = bare(inner);
    }
    let name = match term {
        // Here SQLite reads a string as a name, under one COLLATE at most.
        Expr::Literal(Literal::String(text)) if collations.len() <= 1 => unquote(text),
        other => column_name(other)?,
    };
    let column = table.column_named(&name)?;
    Some(KeyColumn {
        column,
        collation: collations
            .first()
            .copied()
            .unwrap_or(table.columns[column].collation),
    })
}
