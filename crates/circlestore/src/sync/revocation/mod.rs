//! A device that has been revoked: the `ending` of its rows, and the `kept_keys` that may outlast them.

pub(super) mod ending;
pub(super) mod kept_keys;
