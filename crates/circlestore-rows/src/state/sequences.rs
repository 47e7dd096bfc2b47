//! Each author's [`SequenceNumbers`] in each audience. Checkpoints carry them, so that a device
//! which has loaded one still knows a write that a relay repeats.
//!
//! They are no part of the digest, which would cost every write two more hashes. A relay states
//! theirs instead. It cannot state the times that are kept beside them, which it is not shown.

use std::{
    cell::RefCell,
    collections::{BTreeMap, btree_map::Entry},
};

use circlestore_protocol::{
    Audience, AuthorSequences, CircleId, GivenBack, Position, SequenceNumbers, WritesHash,
};
use rusqlite::{Connection, OptionalExtension, Row};

use super::{position_at, sql};
use crate::Result;

/// When a write was made, in the ticks of its device's clock. The default is for an entry that
/// cannot apply.
#[derive(Debug, Clone, Copy, Default)]
pub struct MadeAt {
    /// The time in its id.
    pub time: u64,
    /// Whether this device knows that it has no write with that id in its outbox.
    pub is_not_queued: bool,
}

impl MadeAt {
    /// The time, and the same again unless the write is known not to be in the outbox.
    fn times(self) -> [i64; 2] {
        let time = i64::try_from(self.time).unwrap_or(i64::MAX);
        [time, if self.is_not_queued { 0 } else { time }]
    }
}

/// A longer transaction saves its counts more than once.
const MOST_UNSAVED: usize = 4_096;

/// The writes that the open transaction has counted, and has yet to store. An author's run of writes
/// then costs one read and one write of her row.
#[derive(Default)]
pub(crate) struct UnsavedCounts(RefCell<BTreeMap<(Audience, Position), Count>>);

struct Count {
    numbers: SequenceNumbers,
    times: [i64; 2],
    through: Position,
    spanned: Position,
}

/// Each author's latest sequence numbers and count of writes, in each audience.
pub struct Sequences<'a> {
    connection: &'a Connection,
    unsaved: &'a UnsavedCounts,
}

impl<'a> Sequences<'a> {
    pub(crate) fn new(connection: &'a Connection, unsaved: &'a UnsavedCounts) -> Self {
        Self {
            connection,
            unsaved,
        }
    }

    /// Brings the table up to date. It must come before any statement on that, and before a savepoint under which one runs.
    pub(crate) fn save(&self) -> Result<()> {
        let mut unsaved = self.unsaved.0.borrow_mut();
        for (&(audience, author), count) in unsaved.iter() {
            self.store(audience, author, count)?;
        }
        unsaved.clear();
        Ok(())
    }

    fn prepare(&self, sql: &str) -> Result<rusqlite::CachedStatement<'a>> {
        self.save()?;
        Ok(self.connection.prepare_cached(sql)?)
    }

    /// Notes the write at `position`, by the author that enrolled at `author`. False, and nothing
    /// changes, if it does not [follow](SequenceNumbers::advance) the author's last in the
    /// audience.
    pub fn count_write(
        &self,
        audience: Audience,
        author: Position,
        write: SequenceNumbers,
        made: MadeAt,
        position: Position,
    ) -> Result<bool> {
        let Ok(numbers) = self.sequence_numbers(audience, author)?.advance(write) else {
            return Ok(false);
        };
        if self.unsaved.0.borrow().len() >= MOST_UNSAVED {
            self.save()?;
        }
        let mut count = Count {
            numbers,
            times: made.times(),
            through: position,
            spanned: Position::START,
        };
        match self.unsaved.0.borrow_mut().entry((audience, author)) {
            Entry::Vacant(first) => _ = first.insert(count),
            Entry::Occupied(mut earlier) => {
                count.times = [0, 1].map(|it| count.times[it].max(earlier.get().times[it]));
                count.spanned = earlier.get().spanned;
                earlier.insert(count);
            }
        }
        Ok(true)
    }

    /// Notes that the write which a circle has just [counted](Self::count_write) has a part in the store too.
    pub fn note_spanning(&self, circle: CircleId, author: Position) {
        if let Some(count) = self
            .unsaved
            .0
            .borrow_mut()
            .get_mut(&(circle.into(), author))
        {
            count.spanned = count.through;
        }
    }

    /// Whether a circle has a part of one of the store's writes after `cut`.
    ///
    /// A checkpoint or a folder from before format 7 does not say where an author's last such write is. Its own
    /// position stands in, and counts if she has written to the store since.
    pub fn spans_store_after(&self, circle: CircleId, cut: Position) -> Result<bool> {
        let mut select = self.prepare(
            "SELECT 1 FROM circlestore__numbers AS circle JOIN circlestore__numbers AS store USING (author) \
             WHERE circle.audience = ?1 AND circle.spanned > ?3 AND store.audience = ?2 AND store.position > ?3",
        )?;
        Ok(select.exists((circle.to_string(), Audience::Store.to_string(), sql(cut)))?)
    }

    /// Notes that the write at `position` brings writes of an author back. False, and nothing changes,
    /// if the audience has had that write.
    pub fn take_back(
        &self,
        audience: Audience,
        author: Position,
        given: GivenBack,
        made: MadeAt,
        position: Position,
    ) -> Result<bool> {
        let Ok(next) = self.sequence_numbers(audience, author)?.take_back(given) else {
            return Ok(false);
        };
        self.set_sequence_numbers(audience, author, next, made.times(), [position; 2])
            .map(|()| true)
    }

    /// Whether the audience may have had, from the author, a write that is in this device's outbox.
    ///
    /// It has not if each of the author's writes has a lower sequence number, or was either made
    /// earlier or compared with the outbox. Those in a checkpoint were not compared.
    pub fn may_have(
        &self,
        audience: Audience,
        author: Position,
        write_sequence: u64,
        time: u64,
    ) -> Result<bool> {
        let mut select = self.prepare(
            "SELECT 1 FROM circlestore__numbers \
             WHERE audience = ? AND author = ? AND write_sequence >= ? AND made_unchecked >= ?",
        )?;
        let (sequence, time) = (write_sequence.cast_signed(), time.cast_signed());
        Ok(select.exists((audience.to_string(), sql(author), sequence, time))?)
    }

    /// The time up to which the author's writes [may be in the outbox](Self::may_have).
    pub fn unchecked_time(&self, audience: Audience, author: Position) -> Result<u64> {
        let mut select = self.prepare(
            "SELECT made_unchecked FROM circlestore__numbers WHERE audience = ? AND author = ?",
        )?;
        let found = select.query_row((audience.to_string(), sql(author)), |row| row.get(0));
        Ok(found.optional()?.map_or(0, i64::cast_unsigned))
    }

    /// Replaces [that time](Self::unchecked_time), once a checkpoint's writes have been compared with the outbox after all.
    pub fn set_unchecked_time(
        &self,
        audience: Audience,
        author: Position,
        time: u64,
    ) -> Result<()> {
        let mut update = self.prepare(
            "UPDATE circlestore__numbers SET made_unchecked = ? WHERE audience = ? AND author = ?",
        )?;
        update.execute((time.cast_signed(), audience.to_string(), sql(author)))?;
        Ok(())
    }

    /// When the latest of the author's writes in the audience was made, in the ticks of its device's clock. That may be
    /// the word of a checkpoint's publisher.
    pub fn latest_write_time(&self, audience: Audience, author: Position) -> Result<u64> {
        let mut select = self
            .prepare("SELECT made FROM circlestore__numbers WHERE audience = ? AND author = ?")?;
        let found = select.query_row((audience.to_string(), sql(author)), |row| row.get(0));
        Ok(found.optional()?.map_or(0, i64::cast_unsigned))
    }

    /// What the audience has had from the author.
    pub fn sequence_numbers(
        &self,
        audience: Audience,
        author: Position,
    ) -> Result<SequenceNumbers> {
        if let Some(count) = self.unsaved.0.borrow().get(&(audience, author)) {
            return Ok(count.numbers);
        }
        let select = "SELECT number, write_sequence, writes, writes_hash FROM circlestore__numbers WHERE audience = ? AND author = ?";
        let mut select = self.connection.prepare_cached(select)?;
        Ok(select
            .query_row((audience.to_string(), sql(author)), read_numbers)
            .optional()?
            .unwrap_or_default())
    }

    /// The authors whose latest write with changes may be after `position`, each with a position that it is not after.
    pub fn authors_after(
        &self,
        audience: Audience,
        position: Position,
    ) -> Result<Vec<(Position, Position)>> {
        let select = "SELECT author, position FROM circlestore__numbers WHERE audience = ? AND position > ? AND writes > 0";
        let mut select = self.prepare(select)?;
        let read = |row: &Row<'_>| Ok((position_at(row, 0)?, position_at(row, 1)?));
        let authors = select.query_map((audience.to_string(), sql(position)), read)?;
        Ok(authors.collect::<Result<_, _>>()?)
    }

    /// Those of all the audience's authors.
    pub fn author_sequences(&self, audience: Audience) -> Result<AuthorSequences> {
        let select = "SELECT number, write_sequence, writes, writes_hash, author FROM circlestore__numbers WHERE audience = ?";
        let mut select = self.prepare(select)?;
        let read = |row: &Row<'_>| Ok((position_at(row, 4)?, read_numbers(row)?));
        Ok(select
            .query_map([audience.to_string()], read)?
            .collect::<Result<_, _>>()?)
    }

    /// Stores an author's numbers as they are at `through`, with no check. The times and `spanned` only rise.
    pub(crate) fn set_sequence_numbers(
        &self,
        audience: Audience,
        author: Position,
        numbers: SequenceNumbers,
        times: [i64; 2],
        [through, spanned]: [Position; 2],
    ) -> Result<()> {
        self.save()?;
        self.store(
            audience,
            author,
            &Count {
                numbers,
                times,
                through,
                spanned,
            },
        )
    }

    fn store(&self, audience: Audience, author: Position, count: &Count) -> Result<()> {
        let Count {
            numbers,
            times: [made, made_unchecked],
            through,
            spanned,
        } = *count;
        let mut upsert = self.connection.prepare_cached(
            "INSERT INTO circlestore__numbers VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10) \
             ON CONFLICT DO UPDATE SET number = ?3, write_sequence = ?4, writes = ?5, writes_hash = ?6, \
             made = max(made, ?7), made_unchecked = max(made_unchecked, ?8), position = ?9, spanned = max(spanned, ?10)",
        )?;
        upsert.execute((
            audience.to_string(),
            sql(author),
            numbers.entry.cast_signed(),
            numbers.write.cast_signed(),
            numbers.write_count.cast_signed(),
            i64::from_le_bytes(numbers.writes_hash.0),
            made,
            made_unchecked,
            sql(through),
            sql(spanned),
        ))?;
        Ok(())
    }
}

fn read_numbers(row: &Row<'_>) -> rusqlite::Result<SequenceNumbers> {
    let unsigned = |column| row.get(column).map(i64::cast_unsigned);
    Ok(SequenceNumbers {
        entry: unsigned(0)?,
        write: unsigned(1)?,
        write_count: unsigned(2)?,
        writes_hash: WritesHash(unsigned(3)?.to_le_bytes()),
    })
}
