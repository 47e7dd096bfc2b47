//! The steps of a load. They are the same in place and in a staging copy.
//!
//! Until its last step, which is in `arrival`, a load changes only synced rows and its own record.
//! It has its own copy of each circle's chain, and only notes the verdicts on this device's writes.
//! So the rest of a staging copy can be taken from the database in use at the switch, and a load
//! that fails has nothing to undo.

use std::collections::{BTreeSet, VecDeque};

use circlestore_protocol::{
    Audience, CircleId, Denial, Migration, Position, VerifiedEntry, codec::decode,
    map_batches_on_a_few_cores, message::PositionedEntry,
};
use circlestore_rows::{Import, ImportStep};
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::{
    kept_blocks::{self, KeptBlock, Level},
    migrating::HeldMigration,
    outcome::{Outcome, exchange_held},
    size::SizeRule,
};
use crate::{
    Device, Result, Tampering,
    storage::{
        Database, Sql, free_pages, lost_changes, missing_authors, rebase,
        staging::{self, PageUse},
        traces,
    },
    sync::{
        batch::Batch,
        body::PartBody,
        receive::unusual,
        signal::Signal,
        state::{
            SyncState,
            circle::CircleState,
            transfer::{Applied, Transfer},
        },
        writes::{circumstances::Circumstances, folding, witness},
    },
};

/// A joined circle with more writes than this to fold comes back to the same pages often.
const LONG_TAIL: u64 = 50_000;

/// While blocks go on being folded, a step of a load folds about so many writes.
const WRITES_IN_A_STEP: usize = 256;

/// Where a load runs.
#[derive(Clone, Copy)]
pub(super) enum Place<'a> {
    /// In the database in use, within one transaction.
    InPlace,
    /// In a staging copy of this device's database. The downloads are in the original.
    StagingCopy(&'a Device),
}

/// How a load goes on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    More,
    /// It cannot until another chunk or page has been downloaded.
    Waiting,
    /// It cannot until [`Load::tidy`] has been called. Only a staging copy has such work.
    Tidying,
    /// Only [`Load::into_outcome`] is left.
    Done,
}

/// A load, and how far it has come. Saved with each commit of a staging copy, it resumes there.
#[derive(Serialize, Deserialize)]
pub(in crate::sync) struct Load {
    /// The audiences whose downloads it uses up. They come first, since [`SyncState`] reads only those.
    audiences: BTreeSet<Audience>,
    has_begun: bool,
    store: Option<Import>,
    circles: VecDeque<CircleWork>,
    /// The circles that the user has left, and that a staging copy has yet to purge.
    to_purge: Vec<CircleId>,
    /// The tables that a staging copy has yet to scrub.
    to_scrub: BTreeSet<String>,
    outcome: Outcome,
}

#[derive(Serialize, Deserialize)]
struct CircleWork {
    circle: CircleId,
    held: CircleState,
    phase: CirclePhase,
    applied: Applied,
}

#[derive(Serialize, Deserialize)]
enum CirclePhase {
    /// It is in view at this position, which the store is about to leave.
    Behind(Position),
    Importing(Box<Import>),
    /// Its tail has been folded up to here. A power cut can take back pages that a staging copy has
    /// folded, and they may be cut differently when they come again.
    Folding(Position),
}

impl Load {
    /// Takes the store from `cursor` along its load plan, and the circles in view with it.
    pub fn of_store(sync_state: &SyncState, transfer: &Transfer, cursor: Position) -> Self {
        let mut load = Self::to(transfer.through.position);
        load.audiences.insert(Audience::Store);
        load.store = Some(transfer.import(Audience::Store));
        load.outcome.has_store = true;
        for (&circle, held) in &sync_state.held {
            let reached = cursor.max(held.since);
            if held.load.is_none() && reached < load.outcome.target {
                load.add(circle, held, CirclePhase::Behind(reached));
            }
        }
        let shortcuts = sync_state.shortcuts();
        (load.audiences).extend(shortcuts.map(|(circle, _)| Audience::from(circle)));
        load
    }

    /// Brings in circles whose downloads reach `cursor`.
    pub fn of_circles(sync_state: &SyncState, circles: &[CircleId], cursor: Position) -> Self {
        let mut load = Self::to(cursor);
        for &circle in circles {
            let phase = match sync_state.transfers.get(&circle.into()) {
                Some(transfer) => CirclePhase::Importing(transfer.import(circle.into()).into()),
                None => CirclePhase::Folding(Position::START),
            };
            load.audiences.insert(circle.into());
            load.add(circle, &sync_state.held[&circle], phase);
        }
        load
    }

    /// Has a staging copy run a migration.
    pub fn of_migration(migration: HeldMigration) -> Self {
        let mut load = Self::to(migration.after());
        load.outcome.migration = Some(migration);
        load
    }

    pub fn migration(&self) -> Option<&HeldMigration> {
        self.outcome.migration.as_ref()
    }

    /// Has a staging copy purge these circles, from which the user has been removed.
    pub fn purging(self, circles: Vec<CircleId>) -> Self {
        Self {
            to_purge: circles,
            ..self
        }
    }

    pub fn audiences(&self) -> &BTreeSet<Audience> {
        &self.audiences
    }

    pub fn target(&self) -> Position {
        self.outcome.target
    }

    /// The audience whose checkpoints it is importing.
    pub fn importing(&self) -> Option<Audience> {
        let circle = self.circles.front().map(|work| work.circle.into());
        self.store.as_ref().map(|_| Audience::Store).or(circle)
    }

    /// How its next step uses the database's pages.
    pub fn page_use(&self) -> PageUse {
        let Some(work) = self.circles.front().filter(|_| self.store.is_none()) else {
            return self
                .store
                .as_ref()
                .map_or(PageUse::Rewriting, |_| PageUse::InOrder);
        };
        let writes = work.held.load.as_ref().map_or(0, |load| load.tail.writes);
        match work.phase {
            CirclePhase::Importing(_) => PageUse::InOrder,
            CirclePhase::Folding(_) if writes > LONG_TAIL => PageUse::Repeated,
            CirclePhase::Folding(_) | CirclePhase::Behind(_) => PageUse::Scattered,
        }
    }

    /// Whether it takes the store on, and has nothing to purge.
    pub fn only_advances_the_store(&self) -> bool {
        self.outcome.has_store && self.to_purge.is_empty() && self.to_scrub.is_empty()
    }

    pub fn into_outcome(self) -> Outcome {
        self.outcome
    }

    /// Does a bounded piece of the work. After an error, roll back and use this value only to ask
    /// what it was importing.
    pub fn step(
        &mut self,
        batch: &mut Batch<'_>,
        place: Place<'_>,
        size_rule: SizeRule,
    ) -> Result<Step> {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.begin(batch, place)?;
        }
        // A staging copy that has been opened again would take its queue's writes to be on.
        rebase::note_writes_are_off(batch.database);
        let step = if self.store.is_some() {
            self.step_store(batch, place, size_rule)?
        } else if !self.circles.is_empty() {
            self.step_circle(batch, place, size_rule)?
        } else if let Some(held) = (self.outcome.migration.as_mut()).filter(|it| !it.is_decided()) {
            self.to_scrub.extend(held.step(batch)?);
            Step::More
        } else if !self.to_purge.is_empty() || !self.to_scrub.is_empty() {
            Step::Tidying
        } else if let Place::StagingCopy(device) = place
            && batch.sync_state.is_followed
        {
            self.follow(batch, device)?
        } else {
            Step::Done
        };
        // In place, what a migration has erased is scrubbed after the commit, as for a live one.
        if let Place::StagingCopy(_) = place {
            self.to_scrub
                .extend(batch.database.rows_mut().take_erased_tables());
        }
        Ok(step)
    }

    /// Purges one circle or scrubs one table in a staging copy, which takes as long as that is large.
    pub fn tidy(&mut self, copy: &mut Database, device: &Device) -> Result<()> {
        if let Some(circle) = self.to_purge.pop() {
            return self.purge(copy, circle, device);
        }
        if let Some(table) = self.to_scrub.pop_first() {
            copy.rows_mut().scrub(&table)?;
        }
        if self.to_scrub.is_empty() {
            // A page that is cut off the file need not be zeroed.
            free_pages::give_back_all(copy.connection())?;
            traces::zero_free_pages(copy.connection())?;
            self.outcome.has_scrubbed = true;
        }
        Ok(())
    }

    fn to(target: Position) -> Self {
        Self {
            audiences: BTreeSet::new(),
            has_begun: false,
            store: None,
            circles: VecDeque::new(),
            to_purge: Vec::new(),
            to_scrub: BTreeSet::new(),
            outcome: Outcome {
                target,
                ..Outcome::default()
            },
        }
    }

    fn add(&mut self, circle: CircleId, held: &CircleState, phase: CirclePhase) {
        self.circles.push_back(CircleWork {
            circle,
            held: held.clone(),
            phase,
            applied: Applied::default(),
        });
    }

    fn begin(&mut self, batch: &mut Batch<'_>, place: Place<'_>) -> Result<()> {
        // A staging copy puts them back only at the switch.
        batch.take_writes_off()?;
        if let Place::StagingCopy(_) = place {
            batch.database.rows_mut().stop_noting_edits()?;
            // Deleting overwrites them, which must not be left to the switch. The load's rows then
            // take over their pages.
            for audience in &self.audiences {
                staging::delete_downloads(batch.database.connection(), *audience)?;
            }
            staging::delete_kept_blocks(batch.database)?;
            (self.to_scrub).extend(traces::tables_owed(batch.database.connection())?);
            // Blocks may have been folded before the copy was made.
            self.outcome.target =
                (self.outcome.target).max(batch.database.progress().data.position);
        }
        Ok(())
    }

    /// Folds some of the blocks that the database in use has folded since it was copied.
    fn follow(&mut self, batch: &mut Batch<'_>, device: &Device) -> Result<Step> {
        let (outcome, mut writes) = (&mut self.outcome, 0);
        loop {
            let next = KeptBlock::after(device.lock().connection(), outcome.target)?;
            let Some(block) = next else { break };
            if writes >= WRITES_IN_A_STEP {
                return Ok(Step::More);
            }
            writes += block.entries.len();
            kept_blocks::fold_again(batch, block, outcome)?;
            outcome.hold_back_divergences(&mut batch.events);
        }
        let level = device.lock().read(|it| Level::of(it, batch.sync_state))?;
        kept_blocks::track_created_circles(batch, outcome.target)?;
        outcome.target = level.position;
        level.bring(batch.database).map(|()| Step::Done)
    }

    fn step_store(
        &mut self,
        batch: &mut Batch<'_>,
        place: Place<'_>,
        size_rule: SizeRule,
    ) -> Result<Step> {
        let Some(import) = &mut self.store else {
            return Ok(Step::More);
        };
        let (step, _) = import_step(batch, Audience::Store, import, place, size_rule)?;
        if step != Step::Done {
            return Ok(step);
        }
        check_signed_schema(batch.database, batch.sync_state)?;
        self.store = None;
        Ok(Step::More)
    }

    fn step_circle(
        &mut self,
        batch: &mut Batch<'_>,
        place: Place<'_>,
        size_rule: SizeRule,
    ) -> Result<Step> {
        let (Some(work), outcome) = (self.circles.front_mut(), &mut self.outcome) else {
            return Ok(Step::More);
        };
        let (circle, rows) = (work.circle, batch.database.rows_mut());
        let store = batch.sync_state.transfers.get(&Audience::Store);
        let gaps = store.filter(|_| outcome.has_store).map(|it| &it.gaps);
        let is_too_far_behind = match work.phase {
            CirclePhase::Behind(reached) => reached < rows.reference_history_start()?,
            CirclePhase::Importing(_) | CirclePhase::Folding(_) => false,
        };
        if is_too_far_behind || gaps.is_some_and(|it| it.is_too_long(circle)) {
            rows.purge(circle)?;
            outcome.too_old.push(circle);
            self.circles.pop_front();
            return Ok(Step::More);
        }
        let is_downloaded = gaps.is_none_or(|it| it.is_filled(circle));
        match &mut work.phase {
            CirclePhase::Behind(reached) => match batch.sync_state.shortcut_of(circle.into()) {
                Some(shortcut) => {
                    let migrations = rows.schema().into_iter().flat_map(|it| it.migrations());
                    if migrations.map(|(at, _)| at).max() > Some(*reached) {
                        let why = "a circle's rows cannot be taken across a migration";
                        return Err(circlestore_rows::Error::BadCheckpoint(why).into());
                    }
                    rows.lag(circle, shortcut.through.position)?;
                    work.phase = CirclePhase::Importing(shortcut.import(circle.into()).into());
                }
                None => {
                    rows.lag(circle, *reached)?;
                    work.phase = CirclePhase::Folding(Position::START);
                }
            },
            CirclePhase::Importing(import) => {
                let (step, applied) = import_step(batch, circle.into(), import, place, size_rule)?;
                work.applied = applied;
                if step != Step::Done {
                    return Ok(step);
                }
                let transfer = batch.sync_state.transfer_of(circle.into())?;
                transfer.hand_on(&mut work.held.checkpoint_state, &mut work.held.chain);
                if transfer.is_from_nothing() {
                    (work.held.checkpoint_state.schedule).leave_seconding_to_others();
                }
                // With the tail's changes noted, this device can publish a delta checkpoint that
                // joins on. Otherwise its first would have to be a full one.
                let through = transfer.through.position;
                batch.database.rows_mut().track(circle.into(), through)?;
                // A shortcut that starts with a full checkpoint has emptied the circle, and its position with it.
                if !transfer.is_from_nothing() {
                    batch.database.rows_mut().lag(circle, through)?;
                }
                work.phase = CirclePhase::Folding(Position::START);
            }
            CirclePhase::Folding(folded) => {
                let owner = if outcome.has_store {
                    Audience::Store
                } else {
                    circle.into()
                };
                let mut page = place.read_page(rows.connection(), owner, circle, *folded)?;
                if let Place::StagingCopy(device) = place
                    && page.is_empty()
                {
                    page = kept_blocks::rest_of_tail(
                        device,
                        batch.sync_state,
                        circle,
                        (*folded, outcome.target),
                    )?;
                }
                // A staging copy may change only what a load changes.
                if let Place::InPlace = place
                    && let Some(bound) = lost_changes::bound(batch.database, circle.into())?
                {
                    page.retain(|it| it.position <= bound);
                    if page.is_empty() {
                        compare_held_rows(batch, circle, *folded, bound.min(outcome.target))?;
                        return Ok(Step::More);
                    }
                }
                if batch.sync_state.is_followed {
                    page.truncate(WRITES_IN_A_STEP);
                }
                if let Some(last) = page.last() {
                    *folded = last.position;
                    work.fold_page(batch, page, outcome)?;
                    outcome.hold_back_divergences(&mut batch.events);
                } else if !is_downloaded {
                    return Ok(Step::Waiting);
                } else {
                    batch.database.rows_mut().end_lag(circle, outcome.target)?;
                    let done = self.circles.pop_front();
                    outcome.level.extend(done.map(|work| (circle, work.held)));
                }
            }
        }
        Ok(Step::More)
    }

    /// Purges a circle ahead of the switch, which then finds no rows to delete. Its traces are scrubbed after the switch,
    /// since the blocks need not wait for that.
    fn purge(&mut self, copy: &mut Database, circle: CircleId, device: &Device) -> Result<()> {
        // The verdicts on the device's last writes there may have to be read from its rows, so such
        // a circle is left for the switch to purge. No write that is made from now on can be saved.
        if device.lock().read(|database| {
            // So is one whose rows must first be listed.
            let must_be_listed = missing_authors::are_in_view(database, circle.into())?;
            Ok(must_be_listed || database.outbox().awaits_verdict_in(circle))
        })? {
            return Ok(());
        }

        copy.rows_mut().purge(circle)?;
        self.outcome.purged.push(circle);
        Ok(())
    }
}

impl CircleWork {
    fn fold_page(
        &mut self,
        batch: &mut Batch<'_>,
        page: Vec<PositionedEntry>,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let page = unseal_page(batch.sync_state, self.circle, page);
        // The checks and the witnessing that live writes get work on the circle as the device holds
        // it. So the load's own copy stands in for that, during this page alone.
        exchange_held(batch.sync_state, self.circle, &mut self.held);
        let mut store = StoreState::MayHaveChanged;
        let circumstances = unusual::of_tail(batch.sync_state);
        let folded = page.into_iter().try_for_each(|unsealed| {
            self.fold(batch, &*circumstances, unsealed?, &mut store, outcome)
        });
        exchange_held(batch.sync_state, self.circle, &mut self.held);
        if self.held.load.as_ref().is_some_and(|load| load.is_surveyed) {
            report_applied(batch, self.circle.into(), self.applied);
        }
        folded
    }

    /// Notes the verdict if the write is this device's own.
    fn fold(
        &mut self,
        batch: &mut Batch<'_>,
        circumstances: &dyn Circumstances,
        (position, entry, body): TailWrite,
        store: &mut StoreState,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let entry = &entry;
        let (circle, invalid) = (self.circle, Tampering::Entry(position, Denial::Invalid));
        let write = entry.write().ok_or(invalid)?;
        let part = write.part(circle.into()).ok_or(invalid)?;
        // A page is kept only as far as its keys are here, and they go only with the circle.
        let body =
            folding::open_in_circle(batch, circumstances, circle, position, entry, (part, body))?;
        let body = body.ok_or(circlestore_rows::Error::Damaged("list of keys"))?;
        self.applied.bytes += part.sealed.len() as u64;
        self.applied.rows += body.changes().map_or(0, |it| it.changes.len() as u64);
        if !write.has_changes() {
            batch
                .database
                .rows_mut()
                .advance_lagging(circle, position)?;
            witness::witness(batch, position, entry, write, part.audience, &body)?;
            *store = StoreState::MayHaveChanged;
            return Ok(());
        }
        let (opened, chain) = (
            vec![(part.audience, body)],
            &batch.database.progress().chain,
        );
        let write = batch
            .sync_state
            .for_fold(chain, position, entry, write, &opened);
        let rows = batch.database.rows_mut();
        let verdicts = match std::mem::replace(store, StoreState::Unchanged) {
            StoreState::MayHaveChanged => rows.fold_lagging(circle, position, &write)?,
            StoreState::Unchanged => rows.fold_next_lagging(circle, position, &write)?,
        };
        circumstances.note_verdicts(batch, (position, entry), (&write, &verdicts))?;
        outcome.note_verdict(batch, entry, verdicts.loss());
        Ok(())
    }
}

/// Takes a circle that has no write between `folded` and `bound` as far as that, and compares its held rows with it.
fn compare_held_rows(
    batch: &mut Batch<'_>,
    circle: CircleId,
    folded: Position,
    bound: Position,
) -> Result<()> {
    let loaded = batch.sync_state.transfers.get(&circle.into());
    let reached = loaded.map_or(folded, |it| folded.max(it.through.position));
    if Position::START < reached && reached < bound {
        batch.database.rows_mut().advance_lagging(circle, bound)?;
    }
    lost_changes::compare(batch.database, circle.into(), reached.max(bound))
}

/// A write of a tail, with the body of its part for the circle.
type TailWrite = (Position, VerifiedEntry, PartBody);

/// What may have happened to the store since a circle's previous write was folded.
#[derive(Clone, Copy)]
enum StoreState {
    MayHaveChanged,
    Unchanged,
}

/// Decrypts a page on several cores. Its signatures were checked when it was downloaded.
fn unseal_page(
    sync_state: &SyncState,
    circle: CircleId,
    page: Vec<PositionedEntry>,
) -> Vec<Result<TailWrite, Tampering>> {
    let unseal = |PositionedEntry { position, entry }| {
        let entry = sync_state.trusting(position, entry)?;
        let part = entry.write().and_then(|write| write.part(circle.into()));
        let part = part.ok_or(Tampering::Entry(position, Denial::Invalid))?;
        let body = sync_state.unseal(&entry, part);
        Ok((position, entry, body))
    };
    map_batches_on_a_few_cores(page, |batch| batch.into_iter().map(unseal).collect())
}

/// Merges some more of an audience's checkpoints into the tables.
fn import_step(
    batch: &mut Batch<'_>,
    audience: Audience,
    import: &mut Import,
    place: Place<'_>,
    size_rule: SizeRule,
) -> Result<(Step, Applied)> {
    let (transfer, rows) = (
        batch.sync_state.transfer_of(audience)?,
        batch.database.rows_mut(),
    );
    let mut chunks = |here: &Connection, run: usize, index: usize| {
        Ok(place.read_downloads(here, |it| transfer.chunk(it, audience, run, index))?)
    };
    import.defer_indexes_after(size_rule.few_rows());
    let step = match import.step(rows, &mut chunks)? {
        ImportStep::More => Step::More,
        ImportStep::Needs(run, index) => {
            let hash = transfer.runs[run].chunks[index].hash;
            if transfer.downloaded.contains(&hash) {
                return Err(circlestore_rows::Error::Damaged("download").into());
            }
            batch.signals.push(Signal::ChunkNeeded(audience, hash));
            Step::Waiting
        }
        ImportStep::Done
            if rows.sequences().author_sequences(audience)?.digest() != transfer.numbers =>
        {
            let why = "its authors' numbers are not the log's";
            return Err(circlestore_rows::Error::BadCheckpoint(why).into());
        }
        ImportStep::Done => Step::Done,
    };
    let applied = Applied {
        bytes: transfer.imported_bytes(import),
        rows: import.rows(),
    };
    report_applied(batch, audience, applied);
    Ok((step, applied))
}

impl Place<'_> {
    /// `here` is the connection that the load runs on.
    fn read_downloads<T>(
        self,
        here: &Connection,
        read: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        match self {
            Self::InPlace => read(here),
            Self::StagingCopy(device) => read(device.lock().connection()),
        }
    }

    /// The next writes of the circle's tail after this position, as many as are left of their page.
    fn read_page(
        self,
        here: &Connection,
        owner: Audience,
        circle: CircleId,
        after: Position,
    ) -> Result<Vec<PositionedEntry>> {
        let sql = "SELECT page FROM circlestore__tails
                   WHERE audience = ? AND circle = ? AND last > ? ORDER BY last LIMIT 1";
        let page: Option<Vec<u8>> = self.read_downloads(here, |downloads| {
            let key = (owner.to_string(), circle.to_string(), after.0.to_be_bytes());
            let mut select = downloads.prepare_cached(sql)?;
            select.query_row(key, |row| row.get(0)).optional()
        })?;
        let mut page: Vec<PositionedEntry> = page.map_or(Ok(Vec::new()), |it| decode(&it))?;
        page.retain(|it| it.position > after);
        Ok(page)
    }
}

fn report_applied(batch: &mut Batch<'_>, audience: Audience, applied: Applied) {
    batch.sync_state.applied.insert(audience, applied);
    batch.events.push(batch.sync_state.progress(audience));
}

/// Checks that the founder signed the first schema, and that the migrations are those in the roster. A
/// publisher could otherwise give the device triggers that copy its circles. Only a first load brings the first.
fn check_signed_schema(database: &Database, sync_state: &SyncState) -> Result<()> {
    let (rows, transfer) = (database.rows(), sync_state.transfer_of(Audience::Store)?);
    let (originals, rosters) = (rows.originals(), &sync_state.rosters);
    let begins_well = !transfer.is_from_nothing()
        || folding::first_schema(database, sync_state)?
            .zip(rows.schema())
            .is_some_and(|(signed, schema)| schema.began_as(&signed));
    let is_trusted = |position, it: &Migration| {
        it.is_signed_by_an_admin(rosters) && rosters.store().takes_terms(it.terms, position)
    };
    if begins_well
        && originals.has_originals(is_trusted)?
        && (rosters.store()).confirms_migrations(&originals.anchors()?, transfer.through.position)
    {
        Ok(())
    } else {
        Err(circlestore_rows::Error::BadCheckpoint("its schema is not this store's").into())
    }
}
