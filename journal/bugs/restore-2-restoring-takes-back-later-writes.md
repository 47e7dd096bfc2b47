# restore-2: `voided restore` takes back later writes, and misses deletes

Status: fixed.

**Found by** independent testing of backups and restores.

**How it showed.** Restoring one lost insert undid three later changes. A lost delete was not listed at all (restore-7).

**Cause.** Every held row that differed from today's counted as lost.

**Fix.** The rows are compared at the cut. See [the design](../restoring-lost-changes.md).

**Test.** `only_what_the_lost_writes_changed_is_restored_and_later_changes_stand`.

**Cost.** Four local columns. A device that misses the rows at the cut can only show its list.
