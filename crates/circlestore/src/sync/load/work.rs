//! The steps of a load. They are the same in place and in a staging copy.
//!
//! Until its last step, which is in `arrival`, a load changes only synced rows and its own record.
//! It has its own copy of each circle's chain, and only notes the verdicts on this device's writes.
//! So the rest of a staging copy can be taken from the database in use at the switch, and a load
//! that fails has nothing to undo.

use std::collections::{BTreeSet, VecDeque};

use circlestore_protocol::{
    Audience, CircleId, Denial, DeviceId, Migration, Position, VerifiedEntry, WriteId,
    codec::decode, map_batches_on_a_few_cores, message::PositionedEntry,
};
use circlestore_rows::{Import, ImportStep, Loss};
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::{migrating::HeldMigration, size::SizeRule};
use crate::{
    Device, Error, Event, Result, Tampering,
    storage::{
        Database, Sql, lost_changes, missing_authors, rebase,
        staging::{self, PageUse},
        traces,
    },
    sync::{
        batch::Batch,
        body::PartBody,
        outcomes::own_ids,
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

/// What a load has done to the rows, for the rest of the device to follow.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Outcome {
    pub target: Position,
    pub has_store: bool,
    /// The circles that are at the target, as they are to be held.
    pub level: Vec<(CircleId, CircleState)>,
    /// The circles that were too far behind, for a replay or for the store's new reference history.
    /// Their rows are gone.
    pub too_old: Vec<CircleId>,
    /// The circles that the user has left, and whose rows have been purged and scrubbed.
    pub purged: Vec<CircleId>,
    /// Whether a staging copy has scrubbed anything.
    pub has_scrubbed: bool,
    /// This device's writes in the tails.
    pub verdicts: Vec<(WriteId, Option<Loss>)>,
    /// The checkpoints in the tails that differ from the rows: each one's audience, pin and
    /// publisher. They are reported last, since a staging copy may yet turn out to be damaged.
    pub divergences: Vec<(Audience, Position, DeviceId)>,
    /// The block after the target, if the load runs the migration that it starts with.
    pub migration: Option<HeldMigration>,
}

impl Outcome {
    fn hold_back_divergences(&mut self, events: &mut Vec<Event>) {
        events.retain(|event| {
            if let Event::Trouble(error) = event
                && let Error::Diverged {
                    audience,
                    position,
                    publisher,
                } = **error
            {
                self.divergences.push((audience, position, publisher));
                return false;
            }
            true
        });
    }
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

    /// Has a staging copy purge and scrub these circles, from which the user has been removed.
    pub fn purging(self, circles: Vec<CircleId>) -> Self {
        Self {
            to_purge: circles,
            ..self
        }
    }

    pub fn audiences(&self) -> &BTreeSet<Audience> {
        &self.audiences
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
        } else if let Some(circle) = self.to_purge.pop() {
            self.purge(batch, circle, place)?;
            Step::More
        } else if let Some(table) = self.to_scrub.pop_first() {
            batch.database.rows_mut().scrub(&table)?;
            if self.to_scrub.is_empty() {
                traces::zero_free_pages(batch.database.connection())?;
                self.outcome.has_scrubbed = true;
            }
            Step::More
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

    fn begin(&self, batch: &mut Batch<'_>, place: Place<'_>) -> Result<()> {
        // A staging copy puts them back only at the switch.
        batch.take_writes_off()?;
        if let Place::StagingCopy(_) = place {
            batch.database.rows_mut().stop_noting_edits()?;
            // Deleting overwrites them, which must not be left to the switch. The load's rows then
            // take over their pages.
            for audience in &self.audiences {
                staging::delete_downloads(batch.database.connection(), *audience)?;
            }
        }
        Ok(())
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

    /// Purges a circle ahead of the switch, which then finds no rows to delete.
    fn purge(&mut self, batch: &mut Batch<'_>, circle: CircleId, place: Place<'_>) -> Result<()> {
        let Place::StagingCopy(device) = place else {
            return Ok(());
        };
        // The verdicts on the device's last writes there may have to be read from its rows, so such
        // a circle is left for the switch to purge. No write that is made from now on can be saved.
        if device.lock().read(|database| {
            // So is one whose rows must first be listed.
            let must_be_listed = missing_authors::are_in_view(database, circle.into())?;
            Ok(must_be_listed || database.outbox().awaits_verdict_in(circle))
        })? {
            return Ok(());
        }

        let rows = batch.database.rows_mut();
        rows.purge(circle)?;
        self.to_scrub
            .extend(rows.synced_tables_to_scrub(circle.into()));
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
        self.exchange_held(batch.sync_state);
        let mut store = StoreState::MayHaveChanged;
        let circumstances = unusual::of_tail(batch.sync_state);
        let folded = page.into_iter().try_for_each(|unsealed| {
            self.fold(batch, &*circumstances, unsealed?, &mut store, outcome)
        });
        self.exchange_held(batch.sync_state);
        if self.held.load.as_ref().is_some_and(|load| load.is_surveyed) {
            report_applied(batch, self.circle.into(), self.applied);
        }
        folded
    }

    fn exchange_held(&mut self, sync_state: &mut SyncState) {
        if let Some(held) = sync_state.held.get_mut(&self.circle) {
            std::mem::swap(held, &mut self.held);
        }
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
        let id = entry.first_id();
        // A queued write that another device gives back may have parts that are yet to come.
        let is_whole =
            entry.sequence_proof().is_some() || batch.database.outbox().item(id).is_none();
        if is_whole && own_ids::is_own(batch.database, &batch.identity, entry.actor(), id) {
            outcome.verdicts.push((id, verdicts.loss()));
        }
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
