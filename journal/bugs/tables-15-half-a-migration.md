# tables-15: 5 g applies as 5 mg

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** One statement multiplied by a factor from a table, and the next renamed the unit. The late write met only the second.

**Cause.** A column that was computed from itself alone was exempt, although another statement had read it.

**Fix.** See [Reading migrations closely](../reading-migrations-closely.md).

**Test.** `attacks/late_values.rs`, `a_late_write_does_what_it_would_have_done_in_sqlite_before_the_migration_or_is_kept`.

**Cost.** A write to a column that is both copied or joined on, and then rescaled, loses.
