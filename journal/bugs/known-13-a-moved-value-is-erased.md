# known-13: migrations erase a deleted patient's allergy

Status: fixed.

**Found by.** A review of what the journal and the docs admit, and then a script on the real programs.

**How it showed.** It was copied by one migration and dropped by the next.

**Cause.** Only reads by the dropping migration kept a value.

**Fix.** A deleted row keeps a value that any later migration has carried to tables that are intact. See [Reading migrations closely](../reading-migrations-closely.md).

**Test.** `fold/deleted_rows.rs`, `a_row_counts_as_left_if_an_earlier_migration_than_its_drop_has_drawn_on_it`.

**Cost.** Such a value outlasts its drop, for the retention at most.
