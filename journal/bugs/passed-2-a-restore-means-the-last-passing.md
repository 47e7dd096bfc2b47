# passed-2: a restore reaches a row that had the key between two passings

Status: fixed.

**Found by.** Independent testing of keys that pass to other rows.

**How it showed.** After three swaps, a restore gave Rosa's insulin to Omar.

**Cause.** The conflicts' basis was the key's last passing, and not the first that their author had missed.

**Fix.** A `vacated` record keeps the writes that had brought its row. So the fold finds the row that the author saw, and the basis is where that one left.
Without a record, a part that names no write means the key's first row. Any other cannot be restored.

**Test.** `a_restore_does_not_reach_a_row_that_had_the_key_between_two_missed_passings` in `fold/passed_keys.rs`, and the test before it.

**Cost.** 16 more bytes in each such record. A circle's part that has missed a passing in the store, and names any write, must be made again by hand.
