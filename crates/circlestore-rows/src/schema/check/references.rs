//! A row references only its own audience or the store, and by a whole key.

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use sqlite3_parser::ast::RefAct;

use crate::schema::{
    ColumnId, KeyColumn, LATEST, OnDelete, Reference, ReferenceId, ReferenceKind, Schema, Table,
    draft::{DeclaredSchema, ForeignKey},
    problem::Problem,
    report::ProblemReport,
};

/// A reference whose two ends are sound. What its delete action may be is for [`super::actions`].
pub(in crate::schema) struct CheckedReference {
    pub at: usize,
    /// Indexes in [`DeclaredSchema::tables`].
    pub child: usize,
    pub parent: usize,
    pub action: RefAct,
    pub reference: Reference,
}

/// Resolves every foreign key, records it in both its tables, and returns those that still hold.
/// `before` is the schema being migrated.
pub(in crate::schema) fn resolve(
    draft: &mut DeclaredSchema,
    before: &Schema,
    report: &mut ProblemReport,
) -> Vec<CheckedReference> {
    let mut links = Vec::new();
    for (child, declared) in draft.tables.iter().enumerate() {
        let older = before
            .table(declared.table.id)
            .map_or(&[][..], |table| &table.references);
        for (index, key) in declared.foreign_keys.iter().enumerate() {
            let older = older.get(index);
            let resolved = match older.zip(dropped_at(&declared.table, key)) {
                Some((older, dropped)) => ended_link(draft, child, key, older, dropped),
                None => {
                    link(draft, child, key, before).and_then(|link| keep_key(draft, link, older))
                }
            };
            match resolved {
                Ok(link) => links.push(link),
                Err(problem) => report.add_in(
                    key.at,
                    &declared.table,
                    subject(&declared.table, &key.columns),
                    problem,
                ),
            }
        }
    }
    for link in &links {
        let child = &mut draft.tables[link.child].table;
        let id = ReferenceId {
            child: child.id,
            index: child.references.len(),
        };
        child.references.push(link.reference.clone());
        let is_fixing = link.reference.fixes_at(child, LATEST);
        let parent = &mut draft.tables[link.parent].table;
        parent.referenced_by.push(id);
        let columns = link.reference.parent_columns.iter();
        for key in columns.filter(|_| is_fixing) {
            parent.columns[key.column].immutable = true;
        }
    }
    // Those that have been dropped were checked against every link that held at the same time.
    links.retain(|link| link.reference.dropped.is_none());
    links
}

fn dropped_at(child: &Table, key: &ForeignKey) -> Option<Position> {
    let columns = key.columns.iter().map(|&id| child.columns[id].past.dropped);
    columns
        .chain([child.past.dropped, key.ended])
        .flatten()
        .min()
}

/// A reference that has been dropped stays as it was, whatever has become of the names in it.
fn ended_link(
    draft: &DeclaredSchema,
    child: usize,
    key: &ForeignKey,
    older: &Reference,
    dropped: Position,
) -> Result<CheckedReference, Problem> {
    let parent = &draft.tables[usize::from(older.parent.0)].table;
    // A circle that is replayed looks its older rows' parents up in the store as it is today.
    let is_looked_up =
        draft.tables[child].is_in_circles() && older.kind != ReferenceKind::SameAudience;
    let mut columns = older
        .parent_columns
        .iter()
        .map(|key| &parent.columns[key.column]);
    if let Some(column) = columns.find(|it| is_looked_up && it.past.dropped.is_some()) {
        return Err(Problem::UndroppableColumn {
            column: column.name_at(Position(draft.position.0 - 1)).into(),
            obstacle: "circles' rows have referenced it",
        });
    }
    Ok(CheckedReference {
        at: key.at,
        child,
        parent: usize::from(parent.id.0),
        action: key.on_delete,
        reference: Reference {
            dropped: Some(dropped),
            ..older.clone()
        },
    })
}

/// The reference history knows a referenced value by the key's columns in their order, so another
/// key cannot stand in.
fn keep_key(
    draft: &DeclaredSchema,
    link: CheckedReference,
    older: Option<&Reference>,
) -> Result<CheckedReference, Problem> {
    match older.is_none_or(|older| older.parent_columns == link.reference.parent_columns) {
        true => Ok(link),
        false => Err(Problem::NoSuchParentKey(
            draft.tables[link.parent].table.name.clone(),
        )),
    }
}

/// The column by which an error names a reference.
pub(in crate::schema) fn subject(table: &Table, columns: &[ColumnId]) -> Option<ColumnId> {
    columns
        .iter()
        .copied()
        .min_by_key(|&column| table.is_audience_column(column))
}

fn link(
    draft: &DeclaredSchema,
    child_index: usize,
    key: &ForeignKey,
    before: &Schema,
) -> Result<CheckedReference, Problem> {
    let parent_index = draft
        .position_of(&key.parent)
        .ok_or_else(|| Problem::UnknownParent(key.parent.clone()))?;
    let (child, parent) = (
        &draft.tables[child_index].table,
        &draft.tables[parent_index].table,
    );
    let dropped = dropped_at(child, key);
    if let Some(position) = parent
        .past
        .dropped
        .filter(|position| dropped.is_none_or(|own| own > *position))
    {
        return Err(Problem::ReferencesDropped(parent.name_at(position).into()));
    }
    let no_such_key = || Problem::NoSuchParentKey(parent.name.clone());
    let named: Vec<ColumnId> = match &key.parent_columns {
        Some(names) => names
            .iter()
            .map(|name| parent.column_named(name))
            .collect::<Option<_>>()
            .ok_or_else(no_such_key)?,
        None => parent.primary_key.iter().map(|key| key.column).collect(),
    };
    let paired_with = |parent_column: ColumnId| {
        let index = named.iter().position(|&column| column == parent_column)?;
        (named.len() == key.columns.len()).then(|| key.columns[index])
    };

    let kind = kind(child, parent, paired_with)?;
    if key.columns.iter().collect::<BTreeSet<_>>().len() < key.columns.len() {
        return Err(Problem::RepeatedKeyColumn);
    }
    let parent_columns = match key.parent_columns {
        Some(_) => key_over(parent, &named).ok_or_else(no_such_key)?,
        None => parent.primary_key.clone(),
    };
    let columns: Option<Vec<_>> = parent_columns
        .iter()
        .map(|key| paired_with(key.column))
        .collect();
    let columns = columns
        .filter(|columns| !columns.is_empty())
        .ok_or_else(no_such_key)?;
    for (&column, key) in columns.iter().zip(&parent_columns) {
        check_pair((child, column), (parent, key.column), before)?;
    }
    let on_delete = match key.on_delete {
        RefAct::Cascade => OnDelete::Cascade,
        RefAct::SetNull => OnDelete::SetNull,
        RefAct::Restrict | RefAct::NoAction | RefAct::SetDefault => OnDelete::Restrict,
    };
    let reference = Reference {
        columns,
        parent: parent.id,
        parent_columns,
        on_delete,
        sets_default: key.on_delete == RefAct::SetDefault,
        on_update: key.on_update,
        kind,
        since: key.since,
        dropped,
    };
    Ok(CheckedReference {
        at: key.at,
        child: child_index,
        parent: parent_index,
        action: key.on_delete,
        reference,
    })
}

/// Where the parent is follows from which column of the child stands against the parent's audience
/// column.
fn kind(
    child: &Table,
    parent: &Table,
    paired_with: impl Fn(ColumnId) -> Option<ColumnId>,
) -> Result<ReferenceKind, Problem> {
    let Some(theirs) = parent.audience else {
        return Ok(if child.audience.is_some() {
            ReferenceKind::Crossing
        } else {
            ReferenceKind::SameAudience
        });
    };
    match (paired_with(theirs.column), child.audience) {
        (Some(column), Some(own)) if column == own.column => Ok(ReferenceKind::SameAudience),
        (Some(column), _) if theirs.allows_store => Ok(ReferenceKind::ByValue(column)),
        (_, None) => Err(Problem::StoreReferencesCircle {
            parent: parent.name.clone(),
        }),
        (_, Some(own)) => Err(Problem::ReferenceAcrossCircles {
            parent: parent.name.clone(),
            audience: child.columns[own.column].name.clone(),
        }),
    }
}

/// The key over exactly these columns. As in SQLite, it must compare each by the column's own
/// collation.
fn key_over(parent: &Table, columns: &[ColumnId]) -> Option<Vec<KeyColumn>> {
    let with_collation = |&column: &ColumnId| KeyColumn {
        column,
        collation: parent.columns[column].collation,
    };
    let wanted: BTreeSet<_> = columns.iter().map(with_collation).collect();
    let uniques = parent
        .uniques
        .iter()
        .filter(|unique| unique.plain)
        .map(|unique| &unique.columns);
    let mut keys = [&parent.primary_key].into_iter().chain(uniques);
    keys.find(|key| {
        key.len() == wanted.len()
            && key.len() == columns.len()
            && wanted.iter().all(|term| key.contains(term))
    })
    .cloned()
}

fn check_pair(
    (child, child_column): (&Table, ColumnId),
    (parent, parent_column): (&Table, ColumnId),
    before: &Schema,
) -> Result<(), Problem> {
    let (ours, theirs) = (&child.columns[child_column], &parent.columns[parent_column]);
    let older = before
        .table(parent.id)
        .and_then(|table| table.columns.get(parent_column));
    let name = || format!("{}.{}", parent.name, theirs.name);
    if ours.generated || theirs.generated {
        Err(Problem::GeneratedInReference)
    } else if !ours.affinity.stores_like(theirs.affinity) {
        Err(Problem::AffinityMismatch { parent: name() })
    } else if parent.audience.is_some() && older.is_some_and(|column| !column.immutable) {
        // A late update then loses, which a circle's part of a spanning write must not.
        Err(Problem::ReferencesMutable { parent: name() })
    } else {
        Ok(())
    }
}
