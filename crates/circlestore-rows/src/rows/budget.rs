//! Limits the work of a migration's statements on the store's rows.
//!
//! No device reads on until it has run them, and a limit on time would make the verdict depend on the
//! machine. So the work is counted in steps of SQLite's virtual machine. That count is the same on
//! every device: all have one version of SQLite, the same indexes and statistics and so the same
//! plan, and the same rows. These statements never touch a circle's. Nothing here may depend on memory or
//! on pages, in which devices differ.
//!
//! The numbers here decide verdicts.

use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    sync::{Arc, Mutex, PoisonError},
};

use rusqlite::{
    Connection, ErrorCode,
    functions::{Context, FunctionFlags},
    hooks::{Action, PreUpdateCase},
    limits::Limit,
    types::ValueRef,
};

use crate::{
    Error, Loss, Result,
    schema::{DROPPED_PREFIX, LATEST, MEASURE, MigrationStep, QueryLengths, Schema, Work, quote},
    state::{
        edit::refusal,
        step_limit::{Progress, STEPS_A_REPORT},
    },
};

const FREE_STEPS: u64 = 20_000_000;
const STEPS_A_ROW: u64 = 1000;
const STEPS_A_VALUE: u64 = 40;
const BYTES_FOR_A_STEP: u64 = 2;
/// How much its statements may add to tables: so many bytes, so many for each row, and so many times
/// the bytes that are there.
const FREE_BYTES: u64 = 64 << 20;
const BYTES_A_ROW: u64 = 1024;
const GROWTH: u64 = 16;
/// What a row counts for beside its values.
const ROW_OVERHEAD: u64 = 16;
/// What each of the statements that sort a table is charged for each row.
const SORTING_STEPS: u64 = 2;
/// A query's steps are priced by the first of these powers of two that none of its values can exceed.
const LENGTHS: RangeInclusive<u32> = 8..=26;
/// SQLite's own limit on lengths while a query runs. It only spares memory: a query that makes a value
/// anywhere near it has lost by its price.
const LENGTH_LIMIT: i32 = 1 << 28;

/// What one migration may still do.
pub(super) struct Budget {
    /// The size of the older tables that it names.
    size: Amount,
    limit: Spending,
    spent: Spending,
    progress: Progress,
}

#[derive(Clone, Copy, Default)]
struct Amount {
    rows: u64,
    bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Spending {
    steps: u64,
    added: Amount,
}

/// What SQLite's callbacks count while one statement runs.
struct Meter {
    spent: Spending,
    limit: Spending,
    /// Of the steps up to the next report. They are paid for in advance, since one of them could take hours.
    price: u64,
    /// A query's price for a step, by the longest value that it has read, written or got from a function.
    prices: Option<Vec<(u64, u64)>>,
}

impl Meter {
    fn is_over(&self) -> bool {
        self.spent.exceeds(self.limit)
    }

    fn charge(&mut self, price_of_a_step: u64) {
        let steps = price_of_a_step.saturating_mul(STEPS_A_REPORT.into());
        self.spent.steps = self.spent.steps.saturating_add(steps);
    }

    fn note_length(&mut self, length: u64) {
        let Some(prices) = &self.prices else {
            return;
        };
        let fitting = prices.iter().find(|(longest, _)| length <= *longest);
        let price = fitting.map_or(u64::MAX, |(_, price)| *price);
        if price > self.price {
            self.charge(price - self.price);
            self.price = price;
        }
    }

    /// A row that shrinks gives nothing back, so the order of rows cannot decide whether a limit is passed.
    fn note(&mut self, case: &PreUpdateCase) {
        let (new, old) = match case {
            PreUpdateCase::Insert(new) => (new, None),
            PreUpdateCase::Update {
                old_value_accessor: old,
                new_value_accessor: new,
            } => (new, Some(old)),
            PreUpdateCase::Delete(_) | PreUpdateCase::Unknown => return,
        };
        let columns = 0..new.get_column_count();
        let mut is = 0;
        for at in columns.clone() {
            let length = length(new.get_new_column_value(at));
            self.note_length(length);
            is += length;
        }
        let was = old.map(|old| columns.map(|at| length(old.get_old_column_value(at))).sum());
        self.spent.added.rows += u64::from(was.is_none());
        self.spent.added.bytes += was.map_or(is + ROW_OVERHEAD, |was| is.saturating_sub(was));
    }
}

/// SQLite calls back on the caller's thread, so the lock is never contended.
#[derive(Clone)]
struct SharedMeter(Arc<Mutex<Meter>>);

impl SharedMeter {
    /// Returns whether the statement must stop.
    fn with(&self, change: impl FnOnce(&mut Meter)) -> bool {
        let mut meter = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        change(&mut meter);
        meter.is_over()
    }
}

fn length(value: rusqlite::Result<ValueRef<'_>>) -> u64 {
    match value {
        Ok(ValueRef::Text(bytes) | ValueRef::Blob(bytes)) => bytes.len() as u64,
        Ok(ValueRef::Integer(_) | ValueRef::Real(_)) => 8,
        // A virtual column has no value here.
        Ok(ValueRef::Null) | Err(_) => 0,
    }
}

impl Spending {
    fn exceeds(self, limit: Self) -> bool {
        self.steps > limit.steps || self.added.bytes > limit.added.bytes
    }
}

impl Budget {
    /// For these steps, on a database that still has the schema from `before` them.
    pub(super) fn new(
        connection: &Connection,
        progress: Progress,
        before: &Schema,
        steps: &[MigrationStep],
    ) -> Result<Self> {
        let (mut size, mut values) = (Amount::default(), 0);
        if steps.iter().any(MigrationStep::changes_rows) {
            let words: BTreeSet<_> = steps.iter().flat_map(MigrationStep::words).collect();
            let tables = before
                .tables
                .iter()
                .filter(|it| it.audience.is_none() && it.past.dropped.is_none());
            for table in tables.filter(|it| words.contains(&it.name.to_ascii_lowercase())) {
                let columns = table
                    .sent_columns(LATEST)
                    .filter(|&id| table.keeps(id, LATEST));
                let lengths = columns
                    .map(|id| format!(", total(octet_length({}))", quote(&table.columns[id].name)));
                let select = format!(
                    "SELECT count(*){} FROM {}",
                    lengths.collect::<String>(),
                    quote(&table.name)
                );
                connection.query_one(&select, [], |row| {
                    let rows = row.get::<_, i64>(0)?.cast_unsigned();
                    size.rows += rows;
                    for index in 1..row.as_ref().column_count() {
                        values += rows;
                        size.bytes += row.get::<_, f64>(index)? as u64;
                    }
                    Ok(())
                })?;
            }
        }
        let limit = Spending {
            steps: FREE_STEPS
                + STEPS_A_ROW * size.rows
                + STEPS_A_VALUE * values
                + size.bytes / BYTES_FOR_A_STEP,
            added: Amount {
                rows: u64::MAX,
                bytes: FREE_BYTES + BYTES_A_ROW * size.rows + GROWTH * size.bytes,
            },
        };
        Ok(Self {
            size,
            limit,
            spent: Spending::default(),
            progress,
        })
    }

    /// Runs a step that changes rows. If it fails with `TooCostly`, SQLite may have rolled the whole
    /// transaction back: that is its only way to stop a statement that writes.
    pub(super) fn run(&mut self, connection: &mut Connection, step: &MigrationStep) -> Result<()> {
        let outcome = match step.work {
            Work::Query => self.run_query(connection, step),
            Work::OnePass => {
                self.charge_a_pass(step);
                let meter = self.meter(None);
                meter.with(|it| it.charge(it.price));
                self.run_metered(connection, &step.sql, &meter)
            }
            // Its own steps depend on the order in which this device happens to have the rows.
            Work::Definition | Work::Sorting => {
                self.charge_a_pass(step);
                let rows = self.size.rows + self.spent.added.rows;
                self.spent.steps = self.spent.steps.saturating_add(SORTING_STEPS * rows);
                match self.spent.exceeds(self.limit) {
                    true => Ok(()),
                    false => connection.execute_batch(&step.sql).map_err(Error::from),
                }
            }
        };
        match outcome {
            _ if self.spent.exceeds(self.limit) => Err(too_costly()),
            Ok(()) => Ok(()),
            Err(Error::Storage(error)) => Err(refusal("the migration", error)),
            Err(error) => Err(error),
        }
    }

    fn charge_a_pass(&mut self, step: &MigrationStep) {
        let (size, added) = (self.size, self.spent.added);
        let price = step.price_of_a_pass(size.rows + added.rows, size.bytes + added.bytes);
        self.spent.steps = self.spent.steps.saturating_add(price);
    }

    fn meter(&self, prices: Option<Vec<(u64, u64)>>) -> SharedMeter {
        SharedMeter(Arc::new(Mutex::new(Meter {
            spent: self.spent,
            limit: self.limit,
            price: prices.is_none().into(),
            prices,
        })))
    }

    /// Nothing says what each step handles. So each is charged as if it handled the longest value that the
    /// query can have had so far. Its tables have been sorted, so every device meets the values in one order.
    fn run_query(&mut self, connection: &mut Connection, step: &MigrationStep) -> Result<()> {
        let lengths = QueryLengths::of(&step.sql);
        let stored = self.longest_stored(connection, step, &lengths)?;
        let prices = LENGTHS.map(|power| 1 << power);
        let prices = prices.map(|most| (most / lengths.joined, step.price_of_a_step(most)));
        let meter = self.meter(Some(prices.collect()));
        meter.with(|it| it.note_length(stored.max(lengths.longest_literal)));

        let shared = meter.clone();
        let measure = move |call: &mut Context<'_>| {
            let (length, subtype) = (length(Ok(call.get_raw(0))), call.get_subtype(0));
            match shared.with(|it| it.note_length(length)) {
                true => Err(rusqlite::Error::UserFunctionError("too long".into())),
                false => Ok((call.get_arg(0), Some(subtype))),
            }
        };
        // JSON is known by its subtype.
        let flags = FunctionFlags::SQLITE_DETERMINISTIC
            | FunctionFlags::SQLITE_UTF8
            | FunctionFlags::SQLITE_SUBTYPE
            | FunctionFlags::SQLITE_RESULT_SUBTYPE;
        connection.create_scalar_function(MEASURE, 1, flags, measure)?;
        let usual = connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, LENGTH_LIMIT)?;
        let outcome = self.run_metered(connection, &lengths.measuring_sql, &meter);
        connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, usual)?;
        connection.remove_function(MEASURE, 1)?;
        match outcome {
            Err(Error::Storage(error)) if error.sqlite_error_code() == Some(ErrorCode::TooBig) => {
                Err(too_costly())
            }
            outcome => outcome,
        }
    }

    /// The longest value in the columns that a query may use. Only the tables that its program opens
    /// count: a mere word could be the name of a circle table, or of a local one.
    fn longest_stored(
        &mut self,
        connection: &Connection,
        step: &MigrationStep,
        lengths: &QueryLengths,
    ) -> Result<u64> {
        let mut program = connection.prepare(&format!("EXPLAIN {}", step.sql))?;
        let (mut instructions, mut tables) = (program.query([])?, BTreeSet::<String>::new());
        while let Some(instruction) = instructions.next()? {
            let opcode: String = instruction.get("opcode")?;
            if ["OpenRead", "OpenWrite", "ReopenIdx"].contains(&&*opcode) {
                let select = "SELECT tbl_name FROM sqlite_schema WHERE rootpage = ?";
                let root: i64 = instruction.get("p2")?;
                tables.insert(connection.query_one(select, [root], |row| row.get(0))?);
            }
        }
        let mut longest = 0;
        for table in tables {
            let mut columns = connection.prepare("SELECT name FROM pragma_table_xinfo(?)")?;
            let mut columns: Vec<String> =
                (columns.query_map([&table], |row| row.get(0))?).collect::<Result<_, _>>()?;
            columns.retain(|it| lengths.may_use(it) && !it.starts_with(DROPPED_PREFIX));
            let maxima = columns.iter();
            let maxima = maxima.map(|it| format!(", max(octet_length({}))", quote(it)));
            let maxima: String = maxima.collect();
            let select = format!("SELECT count(*){maxima} FROM {}", quote(&table));
            connection.query_one(&select, [], |row| {
                let values = row.get::<_, i64>(0)?.cast_unsigned() * columns.len() as u64;
                self.spent.steps = self.spent.steps.saturating_add(values);
                for index in 1..=columns.len() {
                    longest = longest.max(row.get::<_, Option<i64>>(index)?.unwrap_or(0));
                }
                Ok(())
            })?;
        }
        Ok(longest.cast_unsigned())
    }

    fn run_metered(
        &mut self,
        connection: &mut Connection,
        sql: &str,
        meter: &SharedMeter,
    ) -> Result<()> {
        if meter.with(|it| self.spent = it.spent) {
            return Ok(());
        }
        let (shared, statement) = (meter.clone(), connection.get_interrupt_handle());
        let note = move |_: Action, _: &str, _: &str, case: &PreUpdateCase| {
            if shared.with(|it| it.note(case)) {
                statement.interrupt();
            }
        };
        connection.preupdate_hook(Some(note))?;
        let shared = meter.clone();
        let is_over = move || shared.with(|it| it.charge(it.price));
        // It is compiled first, since reading the schema takes steps too.
        let outcome = (connection.prepare(sql))
            .and_then(|mut statement| self.progress.watch(is_over, || statement.raw_execute()));
        connection.preupdate_hook(None::<fn(Action, &str, &str, &PreUpdateCase)>)?;
        meter.with(|it| self.spent = it.spent);
        Ok(outcome.map(drop)?)
    }
}

pub(super) fn too_costly() -> Error {
    Loss::TooCostly.because("the migration's statements are too much work, or add too much, for the size of their tables")
}
