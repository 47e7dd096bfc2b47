//! The state of sending, and all that the rest of the syncer may ask of it or tell it.

use std::sync::Arc;

use circlestore_protocol::{
    Audience, CircleId, Position, SnapshotTerms, Stamp, UploadId, WriteId,
    message::DueChange,
    message::{CircleHistory, EntryReceipt, Refusal},
};

use super::{
    anchoring::AppliedMigrations, backlog::Backlog, cutting_in::CuttingIn, key_upkeep::KeyUpkeep,
    pipeline::Pipeline, receipts::Receipts, sealing::Exposure, uploads::Uploads,
};
use crate::{Error, sync::scope::Scope};

#[derive(Default)]
pub(in crate::sync) struct Sender {
    pub(super) pipeline: Pipeline,
    pub(super) uploads: Uploads,
    pub(super) key_upkeep: KeyUpkeep,
    pub(super) migrations: AppliedMigrations,
    pub(super) backlog: Backlog,
    pub(super) cutting_in: CuttingIn,
    pub(super) exposures: Vec<Exposure>,
    /// In each lane, the item for whose sake the relay was last asked where the log ends.
    pub(super) asked_for: [i64; 3],
    /// Held while new writes are signed as soon as they are made. The database watches it.
    signing: Option<Arc<()>>,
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

    /// Returns what stays alive until [`Self::stop_signing`], or the session's end.
    pub(super) fn start_signing(&mut self) -> std::sync::Weak<()> {
        Arc::downgrade(self.signing.get_or_insert_default())
    }

    pub fn stop_signing(&mut self) {
        self.signing = None;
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

    pub fn receipts(&self) -> &Receipts {
        &self.pipeline.receipts
    }

    pub fn receipts_mut(&mut self) -> &mut Receipts {
        &mut self.pipeline.receipts
    }

    /// Notes that an entry of this device's is in the log, and moves `last` on as far as that allows.
    pub fn note_saved(&mut self, receipt: EntryReceipt, last: &mut Stamp) {
        self.pipeline.saved(receipt, last);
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
    pub fn review_keys(&mut self) {
        self.key_upkeep.review(Scope::All);
    }

    /// The same, for some audiences only.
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
}
