# forgot-8: a member whom a removed manager has promoted stays a manager

Status: fixed by [resuming](../resume.md), within limit C. A device that had read the removal is in doubt until a person has seen the newcomers. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it shows.** It was a limit of [siege-4](siege-4-a-snapshot-hides-a-removed-managers-add.md), and is now staged. A restore loses a manager's removal, and he makes a plain member a manager before it is back.
She adds him again afterwards, and he reads the remover's next write. The add shows in the circle's members like any other. She could read the circle, and hand him its key, anyway.

**Cause.** A device remembers who was in a circle, and not in which role. It trusts an add by anyone who was in.

**Attempt.** A fix was built without a new record. Whoever was made a manager by someone who is not welcome lost her own welcome, so she was put out and her adds were not trusted. The test below passed. Two others failed, and it was taken out.

- He had promoted her before his removal, and that was given back. She was put out.
- He named all the others as managers, which one of them already was. The remover's device then put itself out of the circle.

The device cannot tell a new promotion from an old one. That would need each member's former role in its folder, which is a change of format, and a rule for promotions that a snapshot hides. That was not built.

**What to do.** If a manager's removal was lost, check the circle's managers after the restore.

**Test.** `a_member_whom_he_has_made_a_manager_cannot_add_him_again`, in `crates/circlestore/tests/attacks/restart_removed_managers.rs`, is expected to fail.
The attempt failed `a_promotion_that_he_had_made_before_his_removal_puts_nobody_out` and `he_does_not_stay_in_by_promoting_all_the_others`.
