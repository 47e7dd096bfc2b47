# bindings-19: an import worked a new column's default out in the source file

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** `DEFAULT "active"` gave the value of the column `active`, and `uuid7()` failed.

**Cause.** The default was pasted into the query of the source.

**Fix.** It is evaluated for each row on the store's connection.

**Test.** `a_column_that_the_database_lacks_takes_its_default_as_in_an_insert`, in `tests/end_to_end/importing.rs`.

**Cost.** A statement for each such value.
