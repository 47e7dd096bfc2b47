//! Counts of what really happened, so that a reader can tell a hard run from one that only passed.

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;

use super::{
    Figure, Percentiles,
    waits::{answered, settled},
};
use crate::{
    check::Access,
    history::{Body, Device, History, Micros, Outcome, Spell},
    latency::Latency,
};

#[derive(Debug, Serialize)]
pub struct Devices {
    pub full: usize,
    pub light: usize,
    /// The mean during the load.
    pub on_screen: u64,
}

#[derive(Debug, Serialize)]
pub struct Totals {
    /// From an app being opened until it is current and its queued writes are saved. A session
    /// that ended before then is missing.
    opened_to_current_ms: Percentiles,
    /// The same until it has nothing at all left to save. Only from then on are its writes timed
    /// one by one.
    opened_to_settled_ms: Percentiles,
    /// `opened_to_current_ms` of the apps that the lab opened all at once after the load.
    opened_after_the_load_ms: Percentiles,
    /// From a device learning that it was added to a circle until it has all of it.
    reload_on_full_ms: Percentiles,
    reload_on_light_ms: Percentiles,
    saved_per_second: Figure,
    pub writes: BTreeMap<String, u64>,
    pub changes: BTreeMap<String, u64>,
    pub happened: BTreeMap<&'static str, u64>,
    pub connections_lost_because: BTreeMap<String, u64>,
}

impl Devices {
    pub fn new(history: &History) -> Self {
        let full = history
            .devices
            .iter()
            .filter(|device| device.database.is_some())
            .count();
        Self {
            full,
            light: history.devices.len() - full,
            on_screen: history
                .devices
                .iter()
                .map(|it| it.share_of_time_open(history))
                .sum::<f64>()
                .round() as u64,
        }
    }
}

impl Totals {
    pub fn new(history: &History, access: &Access) -> Self {
        let mut reloads = [Latency::default(), Latency::default()];
        let (mut writes, mut changes) = (BTreeMap::new(), BTreeMap::new());
        for device in &history.devices {
            let latency = &mut reloads[usize::from(device.database.is_some())];
            device
                .reloads
                .iter()
                .for_each(|reload| latency.record_micros(reload.ready - reload.began, 1));
            count_outcomes(device, &mut writes, &mut changes);
        }
        let saved = history
            .sent()
            .filter(|(_, it)| it.class.is_some() && it.saved.is_some_and(|at| at <= history.ended));
        let mut connections_lost_because = BTreeMap::new();
        for cause in losses(history, access, history.began..history.all_opened) {
            *connections_lost_because.entry(cause.into()).or_default() += 1;
        }
        Self {
            opened_to_current_ms: since_opening(history, 0..history.all_opened, caught_up),
            opened_after_the_load_ms: since_opening(
                history,
                history.all_opened..Micros::MAX,
                caught_up,
            ),
            opened_to_settled_ms: since_opening(history, 0..history.all_opened, settled),
            reload_on_full_ms: (&reloads[1]).into(),
            reload_on_light_ms: (&reloads[0]).into(),
            saved_per_second: Figure(
                saved.count() as f64 * 1e6 / (history.ended - history.began) as f64,
            ),
            writes,
            changes,
            happened: happened(history, access),
            connections_lost_because,
        }
    }
}

fn since_opening(
    history: &History,
    among: Range<Micros>,
    until: fn(&Device, &Spell) -> Option<Micros>,
) -> Percentiles {
    let mut latency = Latency::default();
    for device in &history.devices {
        for (index, spell) in device.spells.iter().enumerate() {
            let Some(opened) = spell.opened.filter(|opened| among.contains(opened)) else {
                continue;
            };
            let closed_again = device
                .spells
                .get(index + 1)
                .map_or(Micros::MAX, |it| it.closed);
            let done = until(device, spell).filter(|done| *done <= closed_again);
            latency.record_wait(done.map(|done| done.saturating_sub(opened)), 1);
        }
    }
    (&latency).into()
}

fn caught_up(device: &Device, spell: &Spell) -> Option<Micros> {
    let queued = device
        .sent
        .iter()
        .filter(|sent| spell.closed <= sent.due && Some(sent.due) <= spell.opened);
    let mut answers = queued.map(answered);
    answers.try_fold(spell.current?, |latest, answer| Some(latest.max(answer?)))
}

fn count_outcomes(
    device: &Device,
    writes: &mut BTreeMap<String, u64>,
    changes: &mut BTreeMap<String, u64>,
) {
    for refused in &device.refused {
        *writes
            .entry(format!("refused_{}", refused.error))
            .or_default() += 1;
    }
    for sent in &device.sent {
        let outcome = match &sent.ended {
            None => "unfinished".into(),
            Some((_, Outcome::Applied)) => "applied".into(),
            Some((_, Outcome::Cancelled)) => "cancelled".into(),
            Some((_, Outcome::Read)) => "saved_by_light".into(),
            Some((_, Outcome::Lost(loss))) => format!("lost_{loss}"),
            Some((_, Outcome::Rejected(reason))) => format!("rejected_{reason}"),
        };
        *if sent.class.is_some() {
            &mut *writes
        } else {
            &mut *changes
        }
        .entry(outcome)
        .or_default() += 1;
    }
}

/// A relay is right to hang up on a device that has been revoked.
fn unrevoked<'a>(history: &'a History, access: &Access) -> impl Iterator<Item = &'a Device> {
    history
        .devices
        .iter()
        .filter(|it| !access.is_revoked(it.user))
}

/// Why each connection was lost.
fn losses<'a>(
    history: &'a History,
    access: &Access,
    during: Range<Micros>,
) -> impl Iterator<Item = &'a str> {
    let all = unrevoked(history, access).flat_map(|it| &it.connections_lost);
    all.filter(move |(at, _)| during.contains(at))
        .map(|(_, cause)| cause.as_str())
}

fn happened(history: &History, access: &Access) -> BTreeMap<&'static str, u64> {
    let on_devices =
        |count: fn(&Device) -> u32| history.devices.iter().map(|it| u64::from(count(it))).sum();
    let by_the_fleet = || {
        history
            .log
            .iter()
            .filter(|it| history.device(it.name.device).is_some())
    };
    let in_log =
        |count: fn(&Body) -> u32| by_the_fleet().map(|it| u64::from(count(&it.body))).sum();
    let deletes = |body: &Body| {
        if let Body::Write { parts, .. } = body {
            parts.iter().map(|it| it.deletes).sum()
        } else {
            0
        }
    };
    let lost = |during: Range<Micros>| losses(history, access, during).count() as u64;
    let (began, all_opened) = (history.began, history.all_opened);
    BTreeMap::from([
        ("entries", in_log(|_| 1)),
        ("connections_lost", lost(began..all_opened)),
        ("connections_lost_before_the_load", lost(0..began)),
        (
            "connections_lost_after_the_load",
            lost(all_opened..Micros::MAX),
        ),
        (
            "connection_attempts_failed",
            unrevoked(history, access)
                .flat_map(|it| &it.attempts_failed)
                .filter(|at| (began..all_opened).contains(at))
                .count() as u64,
        ),
        ("connections", on_devices(|device| device.connections)),
        (
            "epochs_opened",
            in_log(|body| matches!(body, Body::Open { .. }).into()),
        ),
        (
            "pins_and_manifests",
            in_log(|body| matches!(body, Body::Write { changes: false, .. }).into()),
        ),
        (
            "loads of the store",
            on_devices(|device| device.store_loads.len() as u32),
        ),
        ("old_key_races", on_devices(|device| device.stale_refusals)),
        ("guard_failures", on_devices(|device| device.guard_refusals)),
        (
            "deletes_committed",
            on_devices(|device| device.sent.iter().map(|sent| sent.deletes).sum()),
        ),
        ("deletes_in_log", in_log(deletes)),
        ("multi_row_glimpses", history.glimpses.len() as u64),
    ])
}
