# check-3: after a restart, a circle's writes came back behind the store's deletes

Status: partly fixed.

## How it showed

After the backup, Ben added a medicine for bed `b1` to his circle. Ada, an admin outside it, then deleted that bed and gave its key to another patient. The medicine was set aside, as it should be.
After a restore and a restart it was a live row on the other patient's bed. A second write, whose bed was only deleted, went from `applied` to `lost`, and took an unrelated row with it.

## The cause

The restarting admin gives back the store's writes first, and has none of the circle's. Those were then folded against the store as it had become.

## The fix

In format 6 a part that is given back to a circle has the tag `ReturnedToCircle`.

- It does not lose for a missing parent under `CASCADE`. The row is set aside, as in a spanning write.
- It lists the store keys that have died after its first position and been born again. For the rows that this part writes, those parents count as missing. Rows that others have since put under the new parent stay.

The giver makes the list, since readers have pruned different amounts of the reference history and must all reach one verdict. When it rewinds it notes where each delete stood. A delete that it had never read came after all that it had.
A dishonest giver gains little, since she could already mark the write as lost.

The first four tests of `tests/attacks/restart_order.rs` show it. Three were seen to fail without the fix. The fourth guards the rows under the new parent.

## What it cost

A new tag in the store's format, and a record in the folder of about 20 bytes for each delete in the reference history. Each step of giving back to a circle scans that history from the restart on. That was not timed.
A row that one lost write put under a parent, and a later one moved away before that parent was replaced, used to come back whole by luck. It is now a conflict, as below.

## What is still open

A row that had left its parent before the delete is set aside all the same, and the update that moved it becomes a conflict. The expected failure
`a_circles_row_that_had_left_its_parent_survives_a_delete_that_comes_back_first` shows it. The delete has reached the row before the circle's write arrives, so no rule for that write alone can help.

[The promise check](../docs/internals/reliability.md#the-promise-check) ran four times with `--restore` after the fix, and in three a circle ended with other rows than it had had. These cases have not been reduced, and have no test:

- A reference that a delete had nulled pointed at a later row with the same key (seed 7033).
- Two updates of a `first` column and an update of a key had applied, and were missing with their other rows (7033).
- Five live rows were set aside as `ParentDeleted` (7034).
- A row that had left its circle was back in it (7035).

By reading, the list is also incomplete in these cases, which have no test.

- The admin restates the store. A delete and an insert of one key are then an update. And if she had not read the insert, her restated delete counts as later than a write that was made after both.
- The giver's reference history lacks the delete, because of a checkpoint.
- The relay is restored twice, or the key is taken again between the restore and the restart, or while the write is on its way.
- The write is still in its author's outbox, or is so large that the list does not fit.

The conflict is now filed under the write that came back, and not under the delete. So a lost dismissal of it does not find it. For a lost restore, see [breaker-3](bug-breaker-3-an-undo-that-comes-back.md).

Having the manager restate her circle was considered, and not built. Her former rows do not follow the store's deletes, so she would bring back rows that a newer delete has taken, and restating drops the conflicts that hold set-aside rows.
The next thing to try is in the fold: an update in a `ReturnedToCircle` whose row is in a `ParentDeleted` conflict from after the restart takes the row back from there, and then has its references checked as usual.
