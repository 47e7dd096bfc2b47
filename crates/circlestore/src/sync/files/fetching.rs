//! Fetching the chunks that the app [wants](crate::storage::file_store::wants), and those of pinned files.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Chunk, Hash,
    file::{FileId, FileRequest, NoChunk, hash_in},
    message::ToRelay,
};

use crate::{
    Result, Tampering,
    storage::{
        Database,
        file_store::{
            self, Slot,
            wants::{self, FetchFailure, Want},
        },
    },
    sync::session::outgoing::Outgoing,
};

/// Enough to fill a fast link. The relay lets blocks and receipts pass them.
const CHUNKS_ON_THEIR_WAY: usize = 12;

struct Fetch {
    want: Want,
    /// The chunks before this one are here, or have been asked for.
    next: u32,
}

struct Asked {
    slot: Slot,
    file: FileId,
    number: u32,
    hash: Hash,
}

#[derive(Default)]
pub(super) struct Fetching {
    fetches: Vec<Fetch>,
    has_readers: bool,
    asked: VecDeque<Asked>,
    /// The chunks that have come and are sound, until they are stored.
    arrived: Vec<(Asked, Bytes, Vec<Audience>)>,
    /// The failures that the app has yet to be told of.
    failures: Vec<(Slot, u32, FetchFailure)>,
    /// Files that could not be fetched. A pin alone does not have them asked for again.
    failed: BTreeSet<Slot>,
}

impl Fetching {
    pub fn is_busy(&self) -> bool {
        !self.fetches.is_empty()
    }

    /// Whether the app is waiting for any of it, which it does not for a pin.
    pub fn is_awaited(&self) -> bool {
        self.has_readers && self.is_busy()
    }

    pub fn try_pins_again(&mut self) {
        self.failed.clear();
    }

    /// Reads what is wanted now.
    pub fn look(&mut self, database: &Database) -> Result<()> {
        let mut pins = wants::of_pins(database)?;
        pins.retain(|it| !self.failed.contains(&it.slot));
        let earlier = std::mem::take(&mut self.fetches);
        let open = wants::open(database)?;
        self.has_readers = !open.is_empty();
        for want in open.into_iter().chain(pins) {
            let same = earlier.iter().find(|it| it.want == want);
            let next = same.map_or(*want.chunks.start(), |it| it.next);
            self.fetches.push(Fetch { want, next });
        }
        Ok(())
    }

    /// Asks for as many chunks as may be on their way.
    pub fn ask(&mut self, database: &Database, outgoing: &mut Outgoing) -> Result<()> {
        for Fetch { want, next } in &mut self.fetches {
            let (slot, file) = (want.slot, want.file);
            let mut index = None;
            while self.asked.len() < CHUNKS_ON_THEIR_WAY && want.chunks.contains(next) {
                if index.is_none() {
                    index = file_store::chunk(database, slot, 0)?;
                }
                let (number, hash) = match &index {
                    Some(index) => (
                        std::mem::replace(next, *next + 1),
                        hash_in(index, *next - 1),
                    ),
                    None => (0, Some(file.index)),
                };
                let Some(hash) = hash else {
                    self.failures.push((slot, number, FetchFailure::TooShort));
                    break;
                };
                let is_asked = (self.asked.iter()).any(|it| (it.slot, it.number) == (slot, number));
                if !is_asked && file_store::count_missing(database, slot, &(number..=number))? > 0 {
                    outgoing.push(ToRelay::File(FileRequest::Get(file, hash)));
                    self.asked.push_back(Asked {
                        slot,
                        file,
                        number,
                        hash,
                    });
                }
                if index.is_none() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Takes the answer to the oldest request. `is_in` says whether the device is in an audience, by its own rosters.
    pub fn note_answer(
        &mut self,
        answer: Result<(Bytes, Vec<Audience>), NoChunk>,
        is_own: impl Fn(FileId) -> bool,
        is_in: impl Fn(Audience) -> bool,
    ) -> Result<()> {
        let asked = self.asked.pop_front().ok_or(Tampering::Nonsense)?;
        let failure = match answer {
            Ok((sealed, _)) if Chunk::of(&sealed).hash != asked.hash => FetchFailure::WrongBytes,
            Ok((sealed, mut audiences)) => {
                // A removal may have passed this chunk on the way, and no second purge would come for it.
                audiences.retain(|audience| is_in(*audience));
                if !audiences.is_empty() || is_own(asked.file) {
                    self.arrived.push((asked, sealed, audiences));
                    return Ok(());
                }
                FetchFailure::Relay(NoChunk::NotClaimed)
            }
            Err(no_chunk) => FetchFailure::Relay(no_chunk),
        };
        self.failures.push((asked.slot, asked.number, failure));
        Ok(())
    }

    pub fn has_chunks_to_store(&self) -> bool {
        !self.arrived.is_empty()
    }

    pub fn store_chunks(&self, database: &Database) -> Result<()> {
        let bytes: usize = self.arrived.iter().map(|it| it.1.len()).sum();
        file_store::room::require(database, 0, bytes as u64)?;
        self.arrived.iter().try_for_each(|(it, sealed, audiences)| {
            wants::keep_chunk(database, (it.slot, it.number), sealed, audiences)
        })
    }

    /// Follows the transaction of [`Self::store_chunks`].
    pub fn note_stored(&mut self, had_room: bool) {
        let lost = self.arrived.drain(..).filter(|_| !had_room);
        (self.failures).extend(lost.map(|(it, ..)| (it.slot, it.number, FetchFailure::DiskFull)));
    }

    pub fn has_outcomes(&self) -> bool {
        !self.failures.is_empty() || self.fetches.iter().any(|it| self.has_run_out(it))
    }

    /// Tells the app of the fetches that have ended. [`Self::look`] must follow, and takes up again any whose chunks
    /// were evicted meanwhile.
    pub fn store_outcomes(&mut self, database: &Database) -> Result<()> {
        for (slot, number, failure) in std::mem::take(&mut self.failures) {
            self.failed.insert(slot);
            wants::fail(database, slot, number, failure)?;
        }
        for fetch in std::mem::take(&mut self.fetches) {
            if self.has_run_out(&fetch) {
                if fetch.want.end_if_fetched(database)? {
                    wants::note_served(database, fetch.want.slot)?;
                }
            } else {
                self.fetches.push(fetch);
            }
        }
        Ok(())
    }

    /// Whether it has nothing left to ask for, or to wait for.
    fn has_run_out(&self, Fetch { want, next }: &Fetch) -> bool {
        let is_awaited = |it: &Asked| it.slot == want.slot && want.chunks.contains(&it.number);
        !want.chunks.contains(next) && !self.asked.iter().any(is_awaited)
    }
}
