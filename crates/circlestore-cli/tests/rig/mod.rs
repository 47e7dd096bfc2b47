//! Real processes of the `circlestore` binary, for any of this crate's test programs:
//! `#[path = "../rig/mod.rs"] mod rig;`.
//!
//! Every command runs with `--json`, and fails its test if it panics, hangs or prints anything but
//! one JSON value. A device needs only a URL, so the relays may be anybody's.

#![allow(
    dead_code,
    unused_imports,
    reason = "each test program uses some of it"
)]

mod device;
mod guide;
pub mod hosting;
pub mod keeping;
pub mod mirrors;
mod process;
mod relay;
pub mod sightings;
pub mod sign_in;
pub mod steps;

use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use tempfile::TempDir;

pub use self::{
    device::{Device, assert_agree},
    guide::Guide,
    process::{Process, Ran, circlestore, program},
    relay::{Relay, get, metric},
};

pub const LARKSPUR: &str = include_str!("../../../../examples/larkspur/schema.sql");

/// Far longer than anything takes on a busy machine. Only a hang reaches it.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// One test's folders.
pub struct Site(TempDir);

impl Site {
    pub fn new() -> Self {
        Self(TempDir::with_prefix("circlestore-").unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Writes a file, and returns its path.
    pub fn file(&self, name: &str, content: impl AsRef<[u8]>) -> String {
        std::fs::write(self.path(name), content).unwrap();
        self.path(name).to_str().unwrap().into()
    }

    /// An embedded relay, running.
    pub fn relay(&self) -> Relay {
        Relay::new(self.path("relay")).started()
    }

    /// A folder that holds no device yet.
    pub fn device(&self, name: &str) -> Device {
        Device {
            folder: self.path(name),
        }
    }

    /// A new store, and the device of its admin `ada`.
    pub fn store(&self, urls: &str, schema: &str) -> Device {
        self.found(urls, schema, None)
    }

    /// The same on relays that may be somebody else's, whose token is then in `CIRCLESTORE_TOKEN`.
    pub fn store_with_token(&self, urls: &str, schema: &str) -> Device {
        let flag =
            std::env::var("CIRCLESTORE_TOKEN").map(|token| format!("--token={}", token.trim()));
        self.found(urls, schema, flag.as_deref().ok())
    }

    fn found(&self, urls: &str, schema: &str, flag: Option<&str>) -> Device {
        let (ada, schema) = (self.device("ada"), self.file("schema.sql", schema));
        ada.ok(&[
            &[
                "init", "--relay", urls, "--schema", &schema, "--user", "ada",
            ],
            flag.as_slice(),
        ]
        .concat());
        ada
    }
}

/// Sets its flag when the thread that holds it ends, even by a panic.
pub struct SetOnDrop<'a>(pub &'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Waits until something holds.
#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let (started, mut pause) = (Instant::now(), Duration::from_micros(200));
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "never: {what}");
        std::thread::sleep(pause);
        pause = (pause * 5 / 4).min(Duration::from_millis(50));
    }
}

/// Makes `to` a copy of a folder that no process is using.
pub fn copy_folder(from: &Path, to: &Path) {
    let _ = std::fs::remove_dir_all(to);
    assert!(
        std::process::Command::new("cp")
            .arg("-R")
            .args([from, to])
            .status()
            .unwrap()
            .success()
    );
}
