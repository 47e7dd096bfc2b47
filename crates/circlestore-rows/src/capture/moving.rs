//! Moving a row and its descendants to another audience.
//!
//! The audience is part of every key, so a move is a strict delete on one side and an insert on the
//! other, in one spanning write. Being strict, it loses to any change that its author had not seen,
//! another move included.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Audience;

use super::{Draft, arrivals::Arrivals, cascades::children};
use crate::{
    Error, Result, Value, WritePurpose,
    key::Key,
    schema::{OnDelete, ReferenceId, ReferenceKind, Table, TableId},
    state::{edit::RowEdit, tables::Tables},
    value::Row,
};

struct RowMove<'a> {
    tables: Tables<'a>,
    from: Audience,
    to: Audience,
    /// The rows that leave, as they are.
    moved: BTreeMap<Key, (TableId, Row)>,
    /// The rows that stay where they are, and go on referencing one that leaves.
    following: BTreeMap<Key, (TableId, Row)>,
}

/// A write that moves the row of `table` in `from` whose primary key, without the audience, is
/// `key`.
pub(crate) fn draft_move(
    tables: Tables<'_>,
    table: &str,
    key: &[Value],
    from: Audience,
    to: Audience,
) -> Result<Draft> {
    let refuse = |why| Error::CannotMove {
        table: table.to_owned(),
        why,
    };
    let table = tables
        .catalog()
        .schema()
        .table_named(table)
        .ok_or_else(|| refuse("there is no such table"))?;
    if table.audience.is_none() || !table.can_hold(to) {
        return Err(refuse(NO_PLACE));
    }
    let mut like = tables.catalog().blank_row(table, from);
    table
        .sent_key()
        .zip(key)
        .for_each(|(id, value)| like[id] = value.clone());
    let row = tables
        .row(table, &like)?
        .filter(|_| key.len() == table.sent_key().count());
    let row = row.ok_or_else(|| refuse("that audience has no row with this key"))?;
    if from == to {
        return Err(refuse("it is in that audience already"));
    }
    let mut moving = RowMove {
        tables,
        from,
        to,
        moved: BTreeMap::new(),
        following: BTreeMap::new(),
    };
    moving.gather(table, row)?;
    moving.require_parents()?;
    let edits = moving.edits();
    // Before format 6 the fold would merge such a row into the other, in a table that merges inserts.
    for edit in &edits {
        let table = &tables.catalog().schema()[edit.table];
        if let (None, Some(row)) = (&edit.old, &edit.new)
            && tables.row(table, row)?.is_some()
        {
            let taken = format!("{} already has a row with this key", table.name);
            return Err(crate::Loss::DuplicateKey.because(taken));
        }
    }
    let mut draft = Draft::new(tables, edits, &Arrivals::default(), true)?;
    draft
        .parts
        .values_mut()
        .for_each(|part| part.terms.purpose = WritePurpose::Move);
    Ok(draft)
}

const NO_PLACE: &str = "the table cannot hold rows of that audience";

impl<'a> RowMove<'a> {
    fn gather(&mut self, table: &'a Table, row: Row) -> Result<()> {
        let (catalog, mut leaving) = (self.tables.catalog(), vec![(table, row)]);
        while let Some((table, row)) = leaving.pop() {
            if self
                .moved
                .insert(Key::primary(table, &row), (table.id, row.clone()))
                .is_some()
            {
                continue;
            }
            for (id, child) in children(self.tables, table, &row, self.from)? {
                let (reference, table) = (catalog.reference(id), &catalog.schema()[id.child]);
                match (reference.on_delete, reference.kind) {
                    (OnDelete::Cascade | OnDelete::Restrict, _) if table.can_hold(self.to) => {
                        leaving.push((table, child))
                    }
                    (_, ReferenceKind::ByValue(_)) if self.to == Audience::Store => {
                        self.follow(id, child)?
                    }
                    (OnDelete::SetNull, _) => {}
                    _ => {
                        return Err(Error::CannotMove {
                            table: table.name.clone(),
                            why: NO_PLACE,
                        });
                    }
                }
            }
            children(self.tables, table, &row, self.to)?
                .into_iter()
                .try_for_each(|(id, child)| self.follow(id, child))?;
        }
        Ok(())
    }

    fn follow(&mut self, id: ReferenceId, child: Row) -> Result<()> {
        let table = &self.tables.catalog().schema()[id.child];
        match table.references[id.index].kind {
            ReferenceKind::ByValue(column) if table.columns[column].immutable => {
                Err(Error::KeyIsImmutable {
                    table: table.name.clone(),
                    column: table.columns[column].name.clone(),
                })
            }
            _ => {
                self.following
                    .insert(Key::primary(table, &child), (id.child, child));
                Ok(())
            }
        }
    }

    /// The values by which the rows that leave can be referenced.
    fn moved_values(&self) -> BTreeSet<Key> {
        let (catalog, rows) = (self.tables.catalog(), self.moved.values());
        rows.flat_map(|(table, row)| catalog.referenced_values(*table, row))
            .collect()
    }

    /// A reference that includes the audience column changes with it. Unless its parent moves too, it would name
    /// whichever row has that key in the new audience.
    fn require_parents(&self) -> Result<()> {
        let (catalog, moved) = (self.tables.catalog(), self.moved_values());
        for (table, row) in self.moved.values() {
            let table = &catalog.schema()[*table];
            for (id, reference) in table.references_with_ids() {
                if reference.dropped.is_none()
                    && (table.audience).is_some_and(|it| reference.columns.contains(&it.column))
                    && let Some(values) = reference.values(row)
                    && !moved.contains(&Key::referenced(reference, &values))
                {
                    let reference = catalog.describe_reference(id);
                    return Err(crate::Loss::ParentMissing
                        .because(format!("{reference}, which stays behind")));
                }
            }
        }
        Ok(())
    }

    fn edits(self) -> Vec<RowEdit> {
        let (catalog, to) = (self.tables.catalog(), Value::from(self.to.to_string()));
        let moved = self.moved_values();
        let repointed = |table: TableId, row: &Row| {
            let mut new = row.clone();
            for reference in &catalog.schema()[table].references {
                if let (ReferenceKind::ByValue(column), Some(values)) =
                    (reference.kind, reference.values(row))
                    && reference.dropped.is_none()
                    && moved.contains(&Key::referenced(reference, &values))
                {
                    new[column] = to.clone();
                }
            }
            new
        };
        let mut edits = Vec::new();
        for (_, (table, row)) in self
            .following
            .into_iter()
            .filter(|(key, _)| !self.moved.contains_key(key))
        {
            edits.push(RowEdit {
                table,
                new: Some(repointed(table, &row)),
                old: Some(row),
            });
        }
        for (table, row) in self.moved.into_values() {
            let mut new = repointed(table, &row);
            catalog.schema()[table]
                .audience
                .iter()
                .for_each(|audience| new[audience.column] = to.clone());
            edits.extend([
                RowEdit {
                    table,
                    old: Some(row),
                    new: None,
                },
                RowEdit {
                    table,
                    old: None,
                    new: Some(new),
                },
            ]);
        }
        edits
    }
}
