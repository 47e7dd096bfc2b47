//! Live queries. After a commit, those that read a changed table run again, all on one snapshot,
//! and those whose answer differs are told. A rebase takes rows off and puts them back inside one
//! transaction, so none sees that.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicUsize, Ordering},
};

use circlestore_rows::{ResultSet, TableSet, Value};
use parking_lot::Mutex;

use super::turn::Turn;
use crate::{
    Device, Error, Result,
    storage::{
        Database,
        old_copy::{following, statements},
    },
};

type RowsCallback = dyn Fn(Result<&ResultSet, &Error>) + Send + Sync;

/// Keeps a live query running. Dropping it ends the calls, though one that has begun on another
/// thread goes on.
#[must_use = "the query stops when this is dropped"]
pub struct Watch(#[allow(dead_code, reason = "held for its lifetime")] Arc<LiveQuery>);

/// Keeps a device's live queries from running again until it is dropped.
#[must_use = "the pause ends when this is dropped"]
pub struct WatchPause(Device);

impl Drop for WatchPause {
    fn drop(&mut self) {
        self.0.0.watches.pauses.fetch_sub(1, Ordering::SeqCst);
        self.0.refresh_watches();
    }
}

struct LiveQuery {
    sql: String,
    parameters: Vec<Value>,
    callback: Box<RowsCallback>,
    latest: Mutex<Option<QueryRun>>,
}

/// One run of a live query.
struct QueryRun {
    answer: Arc<Result<ResultSet>>,
    reads: TableSet,
}

#[derive(Default)]
pub(crate) struct Watches {
    queries: Mutex<Vec<Weak<LiveQuery>>>,
    turn: Turn,
    pauses: AtomicUsize,
}

impl Device {
    /// Calls `callback` with the rows of one query, now and whenever they have changed, until the
    /// result is dropped.
    ///
    /// It never sees part of a write. Changes in quick succession may come as one. It runs on a
    /// thread that has just committed, never on two at once, and may use the device, though not
    /// wait for it to sync. If the query stops working, as while the store loads, the callback gets
    /// the error once, and rows again when there are some.
    ///
    /// ```no_run
    /// # let device = circlestore::Device::open("ada".as_ref(), Default::default())?;
    /// let _watch = device.watch("SELECT body FROM note ORDER BY id", &[], |notes| println!("{notes:?}"))?;
    /// # Ok::<(), circlestore::Error>(())
    /// ```
    pub fn watch(
        &self,
        sql: &str,
        parameters: &[Value],
        callback: impl Fn(Result<&ResultSet, &Error>) + Send + Sync + 'static,
    ) -> Result<Watch> {
        self.lock().read(|database| {
            statements::read(database, sql, |rows| Ok(rows.check_query(sql, parameters)?))
        })?;
        let query = Arc::new(LiveQuery {
            sql: sql.to_owned(),
            parameters: parameters.to_vec(),
            callback: Box::new(callback),
            latest: Mutex::default(),
        });
        self.0.watches.queries.lock().push(Arc::downgrade(&query));
        self.watch_other_processes();
        self.refresh_watches();
        Ok(Watch(query))
    }

    /// Lets a burst of commits cost one run of each live query, when the result is dropped. No transaction may be
    /// open on this thread then.
    pub fn pause_watches(&self) -> WatchPause {
        self.0.watches.pauses.fetch_add(1, Ordering::SeqCst);
        WatchPause(self.clone())
    }

    /// Must be called with no lock held.
    pub(crate) fn refresh_watches(&self) {
        let is_paused = self.0.watches.pauses.load(Ordering::SeqCst) > 0;
        if is_paused || self.0.watches.queries.lock().is_empty() {
            return;
        }
        self.0.watches.turn.run(|| {
            let mut news = self.run_stale_queries();
            // An error is news only once, so an index that can never be filled is tried only once.
            for (query, answer) in &mut news {
                if answer
                    .as_ref()
                    .as_ref()
                    .is_err_and(Error::is_for_lack_of_indexing)
                    && let Some(query) = query.upgrade()
                {
                    *answer = Arc::new(self.query(&query.sql, &query.parameters));
                    query.keep(answer.clone(), TableSet::All);
                }
            }
            for (query, answer) in news {
                query
                    .upgrade()
                    .iter()
                    .for_each(|query| (query.callback)(answer.as_ref().as_ref()));
            }
        });
    }

    fn run_stale_queries(&self) -> Vec<(Weak<LiveQuery>, Arc<Result<ResultSet>>)> {
        let (queries, mut news) = (self.0.watches.alive(), Vec::new());
        let mut database = self.lock();
        let caught_up = following::catch_up(&mut database);
        let read = database.read(|database| {
            caught_up?;
            let changed = statements::take_changed_tables(database)?;
            for query in &queries {
                news.extend(
                    query
                        .refresh(database, &changed)
                        .map(|it| (Arc::downgrade(query), it)),
                );
            }
            Ok(())
        });
        if queries.is_empty() || read.is_err() {
            database.rows().ignore_changes();
        }
        if let Err(error) = read {
            let answer = Arc::new(Err(error));
            let failed = queries
                .iter()
                .filter(|query| query.keep(answer.clone(), TableSet::All));
            news.extend(failed.map(|query| (Arc::downgrade(query), answer.clone())));
        }
        news
    }
}

impl Watches {
    fn alive(&self) -> Vec<Arc<LiveQuery>> {
        let mut queries = self.queries.lock();
        queries.retain(|query| query.strong_count() > 0);
        queries.iter().filter_map(Weak::upgrade).collect()
    }
}

impl LiveQuery {
    /// Runs it again if it has to, and returns its answer if that is news.
    fn refresh(
        &self,
        database: &mut Database,
        changed: &TableSet,
    ) -> Option<Arc<Result<ResultSet>>> {
        let known = match &*self.latest.lock() {
            Some(run) if !run.reads.is_affected_by(changed) => return None,
            // The schema may have changed with everything else.
            Some(run) if *changed != TableSet::All && run.reads != TableSet::All => {
                Some(run.reads.clone())
            }
            _ => None,
        };
        let mut reads = None;
        let answer = Arc::new(statements::answer(database, &self.sql, |rows| {
            reads = known.or_else(|| rows.tables_read_by(&self.sql).ok());
            rows.query(&self.sql, &self.parameters)
        }));
        let reads = reads.filter(|_| answer.is_ok()).unwrap_or(TableSet::All);
        self.keep(answer.clone(), reads).then_some(answer)
    }

    /// Returns whether the answer differs from the one before.
    fn keep(&self, answer: Arc<Result<ResultSet>>, reads: TableSet) -> bool {
        let before = self.latest.lock().replace(QueryRun {
            answer: answer.clone(),
            reads,
        });
        before.is_none_or(|before| match (&*before.answer, &*answer) {
            (Ok(before), Ok(now)) => before != now,
            (Err(before), Err(now)) => before.name() != now.name(),
            _ => true,
        })
    }
}
