//! A folder as a mirror's storage. Its disk may be unmounted, and `object_store` would then make the
//! directories again on the disk below, and report success.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::local::LocalFileSystem;
use parking_lot::Mutex;

use super::{Objects, Place};
use crate::engine::Cause;

const IDENTITY: &str = Place::IDENTITY;
/// Where mirrors and files have their objects. Whatever else is in the folder may be somebody else's.
const OWN_FOLDERS: [&str; 10] = [
    "batches", "packs", "copies", "pieces", "recent", "index", "deleted", "stores", "files", "lost",
];
const SWEEP_EVERY: Duration = Duration::from_secs(24 * 3600);
/// No put takes this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

/// Once a call has found an identity in the folder, every call fails unless that is there before and after it. Only a
/// write gives a folder an identity.
pub(super) struct Folder {
    path: PathBuf,
    files: Arc<dyn Objects>,
    identity: OnceLock<Bytes>,
    swept_at: Mutex<Option<Instant>>,
}

impl Folder {
    pub fn new(files: LocalFileSystem, path: PathBuf) -> Self {
        Self {
            path,
            files: Arc::new(files.with_fsync(true)),
            identity: OnceLock::new(),
            swept_at: Mutex::default(),
        }
    }

    async fn check(&self) -> Result<(), Cause> {
        let found = self.files.get(IDENTITY).await?.filter(|it| !it.is_empty());
        match found {
            Some(found) if *self.identity.get_or_init(|| found.clone()) == found => Ok(()),
            None if self.identity.get().is_none() => Ok(()),
            // Another call may have made it since.
            None if self.files.get(IDENTITY).await?.as_ref() == self.identity.get() => Ok(()),
            _ => Err(Arc::new(io::Error::other("its files are gone"))),
        }
    }

    async fn guard<T>(&self, call: impl Future<Output = Result<T, Cause>>) -> Result<T, Cause> {
        self.check().await?;
        let outcome = call.await;
        self.check().await.and(outcome)
    }

    async fn guard_put<T>(
        &self,
        name: &str,
        put: impl Future<Output = Result<T, Cause>>,
    ) -> Result<T, Cause> {
        if name == IDENTITY {
            return put.await;
        }
        if self.identity.get().is_none() {
            let fresh = Bytes::from(rand::random::<[u8; 16]>().to_vec());
            match self.files.get(IDENTITY).await? {
                None => drop(self.files.create(IDENTITY, fresh).await?),
                Some(emptied) if emptied.is_empty() => self.files.replace(IDENTITY, fresh).await?,
                Some(_) => {}
            }
        }
        self.guard(put).await.inspect(|_| self.sweep_if_due())
    }

    fn sweep_if_due(&self) {
        let mut swept_at = self.swept_at.lock();
        if swept_at.is_none_or(|at| at.elapsed() >= SWEEP_EVERY) {
            *swept_at = Some(Instant::now());
            let folders = OWN_FOLDERS.map(|it| self.path.join(it));
            // A thread of its own, since the runtime would wait for a long walk when the relay stops.
            let _ =
                std::thread::Builder::new().spawn(move || folders.iter().for_each(|it| sweep(it)));
        }
    }
}

/// Deletes what puts that were killed have left. Their files are named `NAME#NUMBER`, and no listing shows them.
fn sweep(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if entry.file_type().is_ok_and(|it| it.is_dir()) {
            sweep(&entry.path());
        } else if (name.split_once('#')).is_some_and(|(_, number)| number.parse::<u64>().is_ok())
            && age() >= Some(ABANDONED_AFTER)
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}

#[async_trait]
impl Objects for Folder {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Cause> {
        self.guard_put(name, self.files.create(name, bytes)).await
    }

    async fn replace(&self, name: &str, bytes: Bytes) -> Result<(), Cause> {
        self.guard_put(name, self.files.replace(name, bytes)).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Cause> {
        match name {
            IDENTITY => self.files.get(name).await,
            _ => self.guard(self.files.get(name)).await,
        }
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

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn only_old_files_of_unfinished_puts_are_swept() {
        let folder = tempfile::tempdir().unwrap();
        let long_ago = SystemTime::now() - 2 * ABANDONED_AFTER;
        let files = [
            ("7#1", long_ago),
            ("8#1", SystemTime::now()),
            ("6", long_ago),
        ]
        .map(|(name, at)| {
            let path = folder.path().join(name);
            fs::File::create(&path).unwrap().set_modified(at).unwrap();
            path
        });
        sweep(folder.path());
        assert_eq!(files.map(|it| it.exists()), [false, true, true]);
    }
}
