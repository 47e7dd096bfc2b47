//! What goes out. The rest of the syncer sees only what this file exports.
//!
//! | module | what it does |
//! | --- | --- |
//! | `outbound` | takes the steps of sending in their order |
//! | `plan` | chooses the outbox's next items, and changes nothing |
//! | `unasked` | sends what is in no outbox: `key_upkeep`, `anchoring` and the steps of checkpoints |
//! | `raising` | raises a store of an earlier format, before anything else is sent |
//! | `sealing` | turns a plan into an entry |
//! | `openings` | opens the epochs that entries close or need |
//! | `pipeline` | tracks entries until the relay answers, with the `receipts` and the `pauses` that follow |
//! | `reading_ahead` | reads a circle beyond the device's rows, so that a failed guard can advance |
//! | `uploads` | hands entries to the connection, a large write in pieces |
//! | `cutting_in` | connects again when a removal waits behind many writes in flight |
//! | `resumes` | sends the roster changes of a recovery |
//! | `rejections` | ends the items that can never be sent |
//! | `sender` | holds the state of all these |

mod anchoring;
mod backlog;
mod cutting_in;
mod key_upkeep;
mod openings;
mod outbound;
mod pauses;
mod pipeline;
mod plan;
mod raising;
mod reading_ahead;
mod receipts;
mod rejections;
mod resumes;
mod runs;
mod sealing;
mod sender;
mod unasked;
mod uploads;
mod used_code;

pub(super) use self::{
    outbound::send_entries,
    plan::is_migration_in_doubt,
    rejections::{heed_notice, is_early_notice, may_be_forgotten},
    resumes::{may_send_unasked, send_change, send_resume, with_nonce},
    sender::Sender,
};
