//! Removals, closings and demotions that come back behind the pending writes that were made after them.
//!
//! A write is rejected if its right has lapsed since it was made. A change that is given back gets a new position,
//! so it would count as later than a write whose author had read it, and had read that the lapse was over.

use circlestore_protocol::{Audience, Entry, Position, Rosters};
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    storage::{Database, Item, Sql, kept_entries::OwedPlace},
};

const RECORD: &str = "lapses";
/// How many owed changes are read from the disk at once.
const AT_ONCE: usize = 256;

/// What the queued items had seen of the logs that the device has left. Each log has the number of that rewind.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Lapses {
    /// For each log, the `seq` of the last item of each run, with how far those had seen its rosters.
    seen: Vec<(u32, i64, Position)>,
    /// The changes to circles that are back, each with its place in a lost log and its position in this one.
    returned: Vec<(Audience, (u32, Position), Position)>,
}

impl Lapses {
    pub fn load(database: &Database) -> Result<Self> {
        Ok(database.get(RECORD)?.unwrap_or_default())
    }

    /// Comes before the outbox forgets its positions in the log that the device leaves.
    pub fn note_rewind(&mut self, database: &Database, log: u32) -> Result<()> {
        let items = database.outbox().items();
        self.returned.clear();
        (self.seen).retain(|run| items.iter().any(|it| it.seq <= run.1));
        for item in items {
            let seen = item.rights_needed_after();
            self.seen.pop_if(|it| (it.0, it.2) == (log, seen));
            self.seen.push((log, item.seq, seen));
        }
        database.put(RECORD, self)
    }

    /// Follows a change that the rosters have just taken.
    pub fn follow(
        &mut self,
        database: &Database,
        rosters: &Rosters,
        position: Position,
        entry: &Entry,
    ) -> Result<()> {
        let roster = entry.roster();
        let Some((audience, first)) =
            roster.and_then(|it| Some((it.audience, it.returned.as_ref()?)))
        else {
            return Ok(());
        };
        // Any other change would only hide a lapse that is new.
        let (user, before) = (database.progress().user, Position(position.0 - 1));
        let circle = audience.circle().and_then(|it| rosters.circle(it));
        let meets_a_lapse = circle.zip(user).is_some_and(|(circle, user)| {
            circle.left_since(user, before)
                || circle.closed_since(before)
                || circle.demoted_since(user, before)
        });
        if !meets_a_lapse {
            return Ok(());
        }
        let mut after = OwedPlace::START;
        loop {
            let owed = database.kept_entries().owed_changes(after, AT_ONCE)?;
            let found =
                (owed.iter()).filter(|it| it.audience == audience && it.kept.first == **first);
            (self.returned).extend(found.map(|it| (audience, it.place.in_lost_log(), position)));
            match owed.last() {
                Some(last) => after = last.place,
                None => return database.put(RECORD, self),
            }
        }
    }

    /// Whether an item was queued before the device last rewound.
    pub fn predates_a_rewind(&self, item: &Item) -> bool {
        self.seen.iter().any(|run| run.1 >= item.seq)
    }

    /// Where the latest change to a circle is now, of those that an item had seen and that have come back.
    pub fn seen_by(&self, item: &Item, audience: Audience) -> Position {
        // An item that was queued after a rewind comes after all that the device had read until then.
        let has_seen = |(log, position): (u32, Position)| {
            let run = (self.seen.iter()).find(|it| it.0 == log && it.1 >= item.seq);
            run.is_none_or(|it| position <= it.2)
        };
        let returned = (self.returned.iter()).filter(|it| it.0 == audience && has_seen(it.1));
        returned.map(|it| it.2).max().unwrap_or_default()
    }
}
