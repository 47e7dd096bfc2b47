# orms-4: a backfill skipped the circles that the admin was not in

Status: fixed. Found by independent testing of real apps and their libraries.

**How it showed.** Adding, filling and requiring a column set all of another circle's notes aside.

**Cause.** The backfill was an ordinary write, and the constraint a migration.

**Fix.** [The whole transaction is one migration](../one-migration-for-a-transaction.md).

**Test.** `test_a_backfill_reaches_a_circle_that_its_author_is_not_in`, in `sdk/python/tests/test_dbapi_migrations.py`. Also `RequiredColumnTest`, in `sdk/python/tests/dialect/test_revisions.py`.

**Cost.** See that page.
