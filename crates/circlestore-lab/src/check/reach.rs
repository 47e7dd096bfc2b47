//! Promise 1: what was acknowledged is in the log, and the log reached everyone who may read it.

use std::{collections::HashSet, ops::Range};

use super::{Access, Findings, Log, access::FOR_GOOD, require};
use crate::history::{Device, History, Position, Scope};

pub fn check(history: &History, log: &Log, access: &Access, findings: &mut Findings) {
    let (start, end) = (history.start, history.end);
    let is_whole = history
        .log
        .iter()
        .map(|it| it.position)
        .eq((start + 1..).take(history.log.len()));
    let is_long_enough = start + history.log.len() as u64 >= end;
    require!(
        findings,
        SavedReachesAll,
        is_whole && is_long_enough,
        "the log has a gap before {end}"
    );
    require!(
        findings,
        SavedReachesAll,
        !history.was_stopped,
        "the relays stopped the store, as if its log had lost its end"
    );
    let last = log.last_change();
    require!(
        findings,
        SavedReachesAll,
        last <= end,
        "the run ended at {end}, before the write at {last} was saved"
    );
    for (position, name) in &history.sightings {
        let is_there = log.at(*position).is_some_and(|logged| logged.name == *name);
        require!(
            findings,
            SavedReachesAll,
            is_there,
            "{name:?} came at {position}, and is not there now"
        );
    }
    for block in &history.blocks {
        let (after, through) = (block.after, block.through);
        let is_complete = block.positions == log.writes(Scope::STORE, after, through);
        require!(
            findings,
            SavedReachesAll,
            is_complete,
            "a block from {after} to {through} is not the log's"
        );
    }
    for device in &history.devices {
        check_acknowledgements(device, log, findings);
        check_deliveries(device, history, log, access, findings);
    }
}

fn check_acknowledgements(device: &Device, log: &Log, findings: &mut Findings) {
    for sent in device.sent.iter().filter(|sent| sent.saved.is_some()) {
        let (id, told, found) = (sent.id, sent.position, log.position_of(device, sent));
        let is_kept = found.is_some() && (told.is_none() || told == found);
        require!(
            findings,
            SavedReachesAll,
            is_kept,
            "{device} saved {id:x} at {told:?}; it is at {found:?}"
        );
    }
}

fn check_deliveries(
    device: &Device,
    history: &History,
    log: &Log,
    access: &Access,
    findings: &mut Findings,
) {
    let (reached, limit, complaints) = (
        device.reached,
        access.limit(device.user, history.end),
        &device.complaints,
    );
    require!(
        findings,
        SavedReachesAll,
        complaints.is_empty(),
        "{device} complained: {complaints:?}"
    );
    // A relay gives a device that returns after its revocation only what decides its own writes.
    let owed = if may_have_returned_revoked(device, access) {
        log.last_write_of(device, None)
    } else {
        limit
    };
    require!(
        findings,
        SavedReachesAll,
        reached >= owed,
        "{device} stopped at {reached}, short of {owed}"
    );
    let missed = missed_in_circles(device, history, log, access);
    let (count, first) = (missed.len(), missed.first());
    require!(
        findings,
        SavedReachesAll,
        count == 0,
        "{device} missed {count} circle writes, from {first:?}"
    );
    if device.database.is_some() {
        let decided: HashSet<_> = device
            .deliveries
            .iter()
            .filter(|it| it.scope == Scope::STORE)
            .map(|it| it.position)
            .collect();
        for position in log.changes(Scope::STORE, history.start, reached.min(limit)) {
            let has_it = decided.contains(position) || has_loaded_past(device, *position);
            require!(
                findings,
                SavedReachesAll,
                has_it,
                "{device} passed over the write at {position}"
            );
        }
    }
}

/// The circles' writes that a device should have been delivered, and was not.
///
/// A light device that ends in a circle must have all of it, live or as history. A full device
/// tells its app nothing of the history that it loads, so it owes only the writes made while it
/// showed the circle. Its rows must show the rest.
pub fn missed_in_circles(
    device: &Device,
    history: &History,
    log: &Log,
    access: &Access,
) -> Vec<(Scope, Position)> {
    let in_circles = device
        .deliveries
        .iter()
        .filter(|delivery| delivery.scope != Scope::STORE);
    let delivered: HashSet<_> = in_circles
        .map(|delivery| (delivery.scope, delivery.position))
        .collect();
    let mut missed = Vec::new();
    for (scope, periods) in access
        .audiences(device.user)
        .filter(|(scope, _)| *scope != Scope::STORE)
    {
        let has_all =
            device.database.is_none() && periods.iter().any(|period| period.end == FOR_GOOD);
        let everything = 0..FOR_GOOD;
        // A revoked device may stop reading a circle after its own last write to it, but may skip
        // nothing.
        let end = if may_have_returned_revoked(device, access) {
            let read = delivered
                .iter()
                .filter(|(it, _)| *it == scope)
                .map(|(_, position)| *position);
            read.fold(log.last_write_of(device, Some(scope)), Position::max)
        } else {
            history.end
        };
        for period in if has_all {
            std::slice::from_ref(&everything)
        } else {
            periods
        } {
            // A device that reads an add and the removal after it together never shows the circle.
            let was_shown = || {
                delivered
                    .iter()
                    .any(|(it, position)| *it == scope && period.contains(position))
            };
            if device.database.is_some()
                && period.start > 0
                && period.end != FOR_GOOD
                && !was_shown()
            {
                continue;
            }
            let lacks = |position: &&Position| {
                !delivered.contains(&(scope, **position))
                    && !has_loaded_past(device, **position)
                    && !was_hidden(device, scope, period, **position)
            };
            let owed = log
                .changes(scope, period.start.max(device.started), period.end.min(end))
                .iter();
            missed.extend(owed.filter(lacks).map(|position| (scope, *position)));
        }
    }
    missed
}

/// A device that is connected when it is revoked is still owed everything up to its revocation.
fn may_have_returned_revoked(device: &Device, access: &Access) -> bool {
    let revocation = access.limit(device.user, FOR_GOOD);
    access.is_revoked(device.user) && device.last_welcome.is_none_or(|head| head >= revocation)
}

fn was_hidden(
    device: &Device,
    circle: Scope,
    period: &Range<Position>,
    position: Position,
) -> bool {
    let mut hidden = device.hidden.iter().filter(|it| it.circle == circle);
    hidden.any(|it| {
        // A device may read past an add before it begins to load the circle.
        let was_in_view = it.after > 0 && period.contains(&it.after);
        let after = if was_in_view {
            it.after.max(it.read)
        } else {
            it.after
        };
        after < position && position <= it.through
    })
}

fn has_loaded_past(device: &Device, position: Position) -> bool {
    device
        .store_loads
        .iter()
        .any(|(after, through)| *after < position && position <= *through)
}
