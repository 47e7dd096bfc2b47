# L22: after a restore, a revoked device keeps all the rows of the store

Status: partly fixed. It keeps the rows that the lost writes changed. It keeps all if it has loaded a full checkpoint since the cut, or is more than its journal ahead.

**Found by** reading the limits in the docs.

**How it showed.** A revoked device that had read one write more than the source listed every row of the store, for good.

**Cause.** Only keepers noted which rows of the store had changed, and each full checkpoint emptied those notes for a circle.

**Fix.** Every device keeps hashes of the keys of its latest changes, in 128 KiB (`state/recent_changes.rs`). A delta checkpoint adds the keys of its rows. A full one does not say which rows are new, and a journal with no bound would cost every device space for a rare event. See [the design](../restoring-lost-changes.md).

**Test.** `a_revoked_device_lists_only_the_touched_rows_of_the_store_or_of_a_circle_with_checkpoints`, in `attacks/voided_rows.rs`, and `a_device_that_loads_a_delta_checkpoint_knows_which_rows_it_has_left_alone`. The rest is an expected failure in `attacks/resuming/gaps.rs`.

**Cost.** One hash for each changed row, and one more page written in each transaction that folds.
