//! Moving a device's roster cursor, at `Hello` and while live alike.

use std::time::Duration;

use circlestore_protocol::{
    Audience, CircleClaim, CircleId, LogTerms, Position, Rosters, SnapshotCopy, Stamps, Wrap,
    codec::encode,
    message::{CloseReason, ToDevice},
};

use super::{End, Outlet, Reader, roster_plan::RosterPlan};
use crate::{
    engine::LogRange,
    limits::ReadLane,
    log::StoreLog,
    record::{Record, encoded_len},
    state::roster_snapshots,
};

/// However small a page of the log is, a snapshot's roster is cut no finer than this.
const LEAST_PIECE_BYTES: usize = 1 << 10;
/// The most snapshots that a device is asked for at once.
const SNAPSHOTS_AT_ONCE: usize = 64;
/// A session looks for due snapshots in no more circles than this in a second.
const CIRCLES_A_SECOND: usize = 256;

/// Makes the messages of one reader's changes. The first has the log's terms, if the reader may lack some.
struct Stamper<'a> {
    log: &'a StoreLog,
    terms: Option<LogTerms>,
}

impl<'a> Stamper<'a> {
    fn new(log: &'a StoreLog, cursor: Position) -> Self {
        let view = log.view();
        let history = view.state.history();
        let terms = (history.has_terms_after(cursor)).then(|| history.terms().clone());
        Self { log, terms }
    }

    fn message(&mut self, changes: Vec<Record>, wraps: Vec<Wrap>) -> ToDevice {
        let stamp = |it| self.log.view().state.history().stamp_change(it);
        let stamps = Stamps {
            changes: changes.iter().map(stamp).collect(),
            terms: self.terms.take(),
        };
        ToDevice::Rosters {
            entries: changes.iter().map(|it| it.showing(|_| true)).collect(),
            wraps,
            stamps,
        }
    }
}

/// Fails if by `head` the store has a format that the reader does not know. It would stop by itself
/// at the raise, but might first fail to decode a later entry, and blame the relay.
pub(super) fn require_readable(log: &StoreLog, reader: Reader, head: Position) -> Result<(), End> {
    if log.view().state.rosters().store().format_at(head) > reader.format {
        return Err(CloseReason::UpdateNeeded.into());
    }
    Ok(())
}

/// Sends a code its list of rosters, if it has one.
pub(super) async fn send_list(
    log: &StoreLog,
    code: Reader,
    outlet: &mut Outlet<'_>,
) -> Result<(), End> {
    let made = log.view().state.rosters().enrolment(code.id);
    let before = Position(made.0.saturating_sub(1));
    let wraps = log.wraps(code.id, before, made, outlet.lane(ReadLane::Greeting));
    let page = outlet.await_read(wraps).await?;
    let Some(list) = page.items.into_iter().find(|it| it.wrap.is_list()) else {
        return Ok(());
    };
    let message = Stamper { log, terms: None }.message(Vec::new(), vec![list.wrap]);
    outlet.send_data(encode(&message).into()).await
}

/// Sends the snapshots and roster changes that take a reader from `cursor` to `head` at least, then
/// its wraps. Returns whether there were any.
pub(super) async fn send_rosters(
    log: &StoreLog,
    reader: Reader,
    claims: &[CircleClaim],
    cursor: Position,
    head: Position,
    outlet: &mut Outlet<'_>,
) -> Result<bool, End> {
    if head <= cursor {
        return Ok(false);
    }
    let plan = RosterPlan::new(&log.view(), reader, claims, cursor, head)?;
    let head = plan.head;
    require_readable(log, reader, head)?;

    let stamper = &mut Stamper::new(log, cursor);
    let (mut entries, first) = send_plan(log, plan, stamper, outlet).await?;

    // A wrap only ever comes with a change that its recipient sees.
    let mut wraps_after = first.map(|before| before.max(cursor));
    while let Some(after) = wraps_after {
        let wraps = log.wraps(reader.id, after, head, outlet.lane(ReadLane::Greeting));
        let page = outlet.await_read(wraps).await?;
        wraps_after = page
            .items
            .last()
            .map(|filed| filed.position)
            .filter(|_| !page.is_last);
        let wraps = page.items.into_iter().map(|filed| filed.wrap);
        let wraps = wraps.filter(|it| !it.is_list()).collect();
        let entries = std::mem::take(&mut entries);
        let message = encode(&stamper.message(entries, wraps));
        outlet.send_data(message.into()).await?;
    }
    if stamper.terms.is_some() {
        let message = encode(&stamper.message(Vec::new(), Vec::new()));
        outlet.send_data(message.into()).await?;
    }
    Ok(first.is_some())
}

/// Sends the store's roster up to `head` and the circles' up to `circles_head`, with no wraps.
pub(super) async fn send_changes_alone(
    log: &StoreLog,
    reader: Reader,
    cursor: Position,
    head: Position,
    circles_head: Position,
    outlet: &mut Outlet<'_>,
) -> Result<(), End> {
    let plan = RosterPlan::for_revoked(&log.view(), reader, cursor, head, circles_head);
    let stamper = &mut Stamper::new(log, cursor);
    match send_plan(log, plan, stamper, outlet).await? {
        (entries, Some(_)) => outlet.send(&stamper.message(entries, Vec::new())).await,
        (_, None) => Ok(()),
    }
}

/// The request for the snapshots that are due and that a reader may sign, if there are any.
pub(super) fn snapshots_due(log: &StoreLog, reader: Reader) -> Option<ToDevice> {
    let (view, limits, now) = (
        log.view(),
        &log.context().limits(),
        log.context().host().unix_ms() / 1000,
    );
    let (state, rosters) = (&view.state, view.state.rosters());
    let user = rosters.store().acting_user(reader.id, Rosters::NOW).ok()?;
    let circles = rosters.circles_of(user, Rosters::NOW).map(Audience::from);
    let due = [Audience::Store]
        .into_iter()
        .chain(circles)
        .filter(|audience| {
            roster_snapshots::is_due(state, *audience, limits, now)
            && state.archive().has_line_to(rosters, user, *audience)
            // A refusal until it resumes, or for her budget, would hold up her outbox.
            && !view.trim_points.halts.close(*audience, state)
            && state.usage().has_room(user, rosters, limits, now)
        });
    let with_terms = |audience| {
        (
            audience,
            roster_snapshots::terms(state, &view.trim_points, audience),
        )
    };
    let due: Vec<_> = due.take(SNAPSHOTS_AT_ONCE).map(with_terms).collect();
    (!due.is_empty()).then_some(ToDevice::SnapshotsDue(due))
}

/// How long [`snapshots_due`] is not asked again for a reader, since it goes through all her circles.
pub(super) fn pause_after_looking(log: &StoreLog, reader: Reader) -> Duration {
    let circles = log.view().state.rosters().circles_in_sight(reader.user);
    Duration::from_secs((circles / CIRCLES_A_SECOND) as u64)
}

/// Returns the last page of changes, which can share a message with wraps. If anything was to be
/// sent, it also returns a position before all of it.
async fn send_plan(
    log: &StoreLog,
    plan: RosterPlan,

    stamper: &mut Stamper<'_>,
    outlet: &mut Outlet<'_>,
) -> Result<(Vec<Record>, Option<Position>), End> {
    let from_store_snapshot = plan.store_snapshot.is_some();
    send_snapshots(log, Vec::from_iter(plan.store_snapshot), outlet).await?;
    let (entries, first) = send_all_but_last_page(log, plan.changes, stamper, outlet).await?;
    if plan.circle_snapshots.is_empty() {
        return Ok((
            entries,
            from_store_snapshot.then_some(Position::START).or(first),
        ));
    }
    if !entries.is_empty() {
        outlet
            .send_missed(encode(&stamper.message(entries, Vec::new())).into())
            .await?;
    }
    send_snapshots(log, plan.circle_snapshots, outlet).await?;
    let (entries, _) =
        send_all_but_last_page(log, plan.changes_after_snapshots, stamper, outlet).await?;
    Ok((entries, Some(Position::START)))
}

/// Sends about a page in each message.
async fn send_snapshots(
    log: &StoreLog,
    copies: Vec<SnapshotCopy>,
    outlet: &mut Outlet<'_>,
) -> Result<(), End> {
    let piece = log.context().limits().page().max(LEAST_PIECE_BYTES);
    let mut copies = copies.into_iter().peekable();
    while let Some(mut first) = copies.next() {
        while let Some(roster) = first.roster.as_mut().filter(|it| it.len() > piece) {
            let message = ToDevice::SnapshotBytes(roster.split_to(piece));
            outlet.send_missed(encode(&message).into()).await?;
        }
        let mut bytes = encoded_len(&first);
        let mut page = vec![first];
        while let Some(next) = copies.next_if(|next| bytes + encoded_len(next) <= piece) {
            bytes += encoded_len(&next);
            page.push(next);
        }
        outlet
            .send_missed(encode(&ToDevice::Snapshots(page)).into())
            .await?;
    }
    Ok(())
}

/// Returns the last page, and the position before the first change, if there is one.
async fn send_all_but_last_page(
    log: &StoreLog,
    mut log_ranges: Vec<LogRange>,

    stamper: &mut Stamper<'_>,
    outlet: &mut Outlet<'_>,
) -> Result<(Vec<Record>, Option<Position>), End> {
    let (mut entries, mut first) = (Vec::new(), None);
    loop {
        let changes = log.read_ahead(&log_ranges, outlet.lane(ReadLane::Greeting));
        let page = outlet.await_read(changes).await?;
        let Some(last) = page.items.last().map(|record| record.position()) else {
            break;
        };
        first = first.or(page.items.first().map(|record| record.previous.position));
        let (mut bytes, page_bytes) = (0, log.context().limits().page());
        for record in page.items {
            if bytes >= page_bytes {
                let full = stamper.message(std::mem::take(&mut entries), Vec::new());
                outlet.send_missed(encode(&full).into()).await?;
                bytes = 0;
            }
            bytes += record.bytes();
            entries.push(record);
        }
        if page.is_last {
            break;
        }
        let page = stamper.message(std::mem::take(&mut entries), Vec::new());
        outlet.send_missed(encode(&page).into()).await?;
        log_ranges
            .iter_mut()
            .for_each(|log_range| log_range.after = log_range.after.max(last));
    }
    Ok((entries, first))
}

/// Reading a young circle from here, and not from the log's start, keeps the read within the tail.
pub(super) fn before_creation(rosters: &Rosters, circle: CircleId) -> Position {
    let created = rosters.created_at(circle.into()).unwrap_or_default();
    Position(created.0.saturating_sub(1))
}
