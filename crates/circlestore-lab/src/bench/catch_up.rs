//! How fast a device that was away applies entries, and in how much memory.
//!
//! Each catch-up runs in a fresh process, and is timed from opening the database. The device
//! connects, downloads, verifies, opens and folds. Plain SQLite reads the same writes from a file,
//! and commits a thousand at a time.

use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write as _},
    path::Path,
    process::{Command, Stdio},
    time::Instant,
};

use anyhow::{Result, ensure};
use circlestore::Device;
use circlestore_protocol::codec::{decode, encode};
use serde::{Deserialize, Serialize};

use super::{BenchSizes, Figures, Rig, plain::Plain, rig::PATIENCE};
use crate::{
    data::{Class, Statement},
    usage,
};

const PLAIN_BATCH: u32 = 1_000;

/// What a child prints.
#[derive(Default, Serialize, Deserialize)]
struct Cost {
    seconds: f64,
    peak_mb: f64,
}

impl Cost {
    fn add(&mut self, command: &mut Command) -> Result<()> {
        let output = command.stderr(Stdio::inherit()).output()?;
        ensure!(output.status.success(), "a catch-up failed");
        let round: Self = serde_json::from_slice(&output.stdout)?;
        *self = Self {
            seconds: self.seconds + round.seconds,
            peak_mb: self.peak_mb.max(round.peak_mb),
        };
        Ok(())
    }
}

pub(super) fn measure(rig: &mut Rig, sizes: BenchSizes, figures: &mut Figures) -> Result<()> {
    let (mut ours, mut plain, mut entries) = (Cost::default(), Cost::default(), 0);
    let (program, backlog) = (std::env::current_exe()?, rig.path("backlog"));
    for _ in 0..sizes.rounds {
        rig.sync()?;
        let before = rig.reader.status()?.position;
        write_backlog(rig, sizes.catch_up_writes / sizes.rounds, &backlog)?;
        ours.add(
            Command::new(&program)
                .arg("replay")
                .arg(rig.path("reader"))
                .args(rig.encrypt.then_some("--encrypt")),
        )?;
        plain.add(
            Command::new(&program)
                .arg("replay")
                .arg(rig.path("reader.db"))
                .arg("--plain")
                .arg(&backlog),
        )?;
        // The reader is ahead if it has published a checkpoint. That takes its time, and counts as
        // no entry.
        let (after, written) = (rig.reader.status()?.position, rig.writer.status()?.position);
        ensure!(
            after >= written,
            "the reader stopped at {after}, short of the writer at {written}"
        );
        entries += written.0 - before.0;
    }
    figures.add_beside(
        "applied_per_s",
        entries as f64 / ours.seconds,
        entries as f64 / plain.seconds,
    );
    figures.add_beside("device_peak_mb", ours.peak_mb, plain.peak_mb);
    Ok(())
}

fn write_backlog(rig: &mut Rig, count: u32, path: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for from in (0..count).step_by(PLAIN_BATCH as usize) {
        let mut batch = Vec::new();
        for _ in from..count.min(from + PLAIN_BATCH) {
            let mut write = rig.draw(&Class::ALL);
            rig.commit(&mut write)?;
            batch.extend(rig.repeat(&write));
        }
        rig.writer.sync(Some(PATIENCE))?;
        rig.plain_writer.commit(&batch)?;
        let bytes = encode(&batch);
        file.write_all(&(bytes.len() as u32).to_le_bytes())?;
        file.write_all(&bytes)?;
    }
    Ok(file.flush()?)
}

/// The child's side: a device's folder, or a plain database with its backlog.
pub fn child(database: &Path, backlog: Option<&Path>, encrypt: bool) -> Result<()> {
    let began = Instant::now();
    match backlog {
        None => Device::open(database, super::rig::options(encrypt))?.sync(Some(PATIENCE))?,
        Some(backlog) => apply_backlog(
            &Plain::open(database)?,
            BufReader::new(File::open(backlog)?),
        )?,
    }
    let seconds = began.elapsed().as_secs_f64();
    println!(
        "{}",
        serde_json::to_string(&Cost {
            seconds,
            peak_mb: usage::peak_memory_mb(std::process::id())?
        })?
    );
    Ok(())
}

fn apply_backlog(plain: &Plain, mut backlog: impl BufRead) -> Result<()> {
    while !backlog.fill_buf()?.is_empty() {
        let mut length = [0; 4];
        backlog.read_exact(&mut length)?;
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        backlog.read_exact(&mut bytes)?;
        plain.commit(&decode::<Vec<Statement>>(&bytes)?)?;
    }
    Ok(())
}
