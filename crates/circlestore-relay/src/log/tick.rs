//! A short stretch of the log, prepared once so that each live session has almost nothing left to do.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use circlestore_protocol::{Audience, CircleId, Position, Rosters, UserId, message::Mark};

use super::Shown;
use crate::{engine::Batch, record::Record};

pub(crate) struct Tick {
    pub after: Position,
    pub through: Mark,
    pub filings: Batch,
    pub bytes: usize,
    pub shown: Shown,
    /// Whose rosters change.
    pub rosters: BTreeSet<Audience>,
    /// The indexes of each circle's writes.
    writes: BTreeMap<CircleId, Vec<usize>>,
    /// The circles with a write or a roster change that each user is in, at any position of the tick.
    readers: HashMap<UserId, Vec<CircleId>>,
}

impl Tick {
    /// There is at least one filing.
    pub fn new(filings: Batch, bytes: usize) -> Self {
        let records = || filings.iter().map(|filing| &filing.record);
        let after = filings[0].record.previous.position;
        let through = filings[filings.len() - 1].record.tip().mark();
        let shown = Shown::of(records());
        let rosters = records().filter_map(|record| Some(record.entry.roster()?.audience)).collect();
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for (index, record) in records().enumerate() {
            let parts = record.entry.write().into_iter().flat_map(|write| write.parts());
            parts
                .filter_map(|part| part.audience.circle())
                .for_each(|it| writes.entry(it).or_default().push(index));
        }
        Self { after, through, filings, bytes, shown, rosters, writes, readers: HashMap::new() }
    }

    /// Works out whom it concerns, from rosters that include it.
    pub fn address(&mut self, rosters: &Rosters) {
        let changes = self
            .records()
            .filter_map(|record| Some((record.entry.roster()?.audience.circle()?, record.position())));
        let changed = self.rosters.iter().filter_map(|audience| audience.circle());
        let at_start = self.writes.keys().copied().chain(changed).map(|circle| (circle, self.after));
        // Only a change to its own roster lets anyone into a circle.
        for (circle, position) in at_start.chain(changes).collect::<BTreeSet<_>>() {
            for user in
                rosters.circle(circle).into_iter().flat_map(|it| it.members(rosters.store(), position))
            {
                let circles = self.readers.entry(user).or_default();
                if circles.last() != Some(&circle) {
                    circles.push(circle);
                }
            }
        }
    }

    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.filings.iter().map(|filing| &filing.record)
    }

    /// Whether it changes a roster that the user may see.
    pub fn has_rosters_for(&self, user: UserId, is_admin: bool) -> bool {
        !self.rosters.is_empty()
            && (is_admin
                || self.rosters.contains(&Audience::Store)
                || self.circles_of(user).iter().any(|circle| self.rosters.contains(&(*circle).into())))
    }

    /// In order, every write with a circle part that the user may read, and perhaps a few more.
    pub fn circle_writes_for(&self, user: UserId) -> impl Iterator<Item = &Record> {
        let of_circles = self.circles_of(user).iter().filter_map(|circle| self.writes.get(circle));
        let mut indexes: Vec<_> = of_circles.flatten().copied().collect();
        indexes.sort_unstable();
        indexes.dedup();
        indexes.into_iter().map(|index| &self.filings[index].record)
    }

    /// About how much memory it takes.
    pub fn weight(&self) -> usize {
        512 + self.bytes + self.shown.bytes() + 400 * self.filings.len() + 96 * self.readers.len()
    }

    fn circles_of(&self, user: UserId) -> &[CircleId] {
        self.readers.get(&user).map_or(&[], Vec::as_slice)
    }
}
