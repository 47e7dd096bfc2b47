//! Whether a resumed audience has its part of one of this device's writes.
//!
//! The audience's sequence numbers show for certain that a part is missing. They cannot show that it is there, since
//! another copy of the device gives the same numbers to other writes. That takes the write's place or its id.
//!
//! An audience keeps a [hash chain](WritesHash) of each author's ids. Given the hash before a write, the device can
//! check that the chain runs through that write. So it keeps guesses at those hashes. A wrong guess proves nothing.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
};

use circlestore_protocol::{Audience, DeviceId, Position, Rosters, WriteId, WritesHash};

use super::{expected_writes, listed_writes, recorded_losses};
use crate::{
    Result,
    storage::{
        Item,
        questioned::KeptParts,
        sent_writes::{self, SentWrite},
    },
    sync::{batch::Batch, state::questions::HashesAtLosses},
};

/// How many of the guesses for one write lead to guesses for the next.
const GUESSES_CARRIED: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::sync) enum Part {
    Present,
    Missing,
    /// Another copy of the device has used its number, for this write or for another.
    Taken,
    /// The audience has yet to resume, or to load.
    Unknown,
    /// The user is no longer in it.
    Left,
}

/// Looks for the parts of the writes that are queued or in question.
pub(in crate::sync) struct OwnParts {
    /// A position up to here means the same entry as it did.
    shared: Position,
    hashes: HashesAtLosses,
    /// The writes that are known to be in each author's chain, once that has been asked.
    chains: RefCell<BTreeMap<(Audience, DeviceId), BTreeSet<WriteId>>>,
}

impl OwnParts {
    pub fn new(shared: Position, hashes: HashesAtLosses) -> Self {
        Self {
            shared,
            hashes,
            chains: RefCell::default(),
        }
    }

    /// For the writes that are saved before the device can count its own again.
    pub fn since_the_losses(batch: &Batch<'_>) -> Self {
        Self::new(
            Position::START,
            batch.sync_state.recovery.hashes_at_losses(),
        )
    }

    /// Whether the audience's chain of this device's writes runs through that one.
    pub fn proves(&self, batch: &Batch<'_>, audience: Audience, id: WriteId) -> Result<bool> {
        self.is_in_chain(batch, (audience, batch.identity.id()), id)
    }

    pub fn of_queued(&self, batch: &Batch<'_>, item: &Item, audience: Audience) -> Result<Part> {
        let write = (item.id, item.write_sequence.unwrap_or(0));
        self.find(batch, (audience, batch.identity.id()), write, false)
    }

    pub fn of_sent(
        &self,
        batch: &Batch<'_>,
        write: &SentWrite,
        audience: Audience,
    ) -> Result<Part> {
        let author = write.former_author.unwrap_or(batch.identity.id());
        let is_in_place = self.is_in_place(batch, write, audience);
        let write = (write.id, write.write_sequence);
        self.find(batch, (audience, author), write, is_in_place)
    }

    /// Whether the audience has kept the place at which this device knew the write.
    pub fn is_in_place(&self, batch: &Batch<'_>, write: &SentWrite, audience: Audience) -> bool {
        write.position <= self.shared
            && !write.is_given_up
            && !(batch.sync_state.rosters).has_dropped(audience, write.position)
    }

    /// The verdict on the parts that are present. One in another place may have another than it had.
    pub fn verdict_on_kept(
        &self,
        batch: &Batch<'_>,
        write: &SentWrite,
        parts: &BTreeMap<Audience, Part>,
    ) -> Result<KeptParts> {
        let mut losses = Vec::new();
        for &(audience, losses_seen) in &write.losses_seen {
            if parts.get(&audience) != Some(&Part::Present) {
                continue;
            }
            let only = [audience].into_iter();
            let recorded =
                recorded_losses::recorded_loss(batch, write.id, Position::HIGHEST, only)?;
            let records = batch.database.rows().losses();
            let may_be_pruned = !records.has_losses_since(audience, losses_seen)?
                && self.is_in_place(batch, write, audience);
            match recorded.or(write.loss.filter(|_| may_be_pruned)) {
                Some(loss) => losses.push(loss),
                None => return Ok(KeptParts::MayHaveApplied),
            }
        }
        Ok(recorded_losses::most_specific(losses).map_or(KeptParts::None, KeptParts::Lost))
    }

    fn find(
        &self,
        batch: &Batch<'_>,
        (audience, author): (Audience, DeviceId),
        (id, number): (WriteId, u64),
        is_in_place: bool,
    ) -> Result<Part> {
        let rosters = &batch.sync_state.rosters;
        if (rosters.access(batch.identity.id(), audience, Rosters::NOW)).is_none() {
            return Ok(Part::Left);
        }
        let cut = rosters.latest_resume(audience).map(|it| it.resume.cut);
        let chain = batch.sync_state.chain_in_view(batch.database, audience);
        if rosters.awaits_resume(audience) || chain.is_none_or(|it| Some(it.last()) < cut) {
            return Ok(Part::Unknown);
        }
        let (rows, enrolment) = (batch.database.rows(), rosters.enrolment(author));
        let numbers = rows.sequences().sequence_numbers(audience, enrolment)?;
        if numbers.write < number {
            return Ok(Part::Missing);
        }
        // A write that went out withdrawn may be left out of the chain, but there is a record of its loss.
        let anywhere = Position::START..=Position::HIGHEST;
        let is_there = is_in_place
            || (rows.losses().loss_of(audience, author, id, anywhere)?).is_some()
            || self.is_in_chain(batch, (audience, author), id)?;
        let time = batch.database.time_of_write(id);
        Ok(if is_there {
            Part::Present
        } else if rows
            .sequences()
            .may_have(audience, enrolment, number, time)?
        {
            Part::Taken
        } else {
            // Another copy has used its number for another write, so it will go under a new id.
            Part::Missing
        })
    }

    fn is_in_chain(
        &self,
        batch: &Batch<'_>,
        (audience, author): (Audience, DeviceId),
        id: WriteId,
    ) -> Result<bool> {
        Ok(match self.chains.borrow_mut().entry((audience, author)) {
            Entry::Occupied(known) => known.get().contains(&id),
            Entry::Vacant(unknown) => {
                let author = batch.sync_state.rosters.enrolment(author);
                let numbers =
                    (batch.database.rows().sequences()).sequence_numbers(audience, author)?;
                let ids = self.ids_in_chain(batch, audience, numbers.writes_hash)?;
                unknown.insert(ids).contains(&id)
            }
        })
    }

    /// Follows a chain back from its `last` hash, for as long as its links are this device's writes.
    fn ids_in_chain(
        &self,
        batch: &Batch<'_>,
        audience: Audience,
        mut last: WritesHash,
    ) -> Result<BTreeSet<WriteId>> {
        let mut writes = sent_writes::with_hashes_before(batch.database, audience)?;
        for item in batch.database.outbox().items() {
            if item.task.written().contains(&audience) {
                writes.entry(item.seq).or_insert((item.id, Vec::new()));
            }
        }
        let (mut previous, mut carried) = (0, vec![WritesHash::default()]);
        for (&seq, (id, guesses)) in &mut writes {
            guesses.splice(..0, self.hashes.between(audience, previous, seq));
            carried.retain(|it| !guesses.contains(it));
            guesses.append(&mut carried);
            let after = guesses.iter().map(|it| it.followed_by(WritesHash(id.0)));
            carried.extend(after.take(GUESSES_CARRIED));
            previous = seq;
        }
        let mut ids = BTreeSet::new();
        for (id, guesses) in writes.into_values().rev() {
            let leads_here = |it: &WritesHash| it.followed_by(WritesHash(id.0)) == last;
            if let Some(before) = guesses.into_iter().find(leads_here) {
                ids.insert(id);
                last = before;
            }
        }
        Ok(ids)
    }
}

/// Comes before an audience's rows are replaced.
pub(in crate::sync) fn note_hashes(
    hashes: &mut HashesAtLosses,
    batch: &mut Batch<'_>,
    audience: Audience,
) -> Result<()> {
    let outbox = batch.database.outbox();
    let mut queued = outbox.items().iter();
    let first = queued.find(|it| it.task.written().contains(&audience));
    let after = first.map_or(outbox.last_seq(), |it| it.seq - 1);
    let author = batch.sync_state.rosters.enrolment(batch.identity.id());
    let folded = (batch.database.rows().sequences()).sequence_numbers(audience, author)?;
    // What has been folded so far was not compared with the writes that are now in question.
    let sequences = batch.database.rows().sequences();
    sequences.set_unchecked_time(
        audience,
        author,
        sequences.latest_write_time(audience, author)?,
    )?;
    listed_writes::forget(batch.database, Some(audience))?;
    // A circle that is loading has no numbers.
    let expected = expected_writes::hash_so_far(batch, audience)?;
    for (after, hash) in [(after, folded.writes_hash), expected] {
        if hash != WritesHash::default() {
            hashes.add(audience, after, hash);
        }
    }
    Ok(())
}
