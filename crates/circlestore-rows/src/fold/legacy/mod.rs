//! The verdicts that only a log of an earlier format needs. They are frozen, since such a log must replay to the rows that
//! its readers have.

mod late;
mod passed_keys;
pub(super) mod restarts;
