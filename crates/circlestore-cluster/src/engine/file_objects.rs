//! The bytes of files' chunks, in object storage.
//!
//! The archive still has a row for each chunk, and that alone says whether the chunk exists. An object is stored before
//! its row, and deleted after it. Its name ends with the time at which it was stored, so a slow delete cannot take the
//! object of a later upload or restore of the same chunk.
//!
//! In place of the bytes, the row has the storage's **identity**: random bytes that the storage keeps in an object. A
//! missing object is lost only if that identity is there. Otherwise this is the wrong bucket, or an unmounted folder,
//! and nothing is stored in it either.

use std::{path::Path, sync::Arc, time::UNIX_EPOCH};

use bytes::Bytes;
use circlestore_protocol::StoreId;
use circlestore_relay::engine::{
    EngineError, Upload,
    mirror::{MirrorError, Objects, Place},
};
use tokio::{sync::OnceCell, time::sleep};

use super::{OpenLogs, SURVEY_EVERY};
use crate::{JoinClusterError, fault::Fault};

/// Claims and the indexes of small files are shorter than this. They stay in their rows.
const LEAST_BYTES: u32 = 1 << 10;
const KEY: &str = "/circlestore/files";

type Identity = [u8; 16];

pub(super) struct FileObjects {
    objects: Arc<dyn Objects>,
    /// The identity that the storage must have, which never changes.
    expected: OnceCell<Bytes>,
}

impl FileObjects {
    pub fn at(place: &str) -> Result<Self, JoinClusterError> {
        let place = Place::named(place, Path::new("")).map_err(unusable)?;
        Ok(Self {
            objects: place.objects().clone(),
            expected: OnceCell::new(),
        })
    }

    /// For a command, which may run on a machine that has never had the relays' storage.
    pub fn check_is_mounted(place: &str) -> Result<(), JoinClusterError> {
        Place::check_is_mounted(place, None).map_err(unusable)
    }

    pub fn is_for(upload: &Upload) -> bool {
        upload.is_of_a_file() && upload.chunk.bytes >= LEAST_BYTES
    }

    /// Whether a row with these bytes stands for an object.
    pub fn is_named_by(upload: &Upload, in_its_row: &[u8]) -> bool {
        Self::is_for(upload) && in_its_row.len() <= size_of::<Identity>()
    }

    /// Returns the upload that its row must have. A backup's would name an object that a paused relay may be about to delete.
    pub async fn put(
        &self,
        store: StoreId,
        upload: Upload,
        bytes: Bytes,
    ) -> Result<Upload, EngineError> {
        let at_ms = (UNIX_EPOCH.elapsed()).map_or(upload.at_ms, |it| it.as_millis() as u64);
        let upload = Upload { at_ms, ..upload };
        let put = self.objects.replace(&name_of(store, &upload), bytes).await;
        put.map(|()| upload).map_err(EngineError::Unavailable)
    }

    pub async fn identity(&self) -> Result<Option<Bytes>, EngineError> {
        (self.objects.get(Place::IDENTITY).await).map_err(EngineError::Unavailable)
    }

    pub async fn get(&self, store: StoreId, upload: &Upload) -> Result<Option<Bytes>, EngineError> {
        let found = self.objects.get(&name_of(store, upload)).await;
        found.map_err(EngineError::Unavailable)
    }

    /// Deletes the object of a row that is gone, and those of the chunk's earlier uploads.
    pub async fn delete(&self, store: StoreId, upload: &Upload) -> Result<(), EngineError> {
        let last = name_of(store, upload);
        let mut names = self.names_in(&folder_of(store, upload)).await?;
        names.retain(|name| *name <= last);
        self.delete_named(names).await
    }

    pub async fn names_of(&self, store: StoreId) -> Result<Vec<String>, EngineError> {
        self.names_in(&format!("files/{store}")).await
    }

    pub async fn delete_named(&self, names: Vec<String>) -> Result<(), EngineError> {
        (self.objects.delete(names).await).map_err(EngineError::Unavailable)
    }

    async fn names_in(&self, folder: &str) -> Result<Vec<String>, EngineError> {
        let listed = self
            .objects
            .list(folder)
            .await
            .map_err(EngineError::Unavailable)?;
        Ok(listed.into_iter().map(|it| it.0).collect())
    }
}

impl OpenLogs {
    /// Makes a relay's storage the cluster's, if that has none. Otherwise a command with the wrong place could be first.
    pub(crate) async fn note_storage_for_files(self: Arc<Self>) {
        let Some(files) = &self.files else { return };
        let note = || self.expected_identity(files);
        while files.expected.get_or_try_init(note).await.is_err() {
            sleep(SURVEY_EVERY).await;
        }
    }

    /// The identity of the cluster's storage for files. It fails unless this relay's storage has that now.
    pub(super) async fn checked_identity(&self, files: &FileObjects) -> Result<Bytes, EngineError> {
        let expected = files
            .expected
            .get_or_try_init(|| self.expected_identity(files));
        let expected = expected.await?.clone();
        match files.identity().await? {
            Some(found) if found == expected => {}
            // The operator's word that the files are here, or else lost.
            Some(found) if found.is_empty() => {
                let filled = files
                    .objects
                    .replace(Place::IDENTITY, expected.clone())
                    .await;
                filled.map_err(EngineError::Unavailable)?;
            }
            _ => {
                tracing::error!("{}", Fault::WrongFiles);
                return Err(Fault::WrongFiles.into());
            }
        }
        Ok(expected)
    }

    /// etcd has it, unless that is new or of format 7. Then files' rows have. Only a cluster with no such file
    /// adopts a storage.
    async fn expected_identity(&self, files: &FileObjects) -> Result<Bytes, EngineError> {
        if let Some(noted) = self
            .etcd
            .change(KEY, |it: &mut Option<Bytes>| it.clone())
            .await?
        {
            return Ok(noted);
        }
        // Format 7 went on with any storage, so its rows can name earlier ones too.
        let in_rows = self.archive.identities_of_files(None).await?;
        let present = files.identity().await?.filter(|it| in_rows.contains(it));
        let identity = match present.or(in_rows.into_iter().next()) {
            Some(in_use) => in_use,
            None => {
                let fresh = Bytes::from(rand::random::<Identity>().to_vec());
                let created = files.objects.create(Place::IDENTITY, fresh.clone()).await;
                created.map_err(EngineError::Unavailable)?;
                (files.identity().await?)
                    .filter(|it| it.len() == fresh.len())
                    .unwrap_or(fresh)
            }
        };
        let note = |it: &mut Option<Bytes>| it.get_or_insert_with(|| identity.clone()).clone();
        Ok(self.etcd.change(KEY, note).await?)
    }
}

fn unusable(error: MirrorError) -> JoinClusterError {
    JoinClusterError::Files(match error {
        MirrorError::BadPlace(_, problem) => problem.into(),
        MirrorError::Unavailable(_, cause) => cause.into(),
        other => other.into(),
    })
}

fn folder_of(store: StoreId, upload: &Upload) -> String {
    format!("files/{store}/{}/{}", upload.publisher, upload.chunk.hash)
}

fn name_of(store: StoreId, upload: &Upload) -> String {
    format!("{}/{:020}", folder_of(store, upload), upload.at_ms)
}
