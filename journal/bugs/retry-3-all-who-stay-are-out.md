# retry-3: a revoked manager erased a circle behind the gate, by leaving it another revoked member

Status: fixed by [resuming](../resume.md), within limit C. A restored relay takes no removal, and no device erases a write that the log lacks. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** A circle had Ann, Bea and Cy. The lost part had revoked Ann and Cy. Behind the gate Ann removed Bea, whose device erased the circle. The restart then brought both revocations back.

**Cause.** [The gate](heirs-1-a-restart-takes-the-last-member.md) held back only a removal of all the other members. But any number of those who stay may be out.

**Fix.** While a circle takes no write, the gate holds back each removal of another member whom the backup had (`Rosters::counts_on_those_who_stay`). An admin's `--destroy` and a revocation still pass.

**Tests.** In `attacks/restored_members.rs`. `a_revoked_phone_does_not_erase_a_circle_by_leaving_it_another_revoked_member` failed before the fix.
`a_removed_manager_does_not_open_her_circle_by_removing_the_one_who_knows` needed a removal that passes the gate, and now has an admin make it.

**Cost.** A manager cannot remove anyone until the gate opens. Her removal is pending meanwhile, and her later writes wait behind it. Another member's waiting write may be saved before it.

**What is left.** As in heirs-1, a log can take the removal before it has its lost changes back: a copied-back relay's, or one whose restarting admin had not read them.
The removal does not wait beyond the restart for another admin, since the circle takes writes by then and the removed member would read them.
`a_revoked_phone_does_not_erase_a_circle_on_a_relay_that_was_copied_back` is expected to fail.

**Attacked.** By someone who had not written the fix. Staged: the removal of a member whom the backup did not have passed the gate, which is [givers-2](givers-2-a-removal-meets-a-lost-add.md).
Only read: making a member read-only erases nothing, and a leave waits.
