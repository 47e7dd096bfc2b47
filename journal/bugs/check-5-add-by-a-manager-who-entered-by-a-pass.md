# check-5: after a restart, an add by a manager who had entered by a pass never came back

Status: fixed.

**How it showed.** After the backup, Cleo entered a circle as a manager with her pass, and added Dan. After a restore and a restart, every device passed over that add as `AccessLost`. Dan's circle stayed `reloading`, and his write was missing.

**The cause.** An add that is given back counts as decided no later than the restart. Entering ends the period in which a user waits for her pass, and begins another. When that came back, after the restart, it looked as if she had left since deciding.

**The fix.** A barred period that runs straight into the next is no leaving. She was no member in it. A removal still counts, since it leaves a gap.

**The test** is `an_add_by_a_manager_who_had_entered_by_a_pass_comes_back`, in `tests/attacks/restart_order.rs`.

**What it cost.** It changes a rule of the rosters, so it holds from format 6 on. A store that is still in format 5 keeps the fault, since its older devices would refuse the entry.

**Attacked.** Twelve variants were staged, with the backup before the invite or just before the entering, and three orders of return. The manager removed, renamed, demoted, appointed another manager, left, was removed or demoted, or had an add pending. The members and the notes came back in all 72.
