# deletion-1: the bytes of a chunk outlive their deleted store

Status: fixed.

**Found by** killing a deletion at each of its steps.

**How it showed.** One row of an embedded relay's `chunks` was left, and no upload named it.

**Cause.** A put checked for a sound copy before it took its turn to write. Of two simultaneous puts of one chunk, both found none. The second took the first one's row for damaged, and left it behind.

**Fix.** A put replaces only the very row that it has read and found damaged.

**Test.** `simultaneous_puts_of_one_chunk_leave_no_bytes_once_it_is_dropped`, and `a_deletion_that_is_killed_at_any_step_leaves_nothing_of_its_store_and_all_of_the_other`.

**Cost.** None. Rows that were left earlier stay until the folder is made anew from a backup.
