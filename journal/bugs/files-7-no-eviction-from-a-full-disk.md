# files-7: no file could be evicted from a full disk

Status: fixed.

**Found by** independent testing of files.

**How it showed.** A fetch that did not fit filled the disk, and `file evict` failed as `DiskFull`.

**Cause.** Fetching kept no reserve, and evicting was one transaction.

**Fix.** A read that does not fit fails before anything is fetched. Evicting frees chunks in steps. [The design](../files-that-last.md) has the rule.

**Test.** `a_file_that_takes_most_of_the_disk_can_be_removed`.

**Cost.** As for a file that is stored.
