# recheck-5: a revision that read nothing dropped saved values

Status: fixed. Found by independent testing of the fixes to the SDKs.

**How it showed.** A loop in Python found no allergy to copy on a device that was behind, and the column was dropped.

**Cause.** Reads were repeated only if a change of rows followed them.

**Fix.** A drop counts too. Only a look at a rebuild's copy is exempt, or no rebuild that counts its rows would pass in a busy store.

**Test.** `test_a_drop_is_refused_if_a_stale_read_has_found_nothing_to_save`, in `sdk/python/tests/test_dbapi_migrations.py`.

**Cost.** None measured.
