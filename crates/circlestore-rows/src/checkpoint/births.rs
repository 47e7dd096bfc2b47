//! The births of the reference history, as a part of their rows' records.
//!
//! A page of births is little but keys, and a checkpoint has those keys anyway. So its writer leaves such a page out,
//! and gives each key's record the position of its birth. A loader sorts the births back into the order of the log,
//! together with the other pages, and builds the hash chain last.
//!
//! If the app chose the keys, the write's pages begin with as many *twins*. Those have a hash of each key, and say that it had no
//! [`Born`](crate::Born) on record before. One record stands for them all.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position};

use crate::{
    Error, Result, Rows, Value,
    key::{Key, canonical},
    order::SortKey,
    schema::{Collation, Table, TableId},
    state::{
        born::name_in_history,
        catalog::Catalog,
        index_edits::{DAMAGED, EditBatch},
        reference_history::{EVENTS_IN_A_PAGE, HistoryPage, PageChain, ReferenceHistory},
        sql,
    },
    value::pack,
};

/// A writer holds 24 bytes for each birth. Beyond so many, it writes the pages as they are.
pub(super) const MOST_BIRTHS: usize = 1 << 22;
/// A loader holds the births of one position in memory.
const MOST_AT_A_POSITION: usize = 1 << 16;

/// The values whose births a record can carry. They sort as SQLite sorts them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum BornValue {
    /// With its sign inverted, and the highest byte first.
    Integer([u8; 8]),
    Uuid([u8; 16]),
}

impl BornValue {
    fn of(value: &Value) -> Option<Self> {
        match canonical(value, Collation::Binary)
            .as_ref()
            .unwrap_or(value)
        {
            Value::Integer(it) => Some(Self::Integer((it ^ i64::MIN).to_be_bytes())),
            other => other.as_uuid().map(Self::Uuid),
        }
    }

    fn value(self) -> Value {
        match self {
            Self::Integer(it) => (i64::from_be_bytes(it) ^ i64::MIN).into(),
            Self::Uuid(it) => uuid::Uuid::from_bytes(it).to_string().into(),
        }
    }
}

/// The births that a writer has taken out of their pages, and has yet to write.
pub(super) struct Births {
    /// Every position is counted from here.
    horizon: Position,
    tables: BTreeMap<TableId, TableBirths>,
    count: usize,
    /// The place of the page that may continue the last one taken, and the last key of that.
    next: Option<((Position, i64), Key)>,
    /// The place after the twins and the births that were last taken together.
    twins_end: (Position, i64),
}

struct TableBirths {
    /// What each [`Key`] of the table has before its value.
    key_start: Vec<u8>,
    /// Once sorted, the next to be written is last.
    births: Vec<(BornValue, u32)>,
}

impl Births {
    pub(super) fn new(catalog: &Catalog, horizon: Position) -> Self {
        let of_table = |table: &Table| {
            let last = table.primary_key.last()?;
            let is_plain = table.sort_columns().eq([*last]) && last.collation == Collation::Binary;
            let mut row = (is_plain && table.holds_store_rows())
                .then(|| catalog.blank_row(table, Audience::Store))?;
            row[last.column] = Value::Null;
            let key_start = Key::primary(table, &row).as_bytes().split_last()?.1.into();
            Some((
                table.id,
                TableBirths {
                    key_start,
                    births: Vec::new(),
                },
            ))
        };
        let tables = catalog
            .schema()
            .tables
            .iter()
            .filter(|it| it.past.dropped.is_none());
        Self {
            horizon,
            tables: tables.filter_map(of_table).collect(),
            count: 0,
            next: None,
            twins_end: Default::default(),
        }
    }

    /// Takes the births of the next page, if a loader would make just that page of them. Returns how many it has.
    pub(super) fn take_page(
        &mut self,
        place @ (position, ordinal): (Position, i64),
        body: &[u8],
    ) -> Option<usize> {
        if position == self.twins_end.0 && ordinal < self.twins_end.1 {
            return Some(EVENTS_IN_A_PAGE / 2);
        }
        let next = self.next.take().filter(|it| it.0 == place);
        let HistoryPage::Born(mut keys) = postcard::from_bytes(body).ok()? else {
            return None;
        };
        let follows = ordinal == 0 || next?.1 < *keys.first()?;
        let has_room = self.count + keys.len() <= MOST_BIRTHS
            && ordinal < (MOST_AT_A_POSITION / EVENTS_IN_A_PAGE) as i64;
        if !follows || !has_room || keys.is_empty() || !keys.is_sorted_by(|one, other| one < other)
        {
            return None;
        }
        let distance = u32::try_from(position.0 - self.horizon.0).ok()?;
        let values: Option<Vec<_>> = keys.iter().map(|it| self.value_of(it)).collect();
        for (table, value) in values? {
            self.tables.get_mut(&table)?.births.push((value, distance));
        }
        let count = keys.len();
        self.count += count;
        self.next = keys
            .pop()
            .filter(|_| count == EVENTS_IN_A_PAGE)
            .map(|last| ((position, ordinal + 1), last));
        Some(count)
    }

    /// Takes the births of the write at `position` if its pages begin with their twins, and a loader would make just those
    /// pages. `first` is the first of them. [`Self::take_page`] then passes over the others.
    pub(super) fn take_twins(
        &mut self,
        history: ReferenceHistory<'_>,
        position: Position,
        first: &[u8],
    ) -> Result<bool> {
        if !matches!(postcard::from_bytes(first), Ok(HistoryPage::Reborn(_))) {
            return Ok(false);
        }
        let mut select = history.0.prepare_cached(
            "SELECT body FROM circlestore__reference_history WHERE position = +? AND ordinal < +? ORDER BY ordinal",
        )?;
        let most = (2 * MOST_AT_A_POSITION / EVENTS_IN_A_PAGE) as i64;
        let pages = select.query_map((sql(position), most), |row| row.get(0))?;
        let pages: Vec<Vec<u8>> = pages.collect::<Result<_, _>>()?;
        let keys_of = |page: &Vec<u8>| match postcard::from_bytes(page) {
            Ok(HistoryPage::Born(keys)) => keys,
            _ => Vec::new(),
        };
        let keys = BTreeSet::from_iter(pages.iter().flat_map(keys_of));
        let made = Vec::from_iter(pages_of(&Vec::from_iter(keys.iter().cloned()), true));
        let values: Option<Vec<_>> = keys.iter().map(|it| self.value_of(it)).collect();
        let fits =
            !made.is_empty() && pages.starts_with(&made) && self.count + keys.len() <= MOST_BIRTHS;
        let (Some(values), Ok(distance), true) =
            (values, u32::try_from(position.0 - self.horizon.0), fits)
        else {
            return Ok(false);
        };
        for (table, value) in values {
            (self.tables.entry(table)).and_modify(|it| it.births.push((value, distance)));
        }
        self.count += keys.len();
        self.twins_end = (position, made.len() as i64);
        Ok(true)
    }

    fn value_of(&self, key: &Key) -> Option<(TableId, BornValue)> {
        let table = postcard::from_bytes(key.as_bytes()).ok()?;
        let start = &self.tables.get(&table)?.key_start;
        let value = postcard::from_bytes(key.as_bytes().strip_prefix(&start[..])?).ok()?;
        (Key::ending_in(start, &value) == *key).then_some((table, BornValue::of(&value)?))
    }

    /// Follows the last page.
    pub(super) fn sort(&mut self) {
        for table in self.tables.values_mut() {
            table.births.sort_unstable_by(|one, other| other.cmp(one));
        }
    }

    /// The keys that the table's records must have, even if no row has them any more.
    pub(super) fn keys(&self, table: TableId) -> impl Iterator<Item = SortKey> {
        let births = self
            .tables
            .get(&table)
            .into_iter()
            .flat_map(|it| &it.births);
        births.map(|it| SortKey::of_binary(&it.0.value()))
    }

    /// The first of them that is left, if it comes before `key`, or there is no key.
    pub(super) fn key_before(&self, table: TableId, key: Option<&Value>) -> Option<Value> {
        let (born, _) = *self.tables.get(&table)?.births.last()?;
        let is_before = |key| match BornValue::of(key) {
            Some(key) => born < key,
            None => SortKey::of_binary(&born.value()) < SortKey::of_binary(key),
        };
        key.is_none_or(is_before).then(|| born.value())
    }

    /// Takes the births of the table's next record, which has this key.
    pub(super) fn take(&mut self, table: TableId, key: &Value) -> Option<(&[u8], Vec<i64>)> {
        let TableBirths { key_start, births } = self
            .tables
            .get_mut(&table)
            .filter(|it| !it.births.is_empty())?;
        let key = BornValue::of(key)?;
        let own = std::iter::from_fn(|| births.pop_if(|it| it.0 == key));
        let positions = Vec::from_iter(own.map(|it| sql(self.horizon) + i64::from(it.1)));
        (!positions.is_empty()).then_some((key_start, positions))
    }
}

/// The first pages of a write that gave birth to these keys, which are in order.
fn pages_of(keys: &[Key], has_twins: bool) -> impl Iterator<Item = Vec<u8>> {
    let twin = |keys: &[Key]| {
        HistoryPage::Reborn(keys.iter().map(|it| (name_in_history(it), None)).collect())
    };
    let twins = keys
        .chunks(EVENTS_IN_A_PAGE)
        .filter(move |_| has_twins)
        .map(twin);
    let births = keys
        .chunks(EVENTS_IN_A_PAGE)
        .map(|it| HistoryPage::Born(it.to_vec()));
    twins
        .chain(births)
        .map(|it| pack(Vec::with_capacity(768), &it))
}

/// The births that a loader has read in this step, as each position's keys.
#[derive(Default)]
pub(super) struct ReadBirths {
    keys: BTreeMap<i64, Vec<u8>>,
    count: usize,
}

impl ReadBirths {
    const MOST: usize = 4096;

    pub(super) fn add(&mut self, rows: &mut Rows, position: i64, key: &Key) -> Result<()> {
        let keys = self.keys.entry(position).or_default();
        *keys = pack(std::mem::take(keys), key);
        self.count += 1;
        if self.count >= Self::MOST {
            self.set_aside(rows)?;
        }
        Ok(())
    }

    pub(super) fn set_aside(&mut self, rows: &mut Rows) -> Result<()> {
        let (mut edits, mut target) = (EditBatch::default(), rows.load_target());
        for (position, keys) in std::mem::take(self).keys {
            push_edit(&mut edits, (position, KEYS), &keys);
        }
        let connection = target.tables().connection();
        target.index_edits().add(connection, edits)
    }
}

/// Pages and births are sorted with the edits of indexes, as those of the last index.
pub(super) const HISTORY: u32 = u32::MAX;
/// In the place of a page's ordinal, this marks some keys that were born.
const KEYS: i64 = -1;
/// The ordinal of the record which says that a position's births have twins.
pub(super) const TWINS: i64 = -2;

/// Keeps a page until the rows have been read.
pub(super) fn set_aside(rows: &mut Rows, place: (i64, i64), body: &[u8]) -> Result<()> {
    let mut edits = EditBatch::default();
    push_edit(&mut edits, place, body);
    let mut target = rows.load_target();
    let connection = target.tables().connection();
    target.index_edits().add(connection, edits)
}

/// Only one page of each place is kept, but all the keys that were born. So those are a part of the edit's key.
fn push_edit(edits: &mut EditBatch, (position, ordinal): (i64, i64), body: &[u8]) {
    let place = [position, ordinal].map(|it| (it ^ i64::MIN).to_be_bytes());
    let (born, page) = body.split_at(if ordinal == KEYS { body.len() } else { 0 });
    edits.push(
        &[&HISTORY.to_be_bytes(), place.as_flattened(), born].concat(),
        page,
    );
}

/// The position, the ordinal and the body of an edit that was set aside.
pub(super) fn parts<'e>((key, rest): (&'e [u8], &'e [u8])) -> Option<(i64, i64, &'e [u8])> {
    let (position, key) = key
        .strip_prefix(&HISTORY.to_be_bytes())?
        .split_first_chunk()?;
    let (ordinal, born) = key.split_first_chunk()?;
    let [position, ordinal] = [position, ordinal].map(|it| i64::from_be_bytes(*it) ^ i64::MIN);
    Some((position, ordinal, if ordinal == KEYS { born } else { rest }))
}

/// Appends what has been set aside to the reference history.
pub(super) struct Chaining<'a> {
    history: ReferenceHistory<'a>,
    head: PageChain,
    /// Of the position in hand: the keys that are in no page yet, and the number of the pages that have been made.
    keys: BTreeSet<Key>,
    pages: i64,
    has_twins: bool,
}

impl<'a> Chaining<'a> {
    pub(super) fn new(history: ReferenceHistory<'a>) -> Result<Self> {
        Ok(Self {
            head: history.head()?,
            history,
            keys: BTreeSet::new(),
            pages: 0,
            has_twins: false,
        })
    }

    /// Returns whether that completes a position, so that a step may end here. `next` is the place of the next edit.
    pub(super) fn add(
        &mut self,
        (at, ordinal, mut body): (i64, i64, &[u8]),
        next: Option<(i64, i64)>,
    ) -> Result<bool> {
        let (position, next) = (Position(at.cast_unsigned()), next.filter(|it| it.0 == at));
        // Runs can overlap, so a key may come twice, or both in a page and in a record.
        while ordinal == KEYS && !body.is_empty() {
            let (key, rest) = postcard::take_from_bytes(body).or(Err(DAMAGED))?;
            self.keys.insert(key);
            body = rest;
        }
        if self.keys.len() > MOST_AT_A_POSITION {
            return Err(Error::BadCheckpoint(
                "its records have too many births at one position",
            ));
        }
        if ordinal == TWINS {
            self.has_twins = true;
        } else if ordinal >= self.pages {
            self.head = self.history.append(self.head, (position, ordinal), body)?;
        } else if next.is_none_or(|it| it.1 != KEYS) {
            for page in pages_of(
                &Vec::from_iter(std::mem::take(&mut self.keys)),
                self.has_twins,
            ) {
                self.head = (self.history).append(self.head, (position, self.pages), &page)?;
                self.pages += 1;
            }
        }
        if next.is_none() {
            (self.pages, self.has_twins) = (0, false);
        }
        Ok(next.is_none())
    }
}
