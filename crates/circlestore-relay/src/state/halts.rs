//! What keeps a store from taking writes, and cannot be told from its log.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, DeviceId, Hash, Position, Rosters};
use serde::{Deserialize, Serialize};

use super::LogState;

/// Halts only ever accumulate, so relays can merge theirs in any order. Only a person ends one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halts {
    /// The log may have lost what came after this position. A later resume of the store ends the stop.
    stopped_after: Option<Position>,
    /// How often the store has been stopped.
    stops: u64,
    /// The latest of those stops that has ended without a resume, because an operator has copied a log here
    /// that was not stopped.
    needless: u64,
    /// The lost changes that devices are in doubt about, each with the first device that showed it.
    doubts: BTreeMap<(Audience, Hash), DeviceId>,
}

impl Halts {
    /// Whether the store takes nothing but its resume.
    pub(crate) fn stop_the_store(&self, state: &LogState) -> bool {
        let (history, restarts) = (state.history(), state.rosters().restarts());
        // Before format 7, a restart ended a stop. One that is still open can never be finished.
        let restarted_at = restarts.latest().map(|it| it.position);
        let ended_at = history.resumed_at().max(restarted_at.unwrap_or_default());
        history.is_half_resumed()
            || (self.stopped_after >= Some(ended_at) && self.stops > self.needless)
            || (restarts.open_at(Rosters::NOW).is_some() && history.resumed_at() < ended_at)
    }

    /// The doubts about an audience that nobody has confirmed, with the devices that showed them.
    pub(crate) fn doubts_about<'a>(
        &'a self,
        audience: Audience,
        rosters: &'a Rosters,
    ) -> impl Iterator<Item = (Hash, DeviceId)> + 'a {
        let all = (audience, Hash([0; 32]))..=(audience, Hash([u8::MAX; 32]));
        let confirmations = rosters.confirmations(audience);
        (self.doubts.range(all))
            .map(|((_, lost), device)| (*lost, *device))
            .filter(move |(lost, _)| confirmations.iter().all(|it| it.lost != *lost))
    }

    /// Whether a device has ever had an audience held.
    pub(crate) fn has_doubt_from(&self, device: DeviceId, audience: Audience) -> bool {
        (self.doubts.iter()).any(|((of, _), shown_by)| (*of, *shown_by) == (audience, device))
    }

    /// Whether an audience's writes wait for a confirmation of its own members, or of the store's.
    pub(crate) fn hold(&self, audience: Audience, rosters: &Rosters) -> bool {
        let is_doubted = |it| self.doubts_about(it, rosters).next().is_some();
        !self.doubts.is_empty() && (is_doubted(Audience::Store) || is_doubted(audience))
    }

    /// Whether an audience takes no new writes, for whatever reason.
    pub(crate) fn close(&self, audience: Audience, state: &LogState) -> bool {
        self.stop_the_store(state)
            || self.hold(audience, state.rosters())
            || state.is_resuming(Audience::Store)
            || state.is_resuming(audience)
    }

    /// How often the store has been stopped.
    pub(crate) fn stops(&self) -> u64 {
        self.stops
    }

    /// How many there have been of any kind. It grows with each new one.
    pub(crate) fn count(&self) -> u64 {
        self.stops + self.doubts.len() as u64
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.stopped_after.is_none() && self.doubts.is_empty()
    }

    /// Stops the store, whose log ends as this state does.
    pub(crate) fn stop(&mut self, state: &LogState) {
        self.stopped_after = self.stopped_after.max(Some(state.tip().position));
        self.stops += 1;
    }

    /// Makes the halts of a copied log supersede those that its destination had, which relays there may still merge in.
    /// The store is then stopped only if the copied log was.
    pub(crate) fn replace(&mut self, former: &Self, state: &LogState) {
        if self.includes(former) {
            return;
        }
        let is_stopped = self.stop_the_store(state);
        self.merge(former);
        match is_stopped {
            true => self.stop(state),
            false => self.needless = self.stops,
        }
    }

    /// Returns whether it is new.
    pub(crate) fn add_doubt(&mut self, audience: Audience, lost: Hash, shown_by: DeviceId) -> bool {
        let before = self.doubts.len();
        self.doubts.entry((audience, lost)).or_insert(shown_by);
        self.doubts.len() > before
    }

    /// Whether it has all that the other has.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        self.stopped_after >= other.stopped_after
            && self.stops >= other.stops
            && self.needless >= other.needless
            && (other.doubts.keys()).all(|it| self.doubts.contains_key(it))
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.stopped_after = self.stopped_after.max(other.stopped_after);
        self.stops = self.stops.max(other.stops);
        self.needless = self.needless.max(other.needless);
        for ((audience, lost), shown_by) in &other.doubts {
            self.add_doubt(*audience, *lost, *shown_by);
        }
    }
}

/// What a restored relay of version 6 was waiting for.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RestoreGate {
    since: Position,
    unheard: BTreeSet<DeviceId>,
    until_restart: BTreeSet<DeviceId>,
    ahead: BTreeMap<DeviceId, Claim>,
}

/// A device's word that it had read further than the log went.
#[derive(Debug, Serialize, Deserialize)]
struct Claim {
    at: Position,
    has_followed: bool,
}

impl From<RestoreGate> for Halts {
    fn from(gate: RestoreGate) -> Self {
        let waits = !gate.unheard.is_empty() || !gate.until_restart.is_empty();
        let claims = gate.ahead.values().filter(|it| !it.has_followed);
        let stops = claims.map(|it| it.at).chain(waits.then_some(gate.since));
        Self {
            stopped_after: stops.max(),
            stops: 1,
            ..Self::default()
        }
    }
}
