# hosting-8: `verify-mirror` passed without a whole store, a photo or the last writes

Status: fixed. Found by independent testing of hosting many stores, and again as reports-3 and reports-12.

**How it showed.** For 6 of a mirror's 14 objects, removing it lost data while both commands succeeded.

**Cause.** A listing alone said what should be there.

**Fix.** Every object is now named by another: see [what a copy must contain](../what-a-copy-must-contain.md).

**Test.** `each_missing_or_damaged_object_is_harmless_or_named_and_a_running_cluster_mends_it` and `a_store_that_has_lost_every_object_is_named`.

**Cost.** A filing makes one more put and two more gets. A relay makes one more put when its stores fall quiet. A mirror of format 7 gains the lists only when it is next filed.
