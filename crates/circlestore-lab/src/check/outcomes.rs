//! Promise 4: every write and change ends, in the log or visibly rejected, and fails only for a
//! real reason.

use super::{Access, Findings, Log, require};
use crate::history::{Device, History, Outcome, Scope, Sent};

/// What an app's own statements can run into at commit, whatever its memberships.
const BROKEN_RULES: [&str; 5] = [
    "UniqueTaken",
    "DuplicateKey",
    "ParentMissing",
    "RowStillReferenced",
    "CheckFailed",
];
const ROSTER_REASONS: [&str; 5] = [
    "AccessLost",
    "NotPermitted",
    "UnknownUser",
    "Superseded",
    "LastAdmin",
];

pub fn check(history: &History, log: &Log, access: &Access, findings: &mut Findings) {
    for device in &history.devices {
        check_sent(device, log, access, findings);
        check_refused(device, access, findings);
        let trespassed = device
            .database
            .as_ref()
            .is_some_and(|database| database.trespass == Some(None));
        require!(
            findings,
            OutcomesAreVisible,
            !trespassed,
            "{device} wrote to a circle that it is not in"
        );
    }
}

fn check_sent(device: &Device, log: &Log, access: &Access, findings: &mut Findings) {
    for (place, sent) in device.sent.iter().enumerate() {
        let at = log.position_of(device, sent);
        let is_sound = match sent.ended.as_ref().map(|(_, outcome)| outcome) {
            None => false,
            Some(Outcome::Rejected(_)) if at.is_some() => false,
            Some(Outcome::Rejected(reason)) if sent.class.is_none() => {
                ROSTER_REASONS.contains(&&**reason)
            }
            Some(Outcome::Rejected(reason)) => {
                reason == "AccessLost" && was_ever_outside(device, &sent.scopes, access)
            }
            Some(Outcome::Cancelled) => {
                at.is_none() && is_overtaken(sent, &device.sent[place + 1..], device, log)
            }
            Some(_) => at.is_some(),
        };
        require!(
            findings,
            OutcomesAreVisible,
            is_sound,
            "the log has at {at:?} {device}'s {sent:?}"
        );
    }
}

/// Whether it is an add, and the log has a removal of each of its users that the device made later.
fn is_overtaken(add: &Sent, later: &[Sent], device: &Device, log: &Log) -> bool {
    let is_removed = |user| {
        later.iter().any(|it| {
            it.removes.contains(user)
                && (it.scopes == add.scopes || it.scopes == [Scope::STORE])
                && log.position_of(device, it).is_some()
                && add.ended.as_ref().is_some_and(|(at, _)| it.made <= *at)
        })
    };
    !add.adds.is_empty() && add.adds.iter().all(is_removed)
}

fn check_refused(device: &Device, access: &Access, findings: &mut Findings) {
    for refused in &device.refused {
        let has_cause = match &*refused.error {
            "NotAMember" | "CircleReloading" => was_ever_outside(device, &refused.scopes, access),
            error => BROKEN_RULES.contains(&error),
        };
        require!(
            findings,
            OutcomesAreVisible,
            has_cause,
            "{device} could not commit: {refused:?}"
        );
    }
}

fn was_ever_outside(device: &Device, scopes: &[Scope], access: &Access) -> bool {
    scopes
        .iter()
        .any(|scope| !access.was_always_in(device.user, *scope))
}
