//! The thread that brings other processes' commits to this one's live queries, and to those who wait
//! for an outbox item. It sleeps until [it is told](super::commit_signal) of one.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use circlestore_protocol::WriteId;
use parking_lot::{Condvar, Mutex};

use super::{
    commit_signal::{CommitListener, CommitSignal, ListenerStop},
    folder::Folder,
};
use crate::{
    AwaitedItem, Device, Error, Event, Milestone, OutboxItem, Result, api::device::DeviceInner,
};

/// How often to look instead, in a folder that can have no socket and no pipe.
const LOOK_EVERY: Duration = Duration::from_millis(50);

struct WatchingThread {
    stop: Option<ListenerStop>,
    is_stopped: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

/// Counts the occasions on which an outbox item may have moved.
#[derive(Default)]
pub(super) struct OutboxNews {
    count: Mutex<u64>,
    changed: Condvar,
    is_told_as_event: AtomicBool,
}

impl WatchingThread {
    fn start(device: Weak<DeviceInner>, signal: Arc<CommitSignal>) -> Self {
        let is_stopped = Arc::<AtomicBool>::default();
        let listener = signal.listen().inspect_err(|error| {
            tracing::warn!(%error, "the folder can have no pipe, so a timer looks for commits");
        });
        let (listener, stop) = listener.ok().unzip();
        let thread = thread::spawn({
            let is_stopped = is_stopped.clone();
            move || {
                let is_stopped = || is_stopped.load(Ordering::SeqCst);
                signal.await_earlier_commits(is_stopped);
                watch(&device, listener, is_stopped);
            }
        });
        Self {
            stop,
            is_stopped,
            thread: Some(thread),
        }
    }
}

impl Drop for WatchingThread {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::SeqCst);
        self.stop = None;
        let _ = self
            .thread
            .take()
            .filter(|it| it.thread().id() != thread::current().id())
            .map(JoinHandle::join);
    }
}

fn watch(
    device: &Weak<DeviceInner>,
    mut listener: Option<CommitListener>,
    is_stopped: impl Fn() -> bool,
) {
    while !is_stopped()
        && let Some(shared) = device.upgrade()
    {
        look(&Device(shared, Default::default(), Arc::default()));
        // A callback may have dropped the last handle.
        if is_stopped() {
            return;
        }
        listener.take_if(|listener| listener.wait().is_err());
        if listener.is_none() {
            thread::sleep(LOOK_EVERY);
        }
    }
}

fn look(device: &Device) {
    device.refresh_watches();
    if let Some(folder) = device.folder_if_any() {
        folder.outbox_news.add();
        if folder.outbox_news.is_told_as_event.load(Ordering::SeqCst) {
            device.0.listeners.tell(Event::CommittedElsewhere);
        }
        folder.wake_driver();
    }
}

impl OutboxNews {
    fn add(&self) {
        *self.count.lock() += 1;
        self.changed.notify_all();
    }

    fn count(&self) -> u64 {
        *self.count.lock()
    }

    fn wait_beyond(&self, seen: u64, deadline: Option<Instant>) {
        let (mut count, is_same) = (self.count.lock(), |count: &mut u64| *count == seen);
        match deadline {
            Some(at) => _ = self.changed.wait_while_until(&mut count, is_same, at),
            None => self.changed.wait_while(&mut count, is_same),
        }
    }
}

/// Starts the thread, unless the folder has one or needs none.
pub(super) fn start(device: &Device, folder: &Folder) {
    if !folder.options.sole_process && !folder.has_commit_watcher.swap(true, Ordering::SeqCst) {
        let thread = WatchingThread::start(Arc::downgrade(&device.0), folder.commits.clone());
        *device.2.lock() = Some(Box::new(thread));
    }
}

/// Does the work of [`Device::wait_for`].
pub(super) fn wait_for(
    device: &Device,
    id: WriteId,
    milestone: Milestone,
    timeout: Option<Duration>,
) -> Result<OutboxItem> {
    let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
    let folder = device.folder_if_any();
    let news = folder.map_or_else(Arc::default, |folder| folder.outbox_news.clone());
    let awaited = AwaitedItem::default();
    let _subscription = device.subscribe({
        let (news, awaited) = (news.clone(), awaited.clone());
        move |event| {
            if matches!(event, Event::Outbox { id: moved, .. } if *moved == id) {
                awaited.hear(event);
                news.add();
            }
        }
    });
    loop {
        let seen = news.count();
        let item = awaited.look_up(device, id)?;
        if milestone.is_reached_by(id, &item)? {
            return Ok(item);
        }
        if deadline.is_some_and(|at| at <= Instant::now()) {
            return Err(Error::WaitTimeout {
                id,
                state: item.state,
            });
        }
        device.watch_other_processes();
        news.wait_beyond(seen, deadline);
    }
}

/// Does the work of [`Device::hear_of_other_processes`].
pub(super) fn hear_of_other_processes(device: &Device) {
    if let Some(folder) = device.folder_if_any() {
        let news = &folder.outbox_news;
        news.is_told_as_event.store(true, Ordering::SeqCst);
        device.watch_other_processes();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::{NewStore, Options};

    #[test]
    fn a_transaction_that_holds_the_last_handle_can_be_dropped_while_the_watcher_waits_for_it() {
        let folder = tempfile::tempdir().unwrap();
        let new = NewStore {
            relays: vec!["ws://127.0.0.1:1".into()],
            schema: "CREATE TABLE note (id INTEGER PRIMARY KEY)".into(),
            user: "Ada".into(),
            token: None,
        };
        let other = Device::prepare_create(folder.path(), &new, Options::default()).unwrap();
        let (path, (dropped, is_dropped)) = (folder.path().to_owned(), mpsc::channel());
        thread::spawn(move || {
            let device = Device::open(&path, Options::default()).unwrap();
            let _watch = device.watch("SELECT * FROM note", &[], |_| {}).unwrap();
            let (transaction, shared) = (device.begin().unwrap(), Arc::downgrade(&device.0));
            drop(device);
            // The watcher has a handle of its own from just before it asks for the lock.
            while shared.strong_count() < 2 {
                other.folder_if_any().unwrap().wake_any_driver();
                thread::sleep(Duration::from_millis(1));
            }
            drop(transaction);
            dropped.send(()).unwrap();
        });
        is_dropped.recv_timeout(Duration::from_secs(120)).unwrap();
    }
}
