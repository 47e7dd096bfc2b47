# apps-7: every script that Alembic wrote, but the first, lost as a migration

Status: fixed.

**How it showed.** The migrations of two real apps were given to `migrate` as Alembic had run them. From the second revision on, each was queued and then lost as `UnsupportedSchema`. The guide says that a migration may be just as Alembic wrote it.

**Cause.** Alembic ends a revision with `UPDATE alembic_version SET version_num = …`, and that column is the table's primary key. Since [rows-7](bug-rows-7-migration-updates-a-key.md), a migration that updates a key loses.
The Python dialect was spared, since it makes that update as an ordinary write.

**Fix.** Before it signs, the admin's device writes that statement as an insert and a delete (`schema/migrate/stamps.rs`). It does so only if the table has nothing but a text key, and nothing references it, so that the two mean the same.
Readers' rules do not change, and older libraries agree on the outcome.

**Tests.** `a_migration_that_ends_by_updating_the_revision_applies`, in `crates/circlestore/tests/attacks/tools.rs`. The test after it shows where the statement is left alone.

**Cost.** The outbox and the audit show the insert and the delete. Any other update of a key still loses.
