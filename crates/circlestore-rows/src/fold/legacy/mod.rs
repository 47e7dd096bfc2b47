//! The verdicts that only a log of format 5 or 6 needs. They are frozen, since such a log must replay to the rows that
//! its readers have.

mod late;
pub(super) mod restarts;
