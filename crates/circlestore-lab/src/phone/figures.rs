//! What a run reports: a row for each case, beside its floor and its targets.

use std::{collections::BTreeSet, fmt, time::Duration};

use anyhow::Result;
use serde::Serialize;

use super::{
    app::JobOutcome,
    link::Traffic,
    plan::{NURSE, Plan},
    store::HOURS_BEHIND,
};
use crate::data::{Class, Occasion};

const MOST_MEMORY_MB: f64 = 128.0;

#[derive(Serialize)]
pub struct PhoneConditions {
    store_rows: u64,
    writes_a_day: u64,
    /// How many keys sign a night's writes, and the share of those to circles that the nurse reads.
    authors: usize,
    nurses_share: f64,
    congestion_control: String,
    cores: usize,
    load: String,
}

impl PhoneConditions {
    pub fn now(plan: &Plan) -> Result<Self> {
        let first_word = |path| {
            let text = std::fs::read_to_string(path)?;
            anyhow::Ok(text.split_whitespace().take(1).collect())
        };
        let night = plan.others_writes(0..plan.writes_in(HOURS_BEHIND));
        let author = |it: &Occasion| {
            plan.settings
                .phone
                .many_authors
                .then(|| plan.author_of(*it))
        };
        let to_circles = night.iter().filter(|it| it.class != Class::Store);
        let hers = plan.circles_of(NURSE);
        let to_hers = to_circles.clone().filter(|it| hers.contains(&it.circle));
        Ok(Self {
            authors: night.iter().map(author).collect::<BTreeSet<_>>().len(),
            nurses_share: to_hers.count() as f64 / to_circles.count().max(1) as f64,
            store_rows: plan.store_rows,
            writes_a_day: plan.writes_a_day(),
            congestion_control: first_word("/proc/sys/net/ipv4/tcp_congestion_control")?,
            cores: std::thread::available_parallelism()?.get(),
            load: first_word("/proc/loadavg")?,
        })
    }
}

impl fmt::Display for PhoneConditions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} store rows and {} writes a day; the targets are for two million and a million.\n\
             Keys that sign a night's writes: {}. The nurse reads {:.2}% of those to circles.\n\
             Encrypted, over TLS and TCP ({}): 70 ms, 18 Mbit/s and 0.3% loss, unless a case says otherwise.\n\
             {} cores, at a load of {} when the cases began. Every phone's rows matched plain SQLite's.",
            self.store_rows,
            self.writes_a_day,
            self.authors,
            self.nurses_share * 100.0,
            self.congestion_control,
            self.cores,
            self.load
        )
    }
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Row {
    pub case: String,
    pub seconds: f64,
    /// The floor is the longer of these two.
    pub bare_download_seconds: Option<f64>,
    pub plain_sqlite_seconds: Option<f64>,
    pub down_mb: f64,
    pub up_mb: f64,
    pub written_mb: f64,
    pub cpu_seconds: f64,
    pub peak_mb: f64,
    pub wake_ups: f64,
    targets: Vec<CaseTarget>,
}

#[derive(Debug, Clone, Serialize)]
struct CaseTarget {
    what: &'static str,
    value: f64,
    most: f64,
    /// For a figure that is not the row's seconds.
    floor: Option<f64>,
    is_met: bool,
}

impl Row {
    pub fn new(outcome: &JobOutcome, traffic: Traffic) -> Self {
        Self {
            seconds: outcome.time.as_secs_f64(),
            down_mb: traffic.down as f64 / 1e6,
            up_mb: traffic.up as f64 / 1e6,
            written_mb: outcome.used.written_mb,
            cpu_seconds: outcome.used.cpu_seconds,
            peak_mb: outcome.used.peak_mb,
            wake_ups: outcome.used.wake_ups as f64,
            ..Self::default()
        }
    }

    /// Adds another run of the app, as if it had been made so many times.
    pub fn add(&mut self, other: &Self, times: f64) {
        self.seconds += other.seconds * times;
        self.down_mb += other.down_mb * times;
        self.up_mb += other.up_mb * times;
        self.written_mb += other.written_mb * times;
        self.cpu_seconds += other.cpu_seconds * times;
        self.wake_ups += other.wake_ups * times;
        self.peak_mb = self.peak_mb.max(other.peak_mb);
    }

    pub fn floor(&self) -> Option<f64> {
        let floors = [self.bare_download_seconds, self.plain_sqlite_seconds];
        floors.into_iter().flatten().reduce(f64::max)
    }

    pub fn times_floor(&self) -> f64 {
        self.seconds / self.floor().unwrap_or(f64::NAN)
    }

    pub fn times_bare_download(&self) -> f64 {
        self.seconds / self.bare_download_seconds.unwrap_or(f64::NAN)
    }

    pub fn times_plain_sqlite(&self) -> f64 {
        self.seconds / self.plain_sqlite_seconds.unwrap_or(f64::NAN)
    }

    pub fn aim(&mut self, what: &'static str, value: f64, most: f64) {
        self.aim_above(None, what, value, most);
    }

    pub fn aim_above(&mut self, floor: Option<f64>, what: &'static str, value: f64, most: f64) {
        self.targets.push(CaseTarget {
            what,
            value,
            most,
            floor,
            is_met: value <= most,
        });
    }

    /// No commit may take over 250 ms, and only one in a hundred over 50.
    pub fn aim_for_short_commits(&mut self, outcome: &JobOutcome) {
        let mut times: Vec<Duration> = outcome.commits.iter().map(|(_, time)| *time).collect();
        times.sort();
        for (what, share, most) in [
            ("commits' p99, ms", 0.99, 50.0),
            ("longest commit, ms", 1.0, 250.0),
        ] {
            let rank = (times.len() as f64 * share).ceil() as usize;
            let time = times.get(rank.saturating_sub(1));
            self.aim(what, time.map_or(0.0, |it| it.as_secs_f64() * 1e3), most);
        }
    }

    /// Names the row, and adds the target that every case has.
    pub fn finish(mut self, case: &str) -> Self {
        self.case = case.into();
        self.aim("peak MB", self.peak_mb, MOST_MEMORY_MB);
        self
    }
}

/// The figures, and under them the targets.
pub fn table(rows: &[Row]) -> String {
    let line = |case: &str, cells: [String; 10]| {
        let cells: String = cells.iter().map(|cell| format!("{cell:>9}")).collect();
        format!("{case:<30}{cells}\n")
    };
    let heads = [
        "seconds", "download", "SQLite", "x floor", "down MB", "up MB", "wrote MB", "CPU s",
        "peak MB", "wake-ups",
    ];
    let mut text = line("", heads.map(Into::into));
    for row in rows {
        let cells = [
            Some(row.seconds),
            row.bare_download_seconds,
            row.plain_sqlite_seconds,
            row.floor().map(|_| row.times_floor()),
            Some(row.down_mb),
            Some(row.up_mb),
            Some(row.written_mb),
            Some(row.cpu_seconds),
            Some(row.peak_mb),
            Some(row.wake_ups),
        ];
        text += &line(&row.case, cells.map(|it| it.map_or("-".into(), number)));
    }
    for row in rows {
        let target = |it: &CaseTarget| {
            let verdict = if it.is_met { "met" } else { "MISSED" };
            let floor = it
                .floor
                .map(|it| format!(", floor {}", number(it)))
                .unwrap_or_default();
            format!(
                "{} {} ({}, {verdict}{floor})",
                it.what,
                number(it.value),
                it.most
            )
        };
        let targets: Vec<_> = row.targets.iter().map(target).collect();
        text += &format!("\n{:<30}{}", row.case, targets.join("; "));
    }
    text
}

/// About three digits.
fn number(value: f64) -> String {
    match value {
        100.0.. => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        _ => format!("{value:.2}"),
    }
}
