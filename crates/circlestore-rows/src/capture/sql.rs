//! Running the app's statements.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use rusqlite::{
    Batch, Connection, Statement, fallible_iterator::FallibleIterator, params_from_iter,
};

use super::{
    Sandbox,
    authorizer::StatementOrigin,
    counters::{self, Counted},
    reads, recorder,
};
use crate::{
    Error, Loss, Result, StatementRefusal, Value,
    nesting::screen,
    quoted_names::Respelled,
    schema::{DROPPED_PREFIX, HIDDEN_KEY},
    state::{
        self,
        step_limit::StepLimit,
        tables::{Tables, read_row},
    },
};

/// To find that a text has several statements, `rusqlite` compiles them all, each one level deeper
/// on the stack. So only a text with at most this many semicolons is looked for in its cache.
const SEMICOLONS_IN_A_CACHED_TEXT: usize = 8;
/// How much of what follows a mistake its message quotes.
const QUOTED_BYTES: usize = 200;
/// A short query may run this many rounds of 1,000 of SQLite's instructions, which take well under a
/// millisecond together. The first round is cut short by what the statement ran on earlier calls.
pub(crate) const SHORT_QUERY_ROUNDS: u32 = 10;

/// A statement that may run a trigger or a view stops after so many instructions, which take about ten
/// seconds. An admin wrote those, and they must not hold the database for ever.
const INSTRUCTIONS_WITH_SCHEMAS_CODE: u64 = 500_000_000;

/// The most memory that one statement's rows may take. They are all held at once.
const RESULT_BYTES: usize = 1 << 30;

/// What some SQL returned.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ResultSet {
    /// The column names of the last statement that has any.
    pub columns: Vec<String>,
    /// That statement's rows.
    pub rows: Vec<Vec<Value>>,
    /// How many rows all the statements inserted, updated or deleted, not counting their triggers'
    /// work.
    pub changes: u64,
    /// The rowid of the last row that the statements inserted, not counting their triggers' work.
    /// Unlike `last_insert_rowid()`, it is never that of an earlier call, nor a number that names another row on other devices.
    pub last_insert_rowid: Option<i64>,
}

impl ResultSet {
    /// A distinct name for each column, for showing a row as a map. A name that repeats gets `:1`,
    /// `:2` and so on, as in a SQLite view, but never becomes the name of another column.
    ///
    /// ```
    /// let columns = ["id", "id", "id:1"].map(String::from).to_vec();
    /// let result = circlestore_rows::ResultSet { columns, ..Default::default() };
    /// assert_eq!(result.distinct_names(), ["id", "id:2", "id:1"]);
    /// ```
    pub fn distinct_names(&self) -> Vec<String> {
        let given: BTreeSet<&String> = self.columns.iter().collect();
        if given.len() == self.columns.len() {
            return self.columns.clone();
        }
        let mut repeats = BTreeMap::new();
        let distinct = |column| match repeats.entry(column) {
            Entry::Vacant(first) => {
                first.insert(0);
                String::clone(column)
            }
            Entry::Occupied(mut number) => loop {
                *number.get_mut() += 1;
                let name = format!("{column}:{}", number.get());
                if !given.contains(&name) {
                    break name;
                }
            },
        };
        self.columns.iter().map(distinct).collect()
    }

    /// SQLite counts dropped columns and a hidden key among `*`.
    fn omit_hidden_columns(&mut self) {
        while let Some(index) = self
            .columns
            .iter()
            .rposition(|name| name.starts_with(DROPPED_PREFIX) || name == HIDDEN_KEY)
        {
            self.columns.remove(index);
            self.rows.iter_mut().for_each(|row| drop(row.remove(index)));
        }
    }
}

/// Runs statements that only read, on one snapshot. It needs no transaction, and takes no write
/// lock. Each statement takes as many of `params`, in order, as it has placeholders.
pub(crate) fn query(
    tables: Tables<'_>,
    sandbox: &Sandbox,
    sql: &str,
    params: &[Value],
) -> Result<ResultSet> {
    check_rowids(tables, sandbox, sql)?;
    let may_be_several = sql.trim_end().trim_end_matches(';').contains(';');
    let run = || run_app_sql(tables, sandbox, StatementOrigin::AppQuery, sql, params);
    match may_be_several {
        true => on_one_snapshot(tables.connection(), run),
        false => run(),
    }
}

pub(crate) fn on_one_snapshot<T>(
    connection: &Connection,
    read: impl FnOnce() -> Result<T>,
) -> Result<T> {
    if state::in_transaction(connection) {
        return read();
    }
    state::run(connection, "BEGIN")?;
    let result = read();
    if state::in_transaction(connection) {
        state::run(connection, "ROLLBACK")?;
    }
    result
}

/// Whether every statement compiles and only reads, so that `query` can run
/// them.
pub(crate) fn is_read_only(tables: Tables<'_>, sandbox: &Sandbox, sql: &str) -> bool {
    // A statement that is refused is not cached, so compiling a write to learn that it is one
    // would cost more than running it.
    let first_word = sql.split_ascii_whitespace().next().unwrap_or_default();
    let is_a_write = ["INSERT", "UPDATE", "DELETE", "REPLACE"]
        .iter()
        .any(|word| word.eq_ignore_ascii_case(first_word));
    !is_a_write
        && each_statement(
            tables,
            sandbox,
            StatementOrigin::AppQuery,
            sql,
            |_, _, _| Ok(()),
        )
        .is_ok()
}

/// Passes if this is one query, which compiles and takes these parameters. It is not run. While
/// the store is being installed there is no telling, and anything passes.
pub(crate) fn check_query(
    tables: Tables<'_>,
    sandbox: &Sandbox,
    sql: &str,
    params: &[Value],
) -> Result<()> {
    if tables.catalog().installing() || sandbox.is_outdated() {
        return Ok(());
    }
    check_rowids(tables, sandbox, sql)?;
    reads::tables_read_by(tables.connection(), sandbox, sql)?;
    each_statement(
        tables,
        sandbox,
        StatementOrigin::AppQuery,
        sql,
        |statement, _, _| match params.len() {
            given if given == statement.parameter_count() => Ok(()),
            given => Err(Error::WrongParameters { given }),
        },
    )
}

/// Refuses statements that would store one of this device's own rowids in a synced column, or match it with one.
pub(crate) fn check_rowids(tables: Tables<'_>, sandbox: &Sandbox, sql: &str) -> Result<()> {
    let last_insert = sandbox.state().counters.table_of_a_local_rowid();
    let mut local = crate::local::kept_rowids::origins_for(tables.connection(), sql)?;
    if let Some(table) = tables.catalog().misused_rowid(sql, last_insert, &mut local) {
        return Err(StatementRefusal::LocalRowid(table.name.clone()).into());
    }
    // The write's next statement must know already. This is taken back with the statements, and then saved again.
    if super::recorder::is_capturing(tables.connection(), sandbox) {
        crate::local::kept_rowids::save(tables.connection(), &local.kept)?;
    }
    if let Some(recording) = &mut sandbox.state().recording {
        recording.kept_rowids.extend(local.kept);
    }
    Ok(())
}

pub(crate) fn run_app_sql(
    tables: Tables<'_>,
    sandbox: &Sandbox,
    caller: StatementOrigin,
    sql: &str,
    params: &[Value],
) -> Result<ResultSet> {
    if !tables.catalog().installing() && !sandbox.is_outdated() {
        return run_statements(tables, sandbox, caller, sql, params);
    }
    // An app still shows its outbox, and who its user is, while the rows are on their way.
    let may_run = caller == StatementOrigin::AppQuery
        && each_statement(
            tables,
            sandbox,
            StatementOrigin::EarlyQuery,
            sql,
            |_, _, _| Ok(()),
        )
        .is_ok();
    if may_run {
        run_statements(tables, sandbox, StatementOrigin::EarlyQuery, sql, params)
    } else {
        Err(Error::StoreReloading)
    }
}

fn run_statements(
    tables: Tables<'_>,
    sandbox: &Sandbox,
    caller: StatementOrigin,
    sql: &str,
    params: &[Value],
) -> Result<ResultSet> {
    let wrong_parameters = || Error::WrongParameters {
        given: params.len(),
    };
    let may_read_a_view = tables.catalog().schema().may_name_a_view(sql);
    let (mut result, mut unused) = (ResultSet::default(), params);
    let count = std::cell::LazyCell::new(|| crate::schema::Schema::count_statements(sql));
    let mut visited = 0;
    each_statement(
        tables,
        sandbox,
        caller,
        sql,
        |statement, alone, respelled| {
            let own = unused.split_off(..statement.parameter_count());
            visited += 1;
            // The last statement must not run with parameters left over, since a transaction goes on after an error.
            let own = own
                .filter(|_| unused.is_empty() || !alone && visited < *count)
                .ok_or_else(wrong_parameters)?;
            let writes = !statement.readonly();
            let is_limited = may_read_a_view || writes && tables.catalog().schema().has_triggers();
            let limit = is_limited
                .then(|| StepLimit::of(INSTRUCTIONS_WITH_SCHEMAS_CODE, &sandbox.progress()));
            let limited = |work: &mut dyn FnMut() -> Result<Vec<Vec<Value>>>| match &limit {
                Some(limit) => limit.run(work),
                None => work(),
            };
            let mut stepping = statement.query_and_then(params_from_iter(own), read_row)?;
            let (rows, Counted { changes, inserted }) =
                counters::counting(tables.connection(), sandbox, writes, || {
                    limited(&mut || collect_within(RESULT_BYTES, &mut stepping))
                })?;
            drop(stepping);
            // Its text may be compiled again. A value written into that could start a comment, as in `id--1`.
            statement.clear_bindings();
            // Under `OR FAIL`, a statement that fails keeps the changes that it has made.
            let has_changed = rows.is_ok() || changes > 0;
            limited(&mut || {
                recorder::end_statement(tables, sandbox, statement, has_changed)
                    .map(|()| Vec::new())
            })?;
            recorder::move_rows_into_range(tables, sandbox, sql)?;
            let rows = rows?;
            if statement.column_count() > 0 {
                result.columns = statement
                    .column_names()
                    .map(|name| respelled.column_name(&crate::schema::as_written(name)))
                    .collect();
                result.rows = rows;
                result.omit_hidden_columns();
            }
            result.changes += changes;
            result.last_insert_rowid = inserted.unwrap_or(result.last_insert_rowid);
            Ok(())
        },
    )?;
    if unused.is_empty() {
        Ok(result)
    } else {
        Err(wrong_parameters())
    }
}

fn collect_within(
    mut room: usize,
    rows: impl Iterator<Item = Result<Vec<Value>>>,
) -> Result<Vec<Vec<Value>>> {
    let counted = |row: Result<Vec<Value>>| {
        let row = row?;
        let values = row.iter().map(|it| size_of::<Value>() + it.size());
        room = (room.checked_sub(size_of::<Vec<Value>>() + values.sum::<usize>())).ok_or_else(|| {
            Loss::TooCostly.because("the statement's result takes more than 1 GiB, so read it in pieces, with LIMIT")
        })?;
        Ok(row)
    };
    rows.map(counted).collect()
}

/// Tells `visit` also whether the statement is the only one, and what text it was compiled from.
fn each_statement(
    tables: Tables<'_>,
    sandbox: &Sandbox,
    caller: StatementOrigin,
    sql: &str,
    mut visit: impl FnMut(&mut Statement<'_>, bool, &Respelled<'_>) -> Result<()>,
) -> Result<()> {
    screen(sql)?;
    if let Some(column) = tables.catalog().schema().changed_in_natural_joins(sql) {
        return Err(StatementRefusal::ChangedJoin(column).into());
    }
    if let Some(table) = tables.catalog().schema().rearranged_table_in(sql) {
        return Err(StatementRefusal::RearrangedTable(table).into());
    }
    if let Some(name) = tables.catalog().replaced_view(sql) {
        return Err(StatementRefusal::ReplacedView(name).into());
    }
    if let Some(name) = tables.catalog().captured_name(sql, tables.connection())? {
        return Err(StatementRefusal::CapturedName(name).into());
    }
    if let Some(name) = tables.catalog().miscounting_definition(sql) {
        return Err(StatementRefusal::HiddenColumn(name).into());
    }
    let respelled = Respelled::new(sql);
    let sql = respelled.text();
    let sql = &*tables.catalog().schema().hide_columns(sql);
    // This comes last, since the checks above would take the query that it adds for the app's.
    let is_due = |it: &_| crate::local::stored_rowids::is_below_ranges(tables, it);
    let sql = &*match caller {
        StatementOrigin::AppWrite => tables.catalog().schema().begin_rowid_ranges(sql, is_due)?,
        _ => sql.into(),
    };
    let _entered = sandbox.enter(caller);
    let mut visit = |statement: &mut Statement<'_>, alone| {
        // VACUUM is the one statement that never asks the authorizer.
        if caller != StatementOrigin::AppWrite && !statement.readonly() {
            return Err(StatementRefusal::WriteInQuery.into());
        }
        visit(statement, alone, &respelled)
    };
    // The authorizer runs only when a statement is compiled, so one that was compiled for
    // another caller must not be found in the cache.
    // Nor may one whose assignments the capture has to hear of.
    let is_watched = (sandbox.state().recording.as_mut()).is_some_and(|it| {
        it.assignments.clear();
        it.assignments.are_wanted
    });
    let cached = !is_watched && sql.matches(';').nth(SEMICOLONS_IN_A_CACHED_TEXT).is_none();
    let cached = cached.then(|| {
        tables
            .connection()
            .prepare_cached(&[caller.comment(), sql].concat())
    });
    let result = match cached {
        Some(Ok(mut only)) => visit(&mut only, true),
        Some(Err(_)) | None => {
            sandbox.state().refusal = None;
            // Unless the text ends in a NUL, SQLite copies all the rest of it for each
            // statement.
            let terminated = format!("{sql}\0");
            let mut batch = Batch::new(tables.connection(), &terminated).iterator();
            batch.try_for_each(|statement| visit(&mut statement.map_err(quote_less)?, false))
        }
    };
    result.map_err(|error| sandbox.blame(error))
}

/// An error quotes the script from the wrong statement to its end, which may be megabytes away.
fn quote_less(mut error: rusqlite::Error) -> rusqlite::Error {
    if let rusqlite::Error::SqlInputError { sql, offset, .. } = &mut error {
        let end = usize::try_from(*offset).unwrap_or(0) + QUOTED_BYTES;
        sql.truncate(sql.floor_char_boundary(end.min(sql.trim_end_matches('\0').len())));
    }
    error
}
