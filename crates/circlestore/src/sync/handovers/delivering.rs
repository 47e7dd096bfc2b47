//! Sending the device's own parcels, and its prohibitions.

use std::collections::VecDeque;

use circlestore_protocol::{
    WriteId,
    codec::decode,
    file::{FileId, short_hash},
    handover::{HandoverReply, HandoverRequest, Parcel},
};

use crate::{
    Result, Tampering,
    storage::{
        Database,
        file_store::{self, Slot},
        handovers::{self, Prohibitions},
    },
};

/// How long nothing is sent after a relay has put something off, unless the app asks for a sync.
const PAUSE_MS: u64 = 60_000;

/// A request that is on its way.
pub(super) enum Delivery {
    /// The parcel of this write, and its files.
    Parcel(WriteId, Vec<FileId>),
    Chunk,
    Prohibition(usize),
}

/// A chunk of a file, and the slot that the file is in.
type Piece = (FileId, Slot, u32);

#[derive(Default)]
pub(super) struct Delivering {
    /// The number of the last parcel that has been sent.
    sent_through: i64,
    prohibitions_sent: usize,
    paused_until: Option<u64>,
    /// The last look has found nothing more to send, and there has been no news since.
    is_done: bool,
    /// For a revoked device: the parcel whose files are going out, and the chunks that the relay still lacks.
    uploading: Option<(WriteId, VecDeque<Piece>)>,
}

impl Delivering {
    pub fn note_news(&mut self) {
        self.is_done = false;
    }

    pub fn try_now(&mut self) {
        (self.paused_until, self.is_done) = (None, false);
    }

    /// False spares a poll the look at the database.
    pub fn may_have_work(&self, now_ms: u64) -> bool {
        !self.is_done && self.paused_until.is_none_or(|until| until <= now_ms)
    }

    /// Follows the last answer. Whatever is still due goes again.
    pub fn start_over(&mut self) {
        (self.sent_through, self.prohibitions_sent) = (0, 0);
    }

    pub fn next(
        &mut self,
        database: &Database,
        has_session: bool,
    ) -> Result<Option<(Delivery, HandoverRequest)>> {
        if let Some((_, chunks)) = &mut self.uploading
            && let Some((file, slot, number)) = chunks.pop_front()
        {
            let bytes = file_store::chunk(database, slot, number)?.unwrap_or_default();
            return Ok(Some((
                Delivery::Chunk,
                HandoverRequest::Chunk(file, bytes.into()),
            )));
        }
        let Prohibitions { mut all, heard } = Prohibitions::load(database)?;
        let index = heard.max(self.prohibitions_sent);
        if has_session && index < all.len() {
            self.prohibitions_sent = index + 1;
            let (users, devices) = all.swap_remove(index);
            return Ok(Some((
                Delivery::Prohibition(index),
                HandoverRequest::Forbid(users, devices),
            )));
        }
        let Some((number, write, bytes)) = handovers::next_due(database, self.sent_through)? else {
            self.is_done = true;
            return Ok(None);
        };
        self.sent_through = number;
        let files = decode::<Parcel>(&bytes)?.envelope.files;
        Ok(Some((
            Delivery::Parcel(write, files),
            HandoverRequest::Deposit(bytes.into()),
        )))
    }

    /// A device that has a session uploads its files by itself. A revoked one sends them here, and its parcel counts as
    /// saved only after them.
    pub fn take(
        &mut self,
        database: &Database,
        answered: (Delivery, HandoverReply),
        has_session: bool,
        now_ms: u64,
    ) -> Result<()> {
        self.is_done = false;
        match answered {
            (_, HandoverReply::Later) => {
                tracing::info!("a relay takes no hand-overs for now");
                (self.paused_until, self.uploading) = (Some(now_ms + PAUSE_MS), None);
            }
            (Delivery::Parcel(write, _), HandoverReply::Refused) => {
                handovers::note_answer(database, write, false)?
            }
            (Delivery::Parcel(write, _), HandoverReply::Kept(_)) if has_session => {
                handovers::note_answer(database, write, true)?
            }
            (Delivery::Parcel(write, files), HandoverReply::Kept(kept)) => {
                let mut lacking = VecDeque::new();
                for (file, kept) in files.into_iter().zip(kept) {
                    let Some(slot) = file_store::find(database, file)? else {
                        continue;
                    };
                    let chunks = file_store::hashes(database, slot)?.into_iter();
                    let chunks = chunks.filter(|(_, hash)| !kept.contains(&short_hash(*hash)));
                    lacking.extend(chunks.map(|(number, _)| (file, slot, number)));
                }
                self.uploading = Some((write, lacking));
            }
            // A chunk that is refused has been damaged here, and no other try would help.
            (Delivery::Chunk, HandoverReply::Done | HandoverReply::Refused) => {}
            (Delivery::Prohibition(index), HandoverReply::Done | HandoverReply::Refused) => {
                let mut prohibitions = Prohibitions::load(database)?;
                prohibitions.heard += usize::from(prohibitions.heard == index);
                prohibitions.save(database)?;
            }
            _ => return Err(Tampering::Nonsense.into()),
        }
        match self.uploading.take_if(|it| it.1.is_empty()) {
            Some((write, _)) => handovers::note_answer(database, write, true),
            None => Ok(()),
        }
    }
}
