//! Running a feed for one row.

use std::collections::{BTreeMap, btree_map::Entry};

use rusqlite::{
    Connection, OptionalExtension,
    functions::{Aggregate, Context, FunctionFlags},
    params_from_iter,
};

use crate::{
    Error, Loss, Result, Value,
    schema::search::{Feed, GATHER},
    state::tables::read_row,
    value::{Row, pack},
};

/// The most entries that one run of a feed gives, since they are held in memory.
const ENTRIES_A_ROW: usize = 5_000_000;

/// The entries that the row with this key should have.
pub(super) fn entries_of(db: &Connection, feed: &Feed, key: &Row) -> Result<Vec<Row>> {
    let triggered = feed.as_triggered.as_ref();
    let mut select = db.prepare_cached(triggered.map_or(&feed.select, |it| &it.select))?;
    let entries: Option<Vec<Row>> = if triggered.is_some() {
        match select
            .query_row(params_from_iter(key), |row| row.get::<_, Vec<u8>>(0))
            .optional()?
        {
            Some(packed) => postcard::from_bytes(&packed).or(Err(Error::InvalidText))?,
            None => Some(Vec::new()),
        }
    } else {
        let rows = select.query_and_then(params_from_iter(key), read_row)?;
        let mut gathered = Gathered::default();
        for entry in rows.take(ENTRIES_A_ROW + 1) {
            gathered.add(entry?, feed.rowid_place(), false);
        }
        gathered.finish()
    };
    entries.ok_or_else(|| Loss::TooCostly.because("one row has too many entries"))
}

pub(crate) fn register_gathering(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY;
    connection.create_aggregate_function(GATHER, -1, flags, Gather)
}

struct Gather;

/// It keeps one entry for each rowid. A join that lacks its condition gives enough others to fill the memory.
#[derive(Default)]
struct Gathered {
    entries: Vec<Row>,
    places: BTreeMap<i64, usize>,
    count: usize,
}

impl Gathered {
    /// `place` is that of the rowid among the entry's values.
    fn add(&mut self, entry: Row, place: Option<usize>, replaces: bool) {
        self.count += 1;
        if let Some(Value::Integer(id)) = place.and_then(|at| entry.get(at)) {
            match self.places.entry(*id) {
                Entry::Vacant(free) => drop(free.insert(self.entries.len())),
                Entry::Occupied(taken) => {
                    if replaces {
                        self.entries[*taken.get()] = entry;
                    }
                    return;
                }
            }
        }
        self.entries.push(entry);
    }

    /// `None` if there were too many.
    fn finish(self) -> Option<Vec<Row>> {
        (self.count <= ENTRIES_A_ROW).then_some(self.entries)
    }
}

impl Aggregate<Gathered, Vec<u8>> for Gather {
    fn init(&self, _: &mut Context<'_>) -> rusqlite::Result<Gathered> {
        Ok(Gathered::default())
    }

    fn step(&self, call: &mut Context<'_>, gathered: &mut Gathered) -> rusqlite::Result<()> {
        if gathered.count > ENTRIES_A_ROW || call.len() < 2 {
            return Ok(());
        }
        let entry: Option<Row> = (2..call.len())
            .map(|at| Value::from_sql(call.get_raw(at)))
            .collect();
        let entry =
            entry.ok_or_else(|| rusqlite::Error::UserFunctionError(Error::InvalidText.into()))?;
        let (place, replaces): (Option<u32>, bool) = (call.get(0)?, call.get(1)?);
        gathered.add(entry, place.map(|it| it as usize), replaces);
        Ok(())
    }

    fn finalize(
        &self,
        _: &mut Context<'_>,
        gathered: Option<Gathered>,
    ) -> rusqlite::Result<Vec<u8>> {
        Ok(pack(Vec::new(), &gathered.unwrap_or_default().finish()))
    }
}
