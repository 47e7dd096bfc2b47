//! Forgotten rows whose keys a conflict or a nulled reference still names.
//!
//! Once its record is forgotten, such a row can only be typed in again, and a restore or an undo must tell it from any other
//! row under its key. So a device that sees the record go keeps the hash of its values, for as long as something awaits it.
//! That is no state: a newcomer could test guesses at the row against it. A device without it takes any row for another.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Audience;
use rusqlite::OptionalExtension;

use super::{ALL, audience_at};
use crate::{
    Result, RowChange,
    key::Key,
    schema::LATEST,
    state::{
        holders::ShortHash, kept::Redoing, parents::parents_named, position_at, tables::Tables,
    },
};

impl Tables<'_> {
    /// The values with which the only former row of this key has left it, if this device has kept them.
    pub(crate) fn awaited_row(
        &self,
        audience: Audience,
        key: ShortHash,
    ) -> Result<Option<ShortHash>> {
        let select = "SELECT trace FROM circlestore__awaited_rows WHERE audience = ? AND key = ?";
        let mut select = self.connection().prepare_cached(select)?;
        let trace = select.query_one((audience.to_string(), key.0), |it| it.get(0));
        Ok(trace.optional()?.map(ShortHash))
    }

    /// Keeps those of the rows that have just been `forgotten` which are awaited, and drops the earlier ones that no longer are.
    pub(super) fn keep_awaited_rows(
        &self,
        audience: Audience,
        mut forgotten: BTreeMap<ShortHash, ShortHash>,
    ) -> Result<()> {
        let (connection, name) = (self.connection(), audience.to_string());
        let mut take = connection.prepare_cached(
            "DELETE FROM circlestore__awaited_rows WHERE audience = ? RETURNING key, trace",
        )?;
        for earlier in take.query_map([&name], |it| Ok((it.get(0)?, it.get(1)?)))? {
            let (key, trace) = earlier?;
            forgotten.entry(ShortHash(key)).or_insert(ShortHash(trace));
        }
        if forgotten.is_empty() {
            return Ok(());
        }
        let mut insert =
            connection.prepare_cached("INSERT INTO circlestore__awaited_rows VALUES (?, ?, ?)")?;
        for key in self.awaited_keys()? {
            if let Some(trace) = forgotten.get(&key) {
                insert.execute((&name, key.0, trace.0))?;
            }
        }
        Ok(())
    }

    /// The rows and the parents that lost changes and circles' nulled references name. Set-aside rows keep their parents themselves.
    fn awaited_keys(&self) -> Result<BTreeSet<ShortHash>> {
        let mut keys = BTreeSet::new();
        let mut add = |audience, change: &RowChange| {
            if let Some((table, row)) = self.row_changed_by(audience, LATEST, change) {
                keys.insert((&Key::primary(table, &row)).into());
                let parents = parents_named((table, row), change, (audience, LATEST));
                keys.extend(parents.iter().map(|it| ShortHash::from(&it.1)));
            }
        };
        let mut lost = self.connection().prepare_cached(
            "SELECT DISTINCT audience, position FROM circlestore_conflicts WHERE error <> 'ParentDeleted'",
        )?;
        let read = |row: &rusqlite::Row<'_>| -> Result<_> {
            Ok((audience_at(row, 0)?, position_at(row, 1)?))
        };
        for place in lost.query_and_then([], read)? {
            let (audience, position) = place?;
            for conflict in self.kept(audience, position, &ALL)? {
                if let Ok(Some(redo)) = conflict.redo(*self, Redoing::Drafting)? {
                    add(audience, &redo.change);
                }
            }
        }
        for circle in self.circles_with_records()? {
            for record in self.records_where(circle, "change = 'update'") {
                if let Ok(Some(change)) = record?.reversal(*self, LATEST)? {
                    add(circle, &change);
                }
            }
        }
        Ok(keys)
    }
}
