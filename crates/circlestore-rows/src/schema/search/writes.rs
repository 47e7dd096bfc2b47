//! What becomes of a statement that writes to a search index.
//!
//! If tables feed the index, the library keeps it, and the statement does nothing. If none does, the
//! index is the only home of its text. The statement then writes a synced table, which feeds it.

use std::borrow::Cow;

use sqlite3_parser::lexer::sql::TokenType::*;

use super::SearchPlan;
use crate::schema::{
    ROWID, Rowid, Table,
    parse::{source::SchemaSource, statement::Statement},
    quote,
    rewrite::{Insert, Replacements, mentions},
    trigger,
};

/// The app's statements without writes to these indexes. `any_table` is one that exists.
pub(in crate::schema) fn in_statements<'s>(
    sql: &'s str,
    plans: &[SearchPlan],
    any_table: &Table,
) -> Cow<'s, str> {
    if !plans.iter().any(|plan| plan.is_mentioned_in(sql)) {
        return sql.into();
    }
    let (source, mut replacements) = (SchemaSource::new(sql), Replacements::default());
    for statement in source.statements() {
        if redirect(statement, plans, &mut replacements) == Outcome::Needless {
            // It still takes its parameters, so that the next statement gets its own.
            let parameters = (0..statement.tokens.len())
                .filter(|&index| statement.is(index, TK_VARIABLE))
                .map(|index| statement.slice(index..index + 1).text());
            let nothing = format!(
                "DELETE FROM {} WHERE NULL IN (NULL{})",
                quote(&any_table.name),
                parameters.flat_map(|it| [", ", it]).collect::<String>()
            );
            replacements.replace(statement.span(), format!("{nothing} AND NOT 1"));
        }
    }
    replacements.apply(sql)
}

/// A migration's write to an index that nothing feeds, as one to the table that has its rows.
pub(in crate::schema) fn in_migration(sql: &str, plan: SearchPlan) -> String {
    let (source, mut replacements) = (SchemaSource::new(sql), Replacements::default());
    redirect(source.whole(), &[plan], &mut replacements);
    replacements.apply(sql).into_owned()
}

/// A trigger without writes to these indexes. `None` if nothing is left of it.
pub(in crate::schema) fn in_trigger(sql: &str, plans: &[SearchPlan]) -> Option<String> {
    if !plans.iter().any(|plan| plan.is_mentioned_in(sql)) {
        return Some(sql.to_owned());
    }
    let (source, mut replacements) = (SchemaSource::new(sql), Replacements::default());
    let (_, body) = trigger::condition_and_body(source.whole())?;
    let mut does_anything = false;
    for statement in body {
        match redirect(statement, plans, &mut replacements) {
            Outcome::Needless => replacements.replace(statement.span(), "SELECT 1"),
            Outcome::Runs => does_anything = true,
        }
    }
    does_anything.then(|| replacements.apply(sql).into_owned())
}

impl SearchPlan {
    /// It may be true of a text that does not use the index.
    pub(crate) fn is_mentioned_in(&self, sql: &str) -> bool {
        is_mentioned(&self.name, sql)
    }
}

/// Whether this index's name stands in `sql` where a table's can. It is slower than [`is_mentioned`].
pub(crate) fn is_named(index: &str, sql: &str) -> bool {
    let source = SchemaSource::new(sql);
    let text = source.whole();
    (0..text.tokens.len())
        .any(|at| text.may_name_a_table(at) && text.name(at).eq_ignore_ascii_case(index))
}

/// Whether `sql` may name this index.
pub(crate) fn is_mentioned(index: &str, sql: &str) -> bool {
    // A quote in a name is written twice.
    let mut pieces = index.split(['"', '\'', '`']);
    pieces.all(|piece| piece.is_empty() || mentions(sql, piece))
}

#[derive(PartialEq)]
enum Outcome {
    Runs,
    Needless,
}

fn redirect(
    statement: Statement,
    plans: &[SearchPlan],
    replacements: &mut Replacements,
) -> Outcome {
    let Some(target) = statement.written_table() else {
        return Outcome::Runs;
    };
    let name = statement.name(target);
    let Some(plan) = plans.iter().find(|it| it.name.eq_ignore_ascii_case(&name)) else {
        return Outcome::Runs;
    };
    let Some(table) = plan.own_rows.as_deref().map(quote) else {
        return Outcome::Needless;
    };
    let insert = statement.outermost(TK_INTO).next();
    let insert = insert.map(|into| Insert::after(statement, into));
    if let Some(delete) = insert.as_ref().and_then(|it| command(it, &table)) {
        replacements.replace(statement.span(), delete);
        return Outcome::Runs;
    }
    // Inside parentheses or an INSERT's query, these names may mean the index or another table.
    let end = insert.map_or(statement.span().end, |it| it.rows.at());
    let has_docid = plan
        .columns
        .iter()
        .any(|it| it.eq_ignore_ascii_case("docid"));
    let is_insert = end < statement.span().end;
    for (index, depth) in statement.depths() {
        let (token, word) = (statement.slice(index..index + 1), statement.name(index));
        if token.at() >= end || depth > usize::from(is_insert) {
            continue;
        } else if index == target
            || statement.is(index + 1, TK_DOT) && word.eq_ignore_ascii_case(&name)
        {
            replacements.replace(token.span(), &table);
        } else if !has_docid && statement.is_column(index) && word.eq_ignore_ascii_case("docid") {
            replacements.replace(token.span(), ROWID);
        }
    }
    Outcome::Runs
}

/// An INSERT that names the index as a column is a command to it. `delete` and `delete-all` remove
/// rows, and the others only tune or check the index.
fn command(insert: &Insert<'_>, table: &str) -> Option<String> {
    let names = insert.column_names()?;
    let command = names
        .iter()
        .position(|it| it.eq_ignore_ascii_case(&insert.table))?;
    let columns: Vec<_> = (0..names.len()).map(|at| format!("c{at}")).collect();
    let (columns, rows) = (columns.join(", "), insert.rows.text());
    let select = |result: &str, word: &str| {
        format!(
            "(WITH c ({columns}) AS ({rows}) SELECT {result} FROM c WHERE c{command} = '{word}')"
        )
    };
    let condition = match names.iter().position(|it| Rowid::is_name(it)) {
        Some(rowid) => format!("{ROWID} IN {}", select(&format!("c{rowid}"), "delete")),
        None => format!("EXISTS {}", select("1", "delete-all")),
    };
    Some(format!("DELETE FROM {table} WHERE {condition}"))
}
