//! A write that is sent again brings back no row that has been deleted since the resume.
//!
//! While its author was away, someone may have typed in the rows that it inserts, which leaves no
//! mark. It then loses as a duplicate.
//! If such a row has been deleted since, readers would let it apply. So its author sends it withdrawn.
//! The deletes that she had read before the loss do not count, although they come back too: she may have built on them.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position, WriteId};
use circlestore_rows::{DeletedKeys, Draft, Loss};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    storage::{Database, Item, Sql, Task, lost_changes, sent_writes},
};

const RECORD: &str = "deletes before the loss";

#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// The last item that may have been in the lost log.
    through: i64,
    /// The first resume that such an item has yet to come after.
    resumed_at: Position,
    /// The writes in the lost log that had deleted something.
    earlier: BTreeSet<WriteId>,
    /// The audiences between which the device's lost writes have moved rows.
    moved: BTreeSet<Audience>,
}

/// The deletes that the device's lost writes must respect.
#[derive(Default)]
pub(in crate::sync) struct LaterDeletes {
    record: Record,
    /// Each audience's, with the position up to which they have been looked up.
    found: Mutex<BTreeMap<Audience, (Position, DeletedKeys)>>,
}

impl LaterDeletes {
    pub fn load(database: &Database) -> Result<Self> {
        let record = database.get(RECORD)?.unwrap_or_default();
        Ok(Self {
            record,
            ..Self::default()
        })
    }

    /// Whether a write may have been in a lost log.
    pub fn bear_on(&self, item: &Item) -> bool {
        item.seq <= self.record.through
    }

    /// The first resume that such a write has yet to come after.
    pub fn resumed_at(&self) -> Position {
        self.record.resumed_at
    }

    /// The audiences between which such writes have moved rows.
    pub fn moved(&self) -> impl Iterator<Item = Audience> {
        self.record.moved.iter().copied()
    }

    /// The parts of such a write that would bring a deleted row back, each with its loss.
    pub fn losses(&self, database: &Database, draft: &Draft) -> Result<Vec<(Audience, Loss)>> {
        let (changes, now) = (
            database.rows().lost_changes(),
            database.progress().data.position,
        );
        let (mut found, mut losses) = (self.found.lock(), Vec::new());
        for (&audience, part) in &draft.parts {
            let (through, deleted) = found.entry(audience).or_default();
            let after = std::mem::replace(through, now).max(self.record.resumed_at);
            if after < now {
                lost_changes::for_each_deleted(
                    database,
                    (audience, after),
                    |write, row| match self.record.earlier.contains(&write) {
                        true => Ok(()),
                        false => Ok(changes.note_deleted(deleted, &row)?),
                    },
                )?;
            }
            if changes.revives(deleted, audience, part) {
                losses.push((audience, Loss::DuplicateKey));
            }
        }
        Ok(losses)
    }

    /// Comes while the rows in view are still those of the lost log.
    pub fn note_loss(
        &mut self,
        database: &Database,
        circles: impl Iterator<Item = Audience>,
        sure: Position,
        resumed_at: Position,
    ) -> Result<()> {
        let mut record = std::mem::take(self).record;
        let outbox = database.outbox();
        let unsigned = (outbox.items().iter()).find(|it| it.task.is_write() && !it.may_be_signed);
        let is_first = !outbox.items().iter().any(|it| it.seq <= record.through);
        if is_first {
            record = Record {
                resumed_at,
                ..Record::default()
            };
        }
        // Its own undecided writes have left no record of their deletes yet.
        record.earlier.extend(
            outbox
                .items()
                .iter()
                .filter(|it| it.may_be_signed)
                .map(|it| it.id),
        );
        record.through = unsigned.map_or(outbox.last_seq(), |it| it.seq - 1);
        record.resumed_at = record.resumed_at.min(resumed_at);
        let sent = sent_writes::in_question(database)?;
        let tasks =
            (sent.iter().map(|it| &it.task)).chain(outbox.items().iter().map(|it| &it.task));
        let written = tasks.filter(|it| it.copies_rows()).map(Task::written);
        (record.moved).extend(written.filter(|it| it.len() > 1).flatten());
        for audience in circles.chain([Audience::Store]) {
            lost_changes::for_each_deleted(database, (audience, sure), |write, _| {
                record.earlier.insert(write);
                Ok(())
            })?;
        }
        database.put(RECORD, &record)?;
        self.record = record;
        Ok(())
    }

    /// Whether that can be so of any write.
    pub fn bear_on_any(&self) -> bool {
        self.record.through > 0
    }
}

/// The planner's cache of lost writes that a later one has moved on from, with the data cursor and the length of the outbox for which they were found.
#[derive(Default)]
pub(in crate::sync) struct Forerunners(pub Mutex<((Position, usize), BTreeSet<i64>)>);
