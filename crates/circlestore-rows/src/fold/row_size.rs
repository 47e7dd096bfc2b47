//! From format 6, a bound on how far updates can grow a row. Its text as a conflict, or as a deleted
//! row, could otherwise outgrow what SQLite or a checkpoint holds.
//!
//! Whether an update breaks the bound depends on what others have put in the row, so a spanning write
//! needs a guard against that. To spare ordinary writes the guard, only a long value can break it.

use circlestore_protocol::Position;

use super::Fold;
use crate::{
    Loss, Result, Value,
    schema::Table,
    state::edit::RowEdit,
    value::{Row, bytes_in},
};

/// The most that a long value may leave in one row's texts and blobs.
const ROW_BYTES: u64 = 8 << 20;
/// The most that the values which are not long can add to that.
const SHORT_VALUES_BYTES: u64 = 2 << 20;

/// Whether writing this value to a row of the table can break the bound.
pub(crate) fn is_long(table: &Table, position: Position, value: &Value) -> bool {
    let bytes = bytes_in([value]);
    bytes > 0 && bytes * table.sent_columns(position).count() as u64 > SHORT_VALUES_BYTES
}

impl Fold<'_> {
    /// Refuses an edit that makes a large row larger still, by a long value. A new row is never refused:
    /// it fitted in a write, or is one that was set aside and must be able to come back.
    pub(super) fn check_size(&self, edit: &RowEdit) -> Result<()> {
        let (Some(old), Some(new)) = (&edit.old, &edit.new) else {
            return Ok(());
        };
        let table = &self.tables.catalog().schema()[edit.table];
        // A reader that replays a circle also has the columns that were added later, with their defaults.
        let columns = || table.changeable_columns(self.position);
        let size = |row: &Row| bytes_in(columns().map(|id| &row[id]));
        if size(new) > ROW_BYTES.max(size(old))
            && columns().any(|id| old[id] != new[id] && is_long(table, self.position, &new[id]))
            && self.is_in_format_6()?
        {
            let table = table.name_at(self.position);
            return Err(
                Loss::CheckFailed.because(format!("a row of {table} would hold more than 8 MiB"))
            );
        }
        Ok(())
    }
}
