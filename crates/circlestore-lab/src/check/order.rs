//! Promise 5: each device's writes are in the log once and in its order, arrive in the log's order,
//! and apply whole.

use std::collections::{HashMap, HashSet};

use super::{Access, Findings, Log, agreement, require};
use crate::history::{Body, Device, Glimpse, History, Logged, Position, Scope, Sent};

pub fn check(history: &History, log: &Log, _: &Access, findings: &mut Findings) {
    let mut seen = HashSet::new();
    for Logged { position, name, .. } in &history.log {
        require!(
            findings,
            OrderedAndWhole,
            seen.insert(name),
            "{name:?} is in the log again at {position}"
        );
    }
    for device in &history.devices {
        require!(
            findings,
            OrderedAndWhole,
            is_in_order(device, log),
            "the log has {device}'s writes in another order"
        );
        check_arrivals(device, findings);
    }
    for Glimpse {
        device,
        found,
        rows,
    } in &history.glimpses
    {
        require!(
            findings,
            OrderedAndWhole,
            found == rows,
            "device {device} showed {found} rows of {rows}"
        );
    }
    let verdicts = agreement::verdicts(history, &mut Findings::default());
    for ((at, scope), loss) in &verdicts {
        let in_store = verdicts.get(&(*at, Scope::STORE));
        let is_whole = in_store.is_none_or(|in_store| in_store.is_none() == loss.is_none());
        require!(
            findings,
            OrderedAndWhole,
            is_whole,
            "at {at}, {scope} has {loss:?}, the store {in_store:?}"
        );
    }
}

fn is_in_order(device: &Device, log: &Log) -> bool {
    let place = |sent| (sent, log.position_of(device, sent));
    let placed = Vec::from_iter(device.sent.iter().map(place));
    let mut latest = 0;
    placed.iter().enumerate().all(|(index, (sent, position))| {
        position.is_none_or(|position| {
            latest = latest.max(position);
            let is_full = device.database.is_some();
            latest == position || is_full && may_pass(log, (sent, position), &placed[..index])
        })
    })
}

/// A removal or a revocation passes anything but another. A write and another change pass each other only if they
/// have no circle in common.
fn may_pass(
    log: &Log,
    (item, position): (&Sent, Position),
    earlier: &[(&Sent, Option<Position>)],
) -> bool {
    let is_removal = |at| {
        let body = log.at(at).map(|it| &it.body);
        matches!(body, Some(Body::Remove { .. } | Body::Revoke { .. }))
    };
    let is_unrelated = |other: &Sent| {
        let mut circles = item.scopes.iter().filter(|it| **it != Scope::STORE);
        item.class.is_some() != other.class.is_some()
            && !circles.any(|it| other.scopes.contains(it))
    };
    let mut passed =
        (earlier.iter()).filter_map(|(sent, at)| Some((sent, at.filter(|it| *it > position)?)));
    passed.all(|(sent, at)| !is_removal(at) && (is_removal(position) || is_unrelated(sent)))
}

fn check_arrivals(device: &Device, findings: &mut Findings) {
    let (mut latest, mut latest_in) = (0, HashMap::new());
    for delivery in device
        .deliveries
        .iter()
        .filter(|delivery| !delivery.replayed)
    {
        let position = delivery.position;
        let is_next =
            latest <= position && latest_in.insert(delivery.scope, position) != Some(position);
        require!(
            findings,
            OrderedAndWhole,
            is_next,
            "{device} was delivered {position} after {latest}"
        );
        latest = position;
    }
}
