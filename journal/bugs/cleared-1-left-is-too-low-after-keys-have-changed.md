# cleared-1: an undo's `left` is too low after a migration has given one row another's key

Status: fixed for migrations of format 8.

**How it showed.** By hand, in the fold's tests. `trolley.ward` is `ON DELETE SET NULL`. Trolley 1 is in ward `w`, and trolley 2 in `x`. Delete `w`. Migrate with `UPDATE trolley SET id = id - 1`.
An undo now cannot convert the nulled reference, and rightly gives `left` as 1. But if the other trolley, whose key is now 1, has its ward cleared first, the undo gives 0. Trolley 0 has no ward in either case.

**Cause.** `superseded` in `state/deletions/superseding.rs` finds a record by the key that its row had at the delete. It does not ask whether a migration has changed keys since, and so erases another row's record.

**Fix.** `superseded` passes over the records from before such a migration.

**Test.** `attacks/overtaken_deletes.rs`, `a_reference_still_counts_as_left_once_a_migration_has_given_its_rows_key_to_another`.
