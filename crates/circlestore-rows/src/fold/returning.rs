//! Giving a circle back what a delete in the store took from it, when that delete is undone.
//!
//! The undo's author may be an outsider, so her write cannot say it. Like following a delete, it is a step that each reader takes
//! for each circle, under no write rule. It cannot fail: a row that cannot come back stays a conflict, and a reference that cannot be
//! set stays on record.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position, WriteId};

use super::{
    Fold, FoldInput, Undo,
    confirmed::Confirmed,
    merge::{Merged, RowMerge},
    permission::Source,
    reach::Reach,
    undo::Effect,
    undone::Reversed,
    verdict,
};
use crate::{
    Loss, OpenedPart, Read, Result, WritePurpose,
    key::Key,
    state::{
        conflicts::{self, Origin},
        deleted_parents::parent_keys,
        deletions::{self, ALL},
        kept::{Kept, Redoing},
        reference_history::{HistoryPage, ReferenceHistory},
    },
};

/// A row that was set aside, and may come back.
struct Candidate {
    ordinal: u32,
    insert: Reversed,
    /// The values that it references.
    needs: Vec<Key>,
    /// Those by which it can be referenced.
    gives: Vec<Key>,
}

/// A delete's conflicts in one circle, once some of their rows are back.
struct ReturnedRows {
    position: Position,
    /// Their ordinals.
    back: BTreeSet<u32>,
    /// The others, but for those that a write of the circle has deleted meanwhile.
    left: Vec<Kept>,
}

/// Stands for the changes that no part has. It is no edit, so none of its inserts is merged into another row.
fn no_part() -> OpenedPart {
    let mut part = OpenedPart::default();
    part.terms.purpose = WritePurpose::Restore(None);
    part
}

impl Fold<'_> {
    /// The delete that circles are to get their rows back from, now that the write's store part has been `merged`.
    pub(super) fn delete_undone_by(
        &self,
        write: &FoldInput<'_>,
        merged: &Merged,
    ) -> Result<Option<Origin>> {
        let [(Audience::Store, Some(part))] = write.parts[..] else {
            return Ok(None);
        };
        let WritePurpose::Undo(undone) = &part.terms.purpose else {
            return Ok(None);
        };
        // Other conflicts could then be at its position. An earlier delete has not recorded which rows the parents were.
        if write.is_spanning()
            || merged.births.is_empty()
            || !merged.deaths.is_empty()
            || !self.tables.rules_at(undone.position)?.circles_follow_undos
        {
            return Ok(None);
        }
        let first = (self
            .tables
            .records(Audience::Store, undone.position, &(0..1)))
        .next();
        Ok(first.transpose()?.map(|it| it.origin))
    }

    /// The shown circles in which the delete has set rows aside or nulled references.
    fn circles_bereft_by(&self, delete: Origin) -> Result<BTreeSet<Audience>> {
        // An undecided restore or dismissal may be hiding some.
        self.note_all_conflicts();
        self.make_way()?;
        deletions::circles_reached_by(self.tables.connection(), delete.write)
    }

    /// Inserts the rows that the delete has set aside. `follow` records each step before the next is tried.
    fn return_rows(
        &self,
        circle: Audience,
        delete: Origin,
        mut follow: impl FnMut(Merged) -> Result<()>,
    ) -> Result<Option<ReturnedRows>> {
        let Some(position) =
            conflicts::position_of_set_aside(self.tables.connection(), circle, delete)?
        else {
            return Ok(None);
        };
        self.note_conflicts(circle, position);
        self.make_way()?;
        let mut left = self.tables.kept(circle, position, &ALL)?;
        let deleted = self.tables.deleted_since(circle, position, self.position)?;
        left.retain(|it| !deleted.contains(&it.ordinal));
        let Some(candidates) = self.candidates(&left)? else {
            return Ok(None);
        };

        // All at once is quicker, and the only way for rows that reference each other.
        let mut back = BTreeSet::new();
        if let Some(merged) = self.put_back(circle, candidates.iter().map(|it| &it.insert))? {
            back.extend(candidates.iter().map(|it| it.ordinal));
            follow(merged)?;
        }
        // Otherwise each is tried by itself, and again whenever one of its parents has come back.
        let mut due = Vec::from_iter(candidates.iter().rev());
        let mut waiting = BTreeMap::<&Key, BTreeMap<u32, &Candidate>>::new();
        while let Some(it) = due.pop() {
            if back.contains(&it.ordinal) {
                continue;
            } else if let Some(merged) = self.put_back(circle, [&it.insert].into_iter())? {
                follow(merged)?;
                back.insert(it.ordinal);
                let children = it.gives.iter().filter_map(|value| waiting.remove(value));
                due.extend(children.flat_map(BTreeMap::into_values));
            } else {
                (it.needs.iter())
                    .for_each(|value| _ = waiting.entry(value).or_default().insert(it.ordinal, it));
            }
        }
        left.retain(|it| !back.contains(&it.ordinal));
        Ok((!back.is_empty()).then_some(ReturnedRows {
            position,
            back,
            left,
        }))
    }

    /// `None` unless each conflict is a row that fits the schema. A write's conflicts are resolved together, and no other
    /// could be filed again.
    fn candidates(&self, conflicts: &[Kept]) -> Result<Option<Vec<Candidate>>> {
        let (tables, now) = (self.tables, self.position);
        let (by, mut candidates) = (Redoing::Folding(now, tables.format_at(now)?), Vec::new());
        for conflict in conflicts {
            let (true, Ok(redo)) = (conflict.is_set_aside(), conflict.redo(tables, by)?) else {
                return Ok(None);
            };
            // Its table may have been dropped.
            let Some(change) = redo.map(|it| it.change) else {
                continue;
            };
            let Some((table, row)) = tables.row_changed_by(conflict.audience, now, &change) else {
                return Ok(None);
            };
            candidates.push(Candidate {
                ordinal: conflict.ordinal,
                needs: parent_keys(table, &row, now).collect(),
                gives: tables.catalog().referenced_values(table.id, &row).collect(),
                insert: Reversed {
                    identity: conflict.identity(tables, (now, &change), &BTreeSet::new())?,
                    change,
                    source: Source::KeptRow,
                    read: Read::new(),
                },
            });
        }
        Ok(Some(candidates))
    }

    /// Sets the references that the delete has nulled. `follow` is given each record's ordinal, and what it has done.
    fn return_references(
        &self,
        circle: Audience,
        delete: Origin,
        mut follow: impl FnMut(u32, Merged) -> Result<()>,
    ) -> Result<()> {
        self.note_conflicts(circle, delete.position);
        self.make_way()?;
        for record in self
            .tables
            .unused_records(circle, delete.position, "change = 'update'")
        {
            let record = record?;
            // An undecided write to the row must be off before the row is read.
            if let Some((table, like)) = self.tables.row_of_record(&record, self.position)? {
                self.note_row(&Key::primary(table, &like));
                self.make_way()?;
            }
            if let Ok(Some(update)) = verdict(self.reversed(&record))?
                && let Some(merged) = self.put_back(circle, [&update].into_iter())?
            {
                follow(record.ordinal, merged)?;
            }
        }
        Ok(())
    }

    /// Writes these changes if they hold just as they are: every row and every parent is the one that they mean.
    fn put_back<'r>(
        &self,
        circle: Audience,
        changes: impl Iterator<Item = &'r Reversed> + Clone,
    ) -> Result<Option<Merged>> {
        let part = no_part();
        let merge = |reach: &Reach| {
            let mut merge = RowMerge::new(*self, circle, &part, reach)?;
            for it in changes.clone() {
                merge.apply((&it.change, &it.identity), Source::Deleter, &it.read)?;
            }
            merge.settle_references(&[])?;
            if merge.has_nulled || !merge.conflicts.is_empty() {
                return Err(Loss::ParentMissing.because("a row that it needs is still gone"));
            }
            self.finish(merge, &part)
        };
        Ok(verdict(self.write_merged(circle, &part, merge))?.ok())
    }

    /// Shows the step for an undecided undo. The rows that stay are left among the delete's own conflicts.
    pub(super) fn show_return(
        &self,
        write: WriteId,
        delete: Origin,
        undo: &mut Undo,
    ) -> Result<()> {
        // Confirming in place would add no page to the reference history.
        undo.forgo_confirming_in_place();
        let part = no_part();
        for circle in self.circles_bereft_by(delete)? {
            let show = |undo: &mut Undo, merged| -> Result<()> {
                undo.push(self.effect_of(write, circle, &part, merged)?);
                Ok(())
            };
            if let Some(ReturnedRows { position, back, .. }) =
                self.return_rows(circle, delete, |it| show(undo, it))?
            {
                let mut effect = Effect::new(self, circle, &part, Merged::default(), Vec::new());
                effect.resolved.push((
                    position,
                    self.tables.take_some_conflicts(circle, position, &back)?,
                ));
                undo.push(effect);
            }
            self.return_references(circle, delete, |ordinal, merged| {
                undo.mark_records(self.tables, circle, delete.position, ordinal..ordinal + 1)?;
                show(undo, merged)
            })?;
        }
        Ok(())
    }
}

impl Confirmed<'_> {
    /// Takes the step in every shown circle, and tells of it in the reference history for those that are folded later.
    pub(super) fn return_to_circles(&mut self, delete: Origin) -> Result<()> {
        let page = HistoryPage::Undone {
            by: (self.origin.write, self.origin.author),
            delete: (delete.position, delete.write, delete.author),
        };
        ReferenceHistory(self.fold.tables.connection())
            .append_all(self.origin.position, [page].into_iter())?;
        (self.fold.circles_bereft_by(delete)?.into_iter()).try_for_each(|circle| {
            (self.return_to(circle, delete)).map_err(|it| it.in_audience(circle))
        })
    }

    /// Takes it in one circle.
    pub(super) fn return_to(&mut self, circle: Audience, delete: Origin) -> Result<()> {
        // A circle that is replayed does not know who the undo's writer was.
        let fold = Fold {
            writer: super::Writer::NOBODY,
            ..self.fold
        };
        if let Some(rows) =
            fold.return_rows(circle, delete, |it| self.record(circle, it).map(drop))?
        {
            self.settle_conflicts(circle, delete, rows)?;
        }
        fold.return_references(circle, delete, |ordinal, merged| {
            self.filing(circle)
                .spend(delete.position, &(ordinal..ordinal + 1))?;
            self.record(circle, merged).map(drop)
        })
    }

    /// Resolves the delete's conflicts, and files those that are left again. A delta checkpoint can tell only of whole
    /// positions. They keep the delete's id, by which members and later undos find them.
    fn settle_conflicts(
        &mut self,
        circle: Audience,
        delete: Origin,
        rows: ReturnedRows,
    ) -> Result<()> {
        let (tables, undo) = (self.fold.tables, self.origin);
        let mut again = Merged::default();
        for conflict in rows.left {
            again
                .conflicts
                .extend(conflict.carried_to(tables, undo.position)?);
        }
        // A list has the names and the values of its own position.
        if tables
            .catalog()
            .schema()
            .migrations_between(rows.position, undo.position)
            .is_empty()
        {
            again.carried_parents = tables.parent_lists(circle, rows.position)?;
        }
        self.filing(circle)
            .file_left_out(rows.position, |_| false)?;
        self.resolve(circle, &[rows.position])?;
        self.origin = Origin {
            position: undo.position,
            ..delete
        };
        let recorded = self.record(circle, again);
        self.origin = undo;
        recorded.map(drop)
    }
}
