# decay-1: an unreadable block in the last parity kept an encrypted folder from opening

Status: fixed.

**Found by.** `a_block_that_the_disk_cannot_read_is_rebuilt`, which failed in 5 of 111 runs, since its rows are random.

**How it showed.** Opening failed with the disk's error, although the block held no row.

**Cause.** Parity that followed the last commit lay above the sync mark, where nothing is rebuilt.

**Fix.** Such parity is synced too, and the mark is written once, after it. Writing the mark twice passed the limit on bytes for an insert.

**Test.** `the_last_whole_block_is_rebuilt_if_it_cannot_be_read_even_when_it_holds_parity`, in `pages/decay.rs`. It was not run without the fix. The older test is unchanged.

**Cost.** One more sync for each group of 16 blocks that a synced commit completes. It has not been attacked.
