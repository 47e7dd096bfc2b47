//! Installing, changing and removing the schema.

use circlestore_protocol::{Audience, Position};
use rusqlite::config::DbConfig;

use crate::{
    Result, Rows,
    local::create_planned,
    schema::{Schema, quote, search},
    state::{catalog::INSTALLING, sql},
};

/// How many more threads SQLite may use to sort an index.
const SORTING_THREADS: i32 = 3;

impl Rows {
    /// Neither triggers nor the hook have anything to do with copied rows, and each costs time for
    /// every row.
    pub(crate) fn set_copying(&mut self, is_copying: bool) -> Result<()> {
        self.schema_version = None;
        self.sandbox.watch(&mut self.connection, !is_copying)?;
        let connection = &self.connection;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, !is_copying)?;
        let threads = if is_copying { SORTING_THREADS } else { 0 };
        Ok(connection.pragma_update(None, "threads", threads)?)
    }

    /// The schema as of the last [`begin`](Self::begin) or
    /// [`refresh_schema`](Self::refresh_schema).
    pub fn schema(&self) -> Option<&Schema> {
        self.catalog.installed_schema()
    }

    /// Differs after each migration.
    pub fn history_hash(&self) -> [u8; 32] {
        self.catalog.history_hash()
    }

    /// Creates the store's first schema, inside a transaction. Any earlier one goes, with all its
    /// rows.
    pub fn install(&mut self, ddl: &str) -> Result<()> {
        let schema = Schema::check(ddl)?;
        self.uninstall()?;
        self.change_schema(&schema, schema.install_sql())
    }

    /// Drops every row and the schema, ahead of a full checkpoint of the store that leads to
    /// `through`. Until that is imported, the app's SQL fails with
    /// [`Error::StoreReloading`](crate::Error::StoreReloading).
    pub fn begin_install(&mut self, through: Position) -> Result<()> {
        let tracked = self.tracked_since(Audience::Store)?;
        self.uninstall()?;
        tracked.map_or(Ok(()), |_| self.track(Audience::Store, through))?;
        self.set_installing(true)
    }

    /// Closes the tables to the app, or opens them.
    pub(crate) fn set_installing(&mut self, installing: bool) -> Result<()> {
        self.schema_version = None;
        self.connection.execute_batch(&match installing {
            true => format!("CREATE TABLE IF NOT EXISTS {INSTALLING} (marker)"),
            false => format!("DROP TABLE IF EXISTS {INSTALLING}"),
        })?;
        self.load_catalog()
    }

    /// Leaves neither rows nor a schema.
    pub(super) fn uninstall(&mut self) -> Result<()> {
        self.purge_own_tables()?;
        self.drop_schema()?;
        self.connection
            .execute("DELETE FROM circlestore__schema", [])?;
        self.set_installing(false)
    }

    pub(crate) fn change_schema(&mut self, schema: &Schema, statements: &[String]) -> Result<()> {
        self.schema_version = None;
        statements
            .iter()
            .try_for_each(|statement| self.connection.execute_batch(statement))?;
        (schema.search_plans().iter()).try_for_each(|it| create_planned(&self.connection, it))?;
        let save = "REPLACE INTO circlestore__schema (rowid, body) VALUES (1, ?)";
        self.connection.execute(save, [schema.encode()])?;
        self.list_circle_migrations(schema)?;
        self.load_catalog()?;
        let circles = self.tables().circles_with_records()?;
        for audience in circles.into_iter().chain([Audience::Store]) {
            let mut target = self.load_target();
            let mut filing = target.filing(audience, schema.latest_position());
            let erased = filing.erase_dropped_legacy()?;
            self.fold.note_erased(erased);
        }
        Ok(())
    }

    /// Shows the app which migrations have gone over circles' rows, since their admin may learn from that.
    fn list_circle_migrations(&self, schema: &Schema) -> Result<()> {
        let Some((position, statements)) = schema.history().last() else {
            return Ok(());
        };
        for rewrite in schema
            .rewrites_of_circles()
            .filter(|it| it.position == *position)
        {
            let name = schema[rewrite.table].name_at(*position);
            let row = (sql(*position), name, rewrite.destroys, statements);
            self.connection.execute(
                "REPLACE INTO circlestore_circle_migrations VALUES (?, ?, ?, ?)",
                row,
            )?;
        }
        Ok(())
    }

    fn drop_schema(&self) -> Result<()> {
        self.run("DELETE FROM circlestore_circle_migrations")?;
        self.connection
            .execute("DELETE FROM circlestore__originals", [])?;
        let views = r"SELECT name FROM sqlite_schema WHERE type = 'view' AND name NOT LIKE 'circlestore\_%' ESCAPE '\'";
        let views: Vec<String> = self
            .connection
            .prepare(views)?
            .query_map([], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        for view in views {
            self.connection
                .execute(&format!("DROP VIEW {}", quote(&view)), [])?;
        }
        for plan in self.catalog.schema().search_plans() {
            self.connection
                .execute_batch(&search::drop_sql(&plan.name))?;
        }
        for table in &self.catalog.schema().tables {
            self.connection
                .execute(&format!("DROP TABLE {}", quote(&table.name)), [])?;
        }
        Ok(())
    }
}
