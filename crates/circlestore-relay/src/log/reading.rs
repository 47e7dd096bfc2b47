//! Reads of a log: from the tail if they fit in it, and otherwise from the engine, checked.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, DeviceId, Position, message::Mark};

use super::StoreLog;
use crate::{
    Alarm, Unserved,
    context::page_cache::SharedPage,
    engine::{LogRange, Page},
    limits::{ReadLane, ReadTurn},
    record::{FiledWrap, Record, RecordStream},
    state::TrimPoints,
};

/// Every read looks into each of its ranges, however few of them reach its page. So with a page at a time, the
/// rosters of 70,000 circles would take minutes. [`StoreLog::read_ahead`] reads a page more for each so many ranges.
const RANGES_A_PAGE: usize = 1024;
const MOST_PAGES_AHEAD: usize = 16;

impl StoreLog {
    /// As [`crate::engine::Engine::read`], for ranges within the view. It fails rather than leave a
    /// gap.
    pub async fn read(
        &self,
        log_ranges: &[LogRange],
        lane: ReadLane,
    ) -> Result<Page<Record>, Unserved> {
        let page_bytes = self.context.limits().page();
        self.read_up_to(page_bytes, log_ranges, lane).await
    }

    /// As [`Self::read`], for a reader that wants all that the ranges hold. It may get several pages at once.
    pub async fn read_ahead(
        &self,
        log_ranges: &[LogRange],
        lane: ReadLane,
    ) -> Result<Page<Record>, Unserved> {
        let pages = (1 + log_ranges.len() / RANGES_A_PAGE).min(MOST_PAGES_AHEAD);
        let bytes = pages * self.context.limits().page();
        self.read_up_to(bytes, log_ranges, lane).await
    }

    async fn read_up_to(
        &self,
        page_bytes: usize,
        log_ranges: &[LogRange],
        lane: ReadLane,
    ) -> Result<Page<Record>, Unserved> {
        self.check_serving()?;
        let (log_ranges, ends): (Vec<_>, Vec<_>) = {
            let view = self.view();
            let with_ends = log_ranges
                .iter()
                .map(|log_range| (*log_range, view.state.end_of(log_range.stream)));
            with_ends
                .filter(|(log_range, end)| log_range.after < log_range.through.min(*end))
                .unzip()
        };
        if let Some(page) = self.view().tail.read(&log_ranges, page_bytes) {
            return Ok(page);
        }
        check_whole(&self.trim_points(), &log_ranges)?;
        let turn = self.context.reads().turn(lane).await;
        self.read_from_engine(turn, page_bytes, &log_ranges, &ends)
            .await
    }

    /// A page of the whole log that has the record after `after`, if one is in memory already or
    /// others are waiting for the engine too. A lone reader does better to read only what is for it, unless it
    /// `is_in_many_circles`.
    pub async fn shared_page(
        &self,
        after: Position,
        is_in_many_circles: bool,
    ) -> Result<Option<SharedPage>, Unserved> {
        self.check_serving()?;
        let pages = self.context.pages();
        let reads = self.context.reads();
        let metrics = self.context.metrics();
        let limits = self.context.limits();
        let cached = || {
            let page = pages.get(self.id, after.next());
            page.inspect(|_| _ = metrics.shared_pages.inc())
        };
        let rest = [LogRange {
            stream: RecordStream::Log,
            after,
            through: self.view().tail.start(),
        }];
        check_whole(&self.trim_points(), &rest)?;
        let page = cached();
        if page.is_some()
            || after >= rest[0].through
            || !(is_in_many_circles || reads.has_backlog(self.context.host().now()))
        {
            return Ok(page);
        }
        let _only_reader = pages.lock_near(after).await;
        if let Some(page) = cached() {
            return Ok(Some(page));
        }
        let turn = reads.turn(ReadLane::Backlog).await;
        let page = self
            .read_from_engine(turn, limits.page(), &rest, &[rest[0].through])
            .await?;
        let keep =
            |page: &SharedPage| pages.insert(self.id, page.clone(), limits.page_cache_bytes());
        Ok(SharedPage::new(page.items).inspect(keep))
    }

    /// `ends` has where each range's stream is known to end.
    async fn read_from_engine(
        &self,
        turn: ReadTurn<'_>,
        page_bytes: usize,
        log_ranges: &[LogRange],
        ends: &[Position],
    ) -> Result<Page<Record>, Unserved> {
        let only_rosters = log_ranges
            .iter()
            .all(|log_range| matches!(log_range.stream, RecordStream::Roster(_)));
        let context = &self.context;
        context.metrics().engine_reads.inc();
        let read = context.engine().read(self.id, log_ranges, page_bytes);
        let page = turn.read(context.host().as_ref(), read).await;
        let page = page.map_err(|error| self.note(error.into()))?;
        // Roster changes are seldom gone, and a gap among them shows, so a greeting saves this read.
        let is_checked = only_rosters
            && self.check_page(log_ranges, ends, &page).is_ok()
            && has_ends(log_ranges, ends);
        if !is_checked {
            // Another relay may have trimmed them while they were being read.
            check_whole(&*self.refresh_trim_points().await?, log_ranges)?;
        }
        self.check_page(log_ranges, ends, &page)
            .map_err(|at| self.note(Alarm::Damaged(at).into()))?;
        Ok(page)
    }

    /// As [`crate::engine::Engine::wraps`].
    pub async fn wraps(
        &self,
        recipient: DeviceId,
        after: Position,
        through: Position,
        lane: ReadLane,
    ) -> Result<Page<FiledWrap>, Unserved> {
        let page_bytes = self.context.limits().page();
        if let Some(wraps) = self.view().tail.wraps(recipient, after, through) {
            return Ok(Page::of_wraps(wraps, page_bytes));
        }
        self.context.metrics().engine_reads.inc();
        let page = self
            .context
            .in_turn(
                lane,
                self.context
                    .engine()
                    .wraps(self.id, recipient, after, through, page_bytes),
            )
            .await;
        let page = page.map_err(|error| self.note(error.into()))?;
        let is_sound = |filed: &&FiledWrap| {
            filed.is_intact()
                && filed.wrap.recipient == recipient
                && after < filed.position
                && filed.position <= through
        };
        match page.items.iter().find(|filed| !is_sound(filed)) {
            Some(damaged) => Err(self.note(Alarm::Damaged(damaged.position).into())),
            None => Ok(page),
        }
    }

    /// The mark of a position within the view.
    pub async fn mark_at(&self, position: Position, lane: ReadLane) -> Result<Mark, Unserved> {
        let at_hand = {
            let view = self.view();
            let history = view.state.history();
            if history.is_lost(position) {
                let link = Default::default();
                return Ok(history.stamp_mark(Mark { position, link }));
            }
            let marks = [Mark::default(), view.trim_points.mark(Audience::Store)];
            view.tail
                .mark_at(position)
                .or(marks.into_iter().find(|mark| mark.position == position))
        };
        match at_hand {
            Some(mark) => Ok(mark),
            None => match self.shared_record_at(position, lane).await? {
                Some(record) => Ok(record.tip().mark()),
                None => Err(Unserved::Trimmed),
            },
        }
    }

    /// Checks that each record is intact, was asked for, and follows the one before it in each
    /// stream, and that no stream stops short of its known end. Fails with the first position in
    /// doubt.
    fn check_page(
        &self,
        log_ranges: &[LogRange],
        ends: &[Position],
        page: &Page<Record>,
    ) -> Result<(), Position> {
        let mut reached: BTreeMap<_, _> = log_ranges.iter().map(|it| (it.stream, *it)).collect();
        let mut last = Position::START;
        for record in &page.items {
            let (position, mut was_asked_for) = (record.position(), false);
            for (stream, prior) in record.streams() {
                if let Some(rest) = reached
                    .get_mut(&stream)
                    .filter(|rest| rest.covers(position))
                {
                    if prior > rest.after {
                        return Err(prior);
                    }
                    (rest.after, was_asked_for) = (position, true);
                }
            }
            if !was_asked_for || position <= last || !record.is_intact(self.id) {
                return Err(position);
            }
            last = position;
        }
        let is_due = |end: Position| page.is_last || page.items.is_empty() || end <= last;
        let mut missing = log_ranges
            .iter()
            .zip(ends)
            .filter(|(it, end)| reached[&it.stream].covers(**end) && is_due(**end));
        missing.next().map_or(Ok(()), |(_, end)| Err(*end))
    }
}

/// Whether each range reaches its stream's end, so that a missing last record shows too.
fn has_ends(log_ranges: &[LogRange], ends: &[Position]) -> bool {
    log_ranges
        .iter()
        .zip(ends)
        .all(|(log_range, end)| log_range.covers(*end))
}

fn check_whole(trim_points: &TrimPoints, log_ranges: &[LogRange]) -> Result<(), Unserved> {
    let is_whole = log_ranges
        .iter()
        .all(|log_range| log_range.after >= trim_points.whole_after(log_range.stream));
    if is_whole {
        Ok(())
    } else {
        Err(Unserved::Trimmed)
    }
}
