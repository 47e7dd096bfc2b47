//! What a device knows of one audience's checkpoints, and the rule for when the next is due.

use circlestore_protocol::{
    Chain, Entry, Hash, Manifest, Part, Position, UserId, Write, codec::digest, limits,
};
use serde::{Deserialize, Serialize};

use super::witnessed::Witnessed;

/// Each level of delta checkpoints spans this many of the level below.
const FAN: u64 = 8;
const LEVELS: usize = 4;
/// A write weighs 1, and 1 more for each this many bytes: about what it costs to replay.
const BYTES_A_WEIGHT: u64 = 256;

/// Whether a device loads checkpoints, and when it publishes them. A write's weight is 1, and 1
/// more for each 256 bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CheckpointRules {
    /// Whether it catches up from checkpoints. If not, it replays whatever the relay has not
    /// trimmed, and believes nobody.
    pub load: bool,
    /// Whether it publishes the store's. It must belong to an admin, or to a user whom one trusts
    /// as a keeper.
    pub keeper: bool,
    /// A circle gets its first checkpoint at this weight. `u64::MAX` publishes no circle's.
    pub first_weight: u64,
    /// The weight between two of the smallest delta checkpoints, and so the most that a reader
    /// should have to replay.
    pub delta_weight: u64,
    /// A quiet circle gets a new checkpoint after this many positions, so that it holds no old
    /// reference history back.
    pub stale_after: u64,
    /// Members who see a checkpoint fall due spread their starts over this long, so that one does
    /// the work. Vouches are spread likewise, over a twentieth of this for each member and three
    /// times this at most.
    pub spread_ms: u64,
    /// The most records in a chunk, and so in one of the transactions in which a checkpoint is
    /// exported.
    pub slice_records: usize,
    /// A load that changes no more rows than this runs in place, while the app waits. A larger one
    /// runs in a staging copy, unless it is small beside the cost of copying the database.
    pub in_place_rows: u64,
}

impl Default for CheckpointRules {
    fn default() -> Self {
        Self {
            load: true,
            keeper: false,
            first_weight: 256,
            delta_weight: 1000,
            stale_after: 1_000_000,
            spread_ms: 10_000,
            slice_records: 8192,
            in_place_rows: 1000,
        }
    }
}

/// Where a checkpoint ended.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub through: Position,
    weight: u64,
}

/// The checkpoints so far. A manifest passes it on to loaders, as a hint for their own publishing.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Schedule {
    /// Of all the audience's writes.
    weight: u64,
    /// The latest full checkpoint, and its number of rows.
    full_checkpoint: Option<(Reach, u64)>,
    /// Who published that full checkpoint, and whether another user published the one before.
    full_checkpoint_by: Option<UserId>,
    is_seconded: bool,
    levels: [Reach; LEVELS],
    /// The latest full checkpoint's word on how much of the store's reference history no circle
    /// needs.
    pub reference_history_after: Position,
}

/// The sealed half of a manifest.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SealedManifest {
    /// Seals the chunks. They can be uploaded before the epoch that will seal this is known.
    pub key: [u8; 32],
    pub digest: Hash,
    pub chain: Chain,
    pub rows: u64,
    pub schedule: Schedule,
}

impl SealedManifest {
    /// All that a manifest claims of the state at its pin.
    pub fn claim(state: Hash, chain: &Chain) -> Hash {
        digest("checkpoint claim", &(state, chain))
    }
}

/// A checkpoint that is due.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Due {
    pub from: Option<Position>,
    pub level: u8,
}

impl Due {
    pub const FULL_CHECKPOINT: Self = Self {
        from: None,
        level: 0,
    };
}

/// By `through`, an audience has had at least so many of this device's writes. Another copy of it
/// may have made more.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OwnWrites {
    pub count: u64,
    pub through: Position,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CheckpointState {
    pub schedule: Schedule,
    pub witnessed: Witnessed,
    /// The latest manifest that this device's rows were loaded from, if any.
    pub loaded: Option<Position>,
    /// The latest request for a new full checkpoint that none has answered.
    pub full_checkpoint_asked_at: Option<Position>,
    /// How far a relay last said that it had trimmed the audience's writes.
    pub trimmed: Position,
    pub own: OwnWrites,
}

impl CheckpointState {
    /// What is left when the audience is loaded again from nothing.
    pub fn emptied(&self) -> Self {
        Self {
            trimmed: self.trimmed,
            own: self.own,
            ..Self::default()
        }
    }
}

impl Schedule {
    /// Pins, manifests and vouches weigh nothing, or each checkpoint of a small audience would make
    /// the next one due.
    pub fn weigh(&mut self, entry: &Entry, part: &Part) {
        if entry.write().is_some_and(Write::has_changes) {
            self.weight = self
                .weight
                .saturating_add(1 + part.sealed.len() as u64 / BYTES_A_WEIGHT);
        }
    }

    pub fn note(
        &mut self,
        manifest: &Manifest,
        contents: &SealedManifest,
        publisher: Option<UserId>,
    ) {
        let reach = Reach {
            through: manifest.through,
            weight: contents.schedule.weight.min(self.weight),
        };
        if manifest.from.is_some() {
            self.levels
                .get_mut(usize::from(manifest.level))
                .into_iter()
                .for_each(|level| *level = reach);
            return;
        }
        // A loader meets the manifest of the checkpoint that it has loaded again, in the tail.
        if self
            .full_checkpoint
            .is_some_and(|(last, _)| last.through == reach.through)
        {
            return;
        }
        self.is_seconded =
            self.full_checkpoint_by.is_some() && self.full_checkpoint_by != publisher;
        (self.full_checkpoint_by, self.reference_history_after) =
            (publisher, manifest.reference_history_after);
        // Delta checkpoints run on across a full checkpoint, for readers who are only a little
        // behind it, but not across two.
        let earlier = self
            .full_checkpoint
            .replace((reach, contents.rows))
            .map_or(reach.through, |(full_checkpoint, _)| {
                full_checkpoint.through
            });
        self.levels
            .iter_mut()
            .filter(|level| level.through <= earlier)
            .for_each(|level| *level = reach);
    }

    /// No witness checks a publisher's schedule, so a loader cuts it down to what the log could
    /// hold. One that reached into the future would keep it from ever publishing.
    pub fn bound_by(&mut self, manifest: &Manifest) {
        let heaviest = 1 + limits::ENTRY_BYTES as u64 / BYTES_A_WEIGHT;
        self.weight = self.weight.min(manifest.length.saturating_mul(heaviest));
        self.reference_history_after = self.reference_history_after.min(manifest.through);
        for reach in self
            .levels
            .iter_mut()
            .chain(self.full_checkpoint.as_mut().map(|(reach, _)| reach))
        {
            *reach = Reach {
                through: reach.through.min(manifest.through),
                weight: reach.weight.min(self.weight),
            };
        }
    }

    /// Leaves it to the members who followed the log to publish a second user's full checkpoint. A
    /// joiner would upload all that she has just downloaded.
    pub fn leave_seconding_to_others(&mut self) {
        self.is_seconded = true;
    }

    /// No delta checkpoint that is yet to come starts before this.
    pub fn oldest_start(&self) -> Position {
        self.levels
            .iter()
            .map(|level| level.through)
            .min()
            .unwrap_or_default()
    }

    /// What is due at `now`, from a `user` whose device knows what has changed since `tracked`.
    pub fn due(
        &self,
        rules: &CheckpointRules,
        first_weight: u64,
        user: Option<UserId>,
        now: Position,
        tracked: Position,
    ) -> Option<Due> {
        let since = |reach: Reach| self.weight.saturating_sub(reach.weight);
        let is_stale = |through: Position| now.0.saturating_sub(through.0) > rules.stale_after;
        let full_checkpoint = Some(Due::FULL_CHECKPOINT);
        let Some((last_full_checkpoint, rows)) = self.full_checkpoint else {
            return full_checkpoint.filter(|_| {
                self.weight >= first_weight || (self.weight > 0 && is_stale(Position::START))
            });
        };
        let is_due = |level: &usize| {
            let reach = self.levels[*level];
            let span = rules.delta_weight.saturating_mul(FAN.pow(*level as u32));
            since(reach) >= span
                || (*level == 0 && is_stale(reach.through.max(last_full_checkpoint.through)))
        };
        let is_full_checkpoint_due =
            self.is_full_checkpoint_due(rules, (last_full_checkpoint, rows), user, now);
        match (0..LEVELS).find(is_due) {
            // A delta checkpoint must join on to the checkpoints before it, and is not worth having
            // beside a full checkpoint as small.
            Some(0)
                if tracked > self.levels[0].through.max(last_full_checkpoint.through)
                    || rows < rules.delta_weight =>
            {
                full_checkpoint
            }
            // After a backlog all are due at once. The full checkpoint goes before the larger delta
            // checkpoints, since it may take their place.
            Some(1..) | None if is_full_checkpoint_due => full_checkpoint,
            // It also goes before one of the smallest level that would span the whole backlog.
            Some(0)
                if is_full_checkpoint_due
                    && self.levels[0].through <= last_full_checkpoint.through =>
            {
                full_checkpoint
            }
            level => level.map(|level| Due {
                from: Some(self.levels[level].through.max(tracked)),
                level: level as u8,
            }),
        }
    }

    /// Whether `user` should publish a full checkpoint of a circle that `began` before the `forgotten` part of the reference
    /// history, so that this can be pruned. The store forgets by time, so each circle needs about one in a retention.
    /// So does a store that retires rows.
    ///
    /// Relays trim only under the full checkpoints of two users, so members take turns unless she `is_alone`.
    pub fn holds_history_back(
        &self,
        rules: &CheckpointRules,
        (began, forgotten): (Position, Position),
        (user, is_alone): (Option<UserId>, impl FnOnce() -> bool),
    ) -> bool {
        let is_anothers = self.full_checkpoint_by != user;
        self.weight > 0
            && began < forgotten
            && self.full_checkpoint.is_none_or(|(last, rows)| {
                last.through < forgotten && (is_anothers || is_alone())
                    || is_anothers && !self.is_seconded && rows < rules.first_weight
            })
    }

    /// Whether `user` would follow her own full checkpoint with another, only because her device cannot make
    /// a delta checkpoint. Each one starts the wait for a second user's again, and relays need that to trim.
    pub fn would_put_off_seconding(
        &self,
        rules: &CheckpointRules,
        user: Option<UserId>,
        now: Position,
    ) -> bool {
        self.full_checkpoint_by == user
            && self.full_checkpoint.is_some_and(|last| {
                last.1 >= rules.delta_weight && !self.is_full_checkpoint_due(rules, last, user, now)
            })
    }

    fn is_full_checkpoint_due(
        &self,
        rules: &CheckpointRules,
        (last, rows): (Reach, u64),
        user: Option<UserId>,
        now: Position,
    ) -> bool {
        // Relays trim only under the full checkpoints of two users, so the busiest device must not
        // publish them all.
        let seconds = !self.is_seconded && self.full_checkpoint_by != user;
        let (weight, age) = (rows.max(rules.first_weight), rules.stale_after);
        let (weight, age) = if seconds {
            (weight.div_ceil(2), age / 2)
        } else {
            (weight, age.saturating_mul(FAN))
        };
        self.weight.saturating_sub(last.weight) >= weight
            || now.0.saturating_sub(last.through.0) > age
    }
}
