//! What an app keeps beside the synced rows: live queries, search indexes and a local table.
//! Whenever the checker looks at a device, each of them must agree with a fresh read.

use std::{collections::BTreeMap, sync::Arc};

use circlestore::{Device, Error, ResultSet, Value, Watch};
use parking_lot::Mutex;

use super::writes::catalog_of;
use crate::{
    catalog::ModelTable,
    violation::{Checked, ensure},
    world::World,
};

/// Counts the device's commits. Each transaction of a device with screens begins with this.
pub const COUNT: &str = "UPDATE local__counter SET commits = commits + 1";
const COUNTER: &str =
    "CREATE TABLE IF NOT EXISTS local__counter (id INTEGER PRIMARY KEY, commits INTEGER)";
const SYSTEM_TABLES: [&str; 4] = ["outbox", "conflicts", "circles", "members"];

/// Rows, or an error's name.
type QueryAnswer = Result<ResultSet, &'static str>;

/// A live query, and all that it has been told.
pub struct Screen {
    sql: String,
    shown: Arc<Mutex<Vec<QueryAnswer>>>,
    _watch: Watch,
}

pub fn open(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let Some(catalog) = catalog_of(world, phone)? else {
        return Ok(());
    };
    let table = &catalog.tables[world.rng.usize(..catalog.tables.len())];
    let system = SYSTEM_TABLES[world.rng.usize(..SYSTEM_TABLES.len())];
    let opened = world.use_app(phone, |device| {
        device.declare_local(COUNTER)?;
        device.execute("INSERT OR IGNORE INTO local__counter VALUES (1, 0)", &[])?;
        let tables = [
            table.name.clone(),
            format!("circlestore_{system}"),
            "local__counter".into(),
        ];
        let tables = tables.into_iter().chain(index(device, table)?);
        tables
            .map(|table| Screen::open(device, format!("SELECT * FROM {table} ORDER BY 1, 2")))
            .collect()
    })?;
    if let Some(screens) = opened {
        let screens: circlestore::Result<Vec<_>> = screens;
        world.phones[phone].app.screens.extend(screens?);
    }
    Ok(())
}

/// The index's name says what it is of, so that it can be checked after a restart too.
fn index(device: &Device, table: &ModelTable) -> circlestore::Result<Option<String>> {
    let Some(column) = table
        .plain_columns()
        .filter(|it| it.is_text && it.name != "id" && !table.is_keyless())
        .last()
    else {
        return Ok(None);
    };
    let (table, column) = (&table.name, &column.name);
    let name = format!("search__{table}__{column}");
    let ddl = format!(
        "CREATE VIRTUAL TABLE IF NOT EXISTS {name} USING fts5({column}, content = {table})"
    );
    device.declare_local(&ddl).map(|()| Some(name))
}

impl Screen {
    fn open(device: &Device, sql: String) -> circlestore::Result<Self> {
        let shown = Arc::<Mutex<Vec<QueryAnswer>>>::default();
        let told = shown.clone();
        let _watch = device.watch(&sql, &[], move |rows| {
            told.lock().push(rows.cloned().map_err(Error::name))
        })?;
        Ok(Self { sql, shown, _watch })
    }
}

/// How many commits the device has counted, if it has screens.
pub fn counter(world: &World, phone: usize) -> Option<i64> {
    let app = &world.phones[phone].app;
    let rows = app.screens.first().and_then(|_| {
        app.device
            .query("SELECT commits FROM local__counter", &[])
            .ok()
    })?;
    if let Value::Integer(commits) = rows.rows.first()?[0] {
        Some(commits)
    } else {
        None
    }
}

pub fn check(world: &World, phone: usize) -> Checked {
    let app = &world.phones[phone].app;
    for Screen { sql, shown, .. } in &app.screens {
        let (mut shown, fresh) = (
            shown.lock(),
            app.device.query(sql, &[]).map_err(|error| error.name()),
        );
        ensure!(
            shown.windows(2).all(|pair| pair[0] != pair[1]),
            Order,
            "d{phone} is told {sql} twice alike"
        );
        ensure!(
            shown.last() == Some(&fresh),
            Agreement,
            "d{phone} shows {sql} as {:?}, not {fresh:?}",
            shown.last()
        );
        *shown = vec![fresh];
        world.diary.count("live query checked");
    }
    let names = "SELECT name FROM sqlite_schema WHERE sql GLOB 'CREATE VIRTUAL*search__*'";
    for row in app
        .device
        .query(names, &[])
        .map(|names| names.rows)
        .unwrap_or_default()
    {
        let Value::Text(name) = &row[0] else { continue };
        check_search(world, phone, name)?;
    }
    check_fulltext(world, phone)
}

/// The schema's own index must hold the text of each row of its table, under that row's rowid.
fn check_fulltext(world: &World, phone: usize) -> Checked {
    let rows = |table: &str| {
        let sql = format!("SELECT rowid, text FROM {table} ORDER BY 1");
        world.phones[phone].device().query(&sql, &[])
    };
    let stored = rows("receipt").or_else(|_| rows("receipt_b"));
    // The schema may be another, or the device may be loading it.
    let Ok(ResultSet { rows: stored, .. }) = stored else {
        return Ok(());
    };
    let indexed = rows("fulltext")?.rows;
    ensure!(
        indexed == stored,
        Agreement,
        "d{phone} has {indexed:?} in its schema's index, and {stored:?} in the table"
    );
    world.diary.count("schema's search index checked");
    check_index_in_place(world, phone, &stored)
}

/// An index with no copy of its text shows its table's, so only its words can tell what it holds.
fn check_index_in_place(world: &World, phone: usize, stored: &[Vec<Value>]) -> Checked {
    let device = world.phones[phone].device();
    let rowids = |sql: &str, values: &[Value]| device.query(sql, values).map(|it| it.rows.concat());
    let mut holders = BTreeMap::<&str, Vec<Value>>::new();
    for row in stored {
        let text = row[1]
            .as_text()
            .filter(|it| it.contains(char::is_alphanumeric));
        if let Some(text) = text {
            holders.entry(text).or_default().push(row[0].clone());
        }
    }
    for (text, holders) in holders {
        let search = "SELECT rowid FROM fulltext_in_place('\"' || ? || '\"') ORDER BY 1";
        let copy = search.replace("_in_place", "");
        let (found, due) = (
            rowids(search, &[text.into()])?,
            rowids(&copy, &[text.into()])?,
        );
        ensure!(
            found == due && holders.iter().all(|it| found.contains(it)),
            Agreement,
            "d{phone} finds {text} in the rows {found:?}, and it is in {holders:?}"
        );
    }
    let entries = rowids("SELECT id FROM fulltext_in_place_docsize ORDER BY 1", &[])?;
    ensure!(
        entries.iter().eq(stored.iter().map(|row| &row[0])),
        Agreement,
        "d{phone} has entries for {entries:?} in the index without a copy, and {stored:?} in the table"
    );
    world.diary.count("search index without a copy checked");
    Ok(())
}

/// Rows must be found by their own text, and the index must hold no others.
fn check_search(world: &World, phone: usize, name: &str) -> Checked {
    let rows = |sql: String| {
        world.phones[phone]
            .device()
            .query(&sql, &[])
            .map(|result| result.rows)
    };
    let (table, column) = name
        .trim_start_matches("search__")
        .split_once("__")
        .unwrap_or_default();
    // The device may be replaying the log from before the table, or be past its renaming.
    let Ok(stored) = rows(format!(
        "SELECT id, {column} FROM {table} ORDER BY 1 COLLATE BINARY, 2 COLLATE BINARY"
    )) else {
        return Ok(());
    };
    let indexed = rows(format!("SELECT id, {column} FROM {name} ORDER BY 1, 2"))?;
    ensure!(
        indexed == stored,
        Agreement,
        "d{phone} has {indexed:?} in {name}, and {stored:?} in its table"
    );
    let unfound = rows(format!(
        "SELECT id FROM {table} AS it WHERE {column} GLOB '*[a-z0-9]*'
         AND id NOT IN (SELECT id FROM {name}('\"' || it.{column} || '\"'))"
    ))?;
    ensure!(
        unfound.is_empty(),
        Agreement,
        "d{phone} does not find {unfound:?} in {name}"
    );
    world.diary.count("search index checked");
    Ok(())
}
