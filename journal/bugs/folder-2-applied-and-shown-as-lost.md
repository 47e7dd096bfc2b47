# A write that had applied was shown as `lost`, and restoring it made it twice

Status: fixed.

**How it showed.** A backup of a copy held a write that the copy went on to send. The backup showed it as `lost`, with `DeviceCopied`. Restoring the conflict took a stock down twice.

**Cause.** A device took verdicts only from entries under its own ids, and called a write `lost` when it did not know.

**Fix.** It has three parts.

- A copy that reads another id's entry for a write in its outbox takes that verdict, and sends nothing (`adopt_verdict` in `sync/copies.rs`). An `unknown` item that turns out to have applied becomes `applied`.
- Where it cannot know, the item has the new state `unknown`. So has a write that fails on a copy which has loaded past an entry that may be the same write.
- A conflict whose error is `DeviceCopied` cannot be restored. No reader can tell whether the write has applied, since readers do not keep every id.

**Tests.** `a_backup_of_a_copy_shows_the_verdict_that_the_copy_got_and_sends_nothing` and `a_write_that_another_copy_may_have_sent_is_shown_as_unknown_and_nobody_can_restore_it`, in `crates/circlestore/tests/attacks/outbox.rs`. Both failed before the fix.

**Cost.** Apps meet a new state. A write in doubt that did not apply must be made again by hand, from the content in its conflict. The folder's view of the outbox has changed.

**Attacked.** Three copies and a lying relay, with and without a load. That found copies-2 and copies-3. Waiting for an `unknown` item found copies-1.
