//! What a migration does to the rows of one table, in the form that the fold needs.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};
use rusqlite::{Connection, params_from_iter};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Loss, Result, Value,
    schema::{
        ColumnId, Schema, TableId,
        check::{limits, weight::Linear},
        parse::source::SchemaSource,
        problem::Problem,
        quote,
        scratch::{Scratch, SqliteRefusal},
    },
    value::Row,
};

/// A conversion may make a row's inputs so many times as long, and add [`FREE_BYTES`] and as many as its
/// own text has, up to [`LITERAL_BYTES`]. So neither can it fill a disk, nor make much of a secret show
/// in the size of a checkpoint.
const GROWTH: usize = 8;
const FREE_BYTES: usize = 512;
const LITERAL_BYTES: usize = 16 << 10;

/// One migration's work on one table's rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rewrite {
    pub position: Position,
    pub table: TableId,
    /// Whether the table was created anew, and its rows copied.
    pub is_rebuilt: bool,
    /// For a rebuilt table with an audience column, the table that keeps its earlier definition. A
    /// circle's rows are there until the circle has reached the migration.
    pub former: Option<TableId>,
    /// False if every row is certain to stay as it is.
    pub may_change_rows: bool,
    /// Whether it deletes rows, or overwrites values other than NULL.
    pub destroys: bool,
    pub conversion: Option<Conversion>,
}

/// The statements that work on each row by itself, as a function from an old row to a new one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Conversion {
    /// The first takes the table's columns as they were, and each other what the one before gives.
    pub stages: Vec<Stage>,
    /// The columns that it reads.
    pub inputs: BTreeSet<ColumnId>,
    /// The columns whose values it decides. The others keep theirs.
    pub outputs: Vec<Output>,
}

/// One statement, as a query of a table that holds one row.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stage {
    /// What the statement calls the table.
    pub alias: String,
    /// The table's columns, each with its affinity and its collation.
    pub columns: Vec<String>,
    pub values: Vec<String>,
    /// A row that does not meet this condition is deleted.
    pub filter: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Output {
    pub column: ColumnId,
    /// Its index among the values of the last stage.
    pub index: usize,
    pub inputs: BTreeSet<ColumnId>,
    /// Whether it does no more than put a constant in the place of NULL.
    pub only_fills: bool,
}

impl Output {
    /// Its inputs, but for its own column.
    pub fn other_inputs(&self) -> impl Iterator<Item = ColumnId> {
        self.inputs.iter().copied().filter(|&id| id != self.column)
    }
}

/// What becomes of a row.
pub(crate) struct Converted {
    /// One for each of the conversion's outputs.
    pub values: Vec<Value>,
    /// False if a statement deletes the row, or leaves it out of a copy.
    pub is_kept: bool,
}

impl Schema {
    /// Every migration's rewrites, oldest first.
    pub(crate) fn rewrites(&self) -> &[Rewrite] {
        &self.rewrites
    }

    pub(crate) fn rewrites_at(&self, position: Position) -> impl Iterator<Item = &Rewrite> {
        self.rewrites
            .iter()
            .filter(move |it| it.position == position)
    }

    /// The rewrites up to `position` that came after a part was made, with their indexes. See
    /// [`PartConditions::rewrites_seen`](crate::PartConditions::rewrites_seen).
    pub(crate) fn rewrites_missed(
        &self,
        seen: u32,
        position: Position,
    ) -> impl Iterator<Item = (usize, &Rewrite)> + Clone {
        let later = self.rewrites.iter().enumerate().skip(seen as usize);
        later.filter(move |(_, it)| it.position <= position && self.concerns_writes(it))
    }

    /// How many rewrites the migrations up to `position` have made.
    pub fn rewrites_through(&self, position: Position) -> u32 {
        self.rewrites.partition_point(|it| it.position <= position) as u32
    }

    /// What a part that is made now says of the rewrites that it has seen. The store's counts them all, which
    /// also says that it has seen their side effects.
    pub fn rewrites_seen_in(&self, audience: Audience) -> u32 {
        match audience {
            Audience::Store => self.rewrites.len() as u32,
            Audience::Circle(_) => self.rewrites_seen(),
        }
    }

    /// How many rewrites there are, up to the last that makes a difference to writes.
    pub(crate) fn rewrites_seen(&self) -> u32 {
        let mut rewrites = self.rewrites.iter();
        let last = rewrites.rposition(|it| self.concerns_writes(it));
        last.map_or(0, |index| index as u32 + 1)
    }

    /// Whether the fold treats a write that was made before it otherwise than one made after.
    fn concerns_writes(&self, rewrite: &Rewrite) -> bool {
        rewrite.conversion.is_some() || self[rewrite.table].audience.is_some()
    }
}

impl Conversion {
    /// Refuses one that no [`Converter`] could run. Devices would find that out only on meeting a row,
    /// and then could neither apply the migration nor agree that it has lost.
    pub(in crate::schema) fn check(&self, scratch: &Scratch) -> Result<(), SqliteRefusal> {
        let texts = self
            .stages
            .iter()
            .flat_map(|it| it.values.iter().chain(&it.filter));
        // A column that is passed on as it is takes no work worth counting.
        let is_computed = |text: &&String| {
            SchemaSource::new(text).whole().tokens.len() > 1 || text.starts_with(['\'', 'x', 'X'])
        };
        let computed: Vec<_> = texts.filter(is_computed).map(String::as_str).collect();
        if !Linear::work_of(SchemaSource::new(&computed.join(", ")).whole())
            .is_within(limits::CONVERSION_WORK)
        {
            return Err(Problem::TooMuchWork(
                "this migration's statements, for each row of one table",
            )
            .into());
        }
        self.stages.iter().try_for_each(|stage| {
            scratch.run(&stage.create(0))?;
            let compiled = scratch.compile(&stage.convert(0));
            scratch.run("DROP TABLE circlestore_stage_0")?;
            compiled.map(drop)
        })
    }
}

impl Stage {
    fn create(&self, number: usize) -> String {
        let columns = self.columns.join(", ");
        format!(
            "CREATE TABLE circlestore_stage_{number} (circlestore_key PRIMARY KEY, {columns}) WITHOUT ROWID"
        )
    }

    fn select(&self, number: usize, values: &str) -> String {
        let alias = quote(&self.alias);
        format!("SELECT {values} FROM circlestore_stage_{number} AS {alias}")
    }

    /// The query for its values, and then for whether the row is kept.
    fn convert(&self, number: usize) -> String {
        let (values, filter) = (
            self.values.join(", "),
            self.filter.as_deref().unwrap_or("1"),
        );
        self.select(
            number,
            &format!("{values}, CASE WHEN {filter} THEN 1 ELSE 0 END"),
        )
    }

    /// For each expression, whether it needs nothing but this stage's row. SQLite allows no
    /// aggregate and no window function in a WHERE.
    pub(in crate::schema) fn can_evaluate(&self, scratch: &Scratch, texts: &[&str]) -> Vec<bool> {
        let is_created = scratch.run(&self.create(0)).is_ok();
        let compiles = |text: &&str| {
            let sql = format!("{} WHERE ({text}) IS NULL", self.select(0, "1"));
            is_created && scratch.compile(&sql).is_ok()
        };
        let answers = texts.iter().map(compiles).collect();
        // It fails only if the table could not be created.
        let _ = scratch.run("DROP TABLE circlestore_stage_0");
        answers
    }
}

/// Runs a conversion, in a database that holds nothing but the row in hand. So no row can
/// influence what becomes of another.
pub(crate) struct Converter {
    connection: Connection,
    /// For each stage, the statement that stores the row and the one that reads its values.
    statements: Vec<(String, String)>,
    /// How many bytes it may make of an empty row.
    free_bytes: usize,
}

impl Converter {
    pub fn new(conversion: &Conversion) -> Result<Self> {
        let connection = Scratch::new().0;
        connection.set_prepared_statement_cache_capacity(2 * conversion.stages.len());
        let mut statements = Vec::new();
        for (number, stage) in conversion.stages.iter().enumerate() {
            connection.execute(&stage.create(number), [])?;
            let parameters = vec!["?"; stage.columns.len()].join(", ");
            statements.push((
                format!("REPLACE INTO circlestore_stage_{number} VALUES (0, {parameters})"),
                stage.convert(number),
            ));
        }
        connection.execute_batch("PRAGMA journal_mode = OFF; BEGIN")?;
        let texts = conversion.stages.iter().flat_map(|it| &it.values);
        Ok(Self {
            free_bytes: FREE_BYTES + texts.map(String::len).sum::<usize>().min(LITERAL_BYTES),
            connection,
            statements,
        })
    }

    /// It fails with `CheckFailed` if an expression raises an error, and with `TooCostly` if the row grows too much.
    pub fn convert(&self, conversion: &Conversion, row: &Row) -> Result<Converted> {
        let failed = |why: &dyn std::fmt::Display| {
            Loss::CheckFailed.because(format!("an expression of a migration failed: {why}"))
        };
        self.run(conversion, row).map_err(|error| match error {
            Error::Storage(error)
                if Error::is_the_statements_fault(&error)
                    || Error::broken_rule(&error).is_some() =>
            {
                failed(&error)
            }
            Error::InvalidText => failed(&"it makes text that is not UTF-8"),
            other => other,
        })
    }

    fn run(&self, conversion: &Conversion, row: &Row) -> Result<Converted> {
        let width = conversion.stages.first().map_or(0, |it| it.columns.len());
        let given = |id| match conversion.inputs.contains(&id) {
            true => row[id].clone(),
            false => Value::Null,
        };
        let (mut values, mut is_kept): (Vec<_>, _) = ((0..width).map(given).collect(), true);
        // A number has a size of its own, and there are at most a few hundred in a row.
        let bytes = |values: &[Value]| -> usize {
            let length = |value: &Value| match value {
                Value::Text(text) => text.len(),
                Value::Blob(blob) => blob.len(),
                Value::Null | Value::Integer(_) | Value::Real(_) => 0,
            };
            values.iter().map(length).sum()
        };
        let most = GROWTH * values.iter().map(Value::size).sum::<usize>() + self.free_bytes;
        for (store, select) in &self.statements {
            self.connection
                .prepare_cached(store)?
                .execute(params_from_iter(&values))?;
            let mut select = self.connection.prepare_cached(select)?;
            let read = select.query_one([], |row| {
                let count = row.as_ref().column_count();
                let value = |index| row.get_ref(index).map(Value::from_sql);
                (0..count).map(value).collect::<Result<Option<_>, _>>()
            })?;
            values = read.ok_or(Error::InvalidText)?;
            is_kept &= values.pop() == Some(Value::Integer(1));
            if bytes(&values) > most {
                return Err(Loss::TooCostly.because(format!(
                    "a migration makes a row over {GROWTH} times as long"
                )));
            }
        }
        let outputs = conversion.outputs.iter();
        Ok(Converted {
            values: outputs
                .map(|it| std::mem::take(&mut values[it.index]))
                .collect(),
            is_kept,
        })
    }
}
