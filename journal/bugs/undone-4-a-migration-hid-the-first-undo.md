# undone-4: a dropped column hid one undo from another

Status: fixed.

**How it showed.** In an attack on [undone-1](undone-1-an-undo-that-another-has-overtaken.md). An undo waited on an offline device. Another member undid the same delete, deleted the row again, and dropped a column of its table. The first undo then brought the row back once more. That breaks P10.
So it did if the waiting undo had left out a large value, and the other could carry the row whole because of that migration.

**Cause.** Rows are compared by all their values. An unsent write keeps a dropped column's value, and the records lose it. And a value that a later write was to fill in was compared as if it were empty.

**Fix.** Dropped columns are not compared. An empty value in an unsent undo matches one of 1,000 bytes or more (`state/returns.rs`).

**Tests.** `an_undo_loses_to_another_across_a_migration` and `an_undo_of_a_large_row_loses_to_one_that_has_carried_the_row_whole`, in `attacks/repeated_undos.rs`. Each failed without its half of the fix.

**Cost.** An undo is also withdrawn behind one of another row with its key, if the two differ only in such values. It can be repeated.

**Attacked.** By someone who had not written the fix. The bound of 1,000 bytes broke: an undo leaves out values of any size first if no constraint reads them.
That is fixed in [undone-5](undone-5-two-undos-were-compared-by-values-that-one-lacked.md). A record that cannot be converted is listed in [tools-1](tools-1-a-repeated-undo-brings-a-row-back-again.md).
