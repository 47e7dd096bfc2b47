//! A schema file as tokens and statements, with the offsets at which errors point.

use circlestore_protocol::Position;
use sqlite3_parser::lexer::{
    Splitter,
    sql::{TokenType::*, Tokenizer},
};

use super::{
    annotation::Annotation,
    statement::{Statement, Token},
};
use crate::quoted_names::Respelled;
use crate::schema::{edition, problem::Problem};

const BYTE_ORDER_MARK: char = '\u{feff}';
/// How many tokens back a table's rule looks for one that has no rule yet.
const TABLE_RULE_REACH: usize = 16;

pub(in crate::schema) struct SchemaSource {
    /// The text with its comments blanked, byte for byte, so that no two parsers can disagree on
    /// them.
    text: String,
    tokens: Vec<Token>,
    author_columns: Vec<String>,
    /// What is wrong with the text itself, by offset. Nothing after an unreadable token is looked
    /// at.
    pub problems: Vec<(usize, Problem)>,
    /// Whether its first statement names an edition that this library has.
    pub has_edition_line: bool,
    unreadable: bool,
    has_keeps: bool,
}

impl SchemaSource {
    pub fn new(sql: &str) -> Self {
        Self::read(sql, true)
    }

    /// A text that has been signed. What its comments mean depends on the edition that it names.
    pub fn as_signed(sql: &str) -> Self {
        Self::read(sql, edition::has_keeps(sql))
    }

    fn read(sql: &str, has_keeps: bool) -> Self {
        let mut source = Self {
            has_keeps,
            text: String::new(),
            tokens: vec![],
            author_columns: vec![],
            problems: vec![],
            has_edition_line: edition::has_known_line(sql),
            unreadable: false,
        };
        while source.text.len() < sql.len() && !source.unreadable {
            source.read_next(&sql[source.text.len()..]);
        }
        source
    }

    fn read_next(&mut self, rest: &str) {
        let start = self.text.len();
        let next = if rest.starts_with(BYTE_ORDER_MARK) {
            Some((None, BYTE_ORDER_MARK.len_utf8()))
        } else {
            Tokenizer::new().split(rest.as_bytes()).ok()
        };
        let next = next.and_then(|(token, length)| Some((token, rest.get(..length)?)));
        // SQLite takes a NUL for the end of the text.
        match next.filter(|(_, text)| !text.is_empty() && !text.contains('\0')) {
            Some((Some((_, kind)), text)) => {
                self.tokens.push(Token {
                    kind,
                    start,
                    end: start + text.len(),
                    annotation: None,
                });
                self.text.push_str(text);
            }
            Some((None, gap)) => {
                let attached = Annotation::of(gap, &mut self.author_columns, self.has_keeps)
                    .map(|annotation| self.attach(annotation?, gap, &rest[gap.len()..]));
                if let Some(Err(problem)) = attached {
                    self.problems.push((start, problem));
                }
                self.text.extend(
                    gap.bytes()
                        .map(|byte| if byte == b'\n' { '\n' } else { ' ' }),
                );
            }
            None => {
                self.problems.push((start, Problem::Unreadable));
                self.unreadable = true;
            }
        }
    }

    /// An annotation belongs to the token before it. One that ends a line may stand after the comma
    /// or the semicolon of what it describes. A table's rule may stand anywhere in its statement, and
    /// takes the nearest token that is free.
    fn attach(&mut self, annotation: Annotation, comment: &str, rest: &str) -> Result<(), Problem> {
        let is_separator = |token: &Token| matches!(token.kind, TK_COMMA | TK_SEMI);
        let next = rest
            .chars()
            .find(|&letter| letter == '\n' || !letter.is_whitespace());
        let ends_line = comment.ends_with('\n') || next.is_none_or(|letter| letter == '\n');
        let trails =
            |last: &Token| is_separator(last) && ends_line && !self.text[last.end..].contains('\n');
        let skipped = usize::from(self.tokens.last().is_some_and(trails));
        let reach = annotation.merge_rule().map_or(TABLE_RULE_REACH, |_| 1);
        let earlier = self.tokens.iter_mut().rev().skip(skipped).take(reach);
        let token = earlier
            .take_while(|token| token.kind != TK_SEMI)
            .find(|token| !is_separator(token) && token.annotation.is_none());
        token.ok_or(Problem::MisplacedRule)?.annotation = Some(annotation);
        Ok(())
    }

    pub fn whole(&self) -> Statement<'_> {
        Statement {
            source: &self.text,
            tokens: &self.tokens,
            author_columns: &self.author_columns,
        }
    }

    /// Every statement that was read to its end.
    pub fn statements(&self) -> Vec<Statement<'_>> {
        let mut statements = Vec::new();
        let mut rest = self.whole();
        while !rest.tokens.is_empty() {
            let Some(end) = rest
                .first_end()
                .or((!self.unreadable).then_some(rest.tokens.len()))
            else {
                break;
            };
            statements.extend((end > 0).then(|| rest.slice(0..end)));
            rest = rest.after(end);
        }
        statements
    }

    /// The statements that count in the text at `position`. That is all but the frame, and but the
    /// first schema's seed.
    pub fn definitions(&self, position: Position) -> Vec<Statement<'_>> {
        let is_seed = |it: &Statement| it.is_seed() && position == Position::START;
        self.statements()
            .into_iter()
            .filter(|statement| !is_seed(statement) && !statement.is_frame())
            .collect()
    }
}

/// A script in whose writes double quotes always make a name, as in an app's statements. Definitions
/// keep their text, which SQLite stores. It does not store that of a CREATE TABLE … AS SELECT.
pub(in crate::schema) fn with_quoted_names_respelled(sql: &str) -> String {
    let source = SchemaSource::new(sql);
    let (mut respelled, mut copied) = (String::new(), 0);
    let writes_rows = |it: &Statement| it.is_seed() || it.is_table_from_query();
    for write in source.statements().into_iter().filter(writes_rows) {
        let span = write.span();
        respelled += &sql[copied..span.start];
        copied = span.end;
        respelled += Respelled::new(&sql[span]).text();
    }
    respelled + &sql[copied..]
}

/// The offset of the first CREATE TRIGGER.
pub(in crate::schema) fn first_trigger(sql: &str) -> Option<usize> {
    let source = SchemaSource::new(sql);
    let mut statements = source.statements().into_iter();
    statements
        .find(|it| it.is(0, TK_CREATE) && it.is(1, TK_TRIGGER))
        .map(Statement::at)
}

/// The definitions, on the lines that they had, and the seed.
pub(in crate::schema) fn split(sql: &str) -> (String, String) {
    let (mut ddl, mut seed, mut copied) = (String::new(), String::new(), 0);
    for statement in SchemaSource::new(sql)
        .statements()
        .into_iter()
        .filter(|statement| statement.is_seed())
    {
        let span = statement.span();
        ddl.push_str(&sql[copied..span.start]);
        ddl.extend(statement.text().matches('\n'));
        seed.extend([statement.text(), ";\n"]);
        copied = span.end + usize::from(sql[span.end..].starts_with(';'));
    }
    ddl.push_str(&sql[copied..]);
    ddl.truncate(ddl.trim_end().len());
    (ddl, seed)
}
