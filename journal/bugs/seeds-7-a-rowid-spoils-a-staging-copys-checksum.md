# seeds-7: a sound staging copy was given up as damaged, because of a dropped table's rowids

Status: fixed.

**How it showed.** Seed 14504 at 256507fc. A device was killed while it replayed a circle into a table that a migration had dropped. When the load resumed, it reported `StagingCopyDamaged` and began again. Nothing was lost.

**Cause.** As in [sim-11](sim-11-sound-staging-copy-called-damaged.md), the commit changed something after the checksum had been taken. It gives a row that was deleted and inserted again its old rowid back,
and so changes the order in which the checksum reads that table. The checksum had its own list of what a commit does, and that step was not in it.

**Fix.** The commit and the checksum now share one function for those steps (`flush_records` in `circlestore-rows`).

**Test.** `a_commit_that_gives_a_dropped_tables_row_its_rowid_back_leaves_the_hash_of_records_as_it_was`, in `crates/circlestore-rows/tests/fold/drops.rs`. It fails without the fix.

**Cost.** None.

**Attacked.** Only by reading, which found nothing.
