//! Whether a circle's writes that a device has read, but not folded, could make its own part lose.
//!
//! A relay judges a guard by summaries, and fails it in any doubt: after a change of key, or any delete. A member can
//! open those writes. She cannot learn their verdicts without the store's writes, so each counts as if it may apply.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Guard, Position, Subject};

use crate::{
    OpenedPart, RowChange,
    schema::{Schema, TableId},
};

/// What a run of one circle's writes adds up to. Each position is that of the latest such write.
#[derive(Default)]
pub struct MissedWrites {
    /// One that may change rows which it does not name, or that cannot be read.
    opaque: Position,
    /// By table: one that changes it at all, and one that does more than add.
    tables: BTreeMap<TableId, (Position, Position)>,
    /// The keys that new rows take.
    keys: BTreeMap<Vec<u8>, Position>,
}

impl MissedWrites {
    /// Takes the circle's part of the next write with changes, whether or not that is withdrawn.
    pub fn note(
        &mut self,
        schema: &Schema,
        (audience, position): (Audience, Position),
        part: Option<&OpenedPart>,
    ) {
        let mut single = part.cloned().unwrap_or_default();
        let changes = std::mem::take(&mut single.changes);
        if part.is_none() || schema.summarise(audience, &single).is_none() {
            self.opaque = position;
        }
        for change in changes {
            if schema.table(change.table()).is_none() {
                self.opaque = position;
            }
            let (changed, not_only_added) = self.tables.entry(change.table()).or_default();
            *changed = position;
            single.changes = vec![change];
            match schema.summarise(audience, &single) {
                None => *not_only_added = position,
                Some(summary) => {
                    let keys = summary.tags.iter().filter_map(key_of);
                    self.keys.extend(keys.map(|key| (key.clone(), position)));
                }
            }
        }
    }

    /// Whether one of those after the start of a part's guard could make that part lose.
    pub fn may_beat(&self, schema: &Schema, part: &OpenedPart, guard: &Guard<Subject>) -> bool {
        let is_missed = |position: &Position| *position > guard.after;
        let only_adds = guard.tags.is_some();
        // A part that only adds needs its keys free, and its rows' parents there.
        let is_disturbed = |table: &TableId| {
            (self.tables.get(table)).is_some_and(|(changed, not_only_added)| {
                is_missed(if only_adds { not_only_added } else { changed })
            })
        };
        let mut keys = guard.tags.iter().flatten().filter_map(key_of);
        is_missed(&self.opaque)
            || keys.any(|key| self.keys.get(key).is_some_and(is_missed))
            || (related_tables(schema, part, !only_adds).iter()).any(is_disturbed)
    }
}

fn key_of(subject: &Subject) -> Option<&Vec<u8>> {
    match subject {
        Subject::PrimaryKey(key) | Subject::UniqueValue(key) => Some(key),
        Subject::Table(_) | Subject::Undo | Subject::Claims(_) => None,
    }
}

/// The part's tables, and the circles' tables that references lead to from those. With `both_ways`, a reference also
/// leads from parent to child.
fn related_tables(schema: &Schema, part: &OpenedPart, both_ways: bool) -> BTreeSet<TableId> {
    let mut related = BTreeSet::from_iter(part.changes.iter().map(RowChange::table));
    loop {
        let before = related.len();
        for child in &schema.tables {
            let parents = child.references.iter().map(|it| it.parent);
            for parent in parents.filter(|it| schema[*it].audience.is_some()) {
                if related.contains(&child.id) || both_ways && related.contains(&parent) {
                    related.extend([child.id, parent]);
                }
            }
        }
        if related.len() == before {
            return related;
        }
    }
}
