//! A run's figures, as JSON, as `name value` lines, and as a page of plots.

mod costs;
mod page;
mod targets;
#[cfg(test)]
mod tests;
mod timeline;
mod totals;
mod visible;
mod waits;

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;
use serde::{Serialize, Serializer};
use serde_json::Value;

pub use self::{
    costs::{Conditions, Sample, ShardUsage},
    targets::{Judged, Target, judge},
    totals::{Devices, Totals},
    visible::Visible,
    waits::{Series, Standing, Waits},
};
use self::{timeline::Timeline, visible::Kind, waits::WriteKind};
use crate::{
    check::{Access, Findings, Log},
    data::Class,
    history::History,
    latency::Latency,
};

/// A number to three decimals. JSON has no infinity, so that is the text `inf`.
#[derive(Debug, Clone, Copy, Default)]
pub struct Figure(pub f64);

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.is_infinite() {
            "inf".serialize(serializer)
        } else {
            ((self.0 * 1e3).round() / 1e3).serialize(serializer)
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Percentiles {
    count: u64,
    /// What share that is of all the writes, or pairs of a write and a reader, of its kind.
    #[serde(skip_serializing_if = "Option::is_none")]
    share: Option<Figure>,
    missing: u64,
    /// These are absent if nothing was timed, since 0 would meet any target.
    pub p50: Option<Figure>,
    pub p99: Option<Figure>,
    pub max: Option<Figure>,
}

impl From<&Latency> for Percentiles {
    fn from(latency: &Latency) -> Self {
        let [p50, p99, max] = [0.5, 0.99, 1.0]
            .map(|share| (latency.count() > 0).then(|| Figure(latency.quantile_ms(share))));
        Self {
            count: latency.count(),
            share: None,
            missing: latency.missing(),
            p50,
            p99,
            max,
        }
    }
}

impl Percentiles {
    fn among(latency: &Latency, all: u64) -> Self {
        Self {
            share: share(latency.count(), all),
            ..latency.into()
        }
    }
}

fn share(part: u64, all: u64) -> Option<Figure> {
    (all > 0).then(|| Figure(part as f64 / all as f64))
}

/// The waits in which one class of link had a part, or none had.
#[derive(Debug, Serialize)]
struct LinkFigures {
    devices: usize,
    on_screen_kb_per_second: Option<Figure>,
    saved_ms: Percentiles,
    saved_by_kind_ms: BTreeMap<WriteKind, Percentiles>,
    visible_p99_ms: ByClass<Option<Figure>>,
    longest_delivery_ms: Option<Figure>,
    /// The longest from a write being saved until a reader behind this link had it.
    furthest_behind_ms: Option<Figure>,
}

type ByClass<T> = BTreeMap<Class, T>;

fn by_class<T>(figure: impl Fn(Class) -> T) -> ByClass<T> {
    Class::ALL
        .into_iter()
        .map(|class| (class, figure(class)))
        .collect()
}

/// `workloads/README.md` explains the main figures.
#[derive(Debug, Serialize)]
pub struct Report {
    workload: String,
    violations: u64,
    broken: Findings,
    targets_missed: usize,
    targets: BTreeMap<String, Judged>,
    /// How many rows plain SQLite ended with.
    rows_in_plain_sqlite: Option<u64>,
    devices: Devices,
    /// Between apps that were current: the worse of full and light readers, and the share of all
    /// pairs of a write and a reader that this covers.
    pub visible_p99_ms: ByClass<Option<Figure>>,
    visible_p99_share: ByClass<Option<Figure>>,
    /// The longest that any one write of those waited to be saved, or to reach any one reader.
    pub longest_stall_ms: Figure,
    longest_saving_stall_ms: Figure,
    longest_delivery_stall_ms: Figure,
    saved_ms: Percentiles,
    saved_by_kind_ms: BTreeMap<WriteKind, Percentiles>,
    verdict_ms: Percentiles,
    visible_on_full_ms: ByClass<Percentiles>,
    visible_on_light_ms: ByClass<Percentiles>,
    /// Between all apps that were open when the write was due, whether or not they were current.
    visible_in_open_apps_ms: ByClass<Percentiles>,
    saved_in_open_apps_ms: Percentiles,
    saved_singly_ms: Percentiles,
    saved_during_a_reload_ms: Percentiles,
    links: BTreeMap<String, LinkFigures>,
    membership_change_ms: Percentiles,
    #[serde(flatten)]
    totals: Totals,
    bytes: costs::Bytes,
    relays: costs::RelayCosts,
    fleet: costs::Fleet,
    events: Vec<(f64, String)>,
    timeline: Timeline,
}

impl Report {
    pub fn new(history: &History, findings: &Findings, conditions: Conditions) -> Result<Self> {
        let (log, access) = (Log::new(history), Access::new(history));
        let (waits, visible) = (Waits::new(history), Visible::new(history, &log, &access));
        let is_current = |it: &Kind| it.standing == Standing::Current;
        let current = |class, on_full| {
            visible
                .series(|it| is_current(it) && (it.class, it.on_full) == (class, on_full))
                .all
        };
        let on = |on_full| {
            by_class(|it| Percentiles::among(&current(it, on_full), visible.pairs(it, on_full)))
        };
        let pairs = |class| visible.pairs(class, true) + visible.pairs(class, false);
        let saving = waits.saved.all.quantile_ms(1.0);
        let delivery = visible.series(is_current).all.quantile_ms(1.0);
        let mut report = Self {
            violations: findings.count(),
            broken: findings.clone(),
            targets_missed: 0,
            targets: BTreeMap::new(),
            rows_in_plain_sqlite: history
                .model
                .as_ref()
                .map(|it| it.rows.values().map(|it| it.rows).sum()),
            devices: Devices::new(history),
            visible_p99_ms: worse_p99(&visible, |_| true),
            visible_p99_share: by_class(|it| {
                share(
                    current(it, true).count() + current(it, false).count(),
                    pairs(it),
                )
            }),
            longest_stall_ms: Figure(saving.max(delivery)),
            longest_saving_stall_ms: Figure(saving),
            longest_delivery_stall_ms: Figure(delivery),
            saved_ms: Percentiles::among(&waits.saved.all, waits.writes),
            saved_by_kind_ms: saved_by_kind(&waits, |_| true),
            verdict_ms: Percentiles::among(&waits.verdict.all, waits.writes_on_full),
            visible_on_full_ms: on(true),
            visible_on_light_ms: on(false),
            visible_in_open_apps_ms: by_class(|class| {
                Percentiles::among(&visible.series(|it| it.class == class).all, pairs(class))
            }),
            saved_in_open_apps_ms: Percentiles::among(&waits.saved_in_open_apps, waits.writes),
            saved_singly_ms: Percentiles::among(&waits.saved_singly, waits.writes),
            saved_during_a_reload_ms: (&waits.saved_during_a_reload).into(),
            links: links(history, &waits, &visible),
            membership_change_ms: (&waits.membership.all).into(),
            totals: Totals::new(history, &access),
            bytes: costs::Bytes::new(history),
            relays: costs::RelayCosts::new(history, &conditions),
            fleet: costs::Fleet::new(history, &conditions, &waits),
            timeline: timeline::of(history, &waits, &visible, &conditions),
            workload: conditions.workload,
            events: conditions.events,
        };
        report.targets = judge(&conditions.targets, &report.lines()?);
        report.targets_missed = report.targets.values().filter(|it| !it.met).count();
        Ok(report)
    }

    /// One `name value` line for each figure, with its target after it if it has one.
    pub fn to_text(&self) -> Result<String> {
        let mut lines = self.lines()?;
        let unmeasured = self.targets.iter().filter(|(_, it)| it.figure.is_none());
        lines.extend(unmeasured.map(|(name, _)| (name.clone(), "none".into())));
        let text = |(name, value): &(String, String)| match self.targets.get(name) {
            Some(it) => format!("{name} {value}  # {}: {}", it.target, it.word()),
            None => format!("{name} {value}"),
        };
        Ok(lines.iter().map(text).collect::<Vec<_>>().join("\n"))
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        std::fs::create_dir_all(folder)?;
        std::fs::write(folder.join("report.json"), serde_json::to_string(self)?)?;
        Ok(std::fs::write(
            folder.join("report.html"),
            page::render(self)?,
        )?)
    }

    fn lines(&self) -> Result<Vec<(String, String)>> {
        let mut lines = lines(self)?;
        let is_figure = |name: &str| {
            !["timeline", "events", "targets"].contains(&name.split('.').next().unwrap_or(name))
        };
        lines.retain(|(name, _)| is_figure(name));
        Ok(lines)
    }
}

/// For each class, the p99 on full or on light readers that were current, whichever is worse. The
/// light ones are so many that together they would hide the full ones.
fn worse_p99(visible: &Visible, is_wanted: impl Fn(&Kind) -> bool) -> ByClass<Option<Figure>> {
    by_class(|class| {
        let timed = [true, false].map(|on_full| {
            let kind = (class, on_full, Standing::Current);
            visible
                .series(|it| (it.class, it.on_full, it.standing) == kind && is_wanted(it))
                .all
        });
        let p99s = timed
            .iter()
            .filter(|it| it.count() > 0)
            .map(|it| it.quantile_ms(0.99));
        p99s.reduce(f64::max).map(Figure)
    })
}

fn saved_by_kind(
    waits: &Waits,
    is_wanted: impl Fn(Option<u8>) -> bool,
) -> BTreeMap<WriteKind, Percentiles> {
    let mut kinds = BTreeMap::<_, Latency>::new();
    for ((link, kind), latency) in &waits.saved_by_kind {
        if is_wanted(*link) {
            kinds.entry(*kind).or_default().absorb(latency);
        }
    }
    let figures = |(kind, latency)| (kind, Percentiles::among(&latency, waits.writes));
    kinds.into_iter().map(figures).collect()
}

/// Empty unless some device has a link. The classes are counted from 1.
fn links(history: &History, waits: &Waits, visible: &Visible) -> BTreeMap<String, LinkFigures> {
    let mut counts = BTreeMap::<_, usize>::new();
    history
        .devices
        .iter()
        .for_each(|device| *counts.entry(device.link).or_default() += 1);
    if counts.keys().all(Option::is_none) {
        return BTreeMap::new();
    }
    let figures = |(link, devices): (Option<u8>, usize)| {
        let saved = waits.saved_by_link.get(&link).cloned().unwrap_or_default();
        let figures = LinkFigures {
            devices,
            on_screen_kb_per_second: costs::kb_per_second(history, |it| {
                it.link == link && it.share_of_time_open(history) == 1.0
            }),
            saved_ms: Percentiles::among(&saved, waits.writes),
            saved_by_kind_ms: saved_by_kind(waits, |it| it == link),
            furthest_behind_ms: visible
                .furthest_behind(link)
                .and_then(|it| Percentiles::from(it).max),
            visible_p99_ms: worse_p99(visible, |it| it.link == link),
            longest_delivery_ms: Percentiles::from(&visible.series(|it| it.link == link).all).max,
        };
        (
            link.map_or("direct".into(), |class| (class + 1).to_string()),
            figures,
        )
    };
    counts.into_iter().map(figures).collect()
}

/// Each value in some figures, with the path through their JSON as its name.
pub fn lines(figures: &impl Serialize) -> Result<Vec<(String, String)>> {
    let fields: serde_json::Map<_, _> = serde_json::from_value(serde_json::to_value(figures)?)?;
    Ok(fields
        .into_iter()
        .flat_map(|(name, value)| flatten(name, value))
        .collect())
}

fn flatten(name: String, value: Value) -> Vec<(String, String)> {
    match value {
        Value::Object(fields) => fields
            .into_iter()
            .flat_map(|(it, value)| flatten(format!("{name}.{it}"), value))
            .collect(),
        Value::Array(items) => items
            .into_iter()
            .flat_map(|item| flatten(name.clone(), item))
            .collect(),
        Value::String(text) => vec![(name, text)],
        Value::Null => Vec::new(),
        other => vec![(name, other.to_string())],
    }
}
