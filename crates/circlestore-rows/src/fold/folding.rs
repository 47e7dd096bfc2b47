//! All that the fold of confirmed writes may touch.

use std::collections::BTreeSet;

use circlestore_protocol::{CircleId, Position};
use rusqlite::Connection;

use super::Replays;
use crate::{
    Entropy, NewConflicts, Result,
    schema::TableId,
    state::{
        changes::Changes, digest::Digests, feed::FeedRecorder, formats::KnownFormats,
        tables::Tables, value_lifetimes::ValueLifetimes,
    },
};

/// The tables, and the records that must change with them. It cannot reach the app's sandbox, local
/// tables or the transaction.
pub(crate) struct Folding<'a> {
    pub(super) tables: Tables<'a>,
    pub(super) entropy: &'a dyn Entropy,
    pub(super) digests: &'a mut Digests,
    pub(super) changes: &'a mut Changes,
    pub(super) feed: &'a mut FeedRecorder,
    pub(super) new_conflicts: &'a mut Vec<NewConflicts>,
    /// The tables in which the open transaction has erased something that was dropped.
    pub(super) erased: &'a mut BTreeSet<TableId>,
    pub(super) replays: &'a mut Replays,
    pub(super) lives: &'a mut ValueLifetimes,
}

impl<'a> Folding<'a> {
    pub(crate) fn new(
        tables: Tables<'a>,
        entropy: &'a dyn Entropy,
        digests: &'a mut Digests,
        changes: &'a mut Changes,
        state: &'a mut FoldState,
    ) -> Self {
        Self {
            tables: tables.knowing(&state.formats),
            entropy,
            digests,
            changes,
            feed: &mut state.feed,
            new_conflicts: &mut state.new_conflicts,
            erased: &mut state.erased,
            replays: &mut state.replays,
            lives: &mut state.lives,
        }
    }
}

/// What the fold keeps in memory between one write and the next.
#[derive(Default)]
pub(crate) struct FoldState {
    pub(crate) feed: FeedRecorder,
    pub(crate) formats: KnownFormats,
    replays: Replays,
    lives: ValueLifetimes,
    new_conflicts: Vec<NewConflicts>,
    /// The tables in which the open transaction has erased something that was dropped.
    erased: BTreeSet<TableId>,
}

/// What to go back to if a savepoint is rolled back.
pub(crate) struct FoldSavepoint {
    new_conflicts: usize,
    erased: BTreeSet<TableId>,
}

impl FoldState {
    pub(crate) fn replays(&self) -> &Replays {
        &self.replays
    }

    pub(crate) fn start_replay(&mut self, circle: CircleId, position: Position) {
        self.replays.start(circle, position);
    }

    pub(crate) fn forget_replay(&mut self, circle: CircleId) {
        self.replays.forget(circle);
    }

    /// Part of each commit.
    pub(crate) fn save_replays(&mut self, connection: &Connection) -> Result<()> {
        std::mem::take(&mut self.replays).save(connection)
    }

    pub(crate) fn release_replay_memory(&mut self) {
        self.lives = ValueLifetimes::default();
    }

    pub(crate) fn take_new_conflicts(&mut self) -> Vec<NewConflicts> {
        std::mem::take(&mut self.new_conflicts)
    }

    pub(crate) fn note_erased(&mut self, tables: impl IntoIterator<Item = TableId>) {
        self.erased.extend(tables);
    }

    pub(crate) fn take_erased(&mut self) -> BTreeSet<TableId> {
        std::mem::take(&mut self.erased)
    }

    pub(crate) fn savepoint(&self) -> FoldSavepoint {
        FoldSavepoint {
            new_conflicts: self.new_conflicts.len(),
            erased: self.erased.clone(),
        }
    }

    pub(crate) fn roll_back_to(&mut self, savepoint: FoldSavepoint) {
        self.new_conflicts.truncate(savepoint.new_conflicts);
        self.erased = savepoint.erased;
        self.feed.discard();
    }

    /// Forgets what belonged to the last transaction.
    pub(crate) fn end_transaction(&mut self) {
        self.replays = Replays::default();
        self.formats.forget();
        self.new_conflicts.clear();
        self.erased.clear();
        self.feed.discard();
    }
}
