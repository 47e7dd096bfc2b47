//! Running loads, and the life of a staging copy.
//!
//! A small load is one transaction in the database in use. A large one would hold up the app, so it
//! runs in a staging copy, a step for each poll, while chunks go on arriving and the app's writes go
//! on being committed and sent. While circles are joined, the device goes on folding blocks, and the copy
//! [folds them again](super::kept_blocks). During any other load it passes over them, so the
//! confirmed rows that the copy was made from do not move. Whatever else would change them, as a
//! purge does, gives the copy up. The downloads are not in the copy, and outlast that.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId, Position};

use super::{
    arrival,
    chores::ChoreThread,
    download::Downloads,
    failures::{self, CopyProblem, LoadFailure},
    migrating::{self, HeldMigration},
    shortcuts::Survey,
    size::SizeRule,
    staging_copy::{self, StagingCopy},
    work::{Load, Place, Step},
};
use crate::{
    Device, Error, FileCopy, Result,
    storage::{
        Database, Durability, Sql, lost_changes, rebase,
        staging::{self, damaged},
    },
    sync::{
        audiences::transfers, batch::Batch, replica::Replica, session::phase::EndReason,
        signal::Signal, state::STAGED_LOAD,
    },
};

/// Runs the device's loads, one at a time.
pub(in crate::sync) struct Loader {
    pub size_rule: SizeRule,
    pub downloads: Downloads,
    due: DueCircles,
    /// Unlike the two above, it outlasts a session.
    state: LoadState,
}

/// How far a step of the [`Loader`] has got.
pub(in crate::sync) enum LoadEvent {
    /// The store's load will be in view after [`Loader::complete`]. The rest of the log can travel meanwhile.
    AboutToArrive,
    /// A load is in view, or has failed and been dealt with.
    Ended,
}

#[derive(Default)]
enum LoadState {
    /// No staging copy is open. One may be on disk, from before a restart.
    #[default]
    Closed,
    /// The database is being copied.
    Copying(Box<dyn FileCopy>),
    /// The load is running in the copy.
    Loading(Box<StagingCopy>),
    /// Another thread has the copy, for one long step.
    Busy(ChoreThread),
    /// The load is done, in a copy that an earlier run left on disk. These tables are unchecked.
    Checking(Box<StagingCopy>, Vec<String>),
    /// The copy is complete and durable, and waits to be switched in.
    Ready(Box<StagingCopy>),
}

/// The circles that need a load before the data cursor moves again.
#[derive(Default)]
struct DueCircles {
    /// Their downloads have reached the cursor.
    joined: BTreeSet<CircleId>,
    /// The next block removes the user from them, and purging them in place would hold up the app.
    left: BTreeSet<CircleId>,
}

impl Loader {
    pub fn new(size_rule: SizeRule) -> Self {
        Self {
            size_rule,
            downloads: Downloads::default(),
            due: DueCircles::default(),
            state: LoadState::Closed,
        }
    }

    /// A session's requests end with it.
    pub fn start_session(&mut self) {
        self.downloads = Downloads::default();
        self.due = DueCircles::default();
    }

    pub fn note_downloaded(&mut self, circle: CircleId) {
        self.due.joined.insert(circle);
    }

    pub fn note_purge_due(&mut self, circles: Vec<CircleId>) {
        self.due.left.extend(circles);
    }

    /// Whether [`Self::load_due_circles`] must come before the next block.
    pub fn has_due_circles(&self) -> bool {
        !self.due.joined.is_empty() || !self.due.left.is_empty()
    }

    /// Saves what has been done, since it may be long until the next poll.
    pub fn pause(&mut self) {
        match &mut self.state {
            // While a copy is being made, the database's log can only grow.
            LoadState::Copying(_) => self.state = LoadState::Closed,
            LoadState::Loading(copy) => {
                if copy.commit().is_err() {
                    self.state = LoadState::Closed;
                }
            }
            LoadState::Closed
            | LoadState::Busy(_)
            | LoadState::Checking(..)
            | LoadState::Ready(_) => {}
        }
    }

    /// Takes the next step of the load that has a staging copy, or else begins the store's, once the `survey` is over.
    ///
    /// The session's rosters must be complete: a load ends by purging the circles whose removal it has passed.
    pub fn poll(
        &mut self,
        replica: &mut Replica,
        survey: Survey,
        now_ms: u64,
    ) -> Result<Option<LoadEvent>> {
        if replica.sync_state.staged.is_none() {
            return self.begin_store(replica, survey, now_ms);
        }
        if give_up_outdated_migration(replica)? {
            return Ok(None);
        }
        match self.advance(replica, now_ms) {
            Ok(state) => self.state = state,
            Err(error) => return failures::give_up_copy(replica, error).map(|()| None),
        }
        match self.state {
            LoadState::Ready(_) => self.arrive(replica, now_ms).map(Some),
            LoadState::Loading(ref copy) if copy.is_soon_done(replica, self.size_rule) => {
                Ok(Some(LoadEvent::AboutToArrive))
            }
            LoadState::Closed
            | LoadState::Copying(_)
            | LoadState::Loading(_)
            | LoadState::Busy(_)
            | LoadState::Checking(..) => Ok(None),
        }
    }

    /// Loads or purges the circles that are due, the small ones at once.
    pub fn load_due_circles(&mut self, replica: &mut Replica) -> Result<()> {
        let DueCircles { joined, left } = std::mem::take(&mut self.due);
        if (joined.is_empty() && left.is_empty()) || replica.sync_state.staged.is_some() {
            return Ok(());
        }
        let (cursor, limit) = cursor_and_limit(replica, self.size_rule)?;
        let (sync_state, has_held_block_back) = (&replica.sync_state, !left.is_empty());
        let sized = joined.into_iter().filter_map(|circle| {
            let load = sync_state
                .load_of(circle)
                .filter(|it| it.through == cursor)?;
            let transfer = sync_state.transfers.get(&circle.into());
            Some((
                circle,
                transfer
                    .map_or(0, |it| it.size())
                    .saturating_add(load.tail.rows()),
            ))
        });
        let mut sized = Vec::from_iter(sized);
        for (circle, size) in &mut sized {
            // Listed rows are compared in the middle of the load, which a staging copy cannot do.
            let bound =
                (replica.device.lock()).read(|it| lost_changes::bound(it, (*circle).into()))?;
            *size = bound.map_or(*size, |_| 0);
        }
        let (small, large): (Vec<_>, Vec<_>) =
            sized.into_iter().partition(|(_, size)| *size <= limit);

        // Small circles share a transaction, and with it a sync of the disk, as long as it is brief.
        let mut large: Vec<_> = large.into_iter().map(|(circle, _)| circle).collect();
        let (mut small, mut group, mut total) = (small.into_iter().peekable(), Vec::new(), 0_u64);
        while let Some((circle, size)) = small.next() {
            group.push(circle);
            total = total.saturating_add(size);
            let fits = |next: u64| self.size_rule.is_brief(total.saturating_add(next));
            if !small.peek().is_some_and(|(_, next)| fits(*next)) {
                let load = Load::of_circles(&replica.sync_state, &group, cursor);
                match run_in_place(replica, self.size_rule, load, std::mem::take(&mut total))? {
                    InPlace::Ended => group.clear(),
                    InPlace::MadeWay => large.append(&mut group),
                }
            }
        }
        let left: Vec<_> = left
            .into_iter()
            .filter(|it| replica.sync_state.held.contains_key(it))
            .collect();
        if (large.is_empty() && left.is_empty()) || replica.session.is_over() {
            if has_held_block_back {
                replica.session.end(EndReason::BlockHeldBack);
            }
            return Ok(());
        }
        let load = Load::of_circles(&replica.sync_state, &large, cursor);
        match left.is_empty() {
            true => stage_following(replica, &load),
            false => stage(replica, &load.purging(left)),
        }
    }

    /// Has a staging copy scrub the tables that are too large to be scrubbed in place. It is a load that brings nothing in.
    pub fn begin_scrub(&self, replica: &mut Replica) -> Result<()> {
        let (cursor, _) = cursor_and_limit(replica, self.size_rule)?;
        stage_following(replica, &Load::of_circles(&replica.sync_state, &[], cursor))
    }

    /// Puts a load in view: by the switch, or for a small load of the store by running it.
    pub fn complete(&mut self, replica: &mut Replica, now_ms: u64) -> Result<()> {
        while let LoadState::Loading(copy) = &mut self.state {
            let step = copy.step(replica, &self.downloads, self.size_rule, now_ms);
            let chore = (copy.chore.take()).map_or(Ok(()), |it| copy.do_chore(it, &replica.device));
            match chore.map_err(LoadFailure::from).and(step) {
                Ok(Step::More) => {}
                Ok(Step::Waiting | Step::Tidying) => return Ok(()),
                Ok(Step::Done) => break,
                Err(failure) => {
                    self.state = LoadState::Closed;
                    return failures::give_up_copy(replica, failure);
                }
            }
        }
        match std::mem::take(&mut self.state) {
            LoadState::Ready(copy) | LoadState::Loading(copy) => self.switch(replica, *copy),
            LoadState::Closed
            | LoadState::Copying(_)
            | LoadState::Busy(_)
            | LoadState::Checking(..) => {
                let (cursor, _) = cursor_and_limit(replica, self.size_rule)?;
                let transfer = replica.sync_state.transfer_of(Audience::Store)?;
                let (load, size) = (
                    Load::of_store(&replica.sync_state, transfer, cursor),
                    replica.sync_state.size_of_store_load(),
                );
                match run_in_place(replica, self.size_rule, load, size)? {
                    InPlace::Ended => Ok(()),
                    InPlace::MadeWay => stage_store(replica, cursor),
                }
            }
        }
    }

    fn begin_store(
        &mut self,
        replica: &mut Replica,
        survey: Survey,
        now_ms: u64,
    ) -> Result<Option<LoadEvent>> {
        let sync_state = &replica.sync_state;
        if !sync_state.transfers.contains_key(&Audience::Store)
            || sync_state.rereading.is_some()
            || survey != Survey::Over
        {
            return Ok(None);
        }
        let (cursor, limit) = cursor_and_limit(replica, self.size_rule)?;
        let passes_a_migration = (replica.device.lock())
            .read(|it| migrating::is_in_the_store_load(it, sync_state, self.size_rule))?;
        // The size can only grow as the circles' tails arrive, so a large load need not wait for them.
        if sync_state.size_of_store_load() > limit || passes_a_migration {
            replica.session.wake_by(now_ms);
            stage_store(replica, cursor).map(|()| None)
        } else if sync_state.is_store_load_downloaded() {
            self.arrive(replica, now_ms).map(Some)
        } else {
            Ok(None)
        }
    }

    /// Only a load that takes the store on from where it was is left for the syncer to announce first.
    fn arrive(&mut self, replica: &mut Replica, now_ms: u64) -> Result<LoadEvent> {
        let sync_state = &replica.sync_state;
        let has_store = sync_state
            .staged
            .as_ref()
            .is_none_or(|it| it.contains(&Audience::Store));
        match sync_state.transfers.get(&Audience::Store) {
            Some(transfer) if has_store && !transfer.is_from_nothing() => {
                Ok(LoadEvent::AboutToArrive)
            }
            Some(_) | None => {
                self.complete(replica, now_ms)?;
                Ok(LoadEvent::Ended)
            }
        }
    }

    /// One step towards a staging copy that is ready. Returns the next state.
    fn advance(&mut self, replica: &mut Replica, now_ms: u64) -> Result<LoadState, LoadFailure> {
        let next = match std::mem::take(&mut self.state) {
            LoadState::Closed => match StagingCopy::open(&replica.device, true)? {
                Some(copy) => {
                    tracing::info!("a load resumes in its staging copy");
                    LoadState::Loading(copy.into())
                }
                None => LoadState::Copying(start_copy(&replica.device)?),
            },
            LoadState::Copying(mut copying) => {
                if copying.advance()? {
                    drop(copying);
                    replica
                        .device
                        .lock()
                        .write(Durability::Recomputable, |database| {
                            // The copy's record will differ, so it must be among the noted rows.
                            database.put(
                                STAGED_LOAD,
                                &database.get::<Load>(STAGED_LOAD)?.ok_or_else(damaged)?,
                            )?;
                            staging::note_copied(database.connection())
                        })?;
                    tracing::info!("the staging copy has been made");
                    let copy = StagingCopy::open(&replica.device, false)?;
                    LoadState::Loading(copy.ok_or_else(damaged)?.into())
                } else {
                    LoadState::Copying(copying)
                }
            }
            LoadState::Loading(mut copy) => {
                match copy.step(replica, &self.downloads, self.size_rule, now_ms)? {
                    Step::More | Step::Tidying => match copy.chore.take() {
                        Some(chore) => LoadState::Busy(ChoreThread::start(
                            copy,
                            chore,
                            replica.device.clone(),
                        )?),
                        None => LoadState::Loading(copy),
                    },
                    Step::Waiting => return Ok(LoadState::Loading(copy)),
                    Step::Done if copy.is_resumed => {
                        let tables = staging::table_names(copy.database.connection())?;
                        LoadState::Checking(copy, tables)
                    }
                    Step::Done => LoadState::Ready(copy),
                }
            }
            LoadState::Busy(mut thread) => match thread.poll()? {
                Some(copy) => LoadState::Loading(copy),
                None => {
                    replica.session.wake_by(now_ms + ChoreThread::LOOK_EVERY_MS);
                    return Ok(LoadState::Busy(thread));
                }
            },
            LoadState::Checking(mut copy, mut tables) => match tables.pop() {
                Some(table) => {
                    staging::check_table(&mut copy.database, &table, replica.device.database())?;
                    LoadState::Checking(copy, tables)
                }
                None => {
                    let (loaded, shared) = (copy.load.audiences(), replica.device.database());
                    staging::check_staging_copy(&mut copy.database, loaded, shared)?;
                    // The database in use may have folded more blocks meanwhile.
                    copy.is_resumed = false;
                    LoadState::Loading(copy)
                }
            },
            LoadState::Ready(copy) => LoadState::Ready(copy),
        };
        replica.session.wake_by(now_ms);
        Ok(next)
    }

    fn switch(&mut self, replica: &mut Replica, copy: StagingCopy) -> Result<()> {
        let StagingCopy { database, load, .. } = copy;
        let audiences = load.audiences().clone();
        let switched = replica.switch_to(database, |batch| {
            batch.database.forget(STAGED_LOAD)?;
            batch.sync_state.staged = None;
            batch.sync_state.is_followed = false;
            batch.sync_state.scrubs_cut_short = 0;
            rebase::note_writes_are_off(batch.database);
            staging_copy::copy_formats(batch)?;
            // An export's place in the record of changed keys means nothing in another database.
            let held = batch.sync_state.held.keys().map(|it| Audience::from(*it));
            for audience in held.chain([Audience::Store]) {
                let news = [
                    Signal::RowsLeftView,
                    Signal::CheckpointMayBeDue,
                    Signal::VouchMayBeDue,
                ];
                batch.signals.extend(news.map(|it| it(audience)));
            }
            arrival::arrive(batch, load.into_outcome())
        });
        switched.unwrap_or_else(|error| {
            // The copy stays on disk: the mark that puts it in use may be there after all.
            replica.recover()?;
            match CopyProblem::of(&error) {
                Some(CopyProblem::Damaged) => failures::report_damage(replica),
                Some(CopyProblem::NoRoom) => failures::make_room(replica).and(Err(error)),
                // The block had a second migration. At the next switch, that loses without being run.
                None if matches!(
                    error,
                    Error::Rows(circlestore_rows::Error::MigrationAbandoned)
                ) =>
                {
                    Ok(())
                }
                None => failures::blame(replica, &audiences, None, error),
            }
        })
    }

    /// Follows a failed commit of downloads. They share their room with the staging copy, so either may be the one
    /// that meets its end.
    pub fn follow_failed_commit(&mut self, replica: &mut Replica, error: Error) -> Result<()> {
        let is_loading = matches!(self.state, LoadState::Loading(_) | LoadState::Busy(_));
        if !is_loading || !matches!(CopyProblem::of(&error), Some(CopyProblem::NoRoom)) {
            return Err(error);
        }
        self.state = LoadState::Closed;
        replica.recover()?;
        failures::give_up_copy(replica, error.into())
    }

    /// Takes the place of [`Self::poll`] while that has nothing to do.
    pub fn idle(&self, replica: &Replica) {
        if replica.sync_state.loading.is_empty() && replica.sync_state.staged.is_none() {
            replica.device.lock().rows_mut().release_replay_memory();
        }
    }

    /// Closes a staging copy that has been given up, so that its file can go.
    pub fn close_copy(&mut self) {
        self.state = LoadState::Closed;
    }
}

/// How a load that ran in place has stopped.
enum InPlace {
    /// It is in view, or has failed and been dealt with.
    Ended,
    /// It has been rolled back for a commit of the app's, and needs a staging copy.
    MadeWay,
}

fn run_in_place(
    replica: &mut Replica,
    size_rule: SizeRule,
    mut load: Load,
    size: u64,
) -> Result<InPlace> {
    let (audiences, mut importing) = (load.audiences().clone(), None);
    let can_stage = cursor_and_limit(replica, size_rule)?.1 < u64::MAX;
    let may_make_way = can_stage && !size_rule.is_brief(size);
    let (device, mut has_made_way) = (replica.device.clone(), false);
    device.lock().set_loading(true)?;
    let outcome = replica.transact(|batch| {
        loop {
            importing = load.importing();
            let step = load.step(batch, Place::InPlace, size_rule)?;
            has_made_way = step == Step::More && may_make_way && device.0.waiting_commits.any();
            match step {
                Step::More if has_made_way => {
                    return Err(circlestore_rows::Error::RolledBack.into());
                }
                Step::More => {}
                Step::Waiting | Step::Tidying => {
                    return Err(circlestore_rows::Error::Damaged("download").into());
                }
                Step::Done => return arrival::arrive(batch, load.into_outcome()),
            }
        }
    });
    device.lock().set_loading(false)?;
    match outcome {
        Ok(()) => Ok(InPlace::Ended),
        Err(_) if has_made_way => replica.recover().map(|()| InPlace::MadeWay),
        // A kill may have come between an earlier staging copy and the merge that gives its room back.
        Err(error) if matches!(CopyProblem::of(&error), Some(CopyProblem::NoRoom)) => {
            replica.recover()?;
            replica.upkeep.merge_now(&replica.device).and(Err(error))
        }
        Err(error) => {
            failures::blame(replica, &audiences, importing, error).map(|()| InPlace::Ended)
        }
    }
}

fn stage_store(replica: &mut Replica, cursor: Position) -> Result<()> {
    let sync_state = &replica.sync_state;
    let transfer = sync_state.transfer_of(Audience::Store)?;
    let left = sync_state.circles_left_by(replica.device.id(), transfer.through.position);
    let load = Load::of_store(sync_state, transfer, cursor).purging(left);
    stage(replica, &load)
}

/// Records that a load is to run in a staging copy, for which the blocks wait. The next poll starts to make that.
fn stage(replica: &mut Replica, load: &Load) -> Result<()> {
    replica.transact(|batch| stage_in(batch, load))
}

/// The same for a migration, in the transaction that has held its block back.
pub(in crate::sync) fn stage_migration(batch: &mut Batch<'_>, held: HeldMigration) -> Result<()> {
    stage_in(batch, &Load::of_migration(held))
}

/// Returns whether the staging copy was for a migration whose block can no longer be folded as it was kept.
fn give_up_outdated_migration(replica: &mut Replica) -> Result<bool> {
    let sync_state = &replica.sync_state;
    // A migration uses no audience's downloads.
    if sync_state.is_followed || sync_state.staged.as_ref().is_some_and(|it| !it.is_empty()) {
        return Ok(false);
    }
    let is_next = replica.device.lock().read(|database| {
        let load = database.get::<Load>(STAGED_LOAD)?;
        let held = load.as_ref().and_then(Load::migration);
        held.map_or(Ok(true), |it| it.is_next(database, sync_state))
    })?;
    if !is_next {
        replica.transact(transfers::abandon_staging)?;
    }
    Ok(!is_next)
}

fn stage_in(batch: &mut Batch<'_>, load: &Load) -> Result<()> {
    batch.signals.push(Signal::BlocksMustWait);
    record_staging(batch, load)
}

/// As [`stage`], for a copy that follows the log.
fn stage_following(replica: &mut Replica, load: &Load) -> Result<()> {
    replica.transact(|batch| {
        batch.sync_state.is_followed = true;
        staging::begin_following(batch.database)?;
        record_staging(batch, load)
    })
}

fn record_staging(batch: &mut Batch<'_>, load: &Load) -> Result<()> {
    tracing::info!(
        audiences = load.audiences().len(),
        "a load needs a staging copy"
    );
    batch.sync_state.staged = Some(load.audiences().clone());
    batch.database.put(STAGED_LOAD, load)
}

fn start_copy(device: &Device) -> Result<Box<dyn FileCopy>> {
    // A durable commit comes first, so that a power cut can bring back neither the record of an
    // earlier copy nor the mark of a switch that failed.
    device
        .lock()
        .write(Durability::Durable, staging::begin_staging)?;
    staging::remove_staging_copy(device.database())?;
    staging::start_copy(&device.lock())
}

fn cursor_and_limit(replica: &Replica, rule: SizeRule) -> Result<(Position, u64)> {
    let read =
        |database: &mut Database| Ok((database.progress().data.position, rule.limit(database)?));
    replica.device.lock().read(read)
}
