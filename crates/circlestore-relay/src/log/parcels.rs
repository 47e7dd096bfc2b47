//! Keeping a store's [hand-overs](circlestore_protocol::handover) in the engine.
//!
//! They are the chunks of one made-up [file](super::files) that is never collected. So they are in every engine, backup
//! and mirror, and count against the store's quota. A relay remembers their envelopes, and so reads each only once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, Chunk, DeviceId, Hash, UserId, Wrap,
    codec::{decode, encode},
    handover::Parcel,
};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard};

use super::{Note, StoreLog};
use crate::engine::EngineError;

/// No file has this one, since a file's is a hash.
const PUBLISHER: DeviceId = DeviceId([0, 0, 0, 0, 0, 0, 0, 2]);
/// How long another relay's changes may go unnoticed, where no fresh answer is asked for.
const STALE_AFTER: Duration = Duration::from_secs(5);

/// One chunk.
#[derive(Serialize, Deserialize)]
enum Stored {
    /// An encoded parcel, and the user of its device.
    Parcel(UserId, Bytes),
    Forbidden(Vec<DeviceId>),
    /// Further wraps for the parcel with this hash.
    Forwarded(Hash, Vec<Wrap>),
}

/// What a relay remembers of a parcel.
pub(crate) struct Label {
    pub audience: Audience,
    pub device: DeviceId,
    pub user: UserId,
    recipients: Vec<DeviceId>,
    pub bytes: usize,
    pub at_ms: u64,
}

/// What the engine had at the latest look, with this relay's changes since.
#[derive(Default)]
pub(crate) struct ParcelIndex {
    /// By the hash of their chunks.
    pub parcels: BTreeMap<Hash, Label>,
    pub forbidden: BTreeSet<DeviceId>,
    /// By the hash of their parcel, and then of their own chunk.
    forwarded: BTreeMap<Hash, BTreeMap<Hash, Vec<Wrap>>>,
    /// The chunks that are no parcels.
    others: BTreeSet<Hash>,
    /// The number of that look, and when it began.
    looked: Option<(u64, Duration)>,
}

#[derive(Default)]
pub(super) struct Parcels {
    index: Mutex<ParcelIndex>,
    looks_begun: AtomicU64,
}

impl ParcelIndex {
    /// The wraps that have been forwarded for a parcel.
    pub fn forwarded(&self, parcel: Hash) -> impl Iterator<Item = &Wrap> {
        (self.forwarded.get(&parcel).into_iter()).flat_map(|it| it.values().flatten())
    }

    pub fn has_wrap(&self, parcel: Hash, device: DeviceId) -> bool {
        (self.parcels.get(&parcel)).is_some_and(|it| it.recipients.contains(&device))
            || self.forwarded(parcel).any(|it| it.recipient == device)
    }

    fn add(&mut self, hash: Hash, stored: Option<Stored>, at_ms: u64) {
        if let Some(Stored::Parcel(user, bytes)) = &stored
            && let Ok(Parcel { envelope, .. }) = decode(bytes)
        {
            let label = Label {
                audience: envelope.audience,
                device: envelope.device,
                user: *user,
                recipients: envelope.wraps.iter().map(|it| it.recipient).collect(),
                bytes: bytes.len(),
                at_ms,
            };
            self.parcels.insert(hash, label);
            return;
        }
        match stored {
            Some(Stored::Forbidden(devices)) => self.forbidden.extend(devices),
            Some(Stored::Forwarded(parcel, wraps)) => {
                self.forwarded
                    .entry(parcel)
                    .or_default()
                    .insert(hash, wraps);
            }
            Some(Stored::Parcel(..)) | None => {}
        }
        self.others.insert(hash);
    }
}

impl StoreLog {
    /// The index. If it `must_be_fresh`, it has all that was stored before this call. Callers who wait together share a look.
    pub async fn parcel_index(
        &self,
        must_be_fresh: bool,
    ) -> Result<MutexGuard<'_, ParcelIndex>, EngineError> {
        let begun = self.parcels.looks_begun.load(Ordering::SeqCst);
        let mut index = self.parcels.index.lock().await;
        let now = self.context.host().now();
        let is_enough = |(number, at)| number > begun || !must_be_fresh && now < at + STALE_AFTER;
        if index.looked.is_some_and(is_enough) {
            return Ok(index);
        }
        let number = self.parcels.looks_begun.fetch_add(1, Ordering::SeqCst) + 1;
        let file = self.file_under(PUBLISHER);
        let uploads = file.chunks().await?;
        let listed = BTreeSet::from_iter(uploads.iter().map(|it| it.chunk.hash));
        index.parcels.retain(|hash, _| listed.contains(hash));
        index.others.retain(|hash| listed.contains(hash));
        (index.forwarded).retain(|_, chunks| {
            chunks.retain(|hash, _| listed.contains(hash));
            !chunks.is_empty()
        });
        for upload in uploads {
            let hash = upload.chunk.hash;
            if !index.parcels.contains_key(&hash) && !index.others.contains(&hash) {
                let stored = file.chunk(hash).await?.and_then(|it| decode(&it).ok());
                index.add(hash, stored, upload.at_ms);
            }
        }
        index.looked = Some((number, now));
        Ok(index)
    }

    /// What a parcel is known by.
    pub fn parcel_hash(user: UserId, parcel: &Bytes) -> Hash {
        Chunk::of(&encode(&Stored::Parcel(user, parcel.clone()))).hash
    }

    pub async fn keep_parcel(
        &self,
        index: &mut ParcelIndex,
        user: UserId,
        parcel: Bytes,
    ) -> Result<(), EngineError> {
        self.keep(index, Stored::Parcel(user, parcel)).await
    }

    pub async fn keep_wraps(
        &self,
        index: &mut ParcelIndex,
        parcel: Hash,
        wraps: Vec<Wrap>,
    ) -> Result<(), EngineError> {
        self.keep(index, Stored::Forwarded(parcel, wraps)).await
    }

    pub async fn forbid_parcels(&self, devices: Vec<DeviceId>) -> Result<(), EngineError> {
        let mut index = self.parcel_index(false).await?;
        self.keep(&mut index, Stored::Forbidden(devices)).await
    }

    async fn keep(&self, index: &mut ParcelIndex, stored: Stored) -> Result<(), EngineError> {
        let (file, bytes) = (self.file_under(PUBLISHER), Bytes::from(encode(&stored)));
        let hash = Chunk::of(&bytes).hash;
        // This comes first, or a collector could take the chunk for that of an unclaimed file.
        if index.parcels.is_empty() {
            file.note(Note::Kept).await?;
        }
        file.put_chunk(bytes).await?;
        index.add(hash, Some(stored), self.context.host().unix_ms());
        Ok(())
    }

    pub async fn parcel(&self, hash: Hash) -> Result<Option<Bytes>, EngineError> {
        let chunk = self.file_under(PUBLISHER).chunk(hash).await?;
        Ok(match chunk.and_then(|it| decode(&it).ok()) {
            Some(Stored::Parcel(_, bytes)) => Some(bytes),
            Some(Stored::Forbidden(_) | Stored::Forwarded(..)) | None => None,
        })
    }

    pub async fn drop_parcels(
        &self,
        index: &mut ParcelIndex,
        hashes: &BTreeSet<Hash>,
    ) -> Result<(), EngineError> {
        let mut uploads = self.file_under(PUBLISHER).chunks().await?;
        let forwarded = hashes.iter().filter_map(|it| index.forwarded.remove(it));
        let forwarded = BTreeSet::from_iter(forwarded.flat_map(BTreeMap::into_keys));
        index.others.retain(|it| !forwarded.contains(it));
        uploads.retain(|it| hashes.contains(&it.chunk.hash) || forwarded.contains(&it.chunk.hash));
        self.context.engine().drop_chunks(self.id, &uploads).await?;
        index.parcels.retain(|hash, _| !hashes.contains(hash));
        Ok(())
    }
}
