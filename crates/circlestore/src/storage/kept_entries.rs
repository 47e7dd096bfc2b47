//! The signed entries that a device keeps for the store's retention, so that it can give them back to a
//! relay that is restored from an older backup.
//!
//! Roster changes stay for longer while they take little room, since no restated rows can stand in for them.
//!
//! Every device keeps roster changes, its user's writes, and the writes to its circles. A manager also
//! keeps her members' writes to the store, and keepers and admins all of the store's. Only a keeper has room for
//! any number of writes.
//!
//! A device also keeps the latest of the store's other writes, as **context**. Its own may build on them, and
//! must not come back ahead of them. They have room of their own, so a busy store crowds out nothing else.
//!
//! When a device leaves its history for a restored log, what it has kept becomes **owed**.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, AudienceKey, Entry, Epoch, FirstSigned, Position, Sealed, WriteId,
    codec::{decode, encode},
};
use circlestore_rows::{Loss, NumberedWrite};
use rusqlite::{Connection, params_from_iter};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Sql, parsed,
    write_marks::{self, Writer},
};
use crate::Result;

/// A load adds to these in its staging copy, while nothing adds to them in the database in use.
pub(super) const KEPT_WRITES: [&str; 2] = [
    "circlestore__kept_store_writes",
    "circlestore__kept_circle_writes",
];
const KEPT_CHANGES: &str = "circlestore__kept_changes";
const OWED_WRITES: &str = "circlestore__owed_writes";
const OWED_CHANGES: &str = "circlestore__owed_changes";
const FORMER_KEYS: &str = "circlestore__former_keys";
/// The context shares the table of the store's writes. Its count of bytes starts here, and so stays below 0.
const CONTEXT_START: i64 = -(1 << 62);
const CONTEXT_BYTES: i64 = 512 << 10;
/// How many bytes of old entries one transaction forgets at most, so that it stays short.
const FORGOTTEN_AT_ONCE: i64 = 4 << 20;
/// Each table of writes may take this share of the database, or else so many bytes. That is about a week of
/// a caregiver's own writes, and of her circles'.
const ROOM_SHARE: i64 = 32;
const LEAST_ROOM_BYTES: i64 = 512 << 10;
/// The same for the roster changes that are kept beyond the retention.
const LEAST_CHANGES_ROOM_BYTES: i64 = 128 << 10;
/// Entries are forgotten once they are older by this share of the retention, many at a time, so that few
/// commits pay for it.
const GRACE_SHARE: i64 = 64;

/// One audience's part of a write as its author signed it, with the key that opens it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SignedPart {
    pub entry: Entry,
    pub key: [u8; 32],
}

/// A part that can be given back.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeptWrite {
    pub signed: SignedPart,
    /// The sequence number of its author's write before it in the audience. It must come back after that one.
    pub previous: u64,
    /// The positions whose conflicts it resolves, each with its write if that is known. They will have
    /// other positions in a restored log.
    pub resolves: Vec<(Position, Option<WriteId>)>,
    /// Set once it is owed, if it had lost.
    pub loss: Option<Loss>,
}

/// A roster change that can be given back.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeptChange {
    pub first: FirstSigned,
    /// The name in it, as the log had it sealed.
    pub name: Option<(Epoch, Sealed)>,
}

/// Where an owed entry stands among the others. They are given back in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct OwedPlace {
    era: i64,
    position: i64,
}

impl OwedPlace {
    pub const START: Self = Self {
        era: i64::MIN,
        position: 0,
    };

    /// Its position in the log that the device left when it rewound for this time, if it is from that one.
    pub fn position_at(self, rewinds: u32) -> Option<Position> {
        let (log, position) = self.in_lost_log();
        (log == rewinds).then_some(position)
    }

    /// The number of the rewind by which the device left its log, and its position there.
    pub fn in_lost_log(self) -> (u32, Position) {
        let log = u32::try_from(self.era.unsigned_abs()).unwrap_or(u32::MAX);
        (log, Position(self.position.cast_unsigned()))
    }
}

pub(crate) struct Owed<T> {
    pub place: OwedPlace,
    pub audience: Audience,
    pub kept: T,
}

/// The tables of kept and owed entries, and of former keys.
pub(crate) struct KeptEntries<'a>(&'a Connection);

impl<'a> KeptEntries<'a> {
    pub(super) fn of(connection: &'a Connection) -> Self {
        Self(connection)
    }

    pub fn keep_write(
        &self,
        audience: Audience,
        position: Position,
        unix_ms: u64,
        write: &KeptWrite,
    ) -> Result<()> {
        let table = KEPT_WRITES[usize::from(audience != Audience::Store)];
        self.keep(table, (audience, position, unix_ms), write)
    }

    /// Keeps a write to the store as context, in the place of the oldest.
    pub fn keep_context(&self, position: Position, unix_ms: u64, write: &KeptWrite) -> Result<()> {
        let (table, body) = (KEPT_WRITES[0], encode(write));
        let last = format!("SELECT max(reached) FROM {table} WHERE reached < 0");
        let last: Option<i64> = self.0.select(&last, [], |row| row.get(0))?.pop().flatten();
        let (last, step) = (last.unwrap_or(CONTEXT_START), CONTEXT_BYTES / 8);
        let reached = last + body.len() as i64;
        // Many go at a time, so that few commits pay for this.
        if reached / step != last / step {
            let delete = format!("DELETE FROM {table} WHERE reached <= ?");
            self.0.run(&delete, [reached - CONTEXT_BYTES])?;
        }
        let insert = format!("INSERT INTO {table} VALUES (?, 'store', ?, ?, ?)");
        let (position, unix_ms) = (position.0.cast_signed(), unix_ms.cast_signed());
        (self.0.run(&insert, (reached, position, unix_ms, body))).map(drop)
    }

    pub fn keep_change(
        &self,
        audience: Audience,
        position: Position,
        unix_ms: u64,
        change: &KeptChange,
    ) -> Result<()> {
        self.keep(KEPT_CHANGES, (audience, position, unix_ms), change)
    }

    fn keep(
        &self,
        table: &str,
        (audience, position, unix_ms): (Audience, Position, u64),
        body: &impl Serialize,
    ) -> Result<()> {
        let insert = format!(
            "INSERT INTO {table} VALUES ((SELECT coalesce(max(reached), 0) FROM {table} WHERE reached > 0) + length(?4), ?1, ?2, ?3, ?4)"
        );
        let row = (
            audience.to_string(),
            position.0.cast_signed(),
            unix_ms.cast_signed(),
            encode(body),
        );
        self.0.run(&insert, row).map(drop)
    }

    /// The first kept change for which `is_wanted` holds.
    pub fn find_change(
        &self,
        is_wanted: impl Fn(&FirstSigned) -> bool,
    ) -> Result<Option<FirstSigned>> {
        let select = format!("SELECT body FROM {KEPT_CHANGES} WHERE audience = 'store'");
        let changes = self.0.decode_all::<KeptChange>(&select, [])?;
        Ok(changes.into_iter().map(|it| it.first).find(is_wanted))
    }

    /// Whether a part of this write is kept for the audience.
    pub fn has_write(&self, audience: Audience, id: WriteId) -> Result<bool> {
        let table = KEPT_WRITES[usize::from(audience != Audience::Store)];
        let select = format!("SELECT body FROM {table} WHERE audience = ? AND instr(body, ?)");
        let found = self
            .0
            .decode_all::<KeptWrite>(&select, (audience.to_string(), id.0))?;
        Ok(found.iter().any(|it| it.signed.entry.stamp.id == id))
    }

    /// The position after which none of the store's writes has been forgotten, whether or not it was context.
    pub fn store_forgotten_through(&self) -> Result<Position> {
        let table = KEPT_WRITES[0];
        let first = format!(
            "SELECT reached - length(body), position FROM {table} WHERE reached BETWEEN ? AND ? ORDER BY reached LIMIT 1"
        );
        let mut through = Position::START;
        for (start, end) in [(CONTEXT_START, 0), (0, i64::MAX)] {
            let first: Option<(i64, i64)> = self
                .0
                .select(&first, [start, end], |row| row.try_into())?
                .pop();
            if let Some((_, position)) = first.filter(|it| it.0 != start) {
                through = through.max(Position(position.cast_unsigned().saturating_sub(1)));
            }
        }
        Ok(through)
    }

    /// Visits the latest of the store's kept writes after a position, context included, in the log's order.
    pub fn visit_latest_in_store(
        &self,
        after: Position,
        most: usize,
        mut visit: impl FnMut(&KeptWrite) -> Result<()>,
    ) -> Result<()> {
        let table = KEPT_WRITES[0];
        let latest =
            format!("SELECT rowid FROM {table} WHERE position > ? ORDER BY position DESC LIMIT ?");
        let bounds = [after.0.cast_signed(), most as i64];
        let latest: Vec<i64> = self.0.select(&latest, bounds, |row| row.get(0))?;
        let select = format!("SELECT body FROM {table} WHERE rowid = ?");
        for rowid in latest.into_iter().rev() {
            (self.0.decode_all(&select, [rowid])?.iter()).try_for_each(&mut visit)?;
        }
        Ok(())
    }

    /// Where this write is in the log, if a circle's part of it is kept.
    pub fn position_in_circle(&self, id: WriteId) -> Result<Option<Position>> {
        let select = format!(
            "SELECT position, body FROM {} WHERE instr(body, ?)",
            KEPT_WRITES[1]
        );
        let found: Vec<(i64, Vec<u8>)> = self.0.select(&select, [id.0], |row| row.try_into())?;
        for (position, body) in found {
            if decode::<KeptWrite>(&body)?.signed.entry.stamp.id == id {
                return Ok(Some(Position(position.cast_unsigned())));
            }
        }
        Ok(None)
    }

    /// Whether another write with this one's author and sequence number is kept, for any audience.
    pub fn has_twin_of(&self, entry: &Entry) -> Result<bool> {
        let number = |it: &Entry| (it.author, it.write().map(|it| it.write_sequence));
        for table in KEPT_WRITES {
            let select = format!("SELECT body FROM {table} WHERE instr(body, ?)");
            let found = self.0.decode_all::<KeptWrite>(&select, [entry.author.0])?;
            let mut found = found.iter().map(|it| &it.signed.entry);
            if found.any(|it| number(it) == number(entry) && it.stamp.id != entry.stamp.id) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a write that is at `position` now would be among the owed ones if the device had read it before
    /// it rewound for the `rewinds`th time, and is not.
    pub fn had_not_read(
        &self,
        rewinds: u32,
        (audience, position): (Audience, Position),
        id: WriteId,
    ) -> Result<bool> {
        let is_it = |found: &[KeptWrite]| found.iter().any(|it| it.signed.entry.stamp.id == id);
        let nearest = format!(
            "SELECT body FROM {OWED_WRITES} WHERE era = ? AND position <= ? AND audience = ? ORDER BY position DESC LIMIT 1"
        );
        let place = (
            -i64::from(rewinds),
            position.0.cast_signed(),
            audience.to_string(),
        );
        let nearest = self.0.decode_all(&nearest, place)?;
        if nearest.is_empty() || is_it(&nearest) {
            return Ok(false);
        }
        let anywhere =
            format!("SELECT body FROM {OWED_WRITES} WHERE audience = ? AND instr(body, ?)");
        Ok(!is_it(
            &self.0.decode_all(&anywhere, (audience.to_string(), id.0))?,
        ))
    }

    /// Forgets some of the entries that are older than the retention, but for the latest roster changes.
    /// `restates` says in which audiences a write is to leave its [mark](write_marks).
    pub fn forget_old(
        &self,
        unix_ms: u64,
        retention_ms: i64,
        restates: &dyn Fn(Audience) -> bool,
    ) -> Result<()> {
        let now = unix_ms.cast_signed();
        // An entry from a day on which the clock was far ahead must not hold up the others.
        let (oldest, newest) = (now - retention_ms, now + retention_ms);
        let tables = KEPT_WRITES.into_iter().chain([KEPT_CHANGES]);
        for (table, start) in (tables.map(|it| (it, 0))).chain([(KEPT_WRITES[0], CONTEXT_START)]) {
            let first = format!(
                "SELECT rowid, noted_at FROM {table} WHERE rowid > ? ORDER BY rowid LIMIT 1"
            );
            let first = self
                .0
                .select(&first, [start], |row| <(i64, i64)>::try_from(row))?
                .pop();
            let is_due =
                |it: &(i64, i64)| !(oldest - retention_ms / GRACE_SHARE..=newest).contains(&it.1);
            if let Some((rowid, _)) = first.filter(is_due) {
                let through = match table {
                    KEPT_CHANGES => self.excess_of(table, LEAST_CHANGES_ROOM_BYTES)?,
                    _ => Some(i64::MAX),
                };
                let Some(through) = through else { continue };
                let end = through.min(rowid + FORGOTTEN_AT_ONCE);
                let old = "rowid < ? AND noted_at NOT BETWEEN ? AND ?";
                self.forget_where(table, old, &[end, oldest, newest], restates)?;
            }
        }
        Ok(())
    }

    fn forget_where(
        &self,
        table: &str,
        condition: &str,
        values: &[i64],
        restates: &dyn Fn(Audience) -> bool,
    ) -> Result<()> {
        let rows = format!("FROM {table} WHERE {condition}");
        if table != KEPT_CHANGES {
            write_marks::keep(self.0, self.marks_of(&rows, values, restates)?)?;
        }
        (self
            .0
            .run(&format!("DELETE {rows}"), params_from_iter(values)))
        .map(drop)
    }

    fn marks_of(
        &self,
        rows: &str,
        values: &[i64],
        is_wanted: &dyn Fn(Audience) -> bool,
    ) -> Result<Vec<(Writer, NumberedWrite)>> {
        let read = |row: &rusqlite::Row<'_>| {
            let audience = parsed(row, 0)?;
            let body = Some(row.get_ref(1)?.as_blob()?).filter(|_| is_wanted(audience));
            Ok(body.and_then(|it| Some(write_marks::mark_of(audience, &decode(it).ok()?))))
        };
        let select = format!("SELECT audience, body {rows} ORDER BY rowid");
        let marks = self.0.select(&select, params_from_iter(values), read)?;
        Ok(marks.into_iter().flatten().collect())
    }

    /// The marks of all the writes that are kept or have left one, as the device leaves their log.
    pub fn take_marks(&self) -> Result<BTreeMap<Writer, Vec<NumberedWrite>>> {
        let mut marks = write_marks::take_all(self.0)?;
        for table in KEPT_WRITES {
            marks.extend(self.marks_of(&format!("FROM {table}"), &[], &|_| true)?);
        }
        let mut by_writer = BTreeMap::<_, Vec<_>>::new();
        for (writer, write) in marks {
            by_writer.entry(writer).or_default().push(write);
        }
        Ok(by_writer)
    }

    /// Forgets the changes to a roster that are older than the retention, since the device has passed over later
    /// ones. An add or a join must not outlast the removal that followed it.
    pub fn forget_old_changes(
        &self,
        audience: Audience,
        unix_ms: u64,
        retention_ms: i64,
    ) -> Result<()> {
        let delete = format!("DELETE FROM {KEPT_CHANGES} WHERE audience = ? AND noted_at < ?");
        let row = (audience.to_string(), unix_ms.cast_signed() - retention_ms);
        self.0.run(&delete, row).map(drop)
    }

    /// How many bytes had been added to a table with its first row, and with its last. Context does not count.
    fn ends_of(&self, table: &str) -> Result<Option<(i64, i64)>> {
        let select = format!(
            "SELECT (SELECT min(reached) FROM {table} WHERE reached > 0), (SELECT max(reached) FROM {table})"
        );
        let read = |row: &rusqlite::Row<'_>| <(Option<i64>, Option<i64>)>::try_from(row);
        let ends = self.0.select(&select, [], read)?.pop();
        Ok(ends.and_then(|(first, last)| first.zip(last)))
    }

    /// Forgets the oldest writes where they take more than their room. The rows that they made can still
    /// be restated.
    pub fn forget_excess(&self, restates: &dyn Fn(Audience) -> bool) -> Result<()> {
        for table in KEPT_WRITES {
            if let Some(through) = self.excess_of(table, LEAST_ROOM_BYTES)? {
                self.forget_where(table, "reached BETWEEN 0 AND ?", &[through], restates)?;
            }
        }
        Ok(())
    }

    /// If a table takes more than its room, how far its rows should go.
    fn excess_of(&self, table: &str, least_room: i64) -> Result<Option<i64>> {
        let ends = self.ends_of(table)?;
        let Some((first, last)) = ends.filter(|(first, last)| last - first > least_room) else {
            return Ok(None);
        };
        let size = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
        let size: i64 = self
            .0
            .select(size, [], |row| row.get(0))?
            .pop()
            .unwrap_or(0);
        let room = least_room.max((size - (last - first)) / ROOM_SHARE);
        // A little more goes, so that few commits pay for this.
        Ok((last - first > room).then_some(last - room + room / 8))
    }

    /// Erases all that is kept or owed of a circle's writes, with its former keys.
    pub fn forget_circle(&self, circle: Audience) -> Result<()> {
        super::undos::forget_new_in(self.0, circle)?;
        for table in [KEPT_WRITES[1], OWED_WRITES, FORMER_KEYS] {
            self.0.run(
                &format!("DELETE FROM {table} WHERE audience = ?"),
                [circle.to_string()],
            )?;
        }
        Ok(())
    }

    /// Erases everything. Returns the tables that held keys.
    pub fn forget_all(&self) -> Result<Vec<String>> {
        self.forget_owed()?;
        write_marks::take_all(self.0)?;
        self.empty(KEPT_WRITES.into_iter().chain([KEPT_CHANGES]))?;
        Ok(KEPT_WRITES.map(String::from).into())
    }

    /// Erases what is owed, and the former keys.
    pub fn forget_owed(&self) -> Result<()> {
        super::undos::forget_all_new(self.0)?;
        self.empty([OWED_WRITES, OWED_CHANGES, FORMER_KEYS])
    }

    fn empty<'t>(&self, tables: impl IntoIterator<Item = &'t str>) -> Result<()> {
        (tables.into_iter())
            .try_for_each(|it| self.0.run(&format!("DELETE FROM {it}"), []).map(drop))
    }

    /// Makes all that is kept owed, and the keys former ones. `rewinds` counts this time too, and what it
    /// adds goes before what is still owed, which may build on it.
    pub fn owe_all(
        &self,
        rewinds: u32,
        loss_of: impl Fn(Audience, &Entry) -> Result<Option<Loss>>,
    ) -> Result<()> {
        super::undos::forget_all_new(self.0)?;
        let era = -i64::from(rewinds);
        for table in KEPT_WRITES {
            let select = format!("SELECT audience, position, body FROM {table} ORDER BY rowid");
            let mut select = self.0.prepare(&select)?;
            let mut rows = select.query([])?;
            while let Some(row) = rows.next()? {
                let (audience, position): (Audience, i64) = (parsed(row, 0)?, row.get(1)?);
                let mut write: KeptWrite = decode(&row.get::<_, Vec<u8>>(2)?)?;
                write.loss = loss_of(audience, &write.signed.entry)?;
                // A device's own write has taken those conflicts away by the time that it is read back.
                for (position, id) in write.resolves.iter_mut().filter(|it| it.1.is_none()) {
                    let select = format!(
                        "SELECT body FROM {OWED_WRITES} WHERE era = ? AND position = ? LIMIT 1"
                    );
                    let found = self
                        .0
                        .decode_all::<KeptWrite>(&select, (era, position.0.cast_signed()))?;
                    *id = found.first().map(|it| it.signed.entry.stamp.id);
                }
                let row = (era, position, audience.to_string(), encode(&write));
                self.0.run(
                    &format!("INSERT OR IGNORE INTO {OWED_WRITES} VALUES (?, ?, ?, ?)"),
                    row,
                )?;
            }
        }
        let changes = format!(
            "INSERT OR IGNORE INTO {OWED_CHANGES} SELECT ?, position, audience, body FROM {KEPT_CHANGES}"
        );
        self.0.run(&changes, [era])?;
        self.0.run(
            &format!("INSERT OR IGNORE INTO {FORMER_KEYS} SELECT * FROM circlestore__keys"),
            [],
        )?;
        self.empty(KEPT_WRITES.into_iter().chain([KEPT_CHANGES]))
    }

    /// The next owed parts after a place. Those of one write have the same place.
    pub fn owed_writes(&self, after: OwedPlace, limit: usize) -> Result<Vec<Owed<KeptWrite>>> {
        let mut owed: Vec<Owed<KeptWrite>> = self.owed(OWED_WRITES, after, limit)?;
        // The limit may have cut a write in two.
        let last = owed
            .last()
            .map(|it| it.place)
            .filter(|_| owed.len() == limit);
        owed.retain(|it| Some(it.place) != last);
        Ok(owed)
    }

    pub fn owed_changes(&self, after: OwedPlace, limit: usize) -> Result<Vec<Owed<KeptChange>>> {
        self.owed(OWED_CHANGES, after, limit)
    }

    fn owed<T: DeserializeOwned>(
        &self,
        table: &str,
        after: OwedPlace,
        limit: usize,
    ) -> Result<Vec<Owed<T>>> {
        let select = format!(
            "SELECT era, position, audience, body FROM {table} WHERE (era, position) > (?, ?) ORDER BY era, position LIMIT ?"
        );
        let read = |row: &rusqlite::Row<'_>| {
            let place = OwedPlace {
                era: row.get(0)?,
                position: row.get(1)?,
            };
            Ok((place, parsed(row, 2)?, decode(row.get_ref(3)?.as_blob()?)))
        };
        let rows = self
            .0
            .select(&select, (after.era, after.position, limit as i64), read)?;
        (rows.into_iter())
            .map(|(place, audience, kept)| {
                Ok(Owed {
                    place,
                    audience,
                    kept: kept?,
                })
            })
            .collect()
    }

    /// Forgets an owed part, which the log has.
    pub fn settle_write(&self, owed: &Owed<KeptWrite>) -> Result<()> {
        let delete =
            format!("DELETE FROM {OWED_WRITES} WHERE era = ? AND position = ? AND audience = ?");
        let row = (
            owed.place.era,
            owed.place.position,
            owed.audience.to_string(),
        );
        self.0.run(&delete, row).map(drop)
    }

    /// The audiences of which writes or keys are left from before a restart.
    pub fn former_audiences(&self) -> Result<Vec<Audience>> {
        let select = format!("SELECT DISTINCT audience FROM {FORMER_KEYS}");
        self.0.select(&select, [], |row| parsed(row, 0))
    }

    /// The former keys. There can be two for one epoch, from two histories.
    pub fn former_keys(&self) -> Result<Vec<(Audience, Epoch, AudienceKey)>> {
        let read = |row: &rusqlite::Row<'_>| {
            let (audience, epoch) = (parsed(row, 0)?, Epoch(row.get(1)?));
            Ok(AudienceKey::from_slice(row.get_ref(2)?.as_blob()?)
                .map(|key| (audience, epoch, key)))
        };
        let keys = self.0.select(
            &format!("SELECT audience, epoch, key FROM {FORMER_KEYS}"),
            [],
            read,
        )?;
        Ok(keys.into_iter().flatten().collect())
    }
}
