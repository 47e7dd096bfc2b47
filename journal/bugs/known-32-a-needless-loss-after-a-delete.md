# known-32: a late insert loses if a `DELETE` and a conversion share a migration

Status: fixed.

**Found by.** A review of what the journal and the docs admit, and then a script on the real programs.

**How it showed.** `SchemaChanged`, where two migrations let it pass.

**Cause.** Any statement after a `DELETE` counted as a join, and `*` as all columns even in a product.

**Fix.** See [Reading migrations closely](../reading-migrations-closely.md).

**Test.** `attacks/late_values.rs`, `a_late_write_does_what_it_would_have_done_in_sqlite_before_the_migration_or_is_kept`. The story `converting` no longer excuses any loss of a queue.

**Cost.** None.
