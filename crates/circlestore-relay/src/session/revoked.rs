//! The whole session of a device that was revoked before it said `Hello`.
//!
//! Whoever has its seed may be a thief, so it gets only what an honest device needs in order to
//! stop: the proof of its revocation, its receipts, and the writes that decide its own. It gets no
//! wrap, and none of its requests is read.
//!
//! One that is suspended may come back for the rest, so it gets only the proof.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Position, Rosters,
    codec::encode,
    message::{Block, Hello, Mark, ToDevice},
};

use super::{End, Outlet, Reader, receipts::send_own, rosters::send_changes_alone};
use crate::{
    Unserved,
    engine::LogRange,
    host::millis,
    limits::ReadLane,
    log::StoreLog,
    record::{Record, RecordStream},
};

/// The writes that a device saved after its data cursor, and so has not decided.
struct Undecided {
    /// The position of the last. Nothing later can change a verdict.
    through: Position,
    /// Their audiences, and the store, whose schema and rows every verdict depends on.
    audiences: BTreeSet<Audience>,
}

pub(super) async fn serve(
    log: &StoreLog,
    reader: Reader,
    hello: &Hello,
    revocation: Mark,
    outlet: &mut Outlet<'_>,
) -> Result<(), End> {
    // It may even have been reinstated since the greeting began.
    let access = (log.view().state.rosters()).access(reader.id, Audience::Store, Rosters::NOW);
    if access.is_some() {
        let (cursor, head) = (hello.roster.position, revocation.position);
        return send_changes_alone(log, reader, cursor, head, Position::START, outlet).await;
    }
    let mut cursor = hello.data.position;
    let last_entry = log.view().state.end_of(RecordStream::Author(reader.id));
    // History is earned by a mark that only someone who has read that far knows, and the greeting
    // has checked the cursor's. But it lets any mark pass for a trimmed record, the `Welcome` below
    // gives the revocation's away, and the first ones can be worked out from the store's roster.
    let enrolled = log.view().state.rosters().enrolment(reader.id);
    let horizon = log.view().state.highest_horizon();
    let has_read = (enrolled.max(horizon)..last_entry).contains(&cursor)
        && outlet
            .await_read(unless_trimmed(log.mark_at(cursor, ReadLane::Greeting)))
            .await?
            == Some(hello.data);
    let circles_head = if has_read {
        last_entry
    } else {
        Position::START
    };
    send_changes_alone(
        log,
        reader,
        hello.roster.position,
        revocation.position,
        circles_head,
        outlet,
    )
    .await?;
    send_own(
        log,
        reader,
        hello.own_after.unwrap_or(cursor),
        revocation.position,
        outlet,
    )
    .await?;
    let heartbeat_ms = millis(log.context().limits().quiet() + log.context().limits().beat());
    outlet
        .send(&ToDevice::Welcome {
            retention_s: log.context().limits().retention_s(),
            head: revocation,
            heartbeat_ms,
        })
        .await?;
    tracing::debug!(store = %log.id(), device = %reader.id, "a revoked device has been sent its revocation");
    if !has_read {
        return Ok(());
    }

    let found = unless_trimmed(Undecided::find(log, reader, cursor, last_entry));
    let Some(undecided) = outlet.await_read(found).await? else {
        return Ok(());
    };
    while cursor < undecided.through {
        let page = unless_trimmed(undecided.next_page(log, reader, cursor));
        let Some((private, block)) = outlet.await_read(page).await? else {
            break;
        };
        cursor = block.through.position;
        if let Some(private) = private {
            outlet.send(&private).await?;
        }
        outlet
            .send_missed(encode(&ToDevice::Block(block)).into())
            .await?;
    }
    Ok(())
}

impl Undecided {
    async fn find(
        log: &StoreLog,
        reader: Reader,
        cursor: Position,
        last_entry: Position,
    ) -> Result<Self, Unserved> {
        let mut found = Self {
            through: cursor,
            audiences: BTreeSet::from([Audience::Store]),
        };
        let mut rest = LogRange {
            stream: RecordStream::Author(reader.id),
            after: cursor,
            through: last_entry,
        };
        while rest.after < rest.through {
            let page = log.read(&[rest], ReadLane::Backlog).await?;
            for record in &page.items {
                if let Some(write) = record.entry.write().filter(|write| write.has_changes()) {
                    found.through = record.position();
                    found
                        .audiences
                        .extend(write.parts().map(|part| part.audience));
                }
            }
            rest.after = page.reach(rest.through);
        }
        Ok(found)
    }

    /// The block that follows `after`, and the `Private` message that belongs to it.
    async fn next_page(
        &self,
        log: &StoreLog,
        reader: Reader,
        after: Position,
    ) -> Result<(Option<ToDevice>, Block), Unserved> {
        let log_range = |it: &Audience| LogRange {
            stream: RecordStream::Writes(*it),
            after,
            through: self.through,
        };
        let page = log
            .read(
                &self.audiences.iter().map(log_range).collect::<Vec<_>>(),
                ReadLane::Backlog,
            )
            .await?;
        let through = log
            .mark_at(page.reach(self.through), ReadLane::Backlog)
            .await?;

        let view = log.view();
        let (mut entries, mut private) = (Vec::new(), Vec::new());
        for record in &page.items {
            let is_shown = |audience| {
                let access = || {
                    view.state
                        .rosters()
                        .access(reader.id, audience, record.position())
                };
                audience == Audience::Store
                    || (self.audiences.contains(&audience) && access().is_some())
            };
            if audiences_of(record).any(|it| it != Audience::Store && is_shown(it)) {
                private.push(record.showing(is_shown));
            }
            if audiences_of(record).any(|it| it == Audience::Store) {
                entries.push(record.showing(|audience| audience == Audience::Store));
            }
        }
        let private = (!private.is_empty()).then_some(ToDevice::Private(private));
        Ok((
            private,
            Block {
                after,
                through,
                entries,
            },
        ))
    }
}

fn audiences_of(record: &Record) -> impl Iterator<Item = Audience> {
    record
        .entry
        .write()
        .into_iter()
        .flat_map(|write| write.parts())
        .map(|part| part.audience)
}

/// A checkpoint would hold far more than the verdicts need, so a device whose gap has been trimmed
/// goes without them.
async fn unless_trimmed<T>(
    read: impl Future<Output = Result<T, Unserved>>,
) -> Result<Option<T>, Unserved> {
    match read.await {
        Err(Unserved::Trimmed) => Ok(None),
        read => read.map(Some),
    }
}
