//! Writing a checkpoint without ever holding the tables still for long.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use circlestore_protocol::{Audience, Position};

use super::{
    births::{Births, TWINS},
    block::{self, BlockWriter, Dictionaries, KnownValues, Slice},
    borns::{BornColumn, RebornRows},
    compressors::Compressors,
    padding::PaddedRun,
    section::Section,
    table_records::TableRecords,
    versions,
};
use crate::{
    Error, Result, Rows, Value,
    order::SortKey,
    schema::{LATEST, TableId},
    state::{
        born,
        changes::{Bookmark, ChangedColumns},
        deleted_parents::CARRIED_BYTES,
        deletions::carrying,
        lost::{Lost, sql_length},
        reference_history::{PageChain, ReferenceHistory},
        sql,
        tables::read_row,
        versions::Versioned,
    },
};

/// A slice ends at this many bytes before compression, or this many records.
const SLICE_BYTES: usize = 512 << 10;
const SLICE_RECORDS: usize = 8192;
/// A delta checkpoint's first slices are short. A loader merges many such runs, and can do nothing until it has a chunk of each.
const SHORT_SLICES: usize = 16;
const SHORT_SLICE_RECORDS: usize = 2048;
/// The changed keys that one slice sorts.
const SLICE_KEYS: usize = 40_000;

/// A checkpoint being written. It is kept in memory only: after a restart, start again.
pub struct Export {
    run: RunWriter,
    chunks: VecDeque<Vec<u8>>,
}

/// The writer of one run.
struct RunWriter {
    audience: Audience,
    /// `None` for a full checkpoint.
    from: Option<Position>,
    /// Histories are written up to here. Rows are written as they are when their slice is read.
    through: Position,
    /// The reference history is written after this.
    horizon: Position,
    /// The lost parts are written after this.
    lost_after: Position,
    /// Set while a delta checkpoint has changed keys to collect.
    bookmark: Option<Bookmark>,
    changed: BTreeMap<TableId, BTreeMap<SortKey, ChangedColumns>>,
    reborn: RebornRows,
    /// `None` once it is complete.
    section: Option<Section>,
    /// The key of the section's last record.
    last: Option<Vec<Value>>,
    compressors: Compressors,
    last_version: Option<Versioned>,
    rows: u64,
    slice_records: usize,
    slices: usize,
    tells_spanning: bool,
    /// Rows are written with the columns that their table had here.
    columns_at: Position,
    /// Set once a migration has rewritten a circle table, if the audience is a circle.
    padded: Option<PaddedRun>,
    /// Set once the store's reference history is being written.
    births: Option<Births>,
    known: KnownValues,
    /// Those of a loader, for reading each slice back.
    read_back: Dictionaries,
}

/// The block being written, and the room that its slice had left when it began.
pub(super) struct Room {
    pub(super) block: BlockWriter,
    bytes: usize,
    records: usize,
}

impl Room {
    /// Counts a record that has been read and left out, so that a slice still ends in time.
    pub(super) fn pass_one(&mut self) {
        self.records = self.records.saturating_sub(1);
    }

    pub(super) fn is_full(&self) -> bool {
        self.block.records() >= self.records || self.block.bytes() >= self.bytes
    }
}

impl Export {
    /// A full checkpoint if `from` is `None`, and otherwise a delta checkpoint from there.
    /// `started` is the audience's position now. A full checkpoint of the store carries the
    /// reference history after `horizon`, or as much of that as is left.
    pub fn new(
        audience: Audience,
        from: Option<Position>,
        started: Position,
        horizon: Position,
    ) -> Self {
        Self {
            run: RunWriter::new(audience, from, started, horizon),
            chunks: VecDeque::new(),
        }
    }

    /// Ends each slice at this many records, for a device on which the usual 8,192 take too long.
    pub fn with_slices_of(mut self, records: usize) -> Self {
        self.run.slice_records = records.clamp(1, block::MAX_RECORDS);
        self
    }

    /// Has a circle's checkpoint say where each author last wrote to it and to the store at once. Readers from before
    /// format 7 refuse that.
    pub fn telling_spanning(mut self, tells: bool) -> Self {
        self.run.tells_spanning = tells && self.run.audience != Audience::Store;
        self
    }

    /// Leaves the columns that were added after `position` out of the first run. They must hold only their defaults,
    /// and no later migration may have dropped or rewritten anything.
    pub fn with_columns_at(mut self, position: Position) -> Self {
        self.run.columns_at = position;
        self
    }

    /// Compresses on this many other threads. A browser has none.
    pub fn with_threads(mut self, threads: usize) -> Self {
        self.run.compressors = Compressors::new(threads);
        self
    }

    /// How many of the app's rows the first run has so far, deleted ones included.
    ///
    /// A padded full checkpoint rounds that up to a power of two. The number decides after how many writes
    /// the next one is due, which a relay can count.
    pub fn rows(&self) -> u64 {
        match self.run.padded.is_some() && self.run.from.is_none() {
            true => self.run.rows.next_power_of_two(),
            false => self.run.rows,
        }
    }

    /// The next chunk of the export's first run, or `None` when that is complete. The chunk is
    /// empty, and can be left out, after a slice that only sorted keys or did not fill a padded chunk.
    /// Tentative writes must be
    /// undone.
    pub fn next_slice(&mut self, rows: &Rows) -> Result<Option<Vec<u8>>> {
        if self.chunks.is_empty() && self.run.section.is_some() {
            self.chunks = self.run.slice(rows)?;
            if self.chunks.is_empty() && self.run.section.is_some() {
                return Ok(Some(Vec::new()));
            }
        }
        if self.chunks.is_empty() {
            self.chunks = self.run.compressors.pop()?.into();
        }
        if self.chunks.is_empty() {
            self.chunks = self.run.padding();
        }
        Ok(self.chunks.pop_front())
    }

    /// The closing run, which may have no chunks: all that changed between the export's start and
    /// `now`, the audience's position. The checkpoint leads to the [digest](Rows::digest) that
    /// this transaction sees.
    pub fn patch(&self, rows: &Rows, now: Position) -> Result<Vec<Vec<u8>>> {
        let started = self.run.through;
        let (mut patch, mut chunks) = (
            RunWriter::new(self.run.audience, Some(started), now, started),
            Vec::new(),
        );
        patch.tells_spanning = self.run.tells_spanning;
        while patch.section.is_some() {
            chunks.extend(patch.slice(rows)?);
        }
        chunks.extend(
            std::iter::from_fn(|| Some(patch.padding()).filter(|it| !it.is_empty())).flatten(),
        );
        Ok(chunks)
    }
}

impl RunWriter {
    fn new(
        audience: Audience,
        from: Option<Position>,
        through: Position,
        horizon: Position,
    ) -> Self {
        Self {
            audience,
            from,
            through,
            horizon: from.unwrap_or(horizon.min(through)),
            lost_after: from.unwrap_or_default(),
            bookmark: from.map(Bookmark::after),
            changed: BTreeMap::new(),
            reborn: RebornRows::default(),
            section: Some(Section::FullCheckpoint),
            last: None,
            compressors: Compressors::default(),
            last_version: None,
            rows: 0,
            slice_records: SLICE_RECORDS,
            slices: 0,
            tells_spanning: false,
            columns_at: LATEST,
            padded: None,
            births: None,
            known: KnownValues::default(),
            read_back: Dictionaries::default(),
        }
    }

    /// The next of the chunks that follow its last slice.
    fn padding(&mut self) -> VecDeque<Vec<u8>> {
        self.padded
            .as_mut()
            .map(PaddedRun::finish)
            .unwrap_or_default()
    }

    fn slice(&mut self, rows: &Rows) -> Result<VecDeque<Vec<u8>>> {
        self.check_not_overtaken(rows)?;
        let is_rewritten = rows
            .catalog()
            .schema()
            .rewrites_of_circles()
            .next()
            .is_some();
        if is_rewritten && self.audience != Audience::Store && self.padded.is_none() {
            self.padded = Some(PaddedRun::default());
            // A rewrite that comes in the middle of this run is spanned by the closing one.
            if self.section == Some(Section::FullCheckpoint) {
                self.add_rewritten_rows(rows)?;
            }
        }
        if !self.collect_changes(rows)? {
            return Ok(VecDeque::new());
        }
        let (mut blocks, mut records) = (Slice::default(), self.slice_records);
        self.slices += 1;
        if self.from.is_some() && self.slices <= SHORT_SLICES {
            records = records.min(SHORT_SLICE_RECORDS);
        }
        while let Some(section) = self
            .section
            .filter(|_| blocks.bytes().len() < SLICE_BYTES && records > 0)
        {
            let mut room = Room {
                block: BlockWriter::new(section, std::mem::take(&mut self.known)),
                bytes: SLICE_BYTES - blocks.bytes().len(),
                records,
            };
            self.write(rows, section, &mut room)?;
            if !room.is_full() || section == Section::FullCheckpoint {
                self.last = None;
                let exists = |next: &Section| match next {
                    Section::Table(id) => rows.catalog().schema().table(*id).is_some(),
                    _ => true,
                };
                self.section = Some(section.next()).filter(exists);
            }
            records = room.records.saturating_sub(room.block.records());
            self.known = room.block.finish(&mut blocks);
        }
        if !block::can_be_read(blocks.bytes(), &mut self.read_back) {
            return Err(Error::BadCheckpoint(
                "this device cannot read what it has written",
            ));
        }
        match &mut self.padded {
            _ if blocks.bytes().is_empty() => Ok(VecDeque::new()),
            Some(padded) => padded.push(&blocks),
            None => Ok(self.compressors.push(blocks)?.into()),
        }
    }

    /// A delta checkpoint that spans a rewrite has all the table's rows, so that its size does not
    /// tell how many of them the migration has changed.
    fn add_rewritten_rows(&mut self, rows: &Rows) -> Result<()> {
        let (schema, from) = (&rows.catalog().schema(), self.from.unwrap_or(LATEST));
        let spanned = schema.rewrites_of_circles().filter(|it| it.position > from);
        for id in spanned.map(|it| it.table).collect::<BTreeSet<_>>() {
            let (table, keys) = (&schema[id], self.changed.entry(id).or_default());
            rows.tables()
                .scan_in_order(table, self.audience, None, |row| {
                    keys.insert(
                        SortKey::new(table.sort_columns(), row),
                        ChangedColumns::WHOLE_ROW,
                    );
                    Ok(true)
                })?;
        }
        Ok(())
    }

    fn check_not_overtaken(&self, rows: &Rows) -> Result<()> {
        let tracked = rows.tracked_since(self.audience)?;
        let horizon_is_fixed = self.from.is_some() || self.section > Some(Section::FullCheckpoint);
        let pruned = horizon_is_fixed
            && (self.audience == Audience::Store && rows.reference_history_start()? > self.horizon
                || rows.losses().verdicts_start(self.audience)? > self.lost_after);
        match tracked.is_some_and(|since| since <= self.from.unwrap_or(self.through)) && !pruned {
            true => Ok(()),
            false => Err(Error::ExportOvertaken),
        }
    }

    /// True once it has them all.
    fn collect_changes(&mut self, rows: &Rows) -> Result<bool> {
        let mut collected = 0;
        while let Some(bookmark) = self.bookmark.as_mut().filter(|_| collected < SLICE_KEYS) {
            let (keys, is_last) = rows.next_changes(self.audience, bookmark)?;
            collected += keys.len();
            for (table, key, columns) in keys {
                let place = (rows.tables(), self.audience);
                if table == born::TABLE && self.reborn.take(place, &key, &mut self.changed) {
                    continue;
                }
                let keys = self.changed.entry(table).or_default();
                keys.entry(key).or_insert(columns).add(columns);
            }
            self.bookmark.take_if(|_| is_last);
        }
        Ok(self.bookmark.is_none())
    }

    /// Fills the room, or finishes the section.
    fn write(&mut self, rows: &Rows, section: Section, room: &mut Room) -> Result<()> {
        let from = self.from.unwrap_or_default();
        match section {
            Section::FullCheckpoint => self.write_full_checkpoint(rows, room),
            Section::Schema | Section::ReferenceHistory if self.audience != Audience::Store => {
                Ok(())
            }
            Section::Schema => self.write_schema(rows, room),
            Section::Conflicts => self.write_history(rows, &select_conflicts(), from, room),
            Section::Resolved if self.from.is_none() => Ok(()),
            Section::Resolved => self.write_history(rows, RESOLVED, from, room),
            Section::Lost => self.write_history(rows, LOST, self.lost_after, room),
            Section::Numbers => self.write_numbers(rows, from, room),
            Section::ReferenceHistory => self.write_reference_history(rows, room),
            Section::Deletions => {
                let select = carrying::select_changed(self.audience, self.from);
                // A record can change long after its position, and the first of all has none.
                self.last.get_or_insert_with(|| vec![0.into(), 0.into()]);
                self.write_history(rows, &select, Position::START, room)
            }
            Section::Versions => match self.from {
                None => versions::write_all(rows, self.audience, &mut self.last_version, room),
                Some(from) => {
                    // An empty table can get or lose a retired key although no row changes.
                    let tables = rows.catalog().schema().tables.iter();
                    let dropped = tables.clone().filter(|it| it.past.dropped > Some(from));
                    let migrated = tables.filter(|it| {
                        it.since > from
                            || it.past.dropped > Some(from)
                            || (dropped.clone()).any(|old| {
                                (old.past.dropped)
                                    .is_some_and(|at| it.has_taken_the_name_of(old, at))
                            })
                    });
                    for table in migrated.filter(|it| it.can_hold(self.audience)) {
                        self.changed.entry(table.id).or_default();
                    }
                    versions::write_changed(
                        rows,
                        self.audience,
                        (from, &self.changed),
                        &mut self.last_version,
                        room,
                    )
                }
            },
            Section::Table(id) => {
                let table = &rows.catalog().schema()[id];
                let mut records = TableRecords {
                    tables: rows.tables(),
                    table,
                    audience: self.audience,
                    columns_at: self.columns_at,
                    births: self.births.as_mut(),
                    borns: match self.from {
                        None => BornColumn::of_all_rows(rows.tables(), self.audience, id)?,
                        Some(_) => self.reborn.of(id),
                    },
                    room,
                };
                match (self.from, self.changed.get_mut(&id)) {
                    _ if !table.can_hold(self.audience) => {}
                    (None, _) => self.last = records.write_all(self.last.as_ref())?,
                    (Some(from), Some(changed)) => {
                        // A loader passes over a migration's statements, so it has only some of what they make of a row.
                        let spans_a_migration = rows.catalog().schema().latest_position() > from;
                        records.write_changed(changed, spans_a_migration)?
                    }
                    (Some(_), None) => {}
                }
                self.rows += room.block.records() as u64;
                Ok(())
            }
        }
    }

    fn write_full_checkpoint(&mut self, rows: &Rows, room: &mut Room) -> Result<()> {
        if self.from.is_some() {
            return Ok(());
        }
        let (mut reference_history, lost) = (
            PageChain::default(),
            Lost(rows.connection()).ends(self.audience)?.start,
        );
        if self.audience == Audience::Store {
            self.horizon = self.horizon.max(rows.reference_history_start()?);
            reference_history = ReferenceHistory(rows.connection()).link_at(self.horizon)?;
        }
        if self
            .horizon
            .max(rows.losses().losses_suffice_from(self.audience)?)
            > self.through
        {
            return Err(Error::ExportOvertaken);
        }
        self.lost_after = lost.last.position;
        let record = [
            sql(reference_history.position).into(),
            0.into(),
            reference_history.hash[..].into(),
            sql(lost.last.position).into(),
            sql_length(lost.last.length).into(),
            lost.hash[..].into(),
        ];
        room.block.push(false, &record);
        Ok(())
    }

    fn write_schema(&mut self, rows: &Rows, room: &mut Room) -> Result<()> {
        let written = match self.last.as_deref() {
            Some([Value::Integer(position), ..]) => Some(Position(position.cast_unsigned())),
            _ => self.from,
        };
        for (position, definitions) in rows.catalog().schema().history() {
            if Some(*position) > written && *position <= self.through && !room.is_full() {
                let original = rows.originals().original(*position)?;
                room.block.push(
                    false,
                    &[
                        sql(*position).into(),
                        0.into(),
                        definitions.as_str().into(),
                        original,
                    ],
                );
                self.last = Some(vec![sql(*position).into()]);
            }
        }
        Ok(())
    }

    fn write_history(
        &mut self,
        rows: &Rows,
        select: &str,
        after: Position,
        room: &mut Room,
    ) -> Result<()> {
        self.write_selected(rows, select, (after, self.through), room, |_, _| Ok(None))
    }

    /// Like rows, they are written as they are when their slice is read.
    fn write_numbers(
        &mut self,
        rows: &Rows,
        changed_after: Position,
        room: &mut Room,
    ) -> Result<()> {
        rows.sequences().save()?;
        let spanned = if self.tells_spanning { ", spanned" } else { "" };
        // The sequence number is near the number, so their difference compresses well.
        let select = format!(
            "SELECT author, 0, number, number - write_sequence, writes, writes_hash, made{spanned} \
             FROM circlestore__numbers WHERE audience = ?1 AND author > ?2 AND position > ?4 ORDER BY author"
        );
        self.write_selected(
            rows,
            &select,
            (Position::START, changed_after),
            room,
            |_, _| Ok(None),
        )
    }

    /// `take` may keep a record out of the block, and put another there. It then says how many keys that had.
    fn write_selected(
        &mut self,
        rows: &Rows,
        select: &str,
        (after, bound): (Position, Position),
        room: &mut Room,
        mut take: impl FnMut(&[Value], &mut BlockWriter) -> Result<Option<usize>>,
    ) -> Result<()> {
        let last = self
            .last
            .take()
            .unwrap_or_else(|| vec![sql(after).into(), i64::MAX.into()]);
        let mut select = rows.connection().prepare_cached(select)?;
        let params = (self.audience.to_string(), &last[0], &last[1], sql(bound));
        for record in select.query_and_then(params, read_row)? {
            let record = record?;
            match take(&record, &mut room.block)? {
                Some(keys) => room.records = room.records.saturating_sub(keys.div_ceil(4)),
                None => room.block.push(false, &record),
            }
            if room.is_full() {
                self.last = Some(record);
                break;
            }
        }
        Ok(())
    }

    /// Leaves out the pages whose births the rows' records can carry.
    fn write_reference_history(&mut self, rows: &Rows, room: &mut Room) -> Result<()> {
        let mut births = self
            .births
            .take()
            .unwrap_or_else(|| Births::new(rows.catalog(), self.horizon));
        self.write_selected(
            rows,
            REFERENCE_HISTORY,
            (self.horizon, self.through),
            room,
            |page, block| {
                let [
                    Value::Integer(position),
                    Value::Integer(ordinal),
                    Value::Blob(body),
                ] = page
                else {
                    return Ok(None);
                };
                let place = (Position(position.cast_unsigned()), *ordinal);
                if *ordinal == 0
                    && births.take_twins(ReferenceHistory(rows.connection()), place.0, body)?
                {
                    block.push(false, &[(*position).into(), TWINS.into(), Value::Null]);
                }
                Ok(births.take_page(place, body))
            },
        )?;
        if !room.is_full() {
            births.sort();
            // A delta checkpoint has these keys anyway, unless a migration has given birth to them.
            for table in rows
                .catalog()
                .schema()
                .tables
                .iter()
                .filter(|_| self.from.is_some())
            {
                for key in births.keys(table.id) {
                    self.changed
                        .entry(table.id)
                        .or_default()
                        .insert(key, ChangedColumns::WHOLE_ROW);
                }
            }
        }
        self.births = Some(births);
        Ok(())
    }
}

// Each takes the audience, the position and the ordinal after which to begin, and a bound on
// positions.
fn select_conflicts() -> String {
    let own_copy = format!(
        "SELECT it.parents FROM circlestore_parents AS it \
         WHERE (it.audience, it.position, it.ordinal) = (c.audience, c.position, c.ordinal) \
         AND octet_length(content) + octet_length(it.parents) <= {CARRIED_BYTES}"
    );
    format!(
        "SELECT position, ordinal, write, author, error, table_name, change, content, coalesce(parents, ({own_copy})), parts \
         FROM circlestore_conflicts AS c WHERE audience = ?1 AND (position, ordinal) > (?2, ?3) AND position <= ?4 \
         ORDER BY position, ordinal"
    )
}
const RESOLVED: &str = "SELECT position, resolved \
    FROM circlestore__resolved WHERE audience = ?1 AND (position, resolved) > (?2, ?3) AND position <= ?4 \
    ORDER BY position, resolved";
const LOST: &str = "SELECT position, 0, length, device, write, loss \
    FROM circlestore__lost WHERE audience = ?1 AND position > ?2 AND position <= ?4 ORDER BY position";
const REFERENCE_HISTORY: &str = "SELECT position, ordinal, body \
    FROM circlestore__reference_history WHERE (position, ordinal) > (?2, ?3) AND position <= ?4 ORDER BY position, ordinal";
