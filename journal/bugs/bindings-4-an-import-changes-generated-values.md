# bindings-4: an import changed stored generated values

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** A bill of 2.68, computed by SQLite 3.40, became 2.67.

**Cause.** Generated columns are computed again, and were not compared.

**Fix.** They are compared as in [feed-5](feed-5-an-import-drops-search-text.md), and a difference is named.

**Test.** `what_a_store_would_not_hold_as_the_database_does_is_named`, in `tests/end_to_end/importing.rs`.

**Cost.** Two scans for each such column.
