//! Cutting SQL into statements, and finding the BEGIN and COMMIT that the library does not take.

use circlestore::schema::has_a_runaway_comment;
use sqlite3_parser::lexer::{
    Splitter,
    sql::{TokenType, TokenType::*, Tokenizer},
};

use crate::{CommandFailure, Result};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StatementKind {
    Begin,
    Commit,
    Rollback,
    Other,
}

#[derive(Debug, Clone, Copy)]
pub struct ScriptStatement<'a> {
    pub text: &'a str,
    /// Where its first word is, from 1.
    pub line: usize,
    pub kind: StatementKind,
}

pub struct Script<'a> {
    pub statements: Vec<ScriptStatement<'a>>,
    /// Whether a semicolon ends the last statement, outside any string or comment.
    pub is_complete: bool,
}

impl<'a> Script<'a> {
    pub fn read(sql: &'a str) -> Self {
        let mut script = Self {
            statements: Vec::new(),
            is_complete: true,
        };
        let (mut rest, mut line) = (sql.trim_start_matches('\u{feff}'), 1);
        while !rest.is_empty() {
            let length = match next_token(rest) {
                Some((None | Some(TK_SEMI), length)) => length,
                _ => script.take_statement(rest, line),
            };
            line += rest[..length].matches('\n').count();
            rest = &rest[length..];
        }
        script
    }

    /// Returns its length. Text that cannot be read is left whole, for SQLite to say what is wrong
    /// with it.
    fn take_statement(&mut self, text: &'a str, line: usize) -> usize {
        let (mut tokens, mut end) = (Vec::new(), 0);
        self.is_complete = loop {
            let Some((token, length)) = next_token(&text[end..]) else {
                if std::mem::replace(&mut end, text.len()) < text.len() {
                    tokens.clear();
                }
                break false;
            };
            end += length;
            match token {
                Some(TK_SEMI) => break true,
                token => tokens.extend(token),
            }
        };
        self.statements.push(ScriptStatement {
            text: &text[..end],
            line,
            kind: kind(&tokens),
        });
        end
    }

    /// The statements, with each BEGIN … COMMIT or ROLLBACK as a savepoint inside the script's one
    /// transaction.
    ///
    /// A BEGIN that is never ended is refused: the script may have been cut short on its way here.
    pub fn in_one_transaction(mut self) -> Result<Vec<ScriptStatement<'a>>> {
        let unbalanced = |line, problem| Err(CommandFailure::Unbalanced { line, problem });
        let mut begun_at = None;
        for ScriptStatement { text, line, kind } in &mut self.statements {
            (*text, begun_at) = match (*kind, begun_at) {
                (StatementKind::Other, _) => continue,
                (StatementKind::Begin, None) => ("SAVEPOINT \"BEGIN\"", Some(*line)),
                (StatementKind::Commit, Some(_)) => ("RELEASE \"BEGIN\"", None),
                (StatementKind::Rollback, Some(_)) => {
                    ("ROLLBACK TO \"BEGIN\"; RELEASE \"BEGIN\"", None)
                }
                (StatementKind::Begin, Some(_)) => {
                    return unbalanced(*line, "this BEGIN is inside another");
                }
                (_, None) => {
                    return unbalanced(*line, "this ends a transaction that no BEGIN started");
                }
            };
        }
        begun_at.map_or(Ok(self.statements), |line| {
            unbalanced(line, "this BEGIN has no COMMIT")
        })
    }
}

/// The next token's type, which a space or a comment lacks, and its length.
fn next_token(text: &str) -> Option<(Option<TokenType>, usize)> {
    // The tokenizer panics on an empty text.
    let text = Some(text).filter(|text| !text.is_empty())?;
    let (token, length) = Tokenizer::new().split(text.as_bytes()).ok()?;
    let read = text.get(..length).filter(|it| !it.is_empty())?;
    // Skipping such a comment would keep it from the library, which refuses it.
    (token.is_some() || !has_a_runaway_comment(read))
        .then_some((token.map(|(_, kind)| kind), length))
}

fn kind(tokens: &[TokenType]) -> StatementKind {
    match tokens.strip_suffix(&[TK_TRANSACTION]).unwrap_or(tokens) {
        [TK_BEGIN] | [TK_BEGIN, TK_DEFERRED | TK_IMMEDIATE | TK_EXCLUSIVE] => StatementKind::Begin,
        [TK_COMMIT | TK_END] => StatementKind::Commit,
        [TK_ROLLBACK] => StatementKind::Rollback,
        _ => StatementKind::Other,
    }
}

#[cfg(test)]
mod tests {
    use super::{StatementKind::*, *};

    fn kinds(sql: &str) -> Vec<(usize, StatementKind)> {
        Script::read(sql)
            .statements
            .iter()
            .map(|statement| (statement.line, statement.kind))
            .collect()
    }

    #[test]
    fn semicolons_in_strings_names_and_comments_end_nothing() {
        let sql = "-- a; b\nSELECT 'x;\ny', \"a;b\", [c;d] /* ; COMMIT; */;;\n\nSELECT 2";
        assert_eq!(kinds(sql), [(2, Other), (5, Other)]);
    }

    #[test]
    fn only_whole_transactions_are_told_from_other_statements() {
        let sql = "begin immediate transaction; ROLLBACK TO a; rollback; END TRANSACTION; COMMIT 'x'; COMMIT 'y";
        let expected = [Begin, Other, Rollback, Commit, Other, Other];
        assert_eq!(kinds(sql), expected.map(|kind| (1, kind)));
    }

    #[test]
    fn a_statement_is_complete_at_its_semicolon() {
        for (sql, is_complete) in [
            ("", true),
            ("SELECT 1; -- é", true),
            ("SELECT 1", false),
            ("SELECT ';", false),
        ] {
            assert_eq!(Script::read(sql).is_complete, is_complete, "{sql}");
        }
    }
}
