//! Which shards one watch on etcd takes in.
//!
//! A relay that wants most shards watches every append. Any other asks for each shard by itself, on the same stream, so
//! that etcd sends an append only to the few relays that need it.

use std::collections::BTreeMap;

use crate::shard::{Shard, Shards};

/// Who wants to hear of some shards' appends, whether or not a store of theirs is open.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Interest {
    Upkeep,
    Mirroring,
}

#[derive(Default)]
pub(super) struct Coverage {
    /// It is empty in a program that is no relay, which watches everything.
    interests: BTreeMap<Interest, Shards>,
    /// Whether the present watch has begun, and takes in every shard.
    pub has_all: bool,
    asked: Shards,
    /// Those of the asked that etcd has begun to send.
    begun: Shards,
    /// Those that nobody needed at the last look. A follower lets go of its subscription before it takes the next.
    unneeded: Shards,
}

impl Coverage {
    pub fn want(&mut self, interest: Interest, shards: Shards) {
        self.interests.insert(interest, shards);
    }

    pub fn is_wanted(&self, shard: Shard) -> bool {
        self.interests.is_empty() || self.interests.values().any(|it| it.contains(&shard))
    }

    pub fn wants_most(&self) -> bool {
        let is_most = |it: &Shards| it.len() > usize::from(Shard::COUNT) * 2 / 3;
        self.interests.is_empty() || self.interests.values().any(is_most)
    }

    /// The shards that are wanted, if they are so few that etcd finds each sooner than it lists them all.
    pub fn few_wanted(&self) -> Option<Shards> {
        let wanted = Shards::from_iter(self.interests.values().flatten().copied());
        (!self.interests.is_empty() && wanted.len() <= usize::from(Shard::COUNT) / 4)
            .then_some(wanted)
    }

    pub fn includes(&self, shard: Shard) -> bool {
        self.has_all || self.begun.contains(&shard)
    }

    pub fn forget_watch(&mut self) {
        *self = Self {
            interests: std::mem::take(&mut self.interests),
            ..Self::default()
        };
    }

    /// The shards to ask for now. The `followed` ones come first, since devices are waiting for those.
    pub fn take_missing(&mut self, followed: Shards) -> Vec<Shard> {
        let wanted = self.interests.values().flatten().copied();
        (followed.into_iter().chain(wanted))
            .filter(|it| self.asked.insert(*it))
            .collect()
    }

    pub fn note_begun(&mut self, shard: Shard) {
        self.begun.insert(shard);
    }

    /// The shards to cancel now.
    pub fn take_unneeded(&mut self, followed: &Shards) -> Vec<Shard> {
        let unneeded =
            (self.begun.iter()).filter(|it| !followed.contains(it) && !self.is_wanted(**it));
        let (going, new): (Vec<_>, Vec<_>) = unneeded.partition(|it| self.unneeded.contains(it));
        self.unneeded = Shards::from_iter(new);
        for shard in &going {
            self.begun.remove(shard);
            self.asked.remove(shard);
        }
        going
    }
}
