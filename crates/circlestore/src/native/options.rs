//! How a device reaches its relays, and what it takes from the machine.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use circlestore_rows::Entropy;

/// How a device opens its folder, and how it connects.
#[derive(Debug, Clone, Default)]
pub struct Options {
    /// Encrypts a new folder, and opens one that was made with it. [`crate::Device::change_key`] is
    /// for the rest.
    pub key: Option<crate::FolderKey>,
    /// Allows `ws://` to another machine. Rows stay sealed, but anyone on the path sees what a
    /// relay sees, and can act as a dishonest one.
    pub allow_plain: bool,
    /// A PEM file of root certificates to trust beside the system's.
    pub root_certificates: Option<PathBuf>,
    /// How often the device catches up while it is [off screen](crate::Device::set_on_screen). By
    /// default that is [`crate::Syncer::CATCH_UP_EVERY`].
    pub catch_up_every: Option<Duration>,
    /// Whether to load checkpoints, and when to publish them.
    pub checkpoints: crate::CheckpointRules,
    /// Promises that nothing else opens this folder meanwhile, which spares live queries a thread.
    pub sole_process: bool,
    /// The kind of code that joining accepts: by default, only an invite.
    pub expect: crate::ExpectedCode,
    /// [The schema that the app was written for](crate::Device::set_app_schema).
    pub schema: Option<u32>,
}

/// The operating system's randomness and clock.
#[derive(Debug, Clone, Copy)]
pub struct SystemEntropy;

impl Entropy for SystemEntropy {
    fn fill(&self, bytes: &mut [u8]) {
        getrandom::fill(bytes)
            .expect("no key or nonce can be made without the system's randomness");
    }

    fn unix_ms(&self) -> u64 {
        SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .map_or(0, |since| since.as_millis() as u64)
    }
}
