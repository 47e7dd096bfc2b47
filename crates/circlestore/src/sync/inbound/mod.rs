//! What comes from a relay, up to the point at which it is verified. Nothing here reads the database.

pub(super) mod messages;
pub(super) mod roster_checks;
pub(super) mod shown_rosters;
pub(super) mod snapshot_pieces;
pub(super) mod verifying;
