//! A device's folder, used only through the command line.

use std::{
    io::{Seek, Write},
    path::PathBuf,
    process::Command,
};

use serde_json::Value;

use super::{Process, Ran, circlestore};

#[derive(Clone)]
pub struct Device {
    pub folder: PathBuf,
}

impl Device {
    pub const KEY: [u8; 32] = [0xa7; 32];

    /// The command as a person would run it, without `--json`.
    pub fn plain(&self, words: &[&str]) -> Command {
        let (mut flags, key) = (vec!["-C", self.folder.to_str().unwrap()], self.key_file());
        if key.exists() {
            flags.extend(["--key-file", key.to_str().unwrap()]);
        }
        circlestore(&[&flags, words].concat())
    }

    /// Encrypts the folder with [`Self::KEY`], which later commands are given.
    #[track_caller]
    pub fn encrypt(&self) {
        let new = self.folder.with_extension("new-key");
        std::fs::write(&new, Self::KEY).unwrap();
        self.ok(&["rekey", "--new-key-file", new.to_str().unwrap()]);
        std::fs::rename(new, self.key_file()).unwrap();
    }

    pub fn key_file(&self) -> PathBuf {
        self.folder.with_extension("own-key")
    }

    pub fn page_file(&self) -> PathBuf {
        self.folder.join("circlestore.db.pages")
    }

    pub fn command(&self, words: &[&str]) -> Command {
        self.plain(&[words, &["--json"]].concat())
    }

    pub fn spawn(&self, words: &[&str]) -> Process {
        Process::spawn(&mut self.command(words))
    }

    #[track_caller]
    pub fn run(&self, words: &[&str]) -> Ran {
        self.spawn(words).wait()
    }

    #[track_caller]
    pub fn run_with_input(&self, words: &[&str], input: impl AsRef<[u8]>) -> Ran {
        let mut stdin = tempfile::tempfile().unwrap();
        stdin
            .write_all(input.as_ref())
            .and_then(|()| stdin.rewind())
            .unwrap();
        Ran::of(self.command(words).stdin(stdin))
    }

    #[track_caller]
    pub fn ok(&self, words: &[&str]) -> Value {
        self.run(words).ok()
    }

    #[track_caller]
    pub fn error(&self, words: &[&str]) -> String {
        self.run(words).error()
    }

    /// One text field of a command's result.
    #[track_caller]
    pub fn field(&self, words: &[&str], name: &str) -> String {
        self.ok(words)[name].as_str().expect(name).into()
    }

    /// What a person is shown.
    #[track_caller]
    pub fn text(&self, words: &[&str]) -> String {
        let ran = Ran::of(&mut self.plain(words));
        assert!(ran.status.success(), "{ran:#?}");
        ran.stdout
    }

    /// Commits a write on this device, and returns its id.
    #[track_caller]
    pub fn write(&self, sql: &str) -> String {
        self.field(&["sql", sql], "write")
    }

    /// Each row as its values, separated by `|`.
    #[track_caller]
    pub fn rows(&self, sql: &str) -> Vec<String> {
        let text = |value: &Value| {
            value
                .as_str()
                .map_or_else(|| value.to_string(), String::from)
        };
        let line = |row: &Value| {
            row.as_object()
                .unwrap()
                .values()
                .map(text)
                .collect::<Vec<_>>()
                .join("|")
        };
        self.ok(&["sql", sql])["rows"]
            .as_array()
            .unwrap()
            .iter()
            .map(line)
            .collect()
    }

    /// How many rows `SELECT * FROM` this finds.
    #[track_caller]
    pub fn count(&self, rows: &str) -> usize {
        self.rows(&format!("SELECT count(*) FROM {rows}"))[0]
            .parse()
            .unwrap()
    }

    #[track_caller]
    pub fn sync(&self) -> Value {
        self.ok(&["sync"])
    }

    #[track_caller]
    pub fn status(&self) -> Value {
        self.ok(&["status"])
    }

    /// An outbox item's state, and then its error if it has one: `lost UniqueTaken`.
    #[track_caller]
    pub fn outcome(&self, id: &str) -> String {
        let sql = format!(
            "SELECT concat_ws(' ', state, error) FROM circlestore_outbox WHERE id = '{id}'"
        );
        self.rows(&sql).concat()
    }

    /// Queues a change, syncs, and returns its outcome.
    #[track_caller]
    pub fn change(&self, words: &[&str]) -> String {
        let id = self.field(words, "id");
        self.sync();
        self.outcome(&id)
    }

    /// Creates a circle with these other members, and syncs.
    #[track_caller]
    pub fn circle(&self, name: &str, members: &[&str]) -> String {
        let id = self.field(&["circle", "create", name], "id");
        self.sync();
        if !members.is_empty() {
            assert_eq!(
                self.change(&[&["circle", "add", name], members].concat()),
                "applied"
            );
        }
        id
    }

    /// A new user, joined in the folder of that name beside this one. Like every other, she may create circles.
    #[track_caller]
    pub fn invite(&self, name: &str) -> Self {
        if self.count("circlestore_settings WHERE name = 'limit_creators' AND value") > 0 {
            self.ok(&["creators", "everyone"]);
        }
        self.enrol(&["invite", name], name)
    }

    /// Another device of this user.
    #[track_caller]
    pub fn link(&self, folder: &str) -> Self {
        self.enrol(&["link"], folder)
    }

    #[track_caller]
    pub fn enrol(&self, making_code: &[&str], folder: &str) -> Self {
        let device = Self {
            folder: self.folder.with_file_name(folder),
        };
        let code = self.field(making_code, "code");
        device.ok(&["join", "--expect", code.split('_').nth(1).unwrap(), &code]);
        self.sync();
        device
    }

    /// Makes each device try another of their relays first.
    #[track_caller]
    pub fn spread(devices: &[&Self]) {
        let mut urls: Vec<String> =
            serde_json::from_value(devices[0].ok(&["relays"])["relays"].take()).unwrap();
        for device in devices {
            device.ok(&["relays"]
                .into_iter()
                .chain(urls.iter().map(String::as_str))
                .collect::<Vec<_>>());
            urls.rotate_left(1);
        }
    }

    /// Whether any file in the folder has this text.
    pub fn has_on_disk(&self, text: &str) -> bool {
        let files = std::fs::read_dir(&self.folder)
            .unwrap()
            .filter_map(|it| std::fs::read(it.unwrap().path()).ok());
        files.into_iter().any(|bytes| {
            bytes
                .windows(text.len())
                .any(|window| window == text.as_bytes())
        })
    }

    /// `sync --follow`, connected. Its events are on its stderr.
    #[track_caller]
    pub fn follow(&self) -> Process {
        let mut process = self.spawn(&["sync", "--follow"]);
        process.await_text("\"connected\"");
        process
    }
}

/// Syncs the devices, and checks that those that read an audience have one digest of it.
#[track_caller]
pub fn assert_agree(devices: &[&Device]) {
    for device in devices.iter().chain(devices) {
        device.sync();
    }
    let statuses: Vec<_> = devices.iter().map(|device| device.status()).collect();
    for (one, other) in statuses
        .iter()
        .flat_map(|one| statuses.iter().map(move |other| (one, other)))
    {
        assert_eq!(one["pending"], 0, "{one}");
        assert!(one["audiences"]["store"]["digest"].is_string(), "{one}");
        for (id, audience) in one["audiences"].as_object().unwrap() {
            assert_eq!(audience["state"], "ready", "{one}");
            let theirs = other["audiences"].get(id);
            assert!(
                theirs.is_none_or(|theirs| theirs["digest"] == audience["digest"]),
                "{one}\n{other}"
            );
        }
    }
}
