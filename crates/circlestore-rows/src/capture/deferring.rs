//! Inserting rows that no write can carry whole.
//!
//! One row can outgrow a write by its updates, and so can rows that reference each other in a
//! cycle. Those are inserted without the cycle's references and without their largest values, which
//! further writes then fill in.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, StoreFormat, limits};

use super::splitting::{bytes_of, in_order};
use crate::{
    Value,
    fold::is_beyond_a_refill,
    key::Key,
    schema::{ColumnId, LATEST, Table, TableId},
    state::{catalog::Catalog, edit::RowEdit},
    value::{Row, bytes_in},
};

/// The most bytes of rows that are inserted together. The rest of a write is for its header.
const GROUP_BYTES: usize = limits::WRITE_BYTES - (4 << 10);

/// A value goes in one write if it takes no more than this with its row's key. A constraint may refuse a part of it.
const WHOLE_BYTES: u64 = limits::WRITE_BYTES as u64 - 256;
/// A longer one goes in pieces of this size.
const PIECE_BYTES: usize = 1 << 20;

/// A value that a row is inserted without.
#[derive(Debug, Clone)]
pub(super) struct Deferred {
    pub table: TableId,
    /// A row with its key, and with what takes the value's place until it is filled in.
    pub inserted: Row,
    pub column: ColumnId,
    pub value: Value,
}

impl Deferred {
    /// Cuts the value down to what one write can carry, and returns the rest in pieces of that size.
    pub(super) fn split_off_pieces(&mut self) -> Vec<Value> {
        let mut pieces: Vec<Value> = match &self.value {
            _ if bytes_in(self.inserted.iter().chain([&self.value])) <= WHOLE_BYTES => {
                return Vec::new();
            }
            Value::Text(text) => {
                let mut rest = text.as_str();
                let next = || {
                    let piece;
                    (piece, rest) = rest.split_at(rest.floor_char_boundary(PIECE_BYTES));
                    (!piece.is_empty()).then(|| piece.into())
                };
                std::iter::from_fn(next).collect()
            }
            Value::Blob(blob) => blob.chunks(PIECE_BYTES).map(Value::from).collect(),
            Value::Null | Value::Integer(_) | Value::Real(_) => Vec::new(),
        };
        if !pieces.is_empty() {
            self.value = pieces.remove(0);
        }
        pieces
    }

    /// How many of the `pieces` that follow its value an earlier try has appended, if the column has `held` from that.
    pub(super) fn pieces_in(&self, held: &Value, pieces: &[Value]) -> Option<usize> {
        let mut rest = content(held)?.strip_prefix(content(&self.value)?)?;
        for (count, piece) in pieces.iter().enumerate() {
            if rest.is_empty() {
                return Some(count);
            }
            rest = rest.strip_prefix(content(piece)?)?;
        }
        None
    }
}

fn content(value: &Value) -> Option<&[u8]> {
    match value {
        Value::Text(text) => Some(text.as_bytes()),
        Value::Blob(blob) => Some(blob),
        Value::Null | Value::Integer(_) | Value::Real(_) => None,
    }
}

/// Whether no undo could spell the row out: one of its values is larger than a write, as only a migration
/// can make it, or the fold would refuse to fill it in.
pub(super) fn is_too_large(table: &Table, row: &Row, format: StoreFormat) -> bool {
    let mut columns = table.sent_columns(LATEST);
    columns.any(|id| bytes_in([&row[id]]) > limits::WRITE_BYTES as u64)
        || format.rules().rows_are_bounded && is_beyond_a_refill(table, LATEST, row)
}

/// Takes values out of the inserts until each row, and each cycle of rows, fits in a write. What
/// still does not fit, or breaks a constraint without them, fails when it is queued.
pub(super) fn make_fit(catalog: &Catalog, inserts: Vec<RowEdit>) -> (Vec<RowEdit>, Vec<Deferred>) {
    let (mut fitting, mut deferred) = (Vec::new(), Vec::new());
    for mut group in in_order(catalog, inserts) {
        if group.iter().map(|it| bytes_of(catalog, it)).sum::<usize>() <= GROUP_BYTES {
            fitting.extend(group);
            continue;
        }
        defer_references(catalog, &mut group, &mut deferred);
        for mut group in in_order(catalog, group) {
            defer_largest_values(catalog, &mut group, &mut deferred);
            fitting.extend(group);
        }
    }
    (fitting, deferred)
}

/// Nulls the references from one row of the group to another, where they may be NULL.
fn defer_references(catalog: &Catalog, group: &mut [RowEdit], deferred: &mut Vec<Deferred>) {
    let own: BTreeSet<_> = group
        .iter()
        .filter_map(|it| Some((it.table, it.new.as_ref()?)))
        .flat_map(|(table, row)| catalog.referenced_values(table, row))
        .collect();
    for RowEdit { table, new, .. } in group {
        let (table, Some(row)) = (&catalog.schema()[*table], new) else {
            continue;
        };
        let may_be_null = |id: &&ColumnId| {
            let column = &table.columns[**id];
            !column.not_null && !column.immutable && !column.generated
        };
        for reference in &table.references {
            let parent = reference.values(row);
            if parent.is_some_and(|it| own.contains(&Key::referenced(reference, &it)))
                && let Some(&id) = reference.columns.iter().find(may_be_null)
            {
                deferred.push(defer(catalog, table, row, id, Value::Null));
            }
        }
    }
}

/// Empties the largest texts and blobs, beginning with those that no constraint reads.
fn defer_largest_values(catalog: &Catalog, group: &mut [RowEdit], deferred: &mut Vec<Deferred>) {
    let mut values = Vec::new();
    for (index, edit) in group.iter().enumerate() {
        let (table, Some(row)) = (&catalog.schema()[edit.table], &edit.new) else {
            continue;
        };
        for id in table.changeable_columns(LATEST) {
            let (length, empty) = match &row[id] {
                Value::Text(text) => (text.len(), Value::from("")),
                Value::Blob(blob) => (blob.len(), Value::Blob(Default::default())),
                Value::Null | Value::Integer(_) | Value::Real(_) => continue,
            };
            let column = &table.columns[id];
            let is_reference = table.references.iter().any(|it| it.columns.contains(&id));
            if !column.immutable && !is_reference {
                // NULL passes most CHECKs, and claims no unique value.
                let empty = if column.not_null { empty } else { Value::Null };
                values.push(((!column.constrained, length), index, id, empty));
            }
        }
    }
    values.sort_by_key(|(priority, ..)| *priority);
    let mut bytes: usize = group.iter().map(|it| bytes_of(catalog, it)).sum();
    while bytes > GROUP_BYTES
        && let Some(((_, length), index, id, empty)) = values.pop()
    {
        let RowEdit { table, new, .. } = &mut group[index];
        let table = &catalog.schema()[*table];
        deferred.extend(
            new.as_mut()
                .map(|row| defer(catalog, table, row, id, empty)),
        );
        bytes -= length;
    }
}

fn defer(catalog: &Catalog, table: &Table, row: &mut Row, id: ColumnId, empty: Value) -> Deferred {
    let mut inserted = catalog.blank_row(table, Audience::Store);
    for key in &table.primary_key {
        inserted[key.column] = row[key.column].clone();
    }
    inserted[id] = empty.clone();
    Deferred {
        table: table.id,
        inserted,
        column: id,
        value: std::mem::replace(&mut row[id], empty),
    }
}
