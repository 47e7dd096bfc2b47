//! The size of a device's folder beside plain SQLite's file, for each kind of table and size of row.
//!
//! The writer makes all its writes offline, so that its outbox holds every row at once. It then
//! syncs, and a second device joins. Plain SQLite is given the same schema and statements.

use std::path::PathBuf;

use anyhow::Result;
use circlestore::Device;
use rusqlite::Connection;

use super::{ImportSite, megabytes, new_store, options};

const BYTES_A_WRITE: usize = 1 << 20;
const CIRCLE: &str = "circle TEXT NOT NULL REFERENCES circlestore_circles";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The bytes of text in each row
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "100,1200,3000,6000,10000"
    )]
    row_bytes: Vec<usize>,
    /// How many writes there are, each of about a megabyte
    #[arg(long, default_value_t = 20)]
    writes: usize,
    /// Gives the devices' folders a key; plain SQLite stays plain
    #[arg(long)]
    encrypt: bool,
    /// Where to keep the databases
    #[arg(long, value_name = "DIR", default_value = ".")]
    scratch: PathBuf,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let in_circle = format!("{CIRCLE}, id TEXT NOT NULL, body TEXT, PRIMARY KEY (circle, id)");
    let tables = [
        (
            "integer key",
            "id INTEGER PRIMARY KEY, body TEXT".to_owned(),
        ),
        ("text key", "id TEXT PRIMARY KEY, body TEXT".to_owned()),
        (
            "uuid7() key",
            "id TEXT PRIMARY KEY DEFAULT (uuid7()), body TEXT".to_owned(),
        ),
        ("in a circle", in_circle),
    ];
    println!(
        "| table | bytes in a row | plain MB | writer | second device |\n| --- | --- | --- | --- | --- |"
    );
    for (name, columns) in &tables {
        for &bytes in &arguments.row_bytes {
            let [plain, writer, joiner] = measure(columns, bytes, arguments)?;
            let (writer, joiner) = (writer / plain, joiner / plain);
            println!("| {name} | {bytes} | {plain:.1} | {writer:.2} | {joiner:.2} |");
        }
    }
    Ok(())
}

/// The megabytes of plain SQLite, the writer and the second device.
fn measure(columns: &str, bytes: usize, arguments: &Arguments) -> Result<[f64; 3]> {
    let site = ImportSite::new(&arguments.scratch)?;
    let (schema, options) = (
        format!("CREATE TABLE note ({columns})"),
        options(arguments.encrypt),
    );
    let new = new_store(&site.relay.url, &schema);
    let writer = Device::create(&site.path("writer"), &new, options.clone())?;
    let circle = match columns.starts_with(CIRCLE) {
        true => format!("'{}', ", writer.create_circle("Team")?),
        false => String::new(),
    };
    writer.sync(None)?;
    let plain = Connection::open(site.path("plain.db"))?;
    let schema = schema.replace("uuid7()", "NULL");
    plain.execute_batch(&format!("PRAGMA foreign_keys = OFF; {schema}"))?;

    let rows = (BYTES_A_WRITE / (bytes + 64)).max(1);
    // Text keys have the length of a UUID and rise, as those of `uuid7()` do.
    let key = if columns.contains("id INTEGER") {
        "n"
    } else {
        "printf('%036d', n)"
    };
    for first in (0..arguments.writes).map(|write| write * rows) {
        let insert = format!(
            "WITH RECURSIVE n(n) AS (SELECT {first} + 1 UNION ALL SELECT n + 1 FROM n WHERE n < {first} + {rows})
             INSERT INTO note SELECT {circle}{key}, hex(randomblob({bytes} / 2)) FROM n"
        );
        writer.execute(&insert, &[])?;
        plain.execute_batch(&insert)?;
    }
    writer.sync(None)?;
    site.link(&writer, "joiner", options)?;
    drop((writer, plain));
    let size = |name| megabytes(&site.path(name));
    Ok([size("plain.db")?, size("writer")?, size("joiner")?])
}
