//! Checkpoints: the interface. The bodies follow.
#![allow(unused_variables)]

use circlestore_protocol::{Audience, CircleId, DeviceId, Hash, Position, WriteId};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::{Loss, Result, Rows};

/// A checkpoint being written, over many transactions.
pub struct Export;

impl Export {
    /// A base if `from` is `None`, else a tier. `started` is the audience's position now.
    pub fn new(audience: Audience, from: Option<Position>, started: Position, horizon: Position) -> Self {
        todo!()
    }

    /// Rows written so far.
    pub fn rows(&self) -> u64 {
        todo!()
    }
}

/// What an import does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportMode {
    /// Builds a circle out of sight, from a base and tiers.
    Aside,
    /// Installs the store from a base and tiers.
    Install,
    /// Takes the shown store from this position to a later one, in one transaction.
    Jump(Position),
}

/// How an import goes on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// It needs this run's chunk with this index.
    Needs(usize, usize),
    /// It has more to do.
    More,
    /// It is complete and checked.
    Done,
}

/// Gives a run's chunk, or `None` if it has not arrived.
pub type Chunks<'a> = dyn FnMut(&Connection, usize, usize) -> Result<Option<Vec<u8>>> + 'a;

/// A cover being loaded.
#[derive(Serialize, Deserialize)]
pub struct Import;

impl Import {
    /// `runs` has each run's number of chunks, oldest first.
    pub fn new(
        audience: Audience,
        mode: ImportMode,
        runs: Vec<usize>,
        through: Position,
        digest: Hash,
    ) -> Self {
        todo!()
    }

    /// Rows loaded so far.
    pub fn rows(&self) -> u64 {
        todo!()
    }

    /// The first of the run's chunks that is still needed.
    pub fn position_in(&self, run: usize) -> usize {
        todo!()
    }
}

impl Rows {
    /// Starts noting which keys change after `from`.
    pub fn track(&mut self, audience: Audience, from: Position) -> Result<()> {
        Ok(())
    }

    /// The earliest position from which a tier can be exported.
    pub fn tracked_since(&self, audience: Audience) -> Result<Option<Position>> {
        Ok(None)
    }

    /// Forgets which keys changed up to `through`.
    pub fn forget_changes(&mut self, audience: Audience, through: Position) -> Result<()> {
        Ok(())
    }

    /// The next chunk of the first run.
    pub fn export_slice(&self, export: &mut Export) -> Result<Option<Vec<u8>>> {
        todo!()
    }

    /// The closing run.
    pub fn export_patch(&self, export: &Export, now: Position) -> Result<Vec<Vec<u8>>> {
        todo!()
    }

    /// Loads some more.
    pub fn import_step(&mut self, import: &mut Import, chunks: &mut Chunks<'_>) -> Result<Step> {
        todo!()
    }

    /// Marks a shown circle as standing at `position`, behind the store.
    pub fn lag(&mut self, circle: CircleId, position: Position) -> Result<()> {
        todo!()
    }

    /// One bounded step towards a short `swap_in`. True when ready.
    pub fn prepare_swap(&mut self, circle: CircleId) -> Result<bool> {
        Ok(true)
    }

    /// One bounded step of clearing up. True when nothing is left.
    pub fn tidy(&mut self) -> Result<bool> {
        Ok(true)
    }

    /// Forgets the ledger up to `through`.
    pub fn prune_ledger(&mut self, through: Position) -> Result<()> {
        Ok(())
    }

    /// The earliest position from which a circle can be replayed.
    pub fn ledger_start(&self) -> Result<Position> {
        Ok(Position::START)
    }

    /// Why the part at `position` lost, if it did.
    pub fn verdict_of(
        &self,
        audience: Audience,
        device: DeviceId,
        write: WriteId,
        position: Position,
    ) -> Result<Option<Loss>> {
        todo!()
    }
}
