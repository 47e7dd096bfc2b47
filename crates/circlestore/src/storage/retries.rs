//! What is kept of a rejected write beside its content, so that it can be made again, and once only.
//!
//! A write that has lost with an earlier one has such a record too, and its restore counts as its retry.

use std::collections::BTreeSet;

use circlestore_protocol::{Position, Rejection, WriteId, codec::encode};
use circlestore_rows::{KeptIdentity, RetryTerms};
use serde::{Deserialize, Serialize};

use super::{Database, Item, QueuedWrite, Sql, Task, handovers, later_writes, outbox};
use crate::Result;

/// These start the names of records, and a write's id follows. The first lasts as long as its item.
const REJECTED: &str = "rejected write ";
/// The earlier writes that it builds on, and that had applied. This lasts as long as the first.
const APPLIED_BEFORE: &str = "applied before write ";
/// The rows that its changes mean. This lasts as long too.
const IDENTITIES: &str = "rows meant by write ";
/// The write has lost with a move, and so is in nobody's conflicts. This lasts as long too.
pub(super) const IN_NO_CONFLICT: &str = "write in no conflict ";
/// The id of the write's retry, for as long as some rejected write may build on it.
const RETRIED: &str = "retried write ";
/// The `seq` of each retry that may still be queued.
const QUEUED: &str = "queued retries";

#[derive(Serialize, Deserialize)]
pub(crate) struct RejectedWrite {
    /// `None` for a move, a restore or an undo, whose content is not all kept.
    pub terms: Option<RetryTerms>,
    pub made_at: Position,
    /// The earlier writes that it builds on, and that had not applied.
    pub builds_on: Vec<WriteId>,
}

/// Whether a write with this error was rejected for want of a right, which its author may get back.
pub(crate) fn is_for_a_right(error: Option<&str>) -> bool {
    use Rejection::{AccessLost, CircleClosed, NotPermitted};
    ([AccessLost, NotPermitted, CircleClosed].iter()).any(|it| Some(it.name()) == error)
}

/// Comes before an item that has been rejected so leaves the queue's table.
pub(super) fn note_rejected(database: &Database, item: &Item) -> Result<()> {
    let Task::Write(write) = &item.task else {
        return Ok(());
    };
    later_writes::watch(database, item)?;
    keep(database, item, write, keep_own_content(database, item)?)
}

/// Leaves in an item's content only what its author did. Returns what a retry needs beside that, if there can be one.
fn keep_own_content(database: &Database, item: &Item) -> Result<Option<RetryTerms>> {
    let mut terms = None;
    if !item.task.copies_rows() {
        let draft = outbox::draft_of(database, item)?;
        if let Some(settlement) = draft.settlement() {
            handovers::note_settles(database, item.id, settlement.id)?;
        }
        let terms = terms.insert(database.rows.retrier().terms_of(&draft, item.made_at));
        if let Some(identities) = database
            .rows
            .retrier()
            .identities_of((item.id, &draft), terms)
        {
            database.put(&format!("{IDENTITIES}{}", item.id), &identities)?;
        }
        if let Some(content) = database
            .rows
            .retrier()
            .content_of(&draft, terms, item.made_at)
        {
            let sql = "UPDATE circlestore__queue SET content = ? WHERE seq = ?";
            database.run(sql, (content, item.seq))?;
        }
    }
    Ok(terms)
}

fn keep(
    database: &Database,
    item: &Item,
    write: &QueuedWrite,
    terms: Option<RetryTerms>,
) -> Result<()> {
    let builds_on = database.outbox.dependencies_of(write).map(|(_, id)| id);
    let record = RejectedWrite {
        terms,
        made_at: item.made_at,
        builds_on: builds_on.collect(),
    };
    let named = write.named().iter().map(|it| it.1);
    let applied = Vec::from_iter(named.filter(|it| !record.builds_on.contains(it)));
    if !applied.is_empty() {
        database.put(&format!("{APPLIED_BEFORE}{}", item.id), &applied)?;
    }
    database.put(&format!("{REJECTED}{}", item.id), &record)
}

/// Comes before an item that has lost leaves the queue. Its conflicts do not say what it builds on.
pub(super) fn note_lost(database: &Database, item: &Item) -> Result<()> {
    match &item.task {
        Task::Write(write) if !write.named().is_empty() => {
            // The rows of a move that has not applied must not outlast a purge of their circle.
            if write
                .named()
                .iter()
                .any(|it| item.task.awaits_the_move(it.1))
                && keep_own_content(database, item)?.is_some()
            {
                database.put(&format!("{IN_NO_CONFLICT}{}", item.id), &true)?;
            }
            keep(database, item, write, None)
        }
        _ => Ok(()),
    }
}

/// Notes that `restore` makes the lost write `id` again.
pub(crate) fn note_restored(database: &Database, id: WriteId, restore: WriteId) -> Result<()> {
    match keeps_any(database)? {
        true => note_made_again(database, id, restore),
        false => Ok(()),
    }
}

fn note_made_again(database: &Database, id: WriteId, again: WriteId) -> Result<()> {
    later_writes::pass_rank_on(database, id, again)?;
    database.put(&format!("{RETRIED}{id}"), &again)
}

fn keeps_any(database: &Database) -> Result<bool> {
    let any = "SELECT 1 FROM circlestore__meta WHERE name GLOB 'rejected write *' LIMIT 1";
    Ok(!database.select(any, [], |_| Ok(()))?.is_empty())
}

pub(crate) fn rejected_write(database: &Database, id: WriteId) -> Result<Option<RejectedWrite>> {
    database.get(&format!("{REJECTED}{id}"))
}

/// The rows that a rejected write's changes mean, unless it was made before format 9.
pub(crate) fn identities(database: &Database, id: WriteId) -> Result<Option<Vec<KeptIdentity>>> {
    database.get(&format!("{IDENTITIES}{id}"))
}

/// The applied writes that a rejected or lost one builds on.
pub(crate) fn applied_before(database: &Database, id: WriteId) -> Result<Vec<WriteId>> {
    Ok((database.get(&format!("{APPLIED_BEFORE}{id}"))?).unwrap_or_default())
}

/// The latest write in the line of retries that starts with `id`.
pub(crate) fn latest_retry(database: &Database, mut id: WriteId) -> Result<WriteId> {
    while let Some(retry) = database.get(&format!("{RETRIED}{id}"))? {
        id = retry;
    }
    Ok(id)
}

/// Takes the rejected write out of the outbox, now that `retry` is queued in its place.
pub(crate) fn replace(database: &mut Database, id: WriteId, retry: WriteId) -> Result<()> {
    note_made_again(database, id, retry)?;
    handovers::drop_parcel(database, id)?;
    outbox::dismiss(database, id)?;
    let mut queued = queued(database)?;
    queued.retain(|seq| database.outbox.item_at(*seq).is_some());
    queued.extend(database.outbox.item(retry).map(|it| it.seq));
    database.put(QUEUED, &queued)
}

/// Follows an item's dismissal.
pub(super) fn forget(database: &Database, id: WriteId) -> Result<()> {
    handovers::follow_dismissal(database, id)?;
    database.forget(&format!("{REJECTED}{id}"))?;
    database.forget(&format!("{APPLIED_BEFORE}{id}"))?;
    database.forget(&format!("{IDENTITIES}{id}"))?;
    database.forget(&format!("{IN_NO_CONFLICT}{id}"))?;
    if !keeps_any(database)? {
        let sql = "DELETE FROM circlestore__meta WHERE name GLOB 'retried write *'";
        database.run(sql, [])?;
        later_writes::forget_all(database)?;
    } else if latest_retry(database, id)? == id {
        // If it was itself a retry, nothing shows any more that its line has applied.
        let sql = "DELETE FROM circlestore__meta WHERE name GLOB 'retried write *' AND value = ?";
        database.run(sql, [encode(&id)])?;
    }
    Ok(())
}

/// The `seq` of each queued retry. A device that turns out to be a copy takes none of them along, since the other
/// copy may have retried the same write.
pub(crate) fn queued(database: &Database) -> Result<BTreeSet<i64>> {
    Ok(database.get(QUEUED)?.unwrap_or_default())
}
