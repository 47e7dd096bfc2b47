# check-10: a restored backup's write never gets its verdict

Status: fixed. The fix on this page was undone in [format 7](../format-7.md), and [K64](K64-a-backups-write-ends-unknown.md) has the present one.

**How it shows.** Every party is honest.

1. Ben queues a write, and his device's folder is backed up.
2. The device sends that write and one more. Both apply.
3. A keeper publishes a checkpoint that holds both.
4. The backup is restored, and catches up by that checkpoint.

The backup's write stays `saved` with the error `NoVerdict` for good. Its rows are right, and nothing is lost or applied twice. But the app cannot learn that the write has applied.
At 243258d9 the same steps end with `applied`. [The promise check](../../deploy/promise-check/README.md) found it as a breach of P45, in [eight of nine runs](../checks-of-formats-5-and-6.md#the-runs-from-243258d9-on).
With seed 7417 it also struck an original, whose write a clone had sent.

**Cause.** It came with [the fix of admitted-u](admitted-u-a-dropped-write-passes-for-applied.md). A device compares a checkpoint's count and hash of its writes with those that it expects (`are_in_doubt` in `sync/receive/expected_writes.rs`).
A backup does not know the original's later write. So it cannot tell this from a relay that has logged another write in the place of its own.

**Fix.** A device that has been shown another copy of itself makes no such comparison. The other fix had widened the exception to P45, in the docs and in both checkers, and all three are as they were before it.

**Cost.** That part of admitted-u is open again: a dishonest relay that shows a backup its other copy can pass a dropped write off as `applied`. The doubt had protected little there.
Most honest backups ended with `NoVerdict` too, and the app is told not to make such a write again.

**Test.** `a_backup_gets_its_writes_verdict_although_its_original_has_written_on`, in `crates/circlestore/tests/attacks/backups.rs`, failed without the fix. Its control is `a_backup_that_loads_past_its_originals_last_write_gets_its_verdict`.

**Attacked.** Someone else staged a backup with one write to the store and one to a circle. It was made after each of the first 8 steps of its original's sync, and crashed after each of the first 14 of its own.
They also had a clone send those writes and write on, at each of 30 steps of the original's sync. Every write ended `applied`. Seeds 7412 and 7413 of the promise check [now break nothing](../checks-of-formats-5-and-6.md#the-runs-from-49d267d4-on).
But the fix gave up more than it said: a device that had ever changed its id never compared again. That is [check-11](check-11-a-restored-backup-never-checks-again.md). Three copies, and a copy that is made while the id changes, were left to the simulation.
