//! The latest range of a log, indexed, which serves live sessions and returning ones without a read
//! from the engine.

use std::{
    collections::{BTreeSet, HashMap, VecDeque, vec_deque},
    sync::{Arc, OnceLock},
};

use circlestore_protocol::{CircleId, DeviceId, Position, Rosters, UserId, message::Mark};
use itertools::Itertools;

use super::{EncodedWrites, circle_activity::CircleActivity, is_large};
use crate::{
    engine::{LogRange, Page},
    record::{FiledWrap, FullRecord, RECORD_WEIGHT, Record, RecordStream, Tip},
};

const WRAP_WEIGHT: usize = 120;
/// Passing over a record takes about as long as sending this many bytes.
const PASSING_OVER: usize = 4;

pub(crate) struct Tail {
    /// The position before the oldest record.
    start: Mark,
    kept: VecDeque<TailRecord>,
    index: HashMap<TailIndexKey, VecDeque<Indexed>>,
    weight: usize,
    circle_activity: CircleActivity,
}

/// A record, prepared once so that each session has almost nothing left to do.
pub(crate) struct TailRecord {
    full_record: Arc<FullRecord>,
    store_parts: EncodedWrites,
    /// For a write to a large circle, its encoding with every part shown. To keep that for all circles would double
    /// the tail, and nearly all are small.
    whole: Option<OnceLock<EncodedWrites>>,
    bytes: usize,
    /// Of all the records that this tail has had, up to and including this one.
    total_cost: usize,
    weight: usize,
}

#[derive(Clone, Copy)]
struct Indexed {
    position: Position,
    /// Of the records under its key, up to and including this one.
    total_bytes: usize,
}

/// About how much a page may hold.
#[derive(Clone, Copy)]
pub(crate) struct PageSize {
    pub bytes: usize,
    /// A page that cannot reach the end then stops where other readers' pages do, although they began elsewhere. From
    /// there on the readers share their pages.
    pub is_aligned: bool,
}

impl PageSize {
    /// The running total of bytes at which a page that begins at `start` is full.
    fn full_at(self, start: usize) -> usize {
        let step = 1 << (self.bytes.max(1).ilog2() * u32::from(self.is_aligned));
        (start + self.bytes) / step * step
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum TailIndexKey {
    Stream(RecordStream),
    Recipient(DeviceId),
}

impl TailRecord {
    pub fn new(full_record: Arc<FullRecord>) -> Self {
        let (store_parts, bytes) = (
            EncodedWrites::store_parts([&full_record.record].into_iter()),
            full_record.record.bytes(),
        );
        let weight = RECORD_WEIGHT
            + full_record.bytes()
            + store_parts.encoded().len()
            + WRAP_WEIGHT * full_record.wraps.len();
        Self {
            full_record,
            store_parts,
            whole: None,
            bytes,
            total_cost: 0,
            weight,
        }
    }

    pub fn record(&self) -> &Record {
        &self.full_record.record
    }

    /// Its encoding for a reader of all its parts, if that is kept.
    pub fn whole(&self) -> Option<&EncodedWrites> {
        let encode = || EncodedWrites::showing([self.record()], |_| true);
        self.whole.as_ref().map(|it| it.get_or_init(encode))
    }

    /// Its share of a page, for a reader who is in none of its circles.
    fn cost(&self) -> usize {
        self.store_parts.encoded().len().max(PASSING_OVER)
    }

    fn keys(&self) -> impl Iterator<Item = TailIndexKey> {
        let recipients = self
            .full_record
            .wraps
            .chunk_by(|one, next| one.wrap.recipient == next.wrap.recipient);
        let recipients = recipients.map(|wraps| TailIndexKey::Recipient(wraps[0].wrap.recipient));
        RecordStream::of(&self.record().entry)
            .map(TailIndexKey::Stream)
            .chain(recipients)
    }
}

impl Tail {
    pub fn new(start: Tip) -> Self {
        let (kept, index, circle_activity) = Default::default();
        Self {
            start: start.mark(),
            kept,
            index,
            weight: 0,
            circle_activity,
        }
    }

    pub fn circle_activity(&self) -> &CircleActivity {
        &self.circle_activity
    }

    /// About how much memory its records take.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Adds the next records, which the rosters include already.
    pub fn extend(&mut self, records: Vec<TailRecord>, rosters: &Rosters) {
        self.circle_activity
            .note(records.iter().map(TailRecord::record), rosters);
        let mut large = HashMap::new();
        for mut kept in records {
            let position = kept.record().position();
            for key in kept.keys() {
                let indexed = self.index.entry(key).or_default();
                let total_bytes = indexed.back().map_or(0, |it| it.total_bytes) + kept.bytes;
                indexed.push_back(Indexed {
                    position,
                    total_bytes,
                });
            }
            let is_to_many = kept.record().circles_written().any(|circle| {
                let ask = || (rosters.circle(circle)).is_some_and(|it| is_large(it, position));
                *large.entry(circle).or_insert_with(ask)
            });
            if is_to_many {
                kept.whole = Some(OnceLock::new());
                kept.weight += kept.bytes;
            }
            kept.total_cost = self.kept.back().map_or(0, |last| last.total_cost) + kept.cost();
            self.weight += kept.weight;
            self.kept.push_back(kept);
        }
    }

    /// Lets the oldest records go.
    pub fn shrink_to(&mut self, weight: usize) {
        while self.weight > weight
            && let Some(oldest) = self.kept.pop_front()
        {
            for key in oldest.keys() {
                let positions = self.index.entry(key).or_default();
                positions.pop_front();
                if positions.is_empty() {
                    self.index.remove(&key);
                }
            }
            self.weight -= oldest.weight;
            self.start = oldest.record().tip().mark();
        }
    }

    /// The position before its oldest record.
    pub fn start(&self) -> Position {
        self.start.position
    }

    /// Whether it has every record after a position.
    pub fn reaches_back_to(&self, position: Position) -> bool {
        position >= self.start.position
    }

    pub fn record_at(&self, position: Position) -> Option<&Record> {
        self.get(position).map(TailRecord::record)
    }

    pub fn mark_at(&self, position: Position) -> Option<Mark> {
        let kept = self.record_at(position).map(|record| record.tip().mark());
        kept.or(Some(self.start).filter(|start| start.position == position))
    }

    /// The circles in which a user may have something to read after a position that it reaches back to.
    pub fn circles_for(
        &self,
        user: UserId,
        rosters: &Rosters,
        after: Position,
    ) -> impl Iterator<Item = CircleId> {
        self.circle_activity.written_circles(user, rosters, after)
    }

    /// The writes to some circles between two positions, in order, as far as they fit in a page.
    pub fn circles_page(
        &self,
        circles: impl IntoIterator<Item = CircleId>,
        after: Position,
        through: Position,
        page_bytes: usize,
    ) -> Page<&TailRecord> {
        let writes = (circles.into_iter())
            .map(|circle| self.indexed(writes_of(circle), after, through))
            .kmerge()
            .dedup()
            .filter_map(|at| self.get(at).map(|it| (it, at, it.bytes)));
        Page::fill(writes, page_bytes)
    }

    /// The same for one circle, without looking at each write: the positions of the page's first and last, and whether
    /// it holds them all. `None` if there is no write.
    pub fn circle_span(
        &self,
        circle: CircleId,
        after: Position,
        through: Position,
        size: PageSize,
    ) -> Option<(Position, Position, bool)> {
        let all = self.index.get(&writes_of(circle))?;
        let [first, end] = [after, through].map(|at| all.partition_point(|it| it.position <= at));
        let last = (first..end).last()?;
        let start = all[first].total_bytes - self.get(all[first].position)?.bytes;
        let reaching = |full| all.partition_point(|it| it.total_bytes < full).max(first);
        let cut = match reaching(start + size.bytes) < last {
            true => reaching(size.full_at(start)),
            false => last,
        };
        Some((all[first].position, all[cut].position, cut == last))
    }

    /// Other people's circles hardly count, so a flood of writes to them leaves a live session one
    /// block behind.
    pub fn block_end(&self, after: Position, end: Position, size: PageSize) -> Position {
        let mut between = self.between(after, end);
        let (Some(first), Some(last)) = (between.clone().next(), between.next_back()) else {
            return after;
        };
        let start = first.total_cost - first.cost();
        if last.total_cost <= start + size.bytes {
            return end.max(after);
        }
        let full = size.full_at(start);
        let short_of_full = self.kept.partition_point(|kept| kept.total_cost < full);
        self.kept[short_of_full].record().position()
    }

    /// Its records between two positions.
    pub fn records(&self, after: Position, through: Position) -> impl Iterator<Item = &Record> {
        self.between(after, through).map(|kept| kept.record())
    }

    /// The store's writes between two positions that it has.
    pub fn store_parts(
        &self,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = &EncodedWrites> {
        self.between(after, through).map(|kept| &kept.store_parts)
    }

    /// The circles whose rosters have changed between two positions, as far as it reaches back.
    pub fn circles_changed(&self, after: Position, through: Position) -> BTreeSet<CircleId> {
        let changes = (self.between(after, through)).filter_map(|it| it.record().entry.roster());
        changes.filter_map(|it| it.audience.circle()).collect()
    }

    /// The circles with a write between two positions, as far as it reaches back.
    pub fn circles_written(&self, after: Position, through: Position) -> BTreeSet<CircleId> {
        let writes = (self.between(after, through)).filter_map(|it| it.record().entry.write());
        writes
            .filter(|write| write.has_changes())
            .flat_map(|write| write.parts().filter_map(|part| part.audience.circle()))
            .collect()
    }

    /// A page of ranges whose streams each have a record after their start, unless it lacks some of
    /// that.
    pub fn read(&self, log_ranges: &[LogRange], page_bytes: usize) -> Option<Page<Record>> {
        log_ranges
            .iter()
            .all(|log_range| self.has_all_of(log_range))
            .then(|| {
                let positions = log_ranges
                    .iter()
                    .map(|log_range| self.positions(*log_range))
                    .kmerge()
                    .dedup();
                let found = positions.filter_map(|position| self.get(position));
                Page::fill(
                    found.map(|it| (it.record().clone(), it.record().position(), it.bytes)),
                    page_bytes,
                )
            })
    }

    /// One recipient's wraps, unless it does not reach back that far.
    pub fn wraps(
        &self,
        recipient: DeviceId,
        after: Position,
        through: Position,
    ) -> Option<impl Iterator<Item = &FiledWrap>> {
        let filed = self
            .indexed(TailIndexKey::Recipient(recipient), after, through)
            .filter_map(|it| self.get(it));
        self.reaches_back_to(after)
            .then(|| filed.flat_map(move |kept| kept.full_record.wraps_for(recipient)))
    }

    fn get(&self, position: Position) -> Option<&TailRecord> {
        let latest = self.kept.get(self.count_through(position).checked_sub(1)?);
        latest.filter(|it| it.record().position() == position)
    }

    fn between(&self, after: Position, through: Position) -> vec_deque::Iter<'_, TailRecord> {
        let end = self.count_through(through);
        self.kept.range(self.count_through(after).min(end)..end)
    }

    /// How many of its records are at or before a position.
    fn count_through(&self, position: Position) -> usize {
        let position_of = |kept: &TailRecord| kept.record().position();
        // Positions skip only where the log has lost records, so counting back from the end nearly always works.
        let later = self
            .kept
            .back()
            .map_or(0, |it| position_of(it).0.saturating_sub(position.0));
        let guess = (self.kept.len() as u64).saturating_sub(later) as usize;
        match guess
            .checked_sub(1)
            .map(|index| position_of(&self.kept[index]))
        {
            Some(found) if found == position => guess,
            Some(_) | None => self.kept.partition_point(|it| position_of(it) <= position),
        }
    }

    /// A stream that was quiet before the tail began is here whole from further back.
    fn has_all_of(&self, &LogRange { stream, after, .. }: &LogRange) -> bool {
        let prior = || {
            let oldest = self.record_at(
                *self
                    .index
                    .get(&TailIndexKey::Stream(stream))?
                    .front()
                    .map(|it| &it.position)?,
            )?;
            oldest
                .streams()
                .find(|(it, _)| *it == stream)
                .map(|(_, prior)| prior)
        };
        self.reaches_back_to(after) || prior().is_some_and(|prior| prior <= after)
    }

    fn positions(
        &self,
        LogRange {
            stream,
            after,
            through,
        }: LogRange,
    ) -> impl Iterator<Item = Position> {
        let every = (stream == RecordStream::Log).then(|| self.between(after, through));
        (every.into_iter().flatten())
            .map(|kept| kept.record().position())
            .chain(self.indexed(TailIndexKey::Stream(stream), after, through))
    }

    fn indexed(
        &self,
        key: TailIndexKey,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = Position> {
        let later = self
            .index
            .get(&key)
            .map(|all| all.range(all.partition_point(|it| it.position <= after)..));
        later
            .into_iter()
            .flatten()
            .map(|it| it.position)
            .take_while(move |position| *position <= through)
    }
}

fn writes_of(circle: CircleId) -> TailIndexKey {
    TailIndexKey::Stream(RecordStream::Writes(circle.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aligned_pages_that_begin_at_different_places_end_at_the_same() {
        let ends = |is_aligned, bytes| {
            let size = PageSize { bytes, is_aligned };
            [4096, 5000, 8000].map(|start| size.full_at(start))
        };
        assert_eq!(ends(true, 4096), [8192; 3]);
        assert_eq!(ends(true, 6000), [8192, 8192, 12288]);
        assert_eq!(ends(false, 4096), [8192, 9096, 12096]);
    }
}
