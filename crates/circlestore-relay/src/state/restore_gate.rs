//! Taking nothing new into a log that may have lost its end.
//!
//! The lost part may have had a removal. Until that is back, a device that had not read it would seal its
//! writes with a key that the removed member has. It may have had a migration too, whose place a new one would take.
//!
//! So the gate waits for the devices that would know. An admin's holds up the whole store, and a manager's
//! her circles. A device is waited for until it shows that it had read no further than this log goes. If it
//! had, it is waited for until an admin has restarted the store and given back what she has.
//!
//! The admin may not have read a removal that a manager has. So a manager's device that has shown that it had read
//! further holds up her circles for longer: until it has followed the restart, or that has ended.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Change, CircleChange, DeviceId, Entry, Invitee, Position, Restart, Rosters,
    StoreChange,
};
use serde::{Deserialize, Serialize};

use super::LogState;

/// The devices that a store's new entries wait for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestoreGate {
    /// Where the log ended when the gate closed. Only a later restart opens it.
    since: Position,
    /// They have not connected since the restore.
    unheard: BTreeSet<DeviceId>,
    /// Only a restart ends the wait for these.
    until_restart: BTreeSet<DeviceId>,
    /// Those that have said that they had read further, and have yet to follow the restart.
    ahead: BTreeSet<DeviceId>,
}

impl RestoreGate {
    /// The gate of a store that has just been restored. `earlier` is the one that the backup had.
    pub fn after_restore(state: &LogState, earlier: Option<&Self>) -> Self {
        let rosters = state.rosters();
        let devices = rosters.store().principals().map(|(id, _)| id);
        let earlier = earlier.filter(|it| it.awaits_restart(rosters));
        Self {
            since: state.tip().position,
            unheard: devices.filter(|it| runs_any(rosters, *it)).collect(),
            until_restart: earlier.map_or_else(BTreeSet::new, |it| it.until_restart.clone()),
            ahead: earlier.map_or_else(BTreeSet::new, |it| it.ahead.clone()),
        }
    }

    /// The gate once a device has shown that it followed this log, if that changes it.
    pub fn after_agreement(
        gate: Option<&Self>,
        state: &LogState,
        device: DeviceId,
    ) -> Option<Self> {
        let gate = gate.filter(|it| it.is_closed(state.rosters()))?;
        let has_followed = gate.restart(state.rosters()).is_some() && gate.ahead.contains(&device);
        (has_followed || gate.unheard.contains(&device)).then(|| {
            let mut next = gate.clone();
            next.unheard.remove(&device);
            next.ahead.remove(&device);
            next
        })
    }

    /// The gate once a device has said that it followed another log, if that changes it.
    ///
    /// A relay cannot check that. So a device can close the gate only on what its user runs anyway, and any
    /// other can only keep it closed until a restart.
    pub fn after_disagreement(
        gate: Option<&Self>,
        state: &LogState,
        device: DeviceId,
    ) -> Option<Self> {
        let rosters = state.rosters();
        let gate = gate.filter(|it| it.awaits_restart(rosters));
        let mut next = gate.cloned().unwrap_or(Self {
            since: state.tip().position,
            unheard: BTreeSet::new(),
            until_restart: BTreeSet::new(),
            ahead: BTreeSet::new(),
        });
        if next.unheard.contains(&device) || next.until_restart.contains(&device) {
            next.ahead.insert(device);
        }
        next.until_restart.append(&mut next.unheard);
        // Otherwise it may only be late for the latest restart, and is about to follow that.
        let has_followed = |restart: &Restart| {
            (state.last(device)).is_some_and(|it| it.position >= restart.position)
        };
        if runs_any(rosters, device) && rosters.restarts().latest().is_none_or(has_followed) {
            next.until_restart.insert(device);
            next.ahead.insert(device);
        }
        Some(next).filter(|next| next.is_closed(rosters) && Some(next) != gate)
    }

    /// Whether anything may be waiting.
    pub fn is_closed(&self, rosters: &Rosters) -> bool {
        self.awaits_restart(rosters) || self.yet_to_follow(rosters).next().is_some()
    }

    /// The devices that are known to have more to give back. They count during the first restart alone, so
    /// that another ends the wait for one that is lost.
    fn yet_to_follow(&self, rosters: &Rosters) -> impl Iterator<Item = DeviceId> {
        let restarts = rosters.restarts();
        let first = restarts.all().iter().find(|it| it.position > self.since);
        let open = first.filter(|it| restarts.open_at(Rosters::NOW) == Some(it));
        let others = |author| self.ahead.iter().copied().filter(move |it| *it != author);
        open.map(|it| it.author).into_iter().flat_map(others)
    }

    fn awaits_restart(&self, rosters: &Rosters) -> bool {
        let waits = !self.unheard.is_empty() || !self.until_restart.is_empty();
        waits && self.restart(rosters).is_none_or(|it| !it.has_resumed)
    }

    /// Whether an entry must wait. Those that seal something new do. Removals, keys, checkpoints and new
    /// devices do not, since the restart may need them.
    pub fn holds_back(&self, rosters: &Rosters, entry: &Entry) -> bool {
        // The restarting device gives back what is lost. Its new writes wait like any others.
        let is_new = entry.write().is_some_and(|it| it.has_sequence());
        if !is_new && (self.restart(rosters)).is_some_and(|it| it.author == entry.author) {
            return false;
        }
        let is_shut = |audience| self.shuts(rosters, audience);
        if let Some(write) = entry.write() {
            return write.has_changes() && write.parts().any(|it| is_shut(it.audience));
        }
        entry.roster().is_some_and(|roster| {
            let seals_a_name = matches!(
                roster.change,
                Change::Circle(CircleChange::Rename { .. })
                    | Change::Store(StoreChange::Invite {
                        invitee: Invitee::NewUser { .. },
                        ..
                    })
            );
            // No change from before a snapshot can be given back.
            let is_snapshot = matches!(roster.change, Change::Snapshot(_));
            // The lost part may have left its user alone in a circle.
            let may_erase = rosters.counts_on_other_members(entry.author, roster);
            (seals_a_name || is_snapshot || may_erase) && is_shut(roster.audience)
        })
    }

    /// Whether an audience waits for some device. A right that has been taken away since the gate closed still
    /// counts, or a removed manager could open it by removing the one who knows.
    pub fn shuts(&self, rosters: &Rosters, audience: Audience) -> bool {
        let runs = |device: &DeviceId| {
            [self.since, self.since.next(), Rosters::NOW]
                .into_iter()
                .any(|at| {
                    rosters.runs(*device, Audience::Store, at)
                        || rosters.runs(*device, audience, at)
                })
        };
        if self.awaits_restart(rosters) {
            return self.unheard.iter().chain(&self.until_restart).any(runs);
        }
        let manages = |device| rosters.runs(device, audience, Rosters::NOW);
        audience != Audience::Store && self.yet_to_follow(rosters).any(manages)
    }

    fn restart<'a>(&self, rosters: &'a Rosters) -> Option<&'a Restart> {
        (rosters.restarts().latest()).filter(|it| it.position > self.since)
    }
}

/// Whether a device is an admin's or a manager's.
fn runs_any(rosters: &Rosters, device: DeviceId) -> bool {
    (rosters.store().acting_user(device, Rosters::NOW)).is_ok_and(|user| {
        let circles = rosters.circles_of(user, Rosters::NOW).map(Audience::from);
        let mut audiences = [Audience::Store].into_iter().chain(circles);
        audiences.any(|it| rosters.runs(device, it, Rosters::NOW))
    })
}
