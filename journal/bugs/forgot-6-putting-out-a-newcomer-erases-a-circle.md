# forgot-6: an admin's device can erase a circle by putting out a newcomer

Status: fixed by [resuming](../resume.md). No device puts anyone out by itself. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** It was staged in an attack on [forgot-4](forgot-4-a-snapshot-hides-that-a-manager-was-back.md). A manager whose removal was lost adds a newcomer. The device of an admin outside the circle returns, and sends her removal.
The only other member leaves while that is under way. Both changes applied, and the circle was erased, although nobody had asked for that.

**Cause.** The device checks that somebody will stay, but sends each such removal as if with `--destroy`. So the log does not check again.

**Attempts.** To send an ordinary removal on every device was tried first. A relay then held back the restarting admin's removal for another admin, who was waiting for her, and neither went on.

The second attempt left out her device until it had given back what it has. That saved the circle, but the other admins' removals then waited at the gate for any manager who had yet to return.
The newcomer read that manager's next write, and a write that only the admin could give back was lost ([forgot-12](forgot-12-a-removal-waits-at-the-gate.md)). It was undone, since that is worse.
It needs no race and costs members who stay. Here the circle's only remaining member is the one who is to be put out.

**Tests.** In `crates/circlestore/tests/attacks/restart_removed_managers.rs`. `nor_is_she_if_the_last_of_the_others_leaves_while_her_removal_is_under_way` is expected to fail. The same case passes while the restart is still open.
`the_restarting_admin_puts_a_newcomer_out_without_waiting_for_another_admin` failed with the first attempt.

**Attacked.** Two cases were staged against the second attempt. Two admins outside the circle, neither of whom had restarted the store, both had to put her out. They did not wait for each other.
It had left out an admin who is in the circle, and her device did erase it. That is [forgot-11](forgot-11-an-admin-in-the-circle-erases-it.md).
A later attack staged the wait for a manager, which led to the undoing.

**The change to the test was checked** by someone who had written neither the attempts nor their undoing (18652990). The test's two cases were split, so that the expected failure of the first cannot hide the second.
No step, limit or assertion changed. The first fails at its last assertion, because no member has the row, and the second passes. The attempt was not put back, so what failed with it was not seen again.
