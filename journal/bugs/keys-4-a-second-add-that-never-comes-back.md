# keys-4: a member whose second add never came back erased the last copy of her writes

Status: fixed.

**How it showed.** Cleo was removed from a circle before the backup, and added again after it. She saved a note that nobody else read. The restart ended before her add was back. Her device erased the circle, and listed nothing.

**Cause.** [She waits for that add](review-3-added-again-in-the-lost-part.md) only while the restart is open. The log then ends with her old removal, so the device purged the circle with its former rows.

**Fix.** At a rewind the device notes that the restored log ends with a membership period after which she had been added again. If the log still does when she stops waiting, her former rows are listed in `circlestore_voided_rows` (`sync/restart/last_copy.rs`). She can restore them once she is added again.

**Test.** `a_member_whose_second_add_never_comes_back_keeps_the_last_copy_of_her_writes`, in `attacks/restart_gaps.rs`.

**Cost.** One more small record in the folder. The list has all the rows that she had, since she cannot see which of them the circle still has.

**Attacked.** By reading only. If she was removed a second time, and that removal is lost too, she keeps the listed rows. She had read them all as a member. If both changes come back, they are purged.
