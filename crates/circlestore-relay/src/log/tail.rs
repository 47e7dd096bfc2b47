//! The latest ticks of a log, which serve live sessions and short gaps without a read from the engine.

use std::collections::VecDeque;

use circlestore_protocol::{Position, message::Mark};

use super::Tick;
use crate::record::{Filing, Tip};

pub(crate) struct Tail {
    /// Where the oldest tick starts.
    start: Mark,
    ticks: VecDeque<Tick>,
    weight: usize,
    most_weight: usize,
}

impl Tail {
    pub fn new(start: Tip, most_weight: usize) -> Self {
        Self { start: start.mark(), ticks: VecDeque::new(), weight: 0, most_weight }
    }

    pub fn push(&mut self, tick: Tick) {
        self.weight += tick.weight();
        self.ticks.push_back(tick);
        while self.weight > self.most_weight
            && let Some(oldest) = self.ticks.pop_front()
        {
            self.weight -= oldest.weight();
            self.start = oldest.through;
        }
    }

    /// The ticks with anything after a position, unless some of that is no longer here.
    pub fn ticks_after(&self, position: Position) -> Option<impl Iterator<Item = &Tick>> {
        let first = match self.ticks.back() {
            Some(latest) if latest.after == position => self.ticks.len() - 1,
            _ => self.ticks.partition_point(|tick| tick.through.position <= position),
        };
        (position >= self.start.position).then(|| self.ticks.range(first..))
    }

    /// The filings after a position, in those ticks that are `wanted`.
    pub fn filings_after(
        &self,
        position: Position,
        wanted: impl Fn(&Tick) -> bool,
    ) -> Option<impl Iterator<Item = &Filing>> {
        let filings =
            self.ticks_after(position)?.filter(move |tick| wanted(tick)).flat_map(|tick| &tick.filings);
        Some(filings.map(|filing| &**filing).skip_while(move |filing| filing.record.position() <= position))
    }

    pub fn mark_at(&self, position: Position) -> Option<Mark> {
        if position == self.start.position {
            return Some(self.start);
        }
        let mut filings = self.filings_after(Position(position.0.checked_sub(1)?), |_| true)?;
        filings.next().map(|filing| filing.record.tip().mark())
    }
}
