//! This device's own reopenings of circles, for the writes that are queued behind them.
//!
//! A write is rejected if its circle has been closed since it was made. But a write that was queued behind a reopening
//! is meant to follow it. Every copy of the device waits for that reopening, so none can have rejected the write before.

use std::collections::BTreeMap;

use circlestore_protocol::{CircleId, Intent, Position};

use super::{Database, Item, Sql, Task};
use crate::Result;

const RECORD: &str = "own reopenings";

/// The `seq` and the position of each circle's latest.
type Reopenings = BTreeMap<CircleId, (i64, Position)>;

/// Takes note of an item that has applied at this position.
pub(crate) fn note_applied(database: &Database, item: &Item, position: Position) -> Result<()> {
    let Task::Change(Intent::Close {
        circle,
        closed: false,
        ..
    }) = &item.task
    else {
        return Ok(());
    };
    let mut reopenings: Reopenings = database.get(RECORD)?.unwrap_or_default();
    reopenings.insert(*circle, (item.seq, position));
    let queued = || database.outbox.items().iter();
    reopenings.retain(|circle, _| queued().any(|it| it.task.written().contains(&(*circle).into())));
    database.put(RECORD, &reopenings)
}

/// The position after which a circle must have stayed open, for a write to be sent to it.
pub(crate) fn needed_open_after(
    database: &Database,
    item: &Item,
    circle: CircleId,
) -> Result<Position> {
    let reopenings: Reopenings = database.get(RECORD)?.unwrap_or_default();
    let earlier = reopenings.get(&circle).filter(|(seq, _)| *seq < item.seq);
    let reopened = earlier.map_or(Position::START, |(_, position)| *position);
    Ok(reopened.max(item.rights_needed_after()))
}
