# orms-12: an offline write missed a revision's conversion

Status: fixed. Found by independent testing of real apps and their libraries.

**How it showed.** 5 g ended `applied` as 5 mg.

**Cause.** Only the rename was a migration.

**Fix.** [The whole transaction is one migration](../one-migration-for-a-transaction.md).

**Test.** `test_an_offline_write_goes_through_a_rename_and_its_conversion`, in `sdk/python/tests/test_dbapi_migrations.py`.

**Cost.** See that page.
