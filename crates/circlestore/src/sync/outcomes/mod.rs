//! What has become of this device's own items. Nothing here changes a row or an audience.
//!
//! | module | what it does |
//! | --- | --- |
//! | `verdicts`, `reopened` | read a verdict from a state that was loaded, and not folded here |
//! | `own_writes` | notices that a relay has dropped a saved write |
//! | `items` | takes an item out of the outbox, and tells the app |
//! | `handing_over` | seals a write that is about to be rejected, for those who may accept it |
//! | `in_doubt`, `own_ids` | whether another copy of the device may have logged an item |
//! | `expected_writes`, `listed_writes`, `own_parts` | the proofs that a state has a write |
//! | `recorded_losses`, `kept_tallies` | look-ups for these |

pub(super) mod expected_writes;
pub(super) mod handing_over;
pub(super) mod in_doubt;
pub(super) mod items;
pub(super) mod kept_tallies;
pub(super) mod listed_writes;
pub(super) mod own_ids;
pub(super) mod own_parts;
pub(super) mod own_writes;
mod recorded_losses;
pub(super) mod reopened;
pub(super) mod verdicts;
