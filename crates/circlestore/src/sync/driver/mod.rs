//! What every driver of a [`Syncer`](crate::Syncer) needs, whatever its sockets and timers are.

pub(super) mod itinerary;
pub(super) mod rotation;
pub(super) mod rounds;
