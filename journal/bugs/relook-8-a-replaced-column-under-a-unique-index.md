# relook-8: a replaced column stopped the copy under a unique index

Status: fixed.

**Found by** independent testing of the fixes.

**How it showed.** A migration dropped a column, and added and filled one of that name.

**Cause.** The fix of [reports-15](reports-15-a-new-key-drops-policies.md) first gave every row the new default.

**Fix.** The rows that the migration changes get NULL first.

**Test.** `a_replaced_column_keeps_its_unique_index_and_no_swap_cascades`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** None.
