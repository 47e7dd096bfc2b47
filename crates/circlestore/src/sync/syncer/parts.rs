//! The parts that do a session's work, and the routing of [`Signal`]s to them.

use circlestore_protocol::{
    Audience, CircleId, Denial,
    message::{CircleHistory, PositionedEntry, Refusal, ToDevice},
};

use super::mode::Mode;
use crate::{
    Result, Tampering,
    sync::{
        batch::Batch,
        files::FileTransfers,
        handovers::Handovers,
        inbound::messages::{InboundAction, InboundMessage},
        load::{loader::Loader, size::SizeRule},
        publish::Publishing,
        recovery::reporter::Reporter,
        replica::Replica,
        retirer::Retirer,
        send::sender::Sender,
        session::{Session, phase::EndReason},
        signal::Signal,
    },
};

/// Each keeps its own state, and is lent the [`Replica`](crate::sync::replica::Replica) for a step.
pub(super) struct Parts {
    pub sender: Sender,
    pub loader: Loader,
    pub publishing: Publishing,
    pub files: FileTransfers,
    pub handovers: Handovers,
    pub reporter: Reporter,
    pub retirer: Retirer,
}

impl Parts {
    pub fn new(size_rule: SizeRule) -> Self {
        Self {
            sender: Sender::default(),
            loader: Loader::new(size_rule),
            publishing: Publishing::default(),
            files: FileTransfers::default(),
            handovers: Handovers::default(),
            reporter: Reporter::default(),
            retirer: Retirer::default(),
        }
    }

    /// Drops all that lasts only for a session.
    pub fn start_session(&mut self) {
        self.sender = self.sender.hand_over();
        self.loader.start_session();
        self.publishing = Publishing::default();
        self.files = FileTransfers::default();
        self.handovers = Handovers::default();
        self.reporter = Reporter::default();
    }

    /// Routes the signals of a transaction that is still open, and so can close a checkpoint at its pin.
    pub fn route_within(&mut self, mode: &mut Mode, batch: &mut Batch<'_>) -> Result<()> {
        let mut pins = Vec::new();
        for signal in batch.signals.drain(..) {
            match signal {
                Signal::OwnPinRead(audience, position, digest) => {
                    pins.push((audience, position, digest))
                }
                signal => self.route(mode, signal),
            }
        }
        (pins.into_iter()).try_for_each(|(audience, position, digest)| {
            self.publishing
                .close_checkpoint(batch, audience, position, digest)
        })
    }

    /// Passes a signal on to whatever it concerns.
    pub fn route(&mut self, mode: &mut Mode, signal: Signal) {
        let Self {
            sender,
            loader,
            files,
            handovers,
            ..
        } = self;
        let Publishing {
            publisher,
            vouching,
            forgetting,
        } = &mut self.publishing;
        match signal {
            Signal::KeysChanged(scope) => {
                sender.review_keys_of(scope);
                handovers.note_news();
            }
            Signal::ParcelSealed => handovers.note_news(),
            Signal::SnapshotSigned(audience) => sender.note_snapshot(audience),
            Signal::EntrySaved {
                receipt,
                last,
                has_gap,
            } => sender.note_saved(receipt, last, has_gap),
            Signal::ReceiptsListed => sender.note_receipts_listed(),
            Signal::ItemSaved => sender.note_item_saved(),
            Signal::ItemRejected(id) => sender.note_rejected(id),
            Signal::WaitsChanged => sender.note_sync_wanted(),
            Signal::SyncAsked => {
                files.note_sync_wanted();
                handovers.note_sync_wanted();
            }

            Signal::CheckpointMayBeDue(audience) => publisher.consider([audience]),
            Signal::VouchMayBeDue(audience) => vouching.review([audience]),
            Signal::AnotherPublishes(audience) => publisher.yield_to_another(audience),
            // A load has read it, so it is from an earlier session, whose publications have ended with it.
            Signal::OwnPinRead(..) => {}
            Signal::OwnManifestRead(audience) => publisher.published(audience),
            Signal::OwnManifestFalse(audience) => publisher.calm_down(audience),
            Signal::VouchRead(audience, vouch, is_own) => {
                vouching.note_logged(audience, &vouch, is_own)
            }
            Signal::DeletionsForgotten(audience, through) => {
                forgetting.note_forgotten(audience, through)
            }
            Signal::RowsLeftView(audience) => publisher.abandon(audience),

            Signal::NoRoute(audience) => loader.downloads.rest(audience),
            Signal::RouteOpensAt(audience, position) => {
                loader.downloads.ask_again_at(audience, position)
            }
            Signal::ChunkNeeded(audience, hash) => loader.downloads.need(audience, hash),
            Signal::TransferEnded(audience) => loader.downloads.forget_need(audience),
            Signal::CircleDownloaded(circle) => loader.note_downloaded(circle),
            Signal::PurgeDue(circles) => loader.note_purge_due(circles),
            Signal::BlocksMustWait => drop(mode.start_loading()),
            Signal::LastVerdictsAwaited(circles) => {
                if let Some(loading) = mode.start_loading() {
                    loading.last_verdicts.wait_for(circles);
                }
            }
        }
    }

    /// Gives a message of an ordinary session to the part that has asked for it. Any other is the session's.
    /// Returns the step to take in a transaction, if it needs one.
    pub fn hear(
        &mut self,
        mode: &mut Mode,
        replica: &mut Replica,
        now_ms: u64,
        message: ToDevice,
    ) -> Result<Option<InboundMessage<PositionedEntry>>> {
        let (sender, session) = (&mut self.sender, &mut replica.session);
        match (message, session.is_welcome()) {
            (ToDevice::ChangesDue(due), _) => sender.log_due_changes(due),
            (ToDevice::SnapshotsDue(due), true) => sender.sign_snapshots(due),
            (ToDevice::Received { upload, bytes }, true) => {
                sender.note_received(now_ms, upload, bytes)
            }
            (ToDevice::Reservation { retry_ms }, true) => sender.note_reservation(now_ms, retry_ms),
            (
                ToDevice::Refused {
                    refusal: Refusal::Denied(Denial::Forked),
                    ..
                },
                true,
            ) => return Err(Tampering::Fork.into()),
            (
                ToDevice::Refused {
                    attempt,
                    id,
                    refusal,
                    at,
                },
                true,
            ) => {
                let is_news = sender.note_refused(now_ms, attempt, id, refusal, at);
                let action = self.follow_refusal(session, refusal, is_news);
                return Ok(action.map(|action| InboundMessage {
                    action,
                    entries: Vec::new(),
                }));
            }
            (ToDevice::History(page), true) if sender.reads_ahead(page.circle) => {
                self.take_page_ahead(session, page.circle, Some(page))
            }
            (ToDevice::Trimmed(circle), true) if sender.reads_ahead(circle) => {
                self.take_page_ahead(session, circle, None)
            }
            (ToDevice::File(reply), true) => self.files.hear(now_ms, reply),
            (ToDevice::Handover(reply), _) => self.handovers.hear(reply),
            (ToDevice::Offer(offer), true) if offer.audience == Audience::Store => {
                self.publishing.publisher.horizon(offer.horizon)
            }
            (ToDevice::ChunkKept { hash, kept }, true) => {
                self.publishing.publisher.chunk_kept(hash, kept);
                session.outgoing.extend(self.publishing.publisher.uploads());
            }
            (message, is_welcome) => {
                let step = session.receive(message, &replica.sync_state.rosters)?;
                // The mode changes now, and not with the step, since the next block is checked before either is applied.
                match step.as_ref().map(|it| &it.action) {
                    Some(InboundAction::Offer(_)) if !is_welcome => drop(mode.start_loading()),
                    Some(InboundAction::Welcome(..)) if mode.is_loading() => session.skip_to_head(),
                    _ => {}
                }
                return Ok(step);
            }
        }
        Ok(None)
    }

    fn follow_refusal(
        &mut self,
        session: &mut Session,
        refusal: Refusal,
        is_news: bool,
    ) -> Option<InboundAction> {
        match refusal {
            Refusal::OverBudget(_) if is_news => return Some(InboundAction::OverBudget),
            Refusal::SequenceTaken(proof) => return Some(InboundAction::OwnProofs(vec![proof])),
            Refusal::Restored => self.reporter.note_held_back(),
            // Another copy of this device has made a roster change, and this one was sent a
            // snapshot in its place. No more reading would tell it where its entries end.
            Refusal::Denied(Denial::OutOfOrder) if is_news && self.sender.is_refused_in_vain() => {
                session.receipts.note_lack_of_receipts();
                session.end(EndReason::ReceiptsNeeded);
            }
            _ => {}
        }
        None
    }

    fn take_page_ahead(
        &mut self,
        session: &mut Session,
        circle: CircleId,
        page: Option<CircleHistory>,
    ) {
        if self.sender.take_page(circle, page) {
            session.fetching.remove(&circle);
        }
    }
}
