//! Entries, roster rules, sealing and wire messages. This crate knows no SQL.

mod id;

pub use id::*;
