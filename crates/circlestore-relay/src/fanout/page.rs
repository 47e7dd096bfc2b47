//! The next page of the log for one reader: which writes it is shown, and with which parts. The
//! fast path and a session's own task both build their pages here.

use std::time::Duration;

use bytes::Bytes;
use circlestore_protocol::{
    Audience, CircleId, DeviceId, Position, Rosters, UserId, message::Mark,
};

use super::{FanOut, circle_parts::Access, messages::EncodedMessage, schedule::GROUP_SIZE};
use crate::{
    Limits, Unserved,
    engine::LogRange,
    limits::ReadLane,
    log::{EncodedWrites, LogView, PageSize, Progress, StoreLog},
    record::{Record, RecordStream},
};

/// To look into the streams of so many circles for each page takes longer than to read the whole log.
const MANY_CIRCLES: usize = 4096;

/// A write or a run of answers of this size is large: it takes turns with other readers' data.
pub(crate) const LIVE_PAGE_BYTES: usize = 64 << 10;

/// The memory for messages that a store's readers share, for each reader. That is a sixth of what a connection takes.
const SHARED_BYTES_A_READER: usize = 4 << 10;

/// The device or code at the other end of a session.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Reader {
    pub id: DeviceId,
    pub user: UserId,
    /// The newest store format that it reads.
    pub format: circlestore_protocol::StoreFormat,
}

/// Where a session stands in the writes.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Cursor {
    sent: Position,
    sent_at: Option<Duration>,
    /// Nothing between `sent` and here is for its reader.
    scanned: Position,
    store_writes: u64,
}

pub(crate) struct FeedPage {
    pub through: Mark,
    /// If not, it is certain that the page changes no roster that the reader sees.
    pub may_have_rosters: bool,
    /// The writes to the reader's circles, if there are any.
    private: Option<EncodedMessage>,
    /// It starts where the last block that was sent ended.
    block: EncodedMessage,
}

impl Cursor {
    pub fn new(after: Position) -> Self {
        Self {
            sent: after,
            sent_at: None,
            scanned: after,
            store_writes: 0,
        }
    }

    /// Where its last block ended.
    pub fn sent(&self) -> Position {
        self.sent
    }

    /// Where its next page starts.
    pub fn scanned(&self) -> Position {
        self.scanned
    }

    /// How many of the store's writes its blocks have held.
    pub fn store_writes(&self) -> u64 {
        self.store_writes
    }

    pub fn needs_heartbeat(&self, progress: Progress, limits: &Limits) -> bool {
        self.sent_at
            .is_none_or(|sent_at| progress.at >= sent_at + limits.quiet())
    }

    /// Moves past a page that has nothing for the reader, and is not sent.
    pub fn pass_over(&mut self, page: &FeedPage) {
        self.scanned = page.through.position;
    }

    pub fn note_sent(&mut self, page: &FeedPage, now: Duration) {
        self.pass_over(page);
        self.sent = self.scanned;
        self.sent_at = Some(now);
        self.store_writes += page.block.writes as u64;
    }
}

impl FeedPage {
    /// A page of about `bytes` at most, from the cursor towards `head`, if the tail reaches back
    /// that far.
    pub fn from_tail(
        fan_out: &FanOut,
        reader: Reader,
        cursor: Cursor,
        head: Position,
        bytes: usize,
    ) -> Option<Self> {
        let (view, after) = (fan_out.log.view(), cursor.scanned);
        let (rosters, tail) = (view.state.rosters(), &view.tail);
        if !tail.reaches_back_to(after) {
            return None;
        }
        let may_have_rosters = may_have_rosters(&view, reader, after);
        let revoked_at = may_have_rosters.then(|| revocation(rosters, reader));
        let end = revoked_at.flatten().map_or(head, |it| it.min(head));
        let readers = fan_out.log.subscribers().get() as usize;
        let size = PageSize {
            bytes: bytes.min(fan_out.log.context().limits().page()),
            is_aligned: readers > GROUP_SIZE,
        };
        let share = |span, make: &dyn Fn() -> EncodedMessage| {
            (fan_out.messages).get_or_make(span, readers * SHARED_BYTES_A_READER, make)
        };
        let mut through = tail.block_end(after, end, size);
        if let Some(last) = last_before_migration(tail.records(after, through), &view, after) {
            through = last;
        }
        let circles = Vec::from_iter(tail.circles_for(reader.user, rosters, after));
        let mut access = Access::of(reader.id, rosters);
        let private = match circles[..] {
            [] => None,
            // Whoever is in this circle throughout, and has nothing in any other, is sent the same bytes.
            [circle]
                if !may_have_rosters
                    && [after.next(), through]
                        .iter()
                        .all(|at| access.reads(circle.into(), *at)) =>
            {
                let span = tail.circle_span(circle, after, through, size);
                span.map(|(first, last, is_all)| {
                    through = if is_all { through } else { last };
                    let make = || circle_message(&view, circle, after, last);
                    share((first, last, circle.into()), &make)
                })
            }
            _ => {
                let mut page = tail.circles_page(circles, after, through, size.bytes);
                let records = page.items.iter().map(|it| it.record());
                if let Some(last) = records.clone().next_back().filter(|_| !page.is_last) {
                    through = last.position();
                }
                if may_have_rosters
                    && let Some(last) = last_before_removal(records, rosters, reader)
                {
                    through = through.min(last);
                    page.items.retain(|it| it.record().position() <= last);
                }
                access.message(page.items.iter().map(|it| (it.record(), it.whole())))
            }
        };
        let through = tail.mark_at(through)?;
        let block = share((cursor.sent, through.position, Audience::Store), &|| {
            let parts = Vec::from_iter(tail.store_parts(after, through.position));
            EncodedMessage::block(cursor.sent, through, &parts)
        });
        Some(Self {
            through,
            may_have_rosters,
            private,
            block,
        })
    }

    /// A page from anywhere in the log. The last ends where the view does, or at the reader's
    /// revocation.
    pub async fn from_engine(
        log: &StoreLog,
        reader: Reader,
        cursor: Cursor,
    ) -> Result<Self, Unserved> {
        let after = cursor.scanned;
        let end = {
            let view = log.view();
            revocation(view.state.rosters(), reader).unwrap_or(view.state.tip().position)
        };
        let is_in_many_circles = {
            let view = log.view();
            let mut circles = (view.state.rosters()).circles_between(reader.user, after, end);
            circles.nth(MANY_CIRCLES).is_some()
        };
        if let Some(page) = log.shared_page(after, is_in_many_circles).await? {
            let last = last_of_page(page.between(after, end), &log.view(), reader, after);
            let end = last.map_or(end, |last| last.min(end));
            if let records @ [.., last] = page.between(after, end) {
                return Ok(Self::of(records, last.tip().mark(), log, reader, cursor));
            }
        }
        let log_ranges: Vec<_> = {
            let view = log.view();
            let circles = view
                .state
                .rosters()
                .circles_between(reader.user, after, end);
            let audiences = circles.map(Audience::Circle).chain([Audience::Store]);
            let log_range = |audience| LogRange {
                stream: RecordStream::Writes(audience),
                after,
                through: end,
            };
            audiences.map(log_range).collect()
        };
        let mut records = log.read(&log_ranges, ReadLane::Backlog).await?;
        let last = last_of_page(&records.items, &log.view(), reader, after);
        if let Some(last) = last.filter(|last| *last < end) {
            records.items.retain(|record| record.position() <= last);
            records.is_last = false;
        }
        let through = match records.items.last() {
            Some(last) if !records.is_last => last.tip().mark(),
            _ => log.mark_at(end, ReadLane::Backlog).await?,
        };
        Ok(Self::of(&records.items, through, log, reader, cursor))
    }

    /// What a reader is shown of some records, among which is every write that it may read.
    fn of(
        records: &[Record],
        through: Mark,
        log: &StoreLog,
        reader: Reader,
        cursor: Cursor,
    ) -> Self {
        let parts = EncodedWrites::store_parts(records.iter());
        let view = log.view();
        let access = Access::of(reader.id, view.state.rosters());
        Self {
            through,
            may_have_rosters: true,
            private: access.message(records.iter().map(|it| (it, None))),
            block: EncodedMessage::block(cursor.sent, through, &[parts]),
        }
    }

    /// A page with no writes, for a device that only keeps its rosters current. Its block is not
    /// shared, as it is not whole.
    pub async fn without_writes(
        log: &StoreLog,
        reader: Reader,
        cursor: Cursor,
        head: Position,
    ) -> Result<Self, Unserved> {
        let end = revocation(log.view().state.rosters(), reader).map_or(head, |it| it.min(head));
        let through = log
            .mark_at(end.max(cursor.scanned), ReadLane::Greeting)
            .await?;
        Ok(Self {
            through,
            may_have_rosters: may_have_rosters(&log.view(), reader, cursor.scanned),
            private: None,
            block: EncodedMessage::block(cursor.sent, through, &[] as &[EncodedWrites]),
        })
    }

    pub fn has_writes(&self) -> bool {
        self.block.writes > 0 || self.has_circle_parts()
    }

    pub fn has_circle_parts(&self) -> bool {
        self.private.is_some()
    }

    pub fn bytes(&self) -> usize {
        self.block.bytes() + self.private.as_ref().map_or(0, EncodedMessage::bytes)
    }

    /// Whether it ends in a write so large that its readers take turns for it.
    pub fn has_large_write(&self) -> bool {
        self.block.large_write.is_some()
    }

    /// In the order in which they must be sent, each with the [large write](Self::has_large_write) that ends it.
    pub fn into_messages(self) -> impl Iterator<Item = (Bytes, Option<Bytes>)> {
        let messages = self.private.into_iter().chain([self.block]);
        messages.map(|it| (it.start, it.large_write))
    }
}

/// One circle's writes, for a reader who is in none of their other circles.
fn circle_message(
    view: &LogView,
    circle: CircleId,
    after: Position,
    last: Position,
) -> EncodedMessage {
    let page = view.tail.circles_page([circle], after, last, usize::MAX);
    let writes = page.items.iter().map(|it| {
        let whole = it
            .whole()
            .filter(|_| it.record().circles_written().count() == 1);
        let shown = || EncodedWrites::showing([it.record()], |part| part == circle.into());
        whole.cloned().unwrap_or_else(shown)
    });
    EncodedMessage::private(&Vec::from_iter(writes))
}

/// Where a page that starts `after` must end, if it cannot have all of these records.
fn last_of_page(
    records: &[Record],
    view: &LogView,
    reader: Reader,
    after: Position,
) -> Option<Position> {
    let removal = last_before_removal(records, view.state.rosters(), reader);
    (removal.into_iter())
        .chain(last_before_migration(records, view, after))
        .min()
}

/// A migration starts a block, so that a device can stop just before it, and run it in a copy of its database.
fn last_before_migration<'a>(
    records: impl IntoIterator<Item = &'a Record>,
    view: &LogView,
    after: Position,
) -> Option<Position> {
    let latest = Some(view.state.latest_migration()).filter(|it| *it > after)?;
    let mut records = records.into_iter().take_while(|it| it.position() <= latest);
    // A page keeps its first record, whatever that is.
    let mut last = records.next()?;
    let may_be_one = |it: &Record| view.state.may_be_a_migration(&it.entry, it.position());
    for record in records {
        // An anchor follows each migration that applies. A run of such writes is from a format without summaries.
        let is_in_a_run = || last.position().next() == record.position() && may_be_one(last);
        if may_be_one(record) && !is_in_a_run() {
            return Some(last.position());
        }
        last = record;
    }
    None
}

/// The furthest that a page with these records may go: to just before the reader's removal from a
/// circle that they write to. A device may purge a large circle before it folds the block that
/// removes it, and would then never decide that block's writes to the circle.
fn last_before_removal<'a>(
    records: impl IntoIterator<Item = &'a Record>,
    rosters: &Rosters,
    reader: Reader,
) -> Option<Position> {
    // A revoked device purges nothing ahead of its blocks.
    if revocation(rosters, reader).is_some() {
        return None;
    }
    let removals = records.into_iter().flat_map(|record| {
        let parts = record.entry.write().into_iter().flat_map(|it| it.parts());
        let in_circles = parts.filter(|part| part.audience != Audience::Store);
        in_circles.filter_map(|part| {
            let period = rosters.access(reader.id, part.audience, record.position());
            period?.until
        })
    });
    removals.min().map(|removal| Position(removal.0 - 1))
}

/// If not, it is certain that no roster that the reader sees has changed after that position.
pub(super) fn may_have_rosters(view: &LogView, reader: Reader, after: Position) -> bool {
    let circles = &view.tail.circle_activity();
    !view.tail.reaches_back_to(after)
        || view.state.end_of(RecordStream::Roster(Audience::Store)) > after
        || view.state.history().has_terms_after(after)
        || circles.may_have_rosters_for(reader.user, view.state.rosters(), after)
}

/// Where a reader's log ends, if it has been revoked or is suspended.
pub(crate) fn revocation(rosters: &Rosters, reader: Reader) -> Option<Position> {
    let store = rosters.store();
    (store.principal(reader.id)?.span.until).or(store.suspended_at(reader.id))
}
