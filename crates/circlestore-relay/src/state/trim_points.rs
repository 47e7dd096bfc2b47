//! How far each audience has been trimmed, and what stands in for the rest.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use circlestore_protocol::{
    Audience, CircleId, Epoch, Position, RosterChange, Rosters, StoreId, message::Mark,
};
use serde::{Deserialize, Serialize};

use super::{Halts, Listing, LogState, halts::RestoreGate};
use crate::{
    checked,
    engine::{Engine, EngineError},
    record::RecordStream,
};

const CONTEXT: &str = "circlestore 1 relay floors";
/// For trim points that are followed by [`Halts`].
const HALTED_CONTEXT: &str = "circlestore 7 relay floors and halts";
/// For those of version 6 that are followed by a [`RestoreGate`].
const GATED_CONTEXT: &str = "circlestore 1 relay floors and gate";

/// How far one audience's log may be trimmed: the latest chain of checkpoints that a new device could
/// load, and that is older than the retention period.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TrimPoint {
    pub through: Mark,
    /// The positions of its manifests.
    pub load_plan: Vec<Position>,
    /// The position of another user's later full checkpoint, which is kept in case they are false.
    /// A reset may spoil it.
    pub second: Option<Position>,
    /// Its writes up to here may be gone. This is never past the store's trim point.
    pub trimmed: Position,
    /// Up to here, all that can go has gone.
    pub swept: Position,
}

/// How far one roster's changes may be gone. Its latest snapshot stands in for them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RosterTrimPoint {
    /// This is never past the store's trim point.
    pub trimmed: Position,
    /// Up to here, all that can go has gone.
    pub swept: Position,
}

/// Tells which positions are older than the retention, without the time of day.
///
/// A store ages by the time for which some relay has watched its trim points stay the same, on a
/// clock that cannot be set. No wrong or corrected clock can therefore make a record look older than
/// it is.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Calendar {
    age: Duration,
    /// Positions that are not old yet, each with an age at which it was in the log.
    young: VecDeque<(Position, Duration)>,
    /// Everything up to here is older than the retention.
    pub old: Position,
}

/// A reset that may be on its way into the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hold {
    /// The epoch that it opens. Once the log has an opening of that one, the reset is in it or
    /// never will be.
    pub opens: Epoch,
    /// No manifest after this may enter the audience's trim point.
    pub since: Position,
}

/// What [`crate::transfer`] leaves in the trim points of a store that it copies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct CopyMark {
    /// Whether some copy has finished. Until then the log may have gaps that nothing explains, so the
    /// store is neither opened nor copied on.
    pub is_complete: bool,
    /// Where the original's log ended. The copy is not trimmed until its own log is longer, since
    /// the original's trim points may yet be copied again.
    pub through: Position,
}

impl CopyMark {
    /// It is filed as a hold on a circle that does not exist. A relay of version 5 keeps that and
    /// ignores it, where a new field would make it stop the store.
    const KEY: Audience = Audience::Circle(CircleId([0; size_of::<CircleId>()]));
}

/// What all of a store's relays agree on about trimming.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TrimPoints {
    /// The engine's count of how often they were raised.
    #[serde(skip)]
    pub version: u64,
    pub(crate) calendar: Calendar,
    /// The position of the anchor.
    pub(crate) anchor: Position,
    /// The epochs that opened up to here have had the spare wraps of their predecessors deleted.
    pub(crate) wraps_swept: Position,
    pub(crate) audiences: BTreeMap<Audience, TrimPoint>,
    pub(crate) holds: BTreeMap<Audience, Hold>,
    pub(crate) rosters: BTreeMap<Audience, RosterTrimPoint>,
    /// They are kept here because every engine has these, and changes them on condition.
    #[serde(skip)]
    pub(crate) halts: Halts,
}

impl TrimPoints {
    /// A store's trim points, if they are later than version `known`.
    pub async fn read(
        engine: &dyn Engine,
        store: StoreId,
        known: u64,
    ) -> Result<Option<Self>, EngineError> {
        let later = engine.trim_points(store, known).await?;
        (later.map(|(version, bytes)| Self::decode(version, &bytes))).transpose()
    }

    pub fn decode(version: u64, bytes: &[u8]) -> Result<Self, EngineError> {
        let gated = || checked::decode::<(_, Option<RestoreGate>)>(GATED_CONTEXT, bytes);
        let (trim_points, halts) = (checked::decode(CONTEXT, bytes)
            .map(|it| (it, Halts::default())))
        .or_else(|| checked::decode(HALTED_CONTEXT, bytes))
        .or_else(|| gated().map(|(it, gate)| (it, gate.map(Halts::from).unwrap_or_default())))
        .ok_or(EngineError::corrupt("its trim points fail their hash"))?;
        Ok(Self {
            version,
            halts,
            ..trim_points
        })
    }

    pub fn copy_mark(&self) -> Option<CopyMark> {
        self.holds.get(&CopyMark::KEY).map(|hold| CopyMark {
            is_complete: hold.opens > Epoch(0),
            through: hold.since,
        })
    }

    pub fn with_copy_mark(mut self, mark: CopyMark) -> Self {
        let hold = Hold {
            opens: Epoch(mark.is_complete.into()),
            since: mark.through,
        };
        self.holds.insert(CopyMark::KEY, hold);
        self
    }

    /// Whether the store is a copy that has never been finished.
    pub fn is_partly_copied(&self) -> bool {
        self.copy_mark().is_some_and(|mark| !mark.is_complete)
    }

    pub fn encode(&self) -> bytes::Bytes {
        match self.halts.is_empty() {
            true => checked::encode(CONTEXT, self),
            false => checked::encode(HALTED_CONTEXT, &(self, &self.halts)),
        }
    }

    pub fn through(&self, audience: Audience) -> Position {
        self.mark(audience).position
    }

    pub fn mark(&self, audience: Audience) -> Mark {
        self.audiences
            .get(&audience)
            .map(|trim_point| trim_point.through)
            .unwrap_or_default()
    }

    /// Whether the audience's trim point stands on a manifest.
    pub fn stands_on(&self, audience: Audience, manifest: Position) -> bool {
        self.audiences
            .get(&audience)
            .is_some_and(|it| it.load_plan.contains(&manifest) || it.second == Some(manifest))
    }

    /// No trim point stands on a manifest or a vouch after this position.
    pub fn settled(&self) -> Position {
        self.calendar.old
    }

    /// The latest manifest that the audience's trim point cannot do without.
    pub(crate) fn latest_manifest(&self, audience: Audience) -> Option<Position> {
        let trim_point = self.audiences.get(&audience)?;
        let manifests = trim_point.load_plan.iter().copied();
        manifests.chain(trim_point.second).max()
    }

    pub fn trimmed(&self, audience: Audience) -> Position {
        self.audiences
            .get(&audience)
            .map(|trim_point| trim_point.trimmed)
            .unwrap_or_default()
    }

    /// A stream has all its records after this position.
    pub fn whole_after(&self, stream: RecordStream) -> Position {
        match stream {
            RecordStream::Writes(audience) => self.trimmed(audience),
            RecordStream::Log | RecordStream::Author(_) => self.trimmed(Audience::Store),
            RecordStream::Roster(audience) => {
                (self.rosters.get(&audience)).map_or(Position::START, |it| it.trimmed)
            }
        }
    }

    /// Whether a manifest can still be of use. Once not, it is not under any later trim points.
    pub fn needs(&self, audience: Audience, listing: &Listing) -> bool {
        let (trim_point, through) = (self.through(audience), listing.through.position);
        let may_become_the_trim_point =
            through > trim_point || through == trim_point && listing.position > self.calendar.old;
        let is_long_spoiled = listing.voided_at.is_some_and(|at| at <= self.calendar.old);
        may_become_the_trim_point && !is_long_spoiled || self.stands_on(audience, listing.position)
    }

    /// The same trim points for a copy of the log, which may hold records that the original has
    /// since lost.
    pub fn unswept(mut self) -> Self {
        self.audiences
            .values_mut()
            .for_each(|trim_point| trim_point.swept = Position::START);
        (self.rosters.values_mut()).for_each(|trim_point| trim_point.swept = Position::START);
        self.wraps_swept = Position::START;
        self
    }

    /// Lets go of the holds whose resets these rosters have either taken in or ruled out.
    pub(crate) fn release_holds(&mut self, rosters: &Rosters) {
        self.holds.retain(|audience, hold| {
            rosters
                .epochs(*audience)
                .is_none_or(|it| it.next() <= hold.opens)
        });
    }
}

impl Calendar {
    /// Lets time pass, and notes that `position` is now in the log.
    pub fn advance(&mut self, elapsed: Duration, position: Position, retention: Duration) {
        if !self.is_idle() {
            self.age += elapsed;
        }
        if position > self.young.back().map_or(self.old, |(latest, _)| *latest) {
            self.young.push_back((position, self.age));
        }
        while let Some(&(position, since)) = self.young.front()
            && self.age - since >= retention
        {
            self.old = position;
            self.young.pop_front();
        }
    }

    /// As `old`, but it errs the other way: the calendar learns of a position, and of its age, up to a round late.
    pub fn nearly_old(&self, limits: &crate::Limits) -> Position {
        let is_nearly_old = |since| self.age - since + 2 * limits.trim_round() >= limits.retention;
        let latest = self
            .young
            .iter()
            .take_while(|(_, since)| is_nearly_old(*since))
            .last();
        latest.map_or(self.old, |(position, _)| *position)
    }

    /// Whether time alone changes nothing.
    pub fn is_idle(&self) -> bool {
        self.young.is_empty()
    }
}

/// Whether a roster change is a reset with no manifest of its audience since the epochs that it
/// gives up.
pub(crate) fn spoils_nothing(state: &LogState, roster: &RosterChange) -> bool {
    let mut listings = state
        .catalogue()
        .audience_checkpoints(roster.audience)
        .into_iter()
        .flat_map(|audience_checkpoints| &audience_checkpoints.listings);
    state
        .rosters()
        .resets_since(roster)
        .is_some_and(|since| listings.all(|it| it.position <= since))
}

/// The latest position at which a reference history may start and still let every circle that has
/// members load.
pub(crate) fn reference_history_limit(state: &LogState, trim_points: &TrimPoints) -> Position {
    let rosters = state.rosters();
    let has_members = |audience: Audience| {
        let roster = audience.circle().and_then(|circle| rosters.circle(circle));
        roster.is_some_and(|roster| !roster.is_given_up(rosters.store(), trim_points.calendar.old))
    };
    state
        .catalogue()
        .by_audience()
        .fold(Rosters::NOW, |limit, (audience, audience_checkpoints)| {
            let start = trim_points
                .through(audience)
                .max(audience_checkpoints.start);
            if start < limit && has_members(audience) {
                start
            } else {
                limit
            }
        })
}
