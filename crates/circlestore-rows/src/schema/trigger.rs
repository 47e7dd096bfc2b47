//! Makes a trigger fire for the app's own SQL only. What it does there travels as row changes.

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::{self, *};

use super::{
    draft::Trigger,
    parse::{source::SchemaSource, statement::Statement},
    problem::Problem,
};

/// Reads a CREATE TRIGGER that SQLite has accepted.
pub(super) fn read(
    statement: Statement,
    name: String,
    since: Position,
) -> Result<Trigger, Problem> {
    let (target, event) = target_and_event(statement).ok_or(Problem::Unreadable)?;
    let header_end = if statement.is(target + 1, TK_FOR) {
        target + 4
    } else {
        target + 1
    };

    let begin = body_start(statement, header_end).ok_or(Problem::Unreadable)?;
    let header = statement.slice(0..header_end).text();
    let body = statement.slice(begin..statement.tokens.len()).text();
    let sql = match statement.slice(header_end + 1..begin).text() {
        "" => format!("{header} WHEN circlestore_in_app() {body}"),
        // Unlike AND, CASE promises not to evaluate the app's condition, which could raise an
        // error.
        condition => {
            format!("{header} WHEN CASE WHEN circlestore_in_app() THEN ({condition}) END {body}")
        }
    };
    Ok(Trigger {
        at: statement.at(),
        since,
        name,
        target: statement.name(target),
        event,
        sql,
    })
}

/// The index of the name of a trigger's table, and the word for the change that it waits for.
pub(super) fn target_and_event(trigger: Statement) -> Option<(usize, TokenType)> {
    let mut kinds = trigger.tokens.iter().map(|token| token.kind);
    let event = kinds.find(|kind| matches!(kind, TK_INSERT | TK_UPDATE | TK_DELETE))?;
    Some((trigger.skip_schema(trigger.find(TK_ON)? + 1), event))
}

/// Whether a trigger waits for an update of one of these columns of a table.
pub(super) fn waits_for_update(trigger: Statement, table: &str, columns: &[&str]) -> bool {
    let Some((target, TK_UPDATE)) = target_and_event(trigger) else {
        return false;
    };
    let is_listed = |at| (columns.iter()).any(|it| trigger.name(at).eq_ignore_ascii_case(it));
    let list = (1..target).find(|&at| trigger.is(at - 1, TK_UPDATE) && trigger.is(at, TK_OF));
    trigger.name(target).eq_ignore_ascii_case(table)
        && list.is_none_or(|of| (of + 1..target).any(is_listed))
}

/// The app's own condition and the statements of a trigger, as [`read`] has written it.
pub(super) fn condition_and_body(
    trigger: Statement,
) -> Option<(Option<Statement>, Vec<Statement>)> {
    let when = trigger.find(TK_WHEN)?;
    let begin = body_start(trigger, when)?;
    let guard = trigger.slice(when + 1..begin);
    let condition = (guard.find(TK_THEN)).map(|then| guard.after(then).parenthesised());
    let mut start = begin + 1;
    let ends = (start..trigger.tokens.len()).filter(|&index| trigger.is(index, TK_SEMI));
    let body = ends.map(|end| trigger.slice(std::mem::replace(&mut start, end + 1)..end));
    Some((condition, body.collect()))
}

/// A trigger that [`read`] has written, with another statement for its body.
pub(super) fn with_body(sql: &str, body: &str, keeps_condition: bool) -> Option<String> {
    let source = SchemaSource::new(sql);
    let trigger = source.whole();
    let when = trigger.find(TK_WHEN)?;
    let condition = match keeps_condition {
        true => trigger.slice(when + 1..body_start(trigger, when)?).text(),
        false => "circlestore_in_app()",
    };
    let header = trigger.slice(0..when).text();
    Some(format!("{header} WHEN {condition} BEGIN {body}; END"))
}

/// The index of the BEGIN that opens the body, at or after `from`.
pub(super) fn body_start(trigger: Statement, from: usize) -> Option<usize> {
    // BEGIN can also be a column's name, but is then not followed by the start of a statement.
    let opens_body = |&index: &usize| {
        let next = trigger.kind(index + 1);
        index >= from
            && matches!(
                next,
                TK_SELECT | TK_VALUES | TK_WITH | TK_INSERT | TK_REPLACE | TK_UPDATE | TK_DELETE
            )
    };
    trigger.outermost(TK_BEGIN).find(opens_body)
}
