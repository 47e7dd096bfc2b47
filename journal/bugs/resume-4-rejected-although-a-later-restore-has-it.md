# resume-4: a write stays `rejected` although a later restore has brought it back

Status: fixed.

**Found by** seed 290 of `restores`, once the excuse C14 was gone.

**How it showed.** One recovery lost a migration, and rejected a write that needed it. A newer backup then brought both back, inside a source's checkpoint.

**Cause.** Its position was within that backup, so it was not put in question.

**Fix.** Every loss puts the writes in question that an earlier one gave up, and one that is there gets its verdict.

**Test.** `a_write_that_was_rejected_after_one_restore_is_applied_once_a_newer_backup_brings_it_back`, in `attacks/resuming.rs`.

**Cost.** None.
