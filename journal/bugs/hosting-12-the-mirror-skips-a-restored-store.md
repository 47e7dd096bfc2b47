# hosting-12: a restore from the mirror left out a store that had been deleted and restored

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** The relay was killed between storing the restored store's first copy and removing `deleted/STORE`. No later filing removed it.

**Cause.** Only the call that made copy 1 did.

**Fix.** Each filing looks for the mark. With one there it makes a full copy, since what is left may be of a longer log, and then removes it. A filing starts again if the store was deleted or reinstated meanwhile. A reader names a marked store that still has a copy, and `--store` reads it.

**Test.** `a_filing_removes_the_mark_of_a_deletion_that_a_restored_store_has_kept`.

**Cost.** One get in each filing.
