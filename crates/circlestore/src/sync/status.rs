//! Where a syncer stands, as its driver sees it.

use circlestore_protocol::{Audience, Epoch};

/// Where a [`Syncer`](crate::Syncer) stands, after its latest poll.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SyncStatus {
    /// No relay has welcomed it yet.
    Greeting,
    /// There is something to send, to decide or to load.
    Working,
    /// Nothing is pending or undecided, and it has all that was saved before it connected or last
    /// asked.
    Current,
    /// As `Current`, except that an audience is waiting for a key.
    BadKey(Audience, Epoch),
    /// As `Current`, except that the relay has no way for an audience to load until a new
    /// checkpoint is published.
    BadCheckpoint(Audience),
    /// It is off screen, was current when it last looked, and is being sent no writes.
    Resting,
    /// It needs a new connection, at once.
    Reconnect,
    /// The device has been revoked, and has nothing more to learn.
    Revoked,
}

impl SyncStatus {
    /// What keeps it from being current until another member helps.
    pub fn obstacle(self) -> Option<crate::Error> {
        match self {
            Self::BadKey(audience, epoch) => Some(crate::Error::BadKey { audience, epoch }),
            Self::BadCheckpoint(audience) => Some(crate::Error::BadCheckpoint(audience)),
            _ => None,
        }
    }
}
