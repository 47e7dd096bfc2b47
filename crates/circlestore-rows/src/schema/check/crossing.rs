//! Whether a trigger may carry something from one audience's rows to another's.
//!
//! SQLite reports which tables and columns a trigger reads and writes, but not which rows. So any
//! trigger that SQLite says writes a circle table is taken to cross, unless its text has one of the few
//! forms that cannot.

use std::collections::BTreeSet;

use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{
    Table, TableId,
    draft::{DeclaredSchema, Trigger},
    parse::{source::SchemaSource, statement::Statement},
    rewrite::Insert,
    trigger::condition_and_body,
};

/// `None` if it cannot cross. Otherwise the tables that it names other than to write them.
pub(in crate::schema) fn tables_searched_across(
    trigger: &Trigger,
    draft: &DeclaredSchema,
) -> Option<BTreeSet<TableId>> {
    let source = SchemaSource::new(&trigger.sql);
    let (condition, body) =
        condition_and_body(source.whole()).unwrap_or((None, vec![source.whole()]));
    let texts = || condition.iter().chain(&body).copied();
    let reading = Reading {
        draft,
        own: draft
            .position_of(&trigger.target)
            .and_then(|it| audience_column(&draft.tables[it].table)),
    };
    let carries = |text: Statement| {
        let mut tokens = 0..text.tokens.len();
        !queries_in(text).is_empty()
            || has_other_sources(text)
            || tokens.any(|at| is_the_row(text, at))
    };
    if !texts().any(carries) || texts().all(|it| reading.stays(it)) {
        return None;
    }
    let searched = texts().flat_map(|text| {
        let names = (0..text.tokens.len())
            .filter(move |&at| text.may_name_a_table(at) && Some(at) != text.written_table());
        names.filter_map(move |at| draft.position_of(&text.name(at)))
    });
    Some(searched.map(|it| draft.tables[it].table.id).collect())
}

struct Reading<'d> {
    draft: &'d DeclaredSchema,
    /// The audience column of the trigger's table.
    own: Option<&'d str>,
}

impl Reading<'_> {
    /// Whether all the circles' rows that it reads or writes are in the audience of the trigger's row.
    fn stays(&self, text: Statement) -> bool {
        let has_tied_target =
            text.written_table()
                .is_none_or(|at| match text.outermost(TK_INTO).next() {
                    Some(into) => self.inserts_beside_the_row(&Insert::after(text, into)),
                    None => self.is_tied(text, at),
                });
        let is_tied = |query: Statement| {
            let mut froms = query.outermost(TK_FROM);
            let is_compound = [TK_UNION, TK_EXCEPT, TK_INTERSECT]
                .iter()
                .any(|&it| query.outermost(it).next().is_some());
            !is_compound
                && froms.all(|from| {
                    let is_alone = matches!(query.kind(from + 2), TK_WHERE | TK_EOF);
                    is_alone
                        && self.draft.position_of(&query.name(from + 1)).is_some()
                        && self.is_tied(query, from + 1)
                })
        };
        has_tied_target
            && !has_other_sources(text)
            && text.find(TK_WITH).is_none()
            && queries_in(text).into_iter().all(is_tied)
    }

    fn inserts_beside_the_row(&self, insert: &Insert) -> bool {
        let Some(table) = self.circle_table(&insert.table) else {
            return true;
        };
        let names = insert
            .column_names()
            .unwrap_or_else(|| table.unlisted_insert_columns());
        let is_audience =
            |name: &String| audience_column(table).is_some_and(|it| it.eq_ignore_ascii_case(name));
        let value = names.iter().position(is_audience).zip(insert.only_row());
        value.is_some_and(|(place, values)| {
            values
                .get(place)
                .is_some_and(|it| self.is_own_audience(*it))
        })
    }

    /// Whether the statement's WHERE keeps the table that is named at `at` to the row's audience.
    fn is_tied(&self, text: Statement, at: usize) -> bool {
        let Some(table) = self.circle_table(&text.name(at)) else {
            return true;
        };
        let Some(filter) = text.outermost(TK_WHERE).next().map(|it| text.after(it)) else {
            return false;
        };
        let end = [TK_GROUP, TK_HAVING, TK_ORDER, TK_LIMIT]
            .iter()
            .filter_map(|&it| filter.outermost(it).next())
            .min();
        let filter = filter.slice(0..end.unwrap_or(filter.tokens.len()));
        // With any of these, an AND need not divide the condition into parts that must all hold.
        if [TK_OR, TK_BETWEEN, TK_CASE]
            .iter()
            .any(|&it| filter.outermost(it).next().is_some())
        {
            return false;
        }
        let is_its_audience = |side: Statement| {
            let name = side.skip_schema(0);
            side.tokens.len() == name + 1
                && side.is_column(name)
                && (name == 0
                    || side.name(0).eq_ignore_ascii_case(&table.name) && !is_the_row(side, 0))
                && audience_column(table)
                    .is_some_and(|it| it.eq_ignore_ascii_case(&side.name(name)))
        };
        let mut start = 0;
        let ends = filter.outermost(TK_AND).chain([filter.tokens.len()]);
        ends.map(|end| filter.slice(std::mem::replace(&mut start, end + 1)..end))
            .any(|term| {
                term.find(TK_EQ).is_some_and(|equals| {
                    let (left, right) = (term.slice(0..equals), term.after(equals));
                    is_its_audience(left) && self.is_own_audience(right)
                        || is_its_audience(right) && self.is_own_audience(left)
                })
            })
    }

    fn is_own_audience(&self, text: Statement) -> bool {
        text.tokens.len() == 3
            && is_the_row(text, 0)
            && self
                .own
                .is_some_and(|it| it.eq_ignore_ascii_case(&text.name(2)))
    }

    fn circle_table(&self, name: &str) -> Option<&Table> {
        let table = self
            .draft
            .position_of(name)
            .map(|it| &self.draft.tables[it].table);
        table.filter(|it| it.audience.is_some())
    }
}

fn audience_column(table: &Table) -> Option<&str> {
    table
        .audience
        .map(|it| table.columns[it.column].name.as_str())
}

/// Whether the token is the `new` or the `old` before a column.
fn is_the_row(text: Statement, at: usize) -> bool {
    text.is(at + 1, TK_DOT)
        && ["new", "old"]
            .iter()
            .any(|it| it.eq_ignore_ascii_case(&text.name(at)))
}

/// Whether it reads a table without a SELECT, by `IN table` or `UPDATE … FROM`.
fn has_other_sources(text: Statement) -> bool {
    text.has_in_table() || text.is(0, TK_UPDATE) && text.outermost(TK_FROM).next().is_some()
}

/// Each SELECT, up to the parenthesis that closes it.
fn queries_in(text: Statement) -> Vec<Statement> {
    let depths: Vec<_> = text.depths().collect();
    let selects = depths.iter().filter(|(at, _)| text.is(*at, TK_SELECT));
    let query = |&(start, depth): &(usize, usize)| {
        let end = depths[start..].iter().find(|it| it.1 < depth);
        text.slice(start..end.map_or(depths.len(), |it| it.0))
    };
    selects.map(query).collect()
}
