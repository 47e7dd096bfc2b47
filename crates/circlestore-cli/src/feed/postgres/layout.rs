//! The copy's tables, and the statements by which they follow a migration.

use std::sync::Arc;

pub use circlestore::schema::quote;
use circlestore::{FeedColumn, FeedTable};
use serde::{Deserialize, Serialize};

use super::{
    server::Server,
    values::{ColumnType, literal},
};
use crate::Result;

/// Each table's primary key: see [`super::rows::RowId`].
pub const ROW_ID: &str = "circlestore_row";
/// PostgreSQL cuts a longer name short.
const NAME_BYTES: usize = 63;
const TAKEN_NAMES: [&str; 7] = ["tableoid", "xmin", "cmin", "xmax", "cmax", "ctid", ROW_ID];

/// What the copy has in PostgreSQL. It is stored there, beside the cursor.
#[derive(Default, Serialize, Deserialize)]
pub struct Layout(pub Vec<CopiedTable>);

#[derive(Serialize, Deserialize)]
pub struct CopiedTable {
    pub id: String,
    /// Quoted.
    name: String,
    pub columns: Vec<CopiedColumn>,
}

#[derive(Serialize, Deserialize)]
pub struct CopiedColumn {
    pub id: String,
    /// Quoted.
    pub name: String,
    declared: ColumnType,
    pub actual: ColumnType,
    /// A migration has changed its type. It is text until its rows have their new values.
    #[serde(skip)]
    is_converting: bool,
}

impl Layout {
    /// Alters the tables, so that the indexes, grants and views that people have added to them stay.
    pub fn follow(&mut self, server: &Server, tables: &[Arc<FeedTable>]) -> Result<()> {
        let mut kept = Vec::new();
        for mut old in std::mem::take(&mut self.0) {
            let Some(new) = tables.iter().find(|it| it.id == old.id) else {
                server.script(&format!("DROP TABLE {}", old.path(server)))?;
                continue;
            };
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
            table.follow(server, &new.columns)?;
            self.0.push(table);
        }
        Ok(())
    }

    /// Forgets the tables that someone has dropped. Returns whether all were there.
    pub fn forget_missing(&mut self, server: &Server) -> Result<bool> {
        let count = self.0.len();
        for table in std::mem::take(&mut self.0) {
            let found = server.query(
                "SELECT WHERE to_regclass($1) IS NOT NULL",
                &[&table.path(server)],
            )?;
            self.0.extend((!found.is_empty()).then_some(table));
        }
        Ok(self.0.len() == count)
    }

    /// Gives each converted column its declared type, if all its values fit that.
    pub fn finish_conversions(&mut self, server: &Server) -> Result<()> {
        for table in &mut self.0 {
            let path = table.path(server);
            for column in table.columns.iter_mut().filter(|it| it.is_converting) {
                column.is_converting = false;
                let misfits = format!("SELECT FROM {path} WHERE {} !~ $1 LIMIT 1", column.name);
                if server
                    .query(&misfits, &[&column.declared.pattern()])?
                    .is_empty()
                {
                    column.change_type(server, &path, column.declared)?;
                }
            }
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
        let table = Self {
            id: new.id.clone(),
            name: name_for(&new.name),
            columns: new.columns.iter().map(CopiedColumn::new).collect(),
        };
        let columns = table.columns.iter();
        let columns =
            String::from_iter(columns.map(|it| format!("{} {}, ", it.name, it.actual.sql())));
        let (path, index) = (
            table.path(server),
            quote(&format!("circlestore_key_{}", new.id)),
        );
        server.script(&format!(
            "CREATE TABLE {path} ({columns}{ROW_ID} bytea CONSTRAINT {index} PRIMARY KEY)"
        ))?;
        Ok(table)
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

    fn follow(&mut self, server: &Server, columns: &[FeedColumn]) -> Result<()> {
        let (path, mut kept) = (self.path(server), Vec::new());
        for mut old in std::mem::take(&mut self.columns) {
            let Some(new) = columns.iter().find(|it| it.id == old.id) else {
                server.script(&format!("ALTER TABLE {path} DROP COLUMN {}", old.name))?;
                continue;
            };
            if old.name != name_for(&new.name) {
                old.rename(server, &path, spare_name(&old.id))?;
            }
            kept.push(old);
        }
        for new in columns {
            let wanted = CopiedColumn::new(new);
            let Some(place) = kept.iter().position(|it| it.id == new.id) else {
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
            if column.declared != wanted.declared {
                column.change_type(server, &path, ColumnType::Text)?;
                column.declared = wanted.declared;
                column.is_converting = true;
            }
            self.columns.push(column);
        }
        Ok(())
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

    pub fn change_type(&mut self, server: &Server, table: &str, to: ColumnType) -> Result<()> {
        if self.actual != to {
            let (name, kind) = (&self.name, to.sql());
            server.script(&format!(
                "ALTER TABLE {table} ALTER {name} DROP DEFAULT, ALTER {name} TYPE {kind} USING {name}::text::{kind}"
            ))?;
            self.actual = to;
        }
        Ok(())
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

/// The same name, quoted. One that PostgreSQL cannot have gets a hash at its end.
fn name_for(name: &str) -> String {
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
