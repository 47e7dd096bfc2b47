# core-6, core-7: across a conversion, a child reaches a row that has its deleted parent's value

Status: fixed.

**Found by.** Independent testing of the fix to [relook-4](relook-4-a-restore-picks-another-parent.md).

**How it showed.** Rosa had the code `a`, and was deleted. A migration made all codes upper case, so that Ruth had `A`. Ruth then got Rosa's insulin: by a restore (core-6), and by a late write (core-7).

**Cause.** Holders do not follow a conversion. A restore did not look for a parent that had gone before its write lost. A late write passed over a parent that a migration had deleted, and was not checked if its own value stayed the same.

**Fix.** Whenever a migration converts the referenced values, a late write loses if its parent was deleted by then, in any way. A restore converts the deleted parents too, and compares them with the present rows.

**Test.** In `fold/passed_keys.rs`: `a_restore_gives_no_child_to_a_row_that_has_taken_a_value_which_a_migration_converts` and the next.

**Cost.** If one migration both deletes rows and changes their table's primary key, every late child of that table loses as `SchemaChanged`. A restore across a migration reads all of an audience's deleted rows.
