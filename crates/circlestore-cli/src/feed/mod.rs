//! `feed`: a consumer's confirmed changes, printed or kept in PostgreSQL.

mod following;
mod postgres;
mod printing;

use std::{path::PathBuf, time::Duration};

use circlestore::{Device, Error};
use clap::ArgGroup;
use serde_json::json;

pub use self::postgres::PostgresError;
use crate::{Output, Result, arguments::seconds, output::printable};

#[derive(clap::Args)]
#[command(group(ArgGroup::new("staying").args(["follow", "postgres"]).multiple(true)))]
pub struct FeedArguments {
    /// The consumer; a new one starts with the schema and all rows
    name: String,
    /// First say that the batch with this cursor has been handled, and all before it
    #[arg(long, value_name = "CURSOR", conflicts_with = "postgres")]
    ack: Option<String>,
    /// Stay on, sync, and print each batch as it comes
    #[arg(long)]
    follow: bool,
    /// Print no more than so many batches
    #[arg(long, value_name = "N", conflicts_with = "postgres")]
    limit: Option<usize>,
    /// Stay on, sync, and keep a copy of the rows in this PostgreSQL; the password may be in PGPASSWORD
    #[arg(long, value_name = "URL")]
    postgres: Option<String>,
    /// The PEM certificate of PostgreSQL's authority, for TLS
    #[arg(long, value_name = "FILE", requires = "postgres")]
    postgres_ca: Option<PathBuf>,
    /// With --postgres: sync once, bring the copy up to date, and stop
    #[arg(long, requires = "postgres", conflicts_with_all = ["follow", "timeout"])]
    once: bool,
    /// With --follow or --postgres: stop after this long
    #[arg(long, value_name = "SECONDS", value_parser = seconds, requires = "staying")]
    timeout: Option<Duration>,
    /// Keep this much of unacknowledged changes, in place of 256 MiB; beyond it the consumer starts again
    #[arg(long, value_name = "BYTES")]
    bound: Option<u64>,
    /// Remove the consumer, and all that is recorded for it
    #[arg(long, conflicts_with_all = ["ack", "staying", "limit", "bound"])]
    drop: bool,
}

pub fn run(device: &Device, arguments: &FeedArguments, output: Output) -> Result<()> {
    let name = &arguments.name;
    if arguments.drop {
        let dropped = device.drop_feed(name)?;
        let outcome = if dropped {
            "Dropped the"
        } else {
            "There is no"
        };
        let text = format_args!("{outcome} consumer {}.", printable(name));
        return output.reply(json!({ "dropped": dropped }), text);
    }
    if let Some(cursor) = &arguments.ack {
        device.ack_feed(name, cursor.parse().map_err(Error::Rows)?)?;
    }
    if let Some(bytes) = arguments.bound {
        device.set_feed_bound(name, bytes)?;
    }
    let limit = arguments.limit.unwrap_or(usize::MAX);
    match &arguments.postgres {
        Some(url) => postgres::run(device, url, arguments, output),
        None if arguments.follow => {
            printing::follow(device, name, limit, arguments.timeout, output)
        }
        None => printing::list(device, name, limit, output),
    }
}
