//! The state of sending: what the rest of the syncer may ask of it or tell it, and the steps that seal an entry and put it in flight.

use circlestore_protocol::{
    Anchor, Audience, Change, CircleId, Denial, DeviceId, Epoch, Intent, Motion, Position,
    Rejection, Rosters, SnapshotTerms, Stamp, StoreChange, Submission, Unready, UploadId, Wrap,
    WriteId, WriteKind,
    message::{CircleHistory, DueChange, EntryReceipt, Refusal},
};

use super::{
    backlog::Backlog,
    context::{Basis, SendContext},
    cutting_in::CuttingIn,
    key_upkeep::KeyUpkeep,
    openings,
    pipeline::{Flight, FlightKind, Pipeline},
    plan::planner::{Planned, SendPlan},
    runs::RUN_ENTRIES,
    uploads::{Submit, Uploads},
};
use crate::{
    Error, Result,
    sync::{files, scope::Scope},
};

#[derive(Default)]
pub(in crate::sync) struct Sender {
    pub(super) pipeline: Pipeline,
    pub(super) uploads: Uploads,
    pub(super) key_upkeep: KeyUpkeep,
    pub(super) migrations: AppliedMigrations,
    pub(super) backlog: Backlog,
    pub(super) cutting_in: CuttingIn,
    exposures: Vec<Exposure>,
    /// In each lane, the item for whose sake the relay was last asked where the log ends.
    pub(super) asked_for: [i64; 3],
}

/// The devices that an add was last sent with a circle's key for.
///
/// A relay discards what it refuses. In case it does not, the key is replaced if one of them is not
/// to have it after all.
struct Exposure {
    item: WriteId,
    key: (Audience, Epoch),
    recipients: Vec<DeviceId>,
}

/// The migrations that the device has applied. A session ends if the schema is built anew, so the position
/// of the latest says whether these are still all.
#[derive(Default)]
pub(super) struct AppliedMigrations {
    pub latest: Option<Position>,
    pub anchors: Vec<Anchor>,
    /// Whether the next write waits for what only another member can do about them.
    pub holds_a_write: bool,
}

impl Sender {
    /// The sender of the next session, which takes over what outlasts this one.
    pub fn hand_over(&mut self) -> Self {
        Self {
            pipeline: self.pipeline.for_next_session(),
            backlog: std::mem::take(&mut self.backlog),
            cutting_in: std::mem::take(&mut self.cutting_in),
            exposures: std::mem::take(&mut self.exposures),
            ..Self::default()
        }
    }

    pub fn connected(&mut self) {
        self.backlog.connected();
        self.cutting_in.connected();
    }

    /// Follows any message of the relay's.
    pub fn note_heard(&mut self, now_ms: u64, is_welcome: bool) {
        self.cutting_in.note_heard(now_ms, is_welcome);
    }

    /// Whether no entry is in flight.
    pub fn is_idle(&self) -> bool {
        self.pipeline.is_empty()
    }

    /// Whether it waits for an answer, or for the end of a pause.
    pub fn is_busy(&self, counts_checkpoint_steps: bool) -> bool {
        self.pipeline.is_busy(counts_checkpoint_steps)
    }

    /// Whether this connection has saved an entry, or got further with one.
    pub fn has_saved(&self) -> bool {
        self.pipeline.has_saved()
    }

    /// How often it has started again. What was sent before that and has no receipt must be sent anew.
    pub fn attempt(&self) -> u32 {
        self.pipeline.attempt()
    }

    /// Where the log ended when a guard last failed.
    pub fn guard_failed_at(&self) -> Position {
        self.pipeline.ahead.failed_at()
    }

    /// Whether the next answer about a circle's writes is for a guard that has failed.
    pub fn reads_ahead(&self, circle: CircleId) -> bool {
        self.pipeline.ahead.has_asked_for(circle)
    }

    /// Takes a page of that answer, or `None` if the writes have been trimmed. Returns whether the answer is complete.
    pub fn take_page(&mut self, circle: CircleId, page: Option<CircleHistory>) -> bool {
        self.pipeline.ahead.take(circle, page)
    }

    /// What holds up the outbox until someone else acts, or a budget is renewed.
    pub fn obstacle(&self) -> Option<Error> {
        if let Some(error) = self.pipeline.pauses.gate() {
            Some(error)
        } else if self.pipeline.pauses.is_over_budget() {
            Some(Error::OverBudget)
        } else {
            (self.migrations.holds_a_write).then_some(Error::SchemaUnconfirmed)
        }
    }

    /// No urgent item is sent until the rosters have been read this far.
    pub fn urgent_held_until(&self) -> Position {
        self.pipeline.pauses.urgent_held_until()
    }

    /// Whether it waits for a roster change that may be far beyond the blocks that have been delivered.
    pub fn is_stale_far_beyond(&self, delivered: Position) -> bool {
        self.pipeline.is_stale_far_beyond(delivered)
    }

    /// The items that a relay has lately refused because their user is over a budget.
    pub fn items_over_budget(&self) -> impl Iterator<Item = WriteId> {
        self.pipeline.pauses.items_over_budget()
    }

    /// Whether entries keep being refused, although the device had read all that the relay judged by.
    pub fn is_refused_in_vain(&self) -> bool {
        self.pipeline.pauses.is_refused_in_vain()
    }

    /// As [`Signal::EntrySaved`](crate::sync::signal::Signal::EntrySaved).
    pub fn note_saved(&mut self, receipt: EntryReceipt, last: Stamp, has_gap: bool) {
        self.pipeline.saved(receipt, last, has_gap);
    }

    /// The relay has so many bytes of an upload. One that takes in new bytes is working, however slow the link.
    pub fn note_received(&mut self, now_ms: u64, upload: UploadId, bytes: u32) {
        if self.uploads.note_received(now_ms, upload, bytes) {
            self.pipeline.note_upload_progress();
        }
    }

    pub fn is_uploading(&self) -> bool {
        self.uploads.is_under_way()
    }

    /// That entry was for an item of the outbox.
    pub fn note_item_saved(&mut self) {
        self.pipeline.note_item_saved();
    }

    /// The relay has refused an entry when the log ended at `at`. Returns false if that has been dealt with.
    pub fn note_refused(
        &mut self,
        now_ms: u64,
        attempt: u32,
        id: WriteId,
        refusal: Refusal,
        at: Position,
    ) -> bool {
        let is_news = self.pipeline.refused(now_ms, attempt, id, refusal, at);
        if is_news {
            self.key_upkeep.review(Scope::All);
        }
        is_news
    }

    /// The relay has answered the request for the right to open the store's epoch.
    pub fn note_reservation(&mut self, now_ms: u64, retry_ms: u32) {
        self.pipeline.reservation(now_ms, retry_ms);
    }

    /// The app has called for a sync, which ends the pauses that only spare the relay.
    pub fn note_sync_wanted(&mut self) {
        self.key_upkeep.note_sync_wanted();
        self.pipeline.pauses.try_gate_again();
    }

    /// The rosters or the keys have changed, so there may be keys to ask for or to give.
    pub fn review_keys_of(&mut self, scope: Scope) {
        self.key_upkeep.review(scope);
    }

    /// The relay has asked for these snapshots.
    pub fn log_due_changes(&mut self, due: Vec<DueChange>) {
        self.key_upkeep.log_due_changes(due);
    }

    pub fn sign_snapshots(&mut self, due: Vec<(Audience, SnapshotTerms)>) {
        self.key_upkeep.sign_snapshots(due);
    }

    /// Another device has signed one.
    pub fn note_snapshot(&mut self, audience: Audience) {
        self.key_upkeep.note_snapshot(audience);
    }

    pub fn note_receipts_listed(&mut self) {
        self.pipeline.note_receipts_listed();
    }

    /// Follows an item's end unsent. If it is an add, the key that it was sent with is replaced.
    pub fn note_rejected(&mut self, id: WriteId) {
        self.pipeline.pauses.forget(id);
        for exposure in self.exposures.extract_if(.., |it| it.item == id) {
            self.key_upkeep.rotate(exposure.key.0);
        }
    }

    /// Asks for a second admin's consent. Returns false if that is done already, or cannot be.
    pub(super) fn propose(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        intent: &Intent,
    ) -> bool {
        let motion = context
            .composer()
            .motion(basis.last, intent, &mut context.random());
        motion.is_some_and(|motion| {
            self.send_change(context, basis, context.new_id(), &Intent::Propose(motion))
                .is_ok()
        })
    }

    pub(super) fn send_change(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        id: WriteId,
        intent: &Intent,
    ) -> Result<(), Unready> {
        self.send_change_with(context, basis, id, intent, None)
    }

    /// `list` is that of the code which the change makes.
    pub(super) fn send_change_with(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        id: WriteId,
        intent: &Intent,
        list: Option<Wrap>,
    ) -> Result<(), Unready> {
        let stamp = self.pipeline.next_stamp(basis.last, id);
        let mut submission = context
            .composer()
            .change(stamp, intent, &mut context.random())?;
        submission.wraps.extend(list);
        submission.check_size()?;
        // An admin keeps too little of other circles' rosters to tell that a change would cost one of them.
        let motion = submission.entry.roster().and_then(|it| it.change.motion());
        let is_proposal = (submission.entry.roster())
            .is_some_and(|it| matches!(it.change, Change::Store(StoreChange::Propose(_))));
        let stands = |why: &Rejection| match why {
            // Without that, it was for a paper key that had just become senior, which the change now leaves out.
            Rejection::NeedsConsent => {
                context
                    .sync_state
                    .is_bound_to_consent(context.identity.id())
                    && !is_seconded(context, motion.as_ref())
            }
            // Someone who has left is sent none of what has happened in the circle since.
            Rejection::Superseded => matches!(intent, Intent::Reinstate { .. }),
            _ => matches!(
                intent,
                Intent::RevokeLineage { .. }
                    | Intent::Remove { destroy: false, .. }
                    | Intent::Reinstate { .. }
            ),
        };
        if !is_proposal && let Some(why) = self.pipeline.objection_to(id).filter(stands) {
            let (state, me) = (context.sync_state, context.identity.id());
            if let Some(motion) = motion.filter(|it| state.rosters.can_suspend(me, it)) {
                return self.send_change(context, basis, id, &Intent::Propose(motion));
            }
            return Err(Denial::from(why).into());
        }
        if let Intent::Add { .. } | Intent::Confirm { .. } = intent {
            self.note_exposure(id, &submission.wraps)?;
        }
        let opening = openings::behind(context, &submission.entry);
        self.submit(context, basis, submission);
        opening
            .into_iter()
            .for_each(|opening| self.submit(context, basis, opening));
        Ok(())
    }

    /// Opens the epochs that the rest of a run would otherwise wait for one by one. A pass needs an open one.
    pub(super) fn open_epochs_for_passes(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        rest: &[Planned],
    ) {
        let rosters = &context.sync_state.rosters;
        for item in rest {
            if let SendPlan::Change(Intent::Add {
                circle, invited, ..
            }) = &item.plan
                && !invited.is_empty()
                && rosters.open_epoch((*circle).into(), Rosters::NOW).is_none()
                && !self.pipeline.has_a_full_run()
            {
                let (audience, void) = ((*circle).into(), Vec::new());
                // If this fails, the add is rejected in its turn.
                let _ = self.send_change(
                    context,
                    basis,
                    context.new_id(),
                    &Intent::Open { audience, void },
                );
            }
        }
    }

    fn note_exposure(&mut self, item: WriteId, wraps: &[Wrap]) -> Result<(), Unready> {
        let Some(key) = wraps.first().map(|wrap| (wrap.audience, wrap.epoch)) else {
            return Ok(());
        };
        let recipients: Vec<_> = wraps.iter().map(|wrap| wrap.recipient).collect();
        let earlier = self
            .exposures
            .iter()
            .filter(|earlier| earlier.item == item && earlier.key == key);
        if earlier
            .flat_map(|earlier| &earlier.recipients)
            .any(|device| !recipients.contains(device))
        {
            return Err(Unready::NeedsEpoch(key.0));
        }
        self.exposures.retain(|it| it.item != item);
        // Adds are sent in order, so any before these have ended.
        self.exposures
            .drain(..self.exposures.len().saturating_sub(2 * RUN_ENTRIES));
        self.exposures.push(Exposure {
            item,
            key,
            recipients,
        });
        Ok(())
    }

    pub(super) fn submit(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        submission: Submission,
    ) {
        let (entry, pipeline) = (&submission.entry, &mut self.pipeline);
        let sealed = entry
            .write()
            .into_iter()
            .flat_map(|write| write.parts())
            .map(|part| part.sealed.len());
        let bytes = sealed.sum::<usize>() + submission.wraps.len() * Wrap::BYTES;
        let kind = match entry.write().map(|write| &write.kind) {
            // What follows a rejection may depend on the rejected item. A handover is sent until it has been read.
            None | Some(WriteKind::RejectionNotice | WriteKind::Handover) => {
                FlightKind::RosterChange
            }
            Some(
                WriteKind::Changes
                | WriteKind::Withdrawn
                | WriteKind::AskFullCheckpoint
                | WriteKind::Returned(_)
                | WriteKind::Restated(_),
            ) => FlightKind::Write,
            Some(
                WriteKind::Pin
                | WriteKind::Manifest(_)
                | WriteKind::Vouch(_)
                | WriteKind::Forget(_),
            ) => FlightKind::CheckpointStep,
        };
        let flight = Flight {
            stamp: entry.stamp,
            bytes,
            kind,
            served: basis.served,
        };
        pipeline.sent(flight, basis.cursor);

        self.uploads.push(Submit {
            attempt: pipeline.attempt(),
            queued: basis.queued,
            folded: Some(basis.folded),
            claims: files::claims_to_upload(context.device, &submission),
            submission,
        });
        (self.uploads).release(basis.now_ms, pipeline.attempt(), context.outgoing);
    }

    pub(super) fn open_epoch(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        audience: Audience,
    ) {
        if let Some(ask) = context.composer().ask_before_opening(audience)
            && !(self.pipeline).take_reservation(basis.now_ms, ask, context.outgoing)
        {
            return;
        }
        self.pipeline.count_delay();
        // This fails only if the device has lost access, and the item that needed it is then
        // rejected.
        let _ = self.send_change(
            context,
            basis,
            context.new_id(),
            &openings::opening(audience),
        );
    }
}

/// Whether the store requires consent, and another admin has proposed this.
fn is_seconded(context: &SendContext<'_>, motion: Option<&Motion>) -> bool {
    let (state, me) = (context.sync_state, context.identity.id());
    let mut proposals = state.rosters.store().consent().proposals().iter();
    state.is_bound_to_consent(me)
        && proposals.any(|it| Some(it.user) != state.user_of(me) && Some(&it.motion) == motion)
}
