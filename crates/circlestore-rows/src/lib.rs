//! Schema rules, the fold and digests. This crate knows no key and no network.

pub mod schema;
