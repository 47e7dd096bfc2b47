//! The copy's tables, and the statements by which they follow a migration.

use std::collections::HashMap;

pub use circlestore::schema::quote;
use circlestore::{FeedBatch, FeedChange, FeedColumn, FeedTable};
use serde::{Deserialize, Serialize};
use tokio_postgres::types::ToSql;

use super::{
    PostgresError, oversize,
    retyping::Retyping,
    rows::row_id,
    server::Server,
    values::{ColumnType, literal},
};
use crate::{Output, Result};

/// Each table's primary key: see [`super::rows::RowId`].
pub const ROW_ID: &str = "circlestore_row";
/// That key's constraint is named by this and the table's id.
pub const KEY_PREFIX: &str = "circlestore_key_";
/// PostgreSQL cuts a longer name short.
const NAME_BYTES: usize = 63;
const TAKEN_NAMES: [&str; 7] = ["tableoid", "xmin", "cmin", "xmax", "cmax", "ctid", ROW_ID];

/// What the copy has in PostgreSQL. It is stored there, beside the cursor.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout(pub Vec<CopiedTable>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CopiedTable {
    pub id: String,
    /// Quoted.
    name: String,
    pub columns: Vec<CopiedColumn>,
    /// PostgreSQL's number for it. A table that is restored from a dump gets another.
    pub oid: Option<u32>,
    /// Whether some of its rows may be [kept apart](oversize).
    #[serde(default)]
    pub has_oversize: bool,
    /// The latest schema lacks it. See [`Layout::drop_departed`].
    #[serde(skip)]
    has_departed: bool,
    #[serde(skip)]
    departed_columns: Vec<CopiedColumn>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CopiedColumn {
    pub id: String,
    /// Quoted.
    pub name: String,
    declared: ColumnType,
    pub actual: ColumnType,
    /// A migration has changed its type. It holds both types until its rows' new values have been committed.
    #[serde(default)]
    is_converting: bool,
}

impl Layout {
    /// Takes the copy's tables as PostgreSQL has them. A restore can leave them newer or older than the stored layout.
    /// A column that it did not know has no id, and so is matched by name.
    pub fn look_again(&mut self, server: &Server) -> Result<()> {
        let select = "SELECT conrelid, substr(conname, length($2) + 1), relname::text,
              array_agg(attname::text ORDER BY attnum), array_agg(atttypid::regtype::text ORDER BY attnum)
            FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_class ON pg_class.oid = conrelid
            JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum > 0 AND NOT attisdropped AND attname <> $3
            WHERE connamespace = to_regnamespace($1) AND contype = 'p' AND starts_with(conname, $2) GROUP BY 1, 2, 3";
        let column = |(name, kind): (&str, &str)| CopiedColumn {
            id: String::new(),
            name: quote(name),
            declared: ColumnType::named(kind),
            actual: ColumnType::named(kind),
            is_converting: false,
        };
        let found = server.query(select, &[&server.schema(), &KEY_PREFIX, &ROW_ID])?;
        let tables = found.iter().map(|row| CopiedTable {
            oid: row.get(0),
            id: row.get(1),
            name: quote(row.get(2)),
            columns: (row
                .get::<_, Vec<_>>(3)
                .into_iter()
                .zip(row.get::<_, Vec<_>>(4)))
            .map(column)
            .collect(),
            has_oversize: false,
            has_departed: false,
            departed_columns: Vec::new(),
        });
        for mut table in tables {
            let stored = self.0.iter().filter(|it| it.id == table.id);
            for known in stored.flat_map(|it| &it.columns) {
                let is_it =
                    |it: &&mut CopiedColumn| it.name == known.name && it.actual == known.actual;
                (table.columns.iter_mut().filter(is_it)).for_each(|it| it.clone_from(known));
            }
            self.0.retain(|it| it.oid != table.oid && it.id != table.id);
            self.0.push(table);
        }
        Ok(())
    }

    /// Takes each column's type from PostgreSQL, since a widening commits without the layout.
    pub fn read_types(&mut self, server: &Server) -> Result<()> {
        let select = "SELECT attrelid, attname::text, atttypid::regtype::text FROM pg_catalog.pg_attribute
            WHERE attrelid = ANY ($1) AND attnum > 0 AND atttypid = ANY ('{int8, float8, numeric, bytea, text}'::regtype[])";
        let tables = Vec::from_iter(self.0.iter().map(|it| it.oid));
        let found = server.query(select, &[&tables])?;
        let types: HashMap<(Option<u32>, String), &str> = HashMap::from_iter(
            (found.iter()).map(|row| ((row.get(0), quote(row.get(1))), row.get(2))),
        );
        for table in &mut self.0 {
            for column in &mut table.columns {
                let found = types.get(&(table.oid, column.name.clone()));
                column.actual = found.map_or(column.actual, |it| ColumnType::named(it));
            }
        }
        Ok(())
    }

    /// Alters the tables, so that the indexes, grants and views that people have added to them stay.
    ///
    /// `widenings` are those for which earlier tries of this transaction were undone.
    pub fn follow(
        &mut self,
        server: &Server,
        batch: &FeedBatch,
        widenings: &[Retyping],
    ) -> Result<()> {
        let tables = &batch.tables;
        // A rebuild with another key makes a new table, which takes the place of the one that last had its name.
        for new in tables {
            let is_new = self.0.iter().all(|it| it.id != new.id);
            let is_replaced = |old: &&mut CopiedTable| {
                let heir = tables.iter().find(|it| it.replaces.contains(&old.id));
                tables.iter().all(|it| it.id != old.id)
                    && heir.map_or(old.name == name_for(&new.name), |it| it.id == new.id)
            };
            if is_new
                && let Some(old) = self.0.iter_mut().find(is_replaced)
                && !old.is_referenced(server)?
            {
                old.reuse_for(server, new)?;
            }
        }
        let mut kept = Vec::new();
        for mut old in std::mem::take(&mut self.0) {
            let Some(new) = tables.iter().find(|it| it.id == old.id) else {
                if tables.iter().any(|it| name_for(&it.name) == old.name) {
                    old.remove(server)?;
                } else {
                    old.has_departed = true;
                    self.0.push(old);
                }
                continue;
            };
            old.has_departed = false;
            // Two tables may have swapped their names.
            if old.name != name_for(&new.name) {
                old.rename(server, spare_name(&old.id))?;
            }
            kept.push(old);
        }
        for new in tables {
            let mut table = match kept.iter().position(|it| it.id == new.id) {
                Some(place) => kept.swap_remove(place),
                None => CopiedTable::create(server, new)?,
            };
            table.rename(server, name_for(&new.name))?;
            table.follow(server, &new.columns, &batch.changes, widenings)?;
            self.0.push(table);
        }
        Ok(())
    }

    /// Drops the tables and columns that the latest schema lacks. That waits for the commit, because the feed also
    /// leaves out of each schema what a later migration has replaced. Its successor then takes it over by its name.
    pub fn drop_departed(&mut self, server: &Server) -> Result<()> {
        for table in self.0.extract_if(.., |it| it.has_departed) {
            table.remove(server)?;
        }
        for table in &mut self.0 {
            for column in std::mem::take(&mut table.departed_columns) {
                column.remove(server, &table.path(server))?;
            }
        }
        Ok(())
    }

    pub fn is_converting(&self) -> bool {
        (self.0.iter().flat_map(|it| &it.columns)).any(|it| it.is_converting)
    }

    /// Gives one converted column its declared type, if all its values fit that. The transaction must change no row.
    pub fn finish_a_conversion(&mut self, server: &Server, output: Output) -> Result<()> {
        for table in &mut self.0 {
            let path = table.path(server);
            let Some(column) = table.columns.iter_mut().find(|it| it.is_converting) else {
                continue;
            };
            column.is_converting = false;
            let misfits = format!(
                "SELECT FROM {path} WHERE {}::text !~ $1 LIMIT 1",
                column.name
            );
            if column.actual != column.declared
                && (server.query(&misfits, &[&column.declared.pattern()])?).is_empty()
            {
                Retyping::of(server, &path, &column.name, column.declared)?
                    .make_alone(server, output)?;
                column.actual = column.declared;
            }
            break;
        }
        Ok(())
    }
}

impl CopiedTable {
    /// Its name in a statement.
    pub fn path(&self, server: &Server) -> String {
        format!("{}.{}", server.schema(), self.name)
    }

    /// It fails if the name is taken, so no table of anyone else's is ever changed.
    fn create(server: &Server, new: &FeedTable) -> Result<Self> {
        let mut table = Self {
            oid: None,
            has_oversize: false,
            has_departed: false,
            departed_columns: Vec::new(),
            id: new.id.clone(),
            name: name_for(&new.name),
            columns: new.columns.iter().map(CopiedColumn::new).collect(),
        };
        let columns = table.columns.iter();
        let columns =
            String::from_iter(columns.map(|it| format!("{} {}, ", it.name, it.actual.sql())));
        let (path, index) = (table.path(server), key_name(&new.id));
        server.script(&format!(
            "CREATE TABLE {path} ({columns}{ROW_ID} bytea CONSTRAINT {index} PRIMARY KEY)"
        ))?;
        table.oid = server.find_tables(&[&path])?[0].map(|it| it.oid);
        Ok(table)
    }

    /// Whether a foreign key points at it. Deleting a row to put it back could then delete someone else's.
    pub fn is_referenced(&self, server: &Server) -> Result<bool> {
        is_referenced(server, &self.path(server), None)
    }

    pub fn empty(&self, server: &Server) -> Result<()> {
        oversize::forget_all(server, self)?;
        self.clear(server, "", &[])
    }

    /// Removes rows that nobody has deleted. So it fails if that would run the action of someone's foreign key.
    pub fn clear(
        &self,
        server: &Server,
        picked: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<()> {
        let path = self.path(server);
        let delete = format!(
            "WITH gone AS (DELETE FROM {path} {picked} RETURNING 1) SELECT FROM gone LIMIT 1"
        );
        // A server that keeps no counts gives NULL, which shows nothing.
        let changed = "SELECT conname::text, CASE WHEN current_setting('track_counts')::bool
              THEN pg_stat_get_xact_tuples_deleted(conrelid) + pg_stat_get_xact_tuples_updated(conrelid) END
            FROM pg_catalog.pg_constraint WHERE confrelid = to_regclass($1) AND confdeltype IN ('c', 'n', 'd') ORDER BY oid";
        let before = server.query(changed, &[&path])?;
        if server.query(&delete, parameters)?.is_empty() {
            return Ok(());
        }
        for (before, after) in before.iter().zip(server.query(changed, &[&path])?) {
            let (key, count): (&str, Option<i64>) = (before.get(0), before.get(1));
            if count.is_none() || count != after.get(1) {
                return Err(PostgresError::Refused(format!(
                    "rows of {path} must be replaced or hidden, which would run the ON DELETE of {key} (drop that foreign key meanwhile)"
                ))
                .into());
            }
        }
        Ok(())
    }

    fn reuse_for(&mut self, server: &Server, new: &FeedTable) -> Result<()> {
        self.empty(server)?;
        let (path, from, to) = (self.path(server), key_name(&self.id), key_name(&new.id));
        server.script(&format!(
            "ALTER TABLE {path} RENAME CONSTRAINT {from} TO {to}"
        ))?;
        self.id = new.id.clone();
        // Columns' ids mean nothing in another table, so they are matched by name.
        self.columns.iter_mut().for_each(|it| it.id.clear());
        Ok(())
    }

    /// Its rows may have gone to another table, where its policies would not guard them.
    fn remove(self, server: &Server) -> Result<()> {
        let path = self.path(server);
        let guarded =
            "SELECT FROM pg_catalog.pg_class WHERE oid = to_regclass($1) AND relrowsecurity";
        if !server.query(guarded, &[&path])?.is_empty() {
            return Err(PostgresError::Refused(format!(
                "a migration drops {path}, which has row security (guard any table that takes its rows, and drop it yourself)"
            ))
            .into());
        }
        oversize::forget_all(server, &self)?;
        server.script(&format!("DROP TABLE {path}"))
    }

    fn rename(&mut self, server: &Server, name: String) -> Result<()> {
        if self.name != name {
            server.script(&format!(
                "ALTER TABLE {} RENAME TO {name}",
                self.path(server)
            ))?;
            self.name = name;
        }
        Ok(())
    }

    fn follow(
        &mut self,
        server: &Server,
        columns: &[FeedColumn],
        changes: &[FeedChange],
        widenings: &[Retyping],
    ) -> Result<()> {
        oversize::follow(server, self, columns)?;
        self.columns.append(&mut self.departed_columns);
        let (path, mut kept) = (self.path(server), Vec::new());
        for new in columns {
            let is_new = self.columns.iter().all(|it| it.id != new.id);
            let is_replaced = |old: &&mut CopiedColumn| {
                let heir = columns.iter().find(|it| it.replaces.contains(&old.id));
                columns.iter().all(|it| it.id != old.id)
                    && heir.map_or(old.name == name_for(&new.name), |it| it.id == new.id)
            };
            if is_new
                && let Some(old) = self.columns.iter_mut().find(is_replaced)
                && !is_referenced(server, &path, Some(&old.name))?
            {
                let own = changes.iter().filter(|it| it.table.id == self.id);
                let id = |it: &FeedChange| {
                    Some(row_id(it.audience, &it.table, it.before.as_ref()?).concat())
                };
                old.reuse_for(server, &path, new, &Vec::from_iter(own.filter_map(id)))?;
            }
        }
        for mut old in std::mem::take(&mut self.columns) {
            let Some(new) = columns.iter().find(|it| it.id == old.id) else {
                if columns.iter().any(|it| name_for(&it.name) == old.name) {
                    old.remove(server, &path)?;
                } else {
                    // New rows would otherwise share a value, which a unique index might mind.
                    server.script(&format!(
                        "ALTER TABLE {path} ALTER {} DROP DEFAULT",
                        old.name
                    ))?;
                    self.departed_columns.push(old);
                }
                continue;
            };
            if old.name != name_for(&new.name) {
                old.rename(server, &path, spare_name(&old.id))?;
            }
            kept.push(old);
        }
        for new in columns {
            let mut wanted = CopiedColumn::new(new);
            let Some(place) = kept.iter().position(|it| it.id == new.id) else {
                wanted.actual = self.type_of_next_column(server, wanted.actual, widenings)?;
                let (name, kind, earlier) = (
                    &wanted.name,
                    wanted.actual.sql(),
                    literal(new.earlier_value.clone()),
                );
                server.script(&format!(
                    "ALTER TABLE {path} ADD COLUMN {name} {kind} DEFAULT {earlier}"
                ))?;
                self.columns.push(wanted);
                continue;
            };
            let mut column = kept.swap_remove(place);
            column.rename(server, &path, wanted.name)?;
            column.declare(server, &path, wanted.declared)?;
            self.columns.push(column);
        }
        Ok(())
    }

    /// A column that no commit has cannot be widened ahead of the transaction, so it starts wide enough.
    fn type_of_next_column(
        &self,
        server: &Server,
        least: ColumnType,
        widenings: &[Retyping],
    ) -> Result<ColumnType> {
        let select = "SELECT relnatts FROM pg_catalog.pg_class WHERE oid = $1";
        let last: i16 = server.query(select, &[&self.oid])?[0].get(0);
        let own =
            (widenings.iter()).filter(|it| (Some(it.table), it.column) == (self.oid, last + 1));
        Ok(own.fold(least, |kind, it| kind.joined_with(it.to)))
    }
}

impl CopiedColumn {
    fn new(column: &FeedColumn) -> Self {
        let declared = ColumnType::declared_as(&column.declared_type);
        Self {
            id: column.id.clone(),
            name: name_for(&column.name),
            declared,
            actual: declared.widened_for(&column.earlier_value),
            is_converting: false,
        }
    }

    /// The rows that are `about_to_change` get NULL, which no unique index minds.
    fn reuse_for(
        &mut self,
        server: &Server,
        table: &str,
        new: &FeedColumn,
        about_to_change: &[Vec<u8>],
    ) -> Result<()> {
        self.id = new.id.clone();
        self.declare(server, table, ColumnType::declared_as(&new.declared_type))?;
        self.widen(server, table, self.actual.widened_for(&new.earlier_value))?;
        let (name, kind, earlier) = (
            &self.name,
            self.actual.sql(),
            literal(new.earlier_value.clone()),
        );
        let update = format!(
            "UPDATE {table} SET {name} = CASE WHEN {ROW_ID} <> ALL ($1) THEN {earlier}::{kind} END"
        );
        server.query(&update, &[&about_to_change]).map(drop)
    }

    fn declare(&mut self, server: &Server, table: &str, declared: ColumnType) -> Result<()> {
        if self.declared != declared {
            self.widen(server, table, self.actual.joined_with(declared))?;
            self.declared = declared;
            self.is_converting = true;
        }
        Ok(())
    }

    pub fn widen(&mut self, server: &Server, table: &str, to: ColumnType) -> Result<()> {
        if self.actual != to {
            Retyping::of(server, table, &self.name, to)?.make_in_a_new_table(server)?;
            self.actual = to;
        }
        Ok(())
    }

    fn remove(self, server: &Server, table: &str) -> Result<()> {
        server.script(&format!("ALTER TABLE {table} DROP COLUMN {}", self.name))
    }

    fn rename(&mut self, server: &Server, table: &str, name: String) -> Result<()> {
        if self.name != name {
            server.script(&format!(
                "ALTER TABLE {table} RENAME COLUMN {} TO {name}",
                self.name
            ))?;
            self.name = name;
        }
        Ok(())
    }
}

/// Whether a foreign key points at the table, or at this quoted column of it.
fn is_referenced(server: &Server, table: &str, column: Option<&str>) -> Result<bool> {
    let select = "SELECT FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey)
        WHERE confrelid = to_regclass($1) AND (attname = (parse_ident($2))[1]) IS NOT FALSE";
    Ok(!server.query(select, &[&table, &column])?.is_empty())
}

fn key_name(table: &str) -> String {
    quote(&format!("{KEY_PREFIX}{table}"))
}

/// The same name, quoted. One that PostgreSQL cannot have gets a hash at its end.
pub fn name_for(name: &str) -> String {
    if (1..=NAME_BYTES).contains(&name.len()) && !TAKEN_NAMES.contains(&name) {
        return quote(name);
    }
    let hash = &blake3::hash(name.as_bytes()).to_hex()[..8];
    let start = &name[..name.floor_char_boundary(NAME_BYTES - 1 - hash.len())];
    quote(&format!("{start}_{hash}"))
}

fn spare_name(id: &str) -> String {
    quote(&format!("circlestore__renaming_{id}"))
}
