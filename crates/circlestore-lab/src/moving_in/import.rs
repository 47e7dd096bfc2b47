//! Importing a database, beside copying it with plain SQLite and inserting its rows as writes.

use std::{
    path::{Path, PathBuf},
    process::Command,
    time::Instant,
};

use anyhow::{Result, ensure};
use circlestore::{Device, Value};
use clap::ValueEnum;
use rusqlite::{Connection, types::ValueRef};

use super::{ImportSite, megabytes, new_store, options};
use crate::usage::Used;

/// How many rows one statement inserts, and one write, when the rows go in as writes.
const ROWS_A_STATEMENT: usize = 100;
const ROWS_A_WRITE: usize = 5000;

const READINGS: &str =
    "CREATE TABLE reading (id INTEGER PRIMARY KEY, at DATETIME, value REAL, note TEXT);";
const SEARCH: &str =
    "CREATE VIRTUAL TABLE search USING fts5(note, content = reading, content_rowid = id);";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    rows: u64,
    /// The databases to try; by default, all
    #[arg(long, value_delimiter = ',')]
    shapes: Vec<TableShape>,
    /// How often the import and plain SQLite take turns. The medians are printed
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Also inserts the rows as writes, which takes much longer
    #[arg(long)]
    as_writes: bool,
    /// Gives the devices' folders a key; plain SQLite stays plain
    #[arg(long)]
    encrypt: bool,
    /// Where to keep the databases; it should be on a real disk
    #[arg(long, value_name = "DIR", default_value = ".")]
    scratch: PathBuf,
}

/// One import, in a process whose memory is its own.
#[derive(Debug, clap::Args)]
pub struct ImportOrder {
    relay: String,
    from: PathBuf,
    folder: PathBuf,
    #[arg(long)]
    encrypt: bool,
}

#[derive(Debug, Clone, Copy, ValueEnum)]
enum TableShape {
    /// Integer keys, a reference and three indexes, as an ORM makes them
    Orm,
    /// The same with random text keys
    TextKeys,
    /// One table with no index, which plain SQLite copies fastest
    Bare,
    /// That table with an FTS5 index of its text, which plain SQLite also builds anew
    Searched,
}

impl TableShape {
    fn schema(self) -> String {
        let key = match self {
            Self::Orm => "INTEGER",
            Self::TextKeys => "TEXT",
            Self::Bare => return READINGS.into(),
            Self::Searched => return [READINGS, SEARCH].concat(),
        };
        format!(
            "CREATE TABLE customer (id {key} NOT NULL PRIMARY KEY, email TEXT NOT NULL UNIQUE, name TEXT);
             CREATE TABLE purchase (id {key} NOT NULL PRIMARY KEY, customer {key} NOT NULL REFERENCES customer,
                                    at DATETIME NOT NULL, total REAL, note TEXT);
             CREATE INDEX purchase_by_customer ON purchase (customer);
             CREATE INDEX purchase_by_time ON purchase (at);"
        )
    }

    fn tables(self) -> &'static [&'static str] {
        match self {
            Self::Orm | Self::TextKeys => &["customer", "purchase"],
            Self::Bare | Self::Searched => &["reading"],
        }
    }

    /// What follows the rows in plain SQLite.
    fn ending(self) -> &'static str {
        match self {
            Self::Searched => "INSERT INTO search (search) VALUES ('rebuild'); COMMIT",
            Self::Orm | Self::TextKeys | Self::Bare => "COMMIT",
        }
    }

    fn build(self, file: &Path, rows: u64) -> Result<()> {
        let numbers = |count: u64| {
            format!(
                "WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < {count})"
            )
        };
        let rest = "datetime(1700000000 + abs(random() % 50000000), 'unixepoch'), abs(random() % 100000) / 100.0, \
                    'note ' || hex(randomblob(20))";
        let (customers, key) = match self {
            Self::TextKeys => (rows.div_ceil(20), "lower(hex(randomblob(16)))"),
            Self::Orm | Self::Bare | Self::Searched => (rows.div_ceil(20), "n"),
        };
        let inserts = match self {
            Self::Bare | Self::Searched => format!("{} INSERT INTO reading SELECT n, {rest} FROM n", numbers(rows)),
            Self::Orm | Self::TextKeys => format!(
                "{} INSERT INTO customer SELECT {key}, hex(randomblob(8)) || '@example.org', 'Customer ' || n FROM n;
                 {} INSERT INTO purchase
                 SELECT {key}, (SELECT id FROM customer WHERE rowid = 1 + n * 7919 % {customers}), {rest} FROM n",
                numbers(customers),
                numbers(rows - customers)
            ),
        };
        let setup = "PRAGMA cache_size = -500000; PRAGMA foreign_keys = OFF; BEGIN";
        let script = format!("{setup}; {} {inserts}; {}", self.schema(), self.ending());
        Ok(Connection::open(file)?.execute_batch(&script)?)
    }
}

/// The seconds that each way of copying took, in each round.
#[derive(Default)]
struct Times {
    import: Vec<f64>,
    /// Of the import, until the rows were on the device.
    local: Vec<f64>,
    checked: Vec<f64>,
    unchecked: Vec<f64>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    ensure!(
        arguments.rounds > 0 && arguments.rows > 1,
        "it needs a round and two rows"
    );
    let shapes = Some(&arguments.shapes[..]).filter(|it| !it.is_empty());
    for &shape in shapes.unwrap_or(TableShape::value_variants()) {
        println!("{shape:?}, {} rows", arguments.rows);
        measure(shape, arguments)?;
    }
    Ok(())
}

fn measure(shape: TableShape, arguments: &Arguments) -> Result<()> {
    let site = ImportSite::new(&arguments.scratch)?;
    let (source, folder) = (site.path("app.db"), site.path("founder"));
    shape.build(&source, arguments.rows)?;
    let (mut times, mut used) = (Times::default(), Used::default());
    for _ in 0..arguments.rounds {
        times.checked.push(copy_plainly(shape, &site, true)?);
        times.unchecked.push(copy_plainly(shape, &site, false)?);
        let _ = std::fs::remove_dir_all(&folder);
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["import-once", &site.relay.url])
            .args([&source, &folder]);
        let started = Instant::now();
        let output = command
            .args(arguments.encrypt.then_some("--encrypt"))
            .output()?;
        times.import.push(started.elapsed().as_secs_f64());
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        let local;
        (local, used) = serde_json::from_slice(&output.stdout)?;
        times.local.push(local);
    }
    let (import, plain_mb) = (median(times.import), megabytes(&source)?);
    println!(
        "  import: {import:.2} s, of which {:.2} s before the upload; {:.1} s of processor time, {:.0} MB of memory",
        median(times.local),
        used.cpu_seconds,
        used.peak_mb
    );
    for (name, times) in [("on", times.checked), ("off", times.unchecked)] {
        let plain = median(times);
        println!(
            "  plain SQLite, foreign keys {name}: {plain:.2} s, ratio {:.1}",
            import / plain
        );
    }
    let founder_mb = megabytes(&folder)?;

    let founder = Device::open(&folder, options(arguments.encrypt))?;
    let started = Instant::now();
    let joiner = site.link(&founder, "joiner", options(arguments.encrypt))?;
    println!(
        "  a second device joins: {:.2} s",
        started.elapsed().as_secs_f64()
    );
    let digests = |device: &Device| -> Result<Vec<_>> {
        Ok(device
            .status()?
            .audiences
            .into_values()
            .map(|it| it.digest)
            .collect())
    };
    ensure!(
        digests(&founder)? == digests(&joiner)?,
        "the two devices differ"
    );
    drop(joiner);
    println!(
        "  size: {plain_mb:.0} MB plain, ratio {:.2} on the founder and {:.2} on the second device",
        founder_mb / plain_mb,
        megabytes(&site.path("joiner"))? / plain_mb
    );
    if arguments.as_writes {
        insert_as_writes(shape, &site, arguments.encrypt)?;
    }
    Ok(())
}

pub fn once(order: &ImportOrder) -> Result<()> {
    let (started, new) = (Instant::now(), new_store(&order.relay, ""));
    let device = Device::prepare_import(
        &order.folder,
        &new,
        &order.from,
        options(order.encrypt),
        |_| {},
    )?;
    let local = started.elapsed().as_secs_f64();
    device.sync(None)?;
    println!(
        "{}",
        serde_json::to_string(&(local, Used::by_this_process()?))?
    );
    Ok(())
}

/// `INSERT … SELECT` into the same schema, in one durable transaction. With foreign keys off, SQLite
/// copies the records of tables and indexes in order, without looking at their values.
fn copy_plainly(shape: TableShape, site: &ImportSite, checks_references: bool) -> Result<f64> {
    let (started, file) = (Instant::now(), site.path("copy.db"));
    let connection = Connection::open(&file)?;
    connection.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -16384",
    )?;
    connection.pragma_update(None, "foreign_keys", checks_references)?;
    connection.execute(
        "ATTACH ? AS source",
        [site.path("app.db").to_string_lossy()],
    )?;
    connection.execute_batch(&format!("BEGIN; {}", shape.schema()))?;
    for table in shape.tables() {
        connection.execute(
            &format!("INSERT INTO main.{table} SELECT * FROM source.{table}"),
            [],
        )?;
    }
    connection.execute_batch(shape.ending())?;
    drop(connection);
    let seconds = started.elapsed().as_secs_f64();
    std::fs::remove_file(file)?;
    Ok(seconds)
}

/// Large writes in the order of their keys, through the fold, while the device syncs.
fn insert_as_writes(shape: TableShape, site: &ImportSite, encrypt: bool) -> Result<()> {
    let (started, new) = (Instant::now(), new_store(&site.relay.url, &shape.schema()));
    let device = Device::create(&site.path("writer"), &new, options(encrypt))?;
    let (following, source) = (device.follow(), Connection::open(site.path("app.db"))?);
    for table in shape.tables() {
        let mut select = source.prepare(&format!("SELECT * FROM {table} ORDER BY id"))?;
        let (columns, mut values) = (select.column_count(), Vec::new());
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            for column in 0..columns {
                values.push(match row.get_ref(column)? {
                    ValueRef::Integer(integer) => integer.into(),
                    ValueRef::Real(real) => real.into(),
                    other => Value::from(other.as_str()?),
                });
            }
            if values.len() == ROWS_A_WRITE * columns {
                write(&device, table, columns, &std::mem::take(&mut values))?;
            }
        }
        write(&device, table, columns, &values)?;
    }
    device.sync(None)?;
    drop(following);
    println!("  as writes: {:.1} s", started.elapsed().as_secs_f64());
    let started = Instant::now();
    site.link(&device, "reader", options(encrypt))?;
    println!(
        "  a second device replays them: {:.1} s",
        started.elapsed().as_secs_f64()
    );
    Ok(())
}

fn write(device: &Device, table: &str, columns: usize, values: &[Value]) -> Result<()> {
    let row = format!("({})", vec!["?"; columns].join(", "));
    device.transaction(|transaction| {
        for values in values.chunks(ROWS_A_STATEMENT * columns) {
            let rows = vec![&*row; values.len() / columns].join(", ");
            transaction.execute(&format!("INSERT INTO {table} VALUES {rows}"), values)?;
        }
        Ok::<_, circlestore::Error>(())
    })?;
    Ok(())
}

fn median(mut times: Vec<f64>) -> f64 {
    times.sort_by(f64::total_cmp);
    times[times.len() / 2]
}
