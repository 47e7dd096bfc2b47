# known-12: a newcomer reads a deleted row of a dropped table

Status: fixed.

**Found by.** A review of what the journal and the docs admit, and then a script on the real programs.

**How it showed.** The table was copied by a join, and both were dropped.

**Cause.** Nothing recorded where read values went.

**Fix.** `Carried` does. See [Reading migrations closely](../reading-migrations-closely.md).

**Test.** `attacks/overtaken_deletes.rs`, `a_deleted_row_of_a_dropped_table_stays_listed_only_if_a_copy_remains`.

**Cost.** None.
