# A migration that updated a referenced value nulled the references to it

Status: fixed.

**How it showed.** `UPDATE patient SET mrn = upper(mrn)` nulled every reference with `ON DELETE SET NULL`, in circles too. After an update of a primary key, a late delete was `applied` and did nothing.

**Cause.** The old value was taken for a deleted parent.

**Fix.** No delete action runs for a value that a surviving row gives up (`Rewriting::follow_change`). The migration loses as `RowStillReferenced` if a row of the store's still has the value, or if circles can reference it and the migration does not convert their
references too, which needs `--destroy`. A circle's row that is left without its parent is set aside. A migration that assigns to a primary key loses as `UnsupportedSchema` if it changes any row of that table. Since [apps-7](apps-7-alembic-scripts-lose.md), that holds only for a table that has been referenced.

**Tests.** `a_migration_changes_a_referenced_value_only_together_with_the_references_to_it`, and the two after it.

**Cost.** A rule of format 6. It goes by the rows, so such a statement still passes where it matches none, and it is found in the log, not when it is queued. A key is changed by an insert and a delete.

**Attacked.** With referenced values that were swapped or changed by `REPLACE`, a temporary table or a rebuild, and a key that an upsert assigned. Those held. A change of key by an insert and a delete did not: see [migrations-2](migrations-2-late-change-misses-a-copy.md).
