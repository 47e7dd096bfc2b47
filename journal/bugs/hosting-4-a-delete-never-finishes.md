# hosting-4: a relay that was killed while erasing a store left it undeletable

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** The store stayed listed, and could be neither reinstated nor restored.

**Cause.** The next try began by reading records that the first had deleted.

**Fix.** A cluster erases by store id, in bounded transactions, and reads nothing. Each step is conditional on a count or a revision from before the deletion was last seen, so a relay that was paused cannot erase the store after its restore (K32). Only a deletion of up to 1,000 objects of files has no such condition, since object storage offers none.

**Test.** `an_erasure_ends_whatever_the_archive_lacks_and_never_touches_a_store_that_is_not_deleted`.

**Cost.** A store with files in object storage is erased only by a relay that can reach them.
