//! Waiting for other people's transactions before a [change of type](super::retyping).

use std::{thread, time::Duration};

use tokio_postgres::error::SqlState;

use super::server::Server;
use crate::Result;

const FIRST_LOCK_TIMEOUT_MS: i32 = 500;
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

/// Waits for those that are held now. A later one has the copy's last commit.
pub fn wait_for_snapshots(server: &Server) -> Result<()> {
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

/// New readers of the table queue behind this, so it lets them pass now and then. It waits twice as long each time,
/// and so in the end outlasts the longest of them.
pub fn lock(server: &Server, table: &str) -> Result<()> {
    let (lock, busy) = (format!("LOCK {table}"), [SqlState::LOCK_NOT_AVAILABLE]);
    let mut timeout = FIRST_LOCK_TIMEOUT_MS;
    loop {
        server.script(&format!("SET LOCAL lock_timeout = {timeout}"))?;
        if server.attempt(&lock, &[], &busy)?.is_none() {
            return server.script("SET LOCAL lock_timeout = 0");
        }
        server.check_stop()?;
        thread::sleep(PAUSE);
        timeout = timeout.saturating_mul(2);
    }
}
