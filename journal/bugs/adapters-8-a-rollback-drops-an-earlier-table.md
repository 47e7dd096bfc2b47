# adapters-8: a rollback undid a `CREATE TABLE … AS` from before the transaction

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** The app went on to delete the rows that it had archived.

**Cause.** Such a table waits for what follows, since it may begin a rebuild. A rollback kept only plain additions.

**Fix.** It keeps whatever only creates.

**Test.** `test_a_rollback_keeps_a_table_that_was_made_from_a_query_before_the_transaction`. It failed without the fix.

**Cost.** None. A rename or a drop is still undone with the changes that follow it, since it may rest on them.
