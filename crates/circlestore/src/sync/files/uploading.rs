//! Sending the chunks that a check has found missing, in pieces that yield to writes.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use circlestore_protocol::{
    Chunk, Hash,
    file::{CHUNK_BYTES, FileId, FileRequest},
    message::ToRelay,
};

use super::window::Window;
use crate::{
    Event, Result,
    storage::{
        Database,
        file_store::{self, Slot, checks},
    },
    sync::session::outgoing::Outgoing,
};

struct Upload {
    file: FileId,
    unsent: VecDeque<(u32, Hash)>,
}

#[derive(Default)]
pub(super) struct Uploading {
    uploads: BTreeMap<Slot, Upload>,
    /// What is left of the chunk that is going out.
    rest: Option<(FileId, Bytes)>,
    /// The chunks that have been started, and that the relay has yet to keep or refuse.
    unanswered: VecDeque<(Slot, (u32, Hash))>,
    /// Chunks that were not as they had been stored.
    damaged: Vec<(Slot, u32)>,
    /// How many chunks have been kept since there was nothing to upload, and how many the app has been told of.
    kept: usize,
    reported: usize,
    window: Window,
}

impl Uploading {
    pub fn start(&mut self, slot: Slot, file: FileId, chunks: Vec<(u32, Hash)>) {
        let unsent = chunks.into();
        self.uploads.entry(slot).or_insert(Upload { file, unsent });
    }

    pub fn has(&self, slot: Slot) -> bool {
        self.uploads.contains_key(&slot)
    }

    pub fn count(&self) -> usize {
        self.uploads.len()
    }

    pub fn note_received(&mut self, now_ms: u64) {
        self.window.note_received(now_ms);
    }

    /// Takes the answer to the oldest chunk. One that was refused goes again.
    pub fn note_answer(&mut self, database: &Database, is_kept: bool) -> Result<()> {
        let (slot, chunk) = (self.unanswered.pop_front()).ok_or(crate::Tampering::Nonsense)?;
        let Some(upload) = self.uploads.get_mut(&slot) else {
            return Ok(());
        };
        if !is_kept {
            upload.unsent.push_front(chunk);
            return Ok(());
        }
        self.kept += 1;
        let left = upload.unsent.len() + self.unanswered.iter().filter(|it| it.0 == slot).count();
        checks::note_unsent(database, slot, left)
    }

    /// What to tell the app, if the uploads have got further.
    pub fn take_progress(&mut self) -> Option<Event> {
        let unsent: usize = self.uploads.values().map(|it| it.unsent.len()).sum();
        let (kept, left) = (self.kept, unsent + self.unanswered.len());
        let is_news = kept > self.reported;
        self.kept = if left == 0 { 0 } else { kept };
        self.reported = self.kept;
        let [bytes, total_bytes] = [kept, kept + left].map(|it| it as u64 * CHUNK_BYTES as u64);
        is_news.then_some(Event::UploadingFiles { bytes, total_bytes })
    }

    pub fn has_found_damage(&self) -> bool {
        !self.damaged.is_empty()
    }

    /// Forgets the uploads that have nothing more to do, and returns whether there were any. A check comes next.
    pub fn end_finished(&mut self, database: &Database) -> Result<bool> {
        for (slot, number) in std::mem::take(&mut self.damaged) {
            let sealed = file_store::chunk(database, slot, number)?.unwrap_or_default();
            file_store::drop_if_damaged(database, slot, number, &sealed)?;
        }
        let before = self.uploads.len();
        self.uploads.retain(|slot, upload| {
            !upload.unsent.is_empty() || self.unanswered.iter().any(|it| it.0 == *slot)
        });
        Ok(self.uploads.len() < before)
    }

    /// Sends what the window has room for, with no more than `most_chunks` unanswered.
    pub fn send(
        &mut self,
        database: &Database,
        (now_ms, most_chunks): (u64, usize),
        outgoing: &mut Outgoing,
    ) -> Result<()> {
        while let Some(room) = self.window.room() {
            let next = match self.rest.take() {
                None => self.next_chunk(database, most_chunks)?,
                rest => rest,
            };
            let Some((file, mut rest)) = next else { break };
            // The tag at a chunk's end does not get a piece of its own.
            let is_last = rest.len() <= room + room / 2;
            let bytes = rest.split_to(if is_last { rest.len() } else { room });
            self.window.note_sent(now_ms, bytes.len());
            self.rest = (!is_last).then_some((file, rest));
            let ends = is_last.then_some(file);
            outgoing.push(ToRelay::File(FileRequest::Piece { bytes, ends }));
        }
        if self.has_found_damage() {
            outgoing.wake_by(now_ms);
        }
        Ok(())
    }

    /// Starts a chunk of the file that has the fewest left, so that a photo does not wait for a video.
    fn next_chunk(
        &mut self,
        database: &Database,
        most_chunks: usize,
    ) -> Result<Option<(FileId, Bytes)>> {
        let waiting = self.uploads.iter_mut().filter(|it| !it.1.unsent.is_empty());
        if self.unanswered.len() < most_chunks
            && let Some((&slot, upload)) = waiting.min_by_key(|it| it.1.unsent.len())
            && let Some((number, hash)) = upload.unsent.pop_front()
        {
            match file_store::chunk(database, slot, number)? {
                Some(sealed) if Chunk::of(&sealed).hash == hash => {
                    self.unanswered.push_back((slot, (number, hash)));
                    return Ok(Some((upload.file, sealed.into())));
                }
                Some(_) | None => self.damaged.push((slot, number)),
            }
        }
        Ok(None)
    }
}
