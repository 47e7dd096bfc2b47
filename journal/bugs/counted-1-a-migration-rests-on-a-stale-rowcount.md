# counted-1: a Python migration that decided by a `rowcount` did not check it again

Status: fixed.

**Found by.** Reading the fix of frontends-10.

**How it showed.** A script deleted rows, saw that the count was as expected, and committed. The migration also deleted rows that had arrived meanwhile.

**Cause.** Only returned rows counted as something that the app had read.

**Fix.** Reading `rowcount` marks its statement. A marked statement is made again on the synced rows, and another count fails the commit as `Busy`.
It needs no later change to count, since the commit may itself be the decision.

Checking every count would refuse each backfill from a device that is behind. SQLAlchemy reads every count for itself, so the dialect passes on only the app's reads.

**Test.** `test_a_count_of_changed_rows_that_the_app_has_read_must_still_hold` failed without the fix. The test after it and `RowCountTest` cover counts that nobody has read.

**Cost.** A script that only prints a count can get `Busy` too, and must be run again.
