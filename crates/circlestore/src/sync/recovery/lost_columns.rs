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
    let any = |sql: String| -> Result<bool> {
        let sql = format!("{sql} LIMIT 1");
        Ok(!(database.select(&sql, [circle.to_string()], |_| Ok(()))?).is_empty())
    };
    // These records are written under the schema of their time, and the digest covers them.
    for records in ["circlestore_conflicts", "circlestore_deletions"] {
        let after = cut.0;
        if any(format!(
            "SELECT 1 FROM {records} WHERE audience = ? AND position > {after}"
        ))? {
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
        for column in (table.columns.iter()).filter(|it| cut < it.since && it.since <= last) {
            // A new table's keys and a `first` column's versions can outlast their values.
            let values_tell = table.since <= cut
                && table.past.dropped.is_none()
                && column.past.dropped.is_none()
                && column.merge != MergeRule::First;
            if !values_tell {
                return Ok(true);
            }
            let sql =
                "SELECT coalesce(dflt_value, 'NULL') FROM pragma_table_info(?) WHERE name = ?";
            let place = (&table.name, &column.name);
            let Some(default): Option<String> =
                database.select(sql, place, |row| row.get(0))?.pop()
            else {
                return Ok(true);
            };
            // Literals are compared, so that no collation or affinity passes another value off as the default.
            let (column, default) = (quote(&column.name), default.replace('\'', "''"));
            if any(format!(
                "SELECT 1 FROM {name} WHERE {audience} = ? AND quote({column}) <> '{default}'"
            ))? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
