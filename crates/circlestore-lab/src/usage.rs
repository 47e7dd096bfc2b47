//! What a process has used, as Linux reports it.

use anyhow::{Context, Result};

/// The most memory that a process has had resident, in megabytes.
pub fn peak_memory_mb(pid: u32) -> Result<f64> {
    memory_mb(pid, "VmHWM:")
}

fn memory_mb(pid: u32, field: &str) -> Result<f64> {
    let status =
        std::fs::read_to_string(format!("/proc/{pid}/status")).context("memory is read from /proc")?;
    let kib = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    Ok(kib.context("the process has ended")?.parse::<f64>()? * 1024.0 / 1e6)
}
