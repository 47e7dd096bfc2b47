//! Making checkpoints, and checking those that other devices make.

pub(super) mod export;
pub(super) mod forgetting;
pub(super) mod full_checkpoint_requests;
pub(super) mod publisher;
mod rounds;
pub(super) mod unvouched;
pub(super) mod vouching;
pub(super) mod witness;
