//! What a record has beside its values. A block has few different shapes, so it lists them once.

use serde::{Deserialize, Serialize};

use crate::checkpoint::births::MOST_BIRTHS;

/// Longer than any that a table has.
const LONGEST_KEY_START: usize = 32;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::checkpoint) struct Shape {
    /// The record has only its key's values. The others are NULL.
    pub deleted: bool,
    /// How many [births](crate::checkpoint::births) of its key it carries.
    pub births: u32,
    /// What the reference history has before the key's value.
    #[serde(with = "serde_bytes")]
    pub key_start: Vec<u8>,
    /// A bit for each value that is left out because it has not changed, from the lowest of the first byte. With no
    /// bytes, the record is whole.
    #[serde(with = "serde_bytes")]
    pub unchanged: Vec<u8>,
    /// Whether it has a [short key](crate::checkpoint::short_keys).
    pub is_short: bool,
}

impl Shape {
    pub fn plain(deleted: bool) -> Self {
        Self {
            deleted,
            ..Self::default()
        }
    }

    pub fn is_whole(&self) -> bool {
        self.unchanged.is_empty()
    }

    pub fn leaves_out(&self, place: usize) -> bool {
        (self.unchanged.get(place / 8)).is_some_and(|it| it >> (place % 8) & 1 == 1)
    }

    pub(super) fn is_sound(&self) -> bool {
        let is_coherent = if self.is_whole() {
            !self.is_short
        } else {
            !self.deleted
        };
        is_coherent
            && self.unchanged.len() <= super::MAX_COLUMNS / 8
            && self.births as usize <= MOST_BIRTHS
            && self.key_start.len() <= LONGEST_KEY_START
    }
}
