# check-10: a restored backup's write never gets its verdict

Status: open.

**How it shows.** Every party is honest.

1. Ben queues a write, and his device's folder is backed up.
2. The device sends that write and one more. Both apply.
3. A keeper publishes a checkpoint that holds both.
4. The backup is restored, and catches up by that checkpoint.

The backup's write stays `saved` with the error `NoVerdict` for good. Its rows are right, and nothing is lost or applied twice. But the app cannot learn that the write has applied.
At 243258d9 the same steps end with `applied`. [The promise check](../deploy/promise-check/README.md) found it as a breach of P45, in [eight of nine runs](../docs/internals/reliability.md#the-runs-from-243258d9-on).
With seed 7417 it also struck an original, whose write a clone had sent.

**Cause.** It came with [the fix of admitted-u](bug-admitted-u-a-dropped-write-passes-for-applied.md), whose page lists it as a cost. A device compares a checkpoint's count and hash of its writes with those that it expects (`are_in_doubt` in `sync/receive/expected_writes.rs`).
A backup does not know the original's later write. So it cannot tell this from a relay that has logged another write in the place of its own.

That fix also widened the exception to P45, and the check now lists this case as an exception. But the requirements have no such exception, and [the reference](../docs/reference/commands.md#backups-of-a-device) says that such a write ends with the verdict that it got.

**What would fix it.** Nothing has been built. Undoing the other fix would bring back a wrong answer, though only from a dishonest relay.
A relay that still has the receipts of the original's later writes could send them. The backup could then extend its hash by their ids, and compare that.

**Test.** `a_backup_gets_its_writes_verdict_although_its_original_has_written_on`, in `crates/circlestore/tests/attacks/backups.rs`, is expected to fail. Its control is `a_backup_that_loads_past_its_originals_last_write_gets_its_verdict`.
