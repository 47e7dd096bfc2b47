//! A session's uploads and downloads of chunks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Chunk, DeviceId, Hash, Manifest, Rosters, codec::encode, limits::IN_FLIGHT_UPLOADS,
    message::ToDevice,
};
use tokio::sync::{Semaphore, oneshot};

use super::replies::ChunkReply;
use crate::{
    Unserved,
    checkpoints::{chunk_message, chunk_publisher},
    engine::Upload,
    limits::Limit,
    log::StoreLog,
    rates::{UserRate, Work},
    sequencer::Holding,
};

/// A chunk counts as at least this much, which bounds their number too.
const LEAST_CHARGE: u64 = 16 << 10;
/// A keeper's quota is this many times another user's.
const KEEPER_SHARES: u64 = 8;
/// What each chunk adds to [`Holding::WITHIN`].
const HOLD_EACH_CHUNK: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub(super) struct ChunkDesk {
    log: Arc<StoreLog>,
    device: DeviceId,
    rate: Arc<UserRate>,
    uploading: Arc<Semaphore>,
}

impl ChunkDesk {
    pub fn new(log: Arc<StoreLog>, device: DeviceId, rate: Arc<UserRate>) -> Self {
        Self {
            log,
            device,
            rate,
            uploading: Semaphore::new(IN_FLIGHT_UPLOADS).into(),
        }
    }

    /// The answer to `GetChunk`.
    pub async fn get(self, audience: Audience, hash: Hash) -> Result<ChunkReply, Unserved> {
        let message = match chunk_publisher(&self.log, self.device, audience, hash) {
            Some(publisher) => chunk_message(&self.log, publisher, hash).await?,
            None => None,
        };
        self.log
            .context()
            .metrics()
            .sent_chunks
            .inc_by(message.is_some().into());
        let refusal = || ChunkReply {
            message: encode(&ToDevice::Chunk { hash, bytes: None }).into(),
            after: self.log.head().position,
        };
        Ok(message.map_or_else(refusal, ChunkReply::from))
    }

    /// Starts an upload, so that the requests behind it wait for no disk and no rate.
    pub async fn put(&self, bytes: Bytes) -> oneshot::Receiver<ToDevice> {
        let (desk, permit) = (self.clone(), self.uploading.clone().acquire_owned().await);
        let (answer, answered) = oneshot::channel();
        self.log.context().host().spawn(Box::pin(async move {
            let chunk = Chunk::of(&bytes);
            desk.pace(chunk).await;
            let kept = desk.keep(chunk, bytes).await.unwrap_or_else(|error| {
                tracing::warn!(store = %desk.log.id(), %error, "a chunk was not kept");
                false
            });
            let metrics = &desk.log.context().metrics();
            if kept {
                &metrics.kept_chunks
            } else {
                &metrics.refused_chunks
            }
            .inc();
            let _ = answer.send(ToDevice::ChunkKept {
                hash: chunk.hash,
                kept,
            });
            drop(permit);
        }));
        answered
    }

    /// Keeps a manifest's chunks from being collected until the device's entry of that number is in
    /// the log.
    pub async fn hold(&self, manifest: &Manifest, number: u64) -> Holding {
        // Uploads that are under way are mostly for another audience, and may be waiting for the rate.
        let is_uploading = self.uploading.available_permits() < IN_FLIGHT_UPLOADS;
        if is_uploading && matches!(self.hold_now(manifest, number).await, Holding::Held) {
            return Holding::Held;
        }
        let _earlier_uploads = self.uploading.acquire_many(IN_FLIGHT_UPLOADS as u32).await;
        self.hold_now(manifest, number).await
    }

    async fn hold_now(&self, manifest: &Manifest, number: u64) -> Holding {
        let mut chunks: Vec<_> = manifest.chunks().copied().collect();
        chunks.sort_by_key(|chunk| (chunk.hash, chunk.bytes));
        chunks.dedup();
        let number = number.min(Upload::HIGHEST_ENTRY);
        let context = &self.log.context();
        let held = context
            .engine()
            .hold_chunks(self.log.id(), self.device, &chunks, number);
        match context
            .host()
            .within(
                Holding::WITHIN + HOLD_EACH_CHUNK * chunks.len() as u32,
                held,
            )
            .await
        {
            Some(Ok(true)) => Holding::Held,
            Some(Ok(false)) => Holding::Missing,
            Some(Err(_)) | None => Holding::Unknown,
        }
    }

    /// Uploads take turns on the disk with the log. A keeper's are not slowed, since every device depends on the
    /// store's checkpoints.
    async fn pace(&self, chunk: Chunk) {
        let (rates, context) = (self.log.rates(), self.log.context());
        if self.shares() != KEEPER_SHARES {
            let work = Work::of_bytes(charge(chunk) as usize, context.limits());
            (rates.pace_upload(&self.rate, work, context, self.log.id())).await;
        }
    }

    async fn keep(&self, chunk: Chunk, bytes: Bytes) -> Result<bool, Unserved> {
        let context = &self.log.context();
        let room = context.limits().upload_bytes.saturating_mul(self.shares());
        if !self
            .rate
            .uploads
            .charge(
                charge(chunk),
                room,
                context.host().now(),
                self.unnamed_bytes(),
            )
            .await?
        {
            context.metrics().throttled_users.report(
                self.log.id(),
                self.rate.user(),
                Limit::Uploads,
                context.host().now(),
            );
            return Ok(false);
        }
        let upload = Upload {
            publisher: self.device,
            chunk,
            at_ms: context.host().unix_ms(),
            held_for: 0,
        };
        context
            .engine()
            .put_chunk(self.log.id(), upload, bytes)
            .await?;
        Ok(true)
    }

    /// How many times [`crate::Limits::upload_bytes`] the user may have uploaded that no manifest
    /// names.
    fn shares(&self) -> u64 {
        let view = self.log.view();
        let roster = view.state.rosters().store();
        let user = roster
            .acting_user(self.device, Rosters::NOW)
            .ok()
            .and_then(|user| roster.user(user));
        user.map_or(0, |user| {
            if user.may_keep(Rosters::NOW) {
                KEEPER_SHARES
            } else {
                1
            }
        })
    }

    /// Revoked devices count too, or a user could start afresh by linking another.
    async fn unnamed_bytes(&self) -> Result<u64, Unserved> {
        let devices = self
            .log
            .view()
            .state
            .rosters()
            .store()
            .siblings(self.device);
        let mut uploads = Vec::new();
        for device in devices {
            uploads.extend(
                self.log
                    .context()
                    .engine()
                    .uploads(self.log.id(), Some(device))
                    .await?,
            );
        }
        let publishers: BTreeSet<_> = uploads.iter().map(|upload| upload.publisher).collect();
        let view = self.log.view();
        let named: BTreeSet<_> = publishers
            .into_iter()
            .flat_map(|it| view.state.catalogue().named(Some(it)))
            .collect();
        let unnamed = uploads
            .iter()
            .filter(|upload| !named.contains(&(upload.publisher, upload.chunk.hash)));
        Ok(unnamed.map(|upload| charge(upload.chunk)).sum())
    }
}

fn charge(chunk: Chunk) -> u64 {
    u64::from(chunk.bytes).max(LEAST_CHARGE)
}
