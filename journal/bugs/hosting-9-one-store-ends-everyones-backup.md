# hosting-9: one damaged record left every later store out of each backup

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** `backup` failed as `CopyFailed`, named no store, and copied no more.

**Cause.** Any error of an engine ended the loop.

**Fix.** All four commands try every store and name each that failed. After a failure they ask each engine about a store that does not exist, and end early only if that fails too.

**Test.** `a_damaged_store_leaves_the_other_its_backup_and_can_be_deleted_and_restored`.

**Cost.** None.
