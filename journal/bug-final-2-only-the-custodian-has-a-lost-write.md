# final-2: a lost write does not come back to a circle that has only the custodian left

Status: open.

**How it shows.** In the lost part of a log, a circle's only member writes to it and then leaves. The custodian has read both.
After the restart the row is not in the circle. It is not erased: the custodian's device lists it in `circlestore_voided_rows`. That breaks P81, by which it comes back as a row or a conflict.
The promise check found it with seed 7605 and `--restore --storm`. There the write spanned the store too, and its store part did come back.

**Cause.** This is from reading the code. The author has erased the circle. The custodian has the write, but only a device that may write to a circle gives back to it (`may_write` in `sync/restart/giving.rs`).
A circle whose remaining members are all read-only is probably affected too. That was not staged.

**What was considered.** No fix has been tried. The custodian could give back writes, which bear their authors' signatures. Relays and readers would have to accept that from her, and the author is out by then, as in [keys-7](bug-keys-7-a-removed-members-lost-writes.md).

**Until then,** read the row from the custodian's list, and have a member whom she adds enter it again.

**Test.** `a_lost_write_comes_back_to_a_circle_that_has_only_the_custodian_left`, in `attacks/restart_gaps.rs`, is expected to fail.
