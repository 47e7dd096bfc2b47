//! The births of the reference history, as a part of their rows' records.
//!
//! A page of births is little but keys, and a checkpoint has those keys anyway. So its writer leaves such a page out,
//! and gives each key's record the position of its birth. A loader sorts the births back into the order of the log,
//! together with the other pages, and builds the hash chain last.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position};

use super::load::MISSHAPEN;
use crate::{
    Error, Result, Rows, Value,
    key::{Key, canonical},
    order::SortKey,
    schema::{Collation, Table, TableId},
    state::{
        catalog::Catalog,
        index_edits::IndexEdit,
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
        }
    }

    /// Takes the births of the next page, if a loader would make just that page of them. Returns how many it has.
    pub(super) fn take_page(
        &mut self,
        place @ (position, ordinal): (Position, i64),
        body: &[u8],
    ) -> Option<usize> {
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
        let mut all = std::mem::take(self).keys.into_iter();
        all.try_for_each(|(position, keys)| set_aside(rows, (position, KEYS), keys))
    }
}

/// Pages and births are sorted with the edits of indexes, as those of the last index.
pub(super) const HISTORY: u32 = u32::MAX;
/// In the place of a page's ordinal, this marks some keys that were born.
const KEYS: i64 = -1;

/// Keeps a page until the rows have been read.
pub(super) fn set_aside(
    rows: &mut Rows,
    (position, ordinal): (i64, i64),
    body: Vec<u8>,
) -> Result<()> {
    let edit = IndexEdit {
        index: HISTORY,
        is_insert: true,
        entry: vec![position.into(), ordinal.into(), body.into()],
    };
    let mut target = rows.load_target();
    let connection = target.tables().connection();
    let key = sort_key(&edit).ok_or(MISSHAPEN)?;
    (target.index_edits()).push(
        connection,
        &key,
        (HISTORY, true, &Vec::from_iter(&edit.entry)),
    )
}

fn parts(edit: &IndexEdit) -> Option<(i64, i64, &[u8])> {
    match &edit.entry[..] {
        [
            Value::Integer(position),
            Value::Integer(ordinal),
            Value::Blob(body),
        ] => Some((*position, *ordinal, body)),
        _ => None,
    }
}

pub(super) fn sort_key(edit: &IndexEdit) -> Option<SortKey> {
    let mut key = SortKey::of_binary(&i64::from(HISTORY).into());
    let count = if parts(edit)?.1 == KEYS { 3 } else { 2 };
    edit.entry[..count]
        .iter()
        .for_each(|it| key.push(it, Collation::Binary));
    Some(key)
}

/// Appends what has been set aside to the reference history.
pub(super) struct Chaining<'a> {
    history: ReferenceHistory<'a>,
    head: PageChain,
    /// Of the position in hand: the keys that are in no page yet, and the number of the pages that have been made.
    keys: BTreeSet<Key>,
    pages: i64,
}

impl<'a> Chaining<'a> {
    pub(super) fn new(history: ReferenceHistory<'a>) -> Result<Self> {
        Ok(Self {
            head: history.head()?,
            history,
            keys: BTreeSet::new(),
            pages: 0,
        })
    }

    /// Returns whether that completes a position, so that a step may end here.
    pub(super) fn add(&mut self, edit: &IndexEdit, next: Option<&IndexEdit>) -> Result<bool> {
        const DAMAGED: Error = Error::Damaged("record of an import");
        let (at, ordinal, mut body) = parts(edit).ok_or(DAMAGED)?;
        let (position, next) = (
            Position(at.cast_unsigned()),
            next.and_then(parts).filter(|it| it.0 == at),
        );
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
        if ordinal >= self.pages {
            self.head = self.history.append(self.head, (position, ordinal), body)?;
        } else if next.is_none_or(|it| it.1 != KEYS) {
            let mut keys = std::mem::take(&mut self.keys).into_iter();
            while keys.len() > 0 {
                let page = HistoryPage::Born(keys.by_ref().take(EVENTS_IN_A_PAGE).collect());
                self.head = self.history.append(
                    self.head,
                    (position, self.pages),
                    &pack(Vec::new(), &page),
                )?;
                self.pages += 1;
            }
        }
        if next.is_none() {
            self.pages = 0;
        }
        Ok(next.is_none())
    }
}
