//! Applying the feed over one connection: transactions, and starting again.
//!
//! Each transaction goes on from the cursor that it finds in PostgreSQL, since a restore can change that at
//! any time. It commits only at the end of the feed. Before that, the rows may be in a state that the
//! device never had: audiences are replaced one by one, and waiting batches lack what has been dropped.

use std::{
    thread,
    time::{Duration, Instant},
};

use circlestore::{Audience, Device, Error, FeedBatch, FeedCursor, FeedKind, FeedQuery, Value};
use circlestore_rows::Error::UnknownCursor;

use super::{
    PostgresError,
    layout::Layout,
    oversize,
    retired::RetiredCopy,
    retyping::Retyping,
    rows::NetChanges,
    server::Server,
    stored::{self, STATE, StoredCopy},
};
use crate::{CommandFailure, Output, Result, feed::following::Step, output::counted};

const PAUSE_BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// A copy is made again only once nobody has changed it for this long. Until then a restore may be under
/// way, or another device may be keeping it.
const QUIET_BEFORE_STARTING_AGAIN: Duration = Duration::from_secs(3);
const PATIENCE_WITH_A_RESTORE: Duration = Duration::from_secs(30);

pub struct PostgresCopy {
    server: Server,
    transaction: Option<Transaction>,
    /// The cursor of its last commit.
    acknowledged: Option<FeedCursor>,
    /// A copy from which the device cannot go on, and since when it has been just so.
    unusable: Option<(StoredCopy, Instant)>,
    committed: usize,
    /// Those for which tries of the next commit have been undone.
    widenings: Vec<Retyping>,
    retired: RetiredCopy,
    /// The tables that lack [oversize] rows, as of its last commit.
    pub incomplete: Option<String>,
}

struct Transaction {
    layout: Layout,
    /// Of the last batch that PostgreSQL has.
    cursor: Option<FeedCursor>,
    /// Of the last batch that this transaction has applied.
    position: Option<i64>,
    changes: usize,
}

impl PostgresCopy {
    pub fn new(server: Server) -> Self {
        Self {
            server,
            transaction: None,
            acknowledged: None,
            unusable: None,
            committed: 0,
            widenings: Vec::new(),
            retired: RetiredCopy::default(),
            incomplete: None,
        }
    }

    /// Applies one page of the feed. After a failure this must be dropped.
    pub fn step(&mut self, device: &Device, name: &str, output: Output) -> Result<Step> {
        if self.transaction.is_none() {
            self.server.begin()?;
            self.transaction = self.resume(device, name, output)?;
        }
        let Some(mut transaction) = self.transaction.take() else {
            self.server.script("ROLLBACK")?;
            thread::sleep(PAUSE_BETWEEN_LOOKS);
            return Ok(Step::More);
        };
        if transaction.must_finish_a_conversion() {
            (transaction.layout).finish_a_conversion(&self.server, output)?;
            stored::save_layout(&self.server, &transaction.layout)?;
            self.server.script("COMMIT")?;
            return Ok(Step::More);
        }
        let query = FeedQuery {
            after: transaction.cursor,
            limit: None,
        };
        if transaction.cursor.is_none() {
            self.retired.unchecked = None;
        }
        let (mut page, retired) =
            device.feed_with_retired_rows(name, query, self.retired.unchecked.as_ref())?;
        if page.batches.iter().any(|it| it.kind == FeedKind::Schema) {
            self.retired.unchecked = None;
        } else if let Some(unchecked) = &mut self.retired.unchecked {
            unchecked.extend(page.batches.iter().flat_map(FeedBatch::audiences));
        }
        match transaction.apply(&self.server, page.batches, &page.loading, &self.widenings) {
            Err(CommandFailure::Postgres(PostgresError::MustWiden(widening))) => {
                return self.widen_instead(widening, output).map(|()| Step::More);
            }
            outcome => outcome?,
        }
        page.more = page.more
            || !(self.retired).bring_level(
                (&self.server, device),
                retired,
                &page.loading,
                output,
            )?;
        let is_converting = transaction.layout.is_converting();
        match transaction.cursor.filter(|_| !page.more) {
            Some(cursor) => self.commit(transaction, cursor, device, name)?,
            None => self.transaction = Some(transaction),
        }
        Ok(if page.more || is_converting {
            Step::More
        } else {
            Step::CaughtUp
        })
    }

    /// Undoes the transaction, and commits only this. The next one reads the same batches again.
    fn widen_instead(&mut self, widening: Retyping, output: Output) -> Result<()> {
        self.widenings.push(widening);
        self.server.script("ROLLBACK")?;
        self.server.begin()?;
        if self.take_lock()? {
            widening.widen_alone(&self.server, output)?;
        }
        self.server.script("COMMIT")
    }

    /// Keeps other processes from changing the copy during this transaction, unless one is doing so.
    fn take_lock(&self) -> Result<bool> {
        let lock = "SELECT pg_try_advisory_xact_lock(hashtext($1), hashtext($2))";
        Ok(self.server.query(lock, &[&STATE, &self.server.schema()])?[0].get(0))
    }

    /// Whether some archive's rows could not be copied.
    pub fn lacks_archives(&self) -> bool {
        !self.retired.lacking.is_empty()
    }

    /// How many changes have been committed since the last call.
    pub fn take_committed(&mut self) -> usize {
        std::mem::take(&mut self.committed)
    }

    /// What it is busy with, for a person.
    pub fn activity(&self, committed: usize) -> String {
        match &self.transaction {
            None => "Waiting for another process that keeps or restores this copy.".into(),
            Some(it) => format!("{} so far.", counted(committed + it.changes, "change")),
        }
    }

    /// Goes on from the stored cursor if the device can, and otherwise starts again. `None` means that
    /// someone else may be at work on the copy.
    fn resume(
        &mut self,
        device: &Device,
        name: &str,
        output: Output,
    ) -> Result<Option<Transaction>> {
        if !self.take_lock()? {
            return Ok(None);
        }
        let mut found = StoredCopy::read(&self.server, name, device.store())?;
        if found.unfinished.is_some() || !can_go_on(device, name, found.cursor)? {
            let has_seen_a_copy = self.acknowledged.is_some() || self.unusable.is_some();
            if has_seen_a_copy || found != StoredCopy::default() {
                if !self.has_settled(&found)? {
                    return Ok(None);
                }
                output.hint(
                    "PostgreSQL is not where this consumer left it, so all rows are copied again.",
                );
            }
            stored::create(&self.server, name, device.store())?;
            renew_consumer(device, name)?;
            // Without the row that names this store, such tables could be another store's.
            if found.updated_at.is_some() {
                found.layout.look_again(&self.server)?;
            }
            for table in &found.layout.0 {
                table.empty(&self.server)?;
            }
            oversize::empty(&self.server)?;
            found.cursor = None;
        }
        self.unusable = None;
        Ok(Some(Transaction {
            layout: found.layout,
            cursor: found.cursor,
            position: None,
            changes: 0,
        }))
    }

    fn has_settled(&mut self, found: &StoredCopy) -> Result<bool> {
        self.unusable.take_if(|(before, _)| before != found);
        let (_, since) = (self.unusable).get_or_insert_with(|| (found.clone(), Instant::now()));
        match &found.unfinished {
            None => Ok(since.elapsed() >= QUIET_BEFORE_STARTING_AGAIN),
            Some(_) if since.elapsed() < PATIENCE_WITH_A_RESTORE => Ok(false),
            Some(table) => Err(PostgresError::Refused(format!(
                "{table} lacks its primary key (let a restore finish, or drop that table)"
            ))
            .into()),
        }
    }

    fn commit(
        &mut self,
        mut transaction: Transaction,
        cursor: FeedCursor,
        device: &Device,
        name: &str,
    ) -> Result<()> {
        match transaction.position {
            Some(position) => {
                transaction.layout.drop_departed(&self.server)?;
                stored::save(&self.server, cursor, position, &transaction.layout)?;
            }
            None => stored::touch(&self.server)?,
        }
        self.incomplete = oversize::tables_lacking_rows(&self.server, &transaction.layout.0)?;
        self.server.script("COMMIT")?;
        self.committed += transaction.changes;
        self.widenings.clear();
        if self.acknowledged.replace(cursor) == Some(cursor) {
            return Ok(());
        }
        match device.ack_feed(name, cursor) {
            // Another process has gone further since the commit.
            Err(Error::Rows(UnknownCursor)) => Ok(()),
            outcome => Ok(outcome?),
        }
    }
}

impl Transaction {
    /// Whether the last commit has left one, and this transaction has yet to change a row.
    fn must_finish_a_conversion(&self) -> bool {
        self.cursor.is_some() && self.position.is_none() && self.layout.is_converting()
    }

    fn apply(
        &mut self,
        server: &Server,
        batches: Vec<FeedBatch>,
        loading: &[Audience],
        widenings: &[Retyping],
    ) -> Result<()> {
        let mut net = NetChanges::default();
        for batch in batches {
            match batch.kind {
                FeedKind::Schema => {
                    net.write(server, &mut self.layout)?;
                    self.layout.follow(server, &batch, widenings)?;
                }
                FeedKind::Replace { audience, .. } | FeedKind::Hidden(audience) => {
                    net.clear(audience)
                }
                FeedKind::Write { .. } | FeedKind::Continued { .. } => {}
            }
            self.changes += batch.changes.len();
            batch.changes.into_iter().for_each(|change| net.add(change));
            self.cursor = Some(batch.cursor);
            self.position = Some(batch.position.0.cast_signed());
        }
        // The device hides them too. Their old rows would show half of each write that spans them and the store.
        if self.position.is_some() {
            loading.iter().for_each(|it| net.clear(*it));
        }
        net.write(server, &mut self.layout)
    }
}

fn can_go_on(device: &Device, name: &str, after: Option<FeedCursor>) -> Result<bool> {
    if after.is_none() {
        return Ok(false);
    }
    let limit = Some(0);
    match device.feed(name, FeedQuery { after, limit }) {
        Err(Error::Rows(UnknownCursor)) => Ok(false),
        outcome => Ok(outcome.map(|_| true)?),
    }
}

/// Has the consumer start with all rows, and keeps its bound.
fn renew_consumer(device: &Device, name: &str) -> Result<()> {
    let select = "SELECT bound FROM circlestore_feeds WHERE name = ?";
    let bound = device.query(select, &[name.into()])?.rows.concat();
    device.drop_feed(name)?;
    if let [Value::Integer(bytes)] = bound[..] {
        device.set_feed_bound(name, bytes.cast_unsigned())?;
    }
    Ok(())
}
