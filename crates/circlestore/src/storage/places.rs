//! Where in the log each of this device's finished writes is, so that it can tell which of them a reset reaches,
//! or a resume has dropped.
//!
//! The places of consecutive items share a record, which is small since each verdict writes it again.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position, WriteId};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{Item, Sql, parsed};
use crate::Result;

/// Starts the name of each record. Its number follows.
const RECORD: &str = "places of finished writes ";
const ITEMS_IN_A_RECORD: i64 = 32;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct FinishedPlace {
    seq: i64,
    position: Position,
    audiences: Vec<Audience>,
    /// Those of them in which a reset has put its verdict in question.
    reopened: Vec<Audience>,
}

fn record_of(seq: i64) -> String {
    format!("{RECORD}{}", seq.div_euclid(ITEMS_IN_A_RECORD))
}

/// The records of places.
pub(crate) struct Places<'a>(pub &'a Connection);

impl Places<'_> {
    /// The item is leaving the queue.
    pub(super) fn note(&self, item: &Item) -> Result<()> {
        let audiences = Vec::from_iter(item.task.written());
        let Some(position) = item.saved.filter(|_| !audiences.is_empty()) else {
            return Ok(());
        };
        let place = FinishedPlace {
            seq: item.seq,
            position,
            audiences,
            reopened: Vec::new(),
        };
        self.edit(&record_of(item.seq), |places| places.push(place))
    }

    /// Drops the places of the items that are gone, in the record that has this one's.
    pub(super) fn prune(&self, seq: i64) -> Result<()> {
        let first = seq - seq.rem_euclid(ITEMS_IN_A_RECORD);
        let sql = "SELECT seq FROM circlestore__finished WHERE seq >= ? AND seq < ?";
        let kept: Vec<i64> =
            (self.0).select(sql, [first, first + ITEMS_IN_A_RECORD], |row| row.get(0))?;
        self.edit(&record_of(seq), |places| {
            places.retain(|it| kept.contains(&it.seq));
        })
    }

    /// The same, for items that go one by one in their order. It waits for a record's last.
    pub(super) fn prune_in_turn(&self, seq: i64) -> Result<()> {
        match (seq + 1) % ITEMS_IN_A_RECORD {
            0 => self.prune(seq),
            _ => Ok(()),
        }
    }

    /// Puts the verdicts on the audience's writes from `since` on in question.
    pub fn reopen(&self, audience: Audience, since: Position) -> Result<()> {
        self.edit_each(|it| {
            if it.position >= since
                && it.audiences.contains(&audience)
                && !it.reopened.contains(&audience)
            {
                it.reopened.push(audience);
            }
        })
    }

    /// The write has been decided again, so its verdict is no longer in question.
    pub(super) fn close(&self, id: WriteId) -> Result<()> {
        let sql = "SELECT seq FROM circlestore__finished WHERE id = ?";
        for seq in (self.0).select(sql, [id.to_string()], |row| row.get(0))? {
            self.edit(&record_of(seq), |places| {
                let own = places.iter_mut().filter(|it| it.seq == seq);
                own.for_each(|it| it.reopened.clear());
            })?;
        }
        Ok(())
    }

    /// The writes up to `through` whose verdicts were in question in the audience. They no longer are.
    pub fn take_reopened(
        &self,
        audience: Audience,
        through: Position,
    ) -> Result<Vec<(Position, WriteId)>> {
        let (mut places, mut writes) = (Vec::new(), Vec::new());
        self.edit_each(|it| {
            if it.position <= through && it.reopened.contains(&audience) {
                it.reopened.retain(|other| *other != audience);
                places.push((it.position, it.seq));
            }
        })?;
        for (position, seq) in places {
            let sql = "SELECT id FROM circlestore__finished WHERE seq = ?";
            writes.extend((self.0).select(sql, [seq], |row| Ok((position, parsed(row, 0)?)))?);
        }
        Ok(writes)
    }

    /// Where each part of each write is, by the write's `seq`.
    pub fn of_each_write(&self) -> Result<BTreeMap<i64, BTreeMap<Audience, Position>>> {
        let mut writes = BTreeMap::<_, BTreeMap<_, _>>::new();
        self.edit_each(|it| {
            let parts = it.audiences.iter().map(|audience| (*audience, it.position));
            writes.entry(it.seq).or_default().extend(parts);
        })?;
        Ok(writes)
    }

    /// The writes that have a part after this position.
    pub fn writes_after(&self, position: Position) -> Result<Vec<WriteId>> {
        let mut writes = Vec::new();
        for (seq, parts) in self.of_each_write()? {
            if parts.values().any(|it| *it > position) {
                let sql = "SELECT id FROM circlestore__finished WHERE seq = ?";
                writes.extend((self.0).select(sql, [seq], |row| parsed::<WriteId>(row, 0))?);
            }
        }
        Ok(writes)
    }

    /// Forgets the places of a write's parts that the log has lost.
    pub fn forget_parts(&self, seq: i64, is_lost: impl Fn(&Audience) -> bool) -> Result<()> {
        self.edit(&record_of(seq), |places| {
            for place in places.iter_mut().filter(|it| it.seq == seq) {
                place.audiences.retain(|it| !is_lost(it));
                place.reopened.retain(|it| !is_lost(it));
            }
            places.retain(|it| !it.audiences.is_empty());
        })
    }

    /// For a device that leaves its log, where the positions mean other entries.
    pub fn forget(&self) -> Result<()> {
        (self.records()?.iter()).try_for_each(|name| self.0.forget(name))
    }

    fn records(&self) -> Result<Vec<String>> {
        let sql = "SELECT name FROM circlestore__meta WHERE name GLOB ? || '*' ORDER BY rowid";
        self.0.select(sql, [RECORD], |row| row.get(0))
    }

    fn edit_each(&self, mut change: impl FnMut(&mut FinishedPlace)) -> Result<()> {
        let records = self.records()?;
        (records.iter())
            .try_for_each(|name| self.edit(name, |it| it.iter_mut().for_each(&mut change)))
    }

    fn edit(&self, name: &str, change: impl FnOnce(&mut Vec<FinishedPlace>)) -> Result<()> {
        let before: Vec<FinishedPlace> = self.0.get(name)?.unwrap_or_default();
        let mut places = before.clone();
        change(&mut places);
        match places {
            _ if places == before => Ok(()),
            _ if places.is_empty() => self.0.forget(name),
            _ => self.0.put(name, &places),
        }
    }
}
