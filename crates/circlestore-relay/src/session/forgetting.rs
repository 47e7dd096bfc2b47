//! Refusing a `Forget` of deleted rows that are still within the retention.

use circlestore_protocol::Position;

use crate::{log::StoreLog, sequencer::Holding};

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
