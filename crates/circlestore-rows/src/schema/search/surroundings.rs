//! What decides a trigger's entry in a search index, beside the statement that inserts it.
//!
//! A device runs that statement by itself, and later. So it must be told on which condition the trigger gets there, and must
//! fail where the entry depends on something that it cannot follow.

use sqlite3_parser::lexer::sql::TokenType::*;

use super::feeds::qualified_by;
use crate::schema::parse::statement::Statement;

/// The part of a trigger that comes before one of its statements.
#[derive(Clone, Copy)]
pub(super) struct Surroundings<'a> {
    pub(super) is_after_insert: bool,
    pub(super) condition: Option<Statement<'a>>,
    pub(super) earlier: &'a [Statement<'a>],
}

/// The conditions that an `OR` or else an `AND` joins, or the one that follows a `NOT`, with that word. `None` if it cannot be split.
fn operands_of(condition: Statement<'_>) -> Option<(&'static str, Vec<Statement<'_>>)> {
    if condition.is(0, TK_LP)
        && condition.parenthesised().tokens.len() + 2 == condition.tokens.len()
    {
        return operands_of(condition.parenthesised());
    }
    let has = |kind| condition.outermost(kind).next().is_some();
    if [TK_BETWEEN, TK_CASE, TK_SELECT].into_iter().any(has) {
        return None;
    }
    let joins = [(TK_OR, "OR"), (TK_AND, "AND")];
    let Some((kind, word)) = joins.into_iter().find(|it| has(it.0)) else {
        return (condition.is(0, TK_NOT)).then(|| ("NOT", vec![condition.after(0)]));
    };
    let (mut start, ends) = (0, condition.outermost(kind).chain([condition.tokens.len()]));
    let operands = ends.map(|end| condition.slice(std::mem::replace(&mut start, end + 1)..end));
    Some((word, operands.collect()))
}

/// The parts of a condition that cannot be split.
fn terms_of(condition: Statement<'_>) -> Vec<Statement<'_>> {
    match operands_of(condition) {
        Some((_, operands)) => operands.into_iter().flat_map(terms_of).collect(),
        None => vec![condition],
    }
}

/// The condition with each term that reads `old` taken as `assumed`, and each other as `spell` gives it.
pub(super) fn without_changes(
    condition: Statement,
    assumed: bool,
    spell: &mut impl FnMut(Statement) -> String,
) -> String {
    match operands_of(condition) {
        Some(("NOT", operand)) => format!("(NOT {})", without_changes(operand[0], !assumed, spell)),
        Some((word, operands)) => {
            let operands = operands
                .into_iter()
                .map(|it| without_changes(it, assumed, spell));
            format!("({})", Vec::from_iter(operands).join(&format!(" {word} ")))
        }
        None if qualified_by(condition, "old").next().is_some() => u8::from(assumed).to_string(),
        None => format!("({})", spell(condition)),
    }
}

/// Whether a term that is about a change may also ask something of the new row alone.
fn hides_a_requirement(term: Statement) -> bool {
    let [old, new] = ["old", "new"].map(|it| qualified_by(term, it).count());
    let is_compound = [TK_AND, TK_OR, TK_CASE]
        .into_iter()
        .any(|it| term.find(it).is_some());
    let has_a_constant = [TK_STRING, TK_INTEGER]
        .into_iter()
        .any(|it| term.outermost(it).next().is_some());
    old > 0 && is_compound && (new > old || new > 0 && has_a_constant)
}

fn ignores(text: Statement) -> bool {
    (0..text.tokens.len()).any(|at| text.is(at, TK_RAISE) && text.is(at + 2, TK_IGNORE))
}

/// The `c` of `SELECT RAISE(IGNORE) WHERE c`, or of `SELECT CASE WHEN c THEN RAISE(IGNORE) END`.
fn exit_of(text: Statement<'_>) -> Option<Statement<'_>> {
    let then = text.tokens.len().checked_sub(6)?;
    if text.is(1, TK_RAISE) && text.is(5, TK_WHERE) {
        Some(text.after(5))
    } else {
        let is_a_case = text.is(1, TK_CASE) && text.is(2, TK_WHEN) && text.is(then + 1, TK_RAISE);
        (is_a_case && text.outermost(TK_THEN).eq([then])).then(|| text.slice(3..then))
    }
}

/// The place of each call of a function that has no arguments.
pub(super) fn calls(text: Statement, function: &str) -> impl Iterator<Item = usize> {
    (0..text.tokens.len()).filter(move |&at| {
        text.is(at + 1, TK_LP)
            && text.is(at + 2, TK_RP)
            && text.name(at).eq_ignore_ascii_case(function)
    })
}

impl<'a> Surroundings<'a> {
    /// The terms of the trigger's `WHEN`, and of its [exits](Self::exits).
    fn terms(&self) -> impl Iterator<Item = Statement<'a>> {
        (self.condition.into_iter().chain(self.exits())).flat_map(terms_of)
    }

    /// Those that ask something of the row. A term that reads `old` is about a change.
    pub(super) fn requirements(&self) -> Vec<Statement<'a>> {
        (self.terms())
            .filter(|it| qualified_by(*it, "old").next().is_none())
            .collect()
    }

    /// The conditions on which the trigger ends early.
    pub(super) fn exits(&self) -> impl Iterator<Item = Statement<'a>> {
        let exits = self.earlier.iter().filter(|it| ignores(**it));
        exits.filter_map(|it| exit_of(*it))
    }

    /// Whether `last_insert_rowid()` is still that of the trigger's row.
    pub(super) fn has_its_rows_number(&self) -> bool {
        self.is_after_insert && self.earlier.iter().all(|it| it.find(TK_INTO).is_none())
    }

    /// Whether a statement that inserts these `rows` gives the same whenever it is run.
    pub(super) fn can_be_repeated(&self, rows: Statement) -> bool {
        let uses = |function| {
            self.condition
                .iter()
                .chain([&rows])
                .any(|it| calls(*it, function).next().is_some())
        };
        !uses("changes")
            && !self.terms().any(hides_a_requirement)
            && !uses("total_changes")
            && (self.has_its_rows_number() || !uses("last_insert_rowid"))
            && self
                .earlier
                .iter()
                .all(|it| !ignores(*it) || exit_of(*it).is_some())
    }
}
