//! A relay process that can be killed, and started again at the same address.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream},
    path::PathBuf,
    process::Command,
    time::Duration,
};

use rustix::process::Signal;

use super::{Process, circlestore, eventually};

pub struct Relay {
    pub data: PathBuf,
    pub address: SocketAddr,
    /// Any flags beside `--data` and `--listen`.
    pub flags: Vec<String>,
    /// Variables for its environment.
    pub environment: Vec<(&'static str, String)>,
    pub url: String,
    pub process: Option<Process>,
}

impl Relay {
    /// Not started yet. Where the system has many loopback addresses it takes one of its own, so
    /// that no other test is given its port while it is down.
    pub fn new(data: PathBuf) -> Self {
        let own = Ipv4Addr::new(
            127,
            fastrand::u8(1..),
            fastrand::u8(..),
            fastrand::u8(2..255),
        );
        let host = if cfg!(target_os = "linux") {
            own
        } else {
            Ipv4Addr::LOCALHOST
        };
        Self {
            data,
            address: (host, 0).into(),
            flags: Vec::new(),
            environment: Vec::new(),
            url: String::new(),
            process: None,
        }
    }

    pub fn with(mut self, flags: &[&str]) -> Self {
        self.flags.extend(flags.iter().map(|flag| flag.to_string()));
        self
    }

    #[track_caller]
    pub fn started(mut self) -> Self {
        self.start();
        self
    }

    pub fn command(&self) -> Command {
        let mut command = circlestore(&[
            "relay",
            "--json",
            "--listen",
            &self.address.to_string(),
            "--data",
        ]);
        command.arg(&self.data).args(&self.flags);
        command.envs(self.environment.iter().cloned());
        command
    }

    #[track_caller]
    pub fn start(&mut self) {
        self.try_start().unwrap();
    }

    /// Fails with the name of the relay's error.
    pub fn try_start(&mut self) -> Result<(), String> {
        let mut process = Process::spawn(&mut self.command());
        eventually("the relay listens", || {
            process.has_ended() || process.stdout().ends_with('\n')
        });
        let said: serde_json::Value = serde_json::from_str(&process.stdout()).unwrap_or_default();
        let Some(url) = said["url"].as_str() else {
            return Err(process.wait().error());
        };
        (self.url, self.address) = (
            url.into(),
            said["address"].as_str().unwrap().parse().unwrap(),
        );
        self.process = Some(process);
        Ok(())
    }

    /// `kill -9`, of a relay that must have been running until now.
    #[track_caller]
    pub fn kill(&mut self) {
        let mut process = self.process.take().unwrap();
        assert!(!process.has_ended(), "the relay had ended by itself");
        process.kill();
    }

    /// SIGTERM, after which it must end well.
    #[track_caller]
    pub fn stop(&mut self) {
        self.process.take().unwrap().stop(Signal::TERM).ok();
    }
}

/// One of a relay's metrics, or 0 if it does not answer.
pub fn metric(relay: SocketAddr, name: &str) -> u64 {
    let (metrics, name) = (get(relay, "/metrics"), format!("circlestore_{name} "));
    metrics
        .lines()
        .find_map(|line| line.strip_prefix(&name)?.parse().ok())
        .unwrap_or(0)
}

/// A relay's whole answer over HTTP, or nothing.
pub fn get(relay: SocketAddr, path: &str) -> String {
    let mut answer = String::new();
    let _ = TcpStream::connect(relay).and_then(|mut socket| {
        socket.set_read_timeout(Some(Duration::from_secs(5)))?;
        socket.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes())?;
        socket.read_to_string(&mut answer)
    });
    answer
}
