//! Which of the things that a rejected write changes have been changed by a later write of this device.
//!
//! An applied write's content is not kept. So each target of a rejected write has a record, and each write that may have
//! applied leaves its rank there. A write's rank is its `seq`. A retry has the rank of the write that it makes again.

use circlestore_protocol::WriteId;
use circlestore_rows::{ChangedLater, Target};

use super::{Database, Item, Sql, outbox};
use crate::Result;

/// A target follows, in hexadecimal. The value is the highest rank, as bytes that sort as the number does.
const TARGET: &str = "rejected target ";
/// The id of a retry follows.
const RANK: &str = "rank of retry ";

fn targets_of(database: &Database, item: &Item) -> Result<Vec<Target>> {
    let draft = outbox::draft_of(database, item)?;
    Ok(database.rows.retrier().targets_of(&draft, item.made_at))
}

fn rank(database: &Database, id: WriteId, seq: i64) -> Result<i64> {
    Ok(database.get(&format!("{RANK}{id}"))?.unwrap_or(seq))
}

/// The rank of an item that has left the queue, while the outbox lists it.
fn rank_of_finished(database: &Database, id: WriteId) -> Result<Option<i64>> {
    let sql = "SELECT seq FROM circlestore__finished WHERE id = ?";
    let mut seq = database.select(sql, [id.to_string()], |row| row.get(0))?;
    seq.pop().map(|seq| rank(database, id, seq)).transpose()
}

/// Starts to watch the targets of a queued write that has been rejected.
pub(super) fn watch(database: &Database, item: &Item) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO circlestore__meta VALUES (? || hex(?), zeroblob(8))";
    for Target(target) in targets_of(database, item)? {
        database.run(sql, (TARGET, target))?;
    }
    Ok(())
}

/// Comes before a write that may have applied leaves the queue's table.
pub(super) fn note(database: &Database, item: &Item) -> Result<()> {
    let any = "SELECT 1 FROM circlestore__meta WHERE name GLOB 'rejected target *' LIMIT 1";
    if database.select(any, [], |_| Ok(()))?.is_empty() {
        return Ok(());
    }
    let rank = rank(database, item.id, item.seq)?.to_be_bytes();
    let sql = "UPDATE circlestore__meta SET value = ?3 WHERE name = ?1 || hex(?2) AND value < ?3";
    for Target(target) in targets_of(database, item)? {
        database.run(sql, (TARGET, target, rank))?;
    }
    Ok(())
}

/// Gives `retry` the rank of the finished write that it makes again.
pub(super) fn pass_rank_on(database: &Database, id: WriteId, retry: WriteId) -> Result<()> {
    match rank_of_finished(database, id)? {
        Some(rank) => database.put(&format!("{RANK}{retry}"), &rank),
        None => Ok(()),
    }
}

/// What the writes of a higher rank than `rejected` have changed, whether or not they are still queued.
pub(crate) fn changed_after(database: &Database, rejected: WriteId) -> Result<ChangedLater> {
    let own = rank_of_finished(database, rejected)?.unwrap_or(i64::MAX);
    let sql = "SELECT unhex(substr(name, length(?) + 1)), value > ? FROM circlestore__meta
               WHERE name GLOB 'rejected target *'";
    let read = |row: &rusqlite::Row<'_>| Ok((Target(row.get(0)?), row.get(1)?));
    let mut changed =
        ChangedLater::from_iter(database.select(sql, (TARGET, own.to_be_bytes()), read)?);
    let items = database.outbox.items().iter();
    for item in items.filter(|it| it.task.is_write() && it.showing.is_shown()) {
        if rank(database, item.id, item.seq)? > own {
            for target in targets_of(database, item)? {
                changed.entry(target).and_modify(|it| *it = true);
            }
        }
    }
    Ok(changed)
}

/// Follows the dismissal of the last write that could be retried.
pub(super) fn forget_all(database: &Database) -> Result<()> {
    let sql = "DELETE FROM circlestore__meta WHERE name GLOB 'rejected target *' OR name GLOB 'rank of retry *'";
    database.run(sql, []).map(drop)
}
