//! What a history of migrations costs a new device, and what dropping a column and rebuilding a
//! table cost a full one.
//!
//! `cargo run --release -p circlestore-rows --example migration_speed [ROWS]`

use std::{error::Error, fs, sync::Arc, time::Instant};

use circlestore_protocol::{Audience, Position};
use circlestore_rows::{Entropy, Rows};
use rusqlite::Connection;

const LARKSPUR: &str = include_str!("../../../examples/larkspur/schema.sql");
const MIGRATIONS: u64 = 60;

struct Unused;

impl Entropy for Unused {
    fn fill(&self, _: &mut [u8]) {}

    fn unix_ms(&self) -> u64 {
        0
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    let device = |name: &str| -> Result<Rows, Box<dyn Error>> {
        let mut rows = Rows::open(
            Connection::open(folder.path().join(name))?,
            Arc::new(Unused),
        )?;
        rows.begin()?;
        rows.install(LARKSPUR)?;
        Ok(rows)
    };
    let renamed = |n: u64| {
        if n == 0 {
            "body".to_owned()
        } else {
            format!("body{n}")
        }
    };
    history("add a column", device("add")?, |n| {
        format!("ALTER TABLE note ADD c{n} TEXT")
    })?;
    history("rename a column", device("rename")?, |n| {
        format!(
            "ALTER TABLE note RENAME {} TO {}",
            renamed(n - 1),
            renamed(n)
        )
    })?;

    let count = std::env::args()
        .nth(1)
        .map_or(Ok(200_000), |it| it.parse())?;
    for (table, key) in [("visit", "id"), ("note", "circle, id")] {
        for (what, ddl) in changes(table, key) {
            let path = |name: &str| folder.path().join(name);
            let mut rows = Rows::open(Connection::open(path("store"))?, Arc::new(Unused))?;
            let plain = Connection::open(path("plain"))?;
            let schema = definition(table, table, key, "status TEXT");
            rows.begin()?;
            rows.install(&schema)?;
            plain.execute_batch(&format!("PRAGMA foreign_keys = OFF; {schema}"))?;
            [rows.connection(), &plain]
                .iter()
                .try_for_each(|it| fill(it, table, count))?;
            rows.commit()?;

            let started = Instant::now();
            plain.execute_batch(&format!("BEGIN; {ddl}; COMMIT"))?;
            let (plain, started) = (started.elapsed(), Instant::now());
            rows.begin()?;
            rows.track(Audience::Store, Position::START)?;
            rows.migrate_with(Position(1), &ddl, true)??;
            rows.commit()?;
            let (ours, peak) = (started.elapsed(), peak_memory().unwrap_or_default());
            println!(
                "{table}, {count} rows, {what}: {ours:.1?}, plain SQLite {plain:.1?}, peak memory so far {peak}"
            );
            ["store", "plain"]
                .into_iter()
                .try_for_each(|it| fs::remove_file(path(it)))?;
        }
    }
    Ok(())
}

/// A table of the store's, or with a `circle` in its key one of circles.
fn definition(table: &str, name: &str, key: &str, status: &str) -> String {
    let circle = match table {
        "note" => "TEXT REFERENCES circlestore_circles",
        _ => "TEXT",
    };
    format!(
        "CREATE TABLE {name} (circle {circle}, id TEXT DEFAULT (uuid7()), body TEXT, {status}, PRIMARY KEY ({key}));"
    )
}

fn changes(table: &str, key: &str) -> Vec<(&'static str, String)> {
    let rebuild = |status: &str, value: &str| {
        definition(table, "fresh", key, status)
            + &format!(
                "INSERT INTO fresh SELECT circle, id, body, {value} FROM {table};
                 DROP TABLE {table}; ALTER TABLE fresh RENAME TO {table}"
            )
    };
    let join = "UPDATE visit SET status = (SELECT b.body FROM visit AS b WHERE b.id = visit.id)";
    let joins = (table == "visit").then(|| ("a subquery for every row", join.to_owned()));
    let changes = [
        ("drop a column", format!("ALTER TABLE {table} DROP status")),
        (
            "rebuild, no value changed",
            rebuild("status TEXT CHECK (status <> '')", "status"),
        ),
        (
            "rebuild, one in a hundred changed",
            rebuild("status TEXT NOT NULL", "coalesce(status, 'new')"),
        ),
        (
            "rebuild, every row changed",
            rebuild("status TEXT", "upper(status) || '.'"),
        ),
    ];
    changes.into_iter().chain(joins).collect()
}

/// A circle has a thousand rows.
fn fill(connection: &Connection, table: &str, count: u32) -> rusqlite::Result<()> {
    let insert = format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?)
         INSERT INTO {table} SELECT printf('%024x', i / 1000), printf('%036d', i), hex(randomblob(20)),
         iif(i % 100, 'done', NULL) FROM n"
    );
    connection.execute(&insert, [count]).map(drop)
}

/// Only Linux tells it in this way.
fn peak_memory() -> Option<String> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|it| it.strip_prefix("VmHWM:"))?;
    Some(line.trim().to_owned())
}

fn history(name: &str, mut rows: Rows, ddl: impl Fn(u64) -> String) -> Result<(), Box<dyn Error>> {
    let mut times = Vec::new();
    for n in 1..=MIGRATIONS {
        let started = Instant::now();
        rows.migrate(Position(n), &ddl(n))??;
        times.push(started.elapsed());
    }
    let (tenth, last, all) = (
        times[9],
        times[times.len() - 1],
        times.iter().sum::<std::time::Duration>(),
    );
    println!("{name}: the 10th {tenth:.0?}, the last {last:.0?}, all {MIGRATIONS} {all:.0?}");
    Ok(())
}
