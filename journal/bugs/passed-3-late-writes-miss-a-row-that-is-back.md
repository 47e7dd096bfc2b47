# passed-3: a late write misses a row that is back under its key

Status: partly fixed.

**Found by.** Independent testing of keys that pass to other rows.

**How it showed.** After two keys were swapped and swapped back, a late delete did nothing, and a late edit could not be restored.

**Cause.** The fold asked whether the author had seen the last passing, and not which row she meant.

**Fix.** It finds that row as in [passed-2](passed-2-a-restore-means-the-last-passing.md), and the write reaches it if it is back.
No fix was tried for what remains. A row that returns by way of two other keys counts as another. And with no record to go by, as for a circle's reference to the store, only a key's first row is recognised.

**Test.** `a_late_write_and_its_restore_reach_just_the_row_that_was_meant_after_any_number_of_swaps` in `fold/passed_keys.rs`, which also has an expected failure.

**Cost.** Up to 64 records are read for each key whose passing a part has missed.
