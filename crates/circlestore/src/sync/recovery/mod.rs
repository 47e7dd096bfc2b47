//! Talking to a relay that has lost the end of its log. `losses` then changes the device's data.
//!
//! | module | what it does |
//! | --- | --- |
//! | `parted` | a connection on which the relay does not welcome the device: it reports, and may sign the resume |
//! | `resumed_log` | reads the resumed log's rosters, and follows it |
//! | `trust` | decides whether the device may leave its history for that log |
//! | `reporter` | in an ordinary session: resumes circles, publishes as a source, and confirms members |
//! | `reports` | words what the device has, and returns roster changes |
//! | `founding` | returns the first entry of a store that is newer than the backup |
//! | `legacy_restarts`, `conversion` | follow the restarts of formats 5 and 6, and take over what those kept |

pub(super) mod conversion;
pub(super) mod founding;
pub(super) mod legacy_restarts;
pub(super) mod parted;
pub(super) mod reporter;
mod reports;
mod resumed_log;
mod trust;
