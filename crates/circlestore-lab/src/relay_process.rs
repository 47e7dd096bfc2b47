//! A relay in a process of its own, so that its memory and its failures are its own.

use std::{
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use circlestore_relay::{Config, Relay};

/// Dropping it kills the relay.
pub struct RelayProcess {
    child: Child,
    pub url: String,
}

impl RelayProcess {
    /// Starts one on a free loopback port, with these further flags of `circlestore relay`.
    pub fn start(data: &Path, flags: &[String]) -> Result<Self> {
        Self::start_at(data, "127.0.0.1:0", flags)
    }

    fn start_at(data: &Path, address: &str, flags: &[String]) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["relay", "--listen", address, "--data"]).arg(data).args(flags);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut relay = Self { child, url: String::new() };
        BufReader::new(relay.child.stdout.take().context("no pipe")?).read_line(&mut relay.url)?;
        ensure!(relay.url.pop() == Some('\n'), "the relay did not start");
        Ok(relay)
    }

    /// Its host and port.
    pub fn address(&self) -> &str {
        self.url.split_once("://").map_or(&self.url, |(_, address)| address)
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }
}

impl Drop for RelayProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The child's side. It ends when its input does, and so never outlives its parent.
pub fn serve(config: Config) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let relay = runtime.block_on(Relay::start(config))?;
    println!("{}", relay.url());
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    Ok(())
}
