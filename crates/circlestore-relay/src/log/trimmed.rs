//! A view's trim points, and reads of the part of the log from which writes have been deleted.

use std::sync::Arc;

use circlestore_protocol::{Audience, DeviceId, Position, SequenceProof};

use super::StoreLog;
use crate::{
    Alarm, Unserved,
    context::page_cache::SharedPage,
    engine::{FiledReceipt, LogRange, Page},
    limits::{ReadLane, ReadTurn},
    record::{Record, RecordStream},
    state::TrimPoints,
};

impl StoreLog {
    /// Trim points that are at least as high as any by which records were deleted before the call.
    pub async fn refresh_trim_points(&self) -> Result<Arc<TrimPoints>, Unserved> {
        self.trim_point_reads.ask().await?;
        Ok(self.trim_points())
    }

    pub(super) async fn read_trim_points(&self) -> Result<(), Unserved> {
        let known = self.trim_points().version;
        let later = self
            .context
            .in_turn(
                ReadLane::Urgent,
                TrimPoints::read(self.context.engine(), self.id, known),
            )
            .await;
        if let Some(later) = later.map_err(|error| self.note(error.into()))? {
            self.adopt_trim_points(later.into());
        }
        Ok(())
    }

    pub fn trim_points(&self) -> Arc<TrimPoints> {
        self.view().trim_points.clone()
    }

    pub fn adopt_trim_points(&self, trim_points: Arc<TrimPoints>) {
        let mut view = self.view.write();
        if trim_points.version > view.trim_points.version {
            self.context.pages().forget(self.id);
        }
        if trim_points.version >= view.trim_points.version {
            view.state.prune(&trim_points);
            view.trim_points = trim_points;
        }
    }

    /// What is left of a range. Each record is checked, but nothing shows whether one is missing.
    pub async fn remains(
        &self,
        log_range: LogRange,
        lane: ReadLane,
    ) -> Result<Page<Record>, Unserved> {
        let turn = self.context.reads().turn(lane).await;
        self.read_remains(turn, log_range).await
    }

    async fn read_remains(
        &self,
        turn: ReadTurn<'_>,
        log_range: LogRange,
    ) -> Result<Page<Record>, Unserved> {
        self.check_serving()?;
        let (context, log_ranges) = (&self.context, [log_range]);
        context.metrics().engine_reads.inc();
        let read = context
            .engine()
            .read(self.id, &log_ranges, context.limits().page());
        let page = turn.read(context.host().as_ref(), read).await;
        let page = page.map_err(|error| self.note(error.into()))?;
        let is_asked_for = |it: &Record| {
            log_range.covers(it.position())
                && it.streams().any(|(stream, _)| stream == log_range.stream)
        };
        match page
            .items
            .iter()
            .find(|record| !is_asked_for(record) || !record.is_intact(self.id))
        {
            Some(damaged) => Err(self.note(Alarm::Damaged(damaged.position()).into())),
            None => Ok(page),
        }
    }

    /// The record at a position of the view, unless it has been trimmed or lost.
    pub async fn record_at(&self, position: Position) -> Result<Option<Record>, Unserved> {
        if let Some(record) = self.view().tail.record_at(position) {
            return Ok(Some(record.clone()));
        }
        let turn = self.context.reads().turn(ReadLane::Backlog).await;
        self.read_record(turn, position).await
    }

    /// The same for a record that other sessions may want too, such as a manifest. It may have been
    /// trimmed since the trim points were last refreshed.
    pub async fn shared_record_at(
        &self,
        position: Position,
        lane: ReadLane,
    ) -> Result<Option<Record>, Unserved> {
        let context = &self.context;
        let in_memory = || {
            let recent = self.view().tail.record_at(position).cloned();
            recent.or_else(|| {
                let page = context.pages().get(self.id, position)?;
                let last = page.between(Position::START, position).last();
                last.filter(|it| it.position() == position).cloned()
            })
        };
        if let Some(record) = in_memory() {
            return Ok(Some(record));
        }
        let turn = context.reads().turn(lane).await;
        if let Some(record) = in_memory() {
            return Ok(Some(record));
        }
        let found = self.read_record(turn, position).await?;
        if let Some(page) = SharedPage::new(Vec::from_iter(found.clone())) {
            context
                .pages()
                .insert(self.id, page, context.limits().page_cache_bytes());
        }
        Ok(found)
    }

    async fn read_record(
        &self,
        turn: ReadTurn<'_>,
        position: Position,
    ) -> Result<Option<Record>, Unserved> {
        let after = Position(position.0.saturating_sub(1));
        if self.view().tail.reaches_back_to(after) {
            return Ok(None);
        }
        let log_range = LogRange {
            stream: RecordStream::Log,
            after,
            through: position,
        };
        let found = self.read_remains(turn, log_range).await?.items.pop();
        let is_lost = self.view().state.history().is_lost(position);
        if found.is_none()
            && !is_lost
            && self.refresh_trim_points().await?.trimmed(Audience::Store) < position
        {
            return Err(self.note(Alarm::Damaged(position).into()));
        }
        Ok(found)
    }

    /// The next receipts of a device's entries, and the position up to which they are all that is
    /// known.
    pub async fn receipts(
        &self,
        device: DeviceId,
        after: Position,
        through: Position,
        lane: ReadLane,
    ) -> Result<(Vec<FiledReceipt>, Vec<SequenceProof>, Position), Unserved> {
        let mut log_range = LogRange {
            stream: RecordStream::Author(device),
            after,
            through,
        };
        let is_forgotten = self.view().state.archive().is_forgotten(device);
        let (page, is_whole) = match self.read(&[log_range], lane).await {
            // The state no longer says where its entries end, so that read has found none.
            Ok(_) if is_forgotten => (self.remains(log_range, lane).await?, false),
            Err(Unserved::Trimmed) => {
                log_range.through = through.min(self.trim_points().whole_after(log_range.stream));
                (self.remains(log_range, lane).await?, false)
            }
            page => (page?, true),
        };
        let end = page.reach(log_range.through);
        let mut receipts: Vec<_> = page.items.iter().map(FiledReceipt::of).collect();
        if !is_whole {
            // A receipt is filed before its record goes, so reading in this order misses none.
            receipts.extend(
                self.context
                    .in_turn(
                        lane,
                        self.context.engine().receipts(self.id, device, after, end),
                    )
                    .await?,
            );
            receipts.sort_by_key(|it| it.receipt.position);
            receipts.dedup_by_key(|it| it.receipt);
        }
        let proofs = page
            .items
            .iter()
            .filter_map(|record| record.entry.prove_sequence(self.id))
            .collect();
        Ok((receipts, proofs, end))
    }
}
