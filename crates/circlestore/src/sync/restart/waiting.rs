//! When a write that could be given back had better wait.
//!
//! It would lose, or count twice until the next comparison, on top of restated rows that hold it already. It
//! would also lose ahead of a migration that it was made after. Both wait for another device, which may be
//! gone, so neither waits long.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Entry, Position, Rosters, WriteKind};

use crate::{
    Result,
    storage::{Database, Sql, Task},
    sync::receive::batch::ReceiveBatch,
};

const PATIENCE_MS: u64 = 5 * 60 * 1000;
const RECORD: &str = "restatings";

/// The audiences in which another device has restated rows and not yet said which writes they cover, each
/// with the time at which this device read the latest of them.
type Restatings = BTreeMap<Audience, u64>;

pub(super) fn note_write(
    batch: &ReceiveBatch<'_>,
    position: Position,
    entry: &Entry,
    audience: Audience,
) -> Result<()> {
    let Some(WriteKind::Restated(covered)) = entry.write().map(|it| &it.kind) else {
        return Ok(());
    };
    let database = &*batch.database;
    if !covered.is_empty() {
        return forget(database, |it| it == audience);
    }
    // Another member's write of this kind is at most a correction.
    let restates = (batch.sync_state.rosters).runs(entry.author, audience, position);
    if !restates
        || entry.author == batch.identity.id()
        || batch.sync_state.recovery.latest().is_none()
    {
        return Ok(());
    }
    if batch.sync_state.recovery.has_former_rows(audience) {
        super::claims::note_restating(database, audience, entry.stamp.id)?;
    }
    let mut restatings = load(database)?;
    restatings.insert(audience, database.unix_ms());
    database.put(RECORD, &restatings)
}

/// Whether another device has restated rows of the audience, and not yet said which writes they cover.
pub(super) fn is_being_restated(batch: &ReceiveBatch<'_>, audience: Audience) -> Result<bool> {
    Ok(load(batch.database)?.contains_key(&audience))
}

pub(super) fn forget(database: &Database, is_over: impl Fn(Audience) -> bool) -> Result<()> {
    let mut restatings = load(database)?;
    let before = restatings.len();
    restatings.retain(|audience, _| !is_over(*audience));
    if restatings.len() < before {
        database.put(RECORD, &restatings)?;
    }
    Ok(())
}

/// How much longer a write to these audiences should wait. It is 0 if the write can go.
/// `precedes_migration` says that the device is giving back the next of the lost migrations itself.
pub(super) fn wait_ms(
    batch: &ReceiveBatch<'_>,
    audiences: impl Iterator<Item = Audience>,
    precedes_migration: bool,
) -> Result<u64> {
    let (rosters, database) = (&batch.sync_state.rosters, &*batch.database);
    let is_open = rosters.restarts().open_at(Rosters::NOW).is_some();
    let Some(rewind) = batch.sync_state.recovery.latest().filter(|_| is_open) else {
        return Ok(0);
    };
    // An admin or a keeper may be the one who has the migration, and gives it back in its turn.
    let user = rosters.store().user(database.user()?);
    let awaits_migration = !precedes_migration
        && !user.is_some_and(|it| it.may_keep(Rosters::NOW))
        && database.rows().originals().migrations()?.len() < rewind.schema.migrations.len();
    let restatings = load(database)?;
    let starts = audiences
        .filter_map(|it| restatings.get(&it).copied())
        .chain(awaits_migration.then_some(rewind.unix_ms));
    let left = |since: u64| PATIENCE_MS.saturating_sub(database.unix_ms().abs_diff(since));
    Ok(starts.map(left).max().unwrap_or(0))
}

/// How much longer the outbox should wait for a lost migration, once the device has given back all else.
pub(super) fn outbox_wait_ms(batch: &ReceiveBatch<'_>) -> Result<u64> {
    let is_owing = (batch.sync_state.recovery.latest()).is_some_and(|it| !it.has_given);
    let mut items = batch.database.outbox().items().iter();
    if is_owing && items.any(|it| it.saved.is_none() && matches!(it.task, Task::Write(_))) {
        wait_ms(batch, std::iter::empty(), false)
    } else {
        Ok(0)
    }
}

fn load(database: &Database) -> Result<Restatings> {
    Ok(database.get(RECORD)?.unwrap_or_default())
}
