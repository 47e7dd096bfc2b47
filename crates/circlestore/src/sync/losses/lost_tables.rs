//! An admin may not create another table under the name of one that has held circles' rows: its triggers could publish
//! what the app writes next. A log that has lost the first table's migration no longer knows the name, but a device does.

use std::collections::BTreeMap;

use circlestore_protocol::Hash;

use crate::{Result, storage::Sql, sync::batch::Batch};

fn origins(batch: &Batch<'_>) -> BTreeMap<String, Hash> {
    let rows = batch.database.rows();
    let tables = (rows.schema()).map(|_| rows.originals().of_circle_tables());
    BTreeMap::from_iter(
        (tables.into_iter().flatten()).map(|(name, origin)| (name.to_ascii_lowercase(), origin)),
    )
}

/// Notes the tables of a schema that is about to leave the view.
pub(super) fn note(batch: &mut Batch<'_>) -> Result<()> {
    for (name, origin) in origins(batch) {
        let lost = &mut batch.sync_state.recovery.record.lost_tables;
        lost.origins.entry(name).or_insert(origin);
    }
    batch.sync_state.recovery.save(batch.database)
}

/// Compares them with the schema in view.
pub(super) fn review(batch: &mut Batch<'_>) -> Result<()> {
    let lost = &batch.sync_state.recovery.record.lost_tables;
    if batch.sync_state.rereading.is_some() || lost.replaced.is_some() {
        return Ok(());
    }
    let sql =
        "SELECT 1 FROM sqlite_schema WHERE type IN ('table', 'view') AND name = ? COLLATE NOCASE";
    let mut taken = Vec::new();
    for name in lost.origins.keys() {
        if !batch.database.select(sql, [name], |_| Ok(()))?.is_empty() {
            taken.push(name.clone());
        }
    }
    if taken.is_empty() {
        return Ok(());
    }
    let present = origins(batch);
    let lost = &mut batch.sync_state.recovery.record.lost_tables;
    for name in taken {
        if present.get(&name) == lost.origins.get(&name) {
            lost.origins.remove(&name);
        } else {
            tracing::warn!(table = name, "another table has the name of a lost one");
            lost.replaced = Some(name);
        }
    }
    batch.sync_state.recovery.save(batch.database)
}

/// The device's own user accepts the table that has taken the name.
pub(in crate::sync) fn accept(batch: &mut Batch<'_>) -> Result<()> {
    let lost = &mut batch.sync_state.recovery.record.lost_tables;
    if let Some(name) = lost.replaced.take() {
        lost.origins.remove(&name);
    }
    batch.sync_state.recovery.save(batch.database)
}
