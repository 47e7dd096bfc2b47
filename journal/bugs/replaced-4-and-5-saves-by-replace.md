# replaced-4 and replaced-5: saves by `REPLACE` lose needlessly, and cannot be retried

Status: fixed.

**Found by.** Independent testing of the fix of passed-4. Both are regressions of that fix.

**How it showed.** A row that an earlier `REPLACE` of the write had cascaded to or pushed out became a new row, so a concurrent edit lost and could not be restored.
A rejected save of a parent with an unchanged child failed as `CannotRetry`. The content stays in the conflicts or the outbox.

**Cause.** The recorder takes a row for edited only if the same statement has freed it. And a retry does not consult the write's `children_seen`.

**Fix.** From format 9 `REPLACE` always makes [a new row](../row-identity.md), or with `merge: upsert` never. A concurrent edit is kept, and can be restored onto the present row. A retry keeps the identities and the children that its write had.

**Test.** `an_edit_that_misses_a_row_saved_by_replace_is_restored_only_onto_the_present_row` in `fold/passed_keys.rs`, and `a_rejected_save_of_a_parent_and_its_unchanged_child_is_retried` in `attacks/reused_keys.rs`.

**Cost.** That of identities.
