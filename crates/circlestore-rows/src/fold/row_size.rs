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
    schema::{ColumnId, LATEST, Table, quote},
    state::{edit::RowEdit, tables::Tables},
    value::{Row, bytes_in},
};

/// The most that a long value may leave in one row's texts and blobs.
const ROW_BYTES: u64 = 8 << 20;
/// The most that a long value may leave in them as JSON, where a byte can take six. A
/// [refill](WritePurpose::Refill) has only this bound.
const JSON_BYTES: u64 = 6 * ROW_BYTES;
/// The most that the values which are not long can add to that.
const SHORT_VALUES_BYTES: u64 = 2 << 20;
/// What any migration may leave in a value and its row's key. A write has room for that, and for its header.
const VALUE_BYTES: u64 = limits::WRITE_BYTES as u64 - (4 << 10);
/// So much of a key does not count towards that, so that a migration can give any row another key.
const FREE_KEY_BYTES: u64 = 256;

/// Whether writing this value to a row of the table can break the bound.
pub(crate) fn is_long(table: &Table, position: Position, value: &Value) -> bool {
    let bytes = bytes_in([value]);
    bytes > 0 && bytes * table.sent_columns(position).count() as u64 > SHORT_VALUES_BYTES
}

/// Whether not even refills could make this row.
pub(crate) fn is_beyond_a_refill(table: &Table, position: Position, row: &Row) -> bool {
    json_weight(table, position, row) > JSON_BYTES
}

/// How long a value may be that one migration leaves in the store, with its row's key.
#[derive(Clone, Copy)]
pub(crate) struct MigrationBound(u64);

impl MigrationBound {
    /// For a migration that has yet to run on these tables. It can always move or copy a value that a member has
    /// written, even one that left less room in its write than [`VALUE_BYTES`] does.
    pub(crate) fn before(tables: Tables<'_>) -> Result<Self> {
        let mut longest = VALUE_BYTES;
        let all = tables.catalog().schema().tables.iter();
        for table in all.filter(|it| it.audience.is_none() && it.past.dropped.is_none()) {
            let length = |id: ColumnId| format!("octet_length({})", quote(&table.columns[id].name));
            let key = Vec::from_iter(table.sent_key().map(length)).join(" + ");
            let key = format!("max({key} - {FREE_KEY_BYTES}, 0)");
            let values = table.changeable_columns(LATEST).map(length);
            let maxima: String = values.map(|it| format!(", max({key} + {it})")).collect();
            let select = format!("SELECT max({key}){maxima} FROM {}", quote(&table.name));
            tables.connection().query_one(&select, [], |row| {
                for index in 0..row.as_ref().column_count() {
                    let found: Option<i64> = row.get(index)?;
                    longest = longest.max(found.unwrap_or(0).cast_unsigned());
                }
                Ok(())
            })?;
        }
        Ok(Self(longest.min(limits::WRITE_BYTES as u64)))
    }

    /// Refuses an edit that makes a row too large for writes to carry. One that was so already may change, or it
    /// would stop every later migration of its table.
    pub(super) fn check(self, table: &Table, position: Position, edit: &RowEdit) -> Result<()> {
        let is_too_large = |row: &Row, position| {
            let key = bytes_in(table.sent_key().map(|id| &row[id]));
            let values = table.changeable_columns(position);
            let lengths = values.map(|id| bytes_in([&row[id]]));
            let (longest, all) = lengths.fold((0, 0), |(most, all), it| (it.max(most), all + it));
            // Only a large row is worth reading byte by byte.
            key.saturating_sub(FREE_KEY_BYTES) + longest > self.0
                || all > ROW_BYTES && is_beyond_a_refill(table, position, row)
        };
        // The migration may have dropped the column that made it so, or added one with a default.
        let was_too_large =
            |old| is_too_large(old, Position(position.0 - 1)) || is_too_large(old, position);
        if edit.new.iter().any(|new| is_too_large(new, position))
            && !edit.old.iter().any(was_too_large)
        {
            return Err(Loss::CheckFailed.because(format!(
                "a row of {} would have a value of 2 MiB or more, or over 48 MiB as JSON, which no write can carry",
                table.name_at(position)
            )));
        }
        Ok(())
    }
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
            || !self.rules()?.rows_are_bounded
        {
            return Ok(());
        }
        let as_json = |row: &Row| json_weight(table, self.position, row);
        let refills = matches!(purpose, WritePurpose::Refill | WritePurpose::Append(_));
        let bound = if size(new) > size(old) && !refills {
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
