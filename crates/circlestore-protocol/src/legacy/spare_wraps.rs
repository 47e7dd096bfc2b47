//! Reading the wraps that an earlier release gave back with an add after a restart.
//!
//! A **spare wrap** holds the wrap that first came with the add, and the links that lead back from its epoch.

use bytes::Bytes;

use crate::{AudienceKey, Epoch, Identity, SealPurpose, Sealed, Wrap, codec::decode};

/// The first wrap's epoch and bytes, then the links, the latest first.
type Contents = (Epoch, Bytes, Vec<(Epoch, Sealed)>);

/// The most links in a spare wrap.
const LINKS: usize = 32;

impl Wrap {
    /// The most spare wraps that go with one change. Any one of their recipients can pass the keys on.
    pub const SPARES: usize = 8;
    /// The most bytes in one.
    pub const SPARE_BYTES: usize = 2560;

    /// Whether its length is that of a spare wrap.
    pub fn is_spare(&self) -> bool {
        (Self::BYTES + 1..=Self::SPARE_BYTES).contains(&self.bytes.len())
    }

    /// The keys that a spare wrap leads to, which the caller must still check against their commitments.
    pub(crate) fn open_spare(&self, identity: &Identity) -> Vec<(Epoch, AudienceKey)> {
        let contents = (self.is_spare()).then(|| decode::<Contents>(&self.bytes).ok());
        let Some((epoch, bytes, links)) = contents.flatten() else {
            return Vec::new();
        };
        let first = Self {
            epoch,
            bytes,
            ..*self
        };
        let mut keys = Vec::from_iter(first.open(identity).map(|key| (epoch, key)));
        for (earlier, sealed) in links.iter().take(LINKS) {
            let mut later = keys.iter().rev();
            let opened = later.find_map(|(_, key)| key.open(SealPurpose::BackChain, sealed));
            let key = opened.and_then(|it| AudienceKey::from_slice(&it));
            keys.extend(key.map(|key| (*earlier, key)));
        }
        keys
    }
}
