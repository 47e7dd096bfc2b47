//! What decides a trigger's entry in a search index, beside the statement that inserts it.
//!
//! A device runs that statement by itself, and later. So it must be told on which condition the trigger gets there, and must
//! fail where the entry depends on something that it cannot follow.

use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::parse::statement::Statement;

/// The part of a trigger that comes before one of its statements.
#[derive(Clone, Copy)]
pub(super) struct Surroundings<'a> {
    pub(super) is_on_insert: bool,
    pub(super) is_after_insert: bool,
    pub(super) condition: Option<Statement<'a>>,
    pub(super) earlier: &'a [Statement<'a>],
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
    /// The trigger's `WHEN` is true, and it has not ended early. Each expression comes with the test that it must pass.
    pub(super) fn requirements(&self) -> impl Iterator<Item = (Statement<'a>, &'static str)> {
        let exits = self.earlier.iter().filter(|it| ignores(**it));
        let exits = exits.filter_map(|it| Some((exit_of(*it)?, "IS NOT true")));
        (self.condition.map(|it| (it, "IS true")).into_iter()).chain(exits)
    }

    /// All of them as SQL, with each expression as `spell` gives it.
    pub(super) fn condition_sql(&self, mut spell: impl FnMut(Statement) -> String) -> String {
        let terms = (self.requirements()).map(|(it, test)| format!(" AND ({}) {test}", spell(it)));
        format!("1{}", String::from_iter(terms))
    }

    /// Whether some rows may have no entry.
    pub(super) fn is_conditional(&self) -> bool {
        self.requirements().next().is_some()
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
        self.is_on_insert
            && !uses("changes")
            && !uses("total_changes")
            && (self.has_its_rows_number() || !uses("last_insert_rowid"))
            && self
                .earlier
                .iter()
                .all(|it| !ignores(*it) || exit_of(*it).is_some())
    }
}
