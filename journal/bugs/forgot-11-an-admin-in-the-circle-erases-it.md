# forgot-11: the device of an admin who is in a circle can erase it by putting out a newcomer

Status: fixed by [resuming](../resume.md). No device puts anyone out by itself. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** It was staged in an attack on [forgot-6](forgot-6-putting-out-a-newcomer-erases-a-circle.md). An admin who is in the circle sends the removal of a newcomer.
While that is under way, the last other member removes the admin and leaves. All three changes applied, and the circle was erased.

**Cause.** Her device counts on her to stay, and sends the removal as if with `--destroy`. An admin's removal applies even after she is out.

**Attempt.** Every admin sent an ordinary removal if others stayed, as in the second attempt for forgot-6. That saved the circle, but it caused a worse bug and was undone.

**Attacked.** Three cases were staged against it that held. Three admins in the circle did not wait for each other. An admin was not held up by a replacement code for herself, nor by the loss of her own add.
Two got through, because her removal waited at the gate for a manager. The newcomer read his next write, and a write that only the admin could give back was lost. Both passed without the attempt. See [forgot-12](forgot-12-a-removal-waits-at-the-gate.md).

**Test.** `an_admin_who_is_removed_while_she_puts_a_newcomer_out_erases_no_circle`, in `crates/circlestore/tests/attacks/restart_removed_managers.rs`, is expected to fail.

**The change to the test was checked** by someone who had written neither the attempt nor its undoing (18652990). It only gained the mark of an expected failure, which names its last assertion.
It fails there, because no member has the row. The four tests of an admin's removal in forgot-12 pass. They were not run with the attempt put back.
