//! Building a twin's indexes after a large circle's rows, in short steps.
//!
//! Rows come in the order of their keys, so each short transaction would write pages all over any other index.
//! `CREATE INDEX` sorts first, but cannot be cut into steps. A table without a rowid whose key is all its columns has the
//! same b-tree as an index on them. So such a table is filled in order, and is then declared to be the index.
//!
//! It takes no NULL and claims nothing unique, so only plain indexes on NOT NULL columns are left until late. Whatever
//! needs the twin whole meanwhile calls [`Rows::restore_indexes`].

use std::{cmp::Reverse, collections::BinaryHeap};

use circlestore_protocol::CircleId;
use rusqlite::{OptionalExtension, params_from_iter};
use serde::{Deserialize, Serialize};

use super::{reveal::FEW, tables::Place, twins::Whose};
use crate::{
    Error, Result, Rows, Value,
    order::SortKey,
    schema::{Collation, ColumnId, KeyColumn, Table, TableId, quote},
    value::{Row, pack},
};

/// The entries that one step reads, and that it writes.
const STEP: usize = 4096;
/// So many entries take about 30 MB. More are sorted in several batches.
const LARGEST_BATCH: usize = 1 << 18;

/// An index that a twin lacks for now.
#[derive(Serialize, Deserialize)]
struct Late {
    name: String,
    table: TableId,
    create: String,
    statistics: Option<String>,
    /// What an entry holds: the indexed columns, then the rest of the primary key.
    columns: Vec<ColumnId>,
    /// The circle's rows up to this one have their entries.
    filled_through: Option<Row>,
}

/// Entries on their way into an index. They are in memory only, so after a restart the batches start small again.
#[derive(Default)]
pub(crate) struct Sorter {
    index: String,
    entries: BinaryHeap<Reverse<Entry>>,
    batch: usize,
    last_read: Option<Row>,
    is_writing: bool,
    has_read_all: bool,
}

/// The start of its order, and its values. The order need not be exact, since SQLite puts each in its place.
type Entry = ([u8; 32], Box<[u8]>);

impl Late {
    fn filler(&self) -> String {
        format!("circlestore__filler_{}", self.name)
    }
}

impl Rows {
    /// Drops what indexes it can of a twin that has come to hold many of the circle's rows, and few others.
    pub(crate) fn postpone_indexes(&mut self, circle: CircleId, id: TableId) -> Result<()> {
        let catalog = self.catalog.clone();
        let (table, names) = (&catalog.schema[id], self.plain_indexes(&catalog.schema[id])?);
        let Some(twins) = self.all_twins().into_iter().find(|it| it.table == Some(id) && !names.is_empty())
        else {
            return Ok(());
        };
        let count = |whose| self.count(&twins, Place::Aside, whose, FEW);
        if count(Whose::Circle(circle))? < FEW || count(Whose::AllBut(circle))? == FEW {
            return Ok(());
        }
        names.into_iter().try_for_each(|name| self.postpone(circle, table, name))
    }

    /// One step in building the indexes that the circle's import has left until now. True when there are none.
    pub(crate) fn build_late_indexes(&mut self, circle: CircleId, sorter: &mut Sorter) -> Result<bool> {
        let Some(mut late) = self.late_indexes(Some(circle))?.pop() else { return Ok(true) };
        if sorter.index != late.name {
            let (index, last_read) = (late.name.clone(), late.filled_through.clone());
            *sorter = Sorter { index, last_read, batch: STEP, ..Sorter::default() };
        }
        if !sorter.is_writing {
            self.read_entries(circle, &late, sorter)?;
        }
        if sorter.is_writing && self.write_entries(&late, sorter)? {
            if sorter.has_read_all {
                return self.declare_index(circle, &late).map(|()| false);
            }
            late.filled_through = sorter.last_read.clone();
            self.save_late(circle, &late)?;
            (sorter.is_writing, sorter.batch) = (false, LARGEST_BATCH.min(8 * sorter.batch));
        }
        Ok(false)
    }

    /// Builds at once the indexes that were left until late: one circle's, or all.
    pub(crate) fn restore_indexes(&mut self, circle: Option<CircleId>) -> Result<()> {
        for late in self.late_indexes(circle)? {
            self.schema_version = None;
            self.connection.execute_batch(&format!(
                "DROP TABLE {}; {}",
                quote(&late.filler()),
                late.create
            ))?;
            self.forget_late(&late)?;
        }
        Ok(())
    }

    /// The twin's indexes that are on whole columns which hold no NULL, and are neither unique nor partial.
    fn plain_indexes(&self, table: &Table) -> Result<Vec<String>> {
        let mut select = self.connection.prepare_cached(
            "SELECT name FROM pragma_index_list(?1) AS list WHERE NOT \"unique\" AND NOT partial AND NOT EXISTS (
               SELECT 1 FROM pragma_index_xinfo(list.name) WHERE cid NOT IN (
                 SELECT cid FROM pragma_table_xinfo(?1) WHERE \"notnull\" AND NOT hidden))",
        )?;
        Ok(select.query_map([table.aside_name()], |row| row.get(0))?.collect::<Result<_, _>>()?)
    }

    fn postpone(&mut self, circle: CircleId, table: &Table, name: String) -> Result<()> {
        let mut select =
            self.connection.prepare("SELECT name, coll, desc FROM pragma_index_xinfo(?) ORDER BY seqno")?;
        let terms: Vec<(String, String, bool)> =
            select.query_map([&name], |row| row.try_into())?.collect::<Result<_, _>>()?;
        drop(select);
        let column = |(name, ..): &(String, _, _)| table.columns.iter().position(|it| it.name == *name);
        let text = |sql: &str| self.connection.query_row(sql, [&name], |row| row.get(0));
        let late = Late {
            create: text("SELECT sql FROM sqlite_schema WHERE name = ?")?,
            statistics: text("SELECT stat FROM sqlite_stat1 WHERE idx = ?").optional()?,
            columns: terms.iter().map(column).collect::<Option<_>>().ok_or(Error::Damaged("schema"))?,
            table: table.id,
            filled_through: None,
            name,
        };
        let term = |(place, (_, collation, descends)): (usize, &(_, String, bool))| {
            (
                format!("c{place}"),
                format!("c{place} COLLATE {collation} {}", if *descends { "DESC" } else { "ASC" }),
            )
        };
        let (columns, key): (Vec<_>, Vec<_>) = terms.iter().enumerate().map(term).unzip();
        let (index, filler, columns, key) =
            (quote(&late.name), quote(&late.filler()), columns.join(", "), key.join(", "));
        self.schema_version = None;
        self.connection.execute_batch(&format!(
            "DROP INDEX {index}; CREATE TABLE {filler} ({columns}, PRIMARY KEY ({key})) WITHOUT ROWID"
        ))?;
        self.save_late(circle, &late)
    }

    fn read_entries(&self, circle: CircleId, late: &Late, sorter: &mut Sorter) -> Result<()> {
        let table = &self.catalog.schema[late.table];
        let audience = table.audience.map(|audience| audience.column);
        let order = late.columns.iter().filter(|column| Some(**column) != audience);
        let order = order.map(|&column| KeyColumn { column, collation: Collation::Binary });
        let (entries, after) = (&mut sorter.entries, sorter.last_read.as_ref());
        let enough = entries.len() + STEP;
        sorter.last_read = self.tables(Place::Aside).scan_in_order(table, circle.into(), after, |row| {
            let mut start = [0; 32];
            start
                .iter_mut()
                .zip(SortKey::new(order.clone(), row).as_bytes())
                .for_each(|(to, byte)| *to = *byte);
            let values: Vec<_> = late.columns.iter().map(|&column| &row[column]).collect();
            entries.push(Reverse((start, pack(Vec::new(), &values).into())));
            Ok(entries.len() < enough)
        })?;
        sorter.has_read_all = sorter.last_read.is_none();
        sorter.is_writing = sorter.has_read_all || sorter.entries.len() >= sorter.batch;
        Ok(())
    }

    /// True once the batch is all written.
    fn write_entries(&self, late: &Late, sorter: &mut Sorter) -> Result<bool> {
        let (filler, places) = (quote(&late.filler()), vec!["?"; late.columns.len()].join(", "));
        let mut insert =
            self.connection.prepare_cached(&format!("INSERT OR IGNORE INTO {filler} VALUES ({places})"))?;
        for Reverse((_, entry)) in std::iter::from_fn(|| sorter.entries.pop()).take(STEP) {
            let values: Vec<Value> =
                postcard::from_bytes(&entry).map_err(|_| Error::Damaged("record of an import"))?;
            insert.execute(params_from_iter(values))?;
        }
        Ok(sorter.entries.is_empty())
    }

    /// Other circles' rows in the twin may have changed until now, so they get their entries last.
    fn declare_index(&mut self, circle: CircleId, late: &Late) -> Result<()> {
        let table = &self.catalog.schema[late.table];
        let name = |column: ColumnId| quote(&table.columns[column].name);
        let columns = late.columns.iter().copied().map(name).collect::<Vec<_>>().join(", ");
        let audience = name(table.audience.ok_or(Error::Damaged("schema"))?.column);
        let (twin, filler) = (table.aside_name(), late.filler());
        let others =
            format!("SELECT {columns} FROM {} WHERE {audience} < ?1 OR {audience} > ?1", quote(&twin));
        self.connection.execute(&format!("INSERT INTO {} {others}", quote(&filler)), [circle.to_string()])?;
        self.edit_schema(|connection| {
            let declare =
                "UPDATE sqlite_schema SET type = 'index', name = ?, tbl_name = ?, sql = ? WHERE name = ?";
            connection.execute(declare, (&late.name, &twin, &late.create, &filler)).map(drop)
        })?;
        self.forget_late(late)
    }

    fn late_indexes(&self, circle: Option<CircleId>) -> Result<Vec<Late>> {
        let select =
            "SELECT record FROM circlestore__late_indexes WHERE circle = coalesce(?, circle) ORDER BY name";
        let mut select = self.connection.prepare_cached(select)?;
        let read = |row: &rusqlite::Row<'_>| {
            postcard::from_bytes(&row.get::<_, Vec<u8>>(0)?)
                .map_err(|_| Error::Damaged("record of an import"))
        };
        select.query_and_then([circle.map(|circle| circle.to_string())], read)?.collect()
    }

    fn save_late(&self, circle: CircleId, late: &Late) -> Result<()> {
        let mut save =
            self.connection.prepare_cached("REPLACE INTO circlestore__late_indexes VALUES (?, ?, ?)")?;
        Ok(save.execute((&late.name, circle.to_string(), pack(Vec::new(), late))).map(drop)?)
    }

    /// The index is back, and gets back what the query planner was told of it.
    fn forget_late(&self, late: &Late) -> Result<()> {
        self.connection.execute("DELETE FROM circlestore__late_indexes WHERE name = ?", [&late.name])?;
        if let Some(statistics) = &late.statistics {
            let twin = self.catalog.schema[late.table].aside_name();
            self.connection
                .execute("INSERT INTO sqlite_stat1 VALUES (?, ?, ?)", (twin, &late.name, statistics))?;
            self.connection.execute_batch("ANALYZE sqlite_schema")?;
        }
        Ok(())
    }
}
