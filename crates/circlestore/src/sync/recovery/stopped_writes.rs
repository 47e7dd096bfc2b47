//! While a stopped store lacks a device's writes, its outbox shows them as pending.
//!
//! That rests on a relay's word, so it changes only what is shown. It ends when a relay welcomes the device as it is, or
//! when the device follows a resume and [finds out](super::own_writes) which writes have stayed.

use std::collections::BTreeSet;

use circlestore_protocol::{Position, WriteId};

use crate::{
    Event, Result, Syncer,
    storage::{Sql, places::Places, questioned},
    sync::receive::batch::ReceiveBatch,
};

/// Where the log ends, and the writes that are shown as pending for that reason alone.
const RECORD: &str = "writes beyond a stopped log";
type Record = (Position, BTreeSet<WriteId>);

/// Follows a relay's word that its log has the device's history only up to `end`.
pub(super) fn hide(syncer: &mut Syncer, end: Position) -> Result<()> {
    let record: Option<Record> = syncer.device.lock().read(|it| it.get(RECORD))?;
    if record.as_ref().is_some_and(|(earlier, _)| *earlier <= end) {
        return Ok(());
    }
    let (_, mut hidden) = record.unwrap_or_default();
    syncer.transact(|batch| {
        for id in Places(batch.database.connection()).writes_after(end)? {
            if let Some(event) = questioned::hide_verdict(batch.database, id)? {
                hidden.insert(id);
                batch.events.push(event);
            }
        }
        batch.database.put(RECORD, &(end, hidden))
    })
}

/// Shows their verdicts again, except those that `question` hides for a reason of its own.
pub(super) fn show(
    batch: &mut ReceiveBatch<'_>,
    question: impl FnOnce(&mut ReceiveBatch<'_>) -> Result<()>,
) -> Result<()> {
    let Some((_, hidden)) = batch.database.get::<Record>(RECORD)? else {
        return question(batch);
    };
    batch.database.forget(RECORD)?;
    let mut shown = Vec::new();
    for &id in &hidden {
        shown.extend(questioned::show_verdict(batch.database, id)?.map(|it| (id, it)));
    }
    let told = batch.events.len();
    question(batch)?;
    let hidden_again = BTreeSet::from_iter(batch.events[told..].iter().filter_map(|it| match it {
        Event::Outbox { id, .. } => Some(*id),
        _ => None,
    }));
    shown.retain(|(id, _)| !hidden_again.contains(id));
    batch
        .events
        .extend(shown.into_iter().map(|(_, event)| event));
    Ok(())
}
