//! Pages of one circle's writes, for a device that is loading the circle.

use circlestore_protocol::{Audience, CircleId, Position, message::CircleHistory};

use super::rosters::before_creation;
use crate::{
    Unserved, engine::LogRange, fanout::Reader, limits::ReadLane, log::StoreLog,
    record::RecordStream,
};

/// A page of a circle's writes up to `cursor`. A reader who is not in it there gets none.
pub(super) async fn history(
    log: &StoreLog,
    reader: Reader,
    circle: CircleId,
    after: Position,
    cursor: Position,
    lane: ReadLane,
) -> Result<CircleHistory, Unserved> {
    let audience = Audience::Circle(circle);
    let start = {
        let view = log.view();
        let rosters = view.state.rosters();
        let access = rosters
            .access(reader.id, audience, cursor)
            .filter(|_| (rosters.store().suspended_at(reader.id)).is_none_or(|at| cursor < at))
            .filter(|_| cursor <= view.state.tip().position);
        // The tail may still hold writes that the circle's roster can no longer check.
        let horizon = rosters.horizon(audience);
        let checkpoints = view.state.catalogue().audience_checkpoints(audience);
        let is_past_checking = checkpoints.is_some_and(|it| it.start.max(after) < horizon);
        if access.is_some() && (is_past_checking || after < view.state.cut(audience)) {
            return Err(Unserved::Trimmed);
        }
        access.map(|_| after.max(before_creation(rosters, circle)))
    };
    let Some(start) = start else {
        return Ok(CircleHistory {
            circle,
            after,
            through: after,
            entries: Vec::new(),
            is_continued: false,
        });
    };
    let page = log
        .read(
            &[LogRange {
                stream: RecordStream::Writes(audience),
                after: start,
                through: cursor,
            }],
            lane,
        )
        .await?;
    let through = page.reach(cursor);
    let entries = page
        .items
        .iter()
        .map(|record| record.showing(|it| it == audience))
        .collect();
    Ok(CircleHistory {
        circle,
        after,
        through,
        entries,
        is_continued: false,
    })
}
