//! A number in the database that rises with each durable commit.
//!
//! A write-ahead log that has been deleted looks like one that has been moved into the database. The files can tell the two
//! apart if they keep this number outside the log, and compare it with the one that they find.

use super::{Database, Sql};
use crate::Result;

const OTHER_COMMITS: &str = "commits that queued nothing";

/// How far a database's durable commits have got. A later one has a greater count.
///
/// An app's write is counted by its place in the outbox, and so writes no page for this.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommitCount {
    /// It comes first, since a device that starts afresh empties its outbox.
    pub(crate) other_commits: u64,
    pub(crate) last_seq: i64,
}

impl CommitCount {
    /// That of a database whose format has one.
    #[cfg(feature = "native")]
    pub(crate) fn of(connection: &rusqlite::Connection) -> Result<Self> {
        let sql = "SELECT max(coalesce((SELECT max(seq) FROM circlestore__queue), 0),
                              coalesce((SELECT max(seq) FROM circlestore__finished), 0))";
        let transaction = connection.unchecked_transaction()?;
        let seqs = transaction.select(sql, [], |row| row.get(0))?.into_iter();
        let dismissed = transaction.get(super::outbox::LAST_SEQ)?;
        Ok(Self {
            other_commits: transaction.get(OTHER_COMMITS)?.unwrap_or(0),
            last_seq: seqs.chain(dismissed).fold(0, i64::max),
        })
    }
}

/// How a database stood when its write transaction began.
#[derive(Clone, Copy, Default)]
pub(super) struct WriteStart {
    changed_rows: u64,
    last_seq: i64,
}

impl Database {
    pub(super) fn write_start(&self) -> WriteStart {
        WriteStart {
            changed_rows: self.connection().total_changes(),
            last_seq: self.outbox.last_seq(),
        }
    }

    /// Runs a durable `commit`, and tells the files of its count.
    pub(super) fn commit_counted(&mut self, commit: fn(&mut Self) -> Result<()>) -> Result<()> {
        let (start, now) = (self.write_start, self.write_start());
        // A transaction that has changed nothing must not come to wait for the disk.
        let counts = |_: &_| start.changed_rows != now.changed_rows;
        let files = self.files.clone().filter(|it| it.keeps_commit_counts());
        let Some(files) = files.filter(counts) else {
            return commit(self);
        };
        let before = CommitCount {
            other_commits: self.get(OTHER_COMMITS)?.unwrap_or(0),
            last_seq: start.last_seq,
        };
        let after = CommitCount {
            other_commits: before.other_commits + u64::from(now.last_seq <= start.last_seq),
            last_seq: now.last_seq,
        };
        if after.other_commits > before.other_commits {
            self.put(OTHER_COMMITS, &after.other_commits)?;
        }
        commit(self)?;
        files.note_durable_commit(self.connection(), before..after);
        Ok(())
    }
}
