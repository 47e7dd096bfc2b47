//! The bytes of files' chunks, in object storage.
//!
//! The archive still has a row for each chunk, and that alone says whether the chunk exists. An object is stored before
//! its row, and deleted after it. Its name ends with the time of its upload, so a slow delete cannot take the object of
//! a later upload of the same chunk.

use std::{path::Path, sync::Arc};

use bytes::Bytes;
use circlestore_protocol::StoreId;
use circlestore_relay::engine::{
    EngineError, Upload,
    mirror::{MirrorError, Objects, Place},
};

use crate::JoinClusterError;

/// Claims and the indexes of small files are shorter than this. They stay in their rows.
const LEAST_BYTES: u32 = 1 << 10;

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

    pub async fn put(
        &self,
        store: StoreId,
        upload: &Upload,
        bytes: Bytes,
    ) -> Result<(), EngineError> {
        let put = self.0.replace(&name_of(store, upload), bytes).await;
        put.map_err(EngineError::Unavailable)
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
