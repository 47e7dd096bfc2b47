//! The record of a circle that the device holds.

use circlestore_protocol::{Chain, Epoch, Position};
use serde::{Deserialize, Serialize};

use super::gaps::TailSize;
use crate::storage::CheckpointState;

/// A circle that this device has, or is loading.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::sync) struct CircleState {
    /// The start of the unbroken stay that these rows belong to. After a removal they are purged,
    /// even if the user has been added again, since the device was not sent what came between.
    pub since: Position,
    /// The circle's chain of writes.
    pub chain: Chain,
    pub checkpoint_state: CheckpointState,
    /// Present until the circle is level with the store.
    pub load: Option<CircleLoad>,
}

/// The progress of a circle's load.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(in crate::sync) struct CircleLoad {
    /// Whether a relay has said which checkpoints to start from, if any.
    pub is_surveyed: bool,
    /// A replay from the start has been found impossible.
    pub must_survey: bool,
    /// Where folding is to start: at the end of its load plan, or just before its first write.
    pub start: Option<Position>,
    /// Its writes have been downloaded up to here.
    pub through: Position,
    /// The key that its next write needs.
    pub missing: Option<Epoch>,
    pub tail: TailSize,
    /// Of the writes to come, as far as a relay has said. Those made since then are more.
    pub bytes_to_come: u64,
}
