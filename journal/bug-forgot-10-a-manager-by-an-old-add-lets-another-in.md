# forgot-10: someone whom an old add had made a manager could let another in

Status: fixed.

**How it showed.** It was staged in an attack on [forgot-5](bug-forgot-5-a-lost-removal-of-someone-who-was-not-in.md). A restore loses the removal of someone who was not in, and the add that it was to stop makes her a manager.
She adds a stranger before the remover returns. She was put out, but the stranger read his next write.

**Cause.** A device distrusted the adds of former members, and she had never been one.

**Fix.** It also distrusts those of anyone whose lost removal has yet to be made again (`is_welcome_device` in `sync/restart/absent.rs`).

**Test.** `someone_whom_the_old_add_has_made_a_manager_cannot_let_another_in`, in `crates/circlestore/tests/attacks/restart_pending_adds.rs`, failed without the fix. Only its author has tried it.

**Cost.** If she was added on purpose before that removal was back, those whom she has added must be added again too.

**Limits.** This was only read. If a snapshot hides her add of the stranger, the stranger stays in.
