//! What a platform adds to a device. Native builds give it a folder, and a browser gives it nothing.

use std::any::Any;

use crate::{Device, Result};

/// The place where a device lives, which other threads and processes may share.
pub(crate) trait Host: Any + Send + Sync {
    /// Tells whoever is syncing that the outbox has a new item.
    fn wake_syncer(&self);

    /// Returns once no other thread is moving the write-ahead log into the file.
    fn wait_for_log(&self);

    /// Sets aside the room that erasing a file takes.
    fn keep_spare_room(&self);

    /// Gives that room up if the disk is full.
    fn release_spare_room_if_needed(&self);

    /// Refuses relays that the next sync could not dial.
    fn check_relays(&self, relays: &[String]) -> Result<()>;

    /// Starts to hear of other processes' commits, until the app drops its last handle.
    fn watch_other_processes(&self, device: &Device);
}
