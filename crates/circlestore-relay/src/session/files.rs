//! A session's requests about files. [`Caller`] decides each.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use circlestore_protocol::{
    Chunk, DeviceId, Hash, WriteId,
    codec::encode,
    file::{self, CheckPurpose, FileCheck, FileId, FileReply},
    message::{CloseReason, ToDevice},
};
use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::{
    file_access::{Caller, LONGEST_WAIT_FOR_CLAIMS},
    replies::{AwaitedAnswer, ChunkReply},
};
use crate::{log::StoreLog, rates::UserRate};

const CHECKS_AT_ONCE: usize = 8;
/// How many indexes of other users' files a session remembers. A chunk that follows a forgotten one may have to go again.
const MOST_INDEXES: usize = 8;

/// A write's claims.
type Announcement = (WriteId, Vec<file::Claim>);

pub(super) struct FileDesk {
    caller: Caller,
    /// The pieces so far of the chunk that is on its way.
    partial: Mutex<Vec<u8>>,
    /// An index may not be stored yet when the chunks that it lists come.
    indexes: Mutex<VecDeque<(FileId, Bytes)>>,
    announced: Mutex<Option<Announcement>>,
    working: Arc<Semaphore>,
}

impl FileDesk {
    pub fn new(log: Arc<StoreLog>, device: DeviceId, rate: Arc<UserRate>) -> Self {
        Self {
            caller: Caller { log, device, rate },
            partial: Mutex::default(),
            indexes: Mutex::default(),
            announced: Mutex::default(),
            working: Semaphore::new(2 * file::IN_FLIGHT_CHUNKS).into(),
        }
    }

    pub async fn check(
        &self,
        files: Vec<FileCheck>,
    ) -> Result<AwaitedAnswer<ChunkReply>, CloseReason> {
        let names_too_many = files
            .iter()
            .any(|it| it.claims.len() > file::NAMED_AUDIENCES);
        if files.len() > file::CHECKED_FILES || names_too_many {
            return Err(CloseReason::BadMessage);
        }
        let (caller, own) = (self.caller.clone(), self.caller.audiences());
        let work = async move {
            let checks = stream::iter(files).map(|check| caller.check(check, &own));
            FileReply::Checked(checks.buffered(CHECKS_AT_ONCE).try_collect().await)
        };
        Ok(self.start(work).await)
    }

    pub fn announce(&self, announcement: Announcement) -> Result<(), CloseReason> {
        if announcement.1.len() > file::ANNOUNCED_CLAIMS {
            return Err(CloseReason::BadMessage);
        }
        *self.announced.lock() = Some(announcement);
        Ok(())
    }

    /// Adds the claims that have come with a write's upload to its announcement.
    pub fn announce_more(&self, write: WriteId, claims: Vec<file::Claim>) {
        if let Some((_, announced)) = self.announced.lock().as_mut().filter(|it| it.0 == write) {
            announced.extend(claims);
        }
    }

    /// Makes the claims that were announced for a write if `answer` says that it is saved, even if the session has ended by
    /// then. The device repeats them once it has the verdict, so a failure here needs no report.
    pub fn claim_once_saved(
        &self,
        write: WriteId,
        answer: AwaitedAnswer<Box<ToDevice>>,
    ) -> AwaitedAnswer<Box<ToDevice>> {
        let Some((_, claims)) = self.announced.lock().take().filter(|it| it.0 == write) else {
            return answer;
        };
        let (caller, own) = (self.caller.clone(), self.caller.audiences());
        let readers_wait = (caller.log.file_activity).begin_claims(claims.iter().map(|it| it.0));
        let (pass_on, passed_on) = oneshot::channel();
        self.caller.log.context().host().spawn(Box::pin(async move {
            let answer = answer.await;
            let is_saved = matches!(answer.as_deref(), Ok(ToDevice::Saved(_)));
            let claim = |(file, audience)| {
                let (claims, purpose) = (vec![audience], CheckPurpose::List);
                caller
                    .check(
                        FileCheck {
                            file,
                            claims,
                            purpose,
                        },
                        &own,
                    )
                    .map(drop)
            };
            let claims = stream::iter(if is_saved { claims } else { Vec::new() });
            let mut claiming = claims.for_each_concurrent(CHECKS_AT_ONCE, claim).boxed();
            let host = caller.log.context().host();
            let is_done = host
                .within(LONGEST_WAIT_FOR_CLAIMS, &mut claiming)
                .await
                .is_some();
            let _ = pass_on.send(answer);
            if !is_done {
                claiming.await;
            }
            drop(readers_wait);
        }));
        async { passed_on.await.or(Err(CloseReason::Unavailable))? }.boxed()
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
        let (caller, index) = (self.caller.clone(), self.index_for(file, &bytes));
        let work = async move { FileReply::Kept(caller.keep(file, bytes, index).await) };
        Ok(Some(self.start(work).await))
    }

    /// The index of another user's file, if this chunk or a recent one is that.
    fn index_for(&self, file: FileId, chunk: &Bytes) -> Option<Bytes> {
        if self.caller.is_uploader_of(file) {
            return None;
        }
        let mut indexes = self.indexes.lock();
        if chunk.len() >= size_of::<Hash>() && Chunk::of(chunk).hash == file.index {
            indexes.push_front((file, chunk.clone()));
            indexes.truncate(MOST_INDEXES);
        }
        Some(indexes.iter().find(|it| it.0 == file)?.1.clone())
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
