//! Whether anyone is looking at a folder's rows.
//!
//! One process syncs a folder, and it must take live writes if any process that follows the folder
//! is on screen. Each of those holds a shared lock on one file, which the system takes back if the
//! process dies.

use std::path::PathBuf;

use circlestore_pages::disk::FileLock;
use parking_lot::Mutex;

use super::folder::create_private;
use crate::Device;

pub(super) struct Screen {
    lock_file: PathBuf,
    state: Mutex<State>,
}

struct State {
    is_on: bool,
    followers: usize,
    /// Held while this handle is on screen and follows the folder.
    lock: Option<FileLock>,
}

/// Counts as following the folder until it is dropped.
pub(super) struct Follower<'a>(&'a Screen);

impl Screen {
    pub fn new(lock_file: PathBuf) -> Self {
        let state = State {
            is_on: true,
            followers: 0,
            lock: None,
        };
        Self {
            lock_file,
            state: state.into(),
        }
    }

    pub fn follow(&self) -> Follower<'_> {
        self.change(|state| state.followers += 1);
        Follower(self)
    }

    /// Whether this handle is on screen, or any other that follows the folder.
    pub fn is_on_anywhere(&self) -> bool {
        // If the file cannot be opened, staying live costs data but shows nothing stale.
        self.state.lock().is_on
            || create_private(&self.lock_file)
                .map_or(true, |file| FileLock::from(file).try_lock().is_err())
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        if !state.is_on || state.followers == 0 {
            state.lock = None;
        } else if state.lock.is_none() {
            // This waits only for the instant in which another process is looking.
            let file = create_private(&self.lock_file).ok().map(FileLock::from);
            state.lock = file.filter(|file| file.lock_shared().is_ok());
        }
    }
}

impl Drop for Follower<'_> {
    fn drop(&mut self) {
        self.0.change(|state| state.followers -= 1);
    }
}

/// Does the work of [`Device::set_on_screen`].
pub(super) fn set_on_screen(device: &Device, is_on_screen: bool) {
    if let Some(folder) = device.folder_if_any() {
        folder.screen.change(|state| state.is_on = is_on_screen);
        folder.wake_any_driver();
    }
}
