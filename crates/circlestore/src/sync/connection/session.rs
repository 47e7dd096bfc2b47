//! What lasts from a `Hello` until the next, or until the connection ends.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, CircleId, Denial, DeviceId, Offer, Position,
    message::{Block, CircleHistory, PositionedEntry, Refusal, ToDevice, ToRelay},
};

use super::{
    greeting::Cursors,
    outgoing::Outgoing,
    phase::{BlockHandling, EndReason, SessionPhase},
};
use crate::{
    Result, Tampering,
    storage::{Database, Lane},
    sync::{
        copies::{OwnSignatures, hidden_circles},
        files::FileTransfers,
        load::{download::Downloads, loader::DueCircles, shortcuts::Survey},
        publish::{forgetting::Forgetting, publisher::Publisher, vouching::Vouching},
        receive::inbound::{InboundAction, InboundMessage, RosterExtras, merge},
        recovery::{Parted, Reporter},
        send::Sender,
        sync_state::SyncState,
    },
};

/// The fields that are public are parts with state and rules of their own. The rest changes only
/// through the methods here.
#[derive(Default)]
pub(in crate::sync) struct Session {
    pub outgoing: Outgoing,
    pub sender: Sender,
    pub own_signatures: OwnSignatures,
    pub parted: Parted,
    /// What the relay has told a revoked device of the store's resumes.
    pub kept_writes: Option<Vec<circlestore_protocol::KeptWrites>>,
    pub reporter: Reporter,

    pub publisher: Publisher,
    pub vouching: Vouching,
    pub forgetting: Forgetting,
    pub downloads: Downloads,
    pub files: FileTransfers,
    pub due: DueCircles,
    pub shortcuts: Survey,
    /// The circles for which a request is on its way.
    pub fetching: BTreeSet<CircleId>,
    /// Those of them whose answer is for a [tally](crate::sync::copies::hidden_circles), and not for their load.
    pub tallying: BTreeSet<CircleId>,
    /// The circles that the store waits for: see [`crate::sync::load::last_verdicts`].
    pub last_verdicts: BTreeSet<CircleId>,
    /// Where that wait stands, and when it ends unless it gets further.
    pub standstill: Option<(crate::sync::load::last_verdicts::Standstill, u64)>,
    /// The time of day by the relay's clock, when its latest messages came.
    pub relay_unix_ms: u64,

    phase: SessionPhase,
    blocks: BlockHandling,
    /// A load has been put in view on this connection.
    has_loaded: bool,
    /// Someone is waiting for this device to finish, and may disconnect then, so nothing is put
    /// off.
    is_awaited: bool,
    /// The device had been revoked by the time of the `Welcome`.
    began_revoked: bool,

    /// The lost audiences whose keys the relay has told the device to keep, and the head of the `Welcome` that followed.
    kept_keys: Vec<Audience>,
    welcomed_at: Option<Position>,

    /// Whether the outbox had undecided items at the latest poll.
    has_work: bool,
    /// Whether all of them were [waiting for a circle](hidden_circles::outbox_waits).
    outbox_waits: bool,
    /// Whether the store's first rows were then still to be published. The outbox waits for that.
    owes_first_rows: bool,
    /// Roster changes have come whose block has not, so the rosters may be half way through a step.
    rosters_incomplete: bool,
    snapshot_pieces: super::snapshot_pieces::SnapshotPieces,
    /// Where the latest block ended. It runs ahead of the data cursor only while blocks are passed
    /// over.
    delivered: Position,
    /// The furthest that the relay has said that the log goes.
    head: Position,
    private: Vec<PositionedEntry>,
    pings: u64,
    pongs: u64,
}

impl Session {
    pub fn is_open(&self) -> bool {
        matches!(self.phase, SessionPhase::Open { .. })
    }

    /// Whether the relay has said that the keys of an audience, which was lost at this position, may go.
    pub fn has_released(&self, audience: Audience, lost_at: Position) -> bool {
        self.welcomed_at >= Some(lost_at) && !self.kept_keys.contains(&audience)
    }

    pub fn keep_keys_of(&mut self, audiences: Vec<Audience>) {
        self.kept_keys = audiences;
    }

    pub fn note_welcomed_at(&mut self, head: Position) {
        self.welcomed_at = Some(head);
    }

    pub fn is_over(&self) -> bool {
        matches!(self.phase, SessionPhase::Over { .. })
    }

    /// Known once the relay has welcomed the device.
    pub fn heartbeat_ms(&self) -> Option<u32> {
        match self.phase {
            SessionPhase::Greeting => None,
            SessionPhase::Open { heartbeat_ms } => Some(heartbeat_ms),
            SessionPhase::Over { heartbeat_ms } => heartbeat_ms,
        }
    }

    /// Asks for a new session. Only the first reason is logged.
    pub fn end(&mut self, reason: EndReason) {
        if !self.is_over() {
            tracing::info!(?reason, "the device ends its session, and starts another");
            self.phase = SessionPhase::Over {
                heartbeat_ms: self.heartbeat_ms(),
            };
        }
    }

    pub fn passes_over_for_a_load(&self) -> bool {
        !matches!(self.blocks, BlockHandling::Folding)
    }

    /// Ignores the writes in blocks for the rest of the session.
    pub fn pass_over_blocks(&mut self) {
        if !self.passes_over_for_a_load() {
            self.blocks = BlockHandling::PassingOver;
        }
    }

    pub fn announce_load(&mut self, cursors: Cursors) {
        self.blocks = BlockHandling::LoadAnnounced(cursors.into());
    }

    pub fn has_announced_a_load(&self) -> bool {
        matches!(self.blocks, BlockHandling::LoadAnnounced(_))
    }

    pub fn take_announced_load(&mut self) -> Option<Cursors> {
        let BlockHandling::LoadAnnounced(cursors) = &mut self.blocks else {
            return None;
        };
        let cursors = std::mem::take(&mut **cursors);
        self.blocks = BlockHandling::PassingOver;
        Some(cursors)
    }

    pub fn has_loaded(&self) -> bool {
        self.has_loaded
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    pub fn began_revoked(&self) -> bool {
        self.began_revoked
    }

    pub fn has_work(&self) -> bool {
        self.has_work
    }

    pub fn outbox_waits(&self) -> bool {
        self.outbox_waits
    }

    pub fn owes_first_rows(&self) -> bool {
        self.owes_first_rows
    }

    pub fn are_rosters_incomplete(&self) -> bool {
        self.rosters_incomplete
    }

    pub fn delivered(&self) -> Position {
        self.delivered
    }

    pub fn head(&self) -> Position {
        self.head
    }

    pub fn note_loaded(&mut self) {
        self.has_loaded = true;
    }

    /// Whoever was waiting for the device has been served.
    pub fn note_current(&mut self) {
        self.is_awaited = false;
    }

    pub fn note_began_revoked(&mut self) {
        self.began_revoked = true;
    }

    pub fn expect_more_rosters(&mut self) {
        self.rosters_incomplete = true;
    }

    pub fn note_rosters_complete(&mut self) {
        self.rosters_incomplete = false;
    }

    /// Notes what the device has yet to send, until the next poll.
    pub fn note_work(&mut self, database: &Database, sync_state: &SyncState, me: DeviceId) {
        let next_write = database.outbox().pending(Lane::Writes, 0).next();
        let written = next_write.map(|it| it.task.written()).unwrap_or_default();
        self.owes_first_rows = database.progress().unpublished_rows.is_some();
        self.outbox_waits = hidden_circles::outbox_waits(database, sync_state)
            || written.len() > 1
                && (written.iter().filter_map(|it| it.circle()))
                    .any(|it| sync_state.is_owed_a_key(me, it));
        self.has_work = !database.outbox().items().is_empty()
            || sync_state.is_changing_identity
            || self.owes_first_rows;
    }

    /// Follows a `Hello` that states this data cursor, and answers no question.
    pub fn start_at(&mut self, data: Position) {
        self.delivered = data;
    }

    /// Whether the relay has welcomed it, although it may be over by now.
    pub fn is_welcome(&self) -> bool {
        self.heartbeat_ms().is_some()
    }

    pub fn confirm(&mut self) {
        self.pings += 1;
        self.files.note_sync_wanted();
        self.is_awaited = true;
        if self.is_welcome() {
            self.outgoing.push(ToRelay::Ping(self.pings));
        }
    }

    /// Has the relay state its time again, unless it is about to.
    pub fn ask_the_time(&mut self) {
        if self.is_welcome() && self.pongs >= self.pings {
            self.pings += 1;
            self.outgoing.push(ToRelay::Ping(self.pings));
        }
    }

    /// A `Hello` that is about to be sent answers every question asked before it.
    pub fn hello(&mut self, data: Position) {
        (self.pongs, self.delivered) = (self.pings, data);
    }

    /// Follows a session on the same connection, whose `Hello` for this one stated `data`.
    pub fn go_on_from(&mut self, ended: &Self, data: Position) {
        (self.pings, self.pongs, self.is_awaited) = (ended.pings, ended.pongs, ended.is_awaited);
        (self.delivered, self.has_loaded) = (data, true);
    }

    pub fn has_reached_head(&self) -> bool {
        self.pongs >= self.pings && self.delivered >= self.head && !self.rosters_incomplete
    }

    /// Whether the writes in blocks are not folded: because of a load, because the store is waiting for a
    /// key, or because it is being read again.
    pub fn is_passing_over(&self, sync_state: &SyncState) -> bool {
        self.passes_over_for_a_load()
            || sync_state.store_missing.is_some()
            || sync_state.rereading.is_some()
    }

    pub fn wake_by(&mut self, at_ms: u64) {
        self.outgoing.wake_by(at_ms);
    }

    /// Deals with a message that changes nothing on disk, or turns it into a step that does.
    pub fn receive(
        &mut self,
        now_ms: u64,
        message: ToDevice,
        sync_state: &SyncState,
    ) -> Result<Option<InboundMessage<PositionedEntry>>> {
        let step = |action, entries| Ok(Some(InboundMessage { action, entries }));
        match (message, self.is_welcome()) {
            (
                ToDevice::Rosters {
                    mut entries,
                    wraps,
                    stamps,
                },
                _,
            ) => {
                let positions = entries.iter().map(|it| it.position);
                let extras = RosterExtras {
                    wraps,
                    terms: stamps.terms,
                    stamps: positions.zip(stamps.changes).collect(),
                };
                entries.retain(|positioned| {
                    !crate::sync::receive::rosters::is_known(
                        &sync_state.rosters,
                        positioned.position,
                        &positioned.entry,
                    )
                });
                step(InboundAction::Rosters(extras), entries)
            }
            (ToDevice::SnapshotBytes(bytes), _) => {
                self.snapshot_pieces.add(&bytes)?;
                Ok(None)
            }
            (ToDevice::Snapshots(copies), _) => {
                let copies = self.snapshot_pieces.complete(copies);
                step(InboundAction::Snapshots(copies), vec![])
            }
            (ToDevice::SnapshotsDue(due), true) => {
                self.sender.sign_snapshots(due);
                Ok(None)
            }
            (ToDevice::ChangesDue(due), _) => {
                self.sender.log_due_changes(due);
                Ok(None)
            }
            (ToDevice::Own(receipts), false) => step(InboundAction::Receipts(receipts), vec![]),
            (ToDevice::OwnWrites(author, writes), false) => {
                step(InboundAction::OwnWrites(author, writes), vec![])
            }
            (ToDevice::OwnProofs(proofs), false) => step(InboundAction::OwnProofs(proofs), vec![]),
            (
                ToDevice::Welcome {
                    head,
                    heartbeat_ms,
                    retention_s,
                },
                false,
            ) => {
                self.head = head.position;
                self.phase = SessionPhase::Open { heartbeat_ms };
                if self.passes_over_for_a_load() {
                    self.delivered = head.position;
                }
                if self.pongs < self.pings {
                    self.outgoing.push(ToRelay::Ping(self.pings));
                }
                step(InboundAction::Welcome(head, retention_s), vec![])
            }
            (ToDevice::Saved(receipt), true) => {
                self.head = self.head.max(receipt.position);
                step(InboundAction::Receipts(vec![receipt]), vec![])
            }
            (ToDevice::Private(entries), true) if self.private.is_empty() => {
                self.private = entries;
                Ok(None)
            }
            (ToDevice::Block(block), true) => self.receive_block(block),
            (ToDevice::History(page), true) if self.sender.reads_ahead(page.circle) => {
                self.take_page_ahead(page.circle, Some(page));
                Ok(None)
            }
            (ToDevice::Trimmed(circle), true) if self.sender.reads_ahead(circle) => {
                self.take_page_ahead(circle, None);
                Ok(None)
            }
            (
                ToDevice::History(CircleHistory {
                    circle,
                    after,
                    through,
                    entries,
                    is_continued,
                }),
                true,
            ) => step(
                InboundAction::History {
                    circle,
                    after,
                    through,
                    is_continued,
                },
                entries,
            ),
            (
                ToDevice::Refused {
                    refusal: Refusal::Denied(Denial::Forked),
                    ..
                },
                true,
            ) => Err(Tampering::Fork.into()),
            (
                ToDevice::Refused {
                    attempt,
                    id,
                    refusal,
                    at,
                },
                true,
            ) => {
                let is_news = self.sender.note_refused(now_ms, attempt, id, refusal, at);
                if refusal == Refusal::Restored {
                    self.reporter.note_held_back();
                }
                match refusal {
                    Refusal::OverBudget(_) if is_news => step(InboundAction::OverBudget, vec![]),
                    // Another copy of this device has made a roster change, and this one was sent a
                    // snapshot in its place. No more reading would tell it where its entries end.
                    Refusal::Denied(Denial::OutOfOrder)
                        if is_news && self.sender.is_refused_in_vain() =>
                    {
                        self.sender.receipts_mut().note_lack_of_receipts();
                        self.end(EndReason::ReceiptsNeeded);
                        Ok(None)
                    }
                    Refusal::SequenceTaken(proof) => {
                        step(InboundAction::OwnProofs(vec![proof]), vec![])
                    }
                    _ => Ok(None),
                }
            }
            (ToDevice::Received { upload, bytes }, true) => {
                self.sender.note_received(now_ms, upload, bytes);
                Ok(None)
            }
            (ToDevice::Reservation { retry_ms }, true) => {
                self.sender.note_reservation(now_ms, retry_ms);
                Ok(None)
            }
            (ToDevice::Pong { token, head, .. }, true) => {
                (self.pongs, self.head) = (self.pongs.max(token), self.head.max(head));
                Ok(None)
            }
            (ToDevice::Offer(offer), true) if offer.audience == Audience::Store => {
                self.publisher.horizon(offer.horizon);
                Ok(None)
            }
            (ToDevice::Offer(mut offer), is_welcome)
                if is_welcome != (offer.audience == Audience::Store) =>
            {
                if !is_welcome {
                    self.pass_over_blocks();
                }
                let entries = take_entries(&mut offer);
                step(InboundAction::Offer(offer), entries)
            }
            (ToDevice::Shortcut(mut offer), true) => {
                let entries = offer.as_deref_mut().map(take_entries);
                step(InboundAction::Shortcut(offer), entries.unwrap_or_default())
            }
            (ToDevice::Trimmed(circle), true) => step(InboundAction::Trimmed(circle), vec![]),
            (ToDevice::Chunk { hash, bytes }, true) => {
                step(InboundAction::Chunk(hash, bytes), vec![])
            }
            (ToDevice::File(reply), true) => {
                self.files.hear(now_ms, reply);
                Ok(None)
            }
            (ToDevice::ChunkKept { hash, kept }, true) => {
                self.publisher.chunk_kept(hash, kept);
                self.outgoing.extend(self.publisher.uploads());
                Ok(None)
            }
            _ => Err(Tampering::Nonsense.into()),
        }
    }

    fn take_page_ahead(&mut self, circle: CircleId, page: Option<CircleHistory>) {
        if self.sender.take_page(circle, page) {
            self.fetching.remove(&circle);
        }
    }

    fn receive_block(
        &mut self,
        Block {
            after,
            through,
            entries,
        }: Block,
    ) -> Result<Option<InboundMessage<PositionedEntry>>> {
        let entries = merge(entries, std::mem::take(&mut self.private));
        if after != self.delivered || through.position < after {
            return Err(Tampering::Disorder(self.delivered).into());
        }
        self.delivered = through.position;
        let is_heartbeat = after == through.position && entries.is_empty();
        Ok((!is_heartbeat).then_some(InboundMessage {
            action: InboundAction::Block { after, through },
            entries,
        }))
    }
}

/// An offer's manifests and then its vouch, which are verified apart from the rest.
fn take_entries(offer: &mut Offer) -> Vec<PositionedEntry> {
    let mut entries = std::mem::take(&mut offer.load_plan);
    entries.extend(offer.vouch.take());
    entries
}
