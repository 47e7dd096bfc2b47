//! A child process that never outlives its test.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;

use super::eventually;

/// The binary under test.
pub fn program() -> PathBuf {
    std::env::var_os("CIRCLESTORE_PROGRAM")
        .map_or(env!("CARGO_BIN_EXE_circlestore").into(), PathBuf::from)
}

/// That binary, with these arguments.
pub fn circlestore(words: &[&str]) -> Command {
    let mut command = Command::new(program());
    command
        .args(words)
        .stdin(Stdio::null())
        .env("NO_COLOR", "1");
    for name in [
        "CIRCLESTORE_TOKEN",
        "CIRCLESTORE_KEY",
        "CIRCLESTORE_KEY_FILE",
    ] {
        command.env_remove(name);
    }
    // No test may reach the developer's own storage.
    for (name, _) in
        std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"AWS_"))
    {
        command.env_remove(name);
    }
    command
}

pub struct Process {
    child: Child,
    command: String,
    stdout: File,
    stderr: File,
}

/// A process that has ended without a panic.
#[derive(Debug)]
pub struct Ran {
    pub command: String,
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl Process {
    /// Its output goes to files, so that it never waits for a reader.
    pub fn spawn(command: &mut Command) -> Self {
        let [stdout, stderr] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        command
            .stdout(stdout.try_clone().unwrap())
            .stderr(stderr.try_clone().unwrap());
        let words: Vec<_> = command.get_args().collect();
        let shown = format!("{:.400}", format!("{words:?}"));
        Self {
            child: command.spawn().unwrap(),
            command: shown,
            stdout,
            stderr,
        }
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn stdout(&self) -> String {
        so_far(&self.stdout)
    }

    pub fn stderr(&self) -> String {
        so_far(&self.stderr)
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(self.pid(), signal).unwrap();
    }

    /// Returns once all its threads have stopped, which is some time after the signal has been sent.
    pub fn suspend(&self) {
        self.signal(Signal::STOP);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG;
        eventually("the process has stopped", || {
            waitid(WaitId::Pid(self.pid()), options).unwrap().is_some()
        });
    }

    /// Waits until it has printed this, on either stream.
    #[track_caller]
    pub fn await_text(&mut self, text: &str) {
        eventually(text, || {
            let (has_ended, printed) = (self.has_ended(), self.stdout() + &self.stderr());
            assert!(
                printed.contains(text) || !has_ended,
                "{} ended without {text:?}: {printed}",
                self.command
            );
            printed.contains(text)
        });
    }

    /// Waits until this holds of its stdout.
    #[track_caller]
    pub fn await_where(&mut self, holds: impl Fn(&str) -> bool) {
        eventually(&format!("{} prints what is awaited", self.command), || {
            assert!(!self.has_ended(), "{} has ended", self.command);
            holds(&self.stdout())
        });
    }

    /// `kill -9`. It may have ended by itself just before.
    pub fn kill(mut self) -> Ran {
        self.child.kill().unwrap();
        self.wait()
    }

    pub fn stop(self, signal: Signal) -> Ran {
        self.signal(signal);
        self.wait()
    }

    #[track_caller]
    pub fn wait(mut self) -> Ran {
        let command = self.command.clone();
        eventually(&format!("{command} ends"), || self.has_ended());
        let ran = Ran {
            command,
            status: self.child.wait().unwrap(),
            stdout: self.stdout(),
            stderr: self.stderr(),
        };
        assert!(!ran.stderr.contains("panicked"), "{ran:#?}");
        ran
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("stderr of {}: {:.4000}", self.command, self.stderr());
        }
    }
}

impl Ran {
    #[track_caller]
    pub fn of(command: &mut Command) -> Self {
        Process::spawn(command).wait()
    }

    pub fn was_killed(&self) -> bool {
        self.status.code().is_none()
    }

    /// What it printed on success.
    #[track_caller]
    pub fn ok(&self) -> Value {
        assert!(self.status.success(), "{self:#?}");
        self.json()
    }

    /// The name of its failure.
    #[track_caller]
    pub fn error(&self) -> String {
        assert!(matches!(self.status.code(), Some(1 | 2)), "{self:#?}");
        let failure = self.json();
        assert!(
            failure["message"]
                .as_str()
                .is_some_and(|message| !message.is_empty()),
            "{self:#?}"
        );
        failure["error"].as_str().unwrap().into()
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        match serde_json::from_str(&self.stdout) {
            Ok(value) => value,
            Err(error) => panic!("{error}: {self:#?}"),
        }
    }
}

fn so_far(file: &File) -> String {
    let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    String::from_utf8_lossy(&bytes).into()
}
