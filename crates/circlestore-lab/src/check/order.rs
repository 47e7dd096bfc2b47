//! Promise 5: each device's writes are in the log once and in its order, arrive in the log's order,
//! and apply whole.

use std::collections::{HashMap, HashSet};

use super::{Access, Findings, Log, agreement, require};
use crate::history::{Body, Device, Glimpse, History, Logged, Outcome, Position, Scope, Sent};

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

/// Nobody may go on reading because her remover's device is behind. So a removal or a revocation passes writes that
/// wait for that, and those queued behind them. It passes no other change, and nothing else passes anything.
fn may_pass(
    log: &Log,
    (removal, position): (&Sent, Position),
    earlier: &[(&Sent, Option<Position>)],
) -> bool {
    let body = log.at(position).map(|it| &it.body);
    let is_passed = |at: &Option<Position>| *at > Some(position);
    let mut passed = earlier.iter().filter(|(_, at)| is_passed(at));
    let first = earlier.iter().position(|(_, at)| is_passed(at));
    // The first write that was passed, and those just before it that never reached the log.
    let mut at_the_head = (earlier[..first.map_or(0, |it| it + 1)].iter().rev())
        .filter(|(sent, _)| sent.class.is_some())
        .take_while(|(_, at)| at.is_none() || is_passed(at));
    // A device rejects or withdraws a write only once it has caught up. A spanning write that needs no
    // guard can wait too: after another's guard has failed, or if it builds on an undecided write.
    let may_wait = |sent: &Sent| {
        let fails_later = matches!(
            sent.ended,
            Some((at, Outcome::Rejected(_) | Outcome::Lost(_))) if at >= removal.made
        );
        sent.scopes.len() > 1 || fails_later
    };
    matches!(body, Some(Body::Remove { .. } | Body::Revoke { .. }))
        && passed.all(|(sent, _)| sent.class.is_some())
        && at_the_head.any(|(sent, _)| may_wait(sent))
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
