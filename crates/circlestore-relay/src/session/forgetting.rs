//! Refusing a `Forget` of deleted rows that are still within the retention.

use circlestore_protocol::{Audience, Position};

use crate::{
    Unserved, engine::LogRange, limits::ReadLane, log::StoreLog, record::RecordStream,
    sequencer::Holding,
};

/// Whether everything up to `through` was saved at least a retention ago. It goes by the store's calendar, as trimming does,
/// so no wrong date makes anything look old.
pub(super) async fn check_age(log: &StoreLog, through: Position) -> Holding {
    let found = (log.context().host()).within(Holding::WITHIN, log.refresh_trim_points());
    match found.await {
        Some(Ok(trim_points)) if through <= trim_points.calendar.old => Holding::Held,
        Some(Ok(_)) => Holding::Missing,
        Some(Err(_)) | None => Holding::Unknown,
    }
}

/// A time by which the log had reached the position, in seconds. `None` if it has not.
pub(super) async fn saved_by(log: &StoreLog, position: Position) -> Result<Option<u64>, Unserved> {
    let head = log.view().state.tip().position;
    if position > head {
        return Ok(None);
    } else if position <= log.trim_points().trimmed(Audience::Store) {
        return Ok(Some(0));
    } else if let Some(record) = log.record_at(position).await? {
        return Ok(Some(record.saved_at));
    }
    // A log that has been resumed skips positions.
    let later = LogRange {
        stream: RecordStream::Log,
        after: position,
        through: head,
    };
    let page = log.remains(later, ReadLane::Backlog).await?;
    Ok(page.items.first().map(|it| it.saved_at))
}
