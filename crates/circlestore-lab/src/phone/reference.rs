//! Plain SQLite, as the judge of a phone's rows and as the floor of its time.
//!
//! The floor is what plain SQLite takes to reach the same rows. It makes only the net changes, in
//! key order and in one transaction, with a device's tables and indexes. It is not encrypted, and
//! checks no reference.

use std::{
    collections::BTreeSet,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use circlestore::{
    Audience, CircleId, Device, Value, WriteId,
    schema::{Table, quote},
};
use rusqlite::{Connection, params_from_iter};

use super::plan::{LARGE_CIRCLE, NURSE, Plan, SUPERVISOR};
use crate::{
    bench::plain::{Plain, owned},
    contents::{self, Contents},
    data::Write,
    model::{Model, OpenedWrite},
};

type Values = Vec<Value>;

/// So many net changes are worked out, untimed, and then made.
const CHANGES_AT_ONCE: usize = 20_000;

/// The rows of every audience that a measured phone reads. What is applied to it is forgotten when
/// it is dropped, unless it was saved.
pub struct Reference<'a> {
    plan: &'a Plan,
    circle_ids: Vec<CircleId>,
    circles: BTreeSet<u32>,
    model: Model<'a>,
    /// How many databases have been attached. None can be detached inside a transaction.
    attached: u32,
}

impl<'a> Reference<'a> {
    /// Opens the file, or makes it with no rows.
    pub fn open(path: &Path, plan: &'a Plan, circle_ids: &[CircleId]) -> Result<Self> {
        let model = if path.exists() {
            Model::open(path, &plan.data.schema)?
        } else {
            Model::create(path, &plan.data.schema, plan.data.ddl(), circle_ids)?
        };
        let mut circles = &plan.circles_of(NURSE) | &plan.circles_of(SUPERVISOR);
        circles.insert(LARGE_CIRCLE);
        Ok(Self {
            plan,
            circle_ids: circle_ids.into(),
            circles,
            model,
            attached: 0,
        })
    }

    pub fn apply(&mut self, mut write: Write) -> Result<()> {
        let is_read = |circle| self.circles.contains(&circle);
        write.edits.retain(|edit| edit.circle.is_none_or(is_read));
        let write = OpenedWrite {
            // No write depends on another, so none needs an id of its own.
            id: WriteId([0; 8]),
            by_admin: true,
            is_withdrawn: false,
            parts: write.parts(&self.plan.data.schema, &self.circle_ids),
        };
        self.model.apply(&write).map(drop)
    }

    pub fn save(&self) -> Result<()> {
        self.model.save()
    }

    pub fn contents(&self) -> Result<Contents> {
        self.model.contents()
    }

    /// Makes a plain database with a device's tables and indexes, and no rows.
    pub fn create_empty(&self, path: &Path) -> Result<()> {
        let plain = Plain::open(path)?;
        for sql in self.plan.data.schema.install_sql() {
            plain.connection().execute_batch(sql)?;
        }
        Ok(())
    }

    /// Gives these audiences the reference's rows in `copy`, which must be a copy of the plain
    /// database `original`. Returns how long the statements took. The changes are worked out from
    /// the original, so that nothing else brings the copy's pages into the cache.
    pub fn bring_level(
        &mut self,
        original: &Path,
        copy: &Path,
        audiences: &[Audience],
    ) -> Result<Duration> {
        self.attached += 1;
        let (source, old) = (self.model.connection(), format!("old{}", self.attached));
        source.execute(
            &format!("ATTACH ? AS {old}"),
            [original.display().to_string()],
        )?;
        let mut floor = Floor::begin(copy)?;
        for table in &self.plan.data.schema.tables {
            let diff = Diff::new(table, &old, audiences);
            diff.each_change(source, |change| floor.add(change))?;
        }
        floor.commit()
    }
}

/// Fails unless the device has sent all its writes, and has exactly the expected rows of these
/// audiences and no others. Both sides are read at once.
pub fn check(
    device: &Device,
    plan: &Plan,
    audiences: &[Audience],
    expected: impl FnOnce() -> Result<Contents>,
) -> Result<()> {
    let (found, expected) = std::thread::scope(|scope| {
        let found = scope.spawn(|| contents::read(device, &plan.data.schema, |_, _, _| {}));
        let expected = expected();
        (found.join().expect("it does not panic"), expected)
    });
    let (found, mut expected) = (found?, expected?);
    let names: Vec<_> = audiences.iter().map(Audience::to_string).collect();
    expected.retain(|audience, _| names.contains(audience));
    for audience in expected.keys().chain(found.keys()) {
        let (expected, found) = (expected.get(audience), found.get(audience));
        ensure!(
            expected == found,
            "in {audience} the phone has {found:?}, and plain SQLite {expected:?}"
        );
    }
    ensure!(device.status()?.pending == 0, "a write was never sent");
    Ok(())
}

/// A transaction on a plain database, and the time that it has taken.
struct Floor {
    plain: Plain,
    waiting: Vec<(String, Values)>,
    time: Duration,
}

impl Floor {
    fn begin(path: &Path) -> Result<Self> {
        let plain = Plain::open(path)?;
        plain.connection().execute_batch(
            "PRAGMA foreign_keys = OFF; PRAGMA synchronous = NORMAL; PRAGMA temp_store = MEMORY;
             BEGIN",
        )?;
        Ok(Self {
            plain,
            waiting: Vec::new(),
            time: Duration::ZERO,
        })
    }

    fn add(&mut self, change: (String, Values)) -> Result<()> {
        self.waiting.push(change);
        if self.waiting.len() == CHANGES_AT_ONCE {
            self.run_waiting()?;
        }
        Ok(())
    }

    fn commit(mut self) -> Result<Duration> {
        self.waiting.push(("COMMIT".into(), Vec::new()));
        self.run_waiting()?;
        Ok(self.time)
    }

    fn run_waiting(&mut self) -> Result<()> {
        let began = Instant::now();
        for (sql, parameters) in &self.waiting {
            let mut statement = self.plain.connection().prepare_cached(sql)?;
            statement.execute(params_from_iter(parameters))?;
        }
        self.time += began.elapsed();
        self.waiting.clear();
        Ok(())
    }
}

/// How one table differs between the attached database and the reference.
struct Diff<'a> {
    old: &'a str,
    name: String,
    /// The key's columns, and then the other stored ones.
    columns: Vec<String>,
    key_length: usize,
    /// A condition on the table called `t`.
    is_wanted: String,
}

impl<'a> Diff<'a> {
    fn new(table: &Table, old: &'a str, audiences: &[Audience]) -> Self {
        let key = table.primary_key.iter().map(|key| key.column);
        let others = (0..table.columns.len())
            .filter(|id| !table.is_key(*id) && !table.columns[*id].generated);
        let column = |id: usize| quote(&table.columns[id].name);
        let audience = table
            .audience
            .map_or("'store'".into(), |it| format!("t.{}", column(it.column)));
        let wanted: Vec<_> = audiences.iter().map(|it| format!("'{it}'")).collect();
        Self {
            old,
            name: quote(&table.name),
            columns: key.chain(others).map(column).collect(),
            key_length: table.primary_key.len(),
            is_wanted: format!("{audience} IN ({})", wanted.join(", ")),
        }
    }

    /// Shows `visit` each statement with its parameters: the deletes, and then the rest.
    fn each_change(
        &self,
        source: &Connection,
        mut visit: impl FnMut((String, Values)) -> Result<()>,
    ) -> Result<()> {
        let Self {
            old,
            name,
            is_wanted,
            ..
        } = self;
        let key = &self.columns[..self.key_length];
        let (t_key, other_key) = (list("t", key), list("other", key));
        let (t_row, other_row) = (list("t", &self.columns), list("other", &self.columns));
        let is_the_row = format!("{} = ?", key.join(" = ? AND "));
        let gone = format!(
            "SELECT {t_key} FROM {old}.{name} t WHERE {is_wanted}
             AND NOT EXISTS (SELECT 1 FROM main.{name} other WHERE ({other_key}) = ({t_key}))
             ORDER BY {t_key}"
        );
        each_row(source, &gone, |key| {
            visit((format!("DELETE FROM {name} WHERE {is_the_row}"), key))
        })?;
        let changed = format!(
            "SELECT {t_row}, {other_row} FROM main.{name} t
             LEFT JOIN {old}.{name} other ON ({other_key}) = ({t_key})
             WHERE {is_wanted} AND ({t_row}) IS NOT ({other_row}) ORDER BY {t_key}"
        );
        each_row(source, &changed, |mut new| {
            let old = new.split_off(self.columns.len());
            if old[0] == Value::Null {
                let (columns, marks) = (self.columns.join(", "), vec!["?"; new.len()].join(", "));
                return visit((
                    format!("INSERT INTO {name} ({columns}) VALUES ({marks})"),
                    new,
                ));
            }
            // An update that names an unchanged column would rewrite that column's indexes.
            let (columns, mut values): (Vec<_>, Values) = (0..new.len())
                .filter(|id| old[*id] != new[*id])
                .map(|id| (self.columns[id].as_str(), new[id].clone()))
                .unzip();
            values.extend_from_slice(&new[..self.key_length]);
            let columns = columns.join(" = ?, ");
            visit((
                format!("UPDATE {name} SET {columns} = ? WHERE {is_the_row}"),
                values,
            ))
        })
    }
}

fn list(table: &str, columns: &[String]) -> String {
    format!("{table}.{}", columns.join(&format!(", {table}.")))
}

fn each_row(
    source: &Connection,
    sql: &str,
    mut visit: impl FnMut(Values) -> Result<()>,
) -> Result<()> {
    let mut statement = source.prepare(sql)?;
    let width = statement.column_count();
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let values = (0..width).map(|column| row.get_ref(column).map(owned));
        visit(values.collect::<Result<_, _>>()?)?;
    }
    Ok(())
}
