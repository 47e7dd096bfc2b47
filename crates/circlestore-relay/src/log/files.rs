//! Keeping files, and the claims on them, in the engine.
//!
//! Both are stored as chunks, so they are in every engine, backup and mirror, and count against the store's quota. Each
//! file has two made-up publishers, which differ in their last bit. One has the file's chunks. The other has its
//! [**notes**](Note), such as a claim for each audience. A note is known by its hash and length, so listing them is
//! enough, and none is ever read.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Chunk, DeviceId, Hash,
    codec::{digest, encode},
    file::FileId,
};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::StoreLog;
use crate::{
    engine::{EngineError, Upload},
    limits::ReadLane,
};

/// The [`Upload::held_for`] that tells what belongs to a file from a checkpoint's chunks. No entry has such a number.
const OF_A_FILE: u64 = 1 << 62;
/// A chunk's is raised to this when its file is claimed. A collector that has looked before then cannot delete it.
const OF_A_CLAIMED_FILE: u64 = OF_A_FILE + 1;
const DROPS_AT_ONCE: usize = 64;
const READS_AT_ONCE: usize = 8;
/// How long a chunk counts as sound once it has been stored or read, unless half of the retention is shorter.
const SOUND_FOR: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, serde::Serialize)]
pub(crate) enum Note {
    Claim(Audience),
    /// The relay has at some time deleted the file.
    Deleted,
    /// The chunk with this hash that was uploaded at this time is damaged or missing. The note does not apply to a later
    /// upload. The chunk is not dropped, since that would delete a mirror's sound copy too.
    Lost(Hash, u64),
    /// Any other fact, by its digest.
    Fact(Hash),
    /// A restore has lost the file's claims, and nobody knows which audience had one. Like a claim it keeps the file
    /// for good, but it lets nobody fetch it.
    Kept,
}

impl Note {
    /// This device has sent this chunk, and is not of the user who stored the file.
    pub fn shown(device: DeviceId, chunk: Hash) -> Self {
        Self::Fact(digest("shown chunk", &(device, chunk)))
    }

    fn lost(upload: &Upload) -> Self {
        Self::Lost(upload.chunk.hash, upload.at_ms)
    }

    fn hash(self) -> Hash {
        Chunk::of(&encode(&self)).hash
    }
}

/// The notes on one file.
#[derive(Default)]
pub(crate) struct FileNotes {
    /// Those that are long enough to hold a hash. No claim is.
    long: BTreeSet<Hash>,
    /// The others, each with the time at which it was made.
    short: BTreeMap<Hash, u64>,
}

impl FileNotes {
    pub fn has(&self, note: Note) -> bool {
        let hash = note.hash();
        self.short.contains_key(&hash) || self.long.contains(&hash)
    }

    pub fn is_claimed_for(&self, audience: Audience) -> bool {
        self.has(Note::Claim(audience))
    }

    pub fn claimed_at_ms(&self, audience: Audience) -> Option<u64> {
        self.short.get(&Note::Claim(audience).hash()).copied()
    }

    pub fn is_claimed(&self) -> bool {
        self.short.len() > usize::from(self.was_deleted())
    }

    pub fn was_deleted(&self) -> bool {
        self.has(Note::Deleted)
    }

    fn is_lost(&self, upload: &Upload) -> bool {
        !self.long.is_empty() && self.has(Note::lost(upload))
    }

    fn add(&mut self, note: &Upload) {
        if note.chunk.bytes as usize > size_of::<Hash>() {
            self.long.insert(note.chunk.hash);
        } else {
            self.short.insert(note.chunk.hash, note.at_ms);
        }
    }
}

/// One file of one store, whether or not the engine has any of it.
#[derive(Clone, Copy)]
pub(crate) struct KeptFile<'a> {
    log: &'a StoreLog,
    /// That of its chunks.
    publisher: DeviceId,
}

fn with_last_bit(DeviceId(mut bytes): DeviceId, is_set: bool) -> DeviceId {
    bytes[7] = bytes[7] & !1 | u8::from(is_set);
    DeviceId(bytes)
}

impl KeptFile<'_> {
    pub async fn notes(self) -> Result<FileNotes, EngineError> {
        let mut notes = FileNotes::default();
        for upload in self.list(with_last_bit(self.publisher, true)).await? {
            notes.add(&upload);
        }
        Ok(notes)
    }

    pub async fn chunks(self) -> Result<Vec<Upload>, EngineError> {
        self.list(self.publisher).await
    }

    /// The chunks of a file that is claimed. No collector that is at work can delete them any more.
    pub async fn hold_chunks(self) -> Result<Vec<Upload>, EngineError> {
        let (engine, store) = (self.log.context().engine(), self.log.id());
        loop {
            let chunks = self.chunks().await?;
            let loose = chunks.iter().filter(|it| it.held_for < OF_A_CLAIMED_FILE);
            let loose = Vec::from_iter(loose.map(|it| it.chunk));
            let hold = || engine.hold_chunks(store, self.publisher, &loose, OF_A_CLAIMED_FILE);
            if loose.is_empty() || hold().await? {
                return Ok(chunks);
            }
        }
    }

    pub async fn put_chunk(self, bytes: Bytes) -> Result<(), EngineError> {
        let size = bytes.len() as u64;
        let kept = self.put(self.publisher, bytes).await;
        self.log.file_activity.note_upload();
        self.log
            .grown_bytes
            .fetch_add(size, std::sync::atomic::Ordering::Relaxed);
        kept
    }

    /// A chunk that is here and sound. One that is listed and is not sound is noted as lost.
    pub async fn chunk(self, hash: Hash) -> Result<Option<Bytes>, EngineError> {
        if let Some(bytes) = self.read(hash).await? {
            return Ok(Some(bytes));
        }
        // It is read again once it has been listed, since it may have come only just now.
        match (self.chunks().await?.into_iter()).find(|it| it.chunk.hash == hash) {
            Some(upload) => self.read_or_note(upload, &self.notes().await?).await,
            None => Ok(None),
        }
    }

    /// Leaves out the chunks that are lost, so that a device which has them sends them again. With `reads_back`, it first
    /// reads those that have not lately been found sound. If one is known to be lost it reads all the others in any case,
    /// because a reader stops at the first and the device may not check again.
    pub async fn without_lost(
        self,
        mut chunks: Vec<Upload>,
        notes: &FileNotes,
        reads_back: bool,
    ) -> Result<Vec<Upload>, EngineError> {
        let (context, activity, listed) =
            (self.log.context(), &self.log.file_activity, chunks.len());
        chunks.retain(|it| !notes.is_lost(it));
        let (has_losses, now_ms) = (chunks.len() < listed, context.host().unix_ms());
        let period_ms = SOUND_FOR.min(context.limits().retention / 2).as_millis() as u64;
        let is_due = reads_back
            && chunks
                .iter()
                .any(|it| it.at_ms.abs_diff(now_ms) >= period_ms)
            && !activity.has_read_back(self.publisher, now_ms, period_ms);
        if !has_losses && !is_due {
            return Ok(chunks);
        }
        let if_sound = |upload| async move {
            let bytes = self.read_or_note(upload, notes).await?;
            Ok::<_, EngineError>(bytes.map(|_| upload))
        };
        let reads = stream::iter(chunks).map(if_sound).buffered(READS_AT_ONCE);
        let sound: Vec<_> = reads.try_collect().await?;
        activity.note_read_back(self.publisher);
        Ok(sound.into_iter().flatten().collect())
    }

    async fn read_or_note(
        self,
        upload: Upload,
        notes: &FileNotes,
    ) -> Result<Option<Bytes>, EngineError> {
        let sound = self.read(upload.chunk.hash).await?;
        if sound.is_none() && !notes.is_lost(&upload) {
            self.log.context().metrics().bad_chunks.inc();
            tracing::error!(store = %self.log.id(), file = %self.publisher, "a chunk of a file is damaged or missing");
            self.note(Note::lost(&upload)).await?;
        }
        Ok(sound)
    }

    async fn read(self, hash: Hash) -> Result<Option<Bytes>, EngineError> {
        let (context, store) = (self.log.context(), self.log.id());
        let read = context.engine().sound_chunk(store, self.publisher, hash);
        context.in_turn(ReadLane::Chunks, read).await
    }

    /// After a claim [`Self::hold_chunks`] must follow, before anyone is told which chunks there are.
    pub async fn note(self, note: Note) -> Result<(), EngineError> {
        let publisher = with_last_bit(self.publisher, true);
        self.put(publisher, encode(&note).into()).await
    }

    async fn list(self, publisher: DeviceId) -> Result<Vec<Upload>, EngineError> {
        let context = self.log.context();
        let read = context.engine().uploads(self.log.id(), Some(publisher));
        context.in_turn(ReadLane::Chunks, read).await
    }

    async fn put(self, publisher: DeviceId, bytes: Bytes) -> Result<(), EngineError> {
        let (context, store) = (self.log.context(), self.log.id());
        let upload = Upload {
            publisher,
            chunk: Chunk::of(&bytes),
            at_ms: context.host().unix_ms(),
            held_for: OF_A_FILE,
        };
        context.engine().put_chunk(store, upload, bytes).await
    }
}

impl Upload {
    /// Whether it is a file's chunk, or a note on a file.
    pub fn is_of_a_file(&self) -> bool {
        matches!(self.held_for, OF_A_FILE | OF_A_CLAIMED_FILE)
    }

    /// The [`FileId::publisher`] of the file that it belongs to, if any.
    pub(crate) fn file(&self) -> Option<DeviceId> {
        (self.is_of_a_file()).then(|| with_last_bit(self.publisher, false))
    }

    /// The most that a checkpoint's chunk is held for.
    pub(crate) const HIGHEST_ENTRY: u64 = OF_A_FILE - 1;
}

impl StoreLog {
    pub fn file(&self, file: FileId) -> KeptFile<'_> {
        self.file_under(file.publisher())
    }

    /// The file with this [`FileId::publisher`].
    pub fn file_under(&self, publisher: DeviceId) -> KeptFile<'_> {
        KeptFile {
            log: self,
            publisher,
        }
    }

    /// Whether a file has been uploaded here since the last call.
    pub fn take_news_of_files(&self) -> bool {
        self.file_activity.take_news()
    }

    /// If the store has resumed after a loss: the note that a file was without claims at some time since. They may have
    /// been lost, so the devices that audiences have resumed from may make them again.
    pub fn orphans_note(&self) -> Option<Note> {
        let resume = *self.view().state.rosters().latest_resume(Audience::Store)?;
        Some(Note::Fact(digest(
            "unclaimed file",
            &(resume.position, resume.author),
        )))
    }

    /// Deletes the files that nobody has claimed, and that have had no chunk since `abandoned_before`. `uploads` is all
    /// that belongs to files, as of one moment. Returns whether some unclaimed files are left.
    pub async fn collect_files(
        &self,
        uploads: Vec<Upload>,
        abandoned_before: u64,
    ) -> Result<bool, EngineError> {
        let mut files = BTreeMap::<DeviceId, (Vec<Upload>, FileNotes)>::new();
        let (orphan, mut new_orphans) = (self.orphans_note(), BTreeSet::new());
        let orphans_hash = orphan.map(Note::hash);
        for upload in uploads {
            let publisher = with_last_bit(upload.publisher, false);
            if Some(upload.chunk.hash) == orphans_hash && upload.at_ms >= abandoned_before {
                new_orphans.insert(publisher);
            }
            let (chunks, notes) = files.entry(publisher).or_default();
            if publisher == upload.publisher {
                chunks.push(upload);
            } else {
                notes.add(&upload);
            }
        }
        files.retain(|_, (chunks, notes)| !chunks.is_empty() && !notes.is_claimed());
        let unclaimed = files.len();
        files.retain(|_, (chunks, _)| chunks.iter().all(|it| it.at_ms < abandoned_before));
        let (log, context) = (self, self.context());
        let mut deleted = 0;
        for (&publisher, (chunks, notes)) in files.iter().filter(|it| !new_orphans.contains(it.0)) {
            // A restore may have lost its claims. Devices get a whole retention to make them again.
            if let Some(orphan) = orphan.filter(|it| !notes.has(*it)) {
                KeptFile { log, publisher }.note(orphan).await?;
                continue;
            }
            deleted += 1;
            KeptFile { log, publisher }.note(Note::Deleted).await?;
            for some in chunks.chunks(DROPS_AT_ONCE) {
                context.engine().drop_chunks(log.id(), some).await?;
                context.metrics().dropped_chunks.inc_by(some.len() as u64);
            }
        }
        Ok(deleted < unclaimed)
    }
}
