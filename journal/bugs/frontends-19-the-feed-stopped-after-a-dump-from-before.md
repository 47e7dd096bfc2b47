# frontends-19: the feed stopped after a dump from before a migration was restored

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** Each run failed, since a newer table existed.

**Cause.** The restored layout did not know it.

**Fix.** When it starts again, it reads its own tables and their columns from PostgreSQL's catalog. It does so only if the row that names this store is there.

**Test.** `tables_that_a_restored_layout_does_not_match_are_copied_again`.

**Cost.** One query.
