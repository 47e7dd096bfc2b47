//! A copy of a device, such as a restored backup, notices the other copy and becomes a new device.
//!
//! 1. It meets its own signature on a write that it did not make. No relay can make that up. It
//!    draws new keys, decides which queued writes go with it (`storage/identity.rs`), and stops sending
//!    writes.
//! 2. It enrols the new keys with a `StoreChange::Copy`, on a connection of its own, as a joining
//!    device does.
//! 3. It reads the log under its old id as far as that entry, and so learns the verdicts on all
//!    that the old id had sent.
//! 4. In one transaction it takes the new keys, and withdraws the writes that are in doubt. Then it
//!    connects again.
//!
//! Each step follows from what is on disk and in the roster, so after a crash the device goes on
//! where it was.

pub(super) mod hidden_circles;
pub(super) mod new_id;
pub(super) mod noticing;
pub(super) mod receipt_gap;
pub(super) mod shared_items;
