//! How many connections this process can carry.
//!
//! A relay that runs out of files cannot dial its engines, and one that runs out of memory is killed.
//! Its devices then go to the other relays, and do the same to them. So a relay takes only what fits,
//! and the devices that it turns away try another.

use std::{fs, path::Path};

/// Files that no connection may take: they are for the engines, the mirror and the other relays.
const RESERVED_FILES: usize = 512;
/// About twice what a busy TLS connection takes. The rest is for the caches and the open stores.
const BYTES_A_CONNECTION: usize = 64 << 10;
/// One connection in so many, and at least the second number, is never a session. So a full relay still
/// answers health checks, and nothing restarts it for being full.
const SPARE_ONE_IN: usize = 64;
const LEAST_SPARE: usize = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Capacity {
    /// The most WebSocket connections.
    pub sessions: usize,
    /// The most connections of any kind, including those that have not made a request yet.
    pub connections: usize,
}

impl Capacity {
    /// With no more sessions than the operator allows.
    pub fn of_this_process(allowed: usize) -> Self {
        Self::within(allowed, file_limit(), memory_limit())
    }

    fn within(allowed: usize, files: Option<usize>, memory: Option<usize>) -> Self {
        let spare = |among: usize| (among / SPARE_ONE_IN).max(LEAST_SPARE);
        let by_files = files.map(|it| it - (RESERVED_FILES + it / 64).min(it / 2));
        let by_memory = memory.map(|it| it / BYTES_A_CONNECTION);
        let sessions = (by_files.into_iter().chain(by_memory))
            .map(|fitting| fitting.saturating_sub(spare(fitting)).max(1))
            .fold(allowed, usize::min);
        Self {
            sessions,
            connections: sessions.saturating_add(spare(sessions)),
        }
    }
}

#[cfg(unix)]
fn file_limit() -> Option<usize> {
    use rustix::process::{Resource, getrlimit};
    getrlimit(Resource::Nofile).current?.try_into().ok()
}

#[cfg(not(unix))]
fn file_limit() -> Option<usize> {
    None
}

/// The least of the machine's memory and of the limits of this process's control groups. Only Linux tells.
fn memory_limit() -> Option<usize> {
    let machine = fs::read_to_string("/proc/meminfo").ok()?;
    let kib: usize = machine.split_whitespace().nth(1)?.parse().ok()?;
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = group_limits(Path::new("/sys/fs/cgroup"), &groups);
    limits.into_iter().chain([kib.saturating_mul(1024)]).min()
}

/// A group is bound by its ancestors too. In a container the root is the container's own group.
fn group_limits(mount: &Path, memberships: &str) -> Vec<usize> {
    let mut limits = Vec::new();
    for membership in memberships.lines() {
        let (root, file, group) = match Vec::from_iter(membership.splitn(3, ':'))[..] {
            [_, "", group] => (mount.to_owned(), "memory.max", group),
            [_, "memory", group] => (mount.join("memory"), "memory.limit_in_bytes", group),
            _ => continue,
        };
        let limit = |group: &Path| {
            let text = fs::read_to_string(root.join(group).join(file)).ok()?;
            text.trim().parse::<usize>().ok()
        };
        let group = Path::new(group.trim_start_matches('/'));
        limits.extend(group.ancestors().filter_map(limit));
    }
    limits
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scarcest_of_files_memory_and_the_operators_limit_decides() {
        let sessions = |allowed, files, memory| Capacity::within(allowed, files, memory).sessions;
        assert_eq!(sessions(100_000, None, None), 100_000);
        assert_eq!(sessions(100_000, Some(20_000), Some(64 << 30)), 18_877);
        assert_eq!(sessions(100_000, Some(1 << 20), Some(1 << 30)), 16_128);
        assert_eq!(sessions(500, Some(20_000), Some(1 << 30)), 500);
    }

    #[test]
    fn files_are_left_for_the_engines_under_any_limit() {
        for files in [64, 256, 1024, 20_000, 1 << 20] {
            let capacity = Capacity::within(usize::MAX, Some(files), None);
            assert!(capacity.sessions < capacity.connections);
            assert!(files - capacity.connections >= RESERVED_FILES.min(files / 2));
        }
    }

    #[test]
    fn a_limit_on_an_enclosing_group_counts() {
        let mount = tempfile::tempdir().unwrap();
        let slice = mount.path().join("system.slice");
        fs::create_dir_all(slice.join("relay.service")).unwrap();
        fs::write(slice.join("relay.service/memory.max"), "max\n").unwrap();
        fs::write(slice.join("memory.max"), "4096\n").unwrap();
        let memberships = "1:cpu:/other\n0::/system.slice/relay.service\n";
        assert_eq!(group_limits(mount.path(), memberships), [4096]);
    }
}
