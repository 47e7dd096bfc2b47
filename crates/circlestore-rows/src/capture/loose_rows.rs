//! Rows that are kept outside their tables, as JSON: copying them out, and reading them again.
//!
//! A copy names its table and its columns, as a conflict does. So it outlasts the schema's numbering,
//! which a reset of the store can change.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};

use super::{held_identities, restore::row_of};
use crate::{
    Result,
    order::SortKey,
    schema::{LATEST, Table},
    state::{
        changes::Change,
        conflicts::row_content,
        kept::{Content, Redo, Redoing},
        recent_changes::{KeyHash, key_hash},
        tables::Tables,
    },
    value::Row,
};

/// One row, outside its table.
#[derive(Debug, Clone)]
pub struct LooseRow {
    /// Whose it was.
    pub audience: Audience,
    /// The position at which its table and its columns had these names.
    pub position: Position,
    /// Its table.
    pub table: String,
    /// A JSON object of its columns.
    pub content: String,
}

impl LooseRow {
    /// The row under the present schema, if it fits that.
    pub(super) fn read<'a>(&self, tables: Tables<'a>) -> Result<Option<(&'a Table, Row)>> {
        let redo = self.read_as("insert", tables)?;
        Ok(redo.map(|it| row_of(tables, self.audience, &it.change)))
    }

    /// The same, as an `insert` or an `update`.
    pub(super) fn read_as(&self, kind: &str, tables: Tables<'_>) -> Result<Option<Redo>> {
        let Ok(columns) = serde_json::from_str(&self.content) else {
            return Ok(None);
        };
        let content = Content {
            audience: self.audience,
            position: self.position,
            table: &self.table,
            columns: &columns,
            is_a_whole_row: kind == "insert",
        };
        Ok(content
            .redo(kind, tables, Redoing::Drafting)?
            .ok()
            .flatten())
    }
}

/// The keys of some rows that have changed.
pub struct ChangedRows<'a> {
    tables: Tables<'a>,
    keys: BTreeSet<KeyHash>,
}

impl<'a> ChangedRows<'a> {
    pub(crate) fn new(tables: Tables<'a>, keys: BTreeSet<KeyHash>) -> Self {
        Self { tables, keys }
    }

    pub(crate) fn extend(&mut self, changes: Vec<Change>) {
        (self.keys).extend(changes.iter().map(|(table, key, _)| key_hash(*table, key)));
    }

    /// Whether a row is known not to be among them.
    pub fn lack(&self, row: &LooseRow) -> Result<bool> {
        Ok(row.read(self.tables)?.is_some_and(|(table, row)| {
            !(self.keys).contains(&key_hash(
                table.id,
                &SortKey::new(table.sort_columns(), &row),
            ))
        }))
    }
}

/// Copies rows out of their tables.
pub struct LooseRows<'a> {
    pub(super) tables: Tables<'a>,
}

impl<'a> LooseRows<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Fails if damage has left a row that names no audience, since [`Self::copy`] would pass over it.
    /// Tentative writes must be undone.
    pub fn check_audiences(&self) -> Result<()> {
        let catalog = self.tables.catalog();
        if catalog.installing() {
            return Ok(());
        }
        for table in (catalog.schema().tables.iter()).filter(|it| it.past.dropped.is_none()) {
            let Some(audience) = table.audience else {
                continue;
            };
            let column = crate::schema::quote(&table.columns[audience.column].name);
            let select = format!(
                "SELECT DISTINCT {column} FROM {}",
                crate::schema::quote(&table.name)
            );
            let mut select = self.tables.connection().prepare(&select)?;
            let mut rows = select.query([])?;
            while let Some(row) = rows.next()? {
                let text = row.get_ref(0)?.as_str();
                if !text.is_ok_and(|it| it.parse::<Audience>().is_ok()) {
                    return Err(crate::Error::Damaged("audience column"));
                }
            }
        }
        Ok(())
    }

    /// Visits the table and the content of each row of an audience that stands at `position`, with the bytes of its
    /// identity for a [`LostChange`](super::LostChange), unless damage hides that.
    pub fn copy(
        &self,
        audience: Audience,
        position: Position,
        mut visit: impl FnMut(&str, &str, Option<Vec<u8>>) -> Result<()>,
    ) -> Result<()> {
        let tables = self.tables;
        for table in self.tables_of(audience) {
            let name = table.name_at(position);
            tables.scan_despite_damage(table, Some(audience), |row| {
                let place = (audience, position);
                let identity = held_identities::bytes_for(tables, place, (table, row), LATEST);
                visit(&name, &row_content(table, position, row), identity)
            })?;
        }
        Ok(())
    }

    /// The same for the rows that damage has left with no audience.
    pub fn copy_strays(
        &self,
        position: Position,
        mut visit: impl FnMut(&str, &str) -> Result<()>,
    ) -> Result<()> {
        match self.check_audiences() {
            Err(error) if error.is_a_stray_row() => {}
            checked => return checked,
        }
        let tables = self.tables.catalog().schema().tables.iter();
        for table in tables.filter(|it| it.audience.is_some() && it.past.dropped.is_none()) {
            self.tables
                .scan_despite_damage(table, None, |row| match table.audience_of(row) {
                    Some(_) => Ok(()),
                    None => visit(&table.name_at(position), &row_content(table, position, row)),
                })?;
        }
        Ok(())
    }

    pub(super) fn tables_of(&self, audience: Audience) -> impl Iterator<Item = &'a Table> {
        let schema = self.tables.catalog().installed_schema();
        let tables = schema.into_iter().flat_map(|it| &it.tables);
        tables.filter(move |it| it.can_hold(audience) && it.past.dropped.is_none())
    }

    /// Reads the rows that a folder of format 6 had kept through a restart, each with its table's id, under the
    /// `schema` that was kept with them.
    pub fn of_format_6(
        (audience, position): (Audience, Position),
        schema: &[u8],
        rows: &[(u32, Vec<u8>)],
    ) -> Result<Vec<LooseRow>> {
        const DAMAGED: crate::Error = crate::Error::Damaged("former rows");
        let schema = crate::schema::Schema::decode(schema).ok_or(DAMAGED)?;
        let mut loose = Vec::new();
        for (id, bytes) in rows {
            let row: crate::value::Row = postcard::from_bytes(bytes).or(Err(DAMAGED))?;
            // One that has followed a write under a later schema may be of a table that this one lacks.
            let table = schema.tables.iter().find(|it| u32::from(it.id.0) == *id);
            if let Some(table) = table.filter(|it| row.len() >= it.columns.len()) {
                loose.push(LooseRow {
                    audience,
                    position,
                    table: table.name_at(LATEST).to_string(),
                    content: row_content(table, LATEST, &row),
                });
            }
        }
        Ok(loose)
    }
}
