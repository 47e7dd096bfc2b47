//! Stores are placed and watched in **shards**: all whose ids begin with the same three hex digits.
//!
//! A relay can then watch for the stores that it should follow before it knows of them.

use std::collections::BTreeSet;

use circlestore_protocol::StoreId;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Shard(pub u16);

pub(crate) type Shards = BTreeSet<Shard>;

impl Shard {
    /// With fewer, the shares of fifty relays would differ by more than a tenth.
    pub const COUNT: u16 = 1 << 12;

    pub fn of(store: StoreId) -> Self {
        Self(u16::from_be_bytes([store.0[0], store.0[1]]) >> 4)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT).map(Self)
    }

    pub fn stores(self) -> std::ops::RangeInclusive<StoreId> {
        let with_rest = |rest: u8| {
            let mut id = [rest; 16];
            id[..2].copy_from_slice(&(self.0 << 4 | u16::from(rest >> 4)).to_be_bytes());
            StoreId(id)
        };
        with_rest(0)..=with_rest(u8::MAX)
    }

    /// How much it prefers the relay with this [seed](seed_of). Only a lost relay's shards move, since no score depends on
    /// the other relays. This is SplitMix64.
    pub fn score(self, seed: u64) -> u64 {
        let mut mixed = seed.wrapping_add(u64::from(self.0).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }
}

/// The digits that its stores' ids begin with.
impl std::fmt::Display for Shard {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:03x}", self.0)
    }
}

/// What stands for a relay's address in its scores.
pub(crate) fn seed_of(relay: &str) -> u64 {
    let hash = circlestore_protocol::codec::digest("placement", &relay);
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}
