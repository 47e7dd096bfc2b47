//! Writing an existing database's rows to a new store's tables, and checking them.

use std::{
    cell::{OnceCell, RefCell},
    collections::BTreeMap,
};

use circlestore_protocol::Audience;
use rusqlite::{OptionalExtension, ToSql, params_from_iter};

use super::{
    batch::{CopiedDigest, RowBatch, blame, shown},
    comparison::{Expectation, check_retyped},
    source::{CopyPlan, ExistingDatabase, check},
};
use crate::{
    Error, Loss, Result, Rows, Value,
    fold::check_value,
    schema::{
        KeyColumn, ROWID, Reference, ReferenceId, Rowid, Table, TableId, quote, rowid_ranges,
        without_primary_key,
    },
    state::{
        edit::refusal,
        imposters::IMPOSTER,
        statistics,
        tables::{Tables, read_row, stored_values},
    },
    value::Row,
};

/// One statement inserts this many rows, or as many as have this many values. SQLite then keeps its
/// place at the end of the table, and does not search for it again.
const ROWS_A_STATEMENT: usize = 128;
const VALUES_A_STATEMENT: usize = 2048;
/// SQLite sorts an index in runs of its cache's size, each on one thread. Short ones keep all its
/// threads busy, and fit in the processor's cache.
const SORTED_RUN_KIB: i64 = 2048;

/// A copy that has begun. After an error, roll back and close the connection.
pub struct RowCopy {
    /// Each index's table, and the statement that builds it. Their order decides which of two broken
    /// rules SQLite reports, so they are created again in the same one.
    indexes: Vec<(TableId, String)>,
    expectations: Vec<Expectation>,
    /// The first value that its new type has altered. A rule that this breaks is reported ahead of it.
    altered: OnceCell<Error>,
    last_rowids: RefCell<BTreeMap<TableId, i64>>,
}

impl RowCopy {
    /// Prepares the tables of a schema that this transaction has installed for the rows of `source`.
    pub fn begin(rows: &mut Rows, source: &ExistingDatabase) -> Result<(RowCopy, CopyPlan)> {
        let (catalog, mut indexes) = (rows.catalog().clone(), Vec::new());
        let plan = source.plan(catalog.clone())?;
        let select =
            "SELECT tbl_name, name, sql FROM sqlite_schema WHERE type = 'index' ORDER BY rowid";
        let listed: Vec<(String, String, Option<String>)> = (rows.connection().prepare(select)?)
            .query_map([], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        for (table, name, create) in listed {
            match (catalog.schema().table_named(&table), create) {
                (Some(table), Some(create)) => {
                    let create = statistics::drop_index(rows.connection(), &name, &create)?;
                    indexes.push((table.id, create));
                }
                // A primary key's index cannot be dropped, so an imposter goes round it.
                (Some(table), None) if table.rowid == Rowid::Local => {
                    indexes.push((table.id, format!("REINDEX {}", quote(&name))))
                }
                (Some(_), None) | (None, _) => {}
            }
        }
        let expectations = source.expectations(&plan)?;
        rows.set_copying(true)?;
        Ok((
            RowCopy {
                indexes,
                expectations,
                altered: OnceCell::new(),
                last_rowids: RefCell::default(),
            },
            plan,
        ))
    }

    /// Inserts the rows, and leaves them in the batch as SQLite has stored them.
    pub fn insert(&self, rows: &mut Rows, batch: &mut RowBatch) -> Result<()> {
        let catalog = rows.catalog().clone();
        let table = &catalog.schema()[batch.table];
        for (index, row) in batch.rows.iter_mut().enumerate() {
            for (id, select) in &batch.defaults {
                let value = first_row(rows.tables(), select, &[])?.and_then(|mut it| it.pop());
                row[*id] = value.unwrap_or_default();
            }
            check(table, row)
                .map_err(|cause| blame(table, row, batch.rowids.get(index).copied(), cause))?;
        }
        let target = Destination {
            name: quote(&rows_target(rows, table)?),
            tables: rows.tables(),
            table,
        };
        let own_rowids = self.own_rowids(table, batch);
        let together = (VALUES_A_STATEMENT / (table.columns.len() + 1)).clamp(1, ROWS_A_STATEMENT);
        let (many, one) = (target.insert_sql(together), target.insert_sql(1));
        for (number, group) in batch.rows.chunks_mut(together).enumerate() {
            let rowids = batch.rowids.get(number * together..).unwrap_or_default();
            let own_rowids = own_rowids.get(number * together..).unwrap_or_default();
            // A column that references one of another type has taken that type.
            let mut converted = group
                .iter()
                .map(|row| is_converted(target.tables, table, row));
            let is_plain = !converted.try_fold(false, |any, it| it.map(|it| any || it))?;
            if is_plain && group.len() == together {
                match target.insert(&many, group, own_rowids) {
                    // SQLite has taken them all back. One at a time, they show which it was.
                    Err(Error::Rule(_)) => {}
                    outcome => {
                        outcome?;
                        continue;
                    }
                }
            }
            for (index, row) in group.iter_mut().enumerate() {
                let rowid = rowids.get(index).copied();
                match target.insert(
                    &one,
                    std::slice::from_ref(row),
                    own_rowids.get(index..).unwrap_or_default(),
                ) {
                    Err(cause @ Error::Rule(_)) => return Err(blame(table, row, rowid, cause)),
                    other => other?,
                }
                if !is_plain {
                    let stored = target.last_inserted(row)?;
                    let is_copied = |id: &usize| batch.defaults.iter().all(|(it, _)| it != id);
                    for id in (0..row.len()).filter(is_copied) {
                        if let Err(cause) =
                            check_retyped(&table.columns[id].name, &row[id], &stored[id])
                        {
                            self.altered.get_or_init(|| blame(table, row, rowid, cause));
                        }
                    }
                    *row = stored;
                }
            }
        }
        Ok(())
    }

    /// The rowids that the batch's rows get here, if their table has a key beside that.
    fn own_rowids(&self, table: &Table, batch: &RowBatch) -> Vec<i64> {
        if table.rowid != Rowid::Local {
            return Vec::new();
        }
        let mut last_rowids = self.last_rowids.borrow_mut();
        let last = last_rowids.entry(table.id).or_default();
        let next = |index| {
            *last = rowid_ranges::of_imported(batch.rowids.get(index).copied(), *last);
            *last
        };
        (0..batch.rows.len()).map(next).collect()
    }

    /// Builds the indexes and checks the references. The rows are then the store's confirmed state.
    pub fn finish(self, rows: &mut Rows, shares: &[CopiedDigest]) -> Result<()> {
        rows.forget_imposters();
        let (tables, schema) = (rows.tables(), &rows.catalog().schema());
        let cache: i64 =
            (rows.connection()).pragma_query_value(None, "cache_size", |row| row.get(0))?;
        (rows.connection()).pragma_update(None, "cache_size", -SORTED_RUN_KIB)?;
        for (table, create) in &self.indexes {
            let table = &schema[*table];
            let created = rows.connection().execute_batch(create);
            match created.map_err(|error| refusal(&table.name, error)) {
                Err(cause @ Error::Rule(_)) => {
                    return Err(match duplicate_in(tables, table)? {
                        Some(row) => blame(table, &row, None, cause),
                        None => cause,
                    });
                }
                other => other?,
            }
        }
        (rows.connection()).pragma_update(None, "cache_size", cache)?;
        for table in &schema.tables {
            for (id, reference) in table.references_with_ids() {
                check_reference(tables, id, reference)?;
            }
        }
        if let Some(error) = self.altered.into_inner() {
            return Err(error);
        }
        for expectation in self.expectations {
            expectation.check(rows)?;
        }
        for share in shares {
            rows.load_target().digest(Audience::Store).add(share.sum());
        }
        rows.set_copying(false)
    }
}

/// Where a batch goes.
struct Destination<'a> {
    tables: Tables<'a>,
    table: &'a Table,
    /// Quoted. It is the table's own, or its imposter's.
    name: String,
}

impl Destination<'_> {
    fn insert_sql(&self, rows: usize) -> String {
        let stored = self.table.columns.iter().filter(|it| it.is_stored());
        let names = stored
            .map(|it| &*it.name)
            .chain((self.table.rowid == Rowid::Local).then_some(ROWID));
        let names: Vec<_> = names.map(quote).collect();
        let row = format!("({})", vec!["?"; names.len()].join(", "));
        let (names, rows) = (names.join(", "), vec![row; rows].join(", "));
        format!("INSERT OR ABORT INTO {} ({names}) VALUES {rows}", self.name)
    }

    fn insert(&self, sql: &str, rows: &[Row], rowids: &[i64]) -> Result<()> {
        let values = rows.iter().enumerate().flat_map(|(index, row)| {
            let rowid = rowids.get(index);
            let stored = stored_values(self.table, row).map(|it| it as &dyn ToSql);
            stored.chain(rowid.map(|it| it as &dyn ToSql))
        });
        let inserted =
            (self.tables.connection().prepare_cached(sql)?).execute(params_from_iter(values));
        inserted
            .map(drop)
            .map_err(|error| refusal(&self.table.name, error))
    }

    fn last_inserted(&self, like: &Row) -> Result<Row> {
        let stored = match self.table.rowid {
            Rowid::Without => self.tables.row(self.table, like)?,
            Rowid::Key | Rowid::Hidden | Rowid::Local => {
                let select_all = &self.tables.statements(self.table).select_all;
                let rowid = self.tables.connection().last_insert_rowid();
                first_row(
                    self.tables,
                    &format!("{select_all} WHERE {ROWID} = ?"),
                    &[rowid.into()],
                )?
            }
        };
        stored.ok_or(Error::Damaged("record of its own writes"))
    }
}

/// The name under which a table takes its rows. One with a rowid beside its key takes them through an
/// imposter that has no key, since they do not come in the order of that key's index.
fn rows_target(rows: &mut Rows, table: &Table) -> Result<String> {
    let select = "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ?1
                  AND (SELECT count(*) = 1 FROM pragma_index_list(?1))";
    let create: Option<String> = match table.rowid {
        Rowid::Local => (rows.connection().prepare_cached(select)?)
            .query_row([&table.name], |row| row.get(0))
            .optional()?,
        Rowid::Key | Rowid::Hidden | Rowid::Without => None,
    };
    let start = format!("CREATE TABLE {}", quote(&table.name));
    let Some(definition) = create.as_ref().and_then(|it| it.strip_prefix(&start)) else {
        return Ok(table.name.clone());
    };
    let name = format!("{IMPOSTER}{}", table.name);
    rows.declare_imposter(&name, &table.name, &without_primary_key(definition), None)?;
    Ok(name)
}

fn is_converted(tables: Tables<'_>, table: &Table, row: &Row) -> Result<bool> {
    for (id, value) in row.iter().enumerate() {
        match check_value(tables, table, id, value) {
            Err(Error::Rule(_)) => return Ok(true),
            other => other?,
        }
    }
    Ok(false)
}

/// A row that shares its primary key, or the values of a plain unique key, with another.
fn duplicate_in(tables: Tables<'_>, table: &Table) -> Result<Option<Row>> {
    let uniques = table.uniques.iter().filter(|it| it.plain);
    for columns in [&table.primary_key]
        .into_iter()
        .chain(uniques.map(|it| &it.columns))
    {
        let terms = list(columns, ", ", |_, key| table.key_term(key));
        let has_values = list(columns, " AND ", |_, key| {
            format!("{} IS NOT NULL", table.key_term(key))
        });
        let select_all = &tables.statements(table).select_all;
        let select = format!(
            "{select_all} NOT INDEXED WHERE {has_values} GROUP BY {terms} HAVING count(*) > 1 LIMIT 1"
        );
        if let Some(row) = first_row(tables, &select, &[])? {
            return Ok(Some(row));
        }
    }
    Ok(None)
}

/// Each distinct value is looked up once, in the order of the index that the reference has.
fn check_reference(tables: Tables<'_>, id: ReferenceId, reference: &Reference) -> Result<()> {
    let schema = &tables.catalog().schema();
    let (child, parent) = (&schema[id.child], &schema[reference.parent]);
    let pairs = reference.columns.iter().zip(&reference.parent_columns);
    let own: Vec<_> = pairs
        .map(|(&column, key)| KeyColumn { column, ..*key })
        .collect();
    let values = list(&own, ", ", |at, key| {
        format!("{} AS c{at}", child.key_term(key))
    });
    let has_values = list(&own, " AND ", |at, _| format!("c{at} IS NOT NULL"));
    let is_parent = list(&reference.parent_columns, " AND ", |at, key| {
        format!("parent.{} = child.c{at}", parent.key_term(key))
    });
    let dangling = format!(
        "SELECT * FROM (SELECT DISTINCT {values} FROM {} LIMIT -1) AS child
         WHERE {has_values} AND NOT EXISTS (SELECT 1 FROM {} AS parent WHERE {is_parent}) LIMIT 1",
        quote(&child.name),
        quote(&parent.name)
    );
    let Some(values) = first_row(tables, &dangling, &[])? else {
        return Ok(());
    };
    let cause = Loss::ParentMissing.because(format!(
        "{} which does not exist: {}",
        tables.catalog().describe_reference(id),
        values.iter().map(shown).collect::<Vec<_>>().join(", ")
    ));
    let has_them = list(&own, " AND ", |_, key| {
        format!("{} = ?", child.key_term(key))
    });
    let select = format!("{} WHERE {has_them}", tables.statements(child).select_all);
    Err(match first_row(tables, &select, &values)? {
        Some(row) => blame(child, &row, None, cause),
        None => cause,
    })
}

fn list(keys: &[KeyColumn], separator: &str, each: impl Fn(usize, KeyColumn) -> String) -> String {
    let items = keys.iter().enumerate().map(|(at, key)| each(at, *key));
    items.collect::<Vec<_>>().join(separator)
}

fn first_row(tables: Tables<'_>, select: &str, values: &[Value]) -> Result<Option<Row>> {
    let mut select = tables.connection().prepare_cached(select)?;
    let row = select.query_row(params_from_iter(values), |row| Ok(read_row(row)));
    row.optional()?.transpose()
}
