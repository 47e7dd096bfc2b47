# hosting-19: an early copy's stop outlasts the move

Status: fixed.

**Found by** independent testing of a cluster's tools.

**How it showed.** A store stayed stopped after `move` had succeeded.

**Cause.** The move overwrote the halts, and a relay that had the store open merged its own back in.

**Fix.** A copy merges the destination's halts, and marks its stops as ended unless the copied log is stopped too.

**Test.** `a_whole_log_that_is_copied_over_an_early_copy_ends_its_stop`.

**Cost.** None.
