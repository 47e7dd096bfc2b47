# fixtures-1: a snapshot hid a restart of version 6 from a late device

Status: fixed. Found by the test of version 6's restarts, once its stores were a day old.

**How it showed.** After the recovery a late device doubted a member whom it knew, and its writes stayed pending.

**Cause.** After a day the admin signs a snapshot of the roster. The device knew such a restart only by its own entry, which the snapshot replaces.

**Fix.** `legacy_restarts::missed_in` asks the same of the rosters that have been read, however they came.

**Test.** `upgrades::a_store_of_version_6_recovers_from_any_stage_of_a_restart`, unchanged.

**Cost.** None measured.
