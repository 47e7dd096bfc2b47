# adapters-4: `autocommit=False` opened no transaction

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** Two connections read one amount, and both wrote. `rollback` after `DROP TABLE` sent the drop.

**Cause.** `False` was the default, and meant what `sqlite3` calls legacy control.

**Fix.** The default is `LEGACY_TRANSACTION_CONTROL`. With `False` every statement is in a transaction.

**Test.** `test_with_autocommit_false_queries_scripts_and_changes_to_the_schema_are_in_a_transaction`. It failed without the fix. Two older tests passed `False` for the default, and now name that.

**Cost.** A program that passes `False` for the old meaning must leave it out.
