# One migration for a DB-API transaction

**The problem.** The driver collected changes to the schema, and sent them at the next other statement. So one Alembic revision became a
migration, an ordinary write and another migration. Nine bugs came of that: orms-1 to 5, orms-12, clients-13, bindings-1 and bindings-6.
A write reaches only the rows and circles that its device has, can lose, is at most 2 MiB, and converts no late write.

**Options.**

- *Know more kinds of `INSERT`.* That mends clients-13 alone.
- *Refuse a transaction that mixes the two.* Every revision does, since Alembic updates its version row.
- *Collect everything, and answer nothing.* Batch mode reflects the table after `add_column`, and Alembic checks that its update has changed one row.
- *Rehearse.* The core applies the collected statements in a transaction that cannot commit, and the app's statements run on top. This was built.

The rehearsal starts only when a statement needs an answer, because a schema can be invalid in the middle of a rebuild. It starts afresh after each change to the schema.

**What else had to be decided.**

- `sqlite3` commits a change to the schema outside a transaction at once, and apps rely on that: `CREATE TABLE`, and then ordinary inserts of circles' rows.
  So pure additions are still sent early, unless Alembic or a script that alters something is at work.
- A revision may change only rows, and the next one drop their source. The dialect knows Alembic's table by its one column, and a write to it makes the transaction a migration.
- Parameters become literals, and a migration's text is read by the whole store. A loop over a circle's rows would publish them. So on a circle table a parameter may only be an assigned constant.
- A migration numbers rows otherwise than a device does. An insert of one row is given the key that the app was told. Other made keys must not have been read.
- Row statements count towards a store's 4,000 statements for life. Inserts are merged, and a transaction may have 200 statements of 128 KiB.
- Values that the app computed from a read may be stale. The reads are repeated after the commit's sync. A write between that sync and the migration's place in the log is still missed. Closing that gap needs a migration that can state what it read.

**Wrong guesses.** At first every update joined an earlier addition. Independent testing found four new bugs in that, one of them a leak: recheck-6 to 9. After a failure every statement raised `RolledBack`. Batch mode then drops its temporary table, and that error replaced the first. And `migrate` refused an insert that gave its key after a delete, which the generated programs found. The driver now says `keys: continue` where it has checked the keys itself.

**Cost.** A backfill runs once more on the author's device for each change to the schema that is followed by a read. Seeds with `uuid7()`, triggers or circles' rows in a revision are now refused, and need an `autocommit_block`. An ordinary transaction keeps its statements in memory until it ends.
