# ops-2: after a restore, a copied device took its original's write for its own

Status: partly fixed.

**How it showed.** It was found by random histories on the command line. A device and its relay are both restored from backups. The original device had made a write since, which an admin gives back, and the copy makes a new one.
That write was `rejected` as `Superseded`. If the copy had already offered it to the closed gate, it ended `saved` with `NoVerdict` and was in no log. A spanning write was even `applied`, with its circle's part alone.

**Cause.** Both writes have one sequence number. A copy notices its original by a proof of the original's write, but was shown none for a write that had been given back, since that is in the log under its giver's name.
So it kept its id, saw that the log had reached its write's number, and concluded that someone had given that write back.

**Fix.** A device also reads the proof in each write of its id that is given back (`copies::read_returned_proof`). It then becomes a new device as any copy does. Its write applies, or is in the conflicts as `DeviceCopied` if it had been signed.

**What remains.** Restated rows carry numbers and no proofs, and so does a checkpoint. If the original's write reaches the copy only in that form, the copy still takes it for its own.
A device that is no copy, and whose write reached the lost log without a receipt, sees exactly the same numbers, and must not send its write again. To tell the two apart, restated rows would have to name each author's latest write.

The two writes can also meet in the other order, if both copies stay in use. The copy logs its write before the original's is given back, and an audience takes each number once. The original's write is then missing, and still shows as `applied`.
No fix has been tried for either case.

**Tests.** Those in `crates/circlestore/tests/attacks/restored_copies.rs`. Two fail without the fix, and the other two are expected to fail.

**Cost.** None.
