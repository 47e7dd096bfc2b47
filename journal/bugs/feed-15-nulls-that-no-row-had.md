# feed-15: the copy committed NULLs that no row had

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** A view needed a dropped column, so the copy stopped. The view then gave 7200, where the total had always been 24000.

**Cause.** A drop erases its values from waiting batches, and each page was committed by itself.

**Fix.** The copy commits only at the end of the feed. See [the design](../postgres-copy-transactions.md).

**Test.** `a_refused_step_leaves_a_state_that_the_rows_had`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** A backlog is one transaction, and a kill repeats all of it.
