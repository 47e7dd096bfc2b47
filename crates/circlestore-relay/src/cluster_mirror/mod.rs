//! A cluster's mirror: a copy of every store in object storage, which trails the logs by a moment.
//!
//! ```text
//! new records of many stores ─▶ one recent object            a few times a second
//! one store in the engine ────▶ that store's own objects     every few minutes: filing
//! both ───────────────────────▶ a folder ─▶ restore          unpacking
//! ```
//!
//! Several relays write to it, and none is fenced. Each object is a true part of a log, so storing one twice
//! does no harm. An object is deleted only once others in the mirror hold all that it did.
//!
//! The storage and the form of an object are those of [one relay's mirror](crate::engine::mirror).

mod copying;
mod filing;
mod layout;
mod setting_aside;
mod unpacking;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use circlestore_protocol::StoreId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use self::layout::{CATALOGUE, DELETED, INDEX, OWNER, RECENT};
pub use self::unpacking::MirrorReader;
use crate::{
    TransferError,
    engine::{
        Batch, Upload,
        mirror::{MirrorError, Place, pack_up, unpack},
    },
    log::KeptReport,
};

/// New records of some stores.
pub type NewRecords = BTreeMap<StoreId, Batch>;

/// Whose mirror a place holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorOwner {
    /// A cluster that is restored has a new id, since its logs may go on differently.
    pub cluster: u64,
    /// Tells one place from the others that the cluster has used.
    pub place: u64,
}

/// Why a store was not copied to a cluster's mirror, or from it.
#[derive(Debug, thiserror::Error)]
pub enum MirrorCopyError {
    /// The mirror failed.
    #[error(transparent)]
    Mirror(#[from] MirrorError),
    /// The engine did.
    #[error(transparent)]
    Store(#[from] TransferError),
}

/// A cluster's mirror. It remembers nothing that can change, so any relay may make any call at any time.
#[derive(Clone)]
pub struct ClusterMirror(Place, setting_aside::RecentStores);

impl ClusterMirror {
    /// It makes no request.
    pub fn new(place: Place) -> Self {
        Self(place, Default::default())
    }

    /// Makes an empty place this cluster's. Fails if it is another's, or takes no writes.
    pub async fn claim(&self, cluster: u64) -> Result<MirrorOwner, MirrorError> {
        let foreign = || MirrorError::Foreign(self.0.name());
        self.0.check().await?;
        if self.0.is_a_relays().await? {
            return Err(foreign());
        }
        let place = rand::random();
        let fresh = pack_up(&MirrorOwner { cluster, place }).0;
        self.0.occupy(OWNER, &fresh).await?;
        match self.owner().await? {
            Some(owner) if owner.cluster == cluster => Ok(owner),
            Some(_) => Err(foreign()),
            None => Err(self.0.unavailable("its files are gone")),
        }
    }

    /// None if the place has been emptied.
    pub async fn owner(&self) -> Result<Option<MirrorOwner>, MirrorError> {
        self.get(OWNER).await
    }

    /// Stores a recent object, under a number that stands for its relay.
    pub async fn put_recent(&self, relay: u64, records: &NewRecords) -> Result<(), MirrorError> {
        self.put(&layout::new_recent(relay), records).await?;
        Ok(())
    }

    /// Each recent object's relay and name.
    pub async fn list_recent(&self) -> Result<Vec<(u64, String)>, MirrorError> {
        let listed = self.0.list(RECENT).await?.into_iter();
        let with_relay = |(name, _): (String, u64)| Some((layout::relay_of(&name)?, name));
        Ok(listed.filter_map(with_relay).collect())
    }

    /// What a recent object holds. That is nothing if it has been deleted.
    pub async fn recent(&self, name: &str) -> Result<NewRecords, MirrorError> {
        Ok(self.get(name).await?.unwrap_or_default())
    }

    /// Deletes recent objects whose records have all been [filed](Self::file).
    pub async fn delete_recent(&self, names: Vec<String>) -> Result<(), MirrorError> {
        self.0.delete(names).await
    }

    /// Stores a chunk that the engine has already. A full copy deletes any that the engine lacks.
    pub async fn put_chunk(
        &self,
        store: StoreId,
        upload: Upload,
        bytes: Bytes,
    ) -> Result<(), MirrorError> {
        if is_mirrored(&upload) {
            let name = layout::chunk(store, &upload);
            self.put(&name, &(upload, bytes)).await?;
        }
        Ok(())
    }

    /// Brings the list of all stores up to date. It shows the loss of a store that has no object left.
    pub async fn catalogue(&self) -> Result<(), MirrorError> {
        let listed: Option<BTreeSet<StoreId>> = match self.get(CATALOGUE).await {
            Err(MirrorError::Damaged(..)) => None,
            listed => listed?,
        };
        let mut stores = self.stores_in(INDEX).await?;
        stores.extend(listed.iter().flatten());
        let stores = &stores - &self.stores_in(DELETED).await?;
        if listed.as_ref() != Some(&stores) {
            self.put(CATALOGUE, &stores).await?;
        }
        Ok(())
    }

    async fn stores_in(&self, folder: &str) -> Result<BTreeSet<StoreId>, MirrorError> {
        let store = |(name, _): (String, u64)| name.rsplit('/').next()?.parse().ok();
        Ok((self.0.list(folder).await?.into_iter().filter_map(store)).collect())
    }

    /// Returns the object's size.
    async fn put(&self, name: &str, value: &impl Serialize) -> Result<u64, MirrorError> {
        let (bytes, _) = pack_up(value);
        let size = bytes.len() as u64;
        self.0.replace(name, bytes).await.map(|()| size)
    }

    async fn get<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, MirrorError> {
        let found = self.0.get(name).await?;
        let unpacked = found.map(|bytes| unpack(&self.0, name, &bytes));
        Ok(unpacked.transpose()?.map(|(value, _)| value))
    }
}

/// Devices' reports are kept as chunks too. They are about one stop, and a restore makes another.
fn is_mirrored(upload: &Upload) -> bool {
    upload.publisher != KeptReport::PUBLISHER
}
