# clients-13: a rebuild through the DB-API lost applied writes

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** Another device's rows were in no table and no conflict.

**Cause.** The driver knew only a plain `INSERT INTO` as a rebuild's copy, and sent what it had collected at any other statement.

**Fix.** [The whole transaction is one migration](../one-migration-for-a-transaction.md).

**Test.** `test_a_rebuild_with_a_read_in_the_middle_copies_rows_that_the_device_had_not_read`, in `sdk/python/tests/test_dbapi_migrations.py`.

**Cost.** See that page.
