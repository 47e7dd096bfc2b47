# forgot-2: a lost removal that did not come back left the way open for an old add

Status: fixed by [resuming](../resume.md). A resume supersedes every add that was decided before it. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** It was staged in an attack on [late-2](late-2-a-resent-add-undoes-a-forgotten-removal.md), and needs no old backup. A manager sends an add and hears no answer. Another removes the member.
A restore loses both, and the remover returns after the restart has ended, so he gives neither back. He writes, the add is sent again, and she reads that. It breaks P83.
It also happened if she had only been invited. And it happened with a forgotten removal, if the backup showed an earlier removal of her.

**Cause.** A device removed someone who was not in only if its own roster had forgotten her removal, and only if the restored one had never named her.

**Fix.** One rule holds for everyone whom the device knew as removed, joined or invited (`is_open_to_an_old_add`). The restored roster must show or have forgotten a removal that supersedes an old add.
That is one since the restart, or one at the lost removal's position or later. Until then a manager's or an admin's device makes it, and any other that may write to the circle sends nothing.

**Tests.** The first three in `crates/circlestore/tests/attacks/restart_pending_adds.rs` failed without the fix. `she_does_not_wait_if_she_can_give_the_removal_back_and_the_member_can_then_be_added` holds the other side.

**Cost.** Availability. A plain member's outbox waits if she had read a removal that neither she nor anyone else can give back, until a manager who had read it returns.
If none does, a manager or an admin must remove the person whom her log names, although that person is not in the circle. A device keeps an id and a position for each former member until the retention has passed.

**Attacked.** Staged, and held: the wait ends if an admin outside the circle removes or revokes that person. It also ends if the waiting member is removed or inherits the circle, or if the circle is erased.
Her own lost write comes back although the restart has ended meanwhile. Staged, and got through: [forgot-5](forgot-5-a-lost-removal-of-someone-who-was-not-in.md) and [forgot-7](forgot-7-an-old-add-still-gets-through.md).
Only read: neither a reset nor the retention ends the wait. She cannot end it herself, since a leave waits in her outbox too, as does a revocation of her own device. Her sync times out, and only her log says why.
