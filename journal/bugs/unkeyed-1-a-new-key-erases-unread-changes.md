# unkeyed-1: a new key erases unread changes

Status: open.

**Found by.** Reading the fix of reports-15.

**How it showed.** A rebuild left out a column of the primary key. The table's writes that a consumer had yet to read were in no batch. The rebuild's batch has all its rows, so a copy ends right.

**Cause.** A drop erases its values from unread batches, and a change names its row by those values.

**Why it is open.** Nothing was built. A change must name its row by its key, and a drop must erase that key, so each way breaks one of the two. Keeping the key until it is acknowledged breaks the promise that a drop erases, just where a key such as a national id is being removed. Giving the change without its key stops every consumer that looks rows up by it. Giving it the new key needs the row, which may have been deleted, and two rows may have shared that key before the rebuild. A made-up key matches no row that the consumer has.

**Test.** The expected failure `an_unread_write_outlasts_a_rebuild_that_drops_its_key`.

**Cost.** None.
