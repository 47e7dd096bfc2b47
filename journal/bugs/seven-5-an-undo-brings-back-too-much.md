# seven-5: an undo copies a renamed row, and sets references that others have cleared

Status: open. 52ec8ed2 does the same in the first two cases. The third was not tried there.

**A renamed row.** The table `t` has the keys `x` and `y`. One write runs `UPDATE t SET id = 'w' WHERE id = 'x'; DELETE FROM t WHERE id = 'y'`. Its undo brings back `y`, and also `x`, so that row is now there twice, under two keys.
A key update travels as a delete and an insert, and the fold files that delete like any other. It could leave out the deletes that the writer has marked as implied by a key update.

**Another row with the same key.** `r.p` is `ON DELETE SET NULL`. Delete the parent. Someone deletes the child, and inserts another under its key, with a NULL reference. Undoing the first delete attaches the new row to the old parent.

**A reference that was cleared on purpose.** Delete the parent. Someone points the child at another parent, and later sets the reference to NULL. The undo sets it to the first parent, although the guide says that a reference which has been set since is left as it is.

**Cause of the last two.** `relinked` in `state/deletions/content.rs` compares values, and nothing remembers that the row has changed.
