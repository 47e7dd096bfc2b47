//! Removals, closings and demotions that come back behind the pending writes that were made after them.
//!
//! A write is rejected if its right has lapsed since it was made. A change that is given back gets a new position,
//! so it would count as later than a write whose author had read it, and had read that the lapse was over.

use circlestore_protocol::{Audience, Entry, Position};
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    storage::{Database, Item, Sql, kept_entries::OwedPlace},
};

const RECORD: &str = "lapses";
/// How many owed changes are read from the disk at once.
const AT_ONCE: usize = 256;

/// What the items that were queued at the latest rewind had seen.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Lapses {
    /// The `seq` of the last item of each run, with how far in the lost log those had seen the rosters.
    seen: Vec<(i64, Position)>,
    /// The changes to circles that are back, each with its position in the lost log and in this one.
    returned: Vec<(Audience, Position, Position)>,
}

impl Lapses {
    pub fn load(database: &Database) -> Result<Self> {
        Ok(database.get(RECORD)?.unwrap_or_default())
    }

    /// Comes before the outbox forgets its positions in the log that the device leaves.
    pub fn at_rewind(database: &Database) -> Result<Self> {
        let mut lapses = Self::default();
        for item in database.outbox().items() {
            let seen = item.rights_needed_after();
            lapses.seen.pop_if(|it| it.1 == seen);
            lapses.seen.push((item.seq, seen));
        }
        database.put(RECORD, &lapses).map(|()| lapses)
    }

    /// Follows a change that the rosters have just taken. The device has rewound so many times.
    pub fn follow(
        &mut self,
        database: &Database,
        rewinds: u32,
        position: Position,
        entry: &Entry,
    ) -> Result<()> {
        let roster = entry.roster().filter(|it| it.audience != Audience::Store);
        let Some((audience, first)) =
            roster.and_then(|it| Some((it.audience, it.returned.as_ref()?)))
        else {
            return Ok(());
        };
        let mut after = OwedPlace::START;
        while !self.seen.is_empty() {
            let owed = database.kept_entries().owed_changes(after, AT_ONCE)?;
            let found =
                (owed.iter()).find(|it| it.audience == audience && it.kept.first == **first);
            if let Some(found) = found {
                let lost_at = found.place.position_at(rewinds);
                self.returned
                    .extend(lost_at.map(|it| (audience, it, position)));
                return database.put(RECORD, self);
            }
            let Some(last) = owed.last() else { break };
            after = last.place;
        }
        Ok(())
    }

    /// Where the latest change to a circle is now, of those that an item had seen and that have come back.
    pub fn seen_by(&self, item: &Item, audience: Audience) -> Position {
        let seen = (self.seen.iter())
            .find(|it| it.0 >= item.seq)
            .map(|it| it.1);
        let returned = (self.returned.iter()).filter(|it| it.0 == audience && Some(it.1) <= seen);
        returned.map(|it| it.2).max().unwrap_or_default()
    }
}
