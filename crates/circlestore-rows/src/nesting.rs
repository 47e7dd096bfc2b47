//! Bounds how deep SQLite recurses for a statement, before it is shown the statement.
//!
//! SQLite limits the height of an expression, the terms of a compound query and the nesting of
//! subqueries each by itself. But they multiply: each of 500 subqueries may hold an expression
//! 1,000 high, and merging the queries stacks those on each other. A browser cannot be given more
//! stack, and an overflow ends the process everywhere else. So the sum along the deepest path is
//! estimated from the tokens, in one pass with no recursion, and errs on the high side.
//!
//! The unit is one operator of an expression. The schema checker bounds views and triggers in the
//! same unit, so the costs decide verdicts, and every device must use the same.

use std::ops::Range;

use rusqlite::ffi;
use sqlite3_parser::lexer::{
    Splitter,
    sql::{
        TokenType::{self, *},
        Tokenizer,
    },
};

use crate::{Error, Result, schema::has_a_runaway_comment};

/// The most for one statement of the app, on top of what the schema's views add. It decides no
/// verdict, so it may differ between builds. A unit takes about 550 bytes of stack on x86-64. A
/// worker in Chromium has room for 1,400.
const DEPTH: usize = if cfg!(target_arch = "wasm32") {
    500
} else {
    1200
};
/// What a query costs, and each window function in it, which SQLite turns into a further subquery.
const QUERY: usize = 4;
/// What each further term of a compound query costs.
const TERM: usize = 2;
/// What a CASE and a BETWEEN cost, whose frames are larger than other operators'.
const BRANCH: usize = 2;

/// No text this short comes near [`DEPTH`], so most statements are not read at all.
const SURELY_SHALLOW_BYTES: usize = DEPTH - 100;

/// Refuses a text that must not be shown to SQLite.
pub(crate) fn screen(sql: &str) -> Result<()> {
    // SQLite takes a NUL for the end of the text, and would run a DELETE without the WHERE behind
    // one.
    if sql.contains('\0') {
        std::ffi::CString::new(sql).map_err(|nul| Error::InvalidSql(nul.into()))?;
    }
    // So it would behind a comment whose line ends in a carriage return alone.
    if has_a_runaway_comment(sql) {
        let problem = "a comment's line ends in a carriage return alone, so SQLite would skip the lines after it";
        let code = ffi::Error::new(ffi::SQLITE_ERROR);
        let error = rusqlite::Error::SqliteFailure(code, Some(problem.into()));
        return Err(Error::InvalidSql(error));
    }
    if is_shallow(sql) {
        Ok(())
    } else {
        Err(Error::TooDeep)
    }
}

/// Whether every statement of a script is within [`DEPTH`].
pub(crate) fn is_shallow(sql: &str) -> bool {
    let kinds = tokens(sql).map(|(kind, _)| kind);
    sql.len() <= SURELY_SHALLOW_BYTES || depth(kinds, NestingLevel::total) <= DEPTH
}

/// The depth of a query or an expression without its subqueries, for a caller that follows those
/// itself.
pub(crate) fn own_depth(tokens: impl Iterator<Item = TokenType>) -> usize {
    depth(tokens, |mut level| level.own())
}

/// The tokens up to the first that cannot be read, where SQLite stops too, each with its place.
pub(crate) fn tokens(sql: &str) -> impl Iterator<Item = (TokenType, Range<usize>)> {
    let mut rest = sql.as_bytes();
    std::iter::from_fn(move || {
        while !rest.is_empty() {
            // SQLite allows a vertical tab after other white space, and this tokenizer nowhere.
            if let Some(after) = rest.strip_prefix(b"\x0b") {
                rest = after;
                continue;
            }
            let (token, length) = Tokenizer::new()
                .split(rest)
                .ok()
                .filter(|(_, length)| *length > 0)?;
            let (kind, start) = (token.map(|(_, kind)| kind), sql.len() - rest.len());
            rest = &rest[length..];
            // To SQLite `$a(…)` is one parameter, even if it holds a quote.
            if kind == Some(TK_VARIABLE) && rest.starts_with(b"(") {
                rest = &rest[rest.iter().position(|byte| *byte == b')')? + 1..];
            }
            if let Some(kind) = kind {
                return Some((kind, start..sql.len() - rest.len()));
            }
        }
        None
    })
}

/// The depth of the deepest statement among these tokens. It gives up on parentheses that no build
/// accepts.
fn depth(tokens: impl Iterator<Item = TokenType>, measure: fn(NestingLevel) -> usize) -> usize {
    const MOST_LEVELS: usize = 2500;
    let (mut around, mut level) = (Vec::new(), NestingLevel::default());
    let (mut deepest, mut previous) = (0, TK_SEMI);
    for token in tokens.chain([TK_SEMI]) {
        match token {
            TK_LP | TK_CASE if around.len() > MOST_LEVELS => return around.len(),
            TK_LP | TK_CASE => {
                let is_common_table = matches!(previous, TK_AS | TK_MATERIALIZED);
                let inner = NestingLevel {
                    is_case: token == TK_CASE,
                    is_common_table,
                    ..NestingLevel::default()
                };
                around.push(std::mem::replace(&mut level, inner));
            }
            // END can also be a column's name, and so end a CASE early. A parenthesis makes up for
            // one never ended.
            TK_END if level.is_case => level.close(&mut around),
            TK_RP => {
                while level.is_case {
                    level.close(&mut around);
                }
                level.close(&mut around);
            }
            TK_SEMI => {
                while !around.is_empty() {
                    level.close(&mut around);
                }
                deepest = deepest.max(measure(std::mem::take(&mut level)));
            }
            _ => level.read(token),
        }
        previous = token;
    }
    deepest
}

/// A statement, a pair of parentheses, or a CASE.
#[derive(Default)]
struct NestingLevel {
    is_case: bool,
    is_common_table: bool,
    /// The cost of its SELECT, with its compound terms. 0 for an expression.
    query: usize,
    /// The cost of the window functions in it, which belong to the nearest query around them.
    windows: usize,
    /// The expression that is being read is conditions joined by this many ANDs and ORs.
    connectives: usize,
    highest_condition: usize,
    /// How many BETWEENs have yet to get their AND, which joins no conditions.
    open_betweens: usize,
    /// The operators of the condition that is being read, and the height of its highest part in
    /// parentheses.
    operators: usize,
    highest_operand: usize,
    /// The height of the highest expression that has ended.
    highest: usize,
    deepest_subquery: usize,
    /// Each may read the one before it, so they add up.
    common_tables: usize,
}

impl NestingLevel {
    fn read(&mut self, token: TokenType) {
        match token {
            TK_SELECT | TK_VALUES => self.query = self.query.max(QUERY),
            TK_UNION | TK_INTERSECT | TK_EXCEPT => {
                self.query += TERM;
                self.end_expression();
            }
            TK_OVER => self.windows += QUERY,
            // SQLite makes a subquery of a join in parentheses.
            TK_JOIN => self.operators += QUERY,
            TK_COMMA | TK_WHEN | TK_THEN | TK_ELSE | TK_WHERE | TK_HAVING => self.end_expression(),
            TK_BETWEEN => {
                self.open_betweens += 1;
                self.operators += BRANCH;
            }
            TK_AND if self.open_betweens > 0 => self.open_betweens -= 1,
            TK_AND | TK_OR | TK_ON if self.open_betweens == 0 => {
                self.connectives += 1;
                self.end_condition();
            }
            TK_OR | TK_NOT | TK_IS | TK_ISNULL | TK_NOTNULL | TK_IN | TK_LIKE_KW | TK_MATCH
            | TK_COLLATE | TK_PLUS | TK_MINUS | TK_STAR | TK_SLASH | TK_REM | TK_CONCAT
            | TK_PTR | TK_BITAND | TK_BITOR | TK_BITNOT | TK_LSHIFT | TK_RSHIFT | TK_EQ | TK_NE
            | TK_LT | TK_LE | TK_GT | TK_GE => self.operators += 1,
            _ => {}
        }
    }

    fn end_condition(&mut self) {
        let height =
            std::mem::take(&mut self.operators) + std::mem::take(&mut self.highest_operand);
        self.highest_condition = self.highest_condition.max(height);
    }

    fn end_expression(&mut self) {
        self.end_condition();
        let height =
            std::mem::take(&mut self.connectives) + std::mem::take(&mut self.highest_condition);
        self.highest = self.highest.max(height);
    }

    fn own(&mut self) -> usize {
        self.end_expression();
        self.query + self.windows + self.highest
    }

    fn total(mut self) -> usize {
        self.own() + self.deepest_subquery + self.common_tables
    }

    /// Ends this level and becomes the one around it, if there is one.
    fn close(&mut self, around: &mut Vec<Self>) {
        let Some(outer) = around.pop() else { return };
        let mut inner = std::mem::replace(self, outer);
        if inner.is_common_table && inner.query > 0 {
            self.common_tables += inner.total();
        } else if inner.query > 0 {
            // Merging puts a subquery's expressions under any of the outer query's, not only the
            // one that it is in.
            self.deepest_subquery = self.deepest_subquery.max(inner.total());
        } else {
            self.windows += std::mem::take(&mut inner.windows);
            let height = inner.own() + if inner.is_case { BRANCH } else { 1 };
            self.highest_operand = self.highest_operand.max(height);
            self.deepest_subquery = self
                .deepest_subquery
                .max(inner.deepest_subquery + inner.common_tables);
        }
    }
}
