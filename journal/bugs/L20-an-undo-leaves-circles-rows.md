# L20: an undo in the store does not bring back circles' rows

Status: open.

**Found by.** A review of what the journal and the docs admit.

**How it showed.** They stayed in the conflicts until a member undid the delete too.

**Cause.** An outsider's write has no part in the circle.

**Considered.** Readers could restore them at the undo. The reference history would have to tell late members of it, and the restore could not be allowed to fail on a taken key or unique value. It was not built.

**Test.** An expected failure in `attacks/unfixed_rows.rs`.
