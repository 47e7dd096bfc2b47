# sdks-15 and device-15: a forked child harmed its parent's device

Status: fixed.

**How it showed.** While an idle child lived, nothing could sync the folder once the parent had stopped. A child that exited rolled back its copy of
the parent's open transaction, which then failed as `DatabaseDamaged`.

**Cause.** Locks were freed only by closing their files, which the child still had. Python dropped the child's copies of its objects as it exited.

**Fix.** Every lock is a `FileLock`, which unlocks when the process that took it drops it. After a fork, the Python SDK leaks its devices,
transactions and live queries.

**Test.** `a_lock_is_freed_although_a_forked_child_still_has_its_file`, in `crates/circlestore-pages/src/disk/native.rs`, and
`test_a_forked_child_that_exits_leaves_its_parents_transaction_alone`, in `sdk/python/tests/test_exit.py`.

**Cost.** None.

**Attacked.** A parent that was killed left its locks to the child, so nothing could sync. Python's child now lets go of them as it starts. The test is
`test_a_forked_child_does_not_keep_the_locks_of_a_parent_that_is_killed`.
