//! Keeping a restore, an undo or a retry from the rows that have taken its keys since.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};

use super::{dependencies::Assumptions, restore::row_of};
use crate::{
    Born, Identity, Result, Value,
    key::Key,
    schema::{LATEST, OnDelete, ReferenceId, Table},
    state::{
        kept::{Content, Redoing, Unreadable},
        orphans::Parent,
        tables::Tables,
    },
    value::Row,
};

/// Which rows a restore or an undo may change, or give children to.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Onto {
    /// Only those that its changes were made for.
    #[default]
    SameRows,
    /// Whichever have those keys now. This is for a person who knows that a row has only been saved or typed in again.
    PresentRows,
}

impl Onto {
    /// For an option that is off by default.
    pub fn present_rows_if(is_asked_for: bool) -> Self {
        match is_asked_for {
            true => Self::PresentRows,
            false => Self::SameRows,
        }
    }
}

/// A deleted store row that a circle's conflicts list, as the schema would have it now.
pub(super) struct ListedParent<'a> {
    pub(super) table: &'a Table,
    pub(super) row: Row,
    pub(super) identity: Identity,
}

/// Those of one write's conflicts in an audience, and whether all could be converted.
pub(super) fn listed_parents<'a>(
    tables: Tables<'a>,
    audience: Audience,
    position: Position,
) -> Result<(Vec<ListedParent<'a>>, bool)> {
    let (mut listed, mut is_whole) = (Vec::new(), true);
    let basis = tables.basis_of(audience, position)?;
    for list in tables.parent_lists(audience, position)? {
        for parent in serde_json::from_str::<Vec<Parent>>(&list).map_err(|_| Unreadable)? {
            if parent.unverified {
                continue;
            }
            let content = Content {
                audience: Audience::Store,
                position: basis.first_filed_at,
                table: &parent.table,
                columns: &parent.content,
                is_a_whole_row: true,
            };
            let redone = content.redo("insert", tables, Redoing::Drafting)?;
            is_whole &= redone.is_ok();
            let Ok(Some(redo)) = redone else { continue };
            let (table, row) = row_of(tables, Audience::Store, &redo.change);
            let (place, builds_on) = ((Audience::Store, LATEST), &BTreeSet::new());
            let unrecorded =
                || tables.identity_before(place, &redo.change, basis.keys_before, builds_on);
            let identity = parent.identity().map_or_else(unrecorded, Ok)?;
            listed.push(ListedParent {
                table,
                row,
                identity,
            });
        }
    }
    Ok((listed, is_whole))
}

/// Tells whether the rows in view are those that a kept change means.
#[derive(Debug, Clone, Default)]
pub(super) struct OtherRows {
    onto: Onto,
    /// The referenced values of the deleted parents that other rows keep from coming back.
    barred: BTreeSet<Key>,
}

impl OtherRows {
    /// For what the write at `position` has left in these audiences.
    pub(super) fn at(
        tables: Tables<'_>,
        (position, audiences): (Position, &[Audience]),
        onto: Onto,
    ) -> Result<Self> {
        let mut others = Self {
            onto,
            ..Self::default()
        };
        let mut parents = Vec::new();
        for &audience in audiences.iter().filter(|_| onto == Onto::SameRows) {
            parents.extend(listed_parents(tables, audience, position)?.0);
        }
        if onto == Onto::SameRows && !tables.rules_at(position)?.keys_have_holders {
            others.compare_values(tables, (position, audiences), &parents)?;
        }
        // A parent that cannot come back keeps out the deleted rows beneath it.
        loop {
            let (count, mut free) = (parents.len(), Vec::new());
            for parent in parents {
                match others.keep_out(tables, &parent)? {
                    true => others.bar(tables, parent.table, &parent.row),
                    false => free.push(parent),
                }
            }
            parents = free;
            if parents.len() == count {
                return Ok(others);
            }
        }
    }

    /// Before format 8 nothing was recorded of a key's passing. So a different row under a deleted one's key counts as another,
    /// unless the record of the delete shows that it has been undone.
    fn compare_values(
        &mut self,
        tables: Tables<'_>,
        (position, audiences): (Position, &[Audience]),
        parents: &[ListedParent<'_>],
    ) -> Result<()> {
        let mut compare = |table: &Table, row: &Row| -> Result<()> {
            let differs = |it: Row| (table.changeable_columns(LATEST)).any(|id| it[id] != row[id]);
            if tables.row(table, row)?.is_some_and(differs) {
                self.bar(tables, table, row);
                self.barred.insert(Key::primary(table, row));
            }
            Ok(())
        };
        if (tables.records(Audience::Store, position, &(0..1)).next()).is_none() {
            (parents.iter()).try_for_each(|it| compare(it.table, &it.row))?;
        }
        for &audience in BTreeSet::from_iter(audiences.iter().chain([&Audience::Store])) {
            for record in
                tables.unused_records(audience, position, "is_state AND change = 'delete'")
            {
                if let Some((table, row)) = tables.row_of_record(&record?, LATEST)? {
                    compare(table, &row)?;
                }
            }
        }
        Ok(())
    }

    fn bar(&mut self, tables: Tables<'_>, table: &Table, row: &Row) {
        (self.barred).extend(tables.catalog().referenced_values(table.id, row));
    }

    fn keep_out(&self, tables: Tables<'_>, parent: &ListedParent<'_>) -> Result<bool> {
        let ListedParent {
            table,
            row,
            identity,
        } = parent;
        if tables.row(table, row)?.is_some() {
            return self.has_taken(
                tables,
                (Audience::Store, &Key::primary(table, row)),
                identity,
            );
        }
        let mut needed = (self.misled(tables, (table, row), identity)?).into_iter();
        Ok(has_a_taken_value(tables, table, row)?
            || needed.any(|id| tables.catalog().reference(id).on_delete != OnDelete::SetNull))
    }

    /// Whether a deleted parent is to stay out, although no row has its primary key.
    pub(super) fn leaves_out(&self, tables: Tables<'_>, table: &Table, row: &Row) -> Result<bool> {
        let mut values = tables.catalog().referenced_values(table.id, row);
        Ok(values.any(|it| self.barred.contains(&it))
            || self.onto == Onto::PresentRows
                && tables.row(table, row)?.is_none()
                && has_a_taken_value(tables, table, row)?)
    }

    /// Whether the row that has this primary key is another than the one meant, and that matters.
    pub(super) fn has_taken(
        &self,
        tables: Tables<'_>,
        (audience, key): (Audience, &Key),
        meant: &Identity,
    ) -> Result<bool> {
        Ok(self.onto == Onto::SameRows
            && (self.barred.contains(key) || is_another_row(tables, (audience, key), meant)?))
    }

    /// The row's references that cannot lead to the parents which it means, where that matters.
    pub(super) fn misled(
        &self,
        tables: Tables<'_>,
        row: (&Table, &Row),
        meant: &Identity,
    ) -> Result<Vec<ReferenceId>> {
        match self.onto {
            Onto::SameRows => misled(tables, row, meant, &self.barred),
            Onto::PresentRows => Ok(Vec::new()),
        }
    }

    /// Nulls those of them that it can do without, as the fold would. Returns whether any other is left.
    pub(super) fn cut_off(
        &self,
        tables: Tables<'_>,
        (table, row): (&Table, &mut Row),
        meant: &Identity,
        assumptions: &mut Assumptions,
    ) -> Result<bool> {
        let mut lacks_a_parent = false;
        for id in self.misled(tables, (table, row), meant)? {
            let reference = tables.catalog().reference(id);
            // One that a migration has pointed at another key may well have its parent, and must not lose it unseen.
            if reference.on_delete != OnDelete::SetNull || !meant.knows(reference) {
                lacks_a_parent = true;
            } else if let Some((audience, values)) =
                table.audience_of(row).zip(reference.values(row))
            {
                assumptions.add_missing_parent(audience, &Key::referenced(reference, &values));
                (reference.columns.iter()).for_each(|&id| row[id] = Value::Null);
            }
        }
        Ok(lacks_a_parent)
    }

    /// The keys by which a change goes onto another row or parent than it was made for, each with that row.
    pub(super) fn redirections(
        &self,
        tables: Tables<'_>,
        (table, row): (&Table, &Row),
        meant: &Identity,
    ) -> Result<Vec<(Key, Born)>> {
        let audience = table.audience_of(row);
        let Some(audience) = audience.filter(|_| self.onto == Onto::PresentRows) else {
            return Ok(Vec::new());
        };
        let (key, mut keys) = (Key::primary(table, row), Vec::new());
        if tables.row(table, row)?.is_some() && is_another_row(tables, (audience, &key), meant)? {
            keys.push((audience, key));
        }
        for id in misled(tables, (table, row), meant, &self.barred)? {
            let reference = tables.catalog().reference(id);
            let parent = reference
                .values(row)
                .map(|it| Key::referenced(reference, &it));
            keys.extend(reference.parent_audience(row, audience).zip(parent));
        }
        let named = |(home, key)| tables.born(home, &key).map(|born| (key, born));
        keys.into_iter().map(named).collect()
    }
}

fn is_another_row(
    tables: Tables<'_>,
    (audience, key): (Audience, &Key),
    meant: &Identity,
) -> Result<bool> {
    (meant.born).map_or(Ok(false), |born| {
        Ok(!tables.names(audience, key)?.any(|it| it == born))
    })
}

fn has_a_taken_value(tables: Tables<'_>, table: &Table, row: &Row) -> Result<bool> {
    for key in tables.catalog().referenced_keys(table.id) {
        if let Some(values) = key.values(row)
            && let Some(&id) =
                (key.references.iter()).find(|&&id| tables.catalog().reference(id).holds_at(LATEST))
            && tables.has_parent(id, &values)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Only the references count for which a parent is named.
fn misled(
    tables: Tables<'_>,
    (table, row): (&Table, &Row),
    meant: &Identity,
    barred: &BTreeSet<Key>,
) -> Result<Vec<ReferenceId>> {
    let mut misled = Vec::new();
    for (id, reference) in table.references_with_ids() {
        if reference.holds_at(LATEST)
            && let Some(named) = meant.parent(table, reference, LATEST)
            && let Some(values) = reference.values(row)
            && let Some(home) =
                (table.audience_of(row)).and_then(|it| reference.parent_audience(row, it))
            && let parent = Key::referenced(reference, &values)
            && (barred.contains(&parent)
                || !tables.names(home, &parent)?.any(|it| it == named)
                    && tables.has_parent(id, &values)?)
        {
            misled.push(id);
        }
    }
    Ok(misled)
}
