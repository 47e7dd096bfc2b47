# orms-2: a revision that moved values lost applied writes

Status: fixed. Found by independent testing of real apps and their libraries.

**How it showed.** An `UPDATE` and a drop left two phone numbers in no row and no conflict.

**Cause.** The update was an ordinary write of the rows that this device had, and the drop a migration of all rows.

**Fix.** [The whole transaction is one migration](../one-migration-for-a-transaction.md).

**Test.** `test_an_update_before_a_drop_reaches_rows_that_the_device_had_not_read`, in `sdk/python/tests/test_dbapi_migrations.py`. Also `OnlyRowsTest`, in `sdk/python/tests/dialect/test_revisions.py`.

**Cost.** See that page.
