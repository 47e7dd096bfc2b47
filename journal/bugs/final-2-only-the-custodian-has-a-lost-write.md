# final-2: a lost write does not come back if only someone who may not write has it

Status: fixed by [resuming](../resume.md). Any member can be the source. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** In the lost part of a log, a circle's only member writes to it and then leaves. The custodian has read both.
After the restart the row was not in the circle. It was not erased: the custodian's device listed it in `circlestore_voided_rows`. That breaks P81, by which it comes back as a row or a conflict.
The promise check found it with seed 7605 and `--restore --storm`. There the write spanned the store too, and its store part did come back.

**Cause.** The author has erased the circle. The custodian has the write, but only a device that may write to a circle could give back to it.

**Fix.** In format 6, a custodian who is a circle's only member gives back other users' writes while a restart is open (`Rosters::gives_back_as_custodian`).
That lets nobody do more than before. She can sign for no other user, and anyone who would sign for her she could add as a manager.
A circle with only read-only members left was not affected: one of them inherits it, and gives back what she has.

**Tests.** In `attacks/restart_readers.rs`. `a_lost_write_comes_back_to_a_circle_that_has_only_the_custodian_left` and `the_custodian_gives_back_a_revoked_users_spanning_write_and_a_later_member_reads_it` failed without the fix.
`the_custodian_gives_back_only_others_writes_and_only_where_she_could_add_their_authors` tries her own write, a forged one, restated rows, a removed member's beside a manager, and one after the end.

**Cost.** A rule of format 6 admits entries that were refused before. She does not correct the circle, so a row can come back as a conflict where it need not.

**What is left.** The write does not come back if only a read-only member has it, or the custodian of a circle that has another member. Her device lists its rows when the restart ends.
It does come back if a manager lets that member write before then (`a_read_only_member_gives_a_lost_write_back_once_she_is_let_write`).
`a_lost_write_comes_back_although_only_a_read_only_member_has_it` is expected to fail.

**What was tried.** A read-only member was allowed to give back the writes of authors who may still write. That passed the test above, and kept a removed member from writing through her. But it let her destroy a saved write.
A relay cannot see inside an entry, so she sent an empty one under the number of another member's lost write. That member returned after the end of the restart, took her write for logged, and the row was not in the circle.
A member who may write can [do the same](review-8-abusing-an-open-restart.md), but could also delete the row. So the rule was taken out, and `a_read_only_member_cannot_shut_out_a_lost_write_or_write_for_a_removed_member` holds that.

**Why a handover does not mend the rest.** This was not built. She could [hand the write over](keys-7-a-removed-members-lost-writes.md), and a member could check its signature and give it back. But its author signs neither its verdict nor which write came before it in the circle.
Take a write that had applied, and the same write where it had lost to others that only she has read. If she withholds those and says that it had applied, every other device is sent the same in both cases.
So any rule that brings the first back as a row also lets her have the second apply (P82), although she may not write. Without her word the write can only be kept for someone to enter again, which her own list does already.

**Attacked.** Staged: the custodian gives a write back while a member waits for her new keys to be confirmed. That member and a later one both accept the entry, although the custodian is no longer alone
(`a_later_member_accepts_what_the_custodian_gave_back_while_others_were_waiting_to_get_in`). Only read: the rule goes by membership at the entry's position, no outsider checks it, and it refuses nothing that was admitted before.
