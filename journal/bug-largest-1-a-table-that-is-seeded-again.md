# largest-1: a migration that seeded a table again missed its new rows by their numbers

Status: fixed.

**How it showed.** A migration ran `DELETE FROM kind`, inserted two kinds without keys, and then inserted an item of the kind 2. SQLite numbers the kinds 1 and 2. Here they got 3 and 4, and the item named no row.
There was no error unless its column was a declared reference.

**The cause.** [The fix of schema-4](bug-schema-4-a-migration-uses-a-key-again.md) numbers a migration's rows after every key that their table has had. A migration that empties a table can count on SQLite's starting again.

**The fix.** `migrate` refuses a migration that deletes rows from an older table and then leaves out its key, or gives NULL for it. So it does if an earlier migration has emptied the table and none has inserted into it since.
The admin gives the keys, or says by `/* keys: continue */` that nothing counts on them. Starting from 1 by itself would have let a late write reach the new rows again. This is no rule of the fold.

**The test.** `a_table_that_is_seeded_again_gets_the_keys_that_sqlite_gives_or_its_migration_is_not_queued`, in `rows/tests/fold/retired_keys.rs`, has eighteen cases, and compares those that are queued with SQLite.
The wrong numbers were seen with the program from before the fix.

**The cost.** Such a migration needs the comment even if it counts on nothing, or if its table has `AUTOINCREMENT`.

**What it does not cover.** After an app's delete, a cascade, or an earlier migration's delete with a `WHERE`, the numbers go on as under `AUTOINCREMENT`, with no refusal. The guide says so.
