//! What a device and a relay say to each other: one [`crate::codec`] value in each binary WebSocket
//! message.
//!
//! ```text
//! relay   Challenge
//! device  Hello                      or Enrol, answered by Saved or Refused, which ends the connection
//! relay   Rosters*  (Own | OwnProofs | OwnWrites)*  Welcome    the keys are current: the device may now Submit
//! relay   (Rosters*  Private?  Block)*   from the device's data cursor to the head, then live
//! ```
//!
//! A device has two cursors. Its **roster** cursor moves to the head at `Welcome`, so that it can
//! seal and send before it has caught up. Its **data** cursor follows in blocks. Roster changes are
//! never in a block, and always arrive before the block that covers their position.
//!
//! Where a roster has a [snapshot](crate::Snapshot), a device that is new to it, or further behind
//! than the relay's oldest change, is sent `Snapshots` among its `Rosters`.
//!
//! A device that is far behind, and gives its terms in `Hello`, is sent an `Offer` just before
//! `Welcome`. Blocks then start at the head, only to keep its rosters current, and hold no writes.
//! It fetches the offer's chunks and its circles' share of the gap, and loads. For the rest it says
//! `Hello` once more, on this connection or a new one.
//!
//! A device that is off screen and current says `Rest`, which ends its session but not its
//! connection. It is then sent only `Resting`, as a slow heartbeat, and `AccessEnded` if it loses an
//! audience. When it wants to send or to catch up, it says `Hello` again.
//!
//! After `Welcome`, data is under flow control: the relay puts a `Probe` among it now and then, and
//! sends only so much beyond the latest that the device has acknowledged. A message that is large
//! for the device's link comes in `Fragment`s. Answers need no credit, and may come between any two
//! messages. [`crate::FlowReceiver`] is the device's side of this.
//!
//! A device that was revoked before its `Hello` is sent no wraps, and no request of its is read.
//! Its blocks hold only what it needs to decide its own saved writes. They end with the last of
//! those, and `Bye` follows.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Audience, CircleClaim, CircleId, Denial, Entry, Hash, Offer, OfferTerms, Position, PublicKeys,
    SequenceProof, Signature, SnapshotCopy, SnapshotTerms, Stamp, StoreId, Submission, Versions,
    Wrap, WriteId, codec::digest,
};
pub use crate::{
    directions::{Directions, Inquiry},
    versions::VERSION,
};

/// A position, with the start of the relay's hash of the whole log up to it.
///
/// A device only hands it back, so that a relay restored from an old backup can tell that its log
/// is not the one that the device followed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The position.
    pub position: Position,
    /// All zeros at [`Position::START`].
    pub link: [u8; 8],
}

/// An entry at its position, showing the parts that its recipient may read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionedEntry {
    /// Where it is in the log.
    pub position: Position,
    /// The entry.
    pub entry: Entry,
}

/// A relay's word that one of the device's own entries is durable.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryReceipt {
    /// The stamp of the variant that is in the log.
    pub stamp: Stamp,
    /// Where it is.
    pub position: Position,
}

/// A relay's word that a write is in its author's [hash](crate::SequenceNumbers::writes_hash) for some audiences.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedWrite {
    /// The write's id.
    pub id: WriteId,
    /// Its [entry's sequence number](Stamp::number).
    pub number: u64,
    /// Those that it has a part for.
    pub audiences: Vec<Audience>,
}

/// A device, or an unused code, says who it is and how far it has read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The wire version of this connection, which is the newest that both ends know, and the newest
    /// store format that the device reads.
    pub versions: Versions,
    /// The store.
    pub store: StoreId,
    /// The URL that the device dialled. A relay refuses one that is not its own, since whoever
    /// answers there could have passed on this relay's challenge as its own.
    pub relay: String,
    /// Keys that the store's roster holds.
    pub keys: PublicKeys,
    /// Their signature over [`Hello::proof`].
    pub signature: Signature,
    /// It has every roster change and wrap that it may have, up to here.
    pub roster: Mark,
    /// It has every write that it may read, up to here.
    pub data: Mark,
    /// Asks for blocks that start at the head and hold no writes, as an audit does.
    pub rosters_only: bool,
    /// `None` asks for a replay from `data`, and is sent an `Offer` only if the log has been
    /// trimmed past it.
    pub terms: Option<OfferTerms>,
    /// Asks for `Own` to start after this position, and not at `data`. A copy that has just become
    /// a new device has read past its own enrolment under its old id.
    pub own_after: Option<Position>,
    /// It ends a rest, only because the device has something to send. The relay then answers from
    /// what it has in memory, and holds its blocks back until it has answered a request.
    pub woke_to_send: bool,
    /// The circles that list the device's user, as far as it knows. A relay may have forgotten that
    /// they ever did, and [asks](CloseReason::NameCircles) for this if it must.
    pub circles: Option<Vec<CircleClaim>>,
}

impl Hello {
    /// What a device signs to answer a challenge from the relay at that URL.
    pub fn proof(store: StoreId, relay: &str, challenge: &[u8; 16]) -> Hash {
        digest("hello", &(store, relay, challenge))
    }
}

/// From a device to a relay.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRelay {
    /// Starts a session. A code's session ends after `Welcome`. A device may end its session with
    /// another that has the same signature, which is answered by `Again` and then as the first was.
    Hello(Box<Hello>),
    /// Instead of `Hello`: a `Found`, a `Join` or a `Copy`, whose author is in no roster yet.
    Enrol {
        /// The store.
        store: StoreId,
        /// The operator's secret for creating stores, where the relay asks for one.
        token: Option<String>,
        /// The entry.
        submission: Submission,
    },
    /// Asks for one of the device's own entries to be saved. Each is answered by `Saved` or
    /// `Refused`.
    Submit {
        /// Changes whenever the device starts its pipeline again, so that it can ignore earlier
        /// refusals.
        attempt: u32,
        /// It was made while the device was offline. If it is for everyone, it may be told to wait
        /// for room.
        queued: bool,
        /// How far the device had folded the store when it sealed the entry. A write is refused if a migration has
        /// come since. With `None` it is saved all the same, and may lose for that.
        folded: Option<Position>,
        /// The entry.
        submission: Submission,
    },
    /// Asks for the next writes of a circle that the device is in. Answered by as many pages of
    /// `History` as the link carries in a round trip.
    Fetch {
        /// The circle.
        circle: CircleId,
        /// The device has its writes up to here.
        after: Position,
    },
    /// Asks to be the one device that opens the store's closed epoch. Answered by `Reservation`.
    AskReservation,
    /// Asks where the log ends, and what time it is. Answered by `Pong`.
    Ping(u64),
    /// Asks how best to load an audience from nothing, up to the session's latest block at most.
    /// Answered by `Offer`.
    Survey {
        /// The audience.
        audience: Audience,
        /// What the device will take.
        terms: OfferTerms,
    },
    /// As `Fetch`, but no further than `through`, where the device must have been in the circle.
    FetchBetween {
        /// The circle.
        circle: CircleId,
        /// The device has its writes up to here.
        after: Position,
        /// Where the last page ends.
        through: Position,
    },
    /// Uploads a sealed chunk, which a manifest is soon to name. Answered by `ChunkKept`.
    PutChunk(Bytes),
    /// Asks for a chunk that a manifest of one of the device's audiences names. Answered by
    /// `Chunk`.
    GetChunk {
        /// The audience.
        audience: Audience,
        /// The chunk.
        hash: Hash,
    },
    /// Asks for the next page of a trail that the device may read now. Answered by `Audit`.
    Audit {
        /// The trail.
        trail: Trail,
        /// The device has it up to here.
        after: Position,
        /// Where the last page ends.
        through: Position,
    },
    /// Ends the session of a device that has read the rosters up to here, and keeps its connection.
    /// Requests that have had no answer get none. Only another `Hello` may follow, and late
    /// acknowledgements.
    Rest(Position),
    /// The device has dealt with all that came before a `Probe`, and so before the earlier ones.
    Acknowledge {
        /// From the `Probe`.
        probe: u64,
        /// About how long the probe waited for the device's own work, and not for the network.
        busy_ms: u32,
    },
    /// Says what the device has of a log that may have lost its end. Answered by `Standing`.
    Report(Box<crate::Report>),
    /// Some of a large write's sealed parts. The first piece on a connection starts at 0, and a later one no further on
    /// than the relay has the upload. Answered by `Received`.
    Piece {
        /// What it is a piece of.
        upload: crate::UploadId,
        /// Where in that it starts.
        offset: u32,
        /// The piece.
        bytes: Bytes,
    },
    /// As `Submit`, for the write whose upload the pieces just before it have completed.
    SubmitUploaded {
        /// As in `Submit`.
        attempt: u32,
        /// As in `Submit`.
        queued: bool,
        /// As in `Submit`.
        folded: Option<Position>,
        /// The write.
        write: crate::UploadedWrite,
    },
    /// Asks which circles are better taken on by their checkpoints than by their writes. Answered by `Shortcut`.
    SurveyGaps {
        /// At most [`crate::limits::SURVEYED_GAPS`].
        gaps: Vec<crate::CircleGap>,
        /// Each load plan must end before this position.
        through: Position,
    },
    /// The device can send nothing more until it has read up to the log's present end. A busy relay sends it that
    /// ahead of other devices' backlogs. It has no answer.
    OutboxWaits,
    /// As `AskReservation`, for a large circle's closed epoch.
    AskCircleReservation(CircleId),
    /// A request about files. Answered by `File`.
    File(crate::file::FileRequest),
    /// As `Enrol`, for a `Join` or a `Copy` with many wraps. If the relay answers `Received`, they follow in `Piece`s.
    EnrolUploaded {
        /// Which store.
        store: StoreId,
        /// The change, and the name of its wraps.
        change: crate::UploadedWrite,
    },
    /// As `Enrol`, for a store that the relay has lost whole. The log then has only its first entry, and is stopped.
    ReturnFounding {
        /// The operator's token for creating stores.
        token: Option<String>,
        /// The entry.
        founding: Box<crate::ReturnedFounding>,
    },
    /// The schema that the device's app was written for. It has no answer, and goes only into the device's sighting.
    AppSchema(u32),
    /// Asks for `Sightings`. Only an admin may.
    AskSightings,
    /// A request about a store's hand-overs, in a session or instead of `Hello`. Answered by `Handover`.
    Handover(StoreId, crate::handover::HandoverRequest),
}

/// Some of an audience's history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trail {
    /// The writes with a part in it.
    Writes(Audience),
    /// The changes to its roster.
    Roster(Audience),
}

impl Trail {
    /// Whose it is.
    pub fn audience(self) -> Audience {
        let (Self::Writes(audience) | Self::Roster(audience)) = self;
        audience
    }
}

/// A page of a trail. For a device that may not read the trail, it is empty and ends where it
/// starts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditPage {
    /// As asked, or later if the relay has trimmed what came before.
    pub after: Position,
    /// The page is complete up to here.
    pub through: Position,
    /// The entries, in order, each with when it was saved: seconds since 1970, by its sequencer's
    /// clock.
    pub entries: Vec<(u64, PositionedEntry)>,
}

/// The store's writes in a range of the log. While live, the same bytes go to every device.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block {
    /// The range starts after this position: the end of the session's previous block.
    pub after: Position,
    /// It ends here. With no entries and no progress, the block is a heartbeat.
    pub through: Mark,
    /// Each write with a store part, in order, showing only that part.
    pub entries: Vec<PositionedEntry>,
}

/// A piece of an encoded [`ToDevice`]. The message counts as arriving with its last piece.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    /// It starts a message, and any that was unfinished is dropped.
    pub is_first: bool,
    /// It ends the message.
    pub is_last: bool,
    /// The next bytes of the encoding.
    pub bytes: Bytes,
}

/// A page of one circle's writes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircleHistory {
    /// The circle.
    pub circle: CircleId,
    /// As asked, or where the page that this continues ended.
    pub after: Position,
    /// The page is complete up to here. The last page ends exactly where the session's latest block
    /// did, so the circle is then level with the device's other audiences.
    pub through: Position,
    /// The writes, in order, showing only this circle's part.
    pub entries: Vec<PositionedEntry>,
    /// Whether the next page, or `Trimmed` in its place, follows without being asked for.
    pub is_continued: bool,
}

/// Why a relay did not save an entry. It keeps no trace of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The rules deny it. The device takes this as a hint only, and decides from its own roster.
    Denied(Denial),
    /// Not now: another device has a reservation, or the relay is overloaded.
    Busy {
        /// When to try again, in milliseconds.
        retry_ms: u32,
    },
    /// The operator does not let this device create stores.
    MayNotCreate,
    /// A reset would spoil the checkpoints that stand in for what the relay has trimmed. It may
    /// give up only epochs that began after this position.
    Trimmed(Position),
    /// The log has this write of the same device, whose sequence number is as high.
    SequenceTaken(SequenceProof),
    /// The user has used up a budget. Removals are still admitted, and so are revocations of
    /// devices. One of codes alone is admitted unless the budget is [`Budget::ClosingWraps`].
    OverBudget(Budget),
    /// From version 6. It would raise the store to a format that some relay does not read yet.
    RelaysOutdated,
    /// The log may have lost its end, so the entry must wait. A [`Standing`](crate::Standing) says for what.
    Restored,
    /// There may be a migration at this position, which the device must fold first. It then converts the write.
    UnreadMigration(Position),
    /// The operator has suspended the store, so its writes must wait.
    StoreSuspended,
    /// The store has used up its quota of disk, so its writes must wait.
    StoreFull,
}

/// What a relay counts for each user, day by day.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Budget {
    /// The bytes of her roster changes.
    RosterBytes,
    /// The wraps that they bring, or make necessary.
    Wraps,
    /// The bytes of her asks for keys, and of the answers.
    AskBytes,
    /// The bytes of her writes, and of her circles' checkpoints.
    WriteBytes,
    /// The wraps of the store's key that she makes necessary while writes wait, by a revocation or
    /// by a new device before the next epoch is open. This one is counted hour by hour.
    ClosingWraps,
}

impl From<Denial> for Refusal {
    fn from(denial: Denial) -> Self {
        Self::Denied(denial)
    }
}

/// Why a relay ends a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseReason {
    /// It holds no such store.
    UnknownStore,
    /// The keys are not in the roster, or did not sign the challenge.
    UnknownDevice,
    /// The code was used, cancelled or has expired.
    InviteEnded,
    /// The device was revoked, and has been sent its revocation and all else that it will get.
    Revoked,
    /// The device has read further than this log goes, or read another log.
    RolledBack,
    /// A message did not decode, came out of turn or broke a limit.
    BadMessage,
    /// It is shutting down, full, or out of touch with the log: try another.
    Unavailable,
    /// The URL in the `Hello` is not one of this relay's.
    WrongRelay,
    /// The device's wire version is no longer served, or the store has a format that it does not
    /// read.
    UpdateNeeded,
    /// As `RolledBack`, and an admin has restarted the store. This is the id of the latest restart.
    Restarted(WriteId),
    /// The device has been away for so long that its next `Hello` must name its circles.
    NameCircles,
    /// From version 6, in place of `Unavailable`: its operator is stopping it, as for an upgrade.
    Stopping,
}

/// From a relay to a device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToDevice {
    /// The first message of every version.
    Challenge {
        /// The newest wire version that the relay knows.
        version: u32,
        /// Random bytes to sign.
        nonce: [u8; 16],
        /// The relay's time of day, in Unix milliseconds. Relays enforce the expiry of codes, so a
        /// device measures it by this and never by its own clock.
        unix_ms: u64,
    },
    /// Roster changes that the device may see, and wraps addressed to it.
    ///
    /// Each roster's changes come in order, a circle's never before an earlier one of the store's,
    /// and a wrap never before the change that it came with. A circle that has just become visible
    /// comes from its start. The device skips what it has.
    Rosters {
        /// The changes.
        entries: Vec<PositionedEntry>,
        /// The wraps.
        wraps: Vec<Wrap>,
        /// What the device needs to return the changes.
        stamps: crate::Stamps,
    },
    /// The device's own entries between its data cursor and the head of `Welcome`, in order.
    Own(Vec<EntryReceipt>),
    /// `Rosters` and `Own` are complete.
    Welcome {
        /// At or after everything saved before `Hello`, except that it may be a moment older for
        /// [`Hello::woke_to_send`]. For a revoked device, its revocation.
        head: Mark,
        /// The longest that the relay will stay silent, in milliseconds.
        heartbeat_ms: u32,
        /// How long the relay keeps every write, in seconds. Devices keep what undoes a delete, and what
        /// they could give back after a restore, for as long.
        retention_s: u32,
    },
    /// Belongs to the next block: its writes that have a part in one of the device's circles, in
    /// order, showing those parts and the store's. Each replaces the block's copy at the same
    /// position, if there is one.
    Private(Vec<PositionedEntry>),
    /// Moves the data cursor, and the roster cursor if it passes it.
    Block(Block),
    /// The entry is durable, now or from an earlier try. Blocks through its position follow.
    Saved(EntryReceipt),
    /// The entry is not in the log, and nor is anything that names it as previous. Unless the
    /// refusal is `Busy`, blocks through `at` follow at once.
    Refused {
        /// From the `Submit`.
        attempt: u32,
        /// The entry's id.
        id: WriteId,
        /// Why.
        refusal: Refusal,
        /// The end of the log that it was judged against.
        at: Position,
    },
    /// Answers `Fetch`.
    History(CircleHistory),
    /// Answers `AskReservation`.
    Reservation {
        /// 0 if the reservation is this device's. Otherwise when to ask again, in milliseconds.
        retry_ms: u32,
    },
    /// Answers `Ping`. Blocks through `head` follow.
    Pong {
        /// From the `Ping`.
        token: u64,
        /// At or after everything saved before the `Ping`.
        head: Position,
        /// As in `Challenge`.
        unix_ms: u64,
    },
    /// The last message.
    Bye(CloseReason),
    /// Answers `Survey`, or comes just before `Welcome` and says that blocks will start at its
    /// head.
    Offer(Box<Offer>),
    /// Answers a fetch whose writes the relay no longer has. A `Survey` finds a checkpoint instead.
    Trimmed(CircleId),
    /// Answers `PutChunk`.
    ChunkKept {
        /// The chunk.
        hash: Hash,
        /// Whether it is now as durable as the log. If not, the device is over its quota or the
        /// disk is full.
        kept: bool,
    },
    /// Answers `GetChunk`.
    Chunk {
        /// As asked.
        hash: Hash,
        /// `None` if the relay does not have it.
        bytes: Option<Bytes>,
    },
    /// Answers `Audit`.
    Audit(AuditPage),
    /// Says only that the relay is working through a queue, in which this device has a place. It
    /// may come at any time.
    Wait,
    /// Ends a session whose device has said `Hello` again. Its requests that have had no answer get
    /// none.
    Again,
    /// Follows `Own`: the proofs of the writes among those entries that the relay still has, and of
    /// the device's latest write. One that the device did not make tells it that it is a copy.
    OwnProofs(Vec<SequenceProof>),
    /// Answers `Rest`, and is repeated as the heartbeat of a device that rests.
    Resting {
        /// The longest that the relay will stay silent, in milliseconds.
        heartbeat_ms: u32,
    },
    /// Tells a device that rests that it has since been removed from a circle, or revoked. Nobody
    /// signs this, so all that the device does about it is to catch up.
    AccessEnded,
    /// Asks for an `Acknowledge` once the device has dealt with all that came before.
    Probe(u64),
    /// A piece of a large message.
    Fragment(Fragment),
    /// Checkpoints would now bring the device up to date sooner than its blocks will. If it says
    /// `Hello` again, it is offered them. If not, the blocks go on.
    Behind,
    /// Comes before `Welcome` if the operator has named an HTTP cache. It is the URL to which a
    /// [`crate::ChunkPath`] is appended.
    ChunkCache(String),
    /// Takes the place of the `Rosters` up to each of these snapshots. The store's comes before any
    /// change, and a circle's after the store's changes up to its position.
    Snapshots(Vec<SnapshotCopy>),
    /// The next bytes of a roster that is too large for one message. Its end is in the first copy
    /// of the next `Snapshots`.
    SnapshotBytes(Bytes),
    /// Asks a device to sign snapshots of rosters whose admin or manager its user is. It need not.
    SnapshotsDue(Vec<(Audience, SnapshotTerms)>),
    /// Begins a greeting if the relay has trimmed the record of [`Hello::roster`], and so cannot check that
    /// mark. It names the latest restart. A device that has not read that one may have followed a lost log.
    EarlierRestart(WriteId),
    /// Answers a `Hello` if the store is stopped, or the device's marks are not on its log. Only
    /// `Report`, the `Submit` of the store's resume, and another `Hello` may follow.
    Parted,
    /// Answers `Report`.
    Standing(Box<crate::Standing>),
    /// Answers `Piece`.
    Received {
        /// From the `Piece`.
        upload: crate::UploadId,
        /// How much of it the relay has, from its start. That may include what an earlier connection has sent.
        bytes: u32,
    },
    /// Answers `SurveyGaps`: once for each circle that has a load plan, and then with `None`.
    Shortcut(Option<Box<Offer>>),
    /// Begins a revoked device's greeting, in a store that has resumed. It is sent no checkpoint and no later resume, so
    /// it could not otherwise tell which of its rows are the last copy.
    Kept(Vec<crate::KeptWrites>),
    /// Answers `File`.
    File(crate::file::FileReply),
    /// Comes before `Welcome`: the next of the writes that one of the device's ids has made since its data cursor.
    OwnWrites(crate::DeviceId, Vec<ListedWrite>),
    /// Begins a greeting: the audiences that the device has lost, and whose keys no remaining member has shown yet.
    /// It erases the keys of all others that it had lost by the `Welcome`. The store stands for all of a revoked device's.
    KeepKeys(Vec<Audience>),
    /// Asks a device to log changes that only a relay can tell to be due. It need not.
    ChangesDue(Vec<DueChange>),
    /// Only for a device that has made an [`Inquiry`], and ahead of the `Challenge` or as the last message. It is for
    /// whatever dials, and no part of a session.
    Directions(Directions),
    /// The latest sighting of each device that relays have one of. `None` for a user who is no admin.
    Sightings(Option<Vec<crate::Sighting>>),
    /// Answers `Handover`.
    Handover(crate::handover::HandoverReply),
}

/// A change to the store's roster that a relay [asks for](ToDevice::ChangesDue).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DueChange {
    /// [`crate::StoreChange::Settle`].
    Settle(Position),
    /// [`crate::StoreChange::Age`].
    Age(Position),
}

impl From<DueChange> for crate::Intent {
    fn from(due: DueChange) -> Self {
        match due {
            DueChange::Settle(revocation) => Self::Settle(revocation),
            DueChange::Age(through) => Self::Age(through),
        }
    }
}
