# checks-1: a row that a migration deleted counts as another once it is restored

Status: fixed.

**Found by.** The promise check, seed 9812 with `--storm`.

**How it showed.** A migration deleted a visit that two circles referenced. After one circle's restore, the other's failed as `ParentMissing`.

**Cause.** A migration keeps no hash of the rows that it deletes, and the store's part of a circle's restore names no position. So nothing said that the row was the same.

**Fix.** It is the same if the key has had no other row. If it has had others (checks-3), the restore names the write that had brought this one.

**Test.** `a_row_that_a_migration_has_deleted_is_the_same_once_a_circles_restore_has_brought_it_back`, in `fold/passed_keys.rs`.

**Cost.** None.
