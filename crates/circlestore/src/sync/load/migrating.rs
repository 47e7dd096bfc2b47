//! A migration that is too large to run in place. It is a load that downloads nothing, and runs in a staging copy.
//!
//! A relay starts a block with each migration. The device keeps that block back, so the app goes on with the very rows that
//! the migration is to meet. The copy takes those through the migration. The switch then folds the block as any other, except
//! that the migration's verdict is known, and converts the writes that the app has made meanwhile.

use circlestore_protocol::{
    Audience, Migration, Position, Rosters, VerifiedEntry, Write, WriteId, WriteKind,
    message::{Mark, PositionedEntry},
};
use circlestore_rows::{NewConflicts, RowsRead};
use serde::{Deserialize, Serialize};

use super::size::SizeRule;
use crate::{
    Error, Event, Result,
    storage::{
        Database, Durability, lost_changes, old_copy,
        staging::{self, damaged},
        traces,
    },
    sync::{
        batch::{Batch, MigrationVerdict},
        body::PartBody,
        inbound::{messages::Verified, verifying},
        receive::{blocks, on_hold},
        state::SyncState,
        writes::migrations,
    },
};

/// A block that starts with a migration, and how far a staging copy has come with that.
#[derive(Serialize, Deserialize)]
pub(in crate::sync) struct HeldMigration {
    after: Position,
    through: Mark,
    entries: Vec<PositionedEntry>,
    /// How often the log had lost its end by then. The next loss may take the block with it.
    losses: usize,
    phase: Phase,
    /// Why it has lost. It has then changed nothing, so a copy that is opened again simply runs it again.
    #[serde(skip)]
    loss: Option<&'static str>,
}

#[derive(Serialize, Deserialize)]
enum Phase {
    New,
    /// The copy has committed all that comes before the migration.
    Due,
    Applied {
        has_erased: bool,
        /// The audience, the write and the number of rows of each.
        conflicts: Vec<(Audience, WriteId, usize)>,
    },
}

/// A migration, with its position and the rows that its author has read.
type Opened = (Position, VerifiedEntry, Migration, Option<RowsRead>);

impl HeldMigration {
    /// There is one if the block starts with a migration that must not run in place.
    pub fn of_block(
        batch: &mut Batch<'_>,
        size_rule: SizeRule,
        (after, through): (Position, Mark),
        entries: &[Verified],
    ) -> Result<Option<Self>> {
        let first = entries.first().filter(|_| after > Position::START);
        let Some((_, _, migration, _)) = first.and_then(|it| open(batch.sync_state, it)) else {
            return Ok(None);
        };
        if !is_ordinary(batch.database, batch.sync_state)?
            || on_hold::is_on_hold(batch)
            || (batch.sync_state).is_revoked_by(&batch.identity, Rosters::NOW)
            || !needs_a_copy(batch.database, size_rule, Some(&migration.ddl))?
        {
            staging::forget_failed_staging_copies(batch.database.rows().connection())?;
            return Ok(None);
        }
        let positioned = |(position, entry): &Verified| PositionedEntry {
            position: *position,
            entry: entry.clone().into_entry(),
        };
        Ok(Some(Self {
            after,
            through,
            entries: entries.iter().map(positioned).collect(),
            losses: losses(batch.sync_state),
            phase: Phase::New,
            loss: None,
        }))
    }

    /// Where the data cursor stands until the switch.
    pub fn after(&self) -> Position {
        self.after
    }

    /// Whether the block is still the next in the log, and may be folded as it would have been when it came.
    pub fn is_next(&self, database: &Database, sync_state: &SyncState) -> Result<bool> {
        Ok(database.progress().data.position == self.after
            && losses(sync_state) == self.losses
            && is_ordinary(database, sync_state)?
            && self.open(sync_state).is_ok())
    }

    pub fn is_decided(&self) -> bool {
        self.loss.is_some() || matches!(self.phase, Phase::Applied { .. })
    }

    /// Takes a step in the staging copy. Returns the tables that it leaves to be scrubbed.
    pub fn step(&mut self, batch: &mut Batch<'_>) -> Result<Vec<String>> {
        if let Phase::New = self.phase {
            self.phase = Phase::Due;
            return Ok(Vec::new());
        }
        let (position, entry, migration, read) = self.open(batch.sync_state)?;
        let write = entry.write().ok_or_else(damaged)?;
        let run = |batch: &mut Batch<'_>| {
            migrations::run(batch, position, write, &migration, read.as_ref())
        };
        self.loss = match run(batch) {
            // Stopping it has ended the transaction. This time it loses without being run.
            Err(Error::Rows(circlestore_rows::Error::MigrationAbandoned)) => {
                batch.database.rows_mut().rollback()?;
                batch.database.begin_write(Durability::Recomputable)?;
                run(batch)?
            }
            loss => loss?,
        };
        let rows = batch.database.rows_mut();
        let erased = rows.take_erased_tables();
        if self.loss.is_none() {
            let conflicts = rows.take_new_conflicts().into_iter();
            self.phase = Phase::Applied {
                has_erased: !erased.is_empty(),
                conflicts: (conflicts.map(|it| (it.audience, it.write, it.rows))).collect(),
            };
        }
        Ok(erased)
    }

    /// Folds the block, in the transaction that switches the copy in.
    pub fn arrive(self, batch: &mut Batch<'_>) -> Result<()> {
        // The signatures were checked before the block was kept.
        let trust = |PositionedEntry { position, entry }| {
            Ok((position, batch.sync_state.trusting(position, entry)?))
        };
        let entries = (self.entries.into_iter().map(trust)).collect::<Result<Vec<_>>>()?;
        let writes = verifying::writes_between(self.after, self.through.position, &entries)?;
        let position = writes.first().ok_or_else(damaged)?.0;
        if let Phase::Applied {
            has_erased,
            conflicts,
        } = self.phase
        {
            if has_erased {
                traces::note_drop(batch.database, Vec::new())?;
                batch.unsaved.has_unused_files = true;
            }
            let conflict = |(audience, write, rows)| NewConflicts {
                audience,
                position,
                write,
                rows,
            };
            (batch.events).extend(conflicts.into_iter().map(conflict).map(Event::Conflicts));
        }
        batch.migrated = Some(MigrationVerdict {
            position,
            loss: self.loss,
        });
        // The switch ends the session, and with it any publication, so no signal has to be routed between two writes.
        blocks::fold(batch, (self.after, self.through), writes, |_| Ok(()))?;
        // If the fold has not come to the migration, these rows are at no position of the log.
        let has_arrived = batch.database.progress().data == self.through;
        match batch.migrated.is_none() && has_arrived {
            true => Ok(()),
            false => Err(damaged()),
        }
    }

    fn open(&self, sync_state: &SyncState) -> Result<Opened> {
        let PositionedEntry { position, entry } = self.entries.first().ok_or_else(damaged)?;
        let entry = sync_state.trusting(*position, entry.clone())?;
        open(sync_state, &(*position, entry)).ok_or_else(damaged)
    }
}

/// Whether a load of the store passes a migration that must not run in place, however few rows it brings.
pub(super) fn is_in_the_store_load(
    database: &Database,
    sync_state: &SyncState,
    size_rule: SizeRule,
) -> Result<bool> {
    let applied = database.rows().schema().map(|it| it.migrations().count());
    let known = sync_state.rosters.store().migrations().len();
    Ok(applied.is_some_and(|it| it < known) && needs_a_copy(database, size_rule, None)?)
}

/// `ddl` is the migration's text, if that is known.
fn needs_a_copy(database: &Database, size_rule: SizeRule, ddl: Option<&str>) -> Result<bool> {
    if size_rule.limit(database)? == u64::MAX {
        return Ok(false);
    }
    if old_copy::may_be_needed_for(database, ddl)? {
        return Ok(true);
    }
    // A browser's queries share their thread with the migration, wherever it runs. And a consumer of the feed would miss
    // the writes that follow a switch.
    let would_gain = cfg!(not(target_family = "wasm")) && !database.rows().is_store_fed()?;
    Ok(would_gain && (database.rows()).may_migrate_more_than(ddl, size_rule.few_rows())?)
}

fn open(sync_state: &SyncState, (position, entry): &Verified) -> Option<Opened> {
    // The first of these spare an ordinary block the decrypting.
    let is_alone = |it: &&Write| it.kind == WriteKind::Changes && !it.is_spanning();
    let write = entry.write().filter(is_alone)?;
    let part = (write.part(Audience::Store)).filter(|it| it.summary.is_none())?;
    match sync_state.unseal(entry, part) {
        PartBody::Migration(migration, read)
            if migrations::may_migrate(sync_state, *position, entry, write, &migration) =>
        {
            Some((*position, entry.clone(), migration, read))
        }
        _ => None,
    }
}

/// Whether the fold of a block would do nothing to the rows before its first write, and would decide that.
fn is_ordinary(database: &Database, sync_state: &SyncState) -> Result<bool> {
    Ok(sync_state.withheld.is_none()
        && sync_state.rereading.is_none()
        && database.progress().missing.is_none()
        && lost_changes::bound(database, Audience::Store)?.is_none())
}

fn losses(sync_state: &SyncState) -> usize {
    let rosters = &sync_state.rosters;
    rosters.resumes(Audience::Store).len() + rosters.restarts().all().len()
}
