//! The demo's processes, and how they are shown.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use circlestore::{Device, Options};
use console::style;
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::iterator::Signals;

use super::Mishap;
use crate::{CommandFailure, Output, Result};

const WIDEST: usize = 100;
/// A code fills a line, and nobody reads it.
const CODE_SHOWN: usize = 14;

pub struct DemoSetup {
    pub folder: PathBuf,
    pub program: PathBuf,
    /// The claims that have held.
    pub checked: Vec<String>,
    output: Output,
    stop: Signals,
    relay: Option<Child>,
    keeper: Option<Child>,
    address: String,
    scenes: usize,
}

impl DemoSetup {
    pub fn new(folder: PathBuf, stop: Signals, output: Output) -> Result<Self> {
        let program =
            std::env::current_exe().map_err(CommandFailure::system("find this program"))?;
        let address = "127.0.0.1:0".into();
        Ok(Self {
            folder,
            program,
            checked: Vec::new(),
            output,
            stop,
            relay: None,
            keeper: None,
            address,
            scenes: 0,
        })
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn scene(&mut self, title: &str) -> Result<()> {
        self.scenes += 1;
        self.output.text(format_args!(
            "\n{}",
            style(format_args!("{}. {title}", self.scenes))
                .bold()
                .underlined()
        ))
    }

    pub fn say(&self, text: &str) -> Result<()> {
        self.output.text(wrapped(text, ""))
    }

    pub fn print(&self, text: impl ToString) -> Result<()> {
        text.to_string()
            .lines()
            .try_for_each(|line| self.output.text(format_args!("    {line}")))
    }

    /// Ends the demo unless the claim holds.
    pub fn check(&mut self, claim: &str, holds: bool) -> Result<()> {
        if !holds {
            return Err(Mishap::Untrue(claim.into()).into());
        }
        self.checked.push(claim.into());
        self.output
            .text(style(format_args!("  ✓ {}", wrapped(claim, "    ").trim_start())).green())
    }

    /// Runs a command on someone's device, and shows it with what it printed.
    pub fn show(&mut self, who: &str, words: &[&str]) -> Result<String> {
        self.show_command(&[&["-C", who], words].concat())?;
        let printed = self.quietly(who, words)?;
        for line in printed.lines() {
            // Only prose may be wrapped: a table's lines start with its border.
            let is_prose = line.starts_with(char::is_alphanumeric);
            self.output.text(if is_prose {
                wrapped(&shortened(line), "    ")
            } else {
                format!("    {line}")
            })?;
        }
        Ok(printed)
    }

    /// Runs a command on someone's device, and returns what it printed.
    pub fn quietly(&mut self, who: &str, words: &[&str]) -> Result<String> {
        let ran = self.command(&[&["-C", who], words].concat()).output();
        let ran = ran.map_err(CommandFailure::system("run a device"))?;
        if self.stop.pending().next().is_some() {
            return Err(Mishap::Interrupted.into());
        }
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        match ran.status.success() {
            true => Ok(text(&ran.stdout)),
            false => Err(Mishap::Command {
                command: words.join(" "),
                said: text(&ran.stderr),
            }
            .into()),
        }
    }

    pub fn sync(&mut self, everyone: &[&str]) -> Result<()> {
        everyone
            .iter()
            .try_for_each(|who| self.quietly(who, &["sync"]).map(drop))
    }

    pub fn device(&self, who: &str) -> Result<Device> {
        Ok(Device::open(&self.folder.join(who), Options::default())?)
    }

    /// On any free port the first time, and then on the same one.
    pub fn start_relay(&mut self) -> Result<()> {
        let (address, log) = (self.address.clone(), self.folder.join("relay.log"));
        let words = ["relay", "--data", "relay", "--listen", &address];
        self.show_command(&words)?;
        let started = File::options().create(true).append(true).open(&log);
        let started = started.and_then(|log| {
            self.command(&words)
                .stdout(Stdio::piped())
                .stderr(log)
                .spawn()
        });
        let relay = self
            .relay
            .insert(started.map_err(CommandFailure::system("start the relay"))?);

        let line = relay
            .stdout
            .take()
            .and_then(|stdout| BufReader::new(stdout).lines().next()?.ok());
        let Some((_, address)) = line.as_deref().and_then(|line| line.split_once("ws://")) else {
            let said = std::fs::read_to_string(log).unwrap_or_default();
            return Err(Mishap::Command {
                command: words.join(" "),
                said,
            }
            .into());
        };
        self.address = address.into();
        self.print(line.unwrap_or_default())
    }

    /// Starts a keeper in someone's folder, and waits for its first checkpoint.
    pub fn start_keeper(&mut self, who: &str) -> Result<()> {
        let words = ["-C", who, "keeper"];
        self.show_command(&words)?;
        let started = self
            .command(&words)
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn();
        let keeper = self
            .keeper
            .insert(started.map_err(CommandFailure::system("start the keeper"))?);
        let mut lines = keeper
            .stdout
            .take()
            .map(|stdout| BufReader::new(stdout).lines())
            .into_iter()
            .flatten();
        let Some(line) = lines
            .by_ref()
            .map_while(Result::ok)
            .find(|line| line.starts_with("Published"))
        else {
            return Err(Mishap::Command {
                command: words.join(" "),
                said: "it stopped".into(),
            }
            .into());
        };
        // The keeper would stop if nobody read its lines.
        std::thread::spawn(move || lines.map_while(Result::ok).for_each(drop));
        self.print(line)
    }

    pub fn kill_relay(&mut self) -> Result<()> {
        let Some(mut relay) = self.relay.take() else {
            return Ok(());
        };
        relay
            .kill()
            .and_then(|()| relay.wait())
            .map_err(CommandFailure::system("kill the relay"))?;
        self.output.text(format_args!(
            "  {}",
            style(format_args!("$ kill -9 {}", relay.id())).cyan()
        ))
    }

    pub fn wait_for_stop(&mut self) {
        self.stop.forever().next();
    }

    fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command
            .args(words)
            .current_dir(&self.folder)
            .stdin(Stdio::null());
        command.env(
            "CLICOLOR_FORCE",
            if console::colors_enabled() { "1" } else { "0" },
        );
        command
    }

    fn show_command(&self, words: &[&str]) -> Result<()> {
        let words: Vec<_> = words.iter().map(|word| quoted(&shortened(word))).collect();
        let line = format!("$ circlestore {}", words.join(" ")).replace('\n', "\n      ");
        self.output.text(format_args!("  {}", style(line).cyan()))
    }
}

impl Drop for DemoSetup {
    fn drop(&mut self) {
        for child in [&mut self.keeper, &mut self.relay].into_iter().flatten() {
            // It may have had the terminal's Ctrl-C, and be gone already.
            let _ = kill_process(Pid::from_child(child), Signal::TERM);
            let _ = child.wait();
        }
    }
}

/// A word as a shell must be given it.
pub fn quoted(word: &str) -> String {
    let is_plain = |character: char| character.is_alphanumeric() || "-_./:…".contains(character);
    if word.chars().all(is_plain) {
        return word.into();
    }
    shlex::try_quote(word).map_or_else(|_| word.into(), Into::into)
}

fn shortened(word: &str) -> String {
    if word.starts_with("cs1_") || word.starts_with("cs2_") {
        console::truncate_str(word, CODE_SHOWN, "…").into()
    } else {
        word.into()
    }
}

fn wrapped(text: &str, indent: &str) -> String {
    let width = console::Term::stdout()
        .size_checked()
        .map_or(WIDEST, |(_, width)| usize::from(width).min(WIDEST));
    textwrap::fill(
        text,
        textwrap::Options::new(width)
            .initial_indent(indent)
            .subsequent_indent(indent),
    )
}
