# tables-4: an undo sets a reference that a later write had cleared

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** A late `SET ward = NULL` applied after the delete had nulled it, and the undo set it again.

**Cause.** Records were superseded by changed values.

**Fix.** From format 8, by the references that a write sets. A write that repeats the delete is exempt: ORMs null references themselves, and two such deletes would leave nothing to undo.

**Test.** `attacks/overtaken_deletes.rs`, `an_undo_sets_no_reference_that_a_later_write_has_set_to_null_again`.

**Cost.** A rule of format 8. Such a write is folded again when it is confirmed.
