//! What a device has yet to find out after its relay has lost the end of the log.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Hash, Position, WriteId, WritesHash};
use serde::{Deserialize, Serialize};

use crate::storage::Item;

/// What a device has yet to find out about its own writes.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::sync) struct Questions {
    /// The store's rows must have come this far.
    pub cut: Position,
    /// The later positions in these writes are of a history that the log does not share.
    pub shared: Position,
    /// The last item that was made on the former rows, once they have been replaced.
    pub through: Option<i64>,
    /// The items up to this one may go out.
    pub settled: i64,
    /// Each item that was made under a lost migration, with the schema's head then.
    pub schemas: BTreeSet<(i64, Hash)>,
    /// The same for all items after this one, up to `through`.
    pub later_schema: Option<(i64, Hash)>,
    pub hashes: HashesAtLosses,
}

impl Questions {
    pub fn holds(&self, item: &Item) -> bool {
        item.seq > self.settled
    }

    /// Goes back to the first item. The items that have been made on the resumed rows keep their schema.
    pub fn reopened(mut self) -> Self {
        if let Some(through) = self.through.take()
            && let Some((after, head)) = self.later_schema.take()
        {
            for seq in after + 1..=through {
                self.schemas.insert((seq, head));
            }
        }
        self.settled = 0;
        self
    }

    pub fn schemas_of(&self, seq: i64) -> Vec<Hash> {
        let own = self
            .schemas
            .range((seq, Hash([0; 32]))..(seq + 1, Hash([0; 32])));
        let is_former = self.through.is_none_or(|it| seq <= it);
        let later = (self.later_schema.iter()).filter(|(after, _)| seq > *after && is_former);
        own.chain(later).map(|(_, head)| *head).collect()
    }
}

/// Guesses for the writes that had not left the queue at a loss. Each is for the first write to its audience after
/// the item with that `seq`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::sync) struct HashesAtLosses(BTreeSet<(Audience, i64, [u8; 8])>);

impl HashesAtLosses {
    pub fn between(
        &self,
        audience: Audience,
        from: i64,
        to: i64,
    ) -> impl Iterator<Item = WritesHash> {
        let range = (audience, from, [0; 8])..(audience, to, [0; 8]);
        self.0.range(range).map(|it| WritesHash(it.2))
    }

    pub fn add(&mut self, audience: Audience, after: i64, hash: WritesHash) {
        self.0.insert((audience, after, hash.0));
    }
}

/// The forgotten writes that wait for an audience to resume, by their `seq`.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::sync) struct ForgottenWrites(pub BTreeMap<i64, Forgotten>);

#[derive(Serialize, Deserialize)]
pub(in crate::sync) struct Forgotten {
    pub id: WriteId,
    /// Where each part was. `None` is a place in a history that the log does not share.
    pub parts: BTreeMap<Audience, Option<Position>>,
}

/// The tables for circles' rows that the device has known, and has yet to find in the resumed log.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::sync) struct LostTables {
    /// A hash of the statements that created each, by its name in lower case.
    pub origins: BTreeMap<String, Hash>,
    /// One whose name the log has given to something else. The device then sends no write.
    pub replaced: Option<String>,
}
