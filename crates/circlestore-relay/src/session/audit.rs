//! Reading out what is left of an audience's history, with the time at which each entry was saved.

use circlestore_protocol::{
    Position,
    message::{AuditPage, Trail},
};

use super::Reader;
use crate::{
    Unserved,
    engine::LogRange,
    limits::ReadLane,
    log::StoreLog,
    record::{Record, RecordStream},
};

/// Whoever may read a trail now may read all of it, as a new member can.
pub(super) async fn page(
    log: &StoreLog,
    reader: Reader,
    trail: Trail,
    after: Position,
    through: Position,
) -> Result<AuditPage, Unserved> {
    if through > log.head().position || !may_read(log, reader, trail) {
        return Ok(AuditPage {
            after,
            through: after,
            entries: Vec::new(),
        });
    }
    let stream = match trail {
        Trail::Writes(audience) => RecordStream::Writes(audience),
        Trail::Roster(audience) => RecordStream::Roster(audience),
    };
    let after = after.max(log.refresh_trim_points().await?.whole_after(stream));
    let after = after.max(unverifiable_through(log, trail));
    let page = log
        .read(
            &[LogRange {
                stream,
                after,
                through,
            }],
            ReadLane::Backlog,
        )
        .await?;
    let through = page.reach(through);
    let show = |record: &Record| (record.saved_at, record.showing(|it| it == trail.audience()));
    Ok(AuditPage {
        after,
        through,
        entries: page.items.iter().map(show).collect(),
    })
}

/// A reader's rosters may have forgotten who made the entries up to here.
fn unverifiable_through(log: &StoreLog, trail: Trail) -> Position {
    log.view().state.rosters().horizon(trail.audience())
}

fn may_read(log: &StoreLog, reader: Reader, trail: Trail) -> bool {
    let view = log.view();
    let (rosters, now) = (view.state.rosters(), view.state.tip().position.next());
    match (trail, trail.audience().circle()) {
        (Trail::Roster(_), Some(circle)) => rosters
            .store()
            .acting_user(reader.id, now)
            .is_ok_and(|user| rosters.sees_roster(user, circle, now)),
        _ => rosters.may_fetch(reader.id, trail.audience()),
    }
}
