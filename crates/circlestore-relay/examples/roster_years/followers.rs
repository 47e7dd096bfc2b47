//! A relay's rosters and an admin's, each in a process that reads the changes from a pipe.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader, BufWriter, Read, Write as _, stdin},
    process::{Child, ChildStdin, Command, Stdio},
    time::Instant,
};

use circlestore_protocol::{codec::*, *};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

/// About as many rows as a device stores for one page of changes from a relay.
const ROWS_A_PAGE: usize = 8192;

#[derive(Serialize, Deserialize)]
pub enum Step {
    Change(Position, Box<Entry>),
    EndOfDay,
    Report,
}

pub struct Follower {
    process: Child,
    pipe: BufWriter<ChildStdin>,
}

impl Follower {
    pub fn start(role: &str, founder: PublicKeys) -> Self {
        let mut command = Command::new(std::env::current_exe().expect("this program has a path"));
        let command = command
            .arg(role)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut process = command.spawn().expect("it starts");
        let pipe = BufWriter::with_capacity(1 << 16, process.stdin.take().expect("it is piped"));
        let mut follower = Self { process, pipe };
        follower.send(&encode(&founder));
        follower
    }

    pub fn send(&mut self, bytes: &[u8]) {
        let length = u32::try_from(bytes.len())
            .expect("an entry is small")
            .to_le_bytes();
        let sent = self
            .pipe
            .write_all(&length)
            .and_then(|()| self.pipe.write_all(bytes));
        sent.expect("the follower has not stopped");
    }

    pub fn report(&mut self) {
        self.send(&encode(&Step::Report));
        self.pipe.flush().expect("the follower has not stopped");
        let mut line = String::new();
        let mut output = BufReader::new(self.process.stdout.as_mut().expect("it is piped"));
        output.read_line(&mut line).expect("it answers");
        print!("{line}");
    }

    pub fn finish(mut self) {
        drop(self.pipe);
        self.process.wait().expect("it ends");
    }
}

fn receive<T: serde::de::DeserializeOwned>() -> Option<T> {
    let (mut input, mut length) = (stdin().lock(), [0; 4]);
    input.read_exact(&mut length).ok()?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    input.read_exact(&mut bytes).ok()?;
    Some(decode(&bytes).expect("it was encoded by this program"))
}

fn trusting(rosters: &Rosters, entry: Entry) -> VerifiedEntry {
    let signer = rosters.signer(&entry).expect("its author has joined");
    entry.trust(rosters.id(), signer)
}

/// It sequences, so it decides each change twice: to admit it, and again once it is durable.
pub fn run_relay() {
    let founder: PublicKeys = receive().expect("it is sent first");
    let (mut rosters, mut archive) = (Rosters::new(founder.store()), SnapshotArchive::default());
    let (mut admitted, mut admitted_archive) = (rosters.clone(), archive.clone());
    while let Some(step) = receive() {
        match step {
            Step::Change(position, entry) => {
                let entry = trusting(&rosters, *entry);
                (admitted_archive.apply(&mut admitted, &entry, position))
                    .and_then(|()| archive.apply(&mut rosters, &entry, position))
                    .expect("the change is allowed");
                let audience = entry.roster().expect("it is a change").audience;
                admitted_archive.share(&mut admitted, (&archive, &rosters), audience);
            }
            Step::EndOfDay => {}
            Step::Report => {
                let stored = postcard::experimental::serialized_size(&(&rosters, &archive));
                println!(
                    "  relay: {:.0} MB of memory, and {:.0} MB stored",
                    memory_mb(),
                    stored.expect("it can be encoded") as f64 / 1e6
                );
            }
        }
    }
}

/// The table is that of a device's folder. It is written as if the changes came in pages.
pub fn run_admin() {
    let founder: PublicKeys = receive().expect("it is sent first");
    let (mut rosters, user) = (
        Rosters::new(founder.store()),
        UserId::enrolled_by(founder.id()),
    );
    let folder = tempfile::tempdir().expect("there is a temporary folder");
    let path = folder.path().join("rosters.sqlite");
    let mut database = Connection::open(&path).expect("it can be created");
    let tables = "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA auto_vacuum = FULL;
        CREATE TABLE rosters (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID";
    database.execute_batch(tables).expect("it is new");
    let mut unsaved = BTreeSet::new();
    while let Some(step) = receive() {
        match step {
            Step::Change(position, entry) => {
                let entry = trusting(&rosters, *entry);
                unsaved.extend(
                    rosters
                        .apply_to_rows(&entry, position)
                        .expect("the change is allowed"),
                );
                if entry
                    .roster()
                    .is_some_and(|it| it.audience != Audience::Store)
                {
                    rosters.release_decoded();
                }
                let snapshot = entry
                    .roster()
                    .filter(|it| matches!(it.change, Change::Snapshot(_)));
                if let Some(circle) = snapshot.and_then(|it| it.audience.circle()) {
                    unsaved.extend(rosters.keep_only_what_concerns(user, circle));
                }
                if unsaved.len() >= ROWS_A_PAGE {
                    save(&mut database, &rosters, std::mem::take(&mut unsaved))
                        .expect("there is room");
                }
            }
            Step::EndOfDay => {
                save(&mut database, &rosters, std::mem::take(&mut unsaved)).expect("there is room")
            }
            Step::Report => {
                let opened =
                    Command::new(std::env::current_exe().expect("this program has a path"))
                        .arg("open")
                        .arg(&path)
                        .output();
                println!(
                    "  admin: {:.0} MB of memory, and {:.0} MB on disk; {}",
                    memory_mb(),
                    path.metadata().expect("it is there").len() as f64 / 1e6,
                    String::from_utf8_lossy(&opened.expect("it starts").stdout).trim(),
                );
            }
        }
    }
}

fn save(
    database: &mut Connection,
    rosters: &Rosters,
    keys: BTreeSet<RowKey>,
) -> rusqlite::Result<()> {
    let transaction = database.transaction()?;
    for key in keys {
        match rosters.row(key) {
            Some(value) => (transaction.prepare_cached("REPLACE INTO rosters VALUES (?, ?)")?)
                .execute([key.to_bytes(), value])?,
            None => (transaction.prepare_cached("DELETE FROM rosters WHERE key = ?")?)
                .execute([key.to_bytes()])?,
        };
    }
    transaction.commit()
}

/// Reads an admin's rosters as her device does when it opens. The time is the best of three.
pub fn open(path: &str) -> rusqlite::Result<()> {
    let (database, mut times, mut memory) = (Connection::open(path)?, Vec::new(), None);
    for _ in 0..3 {
        let (began, mut loader) = (Instant::now(), RosterLoader::new(StoreId::default()));
        let mut select = database.prepare("SELECT key, value FROM rosters ORDER BY key")?;
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            (loader.add(row.get_ref(0)?.as_blob()?, row.get_ref(1)?.as_blob()?))
                .expect("it was just written");
        }
        let _rosters = loader.finish();
        times.push(began.elapsed());
        memory.get_or_insert_with(memory_mb);
    }
    let (time, memory) = (
        times.into_iter().min().unwrap_or_default(),
        memory.unwrap_or_default(),
    );
    println!("opens in {time:.0?}, with {memory:.0} MB of memory");
    Ok(())
}

/// Of the whole process.
fn memory_mb() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    resident
        .and_then(|kib| kib.parse::<f64>().ok())
        .map_or(f64::NAN, |kib| kib * 1024.0 / 1e6)
}
