# K28: an undo's `left` misses an audience that has forgotten the whole delete

Status: partly fixed.

**Found by.** A review of what the journal and the docs admit.

**How it showed.** A circle still listed a nulled reference of a delete that the store had forgotten. Once that parent was typed in, an undo said that nothing was left, although another row was still gone.

**Cause.** Only audiences that have records were counted.

**Fix.** The store's rows are counted by the holders that their keys have kept.

A row whose key is its own UUID keeps none, so that state does not grow with every row ever deleted. To count it would take a record for good. Another circle's forgotten rows are not counted either, and a row to which the same write gave a new key counts as gone.

**Test.** `an_undo_counts_the_rows_of_a_store_that_has_forgotten_the_whole_delete`, in `fold/passed_keys.rs`. The next is an expected failure.

**Cost.** Such an undo scans the tables that have lost rows.
