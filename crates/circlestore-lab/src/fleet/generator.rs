//! What one process of the lab needs to make load, however many stores its devices are in.

use std::sync::Arc;

use anyhow::Result;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::runtime::Runtime;

use super::{
    light::LightThreads,
    shards::Clock,
    socket::{Dialer, Relays},
};

pub struct Generator {
    pub relays: Relays,
    pub dialer: Arc<Dialer>,
    pub clock: Clock,
    pub threads: LightThreads,
    /// Drives the founders' sockets. Each founder's own work runs on the thread that waits for it.
    pub runtime: Runtime,
}

impl Generator {
    /// Fails unless every relay completes a handshake.
    pub fn new(relays: Relays, clock: Clock, threads: LightThreads) -> Result<Self> {
        let (_, files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, files, files)?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let dialer = Arc::new(Dialer::new(&relays)?);
        runtime.block_on(dialer.check())?;
        Ok(Self {
            relays,
            dialer,
            clock,
            threads,
            runtime,
        })
    }
}
