//! Bounds on a schema, so that checking it ends soon on every device.
//!
//! They decide verdicts: every device must use the same numbers.

use sqlite3_parser::lexer::sql::TokenType::*;

use super::weight::Linear;
use crate::{
    schema::new_keys::FUNCTION,
    schema::{parse::statement::Statement, problem::Problem},
};

pub(in crate::schema) const COLUMNS: i32 = 500;
pub(in crate::schema) const EXPRESSION_DEPTH: i32 = 200;
pub(in crate::schema) const FUNCTION_ARGUMENTS: i32 = 100;
pub(in crate::schema) const VALUE_BYTES: i32 = 4 << 20;
/// Of one compiled statement, with its triggers.
pub(in crate::schema) const OPCODES: usize = 250_000;
/// SQLite's own limit is on the room that it reserves for opcodes. That doubles, from a size that
/// depends on the word size and the allocator. This is over twice [`OPCODES`], so it stops only
/// what every build would find too large.
pub(in crate::schema) const OPCODE_ROOM: i32 = 600_000;
pub(in crate::schema) const TRIGGERS: usize = 250;
pub(in crate::schema) const SEARCH_INDEXES: usize = 50;
/// How many of a migration's statements on one table are repeated for late writes, or run on circles.
pub(in crate::schema) const STAGES: usize = 64;
/// The columns of the tables of all such statements, in all migrations.
pub(in crate::schema) const STAGE_COLUMNS: usize = 200_000;

/// The bytes that one row may take handling: for its table's rules and indexes, or for one statement of a migration.
pub(in crate::schema) const ROW_WORK: Linear = Linear {
    fixed: 128 << 10,
    passes: 8192,
};
/// The same for all of one migration's statements on a table whose rows are converted one by one.
pub(in crate::schema) const CONVERSION_WORK: Linear = Linear {
    fixed: 256 << 10,
    passes: 16_384,
};
/// What indexes, generated columns and added defaults may store for one row.
pub(in crate::schema) const ROW_STORAGE: Linear = Linear {
    fixed: 8 << 10,
    passes: 512,
};
/// What a view or a trigger may handle without reading a row.
pub(in crate::schema) const CONSTANT_WORK: u64 = 64 << 20;

const PARENTHESES: usize = 32;
const STATEMENT_TOKENS: usize = 10_000;
const DEFINITIONS: usize = 4000;
const BYTES: usize = 1 << 20;
const REREAD_TOKENS: usize = 20_000_000;

pub(in crate::schema) fn at_most(limit: usize, used: usize, what: &str) -> Result<(), Problem> {
    if used <= limit {
        Ok(())
    } else {
        Err(Problem::TooLarge(format!("{limit} {what}")))
    }
}

/// How much of the limits a schema and all its migrations have used.
#[derive(Clone, Default)]
pub(in crate::schema) struct Usage {
    definitions: usize,
    bytes: usize,
    tokens: usize,
    /// SQLite reads the whole schema again for each ALTER TABLE.
    reread_tokens: usize,
}

impl Usage {
    /// Lets a migration's `ALTER TABLE`s count by themselves.
    pub fn forget_alterations(&mut self) {
        self.reread_tokens = 0;
    }

    pub fn add(&mut self, statement: Statement) -> Result<(), Problem> {
        let keys = statement
            .tokens
            .iter()
            .filter(|token| matches!(token.kind, TK_UNIQUE | TK_REFERENCES));
        self.definitions += 1 + keys.count();
        self.bytes += statement.text().len();
        self.tokens += statement.tokens.len();
        self.reread_tokens += if statement.is(0, TK_ALTER) {
            self.tokens
        } else {
            0
        };
        at_most(
            DEFINITIONS,
            self.definitions,
            "statements, unique keys and references",
        )?;
        at_most(BYTES, self.bytes, "bytes of definitions")?;
        at_most(
            REREAD_TOKENS,
            self.reread_tokens,
            "for ALTER TABLEs times the tokens of the schema",
        )
    }
}

/// What is wrong with a statement that should not even be shown to SQLite.
pub(in crate::schema) fn screen(statement: Statement) -> Result<(), Problem> {
    at_most(
        STATEMENT_TOKENS,
        statement.tokens.len(),
        "tokens in a statement",
    )?;
    at_most(
        PARENTHESES,
        statement
            .depths()
            .map(|(_, depth)| depth)
            .max()
            .unwrap_or(0),
        "levels of parentheses",
    )?;
    // It would tell a trigger on the store's rows how many rows the app has put in circles.
    if (0..statement.tokens.len()).any(|at| statement.name(at).eq_ignore_ascii_case(FUNCTION)) {
        return Err(Problem::Reserved(FUNCTION.into()));
    }
    // SQLite and the parser disagree on where `$a(…)` ends.
    match statement.find(TK_VARIABLE) {
        Some(_) => Err(Problem::InvalidSql(
            "parameters are not allowed in a schema".into(),
        )),
        None => Ok(()),
    }
}
