//! A lost change is made again once: by its author, or by one device that restores it from its list.
//!
//! A restore says whose writes it stands for, and the fold marks the rows that it changes. Whoever comes second catches
//! up before it sends, sees that, and sends its write withdrawn.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, DeviceId, Position};
use circlestore_rows::{Draft, LeftKeys, OpenedPart, Overlap};
use parking_lot::Mutex;

use super::later_deletes::LaterDeletes;
use crate::{
    Result,
    storage::{Database, Item, outbox},
};

/// How much of this device's own restore, which was made at `made_at`, others have done since.
pub(in crate::sync) fn overlap_of_restore(
    database: &Database,
    (device, made_at): (DeviceId, Position),
    (audience, part): (Audience, &OpenedPart),
) -> Result<Overlap> {
    let changes = database.rows().repeated_changes();
    let mut overlap = changes.overlap((audience, made_at), device, part)?;
    // An author's write leaves no mark, so any that has come back may be the same change.
    for lost in part.terms.additions.after_loss.stands_for.iter().flatten() {
        let numbers = (database.rows().sequences()).sequence_numbers(audience, lost.author)?;
        if numbers.write > lost.after {
            overlap = overlap.max(Overlap::Some);
        }
    }
    Ok(overlap)
}

/// The writes that this device may have had in a lost log.
pub(in crate::sync) struct LostWrites<'a> {
    pub database: &'a Database,
    pub loss: &'a LaterDeletes,
    pub device: DeviceId,
    /// Where the device enrolled.
    pub author: Position,
}

/// The [`LostWrites::forerunners`], with the data cursor and the length of the outbox for which they were found.
#[derive(Default)]
pub(in crate::sync) struct Forerunners(Mutex<((Position, usize), BTreeSet<i64>)>);

impl LostWrites<'_> {
    /// How much of such a write others have restored.
    pub fn overlap(&self, item: &Item, draft: &Draft, found: &Forerunners) -> Result<Overlap> {
        let overlap = self.direct_overlap(item, draft)?;
        if overlap != Overlap::None {
            return Ok(overlap);
        }
        let now = (
            self.database.progress().data.position,
            self.database.outbox().items().len(),
        );
        let mut found = found.0.lock();
        if found.0 != now {
            *found = (now, self.forerunners()?);
        }
        Ok(match found.1.contains(&item.seq) {
            true => Overlap::Some,
            false => Overlap::None,
        })
    }

    fn direct_overlap(&self, item: &Item, draft: &Draft) -> Result<Overlap> {
        let (changes, mut overlaps) = (self.database.rows().repeated_changes(), BTreeSet::new());
        for (&audience, part) in &draft.parts {
            overlaps.insert(match self.is_covered(item, audience)? {
                true => changes.overlap((audience, self.loss.resumed_at()), self.device, part)?,
                false => Overlap::None,
            });
        }
        Ok(match overlaps.len() {
            0 | 1 => overlaps.pop_first().unwrap_or(Overlap::None),
            _ => Overlap::Some,
        })
    }

    /// Whether a restoring device had read the write.
    fn is_covered(&self, item: &Item, audience: Audience) -> Result<bool> {
        let write = (self.author, item.write_sequence.unwrap_or(0));
        Ok((self.database.rows().repeated_changes()).covers(audience, write)?)
    }

    /// The writes that insert a row which a later one has moved, or given another key, and which has been restored there.
    /// The later one is withdrawn, so they would leave a second copy in the first place.
    fn forerunners(&self) -> Result<BTreeSet<i64>> {
        let changes = self.database.rows().repeated_changes();
        let (mut left, mut found) = (LeftKeys::default(), BTreeSet::new());
        let items = self.database.outbox().items().iter().rev();
        for item in items.filter(|it| it.task.is_write() && self.loss.bear_on(it)) {
            let mut may_count = !left.is_empty();
            for audience in item.task.written() {
                may_count = may_count || self.is_covered(item, audience)?;
            }
            if !may_count {
                continue;
            }
            let draft = outbox::draft_of(self.database, item)?;
            if (draft.parts.iter()).any(|(audience, part)| changes.fills(&left, *audience, part)) {
                found.insert(item.seq);
            } else if self.direct_overlap(item, &draft)? == Overlap::None {
                continue;
            }
            for (&audience, part) in &draft.parts {
                changes.note_left(&mut left, audience, part);
            }
        }
        Ok(found)
    }
}
