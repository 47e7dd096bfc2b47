//! What a record has beside its values. A block has few different shapes, so it lists them once.

use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::checkpoint) struct Shape {
    /// The record has only its key's values. The others are NULL.
    pub deleted: bool,
}
