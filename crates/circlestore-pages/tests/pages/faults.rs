//! Writers, readers, copies, merges and changes of key take turns on a disk that fails, and are
//! compared with a map in memory. `SEEDS=10000` runs more.

use std::{collections::BTreeMap, time::Duration};

use circlestore_pages::{
    Error, Key, Merge, PageFile, Settings,
    disk::{Fault, SimulatedDisk},
};
use fastrand::Rng;
use rusqlite::{Connection, ErrorCode};

use crate::{SCHEMA, integrity};

type Rows = BTreeMap<i64, Vec<u8>>;
/// The rows of each database.
type State = BTreeMap<u64, Rows>;

struct Client {
    connection: Connection,
    database: u64,
    phase: Phase,
}

enum Phase {
    Idle,
    Reading(Rows),
    Writing { rows: Rows, is_durable: bool },
}

/// Why a step did not work.
enum Failure {
    Busy,
    Disk(String),
}

struct World {
    rng: Rng,
    disk: SimulatedDisk,
    settings: Settings,
    key: [u8; 32],
    /// The key that a change which is under way would leave.
    next_key: [u8; 32],
    file: PageFile,
    clients: Vec<Client>,
    merge: Option<Merge>,
    /// Every state since the last durable one. A power cut may go back to any of them.
    history: Vec<State>,
    /// The last rows of each database that has been removed.
    removed: State,
    /// What the commit that is under way would leave, and whether it is durable.
    attempt: Option<(State, bool)>,
    /// Whether a fault has been set that may not have struck yet.
    expects_failure: bool,
    counts: BTreeMap<&'static str, u32>,
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseBusy) => Self::Busy,
            Some(ErrorCode::DiskFull | ErrorCode::SystemIoFailure) => Self::Disk(error.to_string()),
            _ => panic!("{error}"),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Busy => Self::Busy,
            Error::Io(error) | Error::KeyChangeUnfinished(error) => Self::Disk(error.to_string()),
            Error::Sqlite(error) => error.into(),
            _ => panic!("{error}"),
        }
    }
}

fn read_rows(connection: &Connection) -> rusqlite::Result<Rows> {
    let mut statement = connection.prepare("SELECT id, body FROM t")?;
    statement.query_map([], |row| row.try_into())?.collect()
}

fn edit(connection: &Connection, rows: &mut Rows, rng: &mut Rng) -> rusqlite::Result<()> {
    for _ in 0..[1, 3, 40][rng.usize(..3)] {
        let id = rng.i64(0..300);
        if rng.u8(..4) == 0 {
            connection.execute("DELETE FROM t WHERE id = ?", [id])?;
            rows.remove(&id);
        } else {
            let mut body = vec![0; [20, 20, 200, 200, 200, 6000][rng.usize(..6)]];
            rng.fill(&mut body);
            connection.execute("REPLACE INTO t VALUES (?, ?)", (id, &body))?;
            rows.insert(id, body);
        }
    }
    Ok(())
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let settings = Settings {
            longest_chain: rng.u8(2..20),
            map_interval: [20_000, 200_000, u64::MAX][rng.usize(..3)],
            buffered_pages: [2, 8, 256][rng.usize(..3)],
            temporary_pages: [2, 512][usize::from(rng.bool())],
            ..Settings::default()
        };
        let (disk, key) = (SimulatedDisk::new(seed), [1; 32]);
        let file = PageFile::open(disk.clone(), key.into(), settings).unwrap();
        file.connect(0).unwrap().execute_batch(SCHEMA).unwrap();
        Self {
            rng,
            disk,
            settings,
            key,
            next_key: key,
            file,
            clients: Vec::new(),
            merge: None,
            history: vec![[(0, Rows::new())].into()],
            removed: State::new(),
            attempt: None,
            expects_failure: false,
            counts: BTreeMap::new(),
        }
    }

    fn latest(&self) -> &State {
        self.history.last().unwrap()
    }

    fn count(&mut self, event: &'static str) {
        *self.counts.entry(event).or_default() += 1;
    }

    fn record_attempt(&mut self) {
        let (state, is_durable) = self.attempt.take().unwrap();
        // A commit that changes nothing appends nothing, and so syncs nothing.
        if is_durable && state != *self.latest() {
            self.history.clear();
        }
        self.history.push(state);
    }

    fn step(&mut self) {
        if !self.expects_failure && self.rng.u8(..12) == 0 {
            let fault = [Fault::Once, Fault::Stop, Fault::Stop][self.rng.usize(..3)];
            self.disk.fail_after(self.rng.u32(..16), fault);
            self.expects_failure = true;
        }
        let result = match self.rng.u8(..100) {
            0..=5 => self.connect(),
            6..=20 => self.advance_merge(),
            21..=23 => self.copy_or_remove(),
            24 => self.change_key(),
            25 => return self.crash(),
            _ => self.use_client(),
        };
        if self.disk.is_stopped() {
            return self.crash();
        }
        // A commit that has failed without a crash must never show.
        self.attempt = None;
        if let Err(Failure::Disk(error)) = result {
            assert!(self.expects_failure, "{error}");
            self.expects_failure = false;
            self.count("failures survived");
            if self.next_key != self.key {
                self.crash();
            }
        }
    }

    fn connect(&mut self) -> Result<(), Failure> {
        let numbers: Vec<u64> = self.latest().keys().copied().collect();
        let database = numbers[self.rng.usize(..numbers.len())];
        let connection = self.file.connect(database)?;
        connection.busy_timeout(Duration::ZERO)?;
        connection.pragma_update(None, "cache_size", [3, 2000][self.rng.usize(..2)])?;
        if self.clients.len() > 3 {
            self.clients.remove(0);
        }
        self.clients.push(Client {
            connection,
            database,
            phase: Phase::Idle,
        });
        Ok(())
    }

    fn use_client(&mut self) -> Result<(), Failure> {
        if self.clients.len() < 2 {
            return self.connect();
        }
        let mut client = self.clients.remove(self.rng.usize(..self.clients.len()));
        let result = self.act(&mut client);
        if result.is_err() {
            client.phase = Phase::Idle;
            let _ = client.connection.execute_batch("ROLLBACK");
        }
        self.clients.push(client);
        result
    }

    fn act(&mut self, client: &mut Client) -> Result<(), Failure> {
        let connection = &client.connection;
        let latest = self.latest().get(&client.database).cloned();
        match (&mut client.phase, latest, self.rng.u8(..10)) {
            (Phase::Idle, None, _) => {
                let last = &self.removed[&client.database];
                assert!(read_rows(connection).ok().is_none_or(|rows| rows == *last));
                assert!(connection.execute("DELETE FROM t", []).is_err());
            }
            (Phase::Idle, Some(rows), 0..=1) => {
                connection.execute_batch("BEGIN; PRAGMA user_version")?;
                client.phase = Phase::Reading(rows);
            }
            (Phase::Idle, Some(rows), choice) => {
                let is_durable = choice < 4;
                let level = if is_durable { "FULL" } else { "NORMAL" };
                connection.pragma_update(None, "synchronous", level)?;
                connection.execute_batch("BEGIN IMMEDIATE")?;
                client.phase = Phase::Writing { rows, is_durable };
                return self.act(client);
            }
            (Phase::Reading(rows), latest, choice) => {
                assert!(read_rows(connection)? == *rows, "a snapshot changed");
                if latest.as_ref() != Some(rows) {
                    let write = connection.execute("DELETE FROM t", []);
                    assert!(write.is_err(), "a stale snapshot was written to");
                    self.count("stale snapshots read");
                }
                if choice < 4 && !connection.is_autocommit() {
                    connection.execute_batch("COMMIT")?;
                }
                if connection.is_autocommit() {
                    client.phase = Phase::Idle;
                }
            }
            (Phase::Writing { .. }, _, 0) => {
                client.phase = Phase::Idle;
                connection.execute_batch("ROLLBACK")?;
            }
            (Phase::Writing { rows, .. }, _, 1) => {
                connection.execute_batch("SAVEPOINT s")?;
                edit(connection, &mut rows.clone(), &mut self.rng)?;
                connection.execute_batch("ROLLBACK TO s; RELEASE s")?;
                assert!(read_rows(connection)? == *rows, "a savepoint left a trace");
            }
            (Phase::Writing { rows, is_durable }, _, choice) => {
                edit(connection, rows, &mut self.rng)?;
                if choice > 3 {
                    let mut state = self.latest().clone();
                    state.insert(client.database, rows.clone());
                    self.attempt = Some((state, *is_durable));
                    client.phase = Phase::Idle;
                    connection.execute_batch("COMMIT")?;
                    self.record_attempt();
                    self.count("commits");
                }
            }
        }
        Ok(())
    }

    fn advance_merge(&mut self) -> Result<(), Failure> {
        if self.rng.u8(..10) == 0 {
            self.merge = None;
        }
        let Some(merge) = &mut self.merge else {
            let label = self.rng.u64(..);
            let merge = self.merge.insert(self.file.resume_or_start_merge(label)?);
            if merge.label() != label {
                self.count("merges resumed");
            }
            return Ok(());
        };
        for _ in 0..self.rng.u8(1..20) {
            if merge.advance()? {
                self.merge = None;
                self.count("merges");
                break;
            }
        }
        Ok(())
    }

    fn copy_or_remove(&mut self) -> Result<(), Failure> {
        let mut state = self.latest().clone();
        let (oldest, rows) = state.pop_first().unwrap();
        if state.is_empty() {
            let state = [(oldest, rows.clone()), (oldest + 1, rows)].into();
            self.attempt = Some((state, true));
            self.file.copy(oldest, oldest + 1)?;
        } else {
            self.attempt = Some((state, true));
            self.removed.insert(oldest, rows);
            self.file.remove(oldest)?;
        }
        self.record_attempt();
        self.count("copies and removals");
        Ok(())
    }

    fn change_key(&mut self) -> Result<(), Failure> {
        self.clients.clear();
        self.merge = None;
        self.next_key = [self.rng.u8(..); 32];
        self.file.change_key(self.next_key.into())?;
        self.key = self.next_key;
        self.count("changes of key");
        Ok(())
    }

    /// Kills every process, perhaps cuts the power, and checks what is left.
    fn crash(&mut self) {
        // Nothing may be tidied up on the way out.
        if !self.disk.is_stopped() {
            self.disk.fail_after(0, Fault::Stop);
        }
        self.clients.clear();
        self.merge = None;
        self.expects_failure = false;
        let loses_power = self.rng.u8(..3) > 0;
        if loses_power {
            self.disk.lose_power();
            self.count("power cuts");
        } else {
            self.disk.restart();
        }
        let found = self.reopen();
        if found != *self.latest() && self.attempt.as_ref().is_some_and(|it| it.0 == found) {
            // Now that it has been seen, a durable commit must survive the next power cut.
            self.record_attempt();
            self.count("interrupted commits that counted");
        }
        self.attempt = None;
        if loses_power {
            assert!(self.history.contains(&found), "a durable commit was lost");
            if found != *self.latest() {
                self.count("power cuts that undid commits");
            }
            self.history = vec![found];
        } else {
            assert!(found == *self.latest(), "a kill lost a commit");
        }
    }

    fn reopen(&mut self) -> State {
        let open = |key| {
            PageFile::open(self.disk.clone(), Key::from(key), self.settings).map(|it| (it, key))
        };
        (self.file, self.key) = open(self.key).or_else(|_| open(self.next_key)).unwrap();
        self.next_key = self.key;
        let read = |number| {
            let connection = self.file.connect(number).unwrap();
            assert_eq!(integrity(&connection).unwrap(), "ok");
            (number, read_rows(&connection).unwrap())
        };
        let numbers = self.file.databases().unwrap();
        numbers.into_iter().map(read).collect()
    }
}

#[test]
fn power_cuts_kills_and_full_disks_lose_no_durable_commit_and_tear_none() {
    let seeds = std::env::var("SEEDS").map_or(100, |count| count.parse().unwrap());
    let mut counts: BTreeMap<_, u32> = BTreeMap::new();
    for seed in 0..seeds {
        let run = std::panic::catch_unwind(|| {
            let mut world = World::new(seed);
            (0..400).for_each(|_| world.step());
            world.crash();
            world.counts
        });
        for (event, count) in run.unwrap_or_else(|_| panic!("seed {seed} failed")) {
            *counts.entry(event).or_default() += count;
        }
    }
    println!("{counts:#?}");
    assert_eq!(counts.len(), 10, "something was never reached");
}
