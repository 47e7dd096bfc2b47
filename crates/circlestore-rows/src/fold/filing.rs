//! Filing what a confirmed write has deleted, and using up what it has brought back.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};

use super::{
    Access, Folding, ShownRows, Undo,
    confirmed::Confirmed,
    merge::{Merged, RowMerge},
    verdict,
};
use crate::{
    Identity, OpenedPart, Result, RowChange, WritePurpose,
    key::Key,
    schema::{LATEST, Reference, Roles, Schema, Table, TableId},
    state::{
        conflicts::Origin,
        deleted_parents::DeletedParent,
        deletions::{
            Deleted, Kind,
            legacy::vacated::KeyMoves,
            superseding::{Reasserted, cleared_by},
        },
        edit::RowEdit,
        reference_history::{HistoryPage, ReferenceHistory},
    },
    value::Row,
};

impl Folding<'_> {
    /// Follows the `Forget` at `position`, which the audience has reached. Tentative writes must be undone.
    pub(crate) fn forget_deletions(
        &mut self,
        audience: Audience,
        position: Position,
        through: Position,
    ) -> Result<()> {
        let unix_ms = self.entropy.unix_ms();
        let mut confirmed = self.confirmed(Origin::of_migration(position), false, false);
        confirmed.filing(audience).forget(through, unix_ms)
    }
}

/// A part that replaces more rows than this, in tables that nothing references, refreshes a list. Those rows are not filed, just as
/// an update's old values are not. Otherwise each refresh would leave a copy of the list with every reader, for the whole retention.
const MOST_REPLACED_ROWS_FILED: usize = 1_000;

impl Merged {
    /// From format 9, that of a row which it deletes, replaces or takes a reference from.
    pub(super) fn former_identity(&self, table: &Table, row: &Row) -> Option<Identity> {
        (self
            .identified
            .as_ref()?
            .former
            .get(&Key::primary(table, row)))
        .cloned()
    }

    /// The rows that have made way for others, and are to be filed.
    fn replaced_rows<'s>(
        &self,
        schema: &'s Schema,
        at: Position,
    ) -> impl Iterator<Item = (&'s Table, &Row)> {
        let rows = self
            .displaced
            .iter()
            .map(|(table, row)| (&schema[*table], row));
        let is_a_leaf = move |(table, _): &(&Table, &Row)| {
            self.identified.is_some() && !schema.children(table).any(|it| it.1.holds_at(at))
        };
        let is_a_refresh = rows.clone().filter(is_a_leaf).count() > MOST_REPLACED_ROWS_FILED;
        rows.filter(move |it| !(is_a_refresh && is_a_leaf(it)))
    }

    fn has_rekeyed(&self, table: &Table, row: &Row) -> bool {
        !self.new_keys.is_empty() && self.new_keys.contains_key(&Key::primary(table, row))
    }

    /// Whether a row that it deletes is still somewhere: in another audience, under another key or in a conflict.
    fn lives_on(&self, table: &Table, row: &Row) -> bool {
        self.is_a_move
            || self.has_rekeyed(table, row)
            || !self.set_aside.is_empty() && self.set_aside.contains(&Key::primary(table, row))
    }

    /// The rows whose references it has cut, each with what is filed of it. It `deletes_on_disk` if its large delete counts as one.
    fn cut_references(
        &self,
        schema: &Schema,
        at: Position,
        deletes_on_disk: bool,
    ) -> impl Iterator<Item = (&Row, Deleted)> {
        let is_a_delete = |it: &RowEdit| {
            it.deleted()
                .is_some_and(|row| !self.has_rekeyed(&schema[it.table], row))
        };
        // A write carries the actions for a parent that it has deleted and inserted again, and ORMs
        // null references themselves before a delete. Those are undone with the rest.
        let has_cut = self.has_nulled
            || deletes_on_disk
            || !self.displaced.is_empty()
            || self.edits.iter().any(is_a_delete);
        self.edits
            .iter()
            .filter(move |_| has_cut)
            .filter_map(move |edit| {
                let (old, new) = edit.old.as_ref().zip(edit.new.as_ref())?;
                let table = &schema[edit.table];
                let cut = Deleted::references(table, at, old, new)?;
                let cut = cut.named(self.former_identity(table, old));
                (!self.handed_over.contains(&Key::primary(table, old))).then_some((old, cut))
            })
    }
}

impl RowMerge<'_> {
    /// The references that the part's author has set, and that end as they were.
    pub(super) fn reasserted_references(&self, part: &OpenedPart) -> Result<Vec<Reasserted>> {
        let mut reasserted = Vec::new();
        if !matches!(
            part.terms.purpose,
            WritePurpose::Edit | WritePurpose::Restore(Some(_))
        ) {
            return Ok(reasserted);
        }
        // An ORM nulls references itself before a delete. If another delete was first, they stay that one's doing.
        let missed = self.tables_of_missed_deletes(part)?;
        for change in &part.changes {
            let RowChange::Update { table, values, .. } = change else {
                continue;
            };
            let sets = |it: &Reference| {
                values.iter().any(|(id, _)| it.columns.contains(id)) && !missed.contains(&it.parent)
            };
            if (self.catalog.schema().table(*table))
                .is_some_and(|it| it.references.iter().any(sets))
                && let Some((table, like)) =
                    (self.fold.tables).row_changed_by(self.audience, self.fold.position, change)
                && let Some(edit) = self.rows.get(&Key::primary(table, &like))
            {
                reasserted.extend(Reasserted::of(table, edit, sets));
            }
        }
        if !reasserted.is_empty() && !self.fold.rules()?.setting_supersedes {
            reasserted.clear();
        }
        Ok(reasserted)
    }

    /// The tables in which a delete of the part finds no row.
    fn tables_of_missed_deletes(&self, part: &OpenedPart) -> Result<BTreeSet<TableId>> {
        let is_missing = |edit: &&RowEdit| edit.row().is_none();
        let missing = self.rows.values().filter(is_missing);
        let tables = BTreeSet::from_iter(missing.map(|it| it.table));
        if tables.is_empty() || !self.fold.rules()?.only_repeated_deletes_spare_references {
            return Ok(tables);
        }
        // An update that finds no row leaves the same empty edit as a delete does.
        let deletes = (part.changes.iter()).filter(|it| matches!(it, RowChange::Delete { .. }));
        let edits = deletes.filter_map(|change| {
            let (table, like) =
                (self.fold.tables).row_changed_by(self.audience, self.fold.position, change)?;
            self.rows.get(&Key::primary(table, &like))
        });
        Ok(edits.filter(is_missing).map(|it| it.table).collect())
    }
}

impl ShownRows<'_> {
    /// What overlaps the writes to each row whose references this undecided write has cut.
    pub fn rows_cut_by(&self, shown: &Undo) -> Vec<Access> {
        let schema = self.0.catalog().schema();
        let cut = shown
            .effects
            .iter()
            .flat_map(|it| it.merged.cut_references(schema, LATEST, false));
        cut.map(|(row, it)| Access::changing_row(&Key::primary(&schema[it.table], row)))
            .collect()
    }
}

impl Confirmed<'_> {
    pub(super) fn file(
        &mut self,
        audience: Audience,
        deleted: impl IntoIterator<Item = (Kind, Deleted)>,
    ) -> Result<()> {
        let mut deleted = deleted.into_iter().peekable();
        if deleted.peek().is_none() {
            return Ok(());
        }
        // While the log is read for a second time, an undecided undo can be waiting for these.
        self.fold.note_conflicts(audience, self.origin.position);
        self.fold.make_way()?;
        let (origin, unix_ms) = (self.origin, self.clock.unix_ms());
        self.filing(audience).file(origin, unix_ms, deleted)
    }

    /// Files the rows that these edits delete for good, and then the references that they cut.
    pub(super) fn file_deletions(&mut self, audience: Audience, merged: &Merged) -> Result<()> {
        // An undecided undo of such a record has read its row, and so has been taken off.
        let tables = self.fold.tables;
        let mut filing = self.filing(audience);
        filing.supersede(cleared_by(tables, &merged.edits, merged.is_an_edit))?;
        filing.supersede(merged.reasserted.iter().map(Reasserted::as_cleared))?;
        if merged.is_a_move {
            return Ok(());
        }
        let (schema, at) = (self.fold.tables.catalog().schema(), self.origin.position);
        let is_archived = self.retires_in == Some(audience);
        let deleted = (merged.edits.iter())
            .filter_map(|edit| Some((&schema[edit.table], edit.deleted()?)))
            .filter(|(table, old)| !is_archived && !merged.lives_on(table, old));
        let deleted = deleted
            .chain(merged.replaced_rows(schema, at))
            .map(|(table, row)| {
                let identity = merged.former_identity(table, row);
                (Kind::Delete, Deleted::row(table, at, row).named(identity))
            });
        let deletes_on_disk = merged.removed.is_some()
            && (!self.fold.rules()?.only_deletes_cut_references
                || (merged.removed_keys.iter()).any(|it| !merged.new_keys.contains_key(it)));
        let cut = merged
            .cut_references(schema, at, deletes_on_disk)
            .map(|(_, it)| (Kind::Update, it));
        let retired = merged.retired.iter().map(|it| (Kind::Retired, it.clone()));
        self.file(audience, deleted.chain(cut).chain(retired))
    }

    /// In format 8, files the keys that rows have left, and gives holders to those that pass.
    pub(super) fn follow_keys(&mut self, audience: Audience, moves: KeyMoves) -> Result<()> {
        let (origin, unix_ms) = (self.origin, self.clock.unix_ms());
        self.filing(audience).follow_keys(origin, unix_ms, moves)
    }

    /// Files the position to which the keys in a part's conflicts belong, if that is not their own.
    pub(super) fn file_basis(&mut self, audience: Audience, part: &OpenedPart) -> Result<()> {
        let (origin, unix_ms) = (self.origin, self.clock.unix_ms());
        let mut basis = match (
            part.terms.purpose.restored(),
            &part.terms.additions.carried_over[..],
        ) {
            ([from], [_, ..]) => self.fold.tables.basis_of(audience, *from)?,
            _ => origin.position.into(),
        };
        let missed = match self.fold.rules()?.rows_have_identities {
            // Its conflicts get no identities, and it may have missed any key's passing.
            true => (part.identities.predates_them).then_some(Position::START),
            false => self.fold.first_passed_unseen(audience, part)?,
        };
        if let Some(missed) = missed {
            basis.keys_before = basis.keys_before.min(missed);
        }
        match basis == origin.position.into() {
            true => Ok(()),
            false => self.filing(audience).file_basis(origin, unix_ms, basis),
        }
    }

    /// Does for the rows of a large delete all that is done for those in edits. The write's other pages of the
    /// reference history must be there.
    pub(super) fn record_removed(&mut self, audience: Audience, merged: &mut Merged) -> Result<()> {
        let Some(mut removed) = merged.removed else {
            return Ok(());
        };
        let (tables, at) = (self.fold.tables, self.origin.position);
        while let Some(slice) = tables.take_slice(&mut removed)? {
            self.account_for(audience, &slice.edits)?;
            if merged.identified.is_none() {
                (merged.moves).add_removed(tables, at, &slice.edits, &merged.new_keys)?;
            }
            self.account_for_revisions(audience, &slice.revisions)?;
            let rows = || {
                let edits = slice.edits.iter().enumerate();
                edits.filter_map(|(index, it)| {
                    Some((
                        it.table,
                        it.deleted()?,
                        slice.identities.get(index).cloned(),
                    ))
                })
            };
            if !merged.deaths.is_empty() && self.leaves_parents(merged)? {
                let parents =
                    rows().filter(|it| !tables.catalog().referenced_keys(it.0).is_empty());
                let pages = parents.map(|(table, row, _)| HistoryPage::Remains(table, row.clone()));
                ReferenceHistory(tables.connection()).append_all(at, pages)?;
            }
            let schema = tables.catalog().schema();
            let record = |(table, row, it)| {
                (
                    Kind::Delete,
                    Deleted::row(&schema[table], at, row).named(it),
                )
            };
            let gone = rows().filter(|(table, row, _)| !merged.lives_on(&schema[*table], row));
            if self.retires_in != Some(audience) {
                self.file(audience, gone.map(record))?;
            }
        }
        Ok(())
    }

    /// Whether the reference history keeps the rows that these edits take from the store. A moved one lives on in its circle.
    pub(super) fn leaves_parents(&self, merged: &Merged) -> Result<bool> {
        let rules = self.fold.rules()?;
        Ok(!(rules.history_keeps_no_rows || merged.is_a_move && rules.moves_leave_no_parents))
    }

    /// Files store rows that circles' conflicts need, and that no other record has.
    pub(super) fn file_parents(
        &mut self,
        audience: Audience,
        parents: Vec<DeletedParent>,
    ) -> Result<()> {
        let (schema, at) = (self.fold.tables.catalog().schema(), self.origin.position);
        let record = |(table, row, it)| {
            (
                Kind::Parent,
                Deleted::row(&schema[table], at, &row).named(it),
            )
        };
        self.file(audience, parents.into_iter().map(record))
    }

    /// Follows a part that has applied, before its conflicts are resolved and its edits recorded.
    pub(super) fn follow_applied(
        &mut self,
        audience: Audience,
        part: &OpenedPart,
        merged: &mut Merged,
    ) -> Result<()> {
        let purpose = &part.terms.purpose;
        merged.is_an_edit = *purpose == WritePurpose::Edit;
        let tables = self.fold.tables;
        (merged.new_keys).extend(tables.keys_left_by(audience, self.origin.position, part));
        if merged.identified.is_none() {
            merged.moves = KeyMoves::for_part(part);
        }
        if !merged.conflicts.is_empty() {
            self.file_basis(audience, part)?;
        }
        if let ([from], [_, ..]) = (purpose.restored(), &part.terms.additions.carried_over[..]) {
            merged.carried_parents = tables.parent_lists(audience, *from)?;
            (merged.carried_parents).truncate(merged.conflicts.len());
        }
        if self.fold.tables.legacy_delete_undone_by(part)?.is_some() {
            self.file_spelled_out(audience, &merged.edits)?;
        }
        match purpose {
            WritePurpose::Undo(undone) => (undone.named.iter())
                .try_for_each(|it| self.filing(audience).spend(undone.position, it))?,
            WritePurpose::Restore(Some(restored)) if audience != Audience::Store => {
                let at = restored.position;
                (self.filing(audience)).file_left_out(at, |it| purpose.names(at, it))?
            }
            WritePurpose::Restore(_) => self.filing(audience).spend_legacy(&merged.edits)?,
            _ => {}
        }
        self.file_missed_deletes(audience, part, merged)
    }

    /// Follows the undo of a delete from before format 7.
    fn file_spelled_out(&mut self, audience: Audience, edits: &[RowEdit]) -> Result<()> {
        self.filing(audience).spend_legacy(edits)?;
        let (schema, at) = (self.fold.tables.catalog().schema(), self.origin.position);
        let back = (edits.iter()).filter_map(|it| Deleted::brought_back(&schema[it.table], at, it));
        self.file(audience, back.map(|it| (Kind::Undone, it)))
    }

    /// Files the keys of a circle's deletes that found no row, if that may have been set aside.
    fn file_missed_deletes(
        &mut self,
        audience: Audience,
        part: &OpenedPart,
        merged: &Merged,
    ) -> Result<()> {
        let is_a_delete = |change: &&RowChange| matches!(change, RowChange::Delete { .. });
        let (fold, schema) = (self.fold, self.fold.tables.catalog().schema());
        if audience == Audience::Store
            || merged.is_a_move
            || !part.changes.iter().any(|it| is_a_delete(&it))
        {
            return Ok(());
        }
        let Ok(part) = verdict(fold.under_this_schema(audience, part))? else {
            return Ok(());
        };
        let key = |it: &RowEdit| Some(Key::primary(&schema[it.table], it.old.as_ref()?));
        let found: BTreeSet<_> = merged.edits.iter().filter_map(key).collect();
        // Only write rules ask for the roles, and a device looks them up only if there are any.
        let has_rules = schema.has_write_rules_at(fold.position);
        let roles = Roles {
            is_admin: has_rules && fold.writer.is_admin,
            is_manager: has_rules && fold.manages(audience)?,
        };
        let mut missed = Vec::new();
        let changes = part.changes.iter().zip(part.identities.changes.iter());
        for (change, named) in changes.filter(|it| is_a_delete(&it.0)) {
            if let Ok((table, row)) = verdict(fold.check_shape(audience, change))?
                && !table.past.is_dropped_at(fold.position)
                && let key = Key::primary(table, &row)
                && !found.contains(&key)
                && !merged.removed_keys.contains(&key)
                && !(merged.identified.is_some() && merged.handed_over.contains(&key))
            {
                let deleted = Deleted::missed(table, fold.position, &row, roles);
                missed.push((Kind::Missed, deleted.named(named.born.map(Identity::of))));
            }
        }
        match !missed.is_empty() && self.has_rows_set_aside(audience)? {
            true => self.file(audience, missed),
            false => Ok(()),
        }
    }

    /// Of the confirmed conflicts, some of which an undecided restore or dismissal may be hiding.
    fn has_rows_set_aside(&self, audience: Audience) -> Result<bool> {
        if self.fold.tables.has_rows_set_aside(audience)? {
            return Ok(true);
        }
        self.fold.note_all_conflicts();
        Ok(self.fold.make_way()? && self.fold.tables.has_rows_set_aside(audience)?)
    }
}
