//! A session's requests about files: who may upload, claim and fetch one.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Chunk, DeviceId, Hash, Rosters,
    codec::encode,
    file::{self, CheckedFile, Claims, FileId, FileReply, NoChunk, short_hash},
    message::{Budget, CloseReason, Refusal, ToDevice},
};
use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::{
    replies::{AwaitedAnswer, ChunkReply},
    shown_files::ShownFiles,
};
use crate::{
    engine::EngineError,
    log::{FileNotes, StoreLog},
    rates::{UserRate, Work},
};

/// What a claim counts as in its user's budget, and a chunk at least. That bounds their number too.
const LEAST_CHARGE: usize = 16 << 10;
/// While others write, files may be uploaded at so many times a user's sustained rate. Unlike a write, a file is not
/// passed on to every reader.
const RATE_SHARES: usize = 16;
/// The longest that the write behind a claim waits for it. A write is never refused for the sake of a file.
const CLAIMS_GO_FIRST_FOR: Duration = Duration::from_secs(1);
const CHECKS_AT_ONCE: usize = 8;
const ENGINE_RETRY_MS: u32 = 1_000;

pub(super) struct FileDesk {
    caller: Caller,
    /// The pieces so far of the chunk that is on its way.
    partial: Mutex<Vec<u8>>,
    working: Arc<Semaphore>,
}

#[derive(Clone)]
struct Caller {
    log: Arc<StoreLog>,
    device: DeviceId,
    rate: Arc<UserRate>,
    shown: Arc<Mutex<ShownFiles>>,
}

impl FileDesk {
    pub fn new(log: Arc<StoreLog>, device: DeviceId, rate: Arc<UserRate>) -> Self {
        Self {
            caller: Caller {
                log,
                device,
                rate,
                shown: Arc::default(),
            },
            partial: Mutex::default(),
            working: Semaphore::new(2 * file::IN_FLIGHT_CHUNKS).into(),
        }
    }

    /// Returns once the claims are durable, unless that takes long. Whoever reads the write that follows them can then
    /// fetch its files.
    pub async fn check(
        &self,
        files: Vec<(FileId, Vec<Audience>)>,
    ) -> Result<AwaitedAnswer<ChunkReply>, CloseReason> {
        let names_too_many = files.iter().any(|it| it.1.len() > file::NAMED_AUDIENCES);
        if files.len() > file::CHECKED_FILES || names_too_many {
            return Err(CloseReason::BadMessage);
        }
        let (caller, host) = (self.caller.clone(), self.caller.log.context().host());
        let work = async move {
            let checks = stream::iter(files).map(|(file, audiences)| caller.check(file, audiences));
            FileReply::Checked(checks.buffered(CHECKS_AT_ONCE).try_collect().await)
        };
        let mut answer = self.start(work).await;
        Ok(match host.within(CLAIMS_GO_FIRST_FOR, &mut answer).await {
            Some(answer) => async { answer }.boxed(),
            None => answer,
        })
    }

    /// Takes a piece. If that ends its chunk, this starts to store it.
    pub async fn add(
        &self,
        piece: &[u8],
        ends: Option<FileId>,
    ) -> Result<Option<AwaitedAnswer<ChunkReply>>, CloseReason> {
        let (file, bytes) = {
            let mut partial = self.partial.lock();
            if partial.len() + piece.len() > file::SEALED_CHUNK_BYTES {
                return Err(CloseReason::BadMessage);
            }
            partial.extend_from_slice(piece);
            let Some(file) = ends else { return Ok(None) };
            (file, Bytes::from(std::mem::take(&mut *partial)))
        };
        let caller = self.caller.clone();
        // This is decided in the order of arrival, since the index may not be stored yet when the next chunk comes.
        let is_expected = caller.is_uploader_of(file)
            || (caller.shown.lock()).note(file, Chunk::of(&bytes).hash, &bytes);
        let work = async move { FileReply::Kept(caller.keep(file, bytes, is_expected).await) };
        Ok(Some(self.start(work).await))
    }

    /// Nothing is read until it is this answer's turn, so a slow reader holds no chunks in memory.
    pub fn get(&self, file: FileId, hash: Hash) -> AwaitedAnswer<ChunkReply> {
        let caller = self.caller.clone();
        async move { Ok(encoded(FileReply::Chunk(caller.get(file, hash).await))) }.boxed()
    }

    /// Runs `work` aside, so that the requests behind it wait for no disk and no rate.
    async fn start(
        &self,
        work: impl Future<Output = FileReply> + Send + 'static,
    ) -> AwaitedAnswer<ChunkReply> {
        let permit = self.working.clone().acquire_owned().await;
        let (answer, answered) = oneshot::channel();
        self.caller.log.context().host().spawn(Box::pin(async move {
            let _ = answer.send(encoded(work.await));
            drop(permit);
        }));
        (answered.map_err(|_| CloseReason::Unavailable.into())).boxed()
    }
}

fn encoded(reply: FileReply) -> ChunkReply {
    Bytes::from(encode(&ToDevice::File(reply))).into()
}

impl Caller {
    async fn check(
        &self,
        id: FileId,
        mut audiences: Vec<Audience>,
    ) -> Result<CheckedFile, Refusal> {
        let (file, failed) = (self.log.file(id), |error| self.failed(error));
        let notes = file.notes().await.map_err(failed)?;
        let names_some = !audiences.is_empty();
        // The device need not be in these audiences: the entry that creates one may be behind this request.
        audiences.retain(|audience| !notes.is_claimed_for(*audience));
        let are_all_known = names_some && audiences.is_empty();
        if !are_all_known && !self.may_claim(id, &notes) {
            let (claims, chunks) = (Claims::Ignored, Vec::new());
            return Ok(CheckedFile { claims, chunks });
        }
        let claims = match audiences.len() {
            0 => Claims::Known,
            new => self.spend(new * LEAST_CHARGE, 2).map(|()| Claims::Added)?,
        };
        let puts = stream::iter(audiences).map(|audience| file.claim(audience));
        let puts = puts.buffered(CHECKS_AT_ONCE).try_collect::<()>();
        puts.await.map_err(failed)?;
        let chunks = match notes.is_claimed() || claims == Claims::Added {
            true => file.hold_chunks().await.map_err(failed)?,
            false => file.chunks().await.map_err(failed)?,
        };
        let chunks = file.without_lost(chunks, &notes).await.map_err(failed)?;
        let chunks = chunks.iter().take(file::CHUNKS);
        let chunks = chunks.map(|it| short_hash(it.chunk.hash)).collect();
        Ok(CheckedFile { claims, chunks })
    }

    /// Anyone may send a chunk that the file's index lists, since that cannot change the file.
    async fn keep(&self, id: FileId, bytes: Bytes, is_expected: bool) -> Result<(), Refusal> {
        let (log, context) = (&self.log, self.log.context());
        if !(self.is_in_the_store() && (is_expected || self.is_listed(id, &bytes).await?)) {
            return Err(circlestore_protocol::Denial::Invalid.into());
        }
        (context.restricted().refusal(log.id())).map_or(Ok(()), Err)?;
        let charge = bytes.len().max(LEAST_CHARGE);
        self.spend(charge, 1)?;
        let work = Work::of_bytes(charge / RATE_SHARES, context.limits());
        (log.rates().pace_upload(&self.rate, work, context, log.id())).await;
        let kept = log.file(id).put_chunk(bytes).await;
        context.metrics().kept_chunks.inc_by(kept.is_ok().into());
        kept.map_err(|error| self.failed(error))
    }

    async fn get(&self, id: FileId, hash: Hash) -> Result<(Bytes, Vec<Audience>), NoChunk> {
        let file = self.log.file(id);
        let notes = file.notes().await.or(Err(NoChunk::Unavailable))?;
        let absent = match notes.was_deleted() && !notes.is_claimed() {
            true => NoChunk::Gone,
            false => NoChunk::NotUploaded,
        };
        let audiences = self.audiences_claiming(&notes);
        if audiences.is_empty() && !self.is_uploader_of(id) {
            return Err(match notes.is_claimed() {
                true => NoChunk::NotClaimed,
                false => absent,
            });
        }
        let chunk = file.chunk(hash).await.or(Err(NoChunk::Unavailable))?;
        let sent = &self.log.context().metrics().sent_chunks;
        sent.inc_by(chunk.is_some().into());
        Ok((chunk.ok_or(absent)?, audiences))
    }

    async fn is_listed(&self, id: FileId, bytes: &[u8]) -> Result<bool, Refusal> {
        let index = self.log.file(id).chunk(id.index).await;
        let index = index.map_err(|error| self.failed(error))?;
        let hash = Chunk::of(bytes).hash;
        Ok(index.is_some_and(|index| file::hashes_in(&index).any(|it| it == hash)))
    }

    fn may_claim(&self, file: FileId, notes: &FileNotes) -> bool {
        self.is_uploader_of(file)
            || !self.audiences_claiming(notes).is_empty()
            || (self.is_in_the_store() && self.shown.lock().has_all_of(file))
    }

    fn is_uploader_of(&self, file: FileId) -> bool {
        self.rate.user() == Some(file.uploader) && self.is_in_the_store()
    }

    fn is_in_the_store(&self) -> bool {
        (self.log.view().state.rosters()).may_fetch(self.device, Audience::Store)
    }

    /// Those that the device is in now.
    fn audiences_claiming(&self, notes: &FileNotes) -> Vec<Audience> {
        let view = self.log.view();
        let (rosters, user) = (view.state.rosters(), self.rate.user());
        let circles = (user.into_iter()).flat_map(|user| rosters.circles_of(user, Rosters::NOW));
        std::iter::once(Audience::Store)
            .chain(circles.map(Audience::from))
            .filter(|it| notes.is_claimed_for(*it) && rosters.may_fetch(self.device, *it))
            .take(file::NAMED_AUDIENCES)
            .collect()
    }

    /// Charges the user's budget for files. Claims may run further ahead than chunks, so that a user who has spent it
    /// on uploads can still share what she has uploaded.
    fn spend(&self, bytes: usize, days_ahead: u32) -> Result<(), Refusal> {
        let context = self.log.context();
        let now = context.host().now();
        match (self.rate).charge_file(bytes, days_ahead, context.limits(), now) {
            true => Ok(()),
            false => Err(Refusal::OverBudget(Budget::WriteBytes)),
        }
    }

    fn failed(&self, error: EngineError) -> Refusal {
        tracing::warn!(store = %self.log.id(), %error, "a request about a file has failed");
        let retry_ms = ENGINE_RETRY_MS;
        Refusal::Busy { retry_ms }
    }
}
