//! The storage that a mirror is in: a folder, or part of an S3 bucket.

use std::{
    error::Error,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, local::LocalFileSystem};

use super::{MirrorError, folder::Folder, layout::Floor, s3};
use crate::engine::{Cause, is_a_url};

const PROBE: &str = "probe";

/// All that a mirror needs of its storage. Each change is durable, and seen by every later call,
/// when it returns. One that fails may still take effect.
#[async_trait]
pub trait Objects: Send + Sync + 'static {
    /// Stores an object if its name is free, and returns whether it was.
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Cause>;

    /// Stores an object in place of any with its name.
    async fn replace(&self, name: &str, bytes: Bytes) -> Result<(), Cause>;

    /// An object, if there is one.
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Cause>;

    /// An object's first bytes, if there is one.
    async fn get_start(&self, name: &str, bytes: usize) -> Result<Option<Bytes>, Cause> {
        let found = self.get(name).await?;
        Ok(found.map(|all| all.slice(..bytes.min(all.len()))))
    }

    /// The names and sizes of the objects whose names start with `folder/`, in any order.
    async fn list(&self, folder: &str) -> Result<Vec<(String, u64)>, Cause>;

    /// Deletes objects. Some may be gone already.
    async fn delete(&self, names: Vec<String>) -> Result<(), Cause>;
}

#[async_trait]
impl<S: ObjectStore> Objects for S {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Cause> {
        let (path, mode) = (name.into(), PutMode::Create.into());
        match self.put_opts(&path, bytes.into(), mode).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(cause(error)),
        }
    }

    async fn replace(&self, name: &str, bytes: Bytes) -> Result<(), Cause> {
        let put = self.put(&name.into(), bytes.into()).await;
        put.map(drop).map_err(cause)
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Cause> {
        match ObjectStoreExt::get(self, &name.into()).await {
            Ok(found) => found.bytes().await.map(Some).map_err(cause),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(cause(error)),
        }
    }

    async fn get_start(&self, name: &str, bytes: usize) -> Result<Option<Bytes>, Cause> {
        match self.get_range(&name.into(), 0..bytes as u64).await {
            Ok(found) => Ok(Some(found)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(cause(error)),
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<(String, u64)>, Cause> {
        ObjectStore::list(self, Some(&folder.into()))
            .map_ok(|object| (object.location.into(), object.size))
            .try_collect()
            .await
            .map_err(cause)
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), Cause> {
        let paths = stream::iter(names).map(|name| Ok(name.into()));
        let mut outcomes = self.delete_stream(paths.boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(cause(error)),
            }
        }
        Ok(())
    }
}

fn cause(error: object_store::Error) -> Cause {
    Arc::new(error)
}

/// Storage, with the name by which errors refer to it.
#[derive(Clone)]
pub struct Place {
    name: String,
    /// What [`Self::named`] would find it by, from any working directory.
    pub(super) address: Option<String>,
    objects: Arc<dyn Objects>,
    /// Only S3 has one.
    expiry: Option<s3::Expiry>,
}

impl Place {
    /// The object whose random bytes tell one storage from another. Unlike a device's number, they outlast a remount.
    pub const IDENTITY: &str = "identity";

    /// Any storage.
    pub fn new(name: impl Into<String>, objects: Arc<dyn Objects>) -> Self {
        Self {
            name: name.into(),
            address: None,
            objects,
            expiry: None,
        }
    }

    /// A folder, which is created if need be, or `s3://BUCKET/PREFIX` with the settings in the `AWS_`
    /// environment variables. `data` is the relay's own folder.
    pub fn named(name: &str, data: &Path) -> Result<Self, MirrorError> {
        let bad = |problem: &str| MirrorError::BadPlace(name.into(), problem.into());
        if let Some(address) = name.strip_prefix("s3://") {
            let (bucket, expiry) = s3::connect(address).map_err(|problem| bad(&problem))?;
            return Ok(Self {
                address: Some(name.into()),
                expiry: Some(expiry),
                ..Self::new(name, bucket)
            });
        }
        if name.is_empty() || is_a_url(name.as_ref()) || name.to_lowercase().starts_with("s3:") {
            return Err(bad("give a folder, or s3://BUCKET/PREFIX"));
        }
        let unusable = |error: io::Error| MirrorError::Unavailable(name.into(), Arc::new(error));
        let (folder, data) = (resolve(name.as_ref()).map_err(unusable)?, resolve(data));
        if data.is_ok_and(|data| folder.starts_with(&data) || data.starts_with(&folder)) {
            return Err(bad(
                "it overlaps the --data folder; choose one on another disk",
            ));
        }
        create_durably(&folder).map_err(unusable)?;
        let files = LocalFileSystem::new_with_prefix(&folder);
        let files = files.map_err(|error| bad(&error.to_string()))?;
        Ok(Self {
            address: folder.to_str().map(String::from),
            ..Self::new(name, Arc::new(Folder::new(files, folder.clone())))
        })
    }

    /// As [`Self::named`], but it creates no folder.
    pub(super) fn existing(name: &str, data: &Path) -> Option<Self> {
        let exists = name.starts_with("s3://") || Path::new(name).is_dir();
        exists.then(|| Self::named(name, data).ok())?
    }

    /// Its storage.
    pub fn objects(&self) -> &Arc<dyn Objects> {
        &self.objects
    }

    pub(crate) fn name(&self) -> String {
        self.name.clone()
    }

    pub(crate) fn unavailable(
        &self,
        cause: impl Into<Box<dyn Error + Send + Sync>>,
    ) -> MirrorError {
        MirrorError::Unavailable(self.name(), cause.into().into())
    }

    pub(crate) fn damaged(&self, problem: impl Into<String>) -> MirrorError {
        MirrorError::Damaged(self.name(), problem.into())
    }

    /// Fails unless it takes writes, honours their condition, and keeps them.
    pub(crate) async fn check(&self) -> Result<(), MirrorError> {
        let create = || async {
            let created = self.objects.create(PROBE, "circlestore".into()).await;
            created.map_err(|error| self.unavailable(error))
        };
        match create().await? && create().await? {
            true => Err(MirrorError::Unconditional(self.name())),
            false => self.check_keeps_objects().await,
        }
    }

    /// Fails if a lifecycle rule is to delete its objects. A quiet store's full copy may stay for years.
    pub(super) async fn check_keeps_objects(&self) -> Result<(), MirrorError> {
        let Some(expiry) = &self.expiry else {
            return Ok(());
        };
        // What the server said earlier may be of a rule that has been removed.
        expiry.take();
        if self.get(PROBE).await?.is_none() {
            self.replace(PROBE, "circlestore".into()).await?;
        }
        (expiry.take()).map_or(Ok(()), |rule| Err(MirrorError::Expiring(self.name(), rule)))
    }

    /// Whether it holds one relay's mirror, as against a cluster's or none.
    pub(crate) async fn is_a_relays(&self) -> Result<bool, MirrorError> {
        Ok(Floor::read(self).await?.is_some())
    }

    /// Stores an object if its name is free, and returns whether the name now has these bytes. So it
    /// may be repeated after its answer was lost.
    ///
    /// It returns nothing if the name was taken and yet has no object: that has been deleted since,
    /// or is still on its way.
    pub(crate) async fn occupy(
        &self,
        name: &str,
        bytes: &Bytes,
    ) -> Result<Option<bool>, MirrorError> {
        let created = self.objects.create(name, bytes.clone()).await;
        if created.map_err(|error| self.unavailable(error))? {
            return Ok(Some(true));
        }
        match self.get(name).await? {
            // The earlier try may have failed between showing a file and syncing it.
            Some(found) if found == bytes => self.replace(name, found).await.map(|()| Some(true)),
            found => Ok(found.map(|_| false)),
        }
    }

    pub(crate) async fn replace(&self, name: &str, bytes: Bytes) -> Result<(), MirrorError> {
        let replaced = self.objects.replace(name, bytes).await;
        replaced.map_err(|error| self.unavailable(error))
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Option<Bytes>, MirrorError> {
        let found = self.objects.get(name).await;
        found.map_err(|error| self.unavailable(error))
    }

    pub(super) async fn get_start(
        &self,
        name: &str,
        bytes: usize,
    ) -> Result<Option<Bytes>, MirrorError> {
        let found = self.objects.get_start(name, bytes).await;
        found.map_err(|error| self.unavailable(error))
    }

    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<(String, u64)>, MirrorError> {
        let listed = self.objects.list(folder).await;
        listed.map_err(|error| self.unavailable(error))
    }

    pub(crate) async fn delete(&self, names: Vec<String>) -> Result<(), MirrorError> {
        let deleted = self.objects.delete(names).await;
        deleted.map_err(|error| self.unavailable(error))
    }
}

/// The absolute form of a path, without links, whose end may not exist yet.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.canonicalize(), path.parent(), path.file_name()) {
        (Err(error), Some(parent), Some(name)) if error.kind() == io::ErrorKind::NotFound => {
            Ok(resolve(parent)?.join(name))
        }
        (resolved, ..) => resolved,
    }
}

fn create_durably(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else {
        return Ok(());
    };
    create_durably(parent)?;
    fs::create_dir_all(folder)?;
    #[cfg(unix)]
    fs::File::open(parent)?.sync_all()?;
    Ok(())
}
