# manual-2: a store that is restored at once after its deletion is stopped as damaged

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** Two of three relays logged `STORE STOPPED`, and turned its devices away until they were restarted.

**Cause.** A relay's tasks held the closed log for some seconds. It saw the restored, shorter log, and raised the alarm for the store.

**Fix.** Closing a deleted store ends that log for good, so it judges nothing more.

**Test.** `a_store_that_is_restored_at_once_after_its_deletion_is_served_by_every_relay`.

**Cost.** None.
