# watch-3: a write was called `rejected`, and another member gave it back

Status: fixed.

**How it showed.** A member's write reached the log and applied, and her connection was cut before the receipt came. She was removed from the circle, and then the relay was restored.
The other members gave her write back, and it applied again. Her device ended it as `rejected`, with `AccessLost`, so she might have had it entered a second time. That breaks P24.
The promise check found it with seed 7725 and `--behind`.

**Cause.** A device that is current takes the want of a receipt as proof that a write is not in the log. After a restore that is no proof. A write that is given back gets no receipt, a removed member cannot read it, and it may come back later still.

**Fix.** A write that may have been signed before a restart now ends as `unknown` where it would have been rejected, and keeps its content (`may_be_given_back` in `sync/restart/covered.rs`).
A device notes the last such write when it rewinds, or first hears of a restart. The error is `DeviceCopied`, as for every `unknown`, although the device may have no copy.

**Test.** `a_removed_members_write_is_not_called_rejected_if_another_member_may_give_it_back`, in `attacks/restart_gaps.rs`.

**Cost.** A write can end as `unknown` although it never left the device, if the device was connected while it was queued, before it heard of the restart. A device records for its whole queue at once that it may be signed.
To record each would take one more wait for the disk before each send. The folder has one more record, which holds a number.

**Attacked.** Staged: a removed member with an unsent write behind one that she may send, which showed [halves-1](halves-1-unknown-for-a-write-that-was-never-sent.md); a removal ahead of the restart, which showed
[halves-5](halves-5-rejected-before-the-restart.md); and a revoked device, with and without a rewind, which held. Roster changes and copies of a device were not tried.
