//! One step of one phone, in a process of its own.

use std::{
    fs::File,
    io::{Read, Write as _},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use circlestore::{CircleId, Device, ExpectedCode, Options, Value, schema::Schema};
use circlestore_protocol::codec::{decode, encode};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use serde::{Deserialize, Serialize};

use crate::{
    contents::{self, Contents},
    data::Write,
    phone::PATIENCE,
    usage::Used,
};

const KEY: [u8; 32] = [7; 32];

/// What a phone keeps its database in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Storage {
    /// SQLite's own files, not encrypted
    Sqlite,
    /// A page file, as a device with a key has it
    Pages,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum StorageJob {
    Install(String),
    Sync,
    /// Follows the log until the lab closes its input.
    StayOnScreen,
    /// Merges the page file now. Plain files have nothing to do.
    Merge,
    Read,
    Commit {
        ddl: String,
        circles: Vec<CircleId>,
        writes: Vec<Write>,
    },
    /// Reads every row of the tables in this schema.
    HashRows(String),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StorageOutcome {
    pub used: Used,
    pub figures: Vec<(String, f64)>,
    pub commits: Vec<Duration>,
    pub contents: Contents,
}

/// The lab's handle on the process. Dropping it ends the process.
pub struct StorageApp(Child);

impl StorageApp {
    pub fn start(storage: Storage, folder: &Path, job: StorageJob) -> Result<Self> {
        let order = folder.with_extension("order");
        std::fs::write(&order, encode(&(storage, folder, job)))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("storage-app").arg(order);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        Ok(Self(command.spawn()?))
    }

    /// Waits until [`StorageJob::StayOnScreen`] is current, and has begun to count.
    pub fn wait_until_current(&mut self) -> Result<()> {
        let output = self.0.stdout.as_mut().context("no pipe")?;
        output.read_exact(&mut [0]).context("the app failed")
    }

    pub fn finish(mut self) -> Result<StorageOutcome> {
        self.0.stdin = None;
        let (mut output, mut bytes) = (self.0.stdout.take().context("no pipe")?, Vec::new());
        output.read_to_end(&mut bytes)?;
        ensure!(self.0.wait()?.success(), "the app failed");
        Ok(decode(&bytes)?)
    }
}

impl Drop for StorageApp {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Storage {
    fn options(self) -> Options {
        Options {
            key: (self == Self::Pages).then(|| KEY.into()),
            expect: ExpectedCode::Any,
            ..Options::default()
        }
    }
}

/// The child's side.
pub fn run(order: &Path) -> Result<()> {
    let (storage, folder, job): (Storage, PathBuf, StorageJob) = decode(&std::fs::read(order)?)?;
    let options = storage.options();
    let (mut start, mut outcome) = (Used::by_this_process()?, StorageOutcome::default());
    match job {
        StorageJob::Install(code) => {
            Device::prepare_join(&folder, &code.parse()?, options)?.sync(PATIENCE)?;
        }
        StorageJob::Sync => Device::open(&folder, options)?.sync(PATIENCE)?,
        StorageJob::StayOnScreen => {
            let device = Device::open(&folder, options)?;
            let _following = device.follow();
            device.sync(PATIENCE)?;
            start = Used::by_this_process()?;
            std::io::stdout().write_all(b"\n")?;
            std::io::stdin().read_to_end(&mut Vec::new())?;
            device.sync(PATIENCE)?;
        }
        StorageJob::Merge => {
            // A change of key is a merge.
            if let Some(key) = &options.key {
                Device::change_key(&folder, Some(key), Some(key))?;
            }
        }
        StorageJob::Read => outcome.figures = time_reads(&folder, &options)?,
        StorageJob::Commit {
            ddl,
            circles,
            writes,
        } => {
            let (device, schema) = (Device::open(&folder, options)?, Schema::check(&ddl)?);
            for mut write in writes {
                let (id, time) = write.commit_changes(&device, &schema, &circles)?;
                outcome.commits.extend(id.map(|_| time));
            }
        }
        StorageJob::HashRows(ddl) => {
            let (device, schema) = (Device::open(&folder, options)?, Schema::check(&ddl)?);
            outcome.contents = contents::read(&device, &schema, |_, _, _| {})?;
        }
    }
    outcome.used = Used::by_this_process()?.since(start);
    Ok(std::io::stdout().write_all(&encode(&outcome))?)
}

const SCAN: &str = "SELECT sum(minutes) FROM visit";
const VISITS_OF_A_PATIENT: &str = "SELECT * FROM visit WHERE patient = ?";

/// Each query, and where its parameter comes from.
const QUERIES: [(&str, &str, &str); 3] = [
    ("one visit", "SELECT * FROM visit WHERE id = ?", "id"),
    ("a patient's visits", VISITS_OF_A_PATIENT, "patient"),
    (
        "20 of the schedule",
        "SELECT * FROM schedule WHERE carer >= ? ORDER BY carer, starts_at LIMIT 20",
        "carer",
    ),
];

/// Warm figures are processor time, with the file in the system's cache. The queries range over all
/// the rows, so SQLite's own cache seldom has their pages. Cold figures are by the clock.
fn time_reads(folder: &Path, options: &Options) -> Result<Vec<(String, f64)>> {
    let mut figures = Vec::new();
    let processor_time = |work: &dyn Fn() -> Result<()>| {
        let start = Used::by_this_process()?;
        work()?;
        anyhow::Ok(Used::by_this_process()?.since(start).cpu_seconds)
    };
    let device = Device::open(folder, options.clone())?;
    let sample = |column: &str| {
        let sql = format!(
            "SELECT {column} FROM visit WHERE id LIKE '%a0' ORDER BY substr(id, -8) LIMIT 2000"
        );
        device.query(&sql, &[]).map(|found| found.rows)
    };
    let repeat = |device: &Device, sql: &str, parameters: &[Vec<Value>]| {
        let mut results = parameters.iter().map(|it| device.query(sql, it));
        anyhow::Ok(results.try_for_each(|result| result.map(drop))?)
    };
    for (name, sql, column) in QUERIES {
        let parameters = sample(column)?;
        repeat(&device, sql, &parameters)?;
        let seconds = processor_time(&|| repeat(&device, sql, &parameters))?;
        let each = seconds * 1e6 / parameters.len() as f64;
        figures.push((format!("warm, {name}: µs"), each));
    }
    device.query(SCAN, &[])?;
    let seconds = processor_time(&|| repeat(&device, SCAN, &[Vec::new()]))?;
    figures.push(("warm, a scan: ms".into(), seconds * 1e3));
    let mut patients = sample("patient")?;
    patients.truncate(20);
    drop(device);
    let seconds = processor_time(&|| Ok(Device::open(folder, options.clone()).map(drop)?))?;
    figures.push(("warm, opening: ms".into(), seconds * 1e3));

    for (name, sql, parameters) in [
        ("20 patients", VISITS_OF_A_PATIENT, patients),
        ("a scan", SCAN, vec![Vec::new()]),
    ] {
        for entry in std::fs::read_dir(folder)? {
            let path = entry?.path();
            if !path.is_file() {
                continue;
            }
            let file = File::open(path)?;
            file.sync_all()?;
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        }
        let began = Instant::now();
        repeat(&Device::open(folder, options.clone())?, sql, &parameters)?;
        let milliseconds = began.elapsed().as_secs_f64() * 1e3;
        figures.push((format!("cold, opening and {name}: ms"), milliseconds));
    }
    Ok(figures)
}
