# K67: a saved write gets no verdict if its device has lost access, or has been away too long

Status: open.

**Found by** reading the docs and the journal. It is also L18.

**How it showed.** The write ends `saved` with `NoVerdict`, or `unknown` on a backup. It has been decided once for every reader.

**Cause.** In each case the evidence has been deleted, or the device must not have it.

| case | what is missing |
| --- | --- |
| The author was removed or revoked, and the log has been trimmed past her cursor | The writes that decide hers. A later checkpoint has rows that she must not see. |
| The device was away for longer than the loss window, which is 30 million writes by default | The record of a loss that may have been hers |
| A backup's original has since made over 4,096 entries that the relay has trimmed | The ids that lead from the backup's hash to the checkpoint's |
| A copy can no longer send an item, and another id of its device may have | That id's entries, in an audience that this copy has lost |

**Fix.** None. [The relay's lists](../listed-writes.md) ended the cases in which the evidence still exists. These were weighed for the rest, and not built.

| option | why not |
| --- | --- |
| A member leaves a leaver's verdicts at the relay, sealed for her | The verdict would be one member's word, which no digest covers. A revoked device would have to keep its seed until a member has answered. |
| Checkpoints carry each author's last loss | Devices prune different amounts, so no digest can cover it. One keeper could then have a lost write shown as applied. |
| Relays keep the log from each absent device's cursor | A lost phone would keep the log from ever being trimmed. |
| Relays keep every write's id | At 400 writes a second the ids alone take 276 MB a day, for ever. |

**Test.** Two expected failures in `crates/circlestore/tests/attacks/`: `a_removed_author_gets_her_verdict_although_her_circle_has_been_trimmed` and `a_backup_that_is_older_than_the_relays_receipts_gets_its_verdict`.

**Cost.** None.
