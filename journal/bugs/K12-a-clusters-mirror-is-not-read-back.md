# K12: Only `verify-mirror` found a flipped bit in a cluster's mirror

Status: fixed. Found by a reading of the journal.

**How it showed.** The mirror could be useless when the site was lost.

**Cause.** Filing trusted the listing.

**Fix.** Each relay reads its stores' objects an hour after it starts or at their next filing, and then daily. It deletes those that fail their hashes, and the filing that follows stores them again.

**Test.** `each_missing_or_damaged_object_is_harmless_or_named_and_a_running_cluster_mends_it`.

**Cost.** The whole mirror is downloaded once a day.
