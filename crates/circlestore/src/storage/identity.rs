//! A device that finds itself to be a copy becomes a new device. This file decides which queued
//! writes go with it.
//!
//! It takes along all those that have no receipt, and its enrolment says which they are. Readers then take such a write,
//! under any of the device's ids, only if it names all that the others have written: see [`OtherCopies`]. So it applies
//! once, whoever else holds it or has signed it. `sync/send/plan/shared_writes.rs` decides how it is sent.
//!
//! Only a write whose receipt a relay may have forgotten is given up here, since another copy may have rejected it. It goes
//! out withdrawn, as `DeviceCopied`: it keeps its content, and cannot apply.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, DeviceId, Identity, MovedWrites, OtherCopies, Position, SequenceProof, WriteId,
    WritesHash,
};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{Database, Item, Sql, outbox};
use crate::Result;

/// The ids that a device has had, and how far it is with taking another.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct IdentityHistory {
    /// Oldest first.
    former: Vec<DeviceId>,
    phase: Phase,
    /// The `seq` of the last item that was queued when a relay turned out to have forgotten some of
    /// the device's receipts.
    unaccounted_through: i64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Settled,
    /// It sends no write. It enrols the new keys, and reads the log under the old ones as far as
    /// that entry.
    Changing(Box<Successor>),
    /// It has the new keys, which were enrolled at this position, and no relay has welcomed them
    /// yet.
    Changed(Position),
}

/// The device that a copy is about to become. It is on disk before any relay hears of it, so a
/// crash loses no step.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Successor {
    seed: [u8; 32],
    id: DeviceId,
    /// Writes with higher sequence numbers were made after the copy had noticed, and belong to the
    /// successor alone.
    last_made: u64,
    moved: Option<MovedWrites>,
}

impl Successor {
    pub fn id(&self) -> DeviceId {
        self.id
    }

    pub fn identity(&self) -> Identity {
        Identity::from_seed(self.seed)
    }

    pub fn moved(&self) -> Option<MovedWrites> {
        self.moved
    }
}

impl std::fmt::Debug for Successor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Successor")
            .field("id", &self.id)
            .finish_non_exhaustive()
    }
}

impl IdentityHistory {
    /// The device's earlier ids, oldest first.
    pub fn former(&self) -> &[DeviceId] {
        &self.former
    }

    /// The id that it joined with, given the one that it has now.
    pub fn first_id(&self, current: DeviceId) -> DeviceId {
        self.former.first().copied().unwrap_or(current)
    }

    pub fn successor(&self) -> Option<&Successor> {
        match &self.phase {
            Phase::Changing(successor) => Some(successor),
            Phase::Settled | Phase::Changed(_) => None,
        }
    }

    /// Where the present id was enrolled, until a relay has listed the entries that it has made
    /// since.
    pub fn unlisted_since(&self) -> Option<Position> {
        match self.phase {
            Phase::Changed(enrolled) => Some(enrolled),
            Phase::Settled | Phase::Changing(_) => None,
        }
    }

    pub fn changed(&mut self, from: DeviceId, enrolled: Position) {
        self.former.push(from);
        self.phase = Phase::Changed(enrolled);
    }

    /// Ends a change that is complete, or gives one up, with its keys, because the device has been
    /// revoked.
    pub fn settle(&mut self) {
        self.phase = Phase::Settled;
    }
}

/// Whether a write that bears this device's signature was certainly not made here.
pub(crate) fn is_by_another_copy(database: &Database, proof: &SequenceProof) -> Result<bool> {
    let sql = "SELECT 1 FROM circlestore__rejected WHERE write_sequence = ? AND id <> ?";
    let row = (proof.write_sequence.cast_signed(), proof.id.to_string());
    Ok(proof.write_sequence > outbox::last_write_sequence(database)
        || database
            .outbox
            .has_another_write_as(proof.write_sequence, proof.id)
        || !database.select(sql, row, |_| Ok(()))?.is_empty())
}

/// The `seq` of the last write that an entry with a forgotten receipt may have been for. A folder that lacks
/// this record counts all that [`IdentityHistory`] does.
const UNACCOUNTED_WRITES: &str = "unaccounted writes";
/// The same for roster changes, with the `seq` of each.
const UNACCOUNTED_CHANGES: &str = "unaccounted changes";

/// Notes that a relay has left some of the device's entries out of its receipts.
///
/// None of those can be for a write that is later than the `latest` in the log. Nor can one be for a write that
/// this copy has not signed, and has made since it parted from the copy that made `other`. Of the roster changes,
/// they can be for those whose `seq` is in `changes`.
pub(crate) fn note_gap_in_receipts(
    database: &mut Database,
    latest: Option<u64>,
    other: Option<&SequenceProof>,
    mut changes: BTreeSet<i64>,
) -> Result<()> {
    let items = database.outbox.items().iter();
    let earlier = items.filter(|it| it.task.is_roster_change() && is_unaccounted(database, it));
    changes.extend(earlier.map(|item| item.seq));
    database.put(UNACCOUNTED_CHANGES, &changes)?;

    let may_be_logged = |(item, sequence): &(&Item, u64)| {
        latest.is_none_or(|latest| *sequence <= latest)
            && !other.is_some_and(|other| is_only_here(database, item, *sequence, other))
    };
    let last = database.outbox.writes().rev().find(may_be_logged);
    let last = last.map_or(0, |(item, _)| item.seq);
    database.put(UNACCOUNTED_WRITES, &last.max(unaccounted_writes(database)?))?;
    if let Some(last) = database.outbox.items().back() {
        database.progress.identity.unaccounted_through = last.seq;
    }
    Ok(())
}

fn unaccounted_writes(database: &Database) -> Result<i64> {
    let all = database.progress.identity.unaccounted_through;
    Ok(database.get(UNACCOUNTED_WRITES)?.unwrap_or(all))
}

/// Whether the log may have this item under an entry whose receipt is forgotten. What cannot be read counts
/// as doubt.
pub(crate) fn is_unaccounted(database: &Database, item: &Item) -> bool {
    item.seq <= database.progress.identity.unaccounted_through
        && match item.write_sequence {
            Some(_) => unaccounted_writes(database).map_or(true, |last| item.seq <= last),
            None => (database.get::<BTreeSet<i64>>(UNACCOUNTED_CHANGES))
                .map_or(true, |it| it.is_none_or(|seqs| seqs.contains(&item.seq))),
        }
}

/// Whether nobody can have signed a queued write under the present id, given a write of another copy's.
fn is_only_here(database: &Database, item: &Item, sequence: u64, other: &SequenceProof) -> bool {
    // Had the other copy held the write, everything that it made afterwards would be later by
    // both measures.
    let was_not_shared = other.write_sequence <= sequence
        || database.time_of_write(other.id) < database.time_of_write(item.id);
    was_not_shared && !item.may_be_signed && item.saved.is_none()
}

/// Remembers the sequence number of a write that this copy will never put in the log.
///
/// Another copy may log a write of its own under that number. If this copy overlooked that, it
/// would send its next writes under the old id, while a third copy that holds them too has
/// noticed, and takes them along.
pub(super) fn note_rejected(connection: &Connection, item: &Item) -> Result<()> {
    let Some(sequence) = item.write_sequence else {
        return Ok(());
    };
    let row = (sequence.cast_signed(), item.id.to_string());
    connection
        .run("REPLACE INTO circlestore__rejected VALUES (?, ?)", row)
        .map(drop)
}

/// Once a write is in the log, no other can follow with a lower sequence number.
pub(super) fn forget_rejected_before(connection: &Connection, sequence: Option<u64>) -> Result<()> {
    let sql = "DELETE FROM circlestore__rejected WHERE write_sequence < ?";
    connection
        .run(sql, [sequence.unwrap_or(0).cast_signed()])
        .map(drop)
}

/// Starts the change.
pub(crate) fn begin_identity_change(database: &mut Database, new: &Identity) {
    let can_move =
        |(item, _): &(&Item, u64)| item.saved.is_none() && !outbox::is_passed(database, item);
    let moving: Vec<_> = database
        .outbox
        .writes()
        .rev()
        .take_while(can_move)
        .map(|(item, it)| (it, item.id))
        .collect();
    let moved = moving
        .last()
        .zip(moving.first())
        .map(|(&first, &last)| MovedWrites { first, last });
    let successor = Successor {
        seed: *new.seed(),
        id: new.id(),
        last_made: outbox::last_write_sequence(database),
        moved,
    };
    database.progress.identity.phase = Phase::Changing(successor.into());
}

/// Whether a run of writes that some copy took along may include this queued one.
pub(crate) fn may_hold(
    database: &Database,
    moved: &MovedWrites,
    id: WriteId,
    sequence: u64,
) -> bool {
    let MovedWrites { first, last } = *moved;
    let time = |id| database.time_of_write(id);
    (first.0..=last.0).contains(&sequence)
        && (time(first.1)..=time(last.1)).contains(&time(id))
        && !database.outbox.has_another_write_as(first.0, first.1)
}

/// The queued writes that must not apply under the successor's id.
pub(crate) fn doubtful_writes(database: &Database, successor: &Successor) -> Vec<WriteId> {
    let is_doubtful = |(item, sequence): &(&Item, u64)| {
        let is_moved =
            (successor.moved).is_some_and(|it| may_hold(database, &it, item.id, *sequence));
        item.saved.is_none()
            && *sequence <= successor.last_made
            && (!is_moved || is_unaccounted(database, item))
    };
    database
        .outbox
        .writes()
        .filter(is_doubtful)
        .map(|(item, _)| item.id)
        .collect()
}

/// The hash of each other copy's writes to an audience.
pub(crate) fn hashes_of(
    database: &Database,
    others: &OtherCopies,
    audience: Audience,
) -> Result<Vec<WritesHash>> {
    let sequences = database.rows.sequences();
    let hash = |author: &Position| Ok(sequences.sequence_numbers(audience, *author)?.writes_hash);
    others.enrolments().iter().map(hash).collect()
}
