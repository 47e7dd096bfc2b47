# reports-7: a report found a table of the copy empty

Status: partly fixed.

**Found by** independent testing of the connectors.

**How it showed.** A `REPEATABLE READ` transaction read one table, and then found no rows in another whose column had widened meanwhile.

**Cause.** `ALTER … TYPE` rewrites a table, which PostgreSQL's older snapshots then see as empty.

**Fix.** A rewrite first locks all the copy's tables, and so waits for their readers. It backs off every 500 ms, so that a reader is not failed as deadlocked.

**Still open** for a snapshot that has touched no table of the copy when the rewrite begins, or is taken during it. Filling a new column would show it NULLs instead. Waiting for all older snapshots never ends, since readers that wait for the lock hold one.

**Test.** `a_change_of_type_waits_for_a_report`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** A long report delays the copy at a change of type, and readers of every table wait for the rewrite.
A new column that is filled a commit earlier would do, but dropping the old one takes its indexes and policies. The expected failure is `a_report_that_has_yet_to_read_the_copy_outlasts_a_change_of_type`.
