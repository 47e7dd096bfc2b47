//! Whether a resumed audience has its part of one of this device's writes.
//!
//! The audience's sequence numbers show for certain that a part is missing. They cannot show that it is there, since
//! another copy of the device gives the same numbers to other writes. That takes the write's place or its id.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, DeviceId, Position, Rosters, WriteId};

use super::reports::chain_in_view;
use crate::{
    Result,
    storage::{Item, sent_writes, sent_writes::SentWrite},
    sync::receive::batch::ReceiveBatch,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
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
pub(super) struct OwnParts {
    /// When each of those writes was made, and each later one.
    times: BTreeSet<u64>,
    /// A position up to here means the same entry as it did.
    shared: Position,
}

impl OwnParts {
    pub fn new(batch: &ReceiveBatch<'_>, shared: Position) -> Result<Self> {
        let ids = sent_writes::ids_from_first_unsettled(batch.database)?.into_iter();
        let times = ids.map(|id| batch.database.time_of_write(id)).collect();
        Ok(Self { times, shared })
    }

    pub fn of_queued(
        &self,
        batch: &ReceiveBatch<'_>,
        item: &Item,
        audience: Audience,
    ) -> Result<Part> {
        let number = item.write_sequence.unwrap_or(0);
        self.find(batch, audience, batch.identity.id(), (item.id, number))
    }

    pub fn of_sent(
        &self,
        batch: &ReceiveBatch<'_>,
        write: &SentWrite,
        audience: Audience,
    ) -> Result<Part> {
        let author = write.former_author.unwrap_or(batch.identity.id());
        let part = self.find(batch, audience, author, (write.id, write.write_sequence))?;
        Ok(match part {
            Part::Taken if self.is_in_place(batch, write, audience) => Part::Present,
            part => part,
        })
    }

    /// Whether the audience has kept the place at which this device knew the write.
    pub fn is_in_place(
        &self,
        batch: &ReceiveBatch<'_>,
        write: &SentWrite,
        audience: Audience,
    ) -> bool {
        write.position <= self.shared
            && !(batch.sync_state.rosters).has_dropped(audience, write.position)
    }

    fn find(
        &self,
        batch: &ReceiveBatch<'_>,
        audience: Audience,
        author: DeviceId,
        (id, number): (WriteId, u64),
    ) -> Result<Part> {
        let rosters = &batch.sync_state.rosters;
        if (rosters.access(batch.identity.id(), audience, Rosters::NOW)).is_none() {
            return Ok(Part::Left);
        }
        let cut = rosters.latest_resume(audience).map(|it| it.resume.cut);
        let chain = chain_in_view(batch.database, batch.sync_state, audience);
        if rosters.awaits_resume(audience) || chain.is_none_or(|it| Some(it.last()) < cut) {
            return Ok(Part::Unknown);
        }
        let (rows, enrolment) = (batch.database.rows(), rosters.enrolment(author));
        if (rows.sequences().sequence_numbers(audience, enrolment)?).write < number {
            return Ok(Part::Missing);
        }
        // An outbox is sent in order. So the audience has this write if its latest is this one or a later one of the
        // same outbox. A write that went out withdrawn leaves no time, but a record of its loss.
        let latest = rows.sequences().latest_write_time(audience, enrolment)?;
        let anywhere = Position::START..=Position::HIGHEST;
        let is_there = latest >= batch.database.time_of_write(id) && self.times.contains(&latest)
            || (rows.losses().loss_of(audience, author, id, anywhere)?).is_some();
        Ok(if is_there { Part::Present } else { Part::Taken })
    }
}
