//! Whether a change is one that an honest writer could have made.
//!
//! A writer reads its values back from its tables, so SQLite would store each of them unchanged.
//! Insisting on that lets the fold hash and compare a part's values without reading them back
//! itself.

use std::{borrow::Cow, collections::BTreeSet};

use circlestore_protocol::Audience;

use super::Fold;
use crate::{
    Error, Loss, OpenedPart, Result, RowChange, Value,
    key::as_integer,
    schema::{Affinity, ColumnId, Table},
    state::{originals::Originals, tables::Tables},
    value::Row,
};

impl<'a> Fold<'a> {
    /// The change's table, and a row with its key. For an insert that is the whole row.
    pub(super) fn check_shape(
        &self,
        audience: Audience,
        change: &RowChange,
    ) -> Result<(&'a Table, Row)> {
        let table = self
            .tables
            .catalog()
            .schema()
            .table(change.table())
            .filter(|table| table.since <= self.position);
        let table =
            table.ok_or_else(|| Loss::Malformed.because("a change names no known table"))?;
        if !table.can_hold(audience) {
            return Err(malformed(table, "is outside its part's audience"));
        }
        let mut row = self.tables.catalog().blank_row(table, audience);
        match change {
            RowChange::Insert { values, .. } => {
                self.fill(table, &mut row, table.sent_columns(self.position), values)?
            }
            RowChange::Delete { key, .. } => self.fill(table, &mut row, table.sent_key(), key)?,
            RowChange::Update { key, values, .. } => {
                self.fill(table, &mut row, table.sent_key(), key)?;
                self.check_updated(table, values)?;
            }
        }
        if table
            .primary_key
            .iter()
            .any(|key| row[key.column].is_null())
        {
            return Err(malformed(table, "has a NULL in its key"));
        }
        Ok((table, row))
    }

    /// Columns that a migration added may be left out, by a write that was made before it.
    fn fill(
        &self,
        table: &Table,
        row: &mut Row,
        mut columns: impl Iterator<Item = ColumnId>,
        values: &[Value],
    ) -> Result<()> {
        for value in values {
            let id = columns
                .next()
                .ok_or_else(|| malformed(table, "has too many values"))?;
            check_value(self.tables, table, id, value)?;
            row[id] = value.clone();
        }
        match columns.next() {
            Some(id) if table.columns[id].since == table.since => {
                Err(malformed(table, "has too few values"))
            }
            _ => Ok(()),
        }
    }

    fn check_updated(&self, table: &Table, values: &[(ColumnId, Value)]) -> Result<()> {
        if values.is_empty() || !values.is_sorted_by(|(a, _), (b, _)| a < b) {
            return Err(malformed(
                table,
                "does not list its columns in order, each once",
            ));
        }
        values
            .iter()
            .try_for_each(|(id, value)| match table.columns.get(*id) {
                Some(column)
                    if column.since <= self.position && !column.generated && !column.immutable =>
                {
                    check_value(self.tables, table, *id, value)
                }
                Some(_) if self.has_come_to_be_referenced(table, *id)? => Err(Loss::SchemaChanged
                    .because(format!(
                        "it updates a column of {} that is now referenced",
                        table.name
                    ))),
                _ => Err(malformed(
                    table,
                    "updates a column that is unknown or cannot change",
                )),
            })
    }
}

impl Fold<'_> {
    /// From format 6, a lost part with only the first of its changes that name no row. Each would be a
    /// conflict of 30 times its size, and no honest writer makes one under any schema.
    pub(super) fn without_shapeless_changes<'p>(
        &self,
        part: &'p OpenedPart,
    ) -> Result<Cow<'p, OpenedPart>> {
        let schema = self.tables.catalog().schema();
        let is_shapeless = |change: &RowChange| {
            let (RowChange::Insert { values: key, .. }
            | RowChange::Update { key, .. }
            | RowChange::Delete { key, .. }) = change;
            let table = schema
                .table(change.table())
                .filter(|it| it.since <= self.position);
            table.is_none_or(|it| key.iter().all(Value::is_null) && it.sent_key().next().is_some())
        };
        // What it says that it meant could be just as cheap.
        let mut meant = part.terms.additions.meant.iter();
        let hides_some = meant.any(|it| is_shapeless(&it.0));
        if !hides_some && part.changes.iter().filter(|it| is_shapeless(it)).count() < 2
            || !self.rules()?.keeps_one_shapeless_change
        {
            return Ok(Cow::Borrowed(part));
        }
        let (mut trimmed, mut has_one) = (part.clone(), false);
        trimmed.terms.additions = Default::default();
        trimmed.identities = Default::default();
        let kept = part
            .changes_and_reads()
            .filter(|(it, _)| !is_shapeless(it) || !std::mem::replace(&mut has_one, true));
        (trimmed.changes, trimmed.terms.reads) = kept
            .map(|(change, read)| (change.clone(), read.clone()))
            .unzip();
        Ok(Cow::Owned(trimmed))
    }

    /// Whether the column could be updated until a migration added a reference to it.
    fn has_come_to_be_referenced(&self, table: &Table, id: ColumnId) -> Result<bool> {
        let references = self
            .tables
            .catalog()
            .schema()
            .children(table)
            .map(|(_, it)| it);
        let references =
            references.filter(|it| it.parent_columns.iter().any(|key| key.column == id));
        let added = BTreeSet::from_iter(references.map(|it| it.since));
        let (Some(&first), Some(&last)) = (added.first(), added.last()) else {
            return Ok(false);
        };
        // An earlier reference may have been dropped meanwhile.
        let is_referenced_again = || -> Result<bool> {
            Ok(last > first
                && self.rules()?.converts_exactly
                && Originals::new(self.tables).is_revised(last)?)
        };
        Ok(table.audience.is_none()
            && !table.is_key(id)
            && (first > table.columns[id].since || is_referenced_again()?))
    }
}

/// Refuses a value that SQLite would not store as it is.
pub(crate) fn check_value(
    tables: Tables<'_>,
    table: &Table,
    id: ColumnId,
    value: &Value,
) -> Result<()> {
    let converted = match (table.columns[id].affinity, value) {
        _ if table.rowid_column() == Some(id) => !matches!(value, Value::Integer(_)),
        (_, Value::Real(real)) if real.is_nan() => true,
        (Affinity::Blob, _)
        | (_, Value::Null | Value::Blob(_))
        | (Affinity::Text, Value::Text(_)) => false,
        (Affinity::Text, _) | (Affinity::Real, Value::Integer(_)) => true,
        (Affinity::Real, Value::Real(real)) => *real == 0.0 && real.is_sign_negative(),
        (_, Value::Integer(_)) => false,
        (_, Value::Real(real)) => as_integer(*real).is_some_and(|integer| integer != i64::MIN),
        (_, Value::Text(text)) => reads_as_number(tables, text)?,
    };
    if converted {
        Err(malformed(
            table,
            "holds a value that its column would convert",
        ))
    } else {
        Ok(())
    }
}

/// The comparison gives the text numeric affinity, exactly as storing it would, and text that stays
/// text is above every number. Comparing with its own cast would not do, as the two can round apart.
fn reads_as_number(tables: Tables<'_>, text: &str) -> Result<bool> {
    if cannot_be_a_number(text) {
        return Ok(false);
    }
    let mut compare = tables
        .connection()
        .prepare_cached("SELECT ?1 <= CAST(9e999 AS NUMERIC)")?;
    Ok(compare.query_row([text], |row| row.get(0))?)
}

/// Spares SQLite the question for dates and for words, which is most text in a numeric column.
fn cannot_be_a_number(text: &str) -> bool {
    let mut follows_a_digit = false;
    // SQLite reads no further than a NUL.
    text.bytes().take_while(|byte| *byte != 0).any(|byte| {
        let fits = match byte {
            b'-' => !follows_a_digit,
            _ => matches!(byte, 1..=b' ' | b'0'..=b'9' | b'+' | b'.' | b'e' | b'E'),
        };
        follows_a_digit = byte.is_ascii_digit();
        !fits
    })
}

pub(super) fn malformed(table: &Table, fault: &str) -> Error {
    Loss::Malformed.because(format!("a change to {} {fault}", table.name))
}

#[cfg(test)]
mod tests {
    use super::cannot_be_a_number;

    #[test]
    fn no_text_that_sqlite_reads_as_a_number_is_ruled_out() {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let mut compare = connection
            .prepare("SELECT CAST(?1 AS NUMERIC) = ?1")
            .unwrap();
        let (mut random, mut ruled_out) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..200_000 {
            let characters = (0..random.u8(..7))
                .map(|_| random.choice("1190--+.eE \t\0x_:é".chars().collect::<Vec<_>>()));
            let text: String = characters.flatten().collect();
            if cannot_be_a_number(&text) {
                ruled_out += 1;
                let is_number: bool = compare.query_one([&text], |row| row.get(0)).unwrap();
                assert!(!is_number, "{text:?}");
            }
        }
        assert!(ruled_out > 50_000 && cannot_be_a_number("2027-01-01"));
    }
}
