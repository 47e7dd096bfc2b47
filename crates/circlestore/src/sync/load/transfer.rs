//! The record of a load plan on its way into this device.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, AuthorSequences, Chain, Chunk, Hash, Position, codec::encode, message::Mark,
};
use circlestore_rows::{Import, ImportMode, PublishedNumbers};
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::{loader, rereading, shortcuts, size::ROWS_IN_ORDER_FOR_A_CHANGE, tails::Gaps};
use crate::{
    Result,
    storage::{CheckpointState, Database, Schedule, Sql, staging},
    sync::{
        receive::batch::{ReceiveBatch, Unsaved},
        sync_state::SyncState,
    },
};

/// However few rows a publisher says that its chunks hold, each this many bytes count as one.
const MOST_BYTES_A_ROW: u64 = 256;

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
    /// Where the audience's rows are now. A circle's are further than the start only for a [shortcut](shortcuts).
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

/// The transfers that a load of the store uses: its own, and its circles' shortcuts.
pub(in crate::sync) fn of_store_load(sync_state: &SyncState) -> impl Iterator<Item = &Transfer> {
    let store = sync_state.transfers.get(&Audience::Store);
    (store.into_iter()).chain(shortcuts::all(sync_state).map(|(_, it)| it))
}

/// As [`Transfer::size`], for all of them.
pub(super) fn size_of_store_load(sync_state: &SyncState) -> u64 {
    (of_store_load(sync_state).map(Transfer::size)).fold(0, u64::saturating_add)
}

/// Whether all their chunks and tails are here.
pub(super) fn is_store_load_downloaded(sync_state: &SyncState) -> bool {
    of_store_load(sync_state).all(|it| it.is_downloaded() && it.gaps.are_filled())
}

/// Forgets a transfer. If it was the store's first, the app's tables are no longer on their way.
pub(in crate::sync) fn drop_transfer(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
) -> Result<()> {
    let transfer = take_transfer(batch, audience)?;
    if audience == Audience::Store && batch.sync_state.rereading.is_some() {
        rereading::drop_blocks(batch)?;
    } else if audience == Audience::Store && transfer.is_some_and(|it| it.is_from_nothing()) {
        batch.take_writes_off()?;
        batch.database.rows_mut().purge_all()?;
    }
    Ok(())
}

/// Forgets all that has been downloaded for an audience's load.
pub(in crate::sync) fn take_transfer(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
) -> Result<Option<Transfer>> {
    if audience == Audience::Store {
        shortcuts::drop_all(batch)?;
    }
    batch.session.downloads.forget_need(audience);
    batch.sync_state.applied.remove(&audience);
    // A staging copy has the downloads of other loads as they were, and would bring them back.
    let had_downloads = staging::delete_downloads(batch.database.connection(), audience)?;
    let staged = batch.sync_state.staged.as_ref();
    if had_downloads || staged.is_some_and(|audiences| audiences.contains(&audience)) {
        loader::abandon_staging(batch)?;
    }
    let transfer = batch.sync_state.transfers.remove(&audience);
    batch
        .unsaved
        .transfers
        .extend(transfer.as_ref().map(|_| audience));
    Ok(transfer)
}

pub(in crate::sync) fn save_transfers(
    database: &Database,
    sync_state: &SyncState,
    unsaved: &Unsaved,
) -> Result<()> {
    for audience in &unsaved.transfers {
        match sync_state.transfers.get(audience) {
            Some(transfer) => {
                let row = (audience.to_string(), encode(transfer));
                database.run(
                    "INSERT OR REPLACE INTO circlestore__transfers VALUES (?, ?)",
                    row,
                )?
            }
            None => database.run(
                "DELETE FROM circlestore__transfers WHERE audience = ?",
                [audience.to_string()],
            )?,
        };
    }
    Ok(())
}
