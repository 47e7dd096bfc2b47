# returned-5: a repeated migration leaves rows stuck

Status: fixed.

**Found by** independent testing of recoveries.

**How it showed.** A lost `ADD COLUMN` is run again after a `CREATE INDEX` on another table. The row that used the column stays listed as `SchemaChanged`.

**Cause.** A row waited for one hash of all migrations in order, which no later history could match.

**Fix.** It waits for the lost statements in their order. Other migrations may come between, unless they rewrite or rename its table or columns: the held values have not been through that (`storage/lost_migrations.rs`).

**Test.** `rows_that_need_a_lost_migration_are_restored_although_others_ran_before_it_was_made_again`.

**Cost.** Each waiting row holds 8 bytes for each lost migration.
