# operator-8: the first sync after an upgrade failed if an encrypted load was under way

Status: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** `StorageFailed`, with an SQL syntax error. The next sync worked.

**Cause.** A staging copy comes with a list of the tables whose edits its switch carries over. The conversion left that list as it was. It named tables that were gone, and lacked the new ones, whose edits would have been lost.

**Fix.** Any conversion gives the staging copy up. The load keeps its downloads.

**Test.** `a_load_that_was_under_way_loses_nothing_that_the_app_stores_after_the_upgrade`, in `crates/circlestore-cli/tests/end_to_end/upgrades.rs`. The fixtures do not show the error itself, so it also checks that the old copy is given up.
The script that first showed the bug failed before the fix and holds after it, with the program of 52ec8ed2.

**Cost.** Such a load imports its rows again.
