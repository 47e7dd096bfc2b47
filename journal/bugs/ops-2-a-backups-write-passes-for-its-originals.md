# ops-2: after a restore, a copied device took its original's write for its own

Status: fixed. A write whose number another copy has used ends `unknown`, with its content: see [what an outbox says after a resume](../own-writes-after-a-resume.md). The rest of this page is about restarts, which are deleted.

**How it showed.** It was found by random histories on the command line. A device and its relay are both restored from backups. The original device had made a write since, which an admin gives back, and the copy makes a new one.
That write was `rejected` as `Superseded`. If the copy had already offered it to the closed gate, it ended `saved` with `NoVerdict` and was in no log. A spanning write was even `applied`, with its circle's part alone.

**Cause.** Both writes have one sequence number. A copy notices its original by a proof of the original's write, but was shown none for a write that had been given back, since that is in the log under its giver's name.
So it kept its id, saw that the log had reached its write's number, and concluded that someone had given that write back.

**Fix.** A device also reads the proof in each write of its id that is given back (`copies::read_returned_proof`). It then becomes a new device as any copy does. Its write applies, or is in the conflicts as `DeviceCopied` if it had been signed.

**A second fix.** Restated rows and checkpoints carry numbers and no proofs. And the copy can log its write first, so that the original's is shut out. Both are mended by the time in a write's id, which each audience already kept for each author's latest write.

- The write that ends a restating now carries those times (`Covering`). A copy whose queued write is later than the time in the log knows that the number is another's. The write ends as `unknown` or `rejected`, and no part of it is sent.
- Former rows follow a write that is later than all of its author's in them, whatever its number. They then hold one more write than the log, so the restarting admin or a manager restates the original's, and any other reader lists its rows.
  Restating used to undo the copy's write. A time that is only a checkpoint's word is not used for this, since a false one would have old writes followed twice.
- The original finds that the log's latest time under its id is that of none of its writes (`displaced.rs`). It takes its verdict back, sends no part, and lists the changes as voided.

**A third fix.** The copy's write can be the earlier, if its clock is behind or both copies were in use. If a copied-back relay logged it before the restart, the restater took it for one that her former rows held.
Restating then undid it, or the original's write of that number did not come back. Both stayed `applied`.
Former rows now know the ids of the writes that they hold, and follow a write whose number they have under another id, or have passed over (`FormerState::holds_another`).
The ids come from the entries that the device keeps. When an admin's or a manager's device forgets an entry of an audience that it could restate, it keeps a mark of about 16 bytes, for the latest 8,192 (`storage/write_marks.rs`).
That takes about 130 KB at most, and one decoding of each entry that is forgotten. Nothing that is sent changes. `restating_does_not_undo_the_write_of_a_copy_whose_clock_is_behind` was expected to fail, and now also tries kept entries and more writes.

**What remains.** The original's write does not come back by itself if nobody who may restate it had read it. Sending it again under a new number was weighed and not built: a manager who returns later would restate it as well, and so would each further copy of the original.
The rest is from reading the code. Format 5 has no times in restated rows. A member who is not its author can still give back the circle's part of a spanning write whose store part is shut out.
Only the times are left to go by if the restater has no mark of the original's write. She has none if she passed over it with a checkpoint, or has forgotten 8,192 later entries.
She uses none if an earlier restart was open or lost, since its restated rows can hold writes between the marked ones, which would be followed twice. That case was staged.
An earlier write of the copy's then looks to her exactly like one of the backup's, so one of the two can be missing unnoticed. So can one of two with the same time, which is likely if the device's clock had once been far ahead.

**Tests.** Those in `crates/circlestore/tests/attacks/restored_copies.rs`. Two are expected to fail.

**Attacked.** Only read: a proof in a write that is given back is checked against the device's own key, so no member or relay can make one up.
Someone else staged a clock that is behind ([rewind-4](rewind-4-a-copy-whose-clock-is-behind.md)) and a withdrawn write ([rewind-3](rewind-3-a-withdrawn-write-is-blamed-on-a-copy.md)), and only read `Covering`.
A plain member may cover no author, so hers can hold no time. An admin or a manager can state a false one, and so have a write shown as `unknown` or listed, in an audience whose rows she may rewrite anyway.
Every reader of the audience opens the same times, no digest has them, and outsiders take only the numbers, as before.

**Cost.** Format 6 has one more kind of body, which was `Malformed` and changes no row, so existing logs replay as before. It takes about 7 bytes for each author whom a restating covers.
A write whose receipt was lost, and that an earlier program has restated in format 6, ends as `unknown` where it ended with `NoVerdict`. An original can call a write `unknown` that is restated later, or behind a checkpoint.

**Attacked.** The third fix, by someone who had not written it. Staged: a second restore, from a newer backup, at each step of the first restart, with marks and without. Without them a write applied twice, which is [lastcopy-4](lastcopy-4-a-write-is-followed-twice.md).
Only read: a mark's `previous` is the reader's own count at that position, so no author or giver chooses it. A checkpoint with false numbers could lower it, but could already have old writes followed again.
A folder from an older build lacks the marks of the entries that it has forgotten, and those writes are told apart by their times, as before.
