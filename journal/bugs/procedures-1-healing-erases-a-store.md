# procedures-1: a relay that heals on an old folder erases the store, in its mirror too

Status: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** A store was exported from one relay to another, and deleted on the first. The second lost its disk, and its mirror was served from the first one's folder. The store was erased two seconds later.

**Cause.** A folder that heals takes the mirror's restrictions. If the mirror had never had any, it kept its own, since a mirror of format 7 has none. That included the deletion.

**Fix.** A deletion is of the log that its operator saw. A folder that heals drops its deletion of any store whose log it has from the mirror.

**Test.** `a_folder_that_has_deleted_a_store_does_not_erase_it_in_the_mirror_that_it_heals_from`.

**Cost.** A deletion that had not reached the mirror when the folder healed must be given again.
