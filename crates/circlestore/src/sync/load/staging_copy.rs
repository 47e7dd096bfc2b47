//! A load at work in a staging copy. It takes a short step at a time, and commits now and then, so that it resumes after a crash.

use circlestore_protocol::Audience;

use super::{
    download::Downloads,
    failures::LoadFailure,
    size::SizeRule,
    work::{Load, Place, Step},
};
use crate::{
    Device, Result,
    storage::{
        Database, Durability, Sql, merges,
        staging::{self, PageUse},
    },
    sync::{batch::Batch, replica::Replica, state::STAGED_LOAD},
};

/// The most work that a crash can undo. Each commit writes the pages that it has changed, so fewer
/// commits write less.
const COMMIT_EVERY_MS: u64 = 4_000;
/// So many steps are each committed at once. The commits then thin out.
const EARLY_STEPS: u64 = 16;

/// A step that cannot be cut short, and needs nothing but the copy.
#[derive(Clone, Copy)]
pub(super) enum Chore {
    /// Purging a circle, or scrubbing a table.
    Tidy,
    TidyAndCommit,
    Commit,
    /// A commit that leaves the switch nothing to sync but its own few pages.
    Settle,
}

pub(super) struct StagingCopy {
    pub database: Database,
    pub load: Load,
    /// When the open transaction began, if there is one.
    open_since_ms: Option<u64>,
    steps: u64,
    /// What its page cache has been sized for.
    page_use: Option<PageUse>,
    /// Whether it has been left on disk by an earlier run, and so must be checked before the switch.
    pub is_resumed: bool,
    /// Whether the bulk of its work is in its file.
    is_settled: bool,
    /// What another thread must do before its next step.
    pub chore: Option<Chore>,
}

impl StagingCopy {
    /// There is none if the copy was cut short, or if a switch got half way and used it up.
    pub fn open(device: &Device, is_resumed: bool) -> Result<Option<Self>> {
        let Some(mut database) = staging::open_staging_copy(device.database())? else {
            return Ok(None);
        };
        let Some(load) = database.get::<Load>(STAGED_LOAD)? else {
            return Ok(None);
        };
        staging::verify_checksum(&mut database, &load)?;
        // A power cut can take back blocks that the copy has folded.
        let is_ahead = |it: &mut Database| {
            Ok(staging::is_following(it)? && it.progress().data.position < load.target())
        };
        if device.lock().read(is_ahead)? {
            return Ok(None);
        }
        Ok(Some(Self {
            database,
            load,
            open_since_ms: None,
            steps: 0,
            page_use: None,
            is_resumed,
            is_settled: false,
            chore: None,
        }))
    }

    /// Whether it is a short load of the store, with nothing left to download, to scrub or to check.
    pub fn is_soon_done(&self, replica: &Replica, size_rule: SizeRule) -> bool {
        let transfer = replica.sync_state.transfers.get(&Audience::Store);
        let size = replica.sync_state.size_of_store_load();
        let is_short = transfer.is_some_and(|it| !it.is_from_nothing())
            && size_rule.is_short(size)
            && replica.sync_state.is_store_load_downloaded();
        is_short && !self.is_resumed && self.load.only_advances_the_store()
    }

    pub fn step(
        &mut self,
        replica: &mut Replica,
        downloads: &Downloads,
        size_rule: SizeRule,
        now_ms: u64,
    ) -> Result<Step, LoadFailure> {
        let is_awaited = |(audience, hash)| {
            let transfer = replica.sync_state.transfers.get(audience);
            self.load.importing() == Some(*audience)
                && transfer.is_some_and(|transfer| !transfer.downloaded.contains(hash))
        };
        let step = if downloads.needed().any(is_awaited) {
            Step::Waiting
        } else {
            let importing = self.load.importing();
            self.work(replica, size_rule, now_ms)
                .map_err(|error| LoadFailure { error, importing })?
        };
        let store = replica.sync_state.transfers.get(&Audience::Store);
        // No page may arrive after the switch, not even of a circle that needs it no more.
        let step = match step {
            Step::Done if store.is_some_and(|it| !it.gaps.are_filled()) => Step::Waiting,
            other => other,
        };
        let is_followed = replica.sync_state.is_followed;
        let (chore, step) = match step {
            Step::Tidying if self.is_commit_due(replica, now_ms) => {
                (Chore::TidyAndCommit, Step::More)
            }
            Step::Tidying => (Chore::Tidy, Step::More),
            // More blocks may come meanwhile. No block can come between the second such step and the switch.
            Step::Done if is_followed && !self.is_settled => (Chore::Settle, Step::More),
            Step::Done => return Ok(self.settle().map(|()| step)?),
            Step::More | Step::Waiting if self.is_commit_due(replica, now_ms) => {
                (Chore::Commit, step)
            }
            Step::More | Step::Waiting => return Ok(step),
        };
        // A commit is worth another thread only while there are blocks to fold.
        if replica.device.has_threads()
            && (is_followed || matches!(chore, Chore::Tidy | Chore::TidyAndCommit))
        {
            self.chore = Some(chore);
            return Ok(Step::More);
        }
        self.do_chore(chore, &replica.device)?;
        Ok(step)
    }

    pub fn do_chore(&mut self, chore: Chore, device: &Device) -> Result<()> {
        match chore {
            Chore::Tidy => self.load.tidy(&mut self.database, device),
            Chore::TidyAndCommit => {
                (self.do_chore(Chore::Tidy, device)).and_then(|()| self.commit())
            }
            Chore::Commit => self.commit(),
            Chore::Settle => self.settle(),
        }
    }

    fn is_commit_due(&self, replica: &mut Replica, now_ms: u64) -> bool {
        let Some(due_ms) = self.open_since_ms.map(|since| since + COMMIT_EVERY_MS) else {
            return false;
        };
        // The first commits come sooner, so that even the shortest visits add up.
        let is_due = now_ms >= due_ms || self.steps <= EARLY_STEPS || self.steps.is_power_of_two();
        if !is_due {
            replica.session.wake_by(due_ms);
        }
        is_due
    }

    fn work(&mut self, replica: &mut Replica, size_rule: SizeRule, now_ms: u64) -> Result<Step> {
        merges::require_room_to_merge(replica.device.database())?;
        if self.open_since_ms.is_none() {
            self.database.begin_write(Durability::Recomputable)?;
            self.open_since_ms = Some(now_ms);
        }
        self.steps += 1;
        let page_use = self.load.page_use();
        if self.page_use.replace(page_use) != Some(page_use) {
            staging::size_cache(&self.database, page_use, &replica.device.lock())?;
        }
        let device = &replica.device.clone();
        let mut batch = replica.batch_in(&mut self.database);
        copy_formats(&batch)?;
        let step = self
            .load
            .step(&mut batch, Place::StagingCopy(device), size_rule)?;
        device.announce(device.lock(), batch.events);
        Ok(step)
    }

    pub fn commit(&mut self) -> Result<()> {
        match self.open_since_ms.take() {
            Some(_) => self.database.finish(|database| {
                database.put(STAGED_LOAD, &self.load)?;
                staging::save_checksum(database, &self.load)
            }),
            None => Ok(()),
        }
    }

    /// Leaves the switch nothing to sync but its own few pages.
    fn settle(&mut self) -> Result<()> {
        self.commit()?;
        self.is_settled = true;
        self.database
            .connection()
            .execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        Ok(())
    }
}

/// Tells a staging copy of any raise of the store's format since it was made.
pub(super) fn copy_formats(batch: &Batch<'_>) -> Result<()> {
    let (rows, formats) = (
        batch.database.rows(),
        batch.sync_state.rosters.store().formats(),
    );
    if rows.formats()? != formats {
        rows.set_formats(&formats)?;
    }
    Ok(())
}
