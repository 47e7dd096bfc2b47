//! Turning conflicts back into a write, or into one that only dismisses them.
//!
//! The changes are worked out here, from the conflicts' content and the rows as they are now, and then judged by
//! the fold like any others. Triggers do not run: what they did the first time is among the conflicts.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position, WriteId};
use serde::Deserialize;
use serde_json::{Map, Value as Json};

use super::Draft;
use crate::{
    Error, Purpose, Result, Rows, Value,
    key::Key,
    schema::{OnDelete, Table},
    state::{
        edit::Edit,
        position_at,
        tables::{Place, Tables},
    },
    sum::Number,
    value::Row,
};

const UNREADABLE: Error = Error::CannotRestore("its content does not fit the schema");

/// A row of `circlestore_conflicts`.
struct Kept {
    audience: Audience,
    position: Position,
    table: Option<String>,
    change: Option<String>,
    is_set_aside: bool,
    /// Whether the change applied, but for its dropped columns.
    has_applied: bool,
    content: String,
    parents: Option<String>,
}

#[derive(Deserialize)]
struct Parent {
    table: String,
    content: Map<String, Json>,
}

/// The rows as the restored changes leave them.
struct Restoration<'a> {
    tables: Tables<'a>,
    edits: BTreeMap<Key, Edit>,
}

impl Rows {
    /// A write that takes away the conflicts of `write`, in one audience or in all that are shown.
    pub fn draft_dismissal(&self, write: WriteId, audience: Option<Audience>) -> Result<Draft> {
        Ok(resolving(Draft::default(), &self.kept(write, audience)?, Purpose::Dismiss))
    }

    /// A write that does so too, and also makes the lost changes again and puts back the rows that were set aside,
    /// with the store rows that they need.
    pub fn draft_restoration(&self, write: WriteId, audience: Option<Audience>) -> Result<Draft> {
        let (kept, tables) = (self.kept(write, audience)?, self.tables(Place::Shown));
        let mut restoration = Restoration { tables, edits: BTreeMap::new() };
        let mut redone: Vec<_> =
            kept.iter().filter(|it| !it.has_applied && !restoration.has_lost_its_table(it)).collect();
        if redone.is_empty() {
            return Err(Error::CannotRestore("their tables or columns have been dropped"));
        }
        // A lost change may be to a row that the same write set aside.
        redone.sort_by_key(|conflict| !conflict.is_set_aside);
        redone.into_iter().try_for_each(|conflict| restoration.redo(conflict))?;
        for Kept { position, parents, .. } in &kept {
            let parents: Vec<Parent> =
                serde_json::from_str(parents.as_deref().unwrap_or("[]")).map_err(|_| UNREADABLE)?;
            parents.iter().try_for_each(|parent| restoration.bring_back(parent, *position))?;
        }
        let draft = Draft::new(tables, restoration.finish()?, &BTreeSet::new(), false)?;
        Ok(resolving(draft, &kept, Purpose::Restore))
    }

    /// A writer chooses her ids, so a later write may have taken this one's to be restored with it. Only the first counts.
    fn kept(&self, write: WriteId, audience: Option<Audience>) -> Result<Vec<Kept>> {
        let mut select = self.connection.prepare_cached(
            "SELECT audience, position, table_name, change, error = 'ParentDeleted', content, parents, \
             error = 'ColumnDropped' FROM circlestore_conflicts WHERE write = ?1 AND audience = coalesce(?2, audience) \
             AND position = (SELECT min(position) FROM circlestore_conflicts WHERE write = ?1)",
        )?;
        let read = |row: &rusqlite::Row<'_>| {
            Ok(Kept {
                audience: row
                    .get::<_, String>(0)?
                    .parse()
                    .map_err(|_| Error::Damaged("record of conflicts"))?,
                position: position_at(row, 1)?,
                table: row.get(2)?,
                change: row.get(3)?,
                is_set_aside: row.get(4)?,
                content: row.get(5)?,
                parents: row.get(6)?,
                has_applied: row.get(7)?,
            })
        };
        let params = (write.to_string(), audience.map(|audience| audience.to_string()));
        let kept: Vec<Kept> = select.query_and_then(params, read)?.collect::<Result<_>>()?;
        if kept.is_empty() { Err(Error::NoSuchConflict(write)) } else { Ok(kept) }
    }
}

fn resolving(mut draft: Draft, kept: &[Kept], purpose: fn(Vec<Position>) -> Purpose) -> Draft {
    kept.iter().for_each(|conflict| _ = draft.parts.entry(conflict.audience).or_default());
    for (audience, part) in &mut draft.parts {
        let own = kept.iter().filter(|conflict| conflict.audience == *audience);
        let positions: BTreeSet<_> = own.map(|conflict| conflict.position).collect();
        part.terms.purpose = purpose(positions.into_iter().collect());
    }
    draft
}

impl<'a> Restoration<'a> {
    fn has_lost_its_table(&self, conflict: &Kept) -> bool {
        let table = self.table_of(conflict.table.as_deref(), conflict.position);
        table.is_ok_and(|table| table.past.dropped.is_some())
    }

    /// A conflict has the names that held at its position.
    fn table_of(&self, name: Option<&str>, position: Position) -> Result<&'a Table> {
        name.and_then(|name| self.tables.catalog.schema.table_named_at(name, position)).ok_or(UNREADABLE)
    }

    fn redo(&mut self, conflict: &Kept) -> Result<()> {
        let content = serde_json::from_str(&conflict.content).map_err(|_| UNREADABLE)?;
        let table = self.table_of(conflict.table.as_deref(), conflict.position)?;
        let row = self.row_of(table, conflict.audience, &content, conflict.position)?;
        let edit = self.edit_of(table, &row)?;
        match (conflict.change.as_deref(), conflict.is_set_aside, &mut edit.new) {
            (Some("delete"), false, new) => *new = None,
            (Some("update"), false, Some(current)) => assign(table, current, &content, conflict.position)?,
            (Some("update"), false, None) => {
                return Err(Error::CannotRestore("a row that it updates is gone"));
            }
            (_, _, Some(current)) if *current != row => {
                let taken = format!("{} has another row under the key of one to be restored", table.name);
                return Err(crate::Loss::DuplicateKey.because(taken));
            }
            (_, _, new) => *new = Some(row),
        }
        Ok(())
    }

    /// Another circle may have brought the parent back already, and it may have been edited since.
    fn bring_back(&mut self, parent: &Parent, position: Position) -> Result<()> {
        let table = self.table_of(Some(&parent.table), position)?;
        if table.past.dropped.is_none() {
            let row = self.row_of(table, Audience::Store, &parent.content, position)?;
            self.edit_of(table, &row)?.new.get_or_insert(row);
        }
        Ok(())
    }

    fn row_of(
        &self,
        table: &Table,
        audience: Audience,
        content: &Map<String, Json>,
        position: Position,
    ) -> Result<Row> {
        if !table.can_hold(audience) {
            return Err(UNREADABLE);
        }
        let mut row = self.tables.catalog.blank_row(table, audience);
        assign(table, &mut row, content, position)?;
        Ok(row)
    }

    fn edit_of(&mut self, table: &Table, like: &Row) -> Result<&mut Edit> {
        let old = self.tables.row(table, like)?;
        Ok(self.edits.entry(Key::primary(table, like)).or_insert(Edit {
            table: table.id,
            new: old.clone(),
            old,
        }))
    }

    /// Nulls the SET NULL references whose parents have gone since, as the fold would have.
    fn finish(self) -> Result<Vec<Edit>> {
        let Self { tables, edits } = self;
        let rows = edits.values().filter_map(|edit| Some((edit.table, edit.new.as_ref()?)));
        let present: BTreeSet<Key> =
            rows.flat_map(|(table, row)| tables.catalog.referenced_values(table, row)).collect();
        let mut edits: Vec<Edit> = edits.into_values().collect();
        for Edit { table, new, .. } in &mut edits {
            for (id, reference) in tables.catalog.schema[*table].references_with_ids() {
                if let Some(row) = new.as_mut().filter(|_| reference.on_delete == OnDelete::SetNull)
                    && let Some(values) = reference.values(row)
                    && !present.contains(&Key::referenced(reference, &values))
                    && !tables.has_parent(id, &values)?
                {
                    reference.columns.iter().for_each(|&id| row[id] = Value::Null);
                }
            }
        }
        edits.retain(|edit| edit.old != edit.new);
        Ok(edits)
    }
}

/// Content may come from a dishonest writer, and must not be able to choose its audience.
fn assign(table: &Table, row: &mut Row, content: &Map<String, Json>, position: Position) -> Result<()> {
    for (name, json) in content {
        let id = table
            .column_named_at(name, position)
            .filter(|&id| table.sent_columns(crate::part::LATEST).any(|it| it == id));
        let id = id.ok_or(UNREADABLE)?;
        row[id] = match json.get("add") {
            None => Value::from_json(json).ok_or(UNREADABLE)?,
            Some(amount) => {
                let terms = Number::of(&row[id]).zip(Value::from_json(amount).as_ref().and_then(Number::of));
                let sum =
                    terms.and_then(|(held, amount)| held.plus(amount).stored_as(table.columns[id].affinity));
                sum.ok_or(Error::CannotRestore("an amount cannot be added to what its column holds now"))?
            }
        };
    }
    Ok(())
}
