//! `feed --postgres`: a copy of the device's confirmed rows in PostgreSQL.
//!
//! The consumer's cursor is stored there, in the transaction that changes the rows, and is acknowledged
//! afterwards. So each change takes effect exactly once, wherever either side is killed.
//!
//! | module | what it knows |
//! | --- | --- |
//! | `copy` | transactions, and starting again |
//! | `stored` | the cursor and the list of tables, in PostgreSQL |
//! | `rows` | turning many changes into a few statements |
//! | `oversize` | the rows that do not fit their table |
//! | `retired` | the rows that have gone to archives |
//! | `layout` | tables' and columns' names, and following a migration |
//! | `values` | SQLite's values in PostgreSQL's types |
//! | `retyping`, `readers` | changing a column's type while others read it |
//! | `server` | the connection |

mod copy;
mod layout;
mod oversize;
mod readers;
mod retired;
mod retyping;
mod rows;
mod server;
mod stored;
mod values;

use std::{
    thread,
    time::{Duration, Instant},
};

use circlestore::{Device, Error};
use serde_json::json;

use self::{copy::PostgresCopy, retyping::Retyping, server::Address};
use super::{
    FeedArguments,
    following::{FeedFollower, Step, warn},
};
use crate::{CommandFailure, Output, Result, output::counted, progress, signals::StopSignal};

const PAUSE_BEFORE_RECONNECTING: Duration = Duration::from_millis(250);
/// How often in a row the copy may fail on a server that it can connect to.
const MOST_FAILURES: u32 = 10;
const TIME_BETWEEN_REPORTS: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum PostgresError {
    #[error("cannot reach PostgreSQL: {0}; nothing is lost, and the copy goes on from where it is")]
    Unreachable(String),
    #[error("PostgreSQL refuses: {0}; nothing is lost, so put that right and run this again")]
    Refused(String),
    #[error(
        "PostgreSQL is not on this machine, and the rows would travel in the clear; give --postgres-ca, or put \
         sslmode=disable in the URL"
    )]
    Insecure,
    #[error(
        "this PostgreSQL schema holds the copy of the consumer {name:?} of the store {store}; use that name, or \
         another database, or add options=-csearch_path%3DSCHEMA to the URL"
    )]
    OtherCopy { name: String, store: String },
    #[error("some rows of {0} are too large for that table or one of its indexes, and are in {table} instead; all else is up to date", table = oversize::OVERSIZE)]
    Incomplete(String),
    #[error("{table} lacks the rows of some archives, whose files cannot be read; all else is up to date, and the next run tries again", table = retired::RETIRED)]
    LacksArchives,
    /// The transaction must be undone, and made again after this.
    #[error("a column must become {}", .0.to.sql())]
    MustWiden(Retyping),
}

impl PostgresError {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Unreachable(_) => "PostgresUnreachable",
            Self::Refused(_)
            | Self::MustWiden(_)
            | Self::Insecure
            | Self::OtherCopy { .. }
            | Self::LacksArchives
            | Self::Incomplete(_) => "PostgresUnusable",
        }
    }
}

/// A copy, through any number of connections.
struct Copier<'a> {
    device: &'a Device,
    name: &'a str,
    address: Address,
    output: Output,
    copy: Option<PostgresCopy>,
    /// Since it was last up to date. A failure to connect does not count.
    failures: u32,
    changes: usize,
    reported_at: Instant,
}

pub fn run(device: &Device, url: &str, arguments: &FeedArguments, output: Output) -> Result<()> {
    let mut copier = Copier {
        device,
        name: &arguments.name,
        address: Address::parse(url, arguments.postgres_ca.clone())?,
        output,
        copy: None,
        failures: 0,
        changes: 0,
        reported_at: Instant::now(),
    };
    let stop = (!arguments.once).then(|| StopSignal::after(arguments.timeout));
    copier.address.stop = stop.transpose()?;
    // A first connection that fails is more likely a mistake than an outage.
    copier.copy = Some(copier.connect()?);
    if let Some(stop) = copier.address.stop.clone() {
        let follower = FeedFollower::start(device, &arguments.name, stop, output)?;
        follower.run(device, || copier.step_or_wait())?;
    } else {
        let synced = progress::sync(device, None);
        // The copy must lose its rows when the device does.
        if let Ok(()) | Err(Error::Suspended) = synced {
            while copier.step()? == Step::More {}
        }
        synced?;
        if copier
            .copy
            .as_ref()
            .is_some_and(PostgresCopy::lacks_archives)
        {
            return Err(PostgresError::LacksArchives.into());
        } else if let Some(tables) = copier.copy.and_then(|it| it.incomplete) {
            return Err(PostgresError::Incomplete(tables).into());
        }
    }
    let text = format_args!("Copied {}.", counted(copier.changes, "change"));
    output.reply(json!({ "changes": copier.changes }), text)
}

impl Copier<'_> {
    fn connect(&self) -> Result<PostgresCopy> {
        Ok(PostgresCopy::new(self.address.connect()?))
    }

    /// After a failure the connection is gone, and its transaction with it.
    fn step(&mut self) -> Result<Step> {
        let mut copy = self.copy.take().map_or_else(|| self.connect(), Ok)?;
        let step = copy.step(self.device, self.name, self.output);
        let step = step.inspect_err(|_| self.failures += 1)?;
        if step == Step::CaughtUp {
            self.failures = 0;
        }
        self.changes += copy.take_committed();
        if step == Step::More && self.reported_at.elapsed() >= TIME_BETWEEN_REPORTS {
            self.reported_at = Instant::now();
            self.output.hint(copy.activity(self.changes));
        }
        self.copy = Some(copy);
        Ok(step)
    }

    fn step_or_wait(&mut self) -> Result<Step> {
        let was_connected = self.copy.is_some();
        let incomplete = |it: &Self| it.copy.as_ref()?.incomplete.clone();
        let before = incomplete(self);
        match self.step() {
            Err(CommandFailure::Postgres(PostgresError::Unreachable(why)))
                if self.failures >= MOST_FAILURES =>
            {
                Err(PostgresError::Refused(format!("{why}, {MOST_FAILURES} times in a row")).into())
            }
            Err(CommandFailure::Postgres(error @ PostgresError::Unreachable(_))) => {
                if was_connected {
                    warn(error.name(), error, self.output);
                }
                thread::sleep(PAUSE_BEFORE_RECONNECTING * self.failures.max(1));
                Ok(Step::More)
            }
            // An archive must be fetched before the copy can go on.
            Err(failure) if matches!(failure.name(), "RelayUnreachable" | "SyncTimeout") => {
                self.failures = 0;
                thread::sleep(PAUSE_BEFORE_RECONNECTING);
                Ok(Step::More)
            }
            outcome => {
                if let Some(tables) = incomplete(self).filter(|it| before.as_ref() != Some(it)) {
                    let error = PostgresError::Incomplete(tables);
                    warn(error.name(), error, self.output);
                }
                outcome
            }
        }
    }
}
