//! The record of a load plan on its way into this device.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, AuthorSequences, Chain, Chunk, Hash, Position, message::Mark,
};
use circlestore_rows::{Import, ImportMode, PublishedNumbers};
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::gaps::Gaps;
use crate::{
    Result,
    storage::{CheckpointState, Database, Schedule, Sql},
};

/// However few rows a publisher says that its chunks hold, each this many bytes count as one.
const MOST_BYTES_A_ROW: u64 = 256;
/// Writing or deleting this many rows in the order of their keys costs about as much as changing
/// one row somewhere in a large table.
pub(in crate::sync) const ROWS_IN_ORDER_FOR_A_CHANGE: u64 = 3;

/// One run of one manifest.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::sync) struct ManifestRun {
    pub manifest: Position,
    pub key: [u8; 32],
    pub chunks: Vec<Chunk>,
}

/// A load plan on its way into this device. It is on disk, so it goes on after a crash.
#[derive(Serialize, Deserialize)]
pub(in crate::sync) struct Transfer {
    pub runs: Vec<ManifestRun>,
    /// Where the audience's rows are now. A circle's are further than the start only for a shortcut.
    pub from: Position,
    pub through: Mark,
    pub digest: Hash,
    pub chain: Chain,
    /// What the relay says that the digest of the authors' numbers will be.
    pub numbers: Hash,
    pub schedule: Schedule,
    /// How many rows its manifests say that they hold.
    pub rows: u64,
    pub starts_with_full_checkpoint: bool,
    /// For the store: what the circles in view have missed.
    pub gaps: Gaps,
    pub downloaded: BTreeSet<Hash>,
}

impl Transfer {
    pub fn manifests(&self) -> Vec<Position> {
        let mut manifests: Vec<_> = self.runs.iter().map(|run| run.manifest).collect();
        manifests.dedup();
        manifests
    }

    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.runs.iter().flat_map(|run| &run.chunks)
    }

    pub fn is_from_nothing(&self) -> bool {
        self.from == Position::START
    }

    pub fn is_downloaded(&self) -> bool {
        self.chunks()
            .all(|chunk| self.downloaded.contains(&chunk.hash))
    }

    pub fn bytes(&self) -> u64 {
        bytes(self.chunks())
    }

    pub fn downloaded_bytes(&self) -> u64 {
        bytes(
            self.chunks()
                .filter(|chunk| self.downloaded.contains(&chunk.hash)),
        )
    }

    pub fn imported_bytes(&self, import: &Import) -> u64 {
        let runs = self.runs.iter().enumerate();
        bytes(runs.flat_map(|(index, run)| run.chunks.iter().take(import.position_in(index))))
    }

    /// What it costs to apply, as a number of rows changed here and there.
    pub fn size(&self) -> u64 {
        let rows = self.rows.max(self.bytes() / MOST_BYTES_A_ROW);
        let rows = match self.is_from_nothing() {
            true => rows.div_ceil(ROWS_IN_ORDER_FOR_A_CHANGE),
            false => rows,
        };
        rows.saturating_add(self.gaps.size().rows())
    }

    pub fn import(&self, audience: Audience) -> Import {
        let mode = match self.is_from_nothing() {
            true => ImportMode::Install,
            false => ImportMode::Advance(self.from),
        };
        let runs = self.runs.iter().map(|run| run.chunks.len()).collect();
        Import::new(audience, mode, runs, self.through.position, self.digest)
    }

    /// One of its chunks, opened, if that has been downloaded.
    pub fn chunk(
        &self,
        downloads: &Connection,
        audience: Audience,
        run: usize,
        index: usize,
    ) -> rusqlite::Result<Option<Vec<u8>>> {
        let key = (audience.to_string(), self.runs[run].chunks[index].hash.0);
        let sql = "SELECT bytes FROM circlestore__chunks WHERE audience = ? AND hash = ?";
        let mut select = downloads.prepare_cached(sql)?;
        select.query_row(key, |row| row.get(0)).optional()
    }

    /// The authors' numbers that it leads to. `None` unless they can be read, and are those that the relay
    /// has stated.
    pub fn published_numbers(
        &self,
        downloads: &Connection,
        audience: Audience,
    ) -> Result<Option<Vec<PublishedNumbers>>> {
        let runs = self.runs.iter().map(|run| run.chunks.len()).collect();
        let mut chunks =
            |here: &Connection, run, index| Ok(self.chunk(here, audience, run, index)?);
        let published = match PublishedNumbers::read(downloads, runs, &mut chunks) {
            Err(circlestore_rows::Error::BadCheckpoint(_)) => return Ok(None),
            read => read?,
        };
        let all = AuthorSequences::from_iter(published.iter().map(|it| (it.author, it.numbers)));
        Ok((all.digest() == self.numbers).then_some(published))
    }

    /// Gives an audience whose rows it has brought what else its last manifest says.
    pub fn hand_on(&self, state: &mut CheckpointState, chain: &mut Chain) {
        chain.clone_from(&self.chain);
        state.schedule.clone_from(&self.schedule);
        let earlier = state.loaded.filter(|_| !self.starts_with_full_checkpoint);
        state.loaded = earlier.into_iter().chain(self.manifests()).max();
        state
            .full_checkpoint_asked_at
            .take_if(|asked| *asked < self.through.position);
        state.witnessed.forget_waiting();
    }
}

fn bytes<'a>(chunks: impl Iterator<Item = &'a Chunk>) -> u64 {
    chunks.map(|chunk| u64::from(chunk.bytes)).sum()
}

/// How much of an audience's download has been put into the tables.
#[derive(Debug, Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(in crate::sync) struct Applied {
    pub bytes: u64,
    pub rows: u64,
}

/// Keeps one of a transfer's chunks, opened.
pub(in crate::sync) fn keep_chunk(
    database: &Database,
    (audience, transfer): (Audience, &mut Transfer),
    hash: Hash,
    plain: &[u8],
) -> Result<()> {
    database.run(
        "INSERT OR REPLACE INTO circlestore__chunks VALUES (?, ?, ?)",
        (audience.to_string(), hash.0, plain),
    )?;
    transfer.downloaded.insert(hash);
    Ok(())
}
