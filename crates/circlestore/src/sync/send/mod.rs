//! What goes out.
//!
//! | module | what it does |
//! | --- | --- |
//! | `outbound` | takes the steps of sending in their order |
//! | `plan` | chooses the outbox's next items, and changes nothing |
//! | `unasked` | sends what is in no outbox: `key_upkeep`, `anchoring` and the steps of checkpoints |
//! | `raising` | raises a store of an earlier format, before anything else is sent |
//! | `resumes` | sends the roster changes of a recovery |
//! | `rejections` | ends the items that can never be sent |
//! | `sender` | holds the state of all these, and turns a plan into an entry |
//! | `openings` | opens the epochs that entries close or need |
//! | `pipeline` | tracks entries until the relay answers, with the `pauses` that follow |
//! | `reading_ahead` | reads a circle beyond the device's rows, so that a failed guard can advance |
//! | `uploads` | hands entries to the connection, a large write in pieces |
//! | `cutting_in` | connects again when a removal waits behind many writes in flight |

mod anchoring;
mod backlog;
pub(super) mod context;
mod cutting_in;
mod key_upkeep;
mod openings;
pub(super) mod outbound;
mod pauses;
mod pipeline;
mod plan;
mod raising;
mod reading_ahead;
mod rejections;
pub(super) mod resumes;
mod runs;
pub(super) mod sender;
mod showings;
pub(super) mod unasked;
mod uploads;
mod used_code;
