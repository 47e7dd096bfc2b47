# largest-1: a migration that seeded a table again missed its new rows by their numbers

Status: fixed.

**How it showed.** A migration ran `DELETE FROM kind`, inserted two kinds without keys, and then inserted an item of the kind 2. SQLite numbers the kinds 1 and 2. Here they got 3 and 4, and the item named no row.
There was no error unless its column was a declared reference.

**The cause.** [The fix of schema-4](schema-4-a-migration-uses-a-key-again.md) numbers a migration's rows after every key that their table has had. A migration that empties a table can count on SQLite's starting again.

**The fix.** `migrate` refuses a migration that deletes rows from an older table and then leaves out its key, or gives NULL for it. So it does if an earlier migration has emptied the table and none has inserted into it since.
The admin gives the keys, or says by `/* keys: continue */` that nothing counts on them. Starting from 1 by itself would have let a late write reach the new rows again. This is no rule of the fold.

**The test.** `a_table_that_is_seeded_again_gets_the_keys_that_sqlite_gives_or_its_migration_is_not_queued`, in `rows/tests/fold/retired_keys.rs`, has eighteen cases, and compares those that are queued with SQLite.
The wrong numbers were seen with the program from before the fix.

**The cost.** Such a migration needs the comment even if it counts on nothing.

**What it does not cover.** After an app's delete, a cascade, or an earlier migration's delete with a `WHERE`, the numbers go on as under `AUTOINCREMENT`, with no refusal. The guide says so.

**Attacked.** Twenty more migrations were staged beside SQLite, with five forms of tools' ledger tables, and with migrations that wait in one queue. The refusal was too wide, and has been narrowed in two ways.

- A table with `AUTOINCREMENT` is not refused, unless a migration may have set its counter, or it was rebuilt with or after the delete. SQLite gives the same numbers.
- A delete that picks rows by another column than the key, or whose rows a query puts back, frees keys that depend on the rows, as an app's delete does. It is refused only if a later statement has an integer that could be meant as a key.

It was also too narrow: an insert into a rebuild's copy, before that takes the name, passed. It is now refused like any other.
