# forgot-10: someone whom an old add had made a manager could let another in

Status: fixed by [resuming](../resume.md), within limit C. A device that had read the removal is in doubt until a person has seen the newcomers. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** It was staged in an attack on [forgot-5](forgot-5-a-lost-removal-of-someone-who-was-not-in.md). A restore loses the removal of someone who was not in, and the add that it was to stop makes her a manager.
She adds a stranger before the remover returns. She was put out, but the stranger read his next write.

**Cause.** A device distrusted the adds of former members, and she had never been one.

**Fix.** It also distrusts those of anyone whose lost removal has yet to be made again (`is_welcome_device` in `sync/restart/absent.rs`).

**Test.** `someone_whom_the_old_add_has_made_a_manager_cannot_let_another_in`, in `crates/circlestore/tests/attacks/restart_pending_adds.rs`, failed without the fix.

**Cost.** If she was added on purpose before that removal was back, those whom she has added must be added again too.

**What remains.** If a snapshot hides her add of the stranger, the stranger stays in and reads the remover's next write. That breaks P83. No fix was built. Check each circle's members after a restore.
`nor_can_she_if_a_snapshot_hides_her_add`, in the same file, is expected to fail.

**Attacked.** Two cases were staged, and both showed a fault. One is that snapshot, which gets through without the fix too. In the other, an honest newcomer is put out ([forgot-13](forgot-13-two-lost-removals-put-out-a-newcomer.md)).
