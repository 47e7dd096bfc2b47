//! Taking audiences out of view, and dropping what belonged to them. Bringing one back is a load.
//!
//! | module | what it does |
//! | --- | --- |
//! | `rejecting` | rejects items, and with a circle's creation the circle |
//! | `rereading` | takes the store back to the log's start |
//! | `missing_keys` | makes an audience wait for a key, or look past it |
//! | `circles` | holds, reloads and purges circles |
//! | `transfers`, `keys` | drop an audience's downloads and its keys |
//! | `first_trim_points`, `unvouched` | what an audience's rows rest on |

pub(super) mod circles;
pub(super) mod first_trim_points;
pub(super) mod keys;
pub(super) mod missing_keys;
pub(super) mod rejecting;
pub(super) mod rereading;
pub(super) mod transfers;
pub(super) mod unvouched;
