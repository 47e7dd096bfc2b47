# bindings-9: a unique index stopped the copy

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** Valid writes passed a value from row to row, and every run failed.

**Cause.** One statement applied a page's changes in the order of their hashes, and PostgreSQL checks an index row by row.

**Fix.** After such a failure the changed rows are deleted first. Doing so always would fire users' delete triggers and cascades on every update.

**Test.** `a_unique_value_passes_between_rows`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** A savepoint for each statement that writes rows.
