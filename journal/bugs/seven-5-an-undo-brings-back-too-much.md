# seven-5: an undo copies a renamed row, and sets references that others have cleared

Status: fixed. 52ec8ed2 does the same in the first two cases. The third was not tried there.

**A renamed row.** The table `t` has the keys `x` and `y`. One write runs `UPDATE t SET id = 'w' WHERE id = 'x'; DELETE FROM t WHERE id = 'y'`. Its undo brings back `y`, and also `x`, so that row is now there twice, under two keys.
A key update travels as a delete and an insert, and the fold files that delete like any other. It could leave out the deletes that the writer has marked as implied by a key update.

**Another row with the same key.** `r.p` is `ON DELETE SET NULL`. Delete the parent. Someone deletes the child, and inserts another under its key, with a NULL reference. Undoing the first delete attaches the new row to the old parent.

**A reference that was cleared on purpose.** Delete the parent. Someone points the child at another parent, and later sets the reference to NULL. The undo sets it to the first parent, although the guide says that a reference which has been set since is left as it is.

**Cause of the last two.** `relinked` in `state/deletions/content.rs` compares values, and nothing remembers that the row has changed.

**Fix.** A part says which of its changes are the two halves of a key update, and the fold files no such delete. The mark for implied changes was not enough: a child whose
own key follows its parent's has it, and so has one that a cascade deletes.

A write that clears a reference, or inserts a new row with a cleared one, takes it out of the row's earlier records (`state/deletions/superseding.rs`). A record's bytes now start with its table and key, so a partial index finds it.
Two other rules were weighed. To use the record up would make a queued undo lose whole, for one reference. To end it when its row is deleted would lose the reference when both deletes are undone.

**Tests.** `crates/circlestore-rows/tests/fold/undoing_too_much.rs`.
