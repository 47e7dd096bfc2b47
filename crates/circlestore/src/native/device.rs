//! What a [`Device`] can do in a native build, where it has a folder, sockets and threads.

use std::{
    any::Any,
    path::Path,
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant},
};

use circlestore_protocol::{Code, Position, WriteId};
use circlestore_rows::Entropy;
use rusqlite::Connection;

use super::{
    audit, blocking, checksums, commit_watcher,
    driver::{self, Goal, Interrupt},
    erase, export,
    folder::Folder,
    import,
    link::Dialer,
    mending, proxy,
    readers::Readers,
    rekey, salvage, screen,
};
use crate::{
    CopyProgress, Device, Error, FolderKey, Log, LogQuery, Milestone, NewStore, Options,
    OutboxItem, Result, Rotation, SystemEntropy,
    api::host::Host,
    storage::{Dormancy, Sql},
};

/// A device syncing in the background. Dropping it stops that, and waits for the transaction in
/// hand.
#[must_use = "the device stops following when this is dropped"]
pub struct Following {
    stop: Interrupt,
    thread: Option<JoinHandle<()>>,
}

impl Following {
    /// Whether it has stopped by itself: the device was revoked, or could not begin, as the last
    /// event then says.
    pub fn has_ended(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        self.stop.raise();
        if let Some(thread) = self
            .thread
            .take()
            .filter(|thread| thread.thread().id() != std::thread::current().id())
        {
            // A panic there has been printed, and has left no transaction half done.
            let _ = thread.join();
        }
    }
}

impl Device {
    /// Opens the device in a folder, with no network. Any number of processes may, at once.
    pub fn open(path: &Path, options: Options) -> Result<Self> {
        let open = |options| {
            let folder = Folder::open(path, options, false)?;
            let device = Self::open_in(folder.files(), Arc::new(SystemEntropy));
            device.map(|device| (device, folder))
        };
        let mut opened = open(options.clone())?;
        if checksums::lacks_checksums(opened.0.lock().connection()) {
            drop(opened);
            checksums::add_if_alone(path);
            opened = open(options)?;
        }
        let (device, folder) = opened;
        device.at_home(folder)
    }

    /// Creates a store on the relays, with a device in this folder as its first admin.
    pub fn create(path: &Path, new: &NewStore, options: Options) -> Result<Self> {
        Self::prepare_create(path, new, options)?.synced()
    }

    /// Enrols a device in this folder with a code, and loads what it may read. It refuses a link
    /// unless [`Options::expect`] allows one.
    pub fn join(path: &Path, code: &Code, options: Options) -> Result<Self> {
        Self::prepare_join(path, code, options)?.synced()
    }

    /// The offline half of [`Self::create`]. The first sync does the rest.
    pub fn prepare_create(path: &Path, new: &NewStore, options: Options) -> Result<Self> {
        Dialer::new(&new.relays, &options)?;
        crate::schema::Schema::check_new(&new.schema)?;
        let folder = Folder::open(path, options, true)?;
        let device = folder.make_device(|syncer| {
            Self::create_beside(syncer, folder.files(), Arc::new(SystemEntropy), new)
        })?;
        device.at_home(folder)
    }

    /// The offline half of [`Self::join`], for an app that wants to show the first sync's progress.
    pub fn prepare_join(path: &Path, code: &Code, options: Options) -> Result<Self> {
        options.expect.check(code)?;
        Dialer::new(&code.relays, &options)?;
        let folder = Folder::open(path, options, true)?;
        let device = folder.make_device(|syncer| {
            Self::join_beside(syncer, folder.files(), Arc::new(SystemEntropy), code)
        })?;
        device.at_home(folder)
    }

    /// Sends and receives until nothing is pending or undecided and every audience is current.
    ///
    /// With no timeout it takes as long as there is progress, and fails once no relay has answered
    /// for a few seconds. If another thread or process is syncing this folder, this waits for that
    /// one to do the work.
    pub fn sync(&self, timeout: Option<Duration>) -> Result<()> {
        self.sync_until(timeout, &Interrupt::default())
    }

    /// As [`Self::sync`], and another thread can end it early.
    pub fn sync_until(&self, timeout: Option<Duration>, interrupt: &Interrupt) -> Result<()> {
        let folder = self.folder()?;
        let limit = driver::Limit::new(
            timeout.and_then(|timeout| Instant::now().checked_add(timeout)),
            Rotation::SYNC_PATIENCE,
        );
        let lock = || proxy::lock_or_wait(self, folder, limit, interrupt);
        let readers = Readers::before_a_sync(self);
        let Some(lock) = interrupt.ending_waits(limit.deadline, lock)? else {
            readers.outwait(limit, interrupt, || ());
            let outcome = self.require_handovers_delivered();
            self.let_go_if_dormant();
            return outcome.and_then(|()| self.require_current_app());
        };
        let outcome = blocking::on_another_thread(|| {
            let outcome = driver::run(self, folder, Goal::Once(limit, interrupt.clone()));
            readers.outwait(limit, interrupt, || _ = self.wipe_traces());
            outcome.and_then(|()| self.require_handovers_delivered())
        });
        drop(lock);
        self.let_go_if_dormant();
        outcome.and_then(|()| self.require_current_app())
    }

    /// Keeps syncing in the background, through any failure, until the result is dropped or the
    /// device is revoked. [`Self::subscribe`] tells what happens.
    pub fn follow(&self) -> Following {
        self.follow_then(|| ())
    }

    /// As [`Self::follow`], and calls `on_end` on the syncing thread once it has stopped, for
    /// whatever reason.
    pub fn follow_then(&self, on_end: impl FnOnce() + Send + 'static) -> Following {
        let (device, stop) = (self.clone(), Interrupt::default());
        let goal = Goal::Follow(stop.clone());
        let thread = std::thread::Builder::new()
            .name("circlestore".into())
            .spawn(move || {
                if let Err(error) = device
                    .folder()
                    .and_then(|folder| driver::run(&device, folder, goal))
                {
                    device
                        .0
                        .listeners
                        .tell(crate::Event::Disconnected(error.into()));
                }
                device.let_go_if_dormant();
                on_end();
            });
        Following {
            stop,
            thread: Some(thread.expect("the system can start a thread")),
        }
    }

    /// Creates a store on the relays with the rows of the SQLite file `from`, which is only read.
    ///
    /// If [`NewStore::schema`] is empty, the store has the file's own. Otherwise that schema says
    /// which tables and columns are taken, and its INSERT statements are ignored. A row that breaks
    /// a rule is named in the error, and no store is made. If the call is cut short, make it again.
    pub fn import(path: &Path, new: &NewStore, from: &Path, options: Options) -> Result<Self> {
        Self::prepare_import(path, new, from, options, |_| {})?.synced()
    }

    /// The offline half of [`Self::import`]. The first sync does the rest, and reports it as
    /// [`Event::Uploading`](crate::Event::Uploading).
    pub fn prepare_import(
        path: &Path,
        new: &NewStore,
        from: &Path,
        options: Options,
        report: impl FnMut(CopyProgress),
    ) -> Result<Self> {
        import::prepare_import(path, new, from, options, report)
    }

    /// As [`Self::prepare_import`], for a caller that brings the storage and drives a
    /// [`Syncer`](crate::Syncer).
    pub fn import_in(
        storage: impl Into<crate::Storage>,
        entropy: Arc<dyn Entropy>,
        new: &NewStore,
        from: Connection,
    ) -> Result<Self> {
        import::import_in(storage, entropy, new, from)
    }

    /// Waits until an outbox item has come so far, and returns it: its state says whether all went
    /// well.
    ///
    /// Somebody must be syncing the folder meanwhile, in this process or in another.
    pub fn wait_for(
        &self,
        id: WriteId,
        milestone: Milestone,
        timeout: Option<Duration>,
    ) -> Result<OutboxItem> {
        commit_watcher::wait_for(self, id, milestone, timeout)
    }

    /// Has [`Event::CommittedElsewhere`](crate::Event::CommittedElsewhere) follow
    /// other processes' commits from now on. It is for a
    /// caller that waits for an outbox item, and cannot block as [`Self::wait_for`] does.
    pub fn hear_of_other_processes(&self) {
        commit_watcher::hear_of_other_processes(self)
    }

    /// Says whether anyone is looking at the app. A device is on screen when it is opened.
    ///
    /// Off screen, a device that [follows](Self::follow) is sent no stream of writes, so a phone's
    /// radio can sleep. It still saves its own writes at once, learns their verdicts, and purges
    /// what it loses access to. It catches up then, when it comes back on screen, and otherwise
    /// [every 15 minutes](crate::Options::catch_up_every).
    ///
    /// If several processes follow one folder, it stays live while any of them is on screen. This
    /// call waits for no transaction and no network, so an app's main thread may make it.
    pub fn set_on_screen(&self, is_on_screen: bool) {
        screen::set_on_screen(self, is_on_screen)
    }

    /// A dormant device holds no file lock between calls, unless it is syncing or following. iOS kills an
    /// app that it suspends with a lock in a shared folder. This waits for the transaction in hand.
    ///
    /// Every call still works, but without a key each opens the database anew. Another process may erase
    /// the folder or change its key meanwhile, and calls then fail as `Closed`.
    pub fn set_dormant(&self, is_dormant: bool) {
        if let Some(folder) = self.folder_if_any() {
            folder.tenancy.set_dormant(is_dormant);
            self.let_go_if_dormant();
        }
    }

    fn let_go_if_dormant(&self) {
        if let Some(folder) = self.folder_if_any().filter(|it| it.tenancy.should_let_go()) {
            // The locks go when this use of the database ends.
            let _use = self.lock();
            folder.wait_for_log();
        }
    }

    /// Asks a relay who changed some rows or a roster, and when, up to where this device has
    /// synced.
    ///
    /// It reads every write to the audience that the relays still have, so for a busy store give
    /// `after`.
    pub fn log(&self, query: &LogQuery) -> Result<Log> {
        audit::log(self, query, false)
    }

    /// The same, but it gives the first entries after `after`, and reads little further.
    pub fn log_forwards(&self, query: &LogQuery) -> Result<Log> {
        audit::log(self, query, true)
    }

    /// Asks a relay when each of the store's devices last synced, how far, and with which versions. Only an admin may.
    pub fn sightings(&self) -> Result<Vec<crate::Sighting>> {
        audit::sightings(self)
    }

    /// As [`Self::export_into`], into a new file that is not encrypted.
    pub fn export(&self, file: &Path) -> Result<Position> {
        export::export(self, file)
    }

    /// Encrypts a folder, changes its key, or with no new key decrypts it. Nothing may have the
    /// folder open.
    ///
    /// It writes a copy and renames that, so it needs as much space again, and after a crash
    /// exactly one of the two keys opens the folder. After an error the old key does, unless the
    /// error is [`Error::KeyChangeUnfinished`].
    pub fn change_key(path: &Path, old: Option<&FolderKey>, new: Option<&FolderKey>) -> Result<()> {
        rekey::change_key(path, old, new)
    }

    /// Deletes the device in a folder, with its keys and any pending writes, and leaves all other files.
    /// It fails as `Busy` if anything has the device open. It does not revoke it.
    pub fn erase(path: &Path) -> Result<()> {
        erase::erase(path)
    }

    /// Cuts an encrypted folder that fails as `DatabaseDamaged` back to its last whole commit, and
    /// returns whether there was such damage. Nothing may have the folder open.
    ///
    /// The later commits are lost, unless a relay has them. The device goes on as a restored backup does.
    pub fn salvage(path: &Path, key: &FolderKey) -> Result<bool> {
        salvage::salvage(path, key)
    }

    /// Checks every page of a plain folder, and returns whether some with synced rows were damaged. All rows are then
    /// hidden until a sync has loaded them again. The outbox stays. Nothing may have a damaged folder open.
    ///
    /// A damaged write-ahead log is cut back to its last whole commit, as by [`Self::salvage`].
    ///
    /// It fails as `DatabaseDamaged`, and changes nothing, if the log cannot give back what is damaged.
    pub fn mend(path: &Path) -> Result<bool> {
        mending::mend(path)
    }

    pub(super) fn synced(self) -> Result<Self> {
        match self.sync(None) {
            Err(error) if !self.has_joined_despite(error.name())? => Err(error),
            _ => Ok(self),
        }
    }

    pub(super) fn at_home(self, folder: Folder) -> Result<Self> {
        let schema = folder.options.schema;
        self.lock().set_commit_news(folder.commits.clone());
        self.lock().set_dormancy(folder.tenancy.clone());
        self.0.host.get_or_init(|| Box::new(folder));
        schema.map_or(Ok(()), |it| self.set_app_schema(it))?;
        Ok(self)
    }

    pub(super) fn folder_if_any(&self) -> Option<&Folder> {
        let host: &dyn Any = &**self.0.host.get()?;
        host.downcast_ref()
    }

    pub(super) fn folder(&self) -> Result<&Folder> {
        self.folder_if_any()
            .ok_or_else(|| Error::NoDevice("a connection with no folder".into()))
    }
}

impl Host for Folder {
    fn wake_syncer(&self) {
        self.ring();
    }

    fn wait_for_log(&self) {
        Folder::wait_for_log(self);
    }

    fn keep_spare_room(&self) {
        Folder::keep_spare_room(self);
    }

    fn release_spare_room_if_needed(&self) {
        Folder::release_spare_room_if_needed(self);
    }

    fn check_relays(&self, relays: &[String]) -> Result<()> {
        Dialer::new(relays, &self.options).map(drop)
    }

    fn watch_other_processes(&self, device: &Device) {
        commit_watcher::start(device, self);
    }
}
