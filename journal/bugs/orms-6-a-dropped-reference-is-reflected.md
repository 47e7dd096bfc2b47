# orms-6: Alembic crashed on a dropped column's reference

Status: fixed. Found by independent testing of real apps and their libraries.

**How it showed.** A later rebuild of the table failed with an `AttributeError`.

**Cause.** The dialect hid dropped columns, but not their references and CHECKs.

**Fix.** It hides those too. `PRAGMA table_info` and `sqlite_schema` still show them: hiding them in the core means rewriting the stored text of a table, which was not tried.

**Test.** `DroppedColumnTest`, in `sdk/python/tests/dialect/test_revisions.py`.

**Cost.** None measured.
