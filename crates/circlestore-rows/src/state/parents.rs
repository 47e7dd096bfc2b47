//! The parents that a change names.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};

use crate::{
    RowChange,
    key::Key,
    schema::{Reference, Table},
    value::Row,
};

/// The values to which a change sets references, each with its audience. `row` has the change's key, or all of an insert.
pub(crate) fn parents_named(
    (table, mut row): (&Table, Row),
    change: &RowChange,
    (audience, at): (Audience, Position),
) -> BTreeSet<(Audience, Key)> {
    if let RowChange::Update { values, .. } = change {
        (values.iter()).for_each(|(id, value)| row[*id] = value.clone());
    }
    let is_written = |reference: &&Reference| match change {
        RowChange::Insert { .. } => true,
        RowChange::Update { values, .. } => {
            values.iter().any(|it| reference.columns.contains(&it.0))
        }
        RowChange::Delete { .. } => false,
    };
    let parent = |reference: &Reference| {
        let value = Key::referenced(reference, &reference.values(&row)?);
        Some((reference.parent_audience(&row, audience)?, value))
    };
    let references = table.references.iter().filter(|it| it.holds_at(at));
    references.filter(is_written).filter_map(parent).collect()
}
