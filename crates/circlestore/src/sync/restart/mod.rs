//! Going on after a relay has been restored from a backup that lacks the end of the log.
//!
//! 1. The relay says that it lacks what the device has read. The device reads that log's rosters, and
//!    goes no further unless they hold a restart that is new to it, by someone whom it knows as an admin.
//! 2. It **rewinds**: it sets aside what it has kept, and reads the restored log from the start.
//! 3. It gives back what that log lacks, and only then goes on with its outbox.
//!
//! | module | what it does |
//! | --- | --- |
//! | `keeping` | keeps entries as they are read, in case they are ever needed |
//! | `rewind` | the first two steps |
//! | `recovery` | what the device remembers of restarts |
//! | `absent` | makes sure that nobody who had been removed or revoked is back in |
//! | `forgotten` | tells a newcomer from a revoked device that the roster has forgotten |
//! | `forgotten_members` | does the same for a circle's former members |
//! | `former_managers` | tells how long a removed manager can have been back, where a snapshot hides what he did |
//! | `old_adds` | keeps an add of the lost log from undoing a removal that it had not seen |
//! | `giving` | the order of the third step |
//! | `changes`, `writes`, `restating` | giving back roster changes, writes, and rows whose writes are missing |
//! | `correcting` | undoes what it has done to a circle that the store's deletes came back first |
//! | `reordering` | puts newer values back where the store's writes have come back in another order |
//! | `unreturned` | keeps the last copy of the rows that nobody has given back |
//! | `last_copy` | keeps the rows of a circle that the user is out of only because the log lacked its end |
//! | `own_writes` | keeps the user's lost writes to a circle that she can no longer give them back to |
//! | `handover` | passes other users' lost writes to such a circle on to its members |
//! | `waiting` | holds back a write until its migration is in, and its circle is restated |
//! | `meanings` | withdraws a write whose migration is not back after that |
//! | `claims` | lets a lost write to a `first` column apply on a row that has been restated |
//! | `halves` | withdraws a spanning write whose part for a circle would now lose |
//! | `lapses` | keeps a change that comes back from rejecting the writes that were made after it |
//! | `displaced` | sets aside a write whose sequence number a copy of the device has given to another |
//! | `covered` | finishes queued writes that another device has given back |

mod absent;
mod changes;
mod claims;
mod correcting;
pub(super) mod covered;
mod displaced;
pub(super) mod forgotten;
pub(super) mod forgotten_members;
mod former_managers;
pub(super) mod giving;
mod halves;
pub(super) mod handover;
pub(super) mod keeping;
mod lapses;
pub(super) mod last_copy;
mod meanings;
mod new_undos;
pub(super) mod old_adds;
mod own_writes;
pub(super) mod recovery;
pub(super) mod reordering;
mod restating;
pub(super) mod rewind;
mod unreturned;
mod waiting;
mod writes;
