//! Leaving no trace of purged or erased values in the database's pages.
//!
//! `secure_delete` zeroes deleted cells and freed pages. It is not enough: when SQLite rebalances a
//! b-tree, old copies of the cells that it moved stay in the unused middle of pages that live on.
//! So the [unused bytes](super::unused_bytes) of the tables that held the rows are zeroed. Where SQLite has been built
//! without access to its pages, those tables are written again, onto clean pages.

use circlestore_protocol::{Audience, CircleId};
use rusqlite::{OptionalExtension, Params, config::DbConfig};

use super::unused_bytes;
use crate::{
    Result, Rows,
    local::search,
    schema::{Table, quote},
    state::{
        deletions, digest, feed, statistics,
        tables::{in_audience, stored_columns},
        versions,
    },
};

/// This crate's tables that can hold a circle's values.
const OWN: [&str; 10] = [
    crate::state::removed::REMOVED,
    deletions::OF_CIRCLES,
    "circlestore_conflicts",
    "circlestore_parents",
    "circlestore__changes",
    "circlestore__recent_changes",
    "circlestore__index_edits",
    "circlestore__lifted",
    "circlestore__dictionaries",
    versions::OF_CIRCLES,
];

/// Those that hold only the store's.
const OF_THE_STORE: [&str; 2] = [deletions::OF_THE_STORE, versions::OF_THE_STORE];

/// Zeroing a free page writes it twice.
const ROWS_FOR_A_FREE_PAGE: u64 = 2;
/// Zeroing the unused bytes around so many rows costs about what it does to write one again.
const ROWS_ZEROED_FOR_A_ROW: u64 = 16;

/// A migration may rename the table before it is scrubbed.
fn lasting_name(table: &Table) -> String {
    format!("circlestore__table_{}", table.id.0)
}

impl Rows {
    /// The tables that may have held something of the audience, or of any that went with it.
    pub fn tables_to_scrub(&self, audience: Audience) -> Vec<String> {
        let mut tables = self.synced_tables_to_scrub(audience);
        tables.extend(self.local_tables_to_scrub());
        tables
    }

    /// Those of them that are local tables.
    pub fn local_tables_to_scrub(&self) -> Vec<String> {
        self.local_tables.with_circles().collect()
    }

    /// The others: the synced tables, and what is derived from them.
    pub fn synced_tables_to_scrub(&self, audience: Audience) -> Vec<String> {
        let tables = self.catalog.schema().tables.iter();
        let tables = tables.filter(|table| table.audience.is_some() || audience == Audience::Store);
        let of_the_store = OF_THE_STORE
            .into_iter()
            .filter(|_| audience == Audience::Store);
        self.with_their_traces(&tables.collect::<Vec<_>>())
            .chain(of_the_store.map(String::from))
            .collect()
    }

    /// How many rows the purge of these circles would delete from the app's tables. It stops counting at `limit`.
    pub fn count_rows_in(&self, circles: &[CircleId], limit: u64) -> Result<u64> {
        let (tables, mut count) = (self.catalog.schema().tables.iter(), 0);
        for table in tables.filter(|table| table.audience.is_some()) {
            let rows = format!("{} WHERE {}", quote(&table.name), in_audience(table));
            for circle in circles {
                count += self.count_rows(&rows, [circle.to_string()], limit - count)?;
            }
        }
        Ok(count)
    }

    /// What it costs to scrub these tables and the free pages, as a number of rows. It stops counting at about `limit`.
    pub fn cost_of_scrubbing(&self, tables: &[String], limit: u64) -> Result<u64> {
        let free = (self.connection).pragma_query_value(None, "freelist_count", |row| row.get(0));
        let mut cost = free.map(|pages: u32| u64::from(pages) * ROWS_FOR_A_FREE_PAGE)?;
        let can_zero = unused_bytes::can_be_zeroed(&self.connection)?;
        for table in tables.iter().filter(|it| !self.searches.has(it)) {
            let mut synced = self.catalog.schema().tables.iter();
            let synced = synced.find(|it| lasting_name(it) == *table);
            // A search index is built again, which costs about what it does to write its table again.
            let is_searched = synced.is_some_and(|it| self.searches.over(&[it]).next().is_some());
            let rows_for_one = match can_zero && !is_searched {
                true => ROWS_ZEROED_FOR_A_ROW,
                false => 1,
            };
            let most = limit.saturating_sub(cost).saturating_mul(rows_for_one);
            let name = quote(synced.map_or(table, |it| &it.name));
            cost += self.count_rows(&name, [], most)?.div_ceil(rows_for_one);
        }
        Ok(cost)
    }

    fn count_rows(&self, rows: &str, parameters: impl Params, limit: u64) -> Result<u64> {
        let limit = i64::try_from(limit).unwrap_or(i64::MAX);
        let sql = format!("SELECT count(*) FROM (SELECT 1 FROM {rows} LIMIT {limit})");
        let count: i64 = self
            .connection
            .query_one(&sql, parameters, |row| row.get(0))?;
        Ok(count.cast_unsigned())
    }

    /// The tables that may have held what the open transaction has erased since the last call,
    /// following a drop.
    pub fn take_erased_tables(&mut self) -> Vec<String> {
        let erased = self.fold.take_erased();
        let tables: Vec<_> = erased
            .into_iter()
            .filter_map(|id| self.catalog.schema().table(id))
            .collect();
        if tables.is_empty() {
            Vec::new()
        } else {
            let traces = self.with_their_traces(&tables);
            traces
                .chain(OF_THE_STORE.map(String::from))
                .chain([digest::DIGESTS.into()])
                .collect()
        }
    }

    fn with_their_traces<'a>(&'a self, tables: &'a [&Table]) -> impl Iterator<Item = String> {
        let synced = tables.iter().map(|table| lasting_name(table));
        self.searches
            .over(tables)
            .chain(synced)
            .chain(OWN.map(String::from))
            .chain(self.fold.feed.has_consumers().then(|| feed::RECORDS.into()))
    }

    /// Whether this is a [staging copy](Self::set_staging_copy).
    pub fn is_staging_copy(&self) -> bool {
        self.is_staging_copy
    }

    /// Leaves nothing but its rows in the pages of a table and its indexes, if it still exists.
    pub fn scrub(&mut self, table: &str) -> Result<()> {
        if table == digest::DIGESTS {
            return digest::settle_all(&self.connection);
        }
        if self.searches.has(table) {
            self.schema_version = None;
            return search::rebuild_search(self.tables(), table);
        }
        let catalog = self.catalog.clone();
        let mut tables = catalog.schema().tables.iter();
        let synced = tables.find(|it| lasting_name(it) == table);
        let table = synced.map_or(table, |it| &it.name);
        match unused_bytes::can_be_zeroed(&self.connection)? {
            true => unused_bytes::zero(&self.connection, table),
            false => self.write_again(table, synced),
        }
    }

    fn write_again(&mut self, table: &str, synced: Option<&Table>) -> Result<()> {
        let columns = stored_columns(&self.connection, table)?;
        if columns.is_empty() {
            return Ok(());
        }
        // Sorting an index's entries is several times faster than putting each in its place. It
        // changes SQLite's schema, so it is left to a staging copy, where the large tables are.
        let mut indexes = Vec::new();
        while let Some(synced) = synced.filter(|_| self.is_staging_copy)
            && let Some(create) = self.drop_last_index(synced)?
        {
            indexes.insert(0, create);
        }
        let create_indexes = indexes.join(";\n");
        // The plus takes away the column's affinity, so that the copy converts no value.
        let (table, values, columns) = (quote(table), columns.join(", +"), columns.join(", "));
        // With a trigger, SQLite would delete row by row, and leave the root page as it is.
        self.connection
            .set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
        let rewrite = format!(
            "CREATE TEMP TABLE circlestore__kept AS SELECT +{values} FROM {table};
             DELETE FROM {table};
             INSERT OR ABORT INTO {table} ({columns}) SELECT * FROM temp.circlestore__kept;
             DROP TABLE temp.circlestore__kept;
             {create_indexes}"
        );
        let rewritten = self.without_checks(|rows| rows.unobserved(&rewrite));
        self.connection
            .set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, true)?;
        rewritten
    }

    /// Returns the statements that create it. Indexes must come back in the order that they had, since
    /// that decides which of two broken rules SQLite reports.
    pub(crate) fn drop_last_index(&mut self, table: &Table) -> Result<Option<String>> {
        self.note_schema_change();
        let connection = &self.connection;
        let select = "SELECT name, sql FROM sqlite_schema WHERE type = 'index' AND tbl_name = ? AND sql IS NOT NULL \
                      ORDER BY rowid DESC LIMIT 1";
        let last = connection.query_one(select, [&table.name], |row| row.try_into());
        let Some((name, create)): Option<(String, String)> = last.optional()? else {
            return Ok(None);
        };
        statistics::drop_index(connection, &name, &create).map(Some)
    }

    /// Runs statements that leave every row as it was.
    fn unobserved(&mut self, statements: &str) -> Result<()> {
        self.sandbox.watch(&mut self.connection, false)?;
        let outcome = self.connection.execute_batch(statements);
        self.sandbox.watch(&mut self.connection, true)?;
        Ok(outcome?)
    }
}
