//! While a stopped store lacks a device's writes, its outbox shows them as pending.
//!
//! That rests on a relay's word, so it changes only what is shown. It ends when a relay welcomes the device as it is, or
//! when the device follows a resume and [finds out](super::resending) which writes have stayed.

use std::collections::BTreeSet;

use circlestore_protocol::{Position, WriteId};

use crate::{
    Event, Result,
    storage::{Database, Sql, places::Places, questioned},
    sync::batch::Batch,
};

/// Where the log ends, and the writes that are shown as pending for that reason alone.
const RECORD: &str = "writes beyond a stopped log";

pub(super) type Record = (Position, BTreeSet<WriteId>);

/// Whether [`hide`] has nothing more to do.
pub(in crate::sync) fn are_hidden(database: &Database, end: Position) -> Result<bool> {
    Ok((database.get::<Record>(RECORD)?).is_some_and(|(earlier, _)| earlier <= end))
}

/// Follows a relay's word that its log has the device's history only up to `end`.
pub(in crate::sync) fn hide(batch: &mut Batch<'_>, end: Position) -> Result<()> {
    let (_, mut hidden): Record = batch.database.get(RECORD)?.unwrap_or_default();
    for id in Places(batch.database.connection()).writes_after(end)? {
        if let Some(event) = questioned::hide_verdict(batch.database, id)? {
            hidden.insert(id);
            batch.events.push(event);
        }
    }
    batch.database.put(RECORD, &(end, hidden))
}

/// Shows their verdicts again, except those that `question` hides for a reason of its own.
pub(super) fn show(
    batch: &mut Batch<'_>,
    question: impl FnOnce(&mut Batch<'_>) -> Result<()>,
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
