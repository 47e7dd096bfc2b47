//! What lasts from a `Hello` until the next, or until the connection ends.

pub(super) mod outgoing;
mod own_signatures;
pub(super) mod phase;
mod receipts;
pub(super) mod relay_clock;

use std::{collections::BTreeSet, sync::Arc};

use circlestore_protocol::{
    Audience, CircleId, Offer, Position, Rosters,
    message::{Block, CircleHistory, PositionedEntry, ToDevice, ToRelay},
};

use self::{
    outgoing::Outgoing,
    own_signatures::OwnSignatures,
    phase::{EndReason, SessionPhase},
    receipts::Receipts,
};
use super::inbound::{
    messages::{self, InboundAction, InboundMessage, RosterExtras},
    roster_checks,
    snapshot_pieces::SnapshotPieces,
};
use crate::{Result, Tampering};

/// The public fields are records with rules of their own. The rest changes only through the methods here.
#[derive(Default)]
pub(in crate::sync) struct Session {
    pub outgoing: Outgoing,
    pub receipts: Receipts,
    pub own_signatures: OwnSignatures,
    /// What the relay has told a revoked device of the store's resumes.
    pub kept_writes: Option<Vec<circlestore_protocol::KeptWrites>>,

    /// The circles for which a request is on its way.
    pub fetching: BTreeSet<CircleId>,
    /// Those of them whose answer is for a [tally](crate::sync::copies::hidden_circles), and not for their load.
    pub tallying: BTreeSet<CircleId>,

    /// The time of day by the relay's clock, when its latest messages came.
    pub relay_unix_ms: u64,

    phase: SessionPhase,
    /// Held while new writes are signed as soon as they are made. The database watches it.
    signing: Option<Arc<()>>,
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

    work: Work,
    /// Roster changes have come whose block has not, so the rosters may be half way through a step.
    rosters_incomplete: bool,
    snapshot_pieces: SnapshotPieces,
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
        self.work.has_any
    }

    pub fn outbox_waits(&self) -> bool {
        self.work.waits_for_a_circle
    }

    pub fn owes_first_rows(&self) -> bool {
        self.work.owes_first_rows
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
    pub fn note_work(&mut self, work: Work) {
        self.work = work;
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

    pub fn wake_by(&mut self, at_ms: u64) {
        self.outgoing.wake_by(at_ms);
    }

    /// Notes how far a message takes the session, and turns it into a step if it changes anything on disk.
    pub fn receive(
        &mut self,
        message: ToDevice,
        rosters: &Rosters,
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
                    !roster_checks::is_known(rosters, positioned.position, &positioned.entry)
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
            (ToDevice::Pong { token, head, .. }, true) => {
                (self.pongs, self.head) = (self.pongs.max(token), self.head.max(head));
                Ok(None)
            }

            (ToDevice::Offer(mut offer), is_welcome)
                if is_welcome != (offer.audience == Audience::Store) =>
            {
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
            _ => Err(Tampering::Nonsense.into()),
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
        let entries = messages::merge(entries, std::mem::take(&mut self.private));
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

    /// Starts the next session, and returns the one that has ended.
    pub fn start_anew(&mut self) -> Self {
        let receipts = self.receipts.for_next_session();
        std::mem::replace(
            self,
            Self {
                receipts,
                ..Self::default()
            },
        )
    }

    /// Returns what stays alive until [`Self::stop_signing`], or the session's end.
    pub fn start_signing(&mut self) -> std::sync::Weak<()> {
        Arc::downgrade(self.signing.get_or_insert_default())
    }

    /// It takes effect at once, and so before the app can commit again.
    pub fn stop_signing(&mut self) {
        self.signing = None;
    }

    /// Follows a `Welcome` that has come with an offer of the store. The relay's blocks then start at the head.
    pub fn skip_to_head(&mut self) {
        self.delivered = self.head;
    }

    /// Whether it has been sent the log as far as the relay has said that it goes.
    pub fn is_level(&self) -> bool {
        self.is_welcome() && self.has_reached_head()
    }
}

/// An offer's manifests and then its vouch, which are verified apart from the rest.
fn take_entries(offer: &mut Offer) -> Vec<PositionedEntry> {
    let mut entries = std::mem::take(&mut offer.load_plan);
    entries.extend(offer.vouch.take());
    entries
}

/// What the device had yet to send at the latest poll.
#[derive(Default)]
pub(in crate::sync) struct Work {
    /// The outbox had undecided items, or the device a new id or first rows to log.
    pub has_any: bool,
    /// All of those items were waiting for a circle.
    pub waits_for_a_circle: bool,
    /// The store's first rows were still to be published. The outbox waits for that.
    pub owes_first_rows: bool,
}
