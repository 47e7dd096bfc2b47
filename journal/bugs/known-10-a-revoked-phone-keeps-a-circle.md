# known-10: after a restore, a revoked phone keeps a whole circle

Status: fixed.

**Found by** an independent check of the known issues on the real programs.

**How it showed.** It listed 20 notes that the backup had, for the sake of one that it lacked.

**Cause.** A revoked device never reads the audience again, so it had nothing to compare its rows with.

**Fix.** It keeps only the rows, conflicts and deletes that changed after the log's end. A circle's changed keys are noted anyway, for checkpoints.

**Test.** `a_revoked_device_lists_only_those_rows_of_a_circle_that_the_lost_writes_touched`.

**Cost.** None, but it is partial. All rows stay where those notes do not reach back far enough, after a migration or an earlier resume, and in the store, which most devices do not track.
