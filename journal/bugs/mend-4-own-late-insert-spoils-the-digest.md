# mend-4: a device's own late insert spoiled its digest

Status: fixed.

**How it showed.** A device had queued an insert, and a migration then gave that table another key. The insert followed the copy and applied. All devices had the same rows, but its author's digest differed from the others' from then on.
Random histories of three writers and an admin found it.

**Cause.** The undo of a shown write leaves out the values of its inserts, and takes them from the write again to confirm it in place. That is right only if the write is not converted. The test for that looked at conversions, and a copy to another table is a side effect.
So the row was counted, and noted for the next delta checkpoint, as one of the dropped table.

**Fix.** The test covers side effects (`may_translate` in `fold/late.rs`).

**Test.** `the_author_of_an_insert_that_has_followed_a_copy_confirms_it_in_the_new_table`, in `crates/circlestore-rows/tests/fold/late_writes.rs`, failed without the fix.

**Cost.** The undo of such a write keeps its values. The fix does not mend a digest that is already wrong.

**Attacked.** [Random histories across an upgrade](../random-histories-across-an-upgrade.md) had late inserts across rebuilds and changes of key, and no digest differed.
