//! Keeping the rowids of a table that has a key of its own as they were.
//!
//! Such rowids are one device's, and the fold knows nothing of them. It inserts a row again after
//! the app's statements have been taken back, and whenever it redoes an undecided write. SQLite may
//! then give the row another rowid than the app has seen. So the commit moves the row back.

use std::collections::BTreeMap;

use rusqlite::hooks::PreUpdateCase;

use super::touches::KeyShape;
use crate::{
    Result, Value,
    schema::{Rowid, Schema, Table, TableId, quote},
    state::tables::{Tables, primary_key, read_row},
    value::{Row, pack},
};

/// The rowids that rows should have once the open transaction commits.
#[derive(Default)]
pub(crate) struct LocalRowids {
    /// By name.
    tables: BTreeMap<String, (TableId, KeyShape)>,
    wanted: WantedRowids,
}

/// Each row's rowid, by the bytes of its table and its primary key. A large delete notes very many.
#[derive(Default)]
pub(crate) struct WantedRowids(BTreeMap<Box<[u8]>, i64>);

fn packed(table: TableId, key: &Row) -> Box<[u8]> {
    pack(Vec::new(), &(table, key))[..].into()
}

fn unpacked(bytes: &[u8]) -> (TableId, Row) {
    postcard::from_bytes(bytes).expect("they were packed here")
}

impl LocalRowids {
    pub(crate) fn of(schema: &Schema) -> Self {
        let tables = schema.tables.iter().filter(|it| it.rowid == Rowid::Local);
        let entry = |table: &Table| (table.name.clone(), (table.id, KeyShape::of(table)));
        Self {
            tables: tables.map(entry).collect(),
            wanted: WantedRowids::default(),
        }
    }

    /// A row that the library deletes may be put back before the commit.
    pub(crate) fn note(&mut self, table: &str, case: &PreUpdateCase) {
        if let PreUpdateCase::Delete(old) = case
            && let Some((id, shape)) = self.tables.get(table)
            && let Some(key) = shape.read(0, |at| old.get_old_column_value(at))
        {
            let entry = self.wanted.0.entry(packed(*id, &key));
            entry.or_insert(old.get_old_row_id());
        }
    }

    /// Lets the rows that have been deleted from a table come back under any rowid.
    pub(crate) fn forget(&mut self, table: &str) {
        if let Some((forgotten, _)) = self.tables.get(table) {
            self.wanted.0.retain(|key, _| unpacked(key).0 != *forgotten);
        }
    }

    pub(crate) fn add(&mut self, seen: WantedRowids) {
        self.wanted.0.extend(seen.0);
    }

    pub(crate) fn take(&mut self) -> WantedRowids {
        std::mem::take(&mut self.wanted)
    }
}

impl WantedRowids {
    /// Adds the rowid that the row with this primary key has now, if it has one of its own.
    pub(crate) fn read(&mut self, tables: Tables<'_>, table: &Table, like: &Row) -> Result<()> {
        if table.rowid == Rowid::Local {
            let key: Row = primary_key(table, like).cloned().collect();
            if let Some(rowid) = tables.rowid(tables.statements(table), key.iter())? {
                self.0.insert(packed(table.id, &key), rowid);
            }
        }
        Ok(())
    }

    /// Adds the row that has this rowid now, if there is one.
    pub(crate) fn read_at(&mut self, tables: Tables<'_>, table: &Table, rowid: i64) -> Result<()> {
        let key = (table.primary_key.iter()).map(|it| quote(&table.columns[it.column].name));
        let (key, name) = (Vec::from_iter(key).join(", "), quote(&table.name));
        let select = format!("SELECT {key} FROM {name} WHERE _rowid_ = ?");
        let mut select = tables.connection().prepare_cached(&select)?;
        if let Some(key) = select.query_and_then([rowid], read_row)?.next() {
            self.0.insert(packed(table.id, &key?), rowid);
        }
        Ok(())
    }

    /// A row that is in the way is new in this transaction, or is about to be moved itself.
    pub(crate) fn restore(self, tables: Tables<'_>) -> Result<()> {
        for (bytes, wanted) in self.0 {
            let (id, key) = unpacked(&bytes);
            let table = &tables.catalog().schema()[id];
            let Some(rowid) = tables
                .rowid(tables.statements(table), key.iter())?
                .filter(|it| *it != wanted)
            else {
                continue;
            };
            let name = &tables.statements(table).name;
            let last = format!("(SELECT min(max(_rowid_), {}) FROM {name})", i64::MAX - 1);
            let moved = format!("UPDATE OR IGNORE {name} SET _rowid_ =");
            let make_way = format!("{moved} {last} + 1 WHERE _rowid_ = ?");
            tables.execute(&make_way, [Value::Integer(wanted)].iter())?;
            let rowids = [wanted, rowid].map(Value::Integer);
            tables.execute(&format!("{moved} ? WHERE _rowid_ = ?"), rowids.iter())?;
        }
        Ok(())
    }
}
