# traces-4: the admin who restarted the store is shut out

Status: fixed.

**Found by** independent tracing of the simulation's failing seeds (800457).

**How it showed.** Her syncs failed as `RelayRolledBack`.

**Cause.** A snapshot covered her resume, and its receipt came only afterwards, so the item never ended.

**Fix.** Such items are also ended at each welcome.

**Test.** `the_admin_goes_on_although_a_snapshot_has_covered_her_resume_before_she_read_it`.

**Cost.** None.
