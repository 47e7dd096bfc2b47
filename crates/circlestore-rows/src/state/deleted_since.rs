//! Rows that a delete in the store has set aside, and that a circle's own write has deleted since.
//!
//! Such a write finds no row, and the conflict stays, since conflicts are state. So each reader notes the
//! row among that write's [deletions](super::deletions), and a restore of the conflicts then leaves it out.
//! No verdict depends on this.
//!
//! A delete that finds no row is not judged by all the write rules. So a row under one is noted only if the
//! writer could have deleted it, and is left out only by a device that has judged that itself.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use circlestore_protocol::{Audience, Position};

use super::{
    deletions::{JUDGED, OF_CIRCLES, UNJUDGED, reversals_within},
    edit::RowEdit,
    kept::{Kept, Redoing},
    position_at, sql,
    tables::Tables,
};
use crate::{
    Result, RowChange,
    key::Key,
    schema::{LATEST, OnDelete, Table},
    value::Row,
};

/// How much of a circle's newest conflicts one write can make its readers look through.
const SEARCHED_BYTES: i64 = 1 << 20;
/// What each conflict counts for besides its content.
const BYTES_FOR_A_CONFLICT: i64 = 100;

/// A row that a conflict keeps.
struct SetAside<'a> {
    at: Position,
    table: &'a Table,
    row: Row,
}

impl SetAside<'_> {
    fn key(&self) -> Key {
        Key::primary(self.table, &self.row)
    }

    /// The values without which it cannot be in its table.
    fn parents(&self) -> impl Iterator<Item = Key> {
        let needed = (self.table.references.iter()).filter(|it| it.on_delete != OnDelete::SetNull);
        needed.filter_map(|it| Some(Key::referenced(it, &it.values(&self.row)?)))
    }
}

impl<'a> Tables<'a> {
    /// The deletes of the rows that were set aside under these keys, and of those that went with them.
    pub(crate) fn deletes_of_set_aside(
        &self,
        audience: Audience,
        position: Position,
        mut keys: BTreeSet<Key>,
        mut may_delete: impl FnMut(&Table, &Row) -> Result<bool>,
    ) -> Result<Vec<RowEdit>> {
        let (mut due, mut children) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let rows = self.newest_set_aside(audience, position)?;
        for it in &rows {
            if it.table.rules_at(position).restricts() && !may_delete(it.table, &it.row)? {
                continue;
            }
            due.extend(keys.remove(&it.key()).then_some(it));
            for parent in it.parents() {
                children.entry((it.at, parent)).or_default().push(it);
            }
        }
        let mut deletes = BTreeMap::new();
        while let Some(it) = due.pop() {
            for value in self.catalog().referenced_values(it.table.id, &it.row) {
                due.extend(children.remove(&(it.at, value)).into_iter().flatten());
            }
            let (table, old) = (it.table.id, Some(it.row.clone()));
            deletes.insert(
                it.key(),
                RowEdit {
                    table,
                    old,
                    new: None,
                },
            );
        }
        Ok(deletes.into_values().collect())
    }

    /// Takes the rows that have been deleted since out of one write's conflicts, unless another needs them.
    pub(crate) fn leave_out_deleted_since(&self, kept: &mut Vec<Kept>) -> Result<()> {
        let mut later = BTreeMap::new();
        let (mut left_out, mut needed, mut by_value) =
            (BTreeMap::new(), Vec::new(), BTreeMap::new());
        for (index, conflict) in kept.iter().enumerate() {
            let Some(it) = self.as_set_aside(conflict, LATEST, Redoing::Drafting)? else {
                // A lost change may be to a row that the same write set aside.
                return Ok(());
            };
            let later = match later.entry(conflict.audience) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(self.deleted_after(conflict.audience, it.at)?),
            };
            let is_deleted = later
                .get(&it.key())
                .is_some_and(|rows| rows.contains(&it.row));
            if is_deleted {
                let values = self.catalog().referenced_values(it.table.id, &it.row);
                by_value.extend(values.map(|value| (value, index)));
                left_out.insert(index, it);
            } else {
                needed.extend(it.parents());
            }
        }
        while let Some(value) = needed.pop() {
            if let Some(it) = by_value
                .get(&value)
                .and_then(|index| left_out.remove(index))
            {
                needed.extend(it.parents());
            }
        }
        let mut indexes = 0..;
        kept.retain(|_| {
            indexes
                .next()
                .is_some_and(|index| !left_out.contains_key(&index))
        });
        Ok(())
    }

    /// By key, the position of the first conflict that keeps each of a circle's rows.
    pub(super) fn first_set_aside(&self, audience: Audience) -> Result<BTreeMap<Key, Position>> {
        let mut select = self.connection().prepare_cached(
            "SELECT position, ordinal FROM circlestore_conflicts WHERE audience = ? AND error = 'ParentDeleted' ORDER BY position",
        )?;
        let (mut conflicts, mut first) = (select.query([audience.to_string()])?, BTreeMap::new());
        while let Some(conflict) = conflicts.next()? {
            let ordinal: u32 = conflict.get(1)?;
            for kept in self.kept(audience, position_at(conflict, 0)?, &(ordinal..ordinal + 1))? {
                if let Some(it) = self.as_set_aside(&kept, LATEST, Redoing::Drafting)? {
                    first.entry(it.key()).or_insert(it.at);
                }
            }
        }
        Ok(first)
    }

    fn newest_set_aside(&self, audience: Audience, before: Position) -> Result<Vec<SetAside<'a>>> {
        let mut select = self.connection().prepare_cached(
            "SELECT position, ordinal, error = 'ParentDeleted', octet_length(content) FROM circlestore_conflicts \
             WHERE audience = ? AND position < ? ORDER BY position DESC, ordinal DESC",
        )?;
        let mut conflicts = select.query((audience.to_string(), sql(before)))?;
        let (mut found, mut searched) = (Vec::new(), 0);
        let by = Redoing::Folding(before, self.format_at(before)?);
        while let Some(conflict) = conflicts.next()? {
            let (ordinal, is_set_aside): (u32, bool) = (conflict.get(1)?, conflict.get(2)?);
            searched += BYTES_FOR_A_CONFLICT + conflict.get::<_, i64>(3)?;
            if searched > SEARCHED_BYTES {
                break;
            } else if is_set_aside {
                for kept in
                    self.kept(audience, position_at(conflict, 0)?, &(ordinal..ordinal + 1))?
                {
                    found.extend(self.as_set_aside(&kept, before, by)?);
                }
            }
        }
        Ok(found)
    }

    /// The row as it would be at `position`, if the conflict keeps one that can come back.
    fn as_set_aside(
        &self,
        conflict: &Kept,
        position: Position,
        by: Redoing,
    ) -> Result<Option<SetAside<'a>>> {
        if !conflict.is_set_aside() {
            return Ok(None);
        }
        let redo = conflict.redo(*self, by)?.ok().flatten();
        let inserted = redo.and_then(|it| self.inserted(conflict.audience, position, it.change));
        Ok(inserted.map(|(table, row)| SetAside {
            at: conflict.position,
            table,
            row,
        }))
    }

    /// By key, each content with which a circle's rows were deleted.
    fn deleted_after(
        &self,
        audience: Audience,
        position: Position,
    ) -> Result<BTreeMap<Key, Vec<Row>>> {
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT DISTINCT position FROM {OF_CIRCLES} WHERE audience = ? AND position > ?"
        ))?;
        let mut deleted = BTreeMap::<_, Vec<_>>::new();
        for later in select.query_map((audience.to_string(), sql(position)), |row| {
            position_at(row, 0)
        })? {
            let later = later?;
            for ordinals in [JUDGED, UNJUDGED] {
                let is_judged = ordinals == JUDGED;
                let changes = reversals_within(*self, audience, later, ordinals)?
                    .into_iter()
                    .flatten();
                for (table, row) in changes.filter_map(|it| self.inserted(audience, LATEST, it)) {
                    if is_judged || !table.rules().restricts() {
                        deleted
                            .entry(Key::primary(table, &row))
                            .or_default()
                            .push(row);
                    }
                }
            }
        }
        Ok(deleted)
    }

    pub(super) fn inserted(
        &self,
        audience: Audience,
        position: Position,
        change: RowChange,
    ) -> Option<(&'a Table, Row)> {
        let RowChange::Insert { table, values } = change else {
            return None;
        };
        let table = self.catalog().schema().table(table)?;
        let mut row = self.catalog().blank_row(table, audience);
        table
            .sent_columns(position)
            .zip(values)
            .for_each(|(id, value)| row[id] = value);
        Some((table, row))
    }
}
