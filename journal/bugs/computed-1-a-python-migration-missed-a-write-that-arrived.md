# computed-1: a Python migration missed a write that arrived during its commit

Status: fixed.

**Found by.** Reading the fix of orms-2.

**How it showed.** An app read doses, wrote a label for each, and dropped the doses' column. A correction that was saved just ahead of the migration was erased.

**Cause.** The driver repeated its reads after the commit's sync. Nothing covered the time from there to the migration's place in the log.

**Fix.** The migration's part carries a hash of the tables that were read, and every reader compares it. The driver reports the loss as `Busy`.

A comment in the migration's text would have needed no new kind of part. But checkpoints keep that text, so any newcomer could test guesses at a dropped value. Losing to any write since the sync would never let a busy store migrate.

**Test.** `test_computed_values_lose_to_a_write_that_arrives_during_the_commit`.

**Cost.** A kind of part in format 8. Every device scans those tables once for such a migration. The hash stays on its author's device.
