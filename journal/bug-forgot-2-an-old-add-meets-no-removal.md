# forgot-2: a lost removal that did not come back left the way open for an old add

Status: fixed.

**How it showed.** It was staged in an attack on [late-2](bug-late-2-a-resent-add-undoes-a-forgotten-removal.md), and needs no old backup. A manager sends an add and hears no answer. Another removes the member.
A restore loses both, and the remover returns after the restart has ended, so he gives neither back. He writes, the add is sent again, and she reads that. It breaks P83.
It also happened if she had only been invited. And it happened with a forgotten removal, if the backup showed an earlier removal of her.

**Cause.** A device removed someone who was not in only if its own roster had forgotten her removal, and only if the restored one had never named her.

**Fix.** One rule holds for everyone whom the device knew as removed, joined or invited (`is_open_to_an_old_add`). The restored roster must show or have forgotten a removal that supersedes an old add.
That is one since the restart, or one at the lost removal's position or later. Until then a manager's or an admin's device makes it, and any other that may write to the circle sends nothing.

**Tests.** The first three in `crates/circlestore/tests/attacks/restart_pending_adds.rs` failed without the fix. The last holds the other side. Only its author has tried it.

**Cost.** Availability. A plain member's outbox waits if she had read a removal that neither she nor anyone else can give back, until a manager who had read it returns.
If none does, a manager or an admin must remove the person whom her log names, although that person is not in the circle. A device keeps an id and a position for each former member until the retention has passed.

**Limits.** These were only read. Someone whose invite is not back in the store yet cannot be removed. If her invite and the old add both come back while the device is away, she reads what it had written.
And if the lost part had removed her twice, the return of the first removal counts. The add between the two can then still be given back, if the device has not kept the second.
