//! What only a log of format 5 or 6 needs. It is frozen, since such a log must replay to the rows that its readers have.

mod kept;
pub(crate) mod translation;
