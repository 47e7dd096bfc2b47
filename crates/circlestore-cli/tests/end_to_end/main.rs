//! The binary, tested from outside: real processes, folders, sockets and signals.

#[path = "../rig/mod.rs"]
mod rig;

mod access;
mod at_rest;
mod audits;
mod backups;
mod bad_input;
mod catching_up;
mod chinook;
mod connecting;
mod demo;
mod destroying;
mod directory;
mod directory_mishaps;
mod disks;
mod doctor;
mod error_names;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod failing_calls;
mod feeds;
mod file_claims;
mod file_copies;
mod files;
mod fixtures;
mod folders;
mod following;
mod guides;
mod importing;
mod interface;
mod kills;
mod live;
mod local;
mod membership;
mod mirror;
mod monitoring;
mod outbox;
mod relay_copies;
mod restoring;
mod resuming;
mod resuming_devices;
mod resuming_whole;
mod retiring;
mod retiring_and_backups;
mod rust_guides;
mod searches;
mod sharing;
mod shell;
mod sightings;
mod sign_in;
mod sizes;
mod sql;
mod stores;
mod undecided_restores;
mod upgrades;
mod write_rules;

/// Rows of every kind of audience, with little else.
const NOTES: &str = "
    CREATE TABLE item (id TEXT PRIMARY KEY, code TEXT UNIQUE, body);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, body, PRIMARY KEY (circle, id));";

fn item(id: &str) -> String {
    format!("INSERT INTO item (id) VALUES ('{id}')")
}

fn note(circle: &str, id: &str) -> String {
    format!("INSERT INTO note (circle, id) VALUES ('{circle}', '{id}')")
}

/// One write of so many items, each with that many random bytes.
fn many_items(prefix: &str, count: usize, bytes: usize) -> String {
    format!(
        "WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < {count})
         INSERT INTO item (id, body) SELECT '{prefix} ' || n, randomblob({bytes}) FROM n"
    )
}
