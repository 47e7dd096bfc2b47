//! What a relay remembers of one store's files between requests. Losing any of it only costs time.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering},
};

use circlestore_protocol::{DeviceId, file::FileId};
use parking_lot::Mutex;
use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct FileActivity {
    /// A file has been uploaded here since the collector last began. That does not move the head.
    has_news: AtomicBool,
    /// When the present period began, and the publishers of the files that have been read back in it.
    read_back: Mutex<(u64, BTreeSet<DeviceId>)>,
    /// The files of the writes that are being saved. Each channel closes once that write's claims are made.
    being_claimed: Mutex<BTreeMap<FileId, watch::Receiver<()>>>,
}

impl FileActivity {
    pub(super) fn note_upload(&self) {
        self.has_news.store(true, Ordering::Relaxed);
    }

    pub(super) fn take_news(&self) -> bool {
        self.has_news.swap(false, Ordering::Relaxed)
    }

    pub(super) fn has_read_back(&self, file: DeviceId, now_ms: u64, period_ms: u64) -> bool {
        let mut read_back = self.read_back.lock();
        if read_back.0.abs_diff(now_ms) >= period_ms {
            *read_back = (now_ms, BTreeSet::new());
        }
        read_back.1.contains(&file)
    }

    pub(super) fn note_read_back(&self, file: DeviceId) {
        self.read_back.lock().1.insert(file);
    }

    /// Has [`Self::until_claimed`] wait for these files, until the result is dropped.
    pub fn begin_claims(&self, files: impl Iterator<Item = FileId>) -> watch::Sender<()> {
        let (sender, receiver) = watch::channel(());
        let mut being_claimed = self.being_claimed.lock();
        being_claimed.retain(|_, it| it.has_changed().is_ok());
        being_claimed.extend(files.map(|file| (file, receiver.clone())));
        sender
    }

    /// A reader can be sent a write a moment before its claims are durable.
    pub async fn until_claimed(&self, file: FileId) {
        let receiver = self.being_claimed.lock().get(&file).cloned();
        if let Some(mut receiver) = receiver {
            let _ = receiver.changed().await;
        }
    }
}
