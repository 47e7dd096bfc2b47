//! What only a log of an earlier format needs. It is frozen, since such a log must replay to the rows that its readers have.

pub(crate) mod holders;
mod kept;
pub(crate) mod translation;
