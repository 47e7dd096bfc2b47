# tables-18: an index that two tables feed lacks one of them

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** The second trigger first deleted any older entry.

**Cause.** The best kind of trigger was chosen over all tables together.

**Fix.** A trigger is passed over only if a better one is on its table, or if it refreshes such a one's entries. Older triggers' added feeds decide no verdict.

**Test.** `fold/triggered_searches.rs`, which compares generated writes with SQLite's own triggers.

**Cost.** None.
