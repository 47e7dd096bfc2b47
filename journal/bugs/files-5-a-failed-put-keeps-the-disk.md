# files-5: a file that did not fit kept the whole disk

Status: fixed.

**Found by** independent testing of files.

**How it showed.** After `file put` failed as `DiskFull`, no room came back, and nothing more could be stored.

**Cause.** The draft grew until the log could no longer be moved into the database. Deleting it then needed room.

**Fix.** Files stop at a reserve of 4 MiB, and one of known size is refused before it is read. Drafts are freed in steps, also by syncing once they are an hour old, and by a revocation. [The design](../files-that-last.md) has the rule.

**Test.** `a_file_that_does_not_fit_gives_its_room_back`.

**Cost.** No file can be stored or fetched in the last 4 MiB. A browser does not tell its room, so it has only the small steps.
