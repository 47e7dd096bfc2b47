//! What a device keeps beside a circle's [former rows](crate::FormerState), so that it can
//! [correct](crate::Corrector) the circle once its writes are back.
//!
//! Together they are the circle as it would be if its lost writes had kept their places among the store's,
//! and all that is new had come after them. None of this is state.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position, UserId, WriteId};
use rusqlite::OptionalExtension;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    conflicts::Origin,
    deleted_parents::{DeletedParents, parent_keys},
    former_deaths::{FormerDeaths, Link, deaths_in},
    former_state::{DAMAGED, FormerState},
    kept::Redoing,
    lost_deletes::LostDelete,
    orphans::{Filed, Orphan, insert_of},
    reference_history::{HistoryPage, ReferenceHistory},
    tables::Tables,
};
use crate::{
    OpenedPart, ReadThrough, Result, RowChange, Undisputed, Value, WritePurpose,
    key::Key,
    schema::{LATEST, OnDelete, Table, TableId, Unique},
    value::{Row, pack},
};

/// These records are filed with the former rows, under ids that no table has.
#[derive(Clone, Copy)]
pub(super) enum Shelf {
    Standing = -2,
    Orphans = -3,
    RowMarks = -4,
    WriteMarks = -5,
    /// There is one for all circles, under the name [`ALL_CIRCLES`].
    Deaths = -6,
    /// The pages of the [lost deletes](crate::LostDeletes).
    Pages = -7,
    TakenValues = -8,
    /// Whether the log has all the writes that the former rows hold.
    Level = -9,
    /// It has a record if another member may not have finished correcting the rows that were kept.
    Unfinished = -10,
    /// The rows that a member with former rows from an earlier log has corrected before this device's writes were back.
    Yielded = -11,
}

pub(super) const ALL_CIRCLES: &str = "circles";

#[derive(Serialize, Deserialize)]
pub(crate) struct Standing {
    pub(crate) read: ReadThrough,
    /// The rows have had the lost logs' deletes up to this page.
    had_lost: (ReadThrough, u32),
    /// The rows have followed the store's deletes up to here.
    followed: Position,
    /// Whether this device can no longer tell what the circle should hold.
    pub(crate) is_outdated: bool,
}

/// What has happened to a row since the restore, beyond the return of the writes that the device had read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RowMark {
    /// A new write has changed it, and the former row has followed.
    Followed,
    /// It stays as it is. A new write and a lost one disagree about it, or another member knows more of it.
    Contested,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum WriteMark {
    HadLost,
    /// Its conflicts in the present log stay, whatever the former ones were.
    KeepsConflicts,
    /// It had lost, and its conflicts had been restored or dismissed.
    WasResolved,
    /// The former rows have followed it in the present log, so its conflicts there stay too.
    IsNew,
    /// It had applied, and its author, who had no receipt for it, has sent it again.
    SentAgain,
}

/// A former conflict.
#[derive(Serialize, Deserialize)]
pub(crate) struct FormerOrphan {
    pub(crate) orphan: Orphan,
    /// Whether it was still a row when the device left its log.
    pub(crate) was_a_row: bool,
    /// Its position, if it is from the log that the device has left last.
    position: Option<Position>,
}

/// Those records, for one circle.
#[derive(Clone, Copy)]
pub struct FormerCircle<'a> {
    tables: Tables<'a>,
    audience: Audience,
}

impl<'a> FormerCircle<'a> {
    pub(crate) fn new(tables: Tables<'a>, audience: Audience) -> Self {
        Self { tables, audience }
    }

    /// Whether the device can tell what the circle should hold.
    pub fn is_known(&self) -> Result<bool> {
        Ok(self.standing()?.is_some_and(|it| !it.is_outdated))
    }

    /// Whether any row has been reached by a new write, or by a lost one that has had another outcome.
    pub fn has_news(&self) -> Result<bool> {
        let select = "SELECT 1 FROM circlestore__former_rows WHERE audience = ? AND table_id = ?";
        let mut select = self.tables.connection().prepare_cached(select)?;
        Ok(select.exists((self.audience.to_string(), Shelf::RowMarks as i64))?)
    }

    /// How far new writes have kept away from what a lost part writes.
    pub fn undisputed(&self, part: &OpenedPart) -> Result<Option<Undisputed>> {
        let mut found = Undisputed::Tables;
        for change in &part.changes {
            let Some((table, row)) = self.tables.row_named_by(self.audience, change) else {
                return Ok(None);
            };
            if self.row_mark(&Key::primary(table, &row))?.is_some() {
                return Ok(None);
            }
            if found == Undisputed::Tables && self.may_meet_news(table, change, row)? {
                found = Undisputed::Rows;
            }
        }
        Ok(Some(found))
    }

    /// Whether a row that a new write has reached could be in the way of a change to another. `row` has its key.
    fn may_meet_news(&self, table: &Table, change: &RowChange, mut row: Row) -> Result<bool> {
        if let RowChange::Delete { .. } = change {
            let schema = self.tables.catalog().schema();
            let (mut below, mut next) = (BTreeSet::new(), vec![table]);
            while let Some(parent) = next.pop() {
                let children = parent.referenced_by.iter().map(|it| it.child);
                next.extend(
                    children
                        .filter(|it| below.insert(*it))
                        .map(|it| &schema[it]),
                );
            }
            for &child in &below {
                if self.highest_mark(&schema[child])?.is_some() {
                    return self.has_a_marked_descendant(table, &row, &below);
                }
            }
            return Ok(false);
        }
        if table.uniques.is_empty() {
            return Ok(false);
        }
        let is_stored =
            |it: &Unique| it.plain && it.columns.iter().all(|key| it.inputs.contains(&key.column));
        let Some(mark) = self.highest_mark(table)? else {
            return Ok(false);
        };
        if !table.uniques.iter().all(is_stored) {
            return Ok(true);
        }
        if let RowChange::Update { values, .. } = change {
            row = self.tables.row(table, &row)?.unwrap_or(row);
            for (id, value) in values {
                row.get_mut(*id)
                    .into_iter()
                    .for_each(|it| *it = value.clone());
            }
        }
        for value in unique_values(table, &row) {
            if self
                .get::<()>(Shelf::TakenValues, value.as_bytes())?
                .is_some()
            {
                return Ok(true);
            }
        }
        Ok(mark == RowMark::Contested && self.clashes_with_a_marked_row(table, &row)?)
    }

    /// Whether a row that a new write has reached descends from the row with this key. `below` are the tables
    /// in which its descendants can be.
    fn has_a_marked_descendant(
        &self,
        table: &Table,
        key: &Row,
        below: &BTreeSet<TableId>,
    ) -> Result<bool> {
        // A write that goes back just ahead of this one may bring it.
        let Some(row) = self.tables.row(table, key)? else {
            return Ok(true);
        };
        let catalog = self.tables.catalog();
        let mut parents = BTreeSet::from_iter(catalog.referenced_values(table.id, &row));
        let (mut count, mut is_found) = (0, false);
        while !is_found && std::mem::replace(&mut count, parents.len()) < parents.len() {
            for child in below.iter().map(|&id| &catalog.schema()[id]) {
                self.tables
                    .scan_in_order(child, self.audience, None, |row| {
                        if parent_keys(child, row, LATEST).any(|it| parents.contains(&it)) {
                            is_found |= self.row_mark(&Key::primary(child, row))?.is_some();
                            parents.extend(catalog.referenced_values(child.id, row));
                        }
                        Ok(!is_found)
                    })?;
            }
        }
        Ok(is_found)
    }

    /// Whether another row has one of this row's unique values, and no correction may take it away.
    fn clashes_with_a_marked_row(&self, table: &Table, row: &Row) -> Result<bool> {
        let (wanted, mut clashes) = (Vec::from_iter(unique_values(table, row)), false);
        self.tables
            .scan_in_order(table, self.audience, None, |other| {
                if unique_values(table, other).any(|it| wanted.contains(&it)) {
                    clashes = self.row_mark(&Key::primary(table, other))?.is_some();
                }
                Ok(!clashes)
            })?;
        Ok(clashes)
    }

    fn highest_mark(&self, table: &Table) -> Result<Option<RowMark>> {
        let select = "SELECT row FROM circlestore__former_rows \
                      WHERE audience = ?1 AND table_id = ?2 AND key > ?3 AND substr(key, 1, length(?3)) = ?3";
        let mut select = self.tables.connection().prepare_cached(select)?;
        // A key begins with its table's id.
        let start = pack(Vec::new(), &table.id);
        let place = (self.audience.to_string(), Shelf::RowMarks as i64, start);
        let (mut rows, mut highest) = (select.query(place)?, None);
        while let Some(row) = rows.next()? {
            let (_, mark): (Key, RowMark) =
                postcard::from_bytes(&row.get::<_, Vec<u8>>(0)?).or(Err(DAMAGED))?;
            highest = highest.max(Some(mark));
        }
        Ok(highest)
    }

    /// Notes the unique values that a new write has given a row.
    pub(crate) fn mark_values(&self, table: &Table, row: &Row) -> Result<()> {
        unique_values(table, row)
            .try_for_each(|it| self.put(Shelf::TakenValues, it.as_bytes(), &()))
    }

    /// Copies the circle's conflicts, along with its rows.
    pub(super) fn keep(&self, read: ReadThrough) -> Result<()> {
        let select = "SELECT write FROM circlestore__lost WHERE audience = ?";
        let mut select = self.tables.connection().prepare(select)?;
        let filed = self.tables.filed(self.audience)?;
        let unresolved = BTreeSet::from_iter(filed.iter().map(|it| it.write));
        for write in select.query_map([self.audience.to_string()], |row| row.get(0))? {
            let write = WriteId(write?);
            let mark = match unresolved.contains(&write) {
                true => WriteMark::HadLost,
                false => WriteMark::WasResolved,
            };
            self.mark_write(write, mark)?;
        }
        for filed in filed {
            match filed.orphan {
                Some(orphan) => self.add_orphan(orphan, Some(filed.kept.position))?,
                None if filed.kept.is_an_orphan() => {
                    self.mark_write(filed.write, WriteMark::KeepsConflicts)?
                }
                None if filed.kept.is_a_former_row() => self.contest(filed.key)?,
                None => {}
            }
        }
        self.set_standing(&Standing {
            read,
            had_lost: (read, u32::MAX),
            followed: Position::START,
            is_outdated: false,
        })
    }

    /// Carries records that were kept earlier over to another restored log. They go on standing for the first one.
    pub(super) fn keep_again(&self, read: ReadThrough) -> Result<()> {
        self.follow_deaths(read.position)?;
        let Some(standing) = self.standing()? else {
            return Ok(());
        };
        for (place, mut orphan) in self.all::<FormerOrphan>(Shelf::Orphans)? {
            orphan.position = None;
            self.put(Shelf::Orphans, &place, &orphan)?;
        }
        // A write that was new is now a lost one. What it meets when it comes back is for the correction.
        let filed = self.tables.filed(self.audience)?;
        let filed = BTreeSet::from_iter(filed.iter().map(|it| it.write.0.to_vec()));
        for (write, mark) in self.all::<WriteMark>(Shelf::WriteMarks)? {
            match (mark, filed.contains(&write)) {
                (WriteMark::IsNew, true) => {
                    self.put(Shelf::WriteMarks, &write, &WriteMark::KeepsConflicts)?
                }
                (WriteMark::IsNew, false) => self.remove(Shelf::WriteMarks, &write)?,
                _ => {}
            }
        }
        self.put(Shelf::Level, &[], &false)?;
        self.set_standing(&Standing {
            followed: Position::START,
            ..standing
        })
    }

    pub(super) fn keep_deaths(tables: Tables<'_>, head: Position) -> Result<()> {
        let mut deaths = Self::deaths(tables)?;
        deaths.extend(tables, head)?;
        put(tables, (ALL_CIRCLES, Shelf::Deaths, &[]), &deaths)
    }

    pub(crate) fn deaths(tables: Tables<'_>) -> Result<FormerDeaths> {
        Ok(get(tables, (ALL_CIRCLES, Shelf::Deaths, &[]))?.unwrap_or_default())
    }

    /// `None` for the store, and for former rows that an earlier version has kept.
    pub(crate) fn standing(&self) -> Result<Option<Standing>> {
        match self.audience {
            Audience::Store => Ok(None),
            Audience::Circle(_) => self.get(Shelf::Standing, &[]),
        }
    }

    /// Notes that another member may not have finished correcting the rows that have just been kept.
    pub fn note_unfinished(&self) -> Result<()> {
        (self.standing()?).map_or(Ok(()), |_| self.put(Shelf::Unfinished, &[], &()))
    }

    pub(crate) fn is_unfinished(&self) -> Result<bool> {
        Ok(self.get::<()>(Shelf::Unfinished, &[])?.is_some())
    }

    /// Notes that the log has all the writes that the former rows hold, ahead of a correction by a member who had
    /// `read` so far. One that is from the backup and was made for an earlier log is in those rows already.
    pub fn note_level(&self, read: ReadThrough, is_from_the_backup: bool) -> Result<()> {
        let is_earlier = (self.standing()?).is_some_and(|it| read.restarts < it.read.restarts);
        self.put(Shelf::Level, &[], &!(is_from_the_backup && is_earlier))
    }

    /// Whether the author of a correction, who had read so far, knows more of the rows in it than this device.
    ///
    /// She leaves alone the rows of the writes that she had not read, but only once those are back. Former rows from
    /// an earlier log count for more, since those from a later one may hold what nobody had corrected there yet.
    pub(crate) fn defers_to(&self, read: ReadThrough) -> Result<bool> {
        let rank = |it: ReadThrough| (std::cmp::Reverse(it.restarts), it.position);
        Ok(self
            .standing()?
            .is_some_and(|it| rank(it.read) < rank(read))
            && self.get(Shelf::Level, &[])? == Some(true))
    }

    /// Whether the author of a correction, who had read so far, has former rows from an earlier log than this device.
    pub(crate) fn is_later_than(&self, read: ReadThrough) -> Result<bool> {
        Ok((self.standing()?).is_some_and(|it| read.restarts < it.read.restarts))
    }

    /// Leaves a row as such a correction has made it, unless a lost write comes back to it afterwards.
    pub(crate) fn yield_row(&self, key: &Key) -> Result<()> {
        self.put(Shelf::Yielded, key.as_bytes(), key)
    }

    pub(crate) fn take_row_back(&self, key: &Key) -> Result<()> {
        self.remove(Shelf::Yielded, key.as_bytes())
    }

    pub(crate) fn yielded_rows(&self) -> Result<Vec<Key>> {
        Ok(Vec::from_iter(
            self.all(Shelf::Yielded)?.into_iter().map(|it| it.1),
        ))
    }

    /// Notes that a write which the former rows hold is in the log again, straight from its author.
    pub fn note_sent_again(&self, write: WriteId) -> Result<()> {
        match self.write_mark(write)? {
            None => self.mark_write(write, WriteMark::SentAgain),
            Some(_) => Ok(()),
        }
    }

    /// Notes that the device can no longer tell what the circle should hold.
    pub fn outdate(&self) -> Result<()> {
        self.standing()?.map_or(Ok(()), |standing| {
            self.set_standing(&Standing {
                is_outdated: true,
                ..standing
            })
        })
    }

    pub(crate) fn contest(&self, keys: impl IntoIterator<Item = Key>) -> Result<()> {
        (keys.into_iter()).try_for_each(|key| self.mark_row(&key, RowMark::Contested))
    }

    /// A row that has been contested stays so.
    pub(crate) fn mark_row(&self, key: &Key, mark: RowMark) -> Result<()> {
        let mark = self.row_mark(key)?.map_or(mark, |it| it.max(mark));
        self.put(Shelf::RowMarks, key.as_bytes(), &(key, mark))
    }

    pub(crate) fn mark_write(&self, write: WriteId, mark: WriteMark) -> Result<()> {
        self.put(Shelf::WriteMarks, &write.0, &mark)
    }

    pub(crate) fn write_mark(&self, write: WriteId) -> Result<Option<WriteMark>> {
        self.get(Shelf::WriteMarks, &write.0)
    }

    pub(crate) fn row_marks(&self) -> Result<BTreeMap<Key, RowMark>> {
        let marks = self.all(Shelf::RowMarks)?;
        Ok(marks.into_iter().map(|it| it.1).collect())
    }

    pub(crate) fn orphans(&self) -> Result<Vec<FormerOrphan>> {
        let orphans = self.all(Shelf::Orphans)?;
        Ok(orphans.into_iter().map(|it| it.1).collect())
    }

    /// Follows a new write's restoring or dismissing of these conflicts. If it has met one that the former
    /// log did not have, its author has decided about that row.
    pub(crate) fn follow_resolving(&self, resolved: Vec<Filed>) -> Result<()> {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (place, FormerOrphan { orphan, .. }) in self.all(Shelf::Orphans)? {
            let what = pack(Vec::new(), &(orphan.write, orphan.change));
            places.entry(what).or_default().push(place);
        }
        for Filed { key, orphan, .. } in resolved {
            let what = orphan.map(|it| pack(Vec::new(), &(it.write, it.change)));
            let Some(place) = what.and_then(|it| places.get_mut(&it)?.pop()) else {
                self.contest(key)?;
                continue;
            };
            self.remove(Shelf::Orphans, &place)?;
        }
        Ok(())
    }

    /// Follows a write at `now` that this device had not read, and that had restored or dismissed the conflicts at these
    /// positions of the lost log. It may find none this time, so their rows are left to whoever has given it back.
    pub fn leave_resolved(&self, positions: &[Position], now: Position) -> Result<()> {
        if positions.is_empty() {
            return Ok(());
        }
        self.follow_deaths(Position(now.0 - 1))?;
        let mut orphans = self.orphans()?;
        // If the lost log had a restart, the positions may be those of an earlier one.
        if self.standing()?.is_some_and(|it| it.read.restarts == 0) {
            orphans.retain(|it| it.position.is_none_or(|at| positions.contains(&at)));
        }
        // The writes before it are back. A row that none of those has brought is from a later one.
        let filed = self.tables.filed(self.audience)?;
        let filed = BTreeSet::from_iter(filed.into_iter().filter_map(|it| it.key));
        let changes = orphans.iter().map(|it| &it.orphan.change);
        for (table, row) in changes.filter_map(|it| self.tables.row_named_by(self.audience, it)) {
            let key = Key::primary(table, &row);
            if filed.contains(&key) || self.tables.row(table, &row)?.is_some() {
                self.contest([key])?;
            }
        }
        Ok(())
    }

    /// Follows a write that the former rows hold, and that is given back as withdrawn. If it is a move, the fold will
    /// not see which rows it had moved. No correction must move those, but all others can still be corrected.
    pub fn leave_moved(&self, write: WriteId, as_written: &OpenedPart) -> Result<()> {
        let named = |it| self.tables.key_named_by(self.audience, it);
        let keys: Option<Vec<_>> = as_written.changes.iter().map(named).collect();
        if let Some(keys) = keys.filter(|it| !it.is_empty())
            && as_written.terms.purpose == WritePurpose::Move
            && self.is_known()?
            && self.write_mark(write)?.is_none()
        {
            self.contest(keys)?;
            self.mark_write(write, WriteMark::HadLost)?;
        }
        Ok(())
    }

    /// Takes the former rows through the store's deletes up to `through` that are new to them.
    pub fn follow_deaths(&self, through: Position) -> Result<()> {
        let Some(mut standing) = self.standing()?.filter(|it| it.followed < through) else {
            return Ok(());
        };
        let logged = deaths_in(self.tables, standing.followed, through)?;
        let (history, mut told) = (ReferenceHistory(self.tables.connection()), Vec::new());
        history.scan(standing.followed, through, |(position, _), page| {
            if let HistoryPage::Told(telling) = page {
                told.extend(LostDelete::all_in(self.tables, position, &telling));
            }
        })?;
        let mut deaths = Vec::new();
        if !logged.is_empty() || !told.is_empty() {
            let former = Self::deaths(self.tables)?;
            let present = former.in_present_log(self.tables)?;
            for (origin, mut links) in logged {
                links.retain(|(_, key)| present.is_new(origin, key));
                deaths.push((origin, links, None));
            }
            for it in told {
                if it.through > standing.had_lost && !former.has(it.origin.write) {
                    standing.had_lost = it.through;
                    deaths.push((it.origin, it.links, Some(it.remains)));
                }
            }
            deaths.retain(|it| !it.1.is_empty());
            deaths.sort_by_key(|it| it.0.position);
        }
        if !deaths.is_empty() {
            let mut rows = LinkedRows::of(self.tables, self.audience)?;
            for (origin, links, remains) in deaths {
                self.follow_death(&mut rows, origin, links, remains.as_ref())?;
            }
        }
        self.set_standing(&Standing {
            followed: through,
            ..standing
        })
    }

    /// As in the fold, all cascades run to their end, and then surviving children are nulled.
    /// `remains` are the rows that were deleted, if the reference history does not have them.
    fn follow_death(
        &self,
        rows: &mut LinkedRows<'a>,
        origin: Origin,
        mut links: Vec<Link>,
        remains: Option<&DeletedParents>,
    ) -> Result<()> {
        let (former, catalog) = (FormerState::new(self.tables), self.tables.catalog());
        let (mut set_aside, mut to_null) = (Vec::new(), Vec::new());
        while let Some(link) = links.pop() {
            for index in rows.take_children(&link) {
                if catalog.reference(link.0).on_delete != OnDelete::Cascade {
                    to_null.push((link.0, index));
                } else if let Some((table, row)) = rows.rows[index].take() {
                    for key in catalog.referenced_keys(table.id) {
                        let value = Key::of(table.id, &key.columns, &row);
                        links.extend(key.references.iter().map(|&id| (id, value.clone())));
                    }
                    former.remove(self.audience, table, &row)?;
                    set_aside.push((table, row));
                }
            }
        }
        for (id, index) in to_null {
            if let Some((table, row)) = &mut rows.rows[index] {
                (catalog.reference(id).columns.iter()).for_each(|&id| row[id] = Value::Null);
                former.put(self.audience, table, row)?;
            }
        }
        self.set_aside(origin, &set_aside, remains)
    }

    fn set_aside(
        &self,
        origin: Origin,
        rows: &[(&Table, Row)],
        remains: Option<&DeletedParents>,
    ) -> Result<()> {
        let Origin {
            position,
            write,
            author,
        } = origin;
        // Nobody may file a conflict in a migration's name.
        if rows.is_empty() || author == UserId::default() {
            return self.contest(rows.iter().map(|(table, row)| Key::primary(table, row)));
        }
        let tables = Tables::new(self.tables.connection(), self.tables.catalog().at(position));
        let wanted = (rows.iter()).flat_map(|(table, row)| parent_keys(table, row, position));
        let lists = match remains {
            Some(it) => it.parents(tables, position, wanted.collect()),
            None => {
                DeletedParents::at(tables, position)?.parents(tables, position, wanted.collect())
            }
        };
        let lists = lists.iter().map(String::as_str);
        let mut parents = (self.tables).read_parents(lists, position, Redoing::Drafting)?;
        for (table, row) in rows {
            let orphan = Orphan {
                write,
                author,
                change: insert_of(table, row),
                read: Vec::new(),
                parents: std::mem::take(&mut parents),
            };
            self.add_orphan(orphan, None)?;
        }
        Ok(())
    }

    /// It has no `position` if the former log had it as a row.
    fn add_orphan(&self, orphan: Orphan, position: Option<Position>) -> Result<()> {
        let key = self.tables.key_named_by(self.audience, &orphan.change);
        let is_an_update = matches!(orphan.change, RowChange::Update { .. });
        let place = pack(Vec::new(), &(orphan.write, is_an_update, key));
        let former = FormerOrphan {
            orphan,
            was_a_row: position.is_none(),
            position,
        };
        self.put(Shelf::Orphans, &place, &former)
    }

    fn row_mark(&self, key: &Key) -> Result<Option<RowMark>> {
        let found: Option<(Key, RowMark)> = self.get(Shelf::RowMarks, key.as_bytes())?;
        Ok(found.map(|it| it.1))
    }

    fn set_standing(&self, standing: &Standing) -> Result<()> {
        self.put(Shelf::Standing, &[], standing)
    }

    fn get<T: DeserializeOwned>(&self, shelf: Shelf, key: &[u8]) -> Result<Option<T>> {
        get(self.tables, (&self.audience.to_string(), shelf, key))
    }

    fn put(&self, shelf: Shelf, key: &[u8], value: &impl Serialize) -> Result<()> {
        put(self.tables, (&self.audience.to_string(), shelf, key), value)
    }

    fn remove(&self, shelf: Shelf, key: &[u8]) -> Result<()> {
        let delete =
            "DELETE FROM circlestore__former_rows WHERE audience = ? AND table_id = ? AND key = ?";
        let place = (self.audience.to_string(), shelf as i64, key);
        Ok(self.tables.connection().execute(delete, place).map(drop)?)
    }

    fn all<T: DeserializeOwned>(&self, shelf: Shelf) -> Result<Vec<(Vec<u8>, T)>> {
        let select = "SELECT key, row FROM circlestore__former_rows WHERE audience = ? AND table_id = ? ORDER BY key";
        let mut select = self.tables.connection().prepare_cached(select)?;
        let read = |row: &rusqlite::Row<'_>| {
            let value = postcard::from_bytes(&row.get::<_, Vec<u8>>(1)?).or(Err(DAMAGED))?;
            Ok((row.get(0)?, value))
        };
        select
            .query_and_then((self.audience.to_string(), shelf as i64), read)?
            .collect()
    }
}

type Place<'a> = (&'a str, Shelf, &'a [u8]);

fn get<T: DeserializeOwned>(tables: Tables<'_>, (of, shelf, key): Place<'_>) -> Result<Option<T>> {
    let select =
        "SELECT row FROM circlestore__former_rows WHERE audience = ? AND table_id = ? AND key = ?";
    let bytes: Option<Vec<u8>> = (tables.connection().prepare_cached(select)?)
        .query_row((of, shelf as i64, key), |row| row.get(0))
        .optional()?;
    (bytes.map(|it| postcard::from_bytes(&it).or(Err(DAMAGED)))).transpose()
}

pub(super) fn put(
    tables: Tables<'_>,
    (of, shelf, key): Place<'_>,
    value: &impl Serialize,
) -> Result<()> {
    let insert = "REPLACE INTO circlestore__former_rows VALUES (?, ?, ?, ?)";
    let row = (of, shelf as i64, key, pack(Vec::new(), value));
    tables.connection().prepare_cached(insert)?.execute(row)?;
    Ok(())
}

/// A circle's former rows that reference any, by what they reference.
struct LinkedRows<'a> {
    /// `None` once it has been set aside.
    rows: Vec<Option<(&'a Table, Row)>>,
    children: BTreeMap<Link, BTreeSet<usize>>,
}

impl<'a> LinkedRows<'a> {
    fn of(tables: Tables<'a>, audience: Audience) -> Result<Self> {
        let (mut rows, mut children) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
        let all = tables.catalog().schema().tables.iter();
        for table in all.filter(|it| it.can_hold(audience) && !it.references.is_empty()) {
            FormerState::new(tables).scan(audience, table, |mut row| {
                let defaults = tables.catalog().defaults(table.id);
                row.extend(defaults.iter().skip(row.len()).cloned());
                for link in links_of(table, &row) {
                    children.entry(link).or_default().insert(rows.len());
                }
                rows.push(Some((table, row)));
                Ok(())
            })?;
        }
        Ok(Self { rows, children })
    }

    fn take_children(&mut self, link: &Link) -> Vec<usize> {
        let has_it = |index: &usize| {
            (self.rows[*index].iter())
                .any(|(table, row)| links_of(table, row).any(|it| it == *link))
        };
        let children = self.children.remove(link).unwrap_or_default();
        children.into_iter().filter(has_it).collect()
    }
}

/// What a row claims in each of its table's unique indexes.
fn unique_values(table: &Table, row: &Row) -> impl Iterator<Item = Key> {
    let claiming =
        (table.uniques.iter()).filter(|it| it.columns.iter().all(|key| !row[key.column].is_null()));
    claiming.map(|it| Key::of(table.id, &it.columns, row))
}

/// What a row references, in the newest schema.
pub(crate) fn links_of(table: &Table, row: &Row) -> impl Iterator<Item = Link> {
    let holding = (table.references_with_ids()).filter(|it| it.1.holds_at(LATEST));
    holding.filter_map(|(id, it)| Some((id, Key::referenced(it, &it.values(row)?))))
}
