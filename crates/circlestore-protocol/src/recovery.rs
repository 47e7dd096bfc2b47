//! What a device and a relay say to each other after the relay has lost the end of its log.
//!
//! The relay stops the store, and devices [report](Report) what they have. An admin then signs a
//! [`Resume`], and each audience continues from the rows of one device, its *source*. Two histories
//! are never merged.

use serde::{Deserialize, Serialize};

use crate::{
    Audience, AuthorSequences, Chain, CircleId, DeviceId, Entry, Hash, Head, Position,
    RosterChange, Signature,
    codec::digest,
    message::{Mark, PositionedEntry},
};

/// A run of records that one relay process appended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// Random, so that two relays which continue one backup have different terms.
    pub id: [u8; 8],
    /// The position of its first record. It lasts until the next term begins.
    pub first: Position,
}

/// The terms of one history of a log, oldest first. They show where two histories part, even after
/// trimming. A device only stores them and hands them back.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogTerms(pub Vec<Term>);

impl LogTerms {
    /// The terms that had begun by a position.
    pub fn through(&self, position: Position) -> &[Term] {
        let begun = self.0.iter().take_while(|term| term.first <= position);
        &self.0[..begun.count()]
    }

    /// The last position, up to `end`, at which both histories are in the same term.
    ///
    /// ```
    /// use circlestore_protocol::{LogTerms, Position, Term};
    ///
    /// let term = |id, first| Term { id: [id; 8], first: Position(first) };
    /// let lost = LogTerms(vec![term(1, 1), term(2, 50)]);
    /// let restored = LogTerms(vec![term(1, 1), term(3, 31)]);
    /// assert_eq!(lost.shared_with(&restored, Position(70)), Position(30));
    /// assert_eq!(lost.shared_with(&restored, Position(20)), Position(20));
    /// ```
    pub fn shared_with(&self, other: &Self, end: Position) -> Position {
        let pairs = self.0.iter().zip(&other.0);
        let common = pairs.take_while(|(own, other)| own == other).count();
        let parting = [self, other].into_iter().filter_map(|it| it.0.get(common));
        parting.fold(end, |end, term| {
            end.min(Position(term.first.0.saturating_sub(1)))
        })
    }
}

/// A relay's proof to itself that it once had a roster change in its log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeStamp {
    /// The position of the change before it in the same roster.
    pub previous: Position,
    /// Covers the entry, both positions and the log's terms up to there.
    pub mac: [u8; 8],
}

/// What comes with roster changes, so that a device can return them to a relay that has lost them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamps {
    /// Replaces the terms that the device has. It comes ahead of every mark and change in a new term.
    pub terms: Option<LogTerms>,
    /// One for each change of the message, in order.
    pub changes: Vec<ChangeStamp>,
}

impl Stamps {
    /// The changes of the message, as a device keeps them.
    pub fn attach<'a>(
        &'a self,
        entries: &'a [PositionedEntry],
    ) -> impl Iterator<Item = StampedChange> + 'a {
        (entries.iter().zip(&self.changes)).map(|(positioned, &stamp)| StampedChange {
            position: positioned.position,
            entry: positioned.entry.clone(),
            stamp,
        })
    }
}

/// A roster change as a relay sent it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampedChange {
    /// Where it was in the log.
    pub position: Position,
    /// The change.
    pub entry: Entry,
    /// The relay's proof.
    pub stamp: ChangeStamp,
}

impl StampedChange {
    /// What a [confirmation](RecoveryChange::Confirm) calls it.
    pub fn name(&self) -> Hash {
        digest("lost change", &(self.position, &self.entry))
    }
}

/// A store's first entry, as its founder returns it to a relay whose backup is older than the store.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReturnedFounding {
    /// The entry.
    pub entry: Entry,
    /// The term that it was in, so that every device's history continues the new log.
    pub term: Option<[u8; 8]>,
    /// The founding device's, over [`Self::proof`]. Any member has the rest.
    pub signature: Signature,
}

impl ReturnedFounding {
    /// What the founding device signs.
    pub fn proof(entry: &Entry, term: Option<[u8; 8]>) -> Hash {
        digest("returned founding", &(entry, term))
    }
}

/// A step in going on after a log has lost its end. Either kind of roster takes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryChange {
    /// Says which of the audience's writes stay. It closes the epoch. The store's makes every circle
    /// wait for one of its own.
    Resume(Resume),
    /// Says that a person has compared the members with those of a history that was lost.
    Confirm {
        /// The [name](StampedChange::name) of the lost change.
        lost: Hash,
    },
}

/// The state from which an audience continues.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume {
    /// The position of its last write that stays.
    pub cut: Position,
    /// Its chain of writes there.
    pub head: Head,
    /// The device that is to publish that state as a full checkpoint. There is none if the log has
    /// all those writes itself.
    pub source: Option<DeviceId>,
    /// Drawn anew for each signature, since all else can be the same when one backup is resumed twice.
    /// It is zero in what a relay proposes.
    pub nonce: [u8; 8],
}

impl Resume {
    /// The proposal that it answers.
    pub fn as_proposed(self) -> Self {
        let nonce = Default::default();
        Self { nonce, ..self }
    }
}

/// Which writes the log has of an audience that has resumed, and waits for no source.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptWrites {
    /// The audience.
    pub audience: Audience,
    /// The cut and the position of each of its resumes. The writes between the two were dropped.
    pub gaps: Vec<(Position, Position)>,
}

impl KeptWrites {
    /// Whether a resume has kept the write that the log's history has at this position.
    pub fn include(&self, position: Position) -> bool {
        let later = self.gaps.iter().filter(|(_, resumed)| position < *resumed);
        later.map(|(cut, _)| *cut).min() >= Some(position)
    }
}

/// What a device has, and what it asks of a relay that may have lost the end of its log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The terms of the history that it follows.
    pub terms: LogTerms,
    /// Its roster cursor in that history.
    pub roster: Mark,
    /// Its data cursor there. Its copies have every write up to here.
    pub data: Position,
    /// Every audience whose roster it has. Once it has followed the store's latest [`Resume`], it
    /// may leave out those that have resumed.
    pub audiences: Vec<AudienceReport>,
    /// The roster changes that [`Standing::wanted`] asked for, in the order of their positions.
    pub changes: Vec<StampedChange>,
    /// Its doubts about who is a member.
    pub doubts: Vec<Doubt>,
    /// For each audience whose source it is, until the checkpoint has been pinned.
    pub states: Vec<SourceState>,
    /// What its user has asked for.
    pub choice: Option<Choice>,
    /// Asks that [`Standing::waiting`] also list the circles that an admin is not in.
    pub wants_all: bool,
}

impl Report {
    /// How many doubts one report may show. A device shows the others once the relay holds these.
    pub const MOST_DOUBTS: usize = 1024;
    /// How many changes one report may return. The relay asks for the others.
    pub const MOST_CHANGES: usize = 8192;
}

/// What a device has of one audience.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AudienceReport {
    /// The audience.
    pub audience: Audience,
    /// The chain of its roster changes.
    pub roster: Head,
    /// The position of the last of those.
    pub roster_last: Position,
    /// Its rows, if the device could be their source. One that is in doubt cannot.
    pub copy: Option<CopyReport>,
}

/// One device's confirmed rows of an audience.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    /// The position of the last write in its chain.
    pub last: Position,
    /// That chain.
    pub head: Head,
    /// For a circle: the last write of the store on which it may rest. The copy is of no use if the store loses
    /// that write, unless its device then finds that it does without, and reports an earlier one.
    pub needs: Position,
    /// The positions of the device's own latest writes in that chain, as many as it likes. A circle
    /// need not wait for a copy whose only advantage is writes that its device will send again.
    pub own: Vec<Position>,
}

/// A lost change that took some right away, while the log has members whom its history did not.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The terms of the history that had it.
    pub terms: LogTerms,
    /// The roster's latest such change.
    pub lost: StampedChange,
}

/// What a relay must know of an audience at the cut, to judge the writes that follow.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceState {
    /// The audience.
    pub audience: Audience,
    /// Its chain of writes.
    pub chain: Chain,
    /// Its authors' numbers.
    pub numbers: AuthorSequences,
}

/// A person's decision to stop waiting. Without `from`, the relay proposes the source.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Choice {
    /// An admin resumes the store. Without `from`, the relay proposes nothing that gives up writes which a
    /// reporting device has read.
    Store {
        /// The source.
        from: Option<DeviceId>,
    },
    /// An admin or a manager resumes one circle.
    Circle {
        /// The circle.
        circle: CircleId,
        /// The source.
        from: Option<DeviceId>,
    },
    /// An admin or a manager resumes each circle that she may, from the best source so far.
    AllCircles,
    /// An admin resumes the store from the best device of an admin or a keeper, whatever that gives up.
    StoreAtAnyCost,
    /// The device itself refuses the store's resume with this nonce, which it has left for a later one. It asks for a stop.
    Refuse([u8; 8]),
}

/// A relay's answer to a [`Report`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// How the device stands with the log.
    pub store: StoreStanding,
    /// Its history and the log's are the same up to here, which is at most its roster cursor.
    pub shared: Position,
    /// Where the log had ended before the first loss that the device has not followed. The log has every
    /// entry up to here or to `shared`, whichever is less, that the device takes to be in it.
    pub intact: Position,
    /// The lowest cut of the store's resumes that it has not followed, or `shared` if that is less. It is at
    /// most `intact` while the store's source has yet to publish.
    pub cut: Position,
    /// The rosters whose changes after these positions it should return.
    pub wanted: Vec<(Audience, Position)>,
    /// The resumes that it may sign, each with a nonce of its own, once it has returned what it can of those.
    pub to_sign: Vec<RosterChange>,
    /// Why its choice gave nothing to sign.
    pub unmet: Option<Unmet>,
    /// The audiences that take no writes now.
    pub waiting: Vec<(Audience, Wait)>,
    /// When to report again, in milliseconds.
    pub retry_ms: u32,
}

/// How a device stands with a store's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreStanding {
    /// It has followed this log, and may say `Hello`.
    Serving,
    /// The store takes nothing until an admin resumes it.
    Stopped,
    /// The store has resumed since the device last read its roster.
    Resumed,
    /// It has followed another history, and nothing proves that a relay of this store issued that.
    Unproven,
}

/// Why an audience takes no writes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// The store is stopped, until an admin resumes it.
    Admin {
        /// How many devices have reported.
        reported: u32,
        /// The device that would be the source now, with its cut.
        source: Option<(DeviceId, Position)>,
        /// The device that has read furthest, with its cut, if that is another.
        furthest: Option<(DeviceId, Position)>,
    },
    /// These members' devices have not reported, or must do so again now that the store has resumed.
    Reports(Vec<DeviceId>),
    /// This device has the best copy, and has yet to connect and resume the circle. If there is
    /// none, nothing was lost, and any member's device will do.
    Source(Option<DeviceId>),
    /// Only this plain member's device has the best copy, so a manager or an admin must choose.
    Choice(DeviceId),
    /// This device has yet to publish the checkpoint.
    Checkpoint(DeviceId),
    /// A second user's device has yet to vouch for the checkpoint of this one.
    Vouch(DeviceId),
    /// A manager or an admin has yet to confirm the members.
    Confirmation {
        /// The [name](StampedChange::name) of the lost change.
        lost: Hash,
        /// The device that showed it.
        shown_by: DeviceId,
    },
    /// The store is stopped, and this device has read writes that its resume would give up.
    Loss(DeviceId),
    /// The store is stopped, and this device has read writes at positions where the log has other entries.
    OtherHistory(DeviceId),
}

/// Why a [`Choice`] cannot be carried out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unmet {
    /// The audience has resumed, or was never stopped.
    #[error("nothing is waiting to be resumed")]
    NothingWaits,
    /// The user is no admin, or no manager of the circle. That may be so only in the lost part of the log.
    #[error("only an admin can resume the store, and only an admin or a manager a circle")]
    NotPermitted,
    /// The device has not reported to this relay.
    #[error("that device has not reported; let it sync, and ask again")]
    NotReported,
    /// Its history does not continue the log's, or it has lost access.
    #[error("that device's rows do not continue the relay's log; choose another")]
    NotASource,
}
