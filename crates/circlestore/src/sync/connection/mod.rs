//! What lasts for one connection, whichever mode it is in.

pub(super) mod chunk_cache;
pub(super) mod flow;
pub(super) mod greeting;
pub(super) mod pocket;
