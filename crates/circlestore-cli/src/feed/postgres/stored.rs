//! What PostgreSQL holds about the copy: whose it is, how far it has come, and which tables it has.

use circlestore::{FeedCursor, StoreId};

use super::{PostgresError, layout::Layout, oversize, server::Server};
use crate::Result;

/// A table of one row.
pub const STATE: &str = "circlestore_feed";

/// The copy, as a transaction finds it.
#[derive(Clone, Default, PartialEq)]
pub struct StoredCopy {
    /// `None` if there is none, or if a table has been dropped or replaced since it was stored.
    pub cursor: Option<FeedCursor>,
    /// The tables that are there.
    pub layout: Layout,
    /// When a process last brought it up to date, or found that it was. `None` if there is no copy.
    pub updated_at: Option<String>,
    /// A table without its primary key. `pg_restore` adds the keys last.
    pub unfinished: Option<String>,
}

impl StoredCopy {
    /// Locks the row, so that it stays as it was read until the transaction ends.
    pub fn read(server: &Server, name: &str, store: StoreId) -> Result<Self> {
        let (state, mut stored) = (path(server), Self::default());
        let Some(table) = server.find_tables(&[&state])?[0] else {
            return Ok(stored);
        };
        stored.unfinished = (!table.has_key).then(|| state.clone());
        let select =
            format!("SELECT name, store, cursor, updated_at::text, layout FROM {state} FOR UPDATE");
        let Some(row) = server.query(&select, &[])?.pop() else {
            return Ok(stored);
        };
        if (row.get(0), row.get(1)) != (name, &*store.to_string()) {
            let (name, store) = (row.get(0), row.get(1));
            return Err(PostgresError::OtherCopy { name, store }.into());
        }
        stored.cursor = row.get::<_, &str>(2).parse().ok();
        stored.updated_at = row.get(3);
        let Layout(tables) = serde_json::from_str(row.get(4)).map_err(|error| {
            PostgresError::Refused(format!("{STATE} has been edited ({error})"))
        })?;
        let paths = Vec::from_iter(tables.iter().map(|it| it.path(server)));
        let found = server.find_tables(&Vec::from_iter(paths.iter().map(String::as_str)))?;
        for (mut table, found) in tables.into_iter().zip(found) {
            let Some(found) = found else {
                stored.cursor = None;
                continue;
            };
            if table
                .oid
                .replace(found.oid)
                .is_some_and(|it| it != found.oid)
            {
                stored.cursor = None;
            }
            if table.has_oversize && server.find_tables(&[&oversize::path(server)])?[0].is_none() {
                table.has_oversize = false;
                stored.cursor = None;
            }
            if !found.has_key {
                stored.unfinished = Some(table.path(server));
            }
            stored.layout.0.push(table);
        }
        stored.layout.read_types(server)?;
        Ok(stored)
    }
}

/// Makes the table and its row, unless they are there.
pub fn create(server: &Server, name: &str, store: StoreId) -> Result<()> {
    let state = path(server);
    server.script(&format!(
        "CREATE TABLE IF NOT EXISTS {state} (name text PRIMARY KEY, store text NOT NULL, cursor text NOT NULL,
         position bigint NOT NULL, updated_at timestamptz NOT NULL, layout text NOT NULL)"
    ))?;
    let insert = format!(
        "INSERT INTO {state} SELECT $1, $2, '', 0, now(), '[]' WHERE NOT EXISTS (SELECT FROM {state})"
    );
    server
        .query(&insert, &[&name, &store.to_string()])
        .map(drop)
}

pub fn save(server: &Server, cursor: FeedCursor, position: i64, layout: &Layout) -> Result<()> {
    let update = format!(
        "UPDATE {} SET cursor = $1, position = $2, updated_at = clock_timestamp(),
         layout = CASE layout WHEN $3 THEN layout ELSE $3 END",
        path(server)
    );
    let layout = serde_json::json!(layout).to_string();
    server
        .query(&update, &[&cursor.to_string(), &position, &layout])
        .map(drop)
}

/// For a transaction that changes no row.
pub fn save_layout(server: &Server, layout: &Layout) -> Result<()> {
    let update = format!("UPDATE {} SET layout = $1", path(server));
    let layout = serde_json::json!(layout).to_string();
    server.query(&update, &[&layout]).map(drop)
}

/// Shows other devices that the copy is being kept.
pub fn touch(server: &Server) -> Result<()> {
    let state = path(server);
    server.script(&format!(
        "UPDATE {state} SET updated_at = clock_timestamp()"
    ))
}

fn path(server: &Server) -> String {
    format!("{}.{STATE}", server.schema())
}
