//! What writes have deleted, kept so that a mistake can be undone.
//!
//! The fold files a [`Record`] for each row that a write deletes and each reference that it nulls. Records are
//! state, like conflicts: they are in the audience's digest and checkpoints. So an undo can name them, and every
//! reader knows whether they have been used. They last until a write in the log [forgets](forgetting) them.
//!
//! Rows that were set aside are not here, since conflicts keep those. Nor are rows that were moved.
//!
//! | module | what it knows |
//! | --- | --- |
//! | `content` | what a record holds, and the change that reverses it |
//! | `archives` | the list of archives, and the retired rows that are in none yet |
//! | `archive_copies` | the files of new archives |
//! | `missed` | deletes of rows that were already set aside |
//! | `identities` | the rows that conflicts mean |
//! | `rekeyed` | which rows a part gives other keys |
//! | `basis` | conflicts whose keys are older than their position |
//! | `superseding` | nulled references that a later write has cleared |
//! | `erasing` | what a migration's drops do to records |
//! | `forgetting` | the end of the retention |
//! | `carrying` | records in checkpoints |
//! | `legacy` | deletes from before format 7, whose records are no state, and the keys that rows left in format 8 |
//! | `spelled_out` | what keeps those from being undone twice |

mod archive_copies;
pub(crate) mod archives;
pub(crate) mod basis;
pub(crate) mod carrying;
pub(crate) mod content;
mod erasing;
pub(crate) mod forgetting;
mod identities;
pub(crate) mod legacy;
pub(crate) mod missed;
mod rekeyed;
pub(crate) mod spelled_out;
pub(crate) mod superseding;

use std::{collections::BTreeSet, ops::Range};

use circlestore_protocol::{Audience, Position, WriteId};
use rusqlite::Connection;

pub(crate) use self::content::{Deleted, Kind};
use super::{conflicts::Origin, digest::Sum, position_at, sql, tables::Tables};
use crate::{Error, Result, Value, schema::Table, value::pack};

/// The two are apart so that the purge of a circle need not write the store's again.
pub(crate) const OF_THE_STORE: &str = "circlestore__store_deletions";
pub(crate) const OF_CIRCLES: &str = "circlestore__circle_deletions";

const DAMAGED: Error = Error::Damaged("record of deleted rows");
/// Every ordinal that a record can have.
pub(crate) const ALL: Range<u32> = 0..u32::MAX;
/// What [`Record::read`] takes, and the order in which a checkpoint has them.
const COLUMNS: &str =
    "position, ordinal, write, author, noted_at, table_name, change, content, kept_from, is_state";

fn table_for(audience: Audience) -> &'static str {
    match audience {
        Audience::Store => OF_THE_STORE,
        Audience::Circle(_) => OF_CIRCLES,
    }
}

/// One thing that a write has taken away.
#[derive(Debug, Clone)]
pub(crate) struct Record {
    pub(crate) audience: Audience,
    pub(crate) origin: Origin,
    /// A write's records in an audience are numbered from 0. None goes before the others do.
    pub(crate) ordinal: u32,
    pub(crate) kind: Kind,
    /// False for a delete from [before format 7](legacy).
    pub(crate) is_state: bool,
    /// The position from which the retention counts.
    kept_from: Position,
    /// When this device, or a checkpoint's publisher, read that position. It is in no digest.
    noted_at: i64,
    table_name: String,
    /// A [`Deleted`], or the JSON that an earlier library has kept.
    content: Value,
}

impl Record {
    fn read(audience: Audience, row: &rusqlite::Row<'_>) -> Result<Self> {
        let text = |index: usize| -> Result<&str> { row.get_ref(index)?.as_str().or(Err(DAMAGED)) };
        Ok(Self {
            audience,
            origin: Origin {
                position: position_at(row, 0)?,
                write: text(2)?.parse().or(Err(DAMAGED))?,
                author: text(3)?.parse().or(Err(DAMAGED))?,
            },
            ordinal: row.get(1)?,
            noted_at: row.get(4)?,
            table_name: row.get(5)?,
            kind: Kind::named(text(6)?).ok_or(DAMAGED)?,
            content: Value::from_sql(row.get_ref(7)?).ok_or(DAMAGED)?,
            kept_from: position_at(row, 8)?,
            is_state: row.get(9)?,
        })
    }

    /// Whether it is a reference that no writer of its circle could have nulled, so that a delete in the store has.
    pub(crate) fn is_beyond_its_writers(&self, table: &Table) -> bool {
        self.kind == Kind::Update
            && self.audience != Audience::Store
            && table.rules_at(self.origin.position).append
    }

    /// What stands for it in the digest, if it is state.
    pub(crate) fn element(&self) -> Option<Vec<u8>> {
        let Origin {
            position,
            write,
            author,
        } = self.origin;
        let place = (b'd', position, self.ordinal, write, author, self.kept_from);
        let held = (&self.table_name, self.kind.name(), &self.content);
        self.is_state.then(|| pack(Vec::new(), &(place, held)))
    }

    /// It with no content, as a record of this kind. That keeps its place, so a delta checkpoint can tell of it.
    pub(crate) fn emptied(&self, kind: Kind) -> Self {
        Self {
            kind,
            table_name: String::new(),
            content: Value::Null,
            ..*self
        }
    }

    /// It with other content.
    fn holding(&self, tables: Tables<'_>, kind: Kind, deleted: &Deleted) -> Self {
        let table = &tables.catalog().schema()[deleted.table];
        let (kind, content) = deleted.encode(kind);
        Self {
            kind,
            table_name: table.name_at(deleted.as_of).into_owned(),
            content,
            ..*self
        }
    }

    fn place(&self) -> (String, i64, u32) {
        let position = sql(self.origin.position);
        (self.audience.to_string(), position, self.ordinal)
    }
}

/// Changes one audience's records, and its digest with them.
pub(crate) struct Filing<'a> {
    pub(crate) tables: Tables<'a>,
    pub(crate) audience: Audience,
    pub(crate) digest: &'a mut Sum,
    /// The position whose doing this is. A delta checkpoint that spans it has what is changed here.
    pub(crate) at: Position,
}

impl Filing<'_> {
    /// Files what the write at this position has taken away, after any records that it has.
    pub(crate) fn file(
        &mut self,
        origin: Origin,
        unix_ms: u64,
        deleted: impl IntoIterator<Item = (Kind, Deleted)>,
    ) -> Result<()> {
        self.file_beside(&self.blank_record(origin, unix_ms)?, deleted)
    }

    fn blank_record(&self, origin: Origin, unix_ms: u64) -> Result<Record> {
        let rules = self.tables.rules_at(origin.position)?;
        Ok(Record {
            audience: self.audience,
            origin,
            ordinal: 0,
            kind: Kind::Spent,
            is_state: rules.deleted_rows_are_state,
            kept_from: origin.position,
            noted_at: unix_ms.cast_signed(),
            table_name: String::new(),
            content: Value::Null,
        })
    }

    /// Files more under the write that has this record.
    fn file_beside(
        &mut self,
        like: &Record,
        deleted: impl IntoIterator<Item = (Kind, Deleted)>,
    ) -> Result<()> {
        let first = self.next_ordinal(like.origin.position)?;
        for (ordinal, (kind, deleted)) in (first..u32::MAX).zip(deleted) {
            let record = like.holding(self.tables, kind, &deleted);
            self.insert(&Record { ordinal, ..record })?;
        }
        Ok(())
    }

    fn next_ordinal(&self, position: Position) -> Result<u32> {
        let select = format!(
            "SELECT coalesce(max(ordinal) + 1, 0) FROM {} WHERE audience = +? AND position = +?",
            table_for(self.audience)
        );
        let mut select = self.tables.connection().prepare_cached(&select)?;
        Ok(select.query_one((self.audience.to_string(), sql(position)), |it| it.get(0))?)
    }

    /// No record may have its place.
    fn insert(&mut self, record: &Record) -> Result<()> {
        self.digest.add_deleted(record);
        let insert = format!(
            "INSERT INTO {} (audience, changed, {COLUMNS}) VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
            table_for(self.audience)
        );
        self.tables.connection().prepare_cached(&insert)?.execute((
            self.audience.to_string(),
            sql(self.at),
            sql(record.origin.position),
            record.ordinal,
            record.origin.write.to_string(),
            record.origin.author.to_string(),
            record.noted_at,
            &record.table_name,
            record.kind.name(),
            &record.content,
            sql(record.kept_from),
            record.is_state,
        ))?;
        Ok(())
    }

    fn remove(&mut self, record: &Record) -> Result<()> {
        self.digest.remove_deleted(record);
        let delete = format!(
            "DELETE FROM {} WHERE audience = +? AND position = +? AND ordinal = +?",
            table_for(self.audience)
        );
        (self.tables.connection().prepare_cached(&delete)?).execute(record.place())?;
        Ok(())
    }

    fn replace(&mut self, old: &Record, new: &Record) -> Result<()> {
        self.remove(old)?;
        self.insert(new)
    }

    /// Notes that an undo has used these records.
    pub(crate) fn spend(&mut self, position: Position, ordinals: &Range<u32>) -> Result<()> {
        for record in self.tables.records(self.audience, position, ordinals) {
            let record = record?;
            self.replace(&record, &record.emptied(Kind::Spent))?;
        }
        Ok(())
    }
}

/// Reads records one at a time, so its caller may change them as it goes.
pub(crate) struct Records<'a> {
    connection: &'a Connection,
    audience: Audience,
    select: String,
    next: (i64, i64),
    last: (i64, i64),
}

impl Records<'_> {
    /// Passes over those of the first position that come before this ordinal.
    pub(crate) fn starting_at(mut self, ordinal: u32) -> Self {
        self.next.1 = ordinal.into();
        self
    }
}

impl Iterator for Records<'_> {
    type Item = Result<Record>;

    fn next(&mut self) -> Option<Self::Item> {
        let (next, last, audience) = (self.next, self.last, self.audience);
        let read = || {
            let mut select = self.connection.prepare_cached(&self.select)?;
            let mut rows = select.query((audience.to_string(), next.0, next.1, last.0, last.1))?;
            (rows.next()?.map(|it| Record::read(audience, it))).transpose()
        };
        let record = read().transpose()?;
        self.next = match &record {
            Ok(it) => (sql(it.origin.position), i64::from(it.ordinal) + 1),
            Err(_) => (last.0, last.1 + 1),
        };
        Some(record)
    }
}

impl<'a> Tables<'a> {
    /// The audience's records at a position that have these ordinals, in order.
    pub(crate) fn records(
        &self,
        audience: Audience,
        position: Position,
        ordinals: &Range<u32>,
    ) -> Records<'a> {
        let position = sql(position);
        Records {
            next: (position, ordinals.start.into()),
            last: (position, i64::from(ordinals.end) - 1),
            ..self.records_where(audience, "TRUE")
        }
    }

    /// Those of them that an undo can name: they are state, and no undo has used them, not even an undecided one.
    pub(crate) fn free_records(
        &self,
        audience: Audience,
        position: Position,
        ordinals: &Range<u32>,
    ) -> Records<'a> {
        let free = "is_state AND NOT is_undoing AND change NOT IN ('spent', 'expired', 'forgotten', 'vacated', 'basis', 'identities', 'copy')";
        Records {
            select: self.records_where(audience, free).select,
            ..self.records(audience, position, ordinals)
        }
    }

    /// Those at a position that meet an SQL condition, and that no undecided write of this device has used.
    pub(crate) fn unused_records(
        &self,
        audience: Audience,
        position: Position,
        condition: &str,
    ) -> Records<'a> {
        self.records_at(
            audience,
            position,
            &format!("NOT is_undoing AND {condition}"),
        )
    }

    /// Those at a position that meet an SQL condition.
    pub(crate) fn records_at(
        &self,
        audience: Audience,
        position: Position,
        condition: &str,
    ) -> Records<'a> {
        Records {
            next: (sql(position), 0),
            last: (sql(position), u32::MAX.into()),
            ..self.records_where(audience, condition)
        }
    }

    /// All the audience's records that meet an SQL condition, in order.
    pub(crate) fn records_where(&self, audience: Audience, condition: &str) -> Records<'a> {
        let select = format!(
            "SELECT {COLUMNS} FROM {} WHERE audience = +? AND (position, ordinal) >= (?, ?) \
             AND (position, ordinal) <= (?, ?) AND ({condition}) ORDER BY position, ordinal LIMIT 1",
            table_for(audience)
        );
        Records {
            connection: self.connection(),
            audience,
            select,
            next: (0, 0),
            last: (i64::MAX, u32::MAX.into()),
        }
    }

    /// Marks records as used by an undecided write, or as free again. That is no part of the state.
    pub(crate) fn set_undoing(
        &self,
        audience: Audience,
        (position, ordinals): (Position, &Range<u32>),
        is_undoing: bool,
    ) -> Result<()> {
        let update = format!(
            "UPDATE {} SET is_undoing = ? WHERE audience = +? AND position = +? AND ordinal >= ? AND ordinal < ?",
            table_for(audience)
        );
        self.connection().prepare_cached(&update)?.execute((
            is_undoing,
            audience.to_string(),
            sql(position),
            ordinals.start,
            ordinals.end,
        ))?;
        Ok(())
    }

    /// The circles that have any record.
    pub(crate) fn circles_with_records(&self) -> Result<Vec<Audience>> {
        let select = format!("SELECT DISTINCT audience FROM {OF_CIRCLES} WHERE ordinal = 0");
        let mut select = self.connection().prepare_cached(&select)?;
        let audiences = select.query_and_then([], |row| audience_at(row, 0))?;
        audiences.collect()
    }
}

fn audience_at(row: &rusqlite::Row<'_>, index: usize) -> Result<Audience> {
    row.get::<_, String>(index)?.parse().or(Err(DAMAGED))
}

/// Where the first write with this id has records or has set rows aside, and in which audiences.
pub(crate) fn find(
    connection: &Connection,
    write: WriteId,
) -> Result<Option<(Position, BTreeSet<Audience>)>> {
    let mut select = connection.prepare_cached(&format!(
        "SELECT position, audience FROM {OF_THE_STORE} WHERE ordinal = 0 AND write = +?1
         UNION SELECT position, audience FROM {OF_CIRCLES} WHERE ordinal = 0 AND write = +?1
         UNION SELECT position, audience FROM circlestore_conflicts WHERE write = +?1 AND error = 'ParentDeleted'
         ORDER BY position",
    ))?;
    let read = |row: &rusqlite::Row<'_>| Ok((position_at(row, 0)?, audience_at(row, 1)?));
    let found = select.query_and_then([write.to_string()], read)?;
    let found: Vec<(Position, Audience)> = found.collect::<Result<_>>()?;
    Ok(found.first().map(|&(first, _)| {
        let at_first = found.iter().filter(|(position, _)| *position == first);
        (first, at_first.map(|it| it.1).collect())
    }))
}

/// The circles in which a write with this id has records or has set rows aside.
pub(crate) fn circles_reached_by(
    connection: &Connection,
    write: WriteId,
) -> Result<BTreeSet<Audience>> {
    let mut select = connection.prepare_cached(&format!(
        "SELECT audience FROM {OF_CIRCLES} WHERE ordinal = 0 AND write = +?1
         UNION SELECT audience FROM circlestore_conflicts WHERE write = +?1 AND error = 'ParentDeleted' AND audience <> 'store'",
    ))?;
    select
        .query_and_then([write.to_string()], |row| audience_at(row, 0))?
        .collect()
}

/// Whether this circle is one of them.
pub(crate) fn has_reached(
    connection: &Connection,
    circle: Audience,
    write: WriteId,
) -> Result<bool> {
    let mut select = connection.prepare_cached(&format!(
        "SELECT 1 FROM {OF_CIRCLES} WHERE ordinal = 0 AND write = +?1 AND audience = +?2
         UNION ALL SELECT 1 FROM circlestore_conflicts WHERE write = +?1 AND audience = +?2 AND error = 'ParentDeleted'",
    ))?;
    Ok(select.exists((write.to_string(), circle.to_string()))?)
}
