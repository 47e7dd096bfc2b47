//! Shrinking the device's file once a burst of work is over, a step for each poll.

use crate::{Device, storage::free_pages};

#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(in crate::sync) enum Shrinker {
    /// Work may have left free pages since it last looked.
    #[default]
    Unsure,
    Shrinking,
    Done,
}

impl Shrinker {
    /// Says that the outbox or a load is using pages, which it will free.
    pub fn note_work(&mut self) {
        *self = Self::Unsure;
    }

    /// A failure, as of a full disk, must not stop syncing, so it only leaves the file as it is.
    pub fn poll(&mut self, device: &Device) {
        let goes_on = match self {
            Self::Done => return,
            Self::Unsure => free_pages::has_many_free_pages(&mut device.lock()),
            Self::Shrinking => free_pages::shrink_some(&mut device.lock()),
        };
        *self = match goes_on {
            Ok(true) => Self::Shrinking,
            Ok(false) => Self::Done,
            Err(error) => {
                tracing::warn!(%error, "the database could not shrink");
                Self::Done
            }
        };
    }
}
