//! Which writes a reader is shown, and with which parts.

use bytes::Bytes;
use circlestore_protocol::{
    Audience, CircleId, Position, Rosters,
    message::{History, Mark, Placed},
};

use super::{Reader, rosters::before_creation};
use crate::{
    Unserved,
    engine::Stretch,
    log::{Log, Shown},
    record::{Record, Stream},
};

/// The next page of the log, as one reader may see it.
pub(super) struct Delivery {
    pub through: Mark,
    pub shown: Shown,
    pub private: Vec<Placed>,
    /// If not, it is certain that the page changes no roster that the reader sees.
    pub may_have_rosters: bool,
    /// If the page is exactly one tick, the block that all sessions share.
    pub shared: Option<Bytes>,
}

impl Delivery {
    /// The ticks after `cursor`, if one starts there and none revokes the reader.
    pub fn from_ticks(log: &Log, reader: Reader, cursor: Position) -> Option<Self> {
        let view = log.view();
        let rosters = view.state.rosters();
        let mut ticks = view.tail.ticks_after(cursor)?.peekable();
        let first = ticks.peek().filter(|first| first.after == cursor)?;
        let (shown, private, shared) = (Shown::default(), Vec::new(), Some(first.block.clone()));
        let mut delivery = Self { through: first.through, shown, private, may_have_rosters: false, shared };
        let mut bytes = 0;
        while let Some(tick) = ticks.next_if(|_| bytes < log.site.limits.page()) {
            let changes_store = tick.rosters.contains(&Audience::Store);
            if changes_store && revocation(rosters, reader).is_some_and(|at| at <= tick.through.position) {
                return None;
            }
            delivery.shared.take_if(|_| tick.after != cursor);
            delivery.through = tick.through;
            delivery.shown.extend(&tick.shown);
            let writes = tick.circle_writes_for(reader.user);
            delivery.private.extend(writes.filter_map(|record| private_copy(rosters, reader, record)));
            delivery.may_have_rosters |= tick.has_rosters_for(reader.user, reader.is_admin);
            bytes += tick.bytes;
        }
        Some(delivery)
    }

    /// A page after `cursor`, from anywhere in the log. The last ends where a tick does, or at the reader's revocation.
    pub async fn from_records(log: &Log, reader: Reader, cursor: Position) -> Result<Self, Unserved> {
        let (stretches, end) = {
            let view = log.view();
            let end = revocation(view.state.rosters(), reader).unwrap_or(view.state.tip().position);
            let audiences =
                view.state.rosters().circles_between(reader.user, cursor, end).map(Audience::Circle);
            let stretch =
                |audience| Stretch { stream: Stream::Writes(audience), after: cursor, through: end };
            (audiences.chain([Audience::Store]).map(stretch).collect::<Vec<_>>(), end)
        };
        let page = log.read(&stretches).await?;
        let through = match page.items.last() {
            Some(last) if !page.is_last => last.tip().mark(),
            _ => log.mark_at(end).await?,
        };
        let shown = Shown::of(page.items.iter());
        let view = log.view();
        let private =
            page.items.iter().filter_map(|it| private_copy(view.state.rosters(), reader, it)).collect();
        Ok(Self { through, shown, private, may_have_rosters: true, shared: None })
    }
}

/// Where a reader's log ends, if it has been revoked.
pub(super) fn revocation(rosters: &Rosters, reader: Reader) -> Option<Position> {
    rosters.store().holder(reader.id)?.span.until
}

/// A write with the parts that the reader could read at its position, if a circle's is among them.
fn private_copy(rosters: &Rosters, reader: Reader, record: &Record) -> Option<Placed> {
    let reads = |audience| {
        audience == Audience::Store || rosters.access(reader.id, audience, record.position()).is_some()
    };
    let mut audiences = record.entry.write()?.parts().map(|part| part.audience);
    audiences.any(|audience| audience != Audience::Store && reads(audience)).then(|| record.showing(reads))
}

/// A page of a circle's writes up to the session's data cursor. A reader who is not in it there gets none.
pub(super) async fn history(
    log: &Log,
    reader: Reader,
    circle: CircleId,
    after: Position,
    cursor: Position,
) -> Result<History, Unserved> {
    let audience = Audience::Circle(circle);
    let start = {
        let view = log.view();
        let rosters = view.state.rosters();
        rosters.access(reader.id, audience, cursor).map(|_| after.max(before_creation(rosters, circle)))
    };
    let Some(start) = start else {
        return Ok(History { circle, after, through: after, entries: Vec::new() });
    };
    let page =
        log.read(&[Stretch { stream: Stream::Writes(audience), after: start, through: cursor }]).await?;
    let through = page.items.last().filter(|_| !page.is_last).map_or(cursor, Record::position);
    let entries = page.items.iter().map(|record| record.showing(|it| it == audience)).collect();
    Ok(History { circle, after, through, entries })
}
