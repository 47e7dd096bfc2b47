# files-1: Photos kept a revoked phone readable

Status: fixed.

**Found by** independent testing of files.

**How it showed.** A revoked phone with 90 MB of photos and 50 MB free failed each sync as `DiskFull`, and went on showing every row.

**Cause.** The purge deleted all chunks in the transaction that hides the rows. Zeroing them takes as much write-ahead log as they fill.

**Fix.** A purge only forgets keys and marks files as erased. Chunks go afterwards, four to a transaction, and the file shrinks before free pages are scrubbed. [The design](../files-that-last.md) has the rule.

**Test.** `a_purge_needs_no_room_for_the_files_that_it_erases`.

**Cost.** Each erasure also shrinks the database, which moves about as many pages as it has freed.
