//! Deleting the writes that the trim points cover.

use circlestore_protocol::Audience;

use crate::{
    Unserved,
    engine::FiledReceipt,
    engine::LogRange,
    limits::ReadLane,
    log::StoreLog,
    record::{Record, RecordStream},
    state::TrimPoints,
};

/// A write that another of its audiences still needs is left, and is met again when that audience
/// is swept.
pub(super) async fn sweep(log: &StoreLog, trim_points: &TrimPoints) -> Result<(), Unserved> {
    let mut doomed = Doomed::new(log);
    for (audience, trim_point) in &trim_points.audiences {
        let mut rest = LogRange {
            stream: RecordStream::Writes(*audience),
            after: trim_point.swept,
            through: trim_point.trimmed,
        };
        while rest.after < rest.through {
            let page = log.remains(rest, ReadLane::Backlog).await?;
            rest.after = page.reach(rest.through);
            for record in page
                .items
                .into_iter()
                .filter(|record| can_go(trim_points, record))
            {
                doomed.add(record).await?;
            }
        }
        // The circles would otherwise meet, and count, the store's spanning writes a second time.
        if *audience == Audience::Store {
            doomed.delete().await?;
        }
    }
    doomed.delete().await
}

fn can_go(trim_points: &TrimPoints, record: &Record) -> bool {
    let position = record.position();
    let is_covered = |audience| {
        position <= trim_points.trimmed(audience) && !trim_points.stands_on(audience, position)
    };
    record
        .entry
        .write()
        .is_some_and(|write| write.parts().all(|part| is_covered(part.audience)))
}

/// Records that are deleted together.
pub(super) struct Doomed<'a> {
    log: &'a StoreLog,
    records: Vec<Record>,
    bytes: usize,
}

impl<'a> Doomed<'a> {
    pub fn new(log: &'a StoreLog) -> Self {
        Self {
            log,
            records: Vec::new(),
            bytes: 0,
        }
    }

    pub async fn add(&mut self, record: Record) -> Result<(), Unserved> {
        self.bytes += record.bytes();
        self.records.push(record);
        if self.bytes >= self.log.context().engine().bytes_in_a_trim() {
            self.delete().await
        } else {
            Ok(())
        }
    }

    pub async fn delete(&mut self) -> Result<(), Unserved> {
        let (context, records) = (&self.log.context(), std::mem::take(&mut self.records));
        if std::mem::take(&mut self.bytes) == 0 {
            return Ok(());
        }
        let receipts: Vec<_> = records
            .iter()
            .map(|record| (record.entry.author, FiledReceipt::of(record)))
            .collect();
        context
            .engine()
            .keep_receipts(self.log.id(), &receipts)
            .await?;
        let started = context.host().now();
        context.engine().trim(self.log.id(), &records).await?;
        context
            .metrics()
            .trimmed_entries
            .inc_by(records.len() as u64);
        // Appends get at least half of the engine's time.
        let took = context.host().now() - started;
        if !took.is_zero() {
            context.host().sleep(took).await;
        }
        Ok(())
    }
}
