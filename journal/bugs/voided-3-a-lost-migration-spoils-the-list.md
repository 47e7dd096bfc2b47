# voided-3: a list cannot be restored after a lost migration

Status: fixed.

**Found by** a review of the first fix of `voided restore`.

**How it showed.** After any lost migration, every row had the obstacle `CannotRestore` or `SchemaChanged`, even in tables that it had not touched.

**Cause.** Rows were held under names and values that the resumed schema never had.

**Fix.** A row is held under the schema at the cut wherever that says all that the row does. Any other is compared by its key, and waits until the same statements have been run again (`storage/lost_migrations.rs`). See [the design](../restoring-lost-changes.md).

**Test.** `after_a_lost_migration_only_the_rows_that_need_it_wait_until_it_is_made_again` and the two tests after it, in `attacks/voided_rows.rs`.

**Cost.** Three more local columns. A table whose values the migration had converted is listed whole until it is back. Where it had computed the keys, lost deletes are not listed.
