# restore-3: a write applies twice if its author returns after `voided restore`

Status: fixed.

**Found by** independent testing of backups and restores.

**How it showed.** Taking 10 of 100 left 80.

**Cause.** The restore was a new write, and the author still found hers missing.

**Fix.** A list with anything but plain inserts waits until its authors have returned or are out. See [the design](../restoring-lost-changes.md).

**Test.** `a_lost_sum_counts_once_whether_or_not_its_author_returns`.

**Cost.** A lost phone must be revoked first.
