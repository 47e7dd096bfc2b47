# lastcopy-4: after two restores, a write that shares its number with a copy's applies twice

Status: fixed.

**How it showed.** An attack on the third fix of [ops-2](ops-2-a-backups-write-passes-for-its-originals.md). An admin's former rows hold a lost write, of which she has no mark. A restored copy of its device logs another with the same number, and they follow that.
Before she has restated them, the relay is restored from a newer backup, which has the original's write. She followed it again and restated the result, so a sum was 1,112 and not 1,111. That breaks P82.

**Cause.** The mark of the copy's write was read as proof that the rows held no other write of that number.

**Fix.** The mark of a write that is followed claims its number only if the rows had not reached that (`FormerState::expect_write`).

**Test.** `a_write_does_not_apply_twice_when_a_newer_backup_turns_up_after_the_copys_write`, in `attacks/restored_copies.rs`. It failed without the fix.

**Cost.** A third copy's write of that number may be told apart only by its time, as all were before there were marks.

**Attacked.** By someone who had not written the fix. Staged: a restater whose folder lacks the marks of the earlier lost writes, as an older program leaves it, with four backups (`no_write_applies_twice_if_an_older_program_has_kept_no_marks_of_the_earlier_ones`).
Each write applied once. The marks were deleted from the folder, and no older program was run. Only read: a mark that claims no number can only have a write taken for one that is held, so it has none followed twice.
