# forgot-7: in two cases an old add still lets a removed member read new writes

Status: fixed by [resuming](../resume.md). A resume supersedes every add that was decided before it. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it shows.** These were limits of [forgot-2](forgot-2-an-old-add-meets-no-removal.md), and are now staged. In both, the remover cannot give the removal back, and the member reads his next write. That breaks P83.

- The lost part had removed her, added her, and removed her again. Only the first removal comes back, and the restart ends. The manager who had made it then sends his unanswered add again.
- The lost part had also invited her, and the remover no longer keeps those changes. He writes. A device that had not read the removal then gives back the invite and the add.

**Cause.** In the first, any removal since the restart counts as the one that was lost, since a roster does not say which one it stands for. In the second, a roster refuses to remove someone whom the store does not know.

**Fix.** A manager's device removes her once more if she had been removed twice and is not in, whatever has come back before it rewinds (`may_lack_the_last_removal` in `sync/restart/absent.rs`). That protects its writes in the first case.

**Cost.** That removal may be needless. It supersedes an add of her that is under way, which must then be made again.

**What remains.** A plain member's write in the first case. Her device cannot remove anyone, and would have to wait although all may have come back. That was not built.
From reading the code, a manager's is not protected either if the first removal comes back between his rewind and his own removal.

The second case remains too. A fix was built: while the restart is open, a device sent nothing until the removed person's invite was back. The remover then waited, as meant.
But the restarting admin can be such a device. She waited for an invite that only others could give back, and they give nothing back until she has finished. Her sync timed out, so it was taken out.

**What to do.** Let the managers' devices connect before the restart ends, and check each circle's members.

**Tests.** In `crates/circlestore/tests/attacks/restart_pending_adds.rs`. `the_second_of_two_lost_removals_holds_although_only_the_first_has_come_back` failed without the fix.
`the_restarting_admin_does_not_wait_for_a_removed_persons_lost_invite` failed with the attempt. The two that are marked as known issues are expected to fail.

**Attacked.** One case was staged. Both removals come back, and she is added on purpose, adds someone and leaves. A manager who returns then puts her newcomer out ([forgot-13](forgot-13-two-lost-removals-put-out-a-newcomer.md)).
The rest was only read. The manager's extra removal can wait at the gate like any other of his ([forgot-12](forgot-12-a-removal-waits-at-the-gate.md)).
