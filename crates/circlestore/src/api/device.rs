//! The handle that an app holds.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
};

use circlestore_protocol::{DeviceId, Identity, StoreId, UserId, WriteId};
use circlestore_rows::Entropy;
use parking_lot::Mutex;

use super::{
    host::Host,
    live::{Listeners, Watches},
    receipt,
    waiting_commits::WaitingCommits,
};
use crate::{
    Error, Event, ItemState, Result, Subscription, Ticket,
    entropy::Random,
    storage::{
        Database, Durability, LockedDatabase, Settings, SharedDatabase, Sql, Storage, busy,
        names::{self, UsedName},
        old_copy, rebase, staging, traces,
    },
};

/// One device's copy of a store. Clones share it, and any thread may use them.
///
/// Dropping the last clone closes the database, after any live query's callback that is running for
/// another process's write.
#[derive(Clone)]
pub struct Device(
    pub(crate) Arc<DeviceInner>,
    pub(crate) Request,
    /// The thread that watches other processes. An app's handles share this, and the last of them
    /// waits for the thread: it may be left to close the database, and a process should not exit
    /// meanwhile.
    #[cfg(feature = "native")]
    pub(crate) Arc<Mutex<Option<Box<dyn Send>>>>,
);

/// What a handle that serves one request knows of it.
#[derive(Clone, Default)]
pub(crate) struct Request {
    pub ticket: Option<Arc<Ticket>>,
    /// The names that it has looked up, if it notes them.
    pub names: Option<Arc<Mutex<Vec<UsedName>>>>,
}

pub(crate) struct DeviceInner {
    pub database: SharedDatabase,
    pub waiting_commits: WaitingCommits,
    /// The file of each [`crate::FileFetch`] that is alive.
    pub files_being_read: Mutex<Vec<circlestore_protocol::file::FileId>>,
    /// The folder's record of it can be a minute older.
    pub synced_at: Mutex<Option<u64>>,
    pub store: StoreId,
    /// It is replaced when the device turns out to be a copy.
    identity: Mutex<Arc<Identity>>,
    pub entropy: Arc<dyn Entropy>,
    pub listeners: Listeners,
    pub watches: Watches,
    pub host: OnceLock<Box<dyn Host>>,
}

impl Device {
    /// Opens the device that a SQLite connection or some [`crate::DatabaseFiles`] hold. The caller
    /// syncs with a [`crate::Syncer`].
    pub fn open_in(storage: impl Into<Storage>, entropy: Arc<dyn Entropy>) -> Result<Self> {
        let mut database = Database::open(storage.into(), entropy.clone())?;
        let settings = database.read(|it| it.settings())?.ok_or(Error::NotJoined)?;
        rebase::give_shown_rows_identities(&mut database, settings.seed.identity().id())?;
        crate::storage::people::show_external_ids(
            &mut database,
            settings.store,
            settings.seed.identity().id(),
        )?;
        Ok(Self::new(database, &settings, entropy))
    }

    pub(crate) fn new(database: Database, settings: &Settings, entropy: Arc<dyn Entropy>) -> Self {
        let shared = DeviceInner {
            database: SharedDatabase::new(database),
            waiting_commits: WaitingCommits::default(),
            files_being_read: Mutex::default(),
            synced_at: Mutex::default(),
            store: settings.store,
            identity: Mutex::new(settings.seed.identity().into()),
            entropy,
            listeners: Listeners::default(),
            watches: Watches::default(),
            host: OnceLock::new(),
        };
        Self(
            Arc::new(shared),
            Request::default(),
            #[cfg(feature = "native")]
            Arc::default(),
        )
    }

    /// The store's id.
    pub fn store(&self) -> StoreId {
        self.0.store
    }

    /// This device's id. It changes if the device turns out to be a copy: see [`Event::Copied`]. If
    /// another process does the syncing, this one has the new id from its next write, change or call of
    /// [`Self::status`].
    pub fn id(&self) -> DeviceId {
        self.identity().id()
    }

    /// The id that this device joined with. The ids of the circles that it creates derive from this
    /// one.
    pub fn first_id(&self) -> Result<DeviceId> {
        self.lock()
            .read(|database| Ok(database.progress().identity.first_id(self.id())))
    }

    pub(crate) fn identity(&self) -> Arc<Identity> {
        self.0.identity.lock().clone()
    }

    /// Takes up the keys that are on disk, if a syncer has replaced them.
    pub(crate) fn refresh_identity(&self, database: &Database) -> Result<()> {
        // The seed is already erased if the new id was revoked before the device had taken it. The old
        // id may still be good, and the device must not go on under that.
        let on_disk = database
            .settings()?
            .ok_or(Error::NotJoined)?
            .seed
            .identity();
        let mut identity = self.0.identity.lock();
        if identity.id() != on_disk.id() {
            *identity = on_disk.into();
        }
        Ok(())
    }

    /// The same, at no cost unless this handle's id has become a former one. Another process may have seen to that.
    pub(crate) fn leave_former_id(&self, database: &Database) -> Result<()> {
        match database.progress().identity.former().contains(&self.id()) {
            true => self.refresh_identity(database),
            false => Ok(()),
        }
    }

    /// The id for the item that the open transaction is about to queue.
    pub(crate) fn next_id(&self, database: &Database) -> WriteId {
        database.next_id(
            self.0.entropy.unix_ms(),
            u64::from_le_bytes(self.random().bytes()),
        )
    }

    /// The user whose device this is.
    pub fn user(&self) -> Result<UserId> {
        self.lock().read(|database| database.user())
    }

    /// The relays that this device tries, in turn.
    pub fn relays(&self) -> Result<Vec<String>> {
        Ok(self.settings()?.relays)
    }

    /// Replaces the relays. A native device that is syncing, in any process, moves to them at once.
    pub fn set_relays(&self, relays: &[String]) -> Result<()> {
        if let Some(host) = self.0.host.get() {
            host.check_relays(relays)?;
        }
        // Settings read outside the transaction could bring back a seed that has been erased or
        // replaced meanwhile.
        self.lock_for_commit()?.finish_request(|database| {
            let settings = database.settings()?.ok_or(Error::NotJoined)?;
            database.put_settings(&Settings {
                relays: relays.to_vec(),
                ..settings
            })
        })?;
        if let Some(host) = self.0.host.get() {
            host.wake_syncer();
        }
        Ok(())
    }

    /// Calls `listener` with each event of this process's commits and syncing, in order and never
    /// on two threads at once. It may use the device, though not wait for it to sync.
    pub fn subscribe(&self, listener: impl Fn(&Event) + Send + Sync + 'static) -> Subscription {
        self.0.listeners.add(Arc::new(listener))
    }

    pub(crate) fn settings(&self) -> Result<Settings> {
        self.lock_current()?.settings()?.ok_or(Error::NotJoined)
    }

    pub(crate) fn lock(&self) -> LockedDatabase {
        self.0.database.lock()
    }

    /// Begins a transaction for the app, for which a long load makes way.
    pub(crate) fn lock_for_commit(&self) -> Result<LockedDatabase> {
        self.0.waiting_commits.during(|| {
            let mut locked = self.lock();
            old_copy::following::catch_up(&mut locked)?;
            locked.begin_write(Durability::Durable).map(|()| locked)
        })
    }

    /// For work that takes the lock several times.
    pub(crate) fn database(&self) -> &SharedDatabase {
        &self.0.database
    }

    /// As [`staging::lock_current`].
    pub(crate) fn lock_current(&self) -> Result<LockedDatabase> {
        staging::lock_current(self.database())
    }

    /// As [`traces::wipe_traces`]. A failure, as of a full disk, must not stop syncing, so the app only
    /// hears of it.
    pub(crate) fn wipe_traces_within(&self, most_rows: &traces::RowLimit) -> traces::Wiped {
        let in_old_copy = old_copy::following::wipe_traces(self.database());
        let outcome = traces::wipe_traces(self.database(), most_rows, || self.wait_for_log());
        let outcome = in_old_copy.and_then(|is_done| match outcome? {
            traces::Wiped::All if !is_done => Ok(traces::Wiped::NotYet),
            wiped => Ok(wiped),
        });
        outcome.unwrap_or_else(|error| {
            if !busy::was_given_up(&error) {
                self.announce(self.lock(), [Event::Trouble(error.into())]);
            }
            traces::Wiped::NotYet
        })
    }

    /// The same, however large the tables are. Returns whether that is all done.
    #[cfg(feature = "native")]
    pub(crate) fn wipe_traces(&self) -> bool {
        self.wipe_traces_within(&|_| Ok(u64::MAX)) == traces::Wiped::All
    }

    /// Whether it may start threads of its own. A browser has none, and a simulation must not depend on their timing.
    pub(crate) fn has_threads(&self) -> bool {
        self.0.host.get().is_some()
    }

    /// Returns once no other thread is moving the write-ahead log into the database.
    pub(super) fn wait_for_log(&self) {
        if let Some(host) = self.0.host.get() {
            host.wait_for_log();
        }
    }

    pub(crate) fn watch_other_processes(&self) {
        if let Some(host) = self.0.host.get() {
            host.watch_other_processes(self);
        }
    }

    pub(crate) fn random(&self) -> Random<'_> {
        Random(&*self.0.entropy)
    }

    /// Puts something in the outbox, durably and under a new id, and wakes whoever is syncing.
    ///
    /// Work that queues several items takes each id from [`Self::next_id`], since the times in ids
    /// must rise through the outbox. The app is told of the last.
    pub(crate) fn enqueue<T>(
        &self,
        work: impl FnOnce(&mut Database, WriteId) -> Result<T>,
    ) -> Result<T> {
        let mut locked = self.lock_for_commit()?;
        let (id, result) = locked.finish_request(|database| {
            self.leave_former_id(database)?;
            (database.directory())
                .require_confirmed(database.progress().user, crate::Audience::Store)?;
            crate::storage::old_copy::following::catch_up_within(database)?;
            let id = self.next_id(database);
            let before = database.outbox().items().len();
            let result = work(database, id)?;
            let queued = || database.outbox().items().iter().skip(before);
            if let Some(used) = &self.1.names {
                let used = used.lock();
                for item in queued().filter(|it| !used.is_empty() && it.task.may_use_names()) {
                    names::keep(database.connection(), item.seq, &used)?;
                }
            }
            let id = queued().next_back().map_or(id, |item| item.id);
            receipt::leave_receipt(database.connection(), self.1.ticket.as_deref(), Some(id))
                .map(|()| (id, result))
        })?;
        self.announce_item(locked, id);
        Ok(result)
    }

    /// Makes a durable change that the outbox has no part in.
    pub(crate) fn write<T>(&self, work: impl FnOnce(&mut Database) -> Result<T>) -> Result<T> {
        let mut locked = self.lock_for_commit()?;
        let result = locked.finish_request(|database| {
            let result = work(database)?;
            receipt::leave_receipt(database.connection(), self.1.ticket.as_deref(), None)
                .map(|()| result)
        })?;
        self.announce(locked, []);
        Ok(result)
    }

    /// Follows a local commit, which may have put the item `id` in the outbox.
    pub(crate) fn announce_item(&self, locked: impl Deref<Target = Database>, id: WriteId) {
        let is_queued = locked
            .outbox()
            .items()
            .back()
            .is_some_and(|item| item.id == id);
        self.0.listeners.queue(is_queued.then_some(Event::Outbox {
            id,
            state: ItemState::Pending,
            error: None,
        }));
        drop(locked);
        if let Some(host) = self.0.host.get() {
            host.wake_syncer();
        }
        self.tell_app();
    }

    /// Follows any other commit.
    pub(crate) fn announce(
        &self,
        locked: impl Deref<Target = Database>,
        events: impl IntoIterator<Item = Event>,
    ) {
        self.0.listeners.queue(events);
        drop(locked);
        self.tell_app();
    }

    fn tell_app(&self) {
        self.0.listeners.deliver();
        self.refresh_watches();
    }
}

impl std::fmt::Debug for Device {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Device")
            .field("store", &self.store())
            .field("id", &self.id())
            .finish()
    }
}
