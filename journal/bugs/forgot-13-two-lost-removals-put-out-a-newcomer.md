# forgot-13: a returning manager puts out an honest newcomer, whose adder had been removed twice

Status: fixed by [resuming](../resume.md). No device puts anyone out by itself. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it shows.** A restore loses two removals of the same person, and both come back. She is then added on purpose as a manager, adds a newcomer, and leaves.
Another manager's device, which had read the lost removals, returns only now. It puts the newcomer out.

**Cause.** Two fixes meet in `sync/restart/absent.rs`. By [forgot-7](forgot-7-an-old-add-still-gets-through.md), that device counts no removal of her from before its rewind.
By [forgot-10](forgot-10-a-manager-by-an-old-add-lets-another-in.md), it distrusts her adds until a removal counts. The case passes without either one.

Both stay, since each keeps new writes from someone who must not read them. No fix was built.

**What to do.** Add the newcomer again.

**Test.** `a_newcomer_stays_in_although_she_was_added_by_someone_who_had_been_removed_twice`, in `crates/circlestore/tests/attacks/restart_pending_adds.rs`, is expected to fail.
