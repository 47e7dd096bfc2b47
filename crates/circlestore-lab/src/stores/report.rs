//! The figures of a run of many stores.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::ledger::Write;
use crate::latency::Latency;

/// The parts of a run, in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Every device is connected and off screen.
    Idle,
    /// Every device is on screen, and so is sent heartbeats. Nobody writes.
    Watching,
    Steady,
    /// One store bursts. The waits are those of all the others.
    Burst,
    RelayDies,
}

#[derive(Default, Serialize)]
pub struct Report {
    pub stores: usize,
    pub largest_store: usize,
    pub writes: usize,
    pub current: usize,
    /// Devices that had not been sent every write, or every receipt, when the run gave up waiting.
    pub behind: usize,
    /// Stores whose log could not be read once more, from its start, in time.
    pub not_read_back: usize,
    pub violations: Vec<String>,
    pub phases: BTreeMap<Phase, PhaseReport>,
}

#[derive(Default, Serialize)]
pub struct PhaseReport {
    pub cores: BTreeMap<&'static str, f64>,
    pub relays_mb: f64,
    pub lost_connections: u64,
    pub saved_ms: Waits,
    pub visible_ms: Waits,
    /// In the smaller half of the stores.
    pub small_visible_ms: Waits,
}

/// A wait that never ended is infinite, which JSON writes as null.
#[derive(Default)]
pub struct Waits(Latency);

impl Report {
    /// Counts the waits of a write that so many other devices should have read.
    pub fn add(&mut self, write: &Write, readers: usize, is_in_a_small_store: bool) {
        let phase = self.phases.entry(write.due.phase).or_default();
        let saved = write
            .saved_at
            .map(|at| (at - write.due.at).as_micros() as u64);
        phase.saved_ms.0.record_wait(saved, 1);
        let small = is_in_a_small_store.then_some(&mut phase.small_visible_ms);
        for Waits(waits) in small.into_iter().chain([&mut phase.visible_ms]) {
            for micros in &write.visible_after {
                waits.record_micros((*micros).into(), 1);
            }
            waits.record_missing(readers.saturating_sub(write.visible_after.len()) as u64);
        }
    }

    pub fn has_passed(&self) -> bool {
        self.violations.is_empty() && self.behind == 0 && self.not_read_back == 0
    }
}

impl Waits {
    fn figures(&self) -> [(&'static str, f64); 3] {
        [("p50", 0.5), ("p99", 0.99), ("longest", 1.0)]
            .map(|(name, share)| (name, self.0.quantile_ms(share)))
    }
}

impl Serialize for Waits {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.figures().into_iter().filter(|_| self.0.count() > 0))
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [(_, p50), (_, p99), (_, longest)] = self.figures();
        write!(f, "{p50:.1} / {p99:.1} / {longest:.0}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in self.violations.iter().take(10) {
            writeln!(f, "VIOLATION: {violation}")?;
        }
        for (phase, report) in &self.phases {
            write!(f, "{phase:?}: cores")?;
            for (kind, cores) in &report.cores {
                write!(f, " {kind} {cores:.2},")?;
            }
            let (mb, lost) = (report.relays_mb, report.lost_connections);
            writeln!(f, " relays' MB {mb:.0}, lost connections {lost}")?;
            if report.saved_ms.0.count() > 0 {
                writeln!(
                    f,
                    "  ms, p50 / p99 / longest: saved {}, visible {}, in small stores {}",
                    report.saved_ms, report.visible_ms, report.small_visible_ms
                )?;
            }
        }
        write!(
            f,
            "{} stores of up to {} devices, {} writes: {} devices current, {} behind, {} stores not read back, {} violations",
            self.stores,
            self.largest_store,
            self.writes,
            self.current,
            self.behind,
            self.not_read_back,
            self.violations.len()
        )
    }
}
