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
//! | `offer` | checking the load plan that a relay offers |
//! | `first_trim_points` | what a device that loads a circle again can hold a relay to |
//! | `transfer`, `download` | the record of a load plan, and fetching its chunks |
//! | `shortcuts` | the checkpoints by which circles in view follow the store |
//! | `tails` | fetching circles' tails |
//! | `work`, `arrival` | the steps of a load, and its last, which are the same wherever they run |
//! | `size` | the rule |
//! | `loader` | the states that a staging copy goes through |
//! | `continuation` | going on afterwards without a new connection |
//! | `rereading` | reading the store again from its start, behind the rows in view |
//! | `last_verdicts` | finishing the load of a circle that the user has been removed from |
//! | `retry_state` | what to do when a load plan fails |
//! | `progress` | what the app is told meanwhile |

mod arrival;
pub(super) mod continuation;
pub(super) mod download;
pub(super) mod first_trim_points;
pub(super) mod last_verdicts;
pub(super) mod loader;
pub(super) mod offer;
pub(super) mod progress;
pub(super) mod rereading;
pub(super) mod retry_state;
pub(super) mod shortcuts;
pub(super) mod size;
pub(super) mod tails;
pub(super) mod transfer;
pub(super) mod work;
