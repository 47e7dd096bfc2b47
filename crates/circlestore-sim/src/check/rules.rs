//! Sums, strict writes and tables for admins, which SQLite knows nothing of. `first` is in
//! [`versions`](super::versions), and the other write rules are in [`permissions`](super::permissions).
//!
//! The oracle tells them by their names, so that it does not lean on the reading of a schema's
//! comments: a column `total…` is `sum`, a table `admin_…` is for admins, and a table `upsert_…`
//! merges inserts.

use circlestore::{Audience, Value};
use circlestore_rows::{OpenedPart, RowChange};
use rusqlite::{OptionalExtension, types::Value as Stored};

use super::oracle::{Oracle, stored};
use crate::catalog::{ModelColumn, ModelRow, ModelTable};

impl Oracle {
    /// The part with each amount turned into a plain value. Nothing, if it loses to what has
    /// changed.
    pub(super) fn settle_reads(
        &self,
        audience: Audience,
        part: &OpenedPart,
        spans: bool,
    ) -> rusqlite::Result<Option<OpenedPart>> {
        let (mut settled, is_guarded) = (part.clone(), spans && audience != Audience::Store);
        for (index, change) in settled.changes.iter_mut().enumerate() {
            let table = self.catalog.tables.get(usize::from(change.table().0));
            let (table, id, values) = match (table, change) {
                (Some(table), RowChange::Update { key, values, .. }) => {
                    (table, key.first(), &mut values[..])
                }
                (Some(table), RowChange::Delete { key, .. }) => (table, key.first(), &mut [][..]),
                _ => continue,
            };
            for (number, column) in table.columns.iter().enumerate() {
                let written = values
                    .iter_mut()
                    .find(|(it, _)| *it == number)
                    .map(|(_, value)| value);
                let is_plain = !column.generated && column.name != "audience" && !column.is_key();
                let insists = is_plain && part.terms.strict;
                let amount = written.filter(|_| column.name.starts_with("total"));
                if !insists && amount.is_none() {
                    continue;
                }
                let read = part
                    .terms
                    .reads
                    .get(index)
                    .into_iter()
                    .flatten()
                    .find(|(it, _)| *it == number);
                let read = read.map_or_else(
                    || self.default_of(table, column),
                    |(_, value)| Ok(stored(value)),
                )?;
                let now = self.cell(table, audience, id, column)?;
                let is_nulled = |now| {
                    let nulling = table
                        .references
                        .iter()
                        .filter(|it| it.on_delete == "SET NULL");
                    now == Stored::Null && nulling.clone().any(|it| it.column == column.name)
                };
                if insists
                    && now.as_ref() != Some(&read)
                    && !(is_guarded && now.clone().is_none_or(is_nulled))
                {
                    return Ok(None);
                }
                if let (Some(written), Some(now)) = (amount, now.filter(|now| *now != read)) {
                    *written = Value::Integer(whole(&now) + whole(&stored(written)) - whole(&read));
                }
            }
        }
        Ok(Some(settled))
    }

    /// Turns each insert that a table merges into an update, and says how many there were.
    pub(super) fn merge_inserts(
        &self,
        audience: Audience,
        part: &mut OpenedPart,
    ) -> rusqlite::Result<usize> {
        if self.is_in_format_6 && part.terms.purpose != circlestore_rows::WritePurpose::Edit {
            return Ok(0);
        }
        let mut count = 0;
        for change in &mut part.changes {
            let RowChange::Insert {
                table: number,
                values,
            } = change
            else {
                continue;
            };
            let table = self.catalog.tables.get(usize::from(number.0));
            let Some(table) = table.filter(|it| it.name.starts_with("upsert_")) else {
                continue;
            };
            let cell = |column| self.cell(table, audience, values.first(), column);
            if values.len() > table.plain_columns().count() || cell(&table.columns[0])?.is_none() {
                continue;
            }
            let mut merged = Vec::new();
            for (column, value) in table.plain_columns().zip(&*values).skip(1) {
                let place = table.columns.iter().position(|it| it.name == column.name);
                let value = match (column.name.starts_with("total"), value) {
                    (true, Value::Null) => continue,
                    (true, Value::Integer(amount)) => {
                        Value::Integer(amount + cell(column)?.as_ref().map_or(0, whole))
                    }
                    _ => value.clone(),
                };
                merged.extend(place.map(|place| (place, value)));
            }
            *change = RowChange::Update {
                table: *number,
                key: values[..1].to_vec(),
                values: merged,
            };
            count += 1;
        }
        Ok(count)
    }

    /// How many rows of the audience the part does not delete by name. A strict part's deletes must
    /// leave them all.
    pub(super) fn bystanders(
        &self,
        audience: Audience,
        part: &OpenedPart,
    ) -> rusqlite::Result<usize> {
        let named = part.changes.iter().filter_map(|change| match change {
            RowChange::Delete { table, key } => {
                Some((self.catalog.tables.get(usize::from(table.0))?, key.first()))
            }
            _ => None,
        });
        let mut count = self
            .rows()?
            .iter()
            .filter(|row| row.audience == audience)
            .count();
        for (table, id) in named {
            count -= usize::from(self.cell(table, audience, id, &table.columns[0])?.is_some());
        }
        Ok(count)
    }

    /// Whether the store's part names a table for admins, or its delete actions reach one.
    pub(super) fn needs_an_admin(&self, part: &OpenedPart) -> rusqlite::Result<bool> {
        let is_for_admins = |name: &str| name.starts_with("admin_");
        if !self
            .catalog
            .tables
            .iter()
            .any(|table| is_for_admins(&table.name))
        {
            return Ok(false);
        }
        let theirs = || -> rusqlite::Result<Vec<ModelRow>> {
            Ok(self
                .rows()?
                .into_iter()
                .filter(|row| is_for_admins(&row.table))
                .collect())
        };
        let before = theirs()?;
        self.connection.execute_batch("SAVEPOINT trial")?;
        self.apply(&[(Audience::Store, part)], false)?;
        let after = theirs()?;
        self.connection
            .execute_batch("ROLLBACK TO trial; RELEASE trial")?;
        let mut named = part
            .changes
            .iter()
            .filter_map(|change| self.catalog.tables.get(usize::from(change.table().0)));
        Ok(before != after || named.any(|table| is_for_admins(&table.name)))
    }

    pub(super) fn cell(
        &self,
        table: &ModelTable,
        audience: Audience,
        id: Option<&Value>,
        column: &ModelColumn,
    ) -> rusqlite::Result<Option<Stored>> {
        let sql = format!(
            "SELECT {} FROM {} WHERE {} = ? AND {} = ?",
            column.name,
            table.name,
            table.audience(),
            table.key()
        );
        self.connection
            .prepare_cached(&sql)?
            .query_one((audience.to_string(), id), |row| row.get(0))
            .optional()
    }

    /// Outside keys, only the columns that migrations add have one, and it is a number.
    pub(super) fn default_of(
        &self,
        table: &ModelTable,
        column: &ModelColumn,
    ) -> rusqlite::Result<Stored> {
        let sql = "SELECT CAST(dflt_value AS INTEGER) FROM pragma_table_info(?) WHERE name = ?";
        self.connection
            .prepare_cached(sql)?
            .query_one((&table.name, &column.name), |row| row.get(0))
    }
}

fn whole(value: &Stored) -> i64 {
    if let Stored::Integer(integer) = value {
        *integer
    } else {
        0
    }
}
