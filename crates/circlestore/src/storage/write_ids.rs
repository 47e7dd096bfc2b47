//! The ids of a device's outbox items. Each hides the time at which its item was made.
//!
//! The store's devices can read that time, and relays cannot. A copy of a device uses it to tell
//! which of its writes another copy never had: see [`super::identity`]. The time is a hybrid logical clock: it follows
//! the device's clock, but rises from each item to the next whatever that does.

use circlestore_protocol::{AudienceKey, DeviceId, WriteId, codec::digest};
use serde::{Deserialize, Serialize};

/// An id has this many random bits, which keep apart the items that two copies make at one time.
/// The rest is the time.
const RANDOM_BITS: u32 = 20;
/// A device whose clock stands still, or which makes more items than this in a millisecond, counts
/// on ahead of it.
pub(super) const TICKS_A_MS: u64 = 4;
/// A clock beyond the year 2100 is not followed, so that there are always ticks left to count on.
const LATEST_UNIX_MS: u64 = 4_102_444_800_000;
const ROUNDS: u8 = 4;

/// Encrypts times as ids, with a Feistel network, so that to everyone else the ids are random.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct IdCipher([u8; 32]);

impl std::fmt::Debug for IdCipher {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("IdCipher").finish_non_exhaustive()
    }
}

/// The cipher of a device's own ids, from when it has the store's first key. It has no schema before
/// that, so only a roster change can be earlier, and its id is random.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct OwnIds {
    pub(super) cipher: IdCipher,
    /// The `seq` of the last item that was made without it.
    pub(super) after: i64,
}

impl IdCipher {
    /// The cipher of the device that joined under `first_id`, which its copies keep.
    pub fn of(first_store_key: &AudienceKey, first_id: DeviceId) -> Self {
        Self(digest("key of write ids", &(first_store_key.as_bytes(), first_id)).0)
    }

    /// When the item with this id was made, in ticks.
    pub fn time(&self, id: WriteId) -> u64 {
        self.permute(u64::from_le_bytes(id.0), (0..ROUNDS).rev()) >> RANDOM_BITS
    }

    fn id(&self, time: u64, random: u64) -> WriteId {
        let plain = (time << RANDOM_BITS) | (random & ((1 << RANDOM_BITS) - 1));
        WriteId(self.permute(plain, 0..ROUNDS).to_le_bytes())
    }

    /// The same rounds in the opposite order undo it.
    fn permute(&self, block: u64, rounds: impl Iterator<Item = u8>) -> u64 {
        let (mut left, mut right) = ((block >> 32) as u32, block as u32);
        for round in rounds {
            let [a, b, c, d, ..] = digest("round of a write id", &(self.0, round, right)).0;
            left ^= u32::from_le_bytes([a, b, c, d]);
            std::mem::swap(&mut left, &mut right);
        }
        (u64::from(right) << 32) | u64::from(left)
    }

    /// A new id whose time follows the clock, and is later than `latest`. It cannot pass for a restating's.
    pub(super) fn id_after(&self, latest: u64, unix_ms: u64, mut random: u64) -> WriteId {
        let time = (unix_ms.min(LATEST_UNIX_MS) * TICKS_A_MS).max(latest + 1);
        loop {
            let id = self.id(time, random);
            if !id.has_restating_mark() {
                return id;
            }
            random = random.wrapping_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_gives_its_time_back_only_under_its_own_key() {
        let (own, other) = (IdCipher([1; 32]), IdCipher([2; 32]));
        for time in [0, 1, LATEST_UNIX_MS * TICKS_A_MS + 1_000_000_000] {
            let id = own.id(time, u64::MAX);
            assert_eq!(own.time(id), time);
            assert_ne!(other.time(id), time);
            assert_ne!(own.id(time, 0), id);
        }
    }

    #[test]
    fn no_item_gets_an_id_with_the_restating_mark() {
        let cipher = IdCipher([1; 32]);
        let marked = WriteId([1; 8]).with_restating_mark();
        let plain = cipher.permute(u64::from_le_bytes(marked.0), (0..ROUNDS).rev());
        let time = cipher.time(marked);
        assert_eq!(cipher.id(time, plain), marked);
        let id = cipher.id_after(time - 1, 0, plain);
        assert!(!id.has_restating_mark());
        assert_eq!(cipher.time(id), time);
    }
}
