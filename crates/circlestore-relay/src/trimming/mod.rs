//! Keeping a store from growing without bound.
//!
//! Each round, one relay moves the store's trim points on, and then deletes what they have no
//! use for. The trim points are replaced on condition that they are the ones that were read, and
//! only rise, so it does no harm if another relay is still deleting by older ones.

mod collection;
mod raising;
pub(crate) mod resets;
mod rosters;
mod rounds;
mod sweep;
mod trim_basis;
mod wraps;

pub(crate) use self::{resets::hold_trim_point, rounds::trim_stores};
