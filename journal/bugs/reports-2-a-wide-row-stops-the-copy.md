# reports-2: one wide row stopped the whole PostgreSQL copy

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** 420 short answers in one row failed every run with "row is too big".

**Cause.** PostgreSQL keeps short values in the row, which must fit 8 kB. A long value under an index fails in the same way.

**Fix.** A statement that fails so is halved until the row is found. That row is kept as JSON in `circlestore_oversize`, all else is copied, and the command says so by name. Refusing every table that could overflow would stop copies that work, and would not help with indexes.

**Test.** `a_row_that_is_too_large_is_kept_apart`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** Queries of the table miss that row. A change of type that makes an existing row too large still stops the copy, until the consumer is dropped.
