# voided-4: a change to a sum stays listed after it has come back

Status: fixed.

**Found by** an independent reader of changed tests.

**How it showed.** Two authors lose writes, and one returns. Her change to a sum stays listed, and what the other had added to the same sum cannot be restored.

**Cause.** A sum's value does not show whose amounts are in it.

**Fix.** A device knows a lost write by its author and sequence number as it folds it again. It adds the amounts to the listed row `before`, and a row with no difference left is unlisted (`storage/returned_sums.rs`).

**Test.** `what_is_still_missing_of_a_sum_is_restored_after_another_author_has_returned`, in `attacks/voided_rows.rs`. `attacks/resuming.rs` again expects the list that it did at 81ace2fc.

**Cost.** A local table. If a returned write loses, or the device loads a checkpoint in its place, listed sums still fail as `CannotRestore`.
