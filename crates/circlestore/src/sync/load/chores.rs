//! Doing a staging copy's long steps on another thread, so that the device goes on sending and folding meanwhile.

use std::{
    thread::{self, JoinHandle},
    time::Duration,
};

use rusqlite::InterruptHandle;

use super::staging_copy::{Chore, StagingCopy};
use crate::{
    Device, Error, Result,
    storage::{Sql, staging},
};

/// A staging copy in the hands of another thread. Dropping it stops the chore, and closes the copy.
pub(super) struct ChoreThread {
    thread: Option<JoinHandle<Result<Box<StagingCopy>>>>,
    interrupt: InterruptHandle,
}

impl ChoreThread {
    /// How often to look whether it has finished.
    pub const LOOK_EVERY_MS: u64 = 2;

    pub fn start(mut copy: Box<StagingCopy>, chore: Chore, device: Device) -> Result<Self> {
        let interrupt = copy.database.connection().get_interrupt_handle();
        let thread = thread::Builder::new()
            .name("circlestore load".into())
            .spawn(move || copy.do_chore(chore, &device).map(|()| copy))
            .map_err(|source| Error::Io {
                path: "a staging copy".into(),
                source,
            })?;
        Ok(Self {
            thread: Some(thread),
            interrupt,
        })
    }

    /// Gives the copy back, once the chore is done.
    pub fn poll(&mut self) -> Result<Option<Box<StagingCopy>>> {
        let finished = self.thread.take_if(|it| it.is_finished());
        let outcome = finished.map(|it| it.join().unwrap_or_else(|_| Err(staging::damaged())));
        outcome.transpose()
    }
}

impl Drop for ChoreThread {
    fn drop(&mut self) {
        let Some(thread) = self.thread.take() else {
            return;
        };
        // An interrupt ends only the statement that is running.
        while !thread.is_finished() {
            self.interrupt.interrupt();
            thread::sleep(Duration::from_millis(1));
        }
        drop(thread.join());
    }
}
