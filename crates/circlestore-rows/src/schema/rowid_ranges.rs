//! Numbering a device's own rowids in a range that is its alone, so that one can be told from any other integer.
//!
//! SQLite gives a new row the table's largest rowid plus one. So only a table's first row needs a number from here, and
//! the others follow. `local::stored_rowids` refuses a write that stores one. None of this decides a verdict.

use std::ops::Range;

/// All devices' ranges. They lie above times in milliseconds and below those in microseconds, and below the keys that
/// the library has made since 2026. JavaScript reads them exactly.
pub(crate) const RANGES: Range<i64> = 1 << 46..1 << 47;
const ROW_BITS: u32 = 30;

/// The SQL function that takes a table's largest rowid. It gives the rowid for the next row, or NULL if SQLite's will do.
pub(crate) const FUNCTION: &str = "circlestore_first_rowid";

/// What [`FUNCTION`] answers on the device with this number.
pub(crate) fn first_rowid(device: u16, largest: Option<i64>) -> Option<i64> {
    let first = RANGES.start + (i64::from(device) << ROW_BITS) + 1;
    (largest < Some(RANGES.start)).then_some(first)
}

/// The rowid of a row that the founder imports, whose range is the first. It is the source's plus the start of the ranges,
/// as far as that keeps it within them and after the `last` row's.
pub(crate) fn of_imported(in_the_source: Option<i64>, last: i64) -> i64 {
    (RANGES.start + in_the_source.unwrap_or(1).clamp(1, RANGES.start / 2)).max(last + 1)
}

/// SQL for the rowid of a new row in the table with this quoted name.
pub(crate) fn expression(name: &str) -> String {
    format!("{FUNCTION}((SELECT max(_rowid_) FROM main.{name}))")
}
