//! Finding the net effect of the app's statements.
//!
//! The preupdate hook also reports rows of statements that fail and of savepoints that are rolled back. So it
//! is trusted only for which keys were touched: their rows are read before and after the whole capture is
//! taken back, and the difference is the write.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rusqlite::{hooks::PreUpdateCase, types::ValueRef};

use super::Draft;
use crate::{
    Error, Result, Rows, Value,
    key::Key,
    schema::{ColumnId, Table, TableId},
    state::{catalog::Catalog, edit::Edit, tables::Place},
    value::Row,
};

/// What the callbacks have seen since the capture began.
pub(super) struct Recording {
    catalog: Arc<Catalog>,
    touched: BTreeMap<Key, Touched>,
    unreadable_key: bool,
    /// What `uuid7()` returned.
    pub(super) minted: BTreeSet<[u8; 16]>,
}

struct Touched {
    table: TableId,
    /// A row with only its primary key filled in.
    key: Row,
    /// A key column that an UPDATE changed, moving the row away from this key.
    rekeyed: Option<ColumnId>,
}

impl Recording {
    pub(super) fn note(&mut self, table: &str, case: &PreUpdateCase) {
        let catalog = self.catalog.clone();
        let Some(table) = catalog.schema.table_named(table) else { return };
        let (old, new) = match case {
            PreUpdateCase::Insert(new) => (None, Some(new)),
            PreUpdateCase::Delete(old) => (Some(old), None),
            PreUpdateCase::Update { old_value_accessor: old, new_value_accessor: new } => {
                (Some(old), Some(new))
            }
            PreUpdateCase::Unknown => return,
        };
        let old = old.and_then(|old| self.read_key(table, |index| old.get_old_column_value(index)));
        let new = new.and_then(|new| self.read_key(table, |index| new.get_new_column_value(index)));
        let rekeyed = old.as_ref().zip(new.as_ref()).filter(|(old, new)| old.0 != new.0);
        let rekeyed = rekeyed.and_then(|(old, new)| (0..old.1.len()).find(|&id| old.1[id] != new.1[id]));
        for (side, rekeyed) in [(old, rekeyed), (new, None)] {
            let Some((name, key)) = side else { continue };
            let touched = self.touched.entry(name).or_insert(Touched { table: table.id, key, rekeyed });
            touched.rekeyed = touched.rekeyed.or(rekeyed);
        }
    }

    fn read_key<'v>(
        &mut self,
        table: &Table,
        read: impl Fn(i32) -> rusqlite::Result<ValueRef<'v>>,
    ) -> Option<(Key, Row)> {
        let mut row = vec![Value::Null; table.columns.len()];
        for key in &table.primary_key {
            let value = read(key.column as i32).ok().and_then(Value::from_sql);
            self.unreadable_key |= value.is_none();
            row[key.column] = value?;
        }
        Some((Key::primary(table, &row), row))
    }
}

impl Rows {
    /// Begins one write, inside a transaction. Its statements go through [`execute`](Self::execute).
    pub fn start_capture(&mut self) -> Result<()> {
        if !self.in_transaction() {
            return Err(Error::RolledBack);
        }
        self.abandon_capture()?;
        self.run("SAVEPOINT circlestore_capture")?;
        self.sandbox.state().recording = Some(Recording {
            catalog: self.catalog.clone(),
            touched: BTreeMap::new(),
            unreadable_key: false,
            minted: BTreeSet::new(),
        });
        Ok(())
    }

    /// Ends the write and returns its net changes. Whatever the outcome, the tables are left as they were
    /// before the capture: [`apply_tentative`](Self::apply_tentative) puts the changes in.
    pub fn finish_capture(&mut self) -> Result<Draft> {
        let recording = self.sandbox.state().recording.take();
        let recording = recording.filter(|_| self.in_transaction()).ok_or(Error::RolledBack)?;
        let (tables, schema) = (self.tables(Place::Shown), &self.catalog.schema);
        let read = |touched: &Touched| tables.row(&schema[touched.table], &touched.key);
        let after: Result<Vec<_>> = recording.touched.values().map(read).collect();
        let taken_back = self.take_back_capture();
        let (after, ()) = (after?, taken_back?);
        if recording.unreadable_key {
            return Err(Error::InvalidText);
        }
        let mut edits = Vec::with_capacity(after.len());
        for (touched, new) in recording.touched.values().zip(after) {
            let edit = Edit { table: touched.table, old: read(touched)?, new };
            if edit.old != edit.new {
                check_key_kept(&schema[edit.table], &edit, touched.rekeyed)?;
                edits.push(edit);
            }
        }
        Draft::new(tables, edits, &recording.minted)
    }

    /// Takes back the statements of the capture in progress, if there is one. The transaction goes on.
    pub fn abandon_capture(&mut self) -> Result<()> {
        let capturing = self.is_capturing();
        self.sandbox.stop_recording();
        if capturing { self.take_back_capture() } else { Ok(()) }
    }

    pub(super) fn is_capturing(&self) -> bool {
        self.in_transaction() && self.sandbox.state().recording.is_some()
    }

    fn take_back_capture(&self) -> Result<()> {
        self.run("ROLLBACK TO circlestore_capture")?;
        self.run("RELEASE circlestore_capture")
    }
}

/// A row that this write inserted may still change its key: no other device has seen it.
fn check_key_kept(table: &Table, edit: &Edit, rekeyed: Option<ColumnId>) -> Result<()> {
    let changed = match (&edit.old, &edit.new) {
        (Some(old), Some(new)) => {
            (0..old.len()).find(|&id| table.columns[id].immutable && old[id] != new[id])
        }
        (Some(_), None) => rekeyed,
        (None, _) => None,
    };
    changed.map_or(Ok(()), |id| {
        Err(Error::KeyIsImmutable { table: table.name.clone(), column: table.columns[id].name.clone() })
    })
}
