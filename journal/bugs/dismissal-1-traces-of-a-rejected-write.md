# A dismissed write to a lost circle stayed legible on the disk

Status: fixed.

**How it showed.** The simulation's thief found it once apps dismissed items. A write was rejected because its author had been removed from its circle. She dismissed it, and its text was still in her folder's files.

**Cause.** A purge spares rejected items, and nothing scrubbed after the dismissal of one.

**Fix.** Dismissing a rejected item records that a scrub is owed. The syncer does it when it next starts or commits, so many dismissals share one.

**Test.** `a_rejected_write_to_a_lost_circle_leaves_no_trace_once_it_is_dismissed`, in the simulation's `regressions/purges.rs`. It fails with the fix undone.

**Cost.** One scrub of the library's own tables follows a run of such dismissals, and each of the syncer's transactions reads one more small row.

**Attacked.** The attack ran plain, spanning and dependent writes, a search index and a revoked device. No text stayed. With an idle follower it stays (probe-9).
