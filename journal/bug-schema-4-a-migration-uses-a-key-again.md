# schema-4: a migration can give a new row the key of a deleted one

Status: open.

**How it shows.** A migration inserts a row without a key, and it gets the key 1. Two devices delete it, one of them offline. A second migration inserts another row, which also gets the key 1. The late delete then applies to that row.
A late update would change it, and an undo of the first delete finds the key in use.

**The cause.** A migration's keys follow the largest that the table has now. SQLite does the same, but not under `AUTOINCREMENT`. A key that a device has made is not used again, since a migration's keys have a device number of their own.

**Why it is not fixed.** Every device would need the largest key that the table has ever had. A device that has loaded a checkpoint has not seen the deleted rows, so that number must be in checkpoints and digests, which changes their format.
The admin's device cannot write the number into the migration, for the same reason. Keys from the migration's clock would need no such state, but tools and apps count on seed rows being numbered from 1. None of these was built.

**What was tried.** Two fixes that need no new state were built, and run on six cases. Neither was kept.

- *The late change loses.* An update or a delete lost as `SchemaChanged` if a missed migration had numbered rows in its table, and no device could have made its key. That stopped every late delete.
  But a late insert that referenced the deleted row still got the new one as its parent. And a late update of a row that had never been deleted lost too, as would any to the rows that a store was founded with.
- *The schema's history keeps the count.* A migration's keys followed the number of rows that earlier migrations had listed in `VALUES`. That mended the case above and the late reference, and no other write lost.
  But a key was still used again if an app had chosen it, if its row had come from a query, or if it followed a device's key. Logs would have to be replayed by this rule for ever, beside the one that replaces it.

| case | as it is | the change loses | the history counts |
| --- | --- | --- | --- |
| late delete, key from `VALUES` | wrong | right | right |
| late delete, key from an app | wrong | right | wrong |
| late delete, key from a query | wrong | right | wrong |
| late delete, key after a device's | wrong | right | wrong |
| late reference to the deleted row | wrong | wrong | right |
| late update of a row that stayed | right | loses | right |

**What is left to try.** Keep each table's largest key as state, in checkpoints and in the store's digest.

**The test.** `a_migration_does_not_give_a_new_row_the_key_of_a_deleted_one`, in `rows/tests/fold/late_writes.rs`, is expected to fail.
