//! What a trigger's condition says of a row, to a device that has no `old`.
//!
//! An UPDATE trigger is taken to have fired for a row that is as the trigger asks of `new`. That covers a test of whether
//! something has changed, and a test of where a column came from beside one of where it is now. Any other use of `old`
//! is about a past that the row does not show.

use std::collections::BTreeSet;

use sqlite3_parser::lexer::sql::{TokenType, TokenType::*};

use super::feeds::qualified_by;
use crate::schema::parse::statement::Statement;

/// With each `NOT` moved down to the terms.
pub(super) enum Condition<'a> {
    All(Vec<Self>),
    Any(Vec<Self>),
    Term(Statement<'a>, Wanted),
}

/// The values with which a condition lets the trigger go on.
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    pub(super) value: bool,
    pub(super) or_null: bool,
}

type Columns = BTreeSet<String>;

impl<'a> Condition<'a> {
    pub(super) fn of(text: Statement<'a>, wanted: Wanted) -> Self {
        let text = unwrapped(text);
        for (join, needs_all) in [(TK_OR, !wanted.value), (TK_AND, wanted.value)] {
            let operands = split(text, join);
            if operands.len() > 1 {
                let operands = operands.into_iter().map(|it| Self::of(it, wanted));
                return match needs_all {
                    true => Self::All(operands.collect()),
                    false => Self::Any(operands.collect()),
                };
            }
        }
        let value = !wanted.value;
        match text.is(0, TK_NOT) {
            true => Self::of(text.after(0), Wanted { value, ..wanted }),
            false => Self::Term(text, wanted),
        }
    }

    pub(super) fn terms(&self) -> Vec<Statement<'a>> {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().flat_map(Self::terms).collect(),
            Self::Term(text, _) => vec![*text],
        }
    }

    /// As SQL, in which each term about the row's past is taken as `unknown`. `spell` gives those about `new` alone.
    pub(super) fn sql(&self, unknown: bool, spell: &mut impl FnMut(Statement) -> String) -> String {
        self.sql_beside(&Columns::new(), unknown, spell)
    }

    pub(super) fn depends_on_the_past(&self) -> bool {
        let [least, most] = [false, true].map(|it| self.sql(it, &mut |_| String::new()));
        least != most
    }

    /// The rest of the condition asks something of the new values of the `tested` columns.
    fn sql_beside(
        &self,
        tested: &Columns,
        unknown: bool,
        spell: &mut impl FnMut(Statement) -> String,
    ) -> String {
        let (parts, word, tested) = match self {
            Self::All(parts) if parts.is_empty() => return "1".into(),
            Self::All(parts) => (parts, " AND ", tested | &self.tested_columns()),
            Self::Any(parts) => (parts, " OR ", tested.clone()),
            Self::Term(text, _) if reads(*text, "old") => {
                let is_covered = tests_only_for_change(*text) || tests_origin_of(*text, tested);
                return u8::from(is_covered || unknown).to_string();
            }
            Self::Term(text, Wanted { value, or_null }) => {
                let not = if *or_null { "NOT" } else { "" };
                return format!("({}) IS {not} {}", spell(*text), value != or_null);
            }
        };
        let parts = (parts.iter()).map(|it| it.sql_beside(&tested, unknown, spell));
        format!("({})", Vec::from_iter(parts).join(word))
    }

    /// The columns of whose new values it asks something, however it is met.
    fn tested_columns(&self) -> Columns {
        match self {
            Self::All(parts) => parts.iter().flat_map(Self::tested_columns).collect(),
            Self::Any(parts) => (parts.iter().map(Self::tested_columns))
                .reduce(|one, other| &one & &other)
                .unwrap_or_default(),
            Self::Term(text, _) if reads(*text, "old") => Columns::new(),
            Self::Term(text, _) => columns_of(*text, "new"),
        }
    }
}

pub(super) fn reads(text: Statement, row: &str) -> bool {
    qualified_by(text, row).next().is_some()
}

fn columns_of(text: Statement, row: &str) -> Columns {
    (qualified_by(text, row).map(|at| text.name(at + 2).to_ascii_lowercase())).collect()
}

/// Whether it reads the two rows only to ask whether something is the same in both.
pub(super) fn tests_only_for_change(term: Statement) -> bool {
    let compared = mirrored_mentions(term, &[TK_EQ, TK_NE, TK_IS]);
    reads(term, "old") && term.find(TK_SELECT).is_none() && compared == mentions(term)
}

/// Whether it asks only what these columns were, or whether they have risen or fallen.
fn tests_origin_of(term: Statement, columns: &Columns) -> bool {
    let compared = mirrored_mentions(term, &[TK_LT, TK_LE, TK_GT, TK_GE]);
    (!reads(term, "new") || compared == mentions(term))
        && term.find(TK_SELECT).is_none()
        && columns_of(term, "old").is_subset(columns)
}

fn mentions(text: Statement) -> usize {
    qualified_by(text, "old").count() + qualified_by(text, "new").count()
}

/// How many mentions of the rows are in such comparisons of an expression over `old` with the same one over `new`.
fn mirrored_mentions(term: Statement, comparisons: &[TokenType]) -> usize {
    let places = (0..term.tokens.len()).filter(|&at| comparisons.contains(&term.kind(at)));
    let sides = places.map(|at| {
        let is_in_the_operator =
            |it: &usize| matches!(term.kind(*it), TK_NOT | TK_DISTINCT | TK_FROM);
        let start = at + 1 + (at + 1..).take_while(is_in_the_operator).count();
        let before = operand_length(term, (0..at).rev(), [TK_RP, TK_LP]);
        let after = operand_length(term, start..term.tokens.len(), [TK_LP, TK_RP]);
        (
            term.slice(at - before..at),
            term.slice(start..start + after),
        )
    });
    let mirrored =
        sides.filter(|&(left, right)| is_mirrored(left, right) || is_mirrored(right, left));
    mirrored.map(|(left, _)| 2 * mentions(left)).sum()
}

/// How many of these tokens, which lead away from a comparison, are its operand.
fn operand_length(
    term: Statement,
    places: impl Iterator<Item = usize>,
    [open, close]: [TokenType; 2],
) -> usize {
    const BOUNDS: [TokenType; 9] = [
        TK_COMMA, TK_AND, TK_OR, TK_NOT, TK_CASE, TK_WHEN, TK_THEN, TK_ELSE, TK_END,
    ];
    let mut depth = 0_usize;
    let is_within = |&at: &usize| {
        let kind = keyword(term, at);
        let is_past = depth == 0 && (kind == close || BOUNDS.contains(&kind));
        depth = (depth + usize::from(kind == open)).saturating_sub(usize::from(kind == close));
        !is_past
    };
    places.take_while(is_within).count()
}

fn is_mirrored<'a>(old: Statement<'a>, new: Statement<'a>) -> bool {
    let [old, new] = [old, new].map(|side| match side.tokens.len().checked_sub(2) {
        Some(at) if side.is(at, TK_COLLATE) => side.slice(0..at),
        _ => side,
    });
    let is_same = |at| match old.is(at + 1, TK_DOT) {
        true => {
            old.name(at).eq_ignore_ascii_case("old") && new.name(at).eq_ignore_ascii_case("new")
        }
        false if old.is(at, TK_STRING) => old.name(at) == new.name(at),
        false => old.name(at).eq_ignore_ascii_case(&new.name(at)),
    };
    old.tokens.len() == new.tokens.len() && (0..old.tokens.len()).all(is_same)
}

/// A token's kind, but that whatever follows a dot is a name.
fn keyword(text: Statement, at: usize) -> TokenType {
    match text.is(at.wrapping_sub(1), TK_DOT) {
        true => TK_ID,
        false => text.kind(at),
    }
}

/// Without the parentheses around the whole, unless they are a subquery's.
fn unwrapped(mut text: Statement<'_>) -> Statement<'_> {
    while text.is(0, TK_LP)
        && text.parenthesised().tokens.len() + 2 == text.tokens.len()
        && !matches!(text.kind(1), TK_SELECT | TK_WITH | TK_VALUES)
    {
        text = text.parenthesised();
    }
    text
}

/// The pieces between each outermost `OR`, or `AND`, that is no part of a `CASE` or a `BETWEEN`.
fn split(text: Statement<'_>, join: TokenType) -> Vec<Statement<'_>> {
    let (mut pieces, mut start, mut cases, mut ranges) = (Vec::new(), 0, 0_usize, 0_usize);
    for (at, _) in text.depths().filter(|(_, depth)| *depth == 0) {
        match keyword(text, at) {
            TK_CASE => cases += 1,
            TK_END => cases = cases.saturating_sub(1),
            _ if cases > 0 => {}
            TK_BETWEEN => ranges += 1,
            TK_AND if ranges > 0 => ranges -= 1,
            kind if kind == join => {
                pieces.push(text.slice(std::mem::replace(&mut start, at + 1)..at));
            }
            _ => {}
        }
    }
    pieces.push(text.slice(start..text.tokens.len()));
    pieces
}
