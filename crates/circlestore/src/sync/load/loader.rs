//! Running loads, and the life of a staging copy.
//!
//! A small load is one transaction in the database in use. A large one would hold up the app, so it
//! runs in a staging copy, a step for each poll, while chunks go on arriving and the app's writes go
//! on being committed and sent. Meanwhile the device passes over the relay's blocks, so the
//! confirmed rows that the copy was made from do not move. Whatever else would change them, as a
//! purge does, gives the copy up. The downloads are not in the copy, and outlast that.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId, Position};

use super::{
    arrival, continuation,
    shortcuts::Survey,
    size::ROWS_IN_ORDER_FOR_A_CHANGE,
    transfer,
    work::{Load, Place, Step},
};
use crate::{
    Device, Error, Event, FileCopy, Result,
    storage::{
        Database, Durability, Sql, lost_changes, merges, missing_authors, rebase,
        staging::{self, PageUse},
    },
    sync::{
        Syncer,
        connection::phase::EndReason,
        merger::Merger,
        receive::{batch::ReceiveBatch, circles},
        sync_state::SyncState,
    },
};

/// The [`Load`] is kept under this name: in the database in use as it began, and in the staging
/// copy as far as it has come there.
const RECORD: &str = "load";
/// The most work that a crash can undo. Each commit writes the pages that it has changed, so fewer
/// commits write less.
const COMMIT_EVERY_MS: u64 = 4_000;
/// So many steps are each committed at once. The commits then thin out.
const EARLY_STEPS: u64 = 16;

/// Runs the device's loads, one at a time.
#[derive(Default)]
pub(in crate::sync) struct Loader {
    state: LoadState,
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
    /// The load is done, in a copy that an earlier run left on disk. These tables are unchecked.
    Checking(Box<StagingCopy>, Vec<String>),
    /// The copy is complete and durable, and waits to be switched in.
    Ready(Box<StagingCopy>),
}

struct StagingCopy {
    database: Database,
    load: Load,
    /// When the open transaction began, if there is one.
    open_since_ms: Option<u64>,
    steps: u64,
    /// What its page cache has been sized for.
    page_use: Option<PageUse>,
    /// Whether it has been left on disk by an earlier run, and so must be checked before the switch.
    is_resumed: bool,
}

/// The circles that need a load before the data cursor moves again.
#[derive(Default)]
pub(in crate::sync) struct DueCircles {
    /// Their downloads have reached the cursor.
    pub joined: BTreeSet<CircleId>,
    /// The next block removes the user from them, and purging them in place would hold up the app.
    pub left: BTreeSet<CircleId>,
}

impl DueCircles {
    pub fn is_empty(&self) -> bool {
        self.joined.is_empty() && self.left.is_empty()
    }
}

/// The audiences of the load that has a staging copy, if one has.
pub(in crate::sync) fn staged_audiences(database: &Database) -> Result<Option<BTreeSet<Audience>>> {
    let load = database.get::<Load>(RECORD)?;
    Ok(load.map(|load| load.audiences().clone()))
}

impl Loader {
    /// Closes a staging copy that has been given up, so that its file can go.
    pub fn close_if_abandoned(&mut self, sync_state: &SyncState) {
        if sync_state.staged.is_none() {
            self.state = LoadState::Closed;
        }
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
            LoadState::Closed | LoadState::Checking(..) | LoadState::Ready(_) => {}
        }
    }

    /// Takes the next step of the load that has a staging copy, or else begins the store's.
    pub fn poll(&mut self, syncer: &mut Syncer, now_ms: u64) -> Result<()> {
        // A load ends by purging the circles whose removal it has passed, which takes whole rosters.
        if !syncer.session.passes_over_for_a_load() || syncer.session.are_rosters_incomplete() {
            if syncer.sync_state.loading.is_empty() && syncer.sync_state.staged.is_none() {
                syncer.device.lock().rows_mut().release_replay_memory();
            }
            return Ok(());
        }
        if syncer.sync_state.staged.is_none() {
            return self.begin_store(syncer, now_ms);
        }
        match self.advance(syncer, now_ms) {
            Ok(state) => self.state = state,
            Err(error) => return self.give_up_copy(syncer, error),
        }
        match self.state {
            LoadState::Ready(_) => self.announce_or_complete(syncer, now_ms),
            // The rest of the log can then travel while it does what is left.
            LoadState::Loading(ref copy) if copy.is_soon_done(syncer) => {
                continuation::announce_load(syncer, now_ms)
            }
            LoadState::Closed
            | LoadState::Copying(_)
            | LoadState::Loading(_)
            | LoadState::Checking(..) => Ok(()),
        }
    }

    /// Loads or purges the circles that are due, the small ones at once.
    pub fn load_due_circles(&mut self, syncer: &mut Syncer) -> Result<()> {
        let DueCircles { joined, left } = std::mem::take(&mut syncer.session.due);
        if (joined.is_empty() && left.is_empty()) || syncer.sync_state.staged.is_some() {
            return Ok(());
        }
        let (cursor, limit) = cursor_and_limit(syncer)?;
        let (sync_state, has_held_block_back) = (&syncer.sync_state, !left.is_empty());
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
                (syncer.device.lock()).read(|it| lost_changes::bound(it, (*circle).into()))?;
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
            let fits = |next: u64| syncer.size_rule().is_brief(total.saturating_add(next));
            if !small.peek().is_some_and(|(_, next)| fits(*next)) {
                let load = Load::of_circles(&syncer.sync_state, &group, cursor);
                match run_in_place(syncer, load, std::mem::take(&mut total))? {
                    InPlace::Ended => group.clear(),
                    InPlace::MadeWay => large.append(&mut group),
                }
            }
        }
        let left: Vec<_> = left
            .into_iter()
            .filter(|it| syncer.sync_state.held.contains_key(it))
            .collect();
        if (large.is_empty() && left.is_empty()) || syncer.session.is_over() {
            if has_held_block_back {
                syncer.session.end(EndReason::BlockHeldBack);
            }
            return Ok(());
        }
        stage(
            syncer,
            &Load::of_circles(&syncer.sync_state, &large, cursor).purging(left),
        )
    }

    /// Puts a load in view: by the switch, or for a small load of the store by running it.
    pub fn complete(&mut self, syncer: &mut Syncer, now_ms: u64) -> Result<()> {
        while let LoadState::Loading(copy) = &mut self.state {
            match copy.step(syncer, now_ms) {
                Ok(Step::More) => {}
                Ok(Step::Waiting) => return Ok(()),
                Ok(Step::Done) => break,
                Err(failure) => {
                    self.state = LoadState::Closed;
                    return self.give_up_copy(syncer, failure);
                }
            }
        }
        match std::mem::take(&mut self.state) {
            LoadState::Ready(copy) | LoadState::Loading(copy) => self.switch(syncer, *copy),
            LoadState::Closed | LoadState::Copying(_) | LoadState::Checking(..) => {
                let (cursor, _) = cursor_and_limit(syncer)?;
                let transfer = super::work::transfer_of(&syncer.sync_state, Audience::Store)?;
                let (load, size) = (
                    Load::of_store(&syncer.sync_state, transfer, cursor),
                    transfer::size_of_store_load(&syncer.sync_state),
                );
                match run_in_place(syncer, load, size)? {
                    InPlace::Ended => Ok(()),
                    InPlace::MadeWay => stage_store(syncer, cursor),
                }
            }
        }
    }

    fn begin_store(&mut self, syncer: &mut Syncer, now_ms: u64) -> Result<()> {
        if !syncer.sync_state.transfers.contains_key(&Audience::Store)
            || syncer.sync_state.rereading.is_some()
            || syncer.session.shortcuts != Survey::Over
        {
            return Ok(());
        }
        let (cursor, limit) = cursor_and_limit(syncer)?;
        // The size can only grow as the circles' tails arrive, so a large load need not wait for them.
        if transfer::size_of_store_load(&syncer.sync_state) > limit {
            syncer.session.wake_by(now_ms);
            stage_store(syncer, cursor)
        } else if transfer::is_store_load_downloaded(&syncer.sync_state) {
            self.announce_or_complete(syncer, now_ms)
        } else {
            Ok(())
        }
    }

    fn announce_or_complete(&mut self, syncer: &mut Syncer, now_ms: u64) -> Result<()> {
        let sync_state = &syncer.sync_state;
        let has_store = sync_state
            .staged
            .as_ref()
            .is_none_or(|it| it.contains(&Audience::Store));
        match sync_state.transfers.get(&Audience::Store) {
            Some(transfer) if has_store && !transfer.is_from_nothing() => {
                continuation::announce_load(syncer, now_ms)
            }
            Some(_) | None => {
                self.complete(syncer, now_ms)?;
                continuation::follow_unannounced_load(syncer)
            }
        }
    }

    /// One step towards a staging copy that is ready. Returns the next state.
    fn advance(&mut self, syncer: &mut Syncer, now_ms: u64) -> Result<LoadState, LoadFailure> {
        let next = match std::mem::take(&mut self.state) {
            LoadState::Closed => match StagingCopy::open(&syncer.device, true)? {
                Some(copy) => {
                    tracing::info!("a load resumes in its staging copy");
                    LoadState::Loading(copy.into())
                }
                None => LoadState::Copying(start_copy(&syncer.device)?),
            },
            LoadState::Copying(mut copying) => {
                if copying.advance()? {
                    drop(copying);
                    syncer
                        .device
                        .lock()
                        .write(Durability::Recomputable, |database| {
                            // The copy's record will differ, so it must be among the noted rows.
                            database
                                .put(RECORD, &database.get::<Load>(RECORD)?.ok_or_else(damaged)?)?;
                            staging::note_copied(database.connection())
                        })?;
                    tracing::info!("the staging copy has been made");
                    let copy = StagingCopy::open(&syncer.device, false)?;
                    LoadState::Loading(copy.ok_or_else(damaged)?.into())
                } else {
                    LoadState::Copying(copying)
                }
            }
            LoadState::Loading(mut copy) => match copy.step(syncer, now_ms)? {
                Step::More => LoadState::Loading(copy),
                Step::Waiting => return Ok(LoadState::Loading(copy)),
                Step::Done if copy.is_resumed => {
                    let tables = staging::table_names(copy.database.connection())?;
                    LoadState::Checking(copy, tables)
                }
                Step::Done => LoadState::Ready(copy),
            },
            LoadState::Checking(mut copy, mut tables) => match tables.pop() {
                Some(table) => {
                    staging::check_table(&mut copy.database, &table, syncer.device.database())?;
                    LoadState::Checking(copy, tables)
                }
                None => {
                    let (loaded, shared) = (copy.load.audiences(), syncer.device.database());
                    staging::check_staging_copy(&mut copy.database, loaded, shared)?;
                    LoadState::Ready(copy)
                }
            },
            LoadState::Ready(copy) => LoadState::Ready(copy),
        };
        syncer.session.wake_by(now_ms);
        Ok(next)
    }

    fn switch(&mut self, syncer: &mut Syncer, copy: StagingCopy) -> Result<()> {
        let StagingCopy {
            mut database, load, ..
        } = copy;
        let (device, audiences) = (syncer.device.clone(), load.audiences().clone());
        let size_rule = syncer.size_rule();
        syncer.ahead_of_disk = true;
        let mut locked = device.lock();
        let switched = staging::switch_to(&mut locked, &mut database, |database| {
            database.forget(RECORD)?;
            syncer.sync_state.staged = None;
            let (sync_state, session) = (&mut syncer.sync_state, &mut syncer.session);
            let mut batch = ReceiveBatch::new(&device, database, sync_state, session, size_rule);
            rebase::note_writes_are_off(batch.database);
            copy_formats(&batch)?;
            arrival::arrive(&mut batch, load.into_outcome())?;
            batch.finish(&mut syncer.has_traces)
        });
        syncer.session.end(EndReason::StagingCopySwitched);
        let events = match switched {
            Ok(events) => events,
            Err(error) => {
                // The copy stays on disk: the mark that puts it in use may be there after all.
                drop((locked, database));
                syncer.recover()?;
                return match CopyProblem::of(&error) {
                    Some(CopyProblem::Damaged) => report_damage(syncer),
                    Some(CopyProblem::NoRoom) => make_room(syncer).and(Err(error)),
                    None => blame(syncer, &audiences, None, error),
                };
            }
        };
        tracing::info!("the staging copy has been switched in");
        syncer.session.note_loaded();
        syncer.has_traces = false;
        let followed = syncer.follow_commit(locked, events, false);
        // The old file goes only now, with no lock held, since closing and deleting it take time.
        drop(database);
        syncer.has_traces = true;
        syncer.wipe_traces();
        followed
    }

    /// Follows a failed commit of downloads. They share their room with the staging copy, so either may be the one
    /// that meets its end.
    pub fn follow_failed_commit(&mut self, syncer: &mut Syncer, error: Error) -> Result<()> {
        let is_loading = matches!(self.state, LoadState::Loading(_));
        if !is_loading || !matches!(CopyProblem::of(&error), Some(CopyProblem::NoRoom)) {
            return Err(error);
        }
        self.state = LoadState::Closed;
        syncer.recover()?;
        self.give_up_copy(syncer, error.into())
    }

    /// Follows a failure of the staging copy, which has been closed.
    fn give_up_copy(&mut self, syncer: &mut Syncer, failure: LoadFailure) -> Result<()> {
        let LoadFailure { error, importing } = failure;
        match CopyProblem::of(&error) {
            Some(CopyProblem::Damaged) => report_damage(syncer),
            Some(CopyProblem::NoRoom) => {
                // The app needs the room more. There may be none for a commit until the file is gone.
                staging::remove_staging_copy(syncer.device.database())?;
                make_room(syncer).and(Err(error))
            }
            None => {
                let audiences = syncer.sync_state.staged.clone().unwrap_or_default();
                blame(syncer, &audiences, importing, error)
            }
        }
    }
}

/// What can go wrong with a staging copy that need not go wrong with the next.
enum CopyProblem {
    Damaged,
    /// The disk is full, or refuses the file for another reason, such as a limit on its size.
    NoRoom,
}

impl CopyProblem {
    fn of(error: &Error) -> Option<Self> {
        // A browser's SQLCipher reports some pages that fail their authentication as a lack of memory.
        if let Error::Rows(circlestore_rows::Error::Storage(error)) = error
            && error.sqlite_error_code() == Some(rusqlite::ErrorCode::OutOfMemory)
        {
            return Some(Self::Damaged);
        }
        match error.name() {
            "DiskFull" | "StorageFailed" => Some(Self::NoRoom),
            // The last three are what a damaged first page looks like.
            "DatabaseDamaged" | "WrongKey" | "OlderFormat" | "NewerFormat" => Some(Self::Damaged),
            _ => None,
        }
    }
}

struct LoadFailure {
    error: Error,
    /// The audience that was in hand.
    importing: Option<Audience>,
}

impl From<Error> for LoadFailure {
    fn from(error: Error) -> Self {
        Self {
            error,
            importing: None,
        }
    }
}

impl StagingCopy {
    /// There is none if the copy was cut short, or if a switch got half way and used it up.
    fn open(device: &Device, is_resumed: bool) -> Result<Option<Self>> {
        let Some(mut database) = staging::open_staging_copy(device.database())? else {
            return Ok(None);
        };
        let Some(load) = database.get::<Load>(RECORD)? else {
            return Ok(None);
        };
        staging::verify_checksum(&mut database, &load)?;
        Ok(Some(Self {
            database,
            load,
            open_since_ms: None,
            steps: 0,
            page_use: None,
            is_resumed,
        }))
    }

    /// Whether it is a short load of the store, with nothing left to download, to scrub or to check.
    fn is_soon_done(&self, syncer: &Syncer) -> bool {
        let transfer = syncer.sync_state.transfers.get(&Audience::Store);
        let size = transfer::size_of_store_load(&syncer.sync_state);
        let is_short = transfer.is_some_and(|it| !it.is_from_nothing())
            && syncer.size_rule().is_short(size)
            && transfer::is_store_load_downloaded(&syncer.sync_state);
        is_short && !self.is_resumed && self.load.only_advances_the_store()
    }

    fn step(&mut self, syncer: &mut Syncer, now_ms: u64) -> Result<Step, LoadFailure> {
        let is_awaited = |(audience, hash)| {
            let transfer = syncer.sync_state.transfers.get(audience);
            self.load.importing() == Some(*audience)
                && transfer.is_some_and(|transfer| !transfer.downloaded.contains(hash))
        };
        let step = if syncer.session.downloads.needed().any(is_awaited) {
            Step::Waiting
        } else {
            let importing = self.load.importing();
            self.work(syncer, now_ms)
                .map_err(|error| LoadFailure { error, importing })?
        };
        let store = syncer.sync_state.transfers.get(&Audience::Store);
        // No page may arrive after the switch, not even of a circle that needs it no more.
        let step = match step {
            Step::Done if store.is_some_and(|it| !it.gaps.are_filled()) => Step::Waiting,
            other => other,
        };
        if step == Step::Done {
            self.finish()?;
        } else if let Some(due_ms) = self.open_since_ms.map(|since| since + COMMIT_EVERY_MS) {
            // The first commits come sooner, so that even the shortest visits add up.
            if now_ms >= due_ms || self.steps <= EARLY_STEPS || self.steps.is_power_of_two() {
                self.commit()?;
            } else {
                syncer.session.wake_by(due_ms);
            }
        }
        Ok(step)
    }

    fn work(&mut self, syncer: &mut Syncer, now_ms: u64) -> Result<Step> {
        merges::require_room_to_merge(syncer.device.database())?;
        if self.open_since_ms.is_none() {
            self.database.begin_write(Durability::Recomputable)?;
            self.open_since_ms = Some(now_ms);
        }
        self.steps += 1;
        let page_use = self.load.page_use();
        if self.page_use.replace(page_use) != Some(page_use) {
            staging::size_cache(&self.database, page_use, &syncer.device.lock())?;
        }
        let size_rule = syncer.size_rule();
        let (device, sync_state, session) =
            (&syncer.device, &mut syncer.sync_state, &mut syncer.session);
        let mut batch =
            ReceiveBatch::new(device, &mut self.database, sync_state, session, size_rule);
        copy_formats(&batch)?;
        let step = self.load.step(&mut batch, Place::StagingCopy(device))?;
        device.announce(device.lock(), batch.events);
        Ok(step)
    }

    fn commit(&mut self) -> Result<()> {
        match self.open_since_ms.take() {
            Some(_) => self.database.finish(|database| {
                database.put(RECORD, &self.load)?;
                staging::save_checksum(database, &self.load)
            }),
            None => Ok(()),
        }
    }

    /// Leaves the switch nothing to sync but its own few pages.
    fn finish(&mut self) -> Result<()> {
        self.commit()?;
        self.database
            .connection()
            .execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        Ok(())
    }
}

/// How a load that ran in place has stopped.
enum InPlace {
    /// It is in view, or has failed and been dealt with.
    Ended,
    /// It has been rolled back for a commit of the app's, and needs a staging copy.
    MadeWay,
}

fn run_in_place(syncer: &mut Syncer, mut load: Load, size: u64) -> Result<InPlace> {
    let (audiences, mut importing) = (load.audiences().clone(), None);
    let can_stage = cursor_and_limit(syncer)?.1 < u64::MAX;
    let may_make_way = can_stage && !syncer.size_rule().is_brief(size);
    let (device, mut has_made_way) = (syncer.device.clone(), false);
    device.lock().set_loading(true)?;
    let outcome = syncer.transact(|batch| {
        loop {
            importing = load.importing();
            let step = load.step(batch, Place::InPlace)?;
            has_made_way = step == Step::More && may_make_way && device.0.waiting_commits.any();
            match step {
                Step::More if has_made_way => {
                    return Err(circlestore_rows::Error::RolledBack.into());
                }
                Step::More => {}
                Step::Waiting => return Err(circlestore_rows::Error::Damaged("download").into()),
                Step::Done => return arrival::arrive(batch, load.into_outcome()),
            }
        }
    });
    device.lock().set_loading(false)?;
    match outcome {
        Ok(()) => Ok(InPlace::Ended),
        Err(_) if has_made_way => syncer.recover().map(|()| InPlace::MadeWay),
        // A kill may have come between an earlier staging copy and the merge that gives its room back.
        Err(error) if matches!(CopyProblem::of(&error), Some(CopyProblem::NoRoom)) => {
            syncer.recover()?;
            merge_now(syncer).and(Err(error))
        }
        Err(error) => blame(syncer, &audiences, importing, error).map(|()| InPlace::Ended),
    }
}

fn stage_store(syncer: &mut Syncer, cursor: Position) -> Result<()> {
    let sync_state = &syncer.sync_state;
    let transfer = super::work::transfer_of(sync_state, Audience::Store)?;
    let left = sync_state.circles_left_by(syncer.device.id(), transfer.through.position);
    let load = Load::of_store(sync_state, transfer, cursor).purging(left);
    stage(syncer, &load)
}

/// Records that a load is to run in a staging copy. The next poll starts to make that.
fn stage(syncer: &mut Syncer, load: &Load) -> Result<()> {
    tracing::info!(
        audiences = load.audiences().len(),
        "a load needs a staging copy"
    );
    syncer.transact(|batch| {
        batch.database.put(RECORD, load)?;
        batch.sync_state.staged = Some(load.audiences().clone());
        batch.session.pass_over_blocks();
        Ok(())
    })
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

fn damaged() -> Error {
    circlestore_rows::Error::Damaged("staging copy").into()
}

fn report_damage(syncer: &mut Syncer) -> Result<()> {
    abandon_failed_copy(
        syncer,
        Some(Event::Trouble(Error::StagingCopyDamaged.into())),
    )
}

/// Gives up a copy that the disk has no room for. In files that overwrite nothing, its pages go only
/// with a merge, and that must come before the next try takes the rest of the disk.
fn make_room(syncer: &mut Syncer) -> Result<()> {
    // The commit may need the room too.
    merge_now(syncer)?;
    abandon_failed_copy(syncer, None)
}

fn merge_now(syncer: &mut Syncer) -> Result<()> {
    // Only one merge can be open.
    syncer.merger = Merger::default();
    merges::merge_now(syncer.device.database())
}

/// The commit is durable, so that no mark of a failed switch can outlast the copy.
fn abandon_failed_copy(syncer: &mut Syncer, event: Option<Event>) -> Result<()> {
    tracing::warn!("a staging copy has failed");
    syncer.transact_with(Durability::Durable, |batch| {
        batch.events.extend(event);
        staging::count_failed_staging_copy(batch.database.connection())?;
        abandon_staging(batch)
    })
}

fn cursor_and_limit(syncer: &Syncer) -> Result<(Position, u64)> {
    let rule = syncer.size_rule();
    let read =
        |database: &mut Database| Ok((database.progress().data.position, rule.limit(database)?));
    syncer.device.lock().read(read)
}

/// Follows a load that has failed, and drops the downloads that are at fault, if any are.
pub(super) fn blame(
    syncer: &mut Syncer,
    audiences: &BTreeSet<Audience>,
    importing: Option<Audience>,
    error: Error,
) -> Result<()> {
    syncer.recover()?;
    match (error, importing) {
        (Error::Rows(circlestore_rows::Error::BadCheckpoint(_)), Some(audience)) => {
            syncer.transact(|batch| arrival::blame_load_plan(batch, audience))
        }
        (error, _) if crate::sync::strays::are_the_cause(&error) => {
            crate::sync::strays::mend(syncer)
        }
        // The same load would fail again, so the next waits. A later checkpoint may get past the fault.
        (error @ Error::Rows(circlestore_rows::Error::CircleFailed { circle, .. }), _) => syncer
            .transact(|batch| {
                circles::reload_after_failure(batch, circle, error)?;
                super::retry_state::wait_for_a_route(batch, circle.into());
                Ok(())
            }),
        // Another relay may have a true tail, so this one's must not be kept.
        (error @ Error::RelayTampered(_), _) => {
            let at_fault = importing.filter(|audience| audiences.contains(audience));
            let mut at_fault = audiences
                .iter()
                .filter(|it| at_fault.is_none_or(|one| one == **it));
            syncer.transact(|batch| {
                at_fault.try_for_each(|audience| match *audience {
                    Audience::Circle(circle) if !audiences.contains(&Audience::Store) => {
                        circles::reload(batch, circle, None)
                    }
                    Audience::Store | Audience::Circle(_) => {
                        transfer::drop_transfer(batch, Audience::Store)
                    }
                })?;
                abandon_staging(batch)
            })?;
            Err(error)
        }
        (error, _) => Err(error),
    }
}

/// Gives up the staging copy, if there is one. Its file goes after the commit.
pub(in crate::sync) fn abandon_staging(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let Some(audiences) = batch.sync_state.staged.take() else {
        return Ok(());
    };
    tracing::info!("the staging copy is given up");
    batch.database.forget(RECORD)?;
    staging::end_staging(batch.database)?;
    batch.unsaved.has_unused_files = true;
    batch.sync_state.applied.clear();
    // Only a load of the store can go on in a session whose blocks are passed over.
    if !audiences.contains(&Audience::Store) {
        batch.session.end(EndReason::StagingCopyAbandoned);
    }
    Ok(())
}

/// Holds back the block that ends at `through`, if it removes the user from circles that are
/// better purged in a staging copy. They then leave the view before the cursor moves on. A relay
/// ends a block before such a removal, so this one has no write to those circles.
pub(in crate::sync) fn hold_block_for_purge(
    batch: &mut ReceiveBatch<'_>,
    through: Position,
) -> Result<bool> {
    if batch.sync_state.unsettled.is_none() || batch.session.are_rosters_incomplete() {
        return Ok(false);
    }
    let left = batch
        .sync_state
        .circles_left_by(batch.identity.id(), through);
    // The verdicts on the device's last writes there need the rows.
    if left.is_empty()
        || left
            .iter()
            .any(|it| batch.database.outbox().awaits_verdict_in(*it))
    {
        return Ok(false);
    }

    for circle in &left {
        if missing_authors::are_in_view(batch.database, (*circle).into())? {
            return Ok(false);
        }
    }

    let limit = batch.size_rule.limit(batch.database)?;
    let limit = limit.saturating_mul(ROWS_IN_ORDER_FOR_A_CHANGE);
    if limit == u64::MAX || batch.database.rows().count_rows_with_audiences(limit + 1)? <= limit {
        return Ok(false);
    }
    batch.session.due.left.extend(left);
    batch.session.pass_over_blocks();
    Ok(true)
}

/// Tells a staging copy of any raise of the store's format since it was made.
fn copy_formats(batch: &ReceiveBatch<'_>) -> Result<()> {
    let (rows, formats) = (
        batch.database.rows(),
        batch.sync_state.rosters.store().formats(),
    );
    if rows.formats()? != formats {
        rows.set_formats(&formats)?;
    }
    Ok(())
}
