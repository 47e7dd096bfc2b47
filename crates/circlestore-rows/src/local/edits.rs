//! Noting what changes in a database after it has been copied, so that the copy can take its place.
//!
//! A staging copy gets its synced rows from a load. Everything else goes on changing in the original
//! meanwhile: local tables, and the caller's own tables, such as its outbox. While the two tables
//! below exist, every commit in every process lists the keys of the rows that it has changed there.
//! Only those rows are copied again at the switch, so its cost does not grow with the tables.

use std::collections::BTreeMap;

use rusqlite::Connection;

use super::{
    LocalTables, Touches, WantedRowids,
    search::{self, IndexedColumns},
    tables::LocalTable,
};
use crate::{
    Error, Result, Value,
    schema::quote,
    state::{self, tables::Tables},
    value::{Row, pack},
};

/// Being part of SQLite's schema, these are noticed by other processes as any migration is.
const NOTED: &str = "circlestore__noted_tables";
const EDITED: &str = "circlestore__edited_keys";

/// The tables whose changed rows are being noted, by name. There are none without a staging copy.
#[derive(Default)]
pub(crate) struct LocalEdits(BTreeMap<String, LocalTable>);

/// The database that a staging copy was made from.
#[derive(Clone, Copy)]
pub(crate) struct OriginalDatabase<'a> {
    tables: Tables<'a>,
    local_tables: &'a LocalTables,
    local_edits: &'a LocalEdits,
}

impl<'a> OriginalDatabase<'a> {
    pub(crate) fn new(
        tables: Tables<'a>,
        local_tables: &'a LocalTables,
        local_edits: &'a LocalEdits,
    ) -> Self {
        Self {
            tables,
            local_tables,
            local_edits,
        }
    }

    /// The noted tables whose rows the switch copies. Of a synced table it takes only the rowids.
    fn carried(self) -> impl Iterator<Item = (&'a String, &'a LocalTable)> {
        let synced = &self.tables.catalog().schema().tables;
        let noted = self.local_edits.0.iter();
        noted.filter(move |(name, _)| synced.iter().all(|it| it.name != **name))
    }

    /// The rowids that it has given to synced rows since it was copied.
    pub(crate) fn new_rowids(self) -> Result<WantedRowids> {
        let (tables, mut rowids) = (self.tables, WantedRowids::default());
        let synced = tables.catalog().schema().tables.iter();
        for table in synced.filter(|it| self.local_edits.0.contains_key(&it.name)) {
            for key in edited_keys(tables.connection(), &table.name)? {
                if let [Value::Integer(rowid)] = key[..] {
                    rowids.read_at(tables, table, rowid)?;
                }
            }
        }
        Ok(rowids)
    }
}

impl LocalEdits {
    pub(crate) fn load(connection: &Connection) -> Result<Self> {
        let mut tables = BTreeMap::new();
        if connection.table_exists(None, NOTED)? {
            for name in texts(connection, &format!("SELECT name FROM {NOTED}"))? {
                let table = LocalTable::load(connection, &name)?;
                tables.insert(name, table);
            }
        }
        Ok(Self(tables))
    }

    /// An empty list of touched rows for each table that is noted.
    pub(crate) fn touches(&self) -> Touches {
        Touches::of(
            self.0
                .iter()
                .map(|(name, it)| (name.clone(), it.key.clone())),
        )
    }

    pub(crate) fn save(
        &self,
        connection: &Connection,
        take_touched: impl FnOnce() -> BTreeMap<String, Vec<Row>>,
    ) -> Result<()> {
        if self.0.is_empty() || connection.is_autocommit() {
            return Ok(());
        }
        let touched = take_touched();
        // This transaction may be the one that has ended the noting.
        if touched.is_empty() || !connection.table_exists(None, EDITED)? {
            return Ok(());
        }
        let insert = format!("INSERT OR IGNORE INTO {EDITED} VALUES (?, ?)");
        let mut insert = connection.prepare_cached(&insert)?;
        for (name, keys) in touched {
            for key in keys {
                insert.execute((&name, pack(Vec::new(), &key)))?;
            }
        }
        Ok(())
    }

    /// Has a local table copied whole at the switch.
    pub(crate) fn stop_noting_edits_of(&self, connection: &Connection, table: &str) -> Result<()> {
        if !self.0.is_empty() {
            let delete = format!("DELETE FROM {NOTED} WHERE name = ?");
            connection.execute(&delete, [table])?;
        }
        Ok(())
    }
}

/// Notes, from the next transaction on, which rows change in the local tables and in `tables`.
pub(crate) fn start_noting_edits(
    connection: &Connection,
    local_tables: &LocalTables,
    tables: &[String],
) -> Result<()> {
    stop_noting_edits(connection)?;
    connection.execute_batch(&format!(
        "CREATE TABLE {NOTED} (name TEXT PRIMARY KEY COLLATE NOCASE) WITHOUT ROWID;
             CREATE TABLE {EDITED} (name TEXT, key BLOB, PRIMARY KEY (name, key)) WITHOUT ROWID"
    ))?;
    let mut insert = connection.prepare(&format!("INSERT INTO {NOTED} VALUES (?)"))?;
    for name in local_tables
        .names()
        .chain(tables.iter().map(String::as_str))
    {
        insert.execute([name])?;
    }
    Ok(())
}

/// Ends what `start_noting_edits` began, if it did.
pub(crate) fn stop_noting_edits(connection: &Connection) -> Result<()> {
    Ok(connection.execute_batch(&format!(
        "DROP TABLE IF EXISTS {NOTED}; DROP TABLE IF EXISTS {EDITED}"
    ))?)
}

/// Repeats here what has been noted in `original`, of which this database is a copy. Its local
/// tables and search indexes also become those that `original` has now.
/// Returns whether SQLite's schema has changed.
pub(crate) fn repeat_edits_of(
    connection: &Connection,
    local_tables: &LocalTables,
    original: OriginalDatabase<'_>,
) -> Result<bool> {
    stop_noting_edits(connection)?;
    let has_new_tables = repeat_local_edits_of(connection, local_tables.names(), original)?;
    Ok(copy_searches(connection, original.tables.connection())? || has_new_tables)
}

/// The same without the search indexes. Of the local tables here, only the `shared` ones are dropped if `original` has not
/// kept them.
pub(crate) fn repeat_local_edits_of<'n>(
    connection: &Connection,
    shared: impl Iterator<Item = &'n str>,
    original: OriginalDatabase<'_>,
) -> Result<bool> {
    let from = original.tables.connection();
    let has_new_tables = copy_changed_local_tables(connection, shared, original)?;
    for (name, table) in original.carried() {
        table.copy_rows(from, connection, edited_keys(from, name)?)?;
    }
    copy_local_indexes(connection, from)?;
    Ok(has_new_tables)
}

/// Starts the list of edited rows afresh, for every local table that there is now. Returns whether those are other tables.
pub(crate) fn forget_noted_edits(
    connection: &Connection,
    local_tables: &LocalTables,
    local_edits: &LocalEdits,
) -> Result<bool> {
    state::run(connection, &format!("DELETE FROM {EDITED}"))?;
    let mut has_new_tables = false;
    for name in (local_tables.names()).filter(|it| !local_edits.0.contains_key(*it)) {
        connection.execute(&format!("INSERT INTO {NOTED} VALUES (?)"), [name])?;
        has_new_tables = true;
    }
    Ok(has_new_tables)
}

/// Checks that a table here has the rows that it has in `original`, as far as the switch will
/// not copy them again. Any table passes whose edits are not being noted.
pub(crate) fn check_unedited_rows(
    connection: &Connection,
    original: OriginalDatabase<'_>,
    name: &str,
) -> Result<()> {
    let Some((_, table)) = original.carried().find(|it| it.0 == name) else {
        return Ok(());
    };
    let keys = edited_keys(original.tables.connection(), name)?;
    let here = table.hashes_except(connection, &keys)?;
    if here == table.hashes_except(original.tables.connection(), &keys)? {
        Ok(())
    } else {
        Err(Error::Damaged("staging copy"))
    }
}

/// Drops and copies the local tables that have been created, altered or dropped in `original`.
/// Returns whether there were any.
fn copy_changed_local_tables<'n>(
    connection: &Connection,
    shared: impl Iterator<Item = &'n str>,
    original: OriginalDatabase<'_>,
) -> Result<bool> {
    let is_changed = |name: &&str| !original.local_edits.0.contains_key(*name);
    let (from, mut has_any) = (original.tables.connection(), false);
    for name in shared.filter(is_changed) {
        state::run(connection, &format!("DROP TABLE IF EXISTS {}", quote(name)))?;
        has_any = true;
    }
    for name in original.local_tables.names().filter(is_changed) {
        let select = "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ?";
        let create: String = from.query_one(select, [name], |row| row.get(0))?;
        state::run(connection, &format!("DROP TABLE IF EXISTS {}", quote(name)))?;
        connection.execute(&create, [])?;
        LocalTable::load(from, name)?.copy_all(from, connection)?;
        has_any = true;
    }
    // An index that has gone there could refuse the rows that are about to be copied.
    let kept = local_indexes(from)?;
    for (name, create) in local_indexes(connection)? {
        if kept.get(&name) != Some(&create) {
            state::run(connection, &format!("DROP INDEX {}", quote(&name)))?;
        }
    }
    Ok(has_any)
}

fn copy_local_indexes(connection: &Connection, from: &Connection) -> Result<()> {
    let present = local_indexes(connection)?;
    for (name, create) in local_indexes(from)? {
        if !present.contains_key(&name) {
            connection.execute(&create, [])?;
        }
    }
    // An AUTOINCREMENT table must not reuse the number of a row that came and went meanwhile.
    if from.table_exists(None, "sqlite_sequence")? {
        for name in texts(from, "SELECT name FROM sqlite_sequence")? {
            let select = "SELECT seq FROM sqlite_sequence WHERE name = ?";
            let last: i64 = from.query_one(select, [&name], |row| row.get(0))?;
            connection.execute("DELETE FROM sqlite_sequence WHERE name = ?", [&name])?;
            connection.execute("INSERT INTO sqlite_sequence VALUES (?, ?)", (&name, last))?;
        }
    }
    Ok(())
}

/// Returns whether any search index differed. The commit fills those that are new.
fn copy_searches(connection: &Connection, from: &Connection) -> Result<bool> {
    let (wanted, present) = (searches(from)?, searches(connection)?);
    for (name, ..) in present.iter().filter(|it| !wanted.contains(it)) {
        search::drop_search(connection, name)?;
    }
    for (name, arguments, source) in wanted.iter().filter(|it| !present.contains(it)) {
        let source: IndexedColumns =
            postcard::from_bytes(source).or(Err(Error::Damaged("list of search indexes")))?;
        search::create_search(connection, name, arguments, &source)?;
    }
    Ok(wanted != present)
}

fn edited_keys(connection: &Connection, table: &str) -> Result<Vec<Row>> {
    let mut select =
        connection.prepare_cached(&format!("SELECT key FROM {EDITED} WHERE name = ?"))?;
    let keys = select.query_and_then([table], |row| {
        postcard::from_bytes(&row.get::<_, Vec<u8>>(0)?)
            .or(Err(Error::Damaged("list of edited rows")))
    })?;
    keys.collect()
}

fn texts(connection: &Connection, sql: &str) -> Result<Vec<String>> {
    let mut select = connection.prepare(sql)?;
    Ok(select
        .query_map([], |row| row.get(0))?
        .collect::<Result<_, _>>()?)
}

/// The statement that created each, by its name.
fn local_indexes(connection: &Connection) -> Result<BTreeMap<String, String>> {
    let mut select = connection.prepare(
        "SELECT name, sql FROM sqlite_schema WHERE type = 'index' AND lower(name) GLOB ? || '*'",
    )?;
    let indexes = select.query_map([super::LOCAL], |row| row.try_into())?;
    Ok(indexes.collect::<Result<_, _>>()?)
}

fn searches(connection: &Connection) -> Result<Vec<(String, String, Vec<u8>)>> {
    let mut select = connection.prepare("SELECT * FROM circlestore__searches ORDER BY name")?;
    Ok(select
        .query_map([], |row| row.try_into())?
        .collect::<Result<_, _>>()?)
}
