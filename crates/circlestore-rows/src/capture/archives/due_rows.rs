//! Finding an audience's rows that are due, and dealing them into archives.
//!
//! It works in short steps, between which the rows may change. Nothing rests on what it has seen: an archive is made from
//! the rows of one moment, and readers compare it with their own.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use circlestore_protocol::{Audience, Position, file::FileReference};

use super::{ArchiveContent, Archives, draft_of};
use crate::{
    ArchiveStep, Draft, Error, Offer, OpenedPart, Result, RowChange, Value,
    capture::cascades::children,
    fold::archiving,
    key::{Key, ShortHash},
    schema::{LATEST, OnDelete, Schema, Table, TableId},
    state::edit::RowEdit,
    unix_time::DAY,
    value::Row,
};

/// A phone folds so many in well under a tenth of a second.
const ROWS_IN_AN_ARCHIVE: usize = 2_000;
/// A restore carries all of an archive's rows in one write.
const BYTES_IN_AN_ARCHIVE: usize = 1 << 20;
/// An archive ends with a day, unless it has fewer rows than this.
const ROWS_WORTH_AN_ARCHIVE: usize = 200;
/// A row stays if it would take along more rows or bytes than these.
const LARGEST_FAMILY: (usize, usize) = (50_000, 32 << 20);
const ROWS_IN_A_STEP: usize = 5_000;
/// How many keys one scan of the tables holds. If more rows are due, they are scanned again.
const KEYS_HELD: usize = 250_000;

/// A row that is due: its table's place in [`DueRows::tables`], its time and its key.
type Candidate = (u16, i64, Key);

/// One pass over an audience's rows that are due at an instant.
pub struct DueRows {
    audience: Audience,
    instant: i64,
    migrations: u32,
    /// Those that have a `keep`, parents first. A child then goes in its parent's archive.
    tables: Vec<TableId>,
    /// The table that the scan has come to, and the last row that it has read there.
    scanned: (usize, Option<Row>),
    /// The earliest that this scan has found.
    found: BinaryHeap<Candidate>,
    has_left_some_out: bool,
    /// The latest that an earlier scan has found.
    floor: Option<Candidate>,
    /// Those that are yet to be dealt, the next last.
    queue: Vec<Candidate>,
    /// The rows that its archives have taken or nulled, and that may still be in view.
    taken: BTreeSet<ShortHash>,
    /// The same for the records of rows that have gone with a parent in the store.
    taken_records: BTreeSet<(Position, u32)>,
    has_put_off: bool,
}

/// A new archive.
pub struct Batch {
    content: ArchiveContent,
    instant: i64,
}

/// A row that is due, with all that must go with it or be nulled.
#[derive(Default)]
struct Family<'a> {
    gone: BTreeMap<Key, (&'a Table, Row)>,
    nulled: BTreeSet<Key>,
    bytes: usize,
}

impl DueRows {
    /// `instant` is in Unix seconds.
    pub fn new(archives: Archives<'_>, audience: Audience, instant: i64) -> Self {
        let schema = archives.schema();
        let kept = (schema.tables.iter())
            .filter(|it| it.keep_at(LATEST).is_some() && it.can_hold(audience));
        let mut tables = Vec::from_iter(kept.map(|it| it.id));
        tables.sort_by_cached_key(|&id| count_ancestors(schema, id));
        Self {
            audience,
            instant,
            migrations: schema.migrations_through(LATEST),
            tables,
            scanned: (0, None),
            found: BinaryHeap::new(),
            has_left_some_out: false,
            floor: None,
            queue: Vec::new(),
            taken: BTreeSet::new(),
            taken_records: BTreeSet::new(),
            has_put_off: false,
        }
    }

    /// Says that the rows of all its archives so far have been retired, or never will be.
    pub fn forget_taken(&mut self) {
        self.taken.clear();
    }

    /// Whether it has passed over a row that another pass could take.
    pub fn has_put_off(&self) -> bool {
        self.has_put_off
    }

    /// How many rows it has found and not yet dealt.
    pub fn rows_ahead(&self) -> usize {
        self.queue.len()
    }

    /// Takes one step, which may give an archive. `None` means that the pass is over. It needs a transaction that can
    /// write, and leaves the tables as they were.
    pub fn step(&mut self, archives: Archives<'_>) -> Result<Option<Option<Batch>>> {
        if archives.schema().migrations_through(LATEST) != self.migrations {
            self.has_put_off = true;
            return Ok(None);
        } else if !self.queue.is_empty() {
            return self.deal(archives).map(Some);
        } else if self.scanned.0 < self.tables.len() {
            return self.scan(archives).map(|()| Some(None));
        } else if std::mem::take(&mut self.has_left_some_out) {
            self.scanned = (0, None);
            return Ok(Some(None));
        }
        Ok(self.deal_records(archives)?.map(Some))
    }

    fn scan(&mut self, archives: Archives<'_>) -> Result<()> {
        let (place, after) = std::mem::take(&mut self.scanned);
        let (table, mut left) = (&archives.schema()[self.tables[place]], ROWS_IN_A_STEP);
        let stopped_at =
            archives
                .tables
                .scan_in_order(table, self.audience, after.as_ref(), |row| {
                    if let Some(time) = table.time_if_due(row, self.instant, LATEST) {
                        let candidate =
                            Some((place as u16, time, Key::primary(table, row).compact()));
                        self.found
                            .extend(candidate.filter(|it| self.floor.as_ref() < Some(it)));
                        if self.found.len() > KEYS_HELD {
                            self.found.pop();
                            self.has_left_some_out = true;
                        }
                    }
                    left -= 1;
                    Ok(left > 0)
                })?;
        self.scanned = (place + usize::from(stopped_at.is_none()), stopped_at);
        if self.scanned.0 == self.tables.len() {
            self.queue = std::mem::take(&mut self.found).into_sorted_vec();
            self.floor = self.queue.last().cloned();
            self.queue.reverse();
        }
        Ok(())
    }

    fn deal(&mut self, archives: Archives<'_>) -> Result<Option<Batch>> {
        let (mut times, mut changes, mut nulled) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
        let (mut bytes, mut day, mut rows_read) = (0, None, 0);
        while let Some((place, time, key)) = self.queue.pop() {
            let family = match times.contains_key(&key) {
                true => None,
                false => self.family_of(archives, &key)?,
            };
            let size = family
                .as_ref()
                .map_or(0, |it| it.gone.len() + it.nulled.len());
            let own_day = Some((place, time.div_euclid(DAY)));
            let is_full = times.len() + size > ROWS_IN_AN_ARCHIVE
                || bytes + family.as_ref().map_or(0, |it| it.bytes) > BYTES_IN_AN_ARCHIVE
                || own_day != day && times.len() >= ROWS_WORTH_AN_ARCHIVE;
            if is_full && !times.is_empty() || rows_read > 2 * ROWS_IN_A_STEP {
                self.queue.push((place, time, key));
                break;
            }
            rows_read += size + 1;
            let Some(family) = family else { continue };
            (bytes, day) = (bytes + family.bytes, own_day);
            nulled.extend(family.nulled);
            for (key, (table, row)) in family.gone {
                let own_time = table.time_if_due(&row, self.instant, LATEST);
                if times.insert(key, own_time.unwrap_or(time)).is_none() && own_time.is_some() {
                    let key = table.sent_key().map(|id| row[id].clone()).collect();
                    changes.push(RowChange::Delete {
                        table: table.id,
                        key,
                    });
                }
            }
        }
        let Some(&oldest) = times.values().min() else {
            return Ok(None);
        };
        self.taken
            .extend(times.keys().chain(&nulled).map(ShortHash::from));

        // The fold says what the archive must hold, since it is the fold that will compare the two.
        let (tables, audience) = (archives.tables, self.audience);
        let mut content = ArchiveContent::new(audience, self.migrations);
        let offer = content.offer(self.instant);
        let part = OpenedPart {
            changes,
            ..archives.part(audience, ArchiveStep::Offer(offer.clone()))
        };
        let rehearsed =
            archiving::rehearse(tables, (audience, &part), &offer, |mut archived, stored| {
                let mut time = None;
                if let Some((table, row)) = stored {
                    let born = |home, key: &Key| tables.born(home, key);
                    archived.identity = Some(tables.identity_of(
                        (audience, LATEST),
                        (table, row),
                        |_| true,
                        born,
                    )?);
                    time = times.get(&Key::primary(table, row)).copied();
                }
                content.rows.push((archived, time.unwrap_or(oldest)));
                Ok(())
            });
        match rehearsed {
            Err(Error::Rule(_)) => Ok(None),
            outcome => outcome.map(|()| {
                Some(Batch {
                    content,
                    instant: self.instant,
                })
            }),
        }
    }

    /// `None` if the row is gone, or must stay for now.
    fn family_of<'a>(&mut self, archives: Archives<'a>, key: &Key) -> Result<Option<Family<'a>>> {
        let (tables, mut family) = (archives.tables, Family::default());
        let (table, row) = tables.row_with(key)?;
        let (mut next, mut cuts) = (Vec::from_iter(row.map(|row| (table, row))), BTreeMap::new());
        while let Some((table, row)) = next.pop() {
            let key = Key::primary(table, &row);
            if family.gone.contains_key(&key) {
                continue;
            }
            family.bytes += 64 + row.iter().map(|it| it.size() + 8).sum::<usize>();
            let is_young = table.keep_at(LATEST).is_some()
                && table.time_if_due(&row, self.instant, LATEST).is_none();
            if is_young || family.gone.len() > LARGEST_FAMILY.0 || family.bytes > LARGEST_FAMILY.1 {
                return Ok(None);
            }
            for (id, child) in children(tables, table, &row, self.audience)? {
                let (reference, table) =
                    (tables.catalog().reference(id), &archives.schema()[id.child]);
                match reference.on_delete {
                    // A child that bars the delete does not, if it is due itself.
                    OnDelete::Restrict if table.keep_at(LATEST).is_none() => return Ok(None),
                    OnDelete::Cascade | OnDelete::Restrict => next.push((table, child)),
                    OnDelete::SetNull => {
                        let edit = cuts.entry(Key::primary(table, &child));
                        let edit = edit.or_insert(RowEdit {
                            table: table.id,
                            old: Some(child.clone()),
                            new: Some(child),
                        });
                        (edit.new.iter_mut()).for_each(|row| {
                            reference
                                .columns
                                .iter()
                                .for_each(|&id| row[id] = Value::Null)
                        });
                    }
                }
            }
            family.gone.insert(key, (table, row));
        }
        for (key, edit) in cuts
            .into_iter()
            .filter(|it| !family.gone.contains_key(&it.0))
        {
            // A CHECK may forbid the NULL. One such row must not keep a whole archive from applying.
            match tables.write(std::slice::from_ref(&edit)) {
                Err(Error::Rule(_)) => return Ok(None),
                written => written.and_then(|()| tables.write_back(&[edit]))?,
            }
            family.bytes += 2 * key.as_bytes().len() + 128;
            family.nulled.insert(key);
        }
        // An earlier archive will remove or change it, and this one would then be out of date.
        let is_taken =
            (family.gone.keys().chain(&family.nulled)).any(|it| self.taken.contains(&it.into()));
        self.has_put_off |= is_taken;
        Ok(Some(family).filter(|it| !is_taken && !it.gone.is_empty()))
    }

    fn deal_records(&mut self, archives: Archives<'_>) -> Result<Option<Batch>> {
        let (schema, mut content, mut bytes) = (archives.schema(), None, 0);
        for (record, deleted) in archives.waiting_records(self.audience)? {
            let (migrations, place) = (
                schema.migrations_through(deleted.as_of),
                (record.origin.position, record.ordinal),
            );
            // A drop has erased a column of it that could not be converted. An archive would say that this was NULL.
            let is_whole = (schema[deleted.table].archived_columns(deleted.as_of))
                .eq(deleted.values.iter().map(|it| it.0));
            if !is_whole || self.taken_records.contains(&place) {
                continue;
            }
            let own = content.get_or_insert_with(|| ArchiveContent::new(self.audience, migrations));
            bytes += 64
                + deleted
                    .values
                    .iter()
                    .map(|it| it.1.size() + 8)
                    .sum::<usize>();
            let is_full = own.rows.len() >= ROWS_IN_AN_ARCHIVE || bytes > BYTES_IN_AN_ARCHIVE;
            if own.migrations != migrations || is_full && !own.rows.is_empty() {
                break;
            }
            self.taken_records.insert(place);
            own.add_record(schema, &record, deleted);
        }
        Ok(content.map(|content| Batch {
            content,
            instant: self.instant,
        }))
    }
}

fn count_ancestors(schema: &Schema, table: TableId) -> usize {
    let (mut reached, mut next) = (BTreeSet::from([table]), vec![table]);
    while let Some(id) = next.pop() {
        let references = schema[id]
            .references
            .iter()
            .filter(|it| it.holds_at(LATEST));
        next.extend(
            references
                .map(|it| it.parent)
                .filter(|it| reached.insert(*it)),
        );
    }
    reached.len()
}

impl Batch {
    /// How many rows it has.
    pub fn rows(&self) -> usize {
        self.content
            .rows
            .iter()
            .filter(|it| !it.0.is_nulled)
            .count()
    }

    /// Its file.
    pub fn encode(&self, archives: Archives<'_>) -> Result<Vec<u8>> {
        self.content.encode(archives)
    }

    /// The write that offers it, once that file has been stored.
    pub fn draft_offer(&self, archives: Archives<'_>, file: &FileReference) -> Draft {
        let offer = Offer {
            file: file.to_string(),
            ..self.content.offer(self.instant)
        };
        draft_of(
            self.content.audience,
            archives.part(self.content.audience, ArchiveStep::Offer(offer)),
        )
    }
}
