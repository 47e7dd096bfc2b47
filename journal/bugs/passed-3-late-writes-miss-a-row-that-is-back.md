# passed-3: a late write misses a row that is back under its key

Status: partly fixed.

**Found by.** Independent testing of keys that pass to other rows.

**How it showed.** After two keys were swapped and swapped back, a late delete did nothing, and a late edit could not be restored.

**Cause.** The fold asked whether the author had seen the last passing, and not which row she meant.

**Fix.** It finds that row as in [passed-2](passed-2-a-restore-means-the-last-passing.md), and the write reaches it if it is back.
A row is followed through up to 16 other keys.

One case remains. A circle may be folded after the store has forgotten its records, so its reference to the store recognises only a key's first row once that is back. The write loses as `ParentMissing`, with its values kept.
Naming a returning row by the write that first brought it would be wrong: a part names its writes once for all its keys, so one that is named for another key could vouch for a row that the author never saw.
It would take a holder's name beside each reference in every circle's part.

**Test.** `a_late_write_and_its_restore_reach_just_the_row_that_was_meant_after_any_number_of_swaps` in `fold/passed_keys.rs`, which also has an expected failure.

**Cost.** Up to 64 records are read for each key whose passing a part has missed.
