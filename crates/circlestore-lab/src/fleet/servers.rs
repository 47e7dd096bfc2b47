//! The relays of a run, as shard 0 sees them: starting its own, doing harm on time, and measuring
//! what they use.

use std::{
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use parking_lot::Mutex;

use super::{
    schedule::micros,
    settings::{Event, Happening, OwnRelay},
    shards::Clock,
    socket::Relays,
    stages::joined,
};
use crate::{history::Micros, relay_process::RelayProcess, report::Sample, usage};

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Relays")]
pub struct RelayArguments {
    /// Uses these relays, and starts none
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    relay: Vec<String>,
    /// A PEM file of certificates to trust
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// The relays' token for creating stores
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The relays' processes, if they are on this machine, to measure their processor time and
    /// memory
    // A signal to 0 or to a negative number would reach a whole group of processes.
    #[arg(long, value_name = "PID,...", value_delimiter = ',', value_parser = clap::value_parser!(u32).range(2..=i64::from(i32::MAX)))]
    relay_pid: Vec<u32>,
}

impl RelayArguments {
    pub fn are_given(&self) -> bool {
        !self.relay.is_empty()
    }
}

pub struct Servers {
    pub relays: Relays,
    pub token: Option<String>,
    own: Option<Mutex<RelayProcess>>,
    given_pids: Mutex<Vec<u32>>,
}

impl Servers {
    /// A relay of the run's own keeps its data in `folder`.
    pub fn new(arguments: &RelayArguments, own: &OwnRelay, folder: &Path) -> Result<Self> {
        let read = |path: &Option<PathBuf>| path.as_ref().map(std::fs::read_to_string).transpose();
        let token = read(&arguments.token_file).context("cannot read the token")?;
        let token = token.map(|token| token.trim().to_owned());
        let given_pids = Mutex::new(arguments.relay_pid.clone());
        let mut relays = Relays {
            urls: arguments.relay.clone(),
            authority: read(&arguments.ca).context("cannot read the certificates of --ca")?,
        };
        if arguments.are_given() {
            return Ok(Self {
                relays,
                token,
                own: None,
                given_pids,
            });
        }
        let mut flags = own.flags.clone();
        flags.extend(own.cores.map(|cores| format!("--cores={cores}")));
        if own.tls {
            let made =
                rcgen::generate_simple_self_signed(["127.0.0.1", "localhost"].map(String::from))?;
            for (flag, pem) in [
                ("tls-cert", made.cert.pem()),
                ("tls-key", made.signing_key.serialize_pem()),
            ] {
                std::fs::write(folder.join(flag), pem)?;
                flags.extend([format!("--{flag}"), folder.join(flag).display().to_string()]);
            }
            relays.authority = Some(made.cert.pem());
        }
        let relay = RelayProcess::start(&folder.join("relay"), &flags)?;
        relays.urls.push(relay.url.clone());
        Ok(Self {
            relays,
            token,
            own: Some(relay.into()),
            given_pids,
        })
    }

    /// Carries out the events that concern no device, each at its time and on a thread of its own.
    pub fn enact_all(&self, events: &[Event], clock: Clock, began: Micros) -> Result<()> {
        std::thread::scope(|scope| {
            let enact = |event| scope.spawn(move || self.enact(event, clock, began));
            let running: Vec<_> = events.iter().map(enact).collect();
            running.into_iter().try_for_each(joined)
        })
    }

    fn enact(&self, event: &Event, clock: Clock, began: Micros) -> Result<()> {
        let wait = || clock.sleep_until(began + micros(event.at));
        match &event.happening {
            Happening::Run(command) => {
                wait();
                eprintln!("{:.1} s: {command}", event.at);
                let pids: Vec<_> = self.pids().iter().map(u32::to_string).collect();
                let mut shell = Command::new("sh");
                let status = shell
                    .args(["-c", command])
                    .env("RELAY_PIDS", pids.join(" "))
                    .stdout(std::io::stderr())
                    .status()?;
                ensure!(status.success(), "the event `{command}` failed: {status}");
            }
            Happening::KillRelay(seconds) => {
                wait();
                eprintln!("{:.1} s: killing the relay", event.at);
                match &self.own {
                    Some(own) => own.lock().crash(Duration::try_from_secs_f64(*seconds)?)?,
                    None => self.kill_a_given_relay()?,
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn kill_a_given_relay(&self) -> Result<()> {
        let mut pids = self.given_pids.lock();
        ensure!(
            !pids.is_empty(),
            "`kill_relay` needs the run's own relay, or --relay-pid"
        );
        Ok(kill(
            Pid::from_raw(pids.remove(0).try_into()?),
            Signal::SIGKILL,
        )?)
    }

    /// What the relays on this machine have used so far, unless there are none, or one is down.
    pub fn sample(&self, at: Micros) -> Option<Sample> {
        let pids = Some(self.pids()).filter(|pids| !pids.is_empty())?;
        let total = |read: fn(u32) -> Result<f64>| {
            pids.iter().map(|pid| read(*pid).ok()).sum::<Option<f64>>()
        };
        Some(Sample {
            at,
            cpu_seconds: total(usage::cpu_seconds)?,
            resident_mb: total(usage::resident_mb)?,
        })
    }

    pub fn pids(&self) -> Vec<u32> {
        let own = self
            .own
            .as_ref()
            .and_then(|own| Some(own.try_lock()?.pid()));
        own.into_iter()
            .chain(self.given_pids.lock().clone())
            .collect()
    }
}
