//! From format 6, a bound on how far updates can grow a row. Its text as a conflict, or as a deleted
//! row, could otherwise outgrow what SQLite or a checkpoint holds.
//!
//! Whether an update breaks the bound depends on what others have put in the row, so a spanning write
//! needs a guard against that. To spare ordinary writes the guard, only a long value can break it.
//!
//! A migration has a wider bound: writes must be able to carry its rows, or no undo could bring them back.

use circlestore_protocol::{Position, limits};

use super::Fold;
use crate::{
    Loss, Result, Value, WritePurpose,
    schema::Table,
    state::edit::RowEdit,
    value::{Row, bytes_in},
};

/// The most that a long value may leave in one row's texts and blobs.
const ROW_BYTES: u64 = 8 << 20;
/// The most that a long value may leave in them as JSON, where a byte can take six. A
/// [refill](WritePurpose::Refill) has only this bound.
const JSON_BYTES: u64 = 6 * ROW_BYTES;
/// The most that the values which are not long can add to that.
const SHORT_VALUES_BYTES: u64 = 2 << 20;
/// The most that a migration may leave in a value and its row's key. A write has room for that, and for its header.
const VALUE_BYTES: u64 = limits::WRITE_BYTES as u64 - (4 << 10);

/// Whether writing this value to a row of the table can break the bound.
pub(crate) fn is_long(table: &Table, position: Position, value: &Value) -> bool {
    let bytes = bytes_in([value]);
    bytes > 0 && bytes * table.sent_columns(position).count() as u64 > SHORT_VALUES_BYTES
}

/// Whether not even refills could make this row.
pub(crate) fn is_beyond_a_refill(table: &Table, position: Position, row: &Row) -> bool {
    json_weight(table, position, row) > JSON_BYTES
}

/// Refuses a migration's edit that makes a row too large for writes to carry. One that was so already may change, or it
/// would stop every later migration of its table.
pub(super) fn check_migrated(table: &Table, position: Position, edit: &RowEdit) -> Result<()> {
    let is_too_large = |row: &Row| {
        let key = bytes_in(table.sent_key().map(|id| &row[id]));
        let values = table.changeable_columns(position);
        let lengths = values.map(|id| bytes_in([&row[id]]));
        let (longest, all) = lengths.fold((0, 0), |(most, all), it| (it.max(most), all + it));
        // Only a large row is worth reading byte by byte.
        key + longest > VALUE_BYTES || all > ROW_BYTES && is_beyond_a_refill(table, position, row)
    };
    if edit.new.iter().any(is_too_large) && !edit.old.iter().any(is_too_large) {
        return Err(Loss::CheckFailed.because(format!(
            "a row of {} would have a value of 2 MiB or more, or over 48 MiB as JSON, which no write can carry",
            table.name_at(position)
        )));
    }
    Ok(())
}

fn json_weight(table: &Table, position: Position, row: &Row) -> u64 {
    let columns = table.changeable_columns(position);
    columns.map(|id| json_bytes(&row[id])).sum()
}

/// At least the length of a text's or a blob's content in JSON.
fn json_bytes(value: &Value) -> u64 {
    let escaped = |byte| match byte {
        ..b' ' => 6,
        b'"' | b'\\' => 2,
        _ => 1,
    };
    match value {
        Value::Text(text) => text.bytes().map(escaped).sum(),
        Value::Blob(blob) => 2 * blob.len() as u64,
        Value::Null | Value::Integer(_) | Value::Real(_) => 0,
    }
}

impl Fold<'_> {
    /// Refuses an edit that makes a large row larger still, by a long value. A new row is never refused:
    /// it fitted in a write, or is one that was set aside and must be able to come back.
    pub(super) fn check_size(&self, edit: &RowEdit, purpose: &WritePurpose) -> Result<()> {
        let (Some(old), Some(new)) = (&edit.old, &edit.new) else {
            return Ok(());
        };
        let table = &self.tables.catalog().schema()[edit.table];
        // A reader that replays a circle also has the columns that were added later, with their defaults.
        let columns = || table.changeable_columns(self.position);
        let size = |row: &Row| bytes_in(columns().map(|id| &row[id]));
        if size(new) <= ROW_BYTES
            || !columns().any(|id| old[id] != new[id] && is_long(table, self.position, &new[id]))
            || !self.is_in_format_6()?
        {
            return Ok(());
        }
        let as_json = |row: &Row| json_weight(table, self.position, row);
        let bound = if size(new) > size(old) && *purpose != WritePurpose::Refill {
            "8 MiB"
        } else if as_json(new) > JSON_BYTES.max(as_json(old)) {
            "48 MiB as JSON"
        } else {
            return Ok(());
        };
        let table = table.name_at(self.position);
        Err(Loss::CheckFailed.because(format!("a row of {table} would hold more than {bound}")))
    }
}
