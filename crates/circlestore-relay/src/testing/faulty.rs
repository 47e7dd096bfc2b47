//! Storage for a mirror that is slow, fails or stalls when a test says so.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::engine::{
    Cause,
    mirror::{Objects, Place},
};

/// A kind of call to storage.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Call {
    /// Stores an object, on a condition or not.
    Put,
    /// Reads an object, or lists a folder.
    Read,
    /// Deletes objects.
    Delete,
}

/// What happens to a call.
#[derive(Debug, Clone)]
pub enum Fate {
    /// Nothing unusual.
    Pass,
    /// It takes at least this long.
    Take(Duration),
    /// It fails with no effect.
    Fail(io::ErrorKind),
    /// It takes effect, and fails.
    LoseAnswer,
    /// It does nothing until the token is cancelled.
    StallBefore(CancellationToken),
    /// It takes effect, and answers once the token is cancelled.
    StallAfter(CancellationToken),
    /// A put ignores its condition.
    Overwrite,
}

type Script = Box<dyn FnMut(Call, &str) -> Fate + Send>;

/// One relay's way to some storage. Clones share a script.
#[derive(Clone)]
pub struct Faulty {
    storage: Arc<dyn Objects>,
    script: Arc<Mutex<Script>>,
}

impl Faulty {
    /// A way to new storage in memory.
    pub fn in_memory() -> Self {
        Self::over(Arc::new(InMemory::new()))
    }

    /// A way to any storage, with no faults yet.
    pub fn over(storage: Arc<dyn Objects>) -> Self {
        Self {
            storage,
            script: Arc::new(Mutex::new(Box::new(|_, _| Fate::Pass))),
        }
    }

    /// Another way to the same storage, with a script of its own.
    pub fn another(&self) -> Self {
        Self::over(self.storage.clone())
    }

    /// From now on, `script` is given each call and its object's name.
    pub fn script(&self, script: impl FnMut(Call, &str) -> Fate + Send + 'static) {
        *self.script.lock() = Box::new(script);
    }

    /// As a mirror takes it.
    pub fn place(&self) -> Place {
        Place::new("test storage", Arc::new(self.clone()))
    }

    fn fate(&self, call: Call, name: &str) -> Fate {
        self.script.lock()(call, name)
    }
}

impl Fate {
    async fn befall<T>(self, work: impl Future<Output = Result<T, Cause>>) -> Result<T, Cause> {
        let failure = |kind| Err(Arc::new(io::Error::from(kind)) as Cause);
        match self {
            Self::Pass | Self::Overwrite => work.await,
            Self::Take(time) => tokio::join!(work, tokio::time::sleep(time)).0,
            Self::Fail(kind) => failure(kind),
            Self::LoseAnswer => work.await.and(failure(io::ErrorKind::ConnectionReset)),
            Self::StallBefore(woken) => {
                woken.cancelled().await;
                work.await
            }
            Self::StallAfter(woken) => tokio::join!(work, woken.cancelled()).0,
        }
    }
}

#[async_trait]
impl Objects for Faulty {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Cause> {
        match self.fate(Call::Put, name) {
            Fate::Overwrite => self.storage.replace(name, bytes).await.map(|()| true),
            fate => fate.befall(self.storage.create(name, bytes)).await,
        }
    }

    async fn replace(&self, name: &str, bytes: Bytes) -> Result<(), Cause> {
        let fate = self.fate(Call::Put, name);
        fate.befall(self.storage.replace(name, bytes)).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Cause> {
        let fate = self.fate(Call::Read, name);
        fate.befall(self.storage.get(name)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<(String, u64)>, Cause> {
        let fate = self.fate(Call::Read, folder);
        fate.befall(self.storage.list(folder)).await
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), Cause> {
        let fate = self.fate(Call::Delete, names.first().map_or("", String::as_str));
        fate.befall(self.storage.delete(names)).await
    }
}
