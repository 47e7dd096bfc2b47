# The custodian could not join while keys kept changing

Status: fixed.

**How it showed.** A join must wrap each circle's newest key. If one changed while she read the rosters, her device read them all again, and never finished.

**Cause.** A stale join dropped the rosters that the code had verified.

**Fix.** It keeps them, and asks only for the changes since. A broken connection still starts again from the beginning.

**Test.** `a_join_that_races_a_new_key_reads_only_the_changes_since_its_last_try`, in `attacks/shutting_out.rs`.

**Cost.** None.

**Attacked.** The attack ran a paper key's join over a slow link with 60 circles, while its user and another were removed from one each second. It finished, and agreed with her other device.
