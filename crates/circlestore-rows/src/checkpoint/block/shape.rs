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
}

impl Shape {
    pub fn plain(deleted: bool) -> Self {
        Self {
            deleted,
            ..Self::default()
        }
    }

    pub(super) fn is_bounded(&self) -> bool {
        self.births as usize <= MOST_BIRTHS && self.key_start.len() <= LONGEST_KEY_START
    }
}
