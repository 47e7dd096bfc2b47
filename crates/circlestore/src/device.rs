//! The handle that an app holds.

use std::sync::Arc;

use circlestore_protocol::{DeviceId, Identity, StoreId, UserId, WriteId};
use circlestore_rows::Entropy;
use parking_lot::{Mutex, MutexGuard};
use rusqlite::Connection;

use crate::{
    Error, Event, Result, Subscription, Ticket,
    database::{Database, Durability, Settings},
    entropy::Random,
    event::Listeners,
};

/// One device's copy of a store. Clones share it, and any thread may use them.
#[derive(Clone)]
pub struct Device(pub(crate) Arc<Shared>, pub(crate) Option<Arc<Ticket>>);

pub(crate) struct Shared {
    pub database: Arc<Mutex<Database>>,
    pub store: StoreId,
    pub identity: Identity,
    pub entropy: Arc<dyn Entropy>,
    pub listeners: Listeners,
    #[cfg(feature = "native")]
    pub folder: std::sync::OnceLock<crate::net::Folder>,
}

impl Device {
    /// Opens the device that a SQLite connection holds. The caller sets the connection's journal mode, and syncs
    /// with a [`crate::Syncer`].
    pub fn open_in(connection: Connection, entropy: Arc<dyn Entropy>) -> Result<Self> {
        let database = Database::open(connection, entropy.clone())?;
        let settings = database.settings()?.ok_or(Error::NotJoined)?;
        Ok(Self::new(database, &settings, entropy))
    }

    pub(crate) fn new(database: Database, settings: &Settings, entropy: Arc<dyn Entropy>) -> Self {
        let shared = Shared {
            database: Arc::new(Mutex::new(database)),
            store: settings.store,
            identity: Identity::from_seed(settings.seed),
            entropy,
            listeners: Listeners::default(),
            #[cfg(feature = "native")]
            folder: std::sync::OnceLock::new(),
        };
        Self(Arc::new(shared), None)
    }

    /// The store's id.
    pub fn store(&self) -> StoreId {
        self.0.store
    }

    /// This device's id.
    pub fn id(&self) -> DeviceId {
        self.0.identity.id()
    }

    /// The user whose device this is.
    pub fn user(&self) -> Result<UserId> {
        self.lock().read(|database| database.user())
    }

    /// The relays that this device tries, in turn.
    pub fn relays(&self) -> Result<Vec<String>> {
        Ok(self.settings()?.relays)
    }

    /// Replaces the relays, from the next sync on.
    pub fn set_relays(&self, relays: &[String]) -> Result<()> {
        #[cfg(feature = "native")]
        self.check_relays(relays)?;
        let settings = Settings { relays: relays.to_vec(), ..self.settings()? };
        self.lock().write(Durability::Durable, |database| database.put_settings(&settings))
    }

    /// Calls `listener` with each event of this process's syncing, on the thread that syncs. It may use the device.
    pub fn subscribe(&self, listener: impl Fn(&Event) + Send + Sync + 'static) -> Subscription {
        self.0.listeners.add(Arc::new(listener))
    }

    pub(crate) fn settings(&self) -> Result<Settings> {
        self.lock().settings()?.ok_or(Error::NotJoined)
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Database> {
        self.0.database.lock()
    }

    pub(crate) fn random(&self) -> Random<'_> {
        Random(&*self.0.entropy)
    }

    /// Puts something in the outbox, durably and under a new id, and wakes whoever is syncing.
    pub(crate) fn enqueue<T>(&self, work: impl FnOnce(&mut Database, WriteId) -> Result<T>) -> Result<T> {
        let id = WriteId(self.random().bytes());
        let result = self.lock().write(Durability::Durable, |database| {
            let result = work(database, id)?;
            database.leave_receipt(self.1.as_deref(), id).map(|()| result)
        })?;
        self.announce_commit();
        Ok(result)
    }

    /// Follows each local commit, with no lock held.
    pub(crate) fn announce_commit(&self) {
        #[cfg(feature = "native")]
        if let Some(folder) = self.0.folder.get() {
            folder.ring();
        }
    }
}

impl std::fmt::Debug for Device {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Device").field("store", &self.store()).field("id", &self.id()).finish()
    }
}
