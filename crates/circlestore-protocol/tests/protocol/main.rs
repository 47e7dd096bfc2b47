//! The rules and the wire format, tested as an adversary would.

mod bounds;
mod circles;
mod consent;
mod creators;
mod demotions;
mod entries;
mod formats;
mod golden;
mod keys;
mod log;
mod recovery;
mod renewals;
mod snapshot_attacks;
mod snapshots;
mod store;
