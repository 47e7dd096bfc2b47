//! Verdicts on this device's own writes that it did not fold itself: those that a jump passed over, and those that it
//! read while their circles were out of view. The state that it loads says which of them lost.

use circlestore_protocol::{Audience, CircleId, Position, WriteId};
use circlestore_rows::Loss;

use super::batch::Batch;
use crate::{ItemState, Result, database::Task};

impl Batch<'_> {
    /// The store and its ready circles have jumped to `target`.
    pub fn learn_jumped_verdicts(&mut self, target: Position) -> Result<()> {
        let jumped = self.database.outbox.items().iter().filter_map(|item| {
            let audiences = match &item.task {
                Task::Write { draft, .. } => draft.parts.keys().copied().collect(),
                _ => vec![Audience::Store],
            };
            Some((item.id, item.saved.filter(|position| *position <= target)?, audiences))
        });
        for (id, position, audiences) in jumped.collect::<Vec<_>>() {
            let (ready, hidden): (Vec<_>, Vec<_>) = audiences
                .into_iter()
                .partition(|it| it.circle().is_none_or(|circle| self.shows_past(circle, position)));
            if ready.is_empty() {
                self.await_verdict(id, position, &hidden)?;
            } else {
                self.read_verdict(id, position, target, &ready)?;
            }
        }
        self.check_own_writes(Audience::Store, target)?;
        let circles: Vec<_> = self.knowledge.held.keys().copied().collect();
        circles.into_iter().try_for_each(|circle| self.learn_awaited_verdicts(circle, target))
    }

    /// One of this device's writes is in the log, but none of its circles is in view. It gets its verdict when one
    /// appears, and must not hold up the writes behind it meanwhile.
    pub fn await_verdict(&mut self, id: WriteId, position: Position, audiences: &[Audience]) -> Result<()> {
        let is_queued = self.database.outbox.index_of(id).is_some();
        self.finish_item(id, ItemState::Saved, None)?;
        for circle in audiences.iter().filter_map(|audience| audience.circle()) {
            if is_queued || self.knowledge.held.contains_key(&circle) {
                self.database.await_verdict(circle, id, position)?;
            }
        }
        self.give_up_verdict(id)
    }

    /// The circle's rows have come to `reached` by a checkpoint.
    pub fn learn_awaited_verdicts(&mut self, circle: CircleId, reached: Position) -> Result<()> {
        for (id, position) in self.database.awaited_in(circle)? {
            if position <= reached && self.shows_past(circle, position) {
                self.read_verdict(id, position, reached, &[circle.into()])?;
                self.database.stop_awaiting(id)?;
            }
        }
        if self.knowledge.held.get(&circle).is_some_and(|held| held.load.is_none()) {
            self.check_own_writes(circle.into(), reached)?;
        }
        Ok(())
    }

    /// The circle has been purged. Its writes stay awaited, since the user may be added again.
    pub fn give_up_verdicts(&mut self, circle: CircleId) -> Result<()> {
        self.database.awaited_in(circle)?.into_iter().try_for_each(|(id, _)| self.give_up_verdict(id))
    }

    /// Says that a saved write has no verdict here, unless one of its circles may yet appear.
    fn give_up_verdict(&mut self, id: WriteId) -> Result<()> {
        if !self.database.circles_awaited_for(id)?.iter().any(|it| self.knowledge.held.contains_key(it)) {
            self.events.extend(self.database.give_up_verdict(id)?);
        }
        Ok(())
    }

    /// Whether the circle is in view, in a stay that lasts at least to `position`.
    fn shows_past(&self, circle: CircleId, position: Position) -> bool {
        let held = self.knowledge.held.get(&circle).filter(|held| held.load.is_none());
        held.is_some_and(|held| self.holds_at(circle, position.max(held.since)))
    }

    /// Looks by the write's id alone, since its `position` is only a relay's word. One that is older than the store's
    /// recall may have lost without a trace, so it gets no verdict.
    fn read_verdict(
        &mut self,
        id: WriteId,
        position: Position,
        reached: Position,
        audiences: &[Audience],
    ) -> Result<()> {
        let starts = audiences.iter().map(|it| self.database.rows.verdicts_start(*it));
        let is_forgotten = starts.collect::<Result<Vec<_>, _>>()?.iter().any(|start| position <= *start);
        let verdict = |it: &Audience| {
            self.database.rows.loss_of(*it, self.identity.id(), id, Position::START..=reached)
        };
        let losses = audiences.iter().map(verdict).collect::<Result<Vec<_>, _>>()?;
        match losses.into_iter().flatten().min_by_key(|loss| *loss == Loss::AnotherPartLost) {
            None if is_forgotten => {
                self.finish_item(id, ItemState::Saved, None)?;
                self.events.extend(self.database.give_up_verdict(id)?);
                Ok(())
            }
            None => self.finish_item(id, ItemState::Applied, None),
            Some(loss) => self.finish_item(id, ItemState::Lost, Some(loss.name())),
        }
    }
}
