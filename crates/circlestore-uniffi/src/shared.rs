//! Hands a device from UniFFI's side to Rust code in the same library. Only a number passes through
//! the app's language, so a wrong one cannot be taken for a pointer.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, PoisonError, Weak,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
};

use circlestore_bindings::{Failure, Native};

use crate::Core;

static OFFERED: Mutex<BTreeMap<u64, SharedDevice>> = Mutex::new(BTreeMap::new());
static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);

/// A way to a device from any thread, which does not keep it open.
pub struct SharedDevice {
    core: Weak<Core>,
    native: Weak<Native>,
    unfinished_jobs: Arc<AtomicUsize>,
}

impl SharedDevice {
    pub(crate) fn offer(core: &Arc<Core>, native: &Arc<Native>) -> u64 {
        let number = NEXT_NUMBER.fetch_add(1, Ordering::Relaxed);
        let shared = Self {
            core: Arc::downgrade(core),
            native: Arc::downgrade(native),
            unfinished_jobs: core.queue.unfinished(),
        };
        let mut offered = OFFERED.lock().unwrap_or_else(PoisonError::into_inner);
        offered.insert(number, shared);
        number
    }

    /// Takes the device that was offered under this number.
    pub fn take(number: u64) -> Option<Self> {
        let mut offered = OFFERED.lock().unwrap_or_else(PoisonError::into_inner);
        offered.remove(&number)
    }

    /// The device, unless it has been closed.
    pub fn native(&self) -> Result<Arc<Native>, Failure> {
        self.native.upgrade().ok_or_else(Failure::closed)
    }

    /// The calls that run on the device's thread.
    pub fn core(&self) -> Result<Arc<Core>, Failure> {
        self.core.upgrade().ok_or_else(Failure::closed)
    }

    /// Whether the device's thread has done all that it was asked, so that a query would overtake
    /// nothing.
    pub fn is_idle(&self) -> bool {
        self.unfinished_jobs.load(Ordering::Acquire) == 0
    }
}
