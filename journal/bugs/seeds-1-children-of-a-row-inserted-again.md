# A commit brought back rows that its transaction had seen deleted

Status: fixed.

**How it showed.** Seeds 300218 at dc3332ad and 400152 at b1d83b81. A transaction deleted a row of the store, which cascaded to a circle's row and to that row's child. It then
inserted the circle's row again. The child was gone inside the transaction, and was there after the commit, under the new row.

**Cause.** What a delete in the store does to a circle is taken back at the commit if the parent is back. A circle's row that the app had inserted again counted as a parent that is back.

**Fix.** Capture tells the two apart (`Parent::Replaced`, in `capture/into_circles.rs`). Readers see such a row as updated and derive nothing below it, so its children are deleted by name.

**Test.** `a_circles_row_that_is_inserted_again_does_not_get_back_the_children_that_the_store_took`, in `crates/circlestore-rows/tests/fold/insiders.rs`.

**Cost.** None. Only the writing device changes.

**Attacked.** The random transactions that attacked [outbox-4](outbox-4-commit-deletes-survivors.md) also cascaded from the store through three tables of a circle, and inserted those rows again. Unless it inserted a store row, each commit left the circle as its transaction had seen it.
