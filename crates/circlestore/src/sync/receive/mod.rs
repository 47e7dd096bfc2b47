//! Applying a verified message inside a transaction. The syncer chooses which of these a message goes to.
//!
//! | module | what it takes in |
//! | --- | --- |
//! | `welcome` | the end of a greeting |
//! | `blocks` | a block of writes, which `writes` then folds |
//! | `snapshots`, `rosters`, `pruning` | roster changes and keys, and what a snapshot makes useless |
//! | `own_receipts` | the news that an entry of this device's is in the log |
//! | `unusual`, `on_hold` | the circumstances of a fold |

pub(super) mod blocks;
pub(super) mod on_hold;
pub(super) mod own_receipts;
mod pruning;
pub(super) mod rosters;
pub(super) mod snapshots;
pub(super) mod unusual;
pub(super) mod welcome;
