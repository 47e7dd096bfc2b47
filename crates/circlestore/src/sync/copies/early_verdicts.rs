//! Verdicts that a load finds under the id which this device has yet to take.
//!
//! A backup from the middle of a change of identity shares the new id, and its queue, with the device that went on.
//! Its load may fold those writes in a circle while it passes earlier ones to the store. To finish them then would
//! count them under the old id. So the verdicts wait for the new id's receipts.

use circlestore_protocol::WriteId;
use circlestore_rows::Loss;

use crate::{
    Result,
    storage::{Database, Sql},
    sync::receive::{batch::ReceiveBatch, verdicts},
};

const RECORD: &str = "verdicts under the next id";

type Verdicts = Vec<(WriteId, Option<Loss>)>;

/// Adds to those of earlier loads.
pub(in crate::sync) fn keep(database: &Database, found: Verdicts) -> Result<()> {
    if found.is_empty() {
        return Ok(());
    }
    let mut kept: Verdicts = database.get(RECORD)?.unwrap_or_default();
    kept.extend(found);
    database.put(RECORD, &kept)
}

/// Finishes the writes, now that the new id's receipts have come. One that has none may have gone with a lost log.
pub(super) fn take(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let kept: Verdicts = batch.database.get(RECORD)?.unwrap_or_default();
    let reached = batch.database.progress().data.position;
    for (id, loss) in kept {
        let saved = batch.database.outbox().item(id).and_then(|it| it.saved);
        if saved.is_some_and(|it| it <= reached) {
            verdicts::take_loaded_verdict(batch, id, reached, loss)?;
        }
    }
    batch.database.forget(RECORD)
}
