//! Putting together a snapshot's roster that has come in several messages.

use circlestore_protocol::{SnapshotCopy, limits};

use crate::{Result, Tampering};

/// The bytes that have come ahead of the next copies.
#[derive(Default)]
pub(in crate::sync) struct SnapshotPieces(Vec<u8>);

impl SnapshotPieces {
    pub fn add(&mut self, bytes: &[u8]) -> Result<(), Tampering> {
        if self.0.len() + bytes.len() > limits::SNAPSHOT_BYTES {
            return Err(Tampering::Nonsense);
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    /// Puts them before the first copy's own bytes.
    pub fn complete(&mut self, mut copies: Vec<SnapshotCopy>) -> Vec<SnapshotCopy> {
        let mut whole = std::mem::take(&mut self.0);
        let roster = copies.first_mut().and_then(|copy| copy.roster.as_mut());
        if let Some(end) = roster.filter(|_| !whole.is_empty()) {
            whole.extend_from_slice(end);
            *end = whole.into();
        }
        copies
    }
}
