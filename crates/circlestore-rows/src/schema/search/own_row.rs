//! Recognising `SELECT … FROM table WHERE id = new.id`, in which the mention of the table is of the trigger's own row.
//!
//! Any other mention may read other rows, so that a change to one of them compares the whole index.

use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{Rowid, Table, parse::statement::Statement};

/// Whether one of the query's own tables is `table`, and its WHERE matches that by the whole key of `new`.
pub(super) fn selects_own_row(query: Statement, table: &Table) -> bool {
    let is_involved = [TK_UNION, TK_EXCEPT, TK_INTERSECT]
        .into_iter()
        .any(|it| query.outermost(it).next().is_some());
    let Some(start) = query
        .outermost(TK_WHERE)
        .next()
        .filter(|_| query.is(0, TK_SELECT) && !is_involved)
    else {
        return false;
    };
    let terms = conjuncts(query.after(start));
    let mentions = query.outermost(TK_FROM).chain(query.outermost(TK_JOIN));
    let mut mentions = mentions.map(|at| query.skip_schema(at + 1));
    mentions.any(|at| {
        let alias = at + 1 + usize::from(query.is(at + 1, TK_AS));
        let called = query.name(if query.is(alias, TK_ID) { alias } else { at });
        let matches = |column: &str| terms.iter().any(|&it| equates(it, &called, column));
        let mut key = table
            .primary_key
            .iter()
            .map(|it| (&table.columns[it.column], it.collation));
        let has_a_rowid = table.rowid != Rowid::Without && table.column_named("rowid").is_none();
        query.name(at).eq_ignore_ascii_case(&table.name)
            && (has_a_rowid && matches("rowid")
                || key.all(|(it, collation)| it.collation == collation && matches(&it.name)))
    })
}

/// The terms that a WHERE certainly requires.
fn conjuncts(rest: Statement) -> Vec<Statement> {
    let ends = [TK_GROUP, TK_ORDER, TK_LIMIT].map(|it| rest.outermost(it).next());
    let filter = rest.slice(
        0..ends
            .into_iter()
            .flatten()
            .min()
            .unwrap_or(rest.tokens.len()),
    );
    if [TK_OR, TK_BETWEEN, TK_CASE]
        .into_iter()
        .any(|it| filter.outermost(it).next().is_some())
    {
        return Vec::new();
    }
    let starts = [0]
        .into_iter()
        .chain(filter.outermost(TK_AND).map(|at| at + 1));
    let ends = filter.outermost(TK_AND).chain([filter.tokens.len()]);
    starts
        .zip(ends)
        .map(|(start, end)| filter.slice(start..end))
        .collect()
}

/// Whether the term is `column = new.column`, either way round. The column may be qualified by what its table is `called`.
fn equates(term: Statement, called: &str, column: &str) -> bool {
    let Some(at) = term.find(TK_EQ) else {
        return false;
    };
    let is_of = |side: Statement, row: Option<&str>| {
        let name = side.skip_schema(0);
        side.tokens.len() == name + 1
            && side.name(name).eq_ignore_ascii_case(column)
            && row.map_or(name == 0 && side.is_column(0), |it| {
                name > 0 && side.name(0).eq_ignore_ascii_case(it)
            })
    };
    let (left, right) = (term.slice(0..at), term.after(at));
    [(left, right), (right, left)]
        .into_iter()
        .any(|(own, new)| (is_of(own, None) || is_of(own, Some(called))) && is_of(new, Some("new")))
}
