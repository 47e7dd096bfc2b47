# forgot-8: a member whom a removed manager has promoted stays a manager

Status: open.

**How it shows.** It was a limit of [siege-4](bug-siege-4-a-snapshot-hides-a-removed-managers-add.md), and is now staged. A restore loses a manager's removal, and he makes a plain member a manager before it is back.
She adds him again afterwards, and he reads the remover's next write. The add shows in the circle's members like any other. She could read the circle, and hand him its key, anyway.

**Cause.** A device remembers who was in a circle, and not in which role. It trusts an add by anyone who was in.

**No fix was built.** It would need each member's former role in the device's folder, and a rule for promotions that a snapshot hides.

**What to do.** If a manager's removal was lost, check the circle's managers after the restore.

**Test.** `a_member_whom_he_has_made_a_manager_cannot_add_him_again`, in `crates/circlestore/tests/attacks/restart_removed_managers.rs`, is expected to fail.
