//! What comes in. Messages are verified (`inbound`) and then applied in one transaction (`batch`):
//! roster changes are decided again, and writes are opened and folded.

pub(super) mod batch;
pub(super) mod circles;
pub(super) mod expected_writes;
pub(super) mod inbound;
mod migrations;
pub(super) mod on_hold;
mod own_entries;
pub(super) mod own_writes;
pub(super) mod receipt_gap;
pub(super) mod reopened;
pub(super) mod repeats;
pub(super) mod rosters;
pub(super) mod sequences;
pub(super) mod snapshots;
mod unsealing;
pub(super) mod verdicts;
pub(super) mod writes;
