//! A circle table that has been renamed to the name of a view of its rows.
//!
//! An app may publish what it reads from a view that shows only some of a circle's rows or columns. If the table
//! took that name, the same statement would read the rest. The fold accepts such a migration, since logs may have
//! one. So the admin's device refuses to queue it, and every device refuses the statements that have the name.

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::*;

use super::reseeding::has_name;
use crate::schema::{
    Column, Schema, SchemaErrors, Table,
    parse::{source::SchemaSource, statement::Statement},
    problem::Problem,
    report::ProblemReport,
};

/// The names that have passed to a circle table from a view which may have shown less, and still show that table.
pub(crate) struct ReplacedViews(BTreeSet<String>);

impl ReplacedViews {
    pub(crate) fn of(schema: &Schema) -> Self {
        let mut found = BTreeSet::new();
        for table in
            (schema.tables.iter()).filter(|it| it.audience.is_some() && it.past.dropped.is_none())
        {
            let names = table.past.former_names().chain([&*table.name]);
            let taken = names.filter(|it| has_replaced_a_view(schema, table, it));
            found.extend(taken.map(str::to_ascii_lowercase));
        }
        Self(found)
    }

    /// One that the text has as a word, whatever it means there.
    pub(crate) fn named_in(&self, sql: &str) -> Option<String> {
        let is_named = |name: &&String| has_name(SchemaSource::new(sql).whole(), name);
        self.0.iter().find(is_named).cloned()
    }
}

impl Schema {
    /// Checks the latest migration, whose text is `ddl` and which was made on top of `before`.
    pub(crate) fn check_replaces_no_view(
        &self,
        before: &Self,
        ddl: &str,
    ) -> Result<(), SchemaErrors> {
        let (earlier, mut report) = (ReplacedViews::of(before).0, ProblemReport::default());
        for name in ReplacedViews::of(self).0 {
            if !earlier.contains(&name) {
                report.add(0, Problem::ReplacesViewOfCircles(name));
            }
        }
        report.conclude(ddl)
    }
}

fn has_replaced_a_view(schema: &Schema, table: &Table, name: &str) -> bool {
    let has_it = |at: Position| at >= table.since && table.name_at(at).eq_ignore_ascii_case(name);
    let history = schema.history();
    // A table that has had the name from its start has no rows from the time of such a view.
    let Some(taken) = (history.iter().position(|it| has_it(it.0))).filter(|_| !has_it(table.since))
    else {
        return false;
    };
    let has_a_view =
        |texts: &[(Position, String)],
         counts: &dyn Fn(Position, Statement, &[Statement]) -> bool| {
            texts.iter().any(|(at, text)| {
                let source = SchemaSource::new(text);
                let statements = source.statements();
                statements.iter().enumerate().any(|(index, it)| {
                    let later = &statements[index + 1..];
                    definition_of_view(*it, name).is_some_and(|view| counts(*at, view, later))
                })
            })
        };
    let may_show_less = |at: Position, view: Statement, later: &[Statement]| {
        at < table.since || !selects_all_of(view, later, table, at, history[taken].0)
    };
    // If the table has been renamed again, a view may stand in for it.
    has_a_view(&history[..taken], &may_show_less)
        && (table.name.eq_ignore_ascii_case(name) || has_a_view(&history[taken..], &|_, _, _| true))
}

/// What follows the name, if the statement creates a view of that name.
fn definition_of_view<'a>(statement: Statement<'a>, name: &str) -> Option<Statement<'a>> {
    let view = (1..=2).find(|&at| statement.is(0, TK_CREATE) && statement.is(at, TK_VIEW))?;
    let at = statement.skip_schema(view + if statement.is(view + 1, TK_IF) { 4 } else { 1 });
    (statement.name(at).eq_ignore_ascii_case(name)).then(|| statement.after(at))
}

/// Whether a view that was defined `at` one position has shown every row and column until the table has `taken` its name.
/// `later` is the rest of the view's migration.
fn selects_all_of(
    definition: Statement,
    later: &[Statement],
    table: &Table,
    at: Position,
    taken: Position,
) -> bool {
    let Some(from) = definition.find(TK_FROM) else {
        return false;
    };
    let name = definition.skip_schema(from + 1);
    let is_plain = definition.is(0, TK_AS)
        && definition.is(1, TK_SELECT)
        && definition.tokens.len() == name + 1
        && (definition.name(name)).eq_ignore_ascii_case(&table.name_at(at));

    let columns = table.columns.iter().enumerate().filter(|(id, it)| {
        it.since < taken
            && it.past.dropped.is_none_or(|dropped| dropped > at)
            && Some(*id) != table.hidden_key()
    });
    let columns = Vec::from_iter(columns.map(|(_, it)| it));
    let is_named = |(item, column): (&Statement, &&Column)| {
        item.tokens.len() == 1
            && item.is_column(0)
            && !item.is(0, TK_CTIME_KW)
            && column.since <= at
            && item.name(0).eq_ignore_ascii_case(&column.name_at(at))
    };
    let listed = definition.slice(2..from).items();
    let is_a_star = from == 3 && definition.is(2, TK_STAR);
    // The columns' names are known only as of the migration's end. Before an ALTER, a name in double
    // quotes may have been no column's, and SQLite then turns it into a string for good.
    let is_a_whole_list = !later.iter().any(|it| it.is(0, TK_ALTER))
        && listed.len() == columns.len()
        && listed.iter().zip(&columns).all(is_named);
    is_plain && (is_a_star || is_a_whole_list)
}
