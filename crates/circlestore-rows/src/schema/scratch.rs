//! An empty in-memory SQLite, which has the last word on what is valid SQL and on what it declares.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use rusqlite::{
    Connection, Error, ErrorCode,
    functions::FunctionFlags,
    hooks::{AuthAction, AuthContext, Authorization},
    limits::Limit,
    types::Null,
};

use super::{check::limits, migrate::clock, problem::Problem};
use crate::{
    dialect::{self, Purpose},
    schema::new_keys,
};

/// The functions that a device adds to SQLite's, with their numbers of arguments.
const LIBRARY_FUNCTIONS: [(&str, i32); 4] = [
    (super::USER_FUNCTION, 0),
    ("uuid7", 0),
    ("circlestore_in_app", 0),
    (new_keys::FUNCTION, -1),
];

pub(super) struct Scratch(pub Connection, AccessLog);

/// What the authorizer has been asked, while someone is listening.
#[derive(Clone, Default)]
struct AccessLog(Arc<Mutex<Option<Accesses>>>);

/// Each with the innermost trigger, view or common table expression in which it happens.
type Accesses = Vec<(SqlAccess, Option<String>)>;

pub(super) enum SqlAccess {
    Read {
        table: String,
        column: String,
    },
    Write {
        table: String,
        /// Whether it is an UPDATE of the rowid under one of that's own names.
        sets_rowid: bool,
        is_delete: bool,
        /// The column that an UPDATE sets.
        sets: Option<String>,
    },
    Call {
        function: String,
    },
    /// A common table expression that reads itself.
    Recursion,
    Other,
}

/// What SQLite reports of a statement that it has compiled.
pub(super) struct Compiled {
    pub accesses: Accesses,
    /// Of the tables and indexes that it opens.
    pub root_pages: BTreeSet<i64>,
    /// The names of its result's columns.
    pub columns: Vec<String>,
}

impl Compiled {
    /// Whether the statement itself writes this table.
    pub fn is_on(&self, name: &str) -> bool {
        let mut accesses = self.accesses.iter();
        accesses.any(|it| matches!(it, (SqlAccess::Write { table, .. }, None) if table == name))
    }
}

impl AccessLog {
    fn lock(&self) -> MutexGuard<'_, Option<Accesses>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn note(&self, context: &AuthContext<'_>) -> Authorization {
        if let Some(accesses) = &mut *self.lock() {
            let access = match context.action {
                AuthAction::Read {
                    table_name,
                    column_name,
                } => SqlAccess::Read {
                    table: table_name.into(),
                    column: column_name.into(),
                },
                AuthAction::Insert { table_name } | AuthAction::Delete { table_name } => {
                    SqlAccess::Write {
                        table: table_name.into(),
                        sets_rowid: false,
                        is_delete: matches!(context.action, AuthAction::Delete { .. }),
                        sets: None,
                    }
                }
                AuthAction::Update {
                    table_name,
                    column_name,
                } => SqlAccess::Write {
                    table: table_name.into(),
                    sets_rowid: column_name == "ROWID",
                    is_delete: false,
                    sets: Some(column_name.into()),
                },
                AuthAction::Function { function_name } => SqlAccess::Call {
                    function: function_name.into(),
                },
                AuthAction::Recursive => SqlAccess::Recursion,
                _ => SqlAccess::Other,
            };
            accesses.push((access, context.accessor.map(str::to_owned)));
        }
        Authorization::Allow
    }
}

/// Why a statement was refused, and at which byte of it.
pub(super) struct SqliteRefusal {
    pub offset: usize,
    pub problem: Problem,
}

impl From<Problem> for SqliteRefusal {
    fn from(problem: Problem) -> Self {
        Self { offset: 0, problem }
    }
}

impl From<Error> for SqliteRefusal {
    fn from(error: Error) -> Self {
        if error.sqlite_error_code() == Some(ErrorCode::OutOfMemory) {
            return Problem::TooLarge(format!(
                "{} opcodes in a compiled statement",
                limits::OPCODES
            ))
            .into();
        }
        let (message, offset) = match error {
            Error::SqlInputError { msg, offset, .. } => (msg, usize::try_from(offset).unwrap_or(0)),
            other => (other.to_string(), 0),
        };
        Self {
            offset,
            problem: Problem::InvalidSql(message),
        }
    }
}

impl Scratch {
    /// # Panics
    /// If there is no memory for an empty database. To call the schema wrong for that would be a
    /// verdict that other devices do not reach.
    pub fn new() -> Self {
        Self::open().expect("an empty in-memory database opens")
    }

    fn open() -> rusqlite::Result<Self> {
        let mut db = Connection::open_in_memory()?;
        dialect::pin(&db, Purpose::Schemas)?;
        db.set_limit(Limit::SQLITE_LIMIT_EXPR_DEPTH, limits::EXPRESSION_DEPTH)?;
        db.set_limit(Limit::SQLITE_LIMIT_COLUMN, limits::COLUMNS)?;
        db.set_limit(Limit::SQLITE_LIMIT_FUNCTION_ARG, limits::FUNCTION_ARGUMENTS)?;
        db.set_limit(Limit::SQLITE_LIMIT_LENGTH, limits::VALUE_BYTES)?;
        db.set_limit(Limit::SQLITE_LIMIT_VDBE_OP, limits::OPCODE_ROOM)?;
        for (function, arguments) in LIBRARY_FUNCTIONS {
            db.create_scalar_function(
                function,
                arguments,
                FunctionFlags::SQLITE_INNOCUOUS,
                |_| Ok(Null),
            )?;
        }
        clock::register(&db)?;
        let log = AccessLog::default();
        let shared = log.clone();
        db.authorizer(Some(move |context: AuthContext<'_>| shared.note(&context)))?;
        Ok(Self(db, log))
    }

    /// Compiles a statement without running it, and refuses it if it is too large.
    pub fn compile(&self, sql: &str) -> Result<Compiled, SqliteRefusal> {
        // Some builds let EXPLAIN call functions that do not exist. And the first use of
        // `json_each` on a connection asks the authorizer questions of its own, which must not be
        // taken for the statement's.
        let statement = self.0.prepare(sql)?;
        let columns = statement.column_names().map(Into::into).collect();
        *self.1.lock() = Some(Vec::new());
        let program = self.0.prepare(&format!("EXPLAIN {sql}"));
        let accesses = self.1.lock().take().unwrap_or_default();

        let mut program = program?;
        let mut opcodes = program.raw_query();
        let (mut count, mut root_pages) = (0, BTreeSet::new());
        while let Some(opcode) = opcodes.next()? {
            count += 1;
            limits::at_most(limits::OPCODES, count, "opcodes in a compiled statement")?;
            if matches!(
                opcode.get_ref(1)?.as_str(),
                Ok("OpenRead" | "OpenWrite" | "ReopenIdx")
            ) {
                root_pages.insert(opcode.get(3)?);
            }
        }
        Ok(Compiled {
            accesses,
            root_pages,
            columns,
        })
    }

    /// The table that each b-tree belongs to, by its root page.
    pub fn root_pages(&self) -> Result<BTreeMap<i64, String>, SqliteRefusal> {
        let mut query = self
            .0
            .prepare("SELECT rootpage, tbl_name FROM sqlite_schema WHERE rootpage > 0")?;
        Ok(query
            .query_map([], |row| row.try_into())?
            .collect::<Result<_, _>>()?)
    }

    /// Whether a table, an index, a view or a trigger has this name.
    pub fn defines(&self, name: &str) -> Result<bool, SqliteRefusal> {
        Ok(self
            .0
            .prepare("SELECT 1 FROM sqlite_schema WHERE name = ? COLLATE NOCASE")?
            .exists([name])?)
    }

    pub fn has_views_or_triggers(&self) -> Result<bool, SqliteRefusal> {
        let select = "SELECT 1 FROM sqlite_schema WHERE type IN ('view', 'trigger')";
        Ok(self.0.prepare(select)?.exists([])?)
    }

    pub fn run(&self, sql: &str) -> Result<(), SqliteRefusal> {
        self.0.execute(sql, [])?;
        Ok(())
    }

    pub fn begin_trial(&self) -> Result<(), SqliteRefusal> {
        self.run("BEGIN")
    }

    /// Takes back what has been run since the trial began, unless a failure has done so.
    pub fn end_trial(&self) -> Result<(), SqliteRefusal> {
        if self.0.is_autocommit() {
            Ok(())
        } else {
            self.run("ROLLBACK")
        }
    }

    /// Runs a statement, and says whether it changed the schema, as `IF [NOT] EXISTS` may not.
    pub fn define(&self, sql: &str) -> Result<bool, SqliteRefusal> {
        let version = || {
            self.0
                .pragma_query_value(None, "schema_version", |row| row.get::<_, i64>(0))
        };
        let before = version()?;
        self.run(sql)?;
        Ok(version()? != before)
    }

    /// The statement that creates a view or a trigger, with the names that things have now.
    pub fn definition(&self, kind: &str, name: &str) -> Result<String, SqliteRefusal> {
        let sql = "SELECT sql FROM sqlite_schema WHERE type = ? AND name = ?";
        Ok(self.0.query_one(sql, [kind, name], |row| row.get(0))?)
    }

    /// The statements that create a table's indexes and triggers, in their order.
    pub fn definitions_on(&self, table: &str) -> Result<Vec<String>, SqliteRefusal> {
        let mut query = self.0.prepare(
            "SELECT sql FROM sqlite_schema WHERE tbl_name = ? COLLATE NOCASE \
             AND type IN ('index', 'trigger') AND sql IS NOT NULL ORDER BY rowid",
        )?;
        Ok(query
            .query_map([table], |row| row.get(0))?
            .collect::<Result<_, _>>()?)
    }

    /// The lowercase names of this build's kinds of virtual table.
    pub fn modules(&self) -> Result<BTreeSet<String>, SqliteRefusal> {
        let mut query = self
            .0
            .prepare("SELECT lower(name) FROM pragma_module_list")?;
        Ok(query
            .query_map([], |row| row.get(0))?
            .collect::<Result<_, _>>()?)
    }

    /// The tables that a table references.
    pub fn parents(&self, table: &str) -> Result<Vec<String>, SqliteRefusal> {
        let mut query = self
            .0
            .prepare(r#"SELECT "table" FROM pragma_foreign_key_list(?)"#)?;
        Ok(query
            .query_map([table], |row| row.get(0))?
            .collect::<Result<_, _>>()?)
    }

    /// Does `work` while SQLite accepts any call of these functions, and takes them for
    /// deterministic.
    pub fn allowing_calls<T>(&self, functions: &BTreeSet<String>, work: impl FnOnce() -> T) -> T {
        // SQLite prefers a function with the exact number of arguments, even one that pinning has
        // removed.
        let forms = || {
            functions
                .iter()
                .flat_map(|name| (-1..=3).map(move |arguments| (&**name, arguments)))
        };
        let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
        for (name, arguments) in forms() {
            // It refuses only a name that no function can have, and then refuses the call too.
            let _ = self
                .0
                .create_scalar_function(name, arguments, flags, |_| Ok(Null));
        }
        let outcome = work();
        // Removing the stand-in for a function that exists would hide the function, so those stay.
        let exists = |name: &str| {
            dialect::has_function(name) || LIBRARY_FUNCTIONS.iter().any(|it| it.0 == name)
        };
        for (name, arguments) in forms().filter(|(name, _)| !exists(name)) {
            let _ = self.0.remove_function(name, arguments);
        }
        outcome
    }

    /// Whether a table's primary key is its rowid, which SQLite numbers 1, 2, 3.
    pub fn key_is_rowid(&self, table: &str) -> Result<bool, SqliteRefusal> {
        Ok(!self
            .0
            .prepare("SELECT 1 FROM pragma_index_list(?) WHERE origin = 'pk'")?
            .exists([table])?)
    }

    /// The columns of a table or a view.
    pub fn columns(&self, table: &str) -> Result<Vec<DeclaredColumn>, SqliteRefusal> {
        let sql = r#"SELECT name, type, "notnull", dflt_value, hidden FROM pragma_table_xinfo(?)"#;
        let mut query = self.0.prepare(sql)?;
        let columns = query.query_map([table], |row| {
            let (name, type_name, not_null, default, generated) = row.try_into()?;
            Ok(DeclaredColumn {
                name,
                type_name,
                not_null,
                default,
                generated,
            })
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
