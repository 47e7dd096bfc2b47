# record-1: an app could not read its encrypted folder after another process's loads

Status: fixed. Found by independent testing of a record of clients under faults.

**How it showed.** Every query failed as `StorageFailed`, "cannot rollback".

**Cause.** Reading a removed database ends the transaction. The failed rollback hid the error by which the device follows a switch.

**Fix.** `begin_with` rolls back only what is open, and `query` takes a removed database for a replaced one.

**Test.** `sdk/python/tests/test_shared_folder.py`.

**Cost.** None measured.
