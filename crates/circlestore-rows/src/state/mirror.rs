//! Copying a table's shown rows into its twin, a step at a time, and keeping the copies true meanwhile.
//!
//! Once the twin has them all beside a loaded circle, it can take the table's place at once. The copies are
//! always some of the confirmed rows, exactly as they are, so they break no constraint among themselves.

use std::collections::BTreeSet;

use circlestore_protocol::Audience;
use rusqlite::OptionalExtension;
use serde::{Deserialize, Serialize};

use super::{
    edit::Edit,
    tables::{Place, Tables, primary_key, read_row, stored_values},
    twins::Whose,
};
use crate::{
    Error, Result, Rows,
    schema::{Table, TableId, quote},
    value::{Row, pack},
};

/// How far the copying has come.
#[derive(Serialize, Deserialize)]
enum Progress {
    /// All audiences up to this text are copied.
    After(String),
    /// So are this audience's rows up to this one.
    Within(Audience, Row),
    Complete,
}

/// The tables that are being mirrored, if the open transaction has looked.
#[derive(Default)]
pub(crate) struct Mirrors(Option<BTreeSet<TableId>>);

impl Mirrors {
    pub(super) fn has(&mut self, tables: Tables<'_>, table: TableId) -> Result<bool> {
        if self.0.is_none() {
            let mut select = tables.connection.prepare_cached("SELECT id FROM circlestore__mirrors")?;
            self.0 = Some(select.query_map([], |row| row.get(0).map(TableId))?.collect::<Result<_, _>>()?);
        }
        Ok(self.0.iter().any(|mirrored| mirrored.contains(&table)))
    }

    /// Repeats confirmed edits of shown rows. All old rows go first, since rows may have swapped values.
    pub(crate) fn follow(&mut self, shown: Tables<'_>, edits: &[Edit]) -> Result<()> {
        let (twin, mut arrivals) = (Tables { place: Place::Aside, ..shown }, Vec::new());
        for edit in edits {
            let table = &shown.catalog.schema[edit.table];
            if table.audience.is_some() && self.has(shown, table.id)? {
                if let Some(old) = &edit.old {
                    twin.execute(&twin.statements(table).delete, primary_key(table, old))?;
                }
                arrivals.extend(edit.new.as_ref().map(|new| (table, new)));
            }
        }
        arrivals.into_iter().try_for_each(|(table, row)| insert_copy(twin, table, row))
    }
}

fn insert_copy(twin: Tables<'_>, table: &Table, row: &Row) -> Result<()> {
    twin.execute(&twin.statements(table).insert_if_absent, stored_values(table, row))?;
    Ok(())
}

impl Rows {
    pub(super) fn is_mirrored(&mut self, table: Option<TableId>) -> Result<bool> {
        let tables = Tables { connection: &self.connection, catalog: &self.catalog, place: Place::Shown };
        table.map_or(Ok(false), |table| self.mirrors.has(tables, table))
    }

    /// Starts the mirror, or copies up to `budget` more rows. True if it was complete already.
    pub(super) fn extend_mirror(&mut self, id: TableId, mut budget: i64) -> Result<bool> {
        let mut select =
            self.connection.prepare_cached("SELECT progress FROM circlestore__mirrors WHERE id = ?")?;
        let saved: Option<Vec<u8>> = select.query_row([id.0], |row| row.get(0)).optional()?;
        drop(select);
        let saved = saved.map(|bytes| postcard::from_bytes(&bytes).map_err(|_| Error::Damaged("mirror")));
        let mut progress = saved.transpose()?.unwrap_or(Progress::After(String::new()));
        if matches!(progress, Progress::Complete) {
            return Ok(true);
        }
        while budget > 0 && !matches!(progress, Progress::Complete) {
            progress = self.copy_some(&self.catalog.schema[id], progress, &mut budget)?;
        }
        self.save_mirror(id, &progress).map(|()| false)
    }

    /// Notes that the twin may lack any of the shown rows.
    pub(super) fn restart_mirror(&mut self, table: TableId) -> Result<()> {
        self.save_mirror(table, &Progress::After(String::new()))
    }

    /// Deletes up to `budget` copies, and ends the mirror with the last. No circle may be loading.
    pub(super) fn shrink_mirror(&mut self, id: TableId, budget: i64) -> Result<()> {
        let (twin, table) = (self.tables(Place::Aside), &self.catalog.schema[id]);
        let select = format!("{} LIMIT ?", twin.statements(table).select_all);
        let copies: Vec<Row> = self
            .connection
            .prepare_cached(&select)?
            .query_and_then([budget], read_row)?
            .collect::<Result<_>>()?;
        for row in &copies {
            twin.execute(&twin.statements(table).delete, primary_key(table, row))?;
        }
        if (copies.len() as i64) < budget { self.end_mirror(id) } else { self.restart_mirror(id) }
    }

    fn save_mirror(&mut self, table: TableId, progress: &Progress) -> Result<()> {
        self.mirrors = Mirrors::default();
        let save = "REPLACE INTO circlestore__mirrors VALUES (?, ?)";
        Ok(self.connection.execute(save, (table.0, pack(Vec::new(), progress))).map(drop)?)
    }

    fn end_mirror(&mut self, table: TableId) -> Result<()> {
        self.mirrors = Mirrors::default();
        self.connection.execute("DELETE FROM circlestore__mirrors WHERE id = ?", [table.0])?;
        Ok(())
    }

    /// Deletes the copies. It must come before shown rows change by any way but the fold or a purge.
    pub(crate) fn abandon_mirrors(&mut self) -> Result<()> {
        for twins in self.all_twins() {
            let (Some(table), true) = (twins.table, self.is_mirrored(twins.table)?) else { continue };
            self.replays.save(&self.connection)?;
            match self.count(&twins, Place::Aside, Whose::Loading, 1)? {
                0 => self.empty_twin(&twins)?,
                _ => self.delete(&twins, Place::Aside, Whose::NotLoading)?,
            }
            self.end_mirror(table)?;
        }
        Ok(())
    }

    fn copy_some(&self, table: &Table, progress: Progress, budget: &mut i64) -> Result<Progress> {
        let (audience, after) = match progress {
            Progress::Within(audience, row) => (Some(audience), Some(row)),
            Progress::After(text) => (self.next_audience(table, &text)?, None),
            Progress::Complete => (None, None),
        };
        let Some(audience) = audience else { return Ok(Progress::Complete) };
        let last = self.tables(Place::Shown).scan_in_order(table, audience, after.as_ref(), |row| {
            insert_copy(self.tables(Place::Aside), table, row)?;
            *budget -= 1;
            Ok(*budget > 0)
        })?;
        Ok(last.map_or_else(|| Progress::After(audience.to_string()), |row| Progress::Within(audience, row)))
    }

    /// The first audience after this text that has shown rows in the table, if it has an audience column.
    pub(crate) fn next_audience(&self, table: &Table, after: &str) -> Result<Option<Audience>> {
        let Some(column) = table.audience.map(|it| quote(&table.columns[it.column].name)) else {
            return Ok(None);
        };
        let select = format!("SELECT min({column}) FROM {} WHERE {column} > ?", quote(&table.name));
        let next: Option<String> =
            self.connection.prepare_cached(&select)?.query_row([after], |row| row.get(0))?;
        next.map(|text| text.parse().map_err(|_| Error::Damaged("audience column"))).transpose()
    }
}
