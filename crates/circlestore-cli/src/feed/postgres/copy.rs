//! Applying the feed over one connection: transactions, the stored cursor, and starting again.

use std::{thread, time::Duration};

use circlestore::{Device, Error, FeedBatch, FeedCursor, FeedKind, FeedQuery, StoreId};

use super::{PostgresError, layout::Layout, rows::NetChanges, server::Server};
use crate::{Output, Result, feed::following::Step, output::counted};

/// One row: whose copy this is, how far it has come, and its [`Layout`].
const STATE: &str = "circlestore_feed";
const PAUSE_FOR_THE_LOCK: Duration = Duration::from_millis(100);

pub struct PostgresCopy {
    server: Server,
    phase: Phase,
    layout: Layout,
    /// Of the last batch that has been applied, with its position.
    cursor: Option<FeedCursor>,
    position: i64,
    uncommitted: usize,
    committed: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Another process may be keeping this copy.
    AwaitingLock,
    /// One transaction replaces everything, so that no reader finds the tables empty.
    Starting,
    BetweenTransactions,
    InTransaction,
}

impl PostgresCopy {
    pub fn new(server: Server) -> Self {
        Self {
            server,
            phase: Phase::AwaitingLock,
            layout: Layout::default(),
            cursor: None,
            position: 0,
            uncommitted: 0,
            committed: 0,
        }
    }

    /// Applies one page of the feed. After a failure this must be dropped.
    pub fn step(&mut self, device: &Device, name: &str, output: Output) -> Result<Step> {
        if self.phase == Phase::AwaitingLock {
            let lock = "SELECT pg_try_advisory_lock(hashtext($1), hashtext($2))";
            if !self.server.query(lock, &[&STATE, &self.server.schema()])?[0].get::<_, bool>(0) {
                thread::sleep(PAUSE_FOR_THE_LOCK);
                return Ok(Step::More);
            }
            self.resume(device, name, output)?;
        }
        let query = FeedQuery {
            after: self.cursor,
            limit: None,
        };
        let page = device.feed(name, query)?;
        let is_partial = page.batches.last().is_some_and(|it| it.kind.is_partial());
        self.apply(page.batches)?;
        let is_whole = match self.phase {
            Phase::Starting => !page.more,
            Phase::InTransaction => !is_partial,
            Phase::AwaitingLock | Phase::BetweenTransactions => false,
        };
        if let Some(cursor) = self.cursor.filter(|_| is_whole) {
            self.commit(cursor)?;
            device.ack_feed(name, cursor)?;
        }
        Ok(if page.more {
            Step::More
        } else {
            Step::CaughtUp
        })
    }

    /// How many changes have been committed since the last call.
    pub fn take_committed(&mut self) -> usize {
        std::mem::take(&mut self.committed)
    }

    /// What it is busy with, for a person.
    pub fn activity(&self, committed: usize) -> String {
        match self.phase {
            Phase::AwaitingLock => "Waiting for another process that keeps this copy.".into(),
            _ => format!(
                "{} so far.",
                counted(committed + self.uncommitted, "change")
            ),
        }
    }

    /// Goes on from the stored cursor if the device can, and otherwise starts again.
    fn resume(&mut self, device: &Device, name: &str, output: Output) -> Result<()> {
        self.server.script("BEGIN")?;
        if let Some(cursor) = self.load_state(name, device.store())? {
            let query = FeedQuery {
                after: Some(cursor),
                limit: Some(0),
            };
            match device.feed(name, query) {
                Err(Error::Rows(circlestore_rows::Error::UnknownCursor)) => output.hint(
                    "PostgreSQL is not where this consumer left it, so all rows are copied again.",
                ),
                outcome => {
                    self.cursor = Some(cursor);
                    self.phase = Phase::InTransaction;
                    return Ok(outcome.map(drop)?);
                }
            }
        }
        device.drop_feed(name)?;
        self.phase = Phase::Starting;
        let mut paths = self.layout.0.iter().map(|it| it.path(&self.server));
        paths.try_for_each(|path| self.server.script(&format!("DELETE FROM {path}")))
    }

    fn load_state(&mut self, name: &str, store: StoreId) -> Result<Option<FeedCursor>> {
        let (server, store) = (&self.server, store.to_string());
        let state = format!("{}.{STATE}", server.schema());
        server.script(&format!(
            "CREATE TABLE IF NOT EXISTS {state} (name text PRIMARY KEY, store text NOT NULL, cursor text NOT NULL,
             position bigint NOT NULL, updated_at timestamptz NOT NULL, layout text NOT NULL)"
        ))?;
        let insert = format!(
            "INSERT INTO {state} SELECT $1, $2, '', 0, now(), '[]' WHERE NOT EXISTS (SELECT FROM {state})"
        );
        server.query(&insert, &[&name, &store])?;
        let select = format!("SELECT name, store, cursor, position, layout FROM {state}");
        let row = &server.query(&select, &[])?[0];
        if (row.get(0), row.get(1)) != (name, &*store) {
            let (name, store) = (row.get(0), row.get(1));
            return Err(PostgresError::OtherCopy { name, store }.into());
        }
        self.position = row.get(3);
        self.layout = serde_json::from_str(row.get(4)).map_err(|error| {
            PostgresError::Refused(format!("{STATE} has been edited ({error})"))
        })?;
        let is_whole = self.layout.forget_missing(server)?;
        Ok(row.get::<_, &str>(2).parse().ok().filter(|_| is_whole))
    }

    fn apply(&mut self, batches: Vec<FeedBatch>) -> Result<()> {
        if !batches.is_empty() && self.phase == Phase::BetweenTransactions {
            self.server.script("BEGIN")?;
            self.phase = Phase::InTransaction;
        }
        let mut net = NetChanges::default();
        for batch in batches {
            match batch.kind {
                FeedKind::Schema => {
                    net.write(&self.server, &mut self.layout)?;
                    self.layout.follow(&self.server, &batch.tables)?;
                }
                FeedKind::Replace { audience, .. } | FeedKind::Hidden(audience) => {
                    net.clear(audience)
                }
                FeedKind::Write { .. } | FeedKind::Continued { .. } => {}
            }
            self.uncommitted += batch.changes.len();
            batch.changes.into_iter().for_each(|change| net.add(change));
            self.cursor = Some(batch.cursor);
            self.position = batch.position.0.cast_signed();
        }
        net.write(&self.server, &mut self.layout)
    }

    fn commit(&mut self, cursor: FeedCursor) -> Result<()> {
        self.layout.finish_conversions(&self.server)?;
        let update = format!(
            "UPDATE {}.{STATE} SET cursor = $1, position = $2, updated_at = clock_timestamp(),
             layout = CASE layout WHEN $3 THEN layout ELSE $3 END",
            self.server.schema()
        );
        let layout = serde_json::json!(self.layout).to_string();
        (self.server).query(&update, &[&cursor.to_string(), &self.position, &layout])?;
        self.server.script("COMMIT")?;
        self.phase = Phase::BetweenTransactions;
        self.committed += std::mem::take(&mut self.uncommitted);
        Ok(())
    }
}
