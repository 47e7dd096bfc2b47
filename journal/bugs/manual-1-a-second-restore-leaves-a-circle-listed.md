# manual-1: after a second restore, a removed member keeps the whole circle

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** A store had been resumed long ago. Ben was removed while offline, and a backup with his removal was restored. He listed all 50 rows of the circle, for good.

**Cause.** A backup from the middle of a recovery lacks a circle's older writes. A device took every backup after any resume for such a one.

**Fix.** It notes the head of the first `Welcome` at which nothing waits any more. A backup that reaches so far has every checkpoint (`note_if_recovered`).

**Test.** `an_earlier_recovery_leaves_no_rows_with_a_member_whose_removal_the_backup_has`, in `attacks/resuming.rs`.

**Cost.** None.
