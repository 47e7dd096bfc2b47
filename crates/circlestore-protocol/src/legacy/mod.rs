//! What only a log of format 5 or 6 has. It is frozen, since such a log must replay to the rows that its readers have.

#[deny(clippy::wildcard_enum_match_arm)]
pub(crate) mod restart;
mod spare_wraps;
