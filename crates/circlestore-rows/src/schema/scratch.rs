//! An empty in-memory SQLite, which has the last word on what is valid SQL and on what it declares.

use rusqlite::{
    Connection, Error, ErrorCode, config::DbConfig, functions::FunctionFlags, limits::Limit, types::Null,
};

use super::{limits, problem::Problem};

pub(super) struct Scratch(pub Connection);

/// Why a statement was refused, and at which byte of it.
pub(super) struct Refusal {
    pub offset: usize,
    pub problem: Problem,
}

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        Self { offset: 0, problem }
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        if error.sqlite_error_code() == Some(ErrorCode::OutOfMemory) {
            return Problem::TooLarge(format!("{} opcodes in a compiled statement", limits::OPCODES)).into();
        }
        let (message, offset) = match error {
            Error::SqlInputError { msg, offset, .. } => (msg, usize::try_from(offset).unwrap_or(0)),
            other => (other.to_string(), 0),
        };
        Self { offset, problem: Problem::InvalidSql(message) }
    }
}

impl Scratch {
    /// # Panics
    /// If there is no memory for an empty database. To call the schema wrong for that would be a verdict
    /// that other devices do not reach.
    pub fn new() -> Self {
        Self::open().expect("an empty in-memory database opens")
    }

    fn open() -> rusqlite::Result<Self> {
        let db = Connection::open_in_memory()?;
        // These depend on how SQLite was built, and a verdict must not.
        for option in [
            DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY,
            DbConfig::SQLITE_DBCONFIG_DQS_DDL,
            DbConfig::SQLITE_DBCONFIG_DQS_DML,
        ] {
            db.set_db_config(option, false)?;
        }
        db.set_limit(Limit::SQLITE_LIMIT_EXPR_DEPTH, limits::EXPRESSION_DEPTH)?;
        db.set_limit(Limit::SQLITE_LIMIT_COLUMN, limits::COLUMNS)?;
        db.set_limit(Limit::SQLITE_LIMIT_FUNCTION_ARG, limits::FUNCTION_ARGUMENTS)?;
        db.set_limit(Limit::SQLITE_LIMIT_LENGTH, limits::VALUE_BYTES)?;
        db.set_limit(Limit::SQLITE_LIMIT_VDBE_OP, limits::OPCODES)?;
        Ok(Self(db))
    }

    pub fn run(&self, sql: &str) -> Result<(), Refusal> {
        self.0.execute(sql, [])?;
        Ok(())
    }

    pub fn begin_trial(&self) -> Result<(), Refusal> {
        self.run("BEGIN")
    }

    /// Takes back what has been run since the trial began, unless a failure has done so.
    pub fn end_trial(&self) -> Result<(), Refusal> {
        if self.0.is_autocommit() { Ok(()) } else { self.run("ROLLBACK") }
    }

    /// Runs a statement, and says whether it changed the schema, as `IF [NOT] EXISTS` may not.
    pub fn define(&self, sql: &str) -> Result<bool, Refusal> {
        let version = || self.0.pragma_query_value(None, "schema_version", |row| row.get::<_, i64>(0));
        let before = version()?;
        self.run(sql)?;
        Ok(version()? != before)
    }

    /// The statement that creates a view or a trigger, with the names that things have now.
    pub fn definition(&self, kind: &str, name: &str) -> Result<String, Refusal> {
        let sql = "SELECT sql FROM sqlite_schema WHERE type = ? AND name = ?";
        Ok(self.0.query_one(sql, [kind, name], |row| row.get(0))?)
    }

    /// Makes SQLite accept calls of a function.
    pub fn declare_function(&self, name: &str, arguments: i32, flags: FunctionFlags) {
        // It refuses only a name that no function can have, and then refuses the call too.
        let _ = self.0.create_scalar_function(name, arguments, flags, |_| Ok(Null));
    }

    /// Whether a table's primary key is its rowid, which SQLite numbers 1, 2, 3.
    pub fn key_is_rowid(&self, table: &str) -> Result<bool, Refusal> {
        Ok(!self.0.prepare("SELECT 1 FROM pragma_index_list(?) WHERE origin = 'pk'")?.exists([table])?)
    }

    /// The columns of a table or a view.
    pub fn columns(&self, table: &str) -> Result<Vec<DeclaredColumn>, Refusal> {
        let sql = r#"SELECT name, type, "notnull", dflt_value, hidden FROM pragma_table_xinfo(?)"#;
        let mut query = self.0.prepare(sql)?;
        let columns = query.query_map([table], |row| {
            let (name, type_name, not_null, default, generated) = row.try_into()?;
            Ok(DeclaredColumn { name, type_name, not_null, default, generated })
        })?;
        Ok(columns.collect::<Result<_, _>>()?)
    }
}

pub(super) struct DeclaredColumn {
    pub name: String,
    pub type_name: String,
    pub not_null: bool,
    pub default: Option<String>,
    pub generated: bool,
}
