# breaker-3: after a restart, an undo that had applied lost

Status: fixed.

## How it showed

After the backup, Ben added a note on a bed, Ada deleted the bed, and Ben undid that. After a restore and a restart the bed was back, its notes were set aside, and the undo was `lost`.

## The cause

An undo names the delete's conflicts by their ordinals. The delete came back ahead of the circle's writes, so it set aside only the rows that were in the backup, and the ordinals were wrong.
If the admin had not read the undo, the parent also came back only behind the circle's newer rows.

## The fix

In format 6 the giver sends a restore back with the ordinals that the delete's conflicts have now, where she can, and does not count an undone delete as having replaced its row.
A restore that still cannot find its conflicts applies without them. The correction of [check-3](check-3-circle-writes-behind-the-stores-deletes.md) then brings back whatever rows are missing.

The tests whose names begin with `an_undo` in `tests/attacks/restart_order.rs` show it, and three of them were seen to fail without the fix. The generated histories of `restart_histories.rs` have undos, restores and rows that are typed in again.

## What it cost

A new tag in the store's format, beside the costs and limits of check-3. Where no correction follows, an undo can count as applied while some of its rows are still set aside. They can be restored.
A dishonest giver can choose which of the conflicts come back, as far as the first write's padding goes. The write rules judge that as its first author's doing.

**Attacked.** With the same histories as check-3. A member who had not read the undo could [set its rows aside again](restart-3-a-correction-repeats-an-undone-delete.md), which is fixed.
