//! A count of what this device's ids have written to a circle that is out of view. `copies/hidden_circles.rs` says why.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    AuthorSequences, CircleId, DeviceId, Position, Rosters, SequenceNumbers, StoreFormat,
    VerifiedEntry, Write, WriteId, WriteKind, WritesHash,
};

use super::transfer::Transfer;
use crate::{
    Result,
    storage::{Database, Item, Sql},
};

/// The time of day at which each tally was first cut off. It is on disk, since a run may last only a moment.
pub(in crate::sync) const CUT_OFF_AT: &str = "tallies cut off at";
/// A write that is refused so often must not hold up the outbox for as long as a key is missing.
const MOST_ROUNDS: u8 = 8;
/// Long enough for another member to answer a request for a key or a checkpoint.
const LONGEST_HOLD_UP_MS: u64 = 20_000;

/// For each id: the writes that a relay says it has made to a circle, and the hash that they lead to.
pub(in crate::sync) type Claims = BTreeMap<DeviceId, (Vec<WriteId>, WritesHash)>;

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
    fn follow_lists(&mut self, rosters: &Rosters, claims: Claims, cursor: Position) {
        let mut numbers = BTreeMap::from_iter(self.numbers.iter());
        for (author, (ids, hash)) in claims {
            numbers
                .entry(rosters.enrolment(author))
                .or_default()
                .writes_hash = hash;
            self.logged.extend(ids);
        }
        self.numbers = numbers.into_iter().collect();
        self.through = cursor;
        self.is_cut_off = false;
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

    /// One that starts from the numbers which a circle had at `through`.
    pub fn new(through: Position, numbers: AuthorSequences, logged: BTreeSet<WriteId>) -> Self {
        Self {
            through,
            numbers,
            logged,
            is_cut_off: false,
            is_overdue: false,
            rounds: 0,
            has_sought_a_checkpoint: false,
            checkpoint_read: Position::START,
        }
    }

    pub fn through(&self) -> Position {
        self.through
    }

    /// Whether the outbox waits for a circle whose numbers cannot be had.
    pub fn holds_up_the_outbox(&self, database: &Database, circle: CircleId) -> bool {
        let waiting = || writes_to(database, circle).count();
        self.is_cut_off
            && waiting() > 0
            && (!self.is_overdue || waiting() == database.outbox().items().len())
    }

    /// Gets past what a relay has trimmed: by a checkpoint, or once the wait is over by the relay's lists. Returns how
    /// long that wait still lasts.
    pub fn pass_what_is_trimmed(
        &mut self,
        database: &Database,
        (rosters, me): (&Rosters, DeviceId),
        (circle, transfer): (CircleId, Option<&Transfer>),
        claims: impl FnOnce() -> Result<Claims>,
    ) -> Result<Option<u64>> {
        if let Some(transfer) = self.way_on(transfer).filter(|_| self.is_cut_off) {
            self.start_from(database, (rosters, me), circle, transfer)?;
        }
        let Some(since) = cut_off_at(database)?.remove(&circle) else {
            return Ok(None);
        };
        // A clock that has been set back must not lengthen the wait.
        let left = LONGEST_HOLD_UP_MS.saturating_sub(database.unix_ms().abs_diff(since));
        self.is_overdue = left == 0;
        if self.is_overdue && self.is_cut_off && self.rounds < MOST_ROUNDS {
            self.rounds += 1;
            self.follow_lists(rosters, claims()?, database.progress().data.position);
        }
        Ok((left > 0).then_some(left))
    }

    /// Adds the circle's next writes, which reach to `through`. The tally must get as far as `needed`.
    pub fn add_page(
        &mut self,
        database: &Database,
        (rosters, me): (&Rosters, DeviceId),
        (circle, through, needed): (CircleId, Position, Position),
        writes: &[(Position, &VerifiedEntry, &Write)],
    ) -> Result<()> {
        let after = self.through;
        let ids = rosters.store().ids_of(me);
        for (_, entry, _) in writes {
            let (author, next) = (rosters.enrolment(entry.author), SequenceNumbers::of(entry));
            // The kept numbers may reach into the block in which the circle left the view.
            if ids.contains(&entry.author) && self.numbers.of(author).advance(next).is_ok() {
                self.numbers.note(author, next);
            }
            if ids.contains(&entry.actor()) {
                let id = entry.first_id();
                (self.logged).extend(database.outbox().item(id).map(|_| id));
            }
            // After a restart, other authors' entries add to an id's numbers.
            let Some(write) = entry.write() else { continue };
            for (author, given) in SequenceNumbers::authors_given_back(&write.kind) {
                if ids.contains(&author) {
                    self.numbers.take_back(rosters.enrolment(author), given);
                }
            }
            // Restated rows do not say which writes they hold.
            if let WriteKind::Restated(covered) = &write.kind {
                let own = covered.iter().filter(|it| ids.contains(&it.author));
                let last = own.map(|it| it.write_sequence).max();
                let held = writes_to(database, circle).filter(|it| it.write_sequence <= last);
                self.logged.extend(held.map(|it| it.id));
            }
        }
        self.is_cut_off = false;
        if through <= after {
            self.cut_off(database, circle)?;
        }

        self.rounds += u8::from(after < needed && needed <= through);
        self.through = through;
        Ok(())
    }

    /// The relay has trimmed what follows. Returns true, once, if a circle that `lacks_a_key` must look for a checkpoint.
    pub fn note_trimmed(
        &mut self,
        database: &Database,
        (circle, transfer): (CircleId, Option<&Transfer>),
        lacks_a_key: bool,
    ) -> Result<bool> {
        self.cut_off(database, circle)?;
        Ok(lacks_a_key
            && self.way_on(transfer).is_none()
            && !std::mem::replace(&mut self.has_sought_a_checkpoint, true))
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

pub(in crate::sync) fn cut_off_at(database: &Database) -> Result<BTreeMap<CircleId, u64>> {
    Ok(database.get(CUT_OFF_AT)?.unwrap_or_default())
}

pub(in crate::sync) fn writes_to(
    database: &Database,
    circle: CircleId,
) -> impl Iterator<Item = &Item> {
    let items = database.outbox().items().iter();
    items.filter(move |item| item.saved.is_none() && item.task.written().contains(&circle.into()))
}
