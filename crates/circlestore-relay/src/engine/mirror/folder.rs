//! A folder as a mirror's storage. Its disk may be unmounted, and `object_store` would then make the
//! directories again on the disk below, and report success.

use std::{io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::local::LocalFileSystem;
use tokio::sync::OnceCell;

use super::Objects;
use crate::engine::Cause;

/// Holds random bytes. Unlike a device's number, they outlast a remount.
const IDENTITY: &str = "identity";

/// Every call fails unless, before and after it, the folder is the one that the first call found.
pub(super) struct Folder {
    files: Arc<dyn Objects>,
    identity: OnceCell<Option<Bytes>>,
}

impl Folder {
    pub fn new(files: LocalFileSystem) -> Self {
        Self {
            files: Arc::new(files.with_fsync(true)),
            identity: OnceCell::new(),
        }
    }

    async fn check(&self) -> Result<(), Cause> {
        let first = self.identity.get_or_try_init(|| async {
            // A restore may have no right to write.
            if self.files.get(IDENTITY).await?.is_none() {
                let fresh = rand::random::<[u8; 16]>().to_vec();
                self.files.create(IDENTITY, fresh.into()).await?;
            }
            self.files.get(IDENTITY).await
        });
        match first.await? {
            first @ Some(_) if *first == self.files.get(IDENTITY).await? => Ok(()),
            _ => Err(Arc::new(io::Error::other("its files are gone"))),
        }
    }

    async fn guard<T>(&self, call: impl Future<Output = Result<T, Cause>>) -> Result<T, Cause> {
        self.check().await?;
        let outcome = call.await;
        self.check().await.and(outcome)
    }
}

#[async_trait]
impl Objects for Folder {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Cause> {
        self.guard(self.files.create(name, bytes)).await
    }

    async fn replace(&self, name: &str, bytes: Bytes) -> Result<(), Cause> {
        self.guard(self.files.replace(name, bytes)).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Cause> {
        self.guard(self.files.get(name)).await
    }

    async fn get_start(&self, name: &str, bytes: usize) -> Result<Option<Bytes>, Cause> {
        self.guard(self.files.get_start(name, bytes)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<(String, u64)>, Cause> {
        self.guard(self.files.list(folder)).await
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), Cause> {
        self.guard(self.files.delete(names)).await
    }
}
