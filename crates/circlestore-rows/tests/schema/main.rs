//! The schema checker, through its public interface and against real SQLite.

mod confinement;
mod dialect;
mod guide;
mod hostile;
mod installing;
mod migrating;
mod notes;
mod rules;
mod setting_aside;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use circlestore_rows::schema::{Schema, SchemaErrors};
use rusqlite::{Connection, functions::FunctionFlags, types::Value};

const LARKSPUR: &str = include_str!("../../../../examples/larkspur/schema.sql");

#[track_caller]
fn accepted(sql: &str) -> Schema {
    Schema::check(sql).unwrap_or_else(|errors| panic!("{sql}\n\n{errors}"))
}

fn names<T>(outcome: Result<T, SchemaErrors>) -> Vec<&'static str> {
    outcome.err().map_or(vec![], |errors| {
        errors.0.iter().map(|error| error.name()).collect()
    })
}

/// SQLite, set up as a device sets it up.
struct Database {
    sql: Connection,
    in_app: Arc<AtomicBool>,
}

impl Database {
    fn with(schema: &Schema) -> Self {
        let database = Self {
            sql: Connection::open_in_memory().unwrap(),
            in_app: Arc::new(true.into()),
        };
        let (sql, in_app) = (&database.sql, database.in_app.clone());
        let flags = FunctionFlags::SQLITE_INNOCUOUS;
        sql.pragma_update(None, "foreign_keys", false).unwrap();
        sql.create_scalar_function("uuid7", 0, flags, |_| Ok("minted"))
            .unwrap();
        sql.create_scalar_function("circlestore_in_app", 0, flags, move |_| {
            Ok(in_app.load(Relaxed))
        })
        .unwrap();
        database.run_all(schema.install_sql());
        database
    }

    fn run_all(&self, statements: &[String]) {
        for statement in statements {
            self.sql
                .execute(statement, [])
                .unwrap_or_else(|error| panic!("{statement}: {error}"));
        }
    }

    fn rows(&self, query: &str) -> Vec<Vec<Value>> {
        rows(&self.sql, query)
    }
}

fn rows(sql: &Connection, query: &str) -> Vec<Vec<Value>> {
    let mut query = sql.prepare(query).unwrap();
    let width = query.column_count();
    let rows = query.query_map([], |row| (0..width).map(|index| row.get(index)).collect());
    rows.unwrap().map(Result::unwrap).collect()
}
