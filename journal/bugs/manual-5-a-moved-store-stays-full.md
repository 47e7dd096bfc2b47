# manual-5: after an early copy, a moved store is full for ever

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** The cluster held 6 MB of a store that had 3 MB, and refused every write by its quota of 5 MB.

**Cause.** A copy only adds. A copied store was not swept until its log grew, which the quota prevented.

**Fix.** `move` and `restore --nothing-lost` end by marking the copy as final, so relays sweep it. A full store is measured again after 200 times as long as its last measurement took, or five minutes if that is less.

**Test.** `a_moved_store_that_its_early_copy_has_filled_is_swept_and_takes_writes`.

**Cost.** Such a store's writes stay pending until the second round of trimming, which is up to an hour with the default retention.
