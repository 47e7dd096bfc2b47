//! A reader's checks of [`SequenceNumbers`], by which a relay can neither play a write twice nor
//! turn two around unnoticed.
//!
//! Every audience has its own numbers, which its checkpoints carry. They stop a repeat, by whatever
//! route the audience came. Live writes are also held in order across audiences.

use std::collections::{BTreeMap, btree_map::Entry};

use circlestore_protocol::{
    Audience, Denial, DeviceId, Epoch, Part, Position, SequenceNumbers, VerifiedEntry, Write,
};
use circlestore_rows::MadeAt;

use super::{circumstances::Circumstances, repeats::Repeatable};
use crate::{
    Result, Tampering,
    storage::{Database, IdCipher, Sql},
    sync::state::SyncState,
};

/// Takes a write into an audience, unless that has had it, or a later one of its author's, or may
/// have had it from another copy of its device.
pub(super) fn count_write(
    database: &Database,
    sync_state: &SyncState,
    circumstances: &dyn Circumstances,
    part: &Part,
    position: Position,
    entry: &VerifiedEntry,
) -> Result<()> {
    let made = made_at(database, sync_state, circumstances, entry)?;
    let author = sync_state.rosters.enrolment(entry.author);
    let count = || {
        circumstances.note_numbers(database, sync_state, part.audience, author)?;
        let is_later = database.rows().sequences().count_write(
            part.audience,
            author,
            SequenceNumbers::of(entry),
            entry.sequence_proof().map_or(MadeAt::default(), |_| made),
            position,
        )?;
        circumstances.note_numbers(database, sync_state, part.audience, author)?;
        Ok(is_later)
    };
    let is_later = match Repeatable::of(sync_state, position, entry, part) {
        None => count()?,
        Some(write) => write.count(database, made, count)?,
    };
    if !is_later {
        return Err(Tampering::Entry(position, Denial::OutOfOrder).into());
    }
    if let Some(circle) = part.audience.circle()
        && entry.write().is_some_and(|it| it.in_store)
    {
        database.rows().sequences().note_spanning(circle, author);
    }
    Ok(())
}

fn made_at(
    database: &Database,
    sync_state: &SyncState,
    circumstances: &dyn Circumstances,
    entry: &VerifiedEntry,
) -> Result<MadeAt> {
    let counts =
        |it: &Write| it.excludes_other_copies() || it.returned().is_some_and(|it| !it.withdrawn);
    if !entry.write().is_some_and(counts) {
        return Ok(MadeAt::default());
    }
    let first_id = sync_state.rosters.store().first_id(entry.actor());
    let key = sync_state.keyring.get(Audience::Store, Epoch(0));
    Ok(MadeAt {
        time: key.map_or(u64::MAX, |key| {
            IdCipher::of(key, first_id).time(entry.first_id())
        }),
        // A staging copy's outbox lacks what the app has written since the copy was made.
        is_not_queued: (sync_state.staged.is_none() || !database.rows().is_staging_copy())
            && database.outbox().index_of(entry.first_id()).is_none()
            && !circumstances.may_be_queued_again(database, sync_state, entry)?,
    })
}

/// Each author's last write that was in circles alone, for the authors of one block.
#[derive(Default)]
pub(super) struct LiveOrder(BTreeMap<DeviceId, LastInCircles>);

struct LastInCircles {
    sequence: u64,
    is_saved: bool,
}

impl LiveOrder {
    /// Checks that live changes are later than their author's last in the store, and than the last
    /// that were in circles alone.
    pub fn check(
        &mut self,
        database: &Database,
        sync_state: &SyncState,
        position: Position,
        entry: &VerifiedEntry,
        write: &Write,
    ) -> Result<()> {
        // After a resume an author sends again the parts that a circle lacks, behind her later writes to other audiences.
        if !write.has_sequence() || !sync_state.rosters.resumes(Audience::Store).is_empty() {
            return Ok(());
        }
        let in_circles = match self.0.entry(entry.author) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let sql = "SELECT write_sequence FROM circlestore__authors WHERE device = ?";
                let stored = database
                    .select(sql, [entry.author.0], |row| row.get(0))?
                    .pop();
                new.insert(LastInCircles {
                    sequence: stored.map_or(0, i64::cast_unsigned),
                    is_saved: true,
                })
            }
        };
        let (mut last, next) = (in_circles.sequence, SequenceNumbers::of(entry));
        // A write with a part in the store is compared with the store's numbers when that part is
        // counted.
        if !write.in_store {
            let author = sync_state.rosters.enrolment(entry.author);
            let sequences = database.rows().sequences();
            last = last.max(sequences.sequence_numbers(Audience::Store, author)?.write);
            *in_circles = LastInCircles {
                sequence: next.write,
                is_saved: false,
            };
        }
        Ok(SequenceNumbers::check_write_order(last, next)
            .map_err(|denial| Tampering::Entry(position, denial))?)
    }

    /// Ends the block.
    pub fn save(self, database: &Database) -> Result<()> {
        let sql = "INSERT INTO circlestore__authors VALUES (?1, ?2) ON CONFLICT DO UPDATE SET write_sequence = ?2";
        for (author, last) in self.0.into_iter().filter(|(_, last)| !last.is_saved) {
            database.run(sql, (author.0, last.sequence.cast_signed()))?;
        }
        Ok(())
    }
}
