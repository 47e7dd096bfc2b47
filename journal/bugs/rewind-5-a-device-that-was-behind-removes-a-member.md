# rewind-5: a device that had only been behind removed a member who had been let in meanwhile

Status: fixed by [resuming](../resume.md). No device puts anyone out by itself. `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it showed.** It was staged in an attack on [ops-1](ops-1-a-device-returns-after-a-restore-and-a-trim.md), since whose fix a device that is away across a restart and a trim rewinds although it has lost nothing.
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
That fix also counted a pass from the start of the place that it ends. A second attack showed that this let a removed manager back in ([late-1](late-1-a-removed-manager-returns-by-his-invite.md)), so it was taken out too.

**Fix.** Only hashes and keys now count as proof that the restored log has what the device had read (`has_removal` in `sync/restart/absent.rs`).

- A removal is not lost if both logs have one later epoch of the circle, with the same commitment, and she was out when that opened. An opening has a new key, and is never given back.
- Nothing of a roster is lost if its chain in the restored log remembers the device's head. A pass that was shown meanwhile counts if that holds for the circle and for the store.

**Attacked again.** Staged: a removed manager leaves the restored circle at the position of his lost removal, which then does not count as lost. Behind a snapshot, that kept in someone whom he had added ([forgot-4](forgot-4-a-snapshot-hides-that-a-manager-was-back.md)).
Only read: he can fake the two proofs as well. An accomplice can copy an opening while he is out, and a snapshot that he signs can claim any recent head. Neither makes anyone welcome, and the fix of forgot-4 relies on neither.

**What remains.** She is still removed if a snapshot has forgotten her removal, and the two logs remember no common epoch after it. The fix does not help there: a circle opens one only for its next write or add, and a later removal has it forgotten.
The rosters can then be the same as if her first add and her removal had been lost, and only the add had come back. To keep her in would seal rows for a removed member.
A member who has shown her pass is still removed if either roster has since had a snapshot, or 128 changes. She can then be added once more.

**Tests.** In `crates/circlestore/tests/attacks/restart_needless_rewinds.rs`, the last two pass with the fix. The four before them are expected to fail.
The first four in `restart_lost_removals.rs` are cases that failed with the first fix, and pass with this one.

**The tests were checked.** Someone who had not written them compared the five that were expected to fail with their form under the first fix, and ran them.
Only the marks differed. Each failed at its last assertion, since the member did not get the manager's write.

**Cost.** None. But since the second fix of [late-2](late-2-a-resent-add-undoes-a-forgotten-removal.md), what remains also holds for a removal that the device's own roster has forgotten.
