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

/// The numbers in some rows that are this device's rowids, each with its table.
pub(crate) struct StoredRowids(BTreeMap<i64, TableId>);

impl StoredRowids {
    /// The tables must still be as the app's statements have left them, since those may have inserted the row.
    pub(crate) fn among<'r>(
        tables: Tables<'_>,
        rows: impl Iterator<Item = &'r Row>,
    ) -> Result<Self> {
        let (schema, mut found) = (tables.catalog().schema(), BTreeMap::new());
        let is_numbered = |it: &&Table| it.rowid == Rowid::Local && it.past.dropped.is_none();
        for number in rows.flatten().flat_map(numbers_in) {
            // Any other number in the ranges is the app's own.
            for table in schema.tables.iter().filter(is_numbered) {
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
