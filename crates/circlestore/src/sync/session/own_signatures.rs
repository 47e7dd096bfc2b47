//! The evidence, in one session, that another copy of this device has written.

use circlestore_protocol::SequenceProof;

/// What a session has been shown of the writes that bear this device's signature.
#[derive(Default)]
pub(in crate::sync) struct OwnSignatures {
    /// The earliest that another copy made. Its signature has been checked.
    pub foreign: Option<SequenceProof>,
    /// The latest that is also in this outbox. Its signature has not.
    pub queued: Option<SequenceProof>,
    /// The highest sequence number among them all.
    pub latest: Option<u64>,
    /// The app has been told that the new keys cannot be enrolled.
    pub has_reported_limit: bool,
}

impl OwnSignatures {
    pub fn has_shown_another_copy(&self) -> bool {
        self.foreign.is_some()
    }
}
