//! The steps of importing the checkpoints of a load plan: any number of delta checkpoints, which may
//! follow a full one.

use circlestore_protocol::{Audience, Hash, Position};
use serde::{Deserialize, Serialize};

use super::{
    births::ReadBirths,
    block::Dictionaries,
    load::{MISSHAPEN, SectionLoader},
    merge::{ChunkSource, MergedItem, RunMerge},
    section::{Section, history_key, table_key},
    table_loader::TableInHand,
};
use crate::{
    Error, Result, Rows,
    schema::{KeyColumn, TableId},
};

/// The effort of one step, in small rows: about 10 ms.
const STEP: usize = 2048;
/// What it adds to change a row somewhere in a table, beside the effort of writing rows in order.
const CHANGE: usize = 7;
/// As [`Import::defer_indexes_after`].
const ROWS_WITH_THEIR_INDEXES: u64 = 1000;

/// What an import does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportMode {
    /// Loads the audience from a full checkpoint, in place of whatever the device had of it.
    ///
    /// For the store, every circle goes too, and until it is done there is no [`Rows::schema`].
    /// For a circle, the store must have reached the load plan's position, and the circle then
    /// [lags](Rows::lag) at that position.
    Install,
    /// Takes an audience on from this position, by delta checkpoints or by a full checkpoint. Other
    /// audiences stay as they are: see [`Rows::lag`].
    Advance(Position),
}

/// How an import goes on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ImportStep {
    /// It cannot go on without a chunk: the run's index, and the chunk's in it.
    Needs(usize, usize),
    /// It has more to do.
    More,
    /// It is complete, and led to the stated digest.
    Done,
}

/// An import in progress. Save it in the transaction of each step, and it resumes after a crash.
/// After a rollback, go back to the saved one.
#[derive(Serialize, Deserialize)]
pub struct Import {
    load: SectionLoader,
    digest: Hash,
    merge: RunMerge,
    stage: ImportPhase,
    rows: u64,
    /// The table in hand, and how many of its rows have come.
    table: Option<(TableId, u64)>,
    defers_indexes_after: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum ImportPhase {
    Beginning,
    Merging,
    Finishing,
    Done,
}

impl Import {
    /// `runs` has the number of chunks of each run of the load plan, oldest first. The load plan
    /// leads to `through`, where the audience has `digest`.
    pub fn new(
        audience: Audience,
        mode: ImportMode,
        runs: Vec<usize>,
        through: Position,
        digest: Hash,
    ) -> Self {
        let (load, merge) = (
            SectionLoader::new(audience, mode, through),
            RunMerge::new(runs),
        );
        Self {
            load,
            digest,
            merge,
            stage: ImportPhase::Beginning,
            rows: 0,
            table: None,
            defers_indexes_after: ROWS_WITH_THEIR_INDEXES,
        }
    }

    /// Once a table has had so many rows, its indexes are left until the end, and are then edited in
    /// their own order. That is much faster for many rows, and has a small cost for each table.
    pub fn defer_indexes_after(&mut self, rows: u64) {
        self.defers_indexes_after = rows;
    }

    /// How many of the app's rows it has written or deleted so far.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// The first of the run's chunks that it may still ask for.
    pub fn position_in(&self, run: usize) -> usize {
        self.merge.position_in(run)
    }

    /// Loads about 10 ms more, or creates one index of a store that was loaded whole. Tentative
    /// writes must be undone.
    ///
    /// Between two steps the rows are in no consistent state, so only a staging copy may commit
    /// there. After an error, roll back. If it was [`Error::BadCheckpoint`], what earlier
    /// transactions have loaded is of no use either.
    pub fn step(&mut self, rows: &mut Rows, chunks: &mut ChunkSource<'_>) -> Result<ImportStep> {
        match self.stage {
            ImportPhase::Beginning => {
                Self::begin_import(rows, &self.load)?;
                self.stage = ImportPhase::Merging;
                self.merge_some(rows, chunks)
            }
            ImportPhase::Merging => self.merge_some(rows, chunks),
            ImportPhase::Finishing => self.finish_some(rows),
            ImportPhase::Done => Ok(ImportStep::Done),
        }
    }

    fn begin_import(rows: &mut Rows, load: &SectionLoader) -> Result<()> {
        match (load.mode, load.audience) {
            (ImportMode::Install, Audience::Circle(circle)) => {
                rows.purge(circle)?;
                rows.start_replay(circle, load.through);
                Ok(())
            }
            (ImportMode::Install, Audience::Store) => rows.begin_install(load.through),
            (ImportMode::Advance(from), _) if from <= load.through => Ok(()),
            (ImportMode::Advance(_), _) => {
                Err(Error::BadCheckpoint("it does not fit what is to be loaded"))
            }
        }
    }

    fn merge_some(&mut self, rows: &mut Rows, chunks: &mut ChunkSource<'_>) -> Result<ImportStep> {
        let mut births = ReadBirths::default();
        let step = self.merge_records(rows, chunks, &mut births)?;
        self.load.insert_waiting(rows)?;
        births.set_aside(rows)?;
        (self.load.tally.finish(rows, self.load.audience)).map_err(super::load::blame)?;
        if step != ImportStep::Done {
            return Ok(step);
        }
        Dictionaries::forget_saved(rows.connection())?;
        self.stage = ImportPhase::Finishing;
        self.finish_some(rows)
    }

    /// It is done at the end of the runs.
    fn merge_records(
        &mut self,
        rows: &mut Rows,
        chunks: &mut ChunkSource<'_>,
        births: &mut ReadBirths,
    ) -> Result<ImportStep> {
        self.merge.effort = 0;
        self.load.indexes.prepare(rows)?;
        let mut key: Option<(Section, Vec<KeyColumn>, Option<TableInHand>)> = None;
        while !self.merge.has_spent(STEP) {
            let section = match self.merge.next(rows.connection(), chunks)? {
                MergedItem::Section(section) => section,
                MergedItem::Needs(run, index) => return Ok(ImportStep::Needs(run, index)),
                MergedItem::Busy => continue,
                MergedItem::End => return Ok(ImportStep::Done),
            };
            let (_, columns, table) = match &mut key {
                Some(known) if known.0 == section => known,
                unknown => unknown.insert(self.enter_section(rows, section)?),
            };
            let mut stored = |start: &str, after: &_| {
                table
                    .as_ref()
                    .ok_or(MISSHAPEN)?
                    .key_after(rows, start, after)
            };
            let records = self.merge.take(section, columns, &mut stored)?;
            (self.merge.births.drain(..))
                .try_for_each(|it| self.load.note_births(rows, births, it))?;
            match (section, table) {
                _ if records.is_empty() => continue,
                (Section::Table(id), Some(table)) => {
                    if self.count_row(rows, id)? {
                        *table = self.load.take_in_hand(rows, id)?;
                    }
                    self.load
                        .apply_row(rows, table, records)
                        .map_err(super::load::blame)?;
                }
                _ => (records.into_iter()).try_for_each(|it| self.load.apply(rows, section, it))?,
            }
            match section {
                Section::Table(_) if !self.load.has_full_checkpoint() => {
                    self.merge.effort += CHANGE
                }
                Section::Schema => self.merge.effort += STEP / 2,
                _ => {}
            }
        }
        Ok(ImportStep::More)
    }

    /// Returns whether the table's indexes may be left for later from this row on.
    fn count_row(&mut self, rows: &mut Rows, id: TableId) -> Result<bool> {
        let so_far = self
            .table
            .filter(|(table, _)| *table == id)
            .map_or(0, |(_, rows)| rows);
        self.table = Some((id, so_far + 1));
        self.rows += 1;
        if so_far == self.defers_indexes_after {
            self.load.insert_waiting(rows)?;
            let catalog = rows.catalog().clone();
            let table = &self.load.catalog_in(&catalog).schema()[id];
            let has_all_rows = self.load.is_whole_store() && table.audience.is_none();
            self.load.indexes.defer(rows, table, has_all_rows)?;
        }
        Ok(so_far == self.defers_indexes_after)
    }

    /// Returns where its records have their key.
    fn enter_section(
        &mut self,
        rows: &Rows,
        section: Section,
    ) -> Result<(Section, Vec<KeyColumn>, Option<TableInHand>)> {
        let Section::Table(id) = section else {
            return Ok((section, history_key(), None));
        };
        let table = rows
            .catalog()
            .schema()
            .table(id)
            .filter(|table| table.can_hold(self.load.audience));
        let key = table.map(table_key).ok_or(Error::BadCheckpoint(
            "it has rows of a table that is not its audience's",
        ))?;
        Ok((section, key, Some(self.load.take_in_hand(rows, id)?)))
    }

    fn finish_some(&mut self, rows: &mut Rows) -> Result<ImportStep> {
        let SectionLoader {
            audience,
            mode,
            through,
            ..
        } = self.load;
        let are_indexes_whole = self
            .load
            .indexes
            .catch_up(rows, STEP / 2)
            .map_err(super::load::blame)?;
        if !are_indexes_whole || !self.load.put_back(rows, STEP)? {
            return Ok(ImportStep::More);
        }
        if !self.load.is_complete(rows) || rows.digest(audience)? != self.digest {
            return Err(Error::BadCheckpoint(
                "it does not lead to the digest that it states",
            ));
        }
        if rows.losses().losses_suffice_from(audience)? > through {
            return Err(Error::BadCheckpoint(
                "it lacks records of lost writes that the fold may ask for",
            ));
        }
        if audience == Audience::Store {
            rows.enforce_uniques().map_err(super::load::blame)?;
        }
        rows.forget_changes(audience, through)?;
        if self.load.has_full_checkpoint() {
            let now_ms = rows.unix_ms();
            crate::state::recent_changes::note_unknown(
                rows.connection(),
                audience,
                through,
                now_ms,
            )?;
        }
        rows.note_unrecorded(audience)?;
        if (mode, audience) == (ImportMode::Install, Audience::Store) {
            rows.set_installing(false)?;
        }
        self.stage = ImportPhase::Done;
        Ok(ImportStep::Done)
    }
}
