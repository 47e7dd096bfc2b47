//! Collects the problems of one text, and gives each its place.

use sqlite3_parser::lexer::sql::TokenType::TK_TABLE;

use super::{
    ColumnId, Schema, SchemaError, SchemaErrors, SourceLocation, Table, edition,
    parse::head::StatementHead, problem::Problem,
};

/// Beyond this many, more errors help nobody, and each costs a pass over the text.
const MAX_ERRORS: usize = 200;
/// How many characters of a line are shown on each side of the place.
const EXCERPT_RADIUS: usize = 100;

#[derive(PartialEq)]
struct Finding {
    at: usize,
    /// What the message calls the thing at fault.
    subject: String,
    table: Option<String>,
    column: Option<String>,
    problem: Problem,
}

#[derive(Default)]
pub(super) struct ProblemReport {
    findings: Vec<Finding>,
}

impl ProblemReport {
    /// Notes a problem at a byte offset of the text.
    pub fn add(&mut self, at: usize, problem: Problem) {
        self.push(Finding {
            at,
            subject: String::new(),
            table: None,
            column: None,
            problem,
        });
    }

    pub fn add_at_head(&mut self, at: usize, head: &StatementHead, problem: Problem) {
        let table = (head.object == TK_TABLE).then(|| head.name.clone());
        self.push(Finding {
            at,
            subject: head.name.clone(),
            table,
            column: None,
            problem,
        });
    }

    pub fn add_in(&mut self, at: usize, table: &Table, column: Option<ColumnId>, problem: Problem) {
        let column = column
            .and_then(|id| table.columns.get(id))
            .map(|column| column.name.clone());
        let subject = column.as_ref().map_or(table.name.clone(), |column| {
            format!("{}.{column}", table.name)
        });
        self.push(Finding {
            at,
            subject,
            table: Some(table.name.clone()),
            column,
            problem,
        });
    }

    /// Takes over another report's problems, and puts them all at one place.
    pub fn add_all_at(&mut self, at: usize, other: Self) {
        for finding in other.findings {
            self.push(Finding { at, ..finding });
        }
    }

    fn push(&mut self, finding: Finding) {
        if !self.is_full() && !self.findings.contains(&finding) {
            self.findings.push(finding);
        }
    }

    pub fn is_full(&self) -> bool {
        self.findings.len() >= MAX_ERRORS
    }

    /// Whether it has problems, and all of them are of a kind.
    pub fn has_only(&self, is_of_the_kind: impl Fn(&Problem) -> bool) -> bool {
        !self.is_clean() && self.findings.iter().all(|it| is_of_the_kind(&it.problem))
    }

    pub fn is_clean(&self) -> bool {
        self.findings.is_empty()
    }

    pub fn conclude(self, sql: &str) -> Result<(), SchemaErrors> {
        if self.is_clean() {
            Ok(())
        } else {
            Err(self.into_errors(sql))
        }
    }

    pub fn into_errors(mut self, sql: &str) -> SchemaErrors {
        self.findings.sort_by_key(|finding| finding.at);
        SchemaErrors(
            self.findings
                .into_iter()
                .map(|finding| finding.into_error(sql))
                .collect(),
        )
    }
}

impl Finding {
    fn into_error(self, sql: &str) -> SchemaError {
        let words = self.problem.explain(&self.subject);
        let place = SourceLocation {
            table_name: self.table,
            column_name: self.column,
            ..locate(sql, self.at)
        };
        // Names come from whoever signed the schema, and must not be able to drive a terminal.
        let [message, why, fix] =
            [words.message, words.why, words.fix].map(|text| printable(text.chars()));
        SchemaError {
            rule: words.rule,
            message,
            place,
            why,
            fix,
        }
    }
}

fn locate(sql: &str, at: usize) -> SourceLocation {
    // The library puts an edition and a time at the start of the first line. The author has seen neither.
    let written = match edition::line_length(sql) == 0 || edition::has_known_line(sql) {
        true => Schema::migration_as_written(sql),
        false => sql,
    };
    let at = at.saturating_sub(sql.len() - written.len());
    let (before, after) = written.split_at(written.floor_char_boundary(at));
    let line_start = before
        .rsplit('\n')
        .next()
        .unwrap_or_default()
        .trim_start_matches('\u{feff}');
    let column = line_start.chars().count();
    let caret = column.min(EXCERPT_RADIUS);
    let line_end = after
        .chars()
        .take_while(|&c| c != '\n')
        .take(EXCERPT_RADIUS);
    let excerpt = printable(line_start.chars().skip(column - caret).chain(line_end))
        .trim_end()
        .to_owned();
    SourceLocation {
        line: before.matches('\n').count() + 1,
        column: column + 1,
        excerpt,
        caret,
        ..SourceLocation::default()
    }
}

pub(super) fn printable(text: impl Iterator<Item = char>) -> String {
    text.map(|c| if c.is_control() { ' ' } else { c }).collect()
}
