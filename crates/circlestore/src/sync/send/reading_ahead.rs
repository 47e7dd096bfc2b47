//! A guard that has failed advances on its own circle, ahead of the store's backlog.
//!
//! The device fetches the circle's writes up to the refusal, checks and opens them, and folds none. If none could beat
//! its write, the planner starts the guard after them. If one could, or anything is amiss, the write waits until the
//! device has folded that far. So nothing that a relay sends here is an error.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Chain, CircleId, Position, WriteId,
    message::{CircleHistory, ToRelay},
};
use circlestore_rows::MissedWrites;

use super::pauses::Pauses;
use crate::{
    Result,
    storage::Database,
    sync::{
        inbound::{messages::Verified, verifying},
        replica::Replica,
        state::SyncState,
    },
};

/// So few entries come in the blocks that follow a refusal, sooner than any answer could.
const FEW_ENTRIES: u64 = 8;
/// A guard can also fail on the store's deletes, or on writes that keep coming.
const MOST_TRIES: u8 = 4;
/// These writes are downloaded twice.
const MOST_WRITES: usize = 10_000;

#[derive(Default)]
pub(super) struct ReadingAhead {
    failure: Option<Failure>,
    circles: BTreeMap<CircleId, CircleAhead>,
    /// The circles for which a request is on its way.
    asked: BTreeSet<CircleId>,
    /// The answers since the latest poll.
    pages: Vec<CircleHistory>,
}

/// The latest write whose guard has failed.
struct Failure {
    write: WriteId,
    /// Where the log then ended.
    at: Position,
    tries: u8,
    /// A write has been read that the failed guard did not cover.
    has_news: bool,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Reading,
    MayGoAgain,
    AwaitsFolding,
}

/// What a device has read of a circle beyond its rows.
pub(super) struct CircleAhead {
    pub chain: Chain,
    pub missed: MissedWrites,
    through: Position,
    writes: usize,
    /// The writes were read under the schema that held here.
    schema_at: Position,
}

impl ReadingAhead {
    pub fn note_failure(&mut self, write: WriteId, at: Position) {
        let earlier = self.failure.take().filter(|it| it.write == write);
        let tries = earlier.map_or(1, |it| it.tries.saturating_add(1));
        self.failure = Some(Failure {
            write,
            at,
            tries,
            has_news: false,
            stage: match tries <= MOST_TRIES {
                true => Stage::Reading,
                false => Stage::AwaitsFolding,
            },
        });
    }

    /// Until the device has folded this far, a guard that it makes may fail as the last one did.
    pub fn failed_at(&self) -> Position {
        self.failure.as_ref().map_or(Position::START, |it| it.at)
    }

    /// Whether a write's guard has failed, and would again.
    pub fn holds(&self, write: WriteId, folded: Position) -> bool {
        (self.failure.as_ref())
            .is_some_and(|it| it.write == write && folded < it.at && it.stage != Stage::MayGoAgain)
    }

    pub fn of(&self, database: &Database, circle: CircleId) -> Option<&CircleAhead> {
        self.circles
            .get(&circle)
            .filter(|it| it.is_of_use(database))
    }

    pub fn has_asked_for(&self, circle: CircleId) -> bool {
        self.asked.contains(&circle)
    }

    /// Takes the answer for a circle, which is `None` if its writes have been trimmed. Returns whether that is all of it.
    pub fn take(&mut self, circle: CircleId, page: Option<CircleHistory>) -> bool {
        let is_last = page.as_ref().is_none_or(|it| !it.is_continued);
        if is_last {
            self.asked.remove(&circle);
        }
        match page {
            Some(page) => self.pages.push(page),
            None => self.give_up(circle),
        }
        is_last
    }

    fn give_up(&mut self, circle: CircleId) {
        self.circles.remove(&circle);
        (self.failure.iter_mut()).for_each(|it| it.stage = Stage::AwaitsFolding);
    }

    /// The circles of the failed write that have yet to be read far enough, with how far each has been.
    /// `None` if reading ahead is of no use.
    fn unread(
        &mut self,
        database: &Database,
        sync_state: &SyncState,
    ) -> Option<Vec<(CircleId, Position)>> {
        let (failure, progress) = (self.failure.as_ref()?, database.progress());
        if failure.at.0 <= progress.data.position.0.saturating_add(FEW_ENTRIES)
            || sync_state.rereading.is_some()
        {
            return None;
        }
        let audiences = database.outbox().item(failure.write)?.task.written();
        let mut unread = Vec::new();
        for circle in audiences.iter().filter_map(|it| it.circle()) {
            let held = sync_state.held.get(&circle);
            let chain = &held
                .filter(|it| it.load.is_none() && audiences.len() > 1)?
                .chain;
            let ahead = self.circles.entry(circle).or_insert_with(|| CircleAhead {
                chain: chain.clone(),
                missed: MissedWrites::default(),
                through: progress.data.position.max(chain.last()),
                writes: 0,
                schema_at: progress.chain.last_without_summary(),
            });
            unread.extend((ahead.through < failure.at).then_some((circle, ahead.through)));
        }
        Some(unread)
    }
}

impl CircleAhead {
    fn is_of_use(&self, database: &Database) -> bool {
        let progress = database.progress();
        progress.data.position < self.through
            && progress.chain.last_without_summary() == self.schema_at
    }

    /// `None` if the page is not the next, or the rosters that the device has do not bear it out.
    fn read(
        &mut self,
        (database, sync_state): (&Database, &SyncState),
        page: &CircleHistory,
        entries: &[Verified],
    ) -> Option<()> {
        let (audience, schema) = (page.circle.into(), database.rows().schema()?);
        self.writes += entries.len();
        if page.after != self.through || page.through <= page.after || self.writes > MOST_WRITES {
            return None;
        }
        for (position, entry, write) in
            verifying::writes_between(page.after, page.through, entries).ok()?
        {
            let part = (write.part(audience))
                .filter(|_| !sync_state.rosters.has_dropped(audience, position))?;
            let unsealed = (part, sync_state.unseal(entry, part));
            let body =
                (sync_state.check_unsealed(position, entry, unsealed, &self.chain, Some(schema)))
                    .ok()?;
            self.chain.extend_with_part(entry, part, position);
            if write.has_changes() {
                (self.missed).note(schema, (audience, position), body.changes());
            }
        }
        self.through = page.through;
        Some(())
    }
}

/// Reads the pages that have come, and asks for more or lets the failed write go again.
pub(super) fn poll(
    ahead: &mut ReadingAhead,
    pauses: &mut Pauses,
    replica: &mut Replica,
) -> Result<()> {
    let (session, sync_state) = (&mut replica.session, &replica.sync_state);

    let is_reading = |it: &ReadingAhead| {
        it.failure
            .as_ref()
            .is_some_and(|it| it.stage == Stage::Reading)
    };
    if !is_reading(ahead) && ahead.circles.is_empty() {
        ahead.pages.clear();
        return Ok(());
    }
    let pages = std::mem::take(&mut ahead.pages).into_iter();
    let pages = Vec::from_iter(pages.map(|mut it| (verified(sync_state, &mut it), it)));
    let unread = replica.device.lock().read(|database| {
        for (entries, page) in pages {
            let read = (ahead.circles.get_mut(&page.circle).zip(entries.as_ref()))
                .and_then(|(it, entries)| it.read((database, sync_state), &page, entries));
            match (read.and(entries), &mut ahead.failure) {
                (Some(entries), Some(failure)) => failure.has_news |= !entries.is_empty(),
                _ => ahead.give_up(page.circle),
            }
        }
        (ahead.circles).retain(|circle, it| it.is_of_use(database) || ahead.asked.contains(circle));
        Ok(is_reading(ahead).then(|| ahead.unread(database, sync_state)))
    })?;
    let Some((unread, failure)) = unread.zip(ahead.failure.as_mut()) else {
        return Ok(());
    };
    failure.stage = match &unread {
        Some(unread) if !unread.is_empty() => Stage::Reading,
        Some(_) if failure.has_news => Stage::MayGoAgain,
        _ => Stage::AwaitsFolding,
    };
    if failure.stage == Stage::MayGoAgain {
        tracing::debug!(through = %failure.at, "the device has read ahead for a failed guard");
        pauses.spare_reading(failure.at);
    }
    for (circle, after) in unread.into_iter().flatten() {
        if session.fetching.insert(circle) {
            ahead.asked.insert(circle);
            let through = failure.at;
            (session.outgoing).push(ToRelay::FetchBetween {
                circle,
                after,
                through,
            });
        }
    }
    Ok(())
}

/// An author may have joined after the last roster change that this device has read.
fn verified(sync_state: &SyncState, page: &mut CircleHistory) -> Option<Vec<Verified>> {
    let rosters = &sync_state.rosters;
    let entries = std::mem::take(&mut page.entries).into_iter();
    entries
        .map(|it| {
            let signer = rosters.signer(&it.entry).ok()?;
            Some((it.position, it.entry.verify(rosters.id(), signer).ok()?))
        })
        .collect()
}
