//! Keeping a retry from undoing what its device has written since.
//!
//! A retry comes last in the log, but its author made it before her later writes. So it leaves out each column that one of
//! those has set. This module says what a write changes, and the device keeps track of which write came later.

use std::collections::BTreeMap;

use circlestore_protocol::Position;

use super::{Draft, meaning::Rekeyed, retrying::hash};
use crate::{
    Error, Result, RowChange,
    key::Key,
    schema::{ColumnId, Table},
    state::{edit::RowEdit, tables::Tables},
};

/// A table, a row or one column of a row that a write changes. It is a hash, so that it holds no key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Target(pub [u8; 16]);

impl Target {
    fn table(table: &Table) -> Self {
        Self(hash(&("table", table.id)))
    }

    pub(super) fn row(key: &Key) -> Self {
        Self(hash(&("row", key)))
    }

    pub(super) fn column(key: &Key, column: ColumnId) -> Self {
        Self(hash(&("column", key, column)))
    }
}

/// Whether a later write has changed it, for at least each target of the write that is retried.
pub type ChangedLater = BTreeMap<Target, bool>;

/// What a write changes, given the position of the schema that it is written for.
pub(super) fn targets(tables: Tables<'_>, draft: &Draft, position: Position) -> Vec<Target> {
    let mut targets = Vec::new();
    for (&audience, part) in &draft.parts {
        for change in &part.changes {
            let Some((table, row)) = tables.row_changed_by(audience, position, change) else {
                continue;
            };
            let key = Key::primary(table, &row);
            let columns = match change {
                RowChange::Insert { .. } => Vec::from_iter(table.sent_columns(position)),
                RowChange::Update { values, .. } => Vec::from_iter(values.iter().map(|it| it.0)),
                RowChange::Delete { .. } => Vec::new(),
            };
            targets.extend([Target::table(table), Target::row(&key)]);
            targets.extend(columns.into_iter().map(|id| Target::column(&key, id)));
        }
    }
    targets.sort();
    targets.dedup();
    targets
}

/// Takes out of a retry's edits what later writes have set. `made_at` is the position of the write's schema.
pub(super) fn give_way(
    tables: Tables<'_>,
    edits: &mut Vec<RowEdit>,
    (Rekeyed(rekeyed), made_at): (&Rekeyed, Position),
    later: &ChangedLater,
) -> Result<()> {
    let schema = tables.catalog().schema();
    let is_changed = |target| later.get(&target) == Some(&true);
    for edit in edits.iter_mut() {
        let table = &schema[edit.table];
        let Some(key) = edit.row().map(|row| Key::primary(table, row)) else {
            continue;
        };
        // An update of a key takes the row along as it is today.
        if rekeyed.iter().any(|(from, to)| [from, to].contains(&&key)) {
            continue;
        }
        let mut rewrites = schema.rewrites().iter();
        let may_have_a_new_key = !later.contains_key(&Target::row(&key))
            && rewrites.any(|it| it.table == table.id && it.position > made_at);
        if may_have_a_new_key && is_changed(Target::table(table)) {
            return Err(Error::CannotRetry(
                "a migration has changed its rows' keys, and it could undo a later write of this device; make the \
                 change again",
            ));
        }
        match (&edit.old, &mut edit.new) {
            (Some(old), Some(new)) => {
                // Amounts add up to the same in any order.
                let overwrites = |id: &ColumnId| !table.columns[*id].merge.adds_up();
                for id in (0..new.len()).filter(overwrites) {
                    if is_changed(Target::column(&key, id)) {
                        new[id] = old[id].clone();
                    }
                }
            }
            _ if is_changed(Target::row(&key)) => {
                return Err(Error::CannotRetry(
                    "this device has since written to a row that it inserts or deletes; make the change again",
                ));
            }
            _ => {}
        }
    }
    edits.retain(|edit| edit.old != edit.new);
    Ok(())
}
