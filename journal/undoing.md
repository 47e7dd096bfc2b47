# Undoing a delete

The log does not have deleted rows: a delete carries only its key, and delete actions are never sent. So readers must keep them.

## Until format 6: each device's own notes

Each device noted what it folded, outside the digest, and checkpoints carried the notes. An undo was plain inserts and updates. That needed no change of format.
But nothing that all readers shared said that a row had been back. Devices compared values to guess it, across migrations, checkpoints and rival undos, and about 25 bugs came of that
([tools-1](bugs/tools-1-a-repeated-undo-brings-a-row-back-again.md) lists the kinds). No vouch covered the notes, so a circle's publisher could make them up. A row had to fit in writes to come back.

We had turned down state because "forgetting is a verdict's business, so it cannot go by time". That was the mistake: a write can say when to forget.

## From format 7: state

The fold files deleted rows and nulled references, in the rows' binary encoding. They are in the digest and in checkpoints. An undo names records by position and ordinal, and uses them up,
so a second undo loses as `AlreadyResolved` on every reader. Nothing compares values, and the sender knows nothing about undos.

| choice | why | what else was considered |
| --- | --- | --- |
| Any writer of an audience logs `Forget`, and a publisher does so first. | A quiet circle never publishes, and would keep its deleted rows for good. | Only publishers. |
| The relay refuses a `Forget` by when it saved that position. | It has that time already, and no device's clock counts. | The relay's calendar of checkpoints, which is coarser. |
| An undo is a purpose of its own. | Queued restores keep their bytes. | More fields in a restore. |
| A used record stays as an empty one until it is forgotten. | A delta checkpoint can then say that it was used. | Deltas that carry all records. |
| A record is converted when it is used, and at once only by a migration that drops something. | A drop must erase, and a column that was filled from the dropped one must not be lost. | Converting every record at every migration. |
| A delete that finds its row set aside files only the key. | The conflict has the row, and a dismissal must still erase it. | A second copy. |
| Records from before the raise share the table, outside the digest. | Devices disagree about them. They are undone by plain inserts until they expire. | Dropping them, which ends the undo of last week's deletes at an upgrade. |

An undo is still not automatic in circles. A member's device would have to write without its user whenever a key was inserted again in the store, and an outsider could use that to attach a
circle's old rows to a different patient. Moved rows are not filed, since rows are often moved in order to hide them.

**What it costs.** A `Forget` tells the relay the position of the last delete that reached a circle. Two undos of a delete from before the raise can still both apply, for one retention.

**A wrong guess.** A shortcut asked the schema's history whether a record needed converting. That history is empty for a circle that is being replayed, so its readers disagreed. Seeds 22, 31, 64 and 70 caught it.

**Checked by** `rows/tests/fold/deleted_rows.rs`, `attacks/repeated_undos.rs`, `attacks/forgetting.rs` and the simulation's `check/undos.rs`. One run of 150 seeds had 940 `Forget`s, 42 undos that a rival
had overtaken, 38 across a migration and 12 of forgotten records. [Large deletes](large-deletes.md) has the memory.
