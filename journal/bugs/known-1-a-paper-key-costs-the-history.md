# known-1: an admin who rejoins by her paper key takes the store back to its backup

Status: fixed.

**Found by** an independent check of the known issues on the real programs.

**How it showed.** The keeper had five saved rows, and was no source.

**Cause.** Her join took the log's next position, so no device's history extended the log.

**Fix.** The relay first logs the returned changes, and then her join, far beyond them and in the lost history's terms. Her device reads the store again once it has resumed.

**Test.** `an_admin_who_joins_a_stopped_store_by_her_paper_key_costs_it_no_write`.

**Cost.** Changes that are reported after her join cannot come back. A plain restart then waits, and the backup must be restored again.
