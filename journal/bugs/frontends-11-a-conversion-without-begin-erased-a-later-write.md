# frontends-11: a conversion without BEGIN erased a later write

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** An app read a column, wrote converted values and dropped the column. A correction that was applied meanwhile was gone.

**Cause.** The query came before the transaction, so the migration did not know of it.

**Fix.** A connection remembers the tables of its latest 256 such queries. If the migration drops something and also writes the app's own values, those tables must be as they were when the transaction began. Repeating the queries would fail on the app's own added column, and hashing each answer would slow every read.

**Test.** `test_values_that_were_read_before_the_transaction_erase_no_later_write`.

**Cost.** Those tables are scanned when a migration begins.
