//! The bytes of files' chunks, in object storage.
//!
//! The archive still has a row for each chunk, and that alone says whether the chunk exists. An object is stored before
//! its row, and deleted after it. Its name ends with the time of its upload, so a slow delete cannot take the object of
//! a later upload of the same chunk.
//!
//! In place of the bytes, the row has the storage's **identity**: random bytes that the storage keeps in an object. A
//! missing object is lost only if that identity is there. Otherwise this is the wrong bucket, or an unmounted folder.

use std::{path::Path, sync::Arc};

use bytes::Bytes;
use circlestore_protocol::StoreId;
use circlestore_relay::engine::{
    EngineError, Upload,
    mirror::{MirrorError, Objects, Place},
};
use futures_util::future::join;

use crate::JoinClusterError;

/// Claims and the indexes of small files are shorter than this. They stay in their rows.
const LEAST_BYTES: u32 = 1 << 10;
const IDENTITY: &str = "identity";

type Identity = [u8; 16];

pub(super) struct FileObjects(Arc<dyn Objects>);

impl FileObjects {
    pub fn at(place: &str) -> Result<Self, JoinClusterError> {
        match Place::named(place, Path::new("")) {
            Ok(place) => Ok(Self(place.objects().clone())),
            Err(error) => Err(JoinClusterError::Files(match error {
                MirrorError::BadPlace(_, problem) => problem.into(),
                MirrorError::Unavailable(_, cause) => cause.into(),
                other => other.into(),
            })),
        }
    }

    pub fn is_for(upload: &Upload) -> bool {
        upload.is_of_a_file() && upload.chunk.bytes >= LEAST_BYTES
    }

    /// Whether a row with these bytes stands for an object.
    pub fn is_named_by(upload: &Upload, in_its_row: &[u8]) -> bool {
        Self::is_for(upload) && in_its_row.len() <= size_of::<Identity>()
    }

    /// Returns the storage's identity.
    pub async fn put(
        &self,
        store: StoreId,
        upload: &Upload,
        bytes: Bytes,
    ) -> Result<Bytes, EngineError> {
        let name = name_of(store, upload);
        let (put, identity) = join(self.0.replace(&name, bytes), self.identify()).await;
        put.map_err(EngineError::Unavailable).and(identity)
    }

    pub async fn identity(&self) -> Result<Option<Bytes>, EngineError> {
        let found = self.0.get(IDENTITY).await;
        let found = found.map_err(EngineError::Unavailable)?;
        Ok(found.filter(|it| it.len() == size_of::<Identity>()))
    }

    /// Gives the storage an identity if it has none. If that is damaged this returns no bytes, which match no storage.
    async fn identify(&self) -> Result<Bytes, EngineError> {
        if let Some(identity) = self.identity().await? {
            return Ok(identity);
        }
        let fresh = rand::random::<Identity>().to_vec();
        let created = self.0.create(IDENTITY, fresh.into()).await;
        created.map_err(EngineError::Unavailable)?;
        Ok(self.identity().await?.unwrap_or_default())
    }

    pub async fn get(&self, store: StoreId, upload: &Upload) -> Result<Option<Bytes>, EngineError> {
        let found = self.0.get(&name_of(store, upload)).await;
        found.map_err(EngineError::Unavailable)
    }

    /// Deletes the object of a row that is gone, and those of the chunk's earlier uploads.
    pub async fn delete(&self, store: StoreId, upload: &Upload) -> Result<(), EngineError> {
        let last = name_of(store, upload);
        self.delete_in(&folder_of(store, upload), |name| *name <= last)
            .await
    }

    pub async fn delete_store(&self, store: StoreId) -> Result<(), EngineError> {
        self.delete_in(&format!("files/{store}"), |_| true).await
    }

    async fn delete_in(
        &self,
        folder: &str,
        is_unused: impl Fn(&String) -> bool,
    ) -> Result<(), EngineError> {
        let listed = self
            .0
            .list(folder)
            .await
            .map_err(EngineError::Unavailable)?;
        let names = Vec::from_iter(listed.into_iter().map(|it| it.0).filter(is_unused));
        self.0.delete(names).await.map_err(EngineError::Unavailable)
    }
}

fn folder_of(store: StoreId, upload: &Upload) -> String {
    format!("files/{store}/{}/{}", upload.publisher, upload.chunk.hash)
}

fn name_of(store: StoreId, upload: &Upload) -> String {
    format!("{}/{:020}", folder_of(store, upload), upload.at_ms)
}
