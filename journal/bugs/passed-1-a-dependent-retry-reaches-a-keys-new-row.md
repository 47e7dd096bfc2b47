# passed-1: the retry of a write that builds on another reaches a key's new row

Status: fixed.

**Found by.** Independent testing of keys that pass to other rows.

**How it showed.** Rosa's insulin went to Ruth, who had her bed by then.

**Cause.** Such a write was spared the check of passed keys for all its rows. So was its restore.

**Fix.** Both are checked. Only the rows that its own predecessors, or their retries, have brought count as meant.

**Test.** The last test of `attacks/reused_keys.rs`, and `the_restore_of_a_write_that_builds_on_another_reaches_no_row_that_a_third_has_brought` in `fold/passed_keys.rs`.

**Cost.** None measured.
