//! Bounds on a schema, so that no admin can make the check exhaust a device.
//!
//! They decide verdicts: every device must use the same numbers.

use sqlite3_parser::lexer::sql::TokenType::TK_VARIABLE;

use super::{problem::Problem, source::Statement};

/// Of a schema and all its migrations together.
pub(super) const DEFINITIONS: usize = 4000;
/// Of a schema and all its migrations together.
pub(super) const BYTES: usize = 1 << 20;
pub(super) const COLUMNS: i32 = 500;
pub(super) const EXPRESSION_DEPTH: i32 = 200;
pub(super) const FUNCTION_ARGUMENTS: i32 = 100;
pub(super) const VALUE_BYTES: i32 = 4 << 20;
const PARENTHESES: usize = 32;

/// What is wrong with a statement that should not even be shown to SQLite.
pub(super) fn screen(statement: Statement) -> Result<(), Problem> {
    if statement.depths().any(|(_, depth)| depth > PARENTHESES) {
        return Err(Problem::TooLarge(format!("{PARENTHESES} levels of parentheses")));
    }
    // SQLite and the parser disagree on where `$a(…)` ends.
    match statement.find(TK_VARIABLE) {
        Some(_) => Err(Problem::InvalidSql("parameters are not allowed in a schema".into())),
        None => Ok(()),
    }
}
