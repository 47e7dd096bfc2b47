//! Keeping a store from growing without bound.
//!
//! Each round, one relay moves the store's [`Floors`] on, and then deletes what they have no use for. The floors are
//! replaced on condition that they are the ones that were read, and only rise, so it does no harm if another relay
//! is still deleting by older ones.

mod collection;
mod floors;
mod footing;
mod raising;
mod resets;
mod rounds;
mod sweep;
mod wraps;

pub(crate) use self::{
    floors::Floors,
    resets::{hold_floor, spoils_nothing},
    rounds::trim_stores,
};
