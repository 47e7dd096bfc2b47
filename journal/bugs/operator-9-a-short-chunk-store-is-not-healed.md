# operator-9: a mirrored relay whose chunk store had lost its end lost a photo, and then the mirror's copy

Status: fixed. Found by independent testing of the operator's tools.

**How it showed.** After `witness` was deleted the photo was `FileNotUploaded`, and the next full copy lacked it too.

**Cause.** The mirror's cursor is in the log's file, so nothing was replayed.

**Fix.** The cursor's transaction also records the chunk store's count of commits. A folder with fewer is made anew from the mirror, once that is seen to reach the folder's end.

**Test.** `a_chunk_store_that_has_lost_its_end_is_filled_from_the_mirror`.

**Cost.** A read of eight bytes for each commit.
