# apps-7: every script that Alembic wrote, but the first, lost as a migration

Status: fixed.

**How it showed.** The migrations of two real apps were given to `migrate` as Alembic had run them. From the second revision on, each was queued and then lost as `UnsupportedSchema`. The guide says that a migration may be just as Alembic wrote it. A third app's migration, which respells the keys of a table, lost in the same way.

**Cause.** Alembic ends a revision with `UPDATE alembic_version SET version_num = …`, and that column is the table's primary key. Since [rows-7](rows-7-migration-updates-a-key.md), a migration that updates a key loses.
The Python dialect was spared, since it makes that update as an ordinary write.

**Fix.** A migration may update the key of a table that nothing has ever referenced (`Rewriting::compare`). Readers see a delete and an insert. Every late change to that table then loses as `SchemaChanged`, since its key may now be another row's.
A first fix had the admin's device respell Alembic's one statement. It did not help the third app, and was taken out.

**Tests.** `a_migration_that_ends_by_updating_the_revision_applies`, in `crates/circlestore/tests/attacks/tools.rs`. `a_migration_updates_a_key_that_nothing_references_and_late_changes_then_lose` and the two after it, in `rows/tests/fold/kept_rows.rs`.
The last of those is the test of rows-7, whose table now has a reference to it.

**Cost.** A rule of the fold, for migrations that are [revised three times](../../compatibility/protocol/protocol-rows.md). Late changes lose even if the statement matched no row. An update of a referenced key still loses.

**Attacked.** Staged with real processes, each ending with a device that joins: swapped keys before and after a rebuild or a change of key, with late deletes and inserts; a reference from a circle that is added afterwards, and one in the same migration;
a referenced table whose keys are swapped in its copy; `first` and `sum` columns, `NOCASE` and integer keys, a key that is a reference, an audience column, and a search index. All held, and devices agreed. No checkpoint was staged.
One more cost showed: the table's older deletes cannot be undone, nor its older conflicts restored. Both fail by name, and the guide now says so.

Steps of the kinds in three more apps' histories were written out on smaller tables and applied: rebuilds by renaming away, a wider key, a key that is removed, references that are added, backfills by a subquery or JSON, and an FTS table that is filled before its triggers.
Two steps that call `randomblob()` were refused as `NonDeterministicRule`, as the guide says. Those histories were not run whole.
