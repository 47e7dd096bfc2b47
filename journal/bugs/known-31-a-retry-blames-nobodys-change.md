# known-31: a retry fails as `ChangedSinceRead` although nothing has changed

Status: fixed.

**Found by.** A review of what the journal and the docs admit, and then a script on the real programs.

**How it showed.** The write had been converted, and then rejected.

**Cause.** A hash that could never match stood for "do not retry".

**Fix.** It fails as `CannotRetry` and says why, and the outbox has what its author wrote. Converting anew needs the row under the old schema, which is gone.

**Test.** `attacks/late_values.rs`, `a_retry_that_a_migration_bars_blames_no_change_of_the_row`.

**Cost.** None.
