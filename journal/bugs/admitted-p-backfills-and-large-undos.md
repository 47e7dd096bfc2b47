# admitted-p: a migration's backfill skipped triggers with no error

Status: fixed.

**How it showed.** A migration's `UPDATE` changed rows that a trigger counts in another table. It applied, and the count stayed as it was.

**Cause.** A migration's statements run in the fold, where no trigger fires.

**Fix.** The admin's device refuses a statement that in SQLite would fire a trigger, as `UnsupportedSchema`, before it is queued (`schema/migrate/skipped_triggers.rs`). A trigger that only keeps a search index does not count.
The comment `/* triggers: skip */` lets the migration through. Dropping the trigger and creating it again would not always do, since a migration may not create one on an older circle table.

**Tests.** `a_statement_that_would_fire_a_trigger_is_not_queued_unless_a_comment_accepts_that` and the test after it, in `crates/circlestore-rows/tests/fold/migrations.rs`.

**Cost.** Such a migration needs that comment, even if the trigger's `WHEN` would have passed over every row. The real histories are not in the repository, and have not been run again. No format changes.

**Not changed.** Two more differences were listed with this one.

- A migration numbers new keys in the order of the rows' keys, and SQLite in the order of their insertion. A device that has loaded a checkpoint does not know that order, and all devices must agree.
- A large undo or restore is several writes, since a write is limited to 2 MiB. Each is whole and keeps every rule. An undo returns all their ids. A restore's own rows come back at once, in the last write, after their parents.

**Attacked.** Two statements still skipped a trigger with no error, and are now refused: an update of a column that the same migration had renamed, and a delete whose `ON DELETE` action reaches a table with a trigger.
`a_delete_whose_actions_would_fire_a_trigger_is_not_queued` and two cases of the first test failed before. Rebuilds in the styles of Django, Alembic and Prisma, and backfills of a table with an FTS index and its triggers, are accepted as at e911abe3.
A seed that only meets a trigger which checks it needs the comment too.
