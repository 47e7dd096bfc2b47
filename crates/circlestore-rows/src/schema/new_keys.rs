//! The SQL by which a statement or a default asks for a new key. `capture::new_keys` answers it.

use super::{Table, TableId, quote};

/// Takes a table's id and, if the key is the table's rowid, the largest key that it has.
pub(crate) const FUNCTION: &str = "circlestore_new_key";

/// How many of a key's lower bits are its device's number. The rest are a tick of the clock.
pub(crate) const DEVICE_BITS: u32 = 16;
/// Neither a wrong clock nor a key that an app chose raises a tick above this. That leaves each
/// device four billion keys below 2^53, up to which JavaScript reads integers exactly.
pub(crate) const HIGHEST_FOLLOWED_TICK: i64 = (1 << (53 - DEVICE_BITS)) - (1 << 32);

/// SQL for the next key of a table whose rowid is the column `key`.
pub(crate) fn expression(table: &Table, key: &str) -> String {
    let (id, name) = (table.id.0, quote(&table.name));
    let bound = HIGHEST_FOLLOWED_TICK << DEVICE_BITS;
    format!("{FUNCTION}({id}, (SELECT max({key}) FROM main.{name} WHERE {key} < {bound}))")
}

/// In a migration's statement, the condition on which it keeps clear of devices' keys.
const KEEPS_CLEAR: &str = "/* keeps clear of devices */ 1";

/// In a migration's statement, the place for the largest key that its table has used before the migration. As
/// it stands it is below every key.
pub(super) const USED_KEY: &str = "/* the largest key used */ -9223372036854775807";

/// The same, once it is known which older table that is. The device puts the key in its place.
pub(crate) fn used_key_of(table: TableId) -> String {
    USED_KEY.replace("used", &format!("used in table {}", table.0))
}

/// SQL for the key of a migration's row, given its `number` among the statement's. The rows follow the
/// table's largest key, as in SQLite, and the `floors`. If a device has made that, they take
/// whole ticks and the last device number, since the keys just above it are those of other devices.
pub(crate) fn in_a_migration<'a>(
    table: &Table,
    key: &str,
    number: &str,
    floors: impl IntoIterator<Item = &'a str>,
) -> String {
    let (name, tick) = (quote(&table.name), 1 << DEVICE_BITS);
    let largest = format!("(SELECT coalesce(max({key}), 0) FROM {name})");
    let largest = (floors.into_iter()).fold(largest, |it, floor| format!("max({it}, {floor})"));
    let (least, most) = (1_i64 << 32, HIGHEST_FOLLOWED_TICK << DEVICE_BITS);
    format!(
        "CASE WHEN {KEEPS_CLEAR} AND {largest} BETWEEN {least} AND {most} \
         THEN ({largest} | {}) + {tick} * {number} ELSE {largest} + {number} END",
        tick - 1
    )
}

/// A migration's statement as format 5 has it, where its keys always go up by one.
pub(crate) fn in_format_5(statement: &str) -> String {
    statement.replace(KEEPS_CLEAR, "0")
}
