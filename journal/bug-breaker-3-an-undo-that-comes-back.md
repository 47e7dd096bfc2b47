# breaker-3: after a restart, an undo that had applied lost

Status: partly fixed.

## How it showed

After the backup, Ben added a note on a bed, Ada deleted the bed, and Ben undid that. After a restore and a restart the bed was back, its notes were set aside, and the undo was `lost`.

## The cause

An undo names the delete's conflicts by their ordinals. The delete came back ahead of the circle's writes, so it set aside only the rows that were in the backup, and the ordinals were wrong.
The fix of [check-3](bug-check-3-circle-writes-behind-the-stores-deletes.md) also took the returned bed for another with the same key, and set the newer note aside under its own write.

## The fix

Both halves are decided by the giver, and hold in format 6.

- A delete is left off the list of replaced parents if the giver also owes the circle a restore of its conflicts that had applied.
- Such a restore goes back with the ordinals that the delete's conflicts have now, under the tag `ReturnedRestore`. If the delete has set nothing aside, the part applies and changes nothing.

The tests whose names begin with `an_undo` in `tests/attacks/restart_order.rs` show it. The first two were seen to fail without the fix. Another guards a row that the circle had deleted.

## What it cost

A new tag in the store's format. A giver goes through its owed writes once more, which was not timed.
A dishonest giver can choose which of the conflicts come back, as far as the first write's padding goes. The write rules judge that as its first author's doing.

## What is still open

If the admin had not read the undo, the parent comes back only behind the circle's newer rows. Those stay set aside under their own writes, where they can be restored.
The expected failure `an_undo_that_the_admin_had_not_read_still_holds_after_a_restart` shows it.

By reading, and with no test:

- In that case the undo counts as applied.
- A restore keeps its old ordinals if it spells out any change, if the delete has set aside more rows than it names, or if the admin has restated the store.
- A newer row that was typed in again between the delete and the undo now finds its key taken, so that second insert can lose.
