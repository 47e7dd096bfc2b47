//! What goes out. Items are chosen from the outbox (`plan`) or noticed in the rosters
//! (`key_upkeep`), then sealed (`sender`) and tracked until the relay answers (`pipeline`).
//! `outbound` takes these steps in their order.

pub(super) mod anchoring;
pub(super) mod backlog;
pub(super) mod hidden_circles;
pub(super) mod key_upkeep;
pub(super) mod outbound;
pub(super) mod pipeline;
pub(super) mod plan;
mod raising;
pub(super) mod rejections;
pub(super) mod sender;
pub(super) mod shared_writes;
