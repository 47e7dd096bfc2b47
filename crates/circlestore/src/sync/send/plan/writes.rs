//! Whether a write may go out now, and with which guards. This is where spanning writes are made all or nothing.

use circlestore_protocol::{Audience, CircleId, Guard, Intent, Subject};
use circlestore_rows::{Draft, Loss, Overlap, RowChange, schema::Schema};

use super::{Planner, SendPlan, SentWrites};
use crate::{
    Result,
    storage::{Item, Lane, QueuedWrite, Task, missing_authors, outbox},
    sync::recovery::restored_writes::{LostWrites, overlap_of_restore},
};

pub(super) type Guards = std::collections::BTreeMap<Audience, Guard<Subject>>;

impl Planner<'_> {
    /// Whether no verdict on an earlier write can change what becomes of this one.
    pub(super) fn is_first(&self, item: &Item, sent: SentWrites, flights: usize) -> bool {
        let oldest = self.database.outbox().lane(Lane::Writes, 0).next();
        (flights == 0 && oldest.is_some_and(|it| it.seq == item.seq))
            || self.fails_behind_withdrawn_writes(item, sent, flights)
    }

    /// Whether an item is a spanning write that does not hold, and that no verdict before it can change:
    /// it builds on no undecided write, and all of those are out of the rows and go out withdrawn. If each
    /// such write waited for the one before, an outbox of them would drain at one to a round trip.
    fn fails_behind_withdrawn_writes(&self, item: &Item, sent: SentWrites, flights: usize) -> bool {
        let outbox = self.database.outbox();
        let Task::Write(write) = &item.task else {
            return false;
        };
        let earlier = || (outbox.lane(Lane::Writes, 0)).take_while(|it| it.seq < item.seq);
        let is_withdrawn = |it: &Item| {
            it.task.is_write() && !it.showing.is_shown() && sent.has_withdrawn_from(it.seq)
        };
        write.audiences().len() > 1
            && !item.showing.is_shown()
            && outbox.dependencies_of(write).next().is_none()
            && earlier().all(is_withdrawn)
            && earlier().filter(|it| it.saved.is_none()).count() == flights
    }

    /// `first` says that all of the device's earlier writes are decided, or that their verdicts cannot matter.
    /// It reads the write's rows from the disk only once the rest says that it may go.
    pub(super) fn plan_write(
        &self,
        item: &Item,
        write: &QueuedWrite,
        first: bool,
    ) -> Result<Option<SendPlan>> {
        let audiences = write.audiences();
        if self.database.progress().data.position < self.situation.unread_migration {
            return Ok(None);
        }
        if write.is_doomed() {
            return self.withdrawn(item, &[]).map(Some);
        }
        let recovery = &self.sync_state.recovery;
        let later_deletes = &recovery.later_deletes;
        if later_deletes.bear_on(item) {
            // A row that it inserts may have been restored where a later write had moved it.
            let is_open =
                |it: &Audience| !recovery.waits(*it) && !self.sync_state.rosters.awaits_resume(*it);
            let moved = Vec::from_iter(later_deletes.moved().filter(is_open));
            if !self.is_level_with(audiences) || !self.is_level_with(&moved) {
                return Ok(None);
            }
            let (draft, device) = (outbox::draft_of(self.database, item)?, self.identity.id());
            let lost = LostWrites {
                database: self.database,
                loss: later_deletes,
                device,
                author: self.sync_state.rosters.enrolment(device),
            };
            let overlap = lost.overlap(item, &draft, &recovery.forerunners)?;
            if overlap != Overlap::None {
                return self.repeated(item, overlap, Loss::DuplicateKey).map(Some);
            }
            let losses = later_deletes.losses(self.database, &draft)?;
            if !losses.is_empty() {
                return first.then(|| self.withdrawn(item, &losses)).transpose();
            }
        }
        if self.needs_verdicts_on_dependencies(item, write, first) {
            let losses: Vec<_> = (self.database.outbox().dependencies_of(write))
                .map(|(it, _)| {
                    if audiences.contains(&it) {
                        it
                    } else {
                        Audience::Store
                    }
                })
                .map(|audience| (audience, Loss::DependsOnLostWrite))
                .collect();
            return (first && self.is_level_with(audiences))
                .then(|| self.withdrawn(item, &losses))
                .transpose();
        }
        if audiences.len() == 1 {
            let draft = self.draft_to_send(item)?;
            if let Some((&audience, part)) = draft.parts.first_key_value()
                && part.terms.additions.after_loss.stands_for.is_some()
            {
                if !self.is_level_with(audiences) {
                    return Ok(None);
                }
                let made = (self.identity.id(), item.made_at);
                let overlap = overlap_of_restore(self.database, made, (audience, part))?;
                if overlap != Overlap::None {
                    return self
                        .repeated(item, overlap, Loss::ChangedSinceRead)
                        .map(Some);
                }
            }
            return Ok(Some(SendPlan::as_it_is(item, self.parts(&draft))));
        }
        self.plan_spanning(item, audiences, first)
    }

    /// A write from before a resume may delete a row whose lost insert has yet to come back. Nothing would then show
    /// that the row should be gone, so it has readers keep such a delete as a conflict.
    fn draft_to_send(&self, item: &Item) -> Result<Draft> {
        let mut draft = outbox::draft_of(self.database, item)?;
        for (&audience, part) in &mut draft.parts {
            let is_a_delete = |it: &RowChange| matches!(it, RowChange::Delete { .. });
            part.terms.additions.after_loss.keeps_missed_deletes = self
                .sync_state
                .recovery
                .misses_authors_in(audience)
                && (self.sync_state.rosters.latest_resume(audience))
                    .is_some_and(|it| item.made_at < it.position)
                && part.changes.iter().any(is_a_delete)
                && !missing_authors::writes_of_others(self.database, audience, self.identity.id())?
                    .is_empty();
        }
        Ok(draft)
    }

    /// Withdraws a write that would make a lost change a second time. If all of it has been made, it leaves no
    /// conflicts: they would show a row that may since have been deleted or moved, and invite a third time.
    fn repeated(&self, item: &Item, overlap: Overlap, loss: Loss) -> Result<SendPlan> {
        let mut draft = outbox::draft_of(self.database, item)?;
        if overlap == Overlap::Whole {
            (draft.parts.values_mut()).for_each(|part| *part = part.emptied());
        }
        let losses = Vec::from_iter(draft.parts.keys().map(|it| (*it, loss)));
        Ok(self.withdrawn_as(item, &draft, &losses))
    }

    /// Whether a write is not left for readers to judge by the writes that it names. It then waits
    /// for their verdicts. Each that applies is struck out, and if one is left it goes out
    /// withdrawn.
    fn needs_verdicts_on_dependencies(
        &self,
        item: &Item,
        write: &QueuedWrite,
        first: bool,
    ) -> bool {
        // Readers make a write lose if it is so old that they may have forgotten such a loss, and
        // waiting spares it that. Positions will do for a guess at its age: there are at least as
        // many as writes, and skipping some only makes it wait.
        let age = self
            .database
            .progress()
            .roster
            .position
            .0
            .saturating_sub(item.made_at.0);
        let is_old = self
            .database
            .rows()
            .schema()
            .is_none_or(|schema| age > schema.loss_window() / 2);
        // A guard would not keep the store from forgetting a loss, which could make a circle's part
        // lose alone.
        let could_apply_in_part =
            first && write.audiences().len() > 1 && self.is_known_to_hold(item);
        // No part names a write to a circle that this one does not write to.
        let mut dependencies = self.database.outbox().dependencies_of(write);
        dependencies.any(|(audience, _)| {
            is_old || could_apply_in_part || !write.audiences().contains(&audience)
        })
    }

    /// Whether every part of a write has been tried on the rows in view, and holds.
    fn is_known_to_hold(&self, item: &Item) -> bool {
        item.showing.is_shown() && !(item.task.written().iter()).any(|it| self.is_reloading(*it))
    }

    pub(super) fn is_reloading(&self, audience: Audience) -> bool {
        let held = (audience.circle()).and_then(|it| self.sync_state.held.get(&it));
        held.is_some_and(|held| held.load.is_some())
    }

    /// Whether the device is current, and so is each of the write's circles that can be loaded.
    pub(super) fn is_level_with(&self, audiences: &[Audience]) -> bool {
        let will_appear = |circle| {
            self.sync_state.loads().any(|(it, _, load)| {
                it == circle
                    && (load.missing.is_none() || self.expects_key(circle))
                    && !self.sync_state.is_stuck(it.into())
            })
        };
        self.is_current()
            && self.database.progress().data.position >= self.situation.ahead.failed_at()
            && !audiences
                .iter()
                .filter_map(|audience| audience.circle())
                .any(will_appear)
    }

    /// Whether to wait for a circle's missing key. No write may hold up the reset that gives it up.
    fn expects_key(&self, circle: CircleId) -> bool {
        let is_reset = |item: &Item| matches!(item.task, Task::Change(Intent::Open { .. }));
        self.sync_state.is_owed_a_key(self.identity.id(), circle)
            && !self.database.outbox().lane(Lane::Changes, 0).any(is_reset)
    }

    /// Outsiders cannot learn that a circle's part lost, so the writer makes sure that it cannot.
    fn plan_spanning(
        &self,
        item: &Item,
        audiences: &[Audience],
        first: bool,
    ) -> Result<Option<SendPlan>> {
        let is_level = self.is_level_with(audiences);
        if !self.is_known_to_hold(item) {
            return (is_level && first)
                .then(|| self.withdrawn(item, item.showing.losses()))
                .transpose();
        }
        let draft = self.draft_to_send(item)?;
        if is_level {
            let rules = self.database.rows().guard_rules();
            let guard = |&audience: &Audience| {
                let guard = rules.guard(&draft, audience.circle()?, self.last_folded(audience))?;
                Some((audience, guard))
            };
            let mut guards: Guards = audiences.iter().filter_map(guard).collect();
            rules.guard_move(&draft, &mut guards, self.last_folded(Audience::Store));
            if first || guards.is_empty() {
                return Ok(Some(self.guarded(item, &draft, guards)));
            }
        }
        Ok(self.plan_early(item, draft))
    }

    /// A device that is behind, or has earlier writes without a verdict, cannot tell whether a spanning
    /// write still holds. It sends one only if nothing that it has missed could make it apply in part,
    /// or with guards by which the relay refuses it in that case.
    fn plan_early(&self, item: &Item, mut draft: Draft) -> Option<SendPlan> {
        let rules = self.database.rows().guard_rules();
        let mut guards = rules.adapt_to_go_early(&mut draft, |it| self.last_folded(it))?;
        let folded = self.database.progress().data.position;
        let is_enough = |(audience, guard): (&Audience, &Guard<Subject>)| {
            !self.sync_state.is_voided(*audience, folded)
                && (guard.tags.is_some() || !self.may_have_lost_a_right(*audience))
        };
        // The write may hold only because an earlier delete has freed a value, and that may yet lose.
        let follows_a_delete = || {
            let items = self.database.outbox().items().iter();
            let mut earlier = items.take_while(|it| it.seq < item.seq);
            earlier.any(|it| it.task.may_delete_in_store())
        };
        let may_go = !self.situation.ahead.holds(item.id, folded)
            && (guards.is_empty() || guards.iter().all(is_enough) && !follows_a_delete())
            && (guards.iter_mut()).all(|(audience, guard)| self.advance(&draft, *audience, guard));
        may_go.then(|| self.guarded(item, &draft, guards))
    }

    /// Starts a guard after the writes that have been read ahead. Returns false if one of them could beat its part.
    fn advance(&self, draft: &Draft, audience: Audience, guard: &mut Guard<Subject>) -> bool {
        let Some((ahead, schema)) = self.ahead_in(audience).zip(self.database.rows().schema())
        else {
            return true;
        };
        let may_be_beaten = ahead
            .missed
            .may_beat(schema, &draft.parts[&audience], guard);
        guard.after = guard.after.max(ahead.chain.last());
        !may_be_beaten
    }

    /// Whether roles have changed since the rows in view were judged by the write rules.
    fn may_have_lost_a_right(&self, audience: Audience) -> bool {
        let folded = self.database.progress().data.position;
        let has_changed =
            |it| (self.sync_state.rosters.chain(it)).is_none_or(|chain| chain.last() > folded);
        let schema = self.database.rows().schema();
        schema.is_none_or(Schema::has_write_rules)
            && (has_changed(audience) || has_changed(Audience::Store))
    }
}
