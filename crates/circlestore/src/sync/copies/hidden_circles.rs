//! What a device's other ids have written to a circle that it cannot load, as when a key is missing.
//!
//! A write that a copy has taken along must name that: see [`OtherCopies`]. It takes no key, since an entry's
//! author, id and sequence number are in the clear. So the device keeps its ids' numbers when the circle leaves
//! the view, and adds the entries that have come since. If the log has been trimmed past that, it starts from the
//! numbers in a checkpoint, which it can read although it cannot bring the rows up to date.
//!
//! Numbers that lack an entry do no harm. The write then names too little, and is refused.
//!
//! If there are no such numbers, the write [waits](outbox_waits) a while for the circle. It then goes by
//! [the relay's lists](listed_writes). If those are false it is refused, so it still cannot apply twice.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use circlestore_protocol::{
    AuthorSequences, CircleId, DeviceId, OtherCopies, Position, Rosters, SequenceNumbers,
    StoreFormat, WriteId, WriteKind, message::ToRelay,
};
use circlestore_rows::Loss;

use super::listed_writes;
use crate::{
    Result,
    storage::{Database, Item, Sql},
    sync::{
        Syncer,
        load::transfer::Transfer,
        receive::{batch::ReceiveBatch, circles, inbound::Verified, writes::writes_between},
        sync_state::SyncState,
    },
};

/// Each [`Tally`] as it was when its circle left the view.
const RECORD: &str = "own ids in hidden circles";
/// The time of day at which each tally was first cut off. It is on disk, since a run may last only a moment.
const CUT_OFF_AT: &str = "tallies cut off at";
/// A write that is refused so often must not hold up the outbox for as long as a key is missing.
const MOST_ROUNDS: u8 = 8;
/// Long enough for another member to answer a request for a key or a checkpoint.
const LONGEST_HOLD_UP_MS: u64 = 20_000;

type Kept = BTreeMap<CircleId, (Position, AuthorSequences, BTreeSet<WriteId>)>;

/// The writes of this device's ids to one circle.
pub(in crate::sync) struct Tally {
    through: Position,
    pub numbers: AuthorSequences,
    /// The queued writes that may be among them.
    pub logged: BTreeSet<WriteId>,
    /// The relay no longer has what follows.
    is_cut_off: bool,
    /// It has been so for too long to hold up anything else.
    is_overdue: bool,
    /// How often it has been brought up to date.
    rounds: u8,
    /// Whether the circle's load has been started again, to get a checkpoint for it.
    has_sought_a_checkpoint: bool,
    /// Where the latest checkpoint stands whose numbers have been read, or were of no use.
    checkpoint_read: Position,
}

impl Tally {
    fn cut_off(&mut self, database: &Database, circle: CircleId) -> Result<()> {
        self.is_cut_off = true;
        let mut times = cut_off_at(database)?;
        times.entry(circle).or_insert(database.unix_ms());
        database.put(CUT_OFF_AT, &times)
    }

    /// The circle's load plan, if it may take the tally past what has been trimmed.
    fn way_on<'a>(&self, transfer: Option<&'a Transfer>) -> Option<&'a Transfer> {
        let reached = self.through.max(self.checkpoint_read);
        transfer.filter(|it| it.is_downloaded() && it.through.position > reached)
    }

    /// Goes on to `cursor` by what the relay has listed.
    fn follow_lists(
        &mut self,
        database: &Database,
        rosters: &Rosters,
        circle: CircleId,
        cursor: Position,
    ) -> Result<()> {
        let mut numbers = BTreeMap::from_iter(self.numbers.iter());
        for (author, (ids, hash)) in listed_writes::claims(database, circle.into())? {
            numbers
                .entry(rosters.enrolment(author))
                .or_default()
                .writes_hash = hash;
            self.logged.extend(ids);
        }
        self.numbers = numbers.into_iter().collect();
        self.through = cursor;
        self.is_cut_off = false;
        Ok(())
    }

    /// Goes on from the end of a load plan.
    fn start_from(
        &mut self,
        database: &Database,
        (rosters, me): (&Rosters, DeviceId),
        circle: CircleId,
        transfer: &Transfer,
    ) -> Result<()> {
        let published = transfer.published_numbers(database.connection(), circle.into())?;
        self.checkpoint_read = transfer.through.position;
        let Some(mut published) = published else {
            return Ok(());
        };
        let own = Vec::from_iter(
            rosters
                .store()
                .ids_of(me)
                .into_iter()
                .map(|id| rosters.enrolment(id)),
        );
        published.retain(|it| own.contains(&it.author));
        for item in writes_to(database, circle) {
            // The times leave out a write that went out withdrawn in format 5.
            let is_timed = rosters.store().format_at(item.made_at) >= StoreFormat::SIX;
            let may_be_logged = published.iter().any(|it| {
                it.numbers.write >= item.write_sequence.unwrap_or(0)
                    && (!is_timed || it.made >= database.time_of(item))
            });
            self.logged.extend(may_be_logged.then_some(item.id));
        }
        self.numbers = published.iter().map(|it| (it.author, it.numbers)).collect();
        (self.through, self.is_cut_off) = (transfer.through.position, false);
        Ok(())
    }
}

/// How much a device can name in a circle that is out of view.
pub(in crate::sync) enum Coverage<'a> {
    Enough(&'a Tally),
    /// It is being fetched.
    NotYet,
    Never,
}

/// How far a tally must reach: past the other ids' writes from before this one, and those that a relay has
/// since refused a write for.
pub(in crate::sync) fn needed(
    rosters: &Rosters,
    me: DeviceId,
    guard_failed_at: Position,
) -> Position {
    guard_failed_at.max(rosters.enrolment(me))
}

pub(in crate::sync) fn coverage(tally: Option<&Tally>, needed: Position) -> Coverage<'_> {
    match tally {
        Some(tally) if tally.is_cut_off => Coverage::Never,
        Some(tally) if tally.through >= needed => Coverage::Enough(tally),
        Some(tally) if tally.rounds >= MOST_ROUNDS => Coverage::Never,
        Some(_) | None => Coverage::NotYet,
    }
}

/// Whether a queued write waits for a circle whose numbers cannot be had. It holds up other items only for a
/// while, since a member who withholds the circle's key must not stop those.
pub(in crate::sync) fn outbox_waits(database: &Database, sync_state: &SyncState) -> bool {
    let mut cut_off = sync_state.tallies.iter().filter(|(_, it)| it.is_cut_off);
    cut_off.any(|(circle, tally)| {
        let waiting = writes_to(database, *circle).count();
        waiting > 0 && (!tally.is_overdue || waiting == database.outbox().items().len())
    })
}

fn cut_off_at(database: &Database) -> Result<BTreeMap<CircleId, u64>> {
    Ok(database.get(CUT_OFF_AT)?.unwrap_or_default())
}

fn kept(database: &Database) -> Result<Kept> {
    Ok(database.get(RECORD)?.unwrap_or_default())
}

/// Comes before a circle's rows, which stand at `folded`, are taken out of view.
pub(in crate::sync) fn keep_tally(
    batch: &ReceiveBatch<'_>,
    circle: CircleId,
    folded: Position,
) -> Result<()> {
    let (database, rosters) = (&*batch.database, &batch.sync_state.rosters);
    let (sequences, losses) = (database.rows().sequences(), database.rows().losses());
    let (audience, mut numbers, mut logged) = (circle.into(), Vec::new(), BTreeSet::new());
    for id in rosters.store().ids_of(batch.identity.id()) {
        let author = rosters.enrolment(id);
        numbers.push((author, sequences.sequence_numbers(audience, author)?));
        for item in writes_to(database, circle) {
            let (sequence, time) = (item.write_sequence.unwrap_or(0), database.time_of(item));
            let loss = losses.loss_of(audience, id, item.id, Position::START..=Rosters::NOW)?;
            if sequences.may_have(audience, author, sequence, time)?
                || loss.is_some_and(|it| it != Loss::DeviceCopied)
            {
                logged.insert(item.id);
            }
        }
    }
    listed_writes::start_all_again(batch, audience)?;
    let mut kept = kept(database)?;
    kept.insert(circle, (folded, numbers.into_iter().collect(), logged));
    database.put(RECORD, &kept)
}

/// An id's numbers when the circle left the view, and the time up to which their writes may be in the outbox.
pub(super) fn last_in_view(
    database: &Database,
    circle: CircleId,
    author: Position,
) -> Result<(SequenceNumbers, u64)> {
    let (_, numbers, logged) = kept(database)?.remove(&circle).unwrap_or_default();
    let times = logged.into_iter().map(|id| database.time_of_write(id));
    Ok((numbers.of(author), times.max().unwrap_or(0)))
}

/// The circle is back in view, or has been purged.
pub(in crate::sync) fn forget_tally(batch: &mut ReceiveBatch<'_>, circle: CircleId) -> Result<()> {
    batch.sync_state.tallies.remove(&circle);
    let mut times = cut_off_at(batch.database)?;
    if times.remove(&circle).is_some() {
        batch.database.put(CUT_OFF_AT, &times)?;
    }
    let mut kept = kept(batch.database)?;
    match kept.remove(&circle) {
        None => Ok(()),
        Some(_) if kept.is_empty() => batch.database.forget(RECORD),
        Some(_) => batch.database.put(RECORD, &kept),
    }
}

/// The device leaves the log in which the tallies were counted.
pub(in crate::sync) fn forget_tallies(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    batch.sync_state.tallies.clear();
    batch.database.forget(RECORD)
}

fn writes_to(database: &Database, circle: CircleId) -> impl Iterator<Item = &Item> {
    let items = database.outbox().items().iter();
    items.filter(move |item| item.saved.is_none() && item.task.written().contains(&circle.into()))
}

/// Asks for the entries that queued writes are waiting for.
pub(in crate::sync) fn fetch(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    let (session, sync_state) = (&mut syncer.session, &mut syncer.sync_state);
    let me = syncer.identity.id();
    let hidden = (sync_state.loads()).filter(|(circle, _, load)| {
        load.missing.is_some() || sync_state.is_stuck((*circle).into())
    });
    let hidden = Vec::from_iter(hidden.map(|(circle, ..)| circle));
    if hidden.is_empty() || sync_state.is_changing_identity {
        return Ok(());
    }
    let rosters = &sync_state.rosters;
    let needed = needed(rosters, me, session.sender.guard_failed_at());
    let is_shared = |item: &Item| {
        let others = |sequence| OtherCopies::of(rosters, me, sequence, Rosters::NOW);
        item.write_sequence.and_then(others).is_some()
    };
    syncer.device.lock().read(|database| {
        let through = database.progress().data.position;
        for circle in hidden {
            if !writes_to(database, circle).any(is_shared) {
                continue;
            }
            let tally = match sync_state.tallies.entry(circle) {
                Entry::Occupied(tally) => tally.into_mut(),
                Entry::Vacant(place) => {
                    let kept = kept(database)?.remove(&circle);
                    let (through, numbers, logged) = kept.unwrap_or_default();
                    place.insert(Tally {
                        through,
                        numbers,
                        logged,
                        is_cut_off: false,
                        is_overdue: false,
                        rounds: 0,
                        has_sought_a_checkpoint: false,
                        checkpoint_read: Position::START,
                    })
                }
            };
            let transfer = sync_state.transfers.get(&circle.into());
            if let Some(transfer) = tally.way_on(transfer).filter(|_| tally.is_cut_off) {
                tally.start_from(database, (rosters, me), circle, transfer)?;
            }
            if let Some(since) = cut_off_at(database)?.get(&circle) {
                // A clock that has been set back must not lengthen the wait.
                let left = LONGEST_HOLD_UP_MS.saturating_sub(database.unix_ms().abs_diff(*since));
                tally.is_overdue = left == 0;
                if left > 0 {
                    session.wake_by(now_ms + left);
                } else if tally.is_cut_off && tally.rounds < MOST_ROUNDS {
                    tally.rounds += 1;
                    tally.follow_lists(database, rosters, circle, through)?;
                }
            }
            if through >= needed
                && matches!(coverage(Some(tally), needed), Coverage::NotYet)
                && session.fetching.insert(circle)
            {
                session.tallying.insert(circle);
                session.outgoing.push(ToRelay::FetchBetween {
                    circle,
                    after: tally.through,
                    through,
                });
            }
        }
        Ok(())
    })
}

/// Takes in a page of the circle's writes.
pub(in crate::sync) fn read_page(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
    (after, through): (Position, Position),
    entries: &[Verified],
) -> Result<()> {
    let writes = writes_between(after, through, entries)?;
    let (rosters, tallies) = (&batch.sync_state.rosters, &mut batch.sync_state.tallies);
    let Some(tally) = tallies.get_mut(&circle).filter(|it| it.through == after) else {
        return Ok(());
    };
    let ids = rosters.store().ids_of(batch.identity.id());
    for (_, entry, _) in &writes {
        let (author, next) = (rosters.enrolment(entry.author), SequenceNumbers::of(entry));
        // The kept numbers may reach into the block in which the circle left the view.
        if ids.contains(&entry.author) && tally.numbers.of(author).advance(next).is_ok() {
            tally.numbers.note(author, next);
        }
        if ids.contains(&entry.actor()) {
            let id = entry.first_id();
            (tally.logged).extend(batch.database.outbox().item(id).map(|_| id));
        }
        // After a restart, other authors' entries add to an id's numbers.
        let Some(write) = entry.write() else { continue };
        for (author, given) in SequenceNumbers::authors_given_back(&write.kind) {
            if ids.contains(&author) {
                tally.numbers.take_back(rosters.enrolment(author), given);
            }
        }
        // Restated rows do not say which writes they hold.
        if let WriteKind::Restated(covered) = &write.kind {
            let own = covered.iter().filter(|it| ids.contains(&it.author));
            let last = own.map(|it| it.write_sequence).max();
            let held = writes_to(batch.database, circle).filter(|it| it.write_sequence <= last);
            tally.logged.extend(held.map(|it| it.id));
        }
    }
    tally.is_cut_off = false;
    if through <= after {
        tally.cut_off(batch.database, circle)?;
    }
    let needed = needed(
        rosters,
        batch.identity.id(),
        batch.session.sender.guard_failed_at(),
    );
    tally.rounds += u8::from(after < needed && needed <= through);
    tally.through = through;
    Ok(())
}

/// The relay has trimmed what was asked for. A circle that waits for a key downloads no checkpoint by itself,
/// so its load starts again, once.
pub(in crate::sync) fn note_trimmed(batch: &mut ReceiveBatch<'_>, circle: CircleId) -> Result<()> {
    batch.session.fetching.remove(&circle);
    let sync_state = &mut *batch.sync_state;
    let lacks_a_key = (sync_state.load_of(circle)).is_some_and(|it| it.missing.is_some());
    let Some(tally) = sync_state.tallies.get_mut(&circle) else {
        return Ok(());
    };
    tally.cut_off(batch.database, circle)?;
    let has_a_way_on = tally
        .way_on(sync_state.transfers.get(&circle.into()))
        .is_some();
    if lacks_a_key && !has_a_way_on && !std::mem::replace(&mut tally.has_sought_a_checkpoint, true)
    {
        circles::reload_from_checkpoint(batch, circle)?;
    }
    Ok(())
}
