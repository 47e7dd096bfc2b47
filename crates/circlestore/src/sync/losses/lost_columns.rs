//! Whether a circle's copy depends on a column that a lost migration has added.
//!
//! A copy names tables and columns by number, and the next migration gives a lost one's numbers to others. So a copy is
//! [carried over](super::carrying) without the lost columns, and only if that is known to leave nothing out.

use circlestore_protocol::{Audience, Position};
use circlestore_rows::schema::{MergeRule, quote};

use crate::{
    Result,
    storage::{Database, Sql},
};

/// Whether a circle, whose last write is at `last`, may have used a table or a column from after `cut`. Tentative writes
/// must be undone.
pub(super) fn may_be_in_use(
    database: &Database,
    circle: Audience,
    cut: Position,
    last: Position,
) -> Result<bool> {
    let schema = database.rows().schema();
    let Some(schema) = schema.filter(|it| it.adds_to_circles_between(cut, last)) else {
        return Ok(false);
    };
    // These records are written under the schema of their time, and the digest covers them.
    for records in ["circlestore_conflicts", "circlestore_deletions"] {
        let after = cut.0;
        let sql =
            format!("SELECT 1 FROM {records} WHERE audience = ? AND position > {after} LIMIT 1");
        if !(database.select(&sql, [circle.to_string()], |_| Ok(()))?).is_empty() {
            return Ok(true);
        }
    }
    for table in schema.tables.iter() {
        let Some(audience) = &table.audience else {
            continue;
        };
        let (name, audience) = (
            quote(&table.name),
            quote(&table.columns[audience.column].name),
        );
        let columns = table.columns.iter().enumerate();
        for (id, column) in columns.filter(|(_, it)| cut < it.since && it.since <= last) {
            // A new table's keys and a `first` column's versions can outlast their values.
            let values_tell = table.since <= cut
                && table.past.dropped.is_none()
                && column.past.dropped.is_none()
                && column.merge != MergeRule::First;
            if !values_tell {
                return Ok(true);
            }
            // This is the value that the digest leaves out. No collation or affinity may pass another off as it.
            let (column, default) = (quote(&column.name), table.earlier_value(id));
            let sql = format!(
                "SELECT 1 FROM {name} WHERE {audience} = ?1
                 AND (typeof({column}) <> typeof(?2) OR +{column} IS NOT ?2 COLLATE BINARY) LIMIT 1"
            );
            if !(database.select(&sql, (circle.to_string(), default), |_| Ok(()))?).is_empty() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
