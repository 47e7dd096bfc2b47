# orms-5: a large backfill failed half done

Status: fixed. Found by independent testing of real apps and their libraries.

**How it showed.** `WriteTooLarge` came after the column had been added, so the revision could not be run again.

**Cause.** The backfill was an ordinary write, which may have 2 MiB.

**Fix.** [The whole transaction is one migration](../one-migration-for-a-transaction.md).

**Test.** `test_a_failed_change_of_rows_leaves_nothing_of_the_change_before_it`, in `sdk/python/tests/test_dbapi_migrations.py`. Also `RequiredColumnTest`, in `sdk/python/tests/dialect/test_revisions.py`.

**Cost.** See that page.
