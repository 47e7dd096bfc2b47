# rewind-5: a device that had only been behind removed a member who had been let in meanwhile

Status: open.

**How it showed.** It was staged in an attack on [ops-1](bug-ops-1-a-device-returns-after-a-restore-and-a-trim.md), since whose fix a device that is away across a restart and a trim rewinds although it has lost nothing.
A manager's device had read a removal. The member was added again, a snapshot forgot the removal, and the returning device removed her. It also removed a member whom it knew as waiting, and who had since shown her pass. That took no snapshot.

**Cause.** A device took any removal that the restored roster did not show for a lost one. And it counted a pass only if that was shown after its own rewind.

**What was taken out.** The first fix (0b278d26) counted a removal as made if the restored roster had forgotten that far, and her present place did not look like the old one given back.
That was so if the place was from before the restart, if its entry was a new one, or if both logs had an enrolment or an add that was no older than her old place. It let a removed member read new writes, which breaks P83 and is worse than this bug.

**Attacked.** Staged: a manager sends an add and hears no answer. Another reads it, and removes the member. Both entries are lost, and writes to the store take the restored log past the removal's position.
The first manager's device sends its add again. A snapshot forgets somebody else's later removal, the log is trimmed, and the second manager returns and writes. Each case was run on a folder that was copied back and after the `restore` command, with the same result.

| the add comes back | with the first fix | without it |
| --- | --- | --- |
| before the restart | she reads the write | she is removed |
| after it, and both logs have another's later add at one position | she reads the write | she is removed |
| after it, with no such add | she is out | she is out |
| from a manager who had read it, and returns after the snapshot | she is out | she is out |

A narrower rule was tried, which always asked for a later enrolment or add in both logs. It still failed the second case. The logs can part long before the restart, so equal positions prove nothing.
That fix also counted a pass from the start of the place that it ends. A second attack showed that this let a removed manager back in ([late-1](bug-late-1-a-removed-manager-returns-by-his-invite.md)), so it was taken out too.

**What remains.** She is still removed if she was added again and a snapshot has forgotten her removal, or if she has shown her pass meanwhile. She can then be added once more.
The rosters can be the same as if her first add and her removal had been lost, and only the add had come back. To keep her in would then seal rows for a removed member.

**Tests.** In `crates/circlestore/tests/attacks/restart_needless_rewinds.rs`, that of the pass and the four of a member who is added again are expected to fail.
The first four in `restart_lost_removals.rs` are cases that failed with the first fix.

**Cost.** None.
