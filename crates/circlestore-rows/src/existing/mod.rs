//! Copying the rows of an existing SQLite database into a store that has none yet.
//!
//! The rows become the store's confirmed state before its first write, so they pass through no
//! fold and fire no trigger. Other devices get them from a full checkpoint. They are held to the
//! rules that a write's rows are held to, and the first that breaks one is named.
//!
//! The work has three stages, which share nothing but each [`RowBatch`], so a caller may give each
//! a thread:
//!
//! 1. [`ExistingDatabase::read`] reads the rows, in the order in which the store's tables keep them.
//! 2. [`RowCopy::insert`](crate::RowCopy::insert) writes them to tables without indexes.
//! 3. [`CopiedDigest::add`] adds them to the digest.
//!
//! [`RowCopy::finish`](crate::RowCopy::finish) then builds the indexes, checks the references, and compares
//! what the store computes with what the database holds.

mod batch;
mod comparison;
mod copy;
mod source;

pub use self::{
    batch::{CopiedDigest, RowBatch},
    copy::RowCopy,
    source::{CopyPlan, ExistingDatabase},
};
