//! One connection to a relay: which relay to try, the handshake, enrolment, and the state that
//! lasts until the connection ends.

pub(super) mod chunk_cache;
pub(super) mod flow;
pub(super) mod greeting;
pub(super) mod handshake;
pub(super) mod outgoing;
pub(super) mod phase;
pub(super) mod pocket;
pub(super) mod rotation;
pub(super) mod rounds;
pub(super) mod session;
mod snapshot_pieces;
