# tools-3: a second process went on under a copy's former id

Status: fixed.

**How it showed.** A folder was restored from a backup, and an app had it open while `circlestore sync` made it a new device. The app's handle still gave the former id, also after its next writes.
When it then revoked the former id, as the user is told to, `descendants_revoked_by` was empty although that id had linked a device.

**Cause.** A handle took up new keys only in `status` and in its own sync. A revocation spares what descends from its author, and the handle took the former id for the author.

**Fix.** Whatever queues a write or a change first leaves an id that the folder lists as a former one (`leave_former_id` in `api/device.rs`).

**Test.** `another_process_revokes_the_former_id_with_its_descendants_after_the_copy_has_become_a_new_device`, in `crates/circlestore/tests/attacks/backups.rs`, failed without the fix.

**Cost.** None. `id` itself reads no file, so a handle that only queries gives the former id until it calls `status`.

**Tried and held.** Two Python handles with three writing threads, a reader and two live queries shared a folder with `watch` and `sync`, in six runs of 15 s. Meanwhile there were migrations, reloads, removals from a circle and a relay's restore, on plain and encrypted folders.
None of 4,300 commits was lost, no read saw half of one, and every live query ended current. Nor was a commit lost to 120 changes of key that raced with opening. A removal, a revocation and four undos at once were staged too.
