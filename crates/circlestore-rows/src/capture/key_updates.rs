//! Updating the primary key of a row that other devices may have.
//!
//! Readers know a row by its key, so they are sent a delete and an insert, along with whatever the
//! ON UPDATE actions did to its children. The write is strict. Otherwise the insert would put back values
//! that another device has changed meanwhile, and the delete would take a new child with it.
//!
//! A value that circles may reference cannot change: its writer could not update the children that she
//! cannot see.

use circlestore_protocol::Audience;

use super::departures::Departure;
use crate::{
    Error, Loss, Result, Value,
    schema::{
        Column, ColumnId, OnUpdate, Reference, ReferenceId, ReferenceKind, Table, TableId, quote,
    },
    state::{catalog::Catalog, edit::RowEdit, tables::Tables},
    value::Row,
};

/// A row before and after an UPDATE of its primary key. Only their immutable columns and references are filled in.
#[derive(Clone)]
pub(super) struct KeyUpdate {
    pub(super) table: TableId,
    pub(super) old: Row,
    pub(super) new: Row,
}

impl KeyUpdate {
    /// The references to the row whose values have changed.
    pub(super) fn references<'a>(
        &'a self,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = (ReferenceId, &'a Reference)> {
        let ids = catalog.schema()[self.table].referenced_by.iter();
        let references = ids.map(|&id| (id, catalog.reference(id)));
        references
            .filter(|(_, it)| it.dropped.is_none() && self.changed_among(columns_of(it)).is_some())
    }

    fn changed_among(&self, columns: impl IntoIterator<Item = ColumnId>) -> Option<ColumnId> {
        columns.into_iter().find(|&id| self.old[id] != self.new[id])
    }

    /// The rows of the same audience that still reference the old key.
    pub(super) fn children(&self, tables: Tables<'_>, id: ReferenceId) -> Result<Vec<Row>> {
        match tables.catalog().schema()[self.table].audience_of(&self.old) {
            Some(home) => tables.children(
                id,
                &values_of(tables.catalog().reference(id), &self.old),
                home,
            ),
            None => Ok(Vec::new()),
        }
    }

    /// What the reference's action gives a child's columns. `None` if it has no action, or gives them their defaults.
    pub(super) fn values_for_children(&self, reference: &Reference) -> Option<Vec<Value>> {
        match reference.on_update {
            OnUpdate::Cascade => Some(values_of(reference, &self.new)),
            OnUpdate::SetNull => Some(vec![Value::Null; reference.columns.len()]),
            OnUpdate::Restrict | OnUpdate::SetDefault => None,
        }
    }

    /// The statement that runs the reference's action on one child, and the values that it takes before
    /// that child's primary key.
    pub(super) fn action(
        &self,
        catalog: &Catalog,
        id: ReferenceId,
    ) -> Option<(String, Vec<Value>)> {
        let (reference, statements) = (catalog.reference(id), catalog.statements(id.child));
        let columns = &reference.columns;
        match reference.on_update {
            OnUpdate::Restrict | OnUpdate::Cascade | OnUpdate::SetNull => Some((
                statements.update(columns),
                self.values_for_children(reference)?,
            )),
            OnUpdate::SetDefault => {
                let columns = columns
                    .iter()
                    .map(|&column| &catalog.schema()[id.child].columns[column]);
                let default = |it: &Column| {
                    format!(
                        "{} = ({})",
                        quote(&it.name),
                        it.default.as_deref().unwrap_or("NULL")
                    )
                };
                let assignments: Vec<_> = columns.map(default).collect();
                Some((statements.update_with(&assignments.join(", ")), Vec::new()))
            }
        }
    }

    /// Readers would run the delete action on a child that still has the old key. `tables` are as the
    /// write's statements have left them.
    pub(super) fn refuse_children_left(&self, tables: Tables<'_>) -> Result<()> {
        for (id, reference) in self.references(tables.catalog()) {
            if !tables.has_parent(id, &values_of(reference, &self.old))?
                && !self.children(tables, id)?.is_empty()
            {
                let reference = tables.catalog().describe_reference(id);
                return Err(Loss::RowStillReferenced
                    .because(format!("{reference}, whose key this write updates")));
            }
        }
        Ok(())
    }

    /// A column that it changes and may not.
    fn fixed_column(&self, catalog: &Catalog) -> Option<ColumnId> {
        let table = &catalog.schema()[self.table];
        let is_in_the_store = table.audience_of(&self.old) == Some(Audience::Store);
        let references = self.references(catalog).map(|(_, it)| it);
        let from_circles =
            references.filter(|it| is_in_the_store && it.kind != ReferenceKind::SameAudience);
        let own = table
            .audience
            .map(|it| it.column)
            .into_iter()
            .chain(table.hidden_key());
        self.changed_among(own.chain(from_circles.flat_map(columns_of)))
    }
}

fn columns_of(reference: &Reference) -> impl Iterator<Item = ColumnId> {
    reference.parent_columns.iter().map(|it| it.column)
}

fn values_of(reference: &Reference, parent: &Row) -> Vec<Value> {
    columns_of(reference).map(|id| parent[id].clone()).collect()
}

/// Refuses an edit that changes what may not change, and returns whether it makes its write strict.
/// A row that this write inserted is free: no other device has seen it.
pub(super) fn check_edit(
    catalog: &Catalog,
    edit: &RowEdit,
    departure: Option<&Departure>,
) -> Result<bool> {
    let (table, Some(old)) = (&catalog.schema()[edit.table], &edit.old) else {
        return Ok(false);
    };
    let update = match departure {
        Some(Departure::Rekeyed(update)) => Some(update),
        _ => None,
    };
    let changed_in_place = edit.new.as_ref().and_then(|new| {
        (0..old.len()).find(|&id| table.columns[id].immutable && old[id] != new[id])
    });
    match changed_in_place.or_else(|| update.as_ref()?.fixed_column(catalog)) {
        Some(column) => Err(immutable(table, column)),
        None => Ok(update.is_some()),
    }
}

fn immutable(table: &Table, column: ColumnId) -> Error {
    Error::KeyIsImmutable {
        table: table.name.clone(),
        column: table.columns[column].name.clone(),
    }
}
