//! Parts that give a key to another row: by a delete and then an insert, or by updates of keys.
//!
//! The oracle runs such a delete and insert as one update. The writer has sent what the delete did to the children that
//! she saw, so any other child makes the part lose.

use std::collections::BTreeSet;

use circlestore::Audience;
use circlestore_rows::{OpenedPart, RowChange};

use super::{
    identities::{children_seen, key_bytes, key_of, literal},
    oracle::Oracle,
};
use crate::catalog::ModelRow;

/// A table's name, and a key as an SQL literal.
pub(super) type Passed = (String, String);

impl Oracle {
    /// Turns each delete and insert of one key into an update, and returns every key that passes to another row.
    pub(super) fn join_replacements(
        &self,
        audience: Audience,
        part: &mut OpenedPart,
    ) -> rusqlite::Result<BTreeSet<Passed>> {
        let mut passed = BTreeSet::new();
        for change in std::mem::take(&mut part.changes) {
            let table = self.catalog.tables.get(usize::from(change.table().0));
            let found = table.and_then(|table| {
                let key = vec![key_of(table, &change)?.clone()];
                let delete = RowChange::Delete {
                    table: change.table(),
                    key: key.clone(),
                };
                Some((
                    table,
                    key,
                    part.changes.iter().position(|it| *it == delete)?,
                ))
            });
            let (Some((table, key, index)), RowChange::Insert { values, .. }) = (found, &change)
            else {
                part.changes.push(change);
                continue;
            };
            if self
                .cell(table, audience, key.first(), &table.columns[0])?
                .is_none()
            {
                part.changes[index] = change;
                continue;
            }
            let mut cells = Vec::new();
            for (place, column) in table
                .plain_columns()
                .enumerate()
                .filter(|it| !it.1.is_key())
            {
                // An insert that was made before a migration lacks the columns that it added.
                let value = match (values.get(place), self.default_of(table, column)?) {
                    (Some(value), _) => value.clone(),
                    (None, rusqlite::types::Value::Integer(default)) => default.into(),
                    (None, _) => circlestore::Value::Null,
                };
                cells.extend(
                    table
                        .columns
                        .iter()
                        .position(|it| it.name == column.name)
                        .map(|it| (it, value)),
                );
            }
            passed.insert((table.name.clone(), literal(&key[0])));
            part.changes[index] = RowChange::Update {
                table: change.table(),
                key,
                values: cells,
            };
        }
        for handover in &part.terms.additions.handovers.rows {
            let table = self.numbering.numbered(usize::from(handover.table.0));
            if let Some(table) = table.map(|it| &it.table)
                && self
                    .cell(table, audience, handover.to.first(), &table.columns[0])?
                    .is_some()
            {
                passed.insert((table.name.clone(), literal(&handover.to[0])));
            }
        }
        Ok(passed)
    }

    /// Whether any row could pass to a new parent without its writer's knowing. Call it once the part has applied.
    pub(super) fn hands_over_a_child(
        &self,
        (audience, part): (Audience, &OpenedPart),
        passed: &BTreeSet<Passed>,
        before: &BTreeSet<ModelRow>,
    ) -> rusqlite::Result<bool> {
        let has_passed = |table: &str, id: &str| passed.contains(&(table.into(), id.into()));
        let is_under_circles = |row: &ModelRow| {
            audience == Audience::Store && self.catalog.is_under_circles(&row.table)
        };
        let own = || before.iter().filter(|it| it.audience == audience);
        if own().any(|it| has_passed(&it.table, &it.id) && is_under_circles(it)) {
            return Ok(true);
        }
        let (after, seen) = (self.rows()?, children_seen(part));
        let mut untouched = own().filter(|it| after.contains(it) && !has_passed(&it.table, &it.id));
        Ok(untouched.any(|row| {
            self.numbering
                .named(&row.table)
                .is_some_and(|(number, numbered)| {
                    let is_to_a_new_row = |reference| {
                        let parent = numbered.table.parent_of(row, reference);
                        parent.is_some_and(|(home, id)| {
                            home == audience && has_passed(&reference.parent, &id)
                        })
                    };
                    numbered.table.references.iter().any(is_to_a_new_row)
                        && !seen.contains(&key_bytes(
                            &self.numbering,
                            &(number, audience, row.id.clone()),
                        ))
                })
        }))
    }
}
