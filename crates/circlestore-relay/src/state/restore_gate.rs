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
//! further holds up her circles for longer: until it has given back its roster changes, or the restart has ended.
//! It may give back its writes too before it says so, so that no new write gets in their way.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, Change, CircleChange, DeviceId, Entry, Invitee, Position, Restart, RosterChange,
    Rosters, StoreChange,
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
    /// Those that have said that they had read further.
    ahead: BTreeMap<DeviceId, Claim>,
}

/// A device's word that it had read further than this log goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Claim {
    /// Where the log ended then.
    at: Position,
    /// Whether the device has since followed this log, and given back its roster changes if it was awaited for
    /// those. It may have been an old copy of itself, which was only late for a restart.
    has_followed: bool,
}

impl Claim {
    /// Whether it holds up all that the device runs. One that has followed may have done so to restart the store.
    fn awaits_restart(&self, rosters: &Rosters) -> bool {
        restart_after(rosters, self.at).map_or(!self.has_followed, |it| !it.has_resumed())
    }

    /// Whether the device may have more to give back. That counts during the first restart alone, so that
    /// another ends the wait for a device that is lost.
    fn awaits_device(&self, rosters: &Rosters, device: DeviceId) -> bool {
        let restarts = rosters.restarts();
        let first = restarts.all().iter().find(|it| it.position > self.at);
        let open = first.filter(|it| restarts.open_at(Rosters::NOW) == Some(it));
        !self.has_followed && open.is_some_and(|it| it.author != device)
    }
}

impl RestoreGate {
    /// The gate of a store that has just been restored. `earlier` is the one that the backup had.
    pub fn after_restore(state: &LogState, earlier: Option<&Self>) -> Self {
        let rosters = state.rosters();
        let devices = rosters.store().principals().map(|(id, _)| id);
        let waiting = earlier.filter(|it| it.awaits_restart(rosters));
        Self {
            since: state.tip().position,
            unheard: devices.filter(|it| runs_any(rosters, *it)).collect(),
            until_restart: waiting.map_or_else(BTreeSet::new, |it| it.until_restart.clone()),
            ahead: earlier.map_or_else(BTreeMap::new, |it| it.ahead.clone()),
        }
    }

    /// The gate once a device has greeted from this log, if that changes it. One that has only just left the lost
    /// log has yet to give anything back, so the wait for that goes on.
    pub fn after_agreement(
        gate: Option<&Self>,
        state: &LogState,
        device: DeviceId,
    ) -> Option<Self> {
        let claim = gate.and_then(|it| it.ahead.get(&device));
        let is_awaited = claim.is_some_and(|it| it.awaits_device(state.rosters(), device));
        Self::after_giving_back(gate.filter(|_| !is_awaited), state, device)
    }

    /// The gate once a device follows this log and has no roster change to give back, if that changes it.
    pub fn after_giving_back(
        gate: Option<&Self>,
        state: &LogState,
        device: DeviceId,
    ) -> Option<Self> {
        let rosters = state.rosters();
        let gate = gate.filter(|it| it.is_closed(rosters))?;
        // With no restart there was nothing to follow, so this is another copy of the device.
        let claim = (gate.ahead.get(&device)).filter(|_| rosters.restarts().latest().is_some());
        let claim = claim.filter(|it| !it.has_followed);
        (claim.is_some() || gate.unheard.contains(&device)).then(|| {
            let mut next = gate.clone();
            next.unheard.remove(&device);
            if let Some(claim) = claim.and(next.ahead.get_mut(&device)) {
                claim.has_followed = true;
            }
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
        let (rosters, tip) = (state.rosters(), state.tip().position);
        let gate = gate.filter(|it| it.is_needed(rosters));
        let mut next = gate.cloned().unwrap_or(Self {
            since: tip,
            unheard: BTreeSet::new(),
            until_restart: BTreeSet::new(),
            ahead: BTreeMap::new(),
        });
        next.until_restart.append(&mut next.unheard);
        // Otherwise it is late for the latest restart, and is about to follow that.
        let has_written = |restart: &Restart| {
            (state.last(device)).is_some_and(|it| it.position >= restart.position)
        };
        let is_known = (next.ahead.get(&device))
            .is_some_and(|it| !it.has_followed && restart_after(rosters, it.at).is_none());
        let at = if next.awaits_restart(rosters) && next.until_restart.contains(&device) {
            Some(next.since)
        } else {
            let is_news = !is_known && rosters.restarts().latest().is_none_or(has_written);
            (is_news && runs_any(rosters, device)).then_some(tip)
        };
        let has_followed = false;
        (next.ahead).extend(at.map(|at| (device, Claim { at, has_followed })));
        Some(next).filter(|next| next.is_closed(rosters) && Some(next) != gate)
    }

    /// Whether anything may be waiting.
    pub fn is_closed(&self, rosters: &Rosters) -> bool {
        let waits = |(device, claim): (&DeviceId, &Claim)| {
            claim.awaits_restart(rosters) || claim.awaits_device(rosters, *device)
        };
        self.awaits_restart(rosters) || self.ahead.iter().any(waits)
    }

    /// Whether it is closed, or the next restart would close it until its author has given back what she has.
    pub fn is_needed(&self, rosters: &Rosters) -> bool {
        self.is_closed(rosters)
            || (self.ahead.values()).any(|it| restart_after(rosters, it.at).is_none())
    }

    fn awaits_restart(&self, rosters: &Rosters) -> bool {
        let waits = !self.unheard.is_empty() || !self.until_restart.is_empty();
        waits && restart_after(rosters, self.since).is_none_or(|it| !it.has_resumed())
    }

    /// Whether an entry must wait. Those that seal something new do, and those that may erase a circle.
    /// Revocations, keys, checkpoints and new devices do not, since the restart may need them.
    pub fn holds_back(&self, rosters: &Rosters, entry: &Entry, unix_ms: u64) -> bool {
        // Nobody else gives anything back before the restarting device is done, so it must not wait for them.
        // Once it has read its restart, and until it is done, it cancels only the codes that it has seen end.
        let goes_first = |roster: &RosterChange| {
            restart_after(rosters, self.since).is_some_and(|it| {
                it.author == entry.author && it.position <= roster.store_seen && !it.has_resumed()
            })
        };
        let counts_on_the_lost_part = entry.roster().is_some_and(|roster| {
            // That may have left whom it takes out alone in a circle.
            rosters.counts_on_other_members(entry.author, roster)
                || rosters.counts_on_its_author(entry.author, roster, self.since)
                // It may also have used a code before that expired, and the join can come back only to a live code.
                || (!goes_first(roster) && cancels_only_expired_codes(rosters, roster, unix_ms))
        });
        // The restarting device knows no more than any other of what that admin has read.
        if counts_on_the_lost_part && self.awaits_an_admin(rosters) {
            return true;
        }
        // The restarting device gives back what is lost. Its new writes wait like any others.
        let is_new = entry.write().is_some_and(|it| it.has_sequence());
        if !is_new && restart_after(rosters, self.since).is_some_and(|it| it.author == entry.author)
        {
            return false;
        }
        let is_shut = |audience| self.shuts(rosters, audience);
        if let Some(write) = entry.write() {
            // A device gives back its roster changes before its writes, so those need not wait for it.
            let giver = write.returned().map(|_| entry.author);
            let is_shut = |it| self.shuts_to(rosters, it, giver);
            return write.has_changes() && write.parts().any(|it| is_shut(it.audience));
        }
        // A change that is given back comes behind all that its giver had read before it, and she may be awaited.
        (entry.roster().filter(|it| it.returned.is_none())).is_some_and(|roster| {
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
            // A circle that is shut takes no write, so a member whose removal waits reads nothing new.
            let may_erase = rosters.counts_on_those_who_stay(entry.author, roster);
            (seals_a_name || is_snapshot || may_erase || counts_on_the_lost_part)
                && is_shut(roster.audience)
        })
    }

    /// Whether an admin's device that had read further has yet to give back. It has every roster's lost changes.
    fn awaits_an_admin(&self, rosters: &Rosters) -> bool {
        self.ahead.iter().any(|(&device, claim)| {
            claim.awaits_device(rosters, device)
                && rosters.runs(device, Audience::Store, Rosters::NOW)
        })
    }

    /// Whether an audience waits for some device. A right that has been taken away since the gate closed still
    /// counts, or a removed manager could open it by removing the one who knows.
    pub fn shuts(&self, rosters: &Rosters, audience: Audience) -> bool {
        self.shuts_to(rosters, audience, None)
    }

    /// The same, without the wait for `giver` to give back.
    fn shuts_to(&self, rosters: &Rosters, audience: Audience, giver: Option<DeviceId>) -> bool {
        let runs = |device: DeviceId, since: Position| {
            [since, since.next(), Rosters::NOW].into_iter().any(|at| {
                rosters.runs(device, Audience::Store, at) || rosters.runs(device, audience, at)
            })
        };
        let manages =
            |device| audience != Audience::Store && rosters.runs(device, audience, Rosters::NOW);
        let mut awaited = self.unheard.iter().chain(&self.until_restart);
        (self.awaits_restart(rosters) && awaited.any(|it| runs(*it, self.since)))
            || self.ahead.iter().any(|(&device, claim)| {
                (claim.awaits_restart(rosters) && runs(device, claim.at))
                    || (claim.awaits_device(rosters, device)
                        && manages(device)
                        && Some(device) != giver)
            })
    }
}

/// Whether a change is a new revocation of unused codes that this relay no longer accepts anyway.
fn cancels_only_expired_codes(rosters: &Rosters, roster: &RosterChange, unix_ms: u64) -> bool {
    let Change::Store(StoreChange::Revoke { users, devices }) = &roster.change else {
        return false;
    };
    let has_expired = |id: &DeviceId| {
        let code = rosters.store().principal(*id);
        code.is_some_and(|it| it.span.until.is_none() && it.has_expired(unix_ms))
    };
    roster.returned.is_none() && users.is_empty() && devices.iter().all(has_expired)
}

/// The latest restart, if it is after a position.
fn restart_after(rosters: &Rosters, position: Position) -> Option<&Restart> {
    (rosters.restarts().latest()).filter(|it| it.position > position)
}

/// Whether a device is an admin's or a manager's.
fn runs_any(rosters: &Rosters, device: DeviceId) -> bool {
    (rosters.store().acting_user(device, Rosters::NOW)).is_ok_and(|user| {
        let circles = rosters.circles_of(user, Rosters::NOW).map(Audience::from);
        let mut audiences = [Audience::Store].into_iter().chain(circles);
        audiences.any(|it| rosters.runs(device, it, Rosters::NOW))
    })
}
