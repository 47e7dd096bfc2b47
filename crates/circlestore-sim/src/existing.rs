//! A plain SQLite database with some rows, from which a store is imported.

use std::sync::atomic::{AtomicU32, Ordering};

use circlestore::Audience;
use fastrand::Rng;
use rusqlite::{Connection, config::DbConfig, functions::FunctionFlags};

use crate::{
    actions::statements::StatementWriter,
    catalog::{ModelCatalog, ModelRow, with_hidden_keys},
    mix::Mix,
    violation::Checked,
};

const STATEMENTS: usize = 30;

pub struct ExistingDatabase {
    pub connection: Connection,
    /// SQL that inserts the same rows into the same tables.
    pub inserts: String,
}

impl ExistingDatabase {
    /// Its rows have the keys and claims that the devices' later writes will meet.
    pub fn draw(mix: &Mix, rng: &mut Rng) -> Checked<Self> {
        let connection = empty_database(&with_hidden_keys(mix.schema))?;
        let catalog = ModelCatalog::read(&connection)?;
        for _ in 0..STATEMENTS {
            let mut writer = StatementWriter {
                rng,
                catalog: &catalog,
                rows: ModelRow::all_in(&connection, &catalog)?,
                marker: "imported".into(),
                keys: mix.keys,
            };
            // Some statements break a rule. SQLite refuses nearly all of those, but can leave a
            // reference dangling where references form a cycle.
            connection.execute_batch("BEGIN")?;
            let _ = connection.execute_batch(&writer.statement(Audience::Store));
            let dangles = connection.prepare("PRAGMA foreign_key_check")?.exists([])?;
            connection.execute_batch(if dangles { "ROLLBACK" } else { "COMMIT" })?;
        }
        let mut inserts = String::new();
        for table in &catalog.tables {
            let stored = table.columns.iter().filter(|it| !it.generated);
            let names: Vec<_> = stored.map(|it| &*it.name).collect();
            let values: Vec<_> = names.iter().map(|it| format!("quote({it})")).collect();
            let (table, names, values) = (&table.name, names.join(", "), values.join(", "));
            let select = format!(
                "SELECT coalesce(group_concat('INSERT INTO {table} ({names}) VALUES (' || concat_ws(', ', {values}) || ');', ''), '')
                 FROM {table}"
            );
            inserts += &connection.query_one(&select, [], |row| row.get::<_, String>(0))?;
        }
        // The file itself has the schema as the app wrote it.
        let connection = empty_database(mix.schema)?;
        connection.execute_batch(&format!("PRAGMA foreign_keys = OFF; {inserts}"))?;
        Ok(Self {
            connection,
            inserts,
        })
    }
}

fn empty_database(schema: &str) -> rusqlite::Result<Connection> {
    let (connection, minted) = (Connection::open_in_memory()?, AtomicU32::new(0));
    connection.create_scalar_function("uuid7", 0, FunctionFlags::SQLITE_UTF8, move |_| {
        let number = minted.fetch_add(1, Ordering::Relaxed);
        Ok(format!("00000000-0000-7000-8000-{number:012}"))
    })?;
    connection.execute_batch(&format!(
        "PRAGMA foreign_keys = ON;
         CREATE TABLE circlestore_circles (id TEXT PRIMARY KEY);
         CREATE TABLE circlestore_audiences (id TEXT PRIMARY KEY);
         INSERT INTO circlestore_audiences VALUES ('store'); {schema}"
    ))?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    Ok(connection)
}
