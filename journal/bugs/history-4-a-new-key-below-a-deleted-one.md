# history-4: a new integer key is lower than a deleted one

Status: fixed.

**Found by.** Independent testing of clocks.

**How it showed.** A job was numbered below those that were done.

**Cause.** Only the keys still in the table counted.

**Fix.** So do the table's retired key, and each key that the app has changed or deleted.

**Test.** `attacks/lost_predecessors.rs`, `a_new_key_is_above_those_of_deleted_rows_whoever_deleted_them`.

**Cost.** A lookup for each such table at the start of a write.
