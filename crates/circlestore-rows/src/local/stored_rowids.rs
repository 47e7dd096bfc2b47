//! Refusing a write that stores one of this device's own rowids, even if the app has read it and bound it again.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    Result, StatementRefusal, Value,
    schema::{
        Rowid, Table, TableId,
        rowid_ranges::{RANGES, expression},
    },
    state::{edit::RowEdit, tables::Tables},
    value::Row,
};

/// How long a number of the ranges is.
const DIGITS: Range<usize> = 14..16;

/// Whether SQLite would by itself give the table's next row a rowid below the ranges.
pub(crate) fn is_below_ranges(tables: Tables<'_>, table: &Table) -> Result<bool> {
    let select = format!(
        "SELECT {} NOTNULL",
        expression(&tables.statements(table).name)
    );
    Ok((tables.connection().prepare_cached(&select)?).query_one([], |row| row.get(0))?)
}

/// Moves rows that SQLite has numbered from 1 into this device's range, in their order, and returns what it has added to
/// each number. Nothing may have kept their small numbers.
pub(crate) fn move_into_range(tables: Tables<'_>, table: &Table) -> Result<i64> {
    let name = &tables.statements(table).name;
    let select = format!("SELECT coalesce({} - 1, 0)", expression(name));
    let added = (tables.connection().prepare_cached(&select)?).query_one([], |row| row.get(0))?;
    if added != 0 {
        let update = format!("UPDATE {name} SET _rowid_ = _rowid_ + ? WHERE _rowid_ > 0");
        tables.execute(&update, [Value::Integer(added)].iter())?;
    }
    Ok(added)
}

/// The tables that have rows, and only such as keep small numbers: those from before format 9, or whose numbers the app has chosen.
pub(crate) fn tables_with_small_rowids(tables: Tables<'_>) -> Result<Vec<TableId>> {
    let mut found = Vec::new();
    for table in tables_with_own_rowids(tables).filter(|_| tables.catalog().installed()) {
        let name = &tables.statements(table).name;
        let select = format!("SELECT 1 WHERE (SELECT max(_rowid_) FROM {name}) < ?");
        if tables
            .connection()
            .prepare(&select)?
            .exists([RANGES.start])?
        {
            found.push(table.id);
        }
    }
    Ok(found)
}

fn tables_with_own_rowids(tables: Tables<'_>) -> impl Iterator<Item = &Table> {
    (tables.catalog().schema().tables.iter())
        .filter(|it| it.rowid == Rowid::Local && it.past.dropped.is_none())
}

/// The numbers in some rows that are this device's rowids, each with its table.
pub(crate) struct StoredRowids(BTreeMap<i64, TableId>);

impl StoredRowids {
    /// The tables must still be as the app's statements have left them, since those may have inserted the row.
    pub(crate) fn among<'r>(
        tables: Tables<'_>,
        rows: impl Iterator<Item = &'r Row>,
    ) -> Result<Self> {
        let mut found = BTreeMap::new();
        for number in rows.flatten().flat_map(numbers_in) {
            // Any other number in the ranges is the app's own.
            for table in tables_with_own_rowids(tables) {
                let name = &tables.statements(table).name;
                let select = format!("SELECT 1 FROM {name} WHERE _rowid_ = ?");
                if (tables.connection().prepare_cached(&select)?).exists([number])? {
                    found.insert(number, table.id);
                }
            }
        }
        Ok(Self(found))
    }

    /// Fails if an edit puts one of them in a column.
    pub(crate) fn refuse_in(&self, tables: Tables<'_>, edits: &[RowEdit]) -> Result<()> {
        for edit in edits.iter().filter(|_| !self.0.is_empty()) {
            let is_set =
                |(id, new): &(usize, &Value)| edit.old.as_ref().is_none_or(|old| old[*id] != **new);
            let set = edit.new.iter().flatten().enumerate().filter(is_set);
            let mut numbers = set.flat_map(|(_, value)| numbers_in(value));
            if let Some(&table) = numbers.find_map(|it| self.0.get(&it)) {
                let name = tables.catalog().schema()[table].name.clone();
                return Err(StatementRefusal::LocalRowid(name).into());
            }
        }
        Ok(())
    }
}

/// The numbers of the ranges that a value is, or that its text spells, as in JSON or a URL.
fn numbers_in(value: &Value) -> impl Iterator<Item = i64> {
    let whole = match *value {
        Value::Integer(number) => Some(number),
        Value::Real(number) if number.fract() == 0.0 => Some(number as i64),
        _ => None,
    };
    let runs =
        (value.as_text().into_iter()).flat_map(|it| it.as_bytes().split(|it| !it.is_ascii_digit()));
    let spelt = runs.filter(|it| DIGITS.contains(&it.len()));
    let spelt = spelt.filter_map(|it| str::from_utf8(it).ok()?.parse().ok());
    (whole.into_iter().chain(spelt)).filter(|it| RANGES.contains(it))
}
