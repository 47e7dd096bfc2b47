# trust-11: a trigger on an update of the rowid escaped the rules for migrations

Status: fixed.

**How it showed.** A migration added a trigger `AFTER UPDATE OF rowid` that copied a circle table to the store. It was accepted, and ran when an app named `rowid` in a `SET`.

**The cause.** The checker's trial `UPDATE` sets only declared columns, so SQLite never compiled that trigger, and reported nothing of it.

**The fix.** From store format 6, a schema is refused if a trigger that a migration has added names `rowid`, `oid` or `_rowid_` after `UPDATE OF`, unless that is a stored column's name.
Setting the rowid in the trial would have changed what is recorded of first schemas, and so the verdicts of format 5.

**The test.** `a_new_trigger_cannot_hide_behind_an_update_of_the_rowid`, in `rows/tests/schema/confinement.rs`, failed without the fix.

**The cost.** Such a trigger must name the key's column. A raised store that already has one from a migration must drop it in its next migration.

**Attacked.** Other spellings of the rowid were refused, and so was renaming a column to the name that a trigger waits for, or to the rowid's. A trigger that waits for a table's hidden key is accepted, and never runs: an app cannot name that column.
