# A second purge in one day stays in a large encrypted folder for up to a day

Status: open.

**How it shows.** The circle's rows leave the view and the tables at once. Their old pages stay in the page file until a merge, where someone who has the folder's key could find them. At 366 MB, a second purge waits 20 hours for that.

**Cause.** A merge writes the whole database again, so merges for purges have a budget of 400 MB a day (`storage/merges.rs`).

**Why it is open.** Deleting the budget would fix it, and was not done. Each removal would then write the whole database to flash, and each `sync` would wait for that. Any manager could wear out a member's phone by adding and removing her.
A key for each circle cannot be given to pages, since circles share them.

[Two other limits](../docs/internals/page-file.md#merging-and-purging) belong here, and were only read: a damaged live page stops every merge, and on Android a crash can leave the old file's salt.

**Test.** `a_large_folder_merges_at_once_for_a_second_purge_in_one_day`, in `crates/circlestore/src/storage/merges.rs`, is expected to fail.
