//! The short values that each column has had so far in a run. One that comes again is stored as its number.
//!
//! Writer and reader both add every short value that is spelled out. Only the writer decides when a column forgets.

use std::collections::HashMap;

use rusqlite::Connection;

use crate::{Error, Result, checkpoint::section::Section};

/// A longer value is not added.
const LONGEST: usize = 64;
/// The most that one run's dictionaries may hold. Each value counts with two more bytes.
const MAX_BYTES: usize = 8 << 20;
/// A writer takes no more than this into a block, which leaves room for all that the block can add.
const KEPT_BYTES: usize = 4 << 20;

/// A value's tag and its content.
pub(super) type Cell<'a> = (u8, &'a [u8]);

/// A writer's dictionaries, by column.
#[derive(Default)]
pub(in crate::checkpoint) struct KnownValues {
    section: Option<Section>,
    columns: Vec<Known>,
}

#[derive(Default)]
pub(super) struct Known {
    /// By tag and content. Nothing depends on its order.
    numbers: HashMap<Box<[u8]>, u32>,
    bytes: usize,
    /// In the last block: how many values were found, and how many were added.
    found: usize,
    added: usize,
}

impl KnownValues {
    /// Only a table's dictionaries last beyond a block, and only where values have been coming again.
    pub(super) fn worth_keeping_for(mut self, section: Section) -> Self {
        if self.section.replace(section) != Some(section) || !matches!(section, Section::Table(_)) {
            self.columns.clear();
        }
        for column in &mut self.columns {
            if std::mem::take(&mut column.found) * 100 < std::mem::take(&mut column.added) {
                *column = Known::default();
            }
        }
        while self.columns.iter().map(|it| it.bytes).sum::<usize>() > KEPT_BYTES
            && let Some(largest) = self.columns.iter_mut().max_by_key(|it| it.bytes)
        {
            *largest = Known::default();
        }
        self
    }

    pub(super) fn keep_columns(&mut self, count: usize) {
        self.columns.truncate(count);
    }

    pub(super) fn of(&mut self, column: usize) -> &mut Known {
        if column >= self.columns.len() {
            self.columns.resize_with(column + 1, Known::default);
        }
        &mut self.columns[column]
    }
}

impl Known {
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// The value's number. If it had none, the error has the one that it gets, unless it is too long.
    pub fn find_or_add(&mut self, (tag, content): Cell<'_>) -> Result<u32, Option<u32>> {
        let mut key = [tag; LONGEST + 1];
        let key = key.get_mut(..=content.len()).ok_or(None)?;
        key[1..].copy_from_slice(content);
        if let Some(&number) = self.numbers.get(key) {
            self.found += 1;
            return Ok(number);
        }
        let number = self.numbers.len() as u32;
        self.numbers.insert(key.into(), number);
        self.bytes += content.len() + 2;
        self.added += 1;
        Err(Some(number))
    }
}

/// A reader's dictionaries for one run, by column.
#[derive(Default)]
pub(in crate::checkpoint) struct Dictionaries(Vec<Dictionary>);

#[derive(Default)]
pub(super) struct Dictionary {
    /// Each value's tag, length and content.
    cells: Vec<u8>,
    starts: Vec<u32>,
    /// How much of `cells` is in the database.
    saved: usize,
}

impl Dictionary {
    pub fn clear(&mut self) {
        *self = Self::default();
    }

    /// Returns the value's number, unless it is too long.
    pub fn add(&mut self, (tag, content): Cell<'_>) -> Option<u32> {
        (content.len() <= LONGEST).then(|| {
            self.starts.push(self.cells.len() as u32);
            self.cells.extend([tag, content.len() as u8]);
            self.cells.extend(content);
            self.starts.len() as u32 - 1
        })
    }

    pub fn get(&self, number: u32) -> Option<Cell<'_>> {
        first_cell(&self.cells[*self.starts.get(number as usize)? as usize..])
    }
}

fn first_cell(cells: &[u8]) -> Option<Cell<'_>> {
    let (&[tag, length], rest) = cells.split_first_chunk()?;
    Some((tag, rest.get(..length.into())?))
}

impl Dictionaries {
    /// Those of a block with so many columns. Any others are forgotten.
    pub(super) fn of_columns(&mut self, count: usize) -> &mut [Dictionary] {
        self.0.resize_with(count, Dictionary::default);
        &mut self.0
    }

    pub(super) fn of(&mut self, column: usize) -> &mut Dictionary {
        &mut self.0[column]
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|it| it.cells.len()).sum()
    }

    pub(super) fn are_bounded(&self) -> bool {
        self.bytes() <= MAX_BYTES
    }

    /// Stores what has changed, so that an import can resume in the middle of a run.
    pub fn save(&mut self, connection: &Connection, run: usize) -> Result<()> {
        let delete = "DELETE FROM circlestore__dictionaries WHERE run = ? AND place = ?";
        let insert = "INSERT INTO circlestore__dictionaries VALUES (?, ?, ?)";
        for (place, it) in (0_i64..).zip(&mut self.0) {
            if it.saved == 0 {
                connection
                    .prepare_cached(delete)?
                    .execute((run as i64, place))?;
            }
            if it.saved < it.cells.len() {
                let row = (run as i64, place, &it.cells[it.saved..]);
                connection.prepare_cached(insert)?.execute(row)?;
                it.saved = it.cells.len();
            }
        }
        let others = "DELETE FROM circlestore__dictionaries WHERE run = ? AND place >= ?";
        connection
            .prepare_cached(others)?
            .execute((run as i64, self.0.len() as i64))?;
        Ok(())
    }

    pub fn restore(connection: &Connection, run: usize) -> Result<Self> {
        const DAMAGED: Error = Error::Damaged("record of an import");
        let select = "SELECT place, cells FROM circlestore__dictionaries WHERE run = ? ORDER BY place, rowid";
        let (mut select, mut all) = (connection.prepare_cached(select)?, Self::default());
        for row in select.query_map([run as i64], |row| row.try_into())? {
            let (place, cells): (u16, Vec<u8>) = row?;
            let (place, mut rest) = (usize::from(place), &cells[..]);
            let dictionary = &mut all.of_columns(place + 1)[place];
            while !rest.is_empty() {
                let cell = first_cell(rest).ok_or(DAMAGED)?;
                dictionary.add(cell).ok_or(DAMAGED)?;
                rest = &rest[2 + cell.1.len()..];
            }
            dictionary.saved = dictionary.cells.len();
        }
        Ok(all)
    }

    pub fn forget_saved(connection: &Connection) -> Result<()> {
        // With no condition, SQLite would write a page even if there are none.
        crate::state::run(
            connection,
            "DELETE FROM circlestore__dictionaries WHERE run >= 0",
        )
    }
}
