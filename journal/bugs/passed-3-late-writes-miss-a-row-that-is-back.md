# passed-3: a late write misses a row that is back under its key

Status: fixed.

**Found by.** Independent testing of keys that pass to other rows.

**How it showed.** After two keys were swapped and swapped back, a late delete did nothing, and a late edit could not be restored.

**Cause.** The fold asked whether the author had seen the last passing, and not which row she meant.

**Fix.** From format 9 each change and reference names its [row's identity](../row-identity.md).

**Test.** `a_late_write_and_its_restore_reach_just_the_row_that_was_meant_after_any_number_of_swaps` in `fold/passed_keys.rs`, and `a_circles_late_child_reaches_the_second_row_of_a_store_key_once_that_is_back`.

**Cost.** That of identities.
