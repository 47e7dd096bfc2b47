# A large write that is kept for a restore makes a folder more than 1.3 times plain SQLite's file

Status: fixed. A device no longer keeps the signed form of a write, and `a_large_write_leaves_the_folder_within_its_size` holds. The rest of this page is about restarts, which are deleted.

**How it shows.** After three writes of 1,000 long rows, the author's folder has 8,196,103 bytes, and plain SQLite's file 6,287,360. That is 1.304 times as much. The test's limit had been raised from 1.3 to 1.31.

**Cause.** A device always keeps its latest write, so that it can give it back after a restore. Here that takes 369 of 2,001 pages.

**Why it is open.** Dropping that write would trade a saved write for room. Giving back the nine free pages would meet the limit by three pages, and for this workload only.
The write is sealed, so it does not compress, and it must outlast any change to its rows, so it cannot point at them.

**What was tried.** The latest write was counted against the room like the others, and forgotten if it did not fit. The expected failure below then passed.
But a member's write of 1.4 MB, which the relay had saved and then lost with its backup, no longer came back after the restart. Its row was gone from the table on her own device too. So that was taken out.

**Tests.** `a_large_write_that_is_kept_for_a_restore_leaves_the_folder_within_its_size`, in `end_to_end/sizes.rs`, has the limit of 1.3 and is expected to fail. Its writes are larger, so that a few free pages cannot
decide it. The first workload stays at 1.31, so that it gets no worse.
