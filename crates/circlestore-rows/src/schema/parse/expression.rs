//! What the expression of a CHECK, a generated column or an index reads, and how it can go wrong.

use std::collections::BTreeSet;

use sqlite3_parser::ast::{Expr, LikeOperator, Literal, Operator};

use super::statement::unquote;
use crate::schema::{ColumnId, Rowid, Table};

/// Functions that return a value whatever their arguments are.
const TOTAL: &str = "coalesce if ifnull iif instr length likelihood likely lower ltrim max min nullif \
                     octet_length round rtrim sign substr substring trim typeof unicode unlikely upper";
/// Functions that can raise an error, but then do so on every device.
const PARTIAL: &str = "abs char concat concat_ws format glob hex like printf quote replace unhex json \
                       json_array json_array_length json_error_position json_extract json_insert json_object \
                       json_patch json_quote json_remove json_replace json_set json_type json_valid";
/// As `PARTIAL`: inside a rule, SQLite raises an error where a stored value would make one read the
/// clock.
const DATES: &str = "date datetime julianday strftime time timediff unixepoch";
/// The arguments that make a date function read the clock or the time zone.
const CLOCK_WORDS: &str = "now localtime utc";
/// SQLite refuses a LIKE pattern only when it is longer than this.
const SAFE_PATTERN_BYTES: usize = 1000;

fn listed(list: &str, word: &str) -> bool {
    list.split_whitespace()
        .any(|entry| entry.eq_ignore_ascii_case(word))
}

/// Whether a function is built into every SQLite and depends on its arguments alone.
pub(in crate::schema) fn is_deterministic(function: &str) -> bool {
    [TOTAL, PARTIAL, DATES]
        .iter()
        .any(|list| listed(list, function))
}

/// Whether such a function raises an error for some arguments.
pub(in crate::schema) fn can_raise(function: &str) -> bool {
    listed(PARTIAL, function) || listed(DATES, function)
}

/// What is known about one or more expressions over a table's row.
#[derive(Debug, Default)]
pub(in crate::schema) struct Facts {
    pub inputs: BTreeSet<ColumnId>,
    /// Whether evaluating them can raise an error.
    pub fallible: bool,
    /// Each thing in them that may differ between devices, in words.
    pub unstable: BTreeSet<String>,
}

impl Facts {
    pub fn of<'a>(table: &Table, expressions: impl IntoIterator<Item = &'a Expr<'a>>) -> Self {
        let mut facts = Self::default();
        let mut stack: Vec<_> = expressions.into_iter().collect();
        while let Some(expr) = stack.pop() {
            facts.note(table, expr);
            stack.extend(operands(expr));
        }
        facts
    }

    fn note(&mut self, table: &Table, expr: &Expr) {
        if let Some(name) = column_name(expr) {
            match table.column_named(&name) {
                Some(column) if table.hidden_key() != Some(column) => self.inputs.extend([column]),
                None if matches!(expr, Expr::Id(id) if is_quoted_string(table, id.0)) => {}
                None if listed("true false", &name) => {}
                _ => self.unstable.extend([name]),
            }
        }
        match expr {
            Expr::FunctionCall { name, args, .. } => {
                self.note_call(&unquote(name.0), args.unwrap_or_default())
            }
            Expr::FunctionCallStar { name, .. } => self.note_call(&unquote(name.0), &[]),
            Expr::Literal(
                Literal::CurrentDate | Literal::CurrentTime | Literal::CurrentTimestamp,
            ) => {
                self.unstable.insert("the current time".into());
            }
            Expr::Like {
                op: LikeOperator::Match | LikeOperator::Regexp,
                ..
            } => {
                self.unstable
                    .insert("a MATCH or REGEXP that the app defines".into());
            }
            Expr::Exists(_) | Expr::InSelect { .. } | Expr::InTable { .. } | Expr::Subquery(_) => {
                self.unstable.insert("a subquery".into());
            }
            Expr::Raise(..) | Expr::Variable(_) => {
                self.unstable.extend(["RAISE or a parameter".into()])
            }
            Expr::Like { rhs, escape, .. } => {
                let short = matches!(rhs, Expr::Literal(Literal::String(text)) if text.len() < SAFE_PATTERN_BYTES);
                self.fallible |= !short || escape.is_some();
            }
            Expr::Binary(
                _,
                Operator::Concat | Operator::ArrowRight | Operator::ArrowRightShift,
                _,
            ) => {
                self.fallible = true;
            }
            _ => {}
        }
    }

    fn note_call(&mut self, function: &str, arguments: &[Expr]) {
        self.fallible |= !listed(TOTAL, function);
        if !is_deterministic(function) {
            self.unstable.insert(format!("{function}()"));
        } else if listed(DATES, function) && reads_clock(function, arguments) {
            self.unstable
                .insert(format!("{function}() of the current time or time zone"));
        }
    }
}

fn reads_clock(function: &str, arguments: &[Expr]) -> bool {
    let after_format = usize::from(function.eq_ignore_ascii_case("strftime"));
    let Some(time) = arguments.get(after_format) else {
        return true;
    };
    let says = |argument: &Expr, words: &str| matches!(bare(argument), Expr::Literal(Literal::String(text)) if listed(words, &unquote(text)));
    says(time, "subsec subsecond") || arguments.iter().any(|argument| says(argument, CLOCK_WORDS))
}

/// Whether SQLite reads this token of one of the table's rules as a string in double quotes.
pub(in crate::schema) fn is_quoted_string(table: &Table, token: &str) -> bool {
    let name = unquote(token);
    token.starts_with('"') && table.column_named(&name).is_none() && !Rowid::is_name(&name)
}

/// The expression inside any parentheses.
pub(in crate::schema) fn bare<'a, 'b>(mut expr: &'a Expr<'b>) -> &'a Expr<'b> {
    while let Expr::Parenthesized(inner) = expr
        && let [only] = inner.as_slice()
    {
        expr = only;
    }
    expr
}

/// The name, if the expression is nothing else.
pub(in crate::schema) fn column_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Id(id) => Some(unquote(id.0)),
        Expr::Name(name) | Expr::Qualified(_, name) | Expr::DoublyQualified(_, _, name) => {
            Some(unquote(name.0))
        }
        _ => None,
    }
}

fn operands<'a>(expr: &'a Expr<'a>) -> Vec<&'a Expr<'a>> {
    match expr {
        Expr::Between {
            lhs, start, end, ..
        } => vec![lhs, start, end],
        Expr::Binary(left, _, right) => vec![left, right],
        Expr::Case {
            base,
            when_then_pairs,
            else_expr,
        } => when_then_pairs
            .iter()
            .flat_map(|(when, then)| [when, then])
            .chain(*base)
            .chain(*else_expr)
            .collect(),
        Expr::Cast { expr, .. }
        | Expr::Collate(expr, _)
        | Expr::IsNull(expr)
        | Expr::NotNull(expr)
        | Expr::Unary(_, expr) => vec![expr],
        Expr::FunctionCall { args, .. } => args.unwrap_or_default().iter().collect(),
        Expr::InList { lhs, rhs, .. } => rhs.unwrap_or_default().iter().chain([*lhs]).collect(),
        Expr::Like {
            lhs, rhs, escape, ..
        } => [*lhs, *rhs].into_iter().chain(*escape).collect(),
        Expr::Parenthesized(items) => items.iter().collect(),
        _ => Vec::new(),
    }
}
