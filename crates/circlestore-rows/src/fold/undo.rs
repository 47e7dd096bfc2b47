//! What a tentative write has done to the tables. That is enough to take it off again, and enough to
//! confirm it where it is, without touching its rows or the writes on top of it.

use std::{collections::BTreeSet, ops::Range};

use circlestore_protocol::{Audience, Position};
use serde::{Deserialize, Serialize};

use super::{Fold, FoldInput, merge::Merged};
use crate::{
    Error, OpenedPart, PartConditions, Result, RowChange, Value, WritePurpose,
    key::Key,
    state::{
        conflicts::{self, Conflict},
        deletions::superseding::{self, Cleared, Reasserted},
        edit::RowEdit,
        removed::Removed,
        tables::Tables,
        versions::{Revision, Versions},
    },
    value::{Row, pack},
};

/// The most that an effect keeps of its conflicts' content.
const MOST_CONFLICT_BYTES: usize = 1 << 20;
/// The hash of no write's request.
const NO_REQUEST: [u8; 16] = [0; 16];

/// How to take one tentative write off the tables again. It is good only while nothing that the
/// write's footprint overlaps has changed: undo such later writes first, and undo before a
/// migration or a purge.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undo {
    /// A hash of what the write asked for.
    pub(super) request: [u8; 16],
    /// In the order in which they happened.
    pub(super) effects: Vec<Effect>,
    /// The records of deleted rows that it has marked as used.
    undone: Vec<(Audience, Position, Range<u32>)>,
    /// The rows that it has deleted, if they are too many to be in the effects.
    removed: Vec<Removed>,
    /// The former marks of the records whose references it has cleared.
    cleared: Vec<Cleared>,
}

/// What a write has done in one audience.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Effect {
    pub(super) audience: Audience,
    pub(super) merged: Merged,
    /// Whether the inserted rows have only their keys here, because the part has the rest.
    omits_inserts: bool,
    pub(super) revisions: Vec<Revision>,
    /// The rows of the conflicts that it resolves, by their position.
    pub(super) resolved: Vec<(Position, Vec<Row>)>,
}

impl Undo {
    pub(super) fn new(request: [u8; 16]) -> Self {
        Self {
            request,
            ..Self::default()
        }
    }

    /// Marks the records that an applied part names, so that no later write of this device uses them.
    pub(super) fn mark_undone(
        &mut self,
        tables: Tables<'_>,
        audience: Audience,
        part: &OpenedPart,
    ) -> Result<()> {
        if let WritePurpose::Undo(undone) = &part.terms.purpose {
            for ordinals in &undone.named {
                self.mark_records(tables, audience, undone.position, ordinals.clone())?;
            }
        }
        Ok(())
    }

    /// The same for these records.
    pub(super) fn mark_records(
        &mut self,
        tables: Tables<'_>,
        audience: Audience,
        position: Position,
        ordinals: Range<u32>,
    ) -> Result<()> {
        tables.set_undoing(audience, (position, &ordinals), true)?;
        self.undone.push((audience, position, ordinals));
        Ok(())
    }

    /// Marks the references that an applied part has cleared, so that no later undo of this device sets them.
    pub(super) fn mark_cleared(
        &mut self,
        tables: Tables<'_>,
        part: &OpenedPart,
        effect: &Effect,
    ) -> Result<()> {
        let is_an_edit = part.terms.purpose == WritePurpose::Edit;
        let Merged {
            edits, reasserted, ..
        } = &effect.merged;
        let cleared = superseding::cleared_by(tables, edits, is_an_edit)
            .chain(reasserted.iter().map(Reasserted::as_cleared));
        self.cleared
            .extend(tables.mark_cleared(effect.audience, cleared)?);
        Ok(())
    }

    /// Adds what the write has done in one more audience.
    ///
    /// The conflicts repeat each row that was set aside, as JSON, which can be several times as long.
    /// They are needed only to confirm the write in place. So large ones are left out, and the write is
    /// then folded like any other when the log confirms it. So is a large delete, and a write whose edits do not show all
    /// that it files.
    pub(super) fn push(&mut self, mut effect: Effect) {
        let conflicts = &mut effect.merged.conflicts;
        if conflicts.iter().map(Conflict::size).sum::<usize>() > MOST_CONFLICT_BYTES {
            *conflicts = Vec::new();
            self.request = NO_REQUEST;
        }
        if let Some(removed) = effect.merged.removed.take() {
            effect.merged.removed_keys.clear();
            self.removed.push(removed);
            self.request = NO_REQUEST;
        }
        if !effect.merged.new_keys.is_empty() || !effect.merged.reasserted.is_empty() {
            self.request = NO_REQUEST;
        }
        self.effects.push(effect);
    }

    /// Whether one of the part's deletes may have found no row.
    pub(super) fn may_have_missed(
        &self,
        fold: &Fold<'_>,
        audience: Audience,
        part: &OpenedPart,
    ) -> bool {
        let schema = fold.tables.catalog().schema();
        let effects = self.effects.iter().filter(|it| it.audience == audience);
        let key = |it: &RowEdit| Some(Key::primary(&schema[it.table], it.deleted()?));
        let found = BTreeSet::from_iter(effects.flat_map(|it| &it.merged.edits).filter_map(key));
        let mut deletes = (part.changes.iter()).filter(|it| matches!(it, RowChange::Delete { .. }));
        deletes.any(|it| {
            let named = fold.check_shape(audience, it);
            !named.is_ok_and(|(table, row)| found.contains(&Key::primary(table, &row)))
        })
    }

    /// What it has done to each row. An inserted row may have only its key here.
    pub(crate) fn edits(&self) -> impl Iterator<Item = &RowEdit> {
        self.effects.iter().flat_map(|it| &it.merged.edits)
    }

    /// Has the write folded like any other when the log confirms it.
    pub(super) fn forgo_confirming_in_place(&mut self) {
        self.request = NO_REQUEST;
    }

    /// Its bytes in a device's folder. What format 9 has added follows the rest.
    pub fn encode(&self) -> Vec<u8> {
        self.effects
            .iter()
            .fold(pack(Vec::new(), self), |bytes, effect| {
                let it = &effect.merged;
                let identities = Vec::from_iter(it.conflicts.iter().map(|it| &it.identity));
                pack(
                    bytes,
                    &(&it.identified, &it.displaced, &it.handed_over, identities),
                )
            })
    }

    /// The reverse of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let damaged = |_| Error::Damaged("outbox");
        let (mut undo, mut rest): (Self, _) = postcard::take_from_bytes(bytes).map_err(damaged)?;
        if rest.is_empty() {
            return Ok(undo);
        }
        for Effect { merged, .. } in &mut undo.effects {
            let identities: Vec<_>;
            (
                (
                    merged.identified,
                    merged.displaced,
                    merged.handed_over,
                    identities,
                ),
                rest,
            ) = postcard::take_from_bytes(rest).map_err(damaged)?;
            (merged.conflicts.iter_mut().zip(identities))
                .for_each(|(it, identity)| it.identity = identity);
        }
        Ok(undo)
    }

    pub(super) fn take_off(&self, tables: Tables<'_>) -> Result<()> {
        for cleared in self.cleared.iter().rev() {
            cleared.store(tables)?;
        }
        for (audience, position, ordinals) in &self.undone {
            tables.set_undoing(*audience, (*position, ordinals), false)?;
        }
        for effect in self.effects.iter().rev() {
            if !effect.merged.edits.iter().all(|edit| tables.fits(edit)) {
                return Err(Error::Damaged("outbox"));
            }
            for row in effect.resolved.iter().flat_map(|(_, rows)| rows) {
                conflicts::store(tables.connection(), row)?;
            }
            for revision in effect.revisions.iter().rev() {
                Versions(tables.connection()).set(&revision.row, revision.old.as_ref())?;
            }
            tables.write_back(&effect.merged.edits)?;
        }
        (self.removed.iter()).try_for_each(|it| tables.put_back(*it))
    }
}

impl Fold<'_> {
    /// Leaves out what can differ by the time that a write is sent: the earlier writes that its parts
    /// name, and whether it needs the rows that it updates.
    pub(super) fn request_of(&self, write: &FoldInput<'_>) -> Result<[u8; 16]> {
        fn asked(part: &OpenedPart) -> impl Serialize {
            let PartConditions {
                reads,
                strict,
                purpose,
                needs_rows: _,
                restates: _,
                given_back: _,
                undisputed: _,
                restated_by: _,
                correction: _,
                lost_deletes: _,
                rewrites_seen,
                additions,
            } = &part.terms;
            let asked = (&part.changes, reads, strict, purpose, rewrites_seen);
            (
                asked,
                additions,
                &additions.handovers,
                &additions.carried_over,
                &additions.missed_copies,
                &additions.settles,
                &part.identities,
            )
        }
        let parts = write.by_audience().into_iter();
        let asked: Vec<_> = parts.map(|(of, part)| (of, part.map(asked))).collect();
        // What it did under other roles says nothing of its verdict.
        let mut roles = Vec::new();
        if self
            .tables
            .catalog()
            .schema()
            .has_write_rules_at(self.position)
        {
            roles.push(write.by_admin);
            for (audience, _) in &asked {
                roles.push(self.manages(*audience)?);
            }
        }
        let hash = blake3::hash(&pack(Vec::new(), &(roles, asked)));
        Ok(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

impl Effect {
    /// Follows the writing of `merged`, which is the outcome of `part`.
    pub(super) fn new(
        fold: &Fold<'_>,
        audience: Audience,
        part: &OpenedPart,
        mut merged: Merged,
        revisions: Vec<Revision>,
    ) -> Self {
        // Large writes are mostly inserts, and the outbox has their values already.
        let is_insert = |edit: &RowEdit| edit.old.is_none();
        let omits_inserts = !merged.has_nulled
            && part.terms.purpose.restored().is_empty()
            && part.terms.purpose.undone_rows() == 0
            && merged.edits.iter().filter(|it| is_insert(it)).count() == inserts(part).count();
        for edit in &mut merged.edits {
            if let (true, None, Some(row)) = (omits_inserts, &edit.old, &mut edit.new) {
                let table = &fold.tables.catalog().schema()[edit.table];
                (0..row.len())
                    .filter(|&id| !table.is_key(id))
                    .for_each(|id| row[id] = Value::Null);
            }
        }
        Self {
            audience,
            merged,
            omits_inserts,
            revisions,
            resolved: Vec::new(),
        }
    }

    /// Gives the inserted rows their values again.
    pub(super) fn complete(&mut self, fold: &Fold<'_>, part: &OpenedPart) -> Result<()> {
        if std::mem::take(&mut self.omits_inserts) {
            self.merged.edits.retain(|edit| edit.old.is_some());
            for change in inserts(part) {
                let (table, mut row) = fold.check_shape(self.audience, change)?;
                fold.clear_dropped(table, &mut row);
                self.merged.edits.push(RowEdit {
                    table: table.id,
                    old: None,
                    new: Some(row),
                });
            }
        }
        Ok(())
    }
}

fn inserts(part: &OpenedPart) -> impl Iterator<Item = &RowChange> {
    let is_insert = |change: &&RowChange| matches!(change, RowChange::Insert { .. });
    part.changes.iter().filter(is_insert)
}
