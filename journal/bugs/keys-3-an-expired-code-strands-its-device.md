# keys-3: a restored relay cancelled a code that the lost part had used

Status: fixed by [resuming](../resume.md), within limit D. Roster changes come back unchanged, at their first positions. `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it showed.** A code was made before the backup, used after it, and had expired by the time of the restore. Its maker's device had not read the join, and connected before the restart.
The device that had joined then stayed at `RelayRolledBack` for good, and the saved writes that only it had never came back.

**Cause.** A device cancels its expired codes by itself, and an admin's cancels anyone's a day later. A join can be given back only while its code is in the roster as unused.

**Fix.** The gate holds back a revocation that names only expired codes. The relay accepts none of those anyway. Other revocations and removals pass one that waits.

**Tests.** In `attacks/restore_gate.rs`: `a_lost_join_comes_back_although_its_code_has_expired_and_its_maker_connects_first` and `the_cancelling_of_an_expired_code_holds_up_no_revocation_and_no_restart`.

**Cost.** Until the gate opens, the sync of a device with such a code says `RelayRestored`, and the code is still given new keys.

**What is left.** The gate opens once the restarting device has given back what it has. If neither it nor another admin's device that has connected had read the join, the code can be cancelled before another device gives that back. So it can on a copied-back relay, before that has a gate.
The joined device's rows and outbox can still be read. Cancelling nothing until the restart ends would keep every expired code usable for that long, by [a modified program](review-8-abusing-an-open-restart.md) that passes a new join off as a lost one.
That would let a stranger in, which is worse. `a_lost_join_whose_code_has_expired_comes_back_although_the_restarting_admin_had_not_read_it` is expected to fail.

**Attacked.** The restarting admin's device cancelled her own expired invite although another admin was awaited: [retry-2](retry-2-the-restarting-admin-does-not-wait.md).
Also staged: a cancelling that waits for that admin holds up neither writes nor the end of the restart (`an_expired_code_holds_up_no_write_while_an_admin_is_awaited`).

**Why no rule on today's entries can mend the rest.** Take two histories. In one, a device joined in the lost part, and a plain member read that. In the other, somebody finds the expired code after the restore and signs a join with it, and a plain member says that she had read it.
The restored relay, the code's maker and every admin are sent the same bytes in both, since a join has no time that anyone else has signed. So whatever lets the first device back in (P81) lets the stranger in (P53).
Two things would tell them apart. A relay could sign each join that it accepts, with a key that backups hold, which was not built. Or an admin or another device of that user could vouch for a join that she has read.

**What was taken out.** The vouching was built for format 6, in a form that revives no code. While a restart was open, nobody cancelled a code of the backup that had expired over a day ago.
The relay took a join by such a code only from an admin's device, or from another of that user's. Staged with a link that had expired two days before: either of those brought the device and its write back, and a plain member's word was refused.

But the device of a plain member who had read the join then sent nothing, until one of those two returned or the restart ended. It has seen the code used, and seals nothing while the restored log gives that code new keys.
Whoever had joined still has the code, and may have been revoked, so that wait must stay. One stranded device would have become many that stop, and give nothing back. A rule that revives a cancelled code would avoid the wait. It was not built.
