//! Slips that an editor leaves in a file of SQL, and that SQLite would read as something else with no error.
//!
//! Only a file's author is held to this, so it decides no verdict.

use std::ops::Range;

use sqlite3_parser::lexer::sql::TokenType::{TK_BEGIN, TK_COMMIT, TK_END};

use super::{
    Schema, SchemaErrors, parse::source::SchemaSource, problem::Problem, report::ProblemReport,
};
use crate::nesting;

impl Schema {
    /// Fails if a schema or a migration has no statement, hides one in a comment by its line ends, has a
    /// name that only looks like two words, or never commits its transaction.
    pub fn proofread(sql: &str) -> Result<(), SchemaErrors> {
        let (source, mut report) = (SchemaSource::new(sql), ProblemReport::default());
        let mut gap_start = 0;
        let tokens = source.whole().tokens.iter().map(|it| (it.start, it.end));
        for (start, end) in tokens.chain([(sql.len(), sql.len())]) {
            if let Some(at) = return_in_a_comment(&sql[gap_start..start]) {
                report.add(gap_start + at, Problem::CommentRunsOn);
            }
            let token = &sql[start..end];
            if !token.ends_with(['\'', '"', '`', ']'])
                && let Some(at) = token.find(|it: char| it.is_whitespace() || it == '\u{200b}')
            {
                report.add(start + at, Problem::UnusualSpace);
            }
            gap_start = end;
        }
        let statements = source.statements();
        if report.is_clean() && source.problems.is_empty() && statements.is_empty() {
            report.add(0, Problem::NoStatement);
        }
        let last_bound =
            (statements.iter()).rfind(|it| matches!(it.kind(0), TK_BEGIN | TK_COMMIT | TK_END));
        if let Some(begin) = last_bound.filter(|it| it.is(0, TK_BEGIN)) {
            report.add(begin.span().start, Problem::NeverCommitted);
        }
        report.conclude(sql)
    }
}

/// Whether a `--` comment goes on past a carriage return, and so hides what an editor shows as further lines.
pub fn has_a_runaway_comment(sql: &str) -> bool {
    if !sql.contains('\r') || !sql.contains("--") {
        return false;
    }
    let tokens = nesting::tokens(sql).map(|(_, span)| span);
    let mut gap_start = 0;
    let is_hiding = |span: Range<usize>| {
        let gap = std::mem::replace(&mut gap_start, span.end)..span.start;
        sql.get(gap).and_then(return_in_a_comment).is_some()
    };
    (tokens.chain(std::iter::once(sql.len()..sql.len()))).any(is_hiding)
}

/// Where a `--` comment goes on past a carriage return, in text that holds only comments and spaces.
fn return_in_a_comment(gap: &str) -> Option<usize> {
    let mut at = 0;
    while let Some(offset) = gap[at..].find(['-', '/']) {
        at += offset;
        let is_a_line = gap[at..].starts_with("--");
        let ending = if is_a_line { "\n" } else { "*/" };
        let comment = gap[at..].split_inclusive(ending).next()?;
        if is_a_line && let Some(offset) = comment.trim_end().find('\r') {
            return Some(at + offset);
        }
        at += comment.len();
    }
    None
}
