# Retrying a rejected write

**Problem.** A nurse clocks in and writes a note offline, and is removed from the team meanwhile. Both writes are rejected, and are in no log and no conflict.
Once she was back, nothing could send them.

**Chosen.** `retry` redoes the write's content as a restore does, and queues the result in the place of the rejected item, in one transaction.

| question | chosen | why not the other way |
| --- | --- | --- |
| Keep the draft, and queue it again? | No: the content, and a small record. | A draft holds the values that the write had read, which are other people's, and must go with the circle's purge. |
| Redo it on today's rows, whatever they are? | Not a claim or a strict write. The record has each `first` column's version, and one hash of a strict write's reads. | Someone who restores a conflict has seen it. Someone who retries has not, and would take a shift that a colleague has claimed since. |
| A write that builds on another? | It needs that one to have applied, or been retried. | If the insert fails as `DuplicateKey`, the update would land on the other row. |
| A backup that holds the same rejected item? | It refuses once it knows itself for a copy. A retry that it made before that ends as `unknown`. | Both copies would apply it, and a `sum` would count twice. |
| A move, a restore or an undo? | Refused. | Their content keeps only the deletes, so the retry would only delete. |

**Limits.** A migration that changes the shape of a row fails a strict write's retry as `ChangedSinceRead`. A write that a folder of format 6 had already rejected has no record. It is retried only if the store
has had no migration, and it sets no `first` column and may update no key, and then not as a strict write. The hash outlasts the purge until the item is dismissed, and would confirm a guess at all that a strict write had read.

## A value that a migration has dropped

The promise check found that a retry left out such values, as a restore does, and then removed the rejected item that held their only copy. A retry now fails as `CannotRetry` if the write sets a table or a column that
has been dropped since, and the item stays. That also refuses some that a conversion could have followed to a new table.

## Her own later writes

A nurse clocked in with a note, and then clocked out. Only the first write touched her team's circle, so only that was rejected. Its retry set the finished visit back to `started`.

| option | why not |
| --- | --- |
| Refuse if a later write has set one of its columns. | Her note and the time of her clock-in would stay out, and this is the ordinary case. |
| Keep a hash of each column's earlier value, and leave out those that differ now. | It misses a later write that sets the earlier value again, such as a cancelled clock-in. |
| Keep the content of applied writes while a rejected one is listed. | That grows for as long as nobody dismisses the item, and each purge would have to erase it. |
| Keep a record for each column of the rejected write, which later writes mark. | Chosen. It is as large as the rejected write. |

A retry has the rank of the write that it makes again, so the order of retries does not matter. A write that a folder of format 8 had already rejected has no such records.
