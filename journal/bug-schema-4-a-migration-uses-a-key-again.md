# schema-4: a migration can give a new row the key of a deleted one

Status: open.

**How it shows.** A migration inserts a row without a key, and it gets the key 1. Two devices delete it, one of them offline. A second migration inserts another row, which also gets the key 1. The late delete then applies to that row.
A late update would change it, and an undo of the first delete finds the key in use.

**The cause.** A migration's keys follow the largest that the table has now. SQLite does the same, but not under `AUTOINCREMENT`. A key that a device has made is not used again, since a migration's keys have a device number of their own.

**Why it is not fixed.** Every device would need the largest key that the table has ever had. A device that has loaded a checkpoint has not seen the deleted rows, so that number must be in checkpoints and digests, which changes their format.
The admin's device cannot write the number into the migration, for the same reason. Keys from the migration's clock would need no such state, but tools and apps count on seed rows being numbered from 1. None of these was built.

**The test.** `a_migration_does_not_give_a_new_row_the_key_of_a_deleted_one`, in `rows/tests/fold/late_writes.rs`, is expected to fail.
