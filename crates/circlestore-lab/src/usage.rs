//! What a process has used, as Linux reports it.

use anyhow::{Context, Result};
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use serde::{Deserialize, Serialize};

/// What a process has used, in all its threads.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Used {
    pub cpu_seconds: f64,
    pub written_mb: f64,
    pub peak_mb: f64,
    /// How often a thread went to sleep, and so had to be woken.
    pub wake_ups: i64,
}

impl Used {
    pub fn by_this_process() -> Result<Self> {
        let (usage, pid) = (getrusage(UsageWho::RUSAGE_SELF)?, std::process::id());
        Ok(Self {
            cpu_seconds: (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6,
            written_mb: written_mb(pid)?,
            peak_mb: peak_memory_mb(pid)?,
            wake_ups: usage.voluntary_context_switches(),
        })
    }

    /// The peak stays that of the whole life of the process.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds - earlier.cpu_seconds,
            written_mb: self.written_mb - earlier.written_mb,
            peak_mb: self.peak_mb,
            wake_ups: self.wake_ups - earlier.wake_ups,
        }
    }
}

/// The most memory that a process has had resident, in megabytes.
pub fn peak_memory_mb(pid: u32) -> Result<f64> {
    memory_mb(pid, "VmHWM:")
}

/// The memory that a process has resident now, in megabytes.
pub fn resident_mb(pid: u32) -> Result<f64> {
    memory_mb(pid, "VmRSS:")
}

/// The processor time that a process has used, the kernel's share included.
pub fn cpu_seconds(pid: u32) -> Result<f64> {
    sum_of_times(pid, 2)
}

/// The same, with that of its children that have ended.
pub fn cpu_seconds_with_ended_children(pid: u32) -> Result<f64> {
    sum_of_times(pid, 4)
}

/// A process and all its living descendants.
pub fn family(pid: u32) -> Vec<u32> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"));
    let children: String = (threads.into_iter().flatten().flatten())
        .filter_map(|thread| std::fs::read_to_string(thread.path().join("children")).ok())
        .collect();
    let children = children.split_whitespace().filter_map(|it| it.parse().ok());
    children.flat_map(family).chain([pid]).collect()
}

fn sum_of_times(pid: u32, fields: usize) -> Result<f64> {
    const TICKS_A_SECOND: f64 = 100.0;
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let after_name = stat.rsplit_once(')').context("the process has ended")?.1;
    let user_and_system = after_name
        .split_whitespace()
        .skip(11)
        .take(fields)
        .map(str::parse::<f64>);
    Ok(user_and_system.sum::<Result<f64, _>>()? / TICKS_A_SECOND)
}

/// What a process has handed to the kernel to write, to files and sockets alike, in megabytes.
pub fn written_mb(pid: u32) -> Result<f64> {
    let io =
        std::fs::read_to_string(format!("/proc/{pid}/io")).context("writes are read from /proc")?;
    let bytes = io.lines().find_map(|line| line.strip_prefix("wchar:"));
    Ok(bytes
        .context("the process has ended")?
        .trim()
        .parse::<f64>()?
        / 1e6)
}

fn memory_mb(pid: u32, field: &str) -> Result<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))
        .context("memory is read from /proc")?;
    let kib = status
        .lines()
        .find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    Ok(kib.context("the process has ended")?.parse::<f64>()? * 1024.0 / 1e6)
}
