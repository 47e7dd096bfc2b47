//! The rows that a store starts with and the writes that follow, all drawn from a seed.
//!
//! A workload describes a write by its tables and columns, not as SQL. The same [`Write`] can
//! therefore be run as SQL on a real device or on plain SQLite, or be encoded directly by a device
//! that keeps no database.

mod skew;
mod source;
mod visits;
mod words;
mod write;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use circlestore::{
    Value,
    schema::{Schema, Table, TableId},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use serde::{Deserialize, Serialize};

pub use self::{
    skew::Skew,
    write::{Action, Edit, Statement, Write},
};
use self::{
    source::{Drawing, Source},
    visits::Schedule,
};

/// The generator behind every draw. Its output is the same on every machine.
pub type Draws = Xoshiro256PlusPlus;

/// An independent sequence of draws for one purpose and number.
pub fn draws(seed: u64, purpose: &str, number: u64) -> Draws {
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(&seed.to_le_bytes())
        .update(&number.to_le_bytes())
        .update(purpose.as_bytes());
    Draws::from_seed(*hasher.finalize().as_bytes())
}

/// Which audiences a write touches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    Store,
    Circle,
    Spanning,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Store, Self::Circle, Self::Spanning];

    pub fn name(self) -> &'static str {
        match self {
            Self::Store => "store",
            Self::Circle => "circle",
            Self::Spanning => "spanning",
        }
    }
}

/// A workload's `[data]` table.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    /// The DDL. In a file it is a path, which is read when the workload is resolved.
    schema: String,
    row_skew: Skew,
    /// The share of `"unique"` values that writes made at about the same time compete for.
    #[serde(default)]
    contended: f64,
    /// With it, each write is about one patient, and visits follow a [`Schedule`].
    schedule: Option<ScheduleTables>,
    tables: BTreeMap<String, TableDescription>,
    writes: BTreeMap<String, Shape>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct ScheduleTables {
    patients: String,
    visits: String,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct TableDescription {
    /// How many rows the store starts with.
    #[serde(default)]
    rows: u64,
    #[serde(default)]
    rows_per_circle: u64,
    /// Instead of `rows_per_circle`, for the circle that gets the most writes.
    rows_in_busiest_circle: Option<u64>,
    /// Every column but the audience and the key.
    columns: BTreeMap<String, Source>,
}

/// One kind of write.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Shape {
    /// Its frequency among the shapes of its class.
    weight: f64,
    steps: Vec<Step>,
    /// Whether its circle rows refer to the store rows that it updates, and not to others.
    #[serde(default)]
    about_updated_rows: bool,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Step {
    action: Action,
    table: String,
    /// What an update sets.
    #[serde(default)]
    columns: Vec<String>,
    /// The least and the most rows.
    #[serde(default = "one_row")]
    rows: [u32; 2],
    /// For a table whose rows may be in either: the store's, and not the circle's.
    #[serde(default)]
    in_store: bool,
}

fn one_row() -> [u32; 2] {
    [1, 1]
}

/// When and where a write is made. With the seed, it decides everything in the write.
#[derive(Debug, Clone, Copy)]
pub struct Occasion {
    /// No two writes of a run share it.
    pub serial: u64,
    pub class: Class,
    /// The circle's number, if the class has one.
    pub circle: u32,
    /// Milliseconds into the run.
    pub at_ms: u64,
    /// Whether it may compete for a unique value.
    pub may_contend: bool,
}

impl Description {
    fn schedule(&self, seed: u64) -> Result<Option<Schedule>> {
        let Some(ScheduleTables { patients, visits }) = &self.schedule else {
            return Ok(None);
        };
        for (name, shape) in &self.writes {
            let steps = shape.steps.iter().filter(|step| step.table == *visits);
            let most: u64 = steps.map(|step| u64::from(step.rows[1])).sum();
            ensure!(
                most <= visits::DAYS_A_WEEK,
                "{name} writes more than a week's visits"
            );
        }
        let rows = |name: &String| {
            let table = self.tables.get(name);
            table
                .map(|it| it.rows)
                .with_context(|| format!("no table {name}"))
        };
        Schedule::new(seed, rows(patients)?, rows(visits)?).map(Some)
    }
}

/// A checked [`Description`].
#[derive(Debug)]
pub struct Data {
    seed: u64,
    pub schema: Schema,
    description: Description,
    schedule: Option<Schedule>,
    shapes: BTreeMap<Class, Vec<String>>,
    cascades: BTreeSet<TableId>,
}

impl Data {
    pub fn new(seed: u64, description: Description) -> Result<Self> {
        let schema = Schema::check(&description.schema)?;
        let mut data = Self {
            seed,
            schema,
            schedule: description.schedule(seed).context("in `data.schedule`")?,
            description,
            shapes: BTreeMap::new(),
            cascades: BTreeSet::new(),
        };
        for (name, table) in &data.description.tables {
            data.check_table(name, table)
                .with_context(|| format!("in [data.tables.{name}]"))?;
        }
        for (name, shape) in data
            .description
            .writes
            .iter()
            .filter(|(_, shape)| shape.weight > 0.0)
        {
            let class = data
                .check_shape(shape)
                .with_context(|| format!("in [data.writes.{name}]"))?;
            data.shapes.entry(class).or_default().push(name.clone());
        }
        data.cascades = data.find_cascades();
        Ok(data)
    }

    pub fn ddl(&self) -> &str {
        &self.description.schema
    }

    /// Fails unless some write is of this class.
    pub fn require(&self, class: Class) -> Result<()> {
        ensure!(
            self.shapes.contains_key(&class),
            "[data.writes] has no {} write",
            class.name()
        );
        Ok(())
    }

    /// The tables that the workload describes, in the schema's order.
    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.schema
            .tables
            .iter()
            .filter(|table| self.description.tables.contains_key(&table.name))
    }

    /// Whether one of the workload's deletes can take rows of this table with it.
    pub fn may_cascade_to(&self, table: TableId) -> bool {
        self.cascades.contains(&table)
    }

    /// The key of a row that a write of the run inserted, and not the store's builder.
    pub fn new_key<'a>(&self, table: &Table, row: &'a [Value]) -> Option<&'a str> {
        let key = self
            .description
            .tables
            .get(&table.name)
            .and_then(|_| row[write::key_column(table)].as_text());
        key.filter(|key| source::is_of_the_run(key))
    }

    /// How many rows a table starts with in a circle, or in the store.
    pub fn first_rows(&self, table: &Table, circle: Option<u32>) -> u64 {
        let table = &self.description.tables[&table.name];
        match circle {
            None => table.rows,
            Some(0) => table
                .rows_in_busiest_circle
                .unwrap_or(table.rows_per_circle),
            Some(_) => table.rows_per_circle,
        }
    }

    /// The write that inserts some of those rows.
    pub fn first_write(
        &self,
        table: &Table,
        circle: Option<u32>,
        rows: std::ops::Range<u64>,
    ) -> Write {
        Write {
            edits: rows
                .map(|row| Drawing::first_row(self, table, circle, row))
                .collect(),
        }
    }

    /// The write of an occasion, whose class has passed [`Self::require`].
    pub fn write(&self, occasion: Occasion) -> Write {
        let mut drawing = Drawing::for_write(self, occasion);
        let mut edits: Vec<Edit> = Vec::new();
        let shape = self.draw_shape(occasion.class, &mut drawing);
        for step in &shape.steps {
            let table = self.table(&step.table);
            let circle = in_circle(table, step).then_some(occasion.circle);
            for _ in 0..drawing.draws.random_range(step.rows[0]..=step.rows[1]) {
                let edit = drawing.edit(step.action, table, circle, &step.columns);
                if !edits.iter().any(|earlier| earlier.key == edit.key) {
                    edits.push(edit);
                }
            }
        }
        let mut write = Write { edits };
        if shape.about_updated_rows {
            write.refer_to_updated_rows(&self.schema);
        }
        write
    }

    /// Whether the write of an occasion neither inserts nor deletes.
    pub fn only_updates(&self, occasion: Occasion) -> bool {
        let shape = self.draw_shape(occasion.class, &mut Drawing::for_write(self, occasion));
        shape.steps.iter().all(|step| step.action == Action::Update)
    }

    /// Makes the busiest circle start with at least so many rows of its largest table.
    pub fn enlarge_busiest_circle(&mut self, rows: u64) {
        let tables = self.description.tables.values_mut();
        if let Some(table) = tables.max_by_key(|table| table.rows_per_circle) {
            table.rows_in_busiest_circle = table.rows_in_busiest_circle.max(Some(rows));
        }
    }

    fn draw_shape(&self, class: Class, drawing: &mut Drawing) -> &Shape {
        let shapes = &self.description.writes;
        let name = self.shapes[&class].choose_weighted(&mut drawing.draws, |it| shapes[it].weight);
        &shapes[name.expect("weights are positive")]
    }

    fn table(&self, name: &str) -> &Table {
        self.schema
            .table_named(name)
            .expect("every name was checked")
    }

    fn find_cascades(&self) -> BTreeSet<TableId> {
        let steps = self
            .description
            .writes
            .values()
            .filter(|it| it.weight > 0.0)
            .flat_map(|it| &it.steps);
        let mut parents: Vec<_> = steps
            .filter(|it| it.action == Action::Delete)
            .map(|it| self.table(&it.table))
            .collect();
        let mut reached = BTreeSet::new();
        while let Some(parent) = parents.pop() {
            parents.extend(
                self.schema
                    .children(parent)
                    .map(|(child, _)| child)
                    .filter(|it| reached.insert(it.id)),
            );
        }
        reached
    }

    fn check_table(&self, name: &str, described: &TableDescription) -> Result<()> {
        let table = self
            .schema
            .table_named(name)
            .context("the schema has no such table")?;
        let own_key = table.primary_key.len() - usize::from(table.audience.is_some());
        ensure!(
            own_key == 1,
            "its key must be one column, apart from the audience"
        );
        ensure!(
            described.rows == 0 || table.holds_store_rows(),
            "it cannot hold store rows"
        );
        ensure!(
            described.rows_per_circle == 0 || table.audience.is_some(),
            "it cannot hold circle rows"
        );
        let mut wanted: Vec<_> = write::value_columns(table)
            .map(|id| &table.columns[id].name)
            .collect();
        wanted.sort();
        ensure!(
            described.columns.keys().eq(wanted.iter().copied()),
            "its columns must be {wanted:?}"
        );
        described
            .columns
            .values()
            .try_for_each(|source| source.check(self))
    }

    fn check_shape(&self, shape: &Shape) -> Result<Class> {
        let (mut in_store, mut in_a_circle) = (false, false);
        for step in &shape.steps {
            let name = &step.table;
            let described = self
                .description
                .tables
                .get(name)
                .with_context(|| format!("no table {name}"))?;
            ensure!(
                0 < step.rows[0] && step.rows[0] <= step.rows[1],
                "`rows` is [least, most], from 1 up"
            );
            ensure!(
                step.columns
                    .iter()
                    .all(|it| described.columns.contains_key(it)),
                "no such column"
            );
            ensure!(
                step.columns.is_empty() != (step.action == Action::Update),
                "only an update has columns"
            );
            let table = self.table(name);
            let circle = in_circle(table, step).then_some(1);
            ensure!(
                step.action == Action::Insert || self.first_rows(table, circle) > 0,
                "{name} has no rows"
            );
            *if circle.is_some() {
                &mut in_a_circle
            } else {
                &mut in_store
            } = true;
        }
        match (in_store, in_a_circle) {
            (true, true) => Ok(Class::Spanning),
            (true, false) => Ok(Class::Store),
            (false, true) => Ok(Class::Circle),
            (false, false) => anyhow::bail!("it has no steps"),
        }
    }
}

fn in_circle(table: &Table, step: &Step) -> bool {
    table
        .audience
        .is_some_and(|audience| !(audience.allows_store && step.in_store))
}
