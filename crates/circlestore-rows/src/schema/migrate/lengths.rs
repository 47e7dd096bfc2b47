//! Bounds the length of the values that one of a migration's queries handles, in the same way on every device.
//!
//! SQLite's own limit on lengths cannot do that. It lets a value pass if a buffer happens to have room for it,
//! which depends on the allocator, on the size of pages and on what else the connection holds.
//!
//! A value is stored, or is a literal, or comes from a function, or is several of those joined by `||`. So
//! the stored ones are measured beforehand, and what a function makes is measured as the query runs. The
//! rest is told from the text.

use std::collections::BTreeSet;

use sqlite3_parser::lexer::sql::TokenType::*;

use super::clock;
use crate::schema::parse::{source::SchemaSource, statement::Statement};

/// It notes the length of its argument, and returns it.
pub(crate) const MEASURE: &str = "circlestore_measured";

/// The functions whose result can be longer than any of their arguments, besides those of JSON.
const LENGTHENING: [&str; 14] = [
    "char",
    "concat",
    "concat_ws",
    "format",
    "group_concat",
    "hex",
    "printf",
    "quote",
    "replace",
    "strftime",
    "string_agg",
    "unistr_quote",
    "zeroblob",
    clock::FUNCTION,
];

/// What the text of a query says about the lengths of its values.
pub(crate) struct QueryLengths {
    /// The query, with a call of [`MEASURE`] around each call that can make a long value.
    pub measuring_sql: String,
    pub longest_literal: u64,
    /// The most values that `||` can join into one.
    pub joined: u64,
    /// Its words in lowercase. `None` if it can use a column without naming it.
    words: Option<BTreeSet<String>>,
}

impl QueryLengths {
    pub(crate) fn of(sql: &str) -> Self {
        let source = SchemaSource::new(sql);
        let text = source.whole();
        let indexes = 0..text.tokens.len();
        let words: BTreeSet<_> = indexes.clone().map(|at| word(text, at)).collect();
        let is_a_star =
            |at| text.is(at, TK_STAR) && matches!(text.kind(at + 1), TK_FROM | TK_COMMA);
        // An upsert can copy one whole row again and again.
        let uses_any = indexes.clone().any(is_a_star)
            || text.has_in_table()
            || words.contains("natural")
            || words.contains("conflict");
        let lengths = text.tokens.iter().map(|it| (it.end - it.start) as u64);
        Self {
            measuring_sql: measuring(text),
            longest_literal: lengths.max().unwrap_or(0),
            joined: joined(text),
            words: Some(words).filter(|_| !uses_any),
        }
    }

    /// Whether the query may use a column of this name.
    pub(crate) fn may_use(&self, column: &str) -> bool {
        (self.words.as_ref()).is_none_or(|it| it.contains(&column.to_ascii_lowercase()))
    }
}

fn word(text: Statement, at: usize) -> String {
    text.name(at).to_ascii_lowercase()
}

/// Whether a name is that of a function which gives rows, as `json_each` does.
fn gives_rows(name: &str) -> bool {
    name.starts_with("json") && (name.ends_with("_each") || name.ends_with("_tree"))
}

fn measuring(text: Statement) -> String {
    let (mut insertions, mut is_in_a_conflict_target) = (Vec::new(), false);
    for (at, token) in text.tokens.iter().enumerate() {
        // A conflict target must stay as its index has it, and is never evaluated.
        match token.kind {
            TK_ON if text.is(at + 1, TK_CONFLICT) && text.is(at + 2, TK_LP) => {
                is_in_a_conflict_target = true
            }
            TK_DO if matches!(text.kind(at + 1), TK_UPDATE | TK_NOTHING) => {
                is_in_a_conflict_target = false
            }
            _ => {}
        }
        if let Some(last) = end_of_lengthening_call(text, at).filter(|_| !is_in_a_conflict_target) {
            insertions.push((token.start, format!(" {MEASURE}(")));
            insertions.push((text.tokens[last].end, ")".into()));
        }
    }
    insertions.sort_by_key(|(offset, _)| *offset);
    let (mut sql, mut done) = (String::new(), 0);
    for (offset, inserted) in insertions {
        sql += &text.source[std::mem::replace(&mut done, offset)..offset];
        sql += &inserted;
    }
    sql + &text.source[done..]
}

/// The last token of the call that starts at `at`, with its FILTER and its window.
fn end_of_lengthening_call(text: Statement, at: usize) -> Option<usize> {
    // After AS it is an alias with its columns, or a type.
    if !text.is(at + 1, TK_LP) || text.is(at.wrapping_sub(1), TK_AS) {
        return None;
    }
    let inside = |open: usize| text.slice(open..text.tokens.len()).parenthesised();
    let closing = |open: usize| open + inside(open).tokens.len() + 1;
    let name = word(text, at);
    // An index on a single JSON path must still serve.
    let lengthens = match name.ends_with("_extract") {
        true => inside(at + 1).items().len() > 2,
        false => LENGTHENING.contains(&&*name) || name.starts_with("json") && !gives_rows(&name),
    };
    let mut last = Some(at + 1).filter(|_| lengthens).map(closing)?;
    let is_a_common_table = text.is(last + 1, TK_AS)
        && (matches!(text.kind(last + 2), TK_LP | TK_NOT)
            || text.is(last + 2, TK_MATERIALIZED) && text.is(last + 3, TK_LP));
    if word(text, last + 1) == "filter" && text.is(last + 2, TK_LP) {
        last = closing(last + 2);
    }
    if text.is(last + 1, TK_OVER) {
        last = match text.is(last + 2, TK_LP) {
            true => closing(last + 2),
            false => last + 2,
        };
    }
    Some(last).filter(|last| !is_a_common_table && *last < text.tokens.len())
}

/// A value passes through each subquery at most once, since none is recursive. Within one it passes through
/// at most two expressions: a result column, and one that uses that column's alias.
fn joined(text: Statement) -> u64 {
    let (mut operands, mut below, mut depth, mut at) = (vec![1_u64], 1_u64, 0_usize, 0);
    while at < text.tokens.len() {
        match text.kind(at) {
            TK_LP
                if matches!(text.kind(at + 1), TK_SELECT | TK_VALUES | TK_WITH)
                    || at > 0 && gives_rows(&word(text, at - 1)) =>
            {
                let inner = text.slice(at..text.tokens.len()).parenthesised();
                below = below.saturating_mul(joined(inner));
                at += inner.tokens.len() + 1;
            }
            TK_LP => depth += 1,
            TK_RP => depth = depth.saturating_sub(1),
            TK_CONCAT => *operands.last_mut().expect("it starts with one") += 1,
            TK_COMMA | TK_FROM | TK_WHERE | TK_GROUP | TK_HAVING | TK_ORDER | TK_ON
                if depth == 0 =>
            {
                operands.push(1)
            }
            _ => {}
        }
        at += 1;
    }
    operands.sort_unstable();
    (operands.iter().rev().take(2)).fold(below, |all, it| all.saturating_mul(*it))
}
