# forgot-6: an admin's device erased a circle by putting out a newcomer

Status: fixed.

**How it showed.** It was staged in an attack on [forgot-4](bug-forgot-4-a-snapshot-hides-that-a-manager-was-back.md). A manager whose removal was lost adds a newcomer. The device of an admin outside the circle returns, and sends her removal.
The only other member leaves while that is under way. Both changes applied, and the circle was erased, although nobody had asked for that.

**Cause.** The device checked that somebody would stay, but sent each such removal as if with `--destroy`. So the log did not check again.

**Fix.** An admin sends an ordinary removal if others stay (`relies_on_others` in `sync/restart/absent.rs`).

To do so on every device was tried first. A relay then held back the restarting admin's removal for another admin, who was waiting for her, and neither went on.
So her device sends them as before until it has given back what it has. From reading the code, the gate holds back the leave during that time.

**Tests.** In `crates/circlestore/tests/attacks/restart_removed_managers.rs`. `nor_is_she_if_the_last_of_the_others_leaves_while_her_removal_is_under_way` failed without the fix, and the last test with the first attempt.

**Cost.** Availability. While a restart is open, such a removal waits at the gate as an admin's own does, and her device's outbox waits behind it.

**Attacked.** Two cases were staged. Two admins outside the circle, neither of whom had restarted the store, both had to put her out. They did not wait for each other.
The fix had left out an admin who is in the circle, and her device did erase it. That is [forgot-11](bug-forgot-11-an-admin-in-the-circle-erases-it.md).
The restarting admin's exception was only read. It relies on the gate to hold back the others' leaves and removals.
