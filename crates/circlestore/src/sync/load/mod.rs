//! Loading: catching up from checkpoints, so that the cost follows the rows that changed and not the
//! writes that changed them. Joining a circle is a load too.
//!
//! A load takes some audiences to one position. Each may have a **load plan** of checkpoints, and a
//! circle may have a **tail** of writes to fold after that. Both are kept on disk as they arrive.
//! One rule then decides where the work is done: a small load runs in place, in one transaction,
//! and a large one runs in a **staging copy** of the database, which is then switched in.
//!
//! | module | what it knows |
//! | --- | --- |
//! | `loader` | when a load runs, and the states that a staging copy goes through |
//! | `size` | the rule |
//! | `staging_copy` | running a load in short steps |
//! | `chores` | the few steps that are long, on another thread |
//! | `kept_blocks` | folding blocks again in a staging copy, so that the rows in view need not wait for it |
//! | `work`, `outcome`, `arrival` | the steps of a load, what they find, and its last step, which are the same wherever they run |
//! | `offer` | checking the load plan that a relay offers |
//! | `download`, `tails` | fetching its chunks, and circles' tails |
//! | `shortcuts` | the checkpoints by which circles in view follow the store |
//! | `purges` | purging a large circle |
//! | `migrating` | running a large migration |
//! | `last_verdicts` | finishing the load of a circle that the user has been removed from |
//! | `reloading`, `replacing` | reading the store again from its start, behind the rows in view |
//! | `failures`, `routes`, `strays` | what to do when a load or its plan fails |

mod arrival;
mod chores;
pub(super) mod download;
mod failures;
pub(super) mod kept_blocks;
pub(super) mod last_verdicts;
pub(super) mod loader;
pub(super) mod migrating;
pub(super) mod offer;
mod outcome;
pub(super) mod purges;
pub(super) mod reloading;
pub(super) mod replacing;
mod routes;
pub(super) mod shortcuts;
pub(super) mod size;
mod staging_copy;
pub(super) mod strays;
pub(super) mod tails;
mod work;
