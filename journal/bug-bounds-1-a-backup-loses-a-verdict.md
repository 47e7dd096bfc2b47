# bounds-1: a restored backup can lose the verdict of a write that it shares with the other copy

Status: open.

**How it shows.** A backup has a queued write. The device that it was taken from sends that write, and writes on. The backup is restored, and loads a checkpoint that holds them all.
Its write ends `saved` with `NoVerdict`, although the relay is honest and each write is promised a verdict. The rows are right, and nothing is lost or applied twice.

**Cause.** It came with the fix of [admitted-u](bug-admitted-u-a-dropped-write-passes-for-applied.md). The checkpoint's hash now covers writes that the backup does not know, so the backup cannot tell this history from one in which a relay has dropped its write.

**Why the fix stays.** Before it, both histories ended as `applied`, which in the second was false. A false answer was judged worse than none.
Telling them apart needs the ids and audiences of the other copy's writes, which relays would have to keep past trimming. That has not been built.

**Test.** `a_restored_backup_learns_the_verdict_of_a_write_that_the_other_copy_has_sent`, in `crates/circlestore/tests/attacks/drops.rs`, is expected to fail.
