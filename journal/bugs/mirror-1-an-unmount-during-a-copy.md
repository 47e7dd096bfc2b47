# A short unmount during a full copy destroys the mirror, or gives false receipts

Status: fixed. A folder holds a random `identity`, which is read before and after each call. Only a claim creates the floor, and a copy is published only if its pieces are there. An unmount that begins and ends within one call is noticed only by later checks.

**How it showed.** An unmount was played by renaming the mirror's folder and leaving an empty one. Write rows of 500 kB until the relay starts a full copy, at 4 MiB.

*The mirror is destroyed* (one try of one). The window is the time that a copy takes, which is 33 s for a large store.

1. When `DATA/mirror-copy` appears, unmount. Mount again a second after it has gone.
2. The relay logs `the mirror works again` and `the mirror has a new full copy`. `/readyz` passes, writes are `saved`, and `failed_compactions_total` is 0.
3. Kill it, and start one on an empty folder: `MirrorDamaged: pieces/… is missing`. The mirror has no piece at all, so no store can be had from it.

The next copy mends it, and so does a restart on the relay's own folder.

*Receipts are false* (one try of three). The window is the listing between publishing a copy and raising the floor.

1. Unmount as soon as the new object appears in `copies/`.
2. The relay goes on saying `saved`, logs no error, and passes `/readyz`. Its batches go to the bare mount point, which is usually the relay's own disk.
3. Stop it, mount again, and start one on an empty folder. It serves at once, without 2 of the 12 saved writes.

**Cause.** `object_store` makes a missing folder again. Only a batch's put reads the floor to notice that. So a copy's pieces go to the mount point, `Flush` waits for the disk to return,
and `replace_copy` then publishes the list of pieces on the real disk and deletes all else. In the second case `Floor::delete_through` writes the floor without reading it, and so makes the very file whose absence is the alarm.
By reading, storing a pack has the second fault too, once in 1,024 batches.

**Proposed fix.** Make a folder's `Objects` fail unless the folder is still the one that was claimed: hold it open, and work relative to that handle, or at least compare its device and inode before and after each call.
For any storage, let only `claim` create the floor, and let `delete_through` fail if it is absent or another mirror's. Require `is_complete` after the `Flush`, before publishing, and again before deleting.
