//! What the outbox keeps in memory of each item. A write's rows are not part of that: they stay on
//! disk until they are sent or applied again.

use circlestore_protocol::{
    Audience, CircleId, Identity, Intent, Migration, MigrationTerms, Position, Rosters, WriteId,
    WritesHash,
};
use circlestore_rows::{Draft, Loss, RowChange, RowsRead, Tentative, WritePurpose};
use serde::{Deserialize, Serialize};

use super::{Database, NewCode, Sql, lanes::Turn};
use crate::Result;

/// What an item asks for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Task {
    Write(QueuedWrite),
    Migrate(QueuedMigration),
    Change(Intent),
    Code(NewCode),
}

/// What must be known of a write without reading its [`Draft`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct QueuedWrite {
    audiences: Vec<Audience>,
    /// The earlier writes that each part named when it was made, and those that it [awaits](Draft::awaited).
    named: Vec<(Audience, WriteId)>,
    copies_rows: bool,
    deletes_in_store: bool,
    is_doomed: bool,
}

impl QueuedWrite {
    pub(super) fn of(draft: &Draft) -> Self {
        let parts = || draft.parts.iter();
        Self {
            audiences: draft.parts.keys().copied().collect(),
            named: parts()
                .flat_map(|(audience, part)| part.after.iter().map(|id| (*audience, *id)))
                .chain(draft.awaited.iter().copied())
                .collect(),
            copies_rows: parts().any(|(_, part)| part.terms.purpose != WritePurpose::Edit)
                || draft.settlement().is_some_and(|it| it.is_a_decision()),
            deletes_in_store: draft.parts.get(&Audience::Store).is_some_and(|part| {
                let is_delete = |change| matches!(change, &RowChange::Delete { .. });
                part.changes.iter().any(is_delete)
            }),
            is_doomed: false,
        }
    }

    /// The audiences that it has a part for.
    pub fn audiences(&self) -> &[Audience] {
        &self.audiences
    }

    /// Whether it will go out as withdrawn whatever happens, as when it depends on a write that was
    /// rejected.
    pub fn is_doomed(&self) -> bool {
        self.is_doomed
    }

    /// Adds the writes that a conversion has made it build on.
    pub(super) fn name_those_of(&mut self, draft: &Draft) {
        self.named.extend(Self::of(draft).named);
        self.named.sort();
        self.named.dedup();
    }

    /// Whether it builds on a move that was undecided when it was made.
    pub fn awaits_a_move(&self) -> bool {
        self.named.iter().any(|it| it.0 == Draft::AWAITED_MOVE)
    }

    pub(super) fn doom(&mut self) {
        self.is_doomed = true;
    }

    pub(super) fn named(&self) -> &[(Audience, WriteId)] {
        &self.named
    }
}

/// A migration that has yet to be signed.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct QueuedMigration {
    pub ddl: String,
    pub terms: MigrationTerms,
}

impl QueuedMigration {
    pub fn sign(&self, rosters: &Rosters, identity: &Identity) -> Migration {
        Migration::sign(rosters.id(), identity, &self.ddl, self.terms)
    }

    /// The rows that it was computed from, if its author has stated any.
    pub fn rows_read(&self, database: &Database) -> Result<Option<RowsRead>> {
        database.get(&self.name_of_rows_read())
    }

    /// They outlast the item, since a relay's loss can bring that back to the outbox.
    pub fn keep_rows_read(&self, database: &Database, read: &RowsRead) -> Result<()> {
        database.put(&self.name_of_rows_read(), read)
    }

    fn name_of_rows_read(&self) -> String {
        let head = self.terms.head_after(&self.ddl).unwrap_or_default();
        format!("rows read by the migration {head}")
    }
}

impl Task {
    /// The audience that it takes someone out of, if it is a removal or a revocation.
    pub fn shuts_out_of(&self) -> Option<Audience> {
        match self {
            Self::Change(Intent::Remove { circle, .. }) => Some((*circle).into()),
            Self::Change(intent) => intent.revocation().map(|_| Audience::Store),
            Self::Write(_) | Self::Migrate(_) | Self::Code(_) => None,
        }
    }

    /// Whether it is a move, a restore or the acceptance of a hand-over. Its rows are other people's, and must not outlast a purge
    /// if it fails.
    pub fn copies_rows(&self) -> bool {
        matches!(self, Self::Write(write) if write.copies_rows)
    }

    /// Whether it is a write that builds on the move `id`.
    pub fn awaits_the_move(&self, id: WriteId) -> bool {
        matches!(self, Self::Write(write) if write.named.contains(&(Draft::AWAITED_MOVE, id)))
    }

    /// Whether its author can have asked for it by a user's or a circle's name. Plain SQL has only ids.
    pub fn may_use_names(&self) -> bool {
        self.is_roster_change() || self.copies_rows()
    }

    /// Whether it may hold rows of a circle that it does not name: it copies rows, or was built on
    /// a rejected write.
    pub fn may_hold_strays(&self) -> bool {
        self.copies_rows() || matches!(self, Self::Write(write) if write.is_doomed)
    }

    /// Whether it may delete rows of the store, and so their children in circles.
    pub fn may_delete_in_store(&self) -> bool {
        matches!(self, Self::Write(write) if write.deletes_in_store || write.copies_rows)
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write(_))
    }

    /// Whether it changes a roster, and not rows or the schema.
    pub fn is_roster_change(&self) -> bool {
        matches!(self, Self::Change(_) | Self::Code(_))
    }

    /// Whose roster it changes, if any. `created` is the circle that it would create.
    pub fn roster_changed(&self, created: CircleId) -> Option<Audience> {
        match self {
            Self::Write(_) | Self::Migrate(_) => None,
            Self::Change(Intent::Create { .. }) => Some(created.into()),
            Self::Change(
                Intent::Add { circle, .. }
                | Intent::Remove { circle, .. }
                | Intent::Confirm { circle, .. }
                | Intent::Rename { circle, .. }
                | Intent::Close { circle, .. }
                | Intent::Demote { circle, .. }
                | Intent::Enter { circle, .. },
            ) => Some((*circle).into()),
            Self::Change(Intent::Open { audience, .. } | Intent::Reinstate { audience, .. }) => {
                Some(*audience)
            }
            Self::Change(_) | Self::Code(_) => Some(Audience::Store),
        }
    }

    /// The audiences that it has a part for.
    pub fn written(&self) -> Vec<Audience> {
        match self {
            Self::Write(write) => write.audiences.clone(),
            Self::Migrate(_) => vec![Audience::Store],
            Self::Change(_) | Self::Code(_) => Vec::new(),
        }
    }

    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Write(_) => "write",
            Self::Migrate(_) => "migrate",
            Self::Code(code) => code.kind().name(),
            Self::Change(intent) => super::kind_of(intent),
        }
    }
}

/// An item with no outcome yet.
#[derive(Debug, Clone)]
pub(crate) struct Item {
    pub seq: i64,
    pub id: WriteId,
    /// A roster change has none.
    pub write_sequence: Option<u64>,
    pub task: Task,
    pub turn: Turn,
    /// The data cursor when it was made.
    pub made_at: Position,
    /// How far the device had then seen the losses of each audience that it writes to.
    pub losses_seen: Vec<(Audience, u64)>,
    /// How far it had then read the rosters. Its author had the right to make it as of there.
    pub rosters_seen: Position,
    /// Where a relay said that it is in the log.
    pub saved: Option<Position>,
    pub showing: Showing,
    /// If not, it is certain that this copy of the device has never signed it under its present id.
    pub may_be_signed: bool,
    /// The hash of the device's earlier writes in each of its audiences, once it is about to leave the queue.
    pub hashes_before: Vec<WritesHash>,
}

impl Item {
    /// Whether it is never sent before `earlier`.
    pub fn follows(&self, earlier: &Self) -> bool {
        (self.turn).follows(self.seq, (earlier.turn.lane, earlier.seq))
    }

    /// Whether it is a removal or a revocation that the rosters show not to be in the log from `first` to `last`.
    pub fn is_contradicted(&self, rosters: &Rosters, first: Position, last: Position) -> bool {
        let first = first.max(self.rights_needed_after());
        matches!(&self.task, Task::Change(intent) if rosters.contradict(intent, first..=last.max(first)))
    }

    /// The position after which the loss of a right rejects it.
    pub fn rights_needed_after(&self) -> Position {
        self.rosters_seen.max(self.made_at)
    }
}

/// Whether an undecided write is in the rows that the app sees.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Showing {
    is_shown: bool,
    losses: Vec<(Audience, Loss)>,
    accesses: usize,
}

impl Showing {
    pub(super) fn of(applied: &Tentative) -> Self {
        let verdicts = applied.verdicts.iter();
        Self {
            is_shown: applied.verdicts.applied(),
            losses: verdicts
                .filter_map(|(audience, verdict)| Some((audience, verdict.err()?)))
                .collect(),
            accesses: applied.footprint.len(),
        }
    }

    /// Whether it holds here and now, leaving aside its parts for circles that are reloading.
    pub fn is_shown(&self) -> bool {
        self.is_shown
    }

    /// If it was tried and does not hold, why.
    pub fn losses(&self) -> &[(Audience, Loss)] {
        &self.losses
    }

    /// The size of its footprint, which is about the number of its rows.
    pub(super) fn accesses(&self) -> usize {
        self.accesses
    }
}
