//! Waiting for other people's transactions before a change of type.
//!
//! That rewrites its table, which every older snapshot then finds empty. So it waits for the transactions that have a
//! snapshot, and for those that have read any of the copy's tables. A snapshot that is taken later, and before the
//! commit, is not protected: waiting for those too would never end in a busy database.

use std::{thread, time::Duration};

use tokio_postgres::error::SqlState;

use super::{layout::KEY_PREFIX, server::Server};
use crate::Result;

const PAUSE: Duration = Duration::from_millis(200);

/// Names each snapshot that someone holds in this database, and that is in `$1` unless that is NULL.
///
/// - A `READ COMMITTED` transaction changes or drops its `backend_xmin` with each statement.
/// - Autovacuum has no user, and other copies read none of these tables.
/// - Whoever waits for this transaction would never finish.
const SNAPSHOTS: &str = "SELECT snapshot FROM pg_catalog.pg_stat_activity JOIN pg_catalog.pg_locks USING (pid),
      concat_ws(' ', virtualxid, backend_xmin) AS snapshot
    WHERE datname = current_database() AND backend_xmin IS NOT NULL AND virtualxid = virtualtransaction
      AND usesysid IS NOT NULL AND application_name <> current_setting('application_name') AND pid <> pg_backend_pid()
      AND (snapshot = ANY ($1)) IS NOT FALSE AND pid NOT IN (
        WITH RECURSIVE behind (pid) AS (
          SELECT pg_backend_pid() UNION SELECT waiting.pid FROM behind, pg_catalog.pg_locks AS waiting
          WHERE NOT waiting.granted AND behind.pid = ANY (pg_blocking_pids(waiting.pid)))
        TABLE behind)";

pub fn wait_before_rewriting(server: &Server, table: &str) -> Result<()> {
    if is_first_rewrite_of_committed_rows(server, table)? {
        // A long report ends first, so that the snapshots from meanwhile count. They could not finish behind the locks.
        server.script("SAVEPOINT draining")?;
        lock_all_tables(server)?;
        server.script("ROLLBACK TO draining; RELEASE draining")?;
        wait_for_snapshots(server)?;
    }
    lock_all_tables(server)
}

/// Later ones hold the locks already. Older snapshots rightly find a table empty that this transaction has created.
fn is_first_rewrite_of_committed_rows(server: &Server, table: &str) -> Result<bool> {
    let select = "SELECT set_config('circlestore.has_rewritten', 'yes', true) FROM pg_catalog.pg_depend
        WHERE (classid, objid, refclassid) = ('pg_class'::regclass, to_regclass($1), 'pg_namespace'::regclass)
          AND xmin::text <> (txid_current() % 4294967296)::text
          AND current_setting('circlestore.has_rewritten', true) IS DISTINCT FROM 'yes'";
    Ok(!server.query(select, &[&table])?.is_empty())
}

fn wait_for_snapshots(server: &Server) -> Result<()> {
    let mut awaited: Option<Vec<String>> = None;
    loop {
        // PostgreSQL otherwise repeats its first answer until the transaction ends.
        server.script("SELECT pg_stat_clear_snapshot()")?;
        let left = server.query(SNAPSHOTS, &[&awaited])?;
        if left.is_empty() {
            return Ok(());
        }
        awaited = Some(left.iter().map(|row| row.get(0)).collect());
        server.check_stop()?;
        thread::sleep(PAUSE);
    }
}

/// It lets go of its locks before a reader that needs one of them would fail as deadlocked.
fn lock_all_tables(server: &Server) -> Result<()> {
    let tables = "SELECT string_agg(conrelid::regclass::text, ', ') FROM pg_catalog.pg_constraint
        WHERE connamespace = to_regnamespace($1) AND starts_with(conname, $2)";
    let Some(tables) =
        server.query(tables, &[&server.schema(), &KEY_PREFIX])?[0].get::<_, Option<String>>(0)
    else {
        return Ok(());
    };
    server.script("SET LOCAL lock_timeout = 500")?;
    let (lock, busy) = (format!("LOCK {tables}"), [SqlState::LOCK_NOT_AVAILABLE]);
    while server.attempt(&lock, &[], &busy)?.is_some() {
        server.check_stop()?;
        thread::sleep(PAUSE);
        // A reader that waits for an earlier step of this transaction will never finish. Only a wait
        // with no timeout lets PostgreSQL find that deadlock.
        server.script(
            "SELECT set_config('lock_timeout', '0', true) FROM pg_catalog.pg_locks
             WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))",
        )?;
    }
    server.script("SET LOCAL lock_timeout = 0")
}
